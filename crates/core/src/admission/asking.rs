//! When a member's open transactions may ask for their objects.
//!
//! One poll asks for only a [quota](crate::quota) of objects, even when a new view needs all again. And the wide
//! transactions have only a window of objects between them, from request to acknowledgement. That bounds what can come
//! back at once, and what waits at the hub. The rest wait here, oldest first. Narrow ones never wait for wide ones.
//! When a guest's hub has no room, the window of that width shrinks to what is in it, and then grows slowly until it has drained.
//!
//! Invariant: whoever waits here holds nothing that others can wait for. So the priority token's holder never does.

use super::deadline_queue::{DeadlineQueue, TimeBounds};
use crate::context::Context;
use crate::quota::{Quota, Width};
use crate::table::Map;
use crate::types::Rare;
use crate::types::client::TxnId;

/// A window that has shrunk grows by one object for so many that pass through it.
const OBJECTS_PER_GROWTH: usize = 16;

#[derive(Default)]
pub(crate) struct Asking {
    quota: Quota,
    pub bounds_narrow: bool,
    /// The objects of each transaction in a window, and of all by width.
    window: Map<TxnId, (Width, usize)>,
    in_window: [usize; 2],
    shrunk_to: [Option<usize>; 2],
    /// By width. Some may have ended since.
    waiting: [DeadlineQueue<()>; 2],
    /// The one that [`Asking::next`] has just called.
    called: Option<TxnId>,
}

impl Asking {
    /// Whether it may ask now. If not, it joins the queue.
    pub fn may_ask(&mut self, cx: &mut Context, id: TxnId, bounds: TimeBounds, objects: usize) -> bool {
        self.release(id);
        let width = Width::of(cx, objects);
        let may = self.called.take() == Some(id)
            || self.waiting[width as usize].is_empty() && self.has_room(cx, width);
        if !may {
            cx.reached(Rare::TransactionWaitsToAsk);
            self.waiting[width as usize].push(id, bounds, ());
        }
        may
    }

    pub fn note_asked(&mut self, cx: &mut Context, id: TxnId, objects: usize) {
        self.quota.spend(cx, objects);
        let width = Width::of(cx, objects);
        if width == Width::Wide || self.bounds_narrow {
            self.release(id);
            self.window.insert(id, (width, objects));
            self.in_window[width as usize] += objects;
            if let Some(window) = &mut self.shrunk_to[width as usize] {
                *window += objects.div_ceil(OBJECTS_PER_GROWTH);
            }
        }
    }

    /// The hub had no room for so many objects, which have been released. Returns whether there are others to wait for.
    pub fn shrink(&mut self, cx: &Context, objects: usize) -> bool {
        let width = Width::of(cx, objects) as usize;
        self.shrunk_to[width] = Some(self.in_window[width].max(1));
        self.in_window[width] > 0
    }

    /// The next transaction whose wait is over.
    pub fn next(&mut self, cx: &Context) -> Option<TxnId> {
        let may_go = |&width: &Width| !self.waiting[width as usize].is_empty() && self.has_room(cx, width);
        let width = Width::BOTH.into_iter().find(may_go);
        self.called = width.and_then(|width| self.waiting[width as usize].pop(cx.now)).map(|(id, ..)| id);
        self.called
    }

    /// Whether [`Asking::next`] has nothing to do.
    pub fn is_idle(&self) -> bool {
        self.waiting.iter().all(DeadlineQueue::is_empty) && self.called.is_none()
    }

    /// The transaction has ended, or has lost its objects.
    pub fn release(&mut self, id: TxnId) {
        if !self.window.is_empty()
            && let Some((width, objects)) = self.window.remove(&id)
        {
            let width = width as usize;
            self.in_window[width] -= objects;
            if self.in_window[width] == 0 && self.waiting[width].is_empty() {
                self.shrunk_to[width] = None;
            }
        }
    }

    /// The session is over.
    pub fn release_all(&mut self) {
        (self.window, self.in_window) = Default::default();
    }

    fn has_room(&self, cx: &Context, width: Width) -> bool {
        let window = if width == Width::Wide { cx.settings.limits.window_objects } else { usize::MAX };
        let window = self.shrunk_to[width as usize].map_or(window, |shrunk| shrunk.min(window));
        self.quota.has_room(cx, width) && self.in_window[width as usize] < window
    }
}

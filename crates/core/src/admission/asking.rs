//! When a member's open transactions may ask for their objects.
//!
//! One poll asks for only a [quota](crate::quota) of objects, even when a new view needs all again. And the wide
//! transactions have only a window of objects between them, from request to acknowledgement. That bounds what can come
//! back at once, and what waits at the hub. The rest wait here, oldest first. Narrow ones never wait for wide ones.
//! Wide readers on snapshots have a window of their own, since the others keep theirs while they wait for locks.
//! When a guest's hub has no room, the window of that line shrinks to what is in it, and then grows slowly until it has drained.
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

/// Each has a window, and a queue for that.
#[derive(Clone, Copy, PartialEq, Eq)]
enum AskingLine {
    Narrow,
    WideSnapshots,
    WideTurns,
}

/// What a transaction is about to ask for.
#[derive(Clone, Copy)]
pub(crate) struct Need {
    pub objects: usize,
    pub takes_snapshot: bool,
}

impl AskingLine {
    const ALL: [AskingLine; 3] = [AskingLine::Narrow, AskingLine::WideSnapshots, AskingLine::WideTurns];

    fn of(cx: &Context, need: Need) -> AskingLine {
        match Width::of(cx, need.objects) {
            Width::Narrow => AskingLine::Narrow,
            Width::Wide if need.takes_snapshot => AskingLine::WideSnapshots,
            Width::Wide => AskingLine::WideTurns,
        }
    }

    fn width(self) -> Width {
        if self == AskingLine::Narrow { Width::Narrow } else { Width::Wide }
    }
}

#[derive(Default)]
pub(crate) struct Asking {
    quota: Quota,
    pub bounds_narrow: bool,
    /// The objects of each transaction in a window, and of all by line.
    window: Map<TxnId, (AskingLine, usize)>,
    in_window: [usize; 3],
    shrunk_to: [Option<usize>; 3],
    /// By line. Some may have ended since.
    waiting: [DeadlineQueue<()>; 3],
    /// The one that [`Asking::next`] has just called.
    called: Option<TxnId>,
}

impl Asking {
    /// Whether it may ask now. If not, it joins the queue.
    pub fn may_ask(&mut self, cx: &mut Context, id: TxnId, bounds: TimeBounds, need: Need) -> bool {
        self.release(id);
        let line = AskingLine::of(cx, need);
        let may = self.called.take() == Some(id)
            || self.waiting[line as usize].is_empty() && self.has_room(cx, line);
        if !may {
            cx.reached(Rare::TransactionWaitsToAsk);
            self.waiting[line as usize].push(id, bounds, ());
        }
        may
    }

    pub fn note_asked(&mut self, cx: &mut Context, id: TxnId, need: Need) {
        self.quota.spend(cx, need.objects);
        let line = AskingLine::of(cx, need);
        if line != AskingLine::Narrow || self.bounds_narrow {
            self.release(id);
            self.window.insert(id, (line, need.objects));
            self.in_window[line as usize] += need.objects;
            if let Some(window) = &mut self.shrunk_to[line as usize] {
                *window += need.objects.div_ceil(OBJECTS_PER_GROWTH);
            }
        }
    }

    /// The hub had no room for that request, whose objects have been released. Returns whether there are others to wait for.
    pub fn shrink(&mut self, cx: &Context, need: Need) -> bool {
        let line = AskingLine::of(cx, need) as usize;
        self.shrunk_to[line] = Some(self.in_window[line].max(1));
        self.in_window[line] > 0
    }

    /// The next transaction whose wait is over.
    pub fn next(&mut self, cx: &Context) -> Option<TxnId> {
        let may_go = |&line: &AskingLine| !self.waiting[line as usize].is_empty() && self.has_room(cx, line);
        let line = AskingLine::ALL.into_iter().find(may_go);
        self.called = line.and_then(|line| self.waiting[line as usize].pop(cx.now)).map(|(id, ..)| id);
        self.called
    }

    /// Whether [`Asking::next`] has nothing to do.
    pub fn is_idle(&self) -> bool {
        self.waiting.iter().all(DeadlineQueue::is_empty) && self.called.is_none()
    }

    /// The transaction has ended, or has lost its objects.
    pub fn release(&mut self, id: TxnId) {
        if !self.window.is_empty()
            && let Some((line, objects)) = self.window.remove(&id)
        {
            let line = line as usize;
            self.in_window[line] -= objects;
            if self.in_window[line] == 0 && self.waiting[line].is_empty() {
                self.shrunk_to[line] = None;
            }
        }
    }

    /// The session is over.
    pub fn release_all(&mut self) {
        (self.window, self.in_window) = Default::default();
    }

    fn has_room(&self, cx: &Context, line: AskingLine) -> bool {
        let window = if line != AskingLine::Narrow { cx.settings.limits.window_objects } else { usize::MAX };
        let window = self.shrunk_to[line as usize].map_or(window, |shrunk| shrunk.min(window));
        self.quota.has_room(cx, line.width()) && self.in_window[line as usize] < window
    }
}

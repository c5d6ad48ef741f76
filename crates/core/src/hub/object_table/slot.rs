//! All that a hub knows of one object, in one cache line.

use super::wait_queue::{QueueEntry, WaitQueue};
use crate::hub::sessions::SessionTable;
use crate::types::client::Mode;
use crate::types::messages::ObjectTransfer;
use crate::types::prefetch::Burst;
use crate::types::{CellId, MemberIndex, Value};

#[derive(Default)]
#[repr(align(64))]
pub(in crate::hub) struct Slot {
    pub(super) queue: WaitQueue,
    /// The directory's arrow: how much this cell will hold once the wait queue is done.
    pub(super) reach: Option<Mode>,
    /// Whether a copy is here. The next three are of that copy.
    is_here: bool,
    value: Value,
    version: u64,
    /// `None` for the only copy, with its value.
    partial: Option<Box<Partial>>,
    pub(super) last_user: Option<MemberIndex>,
    /// How `last_user` caches it, and in which session. So ending a session frees all its objects at once.
    pub(super) cached: Option<Mode>,
    pub(super) session: u32,
    /// Whether it has had a turn since eviction last came by.
    pub(super) used: bool,
    /// Whether a waiter has read it. Then it is not evicted.
    pub(super) watched: bool,
    /// The low bits of its object's id, by which a stale lock is caught.
    pub(super) tag: u16,
}

const _: () = assert!(size_of::<Slot>() == 64);

/// The rest of an [`ObjectTransfer`].
#[derive(Default)]
struct Partial {
    shared_by: Option<CellId>,
    lent: Box<[CellId]>,
    left_out: u32,
}

impl Slot {
    /// The last value that any hub has accepted, if a copy is here and is not hollow.
    pub fn get(&self) -> Option<&Value> {
        (self.is_here && !self.is_hollow()).then_some(&self.value)
    }

    /// Of an object that a turn is cleared on, and has had refilled.
    pub fn value(&self) -> &Value {
        self.get().expect("a cleared object is here, with its value")
    }

    /// Of an object that a turn is cleared on, hollow or not.
    pub fn size(&self) -> usize {
        assert!(self.is_here, "a cleared object is not here");
        self.value.len() + self.left_out()
    }

    pub fn is_hollow(&self) -> bool {
        self.left_out() > 0
    }

    pub fn is_absent(&self) -> bool {
        self.get().is_some_and(|value| value.is_empty())
    }

    /// Whether anyone is in the wait queue behind that turn.
    pub fn is_awaited_after(&self, turn: u64) -> bool {
        self.queue.last().is_some_and(|last| last.turn() != Some(turn))
    }

    /// The one at the front of the wait queue, unless that is an order.
    pub fn first_turn(&self) -> Option<u64> {
        self.queue.get(0)?.turn()
    }

    /// Whether that turn is at the front of the wait queue, and cleared.
    pub fn is_first(&self, turn: u64) -> bool {
        self.queue.cleared() > 0 && self.first_turn() == Some(turn)
    }

    /// Whether an order, or a turn that `counts`, waits for those ahead of it.
    pub fn holds_up(&self, counts: impl Fn(u64) -> bool) -> bool {
        let first_is_read = matches!(self.queue.get(0), Some(QueueEntry::Turn { mode: Mode::Read, .. }));
        // Readers at the front are cleared together, and wait for nobody.
        let sharing = if first_is_read { self.queue.cleared() } else { 1 };
        (sharing..).map_while(|place| self.queue.get(place)).any(|entry| entry.turn().is_none_or(&counts))
    }

    #[inline]
    pub fn prefetch_value(&self, burst: &mut Burst) {
        self.value.prefetch_in(burst);
    }

    pub(super) fn is_here(&self) -> bool {
        self.is_here
    }

    /// What its value takes here.
    pub(super) fn bytes(&self) -> usize {
        self.value.len()
    }

    pub(super) fn left_out(&self) -> usize {
        self.partial.as_ref().map_or(0, |partial| partial.left_out as usize)
    }

    pub(super) fn is_shared_copy(&self) -> bool {
        self.partial.as_ref().is_some_and(|partial| partial.shared_by.is_some())
    }

    /// Whether the exclusive copy is here, and there is no other.
    pub(super) fn is_sole(&self) -> bool {
        self.is_here && self.partial.as_ref().is_none_or(|it| it.shared_by.is_none() && it.lent.is_empty())
    }

    pub(super) fn cached_by(&self, sessions: &SessionTable) -> Option<(MemberIndex, Mode)> {
        let (member_index, mode) = self.last_user.zip(self.cached)?;
        (sessions.session(member_index) == self.session).then_some((member_index, mode))
    }

    #[inline]
    pub(super) fn put(
        &mut self,
        ObjectTransfer { value, version, shared_by, lent, left_out }: ObjectTransfer,
    ) {
        let is_partial = shared_by.is_some() || !lent.is_empty() || left_out > 0;
        self.partial = is_partial.then(|| Box::new(Partial { shared_by, lent, left_out }));
        (self.is_here, self.value, self.version) = (true, value, version);
    }

    #[inline]
    pub(super) fn take(&mut self) -> Option<ObjectTransfer> {
        std::mem::take(&mut self.is_here).then(|| {
            let Partial { shared_by, lent, left_out } = self.partial.take().map(|it| *it).unwrap_or_default();
            let value = std::mem::take(&mut self.value);
            ObjectTransfer { value, version: self.version, shared_by, lent, left_out }
        })
    }

    /// For the sole copy. Returns the new version.
    pub(super) fn write(&mut self, value: Value) -> u64 {
        (self.value, self.partial, self.version) = (value, None, self.version.saturating_add(1));
        self.version
    }
}

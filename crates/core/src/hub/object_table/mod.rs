//! The objects that are at this hub, and the wait queue for each.
//!
//! A wait queue holds what the directory sent down, in that order: turns of this cell's members, and orders
//! to give or lend. A turn is *cleared* on an object once only turns that can hand it on are ahead: readers
//! run side by side, and anyone may follow a writer by handoff.
//!
//! Invariant: a writer is cleared only when no shared copy exists, and the exclusive copy is here. An object
//! that a member caches is recalled before anything in its wait queue may conflict with that.
//!
//! Invariant: an object keeps its slot while anything is in its wait queue. So a turn looks each of its objects up once,
//! and has a [`Lock`] on it from then on. `journal/hub-path.md` has the measurements.

mod cached;
mod hollow;
mod inspect;
mod slot;
mod wait_queue;
mod watched;

use super::collected::Collected;
use super::flow_control::FlowControl;
use super::sessions::SessionTable;
use crate::context::Context;
use crate::table::{Map, Slab, SlabIndex, Table};
use crate::types::client::Mode;
use crate::types::messages::{Claim, Delivery, Destination, ObjectTransfer, Ticket};
use crate::types::planted::Bug;
use crate::types::prefetch::{Burst, Depth};
use crate::types::{CellId, ObjectId, Value};
use slot::Slot;
use std::collections::VecDeque;
use wait_queue::QueueEntry;

/// What a slot costs beyond its value, roughly.
const SLOT_BYTES: usize = 100;

pub(super) struct ObjectTable {
    /// By which objects leave.
    pub flow_control: FlowControl,
    cell: CellId,
    index: Table<SlabIndex>,
    slots: Slab<Slot>,
    /// Copies that are being gathered, by object and turn. They travel by other links than admissions, and may come first.
    arrivals: Map<(ObjectId, u64), Box<Collected>>,
    /// Wait queues that may be able to move.
    ready: VecDeque<ObjectId>,
    /// Watched objects that have been written, or have left.
    disturbed: VecDeque<ObjectId>,
    /// Of the slots and the arrivals.
    value_bytes: usize,
    /// The hollow objects whose homes have been asked for their values, with the number of each question.
    refills: Map<ObjectId, u64>,
    last_refill: u64,
}

/// A turn's place in an object's wait queue. It is good until the turn has left, and the wait queues have moved.
#[derive(Clone, Copy)]
pub(super) struct Lock {
    pub object: ObjectId,
    pub mode: Mode,
    /// As of its admission.
    pub is_hot: bool,
    slot: SlabIndex,
}

pub(super) struct Cleared {
    pub turn: u64,
    pub object: ObjectId,
    /// The unfinished turn whose write it must see.
    pub after: Option<u64>,
}

impl Lock {
    /// `locks` are sorted by object.
    pub fn find(locks: &[Lock], object: ObjectId) -> Option<&Lock> {
        locks.binary_search_by_key(&object, |lock| lock.object).ok().map(|place| &locks[place])
    }
}

impl std::ops::Index<&Lock> for ObjectTable {
    type Output = Slot;

    fn index(&self, lock: &Lock) -> &Slot {
        &self.slots[self.place_of(lock)]
    }
}

impl ObjectTable {
    pub fn new(flow_control: FlowControl, cell: CellId) -> ObjectTable {
        ObjectTable {
            flow_control,
            cell,
            index: Table::default(),
            slots: Slab::default(),
            arrivals: Map::default(),
            ready: VecDeque::new(),
            disturbed: VecDeque::new(),
            value_bytes: 0,
            refills: Map::default(),
            last_refill: 0,
        }
    }

    fn slot(&self, object: ObjectId) -> Option<&Slot> {
        self.index.get(object).map(|&slot| &self.slots[slot])
    }

    fn slot_mut(&mut self, object: ObjectId) -> Option<&mut Slot> {
        self.index.get(object).map(|&slot| &mut self.slots[slot])
    }

    fn find_or_add(&mut self, object: ObjectId) -> SlabIndex {
        let index = *self.index.get_or_insert_with(object, || self.slots.add());
        self.slots[index].tag = object.0 as u16;
        index
    }

    #[inline]
    fn place_of(&self, lock: &Lock) -> SlabIndex {
        let slot = &self.slots[lock.slot];
        debug_assert!(self.slot(lock.object).is_some_and(|its| std::ptr::eq(its, slot)), "a lock is stale");
        assert!(slot.tag == lock.object.0 as u16, "a lock is stale");
        lock.slot
    }

    pub fn covers(&self, claim: &Claim) -> bool {
        self.slot(claim.object).is_some_and(|slot| slot.reach >= Some(claim.mode))
    }

    /// Its entry in the index, then its slot, and then its value. Returns whether it has found that it has no slot.
    #[inline]
    pub fn prefetch(&self, object: ObjectId, depth: Depth, burst: &mut Burst) -> bool {
        match depth {
            Depth::First => self.index.prefetch_in(object, burst),
            Depth::Second => {
                return self.index.get(object).map(|&slot| self.slots.prefetch(slot, burst)).is_none();
            }
            Depth::Third => self.slot(object).into_iter().for_each(|slot| slot.prefetch_value(burst)),
        }
        false
    }

    /// Those that so many objects will take.
    pub fn prefetch_free_slots(&self, count: usize, burst: &mut Burst) {
        (0..count).for_each(|others| self.slots.prefetch_free(others, burst));
    }

    #[inline]
    pub fn prefetch_slots(&self, locks: &[Lock], burst: &mut Burst) {
        locks.iter().for_each(|lock| self.slots.prefetch(lock.slot, burst));
    }

    #[inline]
    pub fn prefetch_values(&self, locks: &[Lock], burst: &mut Burst) {
        locks.iter().for_each(|lock| self.slots[lock.slot].prefetch_value(burst));
    }

    pub fn enqueue(&mut self, &Claim { object, mode, hot }: &Claim, number: u64) -> Lock {
        let lock = Lock { object, mode, is_hot: hot, slot: self.find_or_add(object) };
        let slot = &mut self.slots[lock.slot];
        slot.reach = slot.reach.max(Some(mode));
        slot.used = true;
        slot.queue.push(QueueEntry::Turn { number, mode });
        // Otherwise nothing can happen until it arrives.
        if slot.is_here() || self.arrivals.contains_key(&(object, number)) {
            self.mark_ready(object);
        }
        lock
    }

    /// Returns the turn for which the order must wait first, if any.
    pub fn give(
        &mut self,
        cx: &mut Context,
        object: ObjectId,
        delivery: Delivery,
        sessions: &SessionTable,
    ) -> Option<u64> {
        let Some(&index) = self.index.get(object) else {
            cx.protocol_violation("a hub was told to give what it does not have");
            return None;
        };
        let slot = &mut self.slots[index];
        if slot.queue.is_empty() && slot.cached_by(sessions).is_none() {
            self.send_away(cx, object, index, delivery);
            return None;
        }
        // Having waited in one wait queue, it does not also wait for a packet: such waits add up along a chain.
        let hot = delivery.hot || !slot.queue.is_empty();
        slot.reach = None;
        slot.queue.push(QueueEntry::Give(Delivery { hot, ..delivery }));
        let first = slot.first_turn();
        self.mark_ready(object);
        first
    }

    pub fn lend(&mut self, cx: &mut Context, object: ObjectId, to: Ticket, hot: bool) {
        let Some(slot) = self.slot_mut(object) else {
            return cx.protocol_violation("a hub was told to lend what it does not have");
        };
        slot.reach = Some(Mode::Read);
        slot.queue.push(QueueEntry::Lend { to, hot });
        self.mark_ready(object);
    }

    pub fn arrive(&mut self, cx: &mut Context, object: ObjectId, turn: u64, mut transfer: ObjectTransfer) {
        if self.is_full(cx) {
            transfer.make_hollow(cx, object);
        }
        self.value_bytes += transfer.value.len();
        // Most objects have no copies, so there is nothing to gather. All earlier turns on such an object are over, so it
        // takes a slot even if it has overtaken its turn's admission.
        if transfer.shared_by.is_none() && transfer.lent.is_empty() {
            let index = self.find_or_add(object);
            let slot = &mut self.slots[index];
            if !slot.is_here() && slot.queue.get(0).is_none_or(|head| head.turn() == Some(turn)) {
                slot.used = true;
                slot.put(transfer);
                self.forget_refill(object);
                return self.mark_ready(object);
            }
        }
        self.arrivals.entry((object, turn)).or_default().add(transfer);
        self.mark_ready(object);
    }

    pub fn mark_ready(&mut self, object: ObjectId) {
        self.ready.push_back(object);
    }

    /// Moves the ready wait queues along, and returns as soon as a turn is cleared on one.
    pub fn next_cleared(&mut self, cx: &mut Context, sessions: &mut SessionTable) -> Option<Cleared> {
        while let Some(object) = self.ready.pop_front() {
            if let Some(cleared) = self.advance(cx, object, sessions) {
                return Some(cleared);
            }
        }
        None
    }

    /// Takes one step. If another may follow, the object stays first among the ready.
    fn advance(
        &mut self,
        cx: &mut Context,
        object: ObjectId,
        sessions: &mut SessionTable,
    ) -> Option<Cleared> {
        let index = *self.index.get(object)?;
        let queue = &self.slots[index].queue;
        let place = queue.cleared();
        let (next, has_more) = (queue.get(place)?, queue.get(place + 1).is_some());
        let may_go = match (place.checked_sub(1).and_then(|ahead| queue.get(ahead)), next) {
            (None, _) => self.prepare_head(cx, object, index, next, sessions),
            (Some(QueueEntry::Turn { mode: ahead, .. }), QueueEntry::Turn { mode, .. }) => ahead >= mode,
            _ => false,
        };
        if !may_go {
            return None;
        }
        if has_more {
            self.ready.push_front(object);
        }
        let queue = &mut self.slots[index].queue;
        match next {
            QueueEntry::Turn { number, .. } => {
                return Some(Cleared { turn: number, object, after: queue.clear_next() });
            }
            QueueEntry::Give(delivery) => {
                queue.pop_order();
                self.send_away(cx, object, index, delivery);
            }
            QueueEntry::Lend { to, hot } => {
                queue.pop_order();
                self.send_copy(cx, object, index, to, hot);
            }
        }
        None
    }

    /// Gets the object ready for the entry at the head of its wait queue. Returns whether it is.
    fn prepare_head(
        &mut self,
        cx: &mut Context,
        object: ObjectId,
        index: SlabIndex,
        head: QueueEntry,
        sessions: &mut SessionTable,
    ) -> bool {
        let slot = &self.slots[index];
        let only_reads = matches!(head, QueueEntry::Lend { .. } | QueueEntry::Turn { mode: Mode::Read, .. });
        if let Some((cached_by, cached_for)) = slot.cached_by(sessions)
            && !(only_reads && cached_for == Mode::Read)
        {
            sessions.recall(cx, cached_by, object);
            return false;
        }
        let QueueEntry::Turn { number, mode } = head else { return true };
        slot.is_sole()
            || only_reads && slot.is_here()
            || self.gather(cx, Lock { object, mode, is_hot: false, slot: index }, number)
    }

    /// Puts what has arrived for a turn in the slot, if that is all that the turn needs. Returns whether it is.
    #[inline(never)]
    fn gather(&mut self, cx: &Context, Lock { object, mode, slot, .. }: Lock, turn: u64) -> bool {
        let slot = &mut self.slots[slot];
        let Some(collected) = self.arrivals.get_mut(&(object, turn)) else { return false };
        if mode == Mode::Write {
            if let Some(own) = slot.take() {
                collected.add(own);
            }
            let hasty = cx.planted(Bug::WriteDespiteCopies) && collected.has_exclusive();
            if !collected.is_complete() && !hasty {
                return false;
            }
        }
        let collected = self.arrivals.remove(&(object, turn)).expect("it was just looked at");
        self.value_bytes -= collected.bytes;
        slot.put(collected.into_transfer());
        self.value_bytes += slot.bytes();
        self.forget_refill(object);
        true
    }

    fn send_copy(&mut self, cx: &mut Context, object: ObjectId, index: SlabIndex, to: Ticket, hot: bool) {
        let slot = &mut self.slots[index];
        let Some(mut transfer) = slot.take() else {
            return cx.protocol_violation("a hub was told to lend what it has given away");
        };
        let lent = std::mem::take(&mut transfer.lent).into_iter().chain([to.cell]).collect();
        slot.put(ObjectTransfer { lent, ..transfer.clone() });
        transfer.shared_by = Some(to.cell);
        self.flow_control.send(cx, object, transfer, Destination::Turn(to), hot);
    }

    fn send_away(&mut self, cx: &mut Context, object: ObjectId, index: SlabIndex, delivery: Delivery) {
        let slot = &mut self.slots[index];
        let transfer = slot.take();
        if slot.watched {
            self.disturbed.push_back(object);
        }
        (slot.last_user, slot.cached) = (None, None);
        if slot.queue.is_empty() {
            self.index.remove(object);
            self.slots.remove(index);
        }
        let Some(mut transfer) = transfer else {
            return cx.protocol_violation("a hub was told to give what it has given away");
        };
        if transfer.shared_by.is_some_and(|cell| cell != self.cell) {
            return cx.protocol_violation("a hub was told to give another hub's copy");
        }
        self.value_bytes -= transfer.value.len();
        // A writer takes its value from the exclusive copy, and a home has it already.
        if transfer.shared_by.is_some() || matches!(delivery.to, Destination::Home(_)) {
            (transfer.value, transfer.left_out) = (Value::ABSENT, 0);
        }
        self.flow_control.send(cx, object, transfer, delivery.to, delivery.hot);
    }

    pub fn leave_queue(&mut self, lock: &Lock, turn: u64) {
        let queue = &mut self.slots[lock.slot].queue;
        queue.leave(turn);
        if !queue.is_empty() {
            self.mark_ready(lock.object);
        }
    }

    /// Gives the place of a cleared turn to another.
    pub fn replace_turn(&mut self, lock: &Lock, old: u64, new: u64) {
        self.slots[lock.slot].queue.replace_turn(old, new);
    }

    pub fn has_wait_queue(&self, object: ObjectId) -> bool {
        self.slot(object).is_some_and(|slot| !slot.queue.is_empty())
    }

    /// See [`Slot::get`].
    pub fn get(&self, object: ObjectId) -> Option<&Value> {
        self.slot(object)?.get()
    }

    pub fn has(&self, object: ObjectId) -> bool {
        self.slot(object).is_some_and(Slot::is_here)
    }

    /// Hollow or not. Zero if no copy is here.
    pub fn size(&self, object: ObjectId) -> usize {
        self.slot(object).filter(|slot| slot.is_here()).map_or(0, Slot::size)
    }

    /// See [`Slot::value`].
    pub fn value(&self, object: ObjectId) -> &Value {
        self.slot(object).expect("a cleared object has a slot").value()
    }

    /// Returns the new version. The writer's `locks` only save a look-up.
    pub fn write(&mut self, object: ObjectId, value: Value, locks: &[Lock]) -> u64 {
        let index = Lock::find(locks, object)
            .map(|lock| self.place_of(lock))
            .or_else(|| self.index.get(object).copied());
        let slot = &mut self.slots[index.expect("a written object is here")];
        if slot.watched {
            self.disturbed.push_back(object);
        }
        assert!(slot.is_here(), "{object:?} is written, but is not here");
        assert!(slot.is_sole(), "{object:?} is written while a shared copy of it exists");
        self.value_bytes = self.value_bytes + value.len() - slot.bytes();
        let version = slot.write(value);
        self.forget_refill(object);
        version
    }

    pub fn bytes(&self) -> usize {
        self.value_bytes + self.slots.len() * SLOT_BYTES
    }

    pub fn is_absent(&self, object: ObjectId) -> bool {
        self.slot(object).is_some_and(Slot::is_absent)
    }

    /// The objects in one part of the table that nobody has used since the last call for that part.
    pub fn take_idle(&mut self, part: usize, sessions: &SessionTable) -> Vec<ObjectId> {
        let part = self.index.part(part);
        let mut burst = Burst::new();
        part.iter().for_each(|(_, &slot)| self.slots.prefetch(slot, &mut burst));
        burst.issue();
        let idle = part.iter().filter_map(|(object, &slot)| {
            let slot = &mut self.slots[slot];
            let is_used = std::mem::take(&mut slot.used) || slot.watched;
            (!is_used && slot.cached_by(sessions).is_none()).then_some(object)
        });
        idle.collect()
    }
}

//! The objects that are at this hub, and the wait queue for each.
//!
//! A wait queue holds what the directory sent down, in that order: turns of this cell's members, and orders
//! to give or lend. A turn is *cleared* on an object once only turns that can hand it on are ahead: readers
//! run side by side, and anyone may follow a writer by handoff.
//!
//! Invariant: a writer is cleared only when no shared copy exists, and the exclusive copy is here. An object
//! that a member caches is recalled before anything in its wait queue may conflict with that.

mod hollow;
mod watched;

use super::collected::Collected;
use super::flow_control::FlowControl;
use super::sessions::SessionTable;
use crate::context::Context;
use crate::table::{Map, ObjectMap, Table};
use crate::types::client::{Mode, Want};
use crate::types::inspect::Sighting;
use crate::types::messages::{Claim, Delivery, Destination, ObjectTransfer, Ticket};
use crate::types::planted::Bug;
use crate::types::{CellId, MemberIndex, ObjectId, Value};
use std::collections::VecDeque;
use std::collections::hash_map::Entry as MapEntry;

/// Larger objects stay at the hub, so that a member stays small.
const MAX_CACHED_BYTES: usize = 16 << 10;
/// What a slot costs beyond its value, roughly.
const SLOT_BYTES: usize = 100;
/// How many queues are kept for reuse, and how long each may be.
const SPARE_QUEUES: usize = 4096;
const SPARE_ENTRIES: usize = 4;

pub(super) struct ObjectTable {
    /// By which objects leave.
    pub flow_control: FlowControl,
    cell: CellId,
    slots: Table<Slot>,
    /// Only those that are not empty.
    wait_queues: ObjectMap<WaitQueue>,
    /// Empty queues, kept for reuse. Nearly every turn begins a wait queue on each of its objects.
    spare_queues: Vec<VecDeque<QueueEntry>>,
    /// By object and turn. Objects travel by other links than admissions, so they may come first.
    arrivals: Map<(ObjectId, u64), Collected>,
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

#[derive(Default)]
struct Slot {
    /// The directory's arrow: how much this cell will hold once the wait queue is done.
    reach: Option<Mode>,
    transfer: Option<ObjectTransfer>,
    last_user: Option<MemberIndex>,
    /// How `last_user` caches it, and in which session. So ending a session frees all its objects at once.
    cached: Option<(Mode, u32)>,
    /// Whether it has had a turn since eviction last came by.
    used: bool,
    /// Whether a waiter has read it. Then it is not evicted.
    watched: bool,
}

struct WaitQueue {
    entries: VecDeque<QueueEntry>,
    /// How many at the front are cleared turns.
    cleared: usize,
    /// The last of those that writes.
    writer: Option<u64>,
}

#[derive(Clone, Copy)]
enum QueueEntry {
    Turn { number: u64, mode: Mode },
    Give(Delivery),
    Lend { to: Ticket, hot: bool },
}

pub(super) struct Cleared {
    pub turn: u64,
    pub object: ObjectId,
    /// The unfinished turn whose write it must see.
    pub after: Option<u64>,
}

impl QueueEntry {
    fn turn(&self) -> Option<u64> {
        if let QueueEntry::Turn { number, .. } = self { Some(*number) } else { None }
    }
}

impl Slot {
    fn cached_by(&self, sessions: &SessionTable) -> Option<(MemberIndex, Mode)> {
        let (member_index, (mode, session)) = self.last_user.zip(self.cached)?;
        (sessions.session(member_index) == session).then_some((member_index, mode))
    }
}

impl ObjectTable {
    pub fn new(flow_control: FlowControl, cell: CellId) -> ObjectTable {
        ObjectTable {
            flow_control,
            cell,
            slots: Table::default(),
            wait_queues: ObjectMap::default(),
            spare_queues: Vec::new(),
            arrivals: Map::default(),
            ready: VecDeque::new(),
            disturbed: VecDeque::new(),
            value_bytes: 0,
            refills: Map::default(),
            last_refill: 0,
        }
    }

    pub fn covers(&self, claim: &Claim) -> bool {
        self.slots.get(claim.object).is_some_and(|slot| slot.reach >= Some(claim.mode))
    }

    pub fn prefetch(&self, object: ObjectId) {
        self.slots.prefetch(object);
        self.wait_queues.prefetch(object);
    }

    pub fn prefetch_value(&self, object: ObjectId) {
        self.transfer(object).inspect(|transfer| transfer.value.prefetch());
    }

    pub fn enqueue(&mut self, object: ObjectId, number: u64, mode: Mode) {
        let slot = self.slots.get_or_insert_with(object, Slot::default);
        slot.reach = slot.reach.max(Some(mode));
        slot.used = true;
        self.append(object, QueueEntry::Turn { number, mode });
    }

    pub fn give(&mut self, cx: &mut Context, object: ObjectId, delivery: Delivery, sessions: &SessionTable) {
        let Some(slot) = self.slots.get_mut(object) else {
            return cx.protocol_violation("a hub was told to give what it does not have");
        };
        let has_wait_queue = self.wait_queues.contains(object);
        if has_wait_queue || slot.cached_by(sessions).is_some() {
            slot.reach = None;
            // Having waited in one wait queue, it does not also wait for a packet: such waits add up along a
            // chain.
            self.append(
                object,
                QueueEntry::Give(Delivery { hot: delivery.hot || has_wait_queue, ..delivery }),
            );
        } else {
            self.disturbed.extend(slot.watched.then_some(object));
            let transfer = self.slots.remove(object).and_then(|slot| slot.transfer);
            self.send_away(cx, object, transfer, delivery);
        }
    }

    pub fn lend(&mut self, cx: &mut Context, object: ObjectId, to: Ticket, hot: bool) {
        let Some(slot) = self.slots.get_mut(object) else {
            return cx.protocol_violation("a hub was told to lend what it does not have");
        };
        slot.reach = Some(Mode::Read);
        self.append(object, QueueEntry::Lend { to, hot });
    }

    fn append(&mut self, object: ObjectId, entry: QueueEntry) {
        let begin =
            || WaitQueue { entries: self.spare_queues.pop().unwrap_or_default(), cleared: 0, writer: None };
        self.wait_queues.get_or_insert_with(object, begin).entries.push_back(entry);
        self.mark_ready(object);
    }

    fn end_wait_queue(&mut self, object: ObjectId) {
        let WaitQueue { entries, .. } = self.wait_queues.remove(object).expect("a wait queue ends once");
        if self.spare_queues.len() < SPARE_QUEUES && entries.capacity() <= SPARE_ENTRIES {
            self.spare_queues.push(entries);
        }
    }

    pub fn arrive(&mut self, cx: &mut Context, object: ObjectId, turn: u64, mut transfer: ObjectTransfer) {
        if self.is_full(cx) {
            transfer.make_hollow(cx, object);
        }
        self.value_bytes += transfer.value.len();
        // Most objects have no copies and are awaited, so there is nothing to gather.
        let is_head = |wait_queue: &WaitQueue| matches!(wait_queue.entries[0], QueueEntry::Turn { number, .. } if number == turn);
        if is_sole(&transfer)
            && self.wait_queues.get(object).is_some_and(is_head)
            && let Some(slot) = self.slots.get_mut(object).filter(|slot| slot.transfer.is_none())
        {
            slot.transfer = Some(transfer);
            self.forget_refill(object);
        } else {
            self.arrivals.entry((object, turn)).or_default().add(transfer);
        }
        self.mark_ready(object);
    }

    pub fn mark_ready(&mut self, object: ObjectId) {
        self.ready.push_back(object);
    }

    /// Moves the ready wait queues along, and returns as soon as a turn is cleared on one.
    pub fn next_cleared(&mut self, cx: &mut Context, sessions: &mut SessionTable) -> Option<Cleared> {
        while let Some(&object) = self.ready.front() {
            if let Some(cleared) = self.advance(cx, object, sessions) {
                return Some(cleared);
            }
            self.ready.pop_front();
        }
        None
    }

    fn advance(
        &mut self,
        cx: &mut Context,
        object: ObjectId,
        sessions: &mut SessionTable,
    ) -> Option<Cleared> {
        loop {
            let wait_queue = self.wait_queues.get(object)?;
            let next = *wait_queue.entries.get(wait_queue.cleared)?;
            let ahead = wait_queue.cleared.checked_sub(1).map(|index| wait_queue.entries[index]);
            let may_go = match (ahead, next) {
                (None, _) => self.prepare_head(cx, object, next, sessions),
                (Some(QueueEntry::Turn { mode: ahead, .. }), QueueEntry::Turn { mode, .. }) => ahead >= mode,
                _ => false,
            };
            if !may_go {
                return None;
            }
            let wait_queue = self.wait_queues.get_mut(object)?;
            if let QueueEntry::Turn { number, mode } = next {
                assert!(ahead.is_some() || wait_queue.writer.is_none(), "an empty wait queue has a writer");
                wait_queue.cleared += 1;
                let after =
                    if mode == Mode::Write { wait_queue.writer.replace(number) } else { wait_queue.writer };
                return Some(Cleared { turn: number, object, after });
            }
            wait_queue.entries.pop_front();
            if wait_queue.entries.is_empty() {
                self.end_wait_queue(object);
            }
            self.obey(cx, object, next);
        }
    }

    /// Gets the object ready for the entry at the head of its wait queue. Returns whether it is.
    fn prepare_head(
        &mut self,
        cx: &mut Context,
        object: ObjectId,
        head: QueueEntry,
        sessions: &mut SessionTable,
    ) -> bool {
        let Some(slot) = self.slots.get_mut(object) else { return false };
        let only_reads = matches!(head, QueueEntry::Lend { .. } | QueueEntry::Turn { mode: Mode::Read, .. });
        if let Some((cached_by, cached_for)) = slot.cached_by(sessions)
            && !(only_reads && cached_for == Mode::Read)
        {
            sessions.recall(cx, cached_by, object);
            return false;
        }
        let QueueEntry::Turn { number, mode } = head else { return true };
        if slot.transfer.as_ref().is_some_and(|transfer| only_reads || is_sole(transfer)) {
            return true;
        }
        let MapEntry::Occupied(mut collected) = self.arrivals.entry((object, number)) else { return false };
        if mode == Mode::Write {
            if let Some(own) = slot.transfer.take() {
                collected.get_mut().add(own);
            }
            let hasty = cx.planted(Bug::WriteDespiteCopies) && collected.get().has_exclusive();
            if !collected.get().is_complete() && !hasty {
                return false;
            }
        }
        let collected = collected.remove();
        self.value_bytes -= collected.bytes;
        self.value_bytes += slot.transfer.insert(collected.into_transfer()).value.len();
        self.forget_refill(object);
        true
    }

    fn obey(&mut self, cx: &mut Context, object: ObjectId, order: QueueEntry) {
        let Some(slot) = self.slots.get_mut(object) else { return };
        match (order, &mut slot.transfer) {
            (QueueEntry::Lend { to, hot }, Some(transfer)) => {
                transfer.lent = transfer.lent.iter().copied().chain([to.cell]).collect();
                let copy =
                    ObjectTransfer { shared_by: Some(to.cell), lent: Box::default(), ..transfer.clone() };
                self.flow_control.send(cx, object, copy, Destination::Turn(to), hot);
            }
            (QueueEntry::Give(delivery), transfer) => {
                let transfer = transfer.take();
                self.disturbed.extend(slot.watched.then_some(object));
                slot.last_user = None;
                slot.cached = None;
                if !self.wait_queues.contains(object) {
                    self.slots.remove(object);
                }
                self.send_away(cx, object, transfer, delivery);
            }
            _ => cx.protocol_violation("a hub was told to lend what it has given away"),
        }
    }

    fn send_away(
        &mut self,
        cx: &mut Context,
        object: ObjectId,
        transfer: Option<ObjectTransfer>,
        delivery: Delivery,
    ) {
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

    pub fn leave_queue(&mut self, object: ObjectId, turn: u64) {
        let wait_queue = self.wait_queues.get_mut(object).expect("a turn is in the queue until it leaves");
        let mut cleared = wait_queue.entries.iter().take(wait_queue.cleared);
        let place =
            cleared.position(|entry| matches!(entry, QueueEntry::Turn { number, .. } if *number == turn));
        wait_queue.entries.remove(place.expect("only a cleared turn ends"));
        wait_queue.cleared -= 1;
        wait_queue.writer.take_if(|writer| *writer == turn);
        if wait_queue.entries.is_empty() {
            self.end_wait_queue(object);
        } else {
            self.mark_ready(object);
        }
    }

    /// Gives the place of a cleared turn to another.
    pub fn replace_turn(&mut self, object: ObjectId, old: u64, new: u64) {
        let wait_queue = self.wait_queues.get_mut(object).expect("a turn is in the queue until it leaves");
        let cleared =
            wait_queue.entries.iter_mut().take(wait_queue.cleared).filter_map(|entry| match entry {
                QueueEntry::Turn { number, .. } => Some(number),
                QueueEntry::Give(_) | QueueEntry::Lend { .. } => None,
            });
        cleared
            .chain(&mut wait_queue.writer)
            .filter(|number| **number == old)
            .for_each(|number| *number = new);
    }

    pub fn has_wait_queue(&self, object: ObjectId) -> bool {
        self.wait_queues.contains(object)
    }

    /// Whether anyone is in the wait queue behind that turn.
    pub fn is_awaited_after(&self, object: ObjectId, turn: u64) -> bool {
        let last = self.wait_queues.get(object).and_then(|wait_queue| wait_queue.entries.back());
        last.is_some_and(|last| !matches!(last, QueueEntry::Turn { number, .. } if *number == turn))
    }

    fn transfer(&self, object: ObjectId) -> Option<&ObjectTransfer> {
        self.slots.get(object)?.transfer.as_ref()
    }

    /// The last value that any hub has accepted, if a copy is here and is not hollow.
    pub fn get(&self, object: ObjectId) -> Option<&Value> {
        self.transfer(object).filter(|transfer| !transfer.is_hollow()).map(|transfer| &transfer.value)
    }

    pub fn has(&self, object: ObjectId) -> bool {
        self.transfer(object).is_some()
    }

    /// Of an object that a turn is cleared on, and has had refilled.
    pub fn value(&self, object: ObjectId) -> &Value {
        self.get(object).expect("a cleared object is here, with its value")
    }

    /// Returns the new version.
    pub fn write(&mut self, object: ObjectId, value: Value) -> u64 {
        let Some(Slot { transfer: Some(transfer), watched, .. }) = self.slots.get_mut(object) else {
            unreachable!("a written object is here");
        };
        if *watched {
            self.disturbed.push_back(object);
        }
        assert!(is_sole(transfer), "{object:?} is written while a shared copy of it exists");
        self.value_bytes = self.value_bytes + value.len() - transfer.value.len();
        (transfer.value, transfer.left_out) = (value, 0);
        transfer.version = transfer.version.saturating_add(1);
        let version = transfer.version;
        self.forget_refill(object);
        version
    }

    /// Whether the member had the last turn on most of these. Then it is likely to want the rest again too.
    pub fn is_habit(&self, wants: &[Want], member_index: MemberIndex) -> bool {
        let again = |want: &&Want| {
            self.slots.get(want.object).is_some_and(|slot| slot.last_user == Some(member_index))
        };
        wants.iter().filter(again).count() * 2 > wants.len()
    }

    /// A member has committed a turn on the object. If nobody waits, it may cache what it is likely to reuse.
    pub fn offer_to_cache(
        &mut self,
        want: Want,
        member_index: MemberIndex,
        habit: bool,
        sessions: &SessionTable,
    ) -> Option<Value> {
        let slot = self.slots.get_mut(want.object)?;
        if slot.cached_by(sessions).is_some() {
            return None;
        }
        slot.cached = None;
        let again = slot.last_user.replace(member_index) == Some(member_index);
        let value = &slot.transfer.as_ref().filter(|transfer| !transfer.is_hollow())?.value;
        let caches =
            (again || habit) && value.len() <= MAX_CACHED_BYTES && !self.wait_queues.contains(want.object);
        caches.then(|| {
            slot.cached = Some((want.mode, sessions.session(member_index)));
            value.clone()
        })
    }

    pub fn is_cached_for_writing(
        &self,
        object: ObjectId,
        member_index: MemberIndex,
        sessions: &SessionTable,
    ) -> bool {
        self.slots
            .get(object)
            .is_some_and(|slot| slot.cached_by(sessions) == Some((member_index, Mode::Write)))
    }

    pub fn take_back(&mut self, object: ObjectId, member_index: MemberIndex, sessions: &mut SessionTable) {
        if let Some(slot) = self.slots.get_mut(object).filter(|slot| slot.last_user == Some(member_index)) {
            slot.cached = None;
            self.mark_ready(object);
        }
        sessions.returned(member_index, object);
    }

    pub fn bytes(&self) -> usize {
        self.value_bytes + self.slots.len() * SLOT_BYTES
    }

    pub fn is_absent(&self, object: ObjectId) -> bool {
        self.get(object).is_some_and(|value| value.is_empty())
    }

    /// The objects in one part of the table that nobody has used since the last call for that part.
    pub fn take_idle(&mut self, part: usize, sessions: &SessionTable) -> Vec<ObjectId> {
        let slots = self.slots.part_mut(part).iter_mut();
        let idle = slots.filter_map(|(object, slot)| {
            let is_used = std::mem::take(&mut slot.used) || slot.watched;
            (!is_used && slot.cached_by(sessions).is_none()).then_some(object)
        });
        idle.collect()
    }
}

/// Read-only inspection.
impl ObjectTable {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn idle_values(&self, uses_values: impl Fn(u64) -> bool) -> impl Iterator<Item = usize> {
        let here = self.slots.iter().filter_map(move |(object, slot)| {
            let transfer =
                slot.transfer.as_ref().filter(|_| !self.cleared_turns(object).any(&uses_values))?;
            Some((object, transfer.value.len()))
        });
        let collected = self.arrivals.iter().map(|(&(object, _), collected)| (object, collected.bytes));
        let is_idle = |&(object, _): &(ObjectId, usize)| !self.is_watched(object) && !object.is_internal();
        here.chain(collected).filter(is_idle).map(|(_, bytes)| bytes)
    }

    pub fn writable(&self) -> impl Iterator<Item = ObjectId> {
        let slots = self.slots.iter();
        slots.filter(|(_, slot)| slot.transfer.as_ref().is_some_and(is_sole)).map(|(object, _)| object)
    }

    pub fn queued_turns(&self, object: ObjectId) -> impl Iterator<Item = u64> {
        self.wait_queues
            .get(object)
            .into_iter()
            .flat_map(|wait_queue| &wait_queue.entries)
            .filter_map(QueueEntry::turn)
    }

    pub fn sighting(&self, object: ObjectId, sessions: &SessionTable) -> Sighting {
        let Some(slot @ Slot { transfer: Some(transfer), .. }) = self.slots.get(object) else {
            return Sighting::default();
        };
        Sighting {
            exclusive: transfer.shared_by.is_none(),
            shared: transfer.shared_by.is_some(),
            member: slot.last_user.map(|member_index| sessions.id(member_index)),
            cached: slot.cached_by(sessions).is_some(),
            ..Sighting::default()
        }
    }
}

fn is_sole(transfer: &ObjectTransfer) -> bool {
    transfer.shared_by.is_none() && transfer.lent.is_empty()
}

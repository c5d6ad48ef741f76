//! The objects that are at this hub, and the line for each.
//!
//! A line holds what the directory sent down, in that order: turns of this cell's members, and orders to give
//! or lend. A turn is *cleared* on an object once only turns that can hand it on are ahead: readers run side
//! by side, and anyone may follow a writer by relay, even a writer in another cell.
//!
//! Invariant: a writer is cleared only when no copy exists, and the original is here or is heralded. An object that a
//! member keeps is recalled before anything in its line may conflict with that.

use super::freight::Mesh;
use super::gathering::Gathering;
use super::leaps::{Era, Leap};
use super::roster::{Roster, Seat};
use crate::client::{Mode, Want};
use crate::custody::Parcel;
use crate::directory::{CellId, Claim, Delivery, Destination, Ticket};
use crate::inspect::Sighting;
use crate::io::Io;
use crate::planted::Bug;
use crate::table::{Map, ObjectMap, Table};
use crate::{ObjectId, Value};
use std::collections::VecDeque;
use std::collections::hash_map::Entry as MapEntry;

/// Larger objects rest at the hub, so that a member stays small.
const MAX_KEPT_BYTES: usize = 16 << 10;
/// Larger objects do not leap, since nobody would know how much is on its way to a member.
const MAX_LEAPING_BYTES: usize = 4 << 10;
/// What a slot costs beyond its value, roughly.
const SLOT_BYTES: usize = 100;
/// How many queues are kept for reuse, and how long each may be.
const SPARE_QUEUES: usize = 4096;
const SPARE_ENTRIES: usize = 4;

pub(super) struct Shelf {
    /// By which objects leave.
    pub mesh: Mesh,
    cell: CellId,
    slots: Table<Slot>,
    /// Only those that are not empty.
    lines: ObjectMap<Line>,
    /// The queues of lines that have ended. Nearly every turn begins a line on each of its objects.
    spare_queues: Vec<VecDeque<Entry>>,
    /// By object and turn. Objects travel by other links than admissions, so they may come first.
    arrivals: Map<(ObjectId, u64), Gathering>,
    /// The same for heralds, until their turn is at the head of its line or their object is here.
    heralds: Map<(ObjectId, u64), Era>,
    /// Lines that may be able to move.
    stirred: VecDeque<ObjectId>,
    value_bytes: usize,
}

#[derive(Default)]
struct Slot {
    /// The directory's arrow: how much this cell will hold once the line is done.
    reach: Option<Mode>,
    parcel: Option<Parcel>,
    last_user: Option<Seat>,
    /// How `last_user` keeps it, and in which session. Fencing so frees any number of objects at a stroke.
    kept: Option<(Mode, u32)>,
    /// Whether it has had a turn since eviction last came by.
    used: bool,
}

struct Line {
    entries: VecDeque<Entry>,
    /// How many at the front are cleared turns.
    cleared: usize,
    /// The last of those that writes.
    writer: Option<u64>,
}

#[derive(Clone, Copy)]
enum Entry {
    Turn { number: u64, mode: Mode },
    Give(Delivery),
    Lend { to: Ticket, hot: bool },
}

pub(super) enum Step {
    /// `after` is the unfinished turn whose write it must see.
    Cleared { turn: u64, object: ObjectId, after: Option<Ahead> },
    /// That turn is the last here before the object leaves.
    Leap { from: u64, leap: Leap },
}

pub(super) enum Ahead {
    Turn(u64),
    /// In another cell, by a herald of that era.
    Afar(Era),
}

impl Slot {
    fn keeper(&self, roster: &Roster) -> Option<(Seat, Mode)> {
        let (seat, (mode, session)) = self.last_user.zip(self.kept)?;
        (roster.session(seat) == session).then_some((seat, mode))
    }
}

impl Shelf {
    pub fn new(mesh: Mesh, cell: CellId) -> Shelf {
        Shelf {
            mesh,
            cell,
            slots: Table::default(),
            lines: ObjectMap::default(),
            spare_queues: Vec::new(),
            arrivals: Map::default(),
            heralds: Map::default(),
            stirred: VecDeque::new(),
            value_bytes: 0,
        }
    }

    pub fn covers(&self, claim: &Claim) -> bool {
        self.slots.get(claim.object).is_some_and(|slot| slot.reach >= Some(claim.mode))
    }

    pub fn warm(&self, object: ObjectId) {
        self.slots.warm(object);
        self.lines.warm(object);
    }

    pub fn warm_value(&self, object: ObjectId) {
        self.parcel(object).inspect(|parcel| parcel.value.warm());
    }

    pub fn line_up(&mut self, object: ObjectId, number: u64, mode: Mode) {
        let slot = self.slots.get_or_insert_with(object, Slot::default);
        slot.reach = slot.reach.max(Some(mode));
        slot.used = true;
        self.append(object, Entry::Turn { number, mode });
    }

    pub fn give(&mut self, io: &mut Io, object: ObjectId, delivery: Delivery, roster: &Roster) {
        let Some(slot) = self.slots.get_mut(object) else {
            return io.nonsense("a hub was told to give what it does not have");
        };
        let has_line = self.lines.contains(object);
        if has_line || slot.keeper(roster).is_some() {
            slot.reach = None;
            // Having waited in one line, it does not also wait for a packet: such waits add up along a chain.
            self.append(object, Entry::Give(Delivery { hot: delivery.hot || has_line, ..delivery }));
        } else {
            let parcel = self.slots.remove(object).and_then(|slot| slot.parcel);
            self.send_away(io, object, parcel, delivery);
        }
    }

    pub fn lend(&mut self, io: &mut Io, object: ObjectId, to: Ticket, hot: bool) {
        let Some(slot) = self.slots.get_mut(object) else {
            return io.nonsense("a hub was told to lend what it does not have");
        };
        slot.reach = Some(Mode::Read);
        self.append(object, Entry::Lend { to, hot });
    }

    fn append(&mut self, object: ObjectId, entry: Entry) {
        let begin =
            || Line { entries: self.spare_queues.pop().unwrap_or_default(), cleared: 0, writer: None };
        self.lines.get_or_insert_with(object, begin).entries.push_back(entry);
        self.stir(object);
    }

    fn end_line(&mut self, object: ObjectId) {
        let Line { entries, .. } = self.lines.remove(object).expect("a line ends once");
        if self.spare_queues.len() < SPARE_QUEUES && entries.capacity() <= SPARE_ENTRIES {
            self.spare_queues.push(entries);
        }
    }

    pub fn expect(&mut self, object: ObjectId, turn: u64, era: Era) {
        self.heralds.insert((object, turn), era);
        self.stir(object);
    }

    pub fn arrive(&mut self, object: ObjectId, turn: u64, parcel: Parcel) {
        if !self.heralds.is_empty() {
            self.heralds.remove(&(object, turn));
        }
        // Most objects have no copies and are awaited, so there is nothing to gather.
        let is_head = |line: &Line| matches!(line.entries[0], Entry::Turn { number, .. } if number == turn);
        if is_sole(&parcel)
            && self.lines.get(object).is_some_and(is_head)
            && let Some(slot) = self.slots.get_mut(object).filter(|slot| slot.parcel.is_none())
        {
            self.value_bytes += slot.parcel.insert(parcel).value.len();
        } else {
            self.arrivals.entry((object, turn)).or_default().add(parcel);
        }
        self.stir(object);
    }

    pub fn stir(&mut self, object: ObjectId) {
        self.stirred.push_back(object);
    }

    /// Moves the stirred lines along, and returns as soon as that concerns a turn.
    pub fn next_step(&mut self, io: &mut Io, roster: &mut Roster) -> Option<Step> {
        while let Some(&object) = self.stirred.front() {
            if let Some(step) = self.advance(io, object, roster) {
                return Some(step);
            }
            self.stirred.pop_front();
        }
        None
    }

    fn advance(&mut self, io: &mut Io, object: ObjectId, roster: &mut Roster) -> Option<Step> {
        loop {
            let line = self.lines.get(object)?;
            let next = *line.entries.get(line.cleared)?;
            let ahead = line.cleared.checked_sub(1).map(|index| line.entries[index]);
            let may_go = match (ahead, next) {
                (None, _) => self.prepare_head(io, object, next, roster),
                (Some(Entry::Turn { number, mode: Mode::Write }), Entry::Give(delivery))
                    if delivery.taker.is_some() =>
                {
                    return self.take_leap(object).map(|leap| Step::Leap { from: number, leap });
                }
                (Some(Entry::Turn { mode: ahead, .. }), Entry::Turn { mode, .. }) => ahead >= mode,
                _ => false,
            };
            if !may_go {
                return self.clear_on_herald(object);
            }
            let line = self.lines.get_mut(object)?;
            if let Entry::Turn { number, mode } = next {
                line.cleared += 1;
                let after = if mode == Mode::Write { line.writer.replace(number) } else { line.writer };
                return Some(Step::Cleared { turn: number, object, after: after.map(Ahead::Turn) });
            }
            line.entries.pop_front();
            if line.entries.is_empty() {
                self.end_line(object);
            }
            self.obey(io, object, next);
        }
    }

    /// A writer at the head of its line need not wait for an object whose value will leap to it.
    fn clear_on_herald(&mut self, object: ObjectId) -> Option<Step> {
        if self.heralds.is_empty() || self.has(object) {
            return None;
        }
        let line = self.lines.get_mut(object).filter(|line| line.cleared == 0)?;
        let Entry::Turn { number, mode: Mode::Write } = line.entries[0] else { return None };
        let era = self.heralds.remove(&(object, number))?;
        (line.cleared, line.writer) = (1, Some(number));
        Some(Step::Cleared { turn: number, object, after: Some(Ahead::Afar(era)) })
    }

    /// Of the order that follows the cleared turns. Each order leaps once at most.
    fn take_leap(&mut self, object: ObjectId) -> Option<Leap> {
        let is_small = self.size(object) <= MAX_LEAPING_BYTES;
        let line = self.lines.get_mut(object)?;
        let Entry::Give(Delivery { to: Destination::Turn(to), taker, .. }) = &mut line.entries[line.cleared]
        else {
            return None;
        };
        taker.take().filter(|_| is_small).map(|taker| Leap { object, to: *to, taker })
    }

    /// Gets the object ready for the entry at the head of its line. Returns whether it is.
    fn prepare_head(&mut self, io: &mut Io, object: ObjectId, head: Entry, roster: &mut Roster) -> bool {
        let Some(slot) = self.slots.get_mut(object) else { return false };
        let only_reads = matches!(head, Entry::Lend { .. } | Entry::Turn { mode: Mode::Read, .. });
        if let Some((keeper, kept_for)) = slot.keeper(roster)
            && !(only_reads && kept_for == Mode::Read)
        {
            roster.recall(io, keeper, object);
            return false;
        }
        let Entry::Turn { number, mode } = head else { return true };
        if slot.parcel.as_ref().is_some_and(|parcel| only_reads || is_sole(parcel)) {
            return true;
        }
        let MapEntry::Occupied(mut gathering) = self.arrivals.entry((object, number)) else { return false };
        if mode == Mode::Write {
            if let Some(own) = slot.parcel.take() {
                self.value_bytes -= own.value.len();
                gathering.get_mut().add(own);
            }
            let hasty = io.planted(Bug::WriteDespiteCopies) && gathering.get().has_original();
            if !gathering.get().is_whole() && !hasty {
                return false;
            }
        }
        self.value_bytes += slot.parcel.insert(gathering.remove().into_parcel()).value.len();
        true
    }

    fn obey(&mut self, io: &mut Io, object: ObjectId, order: Entry) {
        let Some(slot) = self.slots.get_mut(object) else { return };
        match (order, &mut slot.parcel) {
            (Entry::Lend { to, hot }, Some(parcel)) => {
                parcel.lent = parcel.lent.iter().copied().chain([to.cell]).collect();
                let copy = Parcel { copy_of: Some(to.cell), lent: Box::default(), ..parcel.clone() };
                self.mesh.send(io, object, copy, Destination::Turn(to), hot);
            }
            (Entry::Give(delivery), parcel) => {
                let parcel = parcel.take();
                slot.last_user = None;
                slot.kept = None;
                if !self.lines.contains(object) {
                    self.slots.remove(object);
                }
                self.send_away(io, object, parcel, delivery);
            }
            _ => io.nonsense("a hub was told to lend what it has given away"),
        }
    }

    fn send_away(&mut self, io: &mut Io, object: ObjectId, parcel: Option<Parcel>, delivery: Delivery) {
        let Some(mut parcel) = parcel else {
            return io.nonsense("a hub was told to give what it has given away");
        };
        if parcel.copy_of.is_some_and(|cell| cell != self.cell) {
            return io.nonsense("a hub was told to give another hub's copy");
        }
        self.value_bytes -= parcel.value.len();
        // A writer takes its value from the original, and a home has it already.
        if parcel.copy_of.is_some() || matches!(delivery.to, Destination::Home(_)) {
            parcel.value = Value::ABSENT;
        }
        self.mesh.send(io, object, parcel, delivery.to, delivery.hot);
    }

    pub fn leave_line(&mut self, object: ObjectId, turn: u64) {
        let line = self.lines.get_mut(object).expect("a turn is in line until it leaves");
        let mut cleared = line.entries.iter().take(line.cleared);
        let place = cleared.position(|entry| matches!(entry, Entry::Turn { number, .. } if *number == turn));
        line.entries.remove(place.expect("only a cleared turn ends"));
        line.cleared -= 1;
        line.writer.take_if(|writer| *writer == turn);
        if line.entries.is_empty() {
            self.end_line(object);
        } else {
            self.stir(object);
        }
    }

    /// Whether anyone is in line behind that turn.
    pub fn is_awaited_after(&self, object: ObjectId, turn: u64) -> bool {
        let last = self.lines.get(object).and_then(|line| line.entries.back());
        last.is_some_and(|last| !matches!(last, Entry::Turn { number, .. } if *number == turn))
    }

    fn parcel(&self, object: ObjectId) -> Option<&Parcel> {
        self.slots.get(object)?.parcel.as_ref()
    }

    pub fn has(&self, object: ObjectId) -> bool {
        self.parcel(object).is_some()
    }

    /// Zero for one that is only heralded.
    pub fn size(&self, object: ObjectId) -> usize {
        self.parcel(object).map_or(0, |parcel| parcel.value.len())
    }

    /// Of an object that a turn is cleared on, with nobody ahead.
    pub fn value(&self, object: ObjectId) -> &Value {
        &self.parcel(object).expect("a cleared object is here").value
    }

    /// Returns the new version.
    pub fn write(&mut self, object: ObjectId, value: Value) -> u64 {
        let slot = self.slots.get_mut(object);
        let parcel = slot.and_then(|slot| slot.parcel.as_mut()).expect("a written object is here");
        self.value_bytes = self.value_bytes + value.len() - parcel.value.len();
        parcel.value = value;
        parcel.version = parcel.version.saturating_add(1);
        parcel.version
    }

    /// Whether the member had the last turn on most of these. Then it is likely to want the rest again too.
    pub fn is_habit(&self, wants: &[Want], seat: Seat) -> bool {
        let again =
            |want: &&Want| self.slots.get(want.object).is_some_and(|slot| slot.last_user == Some(seat));
        wants.iter().filter(again).count() * 2 > wants.len()
    }

    /// A member has committed a turn on the object. If nobody waits, it may keep what it is likely to reuse.
    pub fn offer_to_keep(&mut self, want: Want, seat: Seat, habit: bool, roster: &Roster) -> Option<Value> {
        let slot = self.slots.get_mut(want.object)?;
        if slot.keeper(roster).is_some() {
            return None;
        }
        slot.kept = None;
        let again = slot.last_user.replace(seat) == Some(seat);
        let value = &slot.parcel.as_ref()?.value;
        let keeps = (again || habit) && value.len() <= MAX_KEPT_BYTES && !self.lines.contains(want.object);
        keeps.then(|| {
            slot.kept = Some((want.mode, roster.session(seat)));
            value.clone()
        })
    }

    pub fn is_kept_for_writing(&self, object: ObjectId, seat: Seat, roster: &Roster) -> bool {
        self.slots.get(object).is_some_and(|slot| slot.keeper(roster) == Some((seat, Mode::Write)))
    }

    pub fn take_back(&mut self, object: ObjectId, seat: Seat, roster: &mut Roster) {
        if let Some(slot) = self.slots.get_mut(object).filter(|slot| slot.last_user == Some(seat)) {
            slot.kept = None;
            self.stir(object);
        }
        roster.returned(seat, object);
    }

    pub fn bytes(&self) -> usize {
        self.value_bytes + self.slots.len() * SLOT_BYTES
    }

    pub fn is_absent(&self, object: ObjectId) -> bool {
        self.has(object) && self.value(object).is_empty()
    }

    /// The objects in one part of the table that nobody has used since the last call for that part.
    pub fn take_idle(&mut self, part: usize, roster: &Roster) -> Vec<ObjectId> {
        let slots = self.slots.part_mut(part).iter_mut();
        let idle = slots.filter_map(|(object, slot)| {
            (!std::mem::take(&mut slot.used) && slot.keeper(roster).is_none()).then_some(object)
        });
        idle.collect()
    }
}

/// Looking, without touching.
impl Shelf {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn writable(&self) -> impl Iterator<Item = ObjectId> {
        let slots = self.slots.iter();
        slots.filter(|(_, slot)| slot.parcel.as_ref().is_some_and(is_sole)).map(|(object, _)| object)
    }

    pub fn turns_in_line(&self, object: ObjectId) -> impl Iterator<Item = u64> {
        self.lines.get(object).into_iter().flat_map(|line| &line.entries).filter_map(|entry| match entry {
            Entry::Turn { number, .. } => Some(*number),
            Entry::Give(_) | Entry::Lend { .. } => None,
        })
    }

    pub fn sighting(&self, object: ObjectId, roster: &Roster) -> Sighting {
        let Some(slot @ Slot { parcel: Some(parcel), .. }) = self.slots.get(object) else {
            return Sighting::default();
        };
        Sighting {
            original: parcel.copy_of.is_none(),
            copy: parcel.copy_of.is_some(),
            member: slot.last_user.map(|seat| roster.id(seat)),
            kept: slot.keeper(roster).is_some(),
            ..Sighting::default()
        }
    }
}

fn is_sole(parcel: &Parcel) -> bool {
    parcel.copy_of.is_none() && parcel.lent.is_empty()
}

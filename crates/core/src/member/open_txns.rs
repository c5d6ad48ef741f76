//! The table of open transactions.
//!
//! Ids are given in order, so an id's last bits name a slot. Finding a transaction there reads no memory but its own, and
//! the next ones are beside it. One that finds its slot taken goes in a map: a member with that many is seldom asleep,
//! and its caches are warm.
//!
//! A backlog may be thousands, so the periodic check does not walk them. It is told whose deadlines have come, and whose
//! bodies are with the driver.
//!
//! Invariant: each transaction that has a deadline is on the agenda for that time or earlier, unless it is past that and
//! waits only for the log.

use super::hold::Hold;
use super::run::Run;
use super::txn::Txn;
use crate::admission::Agenda;
use crate::table::{Map, Set};
use crate::types::client::TxnId;
use crate::types::{Time, prefetch};
use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

const SLOTS: usize = u128::BITS as usize;

pub(super) struct OpenTxns {
    slots: Box<[Option<Txn>; SLOTS]>,
    /// A bit for each slot that is in use, so that a walk touches no other.
    taken: u128,
    others: Map<TxnId, Box<Txn>>,
    deadlines: Agenda,
    /// All whose runs are with the driver, and some whose runs have been since the last check.
    handed: VecDeque<TxnId>,
}

impl Default for OpenTxns {
    fn default() -> OpenTxns {
        let slots = Box::<[_]>::from_iter((0..SLOTS).map(|_| None));
        OpenTxns {
            slots: slots.try_into().ok().expect("there are as many"),
            taken: 0,
            others: Map::default(),
            deadlines: Agenda::default(),
            handed: VecDeque::new(),
        }
    }
}

impl OpenTxns {
    #[inline]
    pub fn get(&self, id: TxnId) -> Option<&Txn> {
        self.slots[slot_of(id)].as_ref().filter(|txn| txn.id == id).or_else(|| find(&self.others, id))
    }

    #[inline]
    pub fn get_mut(&mut self, id: TxnId) -> Option<&mut Txn> {
        self.slots[slot_of(id)].as_mut().filter(|txn| txn.id == id).or_else(|| find_mut(&mut self.others, id))
    }

    #[inline]
    pub fn insert(&mut self, txn: Txn) {
        let slot = slot_of(txn.id);
        self.note_deadline(txn.bounds.deadline, txn.id);
        if is_among(self.taken, slot) {
            self.others.insert(txn.id, Box::new(txn));
        } else {
            self.taken |= 1 << slot;
            self.slots[slot] = Some(txn);
        }
    }

    pub fn remove(&mut self, id: TxnId) {
        match self.vacate(id) {
            Some(slot) => *slot = None,
            None => drop(self.take(id)),
        }
    }

    /// Removes one that will be opened again.
    #[inline(never)]
    pub fn take(&mut self, id: TxnId) -> Box<Txn> {
        let txn = self.vacate(id).and_then(Option::take).map(Box::new);
        txn.or_else(|| self.others.remove(&id)).expect("the transaction is open")
    }

    fn vacate(&mut self, id: TxnId) -> Option<&mut Option<Txn>> {
        let slot = &mut self.slots[slot_of(id)];
        slot.as_ref().filter(|txn| txn.id == id)?;
        self.taken &= !(1 << slot_of(id));
        Some(slot)
    }

    pub fn values(&self) -> impl Iterator<Item = &Txn> + Clone {
        let slots = self.slots.iter().enumerate().filter(|&(slot, _)| is_among(self.taken, slot));
        slots.filter_map(|(_, txn)| txn.as_ref()).chain(self.others.values().map(Box::as_ref))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Txn> {
        let slots = self.slots.iter_mut().enumerate().filter(|&(slot, _)| is_among(self.taken, slot));
        slots.filter_map(|(_, txn)| txn.as_mut()).chain(self.others.values_mut().map(Box::as_mut))
    }

    /// Oldest first.
    pub fn ids(&self, is_wanted: impl Fn(&Txn) -> bool) -> Vec<TxnId> {
        let mut ids = Vec::from_iter(self.values().filter(|txn| is_wanted(txn)).map(|txn| txn.id));
        ids.sort_unstable();
        ids
    }

    pub fn len(&self) -> usize {
        self.taken.count_ones() as usize + self.others.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The transaction need not be open yet.
    pub fn prefetch(&self, id: TxnId) {
        prefetch::whole(&self.slots[slot_of(id)]);
    }
}

/// For the periodic check.
impl OpenTxns {
    /// For one that [`OpenTxns::past_deadline`] may have left out from then on.
    #[inline]
    pub fn note_deadline(&mut self, deadline: Time, id: TxnId) {
        let OpenTxns { slots, taken, others, deadlines, .. } = self;
        deadlines.add(deadline, id, |id| {
            let slot = slot_of(id);
            is_among(*taken, slot) && slots[slot].as_ref().is_some_and(|txn| txn.id == id)
                || others.contains_key(&id)
        });
    }

    /// Oldest first. It leaves out those that wait only for the log, after the first time.
    pub fn past_deadline(&mut self, now: Time) -> Vec<TxnId> {
        let mut due = self.deadlines.take_due(now);
        due.retain(|&id| {
            let Some(txn) = self.get(id) else { return false };
            let deadline = txn.bounds.deadline;
            if deadline > now || !matches!(txn.hold(), Hold::Reported) {
                self.note_deadline(deadline, id);
            }
            deadline <= now
        });
        due
    }

    /// Its run has just been given to the driver.
    pub fn note_handed(&mut self, id: TxnId) {
        self.handed.push_back(id);
    }

    /// Runs mostly come back in order.
    pub fn note_stepped(&mut self, id: TxnId) {
        self.handed.pop_front_if(|first| *first == id);
    }

    /// Oldest first.
    pub fn with_driver(&mut self) -> Vec<TxnId> {
        if self.handed.is_empty() {
            return Vec::new();
        }
        let mut ids = Vec::from_iter(self.handed.iter().copied().filter(|&id| self.is_with_driver(id)));
        ids.sort_unstable();
        ids.dedup();
        self.handed.clear();
        self.handed.extend(&ids);
        ids
    }

    fn is_with_driver(&self, id: TxnId) -> bool {
        self.get(id).is_some_and(|txn| txn.run.as_ref().is_some_and(Run::is_with_driver))
    }

    pub fn check(&self) {
        let handed = Set::from_iter(self.handed.iter().copied());
        let in_time = |&(at, id): &(Time, TxnId)| self.get(id).is_some_and(|txn| at <= txn.bounds.deadline);
        let listed = Set::from_iter(self.deadlines.entries().filter(in_time).map(|(_, id)| id));
        for txn @ Txn { id, .. } in self.values() {
            assert!(handed.contains(id) || !self.is_with_driver(*id), "nothing times the body of {id:?}");
            let needs_none = txn.bounds.deadline == Time::NEVER || matches!(txn.hold(), Hold::Reported);
            assert!(listed.contains(id) || needs_none, "nothing watches the deadline of {id:?}");
        }
    }
}

impl Index<TxnId> for OpenTxns {
    type Output = Txn;

    #[inline]
    fn index(&self, id: TxnId) -> &Txn {
        self.get(id).expect("the transaction is open")
    }
}

impl IndexMut<TxnId> for OpenTxns {
    #[inline]
    fn index_mut(&mut self, id: TxnId) -> &mut Txn {
        self.get_mut(id).expect("the transaction is open")
    }
}

fn slot_of(id: TxnId) -> usize {
    id.0 as usize % SLOTS
}

fn is_among(bits: u128, slot: usize) -> bool {
    bits >> slot & 1 == 1
}

#[inline(never)]
fn find(others: &Map<TxnId, Box<Txn>>, id: TxnId) -> Option<&Txn> {
    others.get(&id).map(Box::as_ref)
}

#[inline(never)]
fn find_mut(others: &mut Map<TxnId, Box<Txn>>, id: TxnId) -> Option<&mut Txn> {
    others.get_mut(&id).map(Box::as_mut)
}

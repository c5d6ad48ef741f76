//! The objects that this member may use without asking, until its hub recalls them.
//!
//! Invariant: an object goes back only while no body has borrowed it. So `Return` follows every record that
//! used it, on the same ordered link, and the hub's copy is current by the time it hears.

use super::session::Session;
use crate::client::{Mode, Objects, TxnId, Want};
use crate::custody::ToHub;
use crate::io::Io;
use crate::table::Map;
use crate::{ObjectId, Time, Value};

const MAX_BYTES: usize = 12 << 20;

#[derive(Default)]
pub(super) struct Kept {
    objects: Map<ObjectId, Object>,
    bytes: usize,
    /// Borrowed objects that go back as soon as they are free, and since when they are wanted.
    recalled: Map<ObjectId, Time>,
}

struct Object {
    value: Value,
    mode: Mode,
    borrower: Option<TxnId>,
}

impl Kept {
    pub fn insert(&mut self, io: &mut Io, session: &Session, object: ObjectId, mode: Mode, value: Value) {
        if self.objects.len() >= io.settings.limits.kept_objects || self.bytes >= MAX_BYTES {
            io.reached("member: kept objects are evicted");
            // A random sixteenth. Those that are still in use come back after one turn.
            let victims: Vec<_> = self.objects.keys().copied().filter(|_| io.rng.u8(..16) == 0).collect();
            victims.into_iter().for_each(|victim| self.give_back(io, session, victim));
        }
        self.bytes += value.len();
        self.objects.insert(object, Object { value, mode, borrower: None });
    }

    /// All of `wants`, or nothing.
    pub fn borrow(&mut self, txn: TxnId, wants: &[Want]) -> Option<Objects> {
        let free = |want: &Want| {
            self.objects
                .get(&want.object)
                .is_some_and(|kept| kept.mode >= want.mode && kept.borrower.is_none())
        };
        if !wants.iter().all(free) {
            return None;
        }
        let lend = |want: &Want| {
            let kept = self.objects.get_mut(&want.object)?;
            kept.borrower = Some(txn);
            Some((want.object, kept.value.clone()))
        };
        wants.iter().map(lend).collect()
    }

    pub fn write(&mut self, writes: &[(ObjectId, Value)]) {
        for (object, value) in writes {
            let kept = self.objects.get_mut(object).expect("a borrowed object is kept");
            self.bytes = self.bytes + value.len() - kept.value.len();
            kept.value = value.clone();
        }
    }

    pub fn release(&mut self, io: &mut Io, session: &Session, borrowed: &Objects) {
        for &(object, _) in borrowed {
            let kept = self.objects.get_mut(&object).expect("a borrowed object is kept");
            kept.borrower = None;
            if self.recalled.remove(&object).is_some() || kept.value.is_empty() || self.bytes > 2 * MAX_BYTES
            {
                self.give_back(io, session, object);
            }
        }
    }

    pub fn give_back(&mut self, io: &mut Io, session: &Session, object: ObjectId) {
        match self.objects.get(&object) {
            Some(Object { borrower: Some(_), .. }) => drop(self.recalled.entry(object).or_insert(io.now)),
            Some(kept) => {
                self.bytes -= kept.value.len();
                self.objects.remove(&object);
                session.send(io, false, ToHub::Return(object));
            }
            None => {}
        }
    }

    pub fn give_back_conflicting(&mut self, io: &mut Io, session: &Session, wants: &[Want]) {
        for want in wants {
            if self.objects.get(&want.object).is_some_and(|kept| kept.mode.max(want.mode) == Mode::Write) {
                self.give_back(io, session, want.object);
            }
        }
    }

    /// Transactions that have held up a recall for too long.
    pub fn overdue_borrowers(&self, io: &Io) -> Vec<TxnId> {
        let overdue = self
            .recalled
            .iter()
            .filter(|&(_, &since)| io.now - since >= io.settings.timing.turn_deadline / 2);
        let mut borrowers: Vec<_> =
            overdue.filter_map(|(object, _)| self.objects.get(object)?.borrower).collect();
        borrowers.sort_unstable();
        borrowers.dedup();
        borrowers
    }

    pub fn len(&self) -> usize {
        self.objects.len()
    }
}

//! The objects that this member may use without asking, until its hub recalls them.
//!
//! Invariant: an object goes back only while no body has borrowed it. So `Return` follows every record that
//! used it, on the same ordered link, and the hub's copy is current by the time it hears.

use super::session::Session;
use crate::context::Context;
use crate::table::Map;
use crate::types::Rare;
use crate::types::client::{Mode, Objects, TxnId, Want};
use crate::types::messages::ToHub;
use crate::types::{ObjectId, Time, Value};
use std::time::Duration;

const MAX_BYTES: usize = 12 << 20;

#[derive(Default)]
pub(super) struct Cache {
    objects: Map<ObjectId, CachedObject>,
    bytes: usize,
    /// Borrowed objects that go back as soon as they are free, and since when they are wanted.
    recalled: Map<ObjectId, Time>,
}

struct CachedObject {
    value: Value,
    mode: Mode,
    borrower: Option<TxnId>,
}

impl Cache {
    pub fn insert(
        &mut self,
        cx: &mut Context,
        session: &Session,
        object: ObjectId,
        mode: Mode,
        value: Value,
    ) {
        if self.objects.len() >= cx.settings.limits.cached_objects || self.bytes >= MAX_BYTES {
            cx.reached(Rare::CachedObjectsEvicted);
            // Evicts a random sixteenth. Those that are still in use come back after one turn.
            let victims: Vec<_> = self.objects.keys().copied().filter(|_| cx.rng.u8(..16) == 0).collect();
            victims.into_iter().for_each(|victim| self.give_back(cx, session, victim));
        }
        self.bytes += value.len();
        self.objects.insert(object, CachedObject { value, mode, borrower: None });
    }

    /// All of `wants`, or nothing.
    pub fn borrow(&mut self, txn: TxnId, wants: &[Want]) -> Option<Objects> {
        let free = |want: &Want| {
            self.objects
                .get(&want.object)
                .is_some_and(|cached| cached.mode >= want.mode && cached.borrower.is_none())
        };
        if !wants.iter().all(free) {
            return None;
        }
        let lend = |want: &Want| {
            let cached = self.objects.get_mut(&want.object)?;
            cached.borrower = Some(txn);
            Some((want.object, cached.value.clone()))
        };
        wants.iter().map(lend).collect()
    }

    pub fn write(&mut self, writes: &[(ObjectId, Value)]) {
        for (object, value) in writes {
            let cached = self.objects.get_mut(object).expect("a borrowed object is kept");
            self.bytes = self.bytes + value.len() - cached.value.len();
            cached.value = value.clone();
        }
    }

    pub fn release(&mut self, cx: &mut Context, session: &Session, borrowed: &Objects) {
        for &(object, _) in borrowed {
            let cached = self.objects.get_mut(&object).expect("a borrowed object is kept");
            cached.borrower = None;
            if self.recalled.remove(&object).is_some()
                || cached.value.is_empty()
                || self.bytes > 2 * MAX_BYTES
            {
                self.give_back(cx, session, object);
            }
        }
    }

    pub fn give_back(&mut self, cx: &mut Context, session: &Session, object: ObjectId) {
        match self.objects.get(&object) {
            Some(CachedObject { borrower: Some(_), .. }) => _ = self.recalled.entry(object).or_insert(cx.now),
            Some(cached) => {
                self.bytes -= cached.value.len();
                self.objects.remove(&object);
                session.send(cx, false, ToHub::Return(object));
            }
            None => {}
        }
    }

    pub fn give_all_back(&mut self, cx: &mut Context, session: &Session) {
        let objects = Vec::from_iter(self.objects.keys().copied());
        objects.into_iter().for_each(|object| self.give_back(cx, session, object));
    }

    pub fn give_back_conflicting(&mut self, cx: &mut Context, session: &Session, wants: &[Want]) {
        for want in wants {
            if self.objects.get(&want.object).is_some_and(|cached| cached.mode.max(want.mode) == Mode::Write)
            {
                self.give_back(cx, session, want.object);
            }
        }
    }

    /// Transactions that have held up a recall for so long.
    pub fn overdue_borrowers(&self, now: Time, span: Duration) -> Vec<TxnId> {
        let overdue = self.recalled.iter().filter(|&(_, &since)| now - since >= span);
        let mut borrowers: Vec<_> =
            overdue.filter_map(|(object, _)| self.objects.get(object)?.borrower).collect();
        borrowers.sort_unstable();
        borrowers.dedup();
        borrowers
    }

    pub fn loans(&self) -> impl Iterator<Item = (ObjectId, TxnId)> {
        self.objects.iter().filter_map(|(&object, cached)| Some((object, cached.borrower?)))
    }

    pub fn len(&self) -> usize {
        self.objects.len()
    }
}

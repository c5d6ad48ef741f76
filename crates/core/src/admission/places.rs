//! Which of the submitted transactions are open. The rest wait here, where they claim nothing. Nobody is refused.
//!
//! A member has a fixed number of *places*, which bounds every queue at its hub and above. So that a backlog on one
//! object cannot take them all, its transactions may have only a quarter as many as are free. However many objects
//! are backlogged, some places so stay free for others. (Switches share their buffers so: the dynamic threshold of
//! Choudhury and Hahne.) A transaction waits first for its objects' share, and then for a place.

use super::deadline_queue::{DeadlineQueue, Term};
use crate::context::Context;
use crate::table::Map;
use crate::types::Rare;
use crate::types::client::{TxnId, Wants};
use crate::types::{ObjectId, Time};

/// Any object may have so many places. While fewer are taken in all, objects are not even counted.
const LEAST_SHARE: usize = 32;

#[derive(Default)]
pub(crate) struct Places {
    taken: usize,
    /// For each object, the transactions that declare it and have a place, or wait only for that.
    users: Map<ObjectId, usize>,
    for_share: Map<ObjectId, DeadlineQueue<Wants>>,
    for_place: DeadlineQueue<Wants>,
    /// Objects in `for_share` that have lost a user.
    relieved: Vec<ObjectId>,
}

/// The right to be open, with what it was given for. Return it with [`Places::leave`].
pub(crate) struct Place {
    pub declared: Wants,
    is_counted: bool,
}

impl Places {
    /// Returns its place, unless it must wait for [`Places::next`].
    pub fn arrive(&mut self, cx: &mut Context, id: TxnId, term: Term, declared: Wants) -> Option<Place> {
        let (free, share) = (self.free(cx), self.share(cx));
        let has_room = free > 0 && self.for_place.is_empty();
        if has_room && self.taken < LEAST_SHARE && self.for_share.is_empty() {
            return Some(self.enter(declared, false));
        }
        let is_full = |object: &ObjectId| self.users(*object) >= share || self.for_share.contains_key(object);
        if let Some(object) = declared.iter().map(|want| want.object).find(is_full) {
            cx.reached(Rare::TransactionWaitsForObjectShare);
            self.for_share.entry(object).or_default().push(id, term, declared);
            return None;
        }
        self.count(&declared);
        if has_room {
            return Some(self.enter(declared, true));
        }
        cx.reached(Rare::TransactionWaitsForPlace);
        self.for_place.push(id, term, declared);
        None
    }

    /// The next waiting transaction for which there is room.
    pub fn next(&mut self, cx: &Context) -> Option<(TxnId, Term, Place)> {
        while let Some(object) = self.relieved.pop() {
            self.share_out(cx, object);
        }
        if self.free(cx) == 0 {
            return None;
        }
        let (id, term, declared) = self.for_place.pop(cx.now)?;
        Some((id, term, self.enter(declared, true)))
    }

    pub fn leave(&mut self, place: &Place) {
        self.taken -= 1;
        if place.is_counted {
            self.discount(&place.declared);
        }
    }

    /// Takes out the waiting transactions that are `unwanted`.
    pub fn remove_all(&mut self, unwanted: impl Fn(TxnId, Term) -> bool + Copy) -> Vec<(TxnId, Term)> {
        let mut removed = self.for_place.remove_all(unwanted);
        removed.iter().for_each(|(.., declared)| self.discount(declared));
        self.for_share.retain(|_, queue| {
            removed.extend(queue.remove_all(unwanted));
            !queue.is_empty()
        });
        removed.into_iter().map(|(id, term, _)| (id, term)).collect()
    }

    pub fn is_idle(&self) -> bool {
        self.taken == 0 && self.for_place.is_empty() && self.for_share.is_empty()
    }

    pub fn waiting(&self) -> usize {
        self.for_place.len() + self.for_share.values().map(DeadlineQueue::len).sum::<usize>()
    }

    /// Whoever has waited for one object's share waits for no other, or two backlogs could starve it in turn.
    fn share_out(&mut self, cx: &Context, object: ObjectId) {
        while self.users(object) < self.share(cx) {
            let Some((id, term, declared)) = self.take_first(cx.now, object) else { return };
            self.count(&declared);
            self.for_place.push(id, term, declared);
        }
    }

    fn take_first(&mut self, now: Time, object: ObjectId) -> Option<(TxnId, Term, Wants)> {
        let queue = self.for_share.get_mut(&object)?;
        let first = queue.pop(now);
        if queue.is_empty() {
            self.for_share.remove(&object);
        }
        first
    }

    fn enter(&mut self, declared: Wants, is_counted: bool) -> Place {
        self.taken += 1;
        Place { declared, is_counted }
    }

    fn count(&mut self, declared: &Wants) {
        declared.iter().for_each(|want| *self.users.entry(want.object).or_default() += 1);
    }

    fn discount(&mut self, declared: &Wants) {
        for object in declared.iter().map(|want| want.object) {
            let users = self.users.get_mut(&object).expect("a counted transaction's objects have users");
            *users -= 1;
            if *users == 0 {
                self.users.remove(&object);
            }
            if self.for_share.contains_key(&object) {
                self.relieved.push(object);
            }
        }
    }

    fn users(&self, object: ObjectId) -> usize {
        self.users.get(&object).copied().unwrap_or(0)
    }

    fn free(&self, cx: &Context) -> usize {
        cx.settings.limits.open_txns.saturating_sub(self.taken)
    }

    fn share(&self, cx: &Context) -> usize {
        (self.free(cx) / 4).max(LEAST_SHARE)
    }
}

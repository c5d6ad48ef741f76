//! Which of the submitted transactions are open. The rest wait here, where they claim nothing. Nobody is refused.
//!
//! A member has a fixed number of *places*, which bounds every queue at its hub and above. So that a backlog on one
//! object cannot take them all, its transactions may have only a quarter as many as are free. However many objects
//! are backlogged, some places so stay free for others. (Switches share their buffers so: the dynamic threshold of
//! Choudhury and Hahne.) A transaction waits first for its objects' share, and then for a place.
//!
//! It waits for one object's share at most, or two backlogs could starve it in turn. So it may take a place beyond its
//! other objects' shares. That is not held against those who wait for them, or they would starve instead.

use super::deadline_queue::{DeadlineQueue, Term};
use crate::context::Context;
use crate::table::Map;
use crate::types::Rare;
use crate::types::client::{TxnId, Want, Wants};
use crate::types::{ObjectId, Time};

/// Any object may have so many places. While fewer are taken in all, objects are not even counted.
const LEAST_SHARE: usize = 32;

#[derive(Default)]
pub(crate) struct Places {
    taken: usize,
    /// For each object, the transactions that declare it and have a place, or wait only for that.
    users: Map<ObjectId, Users>,
    for_share: Map<ObjectId, DeadlineQueue<Wants>>,
    for_place: DeadlineQueue<Place>,
    /// Objects in `for_share` that may have room.
    relieved: Vec<ObjectId>,
}

#[derive(Clone, Copy, Default)]
struct Users {
    all: usize,
    /// Those that came in on another object's share.
    guests: usize,
}

/// The right to be open, with what it was given for. Return it with [`Places::leave`].
pub(crate) struct Place {
    pub declared: Wants,
    is_counted: bool,
    waited_for: Option<ObjectId>,
}

impl Place {
    fn is_guest_of(&self, object: ObjectId) -> bool {
        self.waited_for.is_some_and(|other| other != object)
    }
}

impl Places {
    /// Returns its place, unless it must wait for [`Places::next`].
    pub fn arrive(&mut self, cx: &mut Context, id: TxnId, term: Term, declared: Wants) -> Option<Place> {
        let (free, share) = (self.free(cx), self.share(cx));
        let has_room = free > 0 && self.for_place.is_empty();
        if has_room && self.taken < LEAST_SHARE && self.for_share.is_empty() {
            self.taken += 1;
            return Some(Place { declared, is_counted: false, waited_for: None });
        }
        let is_full =
            |want: &&Want| self.users(want.object).all >= share || self.for_share.contains_key(&want.object);
        // Readers share an object, so the cause of a backlog is more likely one that is written.
        if let Some(&Want { object, .. }) = declared.iter().filter(is_full).max_by_key(|want| want.mode) {
            cx.reached(Rare::TransactionWaitsForObjectShare);
            self.for_share.entry(object).or_default().push(id, term, declared);
            self.relieved.push(object);
            return None;
        }
        let place = self.count(declared, None);
        if has_room {
            self.taken += 1;
            return Some(place);
        }
        cx.reached(Rare::TransactionWaitsForPlace);
        self.for_place.push(id, term, place);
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
        self.for_place.pop(cx.now).inspect(|_| self.taken += 1)
    }

    pub fn leave(&mut self, place: &Place) {
        self.taken -= 1;
        if place.is_counted {
            self.discount(place);
        }
    }

    /// Takes out the waiting transactions that are `unwanted`.
    pub fn remove_all(&mut self, unwanted: impl Fn(TxnId, Term) -> bool + Copy) -> Vec<(TxnId, Term)> {
        let mut removed = Vec::new();
        for (id, term, place) in self.for_place.remove_all(unwanted) {
            self.discount(&place);
            removed.push((id, term));
        }
        self.for_share.retain(|_, queue| {
            removed.extend(queue.remove_all(unwanted).into_iter().map(|(id, term, _)| (id, term)));
            !queue.is_empty()
        });
        removed
    }

    pub fn is_idle(&self) -> bool {
        self.taken == 0 && self.for_place.is_empty() && self.for_share.is_empty()
    }

    pub fn waiting(&self) -> usize {
        self.for_place.len() + self.for_share.values().map(DeadlineQueue::len).sum::<usize>()
    }

    fn share_out(&mut self, cx: &Context, object: ObjectId) {
        while self.users(object).all - self.users(object).guests < self.share(cx) {
            let Some((id, term, declared)) = self.take_first(cx.now, object) else { return };
            let place = self.count(declared, Some(object));
            self.for_place.push(id, term, place);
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

    fn count(&mut self, declared: Wants, waited_for: Option<ObjectId>) -> Place {
        let place = Place { declared, is_counted: true, waited_for };
        for object in place.declared.iter().map(|want| want.object) {
            let users = self.users.entry(object).or_default();
            users.all += 1;
            users.guests += usize::from(place.is_guest_of(object));
        }
        place
    }

    fn discount(&mut self, place: &Place) {
        for object in place.declared.iter().map(|want| want.object) {
            let users = self.users.get_mut(&object).expect("a counted transaction's objects have users");
            users.all -= 1;
            users.guests -= usize::from(place.is_guest_of(object));
            if users.all == 0 {
                self.users.remove(&object);
            }
            if self.for_share.contains_key(&object) {
                self.relieved.push(object);
            }
        }
    }

    fn users(&self, object: ObjectId) -> Users {
        self.users.get(&object).copied().unwrap_or_default()
    }

    fn free(&self, cx: &Context) -> usize {
        cx.settings.limits.open_txns.saturating_sub(self.taken)
    }

    fn share(&self, cx: &Context) -> usize {
        (self.free(cx) / 4).max(LEAST_SHARE)
    }
}

//! Which of the submitted transactions are open. The rest wait here, where they claim nothing. Nobody is refused.
//!
//! A member has a fixed number of *places*, which bounds the queues at its hub. A transaction waits first for its
//! objects' [share](super::shares), and then for a place. A reader on a snapshot adds to no object's backlog, so it needs
//! only the place.

use super::deadline_queue::{DeadlineQueue, TimeBounds};
use super::shares::{LEAST_SHARE, Shares};
use crate::context::Context;
use crate::types::client::{TxnId, Wants};
use crate::types::{ObjectId, Rare};

#[derive(Default)]
pub(crate) struct Places {
    taken: usize,
    /// It counts the transactions that have a place, or wait only for that.
    shares: Shares<Wants>,
    for_place: DeadlineQueue<Place>,
}

/// The right to be open, with what it was given for. Return it with [`Places::leave`].
pub(crate) struct Place {
    pub declared: Wants,
    pub takes_snapshot: bool,
    is_counted: bool,
    waited_for: Option<ObjectId>,
}

impl Places {
    /// Returns its place, unless it must wait for [`Places::next`].
    pub fn arrive(
        &mut self,
        cx: &mut Context,
        id: TxnId,
        bounds: TimeBounds,
        declared: Wants,
        takes_snapshot: bool,
    ) -> Option<Place> {
        let has_room = self.free(cx) > 0 && self.for_place.is_empty();
        // So few cannot be a backlog, and are not worth counting.
        let is_among_few = has_room && self.taken < LEAST_SHARE && !self.shares.has_waiters();
        let place = if is_among_few || takes_snapshot {
            Place { declared, takes_snapshot, is_counted: false, waited_for: None }
        } else if let Some(object) = self.shares.obstacle(&declared, self.free(cx)) {
            cx.reached(Rare::TransactionWaitsForObjectShare);
            self.shares.wait(object, id, bounds, declared);
            return None;
        } else {
            self.count(declared, None)
        };
        if has_room {
            self.taken += 1;
            return Some(place);
        }
        cx.reached(Rare::TransactionWaitsForPlace);
        self.for_place.push(id, bounds, place);
        None
    }

    /// The next waiting transaction for which there is room.
    pub fn next(&mut self, cx: &Context) -> Option<(TxnId, TimeBounds, Place)> {
        while let Some((object, (id, bounds, declared))) = self.shares.next(cx.now, self.free(cx)) {
            let place = self.count(declared, Some(object));
            self.for_place.push(id, bounds, place);
        }
        if self.free(cx) == 0 {
            return None;
        }
        self.for_place.pop(cx.now).inspect(|_| self.taken += 1)
    }

    pub fn leave(&mut self, place: &Place) {
        self.taken -= 1;
        self.discount(place);
    }

    fn discount(&mut self, place: &Place) {
        if place.is_counted {
            self.shares.discount(&place.declared, place.waited_for);
        }
    }

    /// Takes out the waiting transactions that are `unwanted`.
    pub fn remove_all(
        &mut self,
        unwanted: impl Fn(TxnId, TimeBounds) -> bool + Copy,
    ) -> Vec<(TxnId, TimeBounds)> {
        let mut removed = Vec::new();
        for (id, bounds, place) in self.for_place.remove_all(|id, bounds, _| unwanted(id, bounds)) {
            self.discount(&place);
            removed.push((id, bounds));
        }
        self.shares.prune(|queue| {
            let taken = queue.remove_all(|id, bounds, _| unwanted(id, bounds));
            removed.extend(taken.into_iter().map(|(id, bounds, _)| (id, bounds)));
        });
        removed
    }

    pub fn is_idle(&self) -> bool {
        self.taken == 0 && self.for_place.is_empty() && !self.shares.has_waiters()
    }

    pub fn waiting(&self) -> usize {
        self.for_place.len() + self.shares.waiters()
    }

    fn count(&mut self, declared: Wants, waited_for: Option<ObjectId>) -> Place {
        self.shares.count(&declared, waited_for);
        Place { declared, takes_snapshot: false, is_counted: true, waited_for }
    }

    fn free(&self, cx: &Context) -> usize {
        cx.settings.limits.open_txns.saturating_sub(self.taken)
    }
}

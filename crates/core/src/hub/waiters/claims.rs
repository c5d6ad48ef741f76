//! Fairness between cells. The hub nearest to a writer hears of each change first, and its waiters would take every item.
//!
//! So a hub whose waiters have been passed over for a while tells all others: it *claims* the object. For each claim, a hub
//! whose own waiters have gone without for less long *yields* once: it wakes nobody until the claim is withdrawn, or for half a turn.
//! The oldest claim comes first, so the cells take turns.
//!
//! Invariant: a claim only delays a round. No wake-up depends on it, nor on its hub.

use crate::context::Context;
use crate::table::Map;
use crate::types::messages::ToHub;
use crate::types::{NodeId, ObjectId, Time};
use std::time::Duration;

/// A claim that brings nothing is repeated ever more rarely, up to this power of two: its waiters may want another value.
const MOST_DOUBLINGS: u32 = 5;

/// Those of other hubs. Each lasts no longer than its hub has waiters for the object.
#[derive(Default)]
pub(super) struct Claims {
    /// No list is empty.
    owed: Map<ObjectId, Vec<OwedYield>>,
    /// To whom, and since when.
    yields: Map<ObjectId, (NodeId, Time)>,
}

struct OwedYield {
    hub: NodeId,
    heard_at: Time,
    /// How long its waiters had gone without by then.
    hunger: Duration,
}

/// Since when none of this cell's waiters for an object has committed, and what the hub has done about that.
#[derive(Default)]
pub(super) struct Hunger {
    /// `None` until the object is first lost to a writer elsewhere.
    since: Option<Time>,
    next_claim: Time,
    claims: u32,
    was_lost: bool,
}

impl Hunger {
    pub fn note_loss(&mut self, cx: &Context) {
        self.was_lost = true;
        if self.since.is_none() {
            (self.since, self.next_claim) = (Some(cx.now), cx.now + cx.settings.timing.turn_deadline);
        }
    }

    /// For when all its waiters have seen the present value. Returns a claim, if one is due.
    pub fn claim(&mut self, cx: &Context, object: ObjectId) -> Option<ToHub> {
        let since = self.since.filter(|_| std::mem::take(&mut self.was_lost) && cx.now >= self.next_claim)?;
        self.claims = MOST_DOUBLINGS.min(self.claims + 1);
        self.next_claim = cx.now + cx.settings.timing.turn_deadline * (1 << self.claims);
        Some(ToHub::Claim { object, hunger_ms: (cx.now - since).as_millis().try_into().unwrap_or(u32::MAX) })
    }

    /// Returns the withdrawal of its claim, if it has made one.
    pub fn end(&mut self, object: ObjectId) -> Option<ToHub> {
        (std::mem::take(self).claims > 0).then_some(ToHub::WithdrawClaim(object))
    }
}

impl Claims {
    pub fn add(&mut self, now: Time, hub: NodeId, object: ObjectId, hunger: Duration) {
        let owed = self.owed.entry(object).or_default();
        owed.retain(|claim| claim.hub != hub);
        owed.push(OwedYield { hub, heard_at: now, hunger });
    }

    /// Returns whether that ends a yield.
    pub fn withdraw(&mut self, hub: NodeId, object: ObjectId) -> bool {
        if let Some(owed) = self.owed.get_mut(&object) {
            owed.retain(|claim| claim.hub != hub);
            if owed.is_empty() {
                self.owed.remove(&object);
            }
        }
        self.yields.get(&object).is_some_and(|&(to, _)| to == hub) && self.yields.remove(&object).is_some()
    }

    /// Whether a round that could begin must wait.
    pub fn must_yield(&mut self, now: Time, object: ObjectId, own: &Hunger) -> bool {
        if self.yields.contains_key(&object) {
            return true;
        }
        let owed = self.owed.get(&object).into_iter().flatten();
        let oldest = owed.map(|claim| (claim.hunger + (now - claim.heard_at), claim.hub)).max();
        let older = oldest.filter(|&(hunger, _)| own.since.is_none_or(|since| now - since < hunger));
        let Some((_, hub)) = older else { return false };
        self.withdraw(hub, object);
        self.yields.insert(object, (hub, now));
        true
    }

    pub fn is_yielding(&self) -> bool {
        !self.yields.is_empty()
    }

    /// Ends those that began too long ago, and returns their objects.
    pub fn end_yields(&mut self, is_late: impl Fn(Time) -> bool) -> Vec<ObjectId> {
        let late = self.yields.iter().filter(|&(_, &(_, since))| is_late(since));
        let late = Vec::from_iter(late.map(|(&object, _)| object));
        late.iter().for_each(|object| _ = self.yields.remove(object));
        late
    }
}

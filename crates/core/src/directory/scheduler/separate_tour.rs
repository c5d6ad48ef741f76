//! Keeping one slow object from setting everyone's pace.
//!
//! Hot objects make one common tour, because any two that share requests would otherwise drag each other
//! back and forth. But a tour goes no faster than its slowest object. So one that holds it up nearly all the
//! time is sent into exile, on a tour of its own.

use super::hot_object::HotObjectState;
use super::tour::{Parked, Tour};
use super::wait_queues::QueueEstimates;
use crate::table::Set;
use crate::types::{ObjectId, Time};
use std::time::Duration;

/// For how many turnarounds one object may hold the tour up.
const HOLD_UP_LIMIT: u32 = 4;
/// Time spent waiting for any other object counts this many times in its favour.
const VOTES_AGAINST: u32 = 4;
/// By what factor its backlog must exceed every other. Under Zipf's law the first two differ by 2 at most.
const STANDS_OUT: u32 = 4;
/// How many parked requests are looked at, to judge an object.
const SAMPLE: usize = 256;

/// Some object is always the slowest. Exile costs every request that it shares, so it must stand far out.
pub(super) fn is_deserved(
    object: ObjectId,
    tour: &Tour,
    wait_queues: &QueueEstimates,
    turnaround: Duration,
) -> bool {
    let Some(hot_object) = wait_queues.find_hot_object(object) else { return false };
    let others = tour.parked().filter(|parked| !parked.wants(object)).take(SAMPLE);
    let states = others.flat_map(Parked::hot_objects).filter_map(|other| wait_queues.find_hot_object(other));
    let Some(runner_up) = states.map(HotObjectState::backlog).max() else { return false };
    let stands_out =
        hot_object.body() > turnaround / 2 || hot_object.backlog() > runner_up.max(turnaround) * STANDS_OUT;
    stands_out && !is_entangled(object, tour)
}

/// Whether its requests want many other hot objects too. Those lose less by waiting than by being dragged.
fn is_entangled(object: ObjectId, tour: &Tour) -> bool {
    let own: Vec<_> = tour.parked().filter(|parked| parked.wants(object)).take(SAMPLE).collect();
    let company: Set<_> = own.iter().flat_map(|parked| parked.hot_objects()).collect();
    company.len() > 8 + own.len() / 2
}

/// Finds the object that the common tour waits for most of the time, by a running majority vote.
#[derive(Default)]
pub(super) struct Blame {
    suspect: Option<ObjectId>,
    lead: Duration,
    /// Since when the tour has been waiting, and whether for the suspect.
    waiting: Option<(Time, bool)>,
}

impl Blame {
    /// The tour's `next` request must wait for `object`. Returns the culprit, once there is one.
    pub fn wait(
        &mut self,
        now: Time,
        next: &Parked,
        object: ObjectId,
        turnaround: Duration,
    ) -> Option<ObjectId> {
        self.go_on(now, turnaround);
        if self.lead.is_zero() {
            self.suspect = Some(object);
        }
        // Objects that are always wanted together take turns at being the last to have room.
        self.waiting = Some((now, self.suspect.is_some_and(|suspect| next.wants(suspect))));
        (self.lead >= turnaround * HOLD_UP_LIMIT).then(|| std::mem::take(self).suspect)?
    }

    pub fn go_on(&mut self, now: Time, turnaround: Duration) {
        if let Some((since, for_suspect)) = self.waiting.take() {
            // The tour is looked at every turnaround. A longer gap means that this node was stalled.
            let waited = (now - since).min(turnaround);
            self.lead = if for_suspect {
                self.lead + waited
            } else {
                self.lead.saturating_sub(waited * VOTES_AGAINST)
            };
        }
    }
}

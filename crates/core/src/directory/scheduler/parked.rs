//! A request that the scheduler holds back. It claims nothing meanwhile.

use super::wait_queues::QueueEstimates;
use crate::types::client::Want;
use crate::types::messages::{Claim, Request};
use crate::types::{NodeId, ObjectId, Time};
use std::time::Duration;

pub(super) struct Parked {
    pub request: Box<Request>,
    /// The queue in which it waits. A follower has none.
    pub under: Option<Want>,
    pub since: Time,
    /// These two are as in the request, which is seldom in the cache.
    pub member: NodeId,
    pub wants_hot_object: bool,
    pub is_counted: bool,
    /// A request is moved once to another of its objects, which is late. Then it goes regardless, or its waits for
    /// each of them would add up.
    was_moved: bool,
}

impl Parked {
    pub fn follower(now: Time, request: Box<Request>, is_counted: bool) -> Parked {
        let (member, wants_hot_object) = (request.member, request.wants_hot_object());
        Parked { request, under: None, since: now, member, wants_hot_object, is_counted, was_moved: false }
    }

    pub fn under(object: ObjectId, now: Time, request: Box<Request>) -> Parked {
        let mode = request.mode_of(object).expect("a request is parked under one of its objects");
        Parked { under: Some(Want { object, mode }), ..Parked::follower(now, request, true) }
    }

    pub fn age(&self, now: Time) -> Duration {
        (now - self.since) + Duration::from_micros(self.request.age_us)
    }

    /// Returns whether it has such an object, and is now counted under that.
    pub fn move_to_late_object(&mut self, from: Want, wait_queues: &mut QueueEstimates) -> bool {
        let is_late =
            |claim: &&Claim| wait_queues.get(claim.object).is_some_and(|queue| queue.is_late(claim.mode));
        let Some(claim) = self.request.claims.iter().filter(|_| !self.was_moved).find(is_late) else {
            return false;
        };
        wait_queues.park(claim.object);
        wait_queues.unpark(from.object);
        (self.under, self.was_moved) = (Some(Want { object: claim.object, mode: claim.mode }), true);
        true
    }
}

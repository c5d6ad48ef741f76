//! A request that the scheduler holds back. It claims nothing meanwhile.

use super::wait_queues::QueueEstimates;
use crate::types::client::Want;
use crate::types::messages::{Claim, Request};
use crate::types::{ObjectId, Time};
use std::time::Duration;

pub(super) struct Parked {
    pub request: Box<Request>,
    /// The object for whose wait queue it is counted. One that has merely missed a round has none.
    pub under: Option<Want>,
    pub since: Time,
    pub is_counted: bool,
    /// A request waits once for another of its objects, which is late. Then it goes regardless, or its waits for
    /// each of them would add up.
    has_stepped_aside: bool,
}

impl Parked {
    pub fn new(now: Time, request: Box<Request>) -> Parked {
        Parked { request, under: None, since: now, is_counted: true, has_stepped_aside: false }
    }

    pub fn under(object: ObjectId, now: Time, request: Box<Request>) -> Parked {
        let mode = request.mode_of(object).expect("a request is parked under one of its objects");
        Parked { under: Some(Want { object, mode }), ..Parked::new(now, request) }
    }

    pub fn age(&self, now: Time) -> Duration {
        (now - self.since) + Duration::from_micros(self.request.age_us)
    }

    pub fn unpark(&self, wait_queues: &mut QueueEstimates) {
        self.under.inspect(|under| wait_queues.unpark(under.object));
    }

    /// Whether it lets one visit of the tour pass, for a late object.
    pub fn steps_aside(&mut self, wait_queues: &QueueEstimates) -> bool {
        self.take_late_object(wait_queues).is_some()
    }

    /// Returns whether it has such an object, and is now counted under that.
    pub fn move_to_late_object(&mut self, wait_queues: &mut QueueEstimates) -> bool {
        let Some(want) = self.take_late_object(wait_queues) else { return false };
        wait_queues.park(want.object);
        self.unpark(wait_queues);
        self.under = Some(want);
        true
    }

    fn take_late_object(&mut self, wait_queues: &QueueEstimates) -> Option<Want> {
        if self.has_stepped_aside || !wait_queues.has_late_turns() {
            return None;
        }
        let is_late =
            |want: &Want| wait_queues.get(want.object).is_some_and(|queue| queue.is_late(want.mode));
        let late = self.request.claims.iter().map(Claim::want).find(is_late);
        self.has_stepped_aside = late.is_some();
        late
    }
}

//! Runs a job until its time is no earlier than any write that it has seen.
//!
//! A pass that uses the time, and then waits for an object, is behind. As a rule the second has all its objects at hand.
//! But a script may name its keys by the time. So later passes have a *lead*: their time is ahead of the clock, by twice
//! as much as a pass takes, and they sleep until it has come. The lead doubles until it is enough.
//!
//! Invariant: nothing comes of a pass that is behind, and no pass commits before its time.

use super::batch::Batch;
use crate::keyspace::Keyspace;
use crate::limits;
use std::time::Duration;

/// The job is to be sent again, with this lead, in a transaction of its own. There its earlier passes count against no limit.
#[derive(Debug, thiserror::Error)]
#[error("the job's time is behind")]
pub struct Outdated(pub Duration);

impl Batch {
    pub(super) fn in_time<T>(
        &self,
        keyspace: &mut Keyspace,
        job: impl Fn(&mut Keyspace) -> harbor::Result<T>,
    ) -> harbor::Result<T> {
        // The shortest, so that one long wait does not make for a longer sleep.
        let (mut lead, mut shortest, mut first_objects) = (self.lead, Duration::MAX, None);
        loop {
            let began = self.clock.now();
            if let Some(outcome) = keyspace.pass(lead, &job)? {
                return Ok(outcome);
            }
            shortest = shortest.min(self.clock.now() - began);
            let (is_first, objects) = (first_objects.is_none(), keyspace.object_count());
            let fetched = objects.saturating_sub(*first_objects.get_or_insert(objects));
            // Another transaction would be outside the turn.
            let repeats = self.may_repeat && (fetched <= limits::REPEAT_OBJECTS || self.turn_quota.is_some());
            if !(repeats && is_first && lead.is_zero()) {
                lead = 2 * lead.max(shortest).max(Duration::from_millis(1));
            }
            if !repeats {
                return Err(harbor::Error::abort(Outdated(lead)));
            }
            self.findings.lock().has_repeated = true;
        }
    }
}

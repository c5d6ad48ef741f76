//! Runs a job until its time is no earlier than any write that it has seen.
//!
//! A pass that uses the time, and then waits for an object, is behind. As a rule the second has all its objects at hand.
//! But a script may name its keys by the time. So later passes have a *lead*: their time is ahead of the clock, and they
//! wait until it has come. The lead doubles until it is enough. A repeat stops as soon as it is behind.
//!
//! No lead is enough for a script that needs more trips the later its time is. So leads have a limit, and there it fails.
//!
//! Invariant: nothing comes of a pass that is behind, and no pass commits before its time.

use super::batch::{Batch, Findings};
use super::lead::Lead;
use crate::keyspace::{Keyspace, PassKind};
use crate::limits;

/// The job is to be sent again, in a transaction of its own. There its earlier passes count against no limit.
#[derive(Debug, thiserror::Error)]
#[error("the job's time is behind")]
pub struct Outdated;

const NEVER_IN_TIME: &str =
    "the script needs keys by the time faster than they can be fetched, and changed nothing";

impl Batch {
    /// A run that `follows_late_run` is late too, unless a replay of it needs no trip. So the replay's loss earns a lead, or a longer one.
    pub(super) fn note_new_run(&self, follows_late_run: bool) {
        let Findings { leads, replayed, .. } = &mut *self.findings.lock();
        for (index, began) in std::mem::take(replayed).into_iter().filter(|_| follows_late_run) {
            let took = self.clock.now() - began;
            let lead = leads.get(&index).map_or(Lead::first(took, took), |&lead| lead.next().unwrap_or(lead));
            leads.insert(index, lead);
        }
    }

    /// Runs the job that is at `index`.
    pub(super) fn in_time<T>(
        &self,
        keyspace: &mut Keyspace,
        index: usize,
        job: impl Fn(&mut Keyspace) -> harbor::Result<T>,
    ) -> harbor::Result<T> {
        let (mut lead, mut first) = (self.findings.lock().leads.get(&index).copied(), None);
        loop {
            let pass = match lead {
                Some(lead) => PassKind::Ahead(lead.span),
                None if first.is_some() => PassKind::Second,
                None => PassKind::First,
            };
            let began = self.clock.now();
            if let Some(outcome) = keyspace.pass(pass, &job)? {
                if keyspace.is_replay && keyspace.has_fixed_time() {
                    self.findings.lock().replayed.insert(index, began);
                }
                keyspace.wait_for_its_time(|span| self.clock.sleep(span))?;
                return Ok(outcome);
            }
            let (took, objects) = (self.clock.now() - began, keyspace.object_count());
            let (first_took, first_objects) = *first.get_or_insert((took, objects));
            let fetched = objects.saturating_sub(first_objects);
            // Another transaction would be outside the turn.
            let repeats = self.may_repeat && (fetched <= limits::REPEAT_OBJECTS || self.turn_quota.is_some());
            lead = match lead {
                Some(lead) => Some(lead.next().ok_or_else(|| harbor::Error::abort(NEVER_IN_TIME))?),
                None if repeats && pass == PassKind::First => None,
                None => Some(Lead::first(first_took, took)),
            };
            let mut findings = self.findings.lock();
            findings.leads.extend(lead.map(|lead| (index, lead)));
            if !repeats {
                return Err(harbor::Error::abort(Outdated));
            }
            findings.has_repeated = true;
        }
    }
}

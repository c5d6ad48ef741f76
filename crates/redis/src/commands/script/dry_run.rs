//! Finding a script's undeclared keys in one trip, and not in one trip each.
//!
//! At its first key that is not at hand, a run turns into a *dry run*: it goes on as if such keys were missing, only
//! to show which others it will name. Those are fetched together, and the script starts again. A key that is made
//! from `ARGV`, or from what is at hand, is so guessed rightly. A wrong guess costs a needless fetch.
//!
//! Invariant: nothing else comes of a dry run. Its writes, its result and its errors are all thrown away, and a
//! script has no other way to show what it saw.

use super::guard::Guard;
use crate::commands::Request;
use crate::error::Outcome;
use crate::keyspace::{KeySet, Keyspace};
use crate::limits;
use std::time::{Duration, Instant};

/// Nobody sees this.
const OVER: &str = "ERR the dry run is over";

pub struct DryRun {
    /// Whether the run may turn into one.
    is_allowed: bool,
    /// Until when, by [`Keyspace::machine_time`]. Later, starting again would cost more than the trips.
    open_until: Option<Instant>,
    /// Empty unless it has.
    lacking: KeySet,
    span: Duration,
    most_keys: usize,
}

impl DryRun {
    /// Runs `script` until a run is a real one. Like `Keyspace::attempt`, it takes the writes back if that fails.
    pub fn around(
        keyspace: &mut Keyspace,
        script: impl Fn(&mut Keyspace, &mut DryRun) -> Outcome,
    ) -> Outcome {
        let mut left = if keyspace.was_too_large { 0 } else { limits::DRY_RUNS };
        let (span, most_keys) = match keyspace.lead() {
            Some(_) => (limits::WIDE_DRY_RUN_TIME, limits::WIDE_DRY_RUN_KEYS),
            None => (limits::DRY_RUN_TIME, limits::DRY_RUN_KEYS),
        };
        loop {
            let open_until = keyspace.machine_time().map(|now| now + span);
            let mut dry_run =
                DryRun { is_allowed: left > 0, open_until, lacking: KeySet::default(), span, most_keys };
            let before = (keyspace.moment, keyspace.running_time, keyspace.dice.clone());
            let outcome = keyspace.attempt(|keyspace| {
                let outcome = script(keyspace, &mut dry_run);
                if dry_run.has_begun() { Err(OVER.into()) } else { outcome }
            });
            if !dry_run.has_begun() {
                return outcome;
            }
            (keyspace.moment, keyspace.running_time, keyspace.dice) = before;
            keyspace.prefetch(dry_run.lacking.iter())?;
            left -= 1;
        }
    }

    /// Returns whether the request is to run as if its missing keys did not exist. If not, its keys must be fetched.
    pub fn intercept(&mut self, keyspace: &mut Keyspace, guard: &Guard, request: &Request) -> Outcome<bool> {
        let lacking: Vec<_> = request.keys().filter(|key| !keyspace.has_at_hand(key)).collect();
        let fresh = lacking.iter().filter(|key| !self.lacking.contains(key)).count();
        if !self.has_begun() {
            if fresh == 0 || !self.is_allowed || self.open_until < keyspace.machine_time() {
                return Ok(false);
            }
            guard.cut_short(self.span);
        } else if self.lacking.len() + fresh > self.most_keys {
            guard.stop(OVER.into());
            return Err(OVER.into());
        }
        for key in lacking {
            if !self.lacking.contains(key) {
                keyspace.pretend_missing(key);
            }
            self.lacking.add(key, request.mode());
        }
        Ok(true)
    }

    fn has_begun(&self) -> bool {
        self.lacking.len() > 0
    }
}

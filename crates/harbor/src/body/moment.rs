//! The time of a transaction, by which its keys expire.
//!
//! It must seem to stand still, so that no key expires between two reads. And it must not be earlier than a write that
//! the transaction has seen, though an object that is discovered may have been written after the run began. So it moves
//! on after each trip, as far as no answer so far would show. If that is not far enough, the work is done again.

use std::time::Duration;

/// It may be behind by so many milliseconds, as the clocks of two nodes may be apart.
const SLACK: i64 = 10;

/// A time in Unix milliseconds, and how far it may still move. Its methods are told when the run's last discovery ended.
#[derive(Clone, Copy)]
pub struct Moment {
    now: i64,
    /// All its answers so far would be the same at any time up to this one.
    holds_until: i64,
}

impl Moment {
    /// So far ahead of the wall clock. The run must not end before that time has come.
    pub fn new(clock: i64, lead: Duration) -> Moment {
        Moment { now: clock.saturating_add(lead.as_millis() as i64), holds_until: i64::MAX }
    }

    /// For a time that no answer rests on.
    pub fn roughly(&self, discovered_at: i64) -> i64 {
        self.now.max(discovered_at.min(self.holds_until))
    }

    /// From now on it cannot move.
    pub fn exactly(&mut self, discovered_at: i64) -> i64 {
        self.now = self.roughly(discovered_at);
        self.holds_until = self.now;
        self.now
    }

    /// Whether a key with this expiry is gone. If not, the moment cannot move past that.
    pub fn is_past(&mut self, discovered_at: i64, expires: Option<i64>) -> bool {
        let Some(expires) = expires else { return false };
        self.now = self.roughly(discovered_at);
        if self.now <= expires {
            self.holds_until = self.holds_until.min(expires);
        }
        expires < self.now
    }

    /// Whether the run may have seen a write that was made after it.
    pub fn is_behind(&self, discovered_at: i64) -> bool {
        self.stands_until() < discovered_at
    }

    /// The latest write that the run may come after. `i64::MAX` if no answer rests on the time.
    pub fn stands_until(&self) -> i64 {
        self.holds_until.saturating_add(SLACK)
    }
}

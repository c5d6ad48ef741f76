//! The time of a transaction, by which its keys expire.
//!
//! It must seem to stand still, so that no key expires between two reads. And it must not be earlier than a write that
//! the transaction has seen, though an object that is discovered may have been written after the run began. So it moves
//! on after each trip, as far as no answer so far would show. If that is not far enough, the work is done again.

use std::time::Duration;

/// A time that was [shown](Moment::exactly) may be behind by so many milliseconds, as the clocks of two nodes may be
/// apart. A key that was found alive has no such grace.
const SLACK: i64 = 10;

/// A time in Unix milliseconds, and how far it may still move. Its methods are told when the run last had news.
#[derive(Clone, Copy)]
pub struct Moment {
    now: i64,
    is_fixed: bool,
    /// The first expiry of a key that it has found alive.
    alive_until: i64,
}

impl Moment {
    /// So far ahead of the wall clock. The run must not end before that time has come.
    pub fn new(clock: i64, lead: Duration) -> Moment {
        Moment { now: clock.saturating_add(lead.as_millis() as i64), is_fixed: false, alive_until: i64::MAX }
    }

    /// For a time that no answer rests on.
    pub fn roughly(&self, discovered_at: i64) -> i64 {
        if self.is_fixed { self.now } else { self.now.max(discovered_at.min(self.alive_until)) }
    }

    /// From now on it cannot move.
    pub fn exactly(&mut self, discovered_at: i64) -> i64 {
        self.advance(discovered_at);
        self.is_fixed = true;
        self.now
    }

    /// Whether a key with this expiry is gone. If not, the moment cannot move past that.
    pub fn is_past(&mut self, discovered_at: i64, expires: Option<i64>) -> bool {
        let Some(expires) = expires else { return false };
        self.advance(discovered_at);
        if self.now <= expires {
            self.alive_until = self.alive_until.min(expires);
        }
        expires < self.now
    }

    /// Whether the run may have seen a write that was made after it.
    pub fn is_behind(&self, discovered_at: i64) -> bool {
        self.stands_until() < discovered_at
    }

    /// The latest write that the run may come after. `i64::MAX` if no answer rests on the time.
    pub fn stands_until(&self) -> i64 {
        self.alive_until.min(if self.is_fixed { self.now.saturating_add(SLACK) } else { i64::MAX })
    }

    /// Moves towards `time`, as far as it may.
    pub(super) fn advance(&mut self, time: i64) {
        self.now = self.roughly(time);
    }

    /// Its clock has turned out to be fast by so many milliseconds.
    pub(super) fn set_back(&mut self, millis: i64) {
        self.now = self.now.saturating_sub(millis);
    }
}

//! A connection's record of failed `WATCH` attempts, and of the turns that it has overrun.

use crate::resp::Arg;
use std::time::Duration;

/// A connection that overruns a turn gets none for this long, and twice as long each further time.
const FIRST_PENALTY: Duration = Duration::from_secs(1);
const LONGEST_PENALTY: Duration = Duration::from_secs(64);
/// After so many attempts have failed meanwhile, its `WATCH` waits for the penalty to end. So one pause does not cost a loop its bound.
const FAILURES_UNDER_PENALTY: u32 = 3;

#[derive(Default)]
pub struct Losses {
    pub penalty: Penalty,
    /// For turns that ran out beside a pop. It bars only such turns: an idle worker is no slow client.
    /// Nor is it waited out. Prompt failures show that items are coming again.
    pub pop_penalty: Penalty,
    /// How many attempts in a row have failed, and how many of the last under either penalty.
    pub in_a_row: u8,
    barred: u32,
    /// Keys that the last failure watched. A success on none of them is another loop's, and does not end those rows.
    pub keys: Vec<Arg>,
}

#[derive(Default)]
pub struct Penalty {
    span: Duration,
    pub until: Duration,
}

impl Losses {
    pub fn barred_until(&self, beside_pop: bool) -> Duration {
        if beside_pop { self.penalty.until.max(self.pop_penalty.until) } else { self.penalty.until }
    }

    pub fn is_barred(&self, now: Duration, beside_pop: bool) -> bool {
        now < self.barred_until(beside_pop) && self.barred < FAILURES_UNDER_PENALTY
    }

    /// A failure on none of the last one's keys is another loop's.
    pub fn begin_row_unless(&mut self, is_watched: impl Fn(&Arg) -> bool) {
        if !self.keys.iter().any(is_watched) {
            self.in_a_row = 0;
        }
    }

    /// Under `pop_penalty` a loop still gets ordinary turns, which a pop may end. Those failures count too.
    pub fn note_failure(&mut self, began: Duration, was_idle: bool) {
        self.in_a_row = self.in_a_row.saturating_add(1);
        self.barred = if !was_idle && began < self.barred_until(true) { self.barred + 1 } else { 0 };
    }

    /// An attempt has ended in any other way.
    pub fn note_end(&mut self, began: Duration, is_watched: impl Fn(&Arg) -> bool) {
        let is_same_loop = self.keys.iter().any(is_watched);
        if is_same_loop {
            self.in_a_row = 0;
        }
        if is_same_loop || began >= self.barred_until(true) {
            self.barred = 0;
        }
    }
}

impl Penalty {
    pub fn impose(&mut self, now: Duration) {
        self.span = (2 * self.span).clamp(FIRST_PENALTY, LONGEST_PENALTY);
        self.until = now + self.span;
    }
}

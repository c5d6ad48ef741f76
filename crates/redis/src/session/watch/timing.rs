//! What the time that a failed attempt took earns its loop: a long turn, or an error.

use super::{Watch, WatchTransaction};
use crate::error::{Outcome, TOO_SLOW, WAITS_TOO_LONG};
use crate::limits;
use crate::session::lateness::Lateness;

/// After so many failures in a row, a long wait for an item that then comes earns a long turn, and that turn is the last.
const MANY_FAILURES: u8 = 4;

impl Watch {
    /// For an attempt that has failed: its loop's lateness from now on, and whether it was an idle worker's.
    /// Fails if no further turn would help.
    pub(super) fn judge_time(&self) -> Outcome<(Lateness, bool)> {
        let (took, pops) = (self.exec_at.saturating_sub(self.watched_at), self.waited.unwrap_or_default());
        let (lateness, failures) = (self.lateness, self.losses.in_a_row);
        // A read-only user's turn may have been kept from the last attempt, and have run out before this one began.
        let was_overrun = self.turn.as_ref().is_some_and(WatchTransaction::was_overrun)
            && (!self.read_only || took >= limits::TURN_WAIT);
        if was_overrun
            && (lateness.has_overrun_a_long_turn() || lateness.is_slow() && failures >= MANY_FAILURES)
        {
            return Err(TOO_SLOW.into());
        }
        if self.waited.is_some() && failures >= harbor::MAX_RETRIES {
            return Err(WAITS_TOO_LONG.into());
        }
        // A worker whose pop times out has nothing to do, and would hold writers up for all its idle time.
        let has_waited_long = pops.in_all >= limits::TURN_WAIT;
        let is_idle = has_waited_long && (pops.has_timed_out || failures < MANY_FAILURES - 1);
        let has_thought = took.saturating_sub(pops.in_all) > limits::FIRST_TURN_WAIT;
        let is_slow = has_thought && !self.had_turn
            || has_waited_long && !is_idle
            || self.turn.as_ref().is_some_and(WatchTransaction::is_out_of_time);
        let lateness = match lateness.is_slow() {
            true => lateness.once_more_if(was_overrun),
            false if is_slow => Lateness::SLOW,
            false => lateness.once_more_if(has_thought),
        };
        Ok((lateness, is_idle))
    }

    /// For a slow attempt that has failed with no turn. A read-only user gets no long one, but may do with one that is not cut short.
    pub(super) fn needs_a_whole_short_turn(&self) -> bool {
        self.read_only && !self.had_turn && self.exec_at.saturating_sub(self.watched_at) < limits::TURN_WAIT
    }
}

//! Whether to accept another transaction.
//!
//! A queue adds waiting and no capacity. But a burst, a hot object or a stall makes a queue that soon drains,
//! and must be accepted. Overload differs in that even the *quickest* commits are slow, and keep getting slower.
//! Then the member holds no more transactions than it commits in a moment, and refuses the rest.

use crate::Time;
use std::time::Duration;

/// Writes that are recorded and not yet durable, at most.
const MAX_BYTES: usize = 64 << 20;
const PERIOD: Duration = Duration::from_millis(500);
/// Overload begins when nothing in a whole period commits faster than this,
const OVERLOADED: Duration = Duration::from_secs(1);
/// and so many periods in a row have each been slower than a slow one before. A stall makes only one such step.
const RISES: u32 = 4;
/// From then on, the wait to aim for.
const TARGET: Duration = Duration::from_millis(400);
const LEAST_WINDOW: usize = 32;

#[derive(Default)]
pub(super) struct Intake {
    /// How many may be open. `None` when there is no overload.
    window: Option<usize>,
    bytes: usize,
    period_began: Time,
    commits: usize,
    quickest: Option<Duration>,
    refused: bool,
    /// The last period's quickest commit.
    quickest_before: Duration,
    rises: u32,
}

impl Intake {
    pub fn has_room(&mut self, open: usize, limit: usize) -> bool {
        let room = open < self.window.unwrap_or(usize::MAX).min(limit);
        self.refused |= !room;
        room && self.has_room_for_writes()
    }

    pub fn has_room_for_writes(&self) -> bool {
        self.bytes < MAX_BYTES
    }

    /// A new session. The wait for it says nothing of load.
    pub fn restart(&mut self, now: Time) {
        *self = Intake { window: self.window, bytes: self.bytes, period_began: now, ..Intake::default() };
    }

    /// A wait for a hot object says nothing of this node's load, and the scheduler bounds that line itself.
    pub fn note_commit(&mut self, waited: Duration, hot: bool) {
        self.commits += 1;
        if !hot {
            self.quickest = Some(self.quickest.map_or(waited, |quickest| quickest.min(waited)));
        }
    }

    pub fn note_bytes_recorded(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    pub fn note_bytes_settled(&mut self, bytes: usize) {
        self.bytes -= bytes;
    }

    /// Returns whether overload has just begun.
    pub fn review(&mut self, now: Time) -> bool {
        let elapsed = now - self.period_began;
        if elapsed < PERIOD || self.commits == 0 {
            return false;
        }
        let quickest = self.quickest.unwrap_or_default();
        let before = std::mem::replace(&mut self.quickest_before, quickest);
        self.rises = if before >= TARGET && quickest > before { self.rises + 1 } else { 0 };
        let sustainable = (self.commits as f64 * TARGET.div_duration_f64(elapsed)) as usize;
        let was_open = self.window.is_none();
        self.window = match self.window {
            None if quickest < OVERLOADED || self.rises < RISES => None,
            Some(_) if quickest < TARGET && !self.refused => None,
            Some(window) if quickest < TARGET / 2 => Some(window + window / 2),
            _ => Some(sustainable.max(LEAST_WINDOW)),
        };
        (self.period_began, self.commits, self.quickest, self.refused) = (now, 0, None, false);
        was_open && self.window.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    /// Runs a queue in steps of 10 ms, in each of which `load` says how many arrive and how many can commit.
    /// Returns the steps in which something was refused, and the longest wait in the last second.
    fn run(steps: u64, load: impl Fn(u64) -> (usize, usize)) -> (Vec<u64>, Duration) {
        let (mut intake, mut open) = (Intake::default(), VecDeque::new());
        let (mut refusals, mut longest) = (Vec::new(), Duration::ZERO);
        for step in 0..steps {
            let (now, (arriving, capacity)) = (Time(step * 10_000), load(step));
            for submitted in open.drain(..capacity.min(open.len())) {
                intake.note_commit(now - submitted, false);
                if step + 100 >= steps {
                    longest = longest.max(now - submitted);
                }
            }
            for _ in 0..arriving {
                if intake.has_room(open.len(), usize::MAX) {
                    open.push_back(now);
                } else {
                    refusals.push(step);
                }
            }
            intake.review(now);
        }
        (refusals, longest)
    }

    #[test]
    fn stalls_refuse_nothing_however_slowly_they_drain() {
        let stalled = |step| (100..400).contains(&step) || (500..650).contains(&step);
        let (refusals, _) = run(6000, |step| (9, if stalled(step) { 0 } else { 10 }));
        assert_eq!(refusals, []);
    }

    #[test]
    fn overload_is_refused_so_that_waits_stay_short() {
        let (refusals, longest) = run(2000, |_| (20, 10));
        assert!(refusals[0] < 400 && longest < TARGET * 3 / 2, "from step {}, {longest:?}", refusals[0]);
    }

    #[test]
    fn refusals_end_with_the_overload() {
        let (refusals, longest) = run(2500, |step| (if step < 2000 { 20 } else { 8 }, 10));
        assert!(refusals.last() < Some(&2050) && longest < TARGET / 10);
    }
}

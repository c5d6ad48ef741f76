//! Whether to accept another transaction.
//!
//! A queue adds waiting and no capacity. But a burst, a hot object or a stall makes a queue that soon drains,
//! and must be accepted. Overload differs in that a long queue *keeps growing* while transactions commit.
//! Then the member holds no more transactions than it commits in a moment, and refuses the rest.

use crate::Time;
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(500);
/// Overload is a long queue that has grown in so many periods in a row. A stall or a burst makes only one step,
/// and a new view, whose hubs begin with nothing, a few more.
const RISES: u32 = 6;
/// The wait to aim for, beyond what the network costs. A queue that takes longer is long.
const TARGET: Duration = Duration::from_millis(400);
const ROUND_TRIPS: u32 = 5;
const LEAST_WINDOW: usize = 32;

#[derive(Default)]
pub(super) struct Intake {
    /// How many may be open. `None` when there is no overload.
    window: Option<usize>,
    period_began: Time,
    commits: usize,
    refused: bool,
    /// How many were open when the period began, if that was a long queue.
    backlog: Option<usize>,
    rises: u32,
}

impl Intake {
    pub fn has_room(&mut self, open: usize, limit: usize) -> bool {
        let room = open < self.window.unwrap_or(usize::MAX).min(limit);
        self.refused |= !room;
        room
    }

    /// A new session. The wait for it says nothing of load.
    pub fn restart(&mut self, now: Time) {
        *self = Intake { window: self.window, period_began: now, ..Intake::default() };
    }

    pub fn note_commit(&mut self) {
        self.commits += 1;
    }

    /// Returns whether overload has just begun.
    pub fn review(&mut self, now: Time, open: usize, widest_rtt: Duration) -> bool {
        let elapsed = now - self.period_began;
        if elapsed < PERIOD || self.commits == 0 {
            return false;
        }
        // While waits are shorter than the target, this exceeds the window that gave them. So the window opens.
        let target = TARGET + widest_rtt * ROUND_TRIPS;
        let sustainable = LEAST_WINDOW.max((self.commits as f64 * target.div_duration_f64(elapsed)) as usize);
        let grew = self.backlog.is_some_and(|before| open > before + self.commits / 8);
        self.rises = if grew { self.rises + 1 } else { 0 };
        let begins = self.window.is_none() && self.rises >= RISES;
        self.window = (begins || (self.window.is_some() && self.refused)).then_some(sustainable);
        self.backlog = (open > sustainable).then_some(open);
        (self.period_began, self.commits, self.refused) = (now, 0, false);
        begins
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
                intake.note_commit();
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
            intake.review(now, open.len(), Duration::ZERO);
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
        assert!(refusals[0] < 500 && longest < TARGET * 3 / 2, "from step {}, {longest:?}", refusals[0]);
    }

    #[test]
    fn refusals_end_with_the_overload() {
        let (refusals, longest) = run(2500, |step| (if step < 2000 { 20 } else { 8 }, 10));
        assert!(refusals.last() < Some(&2050) && longest < TARGET / 5);
    }
}

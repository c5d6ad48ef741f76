//! The contention managers that rounds are measured against. The default scheduler uses nothing here.
//!
//! `naive`, `backoff` and `window` are optimistic: a body runs on copies, outside any turn, and then takes
//! a turn only to check what it read and to write. They differ in what follows a failed check. All use
//! the same directory, batching and log as rounds, with no parking; `fifo` is just that, and no more.

use crate::types::settings::{Scheduler, Timing};
use std::time::Duration;

pub(super) enum RivalVerdict {
    /// Run again at once, outside the turn, on the values that the failed check brought.
    RetryNow,
    /// Wait, then read afresh.
    Wait(Duration),
    /// It has the priority to win: run again inside this turn.
    Prevail,
}

pub(super) fn is_optimistic(scheduler: Scheduler) -> bool {
    matches!(scheduler, Scheduler::Naive | Scheduler::Backoff | Scheduler::Window)
}

pub(super) fn after_conflict(
    scheduler: Scheduler,
    timing: &Timing,
    conflicts: u32,
    rng: &mut fastrand::Rng,
) -> RivalVerdict {
    // The time that an undisturbed attempt takes: the unit of every delay.
    let attempt = (timing.widest_rtt + timing.link_interval) * 3 + Duration::from_millis(1);
    match scheduler {
        Scheduler::Backoff => {
            let longest = (attempt / 4 * (1 << conflicts.min(13))).min(LONGEST_BACKOFF);
            RivalVerdict::Wait(longest.mul_f64(rng.f64()))
        }
        // After Sharma, Estrade and Busch. A transaction has low priority, and loses conflicts, until a frame
        // drawn at random from its window; then high priority, and wins them. Each miss doubles the guess at
        // contention, and so the window, as in their adaptive variant.
        Scheduler::Window if conflicts > WINDOW_DRAWS => RivalVerdict::Prevail,
        Scheduler::Window => RivalVerdict::Wait(attempt * rng.u32(0..WINDOW_FRAMES << (conflicts - 1))),
        Scheduler::Naive => RivalVerdict::RetryNow,
        Scheduler::Rounds | Scheduler::Fifo => RivalVerdict::Prevail,
    }
}

/// Only distant sites reach this. Without it, a body there could sleep for many minutes.
const LONGEST_BACKOFF: Duration = Duration::from_secs(60);
/// The paper's constants would give frames of 44 seconds here. Of those tried on the main job the least were
/// best, though a draw from one frame is no delay at all.
const WINDOW_FRAMES: u32 = 1;
const WINDOW_DRAWS: u32 = 1;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_that_keeps_losing_between_distant_sites_does_not_sleep_for_minutes() {
        let timing = Timing { widest_rtt: Duration::from_millis(60), ..Timing::default() };
        let mut rng = fastrand::Rng::with_seed(1);
        for conflicts in 1..40 {
            let after = after_conflict(Scheduler::Backoff, &timing, conflicts, &mut rng);
            assert!(matches!(after, RivalVerdict::Wait(delay) if delay <= LONGEST_BACKOFF));
        }
    }
}

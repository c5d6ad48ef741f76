//! Batching more as the machine fills up.
//!
//! Most of what a crowded machine does is waking processes, so longer batch intervals raise its throughput,
//! and shorter ones lower its latency while it can keep up. Nodes that share their cores read the same load,
//! and so agree on the intervals without a message. `journal/pacing.md` has the measurements.

use crate::types::Time;
use crate::types::settings::Timing;
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(300);
/// A node that has woken less often than this since it last looked has nothing to batch, and does not look.
const WAKEUPS: u64 = 30;
/// Intervals stretch from not at all to the most between these shares of the machine's time. A crowded machine
/// that has a backlog still idles for a fifth of it, since the kernel queues threads beside idle cores.
const COMFORTABLE: f64 = 0.62;
const FULL: f64 = 0.8;
const MOST_STRETCH: f64 = 4.0;

/// A driver keeps one beside its node.
pub struct Pacer {
    /// `None` if there is no batching, or the operator has set the intervals.
    usual: Option<Timing>,
    stretch: f64,
    /// When it last looked, with the node's wake-ups until then.
    looked: (Time, u64),
}

impl Pacer {
    pub fn new(timing: &Timing, fixed: bool) -> Pacer {
        let usual = (!fixed && !timing.link_interval.is_zero()).then(|| timing.clone());
        Pacer { usual, stretch: 1.0, looked: Default::default() }
    }

    /// Returns new intervals, now and then. `busy` reads the share of the machine's time in use since its
    /// last call, and `has_backlog` asks [the node](crate::Node::has_backlog).
    pub fn review(
        &mut self,
        now: Time,
        wakeups: u64,
        busy: impl FnOnce() -> Option<f64>,
        has_backlog: impl FnOnce() -> bool,
    ) -> Option<Timing> {
        let (then, woken) = self.looked;
        let usual = self.usual.as_ref().filter(|_| now - then >= PERIOD && wakeups - woken >= WAKEUPS)?;
        self.looked = (now, wakeups);
        // Behind a backlog hubs wait for each other, so the machine looks less full than it is.
        let busy = busy().map(|busy| if busy > COMFORTABLE && has_backlog() { FULL } else { busy })?;
        // Only half way, or the relief that it brings would make it oscillate.
        self.stretch = f64::midpoint(self.stretch, stretch_for(busy));
        // In whole halves, since each change of the tick moves every hub's steps.
        Some(usual.stretched((self.stretch * 2.0).round() / 2.0))
    }
}

fn stretch_for(busy: f64) -> f64 {
    MOST_STRETCH.powf(((busy - COMFORTABLE) / (FULL - COMFORTABLE)).clamp(0.0, 1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intervals_stretch_only_as_the_machine_fills() {
        assert_eq!([0.1, 0.6, 0.9].map(stretch_for), [1.0, 1.0, MOST_STRETCH]);
    }

    #[test]
    fn a_backlog_lengthens_the_tick_only_on_a_busy_machine() {
        let usual = Timing::for_cluster(600, 600, 32);
        let tick = |(busy, has_backlog)| {
            let mut pacer = Pacer::new(&usual, false);
            let review = |round| {
                pacer.review(
                    Time(0) + PERIOD * round,
                    WAKEUPS * u64::from(round),
                    || Some(busy),
                    || has_backlog,
                )
            };
            (1..10).filter_map(review).map(|timing| timing.tick.as_millis()).max().unwrap()
        };
        assert_eq!([(0.3, true), (0.67, false), (0.67, true)].map(tick), [6, 7, 13]);
    }

    #[test]
    fn bug_440_a_tick_that_the_load_has_made_ends_with_it() {
        let usual = Timing::for_cluster(9, 9, 8);
        let mut pacer = Pacer::new(&usual, false);
        let ticks = Vec::from_iter((1..40).map(|round| {
            let busy = if round < 5 { 1.0 } else { 0.0 };
            pacer
                .review(Time(0) + PERIOD * round, WAKEUPS * u64::from(round), || Some(busy), || false)
                .unwrap()
                .tick
        }));
        assert!(usual.tick.is_zero() && !ticks[3].is_zero());
        assert!(ticks[10..].iter().all(Duration::is_zero), "{ticks:?}");
    }
}

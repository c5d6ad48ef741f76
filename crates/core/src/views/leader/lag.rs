//! Telling a slow link from a busy node. Both answer late, but only the link is late by the same every time.

use crate::Time;
use std::time::Duration;

/// An unbroken run of answers that were all late, and by about as much.
#[derive(Clone, Copy, Default)]
pub(super) struct Lag(Option<Run>);

#[derive(Clone, Copy)]
struct Run {
    first: Time,
    last: Time,
    least: Duration,
    most: Duration,
}

impl Lag {
    pub fn note(&mut self, now: Time, late_by: Duration, tolerated: Duration) {
        let longer = self.0.map(|run| Run {
            last: now,
            least: run.least.min(late_by),
            most: run.most.max(late_by),
            ..run
        });
        let steady = longer.filter(|run| run.most < run.least * 3 / 2);
        let fresh = Run { first: now, last: now, least: late_by, most: late_by };
        self.0 = (late_by > tolerated).then(|| steady.unwrap_or(fresh));
    }

    /// With no `span`, whether the last answer was late.
    pub fn has_lasted(&self, span: Duration) -> bool {
        self.0.is_some_and(|run| run.last - run.first >= span)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lasts_a_second(late_by_ms: impl Fn(u64) -> u64) -> bool {
        let mut lag = Lag::default();
        (0..200).any(|beat| {
            lag.note(
                Time(beat * 50_000),
                Duration::from_millis(late_by_ms(beat)),
                Duration::from_millis(100),
            );
            lag.has_lasted(Duration::from_secs(1))
        })
    }

    #[test]
    fn a_slow_link_lags_and_a_busy_node_does_not() {
        assert!(lasts_a_second(|beat| 300 + beat % 7 * 10));
        assert!(!lasts_a_second(|_| 90));
        // Every 200 ms it reads four heartbeats, and it answers them 200 ms later.
        assert!(!lasts_a_second(|beat| 350 - beat % 4 * 50));
    }
}

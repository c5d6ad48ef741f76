//! Telling a slow link from a busy node. Both answer late, but only the link is late by the same every time.

use crate::types::Time;
use std::time::Duration;

/// The latest unbroken run of answers that were all late by about as much.
#[derive(Clone, Copy, Default)]
pub(super) struct Lag {
    first: Time,
    last: Time,
    least: Duration,
    most: Duration,
}

impl Lag {
    pub fn note(&mut self, now: Time, late_by: Duration) {
        let (least, most) = (self.least.min(late_by), self.most.max(late_by));
        *self = match most < least * 3 / 2 {
            true => Lag { last: now, least, most, ..*self },
            false => Lag { first: now, last: now, least: late_by, most: late_by },
        };
    }

    /// Whether it has been late by more than `by` for `span`. With no span, one answer is enough.
    pub fn exceeds(&self, by: Duration, span: Duration) -> bool {
        (self.least + self.most) / 2 > by && self.last - self.first >= span
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lasts_a_second(late_by_ms: impl Fn(u64) -> u64) -> bool {
        let mut lag = Lag::default();
        (0..200).any(|heartbeat| {
            lag.note(Time(heartbeat * 50_000), Duration::from_millis(late_by_ms(heartbeat)));
            lag.exceeds(Duration::from_millis(100), Duration::from_secs(1))
        })
    }

    #[test]
    fn a_slow_link_lags_and_a_busy_node_does_not() {
        assert!(lasts_a_second(|heartbeat| 300 + heartbeat % 7 * 10));
        assert!(!lasts_a_second(|_| 90));
        // Every 200 ms it reads four heartbeats, and it answers them 200 ms later.
        assert!(!lasts_a_second(|heartbeat| 350 - heartbeat % 4 * 50));
    }
}

//! Telling a node that is slow from one that has stalled once. Both answer late, but only the first keeps doing so.

use crate::types::Time;
use std::time::Duration;

/// So many periods in a row make a verdict. A stall spoils one, however long it is.
pub(super) const VERDICT: usize = 4;
/// So many are enough to pass a node over, where that costs nothing.
pub(super) const SUSPICION: usize = 2;
/// Work makes a node late by turns. If so many answers are as late, to within an eighth, and none between them is
/// quicker, its links are slow.
const STEADY: u32 = 8;

/// How late a node has been on average, in each of the last few periods in which it was heard.
#[derive(Clone, Copy, Default)]
pub(super) struct Lag {
    /// The newest first.
    means: [Duration; VERDICT],
    began: Time,
    sum: Duration,
    count: u32,
    heard: Time,
    /// How long it has been since an answer counted.
    excused_for: Duration,
    floor: Floor,
}

/// The shortest round trip of the last answers in bulk.
#[derive(Clone, Copy, Default)]
struct Floor {
    level: Duration,
    /// How many have had about that, and how many have been later since the last of those.
    times: u32,
    later: u32,
}

impl Floor {
    fn note(&mut self, took: Duration) {
        if took.abs_diff(self.level) <= self.level / 8 {
            (self.times, self.later) = (self.times.saturating_add(1), 0);
        } else if took > self.level && self.later < STEADY {
            self.later += 1;
        } else {
            *self = Floor { level: took, times: 1, later: 0 };
        }
    }

    /// Whether the last answer was on it, and enough others.
    fn is_steady(&self) -> bool {
        self.later == 0 && self.times >= STEADY
    }
}

impl Lag {
    pub fn note(&mut self, now: Time, late_by: Duration, period: Duration) {
        self.heard = now;
        self.count(now, late_by, period);
    }

    /// For an answer during bulk work, which could explain any lateness but a steady one. An excused answer is no
    /// sign of speed either: the period stands still, and if that lasts, what came before is forgotten.
    /// Steadiness goes by the `round_trip`, since lateness varies with the other nodes' work too.
    pub fn note_in_bulk(&mut self, now: Time, round_trip: Duration, late_by: Duration, period: Duration) {
        let gap = now - std::mem::replace(&mut self.heard, now);
        self.floor.note(round_trip);
        if late_by.is_zero() || self.floor.is_steady() {
            return self.count(now, late_by, period);
        }
        (self.began, self.excused_for) = (self.began + gap, self.excused_for + gap);
        if self.excused_for >= period * (VERDICT as u32 - 1) {
            *self = Lag { began: now, heard: now, floor: self.floor, ..Lag::default() };
        }
    }

    fn count(&mut self, now: Time, late_by: Duration, period: Duration) {
        self.excused_for = Duration::ZERO;
        // It waited behind the answer that ended the last period.
        if now - self.began < period / 16 {
            return;
        }
        (self.sum, self.count) = (self.sum + late_by, self.count + 1);
        if now - self.began >= period {
            self.means.rotate_right(1);
            self.means[0] = self.sum / self.count;
            (self.began, self.sum, self.count) = (now, Duration::ZERO, 0);
        }
    }

    pub fn mean(&self) -> Duration {
        self.means.iter().sum::<Duration>() / VERDICT as u32
    }

    pub fn mean_without_worst(&self) -> Duration {
        let worst = self.means.iter().copied().max().unwrap_or_default();
        (self.means.iter().sum::<Duration>() - worst) / (VERDICT as u32 - 1)
    }

    /// By how much it was late in every one of the last so many periods.
    pub fn throughout(&self, periods: usize) -> Duration {
        self.means[..periods].iter().copied().min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a verdict is ever reached, if the heartbeat that is sent at some time is answered at another. All in ms.
    fn is_slow(answered: impl Fn(u64) -> u64) -> bool {
        let mut lag = Lag::default();
        (0..10_000).step_by(50).any(|sent| {
            let late_by = Duration::from_millis(answered(sent) - sent);
            lag.note(Time(answered(sent) * 1000), late_by, Duration::from_millis(200));
            lag.throughout(VERDICT) > Duration::from_millis(25)
        })
    }

    #[test]
    fn a_slow_link_lags_and_so_does_a_node_that_seldom_runs() {
        assert!(is_slow(|sent| sent + 60));
        assert!(!is_slow(|sent| sent + 20));
        assert!(is_slow(|sent| (sent + 1).next_multiple_of(130)));
    }

    #[test]
    fn a_slow_link_lags_in_bulk_though_the_other_nodes_are_late_now_and_then() {
        let (mut lag, ms) = (Lag::default(), Duration::from_millis);
        for answer in 0..60 {
            let late_by = if answer % 5 == 0 { ms(40 - answer / 2) } else { ms(79) };
            lag.note_in_bulk(Time(answer * 50_000), ms(80), late_by, ms(200));
        }
        assert!(lag.throughout(VERDICT) > ms(25));
    }

    #[test]
    fn a_node_that_only_stalls_now_and_then_does_not_lag() {
        assert!(!is_slow(|sent| if (2000..3500).contains(&sent) { 3500 } else { sent }));
        assert!(!is_slow(|sent| if sent % 1000 >= 700 { sent.next_multiple_of(1000) } else { sent }));
    }
}

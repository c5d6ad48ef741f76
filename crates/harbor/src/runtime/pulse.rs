//! Whether the node has just been paused. Any thread may ask, even before the driver has run again.

use crate::encoding::envelope::unix_millis;
use crate::os::{Clock, Mutex};
use harbor_core::Time;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

/// A driver that has not run for so long was paused. That then counts as recent for as long again.
const PAUSE: Duration = Duration::from_millis(500);
/// A driver whose pulse is shared runs at least so often. Heartbeats usually see to that.
pub(super) const BEAT_EVERY: Duration = Duration::from_millis(200);
/// A beat that follows another so soon, and has no news, is left out.
const SHORTEST_GAP: Duration = Duration::from_millis(50);

/// The signs of life of one node's driver.
pub struct Pulse {
    clock: Clock,
    beat_at: AtomicU64,
    steady_from: AtomicU64,
    absences: AtomicU64,
    /// The last beat, and the [time awake](Pulse::time_awake) by then.
    awake: Mutex<(Time, Duration)>,
    /// In Unix milliseconds: when the next beat is overdue. That is never, unless the node is alone.
    overdue_at: AtomicI64,
}

impl Pulse {
    pub(super) fn new(clock: Clock) -> Pulse {
        Pulse {
            clock,
            beat_at: clock.now().0.into(),
            steady_from: 0.into(),
            absences: 0.into(),
            awake: Mutex::new((clock.now(), Duration::ZERO)),
            overdue_at: i64::MAX.into(),
        }
    }

    /// A paused machine's clock may show no gap. So this also takes the count of pauses that other nodes have revealed.
    /// A node that is alone has only the wall clock to tell it, whose steps forward it must take for pauses too.
    pub(super) fn beat(&self, now: Time, absences: u64, is_alone: bool) {
        let last = Time(self.beat_at.load(SeqCst));
        let was_alone = self.overdue_at.load(SeqCst) != i64::MAX;
        if is_alone || was_alone || now >= last + SHORTEST_GAP || self.absences.load(SeqCst) != absences {
            self.note_beat(now, last, absences, is_alone);
        }
    }

    #[inline(never)]
    fn note_beat(&self, now: Time, last: Time, absences: u64, is_alone: bool) {
        let wall = is_alone.then(unix_millis);
        let is_late = now > last + PAUSE || wall.is_some_and(|wall| wall > self.overdue_at.load(SeqCst));
        if self.absences.swap(absences, SeqCst) != absences || is_late {
            self.steady_from.store((now + PAUSE).0, SeqCst);
        }
        let mut awake = self.awake.lock();
        *awake = (now.max(awake.0), awake.1 + Pulse::awake_in(now.max(awake.0) - awake.0));
        self.beat_at.store(now.max(last).0, SeqCst);
        self.overdue_at.store(wall.map_or(i64::MAX, |wall| wall + PAUSE.as_millis() as i64), SeqCst);
    }

    /// The time since it was made, without any gap between beats that may have been a pause or a leap of the clock.
    pub(crate) fn time_awake(&self) -> Duration {
        let (last, awake) = *self.awake.lock();
        awake + Pulse::awake_in(self.clock.now().max(last) - last)
    }

    pub(crate) fn awake_in(gap: Duration) -> Duration {
        if gap > PAUSE { Duration::ZERO } else { gap }
    }

    /// The time since the node's start.
    pub fn uptime(&self) -> Duration {
        self.clock.now() - Time(0)
    }

    /// Whether a pause has ended within the last half second, or the driver has yet to come out of one.
    pub fn has_just_stopped(&self) -> bool {
        let now = self.clock.now();
        now > Time(self.beat_at.load(SeqCst)) + PAUSE
            || unix_millis() > self.overdue_at.load(SeqCst)
            || now < Time(self.steady_from.load(SeqCst))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_that_only_the_wall_clock_shows_counts_on_a_node_that_is_alone() {
        for is_alone in [true, false] {
            let pulse = Pulse::new(Clock::starting_in(Duration::from_secs(3600)));
            pulse.beat(Time(0), 0, is_alone);
            std::thread::sleep(PAUSE + BEAT_EVERY);
            assert_eq!(pulse.has_just_stopped(), is_alone);
            pulse.beat(Time(0), 0, is_alone);
            assert_eq!(pulse.has_just_stopped(), is_alone);
        }
    }
}

//! Whether the node has just been paused. Any thread may ask, even before the driver has run again.

use crate::os::Clock;
use harbor_core::Time;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

/// A driver that has not run for so long was paused. That then counts as recent for as long again.
const PAUSE: Duration = Duration::from_millis(500);
/// A driver whose pulse is shared runs at least so often. Heartbeats usually see to that.
pub(super) const BEAT_EVERY: Duration = Duration::from_millis(200);

/// The signs of life of one node's driver.
pub struct Pulse {
    clock: Clock,
    beat_at: AtomicU64,
    steady_from: AtomicU64,
    absences: AtomicU64,
}

impl Pulse {
    pub(super) fn new(clock: Clock) -> Pulse {
        Pulse { clock, beat_at: clock.now().0.into(), steady_from: 0.into(), absences: 0.into() }
    }

    /// A paused machine's clock may show no gap. So this also takes the count of pauses that other nodes have revealed.
    pub(super) fn beat(&self, now: Time, absences: u64) {
        let last = Time(self.beat_at.load(SeqCst));
        if self.absences.swap(absences, SeqCst) != absences || now > last + PAUSE {
            self.steady_from.store((now + PAUSE).0, SeqCst);
        }
        self.beat_at.store(now.max(last).0, SeqCst);
    }

    /// The time since the node's start.
    pub fn uptime(&self) -> Duration {
        self.clock.now() - Time(0)
    }

    /// Whether a pause has ended within the last half second, or the driver has yet to come out of one.
    pub fn has_just_stopped(&self) -> bool {
        let now = self.clock.now();
        now > Time(self.beat_at.load(SeqCst)) + PAUSE || now < Time(self.steady_from.load(SeqCst))
    }
}

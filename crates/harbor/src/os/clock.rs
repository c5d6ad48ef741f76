//! The monotonic clock.

use harbor_core::Time;
use rustix::time::Timespec;
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

/// In milliseconds it must still fit an `i32`, for old kernels. Whoever is woken early waits again.
const LONGEST_WAIT_S: u64 = 24 * 60 * 60;

/// Tells the protocol's [`Time`], which counts from the start of the node.
#[derive(Clone, Copy)]
pub(crate) struct Clock(Instant);

impl Clock {
    pub fn start() -> Clock {
        Clock(Instant::now())
    }

    /// A clock that shows zero until `span` has passed.
    #[cfg(test)]
    pub fn starting_in(span: Duration) -> Clock {
        Clock(Instant::now() + span)
    }

    pub fn now(self) -> Time {
        Time(self.0.elapsed().as_micros() as u64)
    }

    /// Rounds up, so that no timer is early.
    pub fn time_of(self, instant: Instant) -> Time {
        Time(1) + instant.saturating_duration_since(self.0)
    }
}

/// The clock behind `Instant`, as a number that all processes of this machine agree on.
#[cfg(feature = "faults")]
pub(crate) fn uptime() -> Duration {
    let Timespec { tv_sec, tv_nsec } = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    Duration::new(tv_sec as u64, tv_nsec as u32)
}

/// Asks the kernel to wake this thread within a microsecond of its timeouts, where the default is 50.
pub(crate) fn sharpen_timers() {
    // If it is refused, timers are merely less exact.
    _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(1000));
}

pub(super) fn timespec(span: Duration) -> Timespec {
    Timespec { tv_sec: span.as_secs().min(LONGEST_WAIT_S) as _, tv_nsec: span.subsec_nanos() as _ }
}

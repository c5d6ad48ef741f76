//! The experiment's clock, which all processes of one machine share exactly.

use harbor_workload::Micros;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Tells the time from second 0.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clock {
    /// What [`uptime`] reads at second 0.
    pub zero: Micros,
}

impl Clock {
    pub fn now(self) -> Micros {
        uptime() - self.zero
    }

    /// Zero if that time has passed.
    pub fn until(self, time: Micros) -> Duration {
        Duration::from_micros((time - self.now()).max(0) as u64)
    }

    pub fn sleep_until(self, time: Micros) {
        std::thread::sleep(self.until(time));
    }
}

/// The machine's raw clock. Nothing steps or slews it, so it drifts from another machine's at a steady rate.
pub fn uptime() -> Micros {
    read(ClockId::MonotonicRaw)
}

/// The processor time that this thread has used.
pub fn thread_time() -> Micros {
    read(ClockId::ThreadCPUTime)
}

fn read(clock: ClockId) -> Micros {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}

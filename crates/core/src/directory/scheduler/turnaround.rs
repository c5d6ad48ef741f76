//! How long a request that meets nobody takes, from its admission until this vertex hears of its end.
//! It is the 95th percentile, since a hot object waits for the slowest of the cold ones.
//!
//! Every window is measured against this, so a stall must not move it. It therefore takes one small step
//! for each span of its own length, however many requests end in that span and however late they are.
//!
//! Nor may it exceed what the network can explain. A request that seems to meet nobody may be in the queue behind
//! uncounted ones, which wait for the tour. If that lengthened the windows, each would feed the other for good.

use crate::types::Time;
use std::time::Duration;

const STEP: f32 = 1.08;
/// For wake-ups, of which the settings say nothing.
const SLACK: Duration = Duration::from_millis(10);

pub(super) struct Turnaround {
    /// What the settings lead one to expect.
    guess: Duration,
    /// A running mean that does follow a stall, or a backlog at this node.
    lately: Duration,
    estimate: Duration,
    last_step: Time,
    samples: u32,
    longer: u32,
}

impl Turnaround {
    pub fn new(guess: Duration) -> Turnaround {
        Turnaround { guess, lately: guess, estimate: guess, last_step: Time(0), samples: 0, longer: 0 }
    }

    pub fn get(&self) -> Duration {
        self.estimate
    }

    /// By what factor turnarounds have lately been longer than the network can explain. At least 1.
    pub fn lateness(&self) -> f32 {
        self.lately.div_duration_f32(self.explicable()).max(1.0)
    }

    fn explicable(&self) -> Duration {
        self.guess * 2 + SLACK
    }

    pub fn sample(&mut self, now: Time, took: Duration, body: Duration) {
        self.lately = (self.lately * 63 + took) / 64;
        self.samples += 1;
        self.longer += u32::from(took.min(self.explicable() + body) > self.estimate);
        if now - self.last_step >= self.estimate {
            let too_short = self.longer > self.samples / 20;
            let estimate = self.estimate.mul_f32(if too_short { STEP } else { 1.0 / STEP });
            self.estimate = estimate.max(Duration::from_micros(50));
            (self.last_step, self.samples, self.longer) = (now, 0, 0);
        }
    }
}

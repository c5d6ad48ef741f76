//! How long a request that meets nobody takes, from its admission until this vertex hears of its end.
//! It is the upper quartile, since a hot object waits for the slowest of the cold ones.
//!
//! Every window is measured against this, so a stall must not move it. It therefore takes one small step
//! for each span of its own length, however many requests end in that span and however late they are.

use crate::Time;
use std::time::Duration;

const STEP: f32 = 1.08;

pub(super) struct Turnaround {
    estimate: Duration,
    last_step: Time,
    samples: u32,
    longer: u32,
}

impl Turnaround {
    pub fn new(guess: Duration) -> Turnaround {
        Turnaround { estimate: guess, last_step: Time(0), samples: 0, longer: 0 }
    }

    pub fn get(&self) -> Duration {
        self.estimate
    }

    pub fn sample(&mut self, now: Time, took: Duration) {
        self.samples += 1;
        self.longer += u32::from(took > self.estimate);
        if now - self.last_step >= self.estimate {
            let too_short = self.longer > self.samples / 4;
            let estimate = self.estimate.mul_f32(if too_short { STEP } else { 1.0 / STEP });
            *self = Turnaround { last_step: now, ..Turnaround::new(estimate.max(Duration::from_micros(50))) };
        }
    }
}

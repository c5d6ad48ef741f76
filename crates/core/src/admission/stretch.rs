//! How far a hub's window stretches, where requests take longer than usual to get their objects.
//!
//! A window of one size caps the rate as soon as waits rise, whatever the processors could carry. So it grows with the
//! time for which its places are kept. Rounds cut chains short, however much is under way.
//! `journal/rounds.md` has the measurements.

use crate::types::Time;
use std::time::Duration;

/// Where a processor is the limit, a wider window only lengthens the stays. This ends that.
const MOST: f32 = 4.0;
/// It is reviewed after so many usual stays, once so many requests have left the window.
const PERIOD: u32 = 2;
const FEWEST_STAYS: u32 = 16;

pub(super) struct WindowStretch {
    factor: f32,
    reviewed: Time,
    /// Since then.
    stays: u32,
    stayed: Duration,
    travelled: Duration,
}

impl WindowStretch {
    pub fn new(now: Time) -> WindowStretch {
        WindowStretch {
            factor: 1.0,
            reviewed: now,
            stays: 0,
            stayed: Duration::ZERO,
            travelled: Duration::ZERO,
        }
    }

    pub fn factor(&self) -> f32 {
        self.factor
    }

    /// `travel` is the part of it that followed the admission.
    pub fn note_stay(&mut self, stay: Duration, travel: Duration) {
        self.stays += 1;
        self.stayed += stay;
        self.travelled += travel;
    }

    /// `usual` is the stay that the plain window suits.
    pub fn review(&mut self, now: Time, usual: Duration) {
        if self.stays < FEWEST_STAYS || now - self.reviewed < usual * PERIOD {
            return;
        }
        // An order comes about as quickly as the objects, unless the root is behind. More requests would not help that.
        let for_stays = (self.stayed.min(self.travelled * 3) / self.stays).div_duration_f32(usual);
        // Only half way, since a wider window shows in the stays only later.
        let factor = f32::midpoint(self.factor, for_stays.clamp(1.0, MOST));
        *self = WindowStretch { factor, ..WindowStretch::new(now) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: Duration = Duration::from_millis(25);

    fn settled(stay: Duration) -> f32 {
        let mut stretch = WindowStretch::new(Time(0));
        for second in 1..30 {
            (0..1000).for_each(|_| stretch.note_stay(stay, stay / 2));
            stretch.review(Time(second * 1_000_000), USUAL);
        }
        (stretch.factor() * 10.0).round() / 10.0
    }

    #[test]
    fn a_window_follows_the_stays_within_bounds() {
        assert_eq!([10, 25, 50, 500].map(|ms| settled(Duration::from_millis(ms))), [1.0, 1.0, 2.0, 4.0]);
    }
}

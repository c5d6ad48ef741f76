//! How far a hub's window stretches, where requests take longer than usual to get their objects.
//!
//! A window of one size caps the rate as soon as waits rise, whatever the processors could carry. So it grows with the
//! time for which its places are kept. But under the ring, waits also rise because too much is under way: once each turn
//! meets about one other, they form chains without end. So there it grows only while they meet fewer.
//! `journal/rounds.md` has the measurements.

use crate::types::Time;
use std::time::Duration;

/// Where a processor is the limit, a wider window only lengthens the stays. This ends that.
const MOST: f32 = 4.0;
/// How many others a turn may meet in wait queues, on average.
const MOST_MEETINGS: f32 = 0.75;
/// It is reviewed after so many usual stays, once so many requests have left the window.
const PERIOD: u32 = 2;
const FEWEST_STAYS: u32 = 64;

pub(super) struct WindowStretch {
    factor: f32,
    /// When it was last reviewed, and the hub's count of meetings then.
    reviewed: (Time, u64),
    /// Since then.
    stays: u32,
    stayed: Duration,
    travelled: Duration,
}

impl WindowStretch {
    pub fn new(now: Time) -> WindowStretch {
        WindowStretch {
            factor: 1.0,
            reviewed: (now, 0),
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

    /// `usual` is the stay that the plain window suits. `meetings` counts all those that can form chains.
    pub fn review(&mut self, now: Time, usual: Duration, meetings: u64) {
        let (then, before) = self.reviewed;
        if self.stays < FEWEST_STAYS || now - then < usual * PERIOD {
            return;
        }
        // An order comes about as quickly as the objects, unless the root is behind. More requests would not help that.
        let for_stays = (self.stayed.min(self.travelled * 2) / self.stays).div_duration_f32(usual);
        let for_meetings =
            self.factor * MOST_MEETINGS * self.stays as f32 / (meetings - before).max(1) as f32;
        // Only half way, since a wider window shows in both of those only later.
        let factor = f32::midpoint(self.factor, for_stays.min(for_meetings).clamp(1.0, MOST));
        *self = WindowStretch { factor, reviewed: (now, meetings), ..WindowStretch::new(now) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: Duration = Duration::from_millis(25);

    /// `meetings` are each turn's in the plain window, and grow with it.
    fn settled(stay: Duration, meetings: f32) -> f32 {
        let (mut stretch, mut met) = (WindowStretch::new(Time(0)), 0);
        for second in 1..30 {
            (0..1000).for_each(|_| stretch.note_stay(stay, stay / 2));
            met += (1000.0 * meetings * stretch.factor()) as u64;
            stretch.review(Time(second * 1_000_000), USUAL, met);
        }
        (stretch.factor() * 10.0).round() / 10.0
    }

    #[test]
    fn a_window_follows_the_stays_within_bounds() {
        assert_eq!([10, 25, 50, 500].map(|ms| settled(Duration::from_millis(ms), 0.0)), [1.0, 1.0, 2.0, 4.0]);
    }

    #[test]
    fn a_window_stops_short_of_chains() {
        assert_eq!([0.25, 0.5, 2.0].map(|meetings| settled(USUAL * 10, meetings)), [3.0, 1.5, 1.0]);
    }
}

//! How far a hub's window stretches, where requests take longer than usual to get their objects.
//!
//! A window of one size caps the rate as soon as waits rise, whatever the processors could carry. So it grows with the
//! time for which its places are kept. But only as far as the machines and the network explain that time: a wider
//! window makes requests meet each other more, and must not grow by the waits that it causes itself.
//! `journal/rounds.md` and `journal/tour.md` have the measurements.

use crate::types::Time;
use std::time::Duration;

/// Where a processor is the limit, a wider window only lengthens the stays. This ends that.
const MOST: f32 = 4.0;
/// It is reviewed after so many usual stays, once so many requests have left the window.
const PERIOD: u32 = 2;
const FEWEST_STAYS: u32 = 64;

pub(super) struct WindowStretch {
    factor: f32,
    reviewed: Time,
    /// Since then.
    stays: Mean,
    travels: Mean,
    orders: Mean,
}

#[derive(Clone, Copy, Default)]
struct Mean {
    count: u32,
    sum: Duration,
}

impl Mean {
    fn note(&mut self, time: Duration) {
        (self.count, self.sum) = (self.count + 1, self.sum + time);
    }

    fn get(self) -> Option<Duration> {
        self.sum.checked_div(self.count)
    }
}

impl WindowStretch {
    pub fn new(now: Time) -> WindowStretch {
        let none = Mean::default();
        WindowStretch { factor: 1.0, reviewed: now, stays: none, travels: none, orders: none }
    }

    pub fn factor(&self) -> f32 {
        self.factor
    }

    /// `travel` is the part of it that followed the admission.
    pub fn note_stay(&mut self, stay: Duration, travel: Duration) {
        self.stays.note(stay);
        self.travels.note(travel);
    }

    /// From the hub to a vertex that admitted the request at once, and back.
    pub fn note_order(&mut self, took: Duration) {
        self.orders.note(took);
    }

    /// `usual` is the stay that the plain window suits.
    pub fn review(&mut self, now: Time, usual: Duration) {
        if self.stays.count < FEWEST_STAYS || now - self.reviewed < usual * PERIOD {
            return;
        }
        // Objects take about as long as an order. If they take longer they have waited for other turns, and if the order
        // does, the root is behind. More requests would help with neither.
        let explained = self.travels.get().into_iter().chain(self.orders.get()).map(|half| half * 5 / 2);
        let for_stays = explained.chain(self.stays.get()).min().unwrap_or_default().div_duration_f32(usual);
        // Only half way, since a wider window shows in the stays only later.
        let factor = f32::midpoint(self.factor, for_stays.clamp(1.0, MOST));
        *self = WindowStretch { factor, ..WindowStretch::new(now) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: Duration = Duration::from_millis(25);

    fn settled(stay: Duration, order: Duration) -> f32 {
        let mut stretch = WindowStretch::new(Time(0));
        for second in 1..30 {
            (0..1000).for_each(|_| stretch.note_stay(stay, stay - order));
            stretch.note_order(order);
            stretch.review(Time(second * 1_000_000), USUAL);
        }
        (stretch.factor() * 10.0).round() / 10.0
    }

    #[test]
    fn a_window_follows_the_stays_within_bounds() {
        let stays = [10, 25, 50, 500].map(Duration::from_millis);
        assert_eq!(stays.map(|stay| settled(stay, stay / 2)), [1.0, 1.0, 2.0, 4.0]);
    }

    #[test]
    fn a_window_grows_neither_for_waits_behind_other_turns_nor_for_a_root_that_is_behind() {
        assert_eq!([10, 90].map(|order_ms| settled(USUAL * 4, Duration::from_millis(order_ms))), [1.0, 1.0]);
    }
}

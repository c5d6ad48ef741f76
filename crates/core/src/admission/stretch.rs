//! How far a hub's window stretches, where requests take longer than usual to get their objects.
//!
//! A window of one size caps the rate as soon as waits rise, whatever the processors could carry. So it grows with the
//! time for which its places are kept. Rounds cut chains short, however much is under way.
//!
//! But if even the quickest order is slow to come, a queue *stands* in the directory. That knows no deadlines, and more
//! requests would only lengthen it. So the window shrinks back, and the backlog waits at the hub.
//! `journal/rounds.md` and `journal/standing-queues.md` have the measurements.

use crate::types::Time;
use std::time::Duration;

/// Where a processor is the limit, a wider window only lengthens the stays. This ends that.
const MOST: f32 = 4.0;
/// It is reviewed after so many usual stays, once so many requests have left the window or had their orders.
const PERIOD: u32 = 2;
const FEWEST: u32 = 16;
/// What it has measured holds for so many usual stays.
const MEMORY: u32 = 16;

pub(super) struct WindowStretch {
    factor: f32,
    /// As of the last review: the mean stay, the wait of the quickest order, and the part of that which is a standing queue.
    stay: Duration,
    quickest_order: Duration,
    standing: Duration,
    reviewed: Time,
    since: Samples,
}

#[derive(Default)]
struct Samples {
    stays: u32,
    stayed: Duration,
    travelled: Duration,
    orders: u32,
    quickest_order: Option<Duration>,
}

impl WindowStretch {
    pub fn new(now: Time) -> WindowStretch {
        let [stay, quickest_order, standing] = Default::default();
        WindowStretch {
            factor: 1.0,
            stay,
            quickest_order,
            standing,
            reviewed: now,
            since: Samples::default(),
        }
    }

    pub fn factor(&self) -> f32 {
        self.factor
    }

    /// For how long every request waits in the directory, merely for those before it. Mostly zero.
    pub fn standing(&self) -> Duration {
        self.standing
    }

    /// By when most requests have their objects, if they are let in now.
    pub fn ready_by(&self, now: Time) -> Time {
        now + self.stay * 2
    }

    /// `travel` is the part of it that followed the admission.
    pub fn note_stay(&mut self, stay: Duration, travel: Duration) {
        self.since.stays += 1;
        self.since.stayed += stay;
        self.since.travelled += travel;
    }

    /// A request that met no backlog on its objects has waited so long for a vertex above to admit it.
    pub fn note_order(&mut self, wait: Duration) {
        self.since.orders += 1;
        self.since.quickest_order = Some(wait.min(self.since.quickest_order.unwrap_or(wait)));
    }

    /// `usual` is the stay that the plain window suits.
    pub fn review(&mut self, now: Time, usual: Duration) {
        if now - self.reviewed < usual * PERIOD {
            return;
        }
        if self.since.stays.max(self.since.orders) < FEWEST {
            if now - self.reviewed >= usual * MEMORY {
                [self.stay, self.quickest_order, self.standing] = Default::default();
            }
            return;
        }
        let Samples { stays, stayed, travelled, quickest_order, .. } = std::mem::take(&mut self.since);
        // One stall makes all orders of a period slow, so it takes two.
        let before = std::mem::replace(&mut self.quickest_order, quickest_order.unwrap_or_default());
        let stands = before.min(self.quickest_order) > usual;
        self.standing = if stands { self.quickest_order.min(usual * MEMORY) } else { Duration::ZERO };
        self.stay = (stayed / stays.max(1)).max(self.standing);
        // An order comes about as quickly as the objects, unless the root is behind. More requests would not help that.
        let for_stays = (stayed.min(travelled * 3) / stays.max(1)).div_duration_f32(usual);
        // Only half way, since a wider window shows in the stays only later.
        self.factor = f32::midpoint(self.factor, if stands { 1.0 } else { for_stays.clamp(1.0, MOST) });
        self.reviewed = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: Duration = Duration::from_millis(25);

    /// After a second with each of those waits for an order, in ms. Objects then travel for `travel`.
    fn after(orders: impl IntoIterator<Item = u64>, travel: Duration) -> WindowStretch {
        let mut stretch = WindowStretch::new(Time(0));
        for (second, order) in (1..).zip(orders.into_iter().map(Duration::from_millis)) {
            for _ in 0..1000 {
                stretch.note_stay(travel * 2, travel);
                stretch.note_order(order);
            }
            stretch.review(Time(second * 1_000_000), USUAL);
        }
        stretch
    }

    fn rounded(stretch: &WindowStretch) -> f32 {
        (stretch.factor() * 10.0).round() / 10.0
    }

    #[test]
    fn a_window_follows_the_stays_within_bounds() {
        let settled = |ms| rounded(&after([5; 29], Duration::from_millis(ms) / 2));
        assert_eq!([10, 25, 50, 500].map(settled), [1.0, 1.0, 2.0, 4.0]);
    }

    #[test]
    fn a_standing_queue_shrinks_the_window_and_stalls_do_not() {
        let stalls = after([5, 300].repeat(10), USUAL * 4);
        assert_eq!((rounded(&stalls), stalls.standing()), (4.0, Duration::ZERO));
        let mut queue = after([[5; 10], [300; 10]].concat(), USUAL * 4);
        assert_eq!((rounded(&queue), queue.standing().as_millis()), (1.0, 300));
        queue.review(Time(21_000_000), USUAL);
        assert_eq!((queue.standing(), queue.ready_by(Time(0))), (Duration::ZERO, Time(0)));
    }
}

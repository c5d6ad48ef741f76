//! Which objects are asked for often enough to be worth the scheduler's attention.
//!
//! Following a request to its end costs more than admitting it. Worse, when this vertex or the network is
//! slow, news of ends is late, every lukewarm object seems to have a line, and parking them all makes the vertex
//! slower still. How *often* an object is asked for does not depend on how slow anything is.

use crate::directory::Claim;
use crate::settings::Timing;
use crate::{ObjectId, Time};
use std::time::Duration;

/// Small enough to stay in the cache. Objects that share a slot wear each other's counts down.
const SLOTS: usize = 1 << 16;
/// With the shortest half-life, some twenty requests a second, or a burst of this many.
const FREQUENT: u8 = 8;
const SHORTEST_HALF_LIFE: Duration = Duration::from_millis(250);
/// The longer an object's journeys, the fewer requests it takes to congest it.
const HALF_LIFE_IN_ROUND_TRIPS: u32 = 15;

pub(super) struct Frequency {
    /// Empty until first needed: most vertices are never busy.
    slots: Vec<Slot>,
    half_life_us: u64,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    tag: u16,
    count: u8,
    /// In half-lives.
    counted_at: u8,
}

impl Frequency {
    pub fn new(timing: &Timing) -> Frequency {
        let half_life = SHORTEST_HALF_LIFE.max(timing.widest_rtt * HALF_LIFE_IN_ROUND_TRIPS);
        Frequency { slots: Vec::new(), half_life_us: half_life.as_micros() as u64 }
    }

    /// Counts a request, and returns whether any of its objects is frequent.
    pub fn count(&mut self, now: Time, claims: &[Claim]) -> bool {
        self.slots.resize(SLOTS, Slot::default());
        let now = (now.0 / self.half_life_us) as u8;
        claims.iter().fold(false, |any, claim| any | (self.count_one(now, claim.object) >= FREQUENT))
    }

    fn count_one(&mut self, now: u8, object: ObjectId) -> u8 {
        let (slot, tag) = (&mut self.slots[object.0 as usize % SLOTS], (object.0 >> 16) as u16);
        let count = slot.count.unbounded_shr(now.wrapping_sub(slot.counted_at).into());
        let own = slot.tag == tag || count == 0;
        let (tag, count) = if own { (tag, count.saturating_add(1)) } else { (slot.tag, count - 1) };
        *slot = Slot { tag, count, counted_at: now };
        if own { count } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::Mode;

    #[test]
    fn a_busy_berth_stands_out_from_the_main_job_and_lukewarm_objects_do_not() {
        let (mut frequency, mut rng) = (Frequency::new(&Timing::default()), fastrand::Rng::with_seed(1));
        let lukewarm: Vec<u64> = (0..50_000).map(|_| rng.u64(..)).collect();
        let mut is_frequent = |at, object| {
            frequency.count(Time(at), &[Claim { object: ObjectId(object), mode: Mode::Write, hot: false }])
        };
        let (mut berth, mut others) = (0, 0);
        for at in 0..2_000_000 {
            let object = if rng.f32() < 0.3 { lukewarm[rng.usize(..50_000)] } else { rng.u64(..) };
            others += u32::from(is_frequent(at, object));
            berth += u32::from(at % 10_000 == 0 && is_frequent(at, 7));
        }
        assert!(berth > 180, "100 requests a second were noticed {berth} times in 200");
        assert!(others < 1000, "{others} of the rest were");
    }
}

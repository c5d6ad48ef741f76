//! Which objects are written too often to be served by one move in each round.
//!
//! Each has a leaky bucket in a small cache. Only the rate of requests fills it.

use crate::types::client::Mode;
use crate::types::messages::Claim;
use crate::types::{ObjectId, Time, prefetch};
use std::time::Duration;

const SET_BITS: u32 = 12;
/// An object is hot while its bucket holds more than this many writes. With fewer, many that are only lukewarm are hot by chance.
const BURST: u64 = 12;
/// What a bucket holds at most. That bounds how long an object stays hot after its last write.
const CAPACITY: u64 = 32;
/// The low bits of a slot say when its bucket will be empty, in microseconds. The rest tell objects apart.
const TIME: u64 = (1 << 50) - 1;

pub(super) struct Heat {
    sets: Box<[[u64; 4]]>,
    /// One write leaks away in this time.
    gap_us: u64,
}

impl Heat {
    /// An object is hot if its writes come closer together than `gap`.
    pub fn new(gap: Duration) -> Heat {
        Heat { sets: vec![[0; 4]; 1 << SET_BITS].into(), gap_us: gap.as_micros() as u64 }
    }

    pub fn prefetch(&self, object: ObjectId) {
        prefetch::element(&self.sets, place(object).0);
    }

    /// Returns whether the claim's object is hot. Readers share copies, so they make none hot.
    pub fn note(&mut self, now: Time, claim: &Claim) -> bool {
        match claim.mode {
            Mode::Write => self.note_write(now, claim.object),
            Mode::Read => self.is_hot(now, claim.object),
        }
    }

    fn note_write(&mut self, now: Time, object: ObjectId) -> bool {
        let ((set, tag), now) = (place(object), now.0 & TIME);
        let coldest_unless_its_own =
            |slot: &&mut u64| if **slot & !TIME == tag { 0 } else { 1 + (**slot & TIME) };
        let slot = self.sets[set].iter_mut().min_by_key(coldest_unless_its_own).expect("a set has slots");
        let level = if *slot & !TIME == tag { (*slot & TIME).saturating_sub(now) } else { 0 };
        let level = (level + self.gap_us).min(CAPACITY * self.gap_us);
        *slot = tag | (now + level) & TIME;
        level > BURST * self.gap_us
    }

    fn is_hot(&self, now: Time, object: ObjectId) -> bool {
        let (set, tag) = place(object);
        let hot_from = (now.0 & TIME) + BURST * self.gap_us;
        self.sets[set].iter().any(|slot| slot & !TIME == tag && slot & TIME > hot_from)
    }
}

fn place(object: ObjectId) -> (usize, u64) {
    let hash = object.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((hash >> (64 - SET_BITS)) as usize, hash << SET_BITS & !TIME)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_berth_stands_out_from_the_main_job_and_lukewarm_objects_do_not() {
        let (mut heat, mut rng) = (Heat::new(Duration::from_millis(10)), fastrand::Rng::with_seed(1));
        let (mut berth, mut others) = (0, 0);
        for claim in 0..750_000 {
            let now = Time(claim * 4 / 3);
            let object = if rng.f32() < 0.4 { rng.u64(1..50_000) } else { rng.u64(..) };
            others += u32::from(heat.note_write(now, ObjectId(object)));
            berth += u32::from(claim % 2500 == 0 && heat.note_write(now, ObjectId(0)));
        }
        assert!(berth > 280, "300 requests a second were noticed {berth} times");
        assert!(others < 75, "{others} of the rest were");
        assert!(heat.is_hot(Time(1_000_000), ObjectId(0)) && !heat.is_hot(Time(1_300_000), ObjectId(0)));
    }
}

//! Which objects keep coming up.
//!
//! Counting a request costs its vertex several table entries and a message, and the root is the busiest node.
//! Most requests want only objects that nobody else does, and this small cache lets them pass uncounted.

use crate::types::ObjectId;

/// Each claim overwrites one, so an object is remembered for about this many claims.
const SLOT_BITS: u32 = 14;
/// The low bits of a slot count sightings. The rest tell objects apart.
const COUNT: u16 = 0b11;

pub(super) struct Repeats(Box<[u16]>);

impl Default for Repeats {
    fn default() -> Repeats {
        Repeats(vec![0; 1 << SLOT_BITS].into())
    }
}

impl Repeats {
    /// Returns whether this is at least the object's third sighting in quick succession.
    pub fn note(&mut self, object: ObjectId) -> bool {
        let hash = object.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let (slot, tag) = (&mut self.0[(hash >> (64 - SLOT_BITS)) as usize], (hash >> 32) as u16 & !COUNT);
        let before = if *slot & !COUNT == tag { *slot & COUNT } else { 0 };
        *slot = tag | COUNT.min(before + 1);
        before >= 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_berth_stands_out_from_the_main_job_and_lukewarm_objects_do_not() {
        let (mut repeats, mut rng) = (Repeats::default(), fastrand::Rng::with_seed(1));
        let (mut berth, mut others) = (0, 0);
        for claim in 0..750_000 {
            let object = if rng.f32() < 0.4 { rng.u64(1..50_000) } else { rng.u64(..) };
            others += u32::from(repeats.note(ObjectId(object)));
            berth += u32::from(claim % 2500 == 0 && repeats.note(ObjectId(0)));
        }
        assert!(berth > 200, "300 requests a second were noticed {berth} times");
        assert!(others < 7500, "{others} of the rest were");
    }
}

//! Orders a batch so that long bodies run side by side.
//!
//! Each turn waits for all before it with which it shares an object. In an order that takes no account of that, turns on
//! several objects form one long chain, while most objects lie idle. So each goes into the first *layer* in which it
//! conflicts with nobody: a greedy colouring of the conflict graph.

use super::parked::Parked;
use crate::table::Map;
use crate::types::ObjectId;
use crate::types::client::Mode;
use crate::types::messages::Claim;

#[derive(Default)]
struct Layers(Map<ObjectId, Taken>);

/// A bit for each layer.
#[derive(Clone, Copy, Default)]
struct Taken {
    written: u64,
    used: u64,
}

impl Layers {
    /// Returns the layer of a turn on these. All that fit in none share the last.
    pub fn place(&mut self, claims: &[Claim]) -> u32 {
        let barred = claims.iter().filter_map(|claim| {
            let taken = self.0.get(&claim.object)?;
            Some(if claim.mode == Mode::Write { taken.used } else { taken.written })
        });
        let layer = barred.fold(0, |all, barred| all | barred).trailing_ones();
        let bit = 1u64.unbounded_shl(layer);
        for claim in claims {
            let taken = self.0.entry(claim.object).or_default();
            taken.used |= bit;
            taken.written |= if claim.mode == Mode::Write { bit } else { 0 };
        }
        layer
    }
}

/// Short bodies stay in front, in their order: for them the objects' moves matter more.
pub(super) fn put_in_layers(batch: &mut Vec<Parked>, is_long: impl Fn(&Parked) -> bool) {
    if !batch.iter().any(&is_long) {
        return;
    }
    let mut layers = Layers::default();
    let mut layer = |parked: &Parked| if is_long(parked) { layers.place(&parked.request.claims) } else { 0 };
    let mut layered = Vec::from_iter(batch.drain(..).map(|parked| (layer(&parked), parked)));
    layered.sort_by_key(|&(layer, _)| layer);
    batch.extend(layered.into_iter().map(|(_, parked)| parked));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_takes_two_layers_and_readers_share_one() {
        let mut layers = Layers::default();
        let mut place = |objects: [u64; 2], mode| {
            layers.place(&objects.map(|id| Claim { object: ObjectId(id), mode, hot: false }))
        };
        assert_eq!([[1, 2], [2, 3], [3, 4], [4, 5]].map(|objects| place(objects, Mode::Write)), [0, 1, 0, 1]);
        assert_eq!([[2, 6], [2, 7]].map(|objects| place(objects, Mode::Read)), [2, 2]);
        assert_eq!((0..100).map(|_| place([8, 9], Mode::Write)).last(), Some(64));
    }
}

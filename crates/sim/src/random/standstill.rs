//! A sound majority commits. That it refuses nothing is not enough, since a recovery can renew a lease for ever.

use super::chaos::Chaos;
use super::plan;
use crate::world::{Body, World};
use harbor_core::inspect::Counters;
use harbor_core::settings::Timing;
use harbor_core::{Rare, Time};
use std::time::Duration;

/// A record's bytes may cross one link as objects, as writes for a home, and as fragments, which count double.
const MOST_CROSSINGS: usize = 4;

pub(super) struct Standstill {
    limit: Duration,
    widest_rtt: Duration,
    /// How many transactions had ended, on the nodes that run, and since when.
    ended: (u64, Time),
}

impl Standstill {
    pub fn new(timing: &Timing) -> Standstill {
        Standstill {
            limit: plan::ample_wait(timing.suspect_after),
            widest_rtt: timing.widest_rtt,
            ended: (0, Time(0)),
        }
    }

    /// Call it often.
    pub fn look(&mut self, world: &mut World<impl Body>, chaos: &Chaos) {
        let (now, nodes) = (world.now(), world.nodes());
        let nodes = || nodes.iter().filter_map(|&id| Some((id, world.node(id)?)));
        // A run that has used up its time is an end too, though its error cannot be given for want of its session.
        let late = |counters: &Counters| counters.rare.get(Rare::LateRunOutlivesItsSession.text()).copied();
        let ends = |counters: &Counters| counters.committed + counters.failed + late(counters).unwrap_or(0);
        let ended = nodes().map(|(_, node)| ends(node.counters())).sum();
        let waits = |(id, node): &(_, &harbor_core::Node)| {
            // A rival scheduler may put a transaction to sleep for a minute. And here no stuck thread is replaced.
            chaos.stayed_with_majority(*id, self.ended.1..now)
                && node.status().open_txns > node.client().backing_off()
                && !world.is_out_of_threads(*id)
        };
        let waiter = nodes().find(waits).map(|(id, _)| id);
        match waiter.filter(|_| ended == self.ended.0) {
            Some(id) => assert!(
                now - self.ended.1 <= self.limit + self.time_in_transit(world),
                "the majority stands still, and node {id} waits\n{}",
                world.describe()
            ),
            None => {
                self.ended = (ended, now);
                world.forget_carried_bytes();
            }
        }
    }

    /// A link carries a window in a round trip, and all commits wait behind a record of many windows. Such time must
    /// be accounted for twice over: one link has carried that much meanwhile, and one record can explain it.
    fn time_in_transit(&self, world: &World<impl Body>) -> Duration {
        let windows = world.windows_in_a_record();
        self.widest_rtt * world.windows_carried().min(MOST_CROSSINGS * windows) as u32
    }
}

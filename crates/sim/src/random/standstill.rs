//! A sound majority commits. That it refuses nothing is not enough, since a recovery can renew a lease for ever.

use super::chaos::Chaos;
use crate::world::{Body, World};
use harbor_core::Time;
use std::time::Duration;

pub(super) struct Standstill {
    limit: Duration,
    /// How many transactions had ended, on the nodes that run, and since when.
    ended: (u64, Time),
}

impl Standstill {
    pub fn new(limit: Duration) -> Standstill {
        Standstill { limit, ended: (0, Time(0)) }
    }

    /// Call it often.
    pub fn look(&mut self, world: &World<impl Body>, chaos: &Chaos) {
        let (now, nodes) = (world.now(), world.nodes());
        let nodes = || nodes.iter().filter_map(|&id| Some((id, world.node(id)?)));
        let ended = nodes().map(|(_, node)| node.counters().committed + node.counters().failed).sum();
        let waits = |(id, node): &(_, &harbor_core::Node)| {
            // A rival scheduler may put a transaction to sleep for a minute. And here no stuck thread is replaced.
            chaos.stayed_with_majority(*id, self.ended.1..now)
                && node.status().open_txns > node.backing_off()
                && !world.is_out_of_threads(*id)
        };
        match nodes().find(waits).filter(|_| ended == self.ended.0) {
            Some((id, _)) => assert!(
                now - self.ended.1 <= self.limit,
                "the majority stands still, and node {id} waits\n{}",
                world.describe()
            ),
            None => self.ended = (ended, now),
        }
    }
}

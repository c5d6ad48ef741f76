//! A node that can reach nobody must give up on its transactions, so that their callers can go elsewhere.

use crate::world::{Body, Ticket, World};
use harbor_core::settings::Timing;
use harbor_core::{NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

pub(super) struct Isolated {
    limit: Duration,
    /// For each node that is awake and alone: since when these transactions of its have been open, at the least.
    open: BTreeMap<NodeId, (Time, Vec<Ticket>)>,
}

impl Isolated {
    /// A node whose transactions all sleep begins to count only once it misses the leader.
    pub fn new(timing: &Timing) -> Isolated {
        let limit = timing.give_up_after + 4 * timing.suspect_after + 2 * timing.turn_deadline;
        Isolated { limit, open: BTreeMap::new() }
    }

    /// Call it often.
    pub fn look(&mut self, world: &World<impl Body>) {
        let (now, nodes) = (world.now(), world.nodes());
        for &id in &nodes {
            let is_alone = nodes.iter().all(|&other| other == id || world.are_parted(id, other));
            let needs_others =
                || world.node(id).and_then(|node| node.view()).is_some_and(|view| view.members.len() > 1);
            if !(is_alone && world.is_awake(id) && needs_others()) {
                self.open.remove(&id);
                continue;
            }
            let (open, (since, old)) = (world.open_txns(id), self.open.entry(id).or_default());
            old.retain(|ticket| open.contains(ticket));
            if old.is_empty() {
                (*since, *old) = (now, open);
            }
            assert!(now - *since <= self.limit, "node {id} is cut off, and does not give up on {old:?}");
        }
    }
}

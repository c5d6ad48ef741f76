//! Who a partial partition really cuts off. Harbor does not route around a dead link, so a node that long
//! reaches no leader, or not its hub, may give up. One that reaches both may not.

use crate::world::{Body, World};
use harbor_core::{NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub(super) struct Stranded {
    cuts: Vec<Cut>,
    /// For how long each node has lacked its hub or the leader, since no such partition was in force.
    lacking: BTreeMap<NodeId, Duration>,
    last_look: Time,
}

struct Cut {
    near: Vec<NodeId>,
    far: Vec<NodeId>,
    until: Time,
}

impl Stranded {
    pub fn note_cut(&mut self, now: Time, near: &[NodeId], far: &[NodeId], lasts: Duration) {
        self.last_look = now;
        self.cuts.push(Cut { near: near.to_vec(), far: far.to_vec(), until: now + lasts });
    }

    /// The nodes on a far side that have lacked their hub or the leader for longer than `patience`.
    pub fn look(&mut self, world: &World<impl Body>, patience: Duration) -> Vec<NodeId> {
        self.cuts.retain(|cut| cut.until > world.now());
        if self.cuts.is_empty() {
            self.lacking.clear();
            return Vec::new();
        }
        let (elapsed, leader) = (world.now() - self.last_look, world.leader());
        self.last_look = world.now();
        let hub_of = |id| world.view().and_then(|view| Some(view.cells[view.cell_of(id)?].hub));
        let lacks = |id| {
            let mut cuts = self.cuts.iter().filter(|cut| cut.far.contains(&id));
            cuts.any(|cut| [leader, hub_of(id)].iter().flatten().any(|needed| cut.near.contains(needed)))
        };
        for id in world.nodes().into_iter().filter(|&id| lacks(id)) {
            *self.lacking.entry(id).or_default() += elapsed;
        }
        self.lacking.iter().filter(|&(_, &lacked)| lacked > patience).map(|(&id, _)| id).collect()
    }
}

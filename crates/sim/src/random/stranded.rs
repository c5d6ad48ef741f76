//! Who a partial partition really cuts off. No member has a second way to hub or leader, so a node that reaches no
//! leader, or not its hub, for about `give_up_after` on end may give up, until it is back. No other may.

use crate::world::{Body, World};
use harbor_core::{NodeId, Time};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

pub(super) struct Stranded {
    /// "About": a node that waits tests the cluster once in each eighth of its patience, and counts from there.
    patience: Duration,
    /// How long a node that is no longer cut off may take to find that out.
    time_to_return: Duration,
    cuts: Vec<Cut>,
    /// Since when each node has lacked its hub or the leader, without a break.
    lacking: BTreeMap<NodeId, Time>,
    excused: BTreeMap<NodeId, RangeInclusive<Time>>,
}

struct Cut {
    near: Vec<NodeId>,
    far: Vec<NodeId>,
    until: Time,
}

impl Stranded {
    pub fn new(give_up_after: Duration) -> Stranded {
        Stranded {
            patience: give_up_after * 7 / 8,
            time_to_return: give_up_after / 4,
            cuts: Vec::new(),
            lacking: BTreeMap::new(),
            excused: BTreeMap::new(),
        }
    }

    pub fn note_cut(&mut self, now: Time, near: &[NodeId], far: &[NodeId], lasts: Duration) {
        self.cuts.push(Cut { near: near.to_vec(), far: far.to_vec(), until: now + lasts });
    }

    pub fn excuses(&self, id: NodeId, failed_at: Time) -> bool {
        self.excused.get(&id).is_some_and(|span| span.contains(&failed_at))
    }

    /// Call it often.
    pub fn look(&mut self, world: &World<impl Body>) {
        let now = world.now();
        self.cuts.retain(|cut| cut.until > now);
        if self.cuts.is_empty() {
            return self.lacking.clear();
        }
        let leader = world.leader();
        for id in world.nodes() {
            let hub = world.view().and_then(|view| Some(view.cells[view.cell_of(id)?].hub));
            let parts_from = |needed: Option<NodeId>| {
                let mut cuts = self.cuts.iter().filter(|cut| cut.far.contains(&id));
                cuts.any(|cut| needed.is_some_and(|needed| cut.near.contains(&needed)))
            };
            if !parts_from(leader) && !parts_from(hub) {
                self.lacking.remove(&id);
                continue;
            }
            let from = *self.lacking.entry(id).or_insert(now) + self.patience;
            if now >= from {
                self.excused.insert(id, from..=now + self.time_to_return);
            }
        }
    }
}

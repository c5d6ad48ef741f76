//! A node that is cut off from the majority must give up on its transactions, so that their callers can go elsewhere.

use crate::world::{Body, Ticket, World};
use harbor_core::settings::Timing;
use harbor_core::views::View;
use harbor_core::{Node, NodeId, Time, ViewId};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub(super) struct Isolated {
    limit: Duration,
    /// For each node that is awake and cut off: since when these transactions of its have been open, at the least.
    open: BTreeMap<NodeId, (Time, Vec<Ticket>, News)>,
}

/// How many transactions a node has committed, and the last of its views in which it could hear its hub.
type News = (u64, ViewId);

impl Isolated {
    /// A node whose transactions all sleep begins to count only once it misses the leader.
    pub fn new(timing: &Timing) -> Isolated {
        let limit = timing.give_up_after + 4 * timing.suspect_after + 2 * timing.turn_deadline;
        Isolated { limit, open: BTreeMap::new() }
    }

    /// Call it often.
    pub fn look(&mut self, world: &World<impl Body>) {
        if !world.has_partitions() {
            return self.open.clear();
        }
        let (now, sides) = (world.now(), sides(world));
        let placed =
            || sides.iter().enumerate().flat_map(|(side, ids)| ids.iter().map(move |&id| (side, id)));
        let mut side_of = vec![0; placed().count()];
        placed().for_each(|(side, id)| side_of[usize::from(id.0)] = side);
        // Hundreds of nodes may share one view, whose members are then counted once for each side.
        let mut minorities = BTreeMap::new();
        for (side, id) in placed() {
            let is_near = |other: NodeId| side_of.get(usize::from(other.0)) == Some(&side);
            let is_in_minority = world.node(id).and_then(Node::view).is_some_and(|view| {
                *minorities.entry((side, Arc::as_ptr(view))).or_insert_with(|| {
                    2 * view.members.iter().filter(|member| is_near(member.id)).count() <= view.members.len()
                })
            });
            if !(is_in_minority && world.is_awake(id)) {
                self.open.remove(&id);
                continue;
            }
            let (open, (since, old, known)) = (world.open_txns(id), self.open.entry(id).or_default());
            old.retain(|ticket| open.contains(ticket));
            // A link that comes back within the minority may bring news of a commit or a view from before the cut. That renews the lease.
            let node = world.node(id).expect("it is awake");
            let hears_hub = |view: &&View| view.cell_of(id).is_some_and(|cell| is_near(view.cells[cell].hub));
            let view = node.view().map(|view| &**view).filter(hears_hub);
            let news = (node.counters().committed, view.map_or(known.1, |view| view.id));
            if old.is_empty() || news != *known {
                (*since, *old, *known) = (now, open, news);
            }
            assert!(now - *since <= self.limit, "node {id} is cut off, and does not give up on {old:?}");
        }
    }
}

/// The groups of nodes between which no packet can pass, by any way.
pub(super) fn sides(world: &World<impl Body>) -> Vec<Vec<NodeId>> {
    let (mut sides, mut rest) = (Vec::new(), world.nodes());
    while let Some(first) = rest.pop() {
        let (mut side, mut seen) = (vec![first], 0);
        while let Some(&id) = side.get(seen) {
            side.extend(rest.extract_if(.., |&mut other| !world.are_parted(id, other)));
            seen += 1;
        }
        sides.push(side);
    }
    sides
}

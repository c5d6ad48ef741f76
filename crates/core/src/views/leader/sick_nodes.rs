//! Which nodes to blame for links that pass calls on the control lane, and nothing on the data lane.
//!
//! Such a node is *sick*. It keeps its vote, but gets no role, and no view is planned to need it.

use crate::types::NodeId;
use crate::types::messages::Reach;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// Takes out the node with the most stuck links, until the rest have none. Of equals, that of most `worth` stays.
///
/// A link is stuck only if both ends say so: a node that was merely busy is missed, but misses nobody.
pub(super) fn find<W: Ord>(
    reaches: &BTreeMap<NodeId, Reach>,
    worth: impl Fn(NodeId) -> W,
) -> BTreeSet<NodeId> {
    let agrees = |a: NodeId, b: &NodeId| reaches.get(b).is_some_and(|reach| reach.stuck.contains(&a));
    let ends = |a: NodeId| BTreeSet::from_iter(reaches[&a].stuck.iter().copied().filter(|b| agrees(a, b)));
    let mut links = BTreeMap::from_iter(reaches.keys().map(|&node| (node, ends(node))));
    let take_worst = || {
        links.retain(|_, ends| !ends.is_empty());
        let (&worst, _) = links.iter().max_by_key(|&(&node, ends)| (ends.len(), Reverse(worth(node))))?;
        links.remove(&worst);
        links.values_mut().for_each(|ends| _ = ends.remove(&worst));
        Some(worst)
    };
    std::iter::from_fn(take_worst).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of five nodes, if the first finds its link to the second stuck wherever `is_stuck` says so. Node 4 is worth most.
    fn sick(is_stuck: impl Fn(u16, u16) -> bool) -> Vec<u16> {
        let stuck = |a| (0..5).filter(|&b| a != b && is_stuck(a, b)).map(NodeId).collect();
        let reaches = (0..5).map(|a| (NodeId(a), Reach { stuck: stuck(a), ..Reach::default() })).collect();
        find(&reaches, |node| node).iter().map(|node| node.0).collect()
    }

    #[test]
    fn a_node_that_answers_late_is_not_sick() {
        assert!(sick(|_, b| b == 3).is_empty());
    }

    #[test]
    fn those_whose_only_stuck_links_lead_to_sick_nodes_are_sound() {
        assert_eq!(sick(|a, b| a.max(b) >= 3), [3, 4]);
    }

    #[test]
    fn one_node_is_left_though_every_link_is_stuck() {
        assert_eq!(sick(|_, _| true), [0, 1, 2, 3]);
    }
}

//! Whom to give an order, and how often.

use super::coordinator::can_coordinate;
use crate::monitor::{ClusterPoll, ClusterStatus, NodeRole, State};
use harbor::NodeId;
use std::time::Duration;

/// A command may be lost on its way to the leader.
pub(super) const REPEAT_EVERY: Duration = Duration::from_secs(3);

/// The member that is most likely to act on a command.
pub(super) fn listener(poll: &ClusterPoll, status: &ClusterStatus) -> Option<NodeId> {
    let answering = status.nodes.iter().filter(|node| node.member && poll.reports.contains_key(&node.id));
    let best = answering.max_by_key(|node| {
        let is_leader = node.roles.contains(&NodeRole::Leader);
        (is_leader, node.serving, can_coordinate(poll, node.id), node.state != State::Down)
    });
    best.map(|node| node.id)
}

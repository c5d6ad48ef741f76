//! What the leader says in a heartbeat.

use crate::types::NodeId;
use crate::types::messages::{ControlMessage, Heartbeat, SuccessionRank, Unsound};
use crate::views::consensus::Group;
use crate::views::context::ControlContext;
use std::sync::Arc;

pub(super) fn send_heartbeat(
    cx: &mut ControlContext,
    group: &Group,
    node: NodeId,
    rank: SuccessionRank,
    unsound: Option<Arc<Unsound>>,
) {
    let state = group.state();
    let to = state.voter_config.voter_id_of(node);
    let heartbeat = Heartbeat {
        leader: state.address(cx.node.me).cloned().unwrap_or_else(|| cx.me()),
        from: group.voter_id(),
        to,
        generation: state.generations.newest(node),
        lineage: state.lineage.clone(),
        at: group.at(),
        commit: to.map_or(0, |voter_id| group.commit_for(voter_id)),
        rank,
        sent_us: cx.now.0,
        outside_us: cx.node.now.0,
        unsound,
    };
    cx.send(node, ControlMessage::Heartbeat(heartbeat));
}

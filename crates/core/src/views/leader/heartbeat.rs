//! What the leader says in a heartbeat.

use super::detector::Peer;
use crate::types::NodeId;
use crate::types::messages::{ControlMessage, Heartbeat, Unsound};
use crate::views::consensus::Group;
use crate::views::context::ControlContext;
use std::collections::BTreeMap;
use std::sync::Arc;

pub(super) fn send_heartbeat(
    cx: &mut ControlContext,
    group: &Group,
    node: NodeId,
    peer: &mut Peer,
    unsound: Option<Arc<Unsound>>,
) {
    if node == cx.node.me {
        return;
    }
    peer.asked.get_or_insert(cx.now);
    peer.link_asked.get_or_insert(cx.now);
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
        rank: peer.rank,
        sent_us: cx.now.0,
        outside_us: cx.node.now.0,
        unsound,
    };
    cx.send(node, ControlMessage::Heartbeat(heartbeat));
}

/// `None` while a new leader has yet to hear from most, and so knows nothing worth telling.
pub(super) fn unsound(peers: &BTreeMap<NodeId, Peer>) -> Option<Arc<Unsound>> {
    let those = |is: fn(&Peer) -> bool| peers.iter().filter(move |(_, peer)| is(peer)).map(|(&node, _)| node);
    (2 * those(|peer| peer.identity.is_none() && !peer.is_down()).count() < peers.len()).then(|| {
        let is_down = |peer: &Peer| peer.is_down() || peer.has_hung_disk();
        let is_behind = |peer: &Peer| !(peer.is_down() || peer.is_up() && peer.is_caught_up());
        Arc::new(Unsound { down: those(is_down).collect(), behind: those(is_behind).collect() })
    })
}

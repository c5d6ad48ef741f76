//! What this node's cluster file says of members that the most advanced log lacks.
//!
//! No promise rests on it. It catches an operator who has grown the cluster past its bound and kept old disks after all.
//! `journal/founding.md` has the argument.

use super::context::ControlContext;
use crate::types::NodeId;
use crate::types::messages::ClusterState;
use std::collections::BTreeSet;

/// The members and the joiners of the file whose place `state` does not show.
pub(super) fn unplaced(cx: &ControlContext, state: &ClusterState) -> [BTreeSet<NodeId>; 2] {
    [&cx.node.settings.members, &cx.node.settings.joiners].map(|listed| {
        let ids = listed.iter().map(|member| member.id);
        ids.filter(|&node| !state.is_member(node) && !state.has_seen_off(node)).collect()
    })
}

/// The checksum of this node's cluster file. That was read at its start, so a log that has `admitted` it since is newer.
pub(super) fn own_checksum(cx: &ControlContext, state: &ClusterState, admitted: bool) -> u32 {
    let listed = cx.node.settings.members.iter().chain(&cx.node.settings.joiners).map(|member| member.id);
    let listed = listed.chain([cx.node.me]);
    if admitted {
        let logged = state.members().iter().map(|member| member.id);
        checksum(listed.filter(|&node| !state.has_seen_off(node)).chain(logged))
    } else {
        checksum(listed)
    }
}

/// Of a set of ids.
pub(super) fn checksum(nodes: impl Iterator<Item = NodeId>) -> u32 {
    crc32fast::hash(&Vec::from_iter(
        BTreeSet::from_iter(nodes).into_iter().flat_map(|node| node.0.to_le_bytes()),
    ))
}

//! What the cluster files say of members that the most advanced log lacks.
//!
//! No promise rests on it. It catches an operator who has grown the cluster past its bound and kept old disks after all.
//! `journal/founding.md` has the argument.

use super::context::ControlContext;
use crate::types::NodeId;
use crate::types::messages::{ClusterState, Presence, RaftLog};
use std::collections::BTreeSet;

/// The members and the joiners of this node's file, or of one of the `others`, whose place `state` does not show.
pub(super) fn unplaced<'a>(
    cx: &ControlContext,
    state: &ClusterState,
    others: impl Iterator<Item = &'a Presence>,
) -> [BTreeSet<NodeId>; 2] {
    // Most files are alike.
    let mut files = Vec::from_iter(others.map(|presence| &presence.listed));
    files.dedup();
    let own = listed(cx);
    [0, 1].map(|kind| {
        let ids = files.iter().flat_map(|file| &file[kind]).chain(&own[kind]);
        ids.copied().filter(|&node| !is_placed(state, node)).collect()
    })
}

/// What this node's file can tell a coordinator, whose log is no older than this one.
pub(super) fn news(cx: &ControlContext, log: &RaftLog) -> [Vec<NodeId>; 2] {
    listed(cx).map(|mut ids| {
        // The log of an empty disk is made from the file.
        ids.retain(|&node| log.group_number == 0 || !is_placed(&log.state, node));
        ids
    })
}

fn listed(cx: &ControlContext) -> [Vec<NodeId>; 2] {
    [&cx.node.settings.members, &cx.node.settings.joiners]
        .map(|list| list.iter().map(|member| member.id).collect())
}

fn is_placed(state: &ClusterState, node: NodeId) -> bool {
    state.is_member(node) || state.has_seen_off(node)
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

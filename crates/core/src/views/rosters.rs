//! What cluster files say of members that the most advanced log lacks.
//!
//! A cluster may have grown so much that its first members are a minority, and all their disks may be from before it
//! grew. Then only a cluster file can tell. So a cold start heeds the file of every member, not only its coordinator's.
//! `journal/founding.md` has the argument.

use super::context::ControlContext;
use crate::types::NodeId;
use crate::types::membership::Member;
use crate::types::messages::{ClusterState, Presence, RaftLog, Roster};
use crate::types::quorum::may_hide_growth;
use std::collections::{BTreeMap, BTreeSet};

/// Those that the bootstrap coordinator has asked for.
#[derive(Default)]
pub(super) struct Rosters(BTreeMap<NodeId, Roster>);

impl Rosters {
    pub fn insert(&mut self, node: NodeId, roster: Roster) {
        self.0.insert(node, roster);
    }

    /// Forgets those of nodes that are gone, or have restarted and so may have another file.
    pub fn retain<'a>(&mut self, presence_of: impl Fn(NodeId) -> Option<&'a Presence>) {
        self.0.retain(|&node, roster| presence_of(node).is_some_and(|p| p.incarnation == roster.incarnation));
    }

    pub fn has(&self, presence: &Presence) -> bool {
        self.0.get(&presence.member.id).is_some_and(|roster| roster.incarnation == presence.incarnation)
    }

    pub fn address(&self, node: NodeId) -> Option<&Member> {
        let mut listed = self.0.values().flat_map(|roster| roster.members.iter().chain(&roster.joiners));
        listed.find(|member| member.id == node)
    }

    /// The nodes that may be members by now, whatever `state` says. Joiners are left out if they are too few for that,
    /// but only if every member's disk is here. One that is not may have been replaced, and so count against no minority.
    pub fn hinted<'a>(
        &self,
        cx: &ControlContext,
        state: &ClusterState,
        presence_of: impl Fn(NodeId) -> Option<&'a Presence>,
    ) -> BTreeSet<NodeId> {
        let unplaced = |node: &NodeId| !state.is_member(*node) && !state.has_seen_off(*node);
        let settings = &cx.node.settings;
        let members = self.0.values().flat_map(|roster| &roster.members).chain(&settings.members);
        let members: BTreeSet<NodeId> = members.map(|member| member.id).filter(unplaced).collect();
        let joiners = self.0.values().flat_map(|roster| &roster.joiners).chain(&settings.joiners);
        let joiners = joiners.chain(&state.joining).map(|joiner| joiner.id).filter(unplaced);
        let all: BTreeSet<NodeId> = joiners.chain(members.iter().copied()).collect();
        let is_gone = |member: &Member| presence_of(member.id).is_none_or(|presence| presence.blank);
        let lacks_a_disk = state.lineage.cluster_id.is_some() && state.members().iter().any(is_gone);
        if lacks_a_disk || may_hide_growth(state.members().len(), all.len()) { all } else { members }
    }
}

impl Roster {
    pub(super) fn own(cx: &ControlContext, log: &RaftLog) -> Roster {
        let is_placed =
            |node| log.group_number > 0 && log.state.is_member(node) || log.state.has_seen_off(node);
        let unplaced =
            |list: &[Member]| list.iter().filter(|member| !is_placed(member.id)).cloned().collect();
        let (members, joiners) = (unplaced(&cx.node.settings.members), unplaced(&cx.node.settings.joiners));
        Roster { incarnation: cx.node.incarnation, members, joiners }
    }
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

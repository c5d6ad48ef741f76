//! Which members a view can have, of those that operators have asked for.

use super::detector::{FailureDetector, Peer, Standing};
use crate::types::NodeId;
use crate::types::membership::Member;
use crate::types::messages::ClusterState;
use std::collections::BTreeSet;

pub(super) fn needs_a_hung_disk(members: &[Member], detector: &FailureDetector) -> bool {
    let has_lost_disk = |member: &Member| detector.peers.get(&member.id).is_some_and(Peer::has_lost_disk);
    members.iter().any(has_lost_disk) && detector.majority_is_unready(members)
}

pub(super) fn is_admitted(detector: &FailureDetector, node: NodeId) -> bool {
    detector.peers.get(&node).is_some_and(|peer| peer.standing == Standing::Admitted && !peer.is_down())
}

/// The membership that operators have asked for, as far as it can work now: a majority of it must be up and not
/// `sick`, and the leader must stay in it. It changes only once the last change is complete.
pub(super) fn wanted_members(
    me: NodeId,
    state: &ClusterState,
    detector: &FailureDetector,
    sick: &BTreeSet<NodeId>,
) -> Vec<Member> {
    let mut next = state.members().to_vec();
    next.extend(
        state.joining.iter().filter(|m| !state.is_member(m.id) && is_admitted(detector, m.id)).cloned(),
    );
    if !state.leaving.contains(&me) {
        next.retain(|member| !state.leaving.contains(&member.id));
    }
    // A node that is replaced does not leave before its joiner, just because a witness is a moment late.
    let is_late =
        |member: &Member| state.growth.unaware.contains(&member.id) && is_admitted(detector, member.id);
    if !state.may_become(&next) && !next.iter().any(is_late) {
        next.retain(|member| state.is_member(member.id));
    }
    next.sort_by_key(|member| member.id);
    // The root would have to log everything afresh for those, and commits would pause meanwhile.
    let catches_up = |node| {
        state.is_live() && state.is_member(node) && detector.peers.get(&node).is_some_and(Peer::is_behind)
    };
    let works = |node| is_admitted(detector, node) && !sick.contains(&node) && !catches_up(node);
    let up = next.iter().filter(|member| works(member.id)).count();
    if 2 * up > next.len() && state.voters_are_the_members() && state.may_become(&next) {
        next
    } else {
        state.members().to_vec()
    }
}

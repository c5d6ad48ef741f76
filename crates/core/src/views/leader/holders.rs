//! What the failure detector knows of the newest view's role holders, each with the process that was given the role.

use super::detector::{FailureDetector, Peer};
use crate::types::Incarnation;
use crate::types::messages::ClusterState;

pub(super) fn holders<'a>(
    state: &'a ClusterState,
    detector: &'a FailureDetector,
) -> impl Iterator<Item = (Incarnation, &'a Peer)> {
    let holders = state.placement().into_iter().flat_map(|placement| &placement.holders);
    holders.filter_map(|(node, &incarnation)| Some((incarnation, detector.peers.get(node)?)))
}

/// The role holders without whom the view cannot go on.
pub(super) fn needed<'a>(
    state: &'a ClusterState,
    detector: &'a FailureDetector,
) -> impl Iterator<Item = (Incarnation, &'a Peer)> {
    state.placement().into_iter().flat_map(|placement| {
        placement
            .needed()
            .filter_map(|node| Some((*placement.holders.get(&node)?, detector.peers.get(&node)?)))
    })
}

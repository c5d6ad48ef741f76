//! What the leader tells everybody of the members, for those who wonder whether another node may stop.

use super::{FailureDetector, Peer};
use crate::types::NodeId;
use crate::types::messages::{ClusterState, Unsound};
use std::collections::BTreeMap;
use std::sync::Arc;

/// `None` while a new leader has yet to hear from most, and so knows nothing worth telling.
pub(super) fn unsound(peers: &BTreeMap<NodeId, Peer>, state: &ClusterState) -> Option<Arc<Unsound>> {
    let those = |is: fn(&Peer) -> bool| peers.iter().filter(move |(_, peer)| is(peer)).map(|(&node, _)| node);
    (2 * those(|peer| peer.identity.is_none() && !peer.is_down()).count() < peers.len()).then(|| {
        let is_down = |peer: &Peer| peer.is_down() || peer.has_hung_disk();
        let is_behind = |peer: &Peer| !(peer.is_down() || peer.is_up() && peer.is_caught_up());
        Arc::new(Unsound {
            down: those(is_down).collect(),
            behind: those(is_behind).collect(),
            standbys_are_warm: standbys_are_warm(peers, state),
        })
    })
}

/// A standby that is down may never be back, so nobody waits for it.
pub(in crate::views::leader) fn standbys_are_warm(
    peers: &BTreeMap<NodeId, Peer>,
    state: &ClusterState,
) -> bool {
    state.placement().filter(|_| state.is_live()).is_some_and(|view| {
        let mut standbys = view.shards.iter().filter_map(|shard| peers.get(&shard.standby?));
        standbys.all(|peer| peer.is_down() || peer.warm_in == view.id)
    })
}

impl FailureDetector {
    /// The size of all shards, as the hubs last said.
    pub fn data_bytes(&self) -> u64 {
        self.peers.values().filter(|peer| !peer.is_down()).map(|peer| peer.data_bytes).max().unwrap_or(0)
    }

    /// Those who have said that they ask for no roles, if others do. A new leader cannot know that of a member that is down.
    pub fn unpreferred(&self) -> std::collections::BTreeSet<NodeId> {
        let heard = self.peers.iter().filter(|(_, peer)| peer.identity.is_some() && !peer.prefers_roles);
        let has_preference = self.peers.values().any(|peer| peer.prefers_roles);
        heard.map(|(&node, _)| node).filter(|_| has_preference).collect()
    }
}

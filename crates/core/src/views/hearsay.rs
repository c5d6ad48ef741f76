//! What the leader has last said of the members. A follower keeps it for observers who cannot ask the leader.

use super::context::ControlContext;
use crate::types::inspect::Standings;
use crate::types::messages::{ClusterState, Heartbeat, Unsound};
use crate::types::{NodeId, Time};
use std::sync::Arc;

pub(super) struct Hearsay {
    leader: NodeId,
    unsound: Arc<Unsound>,
    /// Those that this node knew as members then. The leader may not have known of any other.
    members: Vec<NodeId>,
    until: Time,
}

impl Hearsay {
    pub fn of(cx: &ControlContext, heartbeat: &Heartbeat, state: &ClusterState) -> Option<Hearsay> {
        Some(Hearsay {
            leader: heartbeat.leader.id,
            unsound: heartbeat.unsound.clone()?,
            members: state.members().iter().map(|member| member.id).collect(),
            until: cx.now + 3 * cx.timeouts.slow_heartbeat,
        })
    }

    /// `None` if it is old, or from another leader.
    pub fn standings(&self, leader: NodeId, now: Time) -> Option<Standings> {
        let Unsound { down, behind, .. } = &*self.unsound;
        let sound =
            self.members.iter().copied().filter(|node| !down.contains(node) && !behind.contains(node));
        (leader == self.leader && now < self.until)
            .then(|| Standings { down: down.iter().copied().collect(), sound: sound.collect() })
    }
}

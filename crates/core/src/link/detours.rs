//! Which data lanes between a member and its hub go by way of a third node. [`super::relays`] carries the packets.
//!
//! The member chooses (`member/stalls.rs`), and its hub answers by the way that its last packet came. A detour
//! never carries the control lane, so a bad choice costs no vote and no heartbeat.

use crate::types::{NodeId, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Detours {
    pub(super) by_peer: BTreeMap<NodeId, Detour>,
    /// The last node by way of which a test has come back.
    pub tested: Option<NodeId>,
}

pub(super) struct Detour {
    pub via: NodeId,
    /// `None` at the end that has chosen it.
    pub heard: Option<Time>,
}

impl Detours {
    pub fn via(&self, peer: NodeId) -> Option<NodeId> {
        self.by_peer.get(&peer).map(|detour| detour.via)
    }

    /// A hub waits to see which way its members take.
    pub(super) fn enter_view(&mut self) {
        self.by_peer.retain(|_, detour| detour.heard.is_none());
    }

    /// `None` is the usual way.
    pub fn choose(&mut self, hub: NodeId, via: Option<NodeId>) {
        self.by_peer.remove(&hub);
        self.by_peer.extend(via.map(|via| (hub, Detour { via, heard: None })));
    }

    /// Notes the way by which that peer's newest packet has come.
    pub(super) fn follow(&mut self, now: Time, peer: NodeId, via: Option<NodeId>) {
        if self.by_peer.get(&peer).is_none_or(|detour| detour.heard.is_some()) {
            self.by_peer.remove(&peer);
            self.by_peer.extend(via.map(|via| (peer, Detour { via, heard: Some(now) })));
        }
    }

    /// Ends those that go by way of that node, and returns their peers.
    pub fn close_through(&mut self, via: NodeId) -> Vec<NodeId> {
        self.by_peer.extract_if(.., |_, detour| detour.via == via).map(|(peer, _)| peer).collect()
    }
}

//! Which peers are reached by way of which third node. [`super::relays`] carries the packets.

use crate::types::messages::ControlMessage;
use crate::types::{NodeId, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Routes {
    pub(super) by_peer: BTreeMap<NodeId, Route>,
}

pub(super) struct Route {
    pub via: NodeId,
    pub heard: Time,
    /// When to test the link itself, if this node opened the route.
    pub test_at: Option<Time>,
}

impl Routes {
    /// The node by way of which `peer` is reached, unless that is directly.
    pub fn via(&self, peer: NodeId) -> Option<NodeId> {
        self.by_peer.get(&peer).map(|route| route.via)
    }

    pub fn open(&mut self, now: Time, peer: NodeId, via: NodeId) {
        self.insert(peer, Route { via, heard: now, test_at: Some(now) });
    }

    /// Each hop is a link, and never another route.
    pub(super) fn insert(&mut self, peer: NodeId, route: Route) {
        if !self.by_peer.contains_key(&route.via) {
            self.close_through(|via| via == peer);
            self.by_peer.insert(peer, route);
        }
    }

    pub fn close_through(&mut self, is_lost: impl Fn(NodeId) -> bool) {
        self.by_peer.retain(|_, route| !is_lost(route.via));
    }

    /// Notes a message that came over the link itself. The opener needs proof that it works both ways.
    pub(super) fn hear_directly(&mut self, peer: NodeId, message: &ControlMessage) {
        let is_back = |route: &Route| match message {
            ControlMessage::TestLink => false,
            ControlMessage::LinkWorks => true,
            _ => route.test_at.is_none(),
        };
        if self.by_peer.get(&peer).is_some_and(is_back) {
            self.by_peer.remove(&peer);
        }
    }
}

//! Reaching, by way of a follower, the nodes to which the leader's own links are dead.

use super::detector::Peer;
use super::{HANDOVERS, Leader, next_members};
use crate::types::NodeId;
use crate::types::messages::ControlMessage;
use crate::views::consensus::Group;
use crate::views::context::ControlContext;
use std::collections::BTreeSet;
use std::sync::Arc;

impl Leader {
    /// A leader with better links costs less than routes do. So it opens none until it has looked for one.
    pub(super) fn keep_routes(&mut self, cx: &mut ControlContext, group: &Group, has_successor: bool) {
        let is_looking = self.view_changer.may_find_better_leader(cx);
        let (routes, peers) = (&mut cx.node.outbox.routes, &self.detector.peers);
        // A node that is not up passes on no data. But it passes on votes, which its own admission may need.
        let is_admitted = |node: NodeId| next_members::is_admitted(&self.detector, node);
        let needs_votes = !self.has_majority(&group.state().voter_config, |voter_id, peer| {
            let node = voter_id.node();
            peer.may_hold(voter_id) && is_admitted(node) && routes.via(node).is_none_or(is_admitted)
        });
        let can_relay =
            |via| peers.get(&via).is_some_and(|peer| peer.is_up() || needs_votes && !peer.is_down());
        routes.close_through(|via| !can_relay(via));
        let is_ignored = self.handovers.values().sum::<u32>() >= HANDOVERS;
        if !self.is_heir && (is_looking || has_successor && !is_ignored) {
            return;
        }
        let mut stranded = std::mem::take(&mut self.stranded);
        stranded.retain(|node, via| peers.get(node).is_some_and(Peer::is_down) && can_relay(*via));
        stranded.iter().for_each(|(&node, &via)| routes.open(cx.node.now, node, via));
        self.detector.heartbeat(cx, group, |node, _| stranded.contains_key(&node));
    }

    /// A node on a route has heard a stranded one, and cannot relay for it. Only calls that find somebody open a link.
    pub(super) fn search(&mut self, cx: &mut ControlContext) {
        if cx.now < self.next_search {
            return;
        }
        self.next_search = cx.now + cx.timeouts.calm;
        let missing = Arc::new(BTreeSet::from_iter(self.peers_where(Peer::is_down)));
        for node in self.peers_where(Peer::is_up) {
            if node != cx.node.me && cx.node.outbox.routes.via(node).is_none() {
                cx.send(node, ControlMessage::LookFor(missing.clone()));
            }
        }
    }
}

//! A node's part in a cold start, while it has no leader.

use super::Control;
use crate::types::messages::{ColdMessage, ControlMessage};
use crate::types::{NodeId, Time};
use crate::views::bootstrap::{BootstrapCoordinator, Orders, is_worth_asking_around};
use crate::views::consensus::RaftStore;
use crate::views::context::ControlContext;
use std::sync::Arc;

impl Control {
    /// One whose disk hangs could confirm no cold start. So it keeps out, and counts as missing.
    pub(super) fn keeps_out(&self, now: Time) -> bool {
        self.is_too_slow_to_start || now < self.keeps_out_until
    }

    pub fn cannot_coordinate(&self, me: NodeId, now: Time) -> bool {
        let is_left_out = self.coordinator.as_ref().is_some_and(|coordinator| coordinator.leaves_out(me));
        self.leader(me, now).is_none() && (is_left_out || self.keeps_out(now))
    }

    pub fn census(&self) -> Vec<NodeId> {
        self.coordinator.as_ref().map_or(Vec::new(), BootstrapCoordinator::here)
    }

    pub(super) fn receive_cold(
        &mut self,
        cx: &mut ControlContext,
        store: &mut RaftStore,
        from: NodeId,
        message: ColdMessage,
    ) {
        if self.leader(cx.node.me, cx.now).is_some()
            || self.keeps_out(cx.now)
            || self.joining.witness.is_none()
        {
            if let ColdMessage::Present(presence) = &message
                && presence.member.id == from
            {
                self.joining.overhear(cx, presence);
            }
            return;
        }
        let answer = |cx: &mut ControlContext, answer| cx.send(from, ControlMessage::ColdStart(answer));
        match message {
            ColdMessage::Census(coordinator) if coordinator.id == from => {
                self.remember(&coordinator);
                let presence = self.joining.presence(cx, store);
                answer(cx, ColdMessage::Present(presence));
            }
            ColdMessage::Fetch => answer(cx, ColdMessage::Fetched(Arc::new(self.joining.log().clone()))),
            ColdMessage::RollCall { nonce, coordinator, generation } if coordinator.id == from => {
                self.remember(&coordinator);
                self.joining.pledge(cx, store, nonce, &coordinator, generation);
            }
            ColdMessage::AskForStranded => self.stranded.hear_coordinator(cx, from),
            ColdMessage::Abstain(voter_id) => self.joining.hear_of_spare_vote(voter_id),
            ColdMessage::Confirm { voter_id, group_number, enrol, write } => {
                self.joining.founders_write = write;
                self.joining.confirm(store, voter_id, group_number, enrol)
            }
            ColdMessage::Verdict(verdict) => self.verdict = Some((verdict, cx.now)),
            message => {
                if let ColdMessage::Present(presence) | ColdMessage::Pledged { presence, .. } = &message {
                    if presence.member.id != from || presence.voter_id.node() != from {
                        return;
                    }
                    self.remember(&presence.member);
                }
                self.coordinator.get_or_insert_default().receive(cx, from, message);
            }
        }
    }

    pub(super) fn look_for_a_cold_start(&mut self, cx: &mut ControlContext, store: &RaftStore) -> Time {
        let leaderless = self.follower.leaderless_for(cx.now);
        let orders =
            Orders { census: self.requests.wants_census(), written_off: self.requests.wants_written_off() };
        // A node with a voter id first gives an election its chance.
        let electing = self.joining.has_joined() && leaderless < 3 * cx.timeouts.timeout;
        if electing && self.coordinator.is_none() || self.joining.witness.is_none() {
            return cx.now + cx.timeouts.timeout;
        }
        let (joining, coordinator) = (&self.joining, self.coordinator.get_or_insert_default());
        let wake = coordinator.tick(cx, joining.log(), |cx| joining.presence(cx, store), leaderless, orders);
        if let Some(rightful) =
            coordinator.rightful().filter(|&node| node != cx.node.me && cx.now >= self.next_presence)
        {
            // Quickly at first, since nodes that start together should not wait for each other.
            self.next_presence =
                cx.now + (leaderless / 4).clamp(cx.timeouts.fast_heartbeat, cx.timeouts.timeout);
            // The second may have an old disk, and not know that it is.
            let unprompted = is_worth_asking_around(cx, leaderless);
            let second = coordinator.second().filter(|&node| unprompted && node != cx.node.me);
            for node in [rightful].into_iter().chain(second) {
                let presence = joining.presence(cx, store);
                cx.send(node, ControlMessage::ColdStart(ColdMessage::Present(presence)));
            }
        }
        self.verdict.take_if(|(_, heard)| cx.now - *heard > 4 * cx.timeouts.timeout);
        if self.next_presence > cx.now { wake.min(self.next_presence) } else { wake }
    }
}

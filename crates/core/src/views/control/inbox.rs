//! Routes each message to the piece that owns it.

use super::Control;
use crate::types::messages::{
    Ack, ColdMessage, Complaint, Condition, ControlMessage, IndirectHeartbeat, RaftKind, RaftLog,
    RaftMessage, VoterId,
};
use crate::types::{Incarnation, NodeId, Time};
use crate::views::consensus::RaftStore;
use crate::views::context::ControlContext;
use crate::views::hearsay::Hearsay;
use crate::views::lookout;
use crate::views::stranded;
use std::sync::Arc;

impl Control {
    pub fn receive(
        &mut self,
        cx: &mut ControlContext,
        store: &mut RaftStore,
        from: NodeId,
        sender: Incarnation,
        message: ControlMessage,
    ) {
        self.check_self(cx, store);
        self.report_if_stranded(cx, from, &message);
        if let ControlMessage::Raft(.., outside_us) | ControlMessage::Ack(Ack { outside_us, .. }) = message
            && self.leader.is_some()
        {
            self.absences.hear_follower(cx.node.now, from, sender, Time(outside_us));
        }
        match message {
            _ if self.leader.is_none() && self.is_electoral(from, &message) && self.joining.abstains(cx) => {}
            ControlMessage::Raft(message, address, _) if message.from.node() == from => {
                if let Some(candidate) = address.filter(|candidate| candidate.id == from) {
                    self.remember(&candidate);
                }
                self.receive_raft(cx, sender, message);
            }
            ControlMessage::Heartbeat(heartbeat)
                if heartbeat.leader.id == from && heartbeat.from.node() == from =>
            {
                self.remember(&heartbeat.leader);
                self.absences.hear_heartbeat(cx.node.now, sender, Time(heartbeat.outside_us));
                self.hearsay = Hearsay::of(cx, &heartbeat, self.state()).or(self.hearsay.take());
                // What the leader knows of this node may be from its last process.
                if let Some(unsound) = heartbeat.unsound.as_ref().filter(|_| !self.standby_wait.is_over) {
                    let state = &self.joining.log().state;
                    let is_warm = state.placement().is_some_and(|it| it.id == self.joining.warm_in);
                    let can_hold = self.joining.condition == Condition::Sound
                        || !state.placement().is_some_and(|it| it.is_spread());
                    self.standby_wait.hear(cx, state, unsound.standbys_are_warm && is_warm && can_hold);
                }
                let at = heartbeat.at;
                self.joining.hear_heartbeat(cx, &mut self.follower, heartbeat);
                if self.joining.has_joined() && self.joining.log().end() >= at {
                    self.stranded.note_in_step(cx);
                }
                self.follower.prepare_to_lead(cx, &self.joining.log().state);
            }
            ControlMessage::InstallSnapshot { from, to, term, log } => {
                self.receive_install_snapshot(cx, store, from, to, term, log)
            }
            ControlMessage::Dismissed(at, members) => self.joining.hear_dismissal(cx, at, members),
            ControlMessage::Nominate => {
                if let (Some(group), None) = (self.joining.group(), &self.leader) {
                    self.follower.hear_nomination(cx, group, from);
                }
            }
            ControlMessage::Hello => {}
            ControlMessage::IsStranded(node) if self.leader.is_none() => {
                if self.coordinator.as_ref().is_some_and(|coordinator| coordinator.waits_for(node)) {
                    cx.node.outbox.routes.open(cx.node.now, node, from);
                    cx.send(node, ControlMessage::ColdStart(ColdMessage::Census(cx.me())));
                }
            }
            ControlMessage::LookFor(nodes) if self.leader(cx.node.me, cx.now) == Some(from) => {
                nodes.iter().for_each(|&node| cx.send(node, ControlMessage::Call(stranded::NONCE)))
            }
            ControlMessage::TooFewWork if self.leader(cx.node.me, cx.now) == Some(from) => {
                self.too_few_work_until = cx.now + 2 * cx.timeouts.slow_heartbeat;
            }
            ControlMessage::IsMissedBy(member) if self.leader(cx.node.me, cx.now) == Some(from) => {
                self.missed_by.push(member)
            }
            ControlMessage::FillGaps
                if from == cx.node.me || self.leader(cx.node.me, cx.now) == Some(from) =>
            {
                cx.node.has_filled_gaps &= cx.node.now < cx.node.fills_gaps_until;
                cx.node.fills_gaps_until = cx.node.now + 2 * cx.timeouts.timeout;
                if cx.node.has_filled_gaps {
                    cx.send(from, ControlMessage::HasFilledGaps);
                }
            }
            ControlMessage::LoadGoesOn => self.hear_of_load(cx, from, sender),
            ControlMessage::IndirectHeartbeat(indirect_heartbeat) => {
                self.receive_indirect_heartbeat(cx, from, indirect_heartbeat)
            }
            ControlMessage::ProbeConnectivity { nonce, wait, nodes, tests_data } => {
                self.prober.probe(cx, from, nonce, wait, &nodes, tests_data)
            }
            ControlMessage::DataCall(nonce) => cx.send(from, ControlMessage::DataReply(nonce)),
            ControlMessage::DataReply(nonce) => self.prober.hear_data_reply(from, nonce),
            ControlMessage::Call(nonce) => {
                let is_caught_up = self.joining.condition == Condition::Sound;
                cx.send(from, ControlMessage::Reply { nonce, is_caught_up })
            }
            ControlMessage::Reply { nonce: lookout::NONCE, is_caught_up } => {
                if is_caught_up && self.leader.is_none() {
                    self.follower.lookout.note_sign(cx.now);
                }
            }
            ControlMessage::Unreached(nodes) => {
                if self.leader(cx.node.me, cx.now).is_none() && !self.joining.abstains(cx) {
                    self.follower.lookout.call_unreached(cx, &nodes);
                }
            }
            ControlMessage::Reply { nonce: lookout::UNREACHED_NONCE, is_caught_up } => {
                if is_caught_up && self.leader(cx.node.me, cx.now).is_none() {
                    self.follower.lookout.hear_unreached(cx);
                }
            }
            ControlMessage::Reply { nonce, is_caught_up } => {
                self.prober.hear_reply(cx, from, nonce, is_caught_up)
            }
            ControlMessage::TakeOver { absentees_in } => {
                if let Some(group) = self.joining.group().filter(|_| self.follower.leader == Some(from)) {
                    group.campaign(store, true);
                    self.heir_in_term = absentees_in.map(|_| group.term());
                    if let Some(view) = absentees_in {
                        self.requests.complain(view, Complaint::Absentees);
                    }
                }
            }
            ControlMessage::ColdStart(message) => self.receive_cold(cx, store, from, message),
            message => {
                if let (Some((_, leader)), Some(group)) = (&mut self.leader, self.joining.group()) {
                    leader.receive(cx, group, from, sender, message);
                }
            }
        }
        self.follow_raft(cx);
    }

    /// The leader takes a node that it cannot reach for dead, and so does a cold start. But this node reaches it.
    fn report_if_stranded(&mut self, cx: &mut ControlContext, from: NodeId, message: &ControlMessage) {
        let is_ping = matches!(message, ControlMessage::Ping) && from != cx.node.me;
        let is_leaderless = match message {
            ControlMessage::Raft(message, ..) => message.kind == RaftKind::PreVote,
            ControlMessage::ColdStart(ColdMessage::Present(_) | ColdMessage::Census(_)) => true,
            ControlMessage::Reply { nonce: stranded::NONCE, .. } => true,
            _ => is_ping,
        };
        if !is_leaderless || self.leader.is_some() {
            return;
        }
        match self.leader(cx.node.me, cx.now) {
            Some(leader) => cx.send(leader, ControlMessage::IsStranded(from)),
            None if is_ping => {
                let has_waited = self.follower.leaderless_for(cx.now) >= cx.timeouts.calm / 2;
                self.stranded.hear_other(cx, from, has_waited);
            }
            None => {}
        }
    }

    /// Whether it asks this node to vote or to stand, and may be ignored.
    fn is_electoral(&self, from: NodeId, message: &ControlMessage) -> bool {
        match message {
            ControlMessage::Raft(message, ..) => matches!(message.kind, RaftKind::PreVote | RaftKind::Vote),
            // A leader that has been removed opens no view. If all who stay are behind, one of them must take over.
            ControlMessage::TakeOver { .. } => self.state().is_member(from),
            _ => matches!(message, ControlMessage::Nominate),
        }
    }

    fn hear_of_load(&mut self, cx: &mut ControlContext, from: NodeId, sender: Incarnation) {
        if !self.loading.hear(from, sender) {
            return;
        }
        if self.leader.is_none() {
            self.loading.goes_on |= self.leader(cx.node.me, cx.now) == Some(from);
        } else if !self.state().is_live() && cx.now >= self.loading.next_word {
            (self.loading.goes_on, self.loading.next_word) = (true, cx.now + cx.timeouts.timeout);
            let me = cx.node.me;
            for member in self.state().view_members().iter().filter(|member| member.id != me) {
                cx.send(member.id, ControlMessage::LoadGoesOn);
            }
        }
    }

    fn receive_raft(&mut self, cx: &mut ControlContext, sender: Incarnation, message: RaftMessage) {
        let Some(group) = self.joining.group().filter(|group| group.voter_id() == message.to) else { return };
        match &mut self.leader {
            // The candidate has missed this leader's heartbeats, or the news that it was removed.
            Some((_, leader)) if message.kind == RaftKind::PreVote => {
                leader.receive(cx, group, message.from.node(), sender, ControlMessage::Ping);
            }
            Some(_) => group.step(message),
            None => self.follower.receive(cx, group, message),
        }
    }

    fn receive_indirect_heartbeat(
        &mut self,
        cx: &mut ControlContext,
        way: NodeId,
        indirect_heartbeat: IndirectHeartbeat,
    ) {
        if indirect_heartbeat.to != cx.node.me {
            if way == indirect_heartbeat.from && self.address(indirect_heartbeat.to).is_some() {
                cx.send(indirect_heartbeat.to, ControlMessage::IndirectHeartbeat(indirect_heartbeat));
            }
        } else if self.joining.group().is_some_and(|group| group.term() == indirect_heartbeat.term)
            && self.indirect_heartbeats.admit(&mut cx.node.for_links(), way, &indirect_heartbeat)
        {
            match &mut self.leader {
                Some((_, leader)) => leader.hear_indirect_heartbeat(cx, indirect_heartbeat.from),
                None => self.follower.hear_indirect_heartbeat(cx, way, indirect_heartbeat),
            }
        }
    }

    fn receive_install_snapshot(
        &mut self,
        cx: &mut ControlContext,
        store: &mut RaftStore,
        from: VoterId,
        to: VoterId,
        term: u64,
        log: Arc<RaftLog>,
    ) {
        let had_joined = self.joining.has_joined();
        if !self.joining.install_snapshot(cx, store, from, to, term, log) {
            return;
        }
        (self.changed, self.coordinator, self.verdict) = (true, None, None);
        if !had_joined && !self.follower.is_led(cx.now) {
            let place = self.state().voter_config.voters.iter().position(|&voter_id| voter_id == to);
            self.follower.start_over(cx, place.unwrap_or_default());
        }
        if from == to {
            // It has coordinated a cold start, and so has links to everybody.
            self.follower.campaign_now(cx.now);
        }
    }
}

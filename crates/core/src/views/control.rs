//! The control plane of one node, once its log is loaded: routes each message to the piece that owns it.

use super::bootstrap::{BootstrapCoordinator, Orders, is_worth_asking_around};
use super::condition::SelfCheck;
use super::consensus::RaftStore;
use super::context::ControlContext;
use super::follower::Follower;
use super::joining::Joining;
use super::leader::Leader;
use super::loading::Loading;
use super::lookout;
use super::prober::Prober;
use super::requests::LeaderRequests;
use super::stranded::{self, Stranded};
use crate::table::Map;
use crate::types::membership::Member;
use crate::types::messages::{
    ClusterState, ColdMessage, Complaint, Condition, ControlMessage, IndirectHeartbeat, RaftKind, RaftLog,
    RaftMessage, VoterId,
};
use crate::types::packet::Lane;
use crate::types::trouble::Trouble;
use crate::types::{Incarnation, NodeId, Time, ViewId};
use std::sync::Arc;

pub(super) struct Control {
    pub joining: Joining,
    pub requests: LeaderRequests,
    follower: Follower,
    prober: Prober,
    stranded: Stranded,
    /// With the term that it leads.
    leader: Option<(u64, Leader)>,
    /// If every link is slow, each leader finds that it lags. One that has stepped down for that will not do
    /// so again until this time.
    stays_until: Time,
    /// The term in which it last stood because it seemed to reach more members than its leader.
    heir_in_term: Option<u64>,
    /// The view in which it last tried to pass the lead on. If the lead comes back in that view, nobody did better.
    gave_way_in: Option<ViewId>,
    /// As of the end of its last term as the leader.
    times_stuck: u32,
    /// Only while there is no leader.
    coordinator: Option<BootstrapCoordinator>,
    next_presence: Time,
    /// Whether its disk is too slow for a cold start, as of the last check.
    is_too_slow_to_start: bool,
    /// Its disk has hung in a cold start, and may again. Until then the others may start without it.
    keeps_out_until: Time,
    /// What the bootstrap coordinator last said, and when.
    verdict: Option<(Trouble, Time)>,
    /// Addresses that the log does not have: of former members, and of a leader that a newcomer has yet to
    /// join.
    strangers: Map<NodeId, Member>,
    /// Set whenever the state may have changed. Whoever acts on it clears it.
    pub changed: bool,
    pub self_check: SelfCheck,
    /// As of the last tick.
    pub has_working_majority: bool,
    /// Until then the leader's word holds, that too few disks work.
    lacks_disks_until: Time,
    pub loading: Loading,
    pub missed_by: Vec<NodeId>,
}

impl Control {
    pub fn new(cx: &mut ControlContext, log: RaftLog, knows_of_a_cluster: bool) -> Control {
        let mut stranded = Stranded::default();
        stranded.note_in_step(cx);
        Control {
            joining: Joining::new(cx, log, knows_of_a_cluster),
            requests: LeaderRequests::default(),
            follower: Follower::default(),
            prober: Prober::default(),
            stranded,
            leader: None,
            stays_until: Time(0),
            heir_in_term: None,
            gave_way_in: None,
            times_stuck: 0,
            coordinator: None,
            next_presence: Time(0),
            is_too_slow_to_start: false,
            keeps_out_until: Time(0),
            verdict: None,
            strangers: Map::default(),
            changed: false,
            self_check: SelfCheck::default(),
            has_working_majority: false,
            lacks_disks_until: Time(0),
            loading: Loading::default(),
            missed_by: Vec::new(),
        }
    }

    pub fn state(&self) -> &ClusterState {
        &self.joining.log().state
    }

    pub fn address(&self, node: NodeId) -> Option<&Member> {
        let known = self.state().address(node).or_else(|| self.strangers.get(&node));
        known.or_else(|| self.coordinator.as_ref()?.address(node))
    }

    pub fn remember(&mut self, member: &Member) {
        if self.strangers.get(&member.id) != Some(member) {
            self.strangers.insert(member.id, member.clone());
        }
    }

    /// The leader, if this node has heard from it lately.
    pub fn leader(&self, me: NodeId, now: Time) -> Option<NodeId> {
        if self.leader.is_some() {
            Some(me)
        } else {
            self.follower.leader.filter(|_| self.follower.is_led(now))
        }
    }

    pub fn down(&self) -> Vec<NodeId> {
        self.leader.as_ref().map_or(Vec::new(), |(_, leader)| leader.down())
    }

    pub fn disk_hangs(&self) -> bool {
        self.joining.condition == Condition::DiskHangs
    }

    /// One whose disk hangs could confirm no cold start. So it keeps out, and counts as missing.
    fn keeps_out(&self, now: Time) -> bool {
        self.is_too_slow_to_start || now < self.keeps_out_until
    }

    pub fn cannot_coordinate(&self, me: NodeId, now: Time) -> bool {
        let is_left_out = self.coordinator.as_ref().is_some_and(|coordinator| coordinator.leaves_out(me));
        self.leader(me, now).is_none() && (is_left_out || self.keeps_out(now))
    }

    pub fn census(&self) -> Vec<NodeId> {
        self.coordinator.as_ref().map_or(Vec::new(), BootstrapCoordinator::here)
    }

    pub fn sound(&self) -> Vec<NodeId> {
        self.leader.as_ref().map_or(Vec::new(), |(_, leader)| leader.sound())
    }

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
        match message {
            _ if self.leader.is_none() && self.is_electoral(from, &message) && self.joining.abstains(cx) => {}
            ControlMessage::Raft(message, address) if message.from.node() == from => {
                if let Some(candidate) = address.filter(|candidate| candidate.id == from) {
                    self.remember(&candidate);
                }
                self.receive_raft(cx, sender, message);
            }
            ControlMessage::Heartbeat(heartbeat)
                if heartbeat.leader.id == from && heartbeat.from.node() == from =>
            {
                self.remember(&heartbeat.leader);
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
            ControlMessage::Dismissed(at) => self.joining.hear_dismissal(cx, at),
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
            ControlMessage::TooFewDisks if self.leader(cx.node.me, cx.now) == Some(from) => {
                self.lacks_disks_until = cx.now + 2 * cx.timeouts.slow_heartbeat;
            }
            ControlMessage::IsMissedBy(member) if self.leader(cx.node.me, cx.now) == Some(from) => {
                self.missed_by.push(member)
            }
            ControlMessage::LoadGoesOn => self.hear_of_load(cx, from, sender),
            ControlMessage::IndirectHeartbeat(indirect_heartbeat) => {
                self.receive_indirect_heartbeat(cx, from, indirect_heartbeat)
            }
            ControlMessage::ProbeConnectivity { nonce, wait, nodes } => {
                self.prober.probe(cx, from, nonce, wait, &nodes)
            }
            ControlMessage::Call(nonce) => {
                let is_caught_up = self.joining.condition == Condition::Sound;
                cx.send(from, ControlMessage::Reply { nonce, is_caught_up })
            }
            ControlMessage::Reply { nonce: lookout::NONCE, is_caught_up } => {
                if is_caught_up && self.leader.is_none() {
                    self.follower.lookout.note_sign(cx.now);
                }
            }
            ControlMessage::Reply { nonce, is_caught_up } => {
                self.prober.hear_reply(from, nonce, is_caught_up)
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
            ControlMessage::Raft(message, _) => message.kind == RaftKind::PreVote,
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
            ControlMessage::Raft(message, _) => matches!(message.kind, RaftKind::PreVote | RaftKind::Vote),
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
        } else if self.joining.group().is_some_and(|group| group.term() == indirect_heartbeat.term) {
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

    fn receive_cold(
        &mut self,
        cx: &mut ControlContext,
        store: &mut RaftStore,
        from: NodeId,
        message: ColdMessage,
    ) {
        if self.leader(cx.node.me, cx.now).is_some() || self.keeps_out(cx.now) {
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
            ColdMessage::Confirm { voter_id, group_number, enrol } => {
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

    pub fn link_broken(&mut self, cx: &mut ControlContext, peer: NodeId, lane: Lane) {
        match (&mut self.leader, self.joining.group()) {
            (Some((_, leader)), Some(group)) => leader.link_broken(cx, group, peer, lane),
            _ => self.follower.link_broken(cx, peer),
        }
    }

    pub fn retire(&mut self, cx: &mut ControlContext) {
        self.joining.retiring = true;
        self.tell_leader(cx);
    }

    fn tell_leader(&mut self, cx: &mut ControlContext) {
        match (&mut self.leader, self.follower.leader) {
            (Some((_, leader)), _) => leader.note_news(),
            (None, Some(leader)) if self.joining.admitted => self.joining.answer(cx, leader, None),
            _ => {}
        }
    }

    /// The leader may be waiting to hear that this node can work, or that it cannot.
    fn check_self(&mut self, cx: &mut ControlContext, store: &RaftStore) {
        self.joining.saving_for = store.busy_for(cx.now);
        // If the others have not started without it by now, they may be as slow. A leader would then wait twice as long.
        let is_needed = self.follower.leaderless_for(cx.now) >= 5 * cx.timeouts.calm;
        let limit = cx.timeouts.longest_write * if is_needed { 2 } else { 1 };
        self.is_too_slow_to_start = self.self_check.hangs_for(cx, store, limit);
        let condition = self.self_check.condition(cx, store);
        if std::mem::replace(&mut self.joining.condition, condition).can_work() != condition.can_work() {
            self.tell_leader(cx);
        }
    }

    /// Takes up or lays down the leader's duties, as Raft has decided.
    fn follow_raft(&mut self, cx: &mut ControlContext) {
        let view = self.state().placement().map(|placement| placement.id);
        let group = self.joining.group().filter(|group| group.is_leader());
        if self.leader.as_ref().map(|(term, _)| *term) != group.as_ref().map(|group| group.term()) {
            if self.leader.as_ref().is_some_and(|(_, leader)| leader.lags(cx)) {
                self.stays_until = cx.now + 4 * cx.timeouts.calm;
            }
            if self.leader.as_ref().is_some_and(|(_, leader)| leader.has_asked_successor()) {
                self.gave_way_in = view;
            }
            if let Some((_, leader)) = &self.leader {
                self.times_stuck = leader.times_stuck;
            }
            let ousted = self.follower.leader.filter(|_| !self.follower.is_led(cx.now));
            self.leader = group.map(|group| {
                let is_heir =
                    self.heir_in_term == Some(group.term()) || view.is_some() && self.gave_way_in == view;
                (group.term(), Leader::new(cx, group, ousted, self.stays_until, is_heir, self.times_stuck))
            });
            self.changed = true;
            if self.leader.is_some() || !self.follower.is_led(cx.now) {
                self.follower.start_over(cx, 0);
            }
        }
    }

    fn pump(&mut self, cx: &mut ControlContext, store: &mut RaftStore) {
        self.follow_raft(cx);
        if let Some(group) = self.joining.group()
            && group.pump(cx, store)
        {
            self.changed = true;
            if let Some((_, leader)) = &mut self.leader {
                leader.state_changed(cx, group);
            }
        }
        if self.joining.tick(cx, store) {
            self.changed = true;
            if let Some(leader) = self.follower.leader {
                self.joining.answer(cx, leader, None);
            }
        }
        self.follow_raft(cx);
    }

    pub fn tick(&mut self, cx: &mut ControlContext, store: &mut RaftStore) -> Time {
        self.check_self(cx, store);
        let is_behind = store.is_behind() || self.self_check.lacks_epoch();
        store.set_behind(cx.now, is_behind && !self.joining.has_caught_up);
        self.pump(cx, store);
        let (retiring, condition) = (self.joining.retiring, self.joining.condition);
        let is_reluctant = retiring || self.disk_hangs();
        let abstains = self.joining.abstains(cx);
        let mut wake = match (self.joining.group(), &mut self.leader) {
            (Some(group), Some((_, leader))) => leader.tick(cx, group, store, retiring, condition),
            (Some(_), None) if abstains => cx.now + cx.timeouts.fast_heartbeat,
            (Some(group), None) => self.follower.tick(cx, group, store, is_reluctant),
            (None, _) => cx.now + cx.timeouts.slow_heartbeat,
        };
        self.pump(cx, store);
        if self.state().is_live() {
            self.loading.note_live_view();
        }
        let leader = self.leader(cx.node.me, cx.now);
        let election = 2 * (cx.timeouts.timeout + cx.timeouts.slow_heartbeat);
        self.has_working_majority = (leader.is_some() || self.follower.leaderless_for(cx.now) < election)
            && cx.now >= self.lacks_disks_until;
        if cx.now < self.lacks_disks_until {
            wake = wake.min(self.lacks_disks_until);
        }
        wake = wake.min(self.requests.tick(cx, &self.joining.log().state, leader));
        wake = wake.min(self.prober.tick(cx));
        match self.leader {
            None => self.stranded.tick(cx, &self.joining.log().state),
            Some(_) => self.stranded.note_in_step(cx),
        }
        if self.is_too_slow_to_start && self.joining.has_pledged() {
            self.keeps_out_until = cx.now + 2 * cx.timeouts.calm;
        }
        if leader.is_some() || self.keeps_out(cx.now) {
            (self.coordinator, self.verdict) = (None, None);
        } else {
            wake = wake.min(self.look_for_a_cold_start(cx, store));
        }
        wake.min(store.tick(cx.node, cx.now, self.joining.log()))
    }

    fn look_for_a_cold_start(&mut self, cx: &mut ControlContext, store: &RaftStore) -> Time {
        let leaderless = self.follower.leaderless_for(cx.now);
        let orders =
            Orders { census: self.requests.wants_census(), written_off: self.requests.wants_written_off() };
        // A node with a voter id first gives an election its chance.
        let electing = self.joining.has_joined() && leaderless < 3 * cx.timeouts.timeout;
        if electing && self.coordinator.is_none() {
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

    /// What keeps this node from a leader that has admitted it.
    pub fn trouble(&self, me: NodeId, now: Time) -> Option<Trouble> {
        if self.joining.refusal.is_some() {
            return self.joining.refusal.clone();
        }
        if let Some(leader) = self.leader(me, now) {
            return (!self.joining.admitted).then_some(Trouble::AwaitsAdmission { leader });
        }
        if self.keeps_out(now) {
            return Some(Trouble::DiskHangs);
        }
        let own = self.coordinator.as_ref().and_then(|coordinator| coordinator.verdict.as_ref());
        let verdict = own.or(self.verdict.as_ref().map(|(verdict, _)| verdict));
        let coordinator = self.coordinator.as_ref().and_then(BootstrapCoordinator::rightful);
        Some(match (verdict, coordinator) {
            (Some(verdict), _) => verdict.clone(),
            (None, Some(coordinator)) if coordinator != me => Trouble::HearsNobody { coordinator },
            _ => Trouble::Electing,
        })
    }
}

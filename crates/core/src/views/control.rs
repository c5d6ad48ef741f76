//! The control plane of one node, once its log is loaded: routes each message to the piece that owns it.

use super::admission::Admission;
use super::consensus::{Kind, Log, RaftMessage, Seat, State, Store};
use super::context::Context;
use super::convener::Convener;
use super::errands::Errands;
use super::follower::Follower;
use super::leader::Leader;
use super::message::{ColdMessage, Hail};
use super::sounder::Sounder;
use super::{Complaint, Member, Message};
use crate::table::Map;
use crate::{Incarnation, NodeId, Time, ViewId};
use std::sync::Arc;

const LONGEST_VERDICT: usize = 1024;

pub(super) struct Control {
    pub admission: Admission,
    pub errands: Errands,
    follower: Follower,
    sounder: Sounder,
    /// With the term that it leads.
    leader: Option<(u64, Leader)>,
    /// Where every link is slow, each leader finds that it lags. One that gave way for that will not soon again.
    stays_until: Time,
    /// Only while there is no leader.
    convener: Option<Convener>,
    next_presence: Time,
    /// What the convener last said, and when.
    verdict: Option<(String, Time)>,
    /// Addresses that the log does not have: of former members, and of a leader that a newcomer has yet to join.
    strangers: Map<NodeId, Member>,
    /// Set whenever the state may have changed. Whoever acts on it clears it.
    pub changed: bool,
    /// Set by word from a leader that has a majority, be it this node. Cleared in the same way.
    pub heard_leader: bool,
    /// The last view in which the leader took this node for cut off.
    pub given_up_in: ViewId,
}

impl Control {
    pub fn new(cx: &mut Context, log: Log, knows_of_a_cluster: bool) -> Control {
        Control {
            admission: Admission::new(cx, log, knows_of_a_cluster),
            errands: Errands::default(),
            follower: Follower::default(),
            sounder: Sounder::default(),
            leader: None,
            stays_until: Time(0),
            convener: None,
            next_presence: Time(0),
            verdict: None,
            strangers: Map::default(),
            changed: false,
            heard_leader: false,
            given_up_in: ViewId(0),
        }
    }

    pub fn state(&self) -> &State {
        &self.admission.log().state
    }

    pub fn address(&self, node: NodeId) -> Option<&Member> {
        let known = self.state().address(node).or_else(|| self.strangers.get(&node));
        known.or_else(|| self.convener.as_ref()?.address(node))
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

    pub fn receive(
        &mut self,
        cx: &mut Context,
        store: &mut Store,
        from: NodeId,
        sender: Incarnation,
        message: Message,
    ) {
        match message {
            Message::Raft(message, address) if message.from.node() == from => {
                if let Some(candidate) = address.filter(|candidate| candidate.id == from) {
                    self.remember(&candidate);
                }
                self.receive_raft(cx, sender, message);
            }
            Message::Beat(beat) if beat.leader.id == from && beat.from.node() == from => {
                self.remember(&beat.leader);
                self.heard_leader |= beat.backed;
                self.admission.hear_beat(cx, &mut self.follower, beat);
                self.follower.prepare_to_lead(cx, &self.admission.log().state);
            }
            Message::Welcome { from, to, term, log } => self.receive_welcome(cx, store, from, to, term, log),
            Message::Dismissed(at) => self.admission.hear_dismissal(cx, at),
            Message::Nominate => {
                if let (Some(group), None) = (self.admission.group(), &self.leader) {
                    self.follower.hear_nomination(cx, group, from);
                }
            }
            Message::Hello => {}
            Message::Hail(hail) => self.receive_hail(cx, from, hail),
            Message::Sound { nonce, wait, nodes } => self.sounder.sound(cx, from, nonce, wait, &nodes),
            Message::Call(nonce) => cx.send(from, Message::Reply { nonce, is_whole: cx.io.is_whole }),
            Message::Reply { nonce, is_whole } => self.sounder.hear_reply(from, nonce, is_whole),
            Message::GivenUp(view) => self.given_up_in = view,
            Message::TakeOver { absentees_in } => {
                if let Some(group) = self.admission.group().filter(|_| self.follower.leader == Some(from)) {
                    group.campaign(store, true);
                    if let Some(view) = absentees_in {
                        self.errands.complain(view, Complaint::Absentees);
                    }
                }
            }
            Message::ColdStart(message) => self.receive_cold(cx, store, from, message),
            message => {
                if let (Some((_, leader)), Some(group)) = (&mut self.leader, self.admission.group()) {
                    leader.receive(cx, group, from, sender, message);
                }
            }
        }
        self.follow_raft(cx);
    }

    fn receive_raft(&mut self, cx: &mut Context, sender: Incarnation, message: RaftMessage) {
        let Some(group) = self.admission.group().filter(|group| group.seat() == message.to) else { return };
        match &mut self.leader {
            // The candidate has missed this leader's heartbeats, or the news that it was removed.
            Some((_, leader)) if message.kind == Kind::PreVote => {
                leader.receive(cx, group, message.from.node(), sender, Message::Ping);
            }
            Some(_) => group.step(message),
            None => self.follower.receive(cx, group, message),
        }
    }

    fn receive_hail(&mut self, cx: &mut Context, way: NodeId, hail: Hail) {
        if hail.to != cx.io.me {
            if way == hail.from && self.address(hail.to).is_some() {
                cx.send(hail.to, Message::Hail(hail));
            }
        } else if self.admission.group().is_some_and(|group| group.term() == hail.term) {
            match &mut self.leader {
                Some((_, leader)) => leader.hear_hail(cx, hail.from),
                None => self.follower.hear_hail(cx, way, hail),
            }
        }
    }

    fn receive_welcome(
        &mut self,
        cx: &mut Context,
        store: &mut Store,
        from: Seat,
        to: Seat,
        term: u64,
        log: Arc<Log>,
    ) {
        let was_seated = self.admission.is_seated();
        if !self.admission.welcome(store, from, to, term, log) {
            return;
        }
        (self.changed, self.convener, self.verdict) = (true, None, None);
        if !was_seated && !self.follower.is_led(cx.now) {
            let place = self.state().seating.voters.iter().position(|&seat| seat == to);
            self.follower.start_over(cx, place.unwrap_or_default());
        }
        if from == to {
            // It has convened a cold start, and so has links to everybody.
            self.follower.campaign_now(cx.now);
        }
    }

    fn receive_cold(&mut self, cx: &mut Context, store: &mut Store, from: NodeId, message: ColdMessage) {
        if self.leader(cx.io.me, cx.now).is_some() {
            return;
        }
        let answer = |cx: &mut Context, answer| cx.send(from, Message::ColdStart(answer));
        match message {
            ColdMessage::Census(convener) if convener.id == from => {
                self.remember(&convener);
                let presence = self.admission.presence(cx, store);
                answer(cx, ColdMessage::Present(presence));
            }
            ColdMessage::Fetch => answer(cx, ColdMessage::Fetched(Arc::new(self.admission.log().clone()))),
            ColdMessage::RollCall { nonce, convener, generation } if convener.id == from => {
                self.remember(&convener);
                self.admission.pledge(cx, store, nonce, &convener, generation);
            }
            ColdMessage::Confirm { seat, enrol } => self.admission.confirm(store, seat, enrol),
            ColdMessage::Verdict(verdict) if verdict.len() <= LONGEST_VERDICT => {
                self.verdict = Some((verdict, cx.now))
            }
            message => {
                if let ColdMessage::Present(presence) | ColdMessage::Pledged { presence, .. } = &message {
                    if presence.member.id != from || presence.seat.node() != from {
                        return;
                    }
                    self.remember(&presence.member);
                }
                self.convener.get_or_insert_default().receive(cx, from, message);
            }
        }
    }

    pub fn link_broken(&mut self, cx: &mut Context, peer: NodeId) {
        match (&mut self.leader, self.admission.group()) {
            (Some((_, leader)), Some(group)) => leader.link_broken(cx, group, peer),
            _ => self.follower.link_broken(cx, peer),
        }
    }

    pub fn retire(&mut self, cx: &mut Context) {
        self.admission.retiring = true;
        match (&mut self.leader, self.follower.leader) {
            (Some((_, leader)), _) => leader.note_news(),
            (None, Some(leader)) if self.admission.admitted => self.admission.answer(cx, leader, None),
            _ => {}
        }
    }

    /// Takes up or lays down the leader's duties, as Raft has decided.
    fn follow_raft(&mut self, cx: &mut Context) {
        let group = self.admission.group().filter(|group| group.is_leader());
        if self.leader.as_ref().map(|(term, _)| *term) != group.as_ref().map(|group| group.term()) {
            if self.leader.as_ref().is_some_and(|(_, leader)| leader.lags(cx)) {
                self.stays_until = cx.now + 4 * cx.pace.calm;
            }
            let ousted = self.follower.leader.filter(|_| !self.follower.is_led(cx.now));
            self.leader = group.map(|group| (group.term(), Leader::new(cx, group, ousted, self.stays_until)));
            self.changed = true;
            if self.leader.is_some() || !self.follower.is_led(cx.now) {
                self.follower.start_over(cx, 0);
            }
        }
    }

    fn pump(&mut self, cx: &mut Context, store: &mut Store) {
        self.follow_raft(cx);
        if let Some(group) = self.admission.group()
            && group.pump(cx, store)
        {
            self.changed = true;
            if let Some((_, leader)) = &mut self.leader {
                leader.state_changed(cx, group);
            }
        }
        if self.admission.tick(cx, store) {
            self.changed = true;
            if let Some(leader) = self.follower.leader {
                self.admission.answer(cx, leader, None);
            }
        }
        self.follow_raft(cx);
    }

    pub fn tick(&mut self, cx: &mut Context, store: &mut Store) -> Time {
        self.pump(cx, store);
        let retiring = self.admission.retiring;
        let mut wake = match (self.admission.group(), &mut self.leader) {
            (Some(group), Some((_, leader))) => leader.tick(cx, group, store, retiring),
            (Some(group), None) => self.follower.tick(cx, group, store, retiring),
            (None, _) => cx.now + cx.pace.slow_beat,
        };
        self.pump(cx, store);
        self.heard_leader |= self.leader.as_ref().is_some_and(|(_, leader)| leader.is_backed());
        let leader = self.leader(cx.io.me, cx.now);
        wake = wake.min(self.errands.tick(cx, &self.admission.log().state, leader));
        wake = wake.min(self.sounder.tick(cx));
        match leader {
            Some(_) => (self.convener, self.verdict) = (None, None),
            None => wake = wake.min(self.look_for_a_cold_start(cx, store)),
        }
        wake.min(store.tick(cx.io, cx.now, self.admission.log()))
    }

    fn look_for_a_cold_start(&mut self, cx: &mut Context, store: &Store) -> Time {
        let leaderless = self.follower.leaderless_for(cx.now);
        let force = self.errands.wants_force() && !(self.admission.is_seated() && self.state().forced);
        // A node with a seat first gives an election its chance.
        let electing = self.admission.is_seated() && leaderless < 3 * cx.pace.patience;
        if electing && !force && self.convener.is_none() {
            return cx.now + cx.pace.patience;
        }
        let (admission, convener) = (&self.admission, self.convener.get_or_insert_default());
        let unprompted = leaderless >= cx.pace.patience + 2 * cx.pace.slow_beat;
        let wake = convener.tick(cx, admission.log(), |cx| admission.presence(cx, store), unprompted, force);
        if let Some(rightful) =
            convener.rightful().filter(|&node| node != cx.io.me && cx.now >= self.next_presence)
        {
            // Quickly at first, since nodes that start together should not wait for each other.
            self.next_presence = cx.now + (leaderless / 4).clamp(cx.pace.fast_beat, cx.pace.patience);
            let presence = admission.presence(cx, store);
            cx.send(rightful, Message::ColdStart(ColdMessage::Present(presence)));
        }
        self.verdict.take_if(|(_, heard)| cx.now - *heard > 4 * cx.pace.patience);
        if self.next_presence > cx.now { wake.min(self.next_presence) } else { wake }
    }

    /// In plain words, what keeps this node from a leader that has admitted it.
    pub fn trouble(&self, me: NodeId, now: Time) -> Option<String> {
        if let Some(refusal) = self.admission.refusal {
            return Some(refusal.into());
        }
        if let Some(leader) = self.leader(me, now) {
            let waiting = || format!("waiting for the leader, node {leader}, to admit this node");
            return (!self.admission.admitted).then(waiting);
        }
        let own = self.convener.as_ref().and_then(|convener| convener.verdict.as_ref());
        let verdict = own.or(self.verdict.as_ref().map(|(verdict, _)| verdict));
        let convener = self.convener.as_ref().and_then(Convener::rightful);
        Some(match (verdict, convener) {
            (Some(verdict), _) => verdict.clone(),
            (None, Some(convener)) if convener != me => format!(
                "this node hears neither a leader nor node {convener}, which would restart the cluster; check \
                 the network, and that a majority of members is up. A new node must first be added"
            ),
            _ => "the cluster is choosing a leader".into(),
        })
    }
}

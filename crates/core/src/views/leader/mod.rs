//! The Raft leader's duties: watching everybody, admitting nodes, assigning views, and committing recovery
//! points.
//!
//! It keeps nothing that matters: a new leader learns it all again from the log and from its heartbeats.

mod admission;
mod brief_word;
mod connectivity;
mod departures;
mod detector;
mod fallback;
mod heartbeat;
mod holders;
mod lag;
mod majority;
mod next_members;
mod preparation;
mod routes;
mod sick_nodes;
mod slow_holders;
mod succession;
mod view_changer;

use super::consensus::{ClusterEntry, Group, RaftStore};
use super::context::ControlContext;
use crate::types::Rare;
use crate::types::membership::Command;
use crate::types::messages::{Ack, ClusterState, Condition, ControlMessage, Order, VoterConfig, VoterId};
use crate::types::packet::Lane;
use crate::types::recovery_point::RecoveryPoint;
use crate::types::{Incarnation, NodeId, Time, ViewId};
use admission::install_snapshot;
use brief_word::BriefWord;
use departures::is_handing_over;
use detector::{FailureDetector, Peer, Standing};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use view_changer::ViewChanger;

const ORDERS: usize = 1024;
/// After so many handovers that came to nothing, it tries something else.
const HANDOVERS: u32 = 2;

#[derive(Default)]
pub(super) struct Leader {
    detector: FailureDetector,
    view_changer: ViewChanger,
    recovery_point: Option<(ViewId, RecoveryPoint)>,
    orders: VecDeque<Order>,
    word: BriefWord,
    /// Deciding takes a pass over all members, so it is done only on news, and at each heartbeat.
    news: bool,
    next_decision: Time,
    /// When it last had no entry that waited to be committed.
    idle_at: Time,
    /// How often in a row this node has stepped down since it could admit nobody. The disk that it needs may be only
    /// slow, so it waits four times as long each time.
    pub times_stuck: u32,
    next_handover: Time,
    /// How often each node has been asked to take over.
    handovers: BTreeMap<NodeId, u32>,
    /// Until then it leads even if it lags.
    stays_until: Time,
    /// It got the lead because it seemed to reach more members, or got it back. Each probe has another sample, so in a live view it
    /// does not pass the lead on for that reason.
    is_heir: bool,
    /// Nodes that it takes for dead, each with a follower that has just heard it.
    stranded: BTreeMap<NodeId, NodeId>,
    next_search: Time,
    next_warning: Time,
}

impl Leader {
    /// The `ousted` leader has been silent for a while already, which counts against it.
    pub fn new(
        cx: &mut ControlContext,
        group: &Group,
        ousted: Option<NodeId>,
        stays_until: Time,
        is_heir: bool,
        times_stuck: u32,
    ) -> Leader {
        cx.node.reached(Rare::Elected);
        let mut leader = Leader { stays_until, is_heir, times_stuck, idle_at: cx.now, ..Leader::default() };
        leader.word = BriefWord::new(cx.node.now);
        leader.state_changed(cx, group);
        if let Some(ousted) = ousted {
            leader.link_broken(cx, group, ousted, Lane::Data);
        }
        leader
    }

    pub fn state_changed(&mut self, cx: &mut ControlContext, group: &Group) {
        self.news = true;
        self.view_changer.state_changed(cx.now, group.state());
        self.detector.enrol(cx, group);
        let mut joined = Vec::new();
        for peer in self.detector.peers.values_mut().filter(|peer| peer.standing == Standing::Requesting) {
            if let Some((_, voter_id)) =
                peer.identity.filter(|&(_, voter_id)| group.state().voter_config.contains(voter_id))
            {
                peer.standing = Standing::Joined;
                joined.push(voter_id);
            }
        }
        install_snapshot(cx, group, joined);
    }

    pub fn receive(
        &mut self,
        cx: &mut ControlContext,
        group: &mut Group,
        from: NodeId,
        sender: Incarnation,
        message: ControlMessage,
    ) {
        let Some(peer) = self.detector.peers.get_mut(&from) else {
            if group.log().has_begun() && group.state().voters_are_the_members() {
                let members = group.state().members().iter().map(|member| member.id).collect();
                cx.send(from, ControlMessage::Dismissed(group.at(), members));
            }
            return;
        };
        match message {
            ControlMessage::Ack(ack) => self.hear_ack(cx, group, (from, sender), ack),
            ControlMessage::JoinRequest(voter_id, after) if voter_id.node() == from && voter_id.0 != 0 => {
                self.news |= peer.hear(cx.now, (sender, voter_id), Standing::Requesting);
                peer.requested_after = after;
                install_snapshot(
                    cx,
                    group,
                    Some(voter_id).filter(|&voter_id| group.state().voter_config.contains(voter_id)),
                );
            }
            ControlMessage::DataBytes(bytes) => peer.data_bytes = bytes,
            ControlMessage::HasFilledGaps => self.view_changer.preparation.hear_of_no_gaps(from),
            ControlMessage::Ping => self.detector.heartbeat_one(cx, group, from),
            ControlMessage::RecoveryPoint(view, recovery_point)
                if group.state().awaits_recovery_point(view) =>
            {
                (self.recovery_point, self.news) = (Some((view, recovery_point)), true);
            }
            ControlMessage::Complaint(view, complaint) => {
                self.view_changer.complain(cx.now, from, view, complaint);
                self.news = true;
            }
            ControlMessage::HubIsSilent(view) => {
                self.view_changer.hear_of_silent_hub(from, view);
                self.tell_silent_hub(cx, group.state(), from, view);
            }
            ControlMessage::IsStranded(node) if self.detector.peers.get(&node).is_some_and(Peer::is_down) => {
                if cx.node.outbox.routes.via(from).is_none() {
                    self.stranded.insert(node, from);
                } else {
                    self.search(cx);
                }
                if !self.is_heir {
                    self.view_changer.hear_of_stranded_member(cx.now);
                }
            }
            ControlMessage::ProbeResult(nonce, reach) => {
                self.news |= self.view_changer.connectivity.hear(from, nonce, reach)
            }
            ControlMessage::Order(order) => {
                self.word.hear(cx.node.now, &order.command);
                if self.orders.len() < ORDERS && !self.orders.contains(&order) {
                    self.orders.push_back(order);
                    self.news = true;
                }
            }
            _ => {}
        }
    }

    fn hear_ack(
        &mut self,
        cx: &mut ControlContext,
        group: &mut Group,
        (from, sender): (NodeId, Incarnation),
        ack: Ack,
    ) {
        if ack.term != group.term() || ack.voter_id.node() != from {
            return;
        }
        let standing = Standing::of(ack.admitted, ack.retiring);
        self.news |= self.detector.hear_answer(cx, from, (sender, ack.voter_id), standing, ack.condition);
        let Some(peer) = self.detector.peers.get_mut(&from) else { return };
        (peer.prefers_roles, peer.waits_in_vain) = (ack.prefers_roles, ack.waits_in_vain);
        (peer.only_reads_hang, peer.warm_in) = (ack.only_reads_hang, ack.warm_in);
        if let Some(sent) = ack.heartbeat_sent_us {
            self.detector.note_speed(cx, from, Time(sent), ack.load);
        }
        if !group.hear_ack(ack.voter_id) {
            cx.node.reached(Rare::FollowerFellBehindLog);
            install_snapshot(cx, group, [ack.voter_id]);
        }
        // In a small cluster the last answer to a poll is worth acting on at once.
        self.news |= self.view_changer.is_polling() && self.detector.peers.len() < 64;
    }

    pub fn hear_indirect_heartbeat(&mut self, cx: &mut ControlContext, from: NodeId) {
        self.detector.hear_indirect_heartbeat(cx, from);
    }

    pub fn link_broken(&mut self, cx: &mut ControlContext, group: &Group, peer: NodeId, lane: Lane) {
        self.news |= self.detector.link_broken(cx, group, peer, lane);
    }

    pub fn note_news(&mut self) {
        self.news = true;
    }

    pub fn note_tables(&mut self, me: NodeId, warm_in: ViewId, bytes: u64) {
        self.detector.peers.entry(me).and_modify(|me| (me.warm_in, me.data_bytes) = (warm_in, bytes));
    }

    pub fn standbys_are_warm(&self, state: &ClusterState) -> bool {
        detector::standbys_are_warm(&self.detector.peers, state)
    }

    pub fn down(&self) -> Vec<NodeId> {
        self.peers_where(|peer| peer.is_down() || peer.has_hung_disk())
    }

    pub fn sound(&self) -> Vec<NodeId> {
        self.peers_where(|peer| peer.is_up() && peer.is_caught_up())
    }

    fn peers_where(&self, holds: impl Fn(&Peer) -> bool) -> Vec<NodeId> {
        self.detector.peers.iter().filter(|(_, peer)| holds(peer)).map(|(&node, _)| node).collect()
    }

    pub fn tick(
        &mut self,
        cx: &mut ControlContext,
        group: &mut Group,
        store: &RaftStore,
        retiring: bool,
        condition: Condition,
        waits_in_vain: bool,
    ) -> Time {
        if !std::mem::take(&mut self.news) && cx.now < self.next_decision {
            return self.next_decision;
        }
        let has_sent_heartbeats = self.detector.tick(cx, group);
        if !self.view_changer.is_content() {
            // Raft's messages are not rerouted, so a node whose link is stalled would only hold up the next
            // view.
            self.detector.forget_indirect_heartbeats();
        } else if has_sent_heartbeats {
            self.detector.indirect_heartbeat(cx, group.term());
        }
        let timeout = self.view_changer.timeout(cx.timeouts);
        self.detector.mark_silent(
            cx,
            group.state(),
            timeout,
            self.view_changer.backed_off(cx.timeouts.grace),
        );
        let (identity, standing) =
            ((cx.node.incarnation, group.voter_id()), Standing::of(condition.can_work(), retiring));
        self.detector.hear_answer(cx, cx.node.me, identity, standing, condition);
        if let Some(me) = self.detector.peers.get_mut(&cx.node.me) {
            me.speed.note_sync(cx, cx.load(store.busy_for(cx.now)));
            (me.prefers_roles, me.waits_in_vain) = (cx.node.settings.prefers_roles, waits_in_vain);
        }
        // A leader that can commit nothing must fall silent, or its heartbeats would keep out a better one.
        // Where links are known to be dead, silence is more likely another partition than a backlog.
        let lingers =
            2 * if self.view_changer.connectivity.is_clear() { timeout } else { cx.timeouts.timeout };
        let has_majority = self.hears_majority(cx, group, lingers);
        let disk_hangs = condition == Condition::DiskHangs
            && self.detector.peers.get(&cx.node.me).is_none_or(Peer::has_lost_disk);
        // A majority has saved an entry that this node cannot, so the others would do better.
        let holds_them_up = disk_hangs && group.commit() > group.log().applied;
        if group.is_idle() {
            self.idle_at = cx.now;
            if self.times_stuck > 0 && !self.is_admitting(group) {
                self.times_stuck = 0;
            }
        }
        let patience = (3 * cx.timeouts.calm + 4 * cx.timeouts.write)
            .saturating_mul(4u32.saturating_pow(self.times_stuck));
        let is_stuck = cx.now - self.idle_at > patience && self.can_admit_nobody(group);
        self.times_stuck += u32::from(is_stuck);
        let longest_write = cx.timeouts.calm.max(cx.timeouts.own_longest_write());
        // No other leader would be quicker.
        let longest_write = longest_write * if self.detector.most_disks_are_slow { 2 } else { 1 };
        if !has_majority || holds_them_up || is_stuck || store.busy_for(cx.now) > longest_write {
            cx.node.reached(Rare::LeaderGaveUp);
            group.step_down();
            return cx.now;
        }
        let state = group.state();
        self.view_changer.probe(cx, state, &self.detector);
        self.view_changer.preparation.tick(cx, state);
        let must_go = retiring || state.leaving.contains(&cx.node.me) || !state.is_member(cx.node.me);
        let successor = self.successor(cx, group, must_go || disk_hangs || self.lags(cx) || self.is_sick(cx));
        let successor = successor.or_else(|| self.draw_successor(cx, group));
        if let Some(successor) = successor.filter(|_| !is_handing_over(cx, state, self.view_changer.entered))
        {
            self.hand_over(cx, group, successor);
        }
        self.keep_routes(cx, group, successor.is_some());
        if has_sent_heartbeats {
            self.warn_if_too_few_work(cx, state);
        }
        if let Some(entry) = self.next_entry(cx, group) {
            group.propose(&entry);
        }
        let soon = if self.view_changer.is_polling() {
            cx.now + cx.timeouts.fast_heartbeat / 5
        } else {
            Time::NEVER
        };
        self.next_decision = self.detector.next_heartbeat().min(soon);
        self.next_decision
    }

    /// No probe shows a fault of the data lane alone, so the hub must test that. But if the majority needs the hub, another
    /// view would mend nothing, and only put off the member's refusal.
    fn tell_silent_hub(&self, cx: &mut ControlContext, state: &ClusterState, member: NodeId, view: ViewId) {
        let members = state.view_members();
        let can_spare_one = self.detector.count_up(members) > members.len() / 2 + 1;
        let placement = state.placement().filter(|placement| placement.id == view && can_spare_one);
        let mut cells = placement.into_iter().flat_map(|placement| &placement.cells);
        if let Some(cell) = cells.find(|cell| cell.members.contains(&member)) {
            cx.send(cell.hub, ControlMessage::IsMissedBy(member));
        }
    }

    /// A member that hears a leader takes it that a majority works, unless it is told this.
    fn warn_if_too_few_work(&mut self, cx: &mut ControlContext, state: &ClusterState) {
        if cx.now >= self.next_warning && self.detector.too_few_work(state.view_members(), state.is_live()) {
            self.next_warning = cx.now + cx.timeouts.slow_heartbeat / 2;
            for node in self.peers_where(|peer| !peer.is_down()) {
                cx.send(node, ControlMessage::TooFewWork);
            }
        }
    }

    fn hears_majority(&self, cx: &ControlContext, group: &Group, within: Duration) -> bool {
        let answers =
            |voter_id: VoterId, peer: &Peer| peer.may_hold(voter_id) && peer.silent_for(cx.now) < within;
        self.has_majority(&group.state().voter_config, answers)
    }

    fn has_majority(&self, voter_config: &VoterConfig, counts: impl Fn(VoterId, &Peer) -> bool) -> bool {
        voter_config.has_majority(|voter_id| {
            self.detector.peers.get(&voter_id.node()).is_some_and(|peer| counts(voter_id, peer))
        })
    }

    /// The most urgent first: everybody is stalled while a view or its recovery point is due.
    fn next_entry(&mut self, cx: &mut ControlContext, group: &Group) -> Option<ClusterEntry> {
        // A new entry would leave the successor behind, and so cost it the election.
        if cx.now + cx.timeouts.timeout / 2 < self.next_handover {
            return None;
        }
        let state = group.state();
        let unconfirmed = self.word.unconfirmed(cx.node.now, &state.growth);
        self.view_changer.awaits_word = !unconfirmed.is_empty();
        if !unconfirmed.is_empty() && self.word.has_waited(cx.node.now) && group.is_idle() {
            return Some(ClusterEntry::WordLapsed(unconfirmed));
        }
        if let Some((view, recovery_point)) = self.recovery_point.take_if(|_| group.is_idle())
            && state.awaits_recovery_point(view)
        {
            return Some(ClusterEntry::RecoveryPoint(view, recovery_point));
        }
        let view = self.view_changer.tick(cx, group, &mut self.detector);
        if view.is_some() || !group.is_idle() || is_handing_over(cx, state, self.view_changer.entered) {
            return view;
        }
        if state.voter_config.is_joint() {
            return Some(ClusterEntry::Settle);
        }
        if state.resizing {
            return Some(ClusterEntry::Proceed);
        }
        if let Some(admission) = self.admission(cx, group) {
            return Some(admission);
        }
        let has_log =
            |node: &NodeId| state.voter_config.voter_id_of(*node).is_some_and(|id| group.has_caught_up(id));
        let informed = Vec::from_iter(state.growth.unaware.iter().copied().filter(has_log));
        if !informed.is_empty() {
            return Some(ClusterEntry::Informed(informed));
        }
        self.orders.retain(|order| !state.heeds(&order.command) && !state.overrules(order));
        self.orders
            .pop_front()
            .map(|order| state.allowed_of(order.command))
            .or_else(|| self.evict(cx, state))
            .map(ClusterEntry::Command)
    }

    fn evict(&self, cx: &mut ControlContext, state: &ClusterState) -> Option<Command> {
        let limit = cx.node.settings.evict_after.filter(|_| state.is_live())?;
        let overdue = |(node, peer): &(&NodeId, &Peer)| {
            peer.down_since.is_some_and(|since| cx.now - since >= limit) && !state.leaving.contains(node)
        };
        let mut nodes = Vec::new();
        for (&node, _) in self.detector.peers.iter().filter(overdue) {
            nodes.push(node);
            if !state.is_member(node) || !state.may_remove(&nodes) {
                nodes.pop();
            }
        }
        let stays = !state.leaving.contains(&cx.node.me) && state.is_member(cx.node.me);
        (!nodes.is_empty() && stays).then(|| {
            cx.node.reached(Rare::Evicted);
            Command::Remove(nodes)
        })
    }
}

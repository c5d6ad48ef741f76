//! The Raft leader's duties: watching everybody, admitting nodes, assigning views, and committing recovery
//! points.
//!
//! It keeps nothing that matters: a new leader learns it all again from the log and from its heartbeats.

mod connectivity;
mod detector;
mod fallback;
mod lag;
mod slow_holders;
mod survivors;
mod view_changer;

use super::consensus::{ClusterEntry, Group, RaftStore, VoterChange, voters};
use super::context::ControlContext;
use super::lookout;
use crate::types::Rare;
use crate::types::membership::Command;
use crate::types::messages::{Ack, ClusterState, Condition, ControlMessage, Order, VoterConfig, VoterId};
use crate::types::packet::Lane;
use crate::types::recovery_point::RecoveryPoint;
use crate::types::{Format, Incarnation, NodeId, Time, ViewId};
use detector::{FailureDetector, Peer, Standing};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use survivors::Survivors;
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
    /// Deciding takes a pass over all members, so it is done only on news, and at each heartbeat.
    news: bool,
    /// The silent members that a forced start waits for, as of the last decision.
    pub awaited: Vec<NodeId>,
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
            return cx.send(from, ControlMessage::Dismissed(group.at()));
        };
        match message {
            ControlMessage::Ack(ack) => self.hear_ack(cx, group, (from, sender), ack, None),
            ControlMessage::AckWith(ack, condition) => {
                self.hear_ack(cx, group, (from, sender), ack, Some(condition))
            }
            ControlMessage::JoinRequest(voter_id, after) if voter_id.node() == from && voter_id.0 != 0 => {
                self.news |= peer.hear(cx.now, (sender, voter_id), Standing::Requesting);
                peer.requested_after = after;
                install_snapshot(
                    cx,
                    group,
                    Some(voter_id).filter(|&voter_id| group.state().voter_config.contains(voter_id)),
                );
            }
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
            ControlMessage::Order(order) if self.orders.len() < ORDERS && !self.orders.contains(&order) => {
                self.orders.push_back(order);
                self.news = true;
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
        condition: Option<Condition>,
    ) {
        if ack.term != group.term() || ack.voter_id.node() != from {
            return;
        }
        let standing = Standing::of(ack.admitted, ack.retiring);
        self.news |= self.detector.hear_answer(cx, from, (sender, ack.voter_id), standing, condition);
        let Some(peer) = self.detector.peers.get_mut(&from) else { return };
        (peer.prefers_roles, peer.newest_format) = (ack.prefers_roles, Some(ack.newest_format));
        peer.is_caught_up = condition.map(|condition| condition == Condition::Sound).or(peer.is_caught_up);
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

    pub fn hear_reply(&mut self, from: NodeId, sender: Incarnation, is_caught_up: bool) {
        let is_known = |peer: &&mut Peer| peer.identity.is_some_and(|(process, _)| process == sender);
        if let Some(peer) = self.detector.peers.get_mut(&from).filter(is_known) {
            self.news |= peer.is_caught_up.replace(is_caught_up) != Some(is_caught_up);
        }
    }

    pub fn hear_indirect_heartbeat(&mut self, cx: &mut ControlContext, from: NodeId) {
        self.detector.hear_indirect_heartbeat(cx, from);
    }

    pub fn link_broken(&mut self, cx: &mut ControlContext, group: &Group, peer: NodeId, lane: Lane) {
        self.news |= self.detector.link_broken(cx, group, peer, lane);
    }

    pub fn has_asked_successor(&self) -> bool {
        !self.handovers.is_empty()
    }

    pub fn note_news(&mut self) {
        self.news = true;
    }

    pub fn down(&self) -> Vec<NodeId> {
        self.peers_where(|peer| peer.is_down() || peer.has_hung_disk())
    }

    pub fn sound(&self) -> Vec<NodeId> {
        self.peers_where(|peer| peer.is_up() && peer.condition == Some(Condition::Sound))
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
        self.detector.hear_answer(cx, cx.node.me, identity, standing, Some(condition));
        if let Some(me) = self.detector.peers.get_mut(&cx.node.me) {
            me.note_sync(cx, cx.load(store.busy_for(cx.now)));
            me.prefers_roles = cx.node.settings.prefers_roles;
            me.newest_format = Some(cx.node.settings.newest_format);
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
        let patience = (3 * cx.timeouts.calm).saturating_mul(4u32.saturating_pow(self.times_stuck));
        let is_stuck = cx.now - self.idle_at > patience && self.can_admit_nobody(group);
        self.times_stuck += u32::from(is_stuck);
        if !has_majority || holds_them_up || is_stuck || store.busy_for(cx.now) > cx.timeouts.calm {
            cx.node.reached(Rare::LeaderGaveUp);
            group.step_down();
            return cx.now;
        }
        let state = group.state();
        self.awaited = Survivors::of(cx, state, &self.detector).map_or(Vec::new(), |all| all.silent());
        self.view_changer.probe(cx, state, &self.detector);
        let must_go = retiring || state.leaving.contains(&cx.node.me) || !state.is_member(cx.node.me);
        let successor = self.successor(cx, group, must_go || disk_hangs || self.lags(cx));
        let successor = successor.or_else(|| self.draw_successor(cx, group));
        if let Some(successor) = successor {
            self.hand_over(cx, group, successor);
        }
        self.keep_routes(cx, group, successor.is_some());
        if has_sent_heartbeats {
            self.tell_of_hung_disks(cx, state);
            self.ask_who_is_caught_up(cx, state);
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

    /// A leader with better links costs less than routes do. So it opens none until it has looked for one.
    fn keep_routes(&mut self, cx: &mut ControlContext, group: &Group, has_successor: bool) {
        let is_looking = self.view_changer.may_find_better_leader(cx);
        let (routes, peers) = (&mut cx.node.outbox.routes, &self.detector.peers);
        // A node that is not up passes on no data. But it passes on votes, which its own admission may need.
        let is_admitted = |node: NodeId| view_changer::is_admitted(&self.detector, node);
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
    fn search(&mut self, cx: &mut ControlContext) {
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
    fn tell_of_hung_disks(&self, cx: &mut ControlContext, state: &ClusterState) {
        if state.format >= Format::FIXES
            && self.detector.peers.values().any(Peer::has_hung_disk)
            && self.detector.majority_is_unready(state.view_members())
        {
            for node in self.peers_where(|peer| !peer.is_down()) {
                cx.send(node, ControlMessage::TooFewDisks);
            }
        }
    }

    /// A leader that has been removed must know. In format 27 no answer to a heartbeat says so.
    fn ask_who_is_caught_up(&self, cx: &mut ControlContext, state: &ClusterState) {
        if !state.is_member(cx.node.me) {
            for node in self.peers_where(|peer| peer.is_up() && peer.condition.is_none()) {
                cx.send(node, ControlMessage::Call(lookout::NONCE));
            }
        }
    }

    /// Whether it should give way to a node whose links may be quicker.
    pub fn lags(&self, cx: &ControlContext) -> bool {
        cx.now >= self.stays_until && self.detector.lag_of(cx.node.me, lag::VERDICT) > cx.timeouts.lag
    }

    fn hears_majority(&self, cx: &ControlContext, group: &Group, within: Duration) -> bool {
        let answers =
            |voter_id: VoterId, peer: &Peer| peer.may_hold(voter_id) && peer.silent_for(cx.now) < within;
        self.has_majority(&group.state().voter_config, answers)
    }

    /// Whether some ask to join, and the voters' majority needs one that may save nothing. Only a cold start helps then.
    fn can_admit_nobody(&self, group: &Group) -> bool {
        let works = |voter_id, peer: &Peer| peer.may_hold(voter_id) && !peer.is_down() && !peer.is_unready();
        self.is_admitting(group) && !self.has_majority(&group.state().voter_config, works)
    }

    /// Whether a node asks to join, or waits for its old voter id to be dropped.
    fn is_admitting(&self, group: &Group) -> bool {
        let outgoing = &group.state().voter_config.outgoing;
        self.detector.peers.iter().filter(|(_, peer)| !peer.is_down()).any(|(&node, peer)| {
            let has_old_id = voters::find(outgoing, node).is_some_and(|old| !peer.may_hold(old));
            peer.standing == Standing::Requesting || peer.standing == Standing::Joined && has_old_id
        })
    }

    fn has_majority(&self, voter_config: &VoterConfig, counts: impl Fn(VoterId, &Peer) -> bool) -> bool {
        voter_config.has_majority(|voter_id| {
            self.detector.peers.get(&voter_id.node()).is_some_and(|peer| counts(voter_id, peer))
        })
    }

    /// Unless the leader `gives_way` anyhow, a successor must be better placed to open the view. So
    /// leadership stops moving, even if the absentees are really gone.
    fn successor(&self, cx: &ControlContext, group: &Group, gives_way: bool) -> Option<NodeId> {
        let (state, connectivity) = (group.state(), &self.view_changer.connectivity);
        let misses_some = connectivity.shows_absentees() && self.detector.peers.values().any(Peer::is_down);
        if !gives_way && !misses_some {
            return None;
        }
        // Even a node that is behind takes over from a removed leader. So that asks one only if no other will do.
        let may_do = |(node, peer): (&NodeId, &Peer)| {
            let has_failed = self.handovers.get(node).is_some_and(|&times| times >= HANDOVERS);
            stays(state, *node) && peer.is_up() && peer.is_caught_up != Some(false) && !has_failed
        };
        let wants_sound = !state.is_member(cx.node.me) && self.detector.peers.iter().any(may_do);
        let fit = |&(&node, peer): &(&NodeId, &Peer)| {
            let is_sound_enough = !wants_sound || peer.is_caught_up == Some(true);
            let is_better = gives_way || connectivity.placing(node) > connectivity.placing(cx.node.me);
            may_take_over(cx, group, node, peer) && is_sound_enough && is_better
        };
        let (&successor, _) = self.detector.peers.iter().filter(fit).max_by_key(|&(&node, peer)| {
            let is_quick = self.detector.is_among_most(peer, cx.timeouts);
            (
                // Such a node most likely abstains.
                peer.condition != Some(Condition::CatchingUp),
                // In format 27 it does not say so, and shows it only by ignoring a handover.
                Reverse(self.handovers.get(&node).filter(|_| peer.condition.is_none())),
                connectivity.placing(node),
                connectivity.allows(node),
                is_quick,
                peer.rank.is_watched,
                Reverse(peer.rank.number),
            )
        })?;
        Some(successor)
    }

    /// For a leader whose own data links seem to fail. It cannot tell who else is like that, but they are a minority. By
    /// rank, the lead could go round among them for ever.
    fn draw_successor(&self, cx: &mut ControlContext, group: &Group) -> Option<NodeId> {
        let ViewChanger { connectivity, fallback, .. } = &self.view_changer;
        if !self.view_changer.has_tried_everything(group.state()) {
            return None;
        }
        let fit = self.detector.peers.iter().filter(|&(&node, peer)| {
            may_take_over(cx, group, node, peer)
                && peer.is_caught_up != Some(false)
                && connectivity.allows(node)
        });
        let (shunned, others): (Vec<NodeId>, _) =
            fit.map(|(&node, _)| node).partition(|&node| fallback.shuns(node));
        cx.node.rng.choice(if others.is_empty() { shunned } else { others })
    }

    fn hand_over(&mut self, cx: &mut ControlContext, group: &Group, successor: NodeId) {
        if cx.now >= self.next_handover && group.is_idle() {
            cx.node.reached(Rare::HandedOverLeadership);
            self.next_handover = cx.now + cx.timeouts.timeout;
            *self.handovers.entry(successor).or_default() += 1;
            cx.send(successor, ControlMessage::TakeOver { absentees_in: self.view_changer.absentees_in() });
        }
    }

    /// The most urgent first: everybody is stalled while a view or its recovery point is due.
    fn next_entry(&mut self, cx: &mut ControlContext, group: &Group) -> Option<ClusterEntry> {
        // A new entry would leave the successor behind, and so cost it the election.
        if cx.now + cx.timeouts.timeout / 2 < self.next_handover {
            return None;
        }
        let state = group.state();
        if let Some((view, recovery_point)) = self.recovery_point.take_if(|_| group.is_idle())
            && state.awaits_recovery_point(view)
            && !Survivors::of(cx, state, &self.detector).is_some_and(|all| all.are_left_out())
        {
            return Some(ClusterEntry::RecoveryPoint(view, recovery_point));
        }
        let view = self.view_changer.tick(cx, group, &mut self.detector);
        if view.is_some() || !group.is_idle() {
            return view;
        }
        if state.voter_config.is_joint() {
            return Some(ClusterEntry::Settle);
        }
        if state.resizing {
            return Some(ClusterEntry::Proceed);
        }
        if let Some(change) = self.change_voters(group) {
            cx.node.reached(Rare::ChangedVoterIds);
            let is_new = |voter_id: &&VoterId| !state.voter_config.contains(**voter_id);
            let joined =
                change.voters.iter().chain(&change.learners).filter(is_new).filter_map(|&voter_id| {
                    let (process, _) =
                        self.detector.peers[&voter_id.node()].identity.filter(|&(_, own)| own == voter_id)?;
                    Some((voter_id.node(), process))
                });
            let joined = joined.collect();
            return Some(ClusterEntry::ChangeVoters(change, joined));
        }
        let detector = &self.detector;
        self.orders.retain(|order| {
            !state.heeds(&order.command)
                && !state.overrules(order)
                && all_can_follow(&order.command, detector)
        });
        self.orders
            .pop_front()
            .map(|order| state.allowed_of(order.command))
            .or_else(|| self.evict(cx, state))
            .map(ClusterEntry::Command)
    }

    /// Every member votes and every joiner learns, each from the newest voter id that it has asked for.
    fn change_voters(&self, group: &Group) -> Option<VoterChange> {
        let (state, mut next) = (group.state(), VoterConfig::default());
        let (voter_config, me) = (&state.voter_config, group.voter_id().node());
        for (&node, peer) in &self.detector.peers {
            // Any other join request is from before the newest process joined, maybe from one that is long
            // dead.
            let requests_join = peer.standing == Standing::Requesting
                && peer.requested_after == state.generations.newest(node);
            let asked_for = peer.identity.filter(|_| requests_join).map(|(_, voter_id)| voter_id);
            // A removed leader leaves its own removal from Raft to its successor, but may first have to admit
            // a node that restarted.
            let votes_still = !state.is_member(me) && voters::find(&voter_config.voters, node).is_some();
            // A forced minority is removing such a latecomer. With a vote, its death could end their majority.
            let is_late = state.forced
                && state.leaving.contains(&node)
                && voters::find(&voter_config.voters, node).is_none();
            if state.is_member(node) && !is_late || votes_still {
                // Only a forced minority leaves a member without a voter id, and that one is on its way out.
                let vacant = (!state.leaving.contains(&node)).then_some(VoterId::vacant(node));
                next.voters.extend(asked_for.or(voter_config.voter_id_of(node)).or(vacant));
            } else if state.expects(node) {
                let voter_id = asked_for.or(voters::find(&voter_config.learners, node));
                next.learners.extend(voter_id.filter(|&voter_id| !voter_config.votes(voter_id)));
            }
        }
        let workable = self.has_majority(&next, |voter_id, peer| peer.may_hold(voter_id) && !peer.is_down());
        (next != *voter_config && workable && next.votes(group.voter_id()))
            .then(|| voter_config.difference_to(&next))
    }

    fn evict(&self, cx: &mut ControlContext, state: &ClusterState) -> Option<Command> {
        let limit = cx.node.settings.evict_after.filter(|_| state.is_live())?;
        let overdue = |(node, peer): &(&NodeId, &Peer)| {
            peer.down_since.is_some_and(|since| cx.now - since >= limit) && !state.leaving.contains(node)
        };
        let nodes: Vec<NodeId> = self.detector.peers.iter().filter(overdue).map(|(&node, _)| node).collect();
        let nodes: Vec<NodeId> = nodes.into_iter().filter(|&node| state.is_member(node)).collect();
        let stays = !state.leaving.contains(&cx.node.me) && state.is_member(cx.node.me);
        (!nodes.is_empty() && stays).then(|| {
            cx.node.reached(Rare::Evicted);
            Command::Remove(nodes)
        })
    }
}

fn stays(state: &ClusterState, node: NodeId) -> bool {
    state.is_member(node) && !state.leaving.contains(&node)
}

/// Whether another node is up, stays, and has all of Raft's log.
fn may_take_over(cx: &ControlContext, group: &Group, node: NodeId, peer: &Peer) -> bool {
    let state = group.state();
    let has_log =
        peer.identity.is_some_and(|(_, id)| state.voter_config.votes(id) && group.has_caught_up(id));
    node != cx.node.me && peer.is_up() && has_log && stays(state, node)
}

/// This only spares the operator a mistake. A node that does not speak the agreed format stays out, which is safe.
fn all_can_follow(command: &Command, detector: &FailureDetector) -> bool {
    let &Command::Upgrade(format) = command else { return true };
    detector.peers.values().all(|peer| !peer.is_down() && peer.newest_format >= Some(format))
}

fn install_snapshot(cx: &mut ControlContext, group: &Group, voter_ids: impl IntoIterator<Item = VoterId>) {
    let mut log = None;
    for to in voter_ids {
        let log = log.get_or_insert_with(|| Arc::new(group.log().clone())).clone();
        cx.send(
            to.node(),
            ControlMessage::InstallSnapshot { from: group.voter_id(), to, term: group.term(), log },
        );
    }
}

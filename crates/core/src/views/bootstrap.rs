//! The cold start: founding a Raft group when there is none, or too few of its voter ids are left alive.
//!
//! The member with the lowest id coordinates it; or the next, if that one is missing; or whichever the operator
//! tells to start without some. If that takes long, the others try in turn. It takes three steps:
//! 1. A *census* finds the most advanced log, and waits until [enough](objection) of that log's members
//!    are here. It disturbs nothing, and refuses to go on if too many disks are blank.
//! 2. A *roll call* has each give up its voter id and draw one that only the bootstrap coordinator knows.
//! 3. Each *confirms* that it still has that voter id and no other, and records the new group's number.
//!
//! Between steps 2 and 3, then, there was a moment when no group had a majority, and the logs were as reported.
//! Every committed entry was on a majority of disks, one of which is here and neither lost nor put back, so the
//! most advanced log has them all. The new group starts from it. For the same reason its number is greater than
//! that of any earlier group, even one that only a missing member has joined.

use super::best_log::{Best, forked, objection};
use super::consensus::FIRST_GROUP;
use super::context::{ControlContext, SLOWEST_WRITE};
use super::crash_loops::CrashLoops;
use crate::types::Rare;
use crate::types::membership::Member;
use crate::types::messages::{ColdMessage, ControlMessage, Position, Presence, RaftLog, VoterId};
use crate::types::quorum::early_votes;
use crate::types::trouble::Trouble;
use crate::types::{NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// How often the time for an attempt may double. It then outlasts two writes that are too slow to count.
const DOUBLINGS: u32 = 3;

/// Every node without a leader has one, in case it turns out to be the coordinator.
#[derive(Default)]
pub(super) struct BootstrapCoordinator {
    present: BTreeMap<NodeId, (Presence, Time)>,
    best: Option<Best>,
    attempt: Option<Attempt>,
    /// Attempts that have run out of time for want of a confirmation, which waits for a disk.
    overdue: u32,
    crash_loops: CrashLoops,
    orders: Orders,
    /// Since when enough have been here.
    complete_since: Option<Time>,
    news: bool,
    next_decision: Time,
    next_census: Time,
    next_fetch: Time,
    pub verdict: Option<Trouble>,
}

/// What the operator has told this node.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Orders {
    pub census: bool,
    pub written_off: Vec<NodeId>,
}

struct Attempt {
    nonce: u64,
    deadline: Time,
    called: BTreeSet<NodeId>,
    pledges: BTreeMap<NodeId, Presence>,
    /// Those that know that they have not caught up, beside the blank ones.
    behind: BTreeSet<VoterId>,
    /// Those with a vote were a majority, and have elected nobody. Links may be dead, so no vote is spare.
    follows_failed_election: bool,
    confirmed: BTreeSet<NodeId>,
    written_off: Vec<NodeId>,
}

impl Attempt {
    fn group_number(&self, best: &Best) -> u64 {
        let promised = self.pledges.values().map(|presence| presence.promised);
        promised.fold(best.log.group_number, u64::max).saturating_add(1).max(FIRST_GROUP)
    }

    /// The members that are known to be behind, less as many as a majority needs.
    fn spare_voters(&self, best: &Best) -> Vec<&Presence> {
        if self.follows_failed_election {
            return Vec::new();
        }
        let members = best.log.state.members();
        let here = members.iter().filter_map(|member| self.pledges.get(&member.id));
        let (mut behind, others): (Vec<&Presence>, Vec<_>) =
            here.partition(|presence| presence.blank || self.behind.contains(&presence.voter_id));
        behind.sort_by_key(|presence| presence.blank);
        behind.into_iter().skip(early_votes(members.len(), others.len())).collect()
    }
}

impl BootstrapCoordinator {
    pub fn address(&self, node: NodeId) -> Option<&Member> {
        self.best.as_ref()?.log.state.address(node)
    }

    /// Which node should coordinate, as far as this one knows.
    pub fn rightful(&self) -> Option<NodeId> {
        Some(self.best.as_ref()?.log.state.members()[0].id)
    }

    /// Which node should if that one is missing.
    pub fn second(&self) -> Option<NodeId> {
        Some(self.best.as_ref()?.log.state.members().get(1)?.id)
    }

    /// Whether this node coordinates, cannot go on, and has not heard that one.
    pub fn waits_for(&self, node: NodeId) -> bool {
        let is_needed = self.best.as_ref().is_some_and(|best| best.needed.contains(&node));
        self.verdict.is_some() && is_needed && !self.present.contains_key(&node)
    }

    /// Those that a start would have. They may be too few, unless this node takes a census.
    pub fn here(&self) -> Vec<NodeId> {
        let needed = self.best.iter().flat_map(|best| &best.needed);
        needed.copied().filter(|node| self.present.contains_key(node)).collect()
    }

    /// Whether that node is no member, as far as this one knows. It then has no mandate, whatever its orders.
    pub fn leaves_out(&self, node: NodeId) -> bool {
        self.best.as_ref().is_some_and(|best| !best.log.state.is_member(node))
    }

    pub fn receive(&mut self, cx: &mut ControlContext, from: NodeId, message: ColdMessage) {
        match message {
            ColdMessage::Present(presence) => {
                self.crash_loops.note(cx, &presence);
                self.news |= self.present.insert(from, (presence, cx.now)).is_none();
                if let Some(verdict) = self.verdict.clone() {
                    send(cx, from, ColdMessage::Verdict(verdict));
                    send(cx, from, ColdMessage::AskForStranded);
                }
            }
            ColdMessage::Fetched(log) if log.is_valid() => self.consider(&log),
            ColdMessage::Behind(voter_id) if voter_id.node() == from => {
                self.attempt.iter_mut().for_each(|attempt| _ = attempt.behind.insert(voter_id))
            }
            ColdMessage::Pledged { nonce, presence } => self.hear_pledge(cx, from, nonce, presence),
            ColdMessage::Confirmed(voter_id) => self.hear_confirmation(cx, from, voter_id),
            _ => {}
        }
    }

    fn consider(&mut self, log: &RaftLog) {
        if self.attempt.is_none() && self.best.as_ref().is_none_or(|best| log.end() > best.log.end()) {
            (self.best, self.news, self.next_census) = (Some(Best::new(log.clone())), true, Time(0));
        }
    }

    /// `own` is this node's log.
    pub fn tick(
        &mut self,
        cx: &mut ControlContext,
        own: &RaftLog,
        me: impl Fn(&ControlContext) -> Presence,
        leaderless: Duration,
        orders: Orders,
    ) -> Time {
        if let Some(attempt) = &self.attempt {
            if cx.now < attempt.deadline {
                return attempt.deadline;
            }
            self.overdue += u32::from(attempt.pledges.len() == attempt.called.len());
            self.abandon(cx);
        }
        self.orders = orders;
        if !std::mem::take(&mut self.news) && cx.now < self.next_decision {
            return self.next_decision;
        }
        self.next_decision = cx.now + cx.timeouts.grace;
        self.consider(own);
        self.present.retain(|_, (_, heard)| cx.now - *heard < 4 * cx.timeouts.timeout);
        self.present.insert(cx.node.me, (me(cx), cx.now));
        if !self.fetch_better_log(cx) {
            self.decide(cx, leaderless);
        }
        self.next_decision
    }

    /// Returns whether there is a better log to fetch.
    fn fetch_better_log(&mut self, cx: &mut ControlContext) -> bool {
        let have = self.best.as_ref().map_or(Position::default(), |best| best.log.end());
        let furthest = self.present.iter().max_by_key(|(_, (presence, _))| presence.position);
        let Some((&node, _)) = furthest.filter(|(_, (presence, _))| presence.position > have) else {
            return false;
        };
        if cx.now >= self.next_fetch {
            self.next_fetch = cx.now + cx.timeouts.fast_heartbeat;
            send(cx, node, ColdMessage::Fetch);
        }
        true
    }

    /// Whether this node is the first, stands in for that, has the operator's orders, or has its turn.
    fn has_mandate(&self, cx: &ControlContext, leaderless: Duration) -> bool {
        let members = self.best.as_ref().map_or(&[][..], |best| best.log.state.members());
        let Some(rank) = members.iter().position(|member| member.id == cx.node.me) else { return false };
        let is_missing = |node| !self.present.contains_key(&node) || self.crash_loops.has(cx, node);
        let is_first = rank <= 1 && members[..rank].iter().all(|member| is_missing(member.id));
        // A dead link may hide a member from the first. One at a time, since a census goes to everybody.
        let turn = leaderless.as_micros()
            / (2 * cx.timeouts.calm + 2 * cx.timeouts.writes_of_election()).as_micros().max(1);
        let has_turn = rank > 0 && turn % members.len() as u128 == rank as u128;
        is_first || has_turn || self.orders != Orders::default()
    }

    fn decide(&mut self, cx: &mut ControlContext, leaderless: Duration) {
        if !self.has_mandate(cx, leaderless) {
            (self.verdict, self.complete_since) = (None, None);
            return;
        }
        let Some(best) = &mut self.best else { return };
        let presence_of = |node| Some(&self.present.get(&node)?.0);
        best.needed = &best.logged | &best.may_have_joined(cx, presence_of);
        let state = &best.log.state;
        let ask_around = is_worth_asking_around(cx, leaderless)
            || self.orders != Orders::default()
            || self.present.len() > 1;
        // Not those of the log: it may be an old copy, and they may have come back since.
        let written_off = self.orders.written_off.clone();
        let here = best.needed.iter().filter_map(|node| Some((*node, self.present.get(node)?.0.clone())));
        let mut here: BTreeMap<NodeId, Presence> = here.collect();
        // A node in a crash loop may never confirm. So it counts as missing, if it can be spared with no loss.
        let mut steady = here.clone();
        steady.retain(|&node, _| node == cx.node.me || !self.crash_loops.has(cx, node));
        if steady.len() < here.len() && objection(best, &steady, &written_off).is_none() {
            here = steady;
        }
        if ask_around && cx.now >= self.next_census {
            self.next_census = cx.now + cx.timeouts.timeout;
            // A slow node stays present only if it is asked before its last answer is old.
            let is_recent = |(_, heard): &(Presence, Time)| cx.now - *heard < 2 * cx.timeouts.timeout;
            let fresh = |node: &NodeId| *node == cx.node.me || self.present.get(node).is_some_and(is_recent);
            // One that only another's file names has no address here, and must speak first.
            let listed = || cx.node.settings.members.iter().chain(&cx.node.settings.joiners);
            let has_address = |node: &NodeId| {
                state.address(*node).is_some()
                    || self.present.contains_key(node)
                    || listed().any(|it| it.id == *node)
            };
            let (me, unheard) = (
                cx.me(),
                Vec::from_iter(best.needed.iter().filter(|node| !fresh(node) && has_address(node))),
            );
            unheard.into_iter().for_each(|&node| send(cx, node, ColdMessage::Census(me.clone())));
        }
        let stranger = self.present.values().find(|(presence, _)| best.is_unaware_of(presence));
        self.verdict = stranger
            .map(|(stranger, _)| forked(best, stranger))
            .or_else(|| objection(best, &here, &written_off));
        self.complete_since = self.verdict.is_none().then(|| self.complete_since.unwrap_or(cx.now));
        let Some(since) = self.complete_since else { return };
        // If enough voter ids seem to be alive, an ordinary election gets its chance first. So does the last
        // member, which would otherwise miss epochs and have to catch up.
        let awaits_one = best.needed.iter().any(|id| !here.contains_key(id) && !written_off.contains(id));
        let alive = |voter_id: VoterId| {
            here.get(&voter_id.node()).is_some_and(|presence| presence.voter_id == voter_id)
        };
        let could_elect = state.voter_config.has_majority(alive);
        // Each founder saves its new log first.
        let writes = if could_elect { 2 * cx.timeouts.writes_of_election() } else { Duration::ZERO };
        if !(awaits_one || could_elect) || cx.now - since >= cx.timeouts.calm + writes {
            self.call_the_roll(cx, here.into_keys().collect(), written_off, could_elect);
        }
    }

    fn call_the_roll(
        &mut self,
        cx: &mut ControlContext,
        called: BTreeSet<NodeId>,
        written_off: Vec<NodeId>,
        follows_failed_election: bool,
    ) {
        let (nonce, coordinator) = (cx.node.rng.u64(..), cx.me());
        let generations = &self.best.as_ref().expect("a census has found a log").log.state.generations;
        for &node in &called {
            let (coordinator, generation) = (coordinator.clone(), generations.newest(node));
            send(cx, node, ColdMessage::RollCall { nonce, coordinator, generation });
        }
        // Two coordinators spoil each other's roll calls, and must not try again in step.
        let jitter = cx.timeouts.timeout * u32::from(nonce as u8) / 256;
        let time = 3 * cx.timeouts.timeout + 2 * cx.timeouts.slow_heartbeat + jitter;
        let deadline = cx.now + time;
        let (pledges, behind, confirmed) = Default::default();
        self.attempt = Some(Attempt {
            nonce,
            deadline,
            called,
            pledges,
            behind,
            follows_failed_election,
            confirmed,
            written_off,
        });
    }

    fn abandon(&mut self, cx: &mut ControlContext) {
        cx.node.reached(Rare::ColdStartAbandoned);
        *self = BootstrapCoordinator {
            best: self.best.take(),
            overdue: self.overdue,
            crash_loops: std::mem::take(&mut self.crash_loops),
            ..BootstrapCoordinator::default()
        };
    }

    fn hear_pledge(&mut self, cx: &mut ControlContext, from: NodeId, nonce: u64, presence: Presence) {
        let (Some(attempt), Some(best)) = (&mut self.attempt, &self.best) else { return };
        if attempt.nonce != nonce || !attempt.called.contains(&from) || attempt.pledges.contains_key(&from) {
            return;
        }
        attempt.pledges.insert(from, presence);
        if attempt.pledges.len() < attempt.called.len() {
            return;
        }
        // The census was only a guess. The pledges are what counts.
        let outdone = attempt.pledges.values().any(|presence| presence.position > best.log.end());
        let hinted = best.may_have_joined(cx, |node| attempt.pledges.get(&node));
        if outdone
            || !hinted.is_subset(&best.needed)
            || objection(best, &attempt.pledges, &attempt.written_off).is_some()
        {
            return self.abandon(cx);
        }
        for spare in attempt.spare_voters(best) {
            send(cx, spare.member.id, ColdMessage::Abstain(spare.voter_id));
        }
        let write = attempt
            .pledges
            .values()
            .map(|presence| presence.write)
            .max()
            .unwrap_or_default()
            .min(SLOWEST_WRITE);
        attempt.deadline =
            cx.now + (attempt.deadline - cx.now) * (1 << self.overdue.min(DOUBLINGS)) + 3 * write;
        let (group_number, enrol) = (attempt.group_number(best), best.log.group_number == 0);
        for (&node, presence) in &attempt.pledges {
            send(cx, node, ColdMessage::Confirm { voter_id: presence.voter_id, group_number, enrol, write });
        }
    }

    fn hear_confirmation(&mut self, cx: &mut ControlContext, from: NodeId, voter_id: VoterId) {
        let (Some(attempt), Some(best)) = (&mut self.attempt, &self.best) else { return };
        let voter_id_of = |node: NodeId| attempt.pledges.get(&node).map(|presence| presence.voter_id);
        if voter_id_of(from) != Some(voter_id)
            || !attempt.confirmed.insert(from)
            || attempt.confirmed != attempt.called
        {
            return;
        }
        let (written_off, others): (Vec<NodeId>, Vec<NodeId>) =
            best.needed.difference(&attempt.called).partition(|node| attempt.written_off.contains(node));
        cx.node.reached(match (others.is_empty(), written_off.is_empty()) {
            (false, _) => Rare::ColdStartWithoutOne,
            (_, false) => Rare::ColdStartWithoutWrittenOff,
            _ => Rare::ColdStart,
        });
        let mut state = best.log.state.clone();
        assert!(
            !state.lineage.is_unfinished()
                && attempt.pledges.values().all(|p| !state.lineage.is_foreign_to(&p.lineage)),
            "a group is founded on two histories"
        );
        state.refound(voter_id_of);
        state.write_off(&attempt.written_off);
        assert!(
            state.written_off.iter().all(|node| attempt.written_off.contains(node)),
            "a write-off has outlasted its start"
        );
        // Those that are here are not lost, whatever was said of them.
        state.count_on(&Vec::from_iter(&attempt.called & &state.written_off));
        for (&node, presence) in
            attempt.pledges.iter().filter(|(_, p)| state.voter_config.contains(p.voter_id))
        {
            state.generations.note_joined(node, presence.incarnation);
        }
        let log = Arc::new(RaftLog::begin(attempt.group_number(best), state));
        let from = voter_id_of(cx.node.me).expect("the bootstrap coordinator is a member");
        for &to in
            log.state.voter_config.voters.iter().filter(|voter_id| attempt.called.contains(&voter_id.node()))
        {
            cx.send(to.node(), ControlMessage::InstallSnapshot { from, to, term: 1, log: log.clone() });
        }
    }
}

/// Whether no leader is likely to call any more.
pub(super) fn is_worth_asking_around(cx: &ControlContext, leaderless: Duration) -> bool {
    leaderless >= cx.timeouts.timeout + 2 * cx.timeouts.slow_heartbeat
}

fn send(cx: &mut ControlContext, to: NodeId, message: ColdMessage) {
    cx.send(to, ControlMessage::ColdStart(message));
}

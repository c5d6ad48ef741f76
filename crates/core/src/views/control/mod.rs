//! The control plane of one node, once its log is loaded: its pieces, and the tick that keeps them in step with Raft.

mod cold_start;
mod inbox;

use super::absences::Absences;
use super::bootstrap::BootstrapCoordinator;
use super::condition::SelfCheck;
use super::consensus::RaftStore;
use super::context::ControlContext;
use super::follower::Follower;
use super::hearsay::Hearsay;
use super::joining::Joining;
use super::leader::Leader;
use super::loading::Loading;
use super::prober::Prober;
use super::requests::LeaderRequests;
use super::standby_wait::StandbyWait;
use super::stranded::Stranded;
use crate::link::HeardHeartbeats;
use crate::table::Map;
use crate::types::inspect::Standings;
use crate::types::membership::Member;
use crate::types::messages::{ClusterState, Condition, RaftLog};
use crate::types::packet::Lane;
use crate::types::trouble::Trouble;
use crate::types::{NodeId, Time, ViewId};

pub(super) struct Control {
    pub joining: Joining,
    pub requests: LeaderRequests,
    follower: Follower,
    indirect_heartbeats: HeardHeartbeats,
    pub prober: Prober,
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
    /// When it last had a leader and a live view.
    served_at: Time,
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
    /// Until then the leader's word holds, that too few members work.
    too_few_work_until: Time,
    hearsay: Option<Hearsay>,
    /// Not after a cold start, when nobody else could take its clients.
    pub standby_wait: StandbyWait,
    pub loading: Loading,
    pub missed_by: Vec<NodeId>,
    pub absences: Absences,
}

impl Control {
    pub fn new(cx: &mut ControlContext, log: RaftLog, knows_of_a_cluster: bool) -> Control {
        let mut stranded = Stranded::default();
        stranded.note_in_step(cx);
        Control {
            joining: Joining::new(cx, log, knows_of_a_cluster),
            requests: LeaderRequests::default(),
            follower: Follower::default(),
            indirect_heartbeats: HeardHeartbeats::default(),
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
            served_at: Time(0),
            keeps_out_until: Time(0),
            verdict: None,
            strangers: Map::default(),
            changed: false,
            self_check: SelfCheck::default(),
            has_working_majority: false,
            too_few_work_until: Time(0),
            hearsay: None,
            standby_wait: StandbyWait::default(),
            loading: Loading::default(),
            missed_by: Vec::new(),
            absences: Absences::default(),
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

    pub fn hearsay(&self, me: NodeId, now: Time) -> Option<Standings> {
        self.hearsay.as_ref()?.standings(self.leader(me, now)?, now)
    }

    pub fn disk_hangs(&self) -> bool {
        self.joining.condition == Condition::DiskHangs
    }

    pub fn sound(&self) -> Vec<NodeId> {
        self.leader.as_ref().map_or(Vec::new(), |(_, leader)| leader.sound())
    }

    pub fn link_broken(&mut self, cx: &mut ControlContext, peer: NodeId, lane: Lane) {
        self.prober.link_broken(cx, peer, lane);
        match (&mut self.leader, self.joining.group()) {
            (Some((_, leader)), Some(group)) => leader.link_broken(cx, group, peer, lane),
            _ => self.follower.link_broken(cx, peer, lane),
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
        // A founding is no start, so only a live view sets this back.
        if self.joining.admitted && self.state().is_live() && self.leader(cx.node.me, cx.now).is_some() {
            self.served_at = cx.now;
        }
        let limit = match cx.now - self.served_at >= 5 * cx.timeouts.calm {
            true => cx.timeouts.own_longest_write().max(2 * cx.timeouts.longest_write),
            false => cx.timeouts.longest_write,
        };
        self.is_too_slow_to_start = self.self_check.hangs_for(cx, store, limit);
        let condition = self.self_check.condition(cx, store);
        self.joining.only_reads_hang =
            condition == Condition::DiskHangs && self.self_check.only_reads_hang(cx, store);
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
                self.absences.end_lead(leader.has_asked_successor());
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
        let (abstains, waits_in_vain) = (self.joining.abstains(cx), self.joining.waits_in_vain);
        let mut wake = match (self.joining.group(), &mut self.leader) {
            (Some(group), Some((_, leader))) => {
                leader.tick(cx, group, store, retiring, condition, waits_in_vain)
            }
            (Some(_), None) if abstains => cx.now + cx.timeouts.fast_heartbeat,
            (Some(group), None) => self.follower.tick(cx, group, store, is_reluctant),
            (None, _) => cx.now + cx.timeouts.slow_heartbeat,
        };
        self.pump(cx, store);
        if let Some((_, leader)) = &mut self.leader {
            leader.note_tables(cx.node.me, self.joining.warm_in, self.joining.data_bytes.unwrap_or(0));
            if !self.standby_wait.is_over {
                let state = &self.joining.log().state;
                self.standby_wait.hear(cx, state, leader.standbys_are_warm(state));
            }
        }
        if self.state().is_live() {
            self.loading.note_live_view();
        }
        let leader = self.leader(cx.node.me, cx.now);
        let election = 2 * (cx.timeouts.timeout + cx.timeouts.slow_heartbeat);
        self.has_working_majority = (leader.is_some() || self.follower.leaderless_for(cx.now) < election)
            && cx.now >= self.too_few_work_until;
        if cx.now < self.too_few_work_until {
            wake = wake.min(self.too_few_work_until);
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

//! Watching the leader, and standing for election in ranked order when it is gone.
//!
//! A candidate must reach every node, so hundreds of them at once would swamp each other. The leader ranks
//! its followers; the first stands as soon as it misses the leader, and each other only well after the last.

use super::breaks::Breaks;
use super::consensus::{Group, RaftStore};
use super::context::{ControlContext, Timeouts};
use super::lookout::{Canvass, Lookout};
use crate::types::Rare;
use crate::types::messages::{
    ClusterState, ControlMessage, IndirectHeartbeat, RaftKind, RaftMessage, SuccessionRank,
};
use crate::types::packet::Lane;
use crate::types::{NodeId, Time};
use std::sync::Arc;
use std::time::Duration;

/// Requests for a vote that are held at once, at most.
const DOUBTS: usize = 4;
/// The first few in line keep a link open to everybody, in clusters of this size or more. Opening hundreds at
/// once, with TLS, takes so long that the next in line would start doing the same.
const PREPARED: u16 = 3;
const LARGE: usize = 100;
/// Links opened at each heartbeat, on the first pass over the members. Later passes, for nodes that restart,
/// open one.
const HELLOS: usize = 8;
/// Over how many slots the campaigns of those who have waited for one election are spread.
const STAGGER: u16 = 8;

#[derive(Default)]
pub(super) struct Follower {
    /// The leader last heard from, even if it has been silent since.
    pub leader: Option<NodeId>,
    /// When the leader is taken for gone, unless it is heard again.
    trusted_until: Time,
    rank: SuccessionRank,
    next_campaign: Time,
    /// How far other candidates may put that off.
    campaign_by: Option<Time>,
    campaigns: u32,
    /// Whether this campaign has been passed on to a node with a better log.
    deferred: bool,
    /// Candidates who say that the leader is gone, while this node asks the leader itself. So one node that
    /// cannot hear the leader cannot depose it.
    doubts: Vec<RaftMessage>,
    pinged: bool,
    breaks: Breaks,
    hellos_sent: usize,
    pub lookout: Lookout,
    canvass: Canvass,
}

impl Follower {
    pub fn is_led(&self, now: Time) -> bool {
        now < self.trusted_until
    }

    pub fn leaderless_for(&self, now: Time) -> Duration {
        now - self.trusted_until
    }

    pub fn hear_leader(&mut self, cx: &ControlContext, leader: NodeId, rank: SuccessionRank) {
        let silence = if rank.is_watched {
            cx.timeouts.timeout
        } else {
            cx.timeouts.timeout + 2 * cx.timeouts.slow_heartbeat
        };
        let trusted_until = cx.now + silence;
        let next_campaign = trusted_until + turn(cx.timeouts, rank);
        let (leader, hellos_sent) = (Some(leader), self.hellos_sent);
        *self = Follower { leader, hellos_sent, trusted_until, rank, next_campaign, ..Follower::default() };
    }

    pub fn hear_indirect_heartbeat(
        &mut self,
        cx: &mut ControlContext,
        way: NodeId,
        indirect_heartbeat: IndirectHeartbeat,
    ) {
        if self.leader == Some(indirect_heartbeat.from) {
            self.hear_leader(cx, indirect_heartbeat.from, self.rank);
            let IndirectHeartbeat { from, term, stamp, .. } = indirect_heartbeat;
            let answer = IndirectHeartbeat::signed(&cx.node.for_links(), from, term, stamp);
            cx.send(way, ControlMessage::IndirectHeartbeat(answer));
        }
    }

    pub fn prepare_to_lead(&mut self, cx: &mut ControlContext, state: &ClusterState) {
        let members = state.members();
        if self.rank.is_watched
            && self.rank.number < PREPARED
            && members.len() >= LARGE
            && state.has_recovery_point()
        {
            for _ in 0..if self.hellos_sent < members.len() { HELLOS } else { 1 } {
                cx.send(members[self.hellos_sent % members.len()].id, ControlMessage::Hello);
                self.hellos_sent += 1;
            }
        }
    }

    /// For a node that has just taken a voter id, or given up leading: no leader, and no rank but `number`.
    pub fn start_over(&mut self, cx: &ControlContext, number: usize) {
        let rank = SuccessionRank { is_watched: false, number: number as u16 };
        let next_campaign =
            cx.now + 2 * cx.timeouts.timeout + cx.timeouts.writes_of_election() + turn(cx.timeouts, rank);
        *self = Follower { trusted_until: cx.now, rank, next_campaign, ..Follower::default() };
    }

    pub fn campaign_now(&mut self, now: Time) {
        self.next_campaign = now;
    }

    /// A candidate has found this node's log to be better than its own. But it may be the only one that
    /// reaches a majority, so it gets the log too: just what it could have got, late, from the leader that
    /// wrote it.
    pub fn hear_nomination(&mut self, cx: &mut ControlContext, group: &Group, candidate: NodeId) {
        let Some(to) = group.state().voter_config.voter_id_of(candidate).filter(|_| !self.is_led(cx.now))
        else {
            return;
        };
        if self.campaigns == 0 {
            self.campaign_now(cx.now);
        }
        cx.node.reached(Rare::CandidateGivenBetterLog);
        let log = Arc::new(group.log().clone());
        cx.send(
            candidate,
            ControlMessage::InstallSnapshot { from: group.voter_id(), to, term: log.end().term, log },
        );
    }

    /// A leader whose port refuses a dial is not waited for. If only this node is refused, the others withhold their votes.
    pub fn link_broken(&mut self, cx: &mut ControlContext, peer: NodeId, lane: Lane) {
        if self.leader == Some(peer) && self.is_led(cx.now) {
            self.breaks.note(lane);
            if self.breaks.show_refusal() {
                self.trusted_until = cx.now;
            } else {
                // A ping may have been lost with the link.
                self.pinged &= lane != Lane::Control;
                self.ask_leader(cx);
            }
            let after_watched = if self.rank.is_watched { Duration::ZERO } else { 2 * cx.timeouts.timeout };
            let campaign = self.trusted_until + after_watched + turn(cx.timeouts, self.rank);
            self.next_campaign = self.next_campaign.min(campaign);
        }
    }

    fn ask_leader(&mut self, cx: &mut ControlContext) {
        if let (Some(leader), false) = (self.leader, self.pinged) {
            self.pinged = true;
            self.trusted_until = self.trusted_until.min(cx.now + cx.timeouts.grace);
            cx.send(leader, ControlMessage::Ping);
        }
    }

    pub fn receive(&mut self, cx: &mut ControlContext, group: &mut Group, message: RaftMessage) {
        if matches!(message.kind, RaftKind::PreVote | RaftKind::Vote) {
            self.lookout.note_sign(cx.now);
        }
        if message.kind == RaftKind::PreVoted {
            self.canvass.hear(message.from.node());
        }
        match message.kind {
            RaftKind::PreVote if self.is_led(cx.now) => {
                self.ask_leader(cx);
                if self.doubts.len() < DOUBTS {
                    self.doubts.push(message);
                }
                return;
            }
            RaftKind::PreVote => {
                // Another candidate would most likely do no better. But this one may be deaf, so not for
                // ever.
                let wait = turn(cx.timeouts, self.rank).mul_f32(cx.timeouts.size).max(2 * cx.timeouts.grace);
                let limit = *self.campaign_by.get_or_insert(self.next_campaign + 8 * wait);
                self.hold_off(cx.timeouts, (cx.now + wait).min(limit));
            }
            RaftKind::Vote => self.hold_off(cx.timeouts, cx.now + cx.timeouts.timeout),
            RaftKind::PreVoted if message.reject && group.is_canvassing() && !self.deferred => {
                self.deferred = true;
                cx.send(message.from.node(), ControlMessage::Nominate);
            }
            RaftKind::PreVoted | RaftKind::Voted if !message.reject => {
                self.hold_off(cx.timeouts, cx.now + cx.timeouts.timeout)
            }
            _ => {}
        }
        group.step(message);
    }

    /// Gives an election that is under way the time to finish. If it fails, those who waited must not all
    /// stand at once: with a bare majority, any two candidates split the vote.
    fn hold_off(&mut self, timeouts: Timeouts, until: Time) {
        let until = until + timeouts.writes_of_election();
        self.next_campaign =
            self.next_campaign.max(until + timeouts.grace * u32::from(self.rank.number % STAGGER));
    }

    pub fn tick(
        &mut self,
        cx: &mut ControlContext,
        group: &mut Group,
        store: &RaftStore,
        is_reluctant: bool,
    ) -> Time {
        if self.is_led(cx.now) {
            // The next heartbeat normally comes first. The alarm is for noticing this node's own pauses.
            let heartbeat =
                if self.rank.is_watched { cx.timeouts.fast_heartbeat } else { cx.timeouts.slow_heartbeat };
            return self.trusted_until.min(cx.now + 2 * heartbeat);
        }
        for request in std::mem::take(&mut self.doubts) {
            self.receive(cx, group, request);
        }
        // A node that is about to stop, or whose disk hangs, leads only if nobody else will.
        let due = self.next_campaign + if is_reluctant { 2 * cx.timeouts.timeout } else { Duration::ZERO };
        let wake = self.lookout.tick(cx, group.state().members(), self.trusted_until, due);
        if cx.now < wake {
            return wake;
        }
        if !group.campaign(store, false) {
            return cx.now + cx.timeouts.fast_heartbeat;
        }
        cx.node.reached(Rare::Campaign);
        self.canvass.end(cx, group.state().members());
        self.lookout.note_sign(cx.now);
        (self.campaigns, self.deferred, self.campaign_by) = (self.campaigns + 1, false, None);
        let pause = (cx.timeouts.timeout + turn(cx.timeouts, self.rank)) * self.campaigns.min(2);
        self.next_campaign =
            cx.now + pause + cx.timeouts.writes_of_election() + cx.timeouts.grace.mul_f32(cx.node.rng.f32());
        self.next_campaign
    }
}

/// In a large cluster the gaps widen, so that even a long time without a majority draws only a few nodes into
/// campaigning.
fn turn(timeouts: Timeouts, rank: SuccessionRank) -> Duration {
    let number = f32::from(rank.number);
    timeouts.grace.mul_f32(number + timeouts.size * number * (number - 1.0) / 2.0)
}

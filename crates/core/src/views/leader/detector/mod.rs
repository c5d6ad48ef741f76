//! The leader's failure detector. Silence counts from a question that went unanswered, so it tests the link
//! both ways, and blames nobody for a heartbeat that the leader was late to send.
//!
//! The leader sees everybody through its own links, which may be the slow ones. So it judges each node
//! against the *usual* delay, the median of all voters', and if that is long, it is the leader that lags.
//!
//! A link may also stall for a second, with both its ends up. So the leader sends *indirect heartbeats* to a
//! silent node by way of others, long before its time is up. That delays no verdict on a node that is really
//! gone.
//!
//! Disks are compared too. While most are slow, a new view would take long and mend nothing, so only a disk that hangs
//! for twice the limit is given up.

mod speed;
mod standings;

pub(super) use speed::Speed;
pub(super) use standings::standbys_are_warm;

use super::heartbeat::send_heartbeat;
use super::lag::SUSPICION;
use crate::types::Rare;
use crate::types::membership::{Generation, Member};
use crate::types::messages::{
    ClusterState, Condition, ControlMessage, IndirectHeartbeat, Load, SuccessionRank, Unsound, VoterId,
};
use crate::types::packet::Lane;
use crate::types::{Incarnation, NodeId, Time, ViewId};
use crate::views::breaks::Breaks;
use crate::views::consensus::Group;
use crate::views::context::{ControlContext, Timeouts};
use speed::UsualSpeed;
use standings::unsound;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// Followers without a role who are made watched nodes, to be first in line for the leadership.
const SUCCESSORS: usize = 6;
/// Through how many other nodes a watched node is sent each indirect heartbeat. The rest, who are many, get
/// one route.
const WAYS: usize = 3;

#[derive(Default)]
pub(super) struct FailureDetector {
    /// Everybody who is a member, is about to be one, or still has a voter id. The leader too.
    pub peers: BTreeMap<NodeId, Peer>,
    pub usual_delay: Duration,
    usual_sync: Duration,
    pub most_disks_are_slow: bool,
    next_fast_heartbeat: Time,
    next_slow_heartbeat: Time,
}

#[derive(Default)]
pub(super) struct Peer {
    /// Who it last said it was.
    pub identity: Option<(Incarnation, VoterId)>,
    pub standing: Standing,
    /// If it asks to join: the generation that it knew to be the newest.
    pub requested_after: Generation,
    pub answered: Option<Time>,
    /// The first question since its last answer, by whatever way.
    asked: Option<Time>,
    /// The first since its last answer over its own link.
    link_asked: Option<Time>,
    /// A link to it has broken since its last answer.
    hinted: bool,
    breaks: Breaks,
    /// About its slowest answer of the last few hundred.
    pub slowest: Duration,
    pub speed: Speed,
    /// Since when it has said that its disk hangs.
    hangs_since: Option<Time>,
    pub down_since: Option<Time>,
    pub rank: SuccessionRank,
    /// As it last said.
    pub prefers_roles: bool,
    pub waits_in_vain: bool,
    pub only_reads_hang: bool,
    pub warm_in: ViewId,
    pub data_bytes: u64,
    /// As its last answer said. A request to join does not say.
    pub condition: Option<Condition>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Standing {
    #[default]
    Unknown,
    Requesting,
    /// It has a voter id, but is not admitted yet, or cannot work.
    Joined,
    Admitted,
    Retiring,
}

impl Peer {
    pub fn is_down(&self) -> bool {
        self.down_since.is_some()
    }

    /// Whether it can be counted on to store fragments, as far as the leader knows.
    pub fn is_up(&self) -> bool {
        !self.is_down() && matches!(self.standing, Standing::Unknown | Standing::Admitted)
    }

    pub fn is_caught_up(&self) -> bool {
        self.condition == Some(Condition::Sound)
    }

    /// Whether it has said that it is not caught up.
    pub fn is_behind(&self) -> bool {
        self.condition.is_some() && !self.is_caught_up()
    }

    pub fn has_hung_disk(&self) -> bool {
        self.condition == Some(Condition::DiskHangs)
    }

    /// Whether it answers, but cannot take part in a view yet.
    pub fn is_unready(&self) -> bool {
        !self.is_down() && (self.standing == Standing::Joined || self.has_hung_disk())
    }

    pub fn is_ready(&self) -> bool {
        !self.is_down() && !self.is_unready() && self.standing != Standing::Requesting
    }

    /// Whether its disk hangs, and is no longer [waited for](FailureDetector::hear_answer).
    pub fn has_lost_disk(&self) -> bool {
        self.has_hung_disk() && self.standing == Standing::Joined
    }

    pub fn silent_for(&self, now: Time) -> Duration {
        self.asked.map_or(Duration::ZERO, |asked| now - asked)
    }

    fn link_silent_for(&self, now: Time) -> Duration {
        self.link_asked.map_or(Duration::ZERO, |asked| now - asked)
    }

    /// A link that stays silent is dead, and its other end is then left to time out.
    fn may_be_stalled(&self, now: Time, timeouts: Timeouts) -> bool {
        self.is_up()
            && !self.hinted
            && (timeouts.grace..timeouts.longest_stall).contains(&self.link_silent_for(now))
    }

    fn has_refused(&self) -> bool {
        self.breaks.show_refusal()
    }

    pub fn is_doubtful(&self, now: Time, timeout: Duration) -> bool {
        self.hinted || self.silent_for(now) >= timeout / 2
    }

    /// Whether `voter_id` may still be alive.
    pub fn may_hold(&self, voter_id: VoterId) -> bool {
        self.identity.map_or(voter_id != VoterId::vacant(voter_id.node()), |(_, own)| own == voter_id)
    }

    /// Returns whether that is news.
    pub fn hear(&mut self, now: Time, identity: (Incarnation, VoterId), standing: Standing) -> bool {
        let news = self.is_down() || (self.identity, self.standing) != (Some(identity), standing);
        let took = if self.is_down() { Duration::ZERO } else { self.silent_for(now) };
        *self = Peer {
            slowest: took.max(self.slowest - self.slowest / 128),
            identity: Some(identity),
            standing,
            answered: Some(now),
            rank: self.rank,
            prefers_roles: self.prefers_roles,
            speed: self.speed,
            warm_in: if self.identity == Some(identity) { self.warm_in } else { ViewId(0) },
            data_bytes: if self.identity == Some(identity) { self.data_bytes } else { 0 },
            ..Peer::default()
        };
        news
    }
}

impl Standing {
    pub fn of(is_ready: bool, retiring: bool) -> Standing {
        match (is_ready, retiring) {
            (false, _) => Standing::Joined,
            (true, false) => Standing::Admitted,
            (true, true) => Standing::Retiring,
        }
    }
}

impl FailureDetector {
    /// Follows a change of state, and greets whoever is new.
    pub fn enrol(&mut self, cx: &mut ControlContext, group: &Group) {
        let state = group.state();
        let counts = |node: NodeId| state.expects(node) || state.voter_config.voter_id_of(node).is_some();
        self.peers.retain(|&node, _| counts(node));
        let new = |node: &NodeId| !self.peers.contains_key(node) && counts(*node);
        let new: BTreeSet<NodeId> = state.everybody().map(|member| member.id).filter(new).collect();
        self.peers.extend(new.iter().map(|&node| (node, Peer::default())));
        self.rank(cx.node.me, state);
        self.next_fast_heartbeat = self.next_fast_heartbeat.min(cx.now + cx.timeouts.fast_heartbeat);
        self.heartbeat(cx, group, |node, _| new.contains(&node));
    }

    /// Members without a role, one from each cell if there are enough, and outside the leader's site first.
    /// Their order does not otherwise depend on who leads, so that they keep the use of links they have
    /// opened.
    fn successors(&self, me: NodeId, state: &ClusterState) -> Vec<NodeId> {
        let site = |node: NodeId| state.address(node).map(|member| member.site);
        let may_lead = |node: &NodeId| {
            *node != me
                && self.peers.get(node).is_some_and(Peer::is_up)
                && state.is_member(*node)
                && !state.leaving.contains(node)
                && !holds_role(state, *node)
        };
        let cells: Vec<Vec<NodeId>> = match state.placement() {
            Some(placement) => placement.cells.iter().map(|cell| cell.members.clone()).collect(),
            None => vec![state.members().iter().map(|member| member.id).collect()],
        };
        let mut line = Vec::new();
        for (index, cell) in cells.iter().enumerate() {
            let free = cell.iter().copied().filter(may_lead).take(SUCCESSORS).enumerate();
            line.extend(
                free.map(|(nth, node)| (nth, site(node) == site(me), spread(index, cells.len()), node)),
            );
        }
        line.sort_unstable();
        line.into_iter().take(SUCCESSORS).map(|(.., node)| node).collect()
    }

    /// Successors come first, then the other watched nodes, then the rest. Neighbours in the line are far
    /// apart in the cluster, so that no failure of a rack or a site takes many in a row.
    fn rank(&mut self, me: NodeId, state: &ClusterState) {
        let successors = self.successors(me, state);

        let count = self.peers.len();
        let mut line: Vec<_> =
            self.peers.iter_mut().enumerate().filter(|(_, (node, _))| **node != me).collect();
        let place = |node: NodeId| successors.iter().position(|&successor| successor == node);
        line.sort_by_cached_key(|(index, (node, peer))| {
            (
                place(**node).unwrap_or(SUCCESSORS),
                !peer.is_up(),
                !state.is_member(**node),
                spread(*index, count),
            )
        });
        let needed = BTreeSet::from_iter(state.placement().into_iter().flat_map(|view| view.needed()));
        let mut numbers = [0u16; 2];
        for (_, (&node, peer)) in line {
            peer.speed.set_needed(needed.contains(&node));
            let is_watched = place(node).is_some() || holds_role(state, node);
            let number = &mut numbers[usize::from(is_watched)];
            peer.rank = SuccessionRank { is_watched, number: *number };
            *number = number.saturating_add(1);
        }
    }

    /// Returns whether the hint is news.
    pub fn link_broken(&mut self, cx: &mut ControlContext, group: &Group, node: NodeId, lane: Lane) -> bool {
        let is_news = |peer: &&mut Peer| !peer.hinted || lane == Lane::Control && !peer.has_refused();
        let Some(peer) = self.peers.get_mut(&node).filter(is_news) else { return false };
        peer.hinted = true;
        peer.breaks.note(lane);
        if !peer.is_down() && !peer.has_refused() {
            self.heartbeat_one(cx, group, node);
        }
        true
    }

    /// Takes in what a node says of itself, and returns whether that is news. While most disks are slow, one that hangs
    /// is waited for as long again: its node keeps the standing that it had.
    pub fn hear_answer(
        &mut self,
        cx: &ControlContext,
        node: NodeId,
        identity: (Incarnation, VoterId),
        standing: Standing,
        condition: Condition,
    ) -> bool {
        let Some(peer) = self.peers.get_mut(&node) else { return false };
        let hangs_since = (condition == Condition::DiskHangs).then(|| peer.hangs_since.unwrap_or(cx.now));
        let is_waited_for = self.most_disks_are_slow
            && peer.identity == Some(identity)
            && !peer.is_down()
            && hangs_since.is_some_and(|since| cx.now - since < cx.timeouts.own_longest_write());
        let news = peer.hear(cx.now, identity, if is_waited_for { peer.standing } else { standing });
        (peer.condition, peer.hangs_since) = (Some(condition), hangs_since);
        news
    }

    pub fn note_speed(&mut self, cx: &ControlContext, node: NodeId, sent: Time, load: Load) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        let usual = UsualSpeed {
            delay: self.usual_delay,
            sync: (!self.most_disks_are_slow).then_some(self.usual_sync),
        };
        peer.speed.note_answer(cx, sent, load, peer.slowest, usual);
    }

    /// Marks those who have been silent for too long, and the leader if it lags.
    pub fn mark_silent(
        &mut self,
        cx: &ControlContext,
        state: &ClusterState,
        timeout: Duration,
        grace: Duration,
    ) {
        let voters = state.voter_config.voters.iter().filter_map(|voter_id| self.peers.get(&voter_id.node()));
        let voters = voters.filter(|peer| !peer.is_down());
        self.usual_delay =
            lower_median(voters.clone().map(|p| p.speed.round_trip.max(p.silent_for(cx.now))).collect());
        let slow = voters.clone().filter(|peer| peer.speed.had_slow_write(cx.now) || peer.has_hung_disk());
        self.most_disks_are_slow = 2 * slow.count() > voters.clone().count();
        self.usual_sync = lower_median(voters.map(|peer| peer.speed.sync).collect());
        for peer in self.peers.values_mut() {
            let allowed = match peer.hinted {
                true if peer.has_refused() => grace / 16,
                true => grace,
                // One that has lately been slow is more likely busy than gone.
                false => (3 * peer.slowest).clamp(timeout, 4 * timeout),
            };
            if peer.silent_for(cx.now) >= allowed + self.usual_delay {
                peer.down_since.get_or_insert(cx.now);
            }
        }
        if let Some(me) = self.peers.get_mut(&cx.node.me) {
            // Most nodes are seldom asked, and a few rounds of late answers may be the leader's own work.
            let late_by =
                self.usual_delay.saturating_sub(Duration::from_micros(cx.node.longest_recent_poll_us()));
            me.speed.lag.note(cx.now, late_by, cx.timeouts.lag_period.max(cx.timeouts.slow_heartbeat));
        }
    }

    pub fn count_up(&self, members: &[Member]) -> usize {
        members.iter().filter(|member| self.peers.get(&member.id).is_some_and(Peer::is_up)).count()
    }

    /// By how much that node has been late throughout so many periods.
    pub fn lag_of(&self, node: NodeId, periods: usize) -> Duration {
        self.peers.get(&node).map_or(Duration::ZERO, |peer| peer.speed.lag.throughout(periods))
    }

    /// The median of these nodes.
    pub fn usual(&self, nodes: &[NodeId], measure: impl Fn(&Speed) -> Duration) -> Duration {
        lower_median(nodes.iter().filter_map(|node| Some(measure(&self.peers.get(node)?.speed))).collect())
    }

    /// Whether an epoch or a probe should do without it.
    pub fn seems_to_lag(&self, node: NodeId, timeouts: Timeouts) -> bool {
        self.lag_of(node, SUSPICION) > timeouts.lag
    }

    /// Whether it is about as far away as most. One that is nearer may share the leader's slow link.
    pub fn is_among_most(&self, peer: &Peer, timeouts: Timeouts) -> bool {
        peer.speed.round_trip.abs_diff(self.usual_delay) <= timeouts.lag
    }

    pub fn next_heartbeat(&self) -> Time {
        self.next_fast_heartbeat
    }

    /// Sends the heartbeats that are due, and returns whether any were.
    pub fn tick(&mut self, cx: &mut ControlContext, group: &Group) -> bool {
        if cx.now < self.next_fast_heartbeat {
            return false;
        }
        self.next_fast_heartbeat =
            cx.now + if self.peers.len() > 1 { cx.timeouts.fast_heartbeat } else { cx.timeouts.calm };
        if cx.now >= self.next_slow_heartbeat {
            self.next_slow_heartbeat = cx.now + cx.timeouts.slow_heartbeat;
            self.rank(cx.node.me, group.state());
            let unsound = unsound(&self.peers, group.state());
            for (&node, peer) in &mut self.peers {
                ask(cx, group, node, peer, unsound.clone());
            }
        } else {
            self.heartbeat(cx, group, |_, peer| peer.rank.is_watched && !peer.is_down());
        }
        true
    }

    /// Routes are tried in the order of succession: the first have links open to everybody, and neighbours in
    /// the line are far apart.
    pub fn indirect_heartbeat(&self, cx: &mut ControlContext, term: u64) {
        let (me, now, timeouts) = (cx.node.me, cx.now, cx.timeouts);
        let wanted = |peer: &Peer| peer.asked.is_some() && peer.may_be_stalled(now, timeouts);
        if cx.node.settings.timing.reroute_after.is_none() || !self.peers.values().any(wanted) {
            return;
        }
        // By a slow route, no answer could come in time.
        let is_quick = |peer: &Peer| peer.speed.round_trip.max(peer.link_silent_for(now)) < timeouts.grace;
        let is_a_way = |peer: &Peer| peer.rank.is_watched && peer.is_up() && is_quick(peer);
        let mut ways =
            Vec::from_iter(self.peers.iter().filter(|&(&node, peer)| node != me && is_a_way(peer)));
        ways.sort_by_key(|(_, way)| way.rank.number);
        let signed = IndirectHeartbeat::signed(&cx.node.for_links(), me, term, now.0);
        for (&to, peer) in self.peers.iter().filter(|(_, peer)| wanted(peer)) {
            let at_once = if peer.rank.is_watched { WAYS.min(ways.len()) } else { 1 };
            let tries = (peer.link_silent_for(now) - timeouts.grace).div_duration_f32(timeouts.fast_heartbeat)
                as usize;
            for &(&way, _) in ways.iter().cycle().skip(tries * at_once).take(at_once) {
                cx.send(way, ControlMessage::IndirectHeartbeat(IndirectHeartbeat { to, ..signed.clone() }));
            }
        }
    }

    pub fn forget_indirect_heartbeats(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.asked = peer.link_asked);
    }

    pub fn hear_indirect_heartbeat(&mut self, cx: &mut ControlContext, from: NodeId) {
        if let Some(peer) = self.peers.get_mut(&from).filter(|peer| peer.may_be_stalled(cx.now, cx.timeouts))
        {
            cx.node.reached(Rare::SilentNodeAnsweredByAnotherWay);
            (peer.asked, peer.speed.vouched_at) = (None, cx.now);
        }
    }

    pub fn heartbeat_one(&mut self, cx: &mut ControlContext, group: &Group, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            ask(cx, group, node, peer, None);
        }
    }

    pub fn heartbeat(
        &mut self,
        cx: &mut ControlContext,
        group: &Group,
        chosen: impl Fn(NodeId, &Peer) -> bool,
    ) {
        for (&node, peer) in self.peers.iter_mut().filter(|(node, peer)| chosen(**node, peer)) {
            ask(cx, group, node, peer, None);
        }
    }
}

fn lower_median(mut spans: Vec<Duration>) -> Duration {
    match spans.len().checked_sub(1) {
        Some(last) => *spans.select_nth_unstable(last / 2).1,
        None => Duration::ZERO,
    }
}

fn holds_role(state: &ClusterState, node: NodeId) -> bool {
    state.placement().is_some_and(|placement| placement.holders.contains_key(&node))
}

fn ask(cx: &mut ControlContext, group: &Group, node: NodeId, peer: &mut Peer, unsound: Option<Arc<Unsound>>) {
    if node != cx.node.me {
        peer.asked.get_or_insert(cx.now);
        peer.link_asked.get_or_insert(cx.now);
        send_heartbeat(cx, group, node, peer.rank, unsound);
    }
}

/// A sort key that puts the middle of `0..count` first, then the quarters, and so on, with 0 last.
fn spread(index: usize, count: usize) -> u32 {
    let place = ((index * count.next_power_of_two()).div_ceil(count)) as u32;
    place.reverse_bits().wrapping_sub(1)
}

//! The leader's failure detector. Silence counts from a question that went unanswered, so it tests the link
//! both ways, and blames nobody for a heartbeat that the leader was late to send.
//!
//! The leader sees everybody through its own links, which may be the slow ones. So it judges each node against
//! the *usual* delay, the median of all voters', and if that is long, it is the leader that lags.
//!
//! A link may also stand still for a second, with both its ends well. So the leader *hails* a silent node by way of
//! others, long before its time is up. That delays no verdict on a node that is really gone.

use super::lag::Lag;
use crate::views::consensus::{Generation, Group, Seat, State};
use crate::views::context::{Context, Pace};
use crate::views::message::{Ack, Beat, Hail, Rank};
use crate::views::{Member, Message};
use crate::{Incarnation, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Followers without a role who are made officers, to be first in line for the leadership.
const SUCCESSORS: usize = 6;
/// By how many ways an officer is hailed at each heartbeat. Others, who are many, are hailed by one.
const WAYS: usize = 3;

#[derive(Default)]
pub(super) struct Watch {
    /// Everybody who is a member, is about to be one, or still has a seat. The leader too.
    pub peers: BTreeMap<NodeId, Peer>,
    /// Whether a majority answered promptly, at the last look.
    pub backed: bool,
    usual_delay: Duration,
    next_fast_beat: Time,
    next_slow_beat: Time,
}

#[derive(Default)]
pub(super) struct Peer {
    /// Who it last said it was.
    pub identity: Option<(Incarnation, Seat)>,
    pub standing: Standing,
    /// If it is knocking: the generation that it knew to be the newest.
    pub knocked_after: Generation,
    pub answered: Option<Time>,
    /// The first question since its last answer, by whatever way.
    asked: Option<Time>,
    /// The first since its last answer over its own link.
    link_asked: Option<Time>,
    /// A link to it has broken since its last answer.
    hinted: bool,
    /// About its slowest answer of the last few hundred.
    pub slowest: Duration,
    /// That of the last heartbeat that it answered.
    round_trip: Duration,
    lag: Lag,
    pub down_since: Option<Time>,
    pub rank: Rank,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Standing {
    #[default]
    Unknown,
    Knocking,
    Seated,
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

    pub fn silent_for(&self, now: Time) -> Duration {
        self.asked.map_or(Duration::ZERO, |asked| now - asked)
    }

    fn link_silent_for(&self, now: Time) -> Duration {
        self.link_asked.map_or(Duration::ZERO, |asked| now - asked)
    }

    /// A link that stays silent is dead, and its other end is then left to time out.
    fn may_be_stalled(&self, now: Time, pace: Pace) -> bool {
        self.is_up() && !self.hinted && (pace.grace..pace.longest_stall).contains(&self.link_silent_for(now))
    }

    pub fn is_doubtful(&self, now: Time, patience: Duration) -> bool {
        self.hinted || self.silent_for(now) >= patience / 2
    }

    /// Whether `seat` may still be alive.
    pub fn may_hold(&self, seat: Seat) -> bool {
        self.identity.map_or(seat != Seat::vacant(seat.node()), |(_, own)| own == seat)
    }

    /// Returns whether that is news.
    pub fn hear(&mut self, now: Time, identity: (Incarnation, Seat), standing: Standing) -> bool {
        let news = self.is_down() || (self.identity, self.standing) != (Some(identity), standing);
        let took = if self.is_down() { Duration::ZERO } else { self.silent_for(now) };
        *self = Peer {
            slowest: took.max(self.slowest - self.slowest / 128),
            identity: Some(identity),
            standing,
            answered: Some(now),
            rank: self.rank,
            round_trip: self.round_trip,
            lag: self.lag,
            ..Peer::default()
        };
        news
    }
}

impl Standing {
    pub fn of(ack: &Ack) -> Standing {
        match (ack.admitted, ack.retiring) {
            (false, _) => Standing::Seated,
            (true, false) => Standing::Admitted,
            (true, true) => Standing::Retiring,
        }
    }
}

impl Watch {
    /// Follows a change of state, and greets whoever is new.
    pub fn enrol(&mut self, cx: &mut Context, group: &Group) {
        let state = group.state();
        let counts = |node: NodeId| state.expects(node) || state.seating.seat_of(node).is_some();
        self.peers.retain(|&node, _| counts(node));
        let new = |node: &NodeId| !self.peers.contains_key(node) && counts(*node);
        let new: BTreeSet<NodeId> = state.everybody().map(|member| member.id).filter(new).collect();
        self.peers.extend(new.iter().map(|&node| (node, Peer::default())));
        self.rank(cx.io.me, state);
        self.next_fast_beat = self.next_fast_beat.min(cx.now + cx.pace.fast_beat);
        self.beat(cx, group, |node, _| new.contains(&node));
    }

    /// Members without a role, one from each cell if there are enough, and outside the leader's site first.
    /// Their order does not otherwise depend on who leads, so that they keep the use of links they have opened.
    fn successors(&self, me: NodeId, state: &State) -> Vec<NodeId> {
        let site = |node: NodeId| state.address(node).map(|member| member.site);
        let may_lead = |node: &NodeId| {
            *node != me
                && self.peers.get(node).is_some_and(Peer::is_up)
                && state.is_member(*node)
                && !state.leaving.contains(node)
                && !holds_role(state, *node)
        };
        let cells: Vec<Vec<NodeId>> = match state.deal() {
            Some(deal) => deal.cells.iter().map(|cell| cell.members.clone()).collect(),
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

    /// Successors come first, then the other officers, then the rest. Neighbours in the line are far apart in
    /// the cluster, so that no failure of a rack or a site takes many in a row.
    fn rank(&mut self, me: NodeId, state: &State) {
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
        let mut numbers = [0u16; 2];
        for (_, (&node, peer)) in line {
            let officer = place(node).is_some() || holds_role(state, node);
            let number = &mut numbers[usize::from(officer)];
            peer.rank = Rank { officer, number: *number };
            *number = number.saturating_add(1);
        }
    }

    /// Returns whether the hint is news.
    pub fn link_broken(&mut self, cx: &mut Context, group: &Group, node: NodeId) -> bool {
        let Some(peer) = self.peers.get_mut(&node).filter(|peer| !peer.hinted) else { return false };
        peer.hinted = true;
        if !peer.is_down() {
            self.beat_one(cx, group, node);
        }
        true
    }

    /// Many heartbeats may be in flight, so each carries the time at which it was `sent`.
    pub fn note_round_trip(&mut self, cx: &Context, node: NodeId, sent: Time) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.round_trip = cx.now - sent;
            peer.lag.note(cx.now, peer.round_trip.saturating_sub(self.usual_delay));
        }
    }

    /// Marks those who have been silent for too long, and the leader if it lags.
    pub fn sweep(&mut self, cx: &Context, state: &State, patience: Duration, grace: Duration) {
        let voters = state.seating.voters.iter().filter_map(|seat| self.peers.get(&seat.node()));
        let delays = voters.filter(|peer| !peer.is_down()).map(|p| p.round_trip.max(p.silent_for(cx.now)));
        self.usual_delay = lower_median(delays.collect());
        for peer in self.peers.values_mut() {
            // One that has lately been slow is more likely busy than gone.
            let allowed = if peer.hinted { grace } else { (3 * peer.slowest).clamp(patience, 4 * patience) };
            if peer.silent_for(cx.now) >= allowed + self.usual_delay {
                peer.down_since.get_or_insert(cx.now);
            }
        }
        if let Some(me) = self.peers.get_mut(&cx.io.me) {
            me.lag.note(cx.now, self.usual_delay);
        }
    }

    pub fn count_up(&self, members: &[Member]) -> usize {
        members.iter().filter(|member| self.peers.get(&member.id).is_some_and(Peer::is_up)).count()
    }

    pub fn lag_of(&self, node: NodeId) -> Lag {
        self.peers.get(&node).map(|peer| peer.lag).unwrap_or_default()
    }

    /// Whether it is about as far away as most. One that is nearer may share the leader's slow link.
    pub fn is_among_most(&self, peer: &Peer, pace: Pace) -> bool {
        peer.round_trip.abs_diff(self.usual_delay) <= pace.lag
    }

    pub fn next_beat(&self) -> Time {
        self.next_fast_beat
    }

    /// Sends the heartbeats that are due, and returns whether any were.
    pub fn tick(&mut self, cx: &mut Context, group: &Group) -> bool {
        if cx.now < self.next_fast_beat {
            return false;
        }
        self.next_fast_beat = cx.now + if self.peers.len() > 1 { cx.pace.fast_beat } else { cx.pace.calm };
        let everybody = cx.now >= self.next_slow_beat;
        if everybody {
            self.next_slow_beat = cx.now + cx.pace.slow_beat;
            self.rank(cx.io.me, group.state());
        }
        self.beat(cx, group, |_, peer| everybody || peer.rank.officer && !peer.is_down());
        true
    }

    /// The ways are tried in the order of succession: the first have links open to everybody, and neighbours in
    /// the line are far apart.
    pub fn hail(&self, cx: &mut Context, term: u64) {
        let (me, now, pace) = (cx.io.me, cx.now, cx.pace);
        let wanted = |peer: &Peer| peer.asked.is_some() && peer.may_be_stalled(now, pace);
        if cx.io.settings.timing.detour_after.is_none() || !self.peers.values().any(wanted) {
            return;
        }
        // By a slow way, no answer could come in time.
        let is_quick = |peer: &Peer| peer.round_trip.max(peer.link_silent_for(now)) < pace.grace;
        let is_a_way = |peer: &Peer| peer.rank.officer && peer.is_up() && is_quick(peer);
        let mut ways =
            Vec::from_iter(self.peers.iter().filter(|&(&node, peer)| node != me && is_a_way(peer)));
        ways.sort_by_key(|(_, way)| way.rank.number);
        for (&to, peer) in self.peers.iter().filter(|(_, peer)| wanted(peer)) {
            let at_once = if peer.rank.officer { WAYS.min(ways.len()) } else { 1 };
            let tries = (peer.link_silent_for(now) - pace.grace).div_duration_f32(pace.fast_beat) as usize;
            for &(&way, _) in ways.iter().cycle().skip(tries * at_once).take(at_once) {
                cx.send(way, Message::Hail(Hail { from: me, to, term }));
            }
        }
    }

    pub fn forget_hails(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.asked = peer.link_asked);
    }

    pub fn hear_hail(&mut self, cx: &mut Context, from: NodeId) {
        if let Some(peer) = self.peers.get_mut(&from).filter(|peer| peer.may_be_stalled(cx.now, cx.pace)) {
            cx.io.reached("views: a silent node answered by another way");
            peer.asked = None;
        }
    }

    pub fn beat_one(&mut self, cx: &mut Context, group: &Group, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            send_beat(cx, group, node, peer, self.backed);
        }
    }

    pub fn beat(&mut self, cx: &mut Context, group: &Group, chosen: impl Fn(NodeId, &Peer) -> bool) {
        for (&node, peer) in self.peers.iter_mut().filter(|(node, peer)| chosen(**node, peer)) {
            send_beat(cx, group, node, peer, self.backed);
        }
    }
}

fn lower_median(mut spans: Vec<Duration>) -> Duration {
    match spans.len().checked_sub(1) {
        Some(last) => *spans.select_nth_unstable(last / 2).1,
        None => Duration::ZERO,
    }
}

fn holds_role(state: &State, node: NodeId) -> bool {
    state.deal().is_some_and(|deal| deal.holders.contains_key(&node))
}

fn send_beat(cx: &mut Context, group: &Group, node: NodeId, peer: &mut Peer, backed: bool) {
    if node == cx.io.me {
        return;
    }
    peer.asked.get_or_insert(cx.now);
    peer.link_asked.get_or_insert(cx.now);
    let state = group.state();
    let to = state.seating.seat_of(node);
    let beat = Beat {
        leader: state.address(cx.io.me).cloned().unwrap_or_else(|| cx.me()),
        from: group.seat(),
        to,
        generation: state.generations.newest(node),
        lineage: state.lineage,
        at: group.at(),
        commit: to.map_or(0, |seat| group.commit_for(seat)),
        rank: peer.rank,
        backed,
        sent_us: cx.now.0,
    };
    cx.send(node, Message::Beat(beat));
}

/// A sort key that puts the middle of `0..count` first, then the quarters, and so on, with 0 last.
fn spread(index: usize, count: usize) -> u32 {
    let place = ((index * count.next_power_of_two()).div_ceil(count)) as u32;
    place.reverse_bits().wrapping_sub(1)
}

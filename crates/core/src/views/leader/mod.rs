//! The Raft leader's duties: watching everybody, admitting nodes, dealing views, and committing cuts.
//!
//! It keeps nothing that matters: a new leader learns it all again from the log and from its heartbeats.

mod chart;
mod dealing;
mod lag;
mod retreat;
mod watch;

use super::consensus::seats::{self, Reseat};
use super::consensus::{Entry, Group, Seat, Seating, State, Store};
use super::context::Context;
use super::message::{Ack, Order};
use super::{Command, Message};
use crate::ledger::Cut;
use crate::{Incarnation, NodeId, Time, ViewId};
use dealing::Dealing;
use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use watch::{Peer, Standing, Watch};

const ORDERS: usize = 1024;

#[derive(Default)]
pub(super) struct Leader {
    watch: Watch,
    dealing: Dealing,
    cut: Option<(ViewId, Cut)>,
    orders: VecDeque<Order>,
    /// Deciding takes a pass over all members, so it is done only on news, and at each heartbeat.
    news: bool,
    next_decision: Time,
    next_handover: Time,
    /// Until then it leads even if it lags.
    stays_until: Time,
}

impl Leader {
    /// The `ousted` leader has been silent for a while already, which counts against it.
    pub fn new(cx: &mut Context, group: &Group, ousted: Option<NodeId>, stays_until: Time) -> Leader {
        cx.io.reached("views: elected");
        let mut leader = Leader { stays_until, ..Leader::default() };
        leader.state_changed(cx, group);
        if let Some(ousted) = ousted {
            leader.link_broken(cx, group, ousted);
        }
        leader
    }

    pub fn state_changed(&mut self, cx: &mut Context, group: &Group) {
        self.news = true;
        self.dealing.state_changed(cx.now, group.state());
        self.watch.enrol(cx, group);
        let mut seated = Vec::new();
        for peer in self.watch.peers.values_mut().filter(|peer| peer.standing == Standing::Knocking) {
            if let Some((_, seat)) = peer.identity.filter(|&(_, seat)| group.state().seating.contains(seat)) {
                peer.standing = Standing::Seated;
                seated.push(seat);
            }
        }
        welcome(cx, group, seated);
    }

    pub fn receive(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        from: NodeId,
        sender: Incarnation,
        message: Message,
    ) {
        let Some(peer) = self.watch.peers.get_mut(&from) else {
            return cx.send(from, Message::Dismissed(group.at()));
        };
        match message {
            Message::Ack(ack) if ack.term == group.term() && ack.seat.node() == from => {
                self.news |= peer.hear(cx.now, (sender, ack.seat), Standing::of(&ack));
                ack.beat_sent_us
                    .into_iter()
                    .for_each(|sent| self.watch.note_round_trip(cx, from, Time(sent)));
                self.hear_ack(cx, group, ack);
            }
            Message::Knock(seat, after) if seat.node() == from && seat.0 != 0 => {
                self.news |= peer.hear(cx.now, (sender, seat), Standing::Knocking);
                peer.knocked_after = after;
                welcome(cx, group, Some(seat).filter(|&seat| group.state().seating.contains(seat)));
            }
            Message::Ping => self.watch.beat_one(cx, group, from),
            Message::Cut(view, cut) if group.state().awaits_cut(view) => {
                (self.cut, self.news) = (Some((view, cut)), true);
            }
            Message::Complaint(view, complaint) => {
                self.dealing.complain(cx.now, from, view, complaint);
                self.news = true;
            }
            Message::Sounded(nonce, reach) => self.news |= self.dealing.chart.hear(from, nonce, reach),
            Message::Order(order) if self.orders.len() < ORDERS && !self.orders.contains(&order) => {
                self.orders.push_back(order);
                self.news = true;
            }
            _ => {}
        }
    }

    fn hear_ack(&mut self, cx: &mut Context, group: &mut Group, ack: Ack) {
        if !group.hear_ack(ack.seat) {
            cx.io.reached("views: a follower fell behind the log");
            welcome(cx, group, [ack.seat]);
        }
        // In a small cluster the last answer to a survey is worth acting on at once.
        self.news |= self.dealing.is_surveying() && self.watch.peers.len() < 64;
    }

    pub fn hear_hail(&mut self, cx: &mut Context, from: NodeId) {
        self.watch.hear_hail(cx, from);
    }

    pub fn link_broken(&mut self, cx: &mut Context, group: &Group, peer: NodeId) {
        self.news |= self.watch.link_broken(cx, group, peer);
    }

    pub fn note_news(&mut self) {
        self.news = true;
    }

    pub fn down(&self) -> Vec<NodeId> {
        self.watch.peers.iter().filter(|(_, peer)| peer.is_down()).map(|(&node, _)| node).collect()
    }

    pub fn tick(&mut self, cx: &mut Context, group: &mut Group, store: &Store, retiring: bool) -> Time {
        if !std::mem::take(&mut self.news) && cx.now < self.next_decision {
            return self.next_decision;
        }
        let has_beaten = self.watch.tick(cx, group);
        if !self.dealing.is_content() {
            // Raft takes no detours, so a node whose link stands still would only hold up the next view.
            self.watch.forget_hails();
        } else if has_beaten {
            self.watch.hail(cx, group.term());
        }
        let patience = self.dealing.patience(cx.pace);
        self.watch.sweep(cx, group.state(), patience, self.dealing.backed_off(cx.pace.grace));
        if let Some(me) = self.watch.peers.get_mut(&cx.io.me) {
            let standing = if retiring { Standing::Retiring } else { Standing::Admitted };
            me.hear(cx.now, (cx.io.incarnation, group.seat()), standing);
        }
        self.watch.backed = self.hears_majority(cx, group, cx.pace.grace);
        // A leader that can commit nothing must fall silent, or its heartbeats would keep out a better one.
        // Where links are known to be dead, silence is more likely another cut than a backlog.
        let lingers = 2 * if self.dealing.chart.is_clear() { patience } else { cx.pace.patience };
        let has_majority = self.watch.backed || self.hears_majority(cx, group, lingers);
        if !has_majority || store.busy_for(cx.now) > cx.pace.calm {
            cx.io.reached("views: a leader gave up");
            group.step_down();
            return cx.now;
        }
        let state = group.state();
        self.dealing.sound(cx, state, &self.watch);
        let must_go = retiring || state.leaving.contains(&cx.io.me) || !state.is_member(cx.io.me);
        if let Some(heir) = self.heir(cx, group, must_go || self.lags(cx)) {
            self.hand_over(cx, group, heir);
        }
        if let Some(entry) = self.next_entry(cx, group) {
            group.propose(&entry);
        }
        let soon = if self.dealing.is_surveying() { cx.now + cx.pace.fast_beat / 5 } else { Time::NEVER };
        self.next_decision = self.watch.next_beat().min(soon);
        self.next_decision
    }

    /// Whether it should give way to a node whose links may be quicker.
    pub fn lags(&self, cx: &Context) -> bool {
        // Most nodes are seldom asked, and a few rounds of late answers may be the leader's own work.
        let span = (2 * cx.pace.patience).max(4 * cx.pace.slow_beat);
        cx.now >= self.stays_until && self.watch.lag_of(cx.io.me).exceeds(cx.pace.lag, span)
    }

    pub fn is_backed(&self) -> bool {
        self.watch.backed
    }

    fn hears_majority(&self, cx: &Context, group: &Group, within: Duration) -> bool {
        let answers = |seat: Seat, peer: &Peer| peer.may_hold(seat) && peer.silent_for(cx.now) < within;
        self.has_majority(&group.state().seating, answers)
    }

    fn has_majority(&self, seating: &Seating, counts: impl Fn(Seat, &Peer) -> bool) -> bool {
        seating.has_majority(|seat| self.watch.peers.get(&seat.node()).is_some_and(|peer| counts(seat, peer)))
    }

    /// Unless the leader `gives_way` anyhow, an heir must be better placed to open the view. So the lead comes to
    /// rest, even if the absentees are really gone.
    fn heir(&self, cx: &Context, group: &Group, gives_way: bool) -> Option<NodeId> {
        let (state, chart) = (group.state(), &self.dealing.chart);
        let misses_some = chart.shows_absentees() && self.watch.peers.values().any(Peer::is_down);
        if !gives_way && !misses_some {
            return None;
        }
        let fit = |&(&node, peer): &(&NodeId, &Peer)| {
            let caught_up =
                peer.identity.is_some_and(|(_, s)| state.seating.votes(s) && group.has_caught_up(s));
            let stays = state.is_member(node) && !state.leaving.contains(&node);
            node != cx.io.me && peer.is_up() && caught_up && stays
        };
        let (&heir, _) = self.watch.peers.iter().filter(fit).max_by_key(|&(&node, peer)| {
            let is_quick = self.watch.is_among_most(peer, cx.pace);
            (chart.placing(node), chart.allows(node), is_quick, peer.rank.officer, Reverse(peer.rank.number))
        })?;
        (gives_way || chart.placing(heir) > chart.placing(cx.io.me)).then_some(heir)
    }

    fn hand_over(&mut self, cx: &mut Context, group: &Group, heir: NodeId) {
        if cx.now >= self.next_handover && group.is_idle() {
            cx.io.reached("views: handed over the leadership");
            self.next_handover = cx.now + cx.pace.patience;
            cx.send(heir, Message::TakeOver { absentees_in: self.dealing.absentees_in() });
        }
    }

    /// The most urgent first: everybody is stalled while a view or its cut is due.
    fn next_entry(&mut self, cx: &mut Context, group: &Group) -> Option<Entry> {
        // A new entry would leave the heir behind, and so cost it the election.
        if cx.now + cx.pace.patience / 2 < self.next_handover {
            return None;
        }
        let state = group.state();
        if let Some((view, cut)) = self.cut.take_if(|_| group.is_idle())
            && state.awaits_cut(view)
        {
            return Some(Entry::Cut(view, cut));
        }
        let view = self.dealing.tick(cx, group, &mut self.watch);
        if view.is_some() || !group.is_idle() {
            return view;
        }
        if state.seating.is_joint() {
            return Some(Entry::Settle);
        }
        if state.resizing {
            return Some(Entry::Proceed);
        }
        if let Some(change) = self.reseat(group) {
            cx.io.reached("views: changed seats");
            let is_new = |seat: &&Seat| !state.seating.contains(**seat);
            let seated = change.voters.iter().chain(&change.learners).filter(is_new).filter_map(|&seat| {
                let (process, _) = self.watch.peers[&seat.node()].identity.filter(|&(_, own)| own == seat)?;
                Some((seat.node(), process))
            });
            let seated = seated.collect();
            return Some(Entry::Reseat(change, seated));
        }
        self.orders.retain(|order| !state.heeds(&order.command) && !state.overrules(order));
        self.orders
            .pop_front()
            .map(|order| order.command)
            .or_else(|| self.evict(cx, state))
            .map(Entry::Command)
    }

    /// Every member votes and every joiner learns, each from the newest seat that it has asked for.
    fn reseat(&self, group: &Group) -> Option<Reseat> {
        let (state, mut next) = (group.state(), Seating::default());
        let (seating, me) = (&state.seating, group.seat().node());
        for (&node, peer) in &self.watch.peers {
            // Any other knock is from before the newest process was seated, maybe from one that is long dead.
            let knocks =
                peer.standing == Standing::Knocking && peer.knocked_after == state.generations.newest(node);
            let asked_for = peer.identity.filter(|_| knocks).map(|(_, seat)| seat);
            // A removed leader leaves the unseating to its heir, but may first have to seat one that restarted.
            let votes_still = !state.is_member(me) && seats::find(&seating.voters, node).is_some();
            if state.is_member(node) || votes_still {
                // Only a forced start leaves a member without a seat, and that one is on its way out.
                let vacant = (!state.leaving.contains(&node)).then_some(Seat::vacant(node));
                next.voters.extend(asked_for.or(seating.seat_of(node)).or(vacant));
            } else if state.expects(node) {
                let seat = asked_for.or(seats::find(&seating.learners, node));
                next.learners.extend(seat.filter(|&seat| !seating.votes(seat)));
            }
        }
        let workable = self.has_majority(&next, |seat, peer| peer.may_hold(seat) && !peer.is_down());
        (next != *seating && workable && next.votes(group.seat())).then(|| seating.difference_to(&next))
    }

    fn evict(&self, cx: &mut Context, state: &State) -> Option<Command> {
        let limit = cx.io.settings.evict_after.filter(|_| state.is_live())?;
        let overdue = |(node, peer): &(&NodeId, &Peer)| {
            peer.down_since.is_some_and(|since| cx.now - since >= limit) && !state.leaving.contains(node)
        };
        let nodes: Vec<NodeId> = self.watch.peers.iter().filter(overdue).map(|(&node, _)| node).collect();
        let nodes: Vec<NodeId> = nodes.into_iter().filter(|&node| state.is_member(node)).collect();
        let stays = !state.leaving.contains(&cx.io.me) && state.is_member(cx.io.me);
        (!nodes.is_empty() && stays).then(|| {
            cx.io.reached("views: evicted");
            Command::Remove(nodes)
        })
    }
}

fn welcome(cx: &mut Context, group: &Group, seats: impl IntoIterator<Item = Seat>) {
    let mut log = None;
    for to in seats {
        let log = log.get_or_insert_with(|| Arc::new(group.log().clone())).clone();
        cx.send(to.node(), Message::Welcome { from: group.seat(), to, term: group.term(), log });
    }
}

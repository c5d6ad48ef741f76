//! A link to the hub that is not dead, and yet gets nothing done: it loses large packets, say, or half of all.
//!
//! Calls and heartbeats pass over such a link, so the leader sees nothing wrong. The member does: its probe is overdue.
//! That is a *stall*. It then tests ways through other nodes, and takes a *detour* by one that answers.
//!
//! Invariant: it leaves the usual way only when its session or its connection is lost anyway. So a link that is merely slow finishes its transfer.
//!
//! If no way is better, small packets still get through between the stalls, and renew the [lease](super::lease). So after
//! a streak of stalls the member gives up as if that had run out, unless it has a new way to try.

use super::session::Session;
use crate::context::Context;
use crate::link::Links;
use crate::types::messages::ControlMessage;
use crate::types::view::View;
use crate::types::{NodeId, Rare, Time};

/// So many nodes are tested, in turn, and others only once a detour has failed. A cluster in trouble must not open every
/// link that it has.
const WAYS: usize = 8;
/// A detour is dropped if a probe has been out for so many of the longest round trips.
const PATIENCE: u32 = 3;
/// An idle member goes back to the usual way once a detour has lasted for so many.
const TERM: u32 = 50;
const STALLS_IN_A_STREAK: u32 = 3;

#[derive(Default)]
pub(super) struct Stalls {
    ways: Vec<NodeId>,
    /// Those of them that are being tested. The next comes first.
    sample: Vec<NodeId>,
    /// When the first probe went that no echo has followed.
    probed: Option<Time>,
    /// Whether the member is attached, if the hub has since said so on the control lane.
    answer: Option<bool>,
    next_look: Time,
    /// When it last took a detour.
    chosen_at: Time,
    streak: Streak,
}

/// Stalls that have followed each other within a lease, while some request has got nowhere.
#[derive(Default)]
struct Streak {
    count: u32,
    began: Time,
    ended: Time,
    /// The detours that it has taken.
    tried: Vec<NodeId>,
    /// Whether the last stall ended in a detour that was not among those.
    is_on_new_way: bool,
    /// Whether a transaction has been refused since the last stall.
    has_refused: bool,
}

/// The nodes by way of which `me` may reach its hub. One that the view needs has none: a stall of its own ends the view.
pub(super) fn ways(view: &View, me: NodeId, hub: Option<NodeId>) -> Vec<NodeId> {
    if view.needs(me) {
        return Vec::new();
    }
    let others = view.members.iter().map(|member| member.id).filter(|&id| id != me && Some(id) != hub);
    others.collect()
}

impl Stalls {
    pub fn enter(
        &mut self,
        cx: &mut Context,
        ways: Vec<NodeId>,
        hub: Option<NodeId>,
        former: Option<NodeId>,
    ) {
        if let Some(former) = former {
            self.end_stall(cx, former);
            let is_kept = |via: &NodeId| hub == Some(former) && ways.contains(via);
            cx.outbox.detours.choose(former, cx.outbox.detours.via(former).filter(is_kept));
        }
        *self = Stalls { ways, chosen_at: self.chosen_at, ..Stalls::default() };
    }

    pub fn probe(&mut self, cx: &mut Context, hub: NodeId) {
        if self.probed.is_none() {
            (self.probed, self.answer, cx.outbox.detours.tested) = (Some(cx.now), None, None);
        }
        cx.probe(hub);
    }

    /// `open` says since when each request has been open. A streak is over once the link has carried all that it held up.
    pub fn hear_echo(&mut self, mut open: impl Iterator<Item = Time>) {
        self.probed = None;
        if self.streak.count > 0 && !self.streak.has_refused && open.all(|since| since > self.streak.ended) {
            self.streak = Streak::default();
        }
    }

    pub fn note_refusal(&mut self) {
        self.streak.has_refused = true;
    }

    pub fn hear_answer(&mut self, is_attached: bool) {
        self.answer = Some(is_attached);
    }

    /// A link that is plainly dead is for the leader to mend. And each detour in vain may cost the others a turn that
    /// never ends, so in a long streak it seldom tries one again.
    fn better_way(&self, cx: &Context) -> Option<NodeId> {
        let is_long =
            self.streak_goes_on(cx) && self.streak.count >= STALLS_IN_A_STREAK && !self.is_term_over(cx);
        let is_in_vain = |via| is_long && self.streak.tried.contains(&via);
        cx.outbox.detours.tested.filter(|&via| self.answer.is_some() && !is_in_vain(via))
    }

    fn next_way(&mut self, cx: &mut Context) -> Option<NodeId> {
        if self.sample.is_empty() {
            self.sample = cx.rng.choose_multiple(self.ways.iter().copied(), WAYS);
        }
        let via = *self.sample.first()?;
        self.sample.rotate_left(1);
        Some(via)
    }

    fn streak_goes_on(&self, cx: &Context) -> bool {
        let is_soon = |at: Time| at - self.streak.ended < cx.settings.timing.give_up_after;
        self.streak.count > 0 && self.probed.is_some_and(is_soon)
    }

    fn is_term_over(&self, cx: &Context) -> bool {
        cx.now - self.chosen_at >= cx.settings.timing.longest_round_trip() * TERM
    }

    /// The echo may be behind large values that are still moving.
    fn overdue_at(&self, cx: &Context, hub: NodeId, round_trips: u32) -> Time {
        let patience = cx.settings.timing.longest_round_trip() * round_trips;
        let hop = cx.outbox.detours.via(hub).unwrap_or(hub);
        self.probed
            .map_or(Time::NEVER, |at| at.max(cx.outbox.busy_at(hub)).max(cx.outbox.narrow_at(hop)) + patience)
    }

    /// Messages are lost anyway. If the link is stalled, it takes the best way that it knows.
    pub fn end_stall(&mut self, cx: &mut Context, hub: NodeId) {
        let Some(began) = self.probed.filter(|_| cx.now >= self.overdue_at(cx, hub, 1)) else { return };
        let via = self.better_way(cx);
        if !self.streak_goes_on(cx) {
            self.streak = Streak { began, ..Streak::default() };
        }
        (self.streak.count, self.streak.ended) = (self.streak.count.saturating_add(1), cx.now);
        self.streak.has_refused = false;
        let new_way = via.filter(|via| !self.streak.tried.contains(via));
        self.streak.tried.extend(new_way);
        self.streak.is_on_new_way = new_way.is_some();
        if cx.outbox.detours.via(hub).is_some() && self.ways.len() > WAYS {
            self.sample.clear();
        }
        if via.is_some() {
            self.chosen_at = cx.now;
            cx.reached(Rare::DetourTaken);
        }
        cx.outbox.detours.choose(hub, via);
        self.probed = None;
    }

    /// Whether the stall that has just ended has led to a way not yet tried. That is worth waiting for, for two leases in all.
    pub fn has_new_hope(&self, cx: &Context) -> bool {
        let Streak { began, ended, is_on_new_way, .. } = self.streak;
        ended == cx.now && is_on_new_way && ended - began < cx.settings.timing.give_up_after * 2
    }

    /// Whether the stall that has just ended makes a streak as long as the lease.
    pub fn is_hopeless(&self, cx: &Context) -> bool {
        let Streak { count, began, ended, .. } = self.streak;
        ended == cx.now && count >= STALLS_IN_A_STREAK && ended - began >= cx.settings.timing.give_up_after
    }

    pub fn is_idle(&self, cx: &Context, hub: Option<NodeId>) -> bool {
        self.probed.is_none() && hub.is_none_or(|hub| cx.outbox.detours.via(hub).is_none())
    }

    /// Returns when it next needs a call, and whether to start afresh with the hub.
    pub fn tick(&mut self, cx: &mut Context, hub: NodeId, session: &Session, is_idle: bool) -> (Time, bool) {
        let (overdue_at, is_on_detour) = (self.overdue_at(cx, hub, 1), cx.outbox.detours.via(hub).is_some());
        let due = if is_on_detour { self.next_look } else { self.next_look.max(overdue_at) };
        if cx.now < due {
            return (due, false);
        }
        self.next_look = cx.now + cx.settings.timing.probe_period();
        if is_idle && self.is_term_over(cx) && self.probed.is_none() {
            cx.outbox.detours.choose(hub, None);
        }
        let is_fenced = session.hub().is_some() && (session.id().is_none() || self.answer == Some(false));
        let has_better_way = cx.now >= overdue_at && is_fenced && self.better_way(cx).is_some();
        let is_lost = has_better_way || is_on_detour && cx.now >= self.overdue_at(cx, hub, PATIENCE);
        if is_lost {
            return (self.next_look, true);
        }
        self.probe(cx, hub);
        if cx.now >= overdue_at
            && let Some(via) = self.next_way(cx)
        {
            Links::test_detour(&mut cx.for_links(), hub, via);
            cx.send_control(hub, ControlMessage::PingHub);
        }
        (self.next_look, false)
    }
}

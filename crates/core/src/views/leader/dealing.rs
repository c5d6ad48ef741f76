//! When to end a view, and whom to deal the next to.
//!
//! Most members are asked only now and then whether they are up. So at the first doubt about a view the leader
//! takes a *survey* of everybody, and by the time the doubt is certain it knows who is left.

use super::chart::Chart;
use super::retreat::Retreat;
use super::watch::{Peer, Standing, Watch};
use crate::views::consensus::{Entry, Group, State};
use crate::views::context::{Context, Pace};
use crate::views::deal::{self, Deal, Table};
use crate::views::{Complaint, Member, Message, Reason};
use crate::{Incarnation, NodeId, Time, ViewId};
use std::collections::BTreeMap;
use std::time::Duration;

/// Each view change adds half to the leader's patience, this many times at most, or the backlog that one
/// leaves would cause the next. Each calm spell takes one such step back.
const BACKOFF_STEPS: u32 = 8;
/// How many calm spells a deputy is given to load its shard, before the shard may move to it.
const WARM_UP: u32 = 8;
const COMPLAINTS_A_NODE: usize = 8;

#[derive(Default)]
pub(super) struct Dealing {
    view: ViewId,
    entered: Time,
    live_since: Option<Time>,
    complaints: BTreeMap<NodeId, Vec<Complaint>>,
    survey: Option<Time>,
    /// Whether there was a reason to end the view, at the last look.
    ending: bool,
    backoff: u32,
    backoff_since: Time,
    pub chart: Chart,
    /// Whether a sounding ended at the last look.
    has_sounded: bool,
    retreat: Retreat,
    /// Since when a better view has been possible, and when to look again.
    improvable_since: Option<Time>,
    next_look: Time,
    /// Since when some of the joining nodes have been ready.
    joiners_since: Option<Time>,
}

impl Dealing {
    pub fn state_changed(&mut self, now: Time, state: &State) {
        let view = state.deal().map_or(ViewId(0), |deal| deal.id);
        if view != self.view {
            (self.view, self.entered, self.live_since) = (view, now, None);
            (self.survey, self.improvable_since) = (None, None);
            self.complaints.clear();
            (self.chart.absentees_since, self.chart.has_strays) = (None, false);
        }
        if state.is_live() && self.live_since.is_none() {
            (self.live_since, self.chart.absentees_since) = (Some(now), None);
            self.complaints.values_mut().for_each(|all| all.retain(Complaint::outlasts_recovery));
            self.complaints.retain(|_, all| !all.is_empty());
        }
    }

    pub fn complain(&mut self, now: Time, from: NodeId, view: ViewId, complaint: Complaint) {
        if view != self.view {
            return;
        }
        if complaint == Complaint::Absentees && self.live_since.is_none() {
            self.chart.absentees_since.get_or_insert(now);
        }
        let all = self.complaints.entry(from).or_default();
        if !all.contains(&complaint) && all.len() < COMPLAINTS_A_NODE {
            all.push(complaint);
        }
    }

    /// The view, if its recovery waits for absentees.
    pub fn absentees_in(&self) -> Option<ViewId> {
        self.chart.absentees_since.map(|_| self.view)
    }

    pub fn is_surveying(&self) -> bool {
        self.survey.is_some()
    }

    /// Whether the view is live, and nothing speaks against it.
    pub fn is_content(&self) -> bool {
        self.live_since.is_some() && !self.ending
    }

    /// In a recovery, role holders open their links and load their shards, and may be slow to answer.
    pub fn patience(&self, pace: Pace) -> Duration {
        self.backed_off(pace.patience).max(pace.patience * if self.live_since.is_some() { 1 } else { 2 })
    }

    pub fn backed_off(&self, span: Duration) -> Duration {
        span + span / 2 * self.backoff
    }

    /// Keeps the chart up to date.
    pub fn sound(&mut self, cx: &mut Context, state: &State, watch: &Watch) {
        self.has_sounded = self.chart.tick(cx, state, watch);
        if self.has_sounded {
            self.next_look = cx.now;
        }
    }

    /// Returns the next view, if it is time for one and the log can take it.
    pub fn tick(&mut self, cx: &mut Context, group: &Group, watch: &mut Watch) -> Option<Entry> {
        let state = group.state();
        self.note_calm(cx, state, watch);
        let reason = self.reason(cx, state, watch);
        self.ending = reason.is_some();
        let patience = self.backed_off(cx.pace.patience);
        let doubt = holders(state, watch).any(|(_, peer)| peer.is_doubtful(cx.now, patience));
        if reason.is_none() && !doubt {
            self.survey = None;
            return None;
        }
        // A new survey would make the sounding stale before it had been used.
        let may_renew = !self.chart.is_sounding() && !self.has_sounded;
        if self.survey.is_none_or(|since| cx.now - since > 6 * patience && may_renew) {
            self.survey = Some(cx.now);
            watch.beat(cx, group, |_, peer| !peer.is_down());
        }
        let reason =
            reason.filter(|&reason| group.is_idle() && self.survey_is_done(cx, reason, state, watch))?;
        self.knows_the_links(cx, reason, state, watch).then(|| self.deal(cx, reason, state, watch))?
    }

    /// Takes a sounding, if one is needed. Not before the survey is done: most complaints are about a node that has
    /// died, and replacing that cannot wait.
    fn knows_the_links(&mut self, cx: &mut Context, reason: Reason, state: &State, watch: &Watch) -> bool {
        let since = match (reason, state.deal().map(|deal| deal.reason)) {
            (Reason::Complaints | Reason::Improvement, _) => self.survey,
            // Any sounding will do, but a new leader has none.
            (_, Some(Reason::DeadLinks)) => self.chart.absentees_since.or(Some(Time(0))),
            _ => self.chart.absentees_since,
        };
        since.is_none_or(|since| self.chart.update(cx, state, watch, since))
    }

    fn note_calm(&mut self, cx: &Context, state: &State, watch: &Watch) {
        if self.backoff > 0 && cx.now - self.backoff_since >= cx.pace.calm / 2 {
            (self.backoff, self.backoff_since) = (self.backoff - 1, cx.now);
        }
        let (Some(since), Some(current)) = (self.live_since, state.deal()) else { return };
        if cx.now < self.next_look {
            return;
        }
        self.next_look = cx.now + cx.pace.calm / 8;
        self.retreat.note_calm(cx.now - since, cx.pace.calm);
        let better = self.draft(cx, state, state.view_members(), watch, Reason::Improvement);
        let improvable = better.is_some_and(|better| {
            better.improves_on(current) || current.lopsided && self.is_warm(cx.now, cx.pace)
        });
        self.improvable_since = improvable.then(|| self.improvable_since.unwrap_or(cx.now));
    }

    fn is_warm(&self, now: Time, pace: Pace) -> bool {
        self.live_since.is_some_and(|since| now - since >= WARM_UP * pace.calm)
    }

    fn reason(&mut self, cx: &Context, state: &State, watch: &Watch) -> Option<Reason> {
        let Some(deal) = state.deal() else { return Some(Reason::ColdStart) };
        let members = state.view_members();
        let up = watch.count_up(members);
        let lost = |(held_as, peer): (Incarnation, &Peer)| {
            let restarted = peer.identity.is_some_and(|(incarnation, _)| incarnation != held_as);
            peer.is_down() || restarted || peer.standing == Standing::Retiring && up > 0
        };
        let had_its_chance = cx.now - self.entered >= self.retreat.time_to_recover(cx.pace.patience);
        let ends_view = |complaint: &Complaint| match complaint {
            Complaint::Link(_) => true,
            Complaint::Stalled => had_its_chance,
            Complaint::Absentees => false,
        };
        if holders(state, watch).any(lost) {
            Some(Reason::HolderLost)
        } else if deal.k > 1 && up < deal.k + (members.len() - 1) / 2 {
            Some(Reason::TooFewForK)
        } else if state.forced && !deal.forced {
            Some(Reason::Forced)
        } else if self.chart.has_strays {
            Some(Reason::DeadLinks)
        } else if self.complaints.values().flatten().any(ends_view) {
            Some(Reason::Complaints)
        } else if self.has_a_slow_holder(cx, deal, watch) {
            Some(Reason::HolderSlow)
        } else if deal.k > 1 && self.count_quick(cx, members, watch) < deal.k + (members.len() - 1) / 2 {
            Some(Reason::TooFewForK)
        } else if self.membership_is_due(cx, state, watch) {
            Some(Reason::Membership)
        } else {
            self.improvable_since.filter(|&since| cx.now - since >= cx.pace.calm).map(|_| Reason::Improvement)
        }
    }

    fn has_a_slow_holder(&self, cx: &Context, deal: &Deal, watch: &Watch) -> bool {
        deal.holders.keys().any(|&holder| self.is_slow(cx, holder, watch))
    }

    /// If a round cannot be durable without a slow member, every commit is as slow.
    fn count_quick(&self, cx: &Context, members: &[Member], watch: &Watch) -> usize {
        let is_up = |member: &Member| watch.peers.get(&member.id).is_some_and(Peer::is_up);
        members.iter().filter(|member| is_up(member) && !self.is_slow(cx, member.id, watch)).count()
    }

    /// A leader that lags itself leaves this to its heir. In a retreat or a partition, there may be no quicker node.
    fn is_slow(&self, cx: &Context, node: NodeId, watch: &Watch) -> bool {
        watch.lag_of(node).exceeds(cx.pace.lag, 2 * self.patience(cx.pace))
            && !watch.lag_of(cx.io.me).exceeds(cx.pace.lag, Duration::ZERO)
            && !self.retreat.is_on()
            && self.chart.is_clear()
    }

    /// Nodes that are added together should join in one view, so the first to be ready wait a little.
    fn membership_is_due(&mut self, cx: &Context, state: &State, watch: &Watch) -> bool {
        if state.joining.is_empty() && state.leaving.is_empty() {
            self.joiners_since = None;
            return false;
        }
        let next = next_members(cx.io.me, state, watch);
        let ready = state.joining.iter().filter(|&joiner| is_admitted(watch, joiner.id)).count();
        self.joiners_since = (ready > 0).then(|| self.joiners_since.unwrap_or(cx.now));
        let waited = self.joiners_since.is_none_or(|since| cx.now - since >= 2 * cx.pace.patience);
        // A removal may be just what a stuck recovery needs. Nothing else is worth interrupting one.
        let may_interrupt = state.is_live() || next.len() < state.view_members().len() && !state.is_cut();
        next != state.view_members() && may_interrupt && (waited || ready == state.joining.len())
    }

    /// Role holders are waited for until they answer or are down; the others, only for a while.
    fn survey_is_done(&self, cx: &Context, reason: Reason, state: &State, watch: &Watch) -> bool {
        let Some(since) = self.survey else { return false };
        let patience = self.backed_off(cx.pace.patience);
        let known = |peer: &Peer| peer.is_down() || peer.answered >= Some(since);
        let (wait, seated_too) = match reason {
            // After a cold start everybody is about to answer, and a view without them would be a poor one.
            Reason::ColdStart => (4 * patience, true),
            Reason::Improvement | Reason::Membership => (patience, false),
            _ => (self.backed_off(cx.pace.grace), false),
        };
        let settled = |peer: &Peer| known(peer) && !(seated_too && peer.standing == Standing::Seated);
        let answers = watch.peers.values().filter(|peer| peer.answered >= Some(since)).count();
        let waited = cx.now - since >= wait && 2 * answers > state.seating.voters.len();
        holders(state, watch)
            .all(|(_, peer)| peer.is_down() || known(peer) && !peer.is_doubtful(cx.now, patience))
            && (waited || watch.peers.values().all(settled))
    }

    fn deal(&mut self, cx: &mut Context, reason: Reason, state: &State, watch: &Watch) -> Option<Entry> {
        let served = self.live_since.map_or(Duration::ZERO, |since| cx.now - since);
        if matches!(reason, Reason::Complaints | Reason::DeadLinks) && served < 2 * cx.pace.calm {
            self.retreat.fail(&std::mem::take(&mut self.complaints), !self.chart.is_clear());
        }
        let members = next_members(cx.io.me, state, watch);
        let deal = self.draft(cx, state, &members, watch, reason)?;
        assert!(deal.fits(&members), "dealt an unsound view: {deal:?}");
        cx.io.reached(deal.reason.path());
        self.chart.given_up(state).for_each(|node| cx.send(node, Message::GivenUp(deal.id)));
        if self.retreat.is_on() {
            cx.io.reached("views: dealt in retreat");
        }
        if matches!(reason, Reason::HolderLost | Reason::HolderSlow | Reason::TooFewForK | Reason::Complaints)
        {
            (self.backoff, self.backoff_since) = ((self.backoff + 1).min(BACKOFF_STEPS), cx.now);
        }
        let members = (members != state.members()).then_some(members);
        Some(Entry::View { deal, members, dealer: cx.io.incarnation })
    }

    /// The view that could be dealt to those who answer: the survey, if there is one.
    fn draft(
        &self,
        cx: &Context,
        state: &State,
        members: &[Member],
        watch: &Watch,
        reason: Reason,
    ) -> Option<Deal> {
        let answering = |standing: Standing| -> Vec<(&Member, Incarnation)> {
            let incarnation = |node: NodeId| {
                let peer = watch.peers.get(&node)?;
                let fit = peer.standing == standing && !peer.is_down() && peer.answered >= self.survey;
                Some(peer.identity.filter(|_| fit)?.0)
            };
            members.iter().filter_map(|member| Some((member, incarnation(member.id)?))).collect()
        };
        let up = answering(Standing::Admitted);
        let fit = |node: NodeId| node == cx.io.me || self.chart.allows(node);
        let mut allowed = up.clone();
        allowed.retain(|(member, _)| fit(member.id) && self.retreat.allows(member.id, cx.io.me));
        // Everybody waits for a role holder. A role is harder to get than to keep, or it would go to and fro.
        let lags = |node: NodeId| watch.lag_of(node).exceeds(cx.pace.lag, cx.pace.grace);
        let mut quick = allowed.clone();
        quick.retain(|(member, _)| {
            match state.deal().is_some_and(|deal| deal.holders.contains_key(&member.id)) {
                true => !lags(member.id),
                false => !watch.lag_of(member.id).exceeds(cx.pace.lag / 2, Duration::ZERO),
            }
        });
        // Nor should a round have to wait for those who lag.
        let storing = self.chart.within_reach(up.iter().filter(|(member, _)| !lags(member.id)).count());
        let eligible =
            [quick, allowed, up, answering(Standing::Retiring)].into_iter().find(|l| !l.is_empty())?;
        let settings = &cx.io.settings;
        Some(deal::deal(&Table {
            id: state.next_view(),
            members,
            eligible: &eligible.into_iter().map(|(member, incarnation)| (member.id, incarnation)).collect(),
            up: storing,
            leader: cx.io.me,
            last: state.last_deal(),
            cell_size: settings.cell_size,
            widest_rtt: settings.timing.widest_rtt,
            slices: settings.slices,
            max_k: [settings.max_k, self.retreat.max_k(storing)].into_iter().flatten().min(),
            rebalance: reason == Reason::Improvement && self.is_warm(cx.now, cx.pace),
            forced: state.forced,
            reason: if self.chart.is_clear() { reason } else { Reason::DeadLinks },
        }))
    }
}

fn holders<'a>(state: &'a State, watch: &'a Watch) -> impl Iterator<Item = (Incarnation, &'a Peer)> {
    let holders = state.deal().into_iter().flat_map(|deal| &deal.holders);
    holders.filter_map(|(node, &incarnation)| Some((incarnation, watch.peers.get(node)?)))
}

fn is_admitted(watch: &Watch, node: NodeId) -> bool {
    watch.peers.get(&node).is_some_and(|peer| peer.standing == Standing::Admitted && !peer.is_down())
}

/// The membership that operators have asked for, as far as it can work now: a majority of it must be up, and
/// the leader must stay in it. It changes only once the last change is complete.
fn next_members(me: NodeId, state: &State, watch: &Watch) -> Vec<Member> {
    let mut next = state.members().to_vec();
    next.extend(state.joining.iter().filter(|m| !state.is_member(m.id) && is_admitted(watch, m.id)).cloned());
    if !state.leaving.contains(&me) {
        next.retain(|member| !state.leaving.contains(&member.id));
    }
    next.sort_by_key(|member| member.id);
    let up = next.iter().filter(|member| is_admitted(watch, member.id)).count();
    if 2 * up > next.len() && (state.voters_are_the_members() || state.forced) {
        next
    } else {
        state.members().to_vec()
    }
}

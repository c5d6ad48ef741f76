//! When to end a view, and who gets the roles of the next.
//!
//! Most members are asked only now and then whether they are up. So at the first doubt about a view the
//! leader takes a *poll* of everybody, and by the time the doubt is certain it knows who is left.

use super::connectivity::ConnectivityMatrix;
use super::departures::Departures;
use super::detector::{FailureDetector, Peer, Standing, standbys_are_warm};
use super::fallback::Fallback;
use super::holders::{holders, needed};
use super::majority::count_quick;
use super::next_members::{is_admitted, needs_a_hung_disk, wanted_members};
use super::preparation::Preparation;
use super::slow_holders::{self, SlowHolders};
use crate::types::Rare;
use crate::types::membership::Member;
use crate::types::messages::{ClusterState, Complaint};
use crate::types::quorum::write_quorum;
use crate::types::view::{Placement, Reason};
use crate::types::{Incarnation, NodeId, Time, ViewId};
use crate::views::consensus::{ClusterEntry, Group};
use crate::views::context::{ControlContext, Timeouts};
use crate::views::placement::{DataSize, PlacementInput, assign};
use std::collections::BTreeMap;
use std::time::Duration;

/// Each view change adds half to the leader's timeout, this many times at most, or the backlog that one
/// leaves would cause the next. Each calm period takes one such step back.
const BACKOFF_STEPS: u32 = 8;
/// How many calm periods a standby is given to load its shard, before the shard may move to it.
const WARM_UP: u32 = 8;
/// For how many calm periods the old members serve, before a change of membership that has failed is tried again.
const CHANGE_PAUSE: u32 = 4;
const COMPLAINTS_A_NODE: usize = 8;

#[derive(Default)]
pub(super) struct ViewChanger {
    view: ViewId,
    pub entered: Time,
    live_since: Option<Time>,
    complaints: BTreeMap<NodeId, Vec<Complaint>>,
    poll: Option<Time>,
    /// When the majority was last unready.
    held_back: Option<Time>,
    /// Whether there was a reason to end the view, at the last look.
    ending: bool,
    backoff: u32,
    backoff_since: Time,
    pub connectivity: ConnectivityMatrix,
    /// Whether a connectivity probe ended at the last look.
    has_probed: bool,
    pub fallback: Fallback,
    pub preparation: Preparation,
    slow_holders: SlowHolders,
    departures: Departures,
    /// Since when a better view has been possible, and when to look again.
    improvable_since: Option<Time>,
    next_look: Time,
    /// When a follower last heard from a member that this leader takes for dead.
    stranded_at: Time,
    /// Since when some of the joining nodes have been ready.
    joiners_since: Option<Time>,
    /// Until then the membership stays as it is.
    change_paused_until: Time,
    /// The stored word of the operator may have lapsed, so the members stay as they are.
    pub awaits_word: bool,
}

impl ViewChanger {
    pub fn state_changed(&mut self, now: Time, state: &ClusterState) {
        let view = state.placement().map_or(ViewId(0), |placement| placement.id);
        if view != self.view {
            (self.view, self.entered, self.live_since) = (view, now, None);
            (self.poll, self.improvable_since) = (None, None);
            self.complaints.clear();
            self.connectivity.doubts_data = false;
            (self.connectivity.absentees_since, self.connectivity.has_strays) = (None, false);
        }
        if state.is_live() && self.live_since.is_none() {
            (self.live_since, self.connectivity.absentees_since) = (Some(now), None);
            self.complaints.values_mut().for_each(|all| all.retain(Complaint::outlasts_recovery));
            self.complaints.retain(|_, all| !all.is_empty());
        }
    }

    pub fn complain(&mut self, now: Time, from: NodeId, view: ViewId, complaint: Complaint) {
        if view != self.view {
            return;
        }
        if complaint == Complaint::Absentees && self.live_since.is_none() {
            self.connectivity.absentees_since.get_or_insert(now);
        }
        self.connectivity.doubts_data |= matches!(complaint, Complaint::Link(_) | Complaint::Stalled);
        let all = self.complaints.entry(from).or_default();
        if !all.contains(&complaint) && all.len() < COMPLAINTS_A_NODE {
            all.push(complaint);
        }
    }

    pub fn hear_of_silent_hub(&mut self, member: NodeId, view: ViewId) {
        if view == self.view && self.live_since.is_some() {
            self.connectivity.suspect(member);
        }
    }

    /// It is an absentee, though no recovery waits for it: it would not hear of the next view.
    pub fn hear_of_stranded_member(&mut self, now: Time) {
        if self.live_since.is_some() {
            self.stranded_at = now;
            self.connectivity.absentees_since.get_or_insert(now);
        }
    }

    /// Whether a probe for absentees is under way, or a young view's recovery may yet ask for one.
    pub fn may_find_better_leader(&self, cx: &ControlContext) -> bool {
        match self.connectivity.absentees_since {
            Some(_) => !self.connectivity.shows_absentees(),
            None => self.live_since.is_none() && cx.now - self.entered < 4 * cx.timeouts.timeout,
        }
    }

    /// The view, if its recovery waits for absentees.
    pub fn absentees_in(&self) -> Option<ViewId> {
        self.connectivity.absentees_since.map(|_| self.view)
    }

    pub fn is_polling(&self) -> bool {
        self.poll.is_some()
    }

    /// Whether the view is live, and nothing speaks against it.
    pub fn is_content(&self) -> bool {
        self.live_since.is_some() && !self.ending
    }

    /// Whether the view is ending on complaints, and no other that this leader could assign would do better.
    pub fn has_tried_everything(&self, state: &ClusterState, me: NodeId) -> bool {
        let is_spent =
            self.fallback.is_spent(state.recoveries_in_a_row(), self.connectivity.sick.contains(&me));
        self.ending && !self.complaints.is_empty() && is_spent
    }

    /// In a recovery, role holders open their links and load their shards, and may be slow to answer.
    pub fn timeout(&self, timeouts: Timeouts) -> Duration {
        self.backed_off(timeouts.timeout)
            .max(timeouts.timeout * if self.live_since.is_some() { 1 } else { 2 })
    }

    pub fn backed_off(&self, span: Duration) -> Duration {
        span + span / 2 * self.backoff
    }

    /// Keeps the connectivity matrix up to date.
    pub fn probe(&mut self, cx: &mut ControlContext, state: &ClusterState, detector: &FailureDetector) {
        if self.live_since.is_some() && cx.now - self.stranded_at >= cx.timeouts.calm {
            self.connectivity.absentees_since = None;
        }
        self.has_probed = self.connectivity.tick(cx, state, detector);
        if self.has_probed {
            self.next_look = cx.now;
        }
    }

    /// Returns the next view, if it is time for one and the log can take it.
    pub fn tick(
        &mut self,
        cx: &mut ControlContext,
        group: &Group,
        detector: &mut FailureDetector,
    ) -> Option<ClusterEntry> {
        let state = group.state();
        self.note_calm(cx, state, detector);
        let reason = self.reason(cx, state, detector);
        self.ending = reason.is_some();
        let holds_back = self.holds_back(cx, state, detector);
        let timeout = self.backed_off(cx.timeouts.timeout);
        let doubt = needed(state, detector).any(|(_, peer)| peer.is_doubtful(cx.now, timeout));
        if reason.is_none() && !doubt {
            if self.poll.take().is_some() {
                cx.node.reached(Rare::DoubtPassed);
            }
            return None;
        }
        // A new poll would make the connectivity probe stale before it had been used.
        let may_renew = !self.connectivity.is_probing() && !self.has_probed;
        if self.poll.is_none_or(|since| cx.now - since > 6 * timeout && may_renew) {
            self.poll = Some(cx.now);
            detector.heartbeat(cx, group, |_, peer| !peer.is_down());
        }
        if reason.is_some() && holds_back {
            return None;
        }
        let reason =
            reason.filter(|&reason| group.is_idle() && self.poll_is_done(cx, reason, state, detector))?;
        self.knows_the_links(cx, reason, state, detector).then(|| self.assign(cx, reason, state, detector))?
    }

    /// No view can open while the majority is unready, and each that fails brings a fallback nearer. The rest, who are
    /// most likely as far along, then get a little longer.
    fn holds_back(&mut self, cx: &ControlContext, state: &ClusterState, detector: &FailureDetector) -> bool {
        if !detector.peers.values().any(Peer::is_unready) {
            return false;
        }
        if detector.majority_is_unready(&self.next_members(cx, state, detector)) {
            self.held_back = Some(cx.now);
        }
        self.held_back.is_some_and(|at| cx.now - at < 4 * cx.timeouts.timeout)
    }

    /// Takes a connectivity probe, if one is needed. Not before the poll is done: most complaints are about a
    /// node that has died, and replacing that cannot wait.
    fn knows_the_links(
        &mut self,
        cx: &mut ControlContext,
        reason: Reason,
        state: &ClusterState,
        detector: &FailureDetector,
    ) -> bool {
        let since = match (reason, state.placement().map(|placement| placement.reason)) {
            (Reason::Complaints | Reason::Improvement, _) => self.poll,
            // Any connectivity probe will do, but a new leader has none.
            (_, Some(Reason::DeadLinks)) => self.connectivity.absentees_since.or(Some(Time(0))),
            _ => self.connectivity.absentees_since,
        };
        since.is_none_or(|since| self.connectivity.update(cx, state, detector, since))
    }

    fn note_calm(&mut self, cx: &ControlContext, state: &ClusterState, detector: &FailureDetector) {
        if self.backoff > 0 && cx.now - self.backoff_since >= cx.timeouts.calm / 2 {
            (self.backoff, self.backoff_since) = (self.backoff - 1, cx.now);
        }
        let (Some(since), Some(current)) = (self.live_since, state.placement()) else { return };
        if cx.now < self.next_look {
            return;
        }
        self.next_look = cx.now + cx.timeouts.calm / 8;
        if !self.fallback.has_failed(current) {
            self.fallback.note_calm(cx.now - since, cx.timeouts.calm);
        }
        let better = self.draft(cx, state, state.view_members(), detector, Reason::Improvement);
        let improvable = better.is_some_and(|better| {
            better.improves_on(current, state.view_members(), &self.slow_holders.preferred(cx.now, detector))
                || current.lopsided && self.is_warm(cx, state, detector)
        });
        self.improvable_since = improvable.then(|| self.improvable_since.unwrap_or(cx.now));
    }

    fn is_warm(&self, cx: &ControlContext, state: &ClusterState, detector: &FailureDetector) -> bool {
        let data = DataSize::new(detector.data_bytes(), &cx.node.settings);
        let warm_up = if state.placement().is_some_and(|it| data.must_move_soon(it)) { 0 } else { WARM_UP };
        self.live_since.is_some_and(|since| cx.now - since >= warm_up * cx.timeouts.calm)
            && standbys_are_warm(&detector.peers, state)
    }

    fn reason(
        &mut self,
        cx: &ControlContext,
        state: &ClusterState,
        detector: &FailureDetector,
    ) -> Option<Reason> {
        let Some(placement) = state.placement() else { return Some(Reason::ColdStart) };
        let members = state.view_members();
        let up = detector.count_up(members);
        let lost = |(held_as, peer): (Incarnation, &Peer)| {
            let restarted = peer.identity.is_some_and(|(incarnation, _)| incarnation != held_as);
            peer.is_down() || peer.has_lost_disk() || restarted
        };
        let had_its_chance = cx.now - self.entered >= self.fallback.time_to_recover(cx.timeouts);
        let ends_view = |complaint: &Complaint| match complaint {
            Complaint::Link(_) => true,
            Complaint::Stalled => had_its_chance && !self.can_recover_anyway(placement, members, detector),
            Complaint::Absentees | Complaint::Restore | Complaint::NoRoom => false,
        };
        let judges_speed = self.judges_speed(cx, detector);
        if needed(state, detector).any(lost) {
            Some(Reason::HolderLost)
        } else if placement.k > 1 && up < write_quorum(members.len(), placement.k) {
            Some(Reason::TooFewForK)
        } else if !state.written_off.is_subset(&placement.written_off) {
            Some(Reason::WriteOff)
        } else if self.connectivity.has_strays {
            Some(Reason::DeadLinks)
        } else if self.lacks_room() && members != state.members() {
            Some(Reason::Membership)
        } else if self.lacks_room() && had_its_chance {
            // Nobody is to blame, and a fallback's smaller k would need more room still.
            Some(Reason::Improvement)
        } else if self.complaints.values().flatten().any(ends_view) {
            Some(Reason::Complaints)
        } else if self.departures.are_due(cx, state, detector) {
            Some(Reason::HolderStops)
        } else if judges_speed && self.slow_holders.should_end_view(cx, placement, detector, self.live_since)
        {
            Some(Reason::HolderSlow)
        } else if placement.k > 1
            && judges_speed
            && count_quick(cx, members, detector) < write_quorum(members.len(), placement.k)
        {
            Some(Reason::TooFewForK)
        } else if self.membership_is_due(cx, state, detector) {
            Some(Reason::Membership)
        } else if state.is_live() && self.complaints.values().any(|all| all.contains(&Complaint::Restore)) {
            Some(Reason::Restore)
        } else if state.is_live() && state.feed.await_view() {
            Some(Reason::Feed)
        } else {
            self.improvable_since
                .filter(|&since| cx.now - since >= cx.timeouts.calm && !self.preparation.is_on(cx))
                .map(|_| Reason::Improvement)
        }
    }

    /// Whether only members that the recovery can do without have complained. Other views have not helped them, and
    /// they would otherwise end every recovery that takes long. If it does stall, the root says so.
    fn can_recover_anyway(&self, view: &Placement, members: &[Member], detector: &FailureDetector) -> bool {
        let is_content = |member: &&Member| {
            !self.complaints.contains_key(&member.id)
                && detector.peers.get(&member.id).is_some_and(Peer::is_up)
        };
        self.fallback.is_on()
            && self.live_since.is_none()
            && view.needed().all(|node| !self.complaints.contains_key(&node))
            && members.iter().filter(is_content).count() >= write_quorum(members.len(), view.k)
    }

    /// A leader that lags itself leaves this to its successor. In a fallback or a partition, there may be no
    /// quicker node.
    fn judges_speed(&self, cx: &ControlContext, detector: &FailureDetector) -> bool {
        detector.usual_delay <= cx.timeouts.lag && !self.fallback.is_on() && self.connectivity.is_clear()
    }

    /// Nodes that are added together should join in one view, so the first to be ready wait a little.
    fn membership_is_due(
        &mut self,
        cx: &ControlContext,
        state: &ClusterState,
        detector: &FailureDetector,
    ) -> bool {
        if state.joining.is_empty() && state.leaving.is_empty() {
            self.joiners_since = None;
            return false;
        }
        let next = self.next_members(cx, state, detector);
        let ready = state.joining.iter().filter(|&joiner| is_admitted(detector, joiner.id)).count();
        self.joiners_since = (ready > 0).then(|| self.joiners_since.unwrap_or(cx.now));
        let waited = self.joiners_since.is_none_or(|since| cx.now - since >= 2 * cx.timeouts.timeout);
        // A removal may be just what a stuck recovery needs. So may the old members, if a disk of the new hangs.
        let members = state.view_members();
        let is_stuck = needs_a_hung_disk(members, detector);
        let may_interrupt =
            state.is_live() || (next.len() < members.len() || is_stuck) && !state.has_recovery_point();
        next != members
            && may_interrupt
            && (waited || ready == state.joining.len())
            && self.preparation.is_done(cx, state, detector, &next)
    }

    fn next_members(
        &self,
        cx: &ControlContext,
        state: &ClusterState,
        detector: &FailureDetector,
    ) -> Vec<Member> {
        match cx.now < self.change_paused_until || self.awaits_word {
            true => state.members().to_vec(),
            false => wanted_members(cx.node.me, state, detector, &self.connectivity.sick),
        }
    }

    /// Whether the view's new membership answers, and does not store. It may soon seem fit again, and each try stalls all.
    fn change_fails(&self, reason: Reason, state: &ClusterState, detector: &FailureDetector) -> bool {
        let new = state.view_members();
        let keeps_failing = reason == Reason::Complaints && self.fallback.is_on();
        new != state.members() && (keeps_failing || self.lacks_room() || needs_a_hung_disk(new, detector))
    }

    fn lacks_room(&self) -> bool {
        self.complaints.values().any(|all| all.contains(&Complaint::NoRoom))
    }

    /// Role holders are waited for until they answer or are down; the others, only for a while.
    fn poll_is_done(
        &self,
        cx: &ControlContext,
        reason: Reason,
        state: &ClusterState,
        detector: &FailureDetector,
    ) -> bool {
        let Some(since) = self.poll else { return false };
        let timeout = self.backed_off(cx.timeouts.timeout);
        let known = |peer: &Peer| peer.is_down() || peer.answered >= Some(since);
        let (wait, joined_too) = match reason {
            // After a cold start everybody is about to answer, and a view without them would be a poor one.
            Reason::ColdStart => (4 * timeout, true),
            Reason::Improvement | Reason::Membership | Reason::Restore | Reason::Feed => (timeout, false),
            _ => (self.backed_off(cx.timeouts.grace), false),
        };
        let settled = |peer: &Peer| known(peer) && !(joined_too && peer.standing == Standing::Joined);
        let answers = detector.peers.values().filter(|peer| peer.answered >= Some(since)).count();
        let waited = cx.now - since >= wait && 2 * answers > state.voter_config.voters.len();
        holders(state, detector)
            .all(|(_, peer)| peer.is_down() || known(peer) && !peer.is_doubtful(cx.now, timeout))
            && (waited || detector.peers.values().all(settled))
    }

    fn assign(
        &mut self,
        cx: &mut ControlContext,
        reason: Reason,
        state: &ClusterState,
        detector: &FailureDetector,
    ) -> Option<ClusterEntry> {
        let served = self.live_since.map_or(Duration::ZERO, |since| cx.now - since);
        // However long it has served, a view may be the first of a row. A sick hub's members cannot wait for one more.
        let begins_row = !self.fallback.is_on() && self.connectivity.is_clear();
        if matches!(reason, Reason::Complaints | Reason::DeadLinks)
            && (served < 2 * cx.timeouts.calm || begins_row)
            && let Some(view) = state.placement()
        {
            self.fallback.resume(view, cx.node.me);
            self.fallback.fail(view, &std::mem::take(&mut self.complaints), !self.connectivity.is_clear());
        }
        if self.change_fails(reason, state, detector) {
            self.change_paused_until = cx.now + CHANGE_PAUSE * cx.timeouts.calm;
        }
        let members = self.next_members(cx, state, detector);
        let placement = self.draft(cx, state, &members, detector, reason)?;
        assert!(placement.fits(&members), "assigned an unsound view: {placement:?}");
        assert!(state.may_become(&members), "old disks could start apart from {members:?}");
        cx.node.reached(placement.reason.rare());
        if self.fallback.is_on() {
            cx.node.reached(Rare::AssignedInFallback);
        }
        if matches!(reason, Reason::HolderLost | Reason::HolderSlow | Reason::TooFewForK | Reason::Complaints)
        {
            (self.backoff, self.backoff_since) = ((self.backoff + 1).min(BACKOFF_STEPS), cx.now);
        }
        if let (Reason::HolderSlow, Some(old)) = (reason, state.placement()) {
            self.slow_holders.note_handover(cx, detector, old, &placement);
        }
        let members = (members != state.members()).then_some(members);
        Some(ClusterEntry::View { placement, members, assigner: cx.node.incarnation })
    }

    /// The view that could be assigned to those who answer: the poll, if there is one.
    fn draft(
        &self,
        cx: &ControlContext,
        state: &ClusterState,
        members: &[Member],
        detector: &FailureDetector,
        reason: Reason,
    ) -> Option<Placement> {
        let answering = |standing: Standing| -> Vec<(&Member, Incarnation)> {
            let incarnation = |node: NodeId| {
                let peer = detector.peers.get(&node)?;
                let fit = peer.standing == standing && !peer.is_down() && peer.answered >= self.poll;
                Some(peer.identity.filter(|_| fit)?.0)
            };
            members.iter().filter_map(|member| Some((member, incarnation(member.id)?))).collect()
        };
        let up = answering(Standing::Admitted);
        let is_direct = |node: NodeId| cx.node.outbox.routes.via(node).is_none();
        let fit = |node: NodeId| node == cx.node.me || self.connectivity.allows(node) && is_direct(node);
        let mut sound = up.clone();
        sound.retain(|(member, _)| !self.connectivity.sick.contains(&member.id));
        let mut allowed = sound.clone();
        allowed.retain(|(member, _)| fit(member.id) && self.fallback.allows(member.id, cx.node.me));
        let is_quick = slow_holders::may_hold_role(cx, state, detector);
        let mut quick = allowed.clone();
        quick.retain(|(member, _)| is_quick(member.id));
        // No epoch should have to wait for those who lag.
        let storing = self.connectivity.within_reach(
            sound.iter().filter(|(member, _)| !detector.seems_to_lag(member.id, cx.timeouts)).count(),
        );
        let choices = [quick, allowed, sound, up, answering(Standing::Retiring)];
        let eligible = choices.into_iter().find(|choice| !choice.is_empty())?;
        let mut preferred = self.slow_holders.preferred(cx.now, detector);
        preferred.retain(|&node| eligible.iter().any(|(member, _)| member.id == node));
        let (settings, avoids_links) = (&cx.node.settings, self.connectivity.has_dead_links());
        Some(assign(&PlacementInput {
            id: state.next_view(),
            members,
            eligible: &eligible.into_iter().map(|(member, incarnation)| (member.id, incarnation)).collect(),
            preferred: &preferred,
            unpreferred: &detector.unpreferred(),
            up: storing,
            leader: cx.node.me,
            last: state.last_placement(),
            data: DataSize::new(detector.data_bytes(), settings),
            cell_size: settings.cell_size,
            widest_rtt: settings.timing.widest_rtt,
            max_k: [settings.max_k, self.fallback.max_k(storing)].into_iter().flatten().min(),
            ample_slack: settings.ample_slack,
            rebalance: reason.may_move_tables() && self.is_warm(cx, state, detector),
            written_off: &state.written_off,
            reason: if avoids_links && !reason.may_be_restore() { Reason::DeadLinks } else { reason },
        }))
    }
}

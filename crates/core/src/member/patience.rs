//! How long a member waits: for a deadline, for a body, and for a cluster that shows no sign of working.

use super::lease::Test;
use super::session::SessionStage;
use super::{LocalMember, NodeHealth};
use crate::context::Context;
use crate::types::client::Failure;
use crate::types::planted::Bug;
use crate::types::{NodeId, Time};
use std::time::Duration;

/// However long a turn may be. Deadlines and the lease are no more exact than this.
const CHECK_AT_LEAST_EVERY: Duration = Duration::from_millis(100);

impl LocalMember {
    /// The view's recovery, or a load of the log before it, goes on. With much data either may outlast `give_up_after`.
    pub fn hear_of_recovery(&mut self, cx: &Context) {
        self.lease.note_recovery(cx.outbox.view());
        if self.session.stage() == SessionStage::Settling {
            self.lease.note_rebuild();
        }
    }

    /// `peer` says that its links carry large values, or that its slow disk keeps writing. Either may outlast `give_up_after`.
    pub fn hear_of_transfer(&mut self, cx: &Context, peer: NodeId) {
        if self.hub == Some(peer) {
            self.lease.note_transfer(cx.outbox.view(), cx.settings.timing.give_up_after);
        }
    }

    /// `peer` has answered a ping.
    pub fn hear_from_hub(&mut self, peer: NodeId, is_attached: bool) {
        if is_attached {
            self.heartbeat.hear_answer(peer);
        }
        if self.hub == Some(peer) {
            self.stalls.hear_answer(is_attached);
        }
    }

    pub fn hear_echo(&mut self, peer: NodeId) {
        if self.hub == Some(peer) {
            let opened = self.txns.values().map(|txn| txn.patient_since());
            self.stalls.hear_echo(opened.chain(self.scans.asked_at()));
        }
    }

    /// Returns when it next needs a call.
    pub(super) fn watch_link(&mut self, cx: &mut Context) -> Time {
        let Some(hub) = self.hub else { return Time::NEVER };
        let (wake, is_lost) = self.stalls.tick(cx, hub, &self.session, self.places.is_idle());
        if is_lost {
            self.link_broken(cx, hub);
        }
        wake
    }

    /// Looks for missed deadlines, overrun bodies and a stalled cluster. It goes early if the node is awake
    /// anyway.
    pub(super) fn check_timeouts(&mut self, cx: &mut Context, node: NodeHealth) -> Time {
        // Those that sleep expect no commit. But if the leader or the hub is not heard, the node may be cut off.
        let may_sleep = node.is_led && !self.heartbeat.is_missed() || self.suspended.is_empty();
        if self.places.is_idle() && may_sleep && !self.scans.is_waiting() && !self.lease.has_run_out() {
            self.last_check = None;
            self.lease.note_progress();
            return Time::NEVER;
        }
        let interval = check_interval(cx);
        let last = *self.last_check.get_or_insert(cx.now);
        if let Some(check) = self.next_check(cx) {
            return check;
        }
        self.last_check = Some(cx.now);
        // Time for which this node was paused counts against nobody.
        let elapsed = (cx.now - last).min(interval * 2);
        self.stray_handoffs.clear();
        self.enforce_deadlines(cx);
        self.time_bodies(cx);
        self.free_threads(cx);
        self.stop_slow_borrowers(cx);
        // A node catches up while the cluster commits, unless its own disk hangs.
        let may_answer = node.has_caught_up || !node.disk_hangs;
        if !cx.planted(Bug::NeverGiveUp)
            && let Some(test) = self.lease.wait(elapsed, cx.settings.timing.give_up_after)
            && may_answer
        {
            match test {
                Test::Whole => self.test_cluster(cx, node.is_led),
                Test::Record => self.session.test_cluster(cx),
            }
        }
        if self.lease.has_run_out() {
            self.give_up(cx);
        }
        cx.now + interval
    }

    fn enforce_deadlines(&mut self, cx: &mut Context) {
        let (open, waiting) = (self.txns.past_deadline(cx.now), self.places.take_overdue(cx.now));
        cx.counters.txns_checked += (open.len() + waiting.len()) as u64;
        for &id in &open {
            if self.txns.get(id).is_some_and(|txn| txn.is_overdue(cx.now)) {
                self.fail(cx, id, Failure::DeadlineMissed);
            }
        }
        self.fail_waiting(cx, Failure::DeadlineMissed, &waiting);
        self.expire_offers(cx, &open);
    }

    /// When the next check is due at the latest, if it is too early for it.
    pub(super) fn next_check(&self, cx: &Context) -> Option<Time> {
        let interval = check_interval(cx);
        self.last_check.filter(|&last| cx.now - last < interval / 2).map(|last| last + interval)
    }

    /// Whether transactions wait, and the cluster has let a test go unanswered.
    pub fn is_stalled(&self, cx: &Context) -> bool {
        self.lease.has_missed_test(cx.settings.timing.give_up_after)
    }

    /// Whether it has caught up since its start, and a hub has taken it in.
    pub fn has_joined(&self) -> bool {
        self.places.is_open && self.session.has_served()
    }

    pub fn has_given_up(&self) -> bool {
        self.lease.has_run_out()
    }

    /// Whether transactions have waited for a whole lease with nothing made durable, whatever has renewed it since.
    pub fn waits_in_vain(&self, cx: &Context) -> bool {
        self.lease.is_fruitless(cx.settings.timing.give_up_after)
    }

    pub fn has_committed_within(&self, cx: &Context, span: Duration) -> bool {
        self.acknowledged_at.is_some_and(|at| cx.now - at < span)
    }

    /// Each transaction gets the whole time: it may have been submitted just as the fault ended.
    #[cold]
    pub(super) fn give_up(&mut self, cx: &mut Context) {
        let (now, limit) = (cx.now, cx.settings.timing.give_up_after);
        let open = self.txns.len();
        self.fail_open(cx, Failure::Unavailable, |txn| now - txn.patient_since() >= limit);
        if self.txns.len() < open {
            self.stalls.note_refusal();
        }
        // The bounds of a woken waiter are newer than it is.
        let since = |id| self.stepped_back.get(&id).map(|txn| txn.patient_since());
        let old = self.places.waiters().filter(|&(id, it)| now - since(id).unwrap_or(it.submitted) >= limit);
        let mut old = Vec::from_iter(old.map(|(id, _)| id));
        old.sort_unstable();
        self.fail_waiting(cx, Failure::Unavailable, &old);
        self.give_up_on_suspended(cx);
    }

    #[cold]
    pub(super) fn test_cluster(&mut self, cx: &mut Context, is_led: bool) {
        self.session.test_cluster(cx);
        let Some(hub) = self.hub else { return };
        self.stalls.probe(cx, hub);
        if hub != cx.me && cx.now - cx.outbox.peers.heard_at(hub) > cx.settings.timing.longest_round_trip() {
            cx.miss_hub();
        }
        // The echo may be far behind.
        if is_led && cx.now - cx.outbox.busy_at(hub) < cx.settings.timing.suspect_after {
            self.hear_of_transfer(cx, hub);
        }
    }

    pub fn test_as_hub(&mut self, cx: &mut Context) {
        if self.hub == Some(cx.me) {
            self.session.test_cluster(cx);
        }
    }
}

fn check_interval(cx: &Context) -> Duration {
    (cx.settings.timing.turn_deadline / 2).min(CHECK_AT_LEAST_EVERY)
}

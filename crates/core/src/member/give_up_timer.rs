//! When a member gives up on its open transactions.
//!
//! It must do so within `give_up_after` of being cut off, and should not much sooner. But commits also pause
//! for others' faults. So while nothing commits it notes when it was last *in touch*, with both its hub and a
//! leader that has a majority, and if it loses touch during the pause, it counts from there. If it is back in
//! touch after it was lost, it counts afresh: once, or a link that flaps could keep it waiting on a stuck
//! cluster for ever.

use crate::types::ViewId;
use std::time::Duration;

/// A run of faults may end many views before any commits. But if more than this fail in a row, they probably
/// share a cause that will last.
const FRUITLESS_VIEWS: u32 = 16;

#[derive(Default)]
pub(super) struct GiveUpTimer {
    /// How long transactions have been open with no sign that the cluster commits anything.
    stalled: Duration,
    /// How far into the stall each was last heard.
    hub_heard: Duration,
    leader_heard: Duration,
    /// How far into the stall it was last in touch, as far as that earns more time.
    in_touch: Duration,
    /// Whether it has been out of touch in the second half of the limit.
    was_lost: bool,
    /// How far into the stall it had lately heard both again, after that.
    regained: Option<Duration>,
    has_restarted: bool,
    probe_is_due: bool,
    ran_out: bool,
    /// How many views have renewed it since there was progress, and the last of them.
    views: (u32, ViewId),
}

impl GiveUpTimer {
    /// The cluster has made something durable, or nobody is waiting for it.
    pub fn note_progress(&mut self) {
        *self = GiveUpTimer::default();
    }

    /// This view has begun, or its recovery has got further.
    pub fn note_recovery(&mut self, view: ViewId) {
        self.views = (self.views.0.saturating_add((view != self.views.1).into()), view);
        if self.views.0 <= FRUITLESS_VIEWS {
            *self = GiveUpTimer { views: self.views, ..GiveUpTimer::default() };
        }
    }

    /// Commits wait for large values that are still moving. Early in a stall that proves little: a node that
    /// has just been cut off, together with its hub, still believes in a leader, and its links have yet to
    /// drain.
    pub fn note_transfer(&mut self, view: ViewId, limit: Duration) {
        if self.stalled > limit / 2 {
            self.note_recovery(view);
        }
    }

    pub fn hear_hub(&mut self) {
        self.hub_heard = self.stalled;
    }

    pub fn hear_leader(&mut self) {
        self.leader_heard = self.stalled;
    }

    /// The leader has given this node up as cut off. If it still hears its old hub, the two have been cut off
    /// together all along.
    pub fn discount_hub(&mut self, limit: Duration) {
        if self.stalled - self.hub_heard < limit / 16 {
            (self.hub_heard, self.in_touch) = (Duration::ZERO, Duration::ZERO);
        }
    }

    /// Whether to ask the hub for an echo now.
    pub fn take_probe(&mut self) -> bool {
        std::mem::take(&mut self.probe_is_due)
    }

    pub fn has_run_out(&self) -> bool {
        self.ran_out
    }

    /// Returns whether it is time to test the cluster, which it is in each eighth of the `limit`.
    pub(super) fn wait(&mut self, elapsed: Duration, limit: Duration) -> bool {
        let before = self.stalled;
        self.stalled += elapsed;
        let enters_next = |parts: u32| {
            let part = |stalled: Duration| (stalled * parts).div_duration_f64(limit) as u64;
            part(self.stalled) > part(before)
        };
        self.probe_is_due = enters_next(32) && !self.ran_out;
        let heard_both = self.hub_heard.min(self.leader_heard);
        if heard_both <= limit / 2 {
            self.in_touch = heard_both;
        }
        if self.stalled > limit / 2 && self.stalled - heard_both > limit / 8 {
            (self.was_lost, self.regained) = (true, None);
        } else if self.may_restart() && heard_both > *self.regained.get_or_insert(self.stalled) {
            // Wait to hear both once more, since the first message may have come from a former hub.
            *self = GiveUpTimer { has_restarted: true, views: self.views, ..GiveUpTimer::default() };
            return true;
        }
        self.ran_out |= self.stalled >= self.end(limit);
        enters_next(8)
    }

    fn may_restart(&self) -> bool {
        self.was_lost && !self.ran_out && !self.has_restarted
    }

    /// How far into the stall it gives up.
    ///
    /// A node that never lost touch gets just `limit`: the cluster is at fault. One that did gets `limit`
    /// from when it was last in touch, less 1/32 because a leader learns a little late that it has lost its
    /// majority. Only contact in the first half of the limit counts. The cap, 23/16, is the longest wait that
    /// is promised.
    fn end(&self, limit: Duration) -> Duration {
        let earned = (self.in_touch + limit * 31 / 32).clamp(limit, limit * 23 / 16);
        if self.was_lost { earned } else { limit }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How far into a stall it gives up, if it hears its hub and the leader at such times. All in ms.
    fn runs_out(hears_hub: impl Fn(u64) -> bool, hears_leader: impl Fn(u64) -> bool) -> Option<u64> {
        let mut timer = GiveUpTimer::default();
        (0..30_000).step_by(50).find(|&at| {
            hears_hub(at).then(|| timer.hear_hub());
            hears_leader(at).then(|| timer.hear_leader());
            timer.wait(Duration::from_millis(50), Duration::from_secs(8));
            timer.has_run_out()
        })
    }

    #[test]
    fn only_a_node_that_was_lost_and_is_back_in_touch_counts_afresh() {
        let for_a_second = |at| (6000..7000).contains(&at);
        assert!(runs_out(for_a_second, for_a_second).is_some_and(|at| (14_000..15_000).contains(&at)));
        assert_eq!(runs_out(|at| at < 6000, for_a_second), Some(7950));
        let flapping = |at| at % 7000 >= 6000;
        assert!(runs_out(flapping, flapping).is_some_and(|at| at < 20_000));
        assert_eq!(runs_out(|_| true, |_| true), Some(7950));
    }
}

//! When a member gives up on its open transactions.
//!
//! It must do so within `give_up_after` of being cut off, and should not much sooner. But commits also pause for
//! others' faults. So while nothing commits it notes when it was last *in touch*, with both its hub and a leader
//! that has a majority, and if it loses touch during the pause, it counts from there.

use std::time::Duration;

#[derive(Default)]
pub(crate) struct Patience {
    /// How long transactions have been open with no sign that the cluster commits anything.
    stalled: Duration,
    /// How far into the stall each was last heard.
    hub_heard: Duration,
    leader_heard: Duration,
    /// How far into the stall it was last in touch, as far as that earns more time.
    in_touch: Duration,
    /// Whether it has been out of touch in the second half of the limit.
    was_lost: bool,
    probe_is_due: bool,
    ran_out: bool,
}

impl Patience {
    /// The cluster has made something durable, or is at work on that, or nobody is waiting for it.
    pub fn note_progress(&mut self) {
        *self = Patience::default();
    }

    pub fn hear_hub(&mut self) {
        self.hub_heard = self.stalled;
    }

    pub fn hear_leader(&mut self) {
        self.leader_heard = self.stalled;
    }

    /// The leader has given this node up as cut off. If it still hears its old hub, the two have been cut off together
    /// all along.
    pub fn discount_hub(&mut self, limit: Duration) {
        if self.stalled - self.hub_heard < limit / 16 {
            (self.hub_heard, self.in_touch) = (Duration::ZERO, Duration::ZERO);
        }
    }

    /// Whether to ask the hub for an echo now.
    pub fn take_probe(&mut self) -> bool {
        std::mem::take(&mut self.probe_is_due)
    }

    pub(super) fn has_run_out(&self) -> bool {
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
        self.was_lost |= self.stalled > limit / 2 && self.stalled - heard_both > limit / 8;
        self.ran_out |= self.stalled >= self.end(limit);
        enters_next(8)
    }

    /// Only words in the first half of the limit earn time, and late ones take none back. A node that stays in touch
    /// gets none: the cluster is at fault. A leader learns a little late that it has lost its majority, hence
    /// the thirty-second. The cap is the longest wait that is promised.
    fn end(&self, limit: Duration) -> Duration {
        let earned = (self.in_touch + limit * 31 / 32).clamp(limit, limit * 23 / 16);
        if self.was_lost { earned } else { limit }
    }
}

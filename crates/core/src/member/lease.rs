//! When a member gives up on its open transactions: `give_up_after` after its last sign of a working cluster.
//!
//! It does not ask whose fault that is. `journal/link-health.md` says why.

use crate::types::ViewId;
use std::time::Duration;

/// A run of faults may end many views before any commits. But if more than this fail in a row, they probably
/// share a cause that will last.
const FRUITLESS_VIEWS: u32 = 16;
/// How often a member that waits looks for a sign, in one lease.
const TESTS: u32 = 8;

#[derive(Default)]
pub(super) struct Lease {
    /// How long transactions have been open with no sign.
    stalled: Duration,
    /// How long they have been open with nothing made durable. No other sign sets this back.
    fruitless: Duration,
    has_run_out: bool,
    /// How many views have renewed it since there was progress, and the last of them.
    views: (u32, ViewId),
}

pub(super) enum Test {
    /// There has been no sign, so the link to the hub is in question too.
    Whole,
    /// Other signs keep coming, as in a rebuild. Only a record can show that the cluster commits meanwhile.
    Record,
}

impl Lease {
    /// The cluster has made something durable, or nobody is waiting for it.
    pub fn note_progress(&mut self) {
        *self = Lease::default();
    }

    /// A hub has taken this member in, after the lease had run out.
    pub fn start_over(&mut self) {
        *self = Lease { fruitless: self.fruitless, ..Lease::default() };
    }

    /// This view has begun, or its recovery has got further.
    pub fn note_recovery(&mut self, view: ViewId) {
        self.views = (self.views.0.saturating_add((view != self.views.1).into()), view);
        if self.views.0 <= FRUITLESS_VIEWS {
            (self.stalled, self.has_run_out) = (Duration::ZERO, false);
        }
    }

    /// It may make no record, and so no test, until a rebuild that goes on has ended. Its wait says nothing of the cluster.
    pub fn note_rebuild(&mut self) {
        self.fruitless = Duration::ZERO;
    }

    /// Commits wait for large values that are still moving. Early in a stall that proves little: a node that
    /// has just been cut off, together with its hub, still believes in a leader, and its links have yet to
    /// drain.
    pub fn note_transfer(&mut self, view: ViewId, limit: Duration) {
        if self.stalled > limit / 2 {
            self.note_recovery(view);
        }
    }

    pub fn has_run_out(&self) -> bool {
        self.has_run_out
    }

    pub fn is_fruitless(&self, limit: Duration) -> bool {
        self.fruitless >= limit
    }

    /// Whether a second test is due, since the first brought no sign.
    pub fn has_missed_test(&self, limit: Duration) -> bool {
        self.stalled * TESTS >= limit * 2
    }

    /// Returns the test of the cluster that is due, if any.
    pub fn wait(&mut self, elapsed: Duration, limit: Duration) -> Option<Test> {
        let tests = |waited: Duration| (waited * TESTS).div_duration_f64(limit) as u64;
        let is_due = |waited| tests(waited + elapsed) > tests(waited);
        let test =
            is_due(self.stalled).then_some(Test::Whole).or(is_due(self.fruitless).then_some(Test::Record));
        self.stalled += elapsed;
        self.fruitless += elapsed;
        self.has_run_out |= self.stalled >= limit;
        test
    }
}

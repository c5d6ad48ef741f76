//! What counts against a body's time limit: its computing, and its blocking. Waiting for a core or for Python's GIL
//! does not. The first is measured, and the second is sampled. See `journal/running-bodies.md`.

use super::driver::Driver;
use harbor_core::Time;
use std::time::Duration;

/// The least time between two looks at a body. The node's checks of its timeouts set the most.
const LOOK_EVERY: Duration = Duration::from_millis(40);

impl Driver {
    /// Call it before each poll, or the node charges the running bodies by the wall clock.
    pub(super) fn charge_running_bodies(&mut self, now: Time) {
        // A longer gap was a pause of the whole node.
        let longest_gap = self.turn_deadline.max(2 * LOOK_EVERY);
        for run in self.workers.runs_on_threads() {
            let Some(running) = self.runs.running(run) else { continue };
            let (gap, mut own) = (now - running.account.looked_at, Duration::ZERO);
            if gap >= LOOK_EVERY {
                running.account.looked_at = now;
                own = running.account.settle(running.handle.processor_time());
                if running.handle.is_blocked() {
                    own = own.max(gap.min(longest_gap));
                }
            }
            self.node.charge_body(now, run, own);
        }
    }
}

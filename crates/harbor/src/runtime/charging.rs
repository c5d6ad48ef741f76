//! What counts against a body's time limit: its computing, and its blocking. Waiting for a core or for Python's GIL
//! does not. The first is measured, and the second is sampled. See `journal/running-bodies.md`.

use super::driver::Driver;
use super::runs::Running;
use harbor_core::Time;
use harbor_core::client::RunId;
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
            let (account, mut own) = (&mut running.account, Duration::ZERO);
            account.unseen += now - std::mem::replace(&mut account.charged_at, now);
            if account.unseen >= LOOK_EVERY {
                let gap = std::mem::take(&mut account.unseen);
                own = account.settle(running.handle.processor_time());
                if running.handle.is_blocked() {
                    own = own.max(gap.min(longest_gap));
                }
            }
            self.node.client_mut().charge_body(now, run, own);
        }
    }

    /// For a run that has just left its thread. One that waits for a waker pays for the last stretch by the wall clock,
    /// so that no body can block unseen between endless short pauses.
    pub(super) fn charge_paused_body(&mut self, now: Time, run: RunId, waits_for_waker: bool) {
        let Some(Running { account, handle, .. }) = self.runs.running(run) else { return };
        let gap = now - account.charged_at;
        let at_least = if waits_for_waker { gap.min(self.turn_deadline) } else { Duration::ZERO };
        let own = account.settle(handle.processor_time()).max(at_least);
        account.unseen = (account.unseen + gap).saturating_sub(own);
        self.node.client_mut().charge_body(now, run, own);
    }
}

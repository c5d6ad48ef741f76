//! Errands: steps of Rust bodies that a worker does without ever taking the driver's lock.
//!
//! A lock wakes its waiters one after another, and on a busy machine each then waits for a core. So workers that took
//! the lock for every step would do a step for each such wait, however many were awake. Instead the poller prepares the
//! step, and leaves it in the worker's mailbox. The worker's [`Report`] comes back through the inbox.
//!
//! Invariant: from an errand's sending until its report is taken, the worker is awake and has a job, for all the pool knows.

use super::driver::Driver;
use super::workers::{Errand, Job, Letter, Report, WorkerId};
use harbor_core::Time;
use harbor_core::client::RunId;

impl Driver {
    /// Wakes the kept workers that have been given seats.
    pub(super) fn send_errands(&mut self) {
        while let Some((id, run)) = self.workers.next_seated() {
            self.send_errand(id, run);
        }
    }

    #[inline(never)]
    fn send_errand(&mut self, id: WorkerId, run: RunId) {
        let demand = self.runs.running(run).map(|running| running.demand);
        // One that shares threads may go on to others, while it has its interpreter's lock.
        if demand.is_some_and(|demand| demand.shares) {
            return self.workers.send(id, Letter::Summons);
        }
        let now = self.clock.now();
        self.workers.next_ready(id);
        self.workers.begin_job(id, &Job::Run(run), demand, now);
        let task = self.begin_task(now, run, id);
        self.workers.send(id, Letter::Errand(Errand { run, demand, task }));
    }

    pub(super) fn take_report(&mut self, now: Time, report: Report) {
        let Report { worker, run, progress, took, paused } = report;
        self.workers.end_errand(worker, paused);
        if let Some(running) = self.runs.running(run) {
            // It does not pay for the errand's way there and back.
            let began = Time(now.0.saturating_sub(took.as_micros() as u64));
            running.account.charged_at = running.account.charged_at.max(began);
        }
        if let Some(progress) = progress {
            self.note_progress(now, run, progress);
        }
    }
}

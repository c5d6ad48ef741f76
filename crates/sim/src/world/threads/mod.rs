//! One node's threads for bodies, as the real driver assigns them.
//!
//! The paused bodies of a simulated node either all [share](shared) threads, as Redis's and Python's do, or all
//! [keep](kept) theirs, as Rust's do. An abandoned one keeps its seat, as in a real node that can replace no more of those.

mod kept;
mod shared;

use super::setup::Setup;
use harbor_core::Time;
use harbor_core::client::{Objects, RunId, Thread, TxnId};
use harbor_core::planted::Bug;
use std::time::Duration;

pub(super) trait Threads {
    fn start(&mut self, run: RunId, objects: Objects, thread: Thread);

    /// If its thread is taken, returns for how long that has been so.
    fn resume(&mut self, now: Time, run: RunId, objects: Objects) -> Option<Duration>;

    /// The run has ended, or is abandoned.
    fn forget(&mut self, run: RunId);

    /// The run no longer works.
    fn release(&mut self, run: RunId);

    /// Whether every seat has had one body for longer than this.
    fn are_stuck(&self, now: Time, limit: Duration) -> bool;

    /// Its thread is taken until [`Threads::release`].
    fn next_task(&mut self, now: Time) -> Option<Task>;

    /// A run for which there is no thread, and of which the node has yet to be told.
    fn set_one_aside(&mut self) -> Option<RunId> {
        None
    }

    /// The transaction's run has begun, or it has ended.
    fn drop_claim(&mut self, _txn: TxnId) {}
}

/// A run that a thread has come to.
pub(super) struct Task {
    pub run: RunId,
    pub objects: Objects,
    pub starts: bool,
}

pub(super) fn for_setup(setup: &Setup) -> Box<dyn Threads> {
    let waiting_holds_a_thread = setup.settings.has_planted(Bug::WaitOnThreads);
    match setup.kept_threads.filter(|_| !waiting_holds_a_thread) {
        Some(most) => Box::new(kept::KeptThreads::new(setup.threads, most)),
        None => Box::new(shared::SharedThreads::new(setup.threads, waiting_holds_a_thread)),
    }
}

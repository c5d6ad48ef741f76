//! Open transactions: their bodies and callbacks, and the runs that the node has asked for.

use super::cancel::Subscription;
use super::slow_bodies::SlowBodies;
use super::submission::{Outcome, Submission};
use super::workers::{Demand, WorkerId, WorkerPool};
use crate::body::handle::RunHandle;
use harbor_core::client::{Call, Objects, RunId, TxnId};
use harbor_core::{Effect, Time, prefetch};
use rustc_hash::FxHashMap;
use std::sync::Arc;
use std::time::Duration;

/// A node with more effects at once is seldom asleep.
const MOST_PREFETCHED: usize = 16;

#[derive(Default)]
pub(crate) struct Runs {
    /// Boxed, or doubling the table under overload would stop the node for long enough to end a view.
    pub(super) open: FxHashMap<TxnId, Box<Open>>,
    pub(super) slow: SlowBodies,
}

pub(crate) struct Open {
    pub submission: Submission,
    /// The run that has begun and neither ended nor been abandoned.
    pub(super) running: Option<Running>,
    /// Of the last run that ended.
    pub outcome: Option<Outcome>,
    pub(super) waiter: Option<Box<WaitState>>,
    pub(super) withdrawal: Option<Subscription>,
    /// It has declared no key, or one of its runs has paused.
    pub will_pause: bool,
}

impl Open {
    #[inline]
    pub fn new(submission: Submission) -> Box<Open> {
        let will_pause = submission.names.is_empty();
        let (running, outcome, waiter, withdrawal) = Default::default();
        Box::new(Open { submission, running, outcome, waiter, withdrawal, will_pause })
    }

    pub fn is_cancelled(&self) -> bool {
        self.waiter.as_ref().is_some_and(|waiter| waiter.is_cancelled)
            || self.withdrawal.as_ref().is_some_and(Subscription::is_cancelled)
    }
}

/// What is kept of a transaction from when it first asks to wait.
pub(super) struct WaitState {
    pub _subscriptions: Vec<Subscription>,
    pub is_cancelled: bool,
}

pub(super) struct Running {
    pub id: RunId,
    pub handle: Arc<RunHandle>,
    pub demand: Demand,
    /// The worker that has its stack. `None` until it starts.
    pub worker: Option<WorkerId>,
    pub account: Account,
    /// What it is to go on with.
    pub objects: Objects,
    pub waits_for_waker: bool,
    /// Its waker has been called since it last waited for that.
    pub woken: bool,
}

/// What a run has been [charged](super::charging) for.
#[derive(Default)]
pub(super) struct Account {
    computed: Duration,
    /// When it was last charged, or its thread took it up.
    pub charged_at: Time,
    /// For how long it has had a thread for free since that was last looked at. Pauses do not reset it, or a body that
    /// pauses often would never be looked at.
    pub unseen: Duration,
}

impl Runs {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn ids(&self) -> Vec<TxnId> {
        self.open.keys().copied().collect()
    }

    pub fn names(&self, txn: TxnId) -> impl Iterator<Item = &[u8]> {
        self.open.get(&txn).into_iter().flat_map(|open| open.submission.names.iter())
    }

    /// Those that are to run or to end have been out of the cache since they were submitted, or last ran.
    pub(super) fn prefetch(&self, effects: &[Effect]) {
        let concerned = effects.iter().take(MOST_PREFETCHED).filter_map(|effect| match effect {
            Effect::Client(Call::Run(RunId { txn, .. }, ..) | Call::Done(txn, ..)) => self.open.get(txn),
            _ => None,
        });
        concerned.for_each(|open| prefetch(&**open));
    }

    /// Whether the run has neither ended nor been abandoned.
    pub(super) fn is_wanted(&mut self, run: RunId) -> bool {
        self.running(run).is_some()
    }

    pub(super) fn running(&mut self, run: RunId) -> Option<&mut Running> {
        self.open_with(run)?.running.as_mut()
    }

    pub(super) fn open_with(&mut self, run: RunId) -> Option<&mut Open> {
        self.open
            .get_mut(&run.txn)
            .map(Box::as_mut)
            .filter(|open| open.running.as_ref().is_some_and(|it| it.id == run))
    }
}

impl Running {
    pub(super) fn resume(&self, workers: &mut WorkerPool) {
        workers.resume(self.worker.expect("only a run that has begun is resumed"), self.id);
    }

    /// If it has begun, its worker must wind it up.
    pub(super) fn abandon(&self, workers: &mut WorkerPool) {
        self.handle.abandon();
        match self.worker {
            Some(worker) => workers.resume(worker, self.id),
            None => workers.withdraw(self.id),
        }
    }
}

impl Account {
    /// How much of `computed`, the run's total, is new.
    pub fn settle(&mut self, computed: Duration) -> Duration {
        let new = computed.saturating_sub(self.computed);
        self.computed += new;
        new
    }
}

//! The driver's part in waiting: the node decides when a transaction runs again, and the driver when it may stop.

use super::cancel::{Cancel, Subscription};
use super::driver::Driver;
use super::inbox::{Inbox, Input};
use super::runs::{Open, WaitState};
use harbor_core::Epoch;
use harbor_core::Time;
use harbor_core::client::TxnId;
use std::sync::Arc;

impl Driver {
    /// Call it once the node has had the body's `Step::Wait` or `Step::HeldUp`.
    #[inline(never)]
    pub(super) fn note_wait(&mut self, now: Time, txn: TxnId, is_held_up: bool) {
        let Some(open) = self.runs.open.get_mut(&txn) else { return };
        let Open { submission, waiter, .. } = &mut **open;
        // It has run here, so the hub has not committed it.
        submission.call = None;
        // It stays open, so neither a drain nor a `Cancel` ends it.
        if is_held_up && waiter.is_none() {
            return;
        }
        // Or enough waiters would keep out the very transactions that they wait for.
        submission.permit = None;
        let begin = || {
            let cancels = submission.cancels.iter_mut().filter_map(Option::take);
            let subscriptions = cancels.map(|cancel| subscribe(cancel, &self.inbox, txn));
            Box::new(WaitState { _subscriptions: subscriptions.collect(), is_cancelled: false })
        };
        if waiter.get_or_insert_with(begin).is_cancelled || self.inbox.is_draining() {
            self.guarded(|driver| driver.client_mut().cancel(now, &[txn]));
        }
    }

    pub(super) fn cancel(&mut self, now: Time, txns: &[TxnId]) {
        for txn in txns {
            if let Some(waiter) = self.runs.open.get_mut(txn).and_then(|open| open.waiter.as_mut()) {
                waiter.is_cancelled = true;
            }
        }
        self.client_mut().cancel(now, txns);
    }

    /// Refuses new transactions from now on, and ends those that wait.
    pub fn drain(&mut self, now: Time) {
        self.inbox.drain();
        let waiters = self.runs.open.iter().filter(|(_, open)| open.waiter.is_some());
        let waiters = Vec::from_iter(waiters.map(|(&txn, _)| txn));
        self.client_mut().cancel(now, &waiters);
    }

    /// The last durable epoch, if the node serves, and its open transactions wait for nothing but the cluster.
    pub fn awaits_cluster_at(&mut self) -> Option<Epoch> {
        let is_idle = !self.runs.is_empty() && !self.workers.has_job() && !self.workers.has_unstarted();
        let status = is_idle.then(|| self.node_mut().status())?;
        status.serving.then_some(status.log.watermark)
    }

    /// Whether a thread is in the body of one of this node's transactions, which may still commit.
    pub fn runs_own_body(&mut self) -> bool {
        self.workers.runs_on_threads().any(|run| !run.is_hosted() && self.runs.is_wanted(run))
    }
}

#[inline(never)]
pub(super) fn subscribe(cancel: Cancel, inbox: &Arc<Inbox>, txn: TxnId) -> Subscription {
    let inbox = inbox.clone();
    cancel.subscribe(move || inbox.post(Input::Cancel(txn)))
}

//! A result that is yet to come.

use crate::body::nesting;
use crate::error::{Error, Result};
use crate::runtime::Cancel;
use futures_channel::oneshot::{self, Canceled};
use harbor_core::client::{Failure, Trace};
use std::pin::Pin;
use std::task::{Context, Poll};

/// The result of a transaction that has been submitted. Await it, or [wait](Pending::wait) for it.
///
/// Dropping this [cancels](Pending::cancel) only the transaction's waiting for a change. Otherwise it goes on, unless the
/// node was full when it came and has still not admitted it: a full node holds only what somebody waits for.
/// So it may commit long after an executor's timeout. To give a transaction up, set its [deadline](crate::Transaction::deadline).
#[must_use = "the transaction may fail"]
pub struct Pending<T> {
    answer: oneshot::Receiver<(Result<T>, Trace)>,
    pub(super) cancel: Cancel,
    withdraw: Option<Box<dyn FnOnce() + Send + Sync>>,
}

impl<T> Pending<T> {
    /// Also returns the function that supplies the result.
    pub(super) fn new() -> (Pending<T>, impl FnOnce(Result<T>, Trace)) {
        let (sender, answer) = oneshot::channel();
        (Pending { answer, cancel: Cancel::new(), withdraw: None }, move |result, trace| {
            _ = sender.send((result, trace))
        })
    }

    pub(super) fn failed(error: Error) -> Pending<T> {
        let (pending, fulfil) = Pending::new();
        fulfil(Err(error), Trace::default());
        pending
    }

    /// Has `withdraw` called if this is dropped before its result has come.
    pub(super) fn if_dropped(&mut self, withdraw: impl FnOnce() + Send + Sync + 'static) {
        self.withdraw = Some(Box::new(withdraw));
    }

    /// Stops the transaction from waiting for a change, as a [`Cancel`] does. The result says whether that came in time.
    pub fn cancel(&self) {
        self.cancel.cancel();
    }

    /// Blocks this thread, for callers that keep many transactions in flight and have no executor.
    ///
    /// # Panics
    /// If it would block a body or a callback. An error would say that the transaction had failed.
    pub fn wait(self) -> Result<T> {
        self.wait_traced().0
    }

    /// The same, with an account of the transaction's time.
    pub fn wait_traced(mut self) -> (Result<T>, Trace) {
        let answer = self.answer.try_recv().transpose().unwrap_or_else(|| {
            assert!(nesting::may_block().is_ok(), "{}", Error::WouldBlockNode);
            pollster::block_on(&mut self.answer)
        });
        answer.unwrap_or_else(unanswered)
    }
}

/// The node answers every transaction, unless a bug has stopped it on the way.
fn unanswered<T>(_: Canceled) -> (Result<T>, Trace) {
    (Err(Failure::Unknown.into()), Trace::default())
}

impl<T> Drop for Pending<T> {
    fn drop(&mut self) {
        if matches!(self.answer.try_recv(), Ok(None)) {
            self.cancel();
            self.withdraw.take().into_iter().for_each(|withdraw| withdraw());
        }
    }
}

impl<T> Future for Pending<T> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<T>> {
        Pin::new(&mut self.answer).poll(context).map(|answer| answer.unwrap_or_else(unanswered).0)
    }
}

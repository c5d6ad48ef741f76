//! A result that is yet to come.

use crate::body::nesting;
use crate::error::{Error, Result};
use harbor_core::client::Trace;
use parking_lot::{Condvar, Mutex};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

/// The result of a transaction that has been submitted. Dropping this does not cancel it, unless the node was
/// full when it came and still has no room for it: a full node holds only what somebody waits for.
#[must_use = "the transaction may fail"]
pub struct Pending<T>(Arc<(Mutex<ResultSlot<T>>, Condvar)>, Option<Box<dyn FnOnce() + Send + Sync>>);

struct ResultSlot<T> {
    result: Option<(Result<T>, Trace)>,
    has_come: bool,
    waker: Option<Waker>,
}

impl<T> Pending<T> {
    /// Also returns the function that supplies the result.
    pub(super) fn new() -> (Pending<T>, impl FnOnce(Result<T>, Trace)) {
        let shared =
            Arc::new((Mutex::new(ResultSlot { result: None, has_come: false, waker: None }), Condvar::new()));
        (Pending(shared.clone(), None), move |result, trace| {
            let mut state = shared.0.lock();
            (state.result, state.has_come) = (Some((result, trace)), true);
            let waker = state.waker.take();
            drop(state);
            shared.1.notify_one();
            waker.into_iter().for_each(Waker::wake);
        })
    }

    /// Has `withdraw` called if this is dropped before its result has come.
    pub(super) fn if_dropped(&mut self, withdraw: impl FnOnce() + Send + Sync + 'static) {
        self.1 = Some(Box::new(withdraw));
    }

    /// Blocks this thread, for callers that keep many transactions in flight and have no executor.
    ///
    /// # Panics
    /// If it would block a body or a callback. An error would say that the transaction had failed.
    pub fn wait(self) -> Result<T> {
        self.wait_traced().0
    }

    /// The same, with an account of the transaction's time.
    pub fn wait_traced(self) -> (Result<T>, Trace) {
        let mut state = self.0.0.lock();
        loop {
            match state.result.take() {
                Some(result) => return result,
                None if nesting::may_block().is_err() => panic!("{}", Error::WouldBlockNode),
                None => self.0.1.wait(&mut state),
            }
        }
    }
}

impl<T> Drop for Pending<T> {
    fn drop(&mut self) {
        if let Some(withdraw) = self.1.take().filter(|_| !self.0.0.lock().has_come) {
            withdraw();
        }
    }
}

impl<T> Future for Pending<T> {
    type Output = Result<T>;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<T>> {
        let mut state = self.0.0.lock();
        let result = state.result.take();
        state.waker = result.is_none().then(|| context.waker().clone());
        result.map_or(Poll::Pending, |(result, _)| Poll::Ready(result))
    }
}

//! One run of a body, on a stack of its own, so that its thread can poll while it is paused, or run others if it shares.
//!
//! A run is not `Send`, for its stack may refer to the thread's local variables.

use super::handle::{Pause, RunHandle, Yielder};
use super::nesting;
use super::stack::Stack;
use super::tx::Tx;
use crate::encoding::keys::Hasher;
use crate::error::{Error, Result, catching};
use corosensei::CoroutineResult;
use harbor_core::client::{Objects, Step};
use std::sync::Arc;

/// Dropping a run abandons it: its body goes on to its end, and every call on its [`Tx`] fails.
pub struct Run<T: 'static> {
    /// `None` only while it is taken apart.
    coroutine: Option<Coroutine<T>>,
    handle: Arc<RunHandle>,
}

/// How far a body has got.
pub enum Progress<T> {
    Paused(Pause),
    /// The step is [`Step::Finished`], or with [`Error::Retry`], [`Step::Wait`] or [`Step::HeldUp`].
    Finished(Step, Result<T>),
}

type Coroutine<T> = corosensei::Coroutine<Objects, Pause, (Step, Result<T>), Stack>;

impl<T> Run<T> {
    /// The body starts at the first [`Run::resume`].
    pub fn new(
        stack: Stack,
        hasher: Hasher,
        handle: Arc<RunHandle>,
        body: impl FnOnce(&mut Tx) -> Result<T> + 'static,
    ) -> Run<T> {
        let for_tx = handle.clone();
        let coroutine = Coroutine::with_stack(stack, move |yielder: &Yielder, objects| {
            // SAFETY: `tx` is only lent to the body, and ends within this call.
            let mut tx = unsafe { Tx::new(yielder, hasher, for_tx.clone(), objects) };
            for_tx.stopwatch.start();
            let result = catching(|| body(&mut tx));
            let end = conclude(tx, result);
            for_tx.stopwatch.stop();
            end
        });
        Run { coroutine: Some(coroutine), handle }
    }

    /// Lets the body go on, with the objects of the node's `Run` or `Resume`.
    pub fn resume(&mut self, objects: Objects) -> Progress<T> {
        let coroutine = self.coroutine.as_mut().expect("the run has its coroutine");
        match nesting::in_body(|| coroutine.resume(objects)) {
            CoroutineResult::Yield(pause) => Progress::Paused(pause),
            CoroutineResult::Return((step, result)) => Progress::Finished(step, result),
        }
    }

    /// Like dropping it, but the stack can be used again.
    pub fn into_stack(mut self) -> Stack {
        self.wind_up();
        self.coroutine.take().expect("the run has its coroutine").into_stack()
    }

    fn wind_up(&mut self) {
        let Some(coroutine) = self.coroutine.as_mut().filter(|coroutine| !coroutine.done()) else { return };
        self.handle.abandon();
        if coroutine.started() {
            // An abandoned run never pauses.
            self.resume(Objects::new());
        } else {
            coroutine.force_unwind();
        }
    }
}

/// The last step of a body that has returned or panicked.
fn conclude<T>(mut tx: Tx, result: Result<T>) -> (Step, Result<T>) {
    match result {
        Err(Error::Retry) => return (tx.wait(), result),
        Err(_) => tx.rollback(),
        Ok(_) => {}
    }
    // A rollback deletes expired keys again, whose collections would then be on no list. The caller hears of none of them.
    let listed = tx.settle_collections().inspect_err(|_| tx.write_nothing());
    tx.limit_standing();
    (tx.finish(), listed.and(result))
}

impl<T> Drop for Run<T> {
    fn drop(&mut self) {
        self.wind_up();
    }
}

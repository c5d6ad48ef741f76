//! One run of a body, on a stack of its own, so that it holds no thread while it waits.
//!
//! A run knows nothing of who drives it: the real driver and the simulator use it alike.
//! It is not `Send`, for its stack may refer to the thread's local variables.

use super::stack::Stack;
use super::{Tx, nesting};
use crate::driver::panic_message;
use crate::keys::{Hasher, Names};
use crate::{Error, Result};
use corosensei::CoroutineResult;
use harbor_core::client::{Objects, Step};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Dropping a run abandons it: its body goes on to its end, and every call on its [`Tx`] fails.
pub struct Run<T: 'static> {
    /// `None` only while it is taken apart.
    coroutine: Option<Coroutine<T>>,
    leash: Arc<Leash>,
}

/// How far a body has got.
pub enum Progress<T> {
    Paused(Pause),
    /// The step is [`Step::Finished`].
    Finished(Step, Result<T>),
}

pub enum Pause {
    /// It waits for the node's answer to this step, for which it has named these keys.
    Step(Step, Names),
    /// It waits in [`Tx::block_on`]. Its leash will say when to resume it, with no objects.
    Waker,
}

/// What joins a run to other threads.
pub struct Leash<F: ?Sized = dyn Fn() + Send + Sync> {
    abandoned: AtomicBool,
    on_wake: F,
}

type Coroutine<T> = corosensei::Coroutine<Objects, Pause, (Step, Result<T>), Stack>;
pub(super) type Yielder = corosensei::Yielder<Objects, Pause>;

impl<T> Run<T> {
    /// The body starts at the first [`Run::resume`].
    pub fn new(
        stack: Stack,
        hasher: Hasher,
        leash: Arc<Leash>,
        body: impl FnOnce(&mut Tx) -> Result<T> + 'static,
    ) -> Run<T> {
        let for_tx = leash.clone();
        let coroutine = Coroutine::with_stack(stack, move |yielder: &Yielder, objects| {
            // SAFETY: `tx` is only lent to the body, and ends within this call.
            let mut tx = unsafe { Tx::new(yielder, hasher, for_tx, objects) };
            let result = catch_unwind(AssertUnwindSafe(|| body(&mut tx)));
            let result = result.unwrap_or_else(|panic| Err(Error::Panicked(panic_message(&*panic))));
            if result.is_err() {
                tx.rollback();
            }
            (tx.finish(), result)
        });
        Run { coroutine: Some(coroutine), leash }
    }

    /// Lets the body go on, with the objects of the node's `Run` or `Resume`.
    pub fn resume(&mut self, objects: Objects) -> Progress<T> {
        let coroutine = self.coroutine.as_mut().expect("the run is whole");
        match nesting::in_body(|| coroutine.resume(objects)) {
            CoroutineResult::Yield(pause) => Progress::Paused(pause),
            CoroutineResult::Return((step, result)) => Progress::Finished(step, result),
        }
    }

    /// Like dropping it, but the stack can be used again.
    pub fn into_stack(mut self) -> Stack {
        self.wind_up();
        self.coroutine.take().expect("the run is whole").into_stack()
    }

    fn wind_up(&mut self) {
        let Some(coroutine) = self.coroutine.as_mut().filter(|coroutine| !coroutine.done()) else { return };
        self.leash.abandon();
        if coroutine.started() {
            // An abandoned run never pauses.
            self.resume(Objects::new());
        } else {
            coroutine.force_unwind();
        }
    }
}

impl<T> Drop for Run<T> {
    fn drop(&mut self) {
        self.wind_up();
    }
}

impl Leash {
    /// `on_wake` is called, from any thread and perhaps needlessly, when a [`Pause::Waker`] may be over.
    pub fn new(on_wake: impl Fn() + Send + Sync + 'static) -> Arc<Leash> {
        Arc::new(Leash { abandoned: AtomicBool::new(false), on_wake })
    }

    /// Makes every further call on the run's [`Tx`] fail.
    pub fn abandon(&self) {
        self.abandoned.store(true, Ordering::Relaxed);
    }

    pub fn is_abandoned(&self) -> bool {
        self.abandoned.load(Ordering::Relaxed)
    }

    pub(super) fn waker(self: &Arc<Leash>) -> std::task::Waker {
        struct Waker(Arc<Leash>);
        impl std::task::Wake for Waker {
            fn wake(self: Arc<Waker>) {
                (self.0.on_wake)();
            }
        }
        Arc::new(Waker(self.clone())).into()
    }
}

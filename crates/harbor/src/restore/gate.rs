//! Keeps clients out of a half-restored cluster, at the cost of one flag to all others.
//!
//! The gate is closed when a node starts, and when it is told that a restore has begun. Whoever comes to a closed
//! gate waits while one transaction looks for the mark. If there is none, the gate opens, and stays open.

use super::{read_mark, with_mark};
use crate::driver::Shared;
use crate::{Error, Failure, Mode, Result, Transaction};
use parking_lot::Mutex;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

const MAX_WAITING: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Gate {
    /// Written only under the lock of `state`.
    open: AtomicBool,
    /// Waiters whose calls have not yet returned.
    held: AtomicUsize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// A look is under way whenever this is not empty.
    waiting: Vec<Waiter>,
    /// The gate was closed again during that look, which may so have missed the mark.
    overtaken: bool,
}

type Waiter = Box<dyn FnOnce(Result<()>) + Send>;

impl Gate {
    pub fn is_open(&self) -> bool {
        self.open.load(Ordering::Acquire)
    }

    pub fn holds_nobody(&self) -> bool {
        self.held.load(Ordering::Acquire) == 0
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.overtaken = !state.waiting.is_empty();
        self.open.store(false, Ordering::Release);
    }

    /// Calls `waiter` once it is known whether it may pass.
    pub fn ask(shared: &Arc<Shared>, waiter: Waiter) {
        let mut state = shared.gate.state.lock();
        let open = shared.gate.is_open();
        if open || state.waiting.len() >= MAX_WAITING {
            drop(state);
            return waiter(if open { Ok(()) } else { Err(Failure::Overloaded.into()) });
        }
        shared.gate.held.fetch_add(1, Ordering::AcqRel);
        state.waiting.push(waiter);
        if state.waiting.len() == 1 {
            drop(state);
            let gate = shared.gate.clone();
            with_mark(Transaction::new(shared), Mode::Read)
                .submit(read_mark, move |mark, _| gate.answer(mark));
        }
    }

    /// Blocks until the caller may pass.
    pub fn wait(shared: &Arc<Shared>, limit: Duration) -> Result<()> {
        if shared.gate.is_open() {
            return Ok(());
        }
        let (answer, answered) = mpsc::sync_channel(1);
        Gate::ask(shared, Box::new(move |verdict| _ = answer.send(verdict)));
        answered.recv_timeout(limit).unwrap_or(Err(Failure::Unavailable.into()))
    }

    fn answer(&self, mark: Result<Option<u64>>) {
        let mut state = self.state.lock();
        let State { waiting, overtaken } = std::mem::take(&mut *state);
        let verdict = || match mark {
            Ok(None) if !overtaken => Ok(()),
            Ok(_) => Err(Error::Restoring),
            // Whatever became of the look, those who waited for it were certainly not applied.
            Err(_) => Err(Failure::Unavailable.into()),
        };
        self.open.store(verdict().is_ok(), Ordering::Release);
        drop(state);
        for waiter in waiting {
            // It may call a user's code, whose panic must not cost the others their answers.
            let _ = catch_unwind(AssertUnwindSafe(|| waiter(verdict())));
            self.held.fetch_sub(1, Ordering::AcqRel);
        }
    }
}

//! Describing a transaction, and the three ways of waiting for it.

pub(crate) mod nesting;
mod object;
mod pending;
pub(crate) mod run;
pub(crate) mod stack;
pub(crate) mod token;
mod tx;
mod values;

pub use object::{Bytes, Object};
pub use pending::Pending;
pub use token::Idempotent;
pub use tx::Tx;

use crate::driver::Shared;
use crate::driver::runs::{Outcome, Submission};
use crate::keys::{Key, Names};
use crate::restore::Gate;
use crate::{Mode, Result, Trace};
use harbor_core::client::{Want, Wants};
use std::sync::Arc;

/// A transaction in the making, from [`Harbor::transaction`](crate::Harbor::transaction).
///
/// Declaring keys is never required, and a body may use others too. But a body that keeps to declared keys
/// gets them all in one trip, and is not run again however many others want them.
///
/// ```
/// # let dir = tempfile::tempdir().unwrap();
/// # let harbor = harbor::Harbor::open(dir.path())?;
/// let (tariff, invoice) = (harbor::Object::<u32>::new("tariff"), harbor::Object::<u32>::new("invoice/7"));
/// let due = harbor.transaction().reads([&tariff]).writes([&invoice]).run(move |tx| {
///     let due = 12 * tx.get(&tariff)?.unwrap_or(100);
///     tx.set(&invoice, &due)?;
///     Ok(due)
/// })?;
/// assert_eq!(due, 1200);
/// # Ok::<(), harbor::Error>(())
/// ```
#[must_use = "nothing happens until `run`, `run_async` or `submit`"]
pub struct Transaction<'a> {
    shared: &'a Arc<Shared>,
    declared: Wants,
    names: Names,
    /// Whether it must keep out of a half-restored cluster, as all must but those of the restore.
    gated: bool,
}

impl<'a> Transaction<'a> {
    pub(crate) fn new(shared: &'a Arc<Shared>) -> Transaction<'a> {
        Transaction { shared, declared: Wants::new(), names: Names::default(), gated: true }
    }

    pub(crate) fn past_the_gate(self) -> Self {
        Transaction { gated: false, ..self }
    }

    /// Declares keys that the body will only read. They can be served from copies.
    pub fn reads<K: AsRef<[u8]>>(mut self, keys: impl IntoIterator<Item = K>) -> Self {
        keys.into_iter().for_each(|key| self.declare(Key::plain(&key), Mode::Read));
        self
    }

    /// Declares keys that the body may read and write.
    pub fn writes<K: AsRef<[u8]>>(mut self, keys: impl IntoIterator<Item = K>) -> Self {
        keys.into_iter().for_each(|key| self.declare(Key::plain(&key), Mode::Write));
        self
    }

    /// Makes the transaction safe to send again. See [`Idempotent`].
    pub fn token(self, token: impl AsRef<[u8]>) -> Idempotent<'a> {
        Idempotent::new(self, token.as_ref())
    }

    pub(crate) fn declare(&mut self, key: Key, mode: Mode) {
        self.declared.push(Want { object: self.shared.hasher.id(key), mode });
        if !key.hidden {
            self.names.push(key.name);
        }
    }

    /// Blocks until the transaction is durable, or has failed. A body or a callback may not call this.
    pub fn run<T: Send + 'static>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        nesting::may_block()?;
        self.run_async(body).wait()
    }

    /// Submits the transaction at once, and returns a future of its result, for any executor.
    pub fn run_async<T: Send + 'static>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Pending<T> {
        let (pending, fulfil) = Pending::new();
        self.submit(body, fulfil);
        pending
    }

    /// Submits the transaction, and later calls `done` with its result and an account of its time.
    ///
    /// This is the cheapest form, for `done` runs on the node's own thread. Only if the node is stopping or
    /// swamped is it called here and now, so it must not submit again for ever.
    pub fn submit<T: Send + 'static>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
        done: impl FnOnce(Result<T>, Trace) + Send + 'static,
    ) {
        if let Err(error) = nesting::may_submit() {
            return done(Err(error), Trace::default());
        }
        let submission = Submission {
            declared: self.declared,
            names: self.names,
            body: Arc::new(move |tx| Ok(Box::new(body(tx)?))),
            done: Box::new(move |outcome: Outcome, trace| {
                done(outcome.map(|value| *value.downcast().expect("it came from this body")), trace);
            }),
        };
        if self.shared.gate.is_open() || !self.gated {
            return self.shared.inbox.submit(submission);
        }
        let inbox = self.shared.inbox.clone();
        let waiter = move |verdict| match verdict {
            Ok(()) => inbox.submit(submission),
            Err(error) => (submission.done)(Err(error), Trace::default()),
        };
        Gate::ask(self.shared, Box::new(waiter));
    }
}

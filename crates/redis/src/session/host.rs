//! All that a session needs from the world: a node, a clock, and somewhere to put replies.
//!
//! A session starts no thread and never blocks. So a few threads can serve many, and the simulator can run them.

use crate::error::Outcome;
pub use crate::keyspace::Declared;
use crate::keyspace::{KeySet, holds_script, is_reserved};
pub use crate::limits::Patience;
pub use crate::output::{Ahead, Output};
use async_lock::Semaphore;
use futures_channel::oneshot;
use futures_lite::future::or;
use harbor::internal::planted::Bug;
use harbor::internal::{Pulse, Reads};
use harbor::{Cancel, Config, Failure, Harbor, Mode, NodeId, Trace, Tx};
use std::any::Any;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

/// How many commands over all keys run at once in a process. Each takes a thread.
const WALKS: usize = 8;
/// How often a command that waits outside a transaction looks whether the node is cut off.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// What a body returned, with its type erased.
pub type Returned = harbor::Result<Box<dyn Any + Send>>;
pub type Body = Box<dyn Fn(&mut Tx) -> Returned + Send + Sync>;
pub type Done = Box<dyn FnOnce(Returned, Trace) + Send>;
pub type Sleep = Pin<Box<dyn Future<Output = ()> + Send>>;

/// The node that runs a session's transactions.
pub trait Host: Send + Sync {
    /// As [`harbor::Transaction::submit`], with these keys declared. `cancel` ends it, unless it has committed.
    fn submit(
        &self,
        keys: &mut dyn Iterator<Item = (Declared, Mode)>,
        reads: Reads,
        cancel: Option<Cancel>,
        body: Body,
        done: Done,
    );

    fn id(&self) -> NodeId;

    /// Whether the node could commit just now, for all that it knows.
    fn is_serving(&self) -> bool;

    fn config(&self) -> &Config;

    /// Apart from the host, because bodies hold it, and a body must not keep its own node alive.
    fn clock(&self) -> Arc<dyn Clock>;

    /// For the commands over all keys, which are no transactions. Without it they are refused.
    fn library(&self) -> Option<&Harbor>;

    /// Has whatever is submitted from now on wait for a sync, even if it only reads.
    fn want_sync(&self) {
        self.library().inspect(|harbor| harbor.internal().want_sync());
    }

    /// A bug to put in on purpose, which the simulator must then find.
    fn planted(&self) -> Option<Bug> {
        None
    }
}

/// Time that never goes back. It decides who waits, and never an answer.
pub trait Clock: Send + Sync {
    /// The time since some fixed moment.
    fn now(&self) -> Duration;

    fn sleep(&self, span: Duration) -> Sleep;

    /// Whether the node has just been paused, and may have yet to meet the connections that were closed meanwhile.
    fn was_paused(&self) -> bool {
        false
    }

    /// If so, jobs read none of the machine's clocks.
    fn is_simulated(&self) -> bool {
        false
    }

    /// How much this run has computed so far. In simulated time that is nothing.
    fn processor_time(&self, _tx: &Tx) -> Duration {
        Duration::ZERO
    }
}

impl dyn Host {
    /// Submits a transaction at once. `done` may be called on any thread.
    pub(super) fn begin<T: Send + 'static>(
        &self,
        keys: &KeySet,
        reads: Reads,
        cancel: Option<Cancel>,
        body: impl Fn(&mut Tx) -> harbor::Result<T> + Send + Sync + 'static,
        done: impl FnOnce(harbor::Result<T>, Trace) + Send + 'static,
    ) {
        let typed = |value: Box<dyn Any + Send>| *value.downcast().expect("it came from this body");
        self.submit(
            &mut keys.objects(),
            reads,
            cancel,
            Box::new(move |tx| Ok(Box::new(body(tx)?))),
            Box::new(move |returned, trace| done(returned.map(typed), trace)),
        );
    }

    /// Runs a transaction, and waits until it is durable.
    pub(super) async fn commit<T: Send + 'static>(
        &self,
        keys: &KeySet,
        reads: Reads,
        cancel: Option<Cancel>,
        body: impl Fn(&mut Tx) -> harbor::Result<T> + Send + Sync + 'static,
    ) -> (harbor::Result<T>, Trace) {
        let (done, outcome) = oneshot::channel();
        self.begin(keys, reads, cancel, body, move |result, trace| drop(done.send((result, trace))));
        outcome.await.unwrap_or_else(|_| (Err(Failure::Unknown.into()), Trace::default()))
    }

    /// For a wait outside any transaction, where no lease runs. Those ahead may be waiting only to be refused.
    /// A read finds that out, and takes no thread.
    pub(super) async fn unless_cut_off<T>(&self, wait: impl Future<Output = T>) -> harbor::Result<T> {
        let mut wait = pin!(async { Some(wait.await) });
        loop {
            let lapse = async {
                self.clock().sleep(PROBE_INTERVAL).await;
                None
            };
            if let Some(outcome) = or(&mut wait, lapse).await {
                return Ok(outcome);
            }
            if let Err(error @ harbor::Error::Failed(Failure::Unavailable)) = self.probe(None).await {
                return Err(error);
            }
        }
    }

    /// A read of no key, which only a node that is in touch with its cluster can answer.
    pub(super) async fn probe(&self, cancel: Option<Cancel>) -> harbor::Result<()> {
        self.commit(&KeySet::default(), Reads::ForProof, cancel, |_| Ok(())).await.0
    }

    /// Runs `walk`, which blocks, on a thread that serves no connection.
    pub(super) async fn walk<T: Send + 'static>(
        &self,
        walk: impl FnOnce(&Harbor) -> T + Send + 'static,
    ) -> Outcome<T> {
        static PLACES: Semaphore = Semaphore::new(WALKS);
        let harbor = self.library().ok_or("ERR this node cannot list keys")?.clone();
        let place = self.unless_cut_off(PLACES.acquire()).await?;
        let walking = blocking::unblock(move || {
            let _place = place;
            walk(&harbor)
        });
        Ok(walking.await)
    }
}

impl Host for Harbor {
    fn submit(
        &self,
        keys: &mut dyn Iterator<Item = (Declared, Mode)>,
        reads: Reads,
        cancel: Option<Cancel>,
        body: Body,
        done: Done,
    ) {
        // SAFETY: a command calls its `Tx` inside no scope of a thread-local, and a script has a Lua state to itself.
        let transaction = unsafe { harbor::internal::share_thread(self.transaction()) };
        let transaction = keys.fold(transaction, |transaction, object| match object {
            (Declared::Key(key), mode) => {
                let transaction = if is_reserved(key) { transaction.excuse_key() } else { transaction };
                let transaction = if holds_script(key) { transaction.rationed() } else { transaction };
                if mode == Mode::Read { transaction.reads([key]) } else { transaction.writes([key]) }
            }
            (Declared::Part(part), mode) => transaction.part(part, mode),
        });
        let transaction = cancel.iter().fold(transaction, harbor::Transaction::withdraw_with);
        match reads {
            Reads::Snapshot => transaction.submit(body, done),
            Reads::Locked | Reads::Sweeping => transaction.lock_reads().submit(body, done),
            Reads::Revocable => transaction.revocable().submit(body, done),
            Reads::ForProof => transaction.for_proof().submit(body, done),
            Reads::Pinned => transaction.pinned().submit(body, done),
        }
    }

    fn id(&self) -> NodeId {
        Harbor::id(self)
    }

    fn is_serving(&self) -> bool {
        self.internal().is_in_touch()
    }

    fn config(&self) -> &Config {
        Harbor::config(self)
    }

    fn clock(&self) -> Arc<dyn Clock> {
        self.internal().pulse()
    }

    fn library(&self) -> Option<&Harbor> {
        Some(self)
    }
}

impl Clock for Pulse {
    fn now(&self) -> Duration {
        self.uptime()
    }

    fn was_paused(&self) -> bool {
        self.has_just_stopped()
    }

    fn sleep(&self, span: Duration) -> Sleep {
        Box::pin(futures_timer::Delay::new(span))
    }

    fn processor_time(&self, tx: &Tx) -> Duration {
        tx.handle().processor_time()
    }
}

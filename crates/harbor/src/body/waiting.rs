//! Waiting for a change, as in Haskell's software transactional memory.

use super::tx::{Patience, Tx};
use crate::error::{Error, Result, catching};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

impl Tx {
    /// Gives this run up, and waits until something that it has read is different. The body then runs again.
    ///
    /// This only makes an [`Error::Retry`], which the body must return. Its writes are dropped. While the transaction
    /// waits it holds no thread and no object, sends nothing, and does not count against any limit. It waits for ever,
    /// unless it has a [timeout](crate::Transaction::timeout) or is [cancelled](crate::Cancel).
    ///
    /// ```
    /// # let dir = tempfile::tempdir().unwrap();
    /// # let harbor = harbor::Harbor::open(dir.path())?;
    /// let ship = harbor::Object::<String>::new("berth/7");
    /// let crane = harbor.transaction().run_async(move |tx| match tx.get_for_update(&ship)? {
    ///     Some(name) => tx.delete(&ship).map(|_| name),
    ///     None => tx.retry(),
    /// });
    /// harbor.atomically(|tx| tx.set_raw("berth/7", "Ever Given"))?;
    /// assert_eq!(crane.wait()?, "Ever Given");
    /// # Ok::<(), harbor::Error>(())
    /// ```
    ///
    /// # Many waiters
    /// Waiters are woken in turn, the oldest of each cell first, and one runs only if the objects that it read then hold
    /// other bytes than it saw. So if the first takes an item and *leaves the objects exactly as the others saw them*, as
    /// above, the others sleep on. Fetch such objects for writing, so that the waiters do take turns. If the first leaves
    /// anything else, such as a counter that has moved, they all run. While items come thick and fast, a few may
    /// run in vain for each.
    ///
    /// After a failure in the cluster, a body may run again though nothing has changed.
    pub fn retry<T>(&mut self) -> Result<T> {
        Err(Error::Retry)
    }

    /// Runs `first`. If that [retries](Tx::retry), undoes its writes, and runs `second` instead. If both retry, the
    /// transaction waits for a change in what either has read.
    ///
    /// ```
    /// # let dir = tempfile::tempdir().unwrap();
    /// # let harbor = harbor::Harbor::open(dir.path())?;
    /// fn take(tx: &mut harbor::Tx, berth: &'static str) -> harbor::Result<&'static str> {
    ///     if tx.delete_raw(berth)? { Ok(berth) } else { tx.retry() }
    /// }
    /// harbor.atomically(|tx| tx.set_raw("south", "free"))?;
    /// let berth = harbor.atomically(|tx| tx.or_else(|tx| take(tx, "north"), |tx| take(tx, "south")))?;
    /// assert_eq!(berth, "south");
    /// # Ok::<(), harbor::Error>(())
    /// ```
    pub fn or_else<T>(
        &mut self,
        first: impl FnOnce(&mut Tx) -> Result<T>,
        second: impl FnOnce(&mut Tx) -> Result<T>,
    ) -> Result<T> {
        let savepoint = self.savepoint();
        match first(self) {
            Err(Error::Retry) => {
                self.rollback_to(savepoint);
                second(self)
            }
            result => result,
        }
    }

    /// If this run [retries](Tx::retry), the body runs again `span` after this call, though nothing has changed. That is for a
    /// condition that depends on the time. Of several calls, the earliest counts.
    pub fn wake_after(&mut self, span: Duration) {
        let until = self.steady_time().saturating_add(span);
        self.patience.until = Some(self.patience.until.map_or(until, |other| other.min(until)));
    }

    /// By a clock that nobody sets.
    pub(super) fn steady_time(&self) -> Duration {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        if self.is_simulated() {
            Duration::from_millis(self.unix_millis().unsigned_abs())
        } else {
            ORIGIN.elapsed()
        }
    }

    /// False once the transaction's [timeout](crate::Transaction::timeout) is up. To retry then is to fail.
    pub fn may_wait(&self) -> bool {
        !self.patience.is_over
    }

    /// Ends this run, which has met a flush. The transaction runs again after that, and does not count as a waiter.
    pub(crate) fn hold_up(&mut self) -> Error {
        self.patience.is_held_up = true;
        Error::Retry
    }

    /// Runs a whole body, which may wait until then. `own` of the objects that it has read are the library's.
    pub(crate) fn with_patience<T>(
        &mut self,
        until: Option<Instant>,
        own: usize,
        body: impl FnOnce(&mut Tx) -> Result<T>,
    ) -> Result<T> {
        let left = || until.map(|until| until.saturating_duration_since(Instant::now()));
        self.patience = Patience { is_over: left() == Some(Duration::ZERO), ..Patience::default() };
        let result = catching(|| body(self));
        left().inspect(|&left| self.wake_after(left));
        match result {
            Err(Error::Retry) if self.patience.is_over => Err(Error::TimedOut),
            Err(Error::Retry) if self.patience.until.is_none() && !self.has_read_more_than(own) => {
                Err(Error::abort("the body retried before it had read anything, so nothing could wake it"))
            }
            result => result,
        }
    }
}

//! Following a key: a series of transactions, each of which waits until the key differs from what the last one found.

use super::handle::Harbor;
use super::local_node::LocalNode;
use super::pending::Pending;
use super::transaction::Transaction;
use crate::body::{Object, Tx, nesting};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::encoding::keys::Key;
use crate::error::Result;
use serde::{Serialize, de::DeserializeOwned};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

/// The values of one key, from [`Harbor::follow`]: first the present one, and then each that differs from the last. `None`
/// means that the key does not exist.
///
/// It is a blocking [`Iterator`], and an async [`Stream`](futures_core::Stream). Each value is durable, and none is older
/// than the one before. Changes that come faster than they are asked for are merged, so a slow follower delays nobody, and
/// still ends up with the last value. For every change, read the [feed](crate::feed).
///
/// An error does not end it, and the next call carries on. It ends once its node stops.
///
/// ```
/// # let dir = tempfile::tempdir().unwrap();
/// # let harbor = harbor::Harbor::open(dir.path())?;
/// let tide = harbor::Object::<u32>::new("tide");
/// let mut tides = harbor.follow(&tide);
/// assert_eq!(tides.next().unwrap()?, None);
/// harbor.atomically(move |tx| tx.set(&tide, &410))?;
/// assert_eq!(tides.next().unwrap()?, Some(410));
/// # Ok::<(), harbor::Error>(())
/// ```
#[must_use = "nothing happens until it is asked for a value"]
pub struct Follow<T> {
    node: Arc<LocalNode>,
    key: Arc<[u8]>,
    read: Arc<Getter<T>>,
    reads_alike: Arc<ReadsAlike>,
    /// `None` before the first.
    last: Option<Stored>,
    /// What `last` was at the latest [`Follow::settle`].
    settled: Option<Stored>,
    pending: Option<Pending<Sighting<T>>>,
    has_ended: bool,
}

type Getter<T> = dyn Fn(&mut Tx, &[u8]) -> Result<Option<T>> + Send + Sync;
/// Whether a string is read as the same value in both kinds.
type ReadsAlike = dyn Fn([Kind; 2], &[u8]) -> bool + Send + Sync;
type Stored = Option<(Kind, Bytes)>;
/// A value that does not fit its type is a change too.
type Sighting<T> = (Stored, Result<Option<T>>);

impl Harbor {
    /// Follows an object's changes.
    pub fn follow<T: Serialize + DeserializeOwned + Send + 'static>(&self, object: &Object<T>) -> Follow<T> {
        let (followed, compared) = (object.clone(), object.clone());
        let reads_alike = Arc::new(move |kinds, bytes: &[u8]| compared.reads_alike(kinds, bytes));
        Follow::new(self, object.key(), Arc::new(move |tx, _| tx.get(&followed)), reads_alike)
    }

    /// Follows what [`Tx::get_raw`] would find.
    pub fn follow_raw(&self, key: impl AsRef<[u8]>) -> Follow<Bytes> {
        Follow::new(self, key.as_ref(), Arc::new(|tx, key| tx.get_raw(key)), Arc::new(|_, _| true))
    }
}

impl<T: Send + 'static> Follow<T> {
    fn new(harbor: &Harbor, key: &[u8], read: Arc<Getter<T>>, reads_alike: Arc<ReadsAlike>) -> Follow<T> {
        let node = harbor.node().clone();
        Follow {
            node,
            key: key.into(),
            read,
            reads_alike,
            last: None,
            settled: None,
            pending: None,
            has_ended: false,
        }
    }

    /// The next value, for any executor. No value is lost if the future is dropped.
    pub async fn next_async(&mut self) -> Option<Result<Option<T>>> {
        std::future::poll_fn(|context| self.poll(context)).await
    }

    /// Blocks for the next value, but fails with [`Error::TimedOut`](crate::Error::TimedOut) if the key is still the
    /// same after `timeout`.
    pub fn next_within(&mut self, timeout: Duration) -> Option<Result<Option<T>>> {
        self.wait(Some(timeout))
    }

    /// Gives the next [`Follow::next_async`] a timeout, or none, for an interpreter that must not block.
    #[doc(hidden)]
    pub fn ask_again(&mut self, timeout: Option<Duration>) {
        self.pending = (!self.has_ended).then(|| self.ask(timeout));
    }

    /// Says whether the value since the last call has reached its caller, who may have been interrupted. If not, it
    /// still counts as a change.
    #[doc(hidden)]
    pub fn settle(&mut self, was_delivered: bool) {
        match was_delivered {
            true => self.settled.clone_from(&self.last),
            false => self.last.clone_from(&self.settled),
        }
    }

    fn wait(&mut self, timeout: Option<Duration>) -> Option<Result<Option<T>>> {
        if self.has_ended {
            return None;
        }
        self.pending = None;
        let change = nesting::may_block().and_then(|()| self.ask(timeout).wait());
        Some(self.take(change))
    }

    fn poll(&mut self, context: &mut Context) -> Poll<Option<Result<Option<T>>>> {
        if self.has_ended {
            return Poll::Ready(None);
        }
        let pending = self.pending.take().unwrap_or_else(|| self.ask(None));
        let change = ready!(Pin::new(self.pending.insert(pending)).poll(context));
        self.pending = None;
        Poll::Ready(Some(self.take(change)))
    }

    fn ask(&self, timeout: Option<Duration>) -> Pending<Sighting<T>> {
        let (key, read, last) = (self.key.clone(), self.read.clone(), self.last.clone());
        let reads_alike = self.reads_alike.clone();
        let transaction = Transaction::new(&self.node).reads([&key]);
        timeout.into_iter().fold(transaction, Transaction::timeout).run_async(move |tx| {
            let stored = tx.live_value(Key::plain(&key))?;
            let is_same = match (&last, &stored) {
                (Some(Some((was, old))), Some((is, new)))
                    if was != is && was.is_string() && is.is_string() =>
                {
                    old == new && reads_alike([*was, *is], new)
                }
                _ => last.as_ref() == Some(&stored),
            };
            if is_same { tx.retry() } else { Ok((stored, read(tx, &key))) }
        })
    }

    fn take(&mut self, change: Result<Sighting<T>>) -> Result<Option<T>> {
        self.has_ended = change.is_err() && self.node.runtime.inbox.is_draining();
        let (stored, value) = change?;
        self.last = Some(stored);
        value
    }
}

impl<T: Send + 'static> Iterator for Follow<T> {
    type Item = Result<Option<T>>;

    fn next(&mut self) -> Option<Result<Option<T>>> {
        self.wait(None)
    }
}

impl<T: Send + 'static> futures_core::Stream for Follow<T> {
    type Item = Result<Option<T>>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Option<T>>>> {
        self.poll(context)
    }
}

impl<T> std::fmt::Debug for Follow<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "Follow(\"{}\")", self.key.escape_ascii())
    }
}

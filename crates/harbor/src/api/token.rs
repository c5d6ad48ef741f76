//! Idempotency tokens.
//!
//! A transaction with a token writes a [receipt](super::receipts), holding its result, together with its other
//! writes. A repeat finds the receipt, and returns that.

use super::local_node::LocalNode;
use super::pending::Pending;
use super::receipts::ReceiptList;
use super::transaction::Transaction;
use crate::body::{Tx, nesting};
use crate::encoding::keys::Key;
use crate::encoding::typed;
use crate::error::{Error, Result};
use crate::runtime::Input;
use harbor_core::Time;
use harbor_core::client::{Mode, Trace};
use serde::{Serialize, de::DeserializeOwned};
use std::sync::{Arc, Weak};
use std::time::Duration;

/// A transaction that takes effect at most once, however often it is sent and to whichever nodes.
///
/// After [`Failure::Unknown`](crate::Failure::Unknown), send it again with the same token: if the first attempt
/// committed, the body is not run, and the first result is returned. A body that fails stores nothing. Tokens are
/// remembered for `token_retention_s` (ten minutes by default), as the nodes' clocks measure it.
///
/// The result is stored as an [`Object`](crate::Object) is. One that could not be read back fails the transaction.
///
/// ```
/// # let dir = tempfile::tempdir().unwrap();
/// # let harbor = harbor::Harbor::open(dir.path())?;
/// let take_ticket = |tx: &mut harbor::Tx| {
///     let tickets = harbor::Object::<u32>::new("tickets");
///     let next = tx.get_for_update(&tickets)?.unwrap_or(0) + 1;
///     tx.set(&tickets, &next)?;
///     Ok(next)
/// };
/// assert_eq!(harbor.transaction().token("truck 81").run(take_ticket)?, 1);
/// assert_eq!(harbor.transaction().token("truck 82").run(take_ticket)?, 2);
/// assert_eq!(harbor.transaction().token("truck 81").run(take_ticket)?, 1);
/// # Ok::<(), harbor::Error>(())
/// ```
#[must_use = "nothing happens until `run`, `run_async` or `submit`"]
pub struct Idempotent<'a> {
    pub(super) transaction: Transaction<'a>,
    /// Not keyed by the cluster's secret, so that receipts outlive a restore into another cluster.
    pub(super) digest: [u8; 32],
}

impl<'a> Transaction<'a> {
    /// Makes the transaction safe to send again. See [`Idempotent`].
    pub fn token(self, token: impl AsRef<[u8]>) -> Idempotent<'a> {
        Idempotent::new(self, token.as_ref())
    }
}

impl<'a> Idempotent<'a> {
    fn new(mut transaction: Transaction<'a>, token: &[u8]) -> Idempotent<'a> {
        let digest =
            ring::digest::digest(&ring::digest::SHA256, token).as_ref().try_into().expect("32 bytes");
        transaction.declare(ReceiptList::of(&digest).key(), Mode::Write);
        Idempotent { transaction, digest }
    }

    /// See [`Transaction::run`].
    pub fn run<T>(self, body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static) -> Result<T>
    where
        T: Serialize + DeserializeOwned + Send + 'static,
    {
        nesting::may_block()?;
        self.run_async(body).wait()
    }

    /// See [`Transaction::run_async`].
    pub fn run_async<T>(self, body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static) -> Pending<T>
    where
        T: Serialize + DeserializeOwned + Send + 'static,
    {
        let (body, on_end) = (self.once(body), self.on_end());
        self.transaction.run_async_then(body, |result| {
            on_end(result.is_ok());
            result
        })
    }

    /// See [`Transaction::submit`].
    pub fn submit<T>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
        done: impl FnOnce(Result<T>, Trace) + Send + 'static,
    ) where
        T: Serialize + DeserializeOwned + Send + 'static,
    {
        let (body, on_end) = (self.once(body), self.on_end());
        self.transaction.submit(body, move |result, trace| {
            on_end(result.is_ok());
            done(result, trace);
        });
    }

    /// The body with its receipt.
    fn once<T, B>(&self, body: B) -> impl Fn(&mut Tx) -> Result<T> + Send + Sync + use<T, B>
    where
        T: Serialize + DeserializeOwned + Send + 'static,
        B: Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    {
        let (digest, retention) = (self.digest, self.retention());
        move |tx: &mut Tx| {
            let encoding_error = |problem| Key::plain("the token's result").encoding_error(problem);
            let mut fresh = None;
            let (kind, stored) = ReceiptList::of(&digest).once(tx, digest, retention, |tx| {
                typed::encode(fresh.insert(body(tx)?)).map_err(encoding_error)
            })?;
            let unreadable = |problem| Error::UnreadableResult { name: "token", problem };
            fresh.map_or_else(|| typed::decode(kind, &stored).map_err(unreadable), Ok)
        }
    }

    /// What to call with whether it committed.
    pub(super) fn on_end(&self) -> impl FnOnce(bool) + Send + use<> {
        let (list, retention) = (ReceiptList::of(&self.digest), self.retention());
        let weak = Arc::downgrade(self.transaction.node);
        move |committed| {
            let Some(node) = weak.upgrade().filter(|_| committed) else { return };
            let due = node.runtime.clock.now() + retention;
            if node.cleanup.lock().push(due, list) {
                schedule_cleanup(&node, due);
            }
        }
    }

    fn retention(&self) -> Duration {
        self.transaction.node.runtime.config.settings.token_retention()
    }
}

/// A little late, so that one transaction removes many receipts.
fn schedule_cleanup(node: &Arc<LocalNode>, due: Time) {
    let (from, weak) = (due + Duration::from_secs(1), Arc::downgrade(node));
    node.runtime.inbox.post(Input::Timer { from, until: from, callback: Box::new(move || clean_up(weak)) });
}

fn clean_up(weak: Weak<LocalNode>) {
    let Some(node) = weak.upgrade() else { return };
    let lists = node.cleanup.lock().take_due(node.runtime.clock.now());
    let mut transaction = Transaction::new(&node);
    lists.iter().for_each(|list| transaction.declare(list.key(), Mode::Write));
    let remove_expired = move |tx: &mut Tx| lists.iter().try_for_each(|list| list.remove_expired(tx));
    // If it fails, these receipts are left to the next writers of their lists.
    transaction.submit(remove_expired, move |_, _| {
        let Some(node) = weak.upgrade() else { return };
        let next = node.cleanup.lock().next_due();
        next.into_iter().for_each(|due| schedule_cleanup(&node, due));
    });
}

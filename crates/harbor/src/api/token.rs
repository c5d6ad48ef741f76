//! Idempotency tokens.
//!
//! A transaction with a token writes a [receipt](super::receipts), holding its result, together with its other
//! writes. A repeat finds the receipt, and returns that.

use super::pending::Pending;
use super::receipts::ReceiptList;
use super::transaction::Transaction;
use crate::body::{Tx, nesting};
use crate::encoding::keys::Key;
use crate::encoding::typed::{self, Storable};
use crate::error::{Error, Result};
use harbor_core::client::{Mode, Trace};

/// A transaction that takes effect at most once, however often it is sent and to whichever nodes.
///
/// After [`Failure::Unknown`](crate::Failure::Unknown), send it again with the same token: if the first attempt
/// committed, the body is not run, and the first result is returned. An error is about its own attempt alone, so go on
/// until there is a result. A body that fails stores nothing. Tokens are
/// remembered for `token_retention_s` (ten minutes by default) at least from their commit, whatever the clocks say, and often
/// for longer: one is forgotten only after a slow walk over all keys has freed it. So use each for one purpose only.
///
/// The result is stored as an [`Object`](crate::Object) is. One that would not read back equal fails the transaction, and a
/// repeat whose type would lose part of it gets [`Error::UnreadableResult`].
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
        transaction.token = Some(digest);
        Idempotent { transaction, digest }
    }

    /// See [`Transaction::run`].
    pub fn run<T>(self, body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static) -> Result<T>
    where
        T: Storable + Send + 'static,
    {
        nesting::may_block()?;
        self.run_async(body).wait()
    }

    /// See [`Transaction::run_async`].
    pub fn run_async<T>(self, body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static) -> Pending<T>
    where
        T: Storable + Send + 'static,
    {
        let body = self.once(body);
        self.transaction.run_async(body)
    }

    /// See [`Transaction::submit`].
    pub fn submit<T>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
        done: impl FnOnce(Result<T>, Trace) + Send + 'static,
    ) where
        T: Storable + Send + 'static,
    {
        let body = self.once(body);
        self.transaction.submit(body, done);
    }

    /// The body with its receipt.
    fn once<T, B>(&self, body: B) -> impl Fn(&mut Tx) -> Result<T> + Send + Sync + use<T, B>
    where
        T: Storable + Send + 'static,
        B: Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    {
        let (digest, stamper) = (self.digest, self.transaction.node.stamper);
        move |tx: &mut Tx| {
            let encoding_error = |problem| Key::plain("the token's result").encoding_error(problem);
            let mut fresh = None;
            let (kind, stored) = ReceiptList::of(&digest).once(tx, digest, stamper, |tx| {
                typed::encode(fresh.insert(body(tx)?)).map_err(encoding_error)
            })?;
            let unreadable = |problem| Error::UnreadableResult { name: "token", problem };
            fresh.map_or_else(|| typed::decode(kind, &stored).map_err(unreadable), Ok)
        }
    }
}

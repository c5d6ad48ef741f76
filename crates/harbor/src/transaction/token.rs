//! Idempotency tokens.
//!
//! A transaction with a token writes a *receipt*, holding its result, together with its other writes. A repeat
//! finds the receipt, and returns that.
//!
//! Receipts lie in a fixed number of hidden objects, the *drawers*. The node that wrote one removes it when it
//! expires. Should that node die first, the next user of the drawer does, so leftovers cannot pile up.

use super::{Pending, Transaction, Tx};
use crate::driver::{Input, Shared};
use crate::keys::Key;
use crate::{Envelope, Kind, Mode, Result, Trace, typed};
use harbor_core::Time;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

const DRAWERS: u32 = 1 << 22;
/// Receipts that one node undertakes to remove. Any beyond are left to the next user of their drawer.
const MAX_OWED: usize = 1 << 20;
const DRAWERS_AT_ONCE: usize = 256;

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
    transaction: Transaction<'a>,
    /// Not keyed by the cluster's secret, so that receipts outlive a restore into another cluster.
    digest: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    digest: [u8; 32],
    /// In Unix milliseconds.
    expires: i64,
    kind: Kind,
    result: Vec<u8>,
}

/// Its number, which is also its hidden key.
#[derive(Clone, Copy)]
struct Drawer([u8; 4]);

impl<'a> Idempotent<'a> {
    pub(super) fn new(mut transaction: Transaction<'a>, token: &[u8]) -> Idempotent<'a> {
        let digest =
            ring::digest::digest(&ring::digest::SHA256, token).as_ref().try_into().expect("32 bytes");
        transaction.declare(Drawer::of(&digest).key(), Mode::Write);
        Idempotent { transaction, digest }
    }

    /// See [`Transaction::run`].
    pub fn run<T>(self, body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static) -> Result<T>
    where
        T: Serialize + DeserializeOwned + Send + 'static,
    {
        super::nesting::may_block()?;
        self.run_async(body).wait()
    }

    /// See [`Transaction::run_async`].
    pub fn run_async<T>(self, body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static) -> Pending<T>
    where
        T: Serialize + DeserializeOwned + Send + 'static,
    {
        let (body, owe) = self.once(body);
        self.transaction.run_async_then(body, owe)
    }

    /// See [`Transaction::submit`].
    pub fn submit<T>(
        self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
        done: impl FnOnce(Result<T>, Trace) + Send + 'static,
    ) where
        T: Serialize + DeserializeOwned + Send + 'static,
    {
        let (body, owe) = self.once(body);
        self.transaction.submit(body, move |result, trace| {
            owe(result.is_ok());
            done(result, trace);
        });
    }

    /// The body with its receipt, and what to call with whether it committed.
    fn once<T, B>(
        &self,
        body: B,
    ) -> (impl Fn(&mut Tx) -> Result<T> + Send + Sync + use<T, B>, impl FnOnce(bool) + Send + use<T, B>)
    where
        T: Serialize + DeserializeOwned + Send + 'static,
        B: Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    {
        let (digest, drawer) = (self.digest, Drawer::of(&self.digest));
        let retention = self.transaction.shared.config.settings.token_retention();
        let shared = Arc::downgrade(self.transaction.shared);
        let once = move |tx: &mut Tx| {
            let misfit = |problem| Key::plain("the token's result").misfit(problem);
            let mut receipts = drawer.open(tx)?;
            if let Some(receipt) = receipts.iter().find(|receipt| receipt.digest == digest) {
                return typed::decode(receipt.kind, &receipt.result).map_err(misfit);
            }
            let value = body(tx)?;
            let (kind, result) = typed::encode(&value).map_err(misfit)?;
            let now = tx.unix_millis();
            receipts.retain(|receipt| receipt.expires > now);
            receipts.push(Receipt {
                digest,
                expires: now.saturating_add(retention.as_millis() as i64),
                kind,
                result,
            });
            drawer.close(tx, &receipts).map(|()| value)
        };
        (once, move |committed| {
            if let Some(shared) = shared.upgrade().filter(|_| committed) {
                Reaper::owe(&shared, shared.clock.now() + retention, drawer);
            }
        })
    }
}

impl Drawer {
    fn of(digest: &[u8; 32]) -> Drawer {
        Drawer((u32::from_le_bytes([digest[0], digest[1], digest[2], digest[3]]) % DRAWERS).to_le_bytes())
    }

    fn key(&self) -> Key<'_> {
        Key { name: &self.0, hidden: true }
    }

    fn open(self, tx: &mut Tx) -> Result<Vec<Receipt>> {
        Ok(tx.read_record(self.key(), Mode::Write)?.unwrap_or_default())
    }

    fn close(self, tx: &mut Tx, receipts: &[Receipt]) -> Result<()> {
        let bytes = postcard::to_stdvec(receipts).map_err(|error| self.key().misfit(error))?;
        tx.write(self.key(), Some((Envelope::default(), &bytes[..])).filter(|_| !receipts.is_empty()))
    }

    fn tidy(self, tx: &mut Tx) -> Result<()> {
        let (mut receipts, now) = (self.open(tx)?, tx.unix_millis());
        let before = receipts.len();
        receipts.retain(|receipt| receipt.expires > now);
        if receipts.len() < before { self.close(tx, &receipts) } else { Ok(()) }
    }
}

/// The receipts that this node has yet to remove.
#[derive(Default)]
pub(crate) struct Reaper {
    owed: VecDeque<(Time, Drawer)>,
    /// A timer is set, or a removal is under way.
    active: bool,
}

impl Reaper {
    fn owe(shared: &Arc<Shared>, due: Time, drawer: Drawer) {
        let mut reaper = shared.reaper.lock();
        if reaper.owed.len() < MAX_OWED {
            reaper.owed.push_back((due, drawer));
        }
        if !std::mem::replace(&mut reaper.active, true) {
            drop(reaper);
            Reaper::wake_for(shared, due);
        }
    }

    /// A little late, so that one transaction removes many.
    fn wake_for(shared: &Arc<Shared>, due: Time) {
        let (from, weak) = (due + Duration::from_secs(1), Arc::downgrade(shared));
        shared.inbox.post(Input::Timer { from, until: from, callback: Box::new(move || Reaper::reap(weak)) });
    }

    fn reap(weak: Weak<Shared>) {
        let Some(shared) = weak.upgrade() else { return };
        let (mut reaper, now) = (shared.reaper.lock(), shared.clock.now());
        let count = reaper.owed.iter().take(DRAWERS_AT_ONCE).take_while(|(due, _)| *due <= now).count();
        let drawers: Vec<Drawer> = reaper.owed.drain(..count).map(|(_, drawer)| drawer).collect();
        drop(reaper);
        let mut transaction = Transaction::new(&shared);
        drawers.iter().for_each(|drawer| transaction.declare(drawer.key(), Mode::Write));
        let tidy = move |tx: &mut Tx| drawers.iter().try_for_each(|drawer| drawer.tidy(tx));
        // If it fails, these receipts are left to the next users of their drawers.
        transaction.submit(tidy, move |_, _| {
            let Some(shared) = weak.upgrade() else { return };
            let mut reaper = shared.reaper.lock();
            let next = reaper.owed.front().map(|&(due, _)| due);
            reaper.active = next.is_some();
            drop(reaper);
            next.into_iter().for_each(|due| Reaper::wake_for(&shared, due));
        });
    }
}

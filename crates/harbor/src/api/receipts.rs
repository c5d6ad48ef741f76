//! Receipts: the stored results of transactions that had an idempotency token.
//!
//! Receipts lie in a fixed number of hidden objects, each a list. The node that wrote a receipt removes it when it
//! expires. Should that node die first, the next writer of the list does, so leftovers cannot pile up.

use crate::body::Tx;
use crate::encoding::envelope::{Envelope, Kind};
use crate::encoding::keys::Key;
use crate::error::Result;
use harbor_core::Time;
use harbor_core::client::Mode;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::Duration;

const LISTS: u32 = 1 << 22;
/// Receipts that one node undertakes to remove. Any beyond are left to the next writer of their list.
const MAX_QUEUED: usize = 1 << 20;
const LISTS_AT_ONCE: usize = 256;

#[derive(Serialize, Deserialize)]
struct Receipt {
    /// Of the token.
    digest: [u8; 32],
    /// In Unix milliseconds.
    expires: i64,
    kind: Kind,
    result: Vec<u8>,
}

/// Names a list by its number, which is also its hidden key.
#[derive(Clone, Copy)]
pub(super) struct ReceiptList([u8; 4]);

impl ReceiptList {
    pub fn of(digest: &[u8; 32]) -> ReceiptList {
        ReceiptList((u32::from_le_bytes([digest[0], digest[1], digest[2], digest[3]]) % LISTS).to_le_bytes())
    }

    pub fn key(&self) -> Key<'_> {
        Key { name: &self.0, hidden: true }
    }

    /// Returns the result that is stored for the token. If there is none, runs `body` and stores its.
    pub fn once(
        self,
        tx: &mut Tx,
        digest: [u8; 32],
        retention: Duration,
        body: impl FnOnce(&mut Tx) -> Result<(Kind, Vec<u8>)>,
    ) -> Result<(Kind, Vec<u8>)> {
        let mut receipts = self.read(tx)?;
        if let Some(receipt) = receipts.iter().find(|receipt| receipt.digest == digest) {
            return Ok((receipt.kind, receipt.result.clone()));
        }
        let (kind, result) = body(tx)?;
        let now = tx.unix_millis();
        receipts.retain(|receipt| receipt.expires > now);
        let expires = now.saturating_add(retention.as_millis() as i64);
        receipts.push(Receipt { digest, expires, kind, result: result.clone() });
        self.write(tx, &receipts).map(|()| (kind, result))
    }

    fn read(self, tx: &mut Tx) -> Result<Vec<Receipt>> {
        Ok(tx.read_record(self.key(), Mode::Write)?.unwrap_or_default())
    }

    fn write(self, tx: &mut Tx, receipts: &[Receipt]) -> Result<()> {
        let bytes = postcard::to_stdvec(receipts).map_err(|error| self.key().encoding_error(error))?;
        tx.write(self.key(), Some((Envelope::default(), &bytes[..])).filter(|_| !receipts.is_empty()))
    }

    pub fn remove_expired(self, tx: &mut Tx) -> Result<()> {
        let (mut receipts, now) = (self.read(tx)?, tx.unix_millis());
        let before = receipts.len();
        receipts.retain(|receipt| receipt.expires > now);
        if receipts.len() < before { self.write(tx, &receipts) } else { Ok(()) }
    }
}

/// The lists from which this node has yet to remove a receipt, and when.
#[derive(Default)]
pub(super) struct CleanupQueue {
    lists: VecDeque<(Time, ReceiptList)>,
    /// A timer is set, or a cleanup is under way.
    active: bool,
}

impl CleanupQueue {
    /// Returns whether the caller must set a timer.
    pub fn push(&mut self, due: Time, list: ReceiptList) -> bool {
        if self.lists.len() < MAX_QUEUED {
            self.lists.push_back((due, list));
        }
        !std::mem::replace(&mut self.active, true)
    }

    /// As many as one transaction should take.
    pub fn take_due(&mut self, now: Time) -> Vec<ReceiptList> {
        let count = self.lists.iter().take(LISTS_AT_ONCE).take_while(|(due, _)| *due <= now).count();
        self.lists.drain(..count).map(|(_, list)| list).collect()
    }

    /// Ends a cleanup. If there must be another, the caller sets a timer for the time returned.
    pub fn next_due(&mut self) -> Option<Time> {
        self.active = !self.lists.is_empty();
        self.lists.front().map(|&(due, _)| due)
    }
}

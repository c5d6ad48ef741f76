//! A hub's hold on one member's lent segments: it makes the very records that the member would have.

use super::LogMarks;
use super::record::{Address, Draft, Key, Label, Listing, RecordEntry};
use crate::types::disk::{ALIGN, LentWrite, LoanId};
use crate::types::recovery_point::Progress;
use crate::types::{Epoch, NodeId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::sync::Arc;

/// A member is told to read its receipts when so many wait, or when this share of a segment has been written.
const MOST_RECEIPTS: u32 = 32;
pub(super) const READINGS_IN_A_SEGMENT: u64 = 16;

/// The member makes it, and sends it to the hub.
#[derive(Serialize, Deserialize)]
pub(in crate::log) struct Pen {
    pub loan: LoanId,
    pub(super) owner: NodeId,
    /// Of the last record.
    pub(super) label: Label,
    pub(super) listing: Listing,
    pub(super) offset: u32,
    /// How much of each segment is lent for records. The next page is for the member's mark.
    pub(super) len: u32,
    /// The segment to go on with.
    pub next: Option<(LoanId, u32)>,
    /// The epochs that the member has synced itself, and will acknowledge once it has marked them.
    pub synced: Vec<Epoch>,
    /// The records, and their bytes, since the member was last told to read its receipts.
    pub(super) unread: (u32, u64),
}

/// What the hub tells the member of each record, before it counts that.
#[derive(Serialize, Deserialize)]
pub(super) struct Receipt {
    pub label: Label,
    pub segment: u32,
    pub entry: RecordEntry,
}

impl Pen {
    pub fn decode(bytes: &[u8]) -> Option<Pen> {
        let is_aligned = |pen: &Pen| ((pen.offset | pen.len) as usize).is_multiple_of(ALIGN);
        postcard::from_bytes(bytes).ok().filter(is_aligned)
    }

    /// `None` if what is lent has no room for these batches.
    pub fn write(
        &mut self,
        salt: u32,
        progress: Option<Progress>,
        batches: &[(Key, Arc<ByteBuf>)],
    ) -> Option<LentWrite> {
        progress.into_iter().for_each(|progress| self.label.progress.merge(progress));
        self.label = self.label.next();
        let (draft, node) = (Draft::new(self.label, None, batches), self.owner);
        let len = draft.padded_len();
        let data = if self.offset as usize + len > self.len as usize {
            let (loan, segment) = self.next.take()?;
            let previous = std::mem::replace(&mut self.listing, Listing::opened_by(self.label, segment));
            (self.loan, self.offset) = (loan, 0);
            draft.with_opening(salt, Address { node, segment, offset: 0 }, self.label, Some(previous))
        } else {
            draft.at(salt, Address { node, segment: self.listing.segment, offset: self.offset.into() })
        };
        let offset = u64::from(self.offset);
        self.offset = u32::try_from(offset + data.len() as u64).ok().filter(|&end| end <= self.len)?;
        self.unread = (self.unread.0.saturating_add(1), self.unread.1.saturating_add(data.len() as u64));
        let keys = batches.iter().map(|&(key, _)| key).collect();
        let entry = RecordEntry { offset: u64::from(self.offset) - len as u64, len: len as u32, keys };
        let receipt = Receipt { label: self.label, segment: self.listing.segment, entry };
        let bytes = postcard::to_extend(&receipt, Vec::with_capacity(128)).expect("it is plain data");
        self.listing.records.push(receipt.entry);
        Some(LentWrite { loan: self.loan, offset, data, receipt: bytes })
    }

    /// The member's own mark that it has had this batch whole. It must not be written before that is durable.
    pub fn mark(&self, salt: u32, held: Key) -> LentWrite {
        let data = LogMarks::lent_page(salt, self.owner, held);
        LentWrite { loan: self.loan, offset: self.len.into(), data, receipt: Vec::new() }
    }

    /// Whether the member should read its receipts, so as to trim its log, and lend its next segment in time.
    pub fn has_much_unread(&self) -> bool {
        self.unread.0 >= MOST_RECEIPTS || self.unread.1 >= u64::from(self.len) / READINGS_IN_A_SEGMENT
    }

    pub fn note_read(&mut self) {
        self.unread = (0, 0);
    }
}

impl Receipt {
    /// Oldest first.
    pub fn read_all(mut bytes: &[u8]) -> Vec<Receipt> {
        let mut receipts = Vec::<Receipt>::new();
        // One that was cut short was not counted, and none follows it.
        while let Ok((receipt, rest)) = postcard::take_from_bytes(bytes) {
            receipts.push(receipt);
            bytes = rest;
        }
        receipts.sort_by_key(|receipt| receipt.label.serial);
        receipts
    }
}

//! The disk format. A segment is a series of records, each written at once and padded to whole pages:
//!
//! ```text
//! magic │ checksum │ version │ length │ address │ head │ fragment batch │ fragment batch │ ... │ zeros
//!                   └──────────────────────────── checksummed ───────────────────────────────┘
//! ```
//!
//! The first four fields are the same in every version. A record stands alone, so damage to one costs no
//! other, and those left over in a recycled segment are merely old. A segment's first record has no
//! fragment batches, and lists those of the segment before.
//!
//! What is left over may be the middle of a record, and so a user's value. The checksum is salted with a
//! secret, or a value could be made to pass for a record.
//!
//! A record counts only at its [`Address`]: a misdirected write, or a file system that shows a deleted file's blocks
//! after a power cut, can put it elsewhere. Version 1, of formats 26 to 29, has none.

use crate::types::disk::ALIGN;
use crate::types::ids::LARGEST_COUNT;
use crate::types::recovery_point::{LogPosition, Progress, ViewTag};
use crate::types::{Epoch, NodeId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::sync::Arc;

const MAGIC: u32 = u32::from_le_bytes(*b"HbLg");
pub(super) const VERSION: u32 = 2;
const UNADDRESSED: u32 = 1;
const PREFIX: usize = 16;
const ADDRESS_BYTES: usize = 16;
/// Above all serial numbers of version 1, so that no such record, whosever it is, passes for newer than an addressed one.
const FIRST_SERIAL: u64 = 1 << 44;

/// Whose a record is, and where it belongs.
#[derive(Clone, Copy)]
pub(super) struct Address {
    pub node: NodeId,
    pub segment: u32,
    pub offset: u64,
}

/// A record that has yet to be given its address.
pub(super) struct Draft {
    pages: Vec<u8>,
    /// Without the padding.
    len: usize,
}

pub(super) struct DiskRecord<'a> {
    pub offset: usize,
    /// With its padding.
    pub len: usize,
    pub label: Label,
    pub previous: Option<Listing>,
    pub batches: Vec<(Key, &'a [u8])>,
}

pub(super) type Key = (ViewTag, Epoch);

/// What the disk says of itself. Every record repeats it, so trimming never loses it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Label {
    /// Counts records.
    #[serde(deserialize_with = "crate::types::ids::counter")]
    pub serial: u64,
    /// Where the log stood when this disk was found empty.
    pub born: Option<LogPosition>,
    pub progress: Progress,
}

/// What one segment holds.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Listing {
    pub segment: u32,
    /// The serial number of its first record.
    pub serial: u64,
    pub records: Vec<RecordEntry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RecordEntry {
    pub offset: u64,
    pub len: u32,
    pub keys: Vec<Key>,
}

#[derive(Serialize, Deserialize)]
struct Head {
    label: Label,
    previous: Option<Listing>,
    batches: Vec<(Key, usize)>,
}

/// An intact record, of a format that this program does not know.
#[derive(Debug)]
pub(super) struct OtherVersion(pub u32);

impl OtherVersion {
    pub fn objection(self) -> String {
        format!(
            "the data directory has log format {}, and this program reads up to {VERSION}; run the release that \
             wrote it",
            self.0
        )
    }
}

impl Label {
    /// The serial number between is kept for a segment's opening record.
    pub fn next(self) -> Label {
        Label { serial: self.serial.max(FIRST_SERIAL) + 2, ..self }
    }

    pub fn is_of_this_format(self) -> bool {
        self.serial > FIRST_SERIAL
    }

    fn of_opening(self) -> Label {
        Label { serial: self.serial - 1, ..self }
    }
}

impl Listing {
    /// For a segment that is opened for the record with this label.
    pub fn opened_by(label: Label, segment: u32) -> Listing {
        Listing { segment, serial: label.of_opening().serial, records: Vec::new() }
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.records.iter().flat_map(|record| &record.keys).copied()
    }
}

impl DiskRecord<'_> {
    pub fn entry(&self) -> RecordEntry {
        let keys = self.batches.iter().map(|&(key, _)| key).collect();
        RecordEntry { offset: self.offset as u64, len: self.len as u32, keys }
    }
}

impl Address {
    fn after(self, bytes: usize) -> Address {
        Address { offset: self.offset + bytes as u64, ..self }
    }

    fn to_bytes(self) -> [u8; ADDRESS_BYTES] {
        (u128::from(self.node.0) | u128::from(self.segment) << 32 | u128::from(self.offset) << 64)
            .to_le_bytes()
    }
}

impl Draft {
    pub fn new(label: Label, previous: Option<Listing>, batches: &[(Key, Arc<ByteBuf>)]) -> Draft {
        let head = Head {
            label,
            previous,
            batches: batches.iter().map(|(key, batch)| (*key, batch.len())).collect(),
        };
        let room = 160 + batches.iter().map(|(_, batch)| 40 + batch.len()).sum::<usize>();
        let mut pages = Vec::with_capacity(room.next_multiple_of(ALIGN));
        pages.resize(PREFIX + ADDRESS_BYTES, 0);
        postcard::to_io(&head, &mut pages).expect("a vector takes any write");
        batches.iter().for_each(|(_, batch)| pages.extend_from_slice(batch));
        let len = pages.len();
        set_field(&mut pages, 0, MAGIC);
        set_field(&mut pages, 2, VERSION);
        set_field(&mut pages, 3, u32::try_from(len).expect("the queue of fragment batches is bounded"));
        pages.resize(len.next_multiple_of(ALIGN), 0);
        Draft { pages, len }
    }

    pub fn padded_len(&self) -> usize {
        self.pages.len()
    }

    pub fn at(mut self, salt: u32, address: Address) -> Vec<u8> {
        self.pages[PREFIX..][..ADDRESS_BYTES].copy_from_slice(&address.to_bytes());
        let checksum = checksum(salt, &self.pages[..self.len]);
        set_field(&mut self.pages, 1, checksum);
        self.pages
    }

    /// Puts a segment's opening, at `start`, before this record, which has this label.
    pub fn with_opening(self, salt: u32, start: Address, label: Label, previous: Option<Listing>) -> Vec<u8> {
        let mut pages = Draft::new(label.of_opening(), previous, &[]).at(salt, start);
        pages.extend(self.at(salt, start.after(pages.len())));
        pages
    }
}

/// Every intact record in these pages, which were read at `start`, that is where it belongs.
pub(super) fn read_all(salt: u32, start: Address, pages: &[u8]) -> Result<Vec<DiskRecord<'_>>, OtherVersion> {
    let (mut records, mut offset) = (Vec::new(), 0);
    while offset < pages.len() {
        let record = match intact(salt, &pages[offset..]) {
            Some((VERSION, bytes)) => bytes[PREFIX..]
                .strip_prefix(&start.after(offset).to_bytes())
                .and_then(|body| parse(offset, bytes.len(), body)),
            Some((UNADDRESSED, bytes)) => parse(offset, bytes.len(), &bytes[PREFIX..]),
            Some((version, _)) => return Err(OtherVersion(version)),
            None => None,
        };
        offset += record.as_ref().map_or(ALIGN, |record| record.len);
        records.extend(record);
    }
    Ok(records)
}

fn intact(salt: u32, pages: &[u8]) -> Option<(u32, &[u8])> {
    let field = |index: usize| pages.get(4 * index..)?.first_chunk().map(|&bytes| u32::from_le_bytes(bytes));
    let bytes = pages.get(..field(3)? as usize).filter(|bytes| bytes.len() >= PREFIX)?;
    (field(0)? == MAGIC && field(1)? == checksum(salt, bytes)).then_some((field(2)?, bytes))
}

fn parse(offset: usize, len: usize, body: &[u8]) -> Option<DiskRecord<'_>> {
    let (head, mut rest) = postcard::take_from_bytes::<Head>(body).ok()?;
    if head.previous.iter().flat_map(|listing| &listing.records).any(|entry| entry.offset > LARGEST_COUNT) {
        return None;
    }
    let batches = head.batches.iter().map(|&(key, len)| Some((key, rest.split_off(..len)?)));
    let batches = batches.collect::<Option<_>>()?;
    Some(DiskRecord {
        offset,
        len: len.next_multiple_of(ALIGN),
        label: head.label,
        previous: head.previous,
        batches,
    })
}

fn checksum(salt: u32, record: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(&record[8..]);
    hasher.finalize()
}

fn set_field(bytes: &mut [u8], index: usize, value: u32) {
    bytes[4 * index..][..4].copy_from_slice(&value.to_le_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    const SALT: u32 = 5;
    const START: Address = Address { node: NodeId(1), segment: 2, offset: 0 };

    fn record(page: usize, epoch: u64, len: usize) -> Vec<u8> {
        let batch = ((ViewTag::default(), Epoch(epoch)), Arc::new(vec![7; len].into()));
        Draft::new(Label::default(), None, &[batch]).at(SALT, START.after(page * ALIGN))
    }

    fn epochs(pages: &[u8]) -> Vec<u64> {
        read_all(SALT, START, pages).unwrap().iter().map(|record| record.batches[0].0.1.0).collect()
    }

    #[test]
    fn damage_to_any_byte_costs_that_record_and_no_other() {
        let pages = [record(0, 1, 10), record(1, 2, 5000), record(3, 3, 10)].concat();
        assert_eq!(epochs(&pages), [1, 2, 3]);
        for at in ALIGN..ALIGN + 5000 {
            let mut pages = pages.clone();
            pages[at] ^= 1;
            assert_eq!(epochs(&pages), [1, 3]);
        }
        assert_eq!(epochs(&pages[..2 * ALIGN + 3]), [1]);
    }

    #[test]
    fn a_record_counts_only_on_its_own_node_and_in_its_own_place() {
        let pages = record(0, 1, 10);
        assert_eq!(epochs(&pages), [1]);
        for other in
            [Address { node: NodeId(0), ..START }, Address { segment: 3, ..START }, START.after(ALIGN)]
        {
            assert!(read_all(SALT, other, &pages).unwrap().is_empty());
        }
    }

    #[test]
    fn a_listing_with_a_place_beyond_any_disk_is_damage() {
        let opening = |offset| {
            let records = vec![RecordEntry { offset, len: ALIGN as u32, keys: Vec::new() }];
            Draft::new(Label::default(), Some(Listing { segment: 0, serial: 0, records }), &[])
                .at(SALT, START)
        };
        assert_eq!(read_all(SALT, START, &opening(1 << 40)).unwrap().len(), 1);
        assert!(read_all(SALT, START, &opening(u64::MAX - 1)).unwrap().is_empty());
    }

    #[test]
    fn another_version_is_told_from_damage() {
        let mut pages = record(0, 1, 10);
        set_field(&mut pages, 2, VERSION + 1);
        assert!(epochs(&pages).is_empty());
        let checksum = checksum(SALT, &pages[..pages[12] as usize]);
        set_field(&mut pages, 1, checksum);
        assert!(read_all(SALT, START, &pages).is_err());
    }
}

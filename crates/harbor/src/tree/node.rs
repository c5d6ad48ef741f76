//! The stored form of every part, and of a small collection's root.
//!
//! ```text
//! node  = header | low fence | high fence | entry ...
//! entry = key | value
//! link  = number | count | checksum      (the value in an inner node; formats before 31 have no checksum)
//! ```
//! Each fence, key and value follows its length, a varint. Nothing is decoded until it is needed, and a change copies
//! the rest as it is. Malformed entries just end early.

use super::parts::{PartId, malformed};
use crate::encoding::bytes::Bytes;
use crate::error::Result;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The usual limits on a node. A write logs a whole leaf, and a read of everything needs them all in one transaction.
pub(super) const MAP_LEAF_BYTES: usize = 2 << 10;
pub(super) const QUEUE_LEAF_BYTES: usize = 8 << 10;
pub(super) const INNER_BYTES: usize = 2 << 10;
/// Longer fences are cut to this.
pub(super) const FENCE_BYTES: usize = 64;
/// A node may pass its usual size while it has this few entries, up to `LARGE_BYTES`. Otherwise each large item would
/// be an object of its own, and a transaction could read only so many.
const FEW: usize = 8;
pub(super) const LARGE_BYTES: usize = 32 << 10;
/// However small they are: finding one takes a pass over those before it.
const MOST_ENTRIES: usize = 512;

#[derive(Clone, Default)]
pub(super) struct Node {
    pub header: NodeHeader,
    pub bytes: Bytes,
    /// Where the fences begin, and where the entries do.
    fences: usize,
    entries: usize,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct NodeHeader {
    /// 0 for a leaf.
    pub height: u8,
    len: u32,
    /// How many names it has given out, to the pieces into which it has split. In a plain map, a merge skips one.
    pub named: u32,
    /// Its share of the collection's length, besides its own entries. It may be negative.
    /// The top of a sorted set counts its [stale names](super::sorted) here, and may add `NAMES_RISE`.
    pub tally: i64,
}

/// Far more than any count.
const NAMES_RISE: i64 = 1 << 48;

/// For the top of a sorted set.
impl NodeHeader {
    pub fn names_rise(&self) -> bool {
        self.tally >= NAMES_RISE / 2
    }

    pub fn set_names_rise(&mut self, rise: bool) {
        self.tally = self.stale_names() + if rise { NAMES_RISE } else { 0 };
    }

    pub fn stale_names(&self) -> i64 {
        self.tally - if self.names_rise() { NAMES_RISE } else { 0 }
    }
}

pub(super) type Pair<'a> = (&'a [u8], &'a [u8]);

/// What an inner node's entry holds. Its key is the least that belongs below it, and means nothing in the first entry.
#[derive(Clone, Copy)]
pub(super) struct Child {
    pub number: u64,
    /// The entries in all its leaves, or 0 if the tree keeps no counts.
    pub count: usize,
}

impl Node {
    pub fn parse(bytes: Bytes) -> Result<Node> {
        let (header, fences) = postcard::take_from_bytes::<NodeHeader>(&bytes).map_err(|_| malformed())?;
        let mut entries = Entries(fences);
        entries.next().filter(|_| header.len as usize <= entries.0.len() / 2).ok_or_else(malformed)?;
        let (fences, entries) = (bytes.len() - fences.len(), bytes.len() - entries.0.len());
        Ok(Node { header, bytes, fences, entries })
    }

    pub fn empty(height: u8) -> Node {
        Node::build(NodeHeader { height, ..NodeHeader::default() }, (&[], &[]), &[])
    }

    fn build(header: NodeHeader, (low, high): Pair, entries: &[&[u8]]) -> Node {
        let room = 32 + 2 * FENCE_BYTES + entries.iter().map(|entries| entries.len()).sum::<usize>();
        let mut bytes = postcard::to_extend(&header, Vec::with_capacity(room)).expect("a vector grows");
        let fences = bytes.len();
        append(&mut bytes, (cut(low), cut(high)));
        let start = bytes.len();
        entries.iter().for_each(|entries| bytes.extend_from_slice(entries));
        Node { header, bytes: Bytes::from(&bytes[..]), fences, entries: start }
    }

    pub fn len(&self) -> usize {
        self.header.len as usize
    }

    pub fn is_leaf(&self) -> bool {
        self.header.height == 0
    }

    /// The bytes of its entries.
    pub fn size(&self) -> usize {
        self.packed().len()
    }

    pub fn iter(&self) -> std::iter::Take<Entries<'_>> {
        Entries(self.packed()).take(self.len())
    }

    pub fn entry(&self, at: usize) -> Result<Pair<'_>> {
        self.iter().nth(at).ok_or_else(malformed)
    }

    /// The entries in `range`, with no copy made.
    pub fn shared(&self, range: Range<usize>) -> impl Iterator<Item = (Bytes, Bytes)> {
        let entries = self.iter().take(range.end).skip(range.start);
        entries.map(|(key, value)| (self.bytes.share(key), self.bytes.share(value)))
    }

    /// How many keys are less than `key`, and its value if it is there.
    pub fn search(&self, key: &[u8]) -> (usize, Option<Bytes>) {
        match self.iter().enumerate().find(|(_, (found, _))| *found >= key) {
            Some((at, (found, value))) => (at, (found == key).then(|| self.bytes.share(value))),
            None => (self.len(), None),
        }
    }

    pub fn children(&self) -> impl Iterator<Item = (&[u8], Child)> {
        self.iter().map_while(|(key, value)| Some((key, Child::parse(value)?)))
    }

    /// Each child, with its [checksum](super::path::Shape::checksum) if the link holds one.
    pub fn links(&self) -> impl Iterator<Item = (Child, Option<u32>)> {
        self.iter().map_while(|(_, value)| {
            let (_, checksum) = postcard::take_from_bytes::<([u8; 8], u64)>(value).ok()?;
            Some((Child::parse(value)?, checksum.first_chunk().copied().map(u32::from_be_bytes)))
        })
    }

    /// The entries in all its leaves, if the tree keeps counts.
    pub fn count(&self) -> usize {
        if self.is_leaf() { self.len() } else { self.children().map(|(_, child)| child.count).sum() }
    }

    /// A copy that has `entries` in place of `range`.
    pub fn splice<'a>(&self, range: Range<usize>, entries: impl IntoIterator<Item = Pair<'a>>) -> Node {
        let range = range.start.min(self.len())..range.end.min(self.len());
        let (mut new, mut len) = (Vec::new(), self.len() - range.len());
        for entry in entries {
            append(&mut new, entry);
            len += 1;
        }
        let (before, _, after) = self.divide(range);
        Node::build(NodeHeader { len: len as u32, ..self.header }, self.fences(), &[before, &new, after])
    }

    /// A copy with only the entries in `range`, and no tally.
    pub fn piece(&self, range: Range<usize>, fences: Pair) -> Node {
        let header = NodeHeader { len: range.len() as u32, tally: 0, ..self.header };
        Node::build(header, fences, &[self.divide(range).1])
    }

    /// Such pieces one after another, each of so many entries.
    pub fn pieces<'a>(&self, pieces: impl Iterator<Item = (usize, Pair<'a>)>) -> impl Iterator<Item = Node> {
        let mut rest = Entries(self.packed());
        pieces.map(move |(len, fences)| {
            let (header, from) = (NodeHeader { len: len as u32, tally: 0, ..self.header }, rest.0);
            rest.by_ref().take(len).for_each(drop);
            Node::build(header, fences, &[&from[..from.len() - rest.0.len()]])
        })
    }

    pub fn with(&self, change: impl FnOnce(&mut NodeHeader)) -> Node {
        let mut header = self.header;
        change(&mut header);
        Node::build(header, self.fences(), &[self.packed()])
    }

    /// Keys from the first fence up to the second certainly belong to this leaf. An empty fence sets no bound.
    pub fn fences(&self) -> Pair<'_> {
        Entries(&self.bytes[self.fences..]).next().unwrap_or_default()
    }

    pub fn with_fences(&self, fences: Pair) -> Node {
        Node::build(self.header, fences, &[self.packed()])
    }

    /// Whether neither was cut.
    pub fn has_exact_fences(&self) -> bool {
        let (low, high) = self.fences();
        low.len().max(high.len()) < FENCE_BYTES
    }

    /// Whether it is certain that no earlier leaf has keys from `start` on.
    pub fn reaches_down_to(&self, start: &[u8]) -> bool {
        let (low, _) = self.fences();
        // A fence that was cut is less than the true one.
        if low.len() < FENCE_BYTES { start >= low } else { cut(start) > low }
    }

    /// Whether it is certain that no later leaf has keys below `end`.
    pub fn reaches_up_to(&self, end: Option<&[u8]>) -> bool {
        let (_, high) = self.fences();
        high.is_empty() || end.is_some_and(|end| end <= high)
    }

    pub fn covers(&self, key: &[u8]) -> bool {
        let (_, high) = self.fences();
        self.reaches_down_to(key) && (high.is_empty() || key < high)
    }

    pub fn is_overfull(&self, usual_bytes: usize) -> bool {
        self.would_be_overfull(self.len(), self.size(), usual_bytes)
    }

    pub fn would_be_overfull(&self, len: usize, size: usize, usual_bytes: usize) -> bool {
        let least = if self.is_leaf() { 1 } else { 3 };
        len > MOST_ENTRIES || len > least && size > if len > FEW { usual_bytes } else { LARGE_BYTES }
    }

    /// Divides its entries into runs of about one size, none of them overfull.
    pub fn runs(&self, usual_bytes: usize) -> Vec<Range<usize>> {
        let aim = self.size() / self.size().div_ceil(usual_bytes).max(2);
        let least = if self.is_leaf() { 1 } else { FEW / 4 };
        let (mut runs, mut start, mut size, mut rest) = (Vec::new(), 0, 0, Entries(self.packed()));
        for at in 0..self.len() {
            let before = rest.0.len();
            rest.next();
            let (len, next) = (at - start, before - rest.0.len());
            let is_enough = size >= aim && len >= (FEW / 2).min(self.len() / 2).max(least);
            if is_enough || self.would_be_overfull(len + 1, size + next, usual_bytes) {
                runs.push(start..at);
                (start, size) = (at, 0);
            }
            size += next;
        }
        runs.push(start..self.len());
        runs
    }

    fn packed(&self) -> &[u8] {
        &self.bytes[self.entries..]
    }

    /// The bytes of the entries before `range`, in it, and after it.
    fn divide(&self, range: Range<usize>) -> (&[u8], &[u8], &[u8]) {
        let skip = |from, at, count| {
            let mut rest = Entries(from);
            if at == self.len() {
                return (from, &from[..0]);
            }
            rest.by_ref().take(count).for_each(drop);
            from.split_at(from.len() - rest.0.len())
        };
        let (before, rest) = skip(self.packed(), range.start, range.start);
        let (within, after) = skip(rest, range.end, range.len());
        (before, within, after)
    }
}

/// How many of a part's bytes are items. The rest only keeps those in order, or lists garbage.
pub(crate) fn item_bytes(part: PartId, bytes: Bytes) -> usize {
    let len = bytes.len();
    match Node::parse(bytes) {
        _ if part.lists_garbage() => 0,
        Ok(node) if node.is_leaf() => node.size(),
        Ok(_) => 0,
        Err(_) => len,
    }
}

impl Child {
    #[inline]
    fn parse(value: &[u8]) -> Option<Child> {
        let (&number, count) = value.split_first_chunk()?;
        let count = match *count {
            [count @ ..128, ..] => count.into(),
            _ => postcard::from_bytes::<u64>(count).ok()?,
        };
        // No sum of them can overflow.
        Some(Child {
            number: u64::from_be_bytes(number),
            count: Some(count).filter(|count| count >> 40 == 0)? as usize,
        })
    }

    pub fn encode(self, checksum: Option<u32>) -> Vec<u8> {
        let link = (self.number.to_be_bytes(), self.count as u64);
        let mut link = postcard::to_stdvec(&link).expect("a vector grows");
        link.extend(checksum.into_iter().flat_map(u32::to_be_bytes));
        link
    }
}

fn cut(fence: &[u8]) -> &[u8] {
    &fence[..fence.len().min(FENCE_BYTES)]
}

fn append(bytes: &mut Vec<u8>, (key, value): Pair) {
    for field in [key, value] {
        bytes.extend_from_slice(postcard::to_slice(&field.len(), &mut [0; 10]).expect("a varint fits"));
        bytes.extend_from_slice(field);
    }
}

pub(super) struct Entries<'a>(&'a [u8]);

impl<'a> Iterator for Entries<'a> {
    type Item = Pair<'a>;

    #[inline]
    fn next(&mut self) -> Option<Pair<'a>> {
        let field = |bytes: &'a [u8]| match bytes.split_first()? {
            (&length, rest) if length < 128 => rest.split_at_checked(length.into()),
            _ => postcard::take_from_bytes::<&[u8]>(bytes).ok(),
        };
        let (key, rest) = field(self.0)?;
        let (value, rest) = field(rest)?;
        self.0 = rest;
        Some((key, value))
    }
}

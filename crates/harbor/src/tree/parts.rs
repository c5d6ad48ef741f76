//! Where the parts of large collections are kept.

use crate::encoding::bytes::Bytes;
use crate::encoding::keys::Key;
use crate::error::{Error, Result};
use harbor_core::client::Mode;
use harbor_core::planted::Bug;
use std::sync::Arc;

/// The number of a tree's top node.
pub(super) const TOP: u64 = 0;
/// The next so many are a map's tallies. A queue uses two of them for its ends.
pub(super) const TALLIES: u64 = 32;

/// Names one part of one collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PartId([u8; 16]);

/// A transaction that splits a leaf, or spills a stream's root, if that is still overfull. No answer depends on it.
#[derive(Clone)]
pub struct Split {
    pub(super) wanted: Vec<(PartId, Mode)>,
    /// The stream's key, and how full its root was.
    pub(super) stream: Option<(Arc<[u8]>, usize)>,
    pub(super) body: Arc<SplitBody>,
}

/// What is to be added to a map's tally.
#[derive(Clone, Copy, Debug)]
pub struct Growth {
    pub(crate) tally: PartId,
    pub(super) entries: i64,
    /// Of the map's key.
    pub(super) key_sum: [u8; 4],
}

/// What one write has yet to change in a table's tree.
#[derive(Clone)]
pub struct LaterEntries {
    /// Of each entry, as the hints suggest.
    pub(crate) leaves: Vec<PartId>,
    pub(super) make: Arc<EntriesBody>,
}

type EntriesBody = dyn Fn(&mut dyn Parts) -> Result<()> + Send + Sync;

/// It is given the stream's root, and returns the new one if that differs.
type SplitBody = dyn Fn(&mut dyn Parts, Option<Bytes>) -> Result<Option<Bytes>> + Send + Sync;

/// One transaction's view of all parts.
pub trait Parts {
    /// `mode` says how to fetch it, if it is not at hand.
    fn part(&mut self, id: PartId, mode: Mode) -> Result<Option<Bytes>>;

    /// With `None`, deletes it.
    fn set_part(&mut self, id: PartId, bytes: Option<Bytes>) -> Result<()>;

    /// Fetches several in one trip.
    fn prefetch_parts(&mut self, wanted: &[(PartId, Mode)]) -> Result<()>;

    /// The same, for names that a split is about to take. As such a name is all but certain to be free, the trip may be
    /// left for the end of the run, which must then fail if one was taken.
    fn prefetch_new_parts(&mut self, wanted: &[(PartId, Mode)]) -> Result<()> {
        self.prefetch_parts(wanted)
    }

    /// Fetches, or not, several that a hint suggests. Where it can, it counts only those that are then used.
    fn guess_parts(&mut self, wanted: &[(PartId, Mode)]) -> Result<()> {
        self.prefetch_parts(wanted)
    }

    /// Guesses at one, and shows it if it has come. No answer may rest on this: [`Parts::part`] must follow.
    fn peek_part(&mut self, id: PartId, mode: Mode) -> Result<Option<Bytes>> {
        self.part(id, mode)
    }

    /// Whether a small collection should stay in its root for now, though it is overfull, so as to need no trip.
    fn puts_off_splits(&self) -> bool {
        false
    }

    /// Where a run may list the overfull leaves that it leaves, for transactions of their own to split.
    fn later_splits(&mut self) -> Option<&mut Vec<Split>> {
        None
    }

    /// The same for streams' roots and tables' leaves, which Redis's commands leave overfull too.
    fn later_spills(&mut self) -> Option<&mut Vec<Split>> {
        self.later_splits()
    }

    /// Where a run may note what it is to add to a tally at its end. It has then not read the tally, and so does not lose to
    /// the tally's other writers while it fetches more.
    fn later_growth(&mut self) -> Option<&mut Vec<Growth>> {
        None
    }

    /// Where a run may note the changes of tables' entries that it is to make later. Each of its trips brings their leaves.
    fn later_entries(&mut self) -> Option<&mut Vec<LaterEntries>> {
        None
    }

    /// Whether the simulator has planted this bug.
    fn has_planted(&self, _: Bug) -> bool {
        false
    }

    /// Whether the cluster has refused this work for lack of memory. A split adds data, so it is then put off for longer.
    fn is_full(&self) -> bool {
        false
    }

    /// Whether using it would need no trip.
    fn has_part_at_hand(&self, id: PartId) -> bool;

    /// Draws a number.
    fn draw(&mut self) -> u64;

    /// Draws the id of a collection that is becoming large. It has no parts yet.
    fn fresh_id(&mut self) -> u64 {
        self.draw().max(1)
    }
}

impl Split {
    /// What it should declare.
    pub fn wanted(&self) -> &[(PartId, Mode)] {
        &self.wanted
    }

    /// The key of the stream that it spills, which it should declare too.
    pub fn key(&self) -> Option<&[u8]> {
        self.stream.as_ref().map(|(key, _)| &key[..])
    }

    /// Its body, if it splits a leaf.
    pub fn run(&self, parts: &mut dyn Parts) -> Result<()> {
        (self.body)(parts, None).map(drop)
    }

    /// Its body, if it spills the stream that has this root. Returns the new root, if that differs.
    pub fn spill(&self, parts: &mut dyn Parts, root: Bytes) -> Result<Option<Bytes>> {
        (self.body)(parts, Some(root))
    }
}

impl std::fmt::Debug for LaterEntries {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.leaves.fmt(f)
    }
}

impl PartId {
    pub(crate) const fn new(collection: u64, number: u64) -> PartId {
        PartId(((collection as u128) << 64 | number as u128).to_be_bytes())
    }

    pub(crate) fn top(collection: u64) -> PartId {
        PartId::new(collection, TOP)
    }

    pub(super) fn all_of(collection: u64) -> std::ops::RangeInclusive<PartId> {
        PartId::new(collection, 0)..=PartId::new(collection, u64::MAX)
    }

    /// Whether it is the garbage list, or a page of that.
    pub(crate) fn lists_garbage(self) -> bool {
        self.collection() == 0
    }

    /// No other hidden key has this length.
    pub(crate) fn of(key: Key) -> Option<PartId> {
        key.name.try_into().ok().filter(|_| key.hidden).map(PartId)
    }

    pub(crate) fn key(&self) -> Key<'_> {
        Key { name: &self.0, hidden: true }
    }

    /// The id of its collection.
    pub fn collection(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 64) as u64
    }

    pub(super) fn number(self) -> u64 {
        u128::from_be_bytes(self.0) as u64
    }
}

/// Its hidden key.
impl AsRef<[u8]> for PartId {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// The `nth` name that a node gives out. It is never one of the fixed numbers, but it may be taken.
pub(super) fn fresh_number(node: u64, nth: u32) -> u64 {
    siphasher::sip::SipHasher13::new_with_keys(node, nth.into()).hash(&[]) | 1 << 63
}

/// The number of the part that holds a table's row with this hash. No node of a tree has such a number.
pub(super) fn row_number(hash: u64) -> u64 {
    hash >> 2 | 1 << 62
}

pub(super) fn is_row_number(number: u64) -> bool {
    number >> 62 == 1
}

pub(super) fn malformed() -> Error {
    Key::plain("a collection").encoding_error("its stored form is not one that this library wrote")
}

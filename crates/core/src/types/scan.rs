//! A scan, as its caller sees it.

use super::client::MAX_OBJECT_BYTES;
use super::feed::{FeedPage, FeedPosition, FeedTopic};
use super::ids::{Epoch, ObjectId, Value};
use serde::{Deserialize, Serialize};

/// A walk over all objects, page by page. Harbor's internal objects are left out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scan {
    /// Goes on from a cursor (0 at first) on any node, in any view. It returns every object that exists
    /// throughout.
    Live { cursor: u64 },
    /// Starts a walk over one consistent state.
    Snapshot,
    /// Goes on with a `Snapshot`, from the cursor of its last page.
    SnapshotFrom { cursor: u64 },
    /// `SnapshotFrom` or `Live`, with only the objects that [have such a name](super::memory::Appraiser::is_named). A page
    /// passes over only so many others, and so may be empty.
    ByPrefix { prefix: Value, cursor: u64, of_snapshot: bool },
    /// One page of the objects that [end](super::memory::Appraisal::ends) between these dates. Delete them to get the next.
    Ended { from: i64, before: i64 },
    /// No objects, but their [`Summary`] in one consistent state.
    Count,
    /// Like `Count`, but that state is kept. The page's cursor is for `SnapshotFrom`.
    Survey,
    /// No objects, but the next commits that concern a topic. It waits a while for one. Without a position it only tells the
    /// present one.
    Changes { topic: FeedTopic, after: Option<FeedPosition> },
    /// Like `Snapshot`, of the objects from this id on. Any snapshot gives them in the order of their ids.
    SnapshotOfRest { first: ObjectId },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub objects: Vec<(ObjectId, Value)>,
    /// `None` at the end.
    pub cursor: Option<u64>,
    /// The answer to [`Scan::Count`] and [`Scan::Survey`].
    pub summary: Summary,
    /// The answer to [`Scan::Changes`]. Each page of a snapshot has its position here.
    pub feed: Option<Box<FeedPage>>,
}

/// What the homes know of one state, without reading it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// The sum of its objects' [counts](super::memory::Appraisal::count).
    pub count: u64,
    /// The first date at which an object ends, but for those that are [long past](super::memory::LONG_PAST).
    pub first_end: Option<i64>,
    /// The latest end of an object that was *swept*: removed after a [`Scan::Ended`] had asked for its like.
    pub last_swept: Option<i64>,
    /// The last epoch in which any other write was made, but to a list of garbage.
    pub(crate) written: Epoch,
    pub(crate) as_of: Epoch,
    /// How many writes of any kind the homes have seen.
    pub(crate) writes: u64,
}

impl Scan {
    /// Cuts a prefix that is longer than any name. It matches no more than before, and then fits in a message.
    pub(crate) fn bounded(mut self) -> Scan {
        if let Scan::ByPrefix { prefix, .. }
        | Scan::Changes { topic: FeedTopic::Names(prefix) | FeedTopic::Channels(prefix), .. } = &mut self
            && prefix.len() > MAX_OBJECT_BYTES
        {
            *prefix = prefix[..=MAX_OBJECT_BYTES].into();
        }
        self
    }
}

impl Summary {
    /// Whether the two states differ only by objects that were swept, and the garbage that those left.
    pub fn is_only_swept_since(&self, earlier: &Summary) -> bool {
        self.written <= earlier.as_of
    }

    /// Whether nothing was written since an earlier state of the same view, but for so many writes that are known.
    pub(crate) fn has_only(&self, writes: u64, earlier: &Summary) -> bool {
        self.last_swept == earlier.last_swept
            && (self.is_only_swept_since(earlier)
                || writes > 0 && self.writes == earlier.writes.wrapping_add(writes))
    }

    /// With that of another shard.
    pub(crate) fn and(self, other: Summary) -> Summary {
        Summary {
            count: self.count.saturating_add(other.count),
            first_end: self.first_end.into_iter().chain(other.first_end).min(),
            last_swept: self.last_swept.max(other.last_swept),
            written: self.written.max(other.written),
            as_of: self.as_of.max(other.as_of),
            writes: self.writes.wrapping_add(other.writes),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanFailure {
    /// This node is cut off, and fails its transactions too.
    Unavailable,
    /// The snapshot ended with the view, with the link to the hub, or by lying idle. Take a new one.
    SnapshotLost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScanId(pub u64);

/// A snapshot's cursor is its number at the hub, and a count of its pages, so that a stale one is refused.
pub(crate) fn snapshot_cursor(snapshot_id: u32, pages: u32) -> u64 {
    u64::from(snapshot_id) << 32 | u64::from(pages)
}

pub(crate) fn snapshot_of(cursor: u64) -> u32 {
    (cursor >> 32) as u32
}

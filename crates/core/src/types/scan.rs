//! A scan, as its caller sees it.

use super::ids::{ObjectId, Value};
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
    /// One page of the objects that [end](super::memory::Appraisal::ends) before this date. Delete them to get the next.
    Ended { before: i64 },
    /// No objects, but their [count](super::memory::Appraisal::count) in one consistent state.
    Count,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub objects: Vec<(ObjectId, Value)>,
    /// `None` at the end.
    pub cursor: Option<u64>,
    /// The answer to [`Scan::Count`].
    pub count: u64,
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

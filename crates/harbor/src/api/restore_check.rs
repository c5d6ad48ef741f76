//! Keeps clients out of a half-restored cluster, at the cost of one flag to all others.
//!
//! While a restore is unfinished, the cluster holds a hidden key, its *marker*. A node must check for the marker when
//! it starts, and when it enters a view that a restore may have asked for. Then each transaction first reads the marker,
//! until one has found none and committed. A restore writes nothing until there is such a view, so a node that has
//! not heard of it can commit nothing and read nothing. A run that is under way then, and has not read the marker, starts
//! over at its next pause. No run of that time makes a further record.
//!
//! The marker of a restore of one prefix has a [`Wall`](crate::encoding::marker::Wall). A body then runs, and fails only if it
//! has asked for a key within that.

use crate::body::Tx;
use crate::body::alert::Alert;
use crate::encoding::keys::{Key, unless_spoiled};
use crate::encoding::marker::Marker;
use crate::error::{Error, Result};
use harbor_core::client::Mode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

pub(crate) use crate::encoding::marker::MARKER;

/// See [`RestoreOrder`](crate::backup::order::RestoreOrder). It belongs to the cluster, and to no backup.
pub(crate) const LAST_ORDER: Key = Key { name: b"last restore order", hidden: true };

pub(crate) struct RestoreCheck {
    /// How often a new check has been required since the node started.
    required: Arc<AtomicU64>,
    /// One more than `required` was, when the latest transaction that found no marker was submitted.
    passed: AtomicU64,
    /// Each transaction that waits for a flush has a clone.
    pub held: Arc<()>,
    /// Whether the marker had a wall, when a transaction last read it. Only for reports of health.
    pub has_seen_wall: AtomicBool,
}

impl RestoreCheck {
    pub fn new(required: Arc<AtomicU64>) -> RestoreCheck {
        RestoreCheck {
            required,
            passed: AtomicU64::new(0),
            held: Arc::default(),
            has_seen_wall: false.into(),
        }
    }

    /// It is raised when the next check is required.
    pub fn alert(&self) -> Alert {
        Alert::new(self.required.clone())
    }

    pub fn has_passed(&self) -> bool {
        self.passed.load(SeqCst) > self.required.load(SeqCst)
    }

    /// Whether transactions wait for a flush to end.
    pub fn holds_any(&self) -> bool {
        Arc::strong_count(&self.held) > 1 && !self.has_passed()
    }

    /// Begins a check, and returns what to call if it finds no marker. That counts for nothing if another check has
    /// been required meanwhile.
    pub fn begin(self: &Arc<RestoreCheck>) -> impl FnOnce() + use<> {
        let (check, required) = (self.clone(), self.required.load(SeqCst));
        move || _ = check.passed.fetch_max(required + 1, SeqCst)
    }
}

/// That of a restore. It waits out a flush.
pub(crate) fn read_marker(tx: &mut Tx) -> Result<Option<Marker>> {
    match read_any_marker(tx)? {
        Some(marker) if marker.is_flush() => tx.retry(),
        marker => Ok(marker),
    }
}

/// Returns a marker that has a wall, or that of a flush that has committed. One that is about to holds the transaction up: its body has not asked to wait.
pub(super) fn read_marker_for_client(tx: &mut Tx) -> Result<Option<Marker>> {
    match read_any_marker(tx)? {
        Some(marker @ Marker { wall: Some(_), .. }) => Ok(Some(marker)),
        Some(marker) if !marker.is_flush() => Err(Error::Restoring),
        Some(marker) if !marker.is_deleting() => Err(tx.hold_up()),
        marker => Ok(marker),
    }
}

pub(crate) fn read_any_marker(tx: &mut Tx) -> Result<Option<Marker>> {
    Ok(unless_spoiled(tx.read(MARKER, Mode::Read))?.and_then(|(_, bytes)| Marker::decode(&bytes)))
}

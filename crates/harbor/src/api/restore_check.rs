//! Keeps clients out of a half-restored cluster, at the cost of one flag to all others.
//!
//! While a restore is unfinished, the cluster holds a hidden key, its *marker*. A node must check for the marker when
//! it starts, and when it is told that a restore has begun. Then each transaction first reads the marker, until one
//! has found none and committed.

use crate::body::Tx;
use crate::encoding::keys::Key;
use crate::error::Result;
use harbor_core::client::Mode;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// Its value is the id of the backup that is being restored, and then the [salt](crate::tree::garbage::salted).
pub(crate) const MARKER: Key = Key { name: b"unfinished restore", hidden: true };

#[derive(Default)]
pub(crate) struct RestoreCheck {
    /// How often a new check has been required since the node started.
    required: AtomicU64,
    /// One more than `required` was, when the latest transaction that found no marker was submitted.
    passed: AtomicU64,
}

impl RestoreCheck {
    pub fn has_passed(&self) -> bool {
        self.passed.load(SeqCst) > self.required.load(SeqCst)
    }

    pub fn require(&self) {
        self.required.fetch_add(1, SeqCst);
    }

    /// Begins a check, and returns what to call if it finds no marker. That counts for nothing if another check has
    /// been required meanwhile.
    pub fn begin(self: &Arc<RestoreCheck>) -> impl FnOnce() + use<> {
        let (check, required) = (self.clone(), self.required.load(SeqCst));
        move || _ = check.passed.fetch_max(required + 1, SeqCst)
    }
}

/// The salt, if the restore of this backup is under way.
pub(crate) fn read_salt(tx: &mut Tx, backup: u64) -> Result<Option<u64>> {
    let marker =
        tx.read_record::<[[u8; 8]; 2]>(MARKER, Mode::Read)?.map(|marker| marker.map(u64::from_le_bytes));
    Ok(marker.filter(|&[id, _]| id == backup).map(|[_, salt]| salt))
}

pub(crate) fn read_marker(tx: &mut Tx) -> Result<Option<u64>> {
    Ok(tx.read_record(MARKER, Mode::Read)?.map(u64::from_le_bytes))
}

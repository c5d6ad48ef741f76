//! A bound on the bytes that a member's runs keep between turns.
//!
//! A run keeps the values that it was given, so that it can go on if they have not changed. Its turn's end has freed the
//! hub's window for them, and each grant is a fresh copy. Nobody waits here: a run for which there is no room is dropped.

use crate::table::Map;
use crate::types::client::TxnId;
use crate::types::settings::Limits;

/// The largest read fits twice.
const WINDOWS: usize = 8;

#[derive(Default)]
pub(crate) struct KeptValues {
    shares: Map<TxnId, usize>,
    bytes: usize,
}

impl KeptValues {
    /// Takes a share of this size in place of any that it had, if there is room.
    pub fn ask(&mut self, limits: &Limits, txn: TxnId, bytes: usize) -> bool {
        self.release(txn);
        // The member's places bound those.
        if bytes <= limits.light_bytes() {
            return true;
        }
        let has_room = self.bytes < WINDOWS * limits.window_bytes;
        if has_room {
            self.bytes += bytes;
            self.shares.insert(txn, bytes);
        }
        has_room
    }

    /// The transaction has no run any more.
    pub fn holders(&self) -> impl Iterator<Item = TxnId> {
        self.shares.keys().copied()
    }

    pub fn release(&mut self, txn: TxnId) {
        if !self.shares.is_empty() {
            self.bytes -= self.shares.remove(&txn).unwrap_or(0);
        }
    }
}

//! Word that nodes are still loading their logs, which lets transactions wait for a long start.

use crate::table::Map;
use crate::types::{Incarnation, NodeId, Time};

/// A node that has begun more loads than this, with no live view between, probably dies in each.
const FRUITLESS_LOADS: u32 = 4;

#[derive(Default)]
pub(super) struct Loading {
    /// Set on word that a node which the cluster may be waiting for has loaded more. Whoever acts on it clears it.
    pub goes_on: bool,
    /// A leader passes on no such word before this time.
    pub next_word: Time,
    /// For each node that has sent word since a view was live: its last process, and how many have done so.
    senders: Map<NodeId, (Incarnation, u32)>,
}

impl Loading {
    /// Returns whether this word counts. That of a leader wears out too, since each of its processes counts afresh.
    pub fn hear(&mut self, from: NodeId, sender: Incarnation) -> bool {
        let (last, count) = self.senders.entry(from).or_insert((sender, 1));
        *count = count.saturating_add((std::mem::replace(last, sender) != sender).into());
        *count <= FRUITLESS_LOADS
    }

    pub fn note_live_view(&mut self) {
        self.senders.clear();
    }
}

//! Which logs have one history. A node takes no log of another history, and no cold start mixes two.
//!
//! Invariant: a log's lineage never changes once it has a view. Whatever may lose an acknowledged write makes a new
//! cluster. `journal/old-raft-files.md` has the argument for the logs that older formats have forked.

use crate::types::messages::Lineage;
use std::collections::BTreeSet;

impl Lineage {
    /// Whether the two logs may have different histories. One that has yet to assign a view has none.
    pub fn is_foreign_to(&self, other: &Lineage) -> bool {
        self.cluster_id.is_some() && other.cluster_id.is_some() && !self.is_shared_with(other)
    }

    /// Whether the two logs certainly have one history.
    pub fn is_shared_with(&self, other: &Lineage) -> bool {
        let is_same_side = match (&self.forced_views, &other.forced_views) {
            (None, None) => true,
            (Some(ours), Some(theirs)) => !ours.is_disjoint(theirs),
            _ => false,
        };
        self.cluster_id.is_some() && self.cluster_id == other.cluster_id && is_same_side
    }

    /// Whether the log ends in a forced start. No cluster may go on from it.
    pub fn is_unfinished(&self) -> bool {
        self.forced_views.as_ref().is_some_and(BTreeSet::is_empty)
    }
}

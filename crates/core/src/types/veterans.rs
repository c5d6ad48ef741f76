//! How many of the members could bring back an earlier membership, on old copies of their disks.
//!
//! Removed nodes may do anything, so only those who stay can keep such a start from happening. They must be more than a
//! minority. `journal/removed-nodes.md` has the argument, and `tests/model/growth.rs` checks it.

use super::ids::NodeId;
use super::quorum::fewest_to_start;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What is left of the earlier memberships of which a copy may still exist. One that is no easier to start than another
/// is left out, so there are only a few.
#[derive(Clone, Debug, Default, Hash, PartialEq, Eq, Serialize, Deserialize)]
pub struct Veterans(Vec<Remnant>);

#[derive(Clone, Debug, Hash, PartialEq, Eq, Serialize, Deserialize)]
struct Remnant {
    members: BTreeSet<NodeId>,
    /// How many of them its start could do without.
    spare: usize,
}

impl Veterans {
    /// Every earlier membership needs all of these `members`, but for so many.
    pub(crate) fn at_least(members: BTreeSet<NodeId>, spare: usize) -> Veterans {
        Veterans(vec![Remnant { members, spare }])
    }

    /// Once the `members` have changed to the `next`.
    pub fn after(&self, members: &BTreeSet<NodeId>, next: &BTreeSet<NodeId>) -> Veterans {
        let spare = members.len().saturating_sub(fewest_to_start(members.len().max(1)));
        let mut kept: Vec<Remnant> = Vec::new();
        for (members, spare) in self.0.iter().map(|it| (&it.members, it.spare)).chain([(members, spare)]) {
            let members = members & next;
            if !kept.iter().any(|older| older.spare >= spare && older.members.is_subset(&members)) {
                kept.push(Remnant { members, spare });
            }
        }
        Veterans(kept)
    }

    /// The fewest members that could start one of them.
    pub fn fewest(&self) -> usize {
        self.0.iter().map(|it| it.members.len().saturating_sub(it.spare)).min().unwrap_or(usize::MAX)
    }
}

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
pub struct Veterans {
    known: Vec<Remnant>,
    /// Each of these holds for all memberships from before an upgrade, so the best counts.
    reckoned: Vec<Remnant>,
}

#[derive(Clone, Debug, Hash, PartialEq, Eq, Serialize, Deserialize)]
struct Remnant {
    members: BTreeSet<NodeId>,
    /// How many of them its start could do without.
    spare: usize,
}

impl Veterans {
    /// Every earlier membership needs all the members of each of these `bounds`, but for so many.
    pub(crate) fn at_least(bounds: impl IntoIterator<Item = (BTreeSet<NodeId>, usize)>) -> Veterans {
        let reckoned = bounds.into_iter().map(|(members, spare)| Remnant { members, spare }).collect();
        Veterans { known: Vec::new(), reckoned }
    }

    /// Once the `members` have changed to the `next`.
    pub fn after(&self, members: &BTreeSet<NodeId>, next: &BTreeSet<NodeId>) -> Veterans {
        let spare = members.len().saturating_sub(fewest_to_start(members.len().max(1)));
        let mut kept: Vec<Remnant> = Vec::new();
        for (members, spare) in self.known.iter().map(|it| (&it.members, it.spare)).chain([(members, spare)])
        {
            let members = members & next;
            if !kept.iter().any(|older| older.spare >= spare && older.members.is_subset(&members)) {
                kept.push(Remnant { members, spare });
            }
        }
        let reckoned =
            self.reckoned.iter().map(|it| Remnant { members: &it.members & next, spare: it.spare });
        Veterans { known: kept, reckoned: reckoned.collect() }
    }

    /// The fewest members that could start one of them.
    pub fn fewest(&self) -> usize {
        let needs = |it: &Remnant| it.members.len().saturating_sub(it.spare);
        self.known.iter().map(needs).chain(self.reckoned.iter().map(needs).max()).min().unwrap_or(usize::MAX)
    }
}

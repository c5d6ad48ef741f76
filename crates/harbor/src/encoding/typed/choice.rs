//! Which of several declared types may have stored a value. The bytes name none, and any that keeps them can read them.
//!
//! A type that stored a value fits it exactly, since `set` checks that. So a reading is set aside only on evidence:
//! another has a better [`Fit`], or knows a field that the first only carries, and is worse in neither way.
//!
//! Nothing decides among the readings that are left. They must agree once they are upgraded, or the read fails.

use super::Fit;
use super::writer::MapKeys;
use std::cmp::Ordering;

/// What to tell the user if they do not.
pub const AMBIGUOUS: &str = "it could be of more than one of the declared types, and they give different values. Give \
    one of them a field that it always stores and that the other lacks";

/// What one type made of a stored value.
pub struct TypeReading {
    pub is_of_present_type: bool,
    pub fit: Fit,
    pub keys: MapKeys,
}

impl TypeReading {
    /// What the present type may have stored, and all of which it understands, is never taken for an older value.
    pub fn is_left_among<'a>(&self, all: impl IntoIterator<Item = &'a TypeReading>) -> bool {
        self.is_as_set() && !self.keys.has_other_fields || !all.into_iter().any(|other| other.beats(self))
    }

    fn is_as_set(&self) -> bool {
        self.is_of_present_type && self.fit == Fit::Exact
    }

    /// A map keeps any struct exactly. So an older one's fit is no evidence, and it gives way to a struct that fits exactly.
    fn beats(&self, other: &TypeReading) -> bool {
        let (ours, theirs) = (&self.keys, &other.keys);
        let is_better = match self.fit.cmp(&other.fit) {
            Ordering::Less => ours.count <= theirs.count || self.is_as_set(),
            Ordering::Equal => {
                ours.count < theirs.count && (ours.carried != theirs.carried || self.fit == Fit::Exact)
            }
            Ordering::Greater => false,
        };
        is_better && ours.carried.is_subset(&theirs.carried)
    }
}

//! Which of several declared types may have stored a value. The bytes name none, and any that keeps them can read them.
//!
//! A type that stored a value fits it exactly, since `set` checks that. So a reading is set aside only on evidence:
//! another is better in one of two ways, and worse in neither. It has a better [`Fit`], or it has a field's name where
//! the first has only a key of some map, as in [`OtherFields`](super::OtherFields).
//!
//! Nothing decides among the readings that are left. They must agree once they are upgraded, or the read fails.

use super::Fit;
use std::collections::BTreeSet;

/// What to tell the user if they do not.
pub const AMBIGUOUS: &str = "it could be of more than one of the declared types, and they give different values. Give \
    one of them a field that it always stores and that the other lacks";

/// What one type made of a stored value.
pub struct TypeReading {
    pub is_of_present_type: bool,
    pub fit: Fit,
    /// The keys of its maps, in any one encoding.
    pub unnamed: BTreeSet<Vec<u8>>,
}

impl TypeReading {
    /// What the present type may have stored is never taken for an older value unasked.
    pub fn is_left_among<'a>(&self, all: impl IntoIterator<Item = &'a TypeReading>) -> bool {
        let is_better = |other: &TypeReading| {
            other.fit <= self.fit
                && other.unnamed.is_subset(&self.unnamed)
                && (other.fit, &other.unnamed) != (self.fit, &self.unnamed)
        };
        self.is_of_present_type && self.fit == Fit::Exact || !all.into_iter().any(is_better)
    }
}

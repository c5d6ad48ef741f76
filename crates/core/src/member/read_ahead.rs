//! Fetching ahead for a body that discovers the same objects as others did, in the same order.
//!
//! Each discovery takes a trip. But many bodies walk the same list. So the member notes which discovery followed which, and once
//! that has twice predicted a body's next discovery, it asks for those that came after too.
//!
//! These are only further objects in an ordinary turn or snapshot. A wrong guess costs a needless fetch, and never a
//! retry.

use crate::table::Map;
use crate::types::ObjectId;
use crate::types::client::Want;

/// How many guesses in a row must have been right.
const PROOF: u8 = 2;
/// It fetches at most this many objects for each that the run has read.
const FACTOR: usize = 8;
/// A walk of this many objects is long.
const LONG: usize = 8;
/// Beyond this many, all are forgotten. It has room for two of the longest walks.
const MOST_NOTED: usize = 28_000;

#[derive(Default)]
pub(super) struct ReadAhead {
    successors: Map<ObjectId, Want>,
}

/// One transaction's discoveries.
#[derive(Clone, Default)]
pub(super) struct Walk {
    latest: Option<ObjectId>,
    right_guesses: u8,
    /// What was fetched ahead of `latest`, in order.
    ahead: Vec<Want>,
    has_stopped_guessing: bool,
    /// It has followed other bodies closely for a long way.
    pub trails: bool,
}

impl ReadAhead {
    /// A body discovers another object. `read` is sorted, and has at least what it has read since its last.
    pub fn note(&mut self, walk: &mut Walk, read: &[ObjectId], want: Want) {
        let used = walk.ahead.drain(..).take_while(|guess| read.binary_search(&guess.object).is_ok());
        let before = used.last().map(|guess| guess.object).or(walk.latest);
        walk.latest = Some(want.object);
        if self.successors.len() >= MOST_NOTED {
            self.successors.clear();
        }
        let was_foretold = before.is_some_and(|before| self.successors.insert(before, want) == Some(want));
        walk.right_guesses = if was_foretold { PROOF.min(walk.right_guesses + 1) } else { 0 };
        walk.trails |= walk.right_guesses == PROOF && read.len() >= LONG;
    }

    /// What else to ask for, along with the latest discovery. It may name an object twice.
    pub fn guess<'a>(&self, walk: &'a mut Walk, read: usize, room: usize) -> &'a [Want] {
        if walk.right_guesses == PROOF && !walk.has_stopped_guessing && walk.ahead.is_empty() {
            let after = |object| self.successors.get(&object).copied();
            let path = std::iter::successors(walk.latest.and_then(after), |want| after(want.object));
            walk.ahead.extend(path.take(room.min(read * FACTOR)));
            return &walk.ahead;
        }
        &[]
    }
}

impl Walk {
    /// Stops for the rest of the transaction. Returns whether anything had been fetched ahead.
    pub fn stop_guessing(&mut self) -> bool {
        self.has_stopped_guessing = true;
        !std::mem::take(&mut self.ahead).is_empty()
    }
}

//! What the collections must hold, and the record of what their clients saw.
//!
//! Writers share each collection, and each keeps a stack of members in it. A *step* drops some and adds some, by a
//! fixed rule, and is sent with a token until it is acknowledged. So a writer's newest member tells how many of its
//! steps a read has seen, and that tells what all its other members must be. Writers need not read, so two of them
//! meet only where Harbor makes them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Call;

/// By each step.
pub const ADDED: u32 = 4;
/// A stack grows for three quarters of so many steps, shrinks for the rest, and starts afresh.
const CYCLE: u32 = 80;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Collection {
    Hash,
    Set,
    /// Each writer has a range of scores.
    SortedSet,
    /// One for each pair of writers. The even one has the left end, and the odd one the right.
    List(usize),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    pub writer: usize,
    pub number: u32,
}

/// One transaction: some reads, and then perhaps a step.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CollectionCall {
    pub call: Call,
    pub sights: Vec<Sight>,
    pub step: Option<Step>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Step {
    pub collection: Collection,
    pub writer: usize,
    /// How many of that writer's steps on that collection come before it.
    pub index: u32,
}

/// A read of all that some writers have in a collection.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Sight {
    pub collection: Collection,
    pub writers: Range<usize>,
    /// As the command that counts them says.
    pub length: usize,
    /// In the reply's order; or else something in it that nobody wrote.
    pub members: Result<Vec<Member>, String>,
}

/// What `KEYS` or a whole `SCAN` returned.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Listing {
    /// Keys that no client has named.
    pub strangers: Vec<String>,
    /// Collections that were there before it was sent.
    pub missing: Vec<String>,
    /// Once nobody writes: how many keys it had, and `DBSIZE`.
    pub counts: Option<[usize; 2]>,
}

impl Collection {
    pub fn writers(self, all: usize) -> Range<usize> {
        match self {
            Collection::List(pair) => 2 * pair..all.min(2 * pair + 2),
            _ => 0..all,
        }
    }
}

impl Member {
    pub const SCORES_TO_EACH: u64 = 1 << 32;

    /// Scattered over its writer's range, and unique.
    pub fn score(self) -> u64 {
        self.writer as u64 * Self::SCORES_TO_EACH + u64::from(self.number.wrapping_mul(0x9e37_79b1))
    }
}

impl Step {
    pub fn dropped(self) -> Vec<Member> {
        let mut stack = self.before();
        stack.split_off(kept(self.index, stack.len()))
    }

    pub fn added(self) -> impl Iterator<Item = Member> {
        (self.index * ADDED..(self.index + 1) * ADDED)
            .map(move |number| Member { writer: self.writer, number })
    }

    /// The stack that it finds, oldest first.
    pub fn before(self) -> Vec<Member> {
        let mut stack = Vec::new();
        for index in self.index.saturating_sub(1) / CYCLE * CYCLE..self.index {
            stack.truncate(kept(index, stack.len()));
            stack.extend(Step { index, ..self }.added());
        }
        stack
    }
}

fn kept(step: u32, height: usize) -> usize {
    match step % CYCLE {
        0 => 0,
        place if place < CYCLE / 4 * 3 => height - 1,
        _ => height - 11,
    }
}

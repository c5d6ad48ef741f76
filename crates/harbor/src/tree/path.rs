//! Finding the way down a tree, whether in its real nodes or in remembered ones.

use super::node::{Node, Pair};
use super::parts::{PartId, TALLIES, malformed};
use crate::encoding::envelope::Kind;
use crate::error::Result;
use harbor_core::client::Mode;
use std::ops::Range;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Shape {
    /// Ordered by key, with fences in its leaves.
    Plain,
    /// Ordered by key, with counts in its inner nodes.
    Ranked,
    /// With counts and no keys: the middle of a queue.
    Sequence,
}

impl Shape {
    pub fn of(kind: Kind) -> Shape {
        match kind {
            Kind::List => Shape::Sequence,
            Kind::SortedSet | Kind::Stream => Shape::Ranked,
            _ => Shape::Plain,
        }
    }

    /// What a parent holds of this child, by which a salvage tells that the two belong together.
    ///
    /// A plain map's leaves are written without their parents. So its checksum covers only what changes together with
    /// the parent: how often the child has split or merged.
    pub fn checksum(self, child: &Node) -> u32 {
        if self == Shape::Plain { child.header.named } else { crc32fast::hash(&child.bytes) }
    }
}

/// An end of a queue. Its number is that of its part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// Where index 0 is.
    Front = 1,
    /// Where the last index is.
    Back = 2,
}

impl End {
    pub(super) const BOTH: [End; 2] = [End::Front, End::Back];

    /// The `count` places at this end of `len`.
    pub fn outermost(self, count: usize, len: usize) -> Range<usize> {
        if self == End::Front { 0..count.min(len) } else { len.saturating_sub(count)..len }
    }

    pub(super) fn opposite(self) -> End {
        if self == End::Front { End::Back } else { End::Front }
    }

    /// The number of this end's last visit to the tree, as that end or the top has it. A queue has no use
    /// for fences, so the front's number is in place of the low one, and the back's in place of the high one.
    /// Formats before 31 have none.
    pub(super) fn visit_in(self, node: &Node) -> Option<u64> {
        let (low, high) = node.fences();
        postcard::from_bytes(if self == End::Front { low } else { high }).ok()
    }

    /// A copy of `node` that has this number.
    pub(super) fn with_visit(self, node: &Node, number: u64) -> Node {
        let (number, (low, high)) = (postcard::to_stdvec(&number).expect("a vector grows"), node.fences());
        node.with_fences(if self == End::Front { (&number, high) } else { (low, &number) })
    }

    pub(super) fn place(self) -> Target<'static> {
        if self == End::Front { Target::First } else { Target::Last }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Target<'a> {
    Key(&'a [u8]),
    /// Where the last key that is less than this one would be.
    Below(&'a [u8]),
    /// Needs counts.
    Rank(usize),
    /// Of one inner node, by its place there.
    Child(usize),
    First,
    Last,
}

/// The way from the top of a tree to a leaf.
#[derive(Default)]
pub(super) struct Path {
    pub steps: Vec<Step>,
    /// The number of the leaf.
    pub leaf: u64,
    /// The entries in the leaves before it, if the tree keeps counts.
    pub before: usize,
}

/// An inner node, and the child that was taken.
pub(super) struct Step {
    pub number: u64,
    pub node: Node,
    pub at: usize,
}

impl Path {
    /// Goes one level down, from the inner node that it had taken for the leaf.
    pub fn descend(&mut self, node: Node, place: Target) -> Result<()> {
        let (mut taken, mut before) = (None, self.before);
        for (at, (least, child)) in node.children().enumerate() {
            let is_past = match place {
                Target::Key(key) => least > key,
                Target::Below(key) => least >= key,
                Target::Rank(rank) => before > rank,
                Target::Child(wanted) => at > wanted,
                Target::First => true,
                Target::Last => false,
            };
            if is_past && at > 0 {
                break;
            }
            taken = Some((at, child.number, before));
            before += child.count;
        }
        let is_lower = self.steps.last().is_none_or(|step| step.node.header.height - 1 == node.header.height);
        let (at, child, before) = taken.filter(|_| is_lower).ok_or_else(malformed)?;
        self.steps.push(Step { number: self.leaf, node, at });
        (self.leaf, self.before) = (child, before);
        Ok(())
    }

    /// The number of the tally for this stretch of the keys. Any would give the right sum.
    pub fn tally(&self) -> u64 {
        let place = self
            .steps
            .iter()
            .rev()
            .fold(0.5, |within, step| (step.at as f64 + within) / step.node.len() as f64);
        1 + (place * TALLIES as f64) as u64 % TALLIES
    }

    /// The leaf's true range of keys.
    pub fn fences(&self) -> Pair<'_> {
        let nearest = |ahead| {
            let mut steps = self.steps.iter().rev().filter(|step| step.at + ahead > 0);
            steps.find_map(|step| step.node.iter().nth(step.at + ahead)).unwrap_or_default().0
        };
        (nearest(0), nearest(1))
    }

    /// All its nodes.
    pub fn wanted(&self, id: u64, inner: Mode, leaf: Mode) -> impl Iterator<Item = (PartId, Mode)> {
        let numbers = self.steps.iter().map(move |step| (step.number, inner)).chain([(self.leaf, leaf)]);
        numbers.map(move |(number, mode)| (PartId::new(id, number), mode))
    }
}

//! Reading a range of a tree, with many nodes to a trip.
//!
//! Every leaf that the range meets is read, so an entry that is added there conflicts with the reader: no phantoms.

use super::btree::Tree;
use super::node::Node;
use super::parts::{Parts, TOP, malformed};
use super::path::Target;
use crate::encoding::bytes::Bytes;
use crate::error::Result;
use harbor_core::client::Mode;
use std::ops::Range;

/// A guess at the entries in a node, by which to fetch enough nodes and not far too many.
const FANOUT: usize = 32;
/// A guess must not be what puts a transaction over its limits. A read with no limit makes none.
const MOST_GUESSED: usize = 1024;

/// Which way a range is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From its least key.
    Forward,
    /// From its greatest.
    Backward,
}

/// The entries that are within all these bounds.
pub(super) struct Query<'a> {
    pub start: &'a [u8],
    /// Excluded.
    pub end: Option<&'a [u8]>,
    /// Needs counts, unless it is all of them.
    pub ranks: Range<usize>,
    pub direction: Direction,
    pub limit: usize,
}

pub(super) type Found = Vec<(Bytes, Bytes)>;
/// A node's number, and how many entries come before it.
type Pointer = (u64, usize);

impl Query<'_> {
    pub fn of_ranks(ranks: Range<usize>) -> Query<'static> {
        Query { start: &[], end: None, ranks, direction: Direction::Forward, limit: usize::MAX }
    }

    /// Where its first entry is.
    pub fn origin(&self) -> Target<'_> {
        match self.direction {
            Direction::Forward if self.ranks.start > 0 && self.start.is_empty() => {
                Target::Rank(self.ranks.start)
            }
            Direction::Forward if self.start.is_empty() => Target::First,
            Direction::Forward => Target::Key(self.start),
            Direction::Backward => self.end.map_or(Target::Last, Target::Below),
        }
    }

    pub fn collect(&self, leaf: &Node, before: usize, found: &mut Found) {
        let start = leaf.search(self.start).0.max(self.ranks.start.saturating_sub(before));
        let end =
            self.end.map_or(leaf.len(), |end| leaf.search(end).0).min(self.ranks.end.saturating_sub(before));
        let count = end.saturating_sub(start).min(self.limit - found.len());
        let earlier = found.len();
        match self.direction {
            Direction::Forward => found.extend(leaf.shared(start..start + count)),
            Direction::Backward => {
                found.extend(leaf.shared(end - count..end));
                found[earlier..].reverse();
            }
        }
    }

    /// The children that it meets, in its direction.
    fn children(
        &self,
        tree: &Tree,
        parts: &mut dyn Parts,
        node: &Node,
        mut before: usize,
    ) -> Result<Vec<Pointer>> {
        let mut break_tie = |place| tree.break_tie(parts, node, place, Mode::Read);
        let first = break_tie(Target::Key(self.start))?;
        let last = break_tie(self.end.map_or(Target::Last, Target::Below))?;
        let mut met = Vec::new();
        for (at, (least, child)) in node.children().enumerate() {
            let is_above = last.map_or(self.end.is_some_and(|end| least >= end), |last| at > last);
            if at > 0 && (is_above || before >= self.ranks.end) {
                break;
            }
            // All before it lie below the range. A sequence has no keys, and no bound on them.
            let is_below = first.map_or(!self.start.is_empty() && least <= self.start, |first| at <= first);
            if is_below || tree.is_counted() && before <= self.ranks.start {
                met.clear();
            }
            met.push((child.number, before));
            before += child.count;
        }
        if self.direction == Direction::Backward {
            met.reverse();
        }
        Ok(met)
    }
}

impl Tree {
    pub fn read(&self, parts: &mut dyn Parts, query: &Query) -> Result<Found> {
        let mut found = Vec::new();
        if query.ranks.is_empty() || query.limit == 0 {
            return Ok(found);
        }
        if let Some((path, id)) = self.guess(query.origin()).zip(self.root.id()) {
            parts.guess_parts(&Vec::from_iter(path.wanted(id, Mode::Read, Mode::Read)))?;
        }
        let height = self.load(parts, TOP, Mode::Read)?.header.height;
        self.read_level(parts, query, &[(TOP, 0)], height, &mut found)?;
        Ok(found)
    }

    fn read_level(
        &self,
        parts: &mut dyn Parts,
        query: &Query,
        mut nodes: &[Pointer],
        height: u8,
        found: &mut Found,
    ) -> Result<()> {
        while !nodes.is_empty() && found.len() < query.limit {
            let enough = (query.limit - found.len()).div_ceil(FANOUT.saturating_pow(u32::from(height) + 1));
            let enough = if query.limit == usize::MAX { nodes.len() } else { enough.min(MOST_GUESSED) };
            let window;
            (window, nodes) = nodes.split_at(enough.min(nodes.len()));
            if window.len() > 1 {
                parts.prefetch_parts(&Vec::from_iter(
                    window.iter().map(|&(number, _)| (self.part(number), Mode::Read)),
                ))?;
            }
            let mut below = Vec::new();
            for &(number, before) in window {
                match self.load(parts, number, Mode::Read)? {
                    node if node.header.height != height => return Err(malformed()),
                    leaf if leaf.is_leaf() => query.collect(&leaf, before, found),
                    node => below.extend(query.children(self, parts, &node, before)?),
                }
            }
            self.read_level(parts, query, &below, height.saturating_sub(1), found)?;
        }
        Ok(())
    }
}

//! A double-ended queue of byte strings.
//!
//! A large one has a part for each end, which is never empty, and a counted tree for all between. An end that is
//! overfull moves most of its items to the tree, and one that is empty takes a leaf from it. Each end's tally says how
//! many it has moved there on balance, so the two ends tell the length.
//!
//! An end is written without the top, which therefore cannot hold its checksum. Both hold the number of its last
//! [visit](End::visit_in) instead, and a salvage compares those.
//!
//! One end does stay empty if all that is left is in the other, and has no room in the root.

use super::btree::Tree;
use super::node::{LARGE_BYTES, Node, Pair, QUEUE_LEAF_BYTES};
use super::parts::{Parts, TOP};
use super::path::{End, Shape, Target};
use super::range::Query;
use super::root::{Holding, Root};
use crate::encoding::bytes::Bytes;
use crate::error::Result;
use harbor_core::client::{MAX_OBJECT_BYTES, Mode};
use std::ops::Range;

/// What a [page](RawQueue::page) weighs at most, beside its first leaf.
const PAGE_BYTES: usize = 4 << 20;

/// A queue of byte strings, opened for one transaction. After a change, its [root](RawQueue::root) must be stored.
#[derive(Clone)]
pub struct RawQueue(Tree);

impl RawQueue {
    /// Opens the queue that has this root.
    pub fn new(root: Root) -> RawQueue {
        RawQueue(Tree { root, shape: Shape::Sequence })
    }

    /// What its key is to hold.
    pub fn root(&self) -> &Root {
        &self.0.root
    }

    /// See [`Root::is_empty`].
    pub fn is_empty(&self) -> bool {
        self.root().is_empty()
    }

    /// Call it when the root has been moved to another key. A split that was put off is made, if it must be to fit there.
    pub fn fit_to_key(&mut self, parts: &mut dyn Parts) -> Result<()> {
        self.root().misfit().map_or(Ok(()), |all| self.make_large(parts, &all))
    }

    /// It conflicts with changes at both ends.
    pub fn len(&self, parts: &mut dyn Parts) -> Result<usize> {
        let (front, middle, back) = self.thirds(parts, Mode::Read)?;
        Ok(front.len() + middle + back.len())
    }

    /// Pushes `items` one after another.
    pub fn push<T: AsRef<[u8]>>(&mut self, parts: &mut dyn Parts, end: End, items: &[T]) -> Result<()> {
        items.iter().try_for_each(|item| self.root().check_room(item.as_ref().len()))?;
        let (old, items) = (self.end(parts, end, Mode::Write)?, items.iter().map(entry));
        let new = match end {
            End::Front => old.splice(0..0, items.rev()),
            End::Back => old.splice(old.len()..old.len(), items),
        };
        self.set_end(parts, end, new)
    }

    /// Up to `count` items, the outermost first.
    pub fn pop(&mut self, parts: &mut dyn Parts, end: End, count: usize) -> Result<Vec<Bytes>> {
        let old = self.end(parts, end, Mode::Write)?;
        let mut items;
        if count <= old.len() || self.root().is_small() {
            let range = end.outermost(count, old.len());
            items = Vec::from_iter(old.shared(range.clone()).map(|(_, item)| item));
            if !range.is_empty() {
                self.set_end(parts, end, old.splice(range, []))?;
            }
        } else {
            let range = end.outermost(count, self.len(parts)?);
            items = self.range(parts, range.clone())?;
            self.splice(parts, range, None)?;
        }
        if end == End::Back {
            items.reverse();
        }
        Ok(items)
    }

    /// The outermost item.
    pub fn peek(&self, parts: &mut dyn Parts, end: End, mode: Mode) -> Result<Option<Bytes>> {
        let node = self.end(parts, end, mode)?;
        if node.len() == 0 && !self.root().is_small() {
            let place = end.outermost(1, self.len(parts)?);
            return Ok(self.range(parts, place)?.pop());
        }
        Ok(node.shared(end.outermost(1, node.len())).next().map(|(_, item)| item))
    }

    /// As much of `range`, from one end of it, as is sure to weigh only a few megabytes. That is one item at least.
    pub fn page(&self, parts: &mut dyn Parts, range: Range<usize>, from: End) -> Result<Range<usize>> {
        let outermost = |count| {
            let page = from.outermost(count, range.len());
            range.start + page.start..range.start + page.end
        };
        let (front, middle, _) = self.thirds(parts, Mode::Read)?;
        let inner = within(&range, front.len(), middle);
        if inner.is_empty() {
            return Ok(range);
        }
        let in_the_end = match from {
            End::Front => front.len().saturating_sub(range.start),
            End::Back => range.end.saturating_sub(front.len() + middle),
        };
        if in_the_end > 0 {
            return Ok(outermost(in_the_end));
        }
        let rank = if from == End::Front { inner.start } else { inner.end - 1 };
        let (path, leaf) = self.0.find(parts, Target::Rank(rank), Mode::Read)?;
        let (at, mut room) = (rank - path.before, PAGE_BYTES);
        let mut count = if from == End::Front { leaf.len().saturating_sub(at).max(1) } else { at + 1 };
        if let Some(step) = path.steps.last() {
            let mut beyond = Vec::from_iter(step.node.children().map(|(_, child)| child.count));
            match from {
                End::Front => drop(beyond.drain(..=step.at)),
                End::Back => beyond = beyond[..step.at].iter().rev().copied().collect(),
            }
            for items in beyond {
                // Only a leaf of one item can be very large.
                let most = if items == 1 { MAX_OBJECT_BYTES } else { LARGE_BYTES };
                let Some(left) = room.checked_sub(most) else { break };
                (count, room) = (count + items, left);
            }
        }
        Ok(outermost(count))
    }

    /// Those of these indexes that it has.
    pub fn range(&self, parts: &mut dyn Parts, range: Range<usize>) -> Result<Vec<Bytes>> {
        let front = self.end(parts, End::Front, Mode::Read)?;
        let mut found = Vec::from_iter(front.shared(range.clone()));
        if range.end > front.len() && !self.root().is_small() {
            let (_, middle, back) = self.thirds(parts, Mode::Read)?;
            found.extend(self.0.read(parts, &Query::of_ranks(within(&range, front.len(), middle)))?);
            found.extend(back.shared(within(&range, front.len() + middle, back.len())));
        }
        Ok(found.into_iter().map(|(_, item)| item).collect())
    }

    /// Removes `range`, however long it is, and puts `item` in its place.
    pub fn splice(
        &mut self,
        parts: &mut dyn Parts,
        range: Range<usize>,
        mut item: Option<&[u8]>,
    ) -> Result<()> {
        item.map_or(Ok(()), |item| self.root().check_room(item.len()))?;
        let (front, middle, back) = self.thirds(parts, Mode::Write)?;
        if self.root().is_small() {
            return self.set_end(parts, End::Front, front.splice(range, item.map(entry)));
        }
        let new_front = front.splice(range.clone(), item.take_if(|_| range.start <= front.len()).map(entry));
        let inner = within(&range, front.len(), middle);
        let growth = i64::from(item.is_some() && inner.start < middle) - inner.len() as i64;
        if let Some(item) = item.take_if(|_| inner.start < middle) {
            let (path, leaf) = self.0.find(parts, Target::Rank(inner.start), Mode::Write)?;
            let at = inner.start - path.before;
            let new = leaf.splice(at..at, [entry(item)]);
            self.0.replace(parts, path, leaf, new)?;
            self.0.remove_ranks(parts, inner.start + 1..inner.end + 1)?;
        } else {
            self.0.remove_ranks(parts, inner)?;
        }
        let new_back = back.splice(within(&range, front.len() + middle, back.len()), item.map(entry));
        self.set_ends(parts, [tallied(&new_front, growth), new_back])
    }

    /// Of a small queue, all of it.
    fn end(&self, parts: &mut dyn Parts, end: End, mode: Mode) -> Result<Node> {
        self.0.load(parts, end as u64, mode)
    }

    /// The ends, and the number of items between them. A small queue is all front.
    fn thirds(&self, parts: &mut dyn Parts, mode: Mode) -> Result<(Node, usize, Node)> {
        if let Holding::Small(node) = &self.root().content {
            return Ok((node.clone(), 0, Node::default()));
        }
        parts.prefetch_parts(&End::BOTH.map(|end| (self.0.part(end as u64), mode)))?;
        let (front, back) = (self.end(parts, End::Front, mode)?, self.end(parts, End::Back, mode)?);
        let middle = front.header.tally.wrapping_add(back.header.tally).clamp(0, 1 << 48) as usize;
        Ok((front, middle, back))
    }

    fn set_end(&mut self, parts: &mut dyn Parts, end: End, node: Node) -> Result<()> {
        match (self.root().is_small(), node.is_overfull(QUEUE_LEAF_BYTES)) {
            (true, true) if !self.root().puts_off_split(parts, &node) => self.make_large(parts, &node),
            (true, _) => self.0.make_small(parts, node, 0),
            (false, true) => self.spill(parts, end, &node),
            (false, false) if node.len() == 0 => self.refill(parts, end, &node),
            (false, false) => self.0.store(parts, end as u64, node),
        }
    }

    /// An end that is empty goes last, for it may take what the other has.
    fn set_ends(&mut self, parts: &mut dyn Parts, [front, back]: [Node; 2]) -> Result<()> {
        let mut ends = [(End::Front, front), (End::Back, back)];
        ends.sort_by_key(|(_, node)| node.len() == 0);
        let [(first, node), (last, last_node)] = ends;
        if last_node.len() == 0 {
            self.0.store(parts, last as u64, last_node.clone())?;
        }
        self.set_end(parts, first, node)?;
        if self.root().is_small() { Ok(()) } else { self.set_end(parts, last, last_node) }
    }

    pub(super) fn make_large(&mut self, parts: &mut dyn Parts, all: &Node) -> Result<()> {
        self.0.root.set(Holding::Large(parts.fresh_id()));
        parts.prefetch_parts(&[TOP, 1, 2].map(|number| (self.0.part(number), Mode::Write)))?;
        self.0.store(
            parts,
            TOP,
            End::BOTH.iter().fold(Node::empty(0), |top, end| end.with_visit(&top, 0)),
        )?;
        let halves = [(End::Front, 0..all.len() / 2), (End::Back, all.len() / 2..all.len())];
        self.set_ends(parts, halves.map(|(end, half)| self.visited(end, &all.piece(half, (&[], &[])), 0)))
    }

    /// Keeps a few items, so that a push and a pop in turn do not visit the tree each time.
    fn spill(&mut self, parts: &mut dyn Parts, end: End, node: &Node) -> Result<()> {
        let runs = node.runs(QUEUE_LEAF_BYTES / 4);
        let kept = runs[end.outermost(1, runs.len()).start].len();
        let moved = end.opposite().outermost(node.len() - kept, node.len());
        // The end counts the names for the leaf next to it, so as to know them before that leaf has come.
        self.0.prepare_reshape(parts, end.place(), Some(node.header.named))?;
        let (path, leaf) = self.0.find(parts, end.place(), Mode::Write)?;
        let named = node.header.named.max(leaf.header.named);
        let new = leaf.splice(end.outermost(0, leaf.len()), node.iter().take(moved.end).skip(moved.start));
        self.0.replace(parts, path, leaf, new.with(|header| header.named = named))?;
        let rest = tallied(&node.splice(moved.clone(), []), moved.len() as i64);
        self.end_visit(parts, end, &rest.with(|header| header.named = named.wrapping_add(1)))
    }

    fn refill(&mut self, parts: &mut dyn Parts, end: End, node: &Node) -> Result<()> {
        let (path, leaf) = self.0.find(parts, end.place(), Mode::Write)?;
        if leaf.len() == 0 {
            let rest = self.end(parts, end.opposite(), Mode::Write)?;
            if !self.root().can_hold(&rest) {
                return self.0.store(parts, end as u64, node.clone());
            }
            return self.0.make_small(parts, rest.piece(0..rest.len(), (&[], &[])), 2);
        }
        let refilled = tallied(&node.splice(0..0, leaf.iter()), -(leaf.len() as i64));
        let emptied = leaf.splice(0..leaf.len(), []);
        self.0.replace(parts, path, leaf, emptied)?;
        self.end_visit(parts, end, &refilled)
    }

    /// Stores an end that has moved items to or from the tree, and gives that visit its number.
    fn end_visit(&mut self, parts: &mut dyn Parts, end: End, node: &Node) -> Result<()> {
        let top = self.0.load(parts, TOP, Mode::Write)?;
        let number = end.visit_in(&top).map_or(0, |last| last.wrapping_add(1));
        self.0.store(parts, TOP, end.with_visit(&top, number))?;
        self.0.store(parts, end as u64, self.visited(end, node, number))
    }

    fn visited(&self, end: End, node: &Node, number: u64) -> Node {
        self.root().key_sum.put_in(end as u64, end.with_visit(node, number))
    }
}

fn entry<T: AsRef<[u8]> + ?Sized>(item: &T) -> Pair<'_> {
    (&[], item.as_ref())
}

fn tallied(end: &Node, growth: i64) -> Node {
    end.with(|header| header.tally = header.tally.wrapping_add(growth))
}

/// What `range` covers of the `len` items that begin at `start`, counted from there.
fn within(range: &Range<usize>, start: usize, len: usize) -> Range<usize> {
    range.start.saturating_sub(start).min(len)..range.end.saturating_sub(start).min(len)
}

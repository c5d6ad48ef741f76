//! An ordered map from bytes to bytes.

use super::btree::Tree;
use super::key_sum::KeySum;
use super::node::Node;
use super::parts::{Growth, PartId, Parts, TALLIES, TOP};
use super::path::{Path, Shape, Target};
use super::range::{Direction, Query};
use super::root::{Holding, Root};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::error::Result;
use harbor_core::client::Mode;
use std::ops::{Bound, Range};

/// An ordered map from bytes to bytes, opened for one transaction. After a change, its [root](RawMap::root) must be stored.
#[derive(Clone)]
pub struct RawMap(pub(super) Tree);

impl RawMap {
    /// A [sorted set](crate::Kind::SortedSet) is *ranked*: it can find an entry by its place in the order, but all its writers conflict.
    pub fn new(root: Root) -> RawMap {
        RawMap(Tree { shape: Shape::of(root.kind), root })
    }

    /// What its key is to hold.
    pub fn root(&self) -> &Root {
        &self.0.root
    }

    /// See [`Root::is_empty`].
    pub fn is_empty(&self) -> bool {
        self.root().is_empty()
    }

    /// See [`Root::is_small`].
    pub fn is_small(&self) -> bool {
        self.root().is_small()
    }

    /// As [`RawQueue::fit_to_key`](super::RawQueue::fit_to_key).
    pub fn fit_to_key(&mut self, parts: &mut dyn Parts) -> Result<()> {
        let Some(all) = self.root().misfit() else { return Ok(()) };
        self.replace_leaf(parts, Path::default(), all.clone(), all)
    }

    /// For a small map that has no room beside its key.
    pub(super) fn make_large(&mut self, parts: &mut dyn Parts, all: Node) -> Result<()> {
        self.0.root.set(Holding::Large(parts.fresh_id()));
        self.replace_leaf(parts, Path::default(), Node::empty(0), all)
    }

    /// It conflicts with whoever adds or removes a key.
    pub fn len(&self, parts: &mut dyn Parts) -> Result<usize> {
        if self.is_small() || self.0.is_counted() {
            return Ok(self.0.load(parts, TOP, Mode::Read)?.count());
        }
        settle_growth(parts)?;
        parts
            .prefetch_parts(&Vec::from_iter((1..=TALLIES).map(|number| (self.0.part(number), Mode::Read))))?;
        let sum = (1..=TALLIES).try_fold(0, |sum, number| {
            tally(parts, self.0.part(number), Mode::Read).map(|tally| tally.wrapping_add(sum))
        });
        Ok(sum?.max(0) as usize)
    }

    /// The value of `key`.
    pub fn get(&self, parts: &mut dyn Parts, key: &[u8]) -> Result<Option<Bytes>> {
        self.get_in_mode(parts, key, Mode::Read)
    }

    /// The same, for a key that may then be written.
    pub fn get_in_mode(&self, parts: &mut dyn Parts, key: &[u8], mode: Mode) -> Result<Option<Bytes>> {
        let (_, leaf) = match self.shortcut(parts, key, mode)? {
            Some(found) => found,
            None => self.0.find(parts, Target::Key(key), mode)?,
        };
        Ok(leaf.search(key).1)
    }

    /// Returns the old value.
    pub fn insert(&mut self, parts: &mut dyn Parts, key: &[u8], value: &[u8]) -> Result<Option<Bytes>> {
        self.root().check_room(key.len() + value.len())?;
        self.set(parts, key, Some(value))
    }

    /// Returns the old value.
    pub fn remove(&mut self, parts: &mut dyn Parts, key: &[u8]) -> Result<Option<Bytes>> {
        self.set(parts, key, None)
    }

    /// Fetches the leaves of many keys, in one trip for each level of the tree.
    pub fn prefetch<K: AsRef<[u8]>>(&self, parts: &mut dyn Parts, keys: &[K], mode: Mode) -> Result<()> {
        if self.is_small() || keys.len() < 2 {
            return Ok(());
        }
        let guess = |key: &K| Some((self.0.part(self.0.guess(Target::Key(key.as_ref()))?.leaf), mode));
        if !self.0.is_counted()
            && let Some(leaves) = keys.iter().map(guess).collect::<Option<Vec<_>>>()
        {
            return parts.prefetch_parts(&leaves);
        }
        self.prefetch_paths(parts, keys, mode)
    }

    /// The first `limit` entries within `bounds`, from either side.
    pub fn range(
        &self,
        parts: &mut dyn Parts,
        (start, end): (Bound<&[u8]>, Bound<&[u8]>),
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>> {
        let successor = |key: &[u8]| [key, &[0]].concat();
        let start = match start {
            Bound::Included(key) => key.to_vec(),
            Bound::Excluded(key) => successor(key),
            Bound::Unbounded => Vec::new(),
        };
        let end = match end {
            Bound::Included(key) => Some(successor(key)),
            Bound::Excluded(key) => Some(key.to_vec()),
            Bound::Unbounded => None,
        };
        let query = Query { start: &start, end: end.as_deref(), ranks: 0..usize::MAX, direction, limit };
        match self.range_by_fences(parts, &query)? {
            Some(found) => Ok(found),
            None => self.0.read(parts, &query),
        }
    }

    /// How many keys are less than `key`. The map must be ranked.
    pub fn rank(&self, parts: &mut dyn Parts, key: &[u8]) -> Result<usize> {
        assert!(self.0.is_counted(), "only a ranked map has ranks");
        let (path, leaf) = self.0.find(parts, Target::Key(key), Mode::Read)?;
        Ok(path.before + leaf.search(key).0)
    }

    /// The entries of these ranks. The map must be ranked.
    pub fn slice(&self, parts: &mut dyn Parts, ranks: Range<usize>) -> Result<Vec<(Bytes, Bytes)>> {
        assert!(self.0.is_counted(), "only a ranked map has ranks");
        self.0.read(parts, &Query::of_ranks(ranks))
    }

    /// The entries of these ranks, which must rise, in one trip for each level of the tree. The map must be ranked and large.
    pub fn at_ranks(&self, parts: &mut dyn Parts, ranks: &[usize]) -> Result<Vec<(Bytes, Bytes)>> {
        assert!(self.0.is_counted(), "only a ranked map has ranks");
        // Each node has the entries before it, and its share of the ranks.
        let (mut level, mut found) = (vec![(TOP, 0, ranks)], Vec::new());
        for _ in 0..=self.0.load(parts, TOP, Mode::Read)?.header.height {
            parts.prefetch_parts(&Vec::from_iter(
                level.iter().map(|&(number, ..)| (self.0.part(number), Mode::Read)),
            ))?;
            for (number, mut before, mut ranks) in std::mem::take(&mut level) {
                let node = self.0.load(parts, number, Mode::Read)?;
                if node.is_leaf() {
                    found.extend(ranks.iter().flat_map(|rank| node.shared(rank - before..rank - before + 1)));
                    continue;
                }
                for (_, child) in node.children() {
                    let own;
                    (own, ranks) = ranks.split_at(ranks.partition_point(|&rank| rank < before + child.count));
                    level.extend((!own.is_empty()).then_some((child.number, before, own)));
                    before += child.count;
                }
            }
        }
        Ok(found)
    }

    /// Draws up to `count` entries, perhaps some twice, in one trip for each level of the tree.
    ///
    /// Each draw goes down by random children. If it is `fair`, it is given up at a thin node as often as that node is
    /// thin, so that every entry is about as likely as any other.
    pub fn draw(&self, parts: &mut dyn Parts, count: usize, fair: bool) -> Result<Vec<(Bytes, Bytes)>> {
        let (mut dice, mut drawn) = (fastrand::Rng::with_seed(parts.draw()), Vec::new());
        let mut numbers = vec![TOP; count];
        for _ in 0..=self.0.load(parts, TOP, Mode::Read)?.header.height {
            if !self.is_small() {
                parts.prefetch_parts(&Vec::from_iter(
                    numbers.iter().map(|&number| (self.0.part(number), Mode::Read)),
                ))?;
            }
            for number in std::mem::take(&mut numbers) {
                let node = self.0.load(parts, number, Mode::Read)?;
                if fair && number != TOP && dice.usize(..self.0.usual_bytes(&node) / 2) >= node.size() {
                    continue;
                }
                let at = dice.usize(..node.len().max(1));
                if node.is_leaf() {
                    drawn.extend(node.shared(at..at + 1));
                } else {
                    numbers.extend(node.children().nth(at).map(|(_, child)| child.number));
                }
            }
        }
        Ok(drawn)
    }

    pub(super) fn set(
        &mut self,
        parts: &mut dyn Parts,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<Option<Bytes>> {
        let shortcut = self.shortcut(parts, key, Mode::Write)?;
        let is_guessed = shortcut.is_some();
        let (mut path, leaf) =
            shortcut.map_or_else(|| self.0.find(parts, Target::Key(key), Mode::Write), Ok)?;
        let (at, old) = leaf.search(key);
        if old.as_deref() == value {
            return Ok(old);
        }
        let new = leaf.splice(at..at + usize::from(old.is_some()), value.map(|value| (key, value)));
        if self.0.puts_off_split(parts, &path, key, (&leaf, &new))
            || is_guessed && !self.0.reshapes(&leaf, &new)
        {
            let growth = new.len() as i64 - leaf.len() as i64;
            self.0.store(parts, path.leaf, new)?;
            return self.add_to_length(parts, path.tally(), growth).map(|()| old);
        }
        if is_guessed {
            let splits = new.is_overfull(self.0.usual_bytes(&new));
            self.0.prepare_reshape(parts, Target::Key(key), splits.then_some(leaf.header.named))?;
            (path, _) = self.0.find(parts, Target::Key(key), Mode::Write)?;
        }
        self.replace_leaf(parts, path, leaf, new).map(|()| old)
    }

    /// `path` must be the true one.
    pub(super) fn replace_leaf(
        &mut self,
        parts: &mut dyn Parts,
        path: Path,
        old: Node,
        new: Node,
    ) -> Result<()> {
        let (tally, growth) =
            (path.tally(), new.len() as i64 - if self.is_small() { 0 } else { old.len() as i64 });
        self.0.replace(parts, path, old, new)?;
        self.add_to_length(parts, tally, growth)
    }

    /// A transaction that has one tally at hand needs no other.
    fn add_to_length(&self, parts: &mut dyn Parts, own: u64, growth: i64) -> Result<()> {
        if growth == 0 || self.is_small() || self.0.is_counted() || self.root().kind == Kind::Table {
            return Ok(());
        }
        let id = self.tally_at_hand(parts, own).unwrap_or(self.0.part(own));
        let growth = Growth { tally: id, entries: growth, key_sum: self.root().key_sum.0 };
        let Some(noted) = parts.later_growth() else { return add_to_tally(parts, growth) };
        match noted.iter_mut().find(|it| it.tally.collection() == id.collection()) {
            Some(earlier) => earlier.entries += growth.entries,
            None => noted.push(growth),
        }
        Ok(())
    }

    fn tally_at_hand(&self, parts: &dyn Parts, likeliest: u64) -> Option<PartId> {
        let numbers = [likeliest].into_iter().chain(1..=TALLIES).filter(|_| self.root().kind != Kind::Table);
        numbers.map(|number| self.0.part(number)).find(|&id| parts.has_part_at_hand(id))
    }

    /// The leaf of `key`, if the hints lead to it. The rest of the path is only a guess.
    fn shortcut(&self, parts: &mut dyn Parts, key: &[u8], mode: Mode) -> Result<Option<(Path, Node)>> {
        let guess =
            |parts: &mut dyn Parts| self.guess_leaf(parts, Target::Key(key), mode, |leaf| leaf.covers(key));
        let is_hinted = self.0.shape == Shape::Plain && !self.is_small() && self.root().hints.is_some();
        if !is_hinted || mode != Mode::Write || parts.later_splits().is_none() {
            return guess(parts);
        }
        if parts.has_part_at_hand(self.0.hinted(key))
            && let Some(found) = guess(parts)?
        {
            return Ok(Some(found));
        }
        // A writer that read its way down would lose its run to the next split, while it queued for a busy leaf. So would
        // one that read the leaf, and then went back for the tally that it had come with.
        let tally = self.tally_at_hand(parts, 1);
        self.0.gather(parts, &[key], tally)?;
        guess(parts)
    }

    /// The leaf that the hints suggest, if it `fits`. Any leaf that exists is in the tree, for a map of this shape
    /// deletes its nodes at once.
    fn guess_leaf(
        &self,
        parts: &mut dyn Parts,
        place: Target,
        mode: Mode,
        fits: impl Fn(&Node) -> bool,
    ) -> Result<Option<(Path, Node)>> {
        let (Shape::Plain, Holding::Large(_)) = (self.0.shape, &self.root().content) else { return Ok(None) };
        let Some(path) = self.0.guess(place) else { return Ok(None) };
        let id = self.0.part(path.leaf);
        let fitting = |bytes: Option<Bytes>| {
            bytes.map(Node::parse).transpose().map(|leaf| leaf.filter(|leaf| leaf.is_leaf() && fits(leaf)))
        };
        if fitting(parts.peek_part(id, mode)?)?.is_none() {
            return Ok(None);
        }
        // To read it may take a trip, during which others may write it.
        Ok(fitting(parts.part(id, mode)?)?.map(|leaf| (path, leaf)))
    }

    /// Answers a short range from one leaf, or from two that adjoin, if the hints lead to them.
    fn range_by_fences(&self, parts: &mut dyn Parts, query: &Query) -> Result<Option<Vec<(Bytes, Bytes)>>> {
        let (mut found, mut start, mut end) = (Vec::new(), query.start.to_vec(), query.end.map(Vec::from));
        for _ in 0..2 {
            let rest = Query { start: &start, end: end.as_deref(), ranks: 0..usize::MAX, ..*query };
            let is_forward = query.direction == Direction::Forward;
            let sides = |leaf: &Node| (leaf.reaches_down_to(rest.start), leaf.reaches_up_to(rest.end));
            // It must have the range's near side, and its far fence must be exact, for the next leaf begins there.
            let fits = |leaf: &Node| {
                (if is_forward { sides(leaf).0 } else { sides(leaf).1 }) && leaf.has_exact_fences()
            };
            let Some((_, leaf)) = self.guess_leaf(parts, rest.origin(), Mode::Read, fits)? else { break };
            let ((has_start, has_end), (low, high)) = (sides(&leaf), leaf.fences());
            rest.collect(&leaf, 0, &mut found);
            if found.len() == query.limit || has_start && has_end {
                return Ok(Some(found));
            }
            if is_forward {
                start = start.max(high.to_vec());
            } else {
                end = Some(end.filter(|end| &end[..] < low).unwrap_or(low.to_vec()));
            }
        }
        Ok(None)
    }
}

/// Adds to the tallies what has been [noted for later](Parts::later_growth).
pub(crate) fn settle_growth(parts: &mut dyn Parts) -> Result<()> {
    let noted = parts.later_growth().map(|noted| noted.clone()).unwrap_or_default();
    parts.prefetch_parts(&Vec::from_iter(noted.iter().map(|it| (it.tally, Mode::Write))))?;
    noted.into_iter().try_for_each(|growth| add_to_tally(parts, growth))?;
    parts.later_growth().into_iter().for_each(Vec::clear);
    Ok(())
}

/// It writes even if the sum stays the same, for a salvage counts on each removal to leave the key's checksum.
fn add_to_tally(parts: &mut dyn Parts, Growth { tally: id, entries, key_sum }: Growth) -> Result<()> {
    let sum = tally(parts, id, Mode::Write)?.wrapping_add(entries);
    let node = Node::empty(0).with(|header| header.tally = sum);
    let node = if parts.is_full() { node } else { KeySum(key_sum).put_in(id.number(), node) };
    parts.set_part(id, Some(node.bytes))
}

fn tally(parts: &mut dyn Parts, id: PartId, mode: Mode) -> Result<i64> {
    parts.part(id, mode)?.map_or(Ok(0), |bytes| Ok(Node::parse(bytes)?.header.tally))
}

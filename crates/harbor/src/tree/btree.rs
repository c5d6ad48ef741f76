//! A B+ tree whose nodes are parts: finding a leaf, and changing it.

use super::garbage;
use super::key_sum::KeySum;
use super::node::{Child, INNER_BYTES, MAP_LEAF_BYTES, Node, QUEUE_LEAF_BYTES};
use super::parts::{PartId, Parts, TALLIES, TOP, fresh_number, malformed};
use super::path::{Path, Shape, Step, Target};
use super::root::{Holding, Root, overfills_root};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::error::Result;
use harbor_core::client::Mode;
use std::ops::Range;

/// An inner node tells keys apart by so many bytes. Keys that share more [tie](Tree::break_tie).
const SEPARATOR_BYTES: usize = 128 << 10;

#[derive(Clone)]
pub(super) struct Tree {
    pub root: Root,
    pub shape: Shape,
}

impl Tree {
    pub fn is_counted(&self) -> bool {
        self.shape != Shape::Plain
    }

    pub fn part(&self, number: u64) -> PartId {
        PartId::new(self.root.id().expect("only a large collection has parts"), number)
    }

    pub fn load(&self, parts: &mut dyn Parts, number: u64, mode: Mode) -> Result<Node> {
        if let Holding::Small(node) = &self.root.content {
            return Ok(node.clone());
        }
        let node = Node::parse(parts.part(self.part(number), mode)?.ok_or_else(malformed)?)?;
        self.root.hints.iter().for_each(|hints| hints.learn(self.part(number), &node));
        Ok(node)
    }

    pub fn store(&self, parts: &mut dyn Parts, number: u64, mut node: Node) -> Result<()> {
        // A name is replaced in any case, for the collection may have been moved to another key.
        let is_named = || KeySum::in_part(number, &node).is_some();
        let names_key = match self.shape {
            // Its tallies do.
            Shape::Plain => false,
            Shape::Ranked => number == TOP && (!parts.is_full() || is_named()),
            // A pop may free fewer bytes than that would add, so an end gets its first only at a visit.
            Shape::Sequence => number != TOP && is_named(),
        };
        if names_key {
            node = self.root.key_sum.put_in(number, node);
        }
        self.root.hints.iter().for_each(|hints| hints.learn(self.part(number), &node));
        parts.set_part(self.part(number), Some(node.bytes))
    }

    /// The path that the hints suggest.
    pub fn guess(&self, place: Target) -> Option<Path> {
        self.root.hints.as_ref()?.path(self.root.id()?, place)
    }

    /// Fetches in one trip what a change of shape at `place` is likely to need. If that is a split, the leaf there has
    /// given out so many names.
    pub fn prepare_reshape(&self, parts: &mut dyn Parts, place: Target, named: Option<u32>) -> Result<()> {
        let (path, id) = (self.guess(place).unwrap_or_default(), self.part(TOP).collection());
        let mut wanted = Vec::from_iter(path.wanted(id, self.inner_mode(Mode::Write), Mode::Write));
        // The leaf's parent, which is the last but one.
        wanted.iter_mut().rev().take(2).for_each(|(_, mode)| *mode = Mode::Write);
        // The name is only a guess, and so not worth a trip of its own.
        if wanted.iter().all(|&(id, _)| parts.has_part_at_hand(id)) {
            return Ok(());
        }
        wanted.extend(named.map(|named| (self.part(fresh_number(path.leaf, named)), Mode::Write)));
        parts.prefetch_parts(&wanted)
    }

    /// The names that the node `number` of a large tree will give out, if it becomes `new`.
    pub fn names_for(&self, number: u64, new: &Node) -> impl Iterator<Item = PartId> {
        let (usual, named) = (self.usual_bytes(new), new.header.named);
        let splits = new.is_overfull(usual) && !self.root.is_small();
        let count = if splits { self.runs(new).len() - usize::from(number != TOP) } else { 0 };
        (0..count as u32).map(move |nth| self.part(fresh_number(number, named.wrapping_add(nth))))
    }

    /// How to fetch the inner nodes above a leaf that is fetched so.
    pub fn inner_mode(&self, leaf: Mode) -> Mode {
        if self.is_counted() { leaf } else { Mode::Read }
    }

    /// Reads every node on the way to a leaf.
    pub fn find(&self, parts: &mut dyn Parts, place: Target, mode: Mode) -> Result<(Path, Node)> {
        self.descend(parts, Path::default(), place, mode)
    }

    /// The same, from where `path` ends.
    fn descend(
        &self,
        parts: &mut dyn Parts,
        mut path: Path,
        place: Target,
        mode: Mode,
    ) -> Result<(Path, Node)> {
        let mut may_guess = path.steps.is_empty();
        loop {
            // At the first node that takes a trip, the hints name the rest.
            if let Some(id) =
                self.root.id().filter(|_| may_guess && !parts.has_part_at_hand(self.part(path.leaf)))
            {
                may_guess = false;
                if let Some(guess) = self.guess(place) {
                    parts.guess_parts(&Vec::from_iter(guess.wanted(id, self.inner_mode(mode), mode)))?;
                }
            }
            let is_leaf = path.steps.last().is_some_and(|step| step.node.header.height == 1);
            let node = self.load(parts, path.leaf, if is_leaf { mode } else { self.inner_mode(mode) })?;
            if node.is_leaf() {
                return Ok((path, node));
            }
            let child = self.break_tie(parts, &node, place, mode)?;
            path.descend(node, child.map_or(place, Target::Child))?;
        }
    }

    /// Which child of an inner node leads to `place`, if its separators cannot tell. One that was cut short may have
    /// keys that begin with it on both its sides. So this is a binary search by the children's first keys.
    pub fn break_tie(
        &self,
        parts: &mut dyn Parts,
        node: &Node,
        place: Target,
        mode: Mode,
    ) -> Result<Option<usize>> {
        let (Target::Key(key) | Target::Below(key)) = place else { return Ok(None) };
        let Some(cut) = key.get(..=SEPARATOR_BYTES) else { return Ok(None) };
        let mut tied =
            (node.iter().enumerate().skip(1)).filter(|(_, (least, _))| *least == cut).map(|(at, _)| at);
        let Some(first) = tied.next() else { return Ok(None) };
        let (mut found, mut end) = (first - 1, tied.last().unwrap_or(first) + 1);
        while found + 1 < end {
            let (middle, mut path) = (found.midpoint(end), Path::default());
            path.descend(node.clone(), Target::Child(middle))?;
            let (_, leaf) = self.descend(parts, path, Target::First, mode)?;
            let least = leaf.entry(0)?.0;
            if least < key || least == key && matches!(place, Target::Key(_)) {
                found = middle;
            } else {
                end = middle;
            }
        }
        Ok(Some(found))
    }

    /// Whether a node that has changed so needs a change in its parent.
    pub fn reshapes(&self, old: &Node, new: &Node) -> bool {
        new.len() == 0 || new.is_overfull(self.usual_bytes(new)) || self.should_merge(old, new)
    }

    /// Puts `new` in place of the node at the end of `path`, and mends the tree above it.
    pub fn replace(
        &mut self,
        parts: &mut dyn Parts,
        mut path: Path,
        mut old: Node,
        mut new: Node,
    ) -> Result<()> {
        // A leaf's range grows when its neighbour goes, and this is when it finds out.
        if self.shape == Shape::Plain && new.is_leaf() && new.fences() != path.fences() {
            new = new.with_fences(path.fences());
        }
        let mut number = path.leaf;
        while let Some(Step { number: above, node: parent, at }) = path.steps.pop() {
            let least = parent.entry(at)?.0;
            let changed = if new.len() == 0 {
                parts.set_part(self.part(number), None)?;
                parent.splice(at..at + 1, [])
            } else if new.is_overfull(self.usual_bytes(&new)) {
                let mut pieces = self.split(&new)?;
                pieces[0].0 = least;
                let (heir, mut named) = (self.heir(&old, &pieces, at + 1 == parent.len()), new.header.named);
                let mut numbers = self.name(parts, number, &mut named, pieces.len() - 1)?;
                numbers.insert(heir, number);
                pieces[heir].1 = pieces[heir].1.with(|header| header.named = named);
                self.adopt(parts, &parent, at..at + 1, pieces, &numbers)?
            } else if let Some(changed) = self.merge(parts, (&parent, at), &old, &new)? {
                changed
            } else if self.is_counted() {
                // A full cluster refuses a removal that adds bytes, as a first checksum in an older format's link may.
                let stays_bare =
                    parts.is_full() && parent.links().nth(at).is_some_and(|link| link.1.is_none());
                let checksum = (!stays_bare).then(|| self.shape.checksum(&new));
                let link = Child { number, count: new.count() }.encode(checksum);
                self.store(parts, number, new)?;
                parent.splice(at..at + 1, [(least, &link[..])])
            } else {
                return self.store(parts, number, new);
            };
            (number, old, new) = (above, parent, changed);
        }
        self.replace_top(parts, new)
    }

    /// Which piece of `old` keeps its number: the one that is likely to be written next, so that hints stay good. In a map
    /// that is where it has changed, in a queue the outermost, and in a stream the last.
    fn heir(&self, old: &Node, pieces: &[(&[u8], Node)], is_last: bool) -> usize {
        if self.shape == Shape::Sequence || self.root.kind == Kind::Stream && is_last {
            return if is_last { pieces.len() - 1 } else { 0 };
        }
        let mut old = old.iter();
        pieces.iter().position(|(_, piece)| piece.iter().any(|entry| old.next() != Some(entry))).unwrap_or(0)
    }

    /// Removes the entries of these ranks. Whole subtrees go to the garbage list unread. Returns the keys of the rest.
    pub fn remove_ranks(&mut self, parts: &mut dyn Parts, mut ranks: Range<usize>) -> Result<Vec<Bytes>> {
        let mut keys = Vec::new();
        while !ranks.is_empty() {
            let (mut path, leaf) = self.find(parts, Target::Rank(ranks.start), Mode::Write)?;
            let (mut old, mut first) = (leaf, ranks.start - path.before);
            let mut doomed = old.len().saturating_sub(first).min(ranks.len());
            let mut removed = doomed;
            // Climb for as long as all of a node would go. But a last leaf is freed at once, to make room for what replaces it.
            let goes_on = doomed < ranks.len();
            while let Some(step) = path.steps.pop_if(|_| goes_on && first == 0 && doomed == old.len()) {
                let mut numbers = Vec::new();
                removed = 0;
                for (_, child) in step.node.children().skip(step.at) {
                    if removed + child.count > ranks.len() {
                        break;
                    }
                    removed += child.count;
                    numbers.push(child.number);
                }
                (path.leaf, old, first, doomed) = (step.number, step.node, step.at, numbers.len());
                if first > 0 || doomed < old.len() || path.steps.is_empty() {
                    garbage::add(parts, self.part(TOP).collection(), &numbers)?;
                    break;
                }
            }
            ranks.end -= Some(removed).filter(|&removed| removed > 0).ok_or_else(malformed)?;
            if old.is_leaf() {
                keys.extend(old.shared(first..first + doomed).map(|(key, _)| key));
            }
            let new = old.splice(first..first + doomed, []);
            self.replace(parts, path, old, new)?;
        }
        Ok(keys)
    }

    fn replace_top(&mut self, parts: &mut dyn Parts, mut top: Node) -> Result<()> {
        // A counted tree's top has other things in place of fences.
        let (tally, former) = (top.header.tally, top.clone());
        while !top.is_leaf() && top.len() <= 1 {
            let mut child = Node::empty(0);
            if let Some((_, only)) = top.children().next() {
                child = self.load(parts, only.number, Mode::Write)?;
                parts.set_part(self.part(only.number), None)?;
            }
            let named = top.header.named;
            top = child
                .with_fences(former.fences())
                .with(|header| (header.named, header.tally) = (named, tally));
        }
        let is_small = !overfills_root(self.shape, &top) && self.root.can_hold(&top)
            || self.root.puts_off_split(parts, &top);
        // The collector finds a sorted set's stale names by its id.
        let has_stale_names = top.header.stale_names() != 0 && !self.root.is_small();
        if self.shape != Shape::Sequence && top.is_leaf() && is_small && !has_stale_names {
            if top.header.names_rise() {
                top = top.with(|header| header.set_names_rise(false));
            }
            return self.make_small(parts, top, if self.is_counted() { 0 } else { TALLIES });
        }
        while top.is_overfull(self.usual_bytes(&top)) {
            let pieces = self.split(&top)?;
            if self.root.is_small() {
                self.root.set(Holding::Large(parts.fresh_id()));
                let first =
                    (0..pieces.len() as u32).map(|nth| fresh_number(TOP, top.header.named.wrapping_add(nth)));
                let first = first.chain(TOP..=1);
                parts
                    .prefetch_parts(&Vec::from_iter(first.map(|number| (self.part(number), Mode::Write))))?;
            }
            let height = top.header.height.checked_add(1).ok_or_else(malformed)?;
            let mut named = top.header.named;
            let numbers = self.name(parts, TOP, &mut named, pieces.len())?;
            top = self.adopt(
                parts,
                &Node::empty(height)
                    .with_fences(former.fences())
                    .with(|header| (header.named, header.tally) = (named, tally)),
                0..0,
                pieces,
                &numbers,
            )?;
        }
        self.store(parts, TOP, top)
    }

    /// Makes `node` the root. If the collection was large, deletes its top and so many parts after that.
    pub fn make_small(&mut self, parts: &mut dyn Parts, mut node: Node, others: u64) -> Result<()> {
        if !self.root.is_small() {
            node = node.with_fences((&[], &[]));
            let doomed = Vec::from_iter((TOP..=others).map(|number| (self.part(number), Mode::Write)));
            parts.prefetch_parts(&doomed)?;
            if let Some(noted) = parts.later_growth() {
                noted.retain(|growth| doomed.iter().all(|&(id, _)| id != growth.tally));
            }
            doomed.into_iter().try_for_each(|(id, _)| parts.set_part(id, None))?;
        }
        self.root.set(Holding::Small(node));
        Ok(())
    }

    /// Each piece, with the least key that belongs in it.
    fn split<'a>(&self, node: &'a Node) -> Result<Vec<(&'a [u8], Node)>> {
        let (runs, keys) = (self.runs(node), Vec::from_iter(node.iter().map(|(key, _)| key)));
        let is_fenced = self.shape == Shape::Plain && node.is_leaf();
        let (low, high) = if is_fenced { node.fences() } else { Default::default() };
        let mut bounds = vec![low];
        for run in &runs[1..] {
            let Some(&[before, least]) = keys.get(run.start - 1..=run.start) else { return Err(malformed()) };
            let common = std::iter::zip(before, least).take_while(|(a, b)| a == b).count();
            bounds
                .push(least.get(..=common.min(SEPARATOR_BYTES)).filter(|_| node.is_leaf()).unwrap_or(least));
        }
        bounds.push(high);
        let fences =
            bounds.windows(2).map(|pair| if is_fenced { (pair[0], pair[1]) } else { Default::default() });
        Ok(bounds.iter().copied().zip(node.pieces(runs.iter().map(Range::len).zip(fences))).collect())
    }

    /// Finds free numbers for the pieces of the node `number`, and counts them in `named`. They follow from that node
    /// alone, so whoever holds it knows what to ask for, and a run that starts over asks for the same.
    fn name(&self, parts: &mut dyn Parts, number: u64, named: &mut u32, count: usize) -> Result<Vec<u64>> {
        let mut numbers = Vec::new();
        while numbers.len() < count {
            let fresh = Vec::from_iter((numbers.len()..count).map(|_| {
                *named = named.wrapping_add(1);
                (self.part(fresh_number(number, named.wrapping_sub(1))), Mode::Write)
            }));
            parts.prefetch_new_parts(&fresh)?;
            for (id, mode) in fresh {
                numbers.extend(parts.part(id, mode)?.is_none().then_some(id.number()));
            }
        }
        Ok(numbers)
    }

    /// Stores `children` under these numbers, and returns their parent with them in `place`.
    fn adopt(
        &self,
        parts: &mut dyn Parts,
        parent: &Node,
        place: Range<usize>,
        children: Vec<(&[u8], Node)>,
        numbers: &[u64],
    ) -> Result<Node> {
        let mut entries = Vec::new();
        for ((least, node), &number) in children.into_iter().zip(numbers) {
            entries.push((least, self.child(number, &node)));
            self.store(parts, number, node)?;
        }
        Ok(parent.splice(place, entries.iter().map(|(least, child)| (*least, &child[..]))))
    }

    /// Tried each time that a thin node halves, so that one with a full neighbour does not keep asking.
    fn should_merge(&self, old: &Node, new: &Node) -> bool {
        new.size() < self.usual_bytes(new) / 4 && new.size().leading_zeros() > old.size().leading_zeros()
    }

    /// If the child `at` is thin, and fits in one node with its neighbour, returns the parent of that node.
    fn merge(
        &self,
        parts: &mut dyn Parts,
        (parent, at): (&Node, usize),
        old: &Node,
        new: &Node,
    ) -> Result<Option<Node>> {
        if !self.should_merge(old, new) {
            return Ok(None);
        }
        let first = at.saturating_sub(1);
        let mut pair = parent.children().skip(first);
        let Some(((least, left), (between, right))) = pair.next().zip(pair.next()) else { return Ok(None) };
        let other = self.load(parts, if at == first { right.number } else { left.number }, Mode::Write)?;
        let (low, high) = if at == first { (new, &other) } else { (&other, new) };
        let moved = high.iter().enumerate();
        let moved =
            moved.map(|(at, (key, value))| (if at == 0 && !high.is_leaf() { between } else { key }, value));
        let mut merged =
            low.splice(low.len()..low.len(), moved).with_fences((low.fences().0, high.fences().1));
        if merged.is_overfull(self.usual_bytes(&merged)) {
            return Ok(None);
        }
        if self.shape == Shape::Plain {
            merged = merged.with(|header| header.named = header.named.wrapping_add(1));
        }
        let child = self.child(left.number, &merged);
        self.store(parts, left.number, merged)?;
        parts.set_part(self.part(right.number), None)?;
        Ok(Some(parent.splice(first..first + 2, [(least, &child[..])])))
    }

    fn child(&self, number: u64, node: &Node) -> Vec<u8> {
        Child { number, count: if self.is_counted() { node.count() } else { 0 } }
            .encode(Some(self.shape.checksum(node)))
    }

    /// How an overfull node is divided. A map's leaves are left with room, or after a bulk load each insert would split one.
    pub fn runs(&self, node: &Node) -> Vec<Range<usize>> {
        let usual = self.usual_bytes(node);
        node.runs(if self.shape == Shape::Plain && node.is_leaf() { usual * 7 / 10 } else { usual })
    }

    pub fn usual_bytes(&self, node: &Node) -> usize {
        match self.shape {
            _ if !node.is_leaf() => INNER_BYTES,
            Shape::Sequence => QUEUE_LEAF_BYTES,
            Shape::Ranked if self.root.kind == Kind::Stream => QUEUE_LEAF_BYTES,
            Shape::Plain | Shape::Ranked => MAP_LEAF_BYTES,
        }
    }
}

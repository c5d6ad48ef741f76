//! Which leaves go into a damaged queue, and where. Its items have no keys that would tell.
//!
//! A *stray* is a leaf that the tree does not lead to. It may lie below an inner part that is lost, or it may have been
//! deleted by a write that is lost. So it is put back only where there is evidence for it.
//!
//! Invariant: each item of each leaf is either in the queue or set aside.

use super::Dated;
use crate::tree::node::Node;
use crate::tree::parts::{PartId, TOP, fresh_number};
use crate::tree::path::End;
use harbor_core::salvage::Moment;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// A top that is lost is taken to have given out so many names.
const TOP_NAMES: u32 = 1 << 12;
/// Only so many of a part's latest names are looked for.
const MOST_NAMES: u32 = 1 << 22;
/// And so many of those that an old leaf would give out next.
const NEXT_NAMES: u32 = 64;

/// What the tree of a queue says of the stretch between its ends.
pub(super) struct Outline {
    front: Option<Dated>,
    slots: Vec<Stretch>,
    back: Option<Dated>,
    top: Option<Dated>,
    /// Whether a part has another count than its parent says.
    pub is_miscounted: bool,
    /// The names of all parts that the tree leads to, also of those that are missing.
    names: BTreeSet<u64>,
}

enum Stretch {
    Leaf(u64, Dated),
    /// Parts that are missing side by side: how many items they had, and whether one was an inner part.
    Hole {
        room: usize,
        is_deep: bool,
    },
}

/// Sorts leaves as they stood: by the piece of the top that they stem from, and then by their place among its pieces.
type Pedigree = (u32, Kin);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kin {
    /// The last leaf leaves its pieces before itself. This is the number of the name.
    Before(u32),
    Itself,
    /// The first leaves them behind itself, so those of a later split come first. Which split made a piece is only a
    /// guess, since an insert may have raised its count. It sorts the leaves that are set aside, and puts none back.
    Behind(Reverse<u32>, u32),
}

impl Outline {
    pub fn of(parts: &BTreeMap<PartId, Dated>, id: u64) -> Outline {
        let part = |number| parts.get(&PartId::new(id, number));
        let [front, back] = End::BOTH.map(|end| part(end as u64).filter(|it| it.1.is_leaf()).cloned());
        let (top, slots) = (part(TOP).cloned(), Vec::new());
        let mut outline = Outline { front, slots, back, top, is_miscounted: false, names: BTreeSet::new() };
        outline.names.extend(End::BOTH.map(|end| end as u64));
        let mut due = vec![(TOP, outline.tallied(), true)];
        while let Some((number, count, is_inner)) = due.pop() {
            let Some(dated @ (_, node)) = outline.names.insert(number).then(|| part(number)).flatten() else {
                outline.add_hole(count.unwrap_or(usize::MAX), is_inner);
                continue;
            };
            outline.is_miscounted |= count != Some(node.count());
            if node.is_leaf() {
                outline.slots.push(Stretch::Leaf(number, dated.clone()));
            } else {
                let children =
                    node.children().map(|(_, it)| (it.number, Some(it.count), node.header.height > 1));
                due.extend(Vec::from_iter(children).into_iter().rev());
            }
        }
        outline
    }

    fn add_hole(&mut self, count: usize, is_inner: bool) {
        match self.slots.last_mut() {
            Some(Stretch::Hole { room, is_deep }) => {
                (*room, *is_deep) = (room.saturating_add(count), *is_deep || is_inner)
            }
            _ => self.slots.push(Stretch::Hole { room: count, is_deep: is_inner }),
        }
    }

    /// How many items the ends say that the tree has.
    fn tallied(&self) -> Option<usize> {
        let ((_, front), (_, back)) = self.front.as_ref().zip(self.back.as_ref())?;
        front.header.tally.wrapping_add(back.header.tally).try_into().ok()
    }

    /// Returns the leaves of the queue, in order, and those that are set aside.
    pub fn fill(
        self,
        mut strays: BTreeMap<u64, Dated>,
        dropped: &[Dated],
        is_damaged: bool,
    ) -> (Vec<Dated>, Vec<Dated>) {
        let places = if strays.is_empty() { BTreeMap::new() } else { self.places(&strays) };
        let (mut leaves, mut aside) = (Vec::from_iter(self.front.clone()), Vec::new());
        for (at, slot) in self.slots.iter().enumerate() {
            match *slot {
                Stretch::Leaf(number, ref leaf) if self.was_split(number, &leaf.1) => {
                    aside.push(leaf.clone())
                }
                Stretch::Leaf(_, ref leaf) => leaves.push(leaf.clone()),
                Stretch::Hole { room, is_deep: true } => {
                    let fitting = self.fitting(at, &strays, &places);
                    if fitting.iter().map(|number| strays[number].1.len()).sum::<usize>() <= room {
                        leaves.extend(fitting.iter().filter_map(|number| strays.remove(number)));
                    }
                }
                Stretch::Hole { .. } => {}
            }
        }
        leaves.extend(self.back.clone());
        if is_damaged {
            aside.extend(take_doubles(&mut leaves));
        }
        let mut strays = Vec::from_iter(strays);
        strays.sort_by_key(|(number, (_, leaf))| (places.get(number), leaf.header.named));
        aside.extend(strays.into_iter().map(|(_, stray)| stray));
        // An old part that was dropped may lead to items which a lost write had moved out of it.
        if self.slots.iter().any(|slot| matches!(slot, Stretch::Hole { .. })) {
            let newest = self.top.iter().chain(&self.front).chain(&self.back).map(|(moment, _)| moment).max();
            aside.extend(dropped.iter().filter(|(moment, _)| Some(moment) < newest).cloned());
        }
        (leaves, aside)
    }

    /// Whether the tree has a piece that this version of a leaf has yet to name. It may then hold the items of a lost
    /// piece, which belong beyond another.
    fn was_split(&self, number: u64, leaf: &Node) -> bool {
        let mut next = (0..NEXT_NAMES).map(|more| fresh_number(number, leaf.header.named.wrapping_add(more)));
        next.any(|name| self.names.contains(&name))
    }

    /// The strays that stood between the neighbours of the hole `at`, in order. No pop can have passed a neighbour.
    fn fitting(
        &self,
        at: usize,
        strays: &BTreeMap<u64, Dated>,
        places: &BTreeMap<u64, Pedigree>,
    ) -> Vec<u64> {
        let neighbours = [at.checked_sub(1), Some(at + 1)].map(|at| match self.slots.get(at?)? {
            Stretch::Leaf(number, _) => Some(places.get(number)),
            Stretch::Hole { .. } => None,
        });
        let fits = |place: &Pedigree, moment| {
            let [before, behind] = neighbours;
            !matches!(place, (_, Kin::Behind(..)))
                && before.map_or(self.is_unpopped(&self.front, moment), |it| it.is_some_and(|it| it < place))
                && behind.map_or(self.is_unpopped(&self.back, moment), |it| it.is_some_and(|it| place < it))
        };
        let placed = strays.iter().filter_map(|(&number, (moment, _))| {
            places.get(&number).filter(|place| fits(place, *moment)).map(|place| (place, number))
        });
        BTreeMap::from_iter(placed).into_values().collect()
    }

    /// Whether a leaf of this `moment` has outlasted all that `end` has taken from the tree. It has if that end is no
    /// newer, and its tally still agrees with the top.
    fn is_unpopped(&self, end: &Option<Dated>, moment: Moment) -> bool {
        end.as_ref().is_some_and(|(of_end, _)| *of_end <= moment)
            && self.top.as_ref().is_none_or(|(_, top)| Some(top.count()) == self.tallied())
    }

    /// A leaf's name tells which part it was split from, and when. Pushes split only the outermost pieces of the top. A
    /// leaf of any other descent has no known place.
    fn places(&self, strays: &BTreeMap<u64, Dated>) -> BTreeMap<u64, Pedigree> {
        let in_tree = self.slots.iter().filter_map(|slot| match slot {
            Stretch::Leaf(number, leaf) => Some((number, leaf)),
            Stretch::Hole { .. } => None,
        });
        let all = BTreeMap::from_iter(in_tree.chain(strays).map(|(&number, (_, leaf))| (number, leaf)));
        let pieces = |number, named: u32| {
            let names = (named.saturating_sub(MOST_NAMES)..named).map(|nth| (nth, fresh_number(number, nth)));
            Vec::from_iter(names.filter(|(_, name)| all.contains_key(name)))
        };
        let eldest = pieces(TOP, self.top.as_ref().map_or(TOP_NAMES, |(_, top)| top.header.named));
        let mut places = BTreeMap::from_iter(eldest.iter().map(|&(nth, name)| (name, (nth, Kin::Itself))));
        let is_outermost = |slot: Option<&Stretch>, name| match slot {
            Some(Stretch::Leaf(number, _)) => *number == name,
            _ => eldest.len() > 1,
        };
        if let Some(&(stem, first)) = eldest.first().filter(|it| is_outermost(self.slots.first(), it.1)) {
            for (nth, name) in pieces(first, all[&first].header.named) {
                // A piece has the count of names from before that split, until it splits too.
                let split = all[&name].header.named;
                if split <= nth && !all.contains_key(&fresh_number(name, split.wrapping_sub(1))) {
                    places.insert(name, (stem, Kin::Behind(Reverse(split), nth)));
                }
            }
        }
        if let Some(&(stem, last)) = eldest.last().filter(|it| is_outermost(self.slots.last(), it.1)) {
            let pieces = pieces(last, all[&last].header.named).into_iter();
            places.extend(pieces.map(|(nth, name)| (name, (stem, Kin::Before(nth)))));
        }
        places
    }
}

/// A lost write may have moved items from a leaf to one that was written again later. This takes out the older copies.
///
/// Leaves of one moment are of one state, so what repeats among them does so by right. Such a value is no sign of a move,
/// and is taken out only from between others that are. In a leaf that has one, others may be equal by chance too, so the
/// whole run must recur in its order.
fn take_doubles(leaves: &mut [Dated]) -> Vec<Dated> {
    let whole = leaves.to_vec();
    let (mut seen, mut common, mut newest) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
    for (moment, leaf) in &whole {
        for (_, item) in leaf.iter() {
            if !seen.insert((item, moment)) {
                common.insert(item);
            }
            newest.entry(item).and_modify(|it| *it = moment.max(*it)).or_insert(moment);
        }
    }
    let newest_pairs = newest_pairs(&whole);
    let mut doubles = Vec::new();
    for ((moment, leaf), (_, left)) in whole.iter().zip(leaves) {
        let is_doubled = |item| newest[item] > moment;
        let signs =
            leaf.iter().enumerate().filter(|(_, (_, item))| is_doubled(*item) && !common.contains(item));
        let signs = Vec::from_iter(signs.map(|(at, _)| at));
        let items = Vec::from_iter(leaf.iter().map(|(_, item)| item));
        // Whether an item follows the one before it in newer leaves too. A leaf's edges pass, as pops leave one item there.
        let recurs =
            |at: usize| at == 0 || at == items.len() || newest_pairs[&(items[at - 1], items[at])] > *moment;
        let run = signs.first().zip(signs.last()).filter(|&(&first, &last)| {
            !items.iter().any(|item| common.contains(item))
                || if first == last {
                    recurs(first) || recurs(last + 1)
                } else {
                    (first + 1..=last).all(recurs)
                }
        });
        if let Some((&first, &last)) = run {
            let (mut older, mut kept) = (Vec::new(), Vec::new());
            for (at, entry) in leaf.iter().enumerate() {
                let has_moved = (first..=last).contains(&at) && is_doubled(entry.1);
                if has_moved { &mut older } else { &mut kept }.push(entry);
            }
            *left = Node::empty(0).splice(0..0, kept);
            doubles.push((*moment, Node::empty(0).splice(0..0, older)));
        }
    }
    doubles
}

/// The latest moment at which each two items stand side by side.
fn newest_pairs(leaves: &[Dated]) -> BTreeMap<(&[u8], &[u8]), Moment> {
    let items = || leaves.iter().flat_map(|(moment, leaf)| leaf.iter().map(|(_, item)| (*moment, item)));
    let mut newest = BTreeMap::new();
    for ((of_first, first), (of_second, second)) in items().zip(items().skip(1)) {
        let moment = of_first.min(of_second);
        newest.entry((first, second)).and_modify(|it| *it = moment.max(*it)).or_insert(moment);
    }
    newest
}

#[cfg(test)]
mod tests;

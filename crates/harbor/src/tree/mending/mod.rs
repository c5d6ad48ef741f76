//! Building a large collection anew from parts that may be missing, or of different ages.
//!
//! Such parts cannot be left as they are: counts would be wrong, and a split could give out a name that is taken.
//! Where two leaves have the same key, the one that is known from the later moment wins.

mod queues;

use super::garbage;
use super::map::RawMap;
use super::memory::MemoryParts;
use super::node::{Node, Pair};
use super::parts::{PartId, Parts, TALLIES, TOP};
use super::path::End;
use super::queue::RawQueue;
use super::root::{Holding, Root};
use super::sorted::{BY_NAME, BY_SCORE, by_name, by_score};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::error::Result;
use harbor_core::salvage::Moment;
use queues::Outline;
use std::collections::{BTreeMap, BTreeSet};

/// A part, and the last moment at which it is known to have been so.
type Dated = (Moment, Node);

/// What is left of all large collections.
pub(crate) struct OldParts {
    parts: BTreeMap<PartId, Dated>,
    /// The leaves on the garbage list, by their collection.
    dropped: BTreeMap<u64, Vec<Dated>>,
    /// The collections that have been taken out. Their strays stay behind.
    taken: BTreeSet<u64>,
}

/// What is left of one.
pub(crate) struct Remains {
    kind: Kind,
    /// A queue's are in order. A map's include the strays, and the newest comes last.
    leaves: Vec<Dated>,
    /// What cannot be given a place in a queue.
    aside: Vec<Dated>,
    /// The names in a sorted set whose entries by score may have been lost.
    unscored: BTreeSet<Vec<u8>>,
    /// Whether its tree led to a part that was not there, did not lead to one that was, or had miscounted its items.
    pub is_damaged: bool,
}

impl Remains {
    /// The items that cannot be given a place in a queue, as a queue of their own, and their number.
    pub fn unplaced(&self) -> Option<(Remains, usize)> {
        let (leaves, count) = (self.aside.clone(), entries_of(&self.aside).count());
        let (aside, unscored) = Default::default();
        (count > 0)
            .then_some((Remains { kind: Kind::List, leaves, aside, unscored, is_damaged: false }, count))
    }

    /// Writes the collection to `new`, and returns its root, unless nothing is left of it.
    pub fn rebuild(&self, new: &mut dyn Parts, key: &[u8]) -> Result<Option<Bytes>> {
        // It may have been moved to a key beside which its largest entry has no room.
        let filled = self.fill(new, Root::open(b"", self.kind, None, None)?)?;
        let root = Root::open(key, self.kind, filled.bytes(), None)?;
        let all = match &root.content {
            Holding::Small(all) if all.len() > 0 && !root.has_room_for(all) => all.clone(),
            _ => return Ok(root.bytes()),
        };
        if self.kind == Kind::List {
            let mut queue = RawQueue::new(root);
            queue.make_large(new, &all).map(|()| queue.root().bytes())
        } else {
            let mut map = RawMap::new(root);
            map.make_large(new, all).map(|()| map.root().bytes())
        }
    }

    fn fill(&self, new: &mut dyn Parts, root: Root) -> Result<Root> {
        if self.kind == Kind::List {
            let mut queue = RawQueue::new(root);
            for (_, leaf) in self.leaves.iter().filter(|(_, leaf)| leaf.len() > 0) {
                queue.push(new, End::Back, &Vec::from_iter(leaf.iter().map(|(_, item)| item)))?;
            }
            return Ok(queue.root().clone());
        }
        let mut map = RawMap::new(root);
        if self.kind == Kind::SortedSet {
            let members = members(&self.leaves, &self.unscored).into_iter();
            map.set_scores(new, &members.map(|(name, score)| (name, Some(score))).collect())?;
        } else {
            let entries = BTreeMap::from_iter(entries_of(&self.leaves));
            entries.into_iter().try_for_each(|(key, value)| map.insert(new, key, value).map(drop))?;
        }
        Ok(map.root().clone())
    }
}

impl OldParts {
    /// Leaves out those that the garbage list leads to.
    pub fn new(parts: impl Iterator<Item = (PartId, Moment, Bytes)>) -> OldParts {
        let parts = parts.filter_map(|(id, moment, bytes)| Some((id, (moment, Node::parse(bytes).ok()?))));
        let mut old = OldParts { parts: parts.collect(), dropped: BTreeMap::new(), taken: BTreeSet::new() };
        for (id, leaf) in old.take_leaves(vec![garbage::LIST]).0 {
            old.dropped.entry(id.collection()).or_default().push(leaf);
        }
        old
    }

    /// For each collection that has been neither taken out nor dropped, how many entries its leaves hold. Its top may be
    /// lost with its key, since one write makes both.
    pub fn untaken(&self) -> Vec<usize> {
        let mut entries = BTreeMap::new();
        for (part, (_, node)) in self.parts.iter().filter(|(part, _)| !part.lists_garbage()) {
            *entries.entry(part.collection()).or_default() += if node.is_leaf() { node.len() } else { 0 };
        }
        entries.retain(|id, &mut count| {
            self.parts.contains_key(&PartId::top(*id))
                || count > 0 && !self.taken.contains(id) && !self.dropped.contains_key(id)
        });
        entries.into_values().collect()
    }

    /// Takes out the collection `id`.
    pub fn take(&mut self, kind: Kind, id: u64) -> Remains {
        self.taken.insert(id);
        let counted = self.stored_len(kind, id).ok();
        if kind == Kind::SortedSet {
            self.fence_leaves(id);
        }
        let outline = (kind == Kind::List).then(|| Outline::of(&self.parts, id));
        let tops = if kind == Kind::List { &[End::Back as u64, TOP, End::Front as u64][..] } else { &[TOP] };
        let stale_names = self.parts.get(&PartId::top(id)).map_or(0, |(_, top)| top.header.stale_names());
        let (leaves, oldest) = self.take_leaves(tops.iter().map(|&top| PartId::new(id, top)).collect());
        let mut leaves = Vec::from_iter(leaves.into_iter().map(|(_, leaf)| leaf));
        let lacks_scores =
            kind == Kind::SortedSet && (oldest.is_none() || lone_names(&leaves) as i64 > stale_names);
        let counts_right = counted == Some(leaves.iter().map(|(_, leaf)| leaf.len()).sum());
        let is_miscounted = outline.as_ref().is_some_and(|it| it.is_miscounted);
        let sound_since = oldest.filter(|_| counts_right && !is_miscounted && !lacks_scores);
        // A leaf that is older than all of a sound tree has been freed.
        let strays = self.parts.range(PartId::new(id, TALLIES + 1)..=PartId::new(id, u64::MAX));
        let strays = strays.filter(|(_, (moment, node))| node.is_leaf() && Some(*moment) >= sound_since);
        let is_damaged = sound_since.is_none() || strays.clone().next().is_some();
        let (strays, mut aside) = (strays.map(|(part, stray)| (part.number(), stray.clone())), Vec::new());
        let dropped = self.dropped.remove(&id).unwrap_or_default();
        if let Some(outline) = outline {
            (leaves, aside) = outline.fill(strays.collect(), &dropped, is_damaged);
        } else {
            leaves.extend(strays.map(|(_, stray)| stray));
            leaves.sort_by_key(|&(moment, _)| moment);
        }
        let unscored = if lacks_scores { unscored(&leaves, &dropped) } else { BTreeSet::new() };
        Remains { kind, leaves, is_damaged: is_damaged || !aside.is_empty(), aside, unscored }
    }

    /// A ranked tree stores no fences, so each leaf would seem to cover all keys. This gives it those of its place in the
    /// tree, if all counts on the way there agree. Any other covers only what lies between its own entries.
    fn fence_leaves(&mut self, id: u64) {
        let (mut places, mut due) = (BTreeMap::new(), vec![(PartId::top(id), Vec::new(), Vec::new())]);
        while let Some((part, low, high)) = due.pop() {
            let Some((_, node)) = self.parts.get(&part).filter(|_| !places.contains_key(&part)) else {
                continue;
            };
            let children = Vec::from_iter(node.children().filter(|_| !node.is_leaf()));
            for (at, &(least, child)) in children.iter().enumerate() {
                let below = PartId::new(id, child.number);
                if self.parts.get(&below).is_some_and(|(_, node)| node.count() == child.count) {
                    let end = children.get(at + 1).map_or(&high[..], |next| next.0);
                    due.push((below, if at == 0 { low.clone() } else { least.to_vec() }, end.to_vec()));
                }
            }
            places.insert(part, (low, high));
        }
        let parts = self.parts.range_mut(PartId::new(id, TALLIES + 1)..=PartId::new(id, u64::MAX));
        for (part, (_, leaf)) in parts.filter(|(_, (_, node))| node.is_leaf()) {
            let [first, last] =
                [leaf.iter().next(), leaf.iter().last()].map(|it| it.map_or(BY_SCORE, |it| it.0));
            *leaf =
                leaf.with_fences(places.get(part).map_or((first, last), |(low, high)| (&low[..], &high[..])));
        }
    }

    /// How many entries the collection `id` says that it has.
    fn stored_len(&self, kind: Kind, id: u64) -> Result<usize> {
        let (mut root, mut counts) = (Root::open(b"", kind, None, None)?, MemoryParts::default());
        root.set(Holding::Large(id));
        let parts = self.parts.range(PartId::new(id, TOP)..=PartId::new(id, TALLIES));
        counts.parts.extend(parts.map(|(&part, (_, node))| (part, node.bytes.clone())));
        if kind == Kind::List {
            RawQueue::new(root).len(&mut counts)
        } else {
            RawMap::new(root).len(&mut counts)
        }
    }

    /// Removes all below these parts, the last of them first. Returns the leaves in order, and the moment of the oldest
    /// part, unless one was missing.
    fn take_leaves(&mut self, mut due: Vec<PartId>) -> (Vec<(PartId, Dated)>, Option<Moment>) {
        let (mut leaves, mut moments) = (Vec::new(), Vec::new());
        while let Some(id) = due.pop() {
            let part = self.parts.remove(&id);
            moments.push(part.as_ref().map(|&(moment, _)| moment));
            match part {
                Some((_, list)) if id.lists_garbage() => due.extend(garbage::decode(&list)),
                Some((moment, leaf)) if leaf.is_leaf() => leaves.push((id, (moment, leaf))),
                Some((_, inner)) => {
                    let children =
                        inner.children().map(|(_, child)| PartId::new(id.collection(), child.number));
                    due.extend(Vec::from_iter(children).into_iter().rev());
                }
                None => {}
            }
        }
        (leaves, moments.into_iter().min().flatten())
    }
}

fn entries_of(leaves: &[Dated]) -> impl Iterator<Item = Pair<'_>> {
    leaves.iter().flat_map(|(_, leaf)| leaf.iter())
}

/// The member and the score in a sorted set's entry by score.
fn scored((key, _): Pair<'_>) -> Option<(&[u8], u64)> {
    let (score, name) = key.strip_prefix(BY_SCORE)?.split_first_chunk()?;
    Some((name, u64::from_be_bytes(*score)))
}

/// The same, in its entry by name.
fn named((key, score): Pair<'_>) -> Option<(&[u8], u64)> {
    let name = key.starts_with(BY_NAME).then(|| key.get(by_name(b"").len()..))??;
    Some((name, u64::from_be_bytes(*score.first_chunk()?)))
}

/// How many names point to no entry by score.
fn lone_names(leaves: &[Dated]) -> usize {
    let by_score = BTreeSet::from_iter(entries_of(leaves).filter_map(scored));
    entries_of(leaves).filter_map(named).filter(|member| !by_score.contains(member)).count()
}

/// The names that are not shown to be stale. One is if the leaf for its score lacks it, and is no older than its own.
/// An older leaf will do if the entry is among the `dropped`: it could have come back only by a write that is lost.
fn unscored(leaves: &[Dated], dropped: &[Dated]) -> BTreeSet<Vec<u8>> {
    let [present, dropped] =
        [leaves, dropped].map(|it| BTreeSet::from_iter(entries_of(it).filter_map(scored)));
    let mut lone = BTreeMap::new();
    for (moment, leaf) in leaves {
        for member @ (name, score) in leaf.iter().filter_map(named).filter(|it| !present.contains(it)) {
            let since = if dropped.contains(&member) { Moment::default() } else { *moment };
            lone.insert(by_score(score, name), (name, since));
        }
    }
    for (moment, leaf) in leaves {
        let (low, high) = leaf.fences();
        let within = lone.range(low.to_vec()..).take_while(|(key, _)| high.is_empty() || key[..] < *high);
        let stale = within.filter(|(key, (_, since))| moment >= since && leaf.covers(key));
        Vec::from_iter(stale.map(|(key, _)| key.clone())).iter().for_each(|key| _ = lone.remove(key));
    }
    lone.into_values().map(|(name, _)| name.to_vec()).collect()
}

/// A sorted set has each twice. A name without an entry by score is stale, unless that may have been lost.
fn members<'a>(leaves: &'a [Dated], unscored: &BTreeSet<Vec<u8>>) -> BTreeMap<&'a [u8], u64> {
    let with_score = BTreeSet::from_iter(entries_of(leaves).filter_map(scored).map(|(name, _)| name));
    let all = entries_of(leaves).filter_map(|entry| scored(entry).or_else(|| named(entry)));
    all.filter(|(name, _)| unscored.contains(*name) || with_score.contains(name)).collect()
}

#[cfg(test)]
impl MemoryParts {
    /// A map that is one leaf of one entry, however large. Returns its root.
    pub(crate) fn forge_map(&mut self, value: &[u8]) -> Bytes {
        let mut map = RawMap::new(Root::open(&vec![0; 1 << 20], Kind::Map, None, None).unwrap());
        map.make_large(self, Node::empty(0).splice(0..0, [(&b"ship"[..], value)])).unwrap();
        map.root().bytes().unwrap()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A lost write had swept one stale name, and a later top counts that as gone.
    #[test]
    fn one_stale_name_too_many_brings_back_no_other() {
        let names = Vec::from_iter((0..2000).map(|n| format!("job {n:04}").into_bytes()));
        let (mut parts, mut new) = (MemoryParts::default(), MemoryParts::default());
        let mut map = RawMap::new(Root::open(b"", Kind::SortedSet, None, None).unwrap());
        map.set_scores(&mut parts, &names.iter().map(|name| &name[..]).zip((0..).map(Some)).collect())
            .unwrap();
        map.drop_members(&mut parts, 0..1000).unwrap();
        map.add_stale_names(&mut parts, -1).unwrap();
        let id = parts.parts.keys().last().unwrap().collection();
        let dated = parts.parts.into_iter().map(|(id, bytes)| (id, Moment { log: 1, epoch: 1 }, bytes));
        let root = OldParts::new(dated).take(Kind::SortedSet, id).rebuild(&mut new, b"").unwrap();
        let members =
            RawMap::new(Root::open(b"", Kind::SortedSet, root, None).unwrap()).members(&mut new).unwrap();
        assert!(members <= 1001, "popped members are back");
    }

    #[test]
    fn members_whose_leaf_by_score_is_lost_are_kept_by_their_names() {
        let names = Vec::from_iter((0..600).map(|n| format!("job {n:04}").into_bytes()));
        let mut parts = MemoryParts::default();
        let mut map = RawMap::new(Root::open(b"", Kind::SortedSet, None, None).unwrap());
        map.set_scores(&mut parts, &names.iter().map(|name| &name[..]).zip((0..).map(Some)).collect())
            .unwrap();
        let id = parts.parts.keys().last().unwrap().collection();
        let (lost, before) = (by_score(300, &names[300]), parts.parts.len());
        parts.parts.retain(|_, bytes| {
            !Node::parse(bytes.clone())
                .is_ok_and(|node| node.is_leaf() && node.iter().any(|it| it.0 == &lost[..]))
        });
        assert_eq!(parts.parts.len(), before - 1);
        let dated = parts.parts.into_iter().map(|(id, bytes)| (id, Moment { log: 1, epoch: 1 }, bytes));
        let remains = OldParts::new(dated).take(Kind::SortedSet, id);
        assert_eq!(members(&remains.leaves, &remains.unscored).len(), 600);
    }

    #[test]
    fn a_map_whose_top_is_lost_with_its_key_is_counted() {
        let mut parts = MemoryParts::default();
        let mut map = RawMap::new(Root::open(b"", Kind::Map, None, None).unwrap());
        (0..3000_u32).for_each(|n| _ = map.insert(&mut parts, &n.to_be_bytes(), b"cargo").unwrap());
        let id = map.root().id().unwrap();
        parts.parts.remove(&PartId::top(id));
        let mut old = OldParts::new(parts.parts.into_iter().map(|(id, part)| (id, Moment::default(), part)));
        assert_eq!(old.untaken(), [3000]);
        old.take(Kind::Map, id);
        assert!(old.untaken().is_empty());
    }

    #[test]
    fn a_queue_loses_no_item_with_an_inner_part() {
        for end in End::BOTH {
            let mut parts = MemoryParts::default();
            let mut queue = RawQueue::new(Root::open(b"", Kind::List, None, None).unwrap());
            let items = Vec::from_iter((0..20_000).map(|n| format!("{n:0400}")));
            items.chunks(20).for_each(|items| queue.push(&mut parts, end, items).unwrap());
            let whole = queue.range(&mut parts, 0..items.len()).unwrap();
            let is_inner = |bytes: &Bytes| !Node::parse(bytes.clone()).unwrap().is_leaf();
            let inner =
                Vec::from_iter(parts.parts.iter().filter(|(_, bytes)| is_inner(bytes)).map(|(&id, _)| id));
            assert!(inner.len() > 2);
            for lost in inner {
                let left = parts.parts.iter().filter(|(id, _)| **id != lost);
                let left = left.map(|(&id, bytes)| (id, Moment { log: 1, epoch: 1 }, bytes.clone()));
                let remains = OldParts::new(left).take(Kind::List, lost.collection());
                let mut found = Vec::from_iter(entries_of(&remains.leaves).map(|(_, item)| item));
                let expected = Vec::from_iter(whole.iter().map(|item| &item[..]));
                // What was pushed at the front has no sure place. Set aside, it is just what the hole lacks.
                if end == End::Front {
                    let hole = std::iter::zip(&found, &expected).take_while(|(a, b)| a == b).count();
                    found.splice(hole..hole, entries_of(&remains.aside).map(|(_, item)| item));
                }
                assert!(remains.is_damaged);
                assert!(found == expected, "intact items are missing: {end:?} without {lost:?}");
            }
        }
    }

    /// The write that is lost had moved a leaf's items to the front, and had split off another leaf.
    #[test]
    fn a_queue_gets_no_item_twice_from_a_leaf_whose_deletion_is_lost() {
        let mut parts = MemoryParts::default();
        let mut queue = RawQueue::new(Root::open(b"", Kind::List, None, None).unwrap());
        let items = Vec::from_iter((0..400).map(|n| format!("{n:0400}")));
        items.chunks(4).for_each(|items| queue.push(&mut parts, End::Back, items).unwrap());
        let older = parts.parts.clone();
        (0..50).for_each(|_| _ = queue.pop(&mut parts, End::Front, 1).unwrap());
        let is_leaf = |(id, bytes): &(&PartId, &Bytes)| {
            id.number() > TALLIES && Node::parse((*bytes).clone()).unwrap().is_leaf()
        };
        let lost = *parts.parts.iter().find(is_leaf).unwrap().0;
        let left = older.into_iter().chain(parts.parts).filter(|(id, _)| *id != lost);
        let dated = left.map(|(id, bytes)| (id, Moment { log: 1, epoch: 1 }, bytes));
        let remains = OldParts::new(dated).take(Kind::List, lost.collection());
        let found = Vec::from_iter(entries_of(&remains.leaves).map(|(_, item)| item));
        assert!(found.is_sorted_by(|a, b| a < b) && found[0] == items[50].as_bytes());
    }

    /// Each part in turn is lost from the newer of two states, so that the older one's stands in for it, if it has one.
    #[test]
    fn older_parts_cost_no_entry_and_no_newer_value() {
        for kind in [Kind::Map, Kind::SortedSet] {
            let names = Vec::from_iter((0..600).map(|n| format!("ship {n:03}").into_bytes()));
            let (mut parts, mut map) =
                (MemoryParts::default(), RawMap::new(Root::open(b"", kind, None, None).unwrap()));
            let mut set = |range: std::ops::Range<usize>, day: Option<u64>| {
                for name in &names[range] {
                    match (kind, day) {
                        (Kind::SortedSet, _) => {
                            map.set_scores(&mut parts, &[(&name[..], day)].into()).unwrap()
                        }
                        (_, Some(day)) => _ = map.insert(&mut parts, name, &day.to_be_bytes()).unwrap(),
                        (_, None) => _ = map.remove(&mut parts, name).unwrap(),
                    }
                }
                parts.parts.clone()
            };
            let (older, _, newer) = (set(0..500, Some(9)), set(200..500, None), set(100..600, Some(2)));
            let id = newer.keys().last().unwrap().collection();
            assert!(older.contains_key(&PartId::top(id)));
            let dated = |parts: BTreeMap<PartId, Bytes>, epoch| {
                parts.into_iter().map(move |(id, bytes)| (id, Moment { log: 1, epoch }, bytes))
            };
            for lost in newer.keys() {
                let [alone, with_older] = [BTreeMap::new(), older.clone()].map(|older| {
                    let left = dated(older, 1).chain(dated(newer.clone(), 2).filter(|part| part.0 != *lost));
                    let mut new = MemoryParts::default();
                    OldParts::new(left).take(kind, id).rebuild(&mut new, b"").unwrap();
                    let id = new.parts.keys().last().unwrap().collection();
                    let rebuilt = OldParts::new(dated(new.parts, 3)).take(kind, id);
                    assert!(!rebuilt.is_damaged);
                    rebuilt.leaves
                });
                let [alone, with_older] = [&alone, &with_older].map(|it| BTreeSet::from_iter(entries_of(it)));
                assert!(alone.len() > 400 && alone.is_subset(&with_older), "{kind:?} without {lost:?}");
            }
        }
    }
}

mod keys;
mod log;
mod maps;
mod queues;

use super::*;
use crate::tree::Direction;
use crate::tree::sorted::by_score;
use std::ops::Bound;

const GAP: Option<u64> = Some(1);

/// A lost write had swept one stale name, and a later top counts that as gone.
#[test]
fn one_stale_name_too_many_brings_back_no_other() {
    let names = Vec::from_iter((0..2000).map(|n| format!("job {n:04}").into_bytes()));
    let (mut parts, mut new) = (MemoryParts::default(), MemoryParts::default());
    let mut map = RawMap::new(Root::open(b"", Kind::SortedSet, None, None).unwrap());
    map.set_scores(&mut parts, &names.iter().map(|name| &name[..]).zip((0..).map(Some)).collect()).unwrap();
    map.drop_members(&mut parts, 0..1000).unwrap();
    map.add_stale_names(&mut parts, -1).unwrap();
    let id = parts.parts.keys().last().unwrap().collection();
    let dated = parts.parts.into_iter().map(|(id, bytes)| (id, Moment { log: 1, epoch: 1 }, bytes));
    let root = OldParts::new(dated, GAP).take(Kind::SortedSet, id).rebuild(&mut new, b"").unwrap();
    let members =
        RawMap::new(Root::open(b"", Kind::SortedSet, root, None).unwrap()).members(&mut new).unwrap();
    assert!(members <= 1001, "popped members are back");
}

#[test]
fn members_whose_leaf_by_score_is_lost_are_kept_by_their_names() {
    let names = Vec::from_iter((0..600).map(|n| format!("job {n:04}").into_bytes()));
    let mut parts = MemoryParts::default();
    let mut map = RawMap::new(Root::open(b"", Kind::SortedSet, None, None).unwrap());
    map.set_scores(&mut parts, &names.iter().map(|name| &name[..]).zip((0..).map(Some)).collect()).unwrap();
    let id = parts.parts.keys().last().unwrap().collection();
    let (lost, before) = (by_score(300, &names[300]), parts.parts.len());
    parts.parts.retain(|_, bytes| {
        !Node::parse(bytes.clone())
            .is_ok_and(|node| node.is_leaf() && node.iter().any(|it| it.0 == &lost[..]))
    });
    assert_eq!(parts.parts.len(), before - 1);
    let dated = parts.parts.into_iter().map(|(id, bytes)| (id, Moment { log: 1, epoch: 1 }, bytes));
    let remains = OldParts::new(dated, GAP).take(Kind::SortedSet, id);
    assert_eq!(counted::members(&remains.kept).len(), 600);
}

#[test]
fn a_map_whose_top_is_lost_with_its_key_is_counted() {
    let mut parts = MemoryParts::default();
    let mut map = RawMap::new(Root::open(b"", Kind::Map, None, None).unwrap());
    (0..3000_u32).for_each(|n| _ = map.insert(&mut parts, &n.to_be_bytes(), b"cargo").unwrap());
    let id = map.root().id().unwrap();
    parts.parts.remove(&PartId::top(id));
    let mut old = OldParts::new(parts.parts.into_iter().map(|(id, part)| (id, Moment::default(), part)), GAP);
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
            let remains = OldParts::new(left, GAP).take(Kind::List, lost.collection());
            let mut found = Vec::from_iter(remains.kept.iter().map(|(_, item)| &item[..]));
            let expected = Vec::from_iter(whole.iter().map(|item| &item[..]));
            // What is set aside is just what the one hole lacks.
            let hole = std::iter::zip(&found, &expected).take_while(|(a, b)| a == b).count();
            let mut aside = Vec::from_iter(remains.aside.iter().map(|(_, item)| &item[..]));
            // The leaves may come in any order, but each is whole. Pushes at the back leave them in theirs.
            let leaves = parts.parts.values().map(|bytes| Node::parse(bytes.clone()).unwrap());
            let firsts =
                leaves.filter(|it| it.is_leaf() && it.len() > 0).map(|it| it.entry(0).unwrap().1.to_vec());
            let firsts = BTreeSet::from_iter(firsts);
            if end == End::Front {
                let mut leaves = Vec::from_iter(aside.chunk_by(|_, next| !firsts.contains(*next)));
                leaves.sort_by(|a, b| b.cmp(a));
                aside = leaves.concat();
            }
            found.splice(hole..hole, aside);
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
    let remains = OldParts::new(dated, GAP).take(Kind::List, lost.collection());
    let found = Vec::from_iter(remains.kept.iter().map(|(_, item)| &item[..]));
    assert!(found.is_sorted_by(|a, b| a < b) && found[0] == items[50].as_bytes());
}

/// Each part in turn is lost from the newer of two states, so that the older one's stands in for it, if it has one.
/// Unless that is the top, all but a leaf or two must be kept. The rest may be kept or set aside.
#[test]
fn older_parts_cost_no_entry_and_no_newer_value() {
    for kind in [Kind::Map, Kind::SortedSet] {
        let names = Vec::from_iter((0..600).map(|n| format!("ship {n:03}").into_bytes()));
        let (mut parts, mut map) =
            (MemoryParts::default(), RawMap::new(Root::open(b"", kind, None, None).unwrap()));
        let mut set = |range: std::ops::Range<usize>, day: Option<u64>| {
            for name in &names[range] {
                match (kind, day) {
                    (Kind::SortedSet, _) => map.set_scores(&mut parts, &[(&name[..], day)].into()).unwrap(),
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
                let (remains, mut found) = (OldParts::new(left, GAP).take(kind, id), BTreeSet::new());
                let kept = if kind == Kind::Map {
                    remains.kept.len()
                } else {
                    counted::members(&remains.kept).len()
                };
                assert!(kept > 400 || lost.number() == TOP, "{kind:?} keeps {kept} without {lost:?}");
                for remains in remains.unplaced().map(|(aside, _)| aside).into_iter().chain([remains]) {
                    let mut new = MemoryParts::default();
                    let root = remains.rebuild(&mut new, b"").unwrap();
                    let rebuilt = RawMap::new(Root::open(b"", kind, root, None).unwrap());
                    let all = (Bound::Unbounded, Bound::Unbounded);
                    let entries = rebuilt.range(&mut new, all, Direction::Forward, usize::MAX).unwrap();
                    found.extend(entries.iter().map(|(key, value)| (key.to_vec(), value.to_vec())));
                    let mut again = OldParts::new(dated(new.parts, 3), GAP);
                    assert!(rebuilt.root().id().is_none_or(|id| !again.take(kind, id).is_damaged));
                }
                found
            });
            assert!(alone.len() > 400 && alone.is_subset(&with_older), "{kind:?} without {lost:?}");
        }
    }
}

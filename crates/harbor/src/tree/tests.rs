//! The collections against the standard library's, and what their operations touch.

use super::memory::MemoryParts;
use super::*;
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use fastrand::Rng;
use harbor_core::client::Mode;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

/// One key, and several nodes that use it. So each one's hints are stale.
#[derive(Default)]
struct World {
    parts: MemoryParts,
    root: Option<Bytes>,
    hints: [Arc<Hints>; 3],
}

impl World {
    fn open(&mut self, kind: Kind, node: usize) -> Root {
        self.parts.begin();
        Root::open(b"key", kind, self.root.clone(), self.hints.get(node).cloned()).unwrap()
    }

    fn save(&mut self, root: &Root) {
        if root.has_changed() {
            self.root = root.bytes();
        }
    }

    fn with_map<T>(
        &mut self,
        kind: Kind,
        node: usize,
        work: impl FnOnce(&mut RawMap, &mut MemoryParts) -> T,
    ) -> T {
        let mut map = RawMap::new(self.open(kind, node));
        let result = work(&mut map, &mut self.parts);
        self.save(map.root());
        result
    }

    fn with_queue<T>(&mut self, node: usize, work: impl FnOnce(&mut RawQueue, &mut MemoryParts) -> T) -> T {
        let mut queue = RawQueue::new(self.open(Kind::List, node));
        let result = work(&mut queue, &mut self.parts);
        self.save(queue.root());
        result
    }

    /// Goes on with a copy, and drops the original.
    fn replace_by_copy(&mut self) {
        if let Some(id) = self.root.as_ref().and_then(|root| id_of(Kind::Map, root)) {
            self.root = Some(copy(&mut self.parts, self.root.as_ref().unwrap()).unwrap());
            garbage::add_collection(&mut self.parts, id).unwrap();
        }
    }

    fn must_leave_nothing(mut self) {
        let id = self.root.as_ref().and_then(|root| id_of(Kind::Map, root));
        id.into_iter().for_each(|id| garbage::add_collection(&mut self.parts, id).unwrap());
        self.parts.collect_garbage().unwrap();
        assert_eq!(self.parts.parts.len(), 0);
    }
}

/// Each seed has its own usual size, and a few items of any.
fn item(rng: &mut Rng, usual: usize) -> Vec<u8> {
    let most = if rng.u16(..500) == 0 { 80_000 } else { usual };
    let mut item = rng.u32(..).to_le_bytes().to_vec();
    item.resize(rng.usize(..=most), 7);
    item
}

fn plain(entries: Vec<(Bytes, Bytes)>) -> Vec<(Vec<u8>, Vec<u8>)> {
    entries.iter().map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
}

#[test]
fn a_map_behaves_as_a_btree_map_does() {
    for seed in 0..32 {
        let (mut rng, mut world, mut model) = (Rng::with_seed(seed), World::default(), BTreeMap::new());
        let kind = [Kind::Map, Kind::SortedSet][seed as usize % 2];
        // Long prefixes make deep trees, and fences that are cut.
        let (prefix, usual) =
            (vec![1; [0, 62, 400][seed as usize % 3]], [4, 100, 600, 3000][seed as usize / 6 % 4]);
        let key =
            |rng: &mut Rng| [&prefix, &rng.u16(..3000).to_be_bytes()[..], &[0][..rng.usize(..2)]].concat();
        for step in 0..12_000 {
            let (node, grows) = (rng.usize(..4), step / 3000 % 2 == 0);
            let (mut a, b, value) = (key(&mut rng), key(&mut rng), item(&mut rng, usual));
            world.parts.puts_off_splits = seed >= 24 && step % 6000 < 2000;
            world.with_map(kind, node, |map, parts| match rng.u8(..10) {
                0..6 if grows || step % 16 == 0 => {
                    let old = map.insert(parts, &a, &value).unwrap();
                    assert_eq!(old.as_deref(), model.insert(a, value).as_deref());
                }
                0..7 => {
                    a = model
                        .range(a.clone()..)
                        .chain(&model)
                        .next()
                        .filter(|_| !grows)
                        .map_or(a, |(key, _)| key.clone());
                    assert_eq!(map.remove(parts, &a).unwrap().as_deref(), model.remove(&a).as_deref());
                }
                7 => {
                    map.prefetch(parts, &[&a, &b], Mode::Read).unwrap();
                    assert_eq!(map.get(parts, &a).unwrap().as_deref(), model.get(&a).map(Vec::as_slice));
                    assert_eq!((map.len(parts).unwrap(), map.is_empty()), (model.len(), model.is_empty()));
                }
                8 if kind == Kind::SortedSet => {
                    let (rank, count) = (model.range(..a.clone()).count(), rng.usize(..60));
                    assert_eq!(map.rank(parts, &a).unwrap(), rank);
                    let expected =
                        model.range(a..).take(count).map(|(key, value)| (key.clone(), value.clone()));
                    assert_eq!(
                        plain(map.slice(parts, rank..rank + count).unwrap()),
                        Vec::from_iter(expected)
                    );
                }
                _ => {
                    let bounds = [&a, &b].map(|key| {
                        [Bound::Included(&key[..]), Bound::Excluded(key), Bound::Unbounded][rng.usize(..3)]
                    });
                    let (bounds, limit) = ((bounds[0], bounds[1]), [0, 1, 10, 10, 100][rng.usize(..5)]);
                    let within =
                        model.iter().filter(|(key, _)| RangeBounds::<[u8]>::contains(&bounds, &key[..]));
                    let (direction, expected): (_, Vec<_>) = match rng.bool() {
                        true => (Direction::Forward, within.take(limit).collect()),
                        false => (Direction::Backward, within.rev().take(limit).collect()),
                    };
                    let found = plain(map.range(parts, bounds, direction, limit).unwrap());
                    assert!(
                        found.iter().map(|(key, value)| (key, value)).eq(expected),
                        "seed {seed}, step {step}"
                    );
                }
            });
            if step % 1000 == 999 {
                world.replace_by_copy();
                let all = (Bound::Unbounded, Bound::Unbounded);
                let found = world
                    .with_map(kind, 0, |map, parts| map.range(parts, all, Direction::Forward, usize::MAX));
                assert!(BTreeMap::from_iter(plain(found.unwrap())) == model);
            }
        }
        world.must_leave_nothing();
    }
}

#[test]
fn a_queue_behaves_as_a_deque_does() {
    for seed in 0..32 {
        let (mut rng, mut world, mut model) = (Rng::with_seed(seed), World::default(), VecDeque::new());
        let (usual, burst) = ([4, 100, 600, 5000][seed as usize % 4], [2, 30, 200][seed as usize % 3]);
        for step in 0..2000 {
            let (node, end, grows) = (rng.usize(..4), End::BOTH[rng.usize(..2)], step / 500 % 2 == 0);
            let start = rng.usize(..=model.len());
            let range = start..model.len().min(start + rng.usize(..burst));
            world.parts.puts_off_splits = seed >= 24 && step % 40 < 30;
            world.with_queue(node, |queue, parts| match rng.u8(..10) {
                0..5 if grows || step % 4 == 0 => {
                    let items = Vec::from_iter((0..=rng.usize(..burst)).map(|_| item(&mut rng, usual)));
                    queue.push(parts, end, &items).unwrap();
                    let push = if end == End::Front { VecDeque::push_front } else { VecDeque::push_back };
                    items.into_iter().for_each(|item| push(&mut model, item));
                }
                0..6 => {
                    let (count, pop) = (
                        rng.usize(..2 * burst),
                        if end == End::Front { VecDeque::pop_front } else { VecDeque::pop_back },
                    );
                    let popped = queue.pop(parts, end, count).unwrap();
                    assert!(
                        popped.iter().map(|item| item.to_vec()).eq((0..count).map_while(|_| pop(&mut model)))
                    );
                }
                6 | 7 => {
                    let range =
                        if !grows && step % 50 == 0 { start..rng.usize(start..=model.len()) } else { range };
                    let new = rng.bool().then(|| item(&mut rng, usual));
                    queue.splice(parts, range.clone(), new.as_deref()).unwrap();
                    model.drain(range);
                    new.into_iter().for_each(|item| model.insert(start, item));
                }
                _ => {
                    assert!(
                        queue
                            .range(parts, range.clone())
                            .unwrap()
                            .iter()
                            .map(|item| &item[..])
                            .eq(model.range(range))
                    );
                    assert_eq!(
                        (queue.len(parts).unwrap(), queue.is_empty()),
                        (model.len(), model.is_empty())
                    );
                    assert_eq!(
                        queue.peek(parts, End::Back, Mode::Read).unwrap().as_deref(),
                        model.back().map(Vec::as_slice)
                    );
                }
            });
            if step % 250 == 249 {
                world.replace_by_copy();
                let all = world.with_queue(0, |queue, parts| queue.range(parts, 0..usize::MAX).unwrap());
                assert!(all.iter().map(|item| &item[..]).eq(&model), "seed {seed}, step {step}");
            }
        }
        world.must_leave_nothing();
    }
}

#[test]
fn a_long_queue_is_trimmed_unread_and_leaves_nothing() {
    let mut world = World::default();
    for _ in 0..100 {
        world.with_queue(0, |queue, parts| queue.push(parts, End::Back, &[[7; 1000]; 2000]).unwrap());
    }
    assert!(world.parts.parts.len() > 20_000);
    world.with_queue(0, |queue, parts| queue.splice(parts, 3..199_990, None).unwrap());
    assert!(world.parts.read.len() < 30, "{}", world.parts.read.len());
    assert_eq!(world.with_queue(0, |queue, parts| queue.pop(parts, End::Front, 99).unwrap()).len(), 13);
    assert!(world.root.is_none());
    world.must_leave_nothing();
}

fn map_of(entries: u32) -> World {
    let mut world = World::default();
    for key in 0..entries {
        world.with_map(Kind::Map, 0, |map, parts| {
            map.insert(parts, &(2 * key).to_be_bytes(), &[7; 20]).unwrap()
        });
    }
    world
}

#[test]
fn a_map_that_shrinks_is_one_object_again() {
    let mut world = map_of(20_000);
    for key in (0..20_000u32).filter(|key| key % 2000 != 0) {
        world.with_map(Kind::Map, 0, |map, parts| map.remove(parts, &(2 * key).to_be_bytes()).unwrap());
    }
    assert_eq!(world.parts.parts.len(), 0);
}

#[test]
fn inserts_of_distant_keys_share_no_part() {
    for entries in [200, 5000, 100_000] {
        let (mut world, mut touched) = (map_of(entries), BTreeSet::new());
        for key in [1, entries + 1, 2 * entries - 3] {
            world.with_map(Kind::Map, 0, |map, parts| map.insert(parts, &key.to_be_bytes(), b"").unwrap());
            // Its leaf and its tally, and not the root.
            assert_eq!((world.parts.read.len(), world.parts.written.len()), (2, 2));
            assert!(world.parts.read.iter().all(|&id| touched.insert(id)));
        }
    }
}

#[test]
fn an_end_of_a_long_queue_seldom_needs_another_part() {
    let (mut world, mut visits) = (World::default(), 0);
    world.with_queue(0, |queue, parts| queue.push(parts, End::Back, &vec![[7; 20]; 100_000]).unwrap());
    let root = world.root.clone();
    for _ in 0..5000 {
        world.with_queue(0, |queue, parts| queue.push(parts, End::Back, &[[7; 20]]).unwrap());
        let pushed = world.parts.read.clone();
        world.with_queue(0, |queue, parts| queue.pop(parts, End::Front, 1).unwrap());
        visits += usize::from(pushed.len() > 1) + usize::from(world.parts.read.len() > 1);
        assert!(pushed.len().min(world.parts.read.len()) > 1 || pushed.is_disjoint(&world.parts.read));
    }
    assert!(visits < 100 && world.root == root, "{visits}");
}

/// Whatever other nodes have done meanwhile, but for the rare split of an inner node.
#[test]
fn a_split_takes_one_more_trip() {
    let (mut map, mut queue, mut rng) = (map_of(20_000), World::default(), Rng::with_seed(1));
    queue.with_queue(0, |queue, parts| queue.push(parts, End::Back, &vec![[7; 200]; 1000]).unwrap());
    let mut trips = [[0; 3]; 2];
    for node in (0..3).cycle().take(6000) {
        queue.with_queue(node, |queue, parts| {
            queue.push(parts, End::BOTH[rng.usize(..2)], &[[7; 200]]).unwrap()
        });
        trips[0][queue.parts.trips.min(3) - 1] += 1;
        let key = (2 * rng.u32(..20_000) + 1).to_be_bytes();
        map.with_map(Kind::Map, node, |map, parts| {
            // As the typed map does, but knowing the leaf.
            map.get(parts, &key).and(map.len(parts)).unwrap();
            parts.trips = 1;
            map.insert(parts, &key, &[7; 100]).unwrap()
        });
        trips[1][map.parts.trips.min(3) - 1] += 1;
    }
    assert!(trips.iter().all(|[_, two, more]| *two > 100 && *more < two / 10), "{trips:?}");
}

#[test]
fn what_is_too_large_is_refused_and_changes_nothing() {
    let mut world = World::default();
    let long = |last: u8| [&[1; 200_000][..], &[last]].concat();
    world.with_map(Kind::Map, 0, |map, parts| {
        map.insert(parts, b"a", &[7; (1 << 20) - 300]).unwrap();
        map.insert(parts, &long(1), b"").unwrap();
        parts.begin();
        assert!(
            map.insert(parts, b"b", &[7; 1 << 20]).is_err() && map.insert(parts, &[2; 1 << 20], b"").is_err()
        );
        assert_eq!((parts.written.len(), map.len(parts).unwrap()), (0, 2));
    });
}

#[test]
fn keys_may_differ_only_at_their_ends() {
    for (seed, kind) in [(1, Kind::Map), (2, Kind::SortedSet), (3, Kind::Hash), (4, Kind::Map)] {
        let (mut rng, mut world, mut model) = (Rng::with_seed(seed), World::default(), BTreeSet::new());
        // Two groups that tie, with keys that are as long as a separator, and short ones around them.
        let key = |rng: &mut Rng| {
            let shared = [1, 128 << 10, (128 << 10) + 1, 140_000, 140_000][rng.usize(..5)];
            [&vec![rng.u8(1..3); shared][..], &[rng.u8(..12)][..rng.usize(..8).min(1)]].concat()
        };
        for step in 0..1200 {
            let (a, b, grows) = (key(&mut rng), key(&mut rng), step / 300 % 2 == 0);
            world.with_map(kind, rng.usize(..4), |map, parts| {
                assert_eq!(map.get(parts, &a).unwrap().is_some(), model.contains(&a));
                let bounds =
                    [&a, &b].map(|key| [Bound::Included(&key[..]), Bound::Excluded(key)][rng.usize(..2)]);
                let (bounds, limit) = ((bounds[0], bounds[1]), [1, 3, 100][rng.usize(..3)]);
                let within =
                    model.iter().filter(|key: &&Vec<u8>| RangeBounds::<[u8]>::contains(&bounds, &key[..]));
                let (direction, expected): (_, Vec<_>) = match rng.bool() {
                    true => (Direction::Forward, within.take(limit).collect()),
                    false => (Direction::Backward, within.rev().take(limit).collect()),
                };
                let found = map.range(parts, bounds, direction, limit).unwrap();
                assert!(found.iter().map(|(key, _)| &key[..]).eq(expected), "seed {seed}, step {step}");
                if kind == Kind::SortedSet {
                    assert_eq!(map.rank(parts, &a).unwrap(), model.range(..a.clone()).count());
                }
                if grows == (rng.u8(..8) > 0) {
                    assert_eq!(map.insert(parts, &a, b"").unwrap().is_none(), model.insert(a));
                } else {
                    assert_eq!(map.remove(parts, &a).unwrap().is_some(), model.remove(&a));
                }
                assert_eq!(map.len(parts).unwrap(), model.len());
            });
        }
        world.must_leave_nothing();
    }
}

#[test]
fn a_short_range_among_keys_that_differ_only_at_their_ends_stays_within_the_limits() {
    let (mut world, key) = (World::default(), |end: u16| [&[1; 140_000][..], &end.to_be_bytes()].concat());
    (0..600).for_each(|end| {
        _ = world.with_map(Kind::Map, 0, |map, parts| map.insert(parts, &key(end), b"")).unwrap()
    });
    let (start, end) = (key(550), key(553));
    let bounds = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
    let found =
        world.with_map(Kind::Map, 0, |map, parts| map.range(parts, bounds, Direction::Backward, usize::MAX));
    let bytes: usize = world.parts.read.iter().map(|id| world.parts.parts[id].len()).sum();
    assert!(found.unwrap().len() == 3 && bytes < 16 << 20, "it read {bytes} bytes");
}

#[test]
fn the_collector_removes_the_names_of_dropped_members_and_no_others() {
    use sorted::{by_name, by_score};
    for seed in 0..4 {
        let (mut world, mut rng) = (World::default(), Rng::with_seed(seed));
        let mut model = BTreeMap::<Vec<u8>, u64>::new();
        for _ in 0..30 {
            world.with_map(Kind::SortedSet, rng.usize(..4), |set, parts| {
                for _ in 0..400 {
                    let (name, score) = (format!("{:040}", rng.u32(..4000)).into_bytes(), rng.u64(..1000));
                    if let Some(old) = set.insert(parts, &by_name(&name), &score.to_be_bytes()).unwrap() {
                        let old = by_score(u64::from_be_bytes(*old.first_chunk().unwrap()), &name);
                        let was_stale = set.remove(parts, &old).unwrap().is_none();
                        set.add_stale_names(parts, -i64::from(was_stale)).unwrap();
                    }
                    set.insert(parts, &by_score(score, &name), b"").unwrap();
                    model.insert(name, score);
                }
                let mut ranked = Vec::from_iter(model.iter().map(|(name, &score)| (score, name.clone())));
                ranked.sort();
                let start = rng.usize(..model.len() / 2);
                let ranks = start..rng.usize(start..model.len());
                set.drop_members(parts, ranks.clone()).unwrap();
                ranked.drain(ranks).for_each(|(_, name)| _ = model.remove(&name));
                assert_eq!(set.members(parts).unwrap(), model.len());
            });
            collect_some(&mut world.parts, rng.usize(1..600)).unwrap();
        }
        world.parts.collect_garbage().unwrap();
        world.with_map(Kind::SortedSet, 0, |set, parts| {
            assert_eq!((set.stale_names(parts).unwrap(), set.len(parts).unwrap()), (0, 2 * model.len()));
            for (name, score) in model {
                assert_eq!(
                    set.remove(parts, &by_name(&name)).unwrap().as_deref(),
                    Some(&score.to_be_bytes()[..])
                );
                assert!(set.remove(parts, &by_score(score, &name)).unwrap().is_some());
            }
        });
        world.must_leave_nothing();
    }
}

/// The collector knows the set only by its id, and cannot change its root.
#[test]
fn a_sorted_set_stays_large_until_its_stale_names_are_gone() {
    use sorted::{by_name, by_score};
    let mut world = World::default();
    let name = |score: u64| format!("{score:040}").into_bytes();
    world.with_map(Kind::SortedSet, 0, |set, parts| {
        for score in 0..1000u64 {
            set.insert(parts, &by_name(&name(score)), &score.to_be_bytes()).unwrap();
            set.insert(parts, &by_score(score, &name(score)), b"").unwrap();
        }
        set.drop_members(parts, 1..1000).unwrap();
    });
    world.parts.collect_garbage().unwrap();
    world.with_map(Kind::SortedSet, 0, |set, parts| {
        assert_eq!((set.stale_names(parts).unwrap(), set.len(parts).unwrap()), (0, 2));
        assert!(set.remove(parts, &by_name(&name(0))).unwrap().is_some() && set.is_small());
    });
    world.must_leave_nothing();
}

#[test]
fn a_split_that_was_put_off_is_made_by_the_next_write_that_adds_something() {
    for kind in [Kind::List, Kind::Map, Kind::SortedSet] {
        let mut world = World::default();
        let write = |world: &mut World, key: u8, adds: bool| match (kind, adds) {
            (Kind::List, true) => {
                world.with_queue(0, |queue, parts| queue.push(parts, End::Back, &[[0; 1000]]))
            }
            (Kind::List, false) => {
                world.with_queue(0, |queue, parts| queue.pop(parts, End::Back, 1).map(drop))
            }
            (_, true) => {
                world.with_map(kind, 0, |map, parts| map.insert(parts, &[key], &[0; 1000]).map(drop))
            }
            (_, false) => world.with_map(kind, 0, |map, parts| map.remove(parts, &[key]).map(drop)),
        };
        world.parts.puts_off_splits = true;
        (0..100).for_each(|key| write(&mut world, key, true).unwrap());
        world.parts.puts_off_splits = false;
        write(&mut world, 0, false).unwrap();
        if kind != Kind::List {
            write(&mut world, 1, true).unwrap();
            world
                .with_map(kind, 0, |map, parts| {
                    map.remove(parts, &[2]).and(map.insert(parts, &[200], &[0; 1000]))
                })
                .unwrap();
        }
        assert!(world.parts.parts.is_empty() && needs_parts(kind, world.root.as_ref().unwrap()));
        write(&mut world, 0, true).unwrap();
        assert!(is_large(kind, world.root.as_ref().unwrap()));
        world.must_leave_nothing();
    }
}

#[test]
fn a_split_that_was_put_off_is_not_made_by_a_command_that_adds_and_then_removes_more() {
    let mut world = World::default();
    world.parts.puts_off_splits = true;
    for key in 0..100 {
        world.with_map(Kind::Map, 0, |map, parts| map.insert(parts, &[key], &[0; 1000])).unwrap();
    }
    (world.parts.puts_off_splits, world.parts.is_full) = (false, true);
    world
        .with_map(Kind::Map, 0, |map, parts| {
            map.insert(parts, &[1], &[0; 1001]).and(map.insert(parts, &[2], &[]))
        })
        .unwrap();
    assert!(world.parts.parts.is_empty(), "it was split");
}

#[test]
fn a_set_that_is_filled_at_once_has_what_inserts_would_give() {
    // The last names tie in the inner nodes.
    for (count, prefix) in [(0, 0), (1, 0), (60, 0), (30_000, 0), (500, 3000), (40, 20_000), (20, 200_000)] {
        let (mut rng, mut world, mut model) = (Rng::with_seed(count), World::default(), BTreeMap::new());
        let name = |number: u64| [&vec![1; prefix][..], &number.to_le_bytes()].concat();
        let members = Vec::from_iter((0..count).map(|number| (name(number), rng.u64(..5))));
        for (name, score) in &members {
            model.insert(sorted::by_score(*score, name), Vec::new());
            model.insert(sorted::by_name(name), score.to_be_bytes().to_vec());
        }
        world.with_map(Kind::SortedSet, 0, |set, parts| {
            set.set_scores(parts, &members.iter().map(|(name, score)| (&name[..], Some(*score))).collect())
                .unwrap();
            assert!(plain(set.slice(parts, 0..model.len()).unwrap()) == Vec::from_iter(model.clone()));
            for (rank, key) in model.keys().enumerate() {
                assert_eq!(set.rank(parts, key).unwrap(), rank);
            }
            model.keys().for_each(|key| assert!(set.remove(parts, key).unwrap().is_some()));
        });
        world.must_leave_nothing();
    }
}

#[test]
fn removing_many_large_entries_takes_few_trips() {
    let mut world = World::default();
    let keys = Vec::from_iter((0..3000_u32).map(|number| number.wrapping_mul(2_654_435_761).to_be_bytes()));
    let value = [0; 1000];
    world.with_map(Kind::Map, 0, |map, parts| keys.iter().for_each(|key| _ = map.insert(parts, key, &value)));
    world.with_map(Kind::Map, 0, |map, parts| {
        map.prefetch(parts, &keys[..2000], Mode::Write).unwrap();
        keys[..2000].iter().for_each(|key| assert!(map.remove(parts, key).unwrap().is_some()));
    });
    assert!(world.parts.trips < 100, "it made {} trips", world.parts.trips);
}

#[test]
fn many_changes_at_once_give_what_a_btree_map_has() {
    for seed in 0..14 {
        let (mut rng, mut world, mut model) = (Rng::with_seed(seed), World::default(), BTreeMap::new());
        let kind = [Kind::Map, Kind::SortedSet][seed as usize % 2];
        // The last keys tie in the inner nodes.
        let (prefix, keys) = if seed < 12 { ([0, 62, 400][seed as usize % 3], 3000) } else { (140_000, 20) };
        for step in 0..80 {
            let (start, span, adds) = (rng.u16(..keys), rng.u16(1..=keys), [9, 0, 5, 0][step / 20]);
            let changes = Changes::from_iter((0..(4 * keys) >> rng.u8(..12)).map(|_| {
                let key = [&vec![1; prefix][..], &((start + rng.u16(..span)) % keys).to_be_bytes()].concat();
                (key, (rng.u8(..10) < adds).then(|| item(&mut rng, [4, 600][seed as usize / 6 % 2])))
            }));
            let changes = if step % 40 == 39 {
                model.keys().cloned().map(|key| (key, None)).collect()
            } else {
                changes
            };
            let before = model.len() as isize;
            for (key, value) in changes.clone() {
                _ = if let Some(value) = value { model.insert(key, value) } else { model.remove(&key) };
            }
            world.with_map(kind, rng.usize(..4), |map, parts| {
                assert_eq!(map.change(parts, &changes).unwrap(), model.len() as isize - before);
                assert_eq!(map.len(parts).unwrap(), model.len());
            });
            world.with_map(kind, rng.usize(..4), |map, parts| {
                for key in changes.keys().step_by(7) {
                    assert_eq!(map.get(parts, key).unwrap().as_deref(), model.get(key).map(Vec::as_slice));
                }
                let all =
                    map.range(parts, (Bound::Unbounded, Bound::Unbounded), Direction::Forward, usize::MAX);
                assert!(plain(all.unwrap()) == Vec::from_iter(model.clone()), "seed {seed}, step {step}");
            });
        }
        assert!(world.root.is_none() && world.parts.parts.is_empty());
    }
}

#[test]
fn scattered_changes_split_their_leaves_in_one_trip() {
    let (mut world, mut rng) = (map_of(50_000), Rng::with_seed(1));
    let before = world.parts.parts.len();
    let changes = (0..5000).map(|_| (rng.u32(..100_000).to_be_bytes().into(), Some(vec![7; 250]))).collect();
    world.with_map(Kind::Map, 1, |map, parts| map.change(parts, &changes).unwrap());
    let (splits, trips) = (world.parts.parts.len() - before, world.parts.trips);
    assert!(splits > 400 && trips < 20, "{splits} splits took {trips} trips");
}

/// Each call is foreseen 50 calls before its turn, as when so many wait for the set.
#[test]
fn a_sliding_window_is_foreseen_and_sweeps_its_stale_names() {
    use sorted::{BY_SCORE, by_name, by_score};
    let (mut world, mut waiting, mut misses) = (World::default(), VecDeque::new(), 0);
    let name = |tick: u64| format!("{:032x}", Rng::with_seed(tick).u128(..)).into_bytes();
    for tick in 0..20_000 {
        let mut wanted = Vec::new();
        for place in [by_name(&name(tick + 50)), BY_SCORE.into(), by_score(u64::MAX, b"")] {
            world.hints[0].foresee(b"key", Touch::Key(&place, Mode::Write), &mut wanted);
        }
        waiting.push_back(BTreeSet::from_iter(wanted.into_iter().map(|(id, _)| id)));
        world.with_map(Kind::SortedSet, 0, |set, parts| {
            assert!(tick < 5000 || set.trim_lowest(parts, 1).unwrap(), "stale names have piled up");
            set.set_scores(parts, &[(&name(tick)[..], Some(tick))].into()).unwrap();
        });
        let declared = waiting.pop_front_if(|_| tick >= 50).unwrap_or_default();
        misses += usize::from(tick >= 10_000 && !world.parts.read.is_subset(&declared));
    }
    assert!(misses < 1000, "{misses} of 10,000 calls needed a trip");
    world.with_map(Kind::SortedSet, 1, |set, parts| {
        let scores = set.scores(parts, &Vec::from_iter((0..20_000).map(name)), Mode::Read).unwrap();
        assert!(scores.into_iter().eq((0..20_000).map(|tick| (tick >= 15_000).then_some(tick))));
        assert_eq!(set.members(parts).unwrap(), 5000);
    });
    world.must_leave_nothing();
}

#[test]
fn a_set_that_is_only_drained_sweeps_its_stale_names() {
    let (mut world, names) = (World::default(), Vec::from_iter((0..8000u32).map(u32::to_be_bytes)));
    world.with_map(Kind::SortedSet, 0, |set, parts| {
        set.set_scores(parts, &names.iter().map(|name| (&name[..], Some(1))).collect()).unwrap();
        for name in &names[..7800] {
            if !set.trim_lowest(parts, 1).unwrap() {
                set.set_scores(parts, &[(&name[..], None)].into()).unwrap();
            }
        }
        let stale = set.stale_names(parts).unwrap();
        assert!(set.members(parts).unwrap() == 200 && stale < 50, "{stale} names are stale");
    });
    world.must_leave_nothing();
}

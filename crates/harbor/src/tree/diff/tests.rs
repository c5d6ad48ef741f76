//! A model that gets only the edits must equal the collection after each transaction.

use super::*;
use crate::tree::memory::MemoryParts;
use crate::tree::{Direction, RawMap, RawQueue, Root, copy, garbage};
use fastrand::Rng;
use std::ops::Bound::Unbounded;

type Pairs = Vec<(Vec<u8>, Vec<u8>)>;

#[derive(Default)]
struct Mirrored {
    parts: MemoryParts,
    root: Option<Bytes>,
    /// A queue's items have no names. A sorted set's members are in its order.
    model: Pairs,
    /// The edits of the last transaction, and the items in them.
    told: (usize, usize),
}

impl Mirrored {
    fn transact(&mut self, kind: Kind, work: impl FnOnce(Root, &mut MemoryParts) -> Option<Bytes>) {
        self.parts.begin();
        let (before, old) = (self.parts.parts.clone(), self.root.clone());
        self.root = work(Root::open(b"key", kind, old.clone(), None).unwrap(), &mut self.parts);
        let mut held = HeldParts::default();
        for &id in &self.parts.read {
            held.insert(id, before.get(&id).cloned(), self.parts.parts.get(&id).cloned());
        }
        let Some(new) = &self.root else { return self.model.clear() };
        let diff = held.diff(kind, old.as_ref(), new).expect("all that it needs is held");
        if diff.starts_afresh {
            self.model.clear();
        }
        self.told = (0, 0);
        diff.edits().expect("they can be told").into_iter().for_each(|edit| self.apply(edit));
        match kind {
            Kind::List => {}
            Kind::SortedSet => self.model.sort_by(|a, b| (&a.1, &a.0).cmp(&(&b.1, &b.0))),
            _ => self.model.sort(),
        }
        assert!(self.contents(kind) == self.model, "the model differs");
    }

    fn apply(&mut self, edit: EditNote) {
        self.told.0 += 1;
        match edit {
            EditNote::Put(name, value) => {
                self.model.retain(|(other, _)| other[..] != name[..]);
                self.model.push((name.to_vec(), value.to_vec()));
            }
            EditNote::Remove(name) => {
                self.model.remove(self.model.iter().position(|(other, _)| other[..] == name[..]).unwrap());
            }
            EditNote::Splice { from_back, skipped, removed, items } => {
                let start = if from_back { self.model.len() - skipped - removed } else { skipped };
                self.told.1 += items.len();
                self.model.splice(start..start + removed, items.iter().map(|item| (vec![], item.to_vec())));
            }
        }
    }

    fn contents(&mut self, kind: Kind) -> Pairs {
        let root = Root::open(b"key", kind, self.root.clone(), None).unwrap();
        if kind == Kind::List {
            let items = RawQueue::new(root).range(&mut self.parts, 0..1 << 40).unwrap();
            return items.iter().map(|item| (vec![], item.to_vec())).collect();
        }
        let all =
            RawMap::new(root).range(&mut self.parts, (Unbounded, Unbounded), Direction::Forward, usize::MAX);
        let pairs = all.unwrap().into_iter().filter_map(|(key, value)| match kind {
            Kind::SortedSet => {
                key.strip_prefix(BY_SCORE).map(|rest| (rest[8..].to_vec(), rest[..8].to_vec()))
            }
            _ => Some((key.to_vec(), value.to_vec())),
        });
        pairs.collect()
    }

    fn on_queue(&mut self, work: impl FnOnce(&mut RawQueue, &mut MemoryParts)) {
        self.transact(Kind::List, |root, parts| {
            let mut queue = RawQueue::new(root);
            work(&mut queue, parts);
            queue.root().bytes()
        });
    }

    fn replace_by_copy(&mut self, kind: Kind) {
        let Some(id) = self.root.as_ref().and_then(|root| id_of(kind, root)) else { return };
        self.transact(kind, |root, parts| {
            garbage::add_collection(parts, id).unwrap();
            Some(copy(parts, &root.bytes().unwrap()).unwrap())
        });
    }
}

/// Many are equal.
fn item(rng: &mut Rng, variety: u16) -> Vec<u8> {
    let number = rng.u16(..variety);
    number.to_be_bytes().repeat(1 + usize::from(number) * 37 % 300)
}

#[test]
fn a_queue_s_edits_make_the_new_queue_of_the_old() {
    for seed in 0..12 {
        let (mut rng, mut world) = (Rng::with_seed(seed), Mirrored::default());
        let variety = [2, 9, 5000][seed as usize % 3];
        for step in 0..400 {
            let most = [3, 40, 700][rng.usize(..3)];
            world.on_queue(|queue, parts| {
                for _ in 0..rng.usize(1..4) {
                    let (end, count) = (End::BOTH[rng.usize(..2)], rng.usize(..most));
                    match rng.u8(..8) {
                        0..4 if step % 100 < 40 => queue
                            .push(parts, end, &Vec::from_iter((0..count).map(|_| item(&mut rng, variety))))
                            .unwrap(),
                        0..2 => queue.push(parts, end, &[item(&mut rng, variety)]).unwrap(),
                        2..6 => drop(queue.pop(parts, end, count).unwrap()),
                        _ => {
                            let len = queue.len(parts).unwrap();
                            let (start, new) =
                                (rng.usize(..=len), rng.bool().then(|| item(&mut rng, variety)));
                            queue.splice(parts, start..len.min(start + count), new.as_deref()).unwrap()
                        }
                    }
                }
            });
            if step % 130 == 39 {
                world.replace_by_copy(Kind::List);
            }
        }
    }
}

#[test]
fn a_push_with_a_pop_is_told_as_just_those_however_long_the_queue() {
    for len in [3u32, 100, 3000] {
        let (mut world, item) = (Mirrored::default(), |number: u32| number.to_be_bytes().repeat(10));
        world.on_queue(|queue, parts| {
            queue.push(parts, End::Back, &Vec::from_iter((0..len).map(item))).unwrap()
        });
        for number in len..len + 600 {
            let end = End::BOTH[number as usize / 300 % 2];
            world.on_queue(|queue, parts| {
                queue.push(parts, end, &[item(number)]).unwrap();
                queue.pop(parts, end.opposite(), 1).unwrap();
            });
            assert_eq!(world.told, (2, 1));
        }
    }
}

#[test]
fn bug_3171_distant_removals_from_a_queue_that_was_read_whole_are_told_as_just_those() {
    let (mut world, item) = (Mirrored::default(), |number: u32| number.to_be_bytes().repeat(10));
    world
        .on_queue(|queue, parts| queue.push(parts, End::Back, &Vec::from_iter((0..9000).map(item))).unwrap());
    world.on_queue(|queue, parts| {
        queue.range(parts, 0..9000).unwrap();
        [8998, 4000, 1].into_iter().for_each(|at| queue.splice(parts, at..at + 1, None).unwrap());
    });
    assert_eq!(world.told, (3, 0));
}

#[test]
fn a_map_s_and_a_sorted_set_s_edits_make_the_new_one_of_the_old() {
    for (seed, kind) in (0..8).zip([Kind::Map, Kind::SortedSet].into_iter().cycle()) {
        let (mut rng, mut world) = (Rng::with_seed(seed), Mirrored::default());
        for step in 0..200 {
            let (most, grows) = ([3, 40, 500][rng.usize(..3)], step % 100 < 30);
            world.transact(kind, |root, parts| {
                let mut map = RawMap::new(root);
                for _ in 0..rng.usize(1..3) {
                    let names =
                        Vec::from_iter((0..rng.usize(1..most)).map(|_| format!("{:040}", rng.u16(..1500))));
                    let members = map.members(parts).unwrap();
                    let mut draw = || (grows || rng.u8(..40) == 0).then(|| rng.u64(..50));
                    let scores = BTreeMap::from_iter(names.iter().map(|name| (name.as_bytes(), draw())));
                    if kind == Kind::Map {
                        let change = |(name, value): (&[u8], Option<u64>)| {
                            (name.into(), value.map(|n| vec![7; n as usize]))
                        };
                        map.change(parts, &scores.into_iter().map(change).collect()).unwrap();
                    } else if map.is_small() || members == 0 || rng.u8(..6) > 0 {
                        map.set_scores(parts, &scores).unwrap();
                    } else if !map.trim_lowest(parts, rng.usize(1..5)).unwrap() || rng.bool() {
                        let members = map.members(parts).unwrap();
                        let start = rng.usize(..members);
                        map.drop_members(parts, start..members.min(start + most)).unwrap();
                    }
                }
                map.root().bytes()
            });
            if step % 70 == 29 {
                world.parts.collect_garbage().unwrap();
                world.replace_by_copy(kind);
            }
        }
    }
}

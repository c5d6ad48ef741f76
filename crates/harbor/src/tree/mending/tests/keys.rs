//! Many keys whose collections grow, shrink, move and go, in a log of which some records are lost.

use super::log::{Lost, in_older_format, seeds_or, stretch_of};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::encoding::keys::Key;
use crate::tree::memory::MemoryParts;
use crate::tree::mending::{LoggedLives, OldParts, counted, items_of};
use crate::tree::node::Node;
use crate::tree::path::Shape;
use crate::tree::{End, PartId, RawMap, RawQueue, Root, garbage, id_of};
use harbor_core::salvage::Moment;
use std::collections::{BTreeMap, VecDeque};

const KINDS: [Kind; 3] = [Kind::List, Kind::Map, Kind::SortedSet];
/// The first so many keys are busy. The others are written once.
const BUSY: usize = 6;
const KEYS: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Writer {
    Today,
    /// Half of its removals are made in a full cluster.
    OftenFull,
    OlderFormat,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Object {
    Key(usize),
    Part(PartId),
}

/// Each item is a number that is put in once.
struct History {
    writer: Writer,
    parts: MemoryParts,
    state: BTreeMap<Object, Bytes>,
    items: Vec<VecDeque<u64>>,
    records: Vec<Vec<(Object, Option<Bytes>)>>,
    /// The key that each number was removed from, and the record that did so.
    removed: BTreeMap<u64, (usize, usize)>,
    next: u64,
}

/// The values that were current and known only from before a gap, and how many of those were set aside.
#[derive(Debug, Default)]
struct Cost {
    salvages: usize,
    innocent: usize,
    set_aside: usize,
}

fn kind(key: usize) -> Kind {
    KINDS[key % KINDS.len()]
}

fn name(key: usize) -> Vec<u8> {
    format!("key {key}").into_bytes()
}

fn item(number: u64, width: usize) -> Vec<u8> {
    [&number.to_be_bytes()[..], &vec![0; width]].concat()
}

impl History {
    /// Adds so many items, or else removes them.
    fn change(&mut self, key: usize, adds: bool, count: usize) -> Option<Bytes> {
        let numbers = if adds {
            self.next += count as u64;
            self.items[key].extend(self.next - count as u64..self.next);
            Vec::from_iter(self.next - count as u64..self.next)
        } else {
            let count = count.min(self.items[key].len());
            Vec::from_iter(self.items[key].drain(..count))
        };
        self.removed.extend(numbers.iter().filter(|_| !adds).map(|&it| (it, (key, self.records.len()))));
        let root =
            Root::open(&name(key), kind(key), self.state.get(&Object::Key(key)).cloned(), None).unwrap();
        let parts = &mut self.parts;
        if kind(key) == Kind::List {
            let mut queue = RawQueue::new(root);
            match adds {
                true => {
                    queue.push(parts, End::Back, &Vec::from_iter(numbers.iter().map(|&it| item(it, 200))))
                }
                false => queue.pop(parts, End::Front, numbers.len()).map(drop),
            }
            .unwrap();
            return queue.root().bytes();
        }
        let (mut map, names) = (RawMap::new(root), Vec::from_iter(numbers.iter().map(|&it| item(it, 20))));
        if kind(key) == Kind::SortedSet {
            let scores = names.iter().zip(numbers).map(|(name, score)| (&name[..], adds.then_some(score)));
            map.set_scores(parts, &scores.collect()).unwrap();
        } else {
            map.change(parts, &names.into_iter().map(|name| (name, adds.then(Vec::new))).collect()).unwrap();
        }
        map.root().bytes()
    }

    fn delete(&mut self, key: usize) {
        let id = self.state.get(&Object::Key(key)).and_then(|root| id_of(kind(key), root));
        id.into_iter().for_each(|id| garbage::add_collection(&mut self.parts, id).unwrap());
        self.items[key].clear();
    }

    /// A record that has these keys if they have changed, all written parts, and a piece of a checkpoint.
    fn commit(&mut self, keys: Vec<(usize, Option<Bytes>)>, checkpoint_records: usize) {
        let shape = keys.first().map(|&(key, _)| Shape::of(kind(key)));
        let keys = keys.into_iter().map(|(key, root)| (Object::Key(key), root));
        let mut record = Vec::from_iter(keys.filter(|(key, root)| self.state.get(key) != root.as_ref()));
        for id in std::mem::take(&mut self.parts.written) {
            if self.writer == Writer::OlderFormat && !id.lists_garbage() {
                let shape = shape.unwrap_or(Shape::Ranked);
                self.parts.parts.entry(id).and_modify(|bytes| *bytes = in_older_format(shape, id, bytes));
            }
            record.push((Object::Part(id), self.parts.parts.get(&id).cloned()));
        }
        self.parts.begin();
        for (object, value) in record.clone() {
            match value {
                Some(value) => self.state.insert(object, value),
                None => self.state.remove(&object),
            };
        }
        let is_due = |object: &Object| {
            let seed = match *object {
                Object::Key(key) => key as u64,
                Object::Part(id) => id.collection() << 32 ^ id.number(),
            };
            fastrand::Rng::with_seed(seed).usize(..checkpoint_records)
                == self.records.len() % checkpoint_records
        };
        let due = self.state.iter().filter(|(object, _)| is_due(object));
        record.extend(due.map(|(object, value)| (*object, Some(value.clone()))));
        self.records.push(record);
    }

    fn random(writer: Writer, random: &mut fastrand::Rng) -> History {
        let (parts, state, records, removed) = Default::default();
        let items = vec![VecDeque::new(); KEYS];
        let mut history = History { writer, parts, state, items, records, removed, next: 0 };
        let checkpoint_records = [30, 100, 1 << 30][random.usize(..3)];
        for key in 0..KEYS {
            let root = history.change(key, true, if key >= KEYS - KINDS.len() { 200 } else { 5 });
            history.commit(vec![(key, root)], checkpoint_records);
        }
        for _ in 0..random.usize(10..80) {
            let (key, step) = (random.usize(..BUSY), random.u8(..20));
            history.parts.is_full = writer == Writer::OftenFull && (8..15).contains(&step) && random.bool();
            let keys = match step {
                0..4 => vec![(key, history.change(key, true, random.usize(1..5)))],
                4..8 => vec![(key, history.change(key, true, random.usize(100..200)))],
                8..13 => vec![(key, history.change(key, false, random.usize(1..4)))],
                13..15 => vec![(key, history.change(key, false, random.usize(50..400)))],
                15 | 16 => {
                    history.delete(key);
                    vec![(key, None)]
                }
                17 => {
                    let to = (key + KINDS.len()) % BUSY;
                    history.delete(to);
                    history.items.swap(key, to);
                    vec![(to, history.state.get(&Object::Key(key)).cloned()), (key, None)]
                }
                _ => history.parts.collect_garbage().map(|()| Vec::new()).unwrap(),
            };
            history.commit(keys, checkpoint_records);
        }
        history
    }

    fn salvage(&self, lost: &Lost, cost: &mut Cost) -> Result<(), String> {
        let (mut left, mut lives) = (BTreeMap::new(), LoggedLives::default());
        for (at, record) in self.records.iter().enumerate().filter(|(at, _)| !lost.contains(at)) {
            let epoch = *lost.range(at..).next().unwrap_or(&self.records.len()) as u64;
            for (object, value) in record {
                left.insert(*object, (Moment { log: 1, epoch }, value.clone()));
                let (Some(value), since) = (value, stretch_of(at, lost)) else { continue };
                match *object {
                    Object::Key(key) => lives.note(Key::plain(&name(key)), kind(key), value, since),
                    Object::Part(id) => lives.note(id.key(), Kind::String, value, since),
                }
            }
        }
        let parts = left.iter().filter_map(|(object, (moment, value))| match object {
            Object::Part(id) => Some((*id, *moment, value.clone()?)),
            Object::Key(_) => None,
        });
        let last_gap = lost.iter().rfind(|&&at| at == 0 || !lost.contains(&(at - 1)));
        let rootless = lives.rootless();
        let mut old = OldParts::new(parts, last_gap.map(|&at| at as u64)).knowing(&rootless);
        for key in 0..KEYS {
            let Some((moment, Some(value))) = left.get(&Object::Key(key)) else { continue };
            let verdict = rootless.verdict(&name(key), kind(key), value, *moment);
            let remains = match verdict {
                Some(_) => old.take_outlived(kind(key), value),
                None => old.take_by_root(kind(key), value, Moment::default()),
            };
            let as_it_is = || items_of([&(*moment, Node::parse(value.clone()).unwrap())]);
            let kept = remains.map_or_else(as_it_is, |remains| remains.kept);
            let items = match kind(key) {
                Kind::List => Vec::from_iter(kept.iter().map(|(_, item)| &item[..])),
                Kind::SortedSet => counted::members(&kept).into_keys().collect(),
                _ => kept.iter().map(|(name, _)| &name[..]).collect(),
            };
            for number in items.into_iter().map(|item| u64::from_be_bytes(*item.first_chunk().unwrap())) {
                if self
                    .removed
                    .get(&number)
                    .is_some_and(|(from, record)| *from == key && !lost.contains(record))
                {
                    return Err(format!("{number} is back in key {key}, though its removal is left"));
                }
            }
            let is_old = moment.epoch < self.records.len() as u64;
            if verdict.is_some() && !is_old {
                return Err(format!("key {key} is set aside, though no gap follows its value"));
            }
            if is_old && self.state.get(&Object::Key(key)) == Some(value) {
                (cost.innocent, cost.set_aside) =
                    (cost.innocent + 1, cost.set_aside + usize::from(verdict.is_some()));
            }
        }
        cost.salvages += 1;
        Ok(())
    }
}

/// Salvages one history in 16 ways.
fn run(seed: u64, writer: Writer, cost: &mut Cost) {
    let mut random = fastrand::Rng::with_seed(seed);
    let history = History::random(writer, &mut random);
    for round in 0..16 {
        let mut lost = Lost::new();
        for _ in 0..[1, 1, 2, 6][round % 4] {
            let start = random.usize(KEYS / 2..history.records.len());
            lost.extend(start..history.records.len().min(start + [1, 1, 3, 10][random.usize(..4)]));
        }
        let result = history.salvage(&lost, cost);
        result.unwrap_or_else(|why| panic!("seed {seed}, {writer:?}, without {lost:?}: {why}"));
    }
}

#[test]
fn whichever_records_are_lost_no_key_has_an_item_whose_removal_is_left() {
    for (writer, most_per_thousand) in
        [(Writer::Today, 1), (Writer::OftenFull, 20), (Writer::OlderFormat, 200)]
    {
        let mut cost = Cost::default();
        seeds_or(0..200).for_each(|seed| run(seed, writer, &mut cost));
        println!("{writer:?}: {cost:?}");
        assert!(1000 * cost.set_aside <= most_per_thousand * cost.innocent, "{writer:?} sets much aside");
    }
}

#[test]
fn a_leaf_whose_deletion_is_lost_is_not_current_once_the_collector_has_freed_the_others() {
    run(700_193, Writer::Today, &mut Cost::default());
}

#[test]
fn an_item_is_not_back_though_it_went_to_another_key_and_came_back_in_a_large_collection() {
    [701_246, 710_755].into_iter().for_each(|seed| run(seed, Writer::OftenFull, &mut Cost::default()));
}

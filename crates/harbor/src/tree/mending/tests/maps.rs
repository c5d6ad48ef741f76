//! Maps and sorted sets that are salvaged from a log of which some records are lost.

use super::log::{KEY, Log, Lost, Score, Setting};
use crate::encoding::envelope::Kind;
use crate::tree::memory::MemoryParts;
use crate::tree::mending::{Items, OldParts, counted, items_of};
use crate::tree::path::Shape;
use crate::tree::{RawMap, Root};
use std::collections::{BTreeMap, BTreeSet};

type Members = BTreeMap<Vec<u8>, u64>;

/// Each write gives a member a value, or a score, that no other has had.
struct History {
    log: Log,
    map: RawMap,
    model: Members,
    /// For each member, each record that wrote it, and what that left.
    writes: BTreeMap<Vec<u8>, Vec<(usize, Option<u64>)>>,
    next: u64,
    width: usize,
}

impl History {
    fn set(&mut self, names: Vec<Vec<u8>>, adds: bool, random: &mut fastrand::Rng) {
        let changes = BTreeMap::from_iter(names.iter().map(|name| {
            self.next += 1;
            (&name[..], adds.then_some(self.next))
        }));
        let (parts, value) =
            (&mut self.log.parts, |it: u64| [&it.to_be_bytes()[..], &vec![0; self.width]].concat());
        if self.map.root().kind() == Kind::SortedSet {
            self.map.set_scores(parts, &changes).unwrap();
        } else if random.bool() {
            let changes = changes.iter().map(|(name, new)| (name.to_vec(), new.map(value)));
            self.map.change(parts, &changes.collect()).unwrap();
        } else {
            changes
                .iter()
                .for_each(|(name, new)| _ = self.map.set(parts, name, new.map(value).as_deref()).unwrap());
        }
        changes.into_iter().for_each(|(name, new)| self.note(name, new));
    }

    /// Removes members of a large sorted set in the ways that leave stale names.
    fn drop_ranks(&mut self, start: usize, count: usize) {
        let ranks = start..self.model.len().min(start + count);
        if start > 0 || !self.map.trim_lowest(&mut self.log.parts, ranks.end).unwrap() {
            self.map.drop_members(&mut self.log.parts, ranks.clone()).unwrap();
        }
        let ranked = BTreeMap::from_iter(self.model.iter().map(|(name, &score)| (score, name.clone())));
        ranked.into_values().take(ranks.end).skip(start).for_each(|name| self.note(&name, None));
    }

    fn note(&mut self, name: &[u8], new: Option<u64>) {
        let old =
            if let Some(new) = new { self.model.insert(name.into(), new) } else { self.model.remove(name) };
        if old != new {
            self.writes.entry(name.into()).or_default().push((self.log.records.len(), new));
        }
    }

    fn members<'a>(&self, items: &'a Items) -> BTreeMap<&'a [u8], u64> {
        if self.map.root().kind() == Kind::SortedSet {
            return counted::members(items);
        }
        items
            .iter()
            .map(|(name, value)| (&name[..], u64::from_be_bytes(*value.first_chunk().unwrap())))
            .collect()
    }

    /// Returns how many members are kept with their last values, or what is wrong.
    fn check(&self, lost: &Lost) -> Result<usize, &str> {
        let (kind, id) = (self.map.root().kind(), self.map.root().id().unwrap());
        let remains = self.log.without(lost).take(kind, id);
        let (kept, aside) = (self.members(&remains.kept), self.members(&remains.aside));
        let by_old_root = self.log.kept_by_an_old_root(lost, kind).unwrap_or_default();
        for (name, value) in &self.members(&by_old_root) {
            let mut later = self.writes[*name].iter().rev().take_while(|(_, new)| *new != Some(*value));
            if later.any(|(record, new)| new.is_none() && !lost.contains(record)) {
                return Err("an old root has a member whose removal is left");
            }
        }
        for (name, value) in &kept {
            let later = self.writes[*name].iter().rev().take_while(|(_, new)| *new != Some(*value));
            match later.clone().find(|(record, _)| !lost.contains(record)) {
                Some((_, None)) => return Err("a member is back, though its removal is left"),
                Some((_, Some(_))) => return Err("a member has an old value, though a later write is left"),
                None => {}
            }
        }
        let intact = items_of(&self.log.leaves_without(lost, id));
        let is_gone = |name| !kept.contains_key(name) && !aside.contains_key(name);
        if self
            .members(&intact)
            .iter()
            .any(|(&name, value)| self.model.get(name) == Some(value) && is_gone(name))
        {
            return Err("an intact member is gone");
        }
        if !aside.is_empty() && !remains.is_damaged {
            return Err("it is not named");
        }
        let right = kept.iter().filter(|(name, value)| self.model.get(**name) == Some(value)).count();
        if lost.is_empty() && (remains.is_damaged || right != kept.len() || right != self.model.len()) {
            return Err("it is not exact");
        }
        Ok(right)
    }
}

/// All names begin with `shared` bytes that are the same, or with 50 more.
fn random_history(kind: Kind, shared: usize, setting: Setting, random: &mut fastrand::Rng) -> History {
    let (log, map) =
        (Log::new(Shape::of(kind), setting), RawMap::new(Root::open(KEY, kind, None, None).unwrap()));
    let (model, writes, width) = (Members::new(), BTreeMap::new(), [100, 400][random.usize(..2)]);
    let mut history = History { log, map, model, writes, next: 0, width };
    // Long names make a deep tree.
    let (prefix, names) = (shared + [0, 50][random.usize(..2)], [300, 3000][random.usize(..2)]);
    let padding = if kind == Kind::SortedSet { width / 2 } else { 0 };
    let name =
        |number: u16| [vec![1; prefix], (number % names).to_be_bytes().into(), vec![0; padding]].concat();
    let (most_added, most_removed) = (random.u16(2..50), random.usize(1..50));
    for _ in 0..random.usize(10..100) {
        for _ in 0..random.usize(1..3) {
            let (start, stride) = (random.u16(..names), [1, 1, 97][random.usize(..3)]);
            let (count, len) = (random.usize(1..=most_removed), history.model.len());
            match random.u8(..10) {
                0..6 => {
                    let added = (0..random.u16(1..=most_added)).map(|nth| name(start + nth * stride));
                    history.set(added.collect(), true, random)
                }
                6 | 7 if kind == Kind::SortedSet && !history.map.is_small() && len > 0 => {
                    history.drop_ranks(if random.bool() { 0 } else { random.usize(..len) }, count)
                }
                _ => {
                    let removed = history.model.range(name(start)..).map(|(name, _)| name.clone());
                    history.set(removed.step_by(stride.min(5).into()).take(count).collect(), false, random)
                }
            }
        }
        if random.u8(..8) == 0 {
            history.log.parts.collect_garbage().unwrap();
        }
        history.log.commit(history.map.root());
    }
    history
}

/// Salvages one history in many ways.
fn run(kind: Kind, shared: usize, seed: u64, setting: Setting, score: &mut Score) {
    let mut random = fastrand::Rng::with_seed(seed);
    let history = random_history(kind, shared, setting, &mut random);
    if history.map.is_small() {
        return;
    }
    let check = |lost: &Lost| {
        history.check(lost).unwrap_or_else(|why| panic!("seed {seed}, {setting:?}, without {lost:?}: {why}"))
    };
    check(&Lost::new());
    history.log.losses(&mut random).iter().for_each(|lost| score.add(history.model.len(), check(lost)));
}

#[test]
fn whichever_records_are_lost_no_member_of_a_map_outlives_its_removal() {
    let [quiet, ..] = Score::of(0..100, |seed, setting, score| run(Kind::Map, 0, seed, setting, score));
    assert!(quiet.percent_kept() >= 70, "much is set aside");
}

/// With 62 or 63 bytes in common, only some of them are.
#[test]
fn no_member_outlives_its_removal_though_the_fences_are_cut() {
    for shared in [13, 62, 70] {
        Score::of(0..30, |seed, setting, score| run(Kind::Map, shared, seed, setting, score));
    }
}

/// A forced start has gone over the lost records, so nothing tells which parts are the older.
#[test]
fn with_no_gap_a_map_keeps_just_what_its_cluster_could_find() {
    let mut damaged = 0;
    for (seed, setting) in (0..30).flat_map(|seed| Setting::all(seed).map(|setting| (seed, setting))) {
        let mut random = fastrand::Rng::with_seed(seed);
        let History { log, map, .. } = random_history(Kind::Map, 0, setting, &mut random);
        let Some(id) = map.root().id() else { continue };
        for lost in log.losses(&mut random) {
            let (left, mut parts) = (log.left_without(&lost), MemoryParts::default());
            parts.parts.extend(left.iter().map(|(id, _, bytes)| (*id, bytes.clone())));
            let remains = OldParts::new(left.into_iter(), None).take(Kind::Map, id);
            let mut found = items_of(&log.leaves_without(&lost, id));
            found.retain(|(key, value)| map.get(&mut parts, key).is_ok_and(|it| it.as_ref() == Some(value)));
            let [kept, found] = [&remains.kept, &found]
                .map(|items| BTreeSet::from_iter(items.iter().map(|(key, value)| (&key[..], &value[..]))));
            assert!(kept == found, "seed {seed} without {lost:?}");
            assert!(remains.aside.is_empty() || remains.is_damaged);
            damaged += usize::from(!remains.aside.is_empty());
        }
    }
    assert!(damaged > 100, "only {damaged} had anything to set aside");
}

#[test]
fn a_map_whose_count_adds_up_by_chance_loses_no_member() {
    run(Kind::Map, 0, 1866, Setting::Checkpoints, &mut Score::default());
}

#[test]
fn whichever_records_are_lost_no_member_of_a_sorted_set_outlives_its_removal() {
    let [quiet, ..] = Score::of(0..100, |seed, setting, score| run(Kind::SortedSet, 0, seed, setting, score));
    assert!(quiet.percent_kept() >= 70, "much is set aside");
}

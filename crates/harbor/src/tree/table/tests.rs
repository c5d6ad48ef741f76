//! A table against the standard library's map, and what its operations touch.

use super::*;
use crate::encoding::ordered::OrderedKey;
use crate::encoding::typed::to_cbor;
use crate::tree::memory::MemoryParts;
use crate::tree::{Changes, Direction, Split, copy, garbage, id_of};
use fastrand::Rng;
use harbor_core::planted::Bug;
use harbor_core::salvage::Moment;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};

#[derive(Clone, Debug, PartialEq, serde::Serialize)]
struct Row {
    owner: String,
    at: i64,
    seal: Option<i64>,
    cargo: u8,
}

type Model = BTreeMap<u32, Row>;

/// One table, and several nodes that use it. So each one's hints are stale. The last has none.
#[derive(Clone, Default)]
struct World {
    parts: MemoryParts,
    root: Option<Bytes>,
    hints: [Arc<Hints>; 3],
    declared: Declared,
    /// Those that have been asked for.
    splits: Vec<Split>,
}

fn stored_key(key: u32) -> Vec<u8> {
    key.to_key().to_stored().unwrap()
}

fn stored_row(row: &Row) -> Vec<u8> {
    [&postcard::to_stdvec(&Kind::Typed).unwrap()[..], &to_cbor(row).unwrap()].concat()
}

fn stored(rows: impl IntoIterator<Item = (u32, Option<Row>)>) -> Changes {
    rows.into_iter().map(|(key, row)| (stored_key(key), row.as_ref().map(stored_row))).collect()
}

fn by_owner() -> Index {
    Index::new("owner", ["owner", "at"])
}

fn row(n: u32) -> Row {
    Row { owner: format!("{}", n % 50), at: n.into(), seal: Some(n.into()), cargo: 0 }
}

impl World {
    fn with_indexes(indexes: impl IntoIterator<Item = Index>) -> World {
        World {
            declared: Declared { indexes: Vec::from_iter(indexes), ..Declared::default() },
            ..World::default()
        }
    }

    /// It has two indexes, and so many rows.
    fn filled(rows: u32) -> World {
        let mut world = World::with_indexes([by_owner(), Index::new("at", ["at"]).rising()]);
        world.write(0, &stored((0..rows).map(|n| (2 * n, Some(row(2 * n)))))).unwrap();
        world
    }

    fn run<T>(
        &mut self,
        node: usize,
        work: impl FnOnce(&mut RawTable, &mut MemoryParts) -> Result<T>,
    ) -> Result<T> {
        self.parts.begin();
        self.parts.later_splits = Some(Vec::new());
        let root = Root::open(b"key", Kind::Table, self.root.clone(), self.hints.get(node).cloned())?;
        let (mut table, old) = (RawTable::open(b"key", root, &self.declared)?, self.id());
        let result = work(&mut table, &mut self.parts);
        assert!(result.is_ok() || self.parts.written.is_empty(), "a refused operation has written");
        self.splits.extend(self.parts.later_splits.take().unwrap());
        self.root = table.root().bytes();
        old.filter(|_| old != self.id())
            .into_iter()
            .for_each(|id| garbage::add_collection(&mut self.parts, id).unwrap());
        result
    }

    fn id(&self) -> Option<u64> {
        id_of(Kind::Table, self.root.as_ref()?)
    }

    fn write(&mut self, node: usize, rows: &Changes) -> Result<RowsWritten> {
        self.run(node, |table, parts| table.write(parts, rows))
    }

    fn select(&mut self, node: usize, selection: &Selection) -> Result<Vec<Bytes>> {
        self.run(node, |table, parts| table.select(parts, selection))
    }

    fn old_parts(&self, epoch: u64) -> BTreeMap<u64, (Moment, Node)> {
        let own = self.parts.parts.iter().filter(|(id, _)| Some(id.collection()) == self.id());
        own.map(|(id, bytes)| (id.number(), (Moment { log: 1, epoch }, Node::parse(bytes.clone()).unwrap())))
            .collect()
    }

    /// Its tree has just the entries of these rows.
    fn must_hold(&self, model: &Model) {
        let Some(root) = &self.root else { return assert!(model.is_empty()) };
        let (rows, _, is_damaged) = OldTable::of(root).sort_out(&self.old_parts(1));
        assert!(!is_damaged, "the tree differs from the rows");
        let rows = Changes::from_iter(rows.iter().map(|(key, row)| (key.to_vec(), Some(row.to_vec()))));
        assert!(rows == stored(model.iter().map(|(&key, row)| (key, Some(row.clone())))));
    }
}

/// A query, and the keys that it must find.
fn draw_query(
    rng: &mut Rng,
    model: &Model,
    draw_row: &impl Fn(&mut Rng) -> Row,
    keys: u32,
) -> (Selection, Vec<Vec<u8>>) {
    let (index, example) =
        (rng.choice([None, Some("owner"), Some("at"), Some("seal")]).unwrap(), draw_row(rng));
    let has_owner = index == Some("owner") && rng.bool();
    let mut selection = Selection::of(index.map(String::from));
    let place = |key: u32, row: &Row| match index {
        None => (String::new(), Some(key.into()), key),
        Some("owner") => (row.owner.clone(), Some(row.at), key),
        Some("at") => (String::new(), Some(row.at), key),
        Some(_) => (String::new(), row.seal, key),
    };
    let mut bound = || match (rng.u8(..3), place(rng.u32(..keys), &draw_row(rng)).1) {
        (0, value) if has_owner || index != Some("owner") => Bound::Included(value),
        (1, value) if has_owner || index != Some("owner") => Bound::Excluded(value),
        _ => Bound::Unbounded,
    };
    let bounds = (bound(), bound());
    let encode = |value: Option<i64>| {
        index.map_or_else(|| stored_key(value.unwrap() as u32), |_| to_cbor(&value).unwrap())
    };
    (selection.from, selection.to) = (bounds.0.map(encode), bounds.1.map(encode));
    selection.equal.extend(has_owner.then(|| to_cbor(&example.owner).unwrap()));
    let prefix =
        (index == Some("owner") && !has_owner).then(|| &example.owner[..rng.usize(..=example.owner.len())]);
    selection.beginning = prefix.map(|prefix| to_cbor(&prefix).unwrap());
    let mut places =
        Vec::from_iter(model.iter().map(|(&key, row)| place(key, row)).filter(|(owner, value, _)| {
            bounds.contains(value)
                && (!has_owner || *owner == example.owner)
                && owner.starts_with(prefix.unwrap_or(""))
        }));
    places.sort();
    if rng.bool() {
        selection.direction = Direction::Backward;
        places.reverse();
    }
    if let Some(at) = rng.choice(0..places.len()).filter(|_| rng.u8(..3) == 0) {
        let (.., key) = places.drain(..=at).next_back().unwrap();
        selection.after = Some((stored_key(key), stored_row(&model[&key])));
    }
    selection.limit = rng.choice([0, 1, 7, 100, 700, usize::MAX]).unwrap();
    let expected = places.iter().take(selection.limit).map(|&(.., key)| stored_key(key)).collect();
    (selection, expected)
}

/// One node drops the index by owner and builds it again, a step at a time, while all write and read.
fn random_run(seed: u64, planted: Option<Bug>) {
    let mut rng = Rng::with_seed(seed);
    let mut rising = |index: Index| if rng.bool() { index.rising() } else { index };
    let indexes =
        [by_owner(), Index::new("at", ["at"]), Index::new("seal", ["seal"]).unique()].map(&mut rising);
    let (mut world, mut model) = (World::with_indexes(indexes), Model::new());
    (world.declared.keys_rise, world.parts.planted) = (rng.bool(), planted);
    // Long owners have fences that are cut.
    let (keys, width) = (rng.choice([30, 600, 6000]).unwrap(), rng.choice([1, 1, 30, 200]).unwrap());
    let draw_row = |rng: &mut Rng| Row {
        owner: format!("{:\0>width$}", rng.u8(..12)),
        at: rng.i64(-300..300),
        seal: rng.bool().then(|| rng.i64(..) % (i64::from(keys) * 40)),
        cargo: rng.u8(..),
    };
    let (mut is_ready, mut backfill) = (true, None::<Backfill>);
    for step in 0..1200 {
        let node = rng.usize(..4);
        match rng.u16(..200) {
            0..90 => {
                let (shrinks, first) = (step / 300 % 2 == 1, rng.u32(..keys));
                let count = rng.choice([1, 1, 1, 4, 150]).unwrap();
                let rows = BTreeMap::from_iter((0..count).map(|nth| {
                    let key = if shrinks { first + nth } else { rng.u32(..keys) };
                    let row = match (model.get(&key), rng.u8(..8)) {
                        (_, dice) if (dice == 0) != shrinks => None,
                        (Some(old), 1..4) => Some(Row { cargo: rng.u8(..), ..old.clone() }),
                        _ => Some(draw_row(&mut rng)),
                    };
                    (key, row)
                }));
                let mut next = model.clone();
                for (&key, row) in &rows {
                    next.remove(&key);
                    next.extend(row.clone().map(|row| (key, row)));
                }
                let seals = Vec::from_iter(next.values().filter_map(|row| row.seal));
                let is_unique = BTreeSet::from_iter(&seals).len() == seals.len();
                match world.write(node, &stored(rows)) {
                    Ok(written) if is_unique => {
                        assert_eq!(model.len() + written.added - written.removed, next.len());
                        model = next;
                    }
                    result => assert!(!is_unique && matches!(result, Err(Error::Duplicate { .. }))),
                }
            }
            90..150 => {
                let (selection, expected) = draw_query(&mut rng, &model, &draw_row, keys);
                match world.select(node, &selection) {
                    Ok(found) => assert!(found.iter().map(|key| &key[..]).eq(&expected), "a query is wrong"),
                    Err(error) => assert!(!is_ready && selection.index.unwrap() == "owner", "{error}"),
                }
            }
            // They come late, out of order, or never.
            150..170 => {
                for split in world.splits.extract_if(.., |_| rng.bool()).collect::<Vec<_>>() {
                    (rng.u8(..4) > 0).then(|| split.run(&mut world.parts).unwrap());
                }
            }
            170..192 if !is_ready => {
                let batch = keys as usize / 8;
                let step = world.run(node, |table, parts| {
                    let Some(page) = &backfill else { return table.begin_backfill(parts) };
                    table.fill(parts, page)?;
                    if page.is_at_end() {
                        table.end_backfill(page, true).map(|()| None)
                    } else {
                        table.next_page(parts, page, batch)
                    }
                });
                backfill = step.unwrap();
                is_ready = world.run(node, |table, _| Ok(table.indexes().len() == 3)).unwrap();
            }
            192..196 => _ = world.run(node, |table, parts| table.purge(parts, keys as usize / 4)).unwrap(),
            196 if world.root.is_some() => {
                world.run(node, |table, _| table.drop_index("owner")).unwrap();
                is_ready = false;
            }
            197 if rng.u8(..6) == 0 => {
                world.run(node, |table, parts| table.clear(parts)).unwrap();
                model.clear();
            }
            198 if world.root.is_some() => {
                garbage::add_collection(
                    &mut world.parts,
                    world.root.as_ref().and_then(|it| id_of(Kind::Table, it)).unwrap(),
                )
                .unwrap();
                world.root = Some(copy(&mut world.parts, world.root.as_ref().unwrap()).unwrap());
            }
            199 => world.must_hold(&model),
            _ => _ = crate::tree::collect_some(&mut world.parts, 40).unwrap(),
        }
    }
    world.must_hold(&model);
    world.id().into_iter().for_each(|id| garbage::add_collection(&mut world.parts, id).unwrap());
    world.parts.collect_garbage().unwrap();
    assert_eq!(world.parts.parts.len(), 0);
}

#[test]
fn a_table_agrees_with_its_model() {
    (0..24).for_each(|seed| random_run(seed, None));
}

#[test]
fn the_model_of_a_table_finds_each_planted_bug() {
    for bug in [Bug::SkipStripe, Bug::LeaveOldIndexEntry] {
        assert!(
            (0..24).any(|seed| std::panic::catch_unwind(|| random_run(seed, Some(bug))).is_err()),
            "{bug:?}"
        );
    }
}

/// So the cluster orders the two, and neither can miss the other.
#[test]
fn whoever_adds_a_row_to_a_range_writes_a_part_that_its_reader_has_read() {
    let (world, mut rng) = (World::filled(5000), Rng::with_seed(1));
    for _ in 0..60 {
        let (mut world, new) = (world.clone(), 2 * rng.u32(..5100) + 1);
        let mut selection =
            Selection::of(rng.choice([None, Some("owner".into()), Some("at".into())]).unwrap());
        let value = if selection.index.is_some() { to_cbor(&new).unwrap() } else { stored_key(new) };
        (selection.from, selection.to) = (Bound::Included(value.clone()), Bound::Included(value));
        selection
            .equal
            .extend((selection.index.as_deref() == Some("owner")).then(|| to_cbor(&row(new).owner).unwrap()));
        selection.direction = rng.choice([Direction::Forward, Direction::Backward]).unwrap();
        assert_eq!(world.select(rng.usize(..4), &selection).unwrap(), []);
        let read = world.parts.read.clone();
        world.write(rng.usize(..4), &stored([(new, Some(row(new)))])).unwrap();
        assert!(!world.parts.written.is_disjoint(&read));
    }
}

#[test]
fn a_write_touches_only_the_leaves_of_the_indexes_that_change() {
    let mut world = World::filled(20_000);
    let mut cost = |key, row| {
        world.write(0, &stored([(key, row)])).unwrap();
        assert_eq!(world.parts.read, world.parts.written);
        (world.parts.written.len(), world.parts.trips)
    };
    assert_eq!(cost(700, Some(Row { cargo: 1, ..row(700) })), (1, 1));
    assert_eq!(cost(700, Some(Row { owner: "7".into(), ..row(700) })), (3, 2));
    assert_eq!(cost(701, Some(row(701))), (4, 2));
    assert_eq!(cost(701, None), (4, 2));
    // Its leaves overflow many times, and it never goes for their parents.
    for key in 40_000..46_000 {
        world.write(0, &stored([(key, Some(row(key)))])).unwrap();
        assert_eq!((world.parts.read.len(), world.parts.trips), (4, 2));
        std::mem::take(&mut world.splits).iter().for_each(|split| split.run(&mut world.parts).unwrap());
    }
}

#[test]
fn a_batch_takes_a_few_trips_however_many_leaves_it_checks_and_splits() {
    let mut world = World::with_indexes([by_owner(), Index::new("seal", ["seal"]).unique()]);
    for batch in 0..12_u32 {
        let rows =
            (3000 * batch..3000 * (batch + 1)).map(|key| (key, Some(row(key.wrapping_mul(0x9e37_79b9)))));
        world.write(0, &stored(rows)).unwrap();
        assert!(batch < 2 || world.parts.trips <= 5, "{} trips", world.parts.trips);
    }
}

#[test]
fn a_range_reads_all_its_stripes_in_one_trip() {
    let mut world = World::filled(20_000);
    let newest = Selection { direction: Direction::Backward, limit: 100, ..Selection::of(Some("at".into())) };
    assert_eq!(world.select(0, &newest).unwrap().len(), 100);
    assert!(world.parts.trips <= 2 && world.parts.read.len() <= 40, "{} trips", world.parts.trips);
    // A new handle takes one for each level.
    assert_eq!(world.select(1, &newest).unwrap().len(), 100);
    assert!(world.parts.trips <= 5, "{} trips", world.parts.trips);
    assert_eq!(world.select(2, &Selection::of(Some("at".into()))).unwrap().len(), 20_000);
    assert!(world.parts.trips <= 5, "{} trips", world.parts.trips);
}

#[test]
fn rows_that_share_a_value_keep_a_unique_index_from_being_built() {
    let mut world = World::with_indexes([]);
    world.write(0, &stored([(1, Some(row(1))), (2, Some(row(1))), (3, Some(row(3)))])).unwrap();
    world.declared.indexes.push(Index::new("seal", ["seal"]).unique());
    let begun = world.run(0, |table, parts| table.begin_backfill(parts)).unwrap().unwrap();
    let page = |world: &mut World, last| {
        world.run(0, |table, parts| table.next_page(parts, last, 1)).unwrap().unwrap()
    };
    let first = page(&mut world, &begun);
    world.run(0, |table, parts| table.fill(parts, &first)).unwrap();
    let second = page(&mut world, &first);
    let error = world.run(0, |table, parts| table.fill(parts, &second)).unwrap_err();
    assert!(error.to_string().contains("the rows 1 and 2"), "{error}");
    world.declared.indexes.clear();
    // The second takes no entry with it, and both together take the first's.
    for gone in [&[2][..], &[1, 2]] {
        let mut world = world.clone();
        world.write(0, &stored(gone.iter().map(|&key| (key, None)))).unwrap();
        assert_eq!(world.write(0, &stored([(4, Some(row(1)))])).is_ok(), gone.len() == 2);
    }
}

#[test]
fn bug_3053_a_unique_index_that_is_not_ready_takes_no_row_from_its_declarer() {
    let mut world = World::filled(10);
    world.declared.indexes.push(Index::new("seal", ["seal"]).unique());
    world.run(0, |table, parts| table.begin_backfill(parts)).unwrap().unwrap();
    let refusal = world.write(0, &stored([(1, Some(row(2)))])).err().unwrap();
    assert!(refusal.to_string().contains("is not built yet"), "{refusal}");
    assert_eq!(world.write(0, &stored([(2, None)])).unwrap().removed, 1);
}

#[test]
fn an_index_is_built_again_beside_itself_while_others_write() {
    for seed in 0..40 {
        let (mut rng, mut model) = (Rng::with_seed(seed), Model::new());
        let mut world = World::with_indexes([Index::new("owner", ["owner"])]);
        let mut write = |world: &mut World, model: &mut Model, rows| {
            for _ in 0..rows {
                let (key, hour) = (rng.u32(..200), rng.i64(..).rem_euclid(10));
                let owner = format!("2030-01-31T12:00:00+0{}:00", 9 - hour);
                let row = (rng.u8(..4) > 0).then(|| Row { owner, at: hour, ..row(key) });
                world.write(1, &stored([(key, row.clone())])).unwrap();
                model.remove(&key);
                model.extend(row.map(|row| (key, row)));
            }
        };
        write(&mut world, &mut model, 100);
        world.declared.indexes = vec![Index::new("owner", ["owner"]).time("owner")];
        let all = Selection::of(Some("owner".into()));
        let mut page = world.run(0, |table, parts| table.begin_backfill(parts)).unwrap().unwrap();
        while !page.is_at_end() {
            assert!(world.select(0, &all).unwrap_err().to_string().contains("as text"));
            page = world.run(0, |table, parts| table.next_page(parts, &page, 9)).unwrap().unwrap();
            write(&mut world, &mut model, 5);
            assert!(world.run(0, |table, parts| table.fill(parts, &page)).unwrap());
        }
        if seed % 4 == 0 {
            world.run(0, |table, parts| table.clear(parts)).unwrap();
            model.clear();
        }
        world.run(0, |table, _| table.end_backfill(&page, true)).unwrap();
        write(&mut world, &mut model, 20);
        while world.run(0, |table, parts| table.purge(parts, 30)).unwrap() {}
        assert_eq!(world.run(0, |table, _| Ok(table.schema.indexes.len())).unwrap(), 1);
        world.must_hold(&model);
        let sorted = BTreeSet::from_iter(model.iter().map(|(&key, row)| (row.at, stored_key(key))));
        assert!(world.select(0, &all).unwrap().iter().map(|it| &it[..]).eq(sorted.iter().map(|it| &it.1)));
    }
}

#[test]
fn bug_4134_a_build_drops_a_replacement_that_another_left_unfinished() {
    let (owner, berth) = (Index::new("by", ["owner"]), Index::new("by", ["berth"]));
    for (older, newer) in [(owner.clone(), owner.time("owner")), (berth.clone().optional(), berth)] {
        let mut world = World::with_indexes([older.clone()]);
        world.write(0, &stored([(1, Some(row(1)))])).unwrap();
        world.declared.indexes = vec![newer];
        let begun = world.run(0, |table, parts| table.begin_backfill(parts)).unwrap().unwrap();
        world.declared.indexes = vec![older];
        assert!(world.run(0, |table, parts| table.begin_backfill(parts)).unwrap().is_none());
        world.write(0, &stored([(1, Some(row(3))), (2, Some(row(2)))])).unwrap();
        assert!(world.run(0, |table, parts| table.next_page(parts, &begun, 1)).unwrap().is_none());
        assert_eq!(world.select(0, &Selection::of(Some("by".into()))).unwrap().len(), 2);
    }
}

#[test]
fn bug_4135_an_index_in_the_order_of_text_refuses_a_page_after_a_time() {
    let mut world = World::with_indexes([Index::new("by", ["owner"])]);
    let [first, second] = ["00", "00.5"].map(|it| Row { owner: format!("2030-01-31T12:00:{it}Z"), ..row(0) });
    let after = Some((stored_key(1), stored_row(&first)));
    world.write(0, &stored([(1, Some(first)), (2, Some(second))])).unwrap();
    world.declared.indexes = vec![Index::new("by", ["owner"]).time("owner")];
    let page = world.select(0, &Selection { after, ..Selection::of(Some("by".into())) });
    assert!(page.unwrap_err().to_string().contains("as text"));
}

#[test]
fn entries_that_removed_rows_have_left_behind_give_no_wrong_row_and_can_be_taken_out() {
    let mut world = World::filled(100);
    for key in [2, 4] {
        world.run(0, |table, parts| parts.set_part(table.row_part(&stored_key(key)), None)).unwrap();
    }
    world.write(0, &stored([(4, Some(row(5)))])).unwrap();
    let rows = |world: &mut World, index: Option<&str>, from| {
        let from = Bound::Included(if index.is_some() { to_cbor(&from).unwrap() } else { stored_key(from) });
        let selection = Selection { from, ..Selection::of(index.map(String::from)) };
        let rows = world.run(0, |table, parts| table.select_rows(parts, &selection));
        rows.map(|rows| rows.len()).map_err(|error| error.to_string())
    };
    assert!(rows(&mut world, None, 0).unwrap_err().contains("row 2 has left behind. Remove that key"));
    assert!(rows(&mut world, Some("at"), 3).unwrap_err().contains("row 4 has left behind. Drop that index"));
    assert_eq!(world.write(0, &stored([(2, None), (3, None)])).unwrap().removed, 0);
    for index in ["at", "owner"] {
        world.run(0, |table, _| table.drop_index(index)).unwrap();
    }
    while let Some(begun) = world.run(0, |table, parts| table.begin_backfill(parts)).unwrap() {
        let page = world.run(0, |table, parts| table.next_page(parts, &begun, 1000)).unwrap().unwrap();
        world.run(0, |table, parts| table.fill(parts, &page).and(table.end_backfill(&page, true))).unwrap();
    }
    assert_eq!([rows(&mut world, None, 0), rows(&mut world, Some("at"), 0)], [Ok(99), Ok(99)]);
    let others = (0..100).map(|n| (2 * n, row(2 * n))).filter(|(key, _)| *key != 2);
    world.must_hold(&others.chain([(4, row(5))]).collect());
}

/// Each part in turn is lost from the newer of two states, so that the older one's stands in for it, if it has one.
#[test]
fn a_salvaged_table_keeps_its_rows_and_its_indexes_agree_with_them() {
    let mut world = World::with_indexes([by_owner(), Index::new("seal", ["seal"]).unique()]);
    world.write(0, &stored((0..150).map(|n| (n, Some(row(n)))))).unwrap();
    let older = world.old_parts(1);
    // Some go, some take their neighbours' seals, and some are new.
    let changes = (0..30).map(|n| (n, None)).chain((100..250).map(|n| (n, Some(row(n + 1)))));
    world.write(0, &stored(changes)).unwrap();
    let (newer, old, mut unbuilt) = (world.old_parts(2), OldTable::of(world.root.as_ref().unwrap()), 0);
    for lost in BTreeSet::from_iter(older.keys().chain(newer.keys())) {
        let mut left = newer.clone();
        left.remove(lost);
        left.extend(older.get(lost).map(|part| (*lost, part.clone())));
        let (rows, aside, is_damaged) = old.sort_out(&left);
        assert_eq!(
            is_damaged,
            older.get(lost).map(|it| &it.1.bytes) != newer.get(lost).map(|it| &it.1.bytes)
        );
        let is_new_row = crate::tree::parts::is_row_number(*lost) && !older.contains_key(lost);
        assert_eq!(rows.len(), 220 - usize::from(is_new_row));
        assert!(aside.iter().all(|(key, _)| key[..] < stored_key(30)[..]));

        let mut mended = World::default();
        mended.root = old.rebuild(&mut mended.parts, b"key", &rows).unwrap().bytes();
        let (again, _, is_damaged) =
            OldTable::of(mended.root.as_ref().unwrap()).sort_out(&mended.old_parts(3));
        assert!(!is_damaged && again == rows);
        assert_eq!(mended.select(0, &Selection::of(Some("owner".into()))).unwrap().len(), rows.len());
        unbuilt += usize::from(mended.select(0, &Selection::of(Some("seal".into()))).is_err());
    }
    assert_eq!(unbuilt, 49);
}

/// A load's transactions, of which some are repeated or lost with the disks, among those of others.
fn load_among_others(seed: u64, planted: Option<Bug>) -> bool {
    let (mut rng, mut model) = (Rng::with_seed(seed), Model::new());
    let indexes = [by_owner(), Index::new("at", ["at"]).rising(), Index::new("seal", ["seal"]).unique()];
    let mut world = World::with_indexes(indexes);
    world.parts.planted = planted;
    let (mut step, mut entries) = (world.run(0, |table, parts| table.begin_load(parts)).unwrap(), Vec::new());
    let mut earlier = (world.clone(), model.clone());
    let mut meddle =
        |world: &mut World, model: &mut Model, rng: &mut Rng| match (rng.u32(..30), rng.u32(..600)) {
            (0, key) => _ = (world.write(1, &stored([(key, None)])).unwrap(), model.remove(&key)),
            (1, key) => {
                let row = Row { at: -1, ..row(key) };
                _ = (world.write(1, &stored([(key, Some(row.clone()))])).unwrap(), model.insert(key, row));
            }
            (2, _) => _ = (world.run(1, |table, parts| table.clear(parts)).unwrap(), model.clear()),
            (3, _) => _ = world.run(1, |table, parts| table.begin_backfill(parts)).unwrap(),
            (4, _) => (*world, *model) = earlier.clone(),
            (5..10, _) => earlier = (world.clone(), model.clone()),
            _ => {}
        };
    for batch in 0..4 {
        let rows = Model::from_iter((0..150).map(|n| 4 * n + batch).map(|key| (key, row(key))));
        let changes = stored(rows.iter().map(|(&key, row)| (key, Some(row.clone()))));
        let tries = (0..1 + rng.u8(..20) / 19)
            .map(|_| world.run(0, |table, parts| table.load(parts, &changes, step)));
        let put_off = Vec::from_iter(tries).pop().unwrap().unwrap().put_off;
        step = step.map(LoadStep::next).filter(|_| put_off.is_some());
        entries.extend(put_off.into_iter().flatten());
        model.extend(rows);
        meddle(&mut world, &mut model, &mut rng);
    }
    entries.sort();
    for batch in entries.chunks(500) {
        let is_in_step =
            |&step: &_| world.run(0, |table, parts| table.add_loaded(parts, batch, step)).unwrap();
        step = step.filter(is_in_step).map(LoadStep::next);
        meddle(&mut world, &mut model, &mut rng);
    }
    let was_put_off = world.run(0, |table, _| table.end_load(step)).unwrap() && step.is_some();
    while let Some(begun) = world.run(0, |table, parts| table.begin_backfill(parts)).unwrap() {
        let page = world.run(0, |table, parts| table.next_page(parts, &begun, usize::MAX)).unwrap().unwrap();
        world
            .run(0, |table, parts| table.fill(parts, &page).and_then(|_| table.end_backfill(&page, true)))
            .unwrap();
    }
    assert_eq!(world.run(0, |table, _| Ok(table.indexes().len())).unwrap(), 3);
    world.must_hold(&model);
    was_put_off
}

#[test]
fn a_load_leaves_just_the_entries_of_the_rows_whatever_others_do() {
    let undisturbed = (0..200).filter(|&seed| load_among_others(seed, None)).count();
    assert!((20..150).contains(&undisturbed), "{undisturbed}");
    let is_caught =
        |seed| std::panic::catch_unwind(|| load_among_others(seed, Some(Bug::WriteUnseenByLoad))).is_err();
    assert!((0..200).any(is_caught));
}

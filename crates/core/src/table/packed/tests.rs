use super::*;
use crate::types::messages::LONGEST_PACKED;
use std::collections::BTreeMap;

const ALL: RangeInclusive<ObjectId> = ObjectId(0)..=ObjectId(u64::MAX);

type Model = BTreeMap<ObjectId, (Vec<u8>, Epoch, bool)>;

fn seen(stored: Stored) -> (Vec<u8>, Epoch, bool) {
    (stored.to_value().to_vec(), stored.logged(), stored.is_plain)
}

fn contents(table: &PackedTable) -> Model {
    table.iter().map(|(object, stored)| (object, seen(stored))).collect()
}

fn allocated_bytes(table: &PackedTable) -> usize {
    table.parts.iter().map(|(_, part)| part.allocated_bytes()).sum()
}

fn filled(ids: &[ObjectId], len: usize) -> PackedTable {
    let (mut table, value) = (PackedTable::new(USUAL_PART_BYTES), vec![7; len]);
    ids.iter().for_each(|&id| table.insert(id, value[..].into()));
    table
}

fn random_ids(seed: u64, count: usize) -> Vec<ObjectId> {
    let mut rng = fastrand::Rng::with_seed(seed);
    (0..count).map(|_| ObjectId(rng.u64(..))).collect()
}

#[test]
fn the_table_agrees_with_a_tree_as_its_parts_split_and_are_repacked_and_a_clone_stays_as_it_was() {
    let mut rng = fastrand::Rng::with_seed(1);
    for (ids, part_bytes) in [(1, 1), (40, 1), (300, 4000), (3000, 200_000)] {
        let (mut table, mut model) = (PackedTable::new(part_bytes), Model::new());
        let mut earlier = (table.clone(), model.clone());
        let ids = Vec::from_iter((0..ids).map(|n| ObjectId([n, u64::MAX - n, rng.u64(..)][rng.usize(..3)])));
        for step in 0..60_000 {
            let (object, emptying) = (ids[rng.usize(..ids.len())], step / 10_000 % 2 == 1);
            let logged = Epoch(rng.u64(..1 << 60));
            let len = [0, 60, rng.usize(..200), LONGEST_PACKED, LONGEST_PACKED + 1, 3000][rng.usize(..6)];
            let (value, is_plain) = (Vec::from_iter((0..len).map(|at| (at + step) as u8)), rng.bool());
            match rng.u8(..if emptying { 30 } else { 5 }) {
                0 => {
                    let old = model.get_mut(&object).map(|old| old.1 = old.1.max(logged));
                    assert_eq!(table.raise_logged(object, logged), old.is_some());
                }
                1..4 => {
                    let shared = ValueRef::Shared(value[..].into());
                    let new = NewValue { value: if rng.bool() { shared } else { value[..].into() }, logged };
                    table.replace(object, Some(new), |old, new| {
                        assert_eq!((old.map(seen).as_ref(), new), (model.get(&object), &value[..]));
                        is_plain
                    });
                    model.insert(object, (value, logged, is_plain));
                }
                _ => table.replace(object, None, |old, _| {
                    assert_eq!(old.map(seen), model.remove(&object));
                    false
                }),
            }
            assert_eq!(table.get(object).map(seen).as_ref(), model.get(&object));
            if step % 2000 == 0 {
                table.prefetch(ids.iter().copied());
                assert_eq!((contents(&table), contents(&earlier.0)), (model.clone(), earlier.1));
                earlier = (table.clone(), model.clone());
            }
        }
        assert!(ids.len() == 1 || table.parts.len() > 4);
    }
}

#[test]
fn pages_walk_any_range_in_order_and_hold_only_what_is_wanted() {
    let (mut rng, mut table) = (fastrand::Rng::with_seed(1), PackedTable::new(4000));
    let mut ids = [random_ids(2, 3000), vec![ObjectId(0), ObjectId(u64::MAX)]].concat();
    ids.iter().for_each(|&id| table.insert(id, id.0.to_le_bytes()[..].into()));
    ids.sort();
    for range in [ALL, ids[7]..=ids[2000], ids[9]..=ids[9], ids[900]..=ids[9]] {
        for one_in in [1, 3, 200] {
            let (mut walked, mut cursor) = (Vec::new(), Some(*range.start()));
            while let Some(from) = cursor {
                let size = PageSize { objects: rng.usize(0..40), bytes: rng.usize(0..600) };
                let (page, next) = table.page(from..=*range.end(), size, |_, value| value[0] % one_in == 0);
                assert!(page.len() <= size.objects.max(1));
                walked.extend(page.iter().map(|&(id, _)| id));
                cursor = next;
            }
            let expected = ids.iter().filter(|id| range.contains(id) && (id.0 as u8).is_multiple_of(one_in));
            assert_eq!(walked, Vec::from_iter(expected.copied()));
        }
    }
}

#[test]
fn a_page_looks_at_a_bounded_number_of_objects_however_the_ids_lie_and_however_few_are_wanted() {
    let rising = Vec::from_iter((0..400_000).map(ObjectId));
    for ids in [random_ids(1, 400_000), rising] {
        let table = filled(&ids, 10);
        for (wants_all, most) in [(true, 22_000), (false, MOST_PASSED + 22_000)] {
            let looks = std::cell::Cell::new(0);
            let (_, next) = table.page(ALL, PageSize { objects: 10, bytes: 1000 }, |_, _| {
                looks.update(|looks| looks + 1);
                wants_all
            });
            assert!(next.is_some() && looks.get() <= most, "{looks:?}");
        }
    }
}

#[test]
fn a_redis_key_of_16_bytes_with_a_value_of_30_takes_at_most_110() {
    let ids = random_ids(1, 500_000);
    for count in [100_000, 170_000, 290_000, 500_000] {
        let each = allocated_bytes(&filled(&ids[..count], 59)) / count;
        assert!(each <= 110, "{each} bytes for each of {count}");
    }
}

#[test]
fn memory_comes_back_when_values_shrink_or_go() {
    let ids = random_ids(1, 50_000);
    for shrinks in [false, true] {
        let mut table = filled(&ids, 900);
        for &id in &ids[1000..] {
            let new = shrinks.then(|| NewValue { value: b"x"[..].into(), logged: Epoch(0) });
            table.replace(id, new, |_, _| false);
        }
        assert!(allocated_bytes(&table) < 50_000 * 900 / 8, "{}", allocated_bytes(&table));
    }
}

#[test]
fn large_values_are_shared_and_move_once_most_of_their_like_have_gone() {
    let ids = random_ids(1, 2000);
    let mut table = filled(&ids, 10_000);
    let before = table.get(ids[0]).unwrap().to_value();
    ids[1..].iter().for_each(|&id| table.insert(id, [8; 10_100][..].into()));
    assert_eq!(table.get(ids[0]).unwrap().bytes().as_ptr(), before.as_ptr());
    ids[1..].iter().for_each(|&id| table.replace(id, None, |_, _| false));
    assert_ne!(table.get(ids[0]).unwrap().bytes().as_ptr(), before.as_ptr());
}

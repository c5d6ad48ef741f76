//! Large values whose parts come in another order each time, and are much alike.

use super::*;
use std::time::{Duration, Instant};

/// Work that grew with the square of this would take hours.
const ITEMS: u32 = 200_000;
const LIMIT: Duration = Duration::from_secs(60);

#[track_caller]
fn timed<T: Storable>(old: &impl Storable) -> Checked<T> {
    let start = Instant::now();
    let read = change(old);
    assert!(start.elapsed() < LIMIT, "it took {:?}", start.elapsed());
    read
}

#[track_caller]
fn survives<T: Storable>(value: T) {
    assert!(timed::<T>(&value).unwrap() == value);
}

/// They differ only in their order.
fn flags(n: u32) -> [bool; 20] {
    std::array::from_fn(|bit| n >> bit & 1 == 1)
}

#[test]
fn hash_sets_and_maps_read_back_in_linear_time() {
    survives(HashSet::<_>::from_iter((0..ITEMS).map(flags)));
    survives(HashMap::<_, _>::from_iter((0..ITEMS).map(|n| (flags(n).to_vec(), n))));
    survives(HashMap::<_, HashSet<_>>::from_iter((0..500).map(|n| (n.to_string(), (0..n).collect()))));
}

#[test]
fn the_items_of_a_large_set_gain_a_field_and_lose_nothing() {
    ordered! { struct Noted<T> { note: Option<u8>, field: T } }
    let old = Vec::from_iter((0..ITEMS).map(|n| Field { field: flags(n) }));
    assert_eq!(timed::<HashSet<Noted<[bool; 20]>>>(&old).map(|set| set.len()), Ok(old.len()));
    let mut numbers = Vec::from_iter((0..ITEMS).map(|n| json!({"field": [n + 1, n]})));
    assert!(timed::<HashSet<Noted<BTreeSet<u32>>>>(&numbers).is_ok());
    numbers.push(json!({"field": [0], "dropped": 1}));
    assert!(timed::<HashSet<Noted<BTreeSet<u32>>>>(&numbers).is_err());
}

/// Each has a list that its type sorts, and one has a list where the rest have a tuple. So each is like all that have as
/// many flags set.
#[test]
fn a_search_among_items_that_are_too_alike_ends_with_a_refusal() {
    type Items = HashSet<(Untagged<[bool; 20], Vec<bool>>, BTreeSet<u8>)>;
    let old = |items| {
        let flags = (0..items).map(|n| flags(n).to_vec()).chain([vec![]]);
        Vec::from_iter(flags.map(|flags| (flags, [2, 1])))
    };
    assert!(timed::<Items>(&old(100)).is_ok());
    assert!(timed::<Items>(&old(ITEMS)).is_err());
}

#[test]
fn items_that_hold_a_set_are_told_apart_by_the_order_of_a_tuple() {
    let old = Vec::from_iter((0..ITEMS).map(|n| (flags(n), [2, 1])));
    assert!(timed::<HashSet<([bool; 20], BTreeSet<u8>)>>(&old).is_ok());
}

#[test]
fn an_item_does_not_take_the_partner_of_another_that_holds_more() {
    let goods = |n: u8| BTreeMap::from_iter((0..4u8).filter(|bit| n >> bit & 1 == 1).map(|bit| (bit, 1)));
    let lists = [Untagged::A((300u16, 1u8)), Untagged::B(vec![1u16, 300])];
    for _ in 0..500 {
        survives(HashSet::<_>::from_iter((0..4).map(goods)));
        survives(HashSet::from(lists.clone()));
    }
}

#[test]
fn sets_within_sets_do_not_double_the_work_at_each_level() {
    ordered! { struct Tree { rank: u8, within: BTreeSet<Tree> } }
    let leaf = |rank| json!({"rank": rank, "within": []});
    let chain = |end| (0..100).fold(end, |deep, _| json!({"rank": 0, "within": [deep, leaf(2), leaf(1)]}));
    assert!(timed::<Tree>(&chain(leaf(0))).is_ok());
    assert!(timed::<Tree>(&chain(json!({"rank": 0, "within": [leaf(1), leaf(1)]}))).is_err());
}

#[test]
fn a_nan_costs_no_more_for_lying_deep() {
    let nans = Value::Array(vec![f64::NAN.into(); ITEMS as usize]);
    assert!(timed::<Value>(&(0..100).fold(nans, |deep, _| Value::Array(vec![deep]))).is_ok());
}

//! Whichever declared type stored a value, and whatever options the types have, a read gives its meaning or an error.

use super::*;

/// Hours or minutes, and a pilot.
trait Version: Storable + 'static {
    fn of(meaning: Meaning) -> Self;
    fn meaning(self) -> Meaning;
}

/// The time is in seconds.
type Meaning = (Option<u32>, Option<String>);

macro_rules! versions {
    ($($name:ident { $(#[$option:meta])? $time:ident / $unit:literal $(, $other:ident: $rest:ty)? })*) => {$(
        stored! {
            #[derive(Default)]
            struct $name { $(#[$option])? $time: Option<u32>, pilot: Option<String>, $(#[serde(flatten)] $other: $rest)? }
        }

        impl Version for $name {
            fn of((seconds, pilot): Meaning) -> $name {
                $name { $time: seconds.map(|seconds| seconds / $unit), pilot, $($other: <$rest>::default())? }
            }

            fn meaning(self) -> Meaning {
                (self.$time.map(|time| time * $unit), self.pilot)
            }
        }
    )*};
}

versions! {
    Hours { hours / 3600 }
    OpenHours { hours / 3600, other: OtherFields }
    SparseHours { #[serde(skip_serializing_if = "Option::is_none")] hours / 3600, other: OtherFields }
    UsualHours { #[serde(default = "two", skip_serializing_if = "is_two")] hours / 3600 }
    Minutes { minutes / 60 }
    OpenMinutes { minutes / 60, other: OtherFields }
    MappedMinutes { minutes / 60, other: HashMap<String, serde_json::Value> }
    SparseMinutes { #[serde(skip_serializing_if = "Option::is_none")] minutes / 60, other: OtherFields }
}

fn two() -> Option<u32> {
    Some(2)
}

fn is_two(hours: &Option<u32>) -> bool {
    *hours == two()
}

fn declaring<Old: Version, New: Version>() -> Upgrades<New> {
    let mut upgrades = Upgrades::NONE;
    upgrades.add(|old: Old| Ok(New::of(old.meaning())));
    upgrades
}

/// Returns how many reads were refused.
fn refusals<Old: Version, New: Version>() -> usize {
    let (upgrades, mut rng, mut refused) = (declaring::<Old, New>(), fastrand::Rng::with_seed(1), 0);
    for _ in 0..100 {
        let meant = (rng.bool().then(|| rng.u32(..4) * 3600), rng.bool().then(|| "Ada".to_owned()));
        let new = New::of(meant.clone());
        let reads = [encode(&Old::of(meant.clone())), encode(&new)].map(|stored| {
            let (kind, bytes) = stored.unwrap();
            upgrades.decode(kind, &bytes)
        });
        assert_eq!(upgrades.encode(&new).is_ok(), reads[1].is_ok(), "`set` takes what `get` does: {new:?}");
        for read in reads {
            match read {
                Ok(read) => assert_eq!(read.meaning(), meant, "{}", std::any::type_name::<(Old, New)>()),
                Err(_) => refused += 1,
            }
        }
    }
    refused
}

/// A rolling change goes through both directions.
macro_rules! refusals {
    ($($old:ty),* => $new:tt) => { 0 $(+ refusals!(@ $old, $new))* };
    (@ $old:ty, [$($new:ty),*]) => { 0 $(+ refusals::<$old, $new>() + refusals::<$new, $old>())* };
}

#[test]
fn types_that_store_all_their_fields_always_read_as_they_were_meant() {
    assert_eq!(refusals!(Hours, OpenHours => [Minutes, OpenMinutes, MappedMinutes]), 0);
}

#[test]
fn types_that_leave_fields_out_read_as_they_were_meant_or_are_refused() {
    assert!(
        refusals!(Hours, OpenHours, SparseHours, UsualHours => [Minutes, OpenMinutes, SparseMinutes]) > 0
    );
}

#[test]
fn a_value_from_before_an_added_field_is_upgraded_though_the_new_type_could_carry_it() {
    let (kind, bytes) = encode(&json!({"hours": 3})).unwrap();
    let read = declaring::<OpenHours, OpenMinutes>().decode(kind, &bytes);
    assert_eq!(read.unwrap().minutes, Some(180));
}

#[test]
fn a_struct_that_follows_a_map_reads_both() {
    let mut upgrades = Upgrades::NONE;
    upgrades.add(|old: BTreeMap<String, u32>| Ok(Seat { row: old["line"], price: 199 }));
    for (kind, bytes) in [encode(&json!({"line": 7})).unwrap(), upgrades.encode(&SEAT).unwrap()] {
        assert_eq!(upgrades.decode(kind, &bytes), Ok(SEAT));
    }
}

#[test]
fn a_struct_and_a_map_that_each_add_another_field_do_not_give_way() {
    stored! {
        struct Needs { cranes: u32, #[serde(default)] tugs: u32 }
        struct Piloted { field: BTreeMap<String, u32>, pilot: Option<String> }
    }
    let mut upgrades = Upgrades::NONE;
    upgrades.add(|Field { field: Needs { cranes, tugs } }| {
        Ok(Piloted { field: [("cranes".into(), cranes), ("tugs".into(), tugs)].into(), pilot: None })
    });
    assert_eq!(read_by(&upgrades, json!({"field": {"cranes": 3}})), Err(AMBIGUOUS.into()));
}

#[test]
fn a_declared_upgrade_drops_a_field_that_the_new_type_could_carry() {
    let mut upgrades = Upgrades::NONE;
    upgrades.add(|old: Flattened<Seat>| Ok(Flattened { id: old.id, rest: OtherFields::default() }));
    let read = read_by(&upgrades, Flattened { id: 1, rest: SEAT });
    assert_eq!(read, Ok(Flattened { id: 1, rest: OtherFields::default() }));
}

#[test]
fn readings_must_agree_in_the_order_of_a_list_but_not_of_a_set() {
    let mut route = Upgrades::NONE;
    route.add(|(to, from): (u32, u32)| Ok(vec![from, to]));
    assert_eq!(read_by(&route, (1, 2)), Err(AMBIGUOUS.into()));
    let mut berths = Upgrades::NONE;
    berths.add(|old: HashSet<u16>| Ok(HashSet::<u32>::from_iter(old.into_iter().map(u32::from))));
    assert_eq!(read_by(&berths, HashSet::<u16>::from_iter(0..50)), Ok((0..50).collect()));
}

/// A hub compares this count with its caller's.
#[test]
fn a_carried_field_counts_though_a_map_has_a_key_of_its_name() {
    let (kind, bytes) = encode(&json!([{"tugs": 1}, {"id": 1, "tugs": 3}])).unwrap();
    let read: (BTreeMap<String, u32>, Flattened<OtherFields>) = decode(kind, &bytes).unwrap();
    assert_eq!(map_keys(&read).unwrap().count, 2);
}

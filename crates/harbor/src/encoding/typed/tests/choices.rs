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

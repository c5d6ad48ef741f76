//! Fields that are renamed, retired, or converted by the type's own code.

use super::*;
use serde_json::Value as Json;
use std::cell::Cell;
use std::num::Saturating;

stored! {
    #[derive(Eq, PartialOrd, Ord)]
    struct Renamed<T> { #[serde(alias = "field")] new: T }
    #[derive(Eq, PartialOrd, Ord)]
    struct Sku(String);
}

#[track_caller]
fn is_read<T: Stored>(old: impl Stored) {
    assert_eq!(change::<T>(&old).err(), None);
}

fn roles() -> BTreeSet<String> {
    ["user".into()].into()
}

#[test]
fn no_number_or_byte_string_is_changed_under_an_alias() {
    fn or_zero<'a, D: serde::Deserializer<'a>>(reader: D) -> Result<u8, D::Error> {
        Ok(serde_json::from_value(Json::deserialize(reader)?).unwrap_or_default())
    }
    stored! { struct Lenient { #[serde(alias = "field", deserialize_with = "or_zero")] new: u8 } }
    let bytes = |bytes: &[u8]| Field { field: ByteBuf::from(bytes) };
    is_no::<Renamed<[u8; 4]>>(bytes(&[1, 1, 2, 3, 4, 5]));
    is_no::<Renamed<BTreeSet<u8>>>(bytes(&[1, 1, 2]));
    is_no::<Renamed<Saturating<u8>>>(Field { field: 300 });
    is_no::<Flattened<Load<Saturating<u8>>>>(json!({"id": 1, "Old": 300}));
    is_no::<Lenient>(Field { field: 300 });
    becomes(Field { field: 255 }, Renamed { new: Saturating(255u8) });
    becomes(Field { field: 200 }, Lenient { new: 200 });
}

#[test]
fn a_dropped_list_hides_no_duplicate_in_an_upgrade() {
    stored! {
        #[serde(untagged)]
        enum Version { New { millis: u32, new: BTreeSet<u8> }, Old { secs: u32, old: BTreeSet<u8> } }
        #[derive(Eq, PartialOrd, Ord)]
        #[serde(from = "Version")]
        struct Job { millis: u32, new: BTreeSet<u8> }
    }
    impl From<Version> for Job {
        fn from(version: Version) -> Job {
            match version {
                Version::New { millis, new } => Job { millis, new },
                Version::Old { secs, old } => Job { millis: secs * 1000, new: old },
            }
        }
    }
    let (bad, sound) = ([1, 1], [1, 2]);
    let job = |secs, old| json!({"secs": secs, "old": old, "gone": ["x"]});
    is_no::<Job>(job(1, bad));
    is_no::<BTreeSet<Job>>(json!([job(3, sound), job(1, bad), job(2, sound)]));
    becomes(job(1, sound), Job { millis: 1000, new: sound.into() });
    is_read::<BTreeSet<Job>>(json!([job(3, sound), job(1, sound), job(2, sound)]));
}

#[test]
fn a_number_that_does_not_fit_does_not_empty_a_flattened_option() {
    type Open<T> = Flattened<Option<T>>;
    is_no::<Open<Field<u8>>>(json!({"id": 1, "field": 300}));
    is_no::<Open<Renamed<Vec<u8>>>>(json!({"id": 1, "field": [1, -1]}));
    is_no::<Vec<Open<Field<u8>>>>(json!([{"id": 1, "field": 200}, {"id": 2, "field": 300, "dropped": 1}]));
    becomes(json!({"id": 1, "field": 200}), Flattened { id: 1, rest: Some(Field { field: 200u8 }) });
    becomes(json!({"id": 1, "dropped": 300}), Flattened { id: 1, rest: None::<Field<u8>> });
    becomes(json!({"field": 300, "dropped": 300}), Field { field: Untagged::<u8, u16>::B(300) });
}

#[test]
fn nor_does_a_new_field_with_no_default() {
    stored! {
        struct Priced { price: u32, row: u32 }
        struct Grown<T> { #[serde(default)] count: u8, #[serde(flatten)] rest: Option<T> }
        struct Open { #[serde(flatten)] seat: Option<Priced>, #[serde(flatten)] rest: BTreeMap<String, u8> }
    }
    is_no::<Flattened<Option<Seat>>>(json!({"id": 1, "row": 7}));
    is_no::<Flattened<Option<Priced>>>(json!({"id": 1, "row": 7, "dropped": 1}));
    is_no::<Grown<Priced>>(json!({"row": 0}));
    is_no::<Open>(json!({"deck": 1, "row": 7, "tier": 2}));
    becomes(json!({"dropped": 0}), Grown::<Priced> { count: 0, rest: None });
}

#[test]
fn nor_does_any_other_error() {
    type Open<T> = Flattened<Option<T>>;
    for field in [json!("text"), json!(null), json!(1.5), json!([]), json!({"a": 1})] {
        is_no::<Open<Field<u8>>>(json!({"id": 1, "field": field}));
        is_no::<Open<Untagged<Seat, Field<u8>>>>(json!({"id": 1, "field": field}));
        is_no::<Open<Tagged<u8>>>(json!({"id": 1, "type": "Full", "field": field}));
        is_no::<Open<Load<u8>>>(json!({"id": 1, "New": field}));
    }
    is_no::<Open<BTreeMap<String, u8>>>(json!({"id": 1, "a": "text", "b": "text"}));
    is_no::<Open<Field<Seat>>>(json!({"id": 1, "field": {"row": 7}}));
    is_no::<Open<Field<Class>>>(json!({"id": 1, "field": "Third"}));
    is_no::<Open<Tagged<u8>>>(json!({"id": 1, "type": "Gone"}));
    becomes(json!({"id": 1, "dropped": 1}), Flattened { id: 1, rest: None::<Tagged<u8>> });
    becomes(json!({"id": 1, "dropped": 1}), Flattened { id: 1, rest: None::<Untagged<Seat, Field<u8>>> });
}

#[test]
fn nor_one_beside_an_item_that_reads_the_field_and_does_not_write_it() {
    fn usual() -> u8 {
        5
    }
    stored! { struct Sparse { #[serde(default = "usual", skip_serializing_if = "is_usual")] field: u8, row: u8 } }
    fn is_usual(field: &u8) -> bool {
        *field == usual()
    }
    let items = |fields: [u32; 3]| json!(fields.map(|field| json!({"id": 1, "field": field, "row": 7})));
    is_no::<Vec<Flattened<Option<Sparse>>>>(items([5, 300, 5]));
    is_no::<Vec<Flattened<Option<Sparse>>>>(items([300, 5, 6]));
    is_read::<Vec<Flattened<Option<Sparse>>>>(items([5, 6, 5]));
}

#[test]
fn nor_one_in_a_field_that_is_only_read() {
    stored! { struct Retired { #[serde(default, skip_serializing)] field: u8, row: u8 } }
    let items = |fields: [u32; 3]| json!(fields.map(|field| json!({"id": 1, "field": field, "row": 7})));
    is_no::<Vec<Flattened<Option<Retired>>>>(items([1, 2, 300]));
    is_read::<Vec<Flattened<Option<Retired>>>>(items([1, 2, 3]));
}

stored! {
    struct OldTicket { id: u8, #[serde(flatten)] old: Option<Seat>, seat: Option<Seat> }
    #[serde(from = "OldTicket")]
    struct Ticket { id: u8, seat: Option<Seat> }
}

impl From<OldTicket> for Ticket {
    fn from(OldTicket { id, old, seat }: OldTicket) -> Ticket {
        Ticket { id, seat: seat.or(old) }
    }
}

#[test]
fn nor_one_in_an_old_version_that_alone_is_flattened() {
    assert_eq!(change::<Ticket>(&json!({"id": 1, "row": -1, "price": 1})).ok(), None);
    assert_eq!(change::<Ticket>(&json!({"id": 1, "row": 7})).ok(), None);
    becomes(json!({"id": 1, "dropped": 1}), Ticket { id: 1, seat: None });
    is_read::<Ticket>(json!({"id": 1, "row": 7, "price": 1, "dropped": 1}));
    stored! { struct Retired { id: u8, #[serde(flatten, skip_serializing)] seat: Option<Seat> } }
    is_read::<Vec<Retired>>(json!([{"id": 1, "row": 7, "price": 1}, {"id": 2}]));
}

#[test]
fn even_if_that_version_is_read_from_serdes_buffer() {
    let read = change::<Tagged<Ticket>>(&json!({"type": "Full", "field": {"id": 1, "row": 7}}));
    expect_failure(217, "seat: None", || assert_eq!(read.ok(), None));
}

#[test]
fn or_if_the_upgrade_writes_no_new_field() {
    let read = change::<Ticket>(&json!({"id": 1, "row": 7, "seat": null}));
    expect_failure(217, "seat: None", || assert_eq!(read.ok(), None));
}

#[test]
fn nor_one_in_a_map_that_may_not_be_empty() {
    stored! {
        #[serde(try_from = "BTreeMap<String, u8>")]
        struct Counts(BTreeMap<String, u8>);
    }
    impl TryFrom<BTreeMap<String, u8>> for Counts {
        type Error = &'static str;
        fn try_from(counts: BTreeMap<String, u8>) -> Result<Counts, &'static str> {
            if counts.contains_key("a") { Ok(Counts(counts)) } else { Err("it has no `a`") }
        }
    }
    is_no::<Flattened<Option<Counts>>>(json!({"id": 1, "a": 1, "b": 300}));
    is_no::<Flattened<Option<Counts>>>(json!({"id": 1, "a": "text"}));
    is_no::<Flattened<Option<Counts>>>(json!({"id": 1, "b": 1}));
    is_read::<Flattened<Option<Counts>>>(json!({"id": 1, "a": 1, "b": 30}));
    // This map is a variant, and fails whatever is dropped.
    for dropped in [json!("text"), json!(5)] {
        let old = json!({"dropped": dropped, "field": 1, "id": 1});
        is_read::<Untagged<BTreeMap<String, String>, Flattened<Field<u8>>>>(old);
    }
}

#[test]
fn a_field_is_dropped_beside_a_variant_that_denies_unknown_ones() {
    stored! {
        #[serde(deny_unknown_fields)]
        struct Link { url: String }
    }
    type Open = Flattened<Option<Untagged<Link, Seat>>>;
    is_read::<Untagged<Link, Flattened<Field<u8>>>>(json!({"dropped": 1, "field": 1, "id": 1}));
    is_read::<Open>(json!({"dropped": 1, "id": 1}));
    is_read::<Open>(json!({"dropped": 1, "gone": 1, "id": 1}));
    is_no::<Open>(json!({"dropped": 1, "id": 1, "url": "a"}));
}

#[test]
fn a_field_that_may_fail_unseen_is_no_longer_written() {
    fn or_none<'a, D: serde::Deserializer<'a>>(reader: D) -> Result<Option<u8>, D::Error> {
        Ok(Option::deserialize(reader).unwrap_or_default())
    }
    stored! {
        struct Sparse<T> { #[serde(skip_serializing_if = "Option::is_none")] field: Option<T> }
        struct Lenient { #[serde(default, deserialize_with = "or_none", skip_serializing_if = "Option::is_none")] field: Option<u8> }
        struct Grown { field: Option<Untagged<u8, String>>, added: u8 }
        struct Seated { #[serde(flatten)] lenient: Lenient, #[serde(flatten)] seat: Seat }
        struct Query<T> { id: u8, #[serde(flatten)] options: T, #[serde(flatten)] seat: Option<Seat> }
    }
    is_read::<Query<Option<Sparse<u8>>>>(json!({"id": 1, "field": null}));
    is_read::<Query<Lenient>>(json!({"id": 1, "field": null}));
    is_no::<Query<Option<Grown>>>(json!({"id": 1, "field": null}));
    is_no::<Query<Option<Sparse<u8>>>>(json!({"id": 1, "field": 300}));
    is_no::<Query<Option<Sparse<u8>>>>(json!({"id": 1, "field": null, "row": 7}));
    is_no::<Query<Option<Seated>>>(json!({"id": 1, "field": 5}));
}

/// Declares a type that is made of an `old` field by the type's own code.
macro_rules! upgrade {
    ($name:ident, $raw:ident, $from:literal, |$old:ident: $old_type:ty| -> $new_type:ty $new:block) => {
        stored! {
            struct $raw { id: Option<u8>, old: Option<$old_type>, new: Option<$new_type> }
            #[derive(Eq, PartialOrd, Ord)]
            #[serde(from = $from)]
            struct $name { id: Option<u8>, new: $new_type }
        }
        impl From<$raw> for $name {
            fn from($raw { id, old, new }: $raw) -> $name {
                $name { id, new: new.or(old.map(|$old| $new)).unwrap_or_default() }
            }
        }
    };
}

#[test]
fn an_upgrade_may_rearrange_a_list_in_the_items_of_a_set() {
    upgrade!(Pin, RawPin, "RawPin", |at: (u8, u8)| -> (u8, u8) { (at.1, at.0) });
    upgrade!(Span, RawSpan, "RawSpan", |at: (u8, u8)| -> (u8, u8) { (at.0, at.0.wrapping_add(at.1)) });
    upgrade!(Tail, RawTail, "RawTail", |path: Vec<u8>| -> Vec<u8> { path.into_iter().skip(1).collect() });
    let sets: [&[[u8; 2]]; 4] =
        [&[[59, 10], [60, 9]], &[[0, 10], [10, 10], [0, 20]], &[[1, 2], [2, 1]], &[[1, 2], [1, 2], [2, 1]]];
    for set in sets {
        let items = Vec::from_iter(set.iter().enumerate().map(|(id, old)| json!({"id": id, "old": old})));
        is_read::<BTreeSet<Pin>>(items.clone());
        is_read::<BTreeSet<Span>>(items.clone());
        is_read::<BTreeSet<Tail>>(items);
    }
}

#[test]
fn an_upgrade_may_split_a_list_that_has_duplicates() {
    upgrade!(Log, RawLog, "RawLog", |states: Vec<u8>| -> (Option<u8>, Vec<u8>) {
        (states.first().copied(), states.into_iter().skip(1).collect())
    });
    is_read::<Log>(json!({"old": [1, 2, 1]}));
    is_read::<Log>(json!({"old": [1, 1, 2, 3]}));
}

/// Neither takes its old fields beside its new ones.
#[test]
fn nothing_is_changed_on_its_way_from_a_strict_or_a_tagged_version() {
    macro_rules! versions {
        ($(#[$attribute:meta])*, $version:ident, $job:ident, $name:literal) => {
            stored! {
                $(#[$attribute])*
                enum $version<T> { Old { secs: u32, old: T, laps: Vec<u8> }, New { millis: u32, new: T } }
                #[derive(Eq, PartialOrd, Ord)]
                #[serde(from = $name, into = $name)]
                struct $job<T: Clone> { millis: u32, new: T }
            }
            impl<T: Clone> From<$version<T>> for $job<T> {
                fn from(version: $version<T>) -> Self {
                    match version {
                        $version::Old { secs, old, .. } => $job { millis: secs * 1000, new: old },
                        $version::New { millis, new } => $job { millis, new },
                    }
                }
            }
            impl<T: Clone> From<$job<T>> for $version<T> {
                fn from($job { millis, new }: $job<T>) -> Self {
                    $version::New { millis, new }
                }
            }
            {
                fn check<T: Stored + Clone + Ord>(bad: impl Stored + Clone, sound: impl Stored + Clone, new: T) {
                    fn job<T>(secs: u32, old: T) -> $version<T> {
                        $version::Old { secs, old, laps: vec![1] }
                    }
                    is_no::<$job<T>>(job(1, bad.clone()));
                    is_no::<BTreeSet<$job<T>>>([3, 1, 2].map(|secs| job(secs, bad.clone())));
                    is_read::<BTreeSet<$job<T>>>([3, 1, 2].map(|secs| job(secs, sound.clone())));
                    becomes(job(1, sound), $job { millis: 1000, new });
                }
                check(vec![1u16, 1], vec![2u16, 1], BTreeSet::from([1u8, 2]));
                check(300u16, 255u16, Saturating(255u8));
                check(json!({"Oil": 1, "Ore": 1}), json!({"Oil": 1}), BTreeMap::from([(Bulk::Other, 1u8)]));
                check(json!({"field": [1, 1]}), json!({"field": [1], "dropped": 1}), Renamed { new: BTreeSet::from([1u8]) });
            }
        };
    }
    versions!(#[serde(untagged, deny_unknown_fields)], Strict, StrictJob, "Strict<T>");
    versions!(#[serde(tag = "version")], Inner, InnerJob, "Inner<T>");
    versions!(, Outer, OuterJob, "Outer<T>");
}

/// The upgrade counts the items of the old `field`, and may keep them `within`.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Untagged<Current, Field<BTreeSet<u8>>>")]
struct Moved<const KEEPS: bool> {
    count: usize,
    within: Option<Field<BTreeSet<u8>>>,
}

stored! { struct Current { count: usize, within: Option<Field<BTreeSet<u8>>> } }

impl<const KEEPS: bool> From<Untagged<Current, Field<BTreeSet<u8>>>> for Moved<KEEPS> {
    fn from(version: Untagged<Current, Field<BTreeSet<u8>>>) -> Self {
        match version {
            Untagged::A(Current { count, within }) => Moved { count, within },
            Untagged::B(old) => Moved { count: old.field.len(), within: KEEPS.then_some(old) },
        }
    }
}

#[test]
fn nor_on_its_way_into_another_struct() {
    assert_eq!(change::<Moved<true>>(&Field { field: [1, 1] }).ok(), None);
    is_read::<Moved<true>>(Field { field: [2, 1] });
}

#[test]
fn nor_before_an_upgrade_computes_with_it() {
    let read = change::<Moved<false>>(&Field { field: [1, 1] });
    expect_failure(172, "count: 1", || assert_eq!(read.ok(), None));
}

#[test]
fn nor_is_a_number_rounded_before_that() {
    stored! {
        #[serde(from = "Untagged<Seat, Field<f32>>")]
        struct Weight { milligrams: u64 }
    }
    impl From<Untagged<Seat, Field<f32>>> for Weight {
        fn from(version: Untagged<Seat, Field<f32>>) -> Weight {
            Weight { milligrams: if let Untagged::B(old) = version { old.field as u64 * 1000 } else { 0 } }
        }
    }
    let read = change::<Weight>(&Field { field: 16_777_217 });
    expect_failure(172, "16777216000", || assert_eq!(read.ok(), None));
}

#[test]
fn a_set_that_an_upgrade_reads_by_itself_drops_no_duplicate() {
    upgrade!(Count, Raw, "Raw", |ids: BTreeSet<u8>| -> usize { ids.len() });
    upgrade!(Kinds, RawKinds, "RawKinds", |ids: Vec<u8>| -> usize { BTreeSet::from_iter(ids).len() });
    assert_eq!(change::<Count>(&json!({"old": [1, 1]})).ok(), None);
    is_read::<Count>(json!({"old": [1, 2], "dropped": [1, 1]}));
    is_read::<Kinds>(json!({"old": [1, 1]}));
}

#[test]
fn nor_does_one_that_is_made_a_vec() {
    upgrade!(Post, Raw, "Raw", |tags: BTreeSet<u8>| -> Vec<u8> { tags.into_iter().collect() });
    is_no::<Post>(json!({"old": [1, 2, 1]}));
    is_no::<Vec<Post>>(json!([{"old": [3]}, {"old": [1, 1]}, {"new": [1]}]));
    becomes(json!({"old": [2, 1]}), Post { id: None, new: vec![1, 2] });
}

#[test]
fn an_upgrade_may_make_a_list_that_only_looks_like_that() {
    upgrade!(First, RawFirst, "RawFirst", |all: Vec<u8>| -> Vec<u8> { all.into_iter().take(2).collect() });
    upgrade!(Last, RawLast, "RawLast", |all: Vec<u8>| -> Vec<u8> { all.into_iter().rev().take(2).collect() });
    upgrade!(Peak, RawPeak, "RawPeak", |all: Vec<u8>| -> (Option<u8>, Vec<u8>) {
        (all.into_iter().max(), vec![1])
    });
    is_read::<First>(json!({"old": [1, 2, 1]}));
    is_read::<Last>(json!({"old": [1, 2, 1]}));
    is_read::<Peak>(json!({"old": [1, 1]}));
}

#[test]
fn an_upgrade_may_drop_duplicates_on_purpose() {
    upgrade!(Post, Raw, "Raw", |tags: Vec<u8>| -> Vec<u8> { Vec::from_iter(BTreeSet::from_iter(tags)) });
    upgrade!(Tags, RawTags, "RawTags", |tags: Vec<u8>| -> BTreeSet<u8> { BTreeSet::from_iter(tags) });
    let old = json!({"old": [1, 2, 1]});
    for problem in [change::<Post>(&old).err(), change::<Tags>(&old).err()] {
        expect_failure(174, "would be changed", || assert_eq!(problem, None));
    }
}

#[test]
fn an_upgrade_may_drop_duplicates_by_chance() {
    upgrade!(Span, RawSpan, "RawSpan", |all: Vec<u8>| -> (u8, u8) {
        (all.iter().copied().min().unwrap_or(0), all.iter().copied().max().unwrap_or(0))
    });
    upgrade!(Last, RawLast, "RawLast", |all: Vec<u8>| -> Vec<u8> { Vec::from_iter(all.last().copied()) });
    is_read::<Span>(json!({"old": [5, 6, 7, 7]}));
    is_read::<Last>(json!({"old": [3, 4]}));
    let span = change::<Span>(&json!({"old": [5, 5, 7]}));
    expect_failure(174, "would be changed", || assert_eq!(span.err(), None));
    let last = change::<Last>(&json!({"old": [4, 4]}));
    expect_failure(174, "would be changed", || assert_eq!(last.err(), None));
}

#[test]
fn a_number_that_an_upgrade_reads_by_itself_is_not_rounded() {
    upgrade!(Weight, Raw, "Raw", |grams: f32| -> u64 { grams as u64 * 1000 });
    assert_eq!(change::<Weight>(&json!({"old": 16_777_217})).ok(), None);
    is_read::<Weight>(json!({"old": 16_777_216}));
}

stored! { struct Added<T, Rest> { added: T, #[serde(flatten)] rest: Rest } }

type Optional<T> = Flattened<Option<T>>;

fn seated() -> Json {
    json!({"id": 1, "row": 7, "price": 199})
}

#[test]
fn a_flattened_option_is_not_emptied_by_a_new_field_beside_its_flattened_ones() {
    fn check<T: Stored + Clone>() {
        let unseated = json!({"id": 2, "dropped": 7});
        let alone = change::<Optional<Added<T, Seat>>>(&seated());
        expect_failure(217, "rest: None", || assert_eq!(alone.ok(), None));
        let last = change::<Vec<Optional<Added<T, Seat>>>>(&json!([unseated, {"id": 3}, seated()]));
        expect_failure(217, "rest: None", || assert_eq!(last.ok(), None));
        becomes(unseated, Optional::<Added<T, Seat>> { id: 2, rest: None });
    }
    check::<u8>();
    check::<String>();
    check::<bool>();
    check::<Vec<u8>>();
    check::<Goods>();
    check::<Class>();
    stored! { struct Two { note: String, paid: bool, #[serde(flatten)] seat: Seat } }
    let read = change::<Optional<Added<u8, Two>>>(&seated());
    expect_failure(217, "rest: None", || assert_eq!(read.ok(), None));
}

#[test]
fn a_field_is_dropped_beside_a_flattened_part_that_lacks_another() {
    stored! {
        struct Usual { #[serde(default)] row: u8 }
        struct Wide { field: u8, added: u8, #[serde(flatten)] seat: Seat }
    }
    is_read::<Optional<Added<u8, Goods>>>(seated());
    is_read::<Optional<Added<u8, BTreeMap<char, u8>>>>(json!({"id": 1, "z": 1}));
    is_read::<Optional<Field<Usual>>>(seated());
    // The later variant has dropped its seat.
    let old = json!({"id": 1, "field": 1, "row": 7, "price": 199});
    is_read::<Flattened<Untagged<Added<u8, Seat>, Field<u8>>>>(old.clone());
    is_read::<Flattened<Untagged<Wide, Field<u8>>>>(old);
}

stored! { struct Note { note: String } }

#[test]
fn also_if_that_part_has_such_a_field_deeper_down() {
    stored! {
        #[serde(tag = "action")]
        enum Action { Ship { dock: u8 }, Cancel { note: String } }
    }
    let old = json!({"id": 1, "note": "n"});
    becomes(old.clone(), Optional::<Added<String, Note>> { id: 1, rest: None });
    becomes(old, Optional::<Action> { id: 1, rest: None });
}

#[test]
fn or_if_it_has_that_field_itself() {
    stored! { struct Gift { to: String, note: String } }
    let read = change::<Optional<Gift>>(&json!({"id": 1, "note": "n"}));
    expect_failure(174, "would be lost", || assert_eq!(read.err(), None));
}

#[test]
fn or_if_it_is_an_earlier_variant_that_needs_no_field_of_the_later_one() {
    stored! {
        struct Card<T> { card: String, field: T, #[serde(flatten)] note: Note }
        struct Usual { card: String, #[serde(default)] field: u8, #[serde(flatten)] note: Note }
        struct Nothing {}
    }
    let cash = || json!({"id": 1, "field": 5, "note": "n"});
    is_read::<Flattened<Untagged<Card<Option<u8>>, Field<u8>>>>(cash());
    is_read::<Flattened<Untagged<Card<u8>, Field<Option<u8>>>>>(cash());
    is_read::<Flattened<Untagged<Card<Option<u8>>, Field<Option<u8>>>>>(cash());
    is_read::<Flattened<Untagged<Usual, Field<u8>>>>(cash());
    is_read::<Flattened<Untagged<Added<String, Note>, Nothing>>>(json!({"id": 1, "note": "n"}));
}

#[test]
fn or_if_the_outer_struct_has_many_fields() {
    stored! {
        #[serde(rename_all = "UPPERCASE")]
        struct Wide {
            a: u8, b: u8, c: u8, d: u8, e: u8, f: u8, g: u8, h: u8,
            i: u8, j: u8, k: u8, l: u8, m: u8, n: u8, o: u8, p: u8,
            #[serde(flatten)] rest: Untagged<Card, Field<u8>>,
        }
        struct Card { card: String, field: u8, #[serde(flatten)] note: Note }
    }
    let mut old = json!({"field": 5, "note": "n"});
    // Capitals are stored first.
    ('A'..='P').for_each(|name| old[name.to_string()] = json!(1));
    is_read::<Wide>(old);
}

/// Given a value that nobody stored, that code might panic, or never end.
#[test]
fn a_dropped_field_runs_no_code_of_a_flattened_none() {
    thread_local!(static RUNS: Cell<usize> = const { Cell::new(0) });
    fn counted<'a, D: serde::Deserializer<'a>, T: Deserialize<'a>>(reader: D) -> Result<T, D::Error> {
        RUNS.set(RUNS.get() + 1);
        T::deserialize(reader)
    }
    stored! {
        struct Backoff { #[serde(deserialize_with = "counted")] factor: u64 }
        struct Peer { #[serde(deserialize_with = "counted")] address: String }
    }
    is_read::<Optional<Backoff>>(json!({"id": 1, "note": "n"}));
    is_read::<Optional<Peer>>(json!({"id": 1, "note": "n"}));
    assert_eq!(RUNS.get(), 0);
}

#[test]
fn a_flattened_option_is_not_emptied_by_a_new_field_of_any_sort() {
    stored! { struct Line { #[serde(alias = "row")] line: u8 } }
    fn check<T: Stored>(old: Json) {
        let read = change::<Optional<T>>(&old);
        expect_failure(217, "rest: None", || assert_eq!(read.ok(), None));
    }
    check::<Added<(u8, u8), Seat>>(seated());
    check::<Added<u8, Goods>>(seated());
    check::<Added<u8, Line>>(seated());
    check::<Added<u8, Seat>>(json!({"id": 1, "row": -1, "price": 199}));
}

#[test]
fn nor_if_its_stored_names_are_gone() {
    let variant = change::<Optional<Load<u8>>>(&json!({"id": 1, "Gone": 1}));
    expect_failure(217, "rest: None", || assert_eq!(variant.ok(), None));
    let fields = change::<Optional<Seat>>(&json!({"id": 1, "line": 7, "cost": 199}));
    expect_failure(217, "rest: None", || assert_eq!(fields.ok(), None));
}

#[test]
fn nor_if_all_that_it_stored_is_blank() {
    stored! {
        struct Lenient { #[serde(default, deserialize_with = "or_none")] note: Option<u8>, added: (u8, u8) }
    }
    fn or_none<'a, D: serde::Deserializer<'a>>(reader: D) -> Result<Option<u8>, D::Error> {
        Ok(Option::deserialize(reader).unwrap_or_default())
    }
    let read = change::<Optional<Lenient>>(&json!({"id": 1, "note": 0}));
    expect_failure(217, "rest: None", || assert_eq!(read.ok(), None));
}

#[test]
fn a_flattened_option_is_not_emptied_before_it_looks_at_its_fields() {
    let read = change::<Flattened<Option<Flattened<Seat>>>>(&json!({"id": 1, "row": 7, "price": 199}));
    expect_failure(217, "rest: None", || assert_eq!(read.ok(), None));
}

#[test]
fn a_variant_that_gains_a_field_does_not_read_as_a_smaller_one() {
    stored! { struct Full { field: u8, name: String, added: u8 } }
    let read = change::<Untagged<Full, Field<u8>>>(&json!({"field": 1, "name": "Ark"}));
    expect_failure(239, "B(Field", || assert_eq!(read.ok(), None));
}

#[test]
fn nor_does_one_whose_field_no_longer_fits() {
    stored! { struct Full { field: u8, row: u8 } }
    let read = change::<Untagged<Full, Field<u8>>>(&json!({"field": 1, "row": 300}));
    expect_failure(239, "B(Field", || assert_eq!(read.ok(), None));
}

#[test]
fn a_flattened_variant_drops_a_field_that_an_earlier_one_has() {
    stored! { struct Row { field: u8, rows: u8 } }
    let read =
        change::<Flattened<Untagged<Row, Seat>>>(&json!({"id": 1, "field": 1, "row": 7, "price": 199}));
    expect_failure(174, "would be lost", || assert_eq!(read.err(), None));
}

#[test]
fn an_upgrade_from_a_flattened_version_may_give_its_default() {
    stored! {
        struct Secs { secs: u32 }
        struct Millis { millis: u32 }
        struct Raw { id: u8, #[serde(flatten)] new: Option<Millis>, #[serde(flatten)] old: Option<Secs> }
        #[serde(from = "Raw")]
        struct Job { id: u8, millis: u32 }
    }
    impl From<Raw> for Job {
        fn from(Raw { id, new, old }: Raw) -> Job {
            let millis = new.map(|new| new.millis).or(old.map(|old| old.secs * 1000));
            Job { id, millis: millis.unwrap_or(30_000) }
        }
    }
    let read = |secs: u32| change::<Job>(&json!({"id": 1, "secs": secs}));
    assert_eq!(read(31), Ok(Job { id: 1, millis: 31_000 }));
    expect_failure(174, "would be lost", || assert_eq!(read(30), Ok(Job { id: 1, millis: 30_000 })));
}

#[test]
fn such_a_default_hides_no_item_whose_option_fails() {
    stored! {
        #[serde(from = "OldTicket")]
        struct Booking { id: u8, seat: Seat }
    }
    impl From<OldTicket> for Booking {
        fn from(OldTicket { id, old, seat }: OldTicket) -> Booking {
            Booking { id, seat: seat.or(old).unwrap_or(Seat { row: 7, price: 199 }) }
        }
    }
    let sound = change::<Vec<Booking>>(&json!([seated(), {"id": 2}]));
    expect_failure(174, "would be lost", || assert_eq!(sound.err(), None));
    for bad in [json!({"id": 2, "row": 7}), json!({"id": 2, "row": 7, "price": -1})] {
        assert_eq!(change::<Vec<Booking>>(&json!([seated(), bad])).ok(), None);
        assert_eq!(change::<Vec<Booking>>(&json!([bad, seated()])).ok(), None);
    }
}

#[test]
fn nor_one_whose_option_fails_at_a_field_that_is_kept() {
    stored! {
        struct Old { secs: u32, owner: String }
        struct Owner { owner: Option<String> }
        struct Raw { urgent: bool, millis: Option<u32>, #[serde(flatten)] old: Option<Old>, #[serde(flatten)] rest: Owner }
        #[serde(from = "Raw")]
        struct Task { urgent: bool, millis: u32, owner: Option<String> }
    }
    impl From<Raw> for Task {
        fn from(Raw { urgent, millis, old, rest }: Raw) -> Task {
            let usual = if urgent { 5_000 } else { 30_000 };
            let millis = millis.or(old.as_ref().map(|old| old.secs * 1000)).unwrap_or(usual);
            Task { urgent, millis, owner: old.map(|old| old.owner).or(rest.owner) }
        }
    }
    stored! { struct First { urgent: bool, secs: u32, owner: Option<String> } }
    let sound = First { urgent: false, secs: 30, owner: Some("a".into()) };
    let bad = First { urgent: true, secs: 30, owner: None };
    for old in [vec![sound.clone(), bad.clone()], vec![bad.clone(), sound], vec![bad]] {
        assert_eq!(change::<Vec<Task>>(&old).ok(), None);
    }
    // In this order, it fails before it looks at `secs`.
    let read = change::<Task>(&json!({"owner": null, "secs": 30, "urgent": true}));
    expect_failure(217, "millis: 5000", || assert_eq!(read.ok(), None));
}

#[test]
fn a_flattened_option_is_not_emptied_at_a_field_that_another_part_keeps() {
    stored! {
        struct Timer { owner: String, secs: u32 }
        struct Owner { owner: Option<String> }
        struct Task { #[serde(flatten)] timer: Option<Timer>, #[serde(flatten)] rest: Owner }
    }
    let read = change::<Task>(&json!({"owner": null, "secs": 30}));
    expect_failure(217, "timer: None", || assert_eq!(read.ok(), None));
}

/// The last item has no old fields, so serde swallows an error.
#[test]
fn an_upgrade_from_a_flattened_version_may_ignore_its_old_fields() {
    let both = json!({"id": 1, "row": 7, "price": 199, "seat": {"row": 7, "price": 199}});
    stored! {
        #[serde(from = "OldTicket")]
        struct Paid { id: u8, seat: Option<Seat>, paid: bool }
    }
    impl From<OldTicket> for Paid {
        fn from(OldTicket { id, old, seat }: OldTicket) -> Paid {
            Paid { id, seat: seat.or(old), paid: false }
        }
    }
    let read = change::<Vec<Paid>>(&json!([both, {"id": 2}]));
    expect_failure(174, "would be lost", || assert_eq!(read.err(), None));
}

#[test]
fn a_variant_far_from_such_an_upgrade_drops_one_field_and_gains_another() {
    stored! { struct Noted { row: u8, note: Option<u8> } }
    let old = json!([{"id": 1, "seat": null}, {"row": 7, "added": 1}]);
    let read = change::<(Ticket, Untagged<Added<u8, Field<u8>>, Noted>)>(&old);
    expect_failure(174, "would be lost", || assert_eq!(read.err(), None));
}

#[test]
fn a_flattened_some_may_write_no_field() {
    fn is_usual(field: &u8) -> bool {
        *field == 5
    }
    fn usual() -> u8 {
        5
    }
    stored! {
        struct Sparse { #[serde(default = "usual", skip_serializing_if = "is_usual")] field: u8 }
        struct Query<T> { #[serde(flatten)] options: Option<T>, #[serde(flatten)] seat: Option<Seat> }
    }
    let old = json!({"field": 5});
    for problem in [change::<Query<Sparse>>(&old).err(), change::<Query<Retired<u8>>>(&old).err()] {
        expect_failure(174, "would be lost", || assert_eq!(problem, None));
    }
}

/// It may panic at that, which ends a process that is built with `panic = "abort"`.
#[test]
fn an_upgrade_is_given_only_what_some_version_stores() {
    thread_local!(static HAD_BOTH: Cell<bool> = const { Cell::new(false) });
    stored! {
        struct Raw { secs: Option<u32>, millis: Option<u32> }
        #[serde(from = "Raw")]
        struct Job { millis: u32 }
    }
    impl From<Raw> for Job {
        fn from(Raw { secs, millis }: Raw) -> Job {
            HAD_BOTH.set(HAD_BOTH.get() || secs.is_some() && millis.is_some());
            Job { millis: millis.or(secs.map(|secs| secs * 1000)).unwrap_or(0) }
        }
    }
    is_read::<Job>(json!({"secs": 5}));
    expect_failure(240, "both", || assert!(!HAD_BOTH.get(), "it was given both fields"));
}

#[test]
fn items_that_leave_out_different_fields_take_few_readings() {
    thread_local!(static READ: Cell<usize> = const { Cell::new(0) });
    fn counted<'a, D: serde::Deserializer<'a>>(reader: D) -> Result<u32, D::Error> {
        READ.set(READ.get() + 1);
        u32::deserialize(reader)
    }
    fn is_usual(seat: &Seat) -> bool {
        seat.row == 1
    }
    fn usual() -> Seat {
        Seat { row: 1, price: 1 }
    }
    macro_rules! sparse {
        ($name:ident $($field:ident)*; $($added:ident)?) => {stored! {
            struct $name {
                #[serde(deserialize_with = "counted")] id: u32,
                #[serde(default = "usual", skip_serializing_if = "is_usual")] seat: Seat,
                $(#[serde(skip_serializing_if = "Option::is_none")] $field: Option<u32>,)*
                $(#[serde(default)] $added: Vec<u8>,)?
            }
        }};
    }
    sparse!(Sparse a b c d e f g;);
    sparse!(Grown a b c d e f g; added);
    let items = Vec::from_iter((0..600).map(|id| {
        let mut item = json!({"id": id, "seat": usual()});
        for (bit, name) in ["a", "b", "c", "d", "e", "f", "g"].into_iter().enumerate() {
            item[name] = json!((id >> bit & 1 == 1).then_some(id));
        }
        item
    }));
    is_read::<Vec<Sparse>>(items.clone());
    assert_eq!(READ.take(), items.len());
    is_read::<Vec<Grown>>(items.clone());
    assert!(READ.get() <= 10 * items.len(), "{} items were read", READ.get());
}

#[test]
fn an_upgrade_may_make_a_smaller_map_or_sets_of_a_list() {
    stored! {
        struct Line { sku: String, count: u32, note: String }
        struct RawCart { lines: Option<Vec<Line>>, stock: Option<BTreeMap<Sku, u32>> }
        #[serde(from = "RawCart")]
        struct Cart { stock: BTreeMap<Sku, u32> }
        #[derive(Default)]
        #[serde(default)]
        struct RawTeam { users: Vec<(String, bool)>, admins: BTreeSet<String>, guests: BTreeSet<String> }
        #[serde(from = "RawTeam")]
        struct Team { admins: BTreeSet<String>, guests: BTreeSet<String> }
    }
    impl From<RawCart> for Cart {
        fn from(RawCart { lines, stock }: RawCart) -> Cart {
            let lines = lines.into_iter().flatten().map(|line| (Sku(line.sku), line.count));
            Cart { stock: stock.unwrap_or_else(|| lines.collect()) }
        }
    }
    impl From<RawTeam> for Team {
        fn from(RawTeam { users, mut admins, mut guests }: RawTeam) -> Team {
            for (name, is_admin) in users {
                if is_admin { &mut admins } else { &mut guests }.insert(name);
            }
            Team { admins, guests }
        }
    }
    let line = |n: u32| Line { sku: n.to_string(), count: n, note: String::new() };
    (0..5).for_each(|lines| is_read::<Cart>(json!({"lines": Vec::from_iter((0..lines).map(line))})));
    is_read::<Team>(json!({"users": [["a", true], ["b", false], ["c", false]]}));
}

#[test]
fn an_upgrade_may_make_structs_of_tuples() {
    stored! {
        #[serde(untagged)]
        enum Version { New { seats: Vec<Seat>, deck: u8 }, Old { pairs: Vec<(u32, u32)> } }
        #[serde(from = "Version")]
        struct Plan { seats: Vec<Seat>, deck: u8 }
    }
    impl From<Version> for Plan {
        fn from(version: Version) -> Plan {
            let seat = |(row, price)| Seat { row, price };
            match version {
                Version::New { seats, deck } => Plan { seats, deck },
                Version::Old { pairs } => Plan { seats: pairs.into_iter().map(seat).collect(), deck: 0 },
            }
        }
    }
    is_read::<Plan>(json!({"pairs": [[1, 2], [3, 4]]}));
}

#[test]
fn a_field_is_converted_in_a_set_or_beside_a_flattened_map() {
    stored! {
        struct Raw<T> { secs: Option<u32>, millis: Option<u32>, #[serde(flatten)] rest: T }
        #[derive(Eq, PartialOrd, Ord)]
        #[serde(from = "Raw<T>")]
        struct Job<T> { millis: u32, #[serde(flatten)] rest: T }
        #[derive(Eq, PartialOrd, Ord)]
        struct Retry { id: u8, #[serde(skip_serializing_if = "Option::is_none")] retry: Option<u32> }
    }
    impl<T> From<Raw<T>> for Job<T> {
        fn from(Raw { secs, millis, rest }: Raw<T>) -> Job<T> {
            Job { millis: millis.or(secs.map(|secs| secs * 1000)).unwrap_or(0), rest }
        }
    }
    is_read::<BTreeSet<Job<Retry>>>(json!([{"id": 0, "secs": 5}, {"id": 1, "secs": 6, "retry": 1}]));
    is_read::<Job<BTreeMap<Sku, u32>>>(json!({"secs": 1, "x": 2}));
    is_no::<Job<BTreeMap<Bulk, u32>>>(json!({"secs": 1, "Oil": 2, "Ore": 2}));
}

#[test]
fn a_list_is_retired_or_dropped_while_another_field_is_added() {
    stored! {
        struct User { #[serde(default, skip_serializing)] groups: Vec<String>, #[serde(default = "roles")] roles: BTreeSet<String> }
        struct Counted<T: Default> { #[serde(default, skip_serializing)] groups: Vec<String>, #[serde(skip_deserializing)] count: T }
        #[serde(try_from = "Json")]
        struct Parsed { roles: BTreeSet<String> }
    }
    impl TryFrom<Json> for Parsed {
        type Error = serde_json::Error;
        fn try_from(json: Json) -> Result<Parsed, serde_json::Error> {
            serde_json::from_value(json).map(|user: User| Parsed { roles: user.roles })
        }
    }
    let user = || json!({"groups": ["a", "b"]});
    is_read::<User>(user());
    is_read::<Counted<u32>>(user());
    is_read::<Counted<Vec<String>>>(user());
    is_read::<Parsed>(json!({"dropped": [1, 2, 3]}));
}

#[test]
fn a_random_default_may_come_out_the_same_by_chance() {
    thread_local!(static RANDOM: std::cell::RefCell<fastrand::Rng> = fastrand::Rng::with_seed(1).into());
    fn shard() -> u8 {
        RANDOM.with_borrow_mut(|random| random.u8(..4))
    }
    stored! { struct Sharded { #[serde(alias = "field")] new: BTreeSet<u8>, #[serde(default = "shard")] shard: u8 } }
    for _ in 0..300 {
        is_read::<Sharded>(Field { field: [1, 2] });
        assert!(change::<Sharded>(&Field { field: [1, 1] }).is_err());
    }
}

/// It may panic at that, which ends a process that is built with `panic = "abort"`.
#[test]
fn an_upgrade_is_never_given_neither_its_old_fields_nor_its_new() {
    thread_local!(static LACKED: Cell<bool> = const { Cell::new(false) });
    stored! {
        struct Raw { #[serde(alias = "number")] id: u8, laps: Option<Vec<u32>>, total: Option<u32>, tags: Option<Vec<u32>> }
        #[derive(Eq, PartialOrd, Ord)]
        #[serde(from = "Raw")]
        struct Run { id: u8, total: u32, #[serde(skip_serializing_if = "Option::is_none")] tags: Option<Vec<u32>> }
        #[serde(from = "Raw")]
        struct Tagged { id: u8, total: u32, tags: Vec<u32> }
    }
    impl From<Raw> for Run {
        fn from(Raw { id, laps, total, tags }: Raw) -> Run {
            let total = total.or(laps.map(|laps| laps.iter().sum()));
            LACKED.set(LACKED.get() || total.is_none());
            Run { id, total: total.unwrap_or(0), tags }
        }
    }
    impl From<Raw> for Tagged {
        fn from(raw: Raw) -> Tagged {
            let Run { id, total, tags } = raw.into();
            Tagged { id, total, tags: tags.unwrap_or_default() }
        }
    }
    let runs =
        || json!([{"id": 1, "laps": [2, 3]}, {"id": 2, "laps": []}, {"id": 3, "laps": [1], "tags": [1]}]);
    is_read::<Vec<Tagged>>(runs());
    is_read::<BTreeSet<Run>>(runs());
    is_read::<Tagged>(json!({"number": 1, "laps": [2, 3]}));
    assert!(!LACKED.get());
}

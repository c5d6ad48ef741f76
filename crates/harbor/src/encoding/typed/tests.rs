use super::*;
use harbor_known_bugs::expect_failure;
use serde::Deserialize;
use serde_bytes::ByteBuf;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt::Debug;

trait Stored: Serialize + DeserializeOwned + PartialEq + Debug {}
impl<T: Serialize + DeserializeOwned + PartialEq + Debug> Stored for T {}

macro_rules! stored {
    ($($type:item)*) => {$(#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)] $type)*};
}

mod generated;
mod migrations;

stored! {
    struct Seat { row: u32, price: u32 }
    enum Class { First, Second }
    struct Field<T> { field: T }
    #[serde(tag = "type")]
    enum Tagged<T> { Empty, Full { field: T } }
    #[serde(untagged)]
    enum Untagged<A, B> { A(A), B(B) }
    struct Flattened<T> { id: u8, #[serde(flatten)] rest: T }
}

fn change<T: Stored>(old: &impl Stored) -> Checked<T> {
    let (kind, bytes) = encode(old).unwrap();
    decode(kind, &bytes)
}

/// Reads `old` as a `T` in each setting where serde or we treat it differently. `None` stands for an error.
#[track_caller]
fn inside<Old: Stored + Clone, T: Stored + Clone>(old: Old, new: Option<T>) {
    let wrap = |field| Field { field };
    let field = Field { field: old.clone() };
    assert_eq!(change(&field).ok(), new.clone().map(wrap), "in a struct");
    let tagged = change(&Tagged::Full { field: old.clone() });
    assert_eq!(tagged.ok(), new.clone().map(|field| Tagged::Full { field }), "in a tagged enum");
    let flattened = change(&Flattened { id: 1, rest: field });
    assert_eq!(flattened.ok(), new.clone().map(|new| Flattened { id: 1, rest: wrap(new) }), "flattened");
    let listed = change(&vec![(true, old.clone()), (false, old)]);
    assert_eq!(listed.ok(), new.map(|new| vec![(true, new.clone()), (false, new)]), "in a list");
}

#[track_caller]
fn becomes<T: Stored + Clone>(old: impl Stored + Clone, new: T) {
    assert_eq!(change(&old), Ok(new.clone()));
    inside(old, Some(new));
}

#[track_caller]
fn is_no<T: Stored + Clone>(old: impl Stored + Clone) {
    assert_eq!(change::<T>(&old).ok(), None);
    assert_eq!(change::<Untagged<T, ()>>(&old).ok(), None, "in an untagged enum");
    inside(old, None::<T>);
}

#[track_caller]
fn survives<T: Stored + Clone>(value: T) {
    becomes(value.clone(), value);
}

#[track_caller]
fn is_refused(value: impl Stored, why: &str) {
    let problem = encode(&value).unwrap_err();
    assert!(problem.contains(why), "{problem}");
}

#[test]
fn fields_and_variants_go_by_name() {
    stored! {
        struct Reordered { price: u32, row: u32 }
        struct Grown { #[serde(default)] sold: bool, row: u32, price: u32, note: Option<String> }
        struct Renamed { #[serde(alias = "row")] line: u32 }
        enum Classes { Third, #[serde(alias = "Second")] Economy, First }
    }
    let (seat, grown) = (Seat { row: 7, price: 199 }, Grown { sold: false, row: 7, price: 199, note: None });
    becomes(seat.clone(), Reordered { price: 199, row: 7 });
    becomes(seat.clone(), grown.clone());
    becomes(grown, seat.clone());
    becomes(seat.clone(), Renamed { line: 7 });
    becomes(Class::First, Classes::First);
    becomes(Class::Second, Classes::Economy);
    is_no::<Class>(Classes::Third);
    is_no::<Seat>(Renamed { line: 7 });
    becomes(seat.clone(), Some(seat));
}

#[test]
fn a_number_changes_its_type_only_if_it_fits() {
    becomes(199u32, 199i32);
    becomes(-5i8, -5i64);
    becomes(0.1f32, f64::from(0.1f32));
    becomes(1.5f64, 1.5f32);
    becomes(-7.0f64, -7i8);
    assert_eq!(change(&7.0), Ok(Untagged::<u8, ()>::A(7)));
    is_no::<i32>(u32::MAX);
    is_no::<u32>(-1);
    is_no::<u32>(1.5);
    is_no::<bool>(1);
    is_no::<u32>(None::<u32>);
    is_no::<f32>(0.1f64);
    is_no::<f32>(1e300);
    is_no::<f32>(16_777_217u32);
    is_no::<f64>((1u64 << 53) + 1);
    is_no::<Vec<f32>>(vec![16_777_216f64, 16_777_217.0]);
    assert!(change::<BTreeMap<u8, f32>>(&BTreeMap::from([(1u8, 0.1f64)])).is_err());
    assert!(change::<i128>(&u128::MAX).is_err() && change::<(i128,)>(&(u128::MAX,)).is_err());
    stored! { struct Renamed { #[serde(alias = "field")] weight: f32 } }
    becomes(Field { field: 1.5f64 }, Renamed { weight: 1.5 });
    is_no::<Renamed>(Field { field: 0.1f64 });
    is_no::<Tagged<Renamed>>(Tagged::Full { field: Field { field: 16_777_217u32 } });
    let problem = change::<Field<f32>>(&Field { field: 0.1f64 }).unwrap_err();
    assert_eq!(problem, "`field` would be changed to fit the type");
}

#[test]
fn nothing_is_matched_by_position_or_dropped_from_a_list() {
    is_no::<Seat>((7u32, 199u32));
    is_no::<(u32, u32)>(Seat { row: 7, price: 199 });
    is_no::<Class>(0u32);
    is_no::<(u32, u32)>((1u32, 2u32, 3u32));
    is_no::<((u32, u32), u32, u32)>(((1u32, 2u32, 3u32), 4u32));
    is_no::<BTreeSet<u32>>(vec![1u32, 1, 2]);
    is_no::<Vec<u8>>(5u8);
    is_no::<Vec<u32>>("text".to_owned());
    is_no::<String>(Vec::<u32>::new());
    assert!(change::<Field<Seat>>(&Field { field: BTreeMap::from([(0u32, 7u32), (1, 199)]) }).is_err());
    becomes(vec![3u32, 1, 2], BTreeSet::from([1u32, 2, 3]));
}

#[test]
fn what_needs_a_self_describing_format_reads_back() {
    survives(json!({"a": [1, -1, null, "x", 1.5, [], {}]}));
    [json!(42), json!("42"), json!(null), json!([]), json!([1, 2]), json!("")].into_iter().for_each(survives);
    survives(Tagged::<u8>::Empty);
    survives(Untagged::<i64, String>::A(42));
    survives(Untagged::<i64, String>::B("42".into()));
    survives((0..100).map(|n| (n.to_string(), (0..n).collect())).collect::<HashMap<String, HashSet<u32>>>());
    [None, Some(Some(1u8))].into_iter().for_each(survives);
    survives((f64::INFINITY, -0.0f32, 'é'));
    assert_eq!(change(&()), Ok(()));
    let wide = (i128::MIN, u128::MAX, BTreeMap::from([((1u8, 2u8), 3u8)]));
    assert_eq!(change(&wide), Ok(wide));
    assert!(change::<f32>(&f32::NAN).unwrap().is_nan());
}

#[test]
fn a_field_may_be_left_out_of_some_items() {
    stored! {
        struct Sparse { #[serde(default, skip_serializing_if = "Vec::is_empty")] field: Vec<u32> }
    }
    let sparse = vec![Sparse { field: vec![] }, Sparse { field: vec![1] }];
    let full = vec![Field { field: vec![] }, Field { field: vec![1u32] }];
    survives(sparse.clone());
    becomes(full, sparse);
}

/// Each reading of a `HashSet` or a `HashMap` has another order, so the places are compared.
#[test]
fn tuples_and_maps_are_compared_rightly_among_sets() {
    stored! {
        enum Cargo { Empty, Bulk(u8, Vec<u8>), Boxed { sizes: HashSet<(u8, Vec<u16>)> }, Tank(HashMap<u8, u128>) }
    }
    let set = || HashSet::from_iter((0..9).map(|n| (n, vec![n.into(); n.into()])));
    let tagged = ciborium::Value::Tag(99, Box::new(vec![ciborium::Value::Array(Vec::new())].into()));
    let tank = Cargo::Tank((0..9).map(|n| (n, u128::MAX)).collect());
    let cargo = vec![Cargo::Empty, Cargo::Bulk(1, vec![2]), tank, Cargo::Boxed { sizes: set() }];
    let value = (tagged, cargo, set(), i128::MIN, vec![Untagged::A((1u8, 2u8)), Untagged::B(set())]);
    assert_eq!(change(&value), Ok(value));
}

#[test]
fn an_outline_is_what_would_be_stored() {
    stored! {
        struct Unit;
        enum Cargo { Empty, Bulk(u8, f32), Boxed { sizes: BTreeSet<char> }, Tank(BTreeMap<i128, i128>) }
    }
    let tank = Cargo::Tank([(1, i128::MIN), (2, -1), (3, i128::MAX)].into());
    let cargo = vec![Cargo::Empty, Cargo::Bulk(1, 0.1), Cargo::Boxed { sizes: ['é'].into() }, tank];
    let tags = [Some(99), None].map(|tag| ciborium::tag::Captured(tag, Field { field: ByteBuf::from([7]) }));
    let value = (cargo, tags, Unit, u128::MAX, Flattened { id: 1, rest: Tagged::Full { field: Some(true) } });
    let Outline { tree, forms, .. } = Outline::of(&value).unwrap();
    assert_eq!(Ok(tree), from_cbor(&to_cbor(&value).unwrap()));
    use outline::Form::*;
    let of_cargo = [List, Variant, Tuple, Variant, Name, Set, Variant, Key, Key, Key];
    assert_eq!(forms, [&[Tuple][..], &of_cargo, &[Tuple], &[Name; 5]].concat());
}

#[test]
fn a_struct_that_is_written_by_hand_as_a_map_gains_and_loses_fields() {
    #[derive(Clone, Debug, PartialEq, Deserialize)]
    struct ByHand<const KEYS_ARE_TEXT: bool> {
        row: u32,
        note: Option<u32>,
    }
    impl<const KEYS_ARE_TEXT: bool> Serialize for ByHand<KEYS_ARE_TEXT> {
        fn serialize<S: serde::Serializer>(&self, writer: S) -> Result<S::Ok, S::Error> {
            let entries = [("row", Some(self.row)), ("note", self.note)];
            match KEYS_ARE_TEXT {
                true => writer.collect_map(entries),
                false => writer.collect_map(entries.map(|(name, value)| (json!(name), value))),
            }
        }
    }
    fn check<const KEYS_ARE_TEXT: bool>() {
        let new = ByHand::<KEYS_ARE_TEXT> { row: 7, note: None };
        becomes(json!({"row": 7}), new.clone());
        becomes(json!({"row": 7, "note": null, "price": 199}), new.clone());
        becomes(json!({"row": 7, "price": 199, "sold": true}), new);
    }
    check::<true>();
    check::<false>();
}

#[test]
fn nothing_is_changed_under_its_alias_either() {
    #[derive(Clone, Debug, PartialEq, Deserialize)]
    struct ByHand {
        #[serde(alias = "old")]
        new: BTreeSet<u8>,
    }
    impl Serialize for ByHand {
        fn serialize<S: serde::Serializer>(&self, writer: S) -> Result<S::Ok, S::Error> {
            writer.collect_map([(json!("new"), &self.new)])
        }
    }
    is_no::<ByHand>(json!({"old": [1, 1]}));
    becomes(json!({"old": [1], "dropped": [1, 1]}), ByHand { new: [1].into() });
}

#[test]
fn keys_do_not_merge_in_a_flattened_map_whose_neighbours_come_and_go() {
    stored! {
        #[derive(Eq, PartialOrd, Ord)]
        enum Cargo { Coal, #[serde(other)] Other }
        struct Hold {
            #[serde(alias = "id")] number: u8,
            #[serde(default)] deck: u8,
            #[serde(skip_serializing_if = "Option::is_none")] note: Option<u8>,
            #[serde(flatten)] tons: BTreeMap<Cargo, u32>,
        }
        #[serde(untagged)]
        enum Space { Hold(Hold), Seat(Seat) }
    }
    is_no::<Hold>(json!({"number": 1, "deck": 0, "Oil": 5, "Ore": 5}));
    is_no::<Hold>(json!({"id": 1, "Other": 5, "Ore": 6}));
    let twice = ciborium::Value::Map(vec![("Oil".into(), 5.into()), (b"Oil"[..].into(), 5.into())]);
    assert!(change::<Untagged<BTreeMap<String, u8>, ()>>(&twice).is_err());
    let old = json!({"id": 1, "note": null, "Coal": 5, "Ore": 6});
    let hold = Hold { number: 1, deck: 0, note: None, tons: [(Cargo::Coal, 5), (Cargo::Other, 6)].into() };
    becomes(old.clone(), hold.clone());
    let seat = json!({"row": 7, "price": 199, "sold": 1});
    becomes(json!([old, seat]), vec![Space::Hold(hold), Space::Seat(Seat { row: 7, price: 199 })]);
    is_no::<Vec<Space>>(json!([old, seat, {"id": 2, "Oil": 5, "Ore": 5}]));
}

#[test]
fn no_change_hides_behind_the_default_of_another_item() {
    stored! {
        #[derive(Eq, PartialOrd, Ord)]
        enum Cargo { Coal, #[serde(other)] Other }
        struct Hold {
            #[serde(default = "both_decks")] decks: BTreeSet<u8>,
            #[serde(default = "no_coal")] tons: BTreeMap<Cargo, u32>,
        }
    }
    fn both_decks() -> BTreeSet<u8> {
        [1, 2].into()
    }
    fn no_coal() -> BTreeMap<Cargo, u32> {
        [(Cargo::Coal, 0), (Cargo::Other, 0)].into()
    }
    is_no::<Vec<Hold>>(json!([{"decks": [1, 1]}, {}]));
    is_no::<Vec<Hold>>(json!([{"tons": {"Oil": 5, "Ore": 5}}, {}]));
    let by_number = BTreeMap::from([(1u8, json!({"decks": [1, 1]})), (2, json!({}))]);
    assert!(change::<BTreeMap<u8, Hold>>(&by_number).is_err());
    let usual = Hold { decks: both_decks(), tons: no_coal() };
    becomes(
        json!([{"decks": [2, 1], "tons": {"Coal": 0, "Ore": 0}}, {}]),
        vec![usual.clone(), usual.clone()],
    );
    // Nor is a sound value refused for having more doubts than can be settled.
    let holds = [vec![json!({"decks": [2, 1]}); 500], vec![json!({})]].concat();
    let log = "x".repeat(100_000);
    becomes(json!([log, holds]), (log.clone(), vec![usual; 501]));
}

#[test]
fn nor_behind_a_field_that_another_variant_drops() {
    stored! {
        #[serde(tag = "type")]
        enum Deck<T> { Full { load: T }, Empty {} }
    }
    let decks = |full, empty| json!([{"type": "Full", "load": full}, {"type": "Empty", "load": empty}]);
    is_no::<Vec<Deck<BTreeSet<u8>>>>(decks(json!([1, 1]), json!([1])));
    becomes(
        decks(json!([1]), json!([1, 1])),
        vec![Deck::Full { load: BTreeSet::from([1u8]) }, Deck::Empty {}],
    );
    let (exact, inexact) = (json!(16_777_216), json!(16_777_217));
    is_no::<Vec<Deck<f32>>>(decks(inexact.clone(), exact.clone()));
    becomes(decks(exact, inexact), vec![Deck::Full { load: 16_777_216f32 }, Deck::Empty {}]);
}

#[test]
fn nor_where_as_many_items_gain_a_field_as_drop_it() {
    stored! {
        #[serde(tag = "type")]
        enum Deck { Full { load: BTreeSet<String> }, Empty {}, Usual { #[serde(default = "usual")] load: BTreeSet<String> } }
    }
    fn usual() -> BTreeSet<String> {
        ["a", "b"].map(String::from).into()
    }
    let decks = |full, empty| json!([{"type": "Full", "load": full}, {"type": "Empty", "load": empty}, {"type": "Usual"}]);
    is_no::<Vec<Deck>>(decks(json!(["a", "a"]), json!(["a"])));
    let new = vec![Deck::Full { load: usual() }, Deck::Empty {}, Deck::Usual { load: usual() }];
    becomes(decks(json!(["a", "b"]), json!(["a", "a"])), new);
}

stored! {
    #[derive(Eq, PartialOrd, Ord)]
    enum Bulk { Coal, #[serde(other)] Other }
    #[serde(tag = "type")]
    enum Space {
        Hold { #[serde(flatten)] tons: BTreeMap<Bulk, u32> },
        Tank { #[serde(alias = "Oil")] litres: u32 },
    }
    struct Gauge { #[serde(rename = "Ore")] ore: u32 }
}

/// So many tanks, and then a hold with these two cargoes.
fn spaces(tanks: usize, [one, other]: [&str; 2]) -> Vec<serde_json::Value> {
    [vec![json!({"type": "Tank", "Oil": 9}); tanks], vec![json!({"type": "Hold", one: 5, other: 5})]].concat()
}

fn sound_spaces(tanks: usize) -> Vec<Space> {
    let hold = Space::Hold { tons: [(Bulk::Coal, 5), (Bulk::Other, 5)].into() };
    [vec![Space::Tank { litres: 9 }; tanks], vec![hold]].concat()
}

const SOUND: [&str; 2] = ["Coal", "Oil"];
const MERGING: [&str; 2] = ["Oil", "Ore"];

#[test]
fn nor_behind_a_long_list_or_map_that_comes_first() {
    let (sound, new) = (spaces(2000, SOUND), sound_spaces(2000));
    assert_eq!(change(&(sound.clone(), sound.clone())), Ok((new.clone(), new.clone())));
    assert!(change::<(Vec<Space>, Vec<Space>)>(&(sound.clone(), spaces(2000, MERGING))).is_err());
    let names = BTreeMap::from_iter((0..5000).map(|n| (n.to_string(), n)));
    assert_eq!(change(&(names.clone(), sound)), Ok((names.clone(), new)));
    assert!(change::<(BTreeMap<String, u32>, Vec<Space>)>(&(names, spaces(2000, MERGING))).is_err());
}

#[test]
fn nor_where_the_type_refuses_an_item_by_itself() {
    stored! {
        #[serde(try_from = "Vec<Space>")]
        struct Several(Vec<Space>);
    }
    impl TryFrom<Vec<Space>> for Several {
        type Error = &'static str;
        fn try_from(spaces: Vec<Space>) -> Result<Several, &'static str> {
            if spaces.len() > 1 { Ok(Several(spaces)) } else { Err("too few") }
        }
    }
    for tanks in [1, 200] {
        assert!(change::<Several>(&spaces(tanks, MERGING)).is_err());
        assert_eq!(change(&spaces(tanks, SOUND)), Ok(Several(sound_spaces(tanks))));
    }
    assert!(change::<Several>(&spaces(2000, MERGING)).is_err());
}

#[test]
fn nor_where_it_reads_an_item_by_itself_as_another_variant() {
    assert!(change::<Untagged<Vec<Gauge>, Vec<Space>>>(&spaces(1, MERGING)).is_err());
}

#[test]
fn nor_where_it_does_so_in_a_long_list() {
    assert!(change::<Untagged<Vec<Gauge>, Vec<Space>>>(&spaces(2000, MERGING)).is_err());
}

#[test]
fn nor_in_a_flattened_option_among_many_fields() {
    stored! { struct Wide { #[serde(flatten)] cargo: Option<Cargo> } }
    stored! { struct Cargo { id: u8, spaces: Vec<Space> } }
    let wide = |spaces| {
        let mut fields = BTreeMap::from_iter((0..40).map(|n| (n.to_string(), json!(n))));
        fields.extend([("id".into(), json!(1)), ("spaces".into(), json!(spaces))]);
        change::<Wide>(&fields)
    };
    assert!(wide(spaces(2000, MERGING)).is_err(), "two keys were merged");
    assert_eq!(
        wide(spaces(2000, SOUND)),
        Ok(Wide { cargo: Some(Cargo { id: 1, spaces: sound_spaces(2000) }) })
    );
}

#[test]
fn nor_among_the_items_of_a_set() {
    stored! {
        #[derive(Eq, PartialOrd, Ord)]
        #[serde(tag = "type")]
        enum Deck { Empty {}, Full { load: BTreeSet<u8> } }
    }
    let decks = |full, empty| json!([{"type": "Full", "load": full}, {"type": "Empty", "load": empty}]);
    is_no::<BTreeSet<Deck>>(decks(json!([1, 1]), json!([1])));
    becomes(
        decks(json!([1]), json!([1, 1])),
        BTreeSet::from([Deck::Empty {}, Deck::Full { load: [1].into() }]),
    );
}

#[test]
fn nor_behind_a_field_that_is_read_and_not_written() {
    stored! {
        #[serde(tag = "type")]
        enum Deck {
            Hold { #[serde(flatten)] tons: BTreeMap<Bulk, u32> },
            Tank {
                #[serde(rename = "Oil", skip_serializing_if = "Option::is_none")] litres: Option<u32>,
                #[serde(flatten)] tons: BTreeMap<Bulk, u32>,
            },
        }
    }
    let decks = json!([{"type": "Hold", "Oil": 5, "Ore": 5}, {"type": "Tank", "Oil": null, "Coal": 1}]);
    assert!(change::<Vec<Deck>>(&decks).is_err(), "two keys were merged");
}

#[test]
fn nothing_is_changed_under_an_alias() {
    stored! {
        struct New<T> { #[serde(alias = "field")] new: T, #[serde(default)] added: BTreeMap<String, u8> }
        enum Variant<T> { #[serde(alias = "field")] New(T) }
        struct Two<A, B> { #[serde(alias = "a")] one: A, #[serde(alias = "b")] two: B }
        #[derive(Eq, PartialOrd, Ord)]
        enum Key { #[serde(alias = "field")] New }
    }
    fn check<T: Stored + Clone>(bad: serde_json::Value, sound: serde_json::Value, new: T) {
        let renamed = New { new: new.clone(), added: BTreeMap::new() };
        is_no::<New<T>>(json!({"field": bad}));
        is_no::<New<T>>(json!({"field": bad, "dropped": sound}));
        is_no::<Variant<T>>(json!({"field": bad}));
        is_no::<BTreeMap<Key, T>>(json!({"field": bad}));
        is_no::<New<New<T>>>(json!({"field": {"field": bad}}));
        is_no::<Two<Field<T>, Seat>>(json!({"a": {"field": bad}, "b": {"row": 7, "price": 199}}));
        is_no::<Vec<New<T>>>(json!([{"new": sound}, {"field": sound}, {"field": bad}]));
        becomes(json!({"field": sound, "dropped": bad}), renamed.clone());
        becomes(json!({"field": sound}), Variant::New(new.clone()));
        becomes(json!({"field": sound}), BTreeMap::from([(Key::New, new.clone())]));
        becomes(json!({"a": sound, "b": {"field": sound}}), Two { one: new, two: renamed });
    }
    check(json!([1, 1, 2]), json!([2, 1]), BTreeSet::from([1u16, 2]));
    let tons = BTreeMap::from([(Bulk::Coal, 5u8), (Bulk::Other, 7)]);
    check(json!({"Oil": 5, "Ore": 7}), json!({"Coal": 5, "Ore": 7}), tons);
    // A new name with no alias is another field, whatever the old one held.
    stored! { struct Other { #[serde(default)] new: BTreeSet<u8> } }
    becomes(json!({"field": [1, 1, 2]}), Other { new: BTreeSet::new() });
    let items = json!([{"field": 1, "dropped": 2}, {"dropped": 3}]);
    becomes(items, [Some(1u8), None].map(|new| New { new, added: BTreeMap::new() }));
}

/// None of these refuses to have both the old name and the new one.
#[test]
fn no_number_is_rounded_on_its_way_to_a_new_name() {
    stored! {
        struct Renamed { #[serde(alias = "field")] weight: f32 }
        #[serde(from = "Untagged<Field<f32>, Renamed>")]
        struct Upgraded { weight: f32 }
    }
    impl From<Untagged<Field<f32>, Renamed>> for Upgraded {
        fn from(version: Untagged<Field<f32>, Renamed>) -> Upgraded {
            let (Untagged::A(Field { field: weight }) | Untagged::B(Renamed { weight })) = version;
            Upgraded { weight }
        }
    }
    is_no::<Flattened<Load<f32>>>(json!({"id": 1, "Old": 16_777_217}));
    is_no::<Flattened<Load<Vec<f64>>>>(json!({"id": 1, "Old": [1, (1u64 << 53) + 1]}));
    is_no::<Untagged<Renamed, Field<f32>>>(Field { field: 0.1f64 });
    is_no::<Upgraded>(Field { field: 0.1f64 });
    becomes(Field { field: 0.5f64 }, Upgraded { weight: 0.5 });
    let exact = Flattened { id: 1, rest: Load::New(vec![16_777_216f64, 16_777_217.0]) };
    becomes(json!({"id": 1, "Old": [16_777_216, 16_777_217]}), exact);
}

stored! { enum Load<T> { #[serde(alias = "Old")] New(T) } }

#[test]
fn a_set_drops_no_duplicate_under_the_alias_of_a_flattened_variant() {
    let read = change::<Flattened<Load<BTreeSet<u8>>>>(&json!({"id": 1, "Old": [1, 1]}));
    assert!(read.is_err(), "an item was dropped");
}

#[test]
fn an_upgrade_between_versions_may_convert_a_field_and_drops_no_duplicate() {
    stored! {
        struct First<T> { secs: u32, old: T }
        struct Second<T> { millis: u32, new: T }
        #[derive(Eq, PartialOrd, Ord)]
        #[serde(from = "Untagged<Second<T>, First<T>>")]
        struct Upgraded<T> { millis: u32, new: T }
    }
    impl<T> From<Untagged<Second<T>, First<T>>> for Upgraded<T> {
        fn from(version: Untagged<Second<T>, First<T>>) -> Self {
            match version {
                Untagged::A(Second { millis, new }) => Upgraded { millis, new },
                Untagged::B(First { secs, old }) => Upgraded { millis: secs * 1000, new: old },
            }
        }
    }
    becomes(json!({"secs": 5, "old": [2, 1]}), Upgraded { millis: 5000, new: BTreeSet::from([1u8, 2]) });
    is_no::<Upgraded<BTreeSet<u8>>>(json!({"secs": 5, "old": [1, 1]}));
    is_no::<Upgraded<BTreeMap<Bulk, u8>>>(json!({"secs": 5, "old": {"Oil": 1, "Ore": 1}}));
    is_no::<Upgraded<f32>>(json!({"secs": 5, "old": 0.1}));
    let many = Vec::from_iter((0..2000).map(|secs| First { secs, old: secs % 3 }));
    assert_eq!(change::<Vec<Upgraded<u8>>>(&many).err(), None);
    assert_eq!(change::<BTreeSet<Upgraded<u8>>>(&many).err(), None);
}

#[test]
fn an_upgrade_may_count_on_its_old_field() {
    stored! {
        struct Raw { secs: Option<Vec<u32>>, millis: Option<u32>, laps: Option<Vec<u32>> }
        #[serde(from = "Raw")]
        struct Upgraded { millis: u32, laps: Option<Vec<u32>> }
    }
    impl From<Raw> for Upgraded {
        fn from(Raw { secs, millis, laps }: Raw) -> Upgraded {
            Upgraded { millis: millis.unwrap_or_else(|| secs.unwrap().iter().sum::<u32>() * 1000), laps }
        }
    }
    becomes(json!({"secs": [2, 3]}), Upgraded { millis: 5000, laps: None });
}

#[test]
fn many_fields_are_no_longer_written_in_a_large_value() {
    macro_rules! sparse {
        ($($field:ident)*) => {
            stored! {
                #[derive(Eq, Hash)]
                struct Sparse {
                    #[serde(alias = "old")] new: Vec<u32>,
                    $(#[serde(skip_serializing_if = "Option::is_none")] $field: Option<bool>,)*
                    one: Option<u8>, two: Option<u8>, three: Option<u8>, four: Option<u8>,
                }
            }
            const FIELDS: &[&str] = &[$(stringify!($field)),*];
        };
    }
    sparse!(a b c d e f g h i j k l m n o p q r s t u v w x);
    let item = |n: u32| {
        let fields = (0..)
            .zip(FIELDS)
            .map(|(bit, name)| (name.to_string(), json!((n >> bit & 1 == 1).then_some(true))));
        BTreeMap::from_iter(fields.chain([("old".into(), json!([n]))]))
    };
    let items = Vec::from_iter((0..1000).map(item));
    assert_eq!(change::<Vec<Sparse>>(&items).err(), None);
    assert_eq!(change::<HashSet<Sparse>>(&items).err(), None);
}

#[test]
fn a_default_may_differ_at_each_reading() {
    thread_local!(static LAST: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
    fn next() -> u64 {
        LAST.replace(LAST.get() + 1)
    }
    stored! {
        #[derive(Eq, Hash)]
        struct Stamped { #[serde(alias = "old")] new: BTreeSet<u8>, #[serde(default = "next")] stamp: u64 }
    }
    let items = |last| json!([{"old": [1], "dropped": 1}, {"old": [2], "dropped": 2}, {"old": [3, last]}]);
    assert_eq!(change::<HashSet<Stamped>>(&items(4)).err(), None);
    assert!(change::<HashSet<Stamped>>(&items(3)).is_err());
}

#[test]
fn a_recursive_type_renames_its_fields_at_each_level() {
    stored! { struct Link<T> { #[serde(alias = "load")] cargo: T, #[serde(alias = "rest")] next: Option<Box<Link<T>>> } }
    let chain = |last: [u8; 2]| {
        let end = json!({"load": last, "rest": null});
        ("x".repeat(40_000), (0..100).fold(end, |rest, _| json!({"load": [1], "rest": rest, "dropped": 1})))
    };
    assert_eq!(change::<(String, Link<BTreeSet<u8>>)>(&chain([1, 2])).err(), None);
    assert!(change::<(String, Link<BTreeSet<u8>>)>(&chain([1, 1])).is_err());
}

#[test]
fn a_field_is_dropped_beside_a_default_that_could_not_be_read() {
    stored! { struct Wide { #[serde(default)] total: u128 } }
    assert_eq!(change(&json!({"id": 1, "dropped": 2})), Ok(Flattened { id: 1, rest: Wide { total: 0 } }));
}

/// Each trade of one of twelve goods for one of them.
fn trades() -> Vec<serde_json::Value> {
    let goods = |n: u8| json!({n.to_string(): 1});
    (0..144).map(|n| json!({"give": goods(n / 12), "take": goods(n % 12)})).collect()
}

type Goods = BTreeMap<String, u8>;

#[test]
fn items_of_a_set_that_mirror_each_other_gain_a_field() {
    stored! {
        #[derive(Eq, PartialOrd, Ord)]
        struct Trade { take: Goods, give: Goods, note: Option<u8> }
    }
    assert_eq!(change::<BTreeSet<Trade>>(&trades()).map(|trades| trades.len()), Ok(144));
}

#[test]
fn items_of_a_set_that_mirror_each_other_have_their_fields_renamed() {
    stored! {
        #[derive(Eq, PartialOrd, Ord)]
        struct Trade { #[serde(alias = "take")] buy: Goods, #[serde(alias = "give")] sell: Goods }
    }
    let read = change::<BTreeSet<Trade>>(&trades());
    assert_eq!(read.err(), None);
}

#[test]
fn one_struct_renames_a_field_that_another_drops() {
    stored! {
        struct Ship { #[serde(alias = "name")] title: String, owner: Owner }
        struct Owner { title: Option<String> }
    }
    let read = change::<Ship>(&json!({"name": "Ark", "owner": {"name": "Noah"}}));
    assert_eq!(read.err(), None);
}

#[test]
fn many_fields_are_renamed_though_they_hold_the_same() {
    macro_rules! counters {
        ($($new:ident $old:literal)*) => {
            stored! { struct Counters { $(#[serde(alias = $old)] $new: u32),* } }
            let old = BTreeMap::from([$(($old.to_owned(), 0)),*]);
            // So large a value is allowed the fewest readings.
            assert_eq!(change::<(String, Counters)>(&("x".repeat(40_000), old)).err(), None);
        };
    }
    counters!(
        a "A" b "B" c "C" d "D" e "E" f "F" g "G" h "H" i "I" j "J" k "K" l "L"
        m "M" n "N" o "O" p "P" q "Q" r "R" s "S" t "T" u "U" v "V" w "W" x "X"
    );
}

#[test]
fn many_renamed_fields_take_few_readings() {
    thread_local!(static READ: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });
    fn counted() -> u8 {
        READ.set(READ.get() + 1);
        0
    }
    macro_rules! flags {
        ($($new:ident $old:literal)*) => {
            stored! {
                #[derive(Eq, Hash)]
                struct Flags { $(#[serde(alias = $old)] $new: bool,)* #[serde(default = "counted")] added: u8 }
            }
            const OLD: &[&str] = &[$($old),*];
        };
    }
    flags!(a "L" b "K" c "J" d "I" e "H" f "G" g "F" h "E" i "D" j "C" k "B" l "A");
    let flags =
        |n: u32| BTreeMap::from_iter((0..).zip(OLD).map(|(bit, name)| (name.to_string(), n >> bit & 1 == 1)));
    let all = Vec::from_iter((0..4096).map(flags));
    assert_eq!(change::<Vec<Flags>>(&all).err(), None);
    assert_eq!(change::<HashSet<Flags>>(&all).err(), None);
    assert!(READ.get() <= 10 * all.len(), "{} items were read", READ.get());
}

/// Work is counted in the items that are read, since time would depend on the machine.
#[test]
fn the_usual_changes_of_type_are_read_at_any_size_with_few_readings() {
    thread_local!(static READ: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });
    fn counted<'a, D: serde::Deserializer<'a>>(reader: D) -> Result<u32, D::Error> {
        READ.set(READ.get() + 1);
        u32::deserialize(reader)
    }
    stored! {
        #[derive(Eq, PartialOrd, Ord, Hash)]
        struct Grown { #[serde(deserialize_with = "counted")] id: u32, note: Option<u8> }
        #[derive(Eq, Hash)]
        struct Renamed { #[serde(alias = "id", deserialize_with = "counted")] number: u32, #[serde(default)] deck: u32 }
        struct Series { #[serde(deserialize_with = "counted")] id: u32, times: Vec<f64>, closed: Option<u32> }
    }
    #[track_caller]
    fn check<T: Stored>(old: impl Stored, items: usize, readings: usize) {
        READ.set(0);
        assert_eq!(change::<T>(&old).err(), None);
        assert!(READ.get() <= items * readings, "{} items were read", READ.get());
    }
    type Open<T> = Flattened<BTreeMap<String, T>>;
    let open = |count, value: &dyn Fn(u32) -> serde_json::Value| Flattened {
        id: 1,
        rest: BTreeMap::from_iter((0..count).map(|n| (n.to_string(), value(n)))),
    };
    let times = Vec::from_iter((0..100).map(|n| 1.8e9 + f64::from(n)));
    check::<Open<Series>>(open(40, &|id| json!({"id": id, "times": times})), 40, 1);
    let pair = |id| json!([{"id": 2 * id}, {"id": 2 * id + 1}]);
    check::<Open<Vec<BTreeSet<Grown>>>>(open(500, &|id| json!([pair(id), pair(id + 1)])), 2000, 1);
    let many = Vec::from_iter((0..10_000).map(|id| json!({"id": id, "dropped": id % 3})));
    check::<HashSet<Grown>>(many.clone(), 10_000, 2);
    check::<HashSet<Renamed>>(many, 10_000, 10);
    stored! {
        #[derive(Eq, Hash)]
        struct Cell { #[serde(alias = "x")] bay: u8, #[serde(alias = "y")] row: u8, tier: Option<u8> }
    }
    check::<HashSet<Cell>>(Vec::from_iter((0..10_000).map(|n| json!({"x": n / 100, "y": n % 100}))), 0, 0);
    let keyed = (0..10_000).map(|id| (BTreeMap::from([("id".to_owned(), id)]), id % 3));
    check::<HashMap<Grown, u8>>(BTreeMap::from_iter(keyed), 10_000, 1);
}

#[test]
fn one_variant_may_drop_a_map_that_another_keeps() {
    stored! {
        #[serde(tag = "type")]
        enum Deck { Full { seats: BTreeMap<char, u8> }, Empty {} }
    }
    let decks = ["Full", "Empty"].map(|name| json!({"type": name, "seats": {"a": 1, "b": 2}}));
    becomes(json!(decks), vec![Deck::Full { seats: [('a', 1), ('b', 2)].into() }, Deck::Empty {}]);
}

#[test]
fn a_set_drops_no_duplicate_where_another_variant_has_a_tuple() {
    stored! {
        struct Berth(u8, #[serde(default)] u8);
        #[serde(tag = "type", content = "at")]
        enum Stop<T: Ord> { Any(BTreeSet<T>), One(Berth), Pair(T, T) }
        #[derive(Eq, PartialOrd, Ord)]
        struct Quay { number: u8, #[serde(default)] depth: u8 }
    }
    let stop = |name, at| json!({"type": name, "at": at});
    let (shrinks, grows) = (stop("Any", json!([0, 0])), stop("One", json!([0])));
    is_no::<Vec<Stop<u8>>>(json!([shrinks, grows]));
    let quays = |numbers: &[u8]| numbers.iter().map(|n| json!({"number": n})).collect::<serde_json::Value>();
    let quay = |number| Quay { number, depth: 0 };
    is_no::<Vec<Stop<Quay>>>(json!([stop("Any", quays(&[1, 1])), grows]));
    becomes(
        json!([stop("Any", quays(&[1])), stop("Any", quays(&[2, 1])), stop("Pair", quays(&[1, 1]))]),
        vec![Stop::Any([quay(1)].into()), Stop::Any([quay(1), quay(2)].into()), Stop::Pair(quay(1), quay(1))],
    );
    // Nothing but the order of a tuple tells what is read from what is stored.
    is_no::<Vec<Untagged<(BTreeSet<u8>, Berth), Vec<bool>>>>(json!([[[0, 0], [0]], [true]]));
    // A type reads its own values, whether or not they are too many to be tried one by one.
    for pairs in [2, 5000] {
        let sets = [(0..1).collect(), (0..9).collect()].map(Untagged::<(u8, u8), HashSet<u8>>::B);
        let value = [&sets[..], &vec![Untagged::A((1, 1)); pairs]].concat();
        assert_eq!(change(&value), Ok(value));
    }
}

#[test]
fn a_value_that_is_written_in_another_order_each_time_reads_back() {
    type Route = (HashSet<u32>, Vec<(u8, u8)>);
    stored! {
        #[serde(from = "HashMap<String, Route>", into = "HashMap<String, Route>")]
        struct Routes(BTreeMap<String, Route>);
    }
    impl From<HashMap<String, Route>> for Routes {
        fn from(routes: HashMap<String, Route>) -> Routes {
            Routes(routes.into_iter().collect())
        }
    }
    impl From<Routes> for HashMap<String, Route> {
        fn from(routes: Routes) -> Self {
            routes.0.into_iter().collect()
        }
    }
    let routes = Routes((0..9).map(|n| (n.to_string(), ((0..9).collect(), vec![(1, 2); n]))).collect());
    (0..20).for_each(|_| assert_eq!(change(&routes).as_ref(), Ok(&routes)));
}

#[test]
fn a_list_of_bytes_is_given_no_data_but_its_own() {
    stored! {
        #[serde(from = "Vec<u8>")]
        struct Digest(Vec<u8>);
    }
    impl From<Vec<u8>> for Digest {
        fn from(bytes: Vec<u8>) -> Digest {
            assert_eq!(bytes.len(), 4);
            Digest(bytes)
        }
    }
    assert_eq!(encode(&Digest(b"four".to_vec())), Ok((Kind::Bytes, b"four".to_vec())));
    survives(Digest(b"four".to_vec()));
}

#[test]
fn what_would_not_read_back_is_not_written() {
    stored! {
        struct NoDefault { #[serde(skip_serializing_if = "Vec::is_empty")] stops: Vec<u32> }
        struct Lopsided { #[serde(skip_deserializing)] count: u32 }
    }
    is_refused(NoDefault { stops: vec![] }, "missing field `stops`");
    is_refused(Lopsided { count: 1 }, "another value");
    is_refused(Some(None::<u8>), "another value");
    is_refused(vec![Field { field: Some(()) }], "another value");
    is_refused(Untagged::<u64, u32>::B(5), "another value");
    is_refused(Tagged::Full { field: () }, "could not be read back");
    is_refused(Tagged::Full { field: u128::MAX }, "could not be read back");
}

#[test]
fn deep_nesting_reads_back_or_is_refused_and_overflows_no_stack() {
    stored! {
        enum Chain { End, Link(Box<Chain>, u8) }
        struct Endless(Option<Box<Endless>>);
    }
    let chain = |depth| (0..depth).fold(Chain::End, |rest, _| Chain::Link(Box::new(rest), 0));
    for depth in 0..300 {
        match encode(&chain(depth)) {
            Ok((kind, bytes)) => assert_eq!(decode(kind, &bytes), Ok(chain(depth))),
            Err(problem) => assert!(depth > 100 && problem.contains("too deeply"), "{depth}: {problem}"),
        }
    }
    let mut deep = chain(1_000_000);
    assert_eq!(encode(&deep), Err(fingerprint::TOO_DEEP.into()));
    // Dropping it all at once would overflow the stack too.
    while let Chain::Link(rest, _) = deep {
        deep = *rest;
    }
    assert!(decode::<Endless>(Kind::String, b"x").is_err());
}

#[test]
fn the_search_for_floats_that_must_be_integers_is_bounded() {
    let problem = change::<Tagged<Vec<u8>>>(&Tagged::Full { field: vec![1.0; 20_000] }).unwrap_err();
    assert!(problem.contains("too many"), "{problem}");
}

#[test]
fn strings_and_integers_are_stored_as_redis_stores_them() {
    #[track_caller]
    fn is<T: Stored>(value: T, kind: Kind, bytes: &[u8]) {
        assert_eq!(encode(&value), Ok((kind, bytes.to_vec())));
        assert_eq!(decode(kind, bytes).as_ref(), Ok(&value));
        assert_eq!(decode(Kind::String, bytes), Ok(value), "as `SET` writes it");
    }
    stored! { struct Id(u16); }
    is(-70i64, Kind::Integer, b"-70");
    is(Some(Id(7)), Kind::Integer, b"7");
    is(u128::MAX, Kind::Integer, u128::MAX.to_string().as_bytes());
    is(i128::MIN, Kind::Integer, i128::MIN.to_string().as_bytes());
    is("Ærø".repeat(5000), Kind::String, "Ærø".repeat(5000).as_bytes());
    is(String::new(), Kind::String, b"");
    is(Class::First, Kind::String, b"First");
    is(vec![0u8, 255], Kind::Bytes, b"\0\xff");
    is(Vec::<u8>::new(), Kind::Bytes, b"");
    assert_eq!(encode(&[1u8, 2, 3]), Ok((Kind::Typed, b"\x83\x01\x02\x03".to_vec())));
    assert_eq!(change(&[1u8, 2, 3]), Ok([1u8, 2, 3]));
    assert_eq!(decode(Kind::String, b"\x01\x02\x03"), Ok([1u8, 2, 3]), "as earlier builds stored it");
    is(ByteBuf::from([255; 5000]), Kind::String, &[255; 5000]);
    is(ByteBuf::new(), Kind::String, b"");
    assert_eq!(encode(&vec![1u32, 2]).unwrap().0, Kind::Typed);
    assert_eq!(decode(Kind::Integer, b"70"), Ok("70".to_owned()));
    for not_a_number in ["", "+7", "07", "-0", " 7", "7.0", "256"] {
        assert!(decode::<u8>(Kind::String, not_a_number.as_bytes()).is_err(), "{not_a_number:?}");
    }
    assert!(decode::<String>(Kind::String, b"\xff").is_err());
    assert!(decode::<[u8; 2]>(Kind::String, b"abc").is_err());
}

fn two_decimals<S: serde::Serializer>(number: &f32, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64((f64::from(*number) * 100.0).round() / 100.0)
}

stored! { struct Draught(#[serde(serialize_with = "two_decimals")] f32); }

#[test]
fn a_float_that_is_written_with_two_decimals_is_read_back() {
    becomes(Draught(12.3), Draught(12.3));
    let many = HashMap::<u8, _>::from_iter((0..20).map(|ship| (ship, Draught(12.3))));
    assert_eq!(change(&many), Ok(many));
    let old = Flattened { id: 1, rest: Field { field: Draught(12.3) } };
    assert_eq!(change(&old), Ok(old.rest));
}

#[test]
fn also_if_a_dropped_field_has_the_same_number() {
    stored! { struct Ship { field: Draught, aft: Draught } }
    let read = |aft| change::<Field<Draught>>(&Ship { field: Draught(12.3), aft: Draught(aft) });
    assert_eq!(read(12.4), Ok(Field { field: Draught(12.3) }));
    assert_eq!(read(12.3), Ok(Field { field: Draught(12.3) }));
    // A number that is skipped does not stand for one that is rounded.
    let old = json!([{"field": 0.1, "dropped": 0.1}, {"field": 0.1}]);
    assert_eq!(change::<(Field<f64>, Retired<f32>)>(&old).ok(), None);
}

#[test]
fn also_if_that_field_is_dropped_beside_a_flattened_one() {
    stored! { struct Ship { field: Draught, #[serde(flatten)] seat: Seat } }
    let read = change::<Ship>(&json!({"field": 12.3, "aft": 12.3, "row": 7, "price": 199}));
    expect_failure(174, "would round", || assert_eq!(read.err(), None));
}

#[test]
fn or_if_its_own_field_is_no_longer_written() {
    let read = change::<Retired<Option<Draught>>>(&Field { field: Draught(12.4) });
    expect_failure(174, "would round", || assert_eq!(read.err(), None));
}

stored! { struct Retired<T> { #[serde(default, skip_serializing)] field: T } }

#[test]
fn a_field_that_is_only_read_is_not_rounded() {
    assert_eq!(change::<Retired<f32>>(&Field { field: 16_777_217 }).ok(), None);
    assert_eq!(change::<Retired<f64>>(&Field { field: i64::MIN + 1 }).ok(), None);
    assert_eq!(change::<Retired<f32>>(&Field { field: 0.1f64 }).ok(), None);
    assert_eq!(change(&Field { field: 1u64 << 63 }), Ok(Retired { field: 2f32.powi(63) }));
    assert_eq!(change(&Field { field: 0.1f32 }), Ok(Retired { field: 0.1f32 }));
}

#[test]
fn also_beside_a_float_that_is_read_as_an_integer() {
    let old = (Tagged::Full { field: 2.0 }, Field { field: 16_777_217 });
    assert_eq!(change::<(Tagged<u32>, Retired<f32>)>(&old).ok(), None);
}

#[test]
fn or_if_another_field_has_the_same_number() {
    assert_eq!(change::<(u32, Retired<f32>)>(&(16_777_217, Field { field: 16_777_217 })).ok(), None);
}

#[test]
fn or_if_a_new_field_has_that_number_as_its_default() {
    fn tenth() -> f64 {
        0.1
    }
    stored! { struct Gauge { #[serde(default = "tenth")] added: f64, #[serde(skip_serializing, default)] field: f32 } }
    for old in [json!({"field": 0.1}), json!({"field": 0.1, "dropped": 0.1})] {
        let read = change::<Gauge>(&old);
        expect_failure(247, "field: 0.1", || assert_eq!(read.ok(), None));
    }
}

#[test]
fn nor_does_it_drop_a_duplicate() {
    let read = change::<Retired<BTreeSet<u32>>>(&Field { field: vec![7, 7] });
    assert!(read.is_err(), "it was changed");
    let deep = |last| json!({"field": [{"field": ["a"]}, {"field": ["a", "b", last]}], "dropped": [7, 7]});
    assert_eq!(change::<Retired<Vec<Field<HashSet<String>>>>>(&deep("a")).ok(), None);
    assert_eq!(change::<Retired<Vec<Field<HashSet<String>>>>>(&deep("c")).err(), None);
    assert_eq!(change::<Retired<Vec<Field<Vec<String>>>>>(&deep("a")).err(), None);
}

#[test]
fn nor_an_item_that_was_stored_in_two_ways() {
    let read = change::<Retired<BTreeSet<BTreeSet<u32>>>>(&Field { field: [[1, 2], [2, 1]] });
    expect_failure(247, "{{1, 2}}", || assert_eq!(read.ok(), None));
}

#[test]
fn nor_is_it_changed_in_serdes_buffer() {
    let old = |field| json!({"type": "Full", "field": {"field": field}});
    let set = change::<Tagged<Retired<BTreeSet<u32>>>>(&old(json!([7, 7])));
    expect_failure(247, "{7}", || assert_eq!(set.ok(), None));
    let float = change::<Tagged<Retired<f32>>>(&old(json!(16_777_217)));
    expect_failure(247, "16777216", || assert_eq!(float.ok(), None));
}

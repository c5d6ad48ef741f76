//! The table of changes: what is stored, the type that reads it, and the verdict.

use super::*;
use Verdict::*;
use serde_json::Value as Json;
use std::num::Saturating;

#[derive(Clone)]
enum Verdict<T> {
    Is(T),
    /// It is read, and the value is too long to spell out.
    Read,
    /// The error has these words.
    No(&'static str),
    /// The same, but `or_unchecked` gives this.
    Unchecked(&'static str, T),
    /// The verdict does not hold in serde's buffer, which has its own ways with numbers and keys.
    Unbuffered(Box<Verdict<T>>),
}

fn unbuffered<T>(verdict: Verdict<T>) -> Verdict<T> {
    Unbuffered(verdict.into())
}

/// Reads `old` by itself, and then in each setting where serde treats it differently.
#[track_caller]
fn check<T: Storable + Clone>(old: impl Storable, verdict: Verdict<T>) {
    let (kind, bytes) = encode(&old).unwrap();
    judge(kind, &bytes, Value::serialized(&old).unwrap(), verdict);
}

#[track_caller]
fn judge<T: Storable + Clone>(kind: Kind, bytes: &[u8], old: Value, verdict: Verdict<T>) {
    let (is_buffered, verdict) =
        if let Unbuffered(verdict) = verdict { (false, *verdict) } else { (true, verdict) };
    let read = decode::<T>(kind, bytes);
    match (&verdict, &read) {
        (Is(new), Ok(read)) => assert_eq!(read, new),
        (Read, Ok(_)) => {}
        (No(why) | Unchecked(why, _), Err(problem)) => assert!(problem.contains(why), "{old:?}: {problem}"),
        _ => panic!("{old:?} gave {read:?}"),
    }
    if let Unchecked(_, new) = verdict {
        assert_eq!(decode_unchecked(kind, bytes), Ok(new));
    }
    fn inside<T: Storable>(setting: impl Serialize) -> Option<T> {
        decode(Kind::Typed, &to_cbor(&setting)).ok()
    }
    let (new, field) = (read.ok(), Field { field: &old });
    let listed = new.clone().map(|field| vec![(true, Field { field })]);
    assert_eq!(inside([(true, &field)]), listed, "{old:?} in a list");
    if is_buffered {
        let tagged = new.clone().map(|field| Tagged::Full { field });
        assert_eq!(inside(Tagged::Full { field: &old }), tagged, "{old:?} in a tagged enum");
        let untagged = new.clone().map(|field| Untagged::<_, ()>::A(Field { field }));
        assert_eq!(inside(&field), untagged, "{old:?} in an untagged enum");
        let flattened = new.map(|field| Flattened { id: 1, rest: Some(Field { field }) });
        assert_eq!(inside(Flattened { id: 1, rest: field }), flattened, "{old:?} in a flattened option");
    }
}

macro_rules! table {
    ($($rule:ident { $($old:expr => $type:ty, $verdict:expr;)* })*) => {$(
        #[test]
        fn $rule() {
            $(check::<$type>($old, $verdict);)*
        }
    )*};
}

ordered! {
    struct Reordered { price: u32, row: u32 }
    struct Grown { #[serde(default)] sold: bool, price: u32, row: u32, note: Option<String> }
    struct Renamed<T> { #[serde(alias = "field")] new: T }
    struct Retired<T> { #[serde(default, skip_serializing)] field: T }
    struct Sparse { #[serde(default, skip_serializing_if = "Vec::is_empty")] field: Vec<u32> }
    struct Berth(u8, #[serde(default)] u8);
    struct Added<T, Rest> { added: T, #[serde(flatten)] rest: Rest }
    struct Full { field: u8, row: u8 }
    struct Trade { take: Goods, give: Goods, note: Option<u8> }
    struct Hold { #[serde(default = "both_decks")] decks: BTreeSet<u8> }
    enum Classes { Third, #[serde(alias = "Second")] Economy, First }
    enum Load<T> { #[serde(alias = "Old")] New(T) }
    #[serde(tag = "type")]
    enum Space { Hold { #[serde(flatten)] tons: BTreeMap<Bulk, u32> }, Tank { #[serde(rename = "Oil")] litres: u32 } }
    #[serde(tag = "type", content = "at")]
    enum Stop { Any(BTreeSet<u8>), One(Berth) }
    struct Owner { owner: Option<String> }
    struct Timer { owner: String, secs: u32 }
    struct Task { #[serde(flatten)] timer: Option<Timer>, #[serde(flatten)] rest: Owner }
    struct OldTicket { id: u8, #[serde(flatten)] old: Option<Seat>, seat: Option<Seat> }
    #[serde(from = "OldTicket")]
    struct Ticket { id: u8, seat: Option<Seat> }
    #[serde(from = "Field<BTreeSet<u8>>")]
    struct Count { count: usize }
    #[serde(from = "Field<f32>")]
    struct Weight { milligrams: u64 }
    #[serde(from = "Field<Vec<u8>>")]
    struct Last { last: Option<u8> }
    struct Lenient { #[serde(deserialize_with = "or_zero")] field: u8 }
}

stored! {
    struct Draught(#[serde(serialize_with = "two_decimals")] f32);
    struct Gauge { #[serde(default = "tenth")] added: f64, #[serde(skip_serializing, default)] field: f32 }
    struct Ship { field: Draught, #[serde(flatten)] seat: Seat }
}

type Goods = BTreeMap<String, u8>;
type Optional<T> = Flattened<Option<T>>;

impl From<OldTicket> for Ticket {
    fn from(OldTicket { id, old, seat }: OldTicket) -> Ticket {
        Ticket { id, seat: seat.or(old) }
    }
}

impl From<Field<BTreeSet<u8>>> for Count {
    fn from(old: Field<BTreeSet<u8>>) -> Count {
        Count { count: old.field.len() }
    }
}

impl From<Field<f32>> for Weight {
    fn from(old: Field<f32>) -> Weight {
        Weight { milligrams: old.field as u64 * 1000 }
    }
}

impl From<Field<Vec<u8>>> for Last {
    fn from(mut old: Field<Vec<u8>>) -> Last {
        Last { last: old.field.pop() }
    }
}

fn both_decks() -> BTreeSet<u8> {
    [1, 2].into()
}

fn tenth() -> f64 {
    0.1
}

fn or_zero<'a, D: serde::Deserializer<'a>>(reader: D) -> Result<u8, D::Error> {
    Ok(serde_json::from_value(Json::deserialize(reader)?).unwrap_or_default())
}

fn two_decimals<S: serde::Serializer>(number: &f32, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64((f64::from(*number) * 100.0).round() / 100.0)
}

fn field<T>(field: T) -> Field<T> {
    Field { field }
}

fn seated() -> Json {
    json!({"id": 1, "row": 7, "price": 199})
}

/// Many tanks, and then a hold with these two cargoes.
fn spaces(one: &str, other: &str) -> Vec<Json> {
    [vec![json!({"type": "Tank", "Oil": 9}); 2000], vec![json!({"type": "Hold", one: 5, other: 5})]].concat()
}

/// Each trade of one of twelve goods for one of them.
fn trades() -> Vec<Json> {
    let goods = |n: u8| json!({n.to_string(): 1});
    (0..144).map(|n| json!({"give": goods(n / 12), "take": goods(n % 12)})).collect()
}

const GROWN: Grown = Grown { sold: false, price: 199, row: 7, note: None };
const DROP: &str = "would drop";
const CHANGE: &str = "would change";
const MISFIT: &str = "cannot take";

table! {
    fields_and_variants_go_by_name {
        SEAT => Reordered, Is(Reordered { price: 199, row: 7 });
        SEAT => Option<Seat>, Is(Some(SEAT));
        Class::First => Classes, Is(Classes::First);
        Classes::Third => Class, No("unknown variant `Third`");
        (7, 199) => Seat, No(MISFIT);
        SEAT => (u32, u32), No(MISFIT);
        0 => Class, No(MISFIT);
        BTreeMap::from([(0, 7), (1, 199)]) => Seat, No(MISFIT);
    }

    fields_may_be_added {
        SEAT => Grown, Is(GROWN);
        (1,) => Berth, Is(Berth(1, 0));
        vec![Sparse { field: vec![] }] => Vec<Field<Option<u8>>>, Is(vec![field(None)]);
        json!([{"decks": [2, 1]}, {}]) => Vec<Hold>, Is(vec![Hold { decks: both_decks() }; 2]);
        [[2], [1]] => BTreeSet<Berth>, Is([Berth(1, 0), Berth(2, 0)].into());
        trades() => BTreeSet<Trade>, Read;
        json!([{"row": 1, "price": 1}, {"row": 0, "price": 1, "sold": true, "note": "n"}]) => BTreeSet<Grown>, Read;
        BTreeMap::from([(SEAT, 1), (Seat { row: 8, price: 1 }, 2)]) => BTreeMap<Grown, u8>, Read;
        json!({"id": 1}) => Optional<Seat>, Is(Flattened { id: 1, rest: None });
    }

    a_field_is_dropped_or_renamed_only_if_that_is_declared {
        GROWN => Seat, Unchecked("would drop the stored `value.sold`", SEAT);
        vec![field(json!({"row": 7, "price": 199, "note": null}))] => Vec<Field<Seat>>, No("`value[0].field.note`");
        field(7) => Renamed<u8>, Unchecked("would drop the stored `value.field`", Renamed { new: 7 });
        field(7) => Owner, Unchecked(DROP, Owner { owner: None });
        field(7) => Retired<u8>, Unchecked(DROP, Retired { field: 7 });
        field([0u8; 0]) => Sparse, Unchecked(DROP, Sparse { field: vec![] });
        Class::Second => Classes, Unchecked(CHANGE, Classes::Economy);
        Class::Second => Bulk, Unchecked(CHANGE, Bulk::Other);
        json!({"Old": 1}) => Load<u8>, Unchecked("`value.Old`", Load::New(1));
        json!({"type": "Empty", "field": 1}) => Tagged<u8>, Unchecked(DROP, Tagged::Empty);
        json!({"id": 1, "row": 7, "price": 199}) => Ticket, Unchecked(DROP, Ticket { id: 1, seat: Some(SEAT) });
        field([4, 4]) => Last, Unchecked(DROP, Last { last: Some(4) });
        json!({"field": 12.3, "aft": 12.3, "row": 7, "price": 199})
            => Ship, Unchecked("`value.aft`", Ship { field: Draught(12.3), seat: SEAT });
        json!({"id": 1, "field": 1, "row": 7, "price": 199})
            => Flattened<Untagged<Added<u8, Field<u8>>, Seat>>, Unchecked(DROP, Flattened { id: 1, rest: Untagged::B(SEAT) });
    }

    a_number_changes_its_type_only_if_it_fits {
        199u32 => i32, Is(199);
        -5i8 => i64, Is(-5);
        0.1f32 => f64, Is(0.1f32.into());
        1.5f64 => f32, Is(1.5);
        7 => f64, Is(7.0);
        field(1u64 << 63) => Field<f32>, Is(field(2f32.powi(63)));
        -7.0 => i8, unbuffered(Is(-7));
        2f64.powi(100) => u128, unbuffered(Is(1 << 100));
        Draught(12.3) => Draught, Is(Draught(12.3));
        u32::MAX => i32, No(MISFIT);
        -1 => u32, No(MISFIT);
        1.5 => u32, No(MISFIT);
        f64::MAX => u128, No(MISFIT);
        u128::MAX => i128, No(MISFIT);
        1 => bool, No(MISFIT);
        None::<u32> => u32, No(MISFIT);
        field(0.1) => Field<f32>, Unchecked("would change the stored `value.field`", field(0.1));
        1e300 => f32, No(CHANGE);
        16_777_217 => f32, No(CHANGE);
        (1u64 << 53) + 1 => f64, No(CHANGE);
        u64::MAX => f64, No(CHANGE);
        vec![16_777_216.0, 16_777_217.0] => Vec<f32>, No("`value[1]`");
        BTreeMap::from([(1, 0.1)]) => BTreeMap<u8, f32>, No("`value[1]`");
        field(300) => Field<Saturating<u8>>, No(CHANGE);
        field(300) => Lenient, No(CHANGE);
        field(vec![json!({"row": -1})]) => Field<Vec<Seat>>, No("cannot take `value.field[0].row`: invalid value");
    }

    no_item_or_key_is_dropped {
        vec![3, 1, 2] => BTreeSet<u32>, Is([1, 2, 3].into());
        vec![1, 1, 2] => BTreeSet<u32>, No("would drop an item of the stored `value`");
        vec![1u8, 1] => BTreeSet<u8>, No(DROP);
        [[1, 2], [2, 1]] => BTreeSet<BTreeSet<u8>>, No(DROP);
        (1, 2, 3) => (u32, u32), No("room");
        ((1, 2, 3), 4) => ((u32, u32), u32, u32), No("room");
        5u8 => Vec<u8>, No(MISFIT);
        "text".to_owned() => Vec<u32>, No(MISFIT);
        Vec::<u32>::new() => String, No(MISFIT);
        field(ByteBuf::from([1, 1, 2])) => Field<[u8; 2]>, No(MISFIT);
        field(ByteBuf::from([1, 2])) => Field<Vec<u8>>, Unchecked(CHANGE, field(vec![1, 2]));
        json!({"Other": 5, "Ore": 5}) => BTreeMap<Bulk, u32>, No(DROP);
        Value::Map(vec![("a".into(), 5.into()), ("a".into(), 5.into())]) => Goods, No("`value.a`");
        Value::Map(vec![("a".into(), 5.into()), (b"a"[..].into(), 5.into())]) => Goods, No(DROP);
        Value::Tag(99, Box::new(5.into())) => u8, No(CHANGE);
        spaces("Coal", "Other") => Vec<Space>, Read;
        spaces("Oil", "Ore") => Vec<Space>, No("`value[2000].Oil`");
    }

    one_part_cannot_make_up_for_another {
        json!([[0, 0], [0]]) => (BTreeSet<u8>, Berth), No(DROP);
        json!([[[0, 0], [0]], [true]]) => Vec<Untagged<(BTreeSet<u8>, Berth), Vec<bool>>>, No(DROP);
        json!([{"type": "Any", "at": [0, 0]}, {"type": "One", "at": [0]}]) => Vec<Stop>, No(DROP);
        json!([{"decks": [1, 1]}, {}]) => Vec<Hold>, No("`value[0].decks`");
        json!([{"type": "Full", "field": 16_777_217}, {"type": "Empty", "field": 16_777_216}]) => Vec<Tagged<f32>>, No(CHANGE);
        json!([{"type": "Full", "field": [1, 1]}, {"type": "Empty", "field": [1]}]) => BTreeSet<Tagged<BTreeSet<u8>>>, No(DROP);
    }

    no_change_hides_under_a_new_name_or_in_an_upgrade {
        field([1, 1]) => Renamed<BTreeSet<u8>>, No(DROP);
        field(0.1) => Renamed<f32>, No(DROP);
        field(300) => Renamed<Saturating<u8>>, No(DROP);
        field(0.1) => Untagged<Renamed<f32>, Field<f32>>, No(DROP);
        json!({"id": 1, "Old": [1, 1]}) => Flattened<Load<BTreeSet<u8>>>, No(DROP);
        field([1, 1]) => Count, No(DROP);
        field(16_777_217) => Weight, No(DROP);
    }

    no_change_hides_in_a_field_that_is_only_read {
        field(16_777_217) => Retired<f32>, No(DROP);
        field([7, 7]) => Retired<BTreeSet<u32>>, No(DROP);
        field([[1, 2], [2, 1]]) => Retired<BTreeSet<BTreeSet<u32>>>, No(DROP);
        json!({"field": 0.1}) => Gauge, No(DROP);
        json!({"field": 0.1, "dropped": 0.1}) => Gauge, No(DROP);
    }

    a_flattened_option_is_not_emptied_by_an_error {
        json!({"id": 1, "field": 200}) => Optional<Field<u8>>, Is(Flattened { id: 1, rest: Some(field(200)) });
        json!({"id": 1, "field": 300}) => Optional<Field<u8>>, No("would drop the stored `value.field`");
        json!({"id": 1, "field": null}) => Optional<Field<u8>>, No(DROP);
        json!({"id": 1, "row": 7}) => Optional<Seat>, No(DROP);
        json!({"id": 1, "line": 7, "cost": 199}) => Optional<Seat>, No(DROP);
        json!({"id": 1, "type": "Gone"}) => Optional<Tagged<u8>>, No(DROP);
        json!({"id": 1, "Gone": 1}) => Optional<Load<u8>>, No(DROP);
        json!({"id": 1, "a": "text"}) => Optional<Goods>, No(DROP);
        json!({"id": 1, "field": 0}) => Optional<Added<(u8, u8), Lenient>>, No(DROP);
        seated() => Optional<Added<u8, Seat>>, No(DROP);
        seated() => Optional<Added<String, Goods>>, No(DROP);
        seated() => Optional<Flattened<Seat>>, No(DROP);
        json!([{"id": 2}, seated()]) => Vec<Optional<Added<u8, Seat>>>, No("`value[1].price`");
        json!({"id": 1, "row": 7}) => Ticket, No(DROP);
        json!({"id": 1, "row": 7, "seat": null}) => Ticket, No(DROP);
        json!({"owner": null, "secs": 30}) => Task, No("`value.secs`");
    }

    a_variant_does_not_read_as_a_smaller_one {
        json!({"field": 1, "row": 7}) => Untagged<Added<u8, Full>, Field<u8>>, No("would drop the stored `value.row`");
        json!({"field": 1, "row": 300}) => Untagged<Full, Field<u8>>, No("`value.row`");
        json!({"field": 1}) => Untagged<Full, Field<u8>>, Is(Untagged::B(field(1)));
        field(300) => Field<Untagged<u8, u16>>, Is(field(Untagged::B(300)));
    }

    what_needs_a_self_describing_format_reads_back {
        json!({"a": [1, -1, null, "x", 1.5, [], {}]}) => Json, Is(json!({"a": [1, -1, null, "x", 1.5, [], {}]}));
        json!(42) => Json, Is(json!(42));
        json!("42") => Json, Is(json!("42"));
        json!([1, 2]) => Json, Is(json!([1, 2]));
        json!(null) => Json, Is(json!(null));
        Tagged::<u8>::Empty => Tagged<u8>, Is(Tagged::Empty);
        42 => Untagged<i64, String>, Is(Untagged::A(42));
        "42".to_owned() => Untagged<i64, String>, Is(Untagged::B("42".into()));
        Some(Some(1)) => Option<Option<u8>>, Is(Some(Some(1)));
        (f64::INFINITY, -0.0, 'é') => (f64, f32, char), Is((f64::INFINITY, -0.0, 'é'));
        () => (), unbuffered(Is(()));
        vec![Sparse { field: vec![] }, Sparse { field: vec![1] }] => Vec<Sparse>, Read;
    }
}

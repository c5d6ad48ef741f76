use super::*;
use ciborium::Value;
use serde::Deserialize;
use serde_bytes::ByteBuf;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

macro_rules! stored {
    ($($type:item)*) => {$(#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)] $type)*};
}

macro_rules! ordered {
    ($($type:item)*) => {stored! {$(#[derive(Eq, PartialOrd, Ord, Hash)] $type)*}};
}

mod changes;
mod choices;
mod generated;
mod sizes;

ordered! {
    struct Seat { row: u32, price: u32 }
    enum Class { First, Second }
    enum Bulk { Coal, #[serde(other)] Other }
    struct Field<T> { field: T }
    #[serde(tag = "type")]
    enum Tagged<T> { Empty, Full { field: T } }
    #[serde(untagged)]
    enum Untagged<A, B> { A(A), B(B) }
    struct Flattened<T> { id: u8, #[serde(flatten)] rest: T }
}

const SEAT: Seat = Seat { row: 7, price: 199 };

fn change<T: Storable>(old: &impl Storable) -> Checked<T> {
    let (kind, bytes) = encode(old).unwrap();
    decode(kind, &bytes)
}

/// As the library writes it, which wrote every value of the earlier formats.
fn to_cbor(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    ciborium::into_writer(value, &mut bytes).unwrap();
    bytes
}

#[track_caller]
fn is_refused(value: impl Storable, why: &str) {
    let problem = encode(&value).unwrap_err();
    assert!(problem.contains(why), "{problem}");
}

#[test]
fn cbor_is_written_as_the_library_writes_it_and_reads_back() {
    stored! {
        struct Unit;
        enum Cargo { Empty, Bulk(u8, f32), Boxed { sizes: BTreeSet<char> }, Tank(BTreeMap<i128, i128>) }
    }
    let wide = [i128::MIN, -(1 << 64) - 1, -(1 << 64), i64::MIN.into(), -25, -1, 23, 24, 1 << 64, i128::MAX];
    let tank = Cargo::Tank(wide.map(|n| (n, n)).into());
    let cargo = vec![Cargo::Empty, Cargo::Bulk(1, 0.1), Cargo::Boxed { sizes: ['é'].into() }, tank];
    let tags = [Some(99), Some(1), Some(u64::MAX), None]
        .map(|tag| ciborium::tag::Captured(tag, Field { field: ByteBuf::from([7]) }));
    let any = Value::Tag(2, Box::new(vec![Value::Bytes(vec![1; 17]), Value::Null].into()));
    let floats = [0.0, -0.0, 1.5, 0.1, 65_505.0, 1e300, f64::INFINITY];
    let flattened = Flattened { id: 1, rest: Tagged::Full { field: Some(true) } };
    let value = (cargo, tags, any, floats, Unit, u128::MAX, flattened, "é".repeat(5000), [0u8; 0]);
    assert_eq!(encode(&value), Ok((Kind::Typed, to_cbor(&value))));
    assert_eq!(change(&value), Ok(value));
}

#[test]
#[expect(clippy::serde_api_misuse, reason = "such a type's values may be stored")]
fn a_visitor_gets_the_owned_form_for_which_it_asks() {
    #[derive(Debug, PartialEq, Serialize)]
    struct Name(String);
    impl<'de> serde::de::Visitor<'de> for Name {
        type Value = Name;
        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            f.write_str("a name")
        }
        fn visit_string<E>(self, name: String) -> Result<Name, E> {
            Ok(Name(name))
        }
    }
    impl<'de> Deserialize<'de> for Name {
        fn deserialize<D: serde::Deserializer<'de>>(reader: D) -> Result<Name, D::Error> {
            reader.deserialize_string(Name(String::new()))
        }
    }
    assert_eq!(decode(Kind::Typed, &to_cbor(&"Ark")), Ok(Name("Ark".into())));
}

#[test]
fn a_visitor_gets_the_kind_of_integer_for_which_it_asks() {
    macro_rules! check {
        ($($ask:ident $visit:ident $type:ty),*) => {$({
            #[derive(Debug, PartialEq, Serialize)]
            struct Cents($type);
            impl serde::de::Visitor<'_> for Cents {
                type Value = Cents;
                fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                    f.write_str("cents")
                }
                fn $visit<E>(self, cents: $type) -> Result<Cents, E> {
                    Ok(Cents(cents))
                }
            }
            impl<'de> Deserialize<'de> for Cents {
                fn deserialize<D: serde::Deserializer<'de>>(reader: D) -> Result<Cents, D::Error> {
                    reader.$ask(Cents(0))
                }
            }
            for cents in [0, 250, <$type>::MIN, <$type>::MAX, (0 as $type).saturating_sub(7)] {
                assert_eq!(decode(Kind::Typed, &to_cbor(&cents)), Ok(Cents(cents)));
            }
        })*};
    }
    check!(deserialize_i32 visit_i64 i64, deserialize_i64 visit_i64 i64, deserialize_u64 visit_u64 u64);
    check!(deserialize_i128 visit_i128 i128, deserialize_u128 visit_u128 u128);
}

#[test]
fn a_list_of_bytes_that_was_stored_as_a_string_is_read_by_its_own_type() {
    fn check<T: Storable>(list: T) {
        for kind in [Kind::String, Kind::Bytes] {
            assert_eq!(decode::<T>(kind, &[52, 255]).as_ref(), Ok(&list));
        }
    }
    check(std::collections::VecDeque::from([52u8, 255]));
    check(std::collections::LinkedList::from([52u8, 255]));
    check(HashSet::from([52u8, 255]));
    check(Some([52u8, 255]));
    check((52u8, 255u8));
}

#[test]
fn what_would_not_read_back_equal_is_not_written() {
    stored! {
        struct NoDefault { #[serde(skip_serializing_if = "Vec::is_empty")] stops: Vec<u32> }
        struct Lopsided { #[serde(skip_deserializing)] count: u32 }
        struct Cached { #[serde(skip)] count: u32 }
    }
    is_refused(NoDefault { stops: vec![] }, "missing field `stops`");
    is_refused(Lopsided { count: 1 }, "would change the stored `value.count`");
    is_refused(Cached { count: 1 }, "`Cached {count: 0}` for `Cached {count: 1}`");
    is_refused(Some(None::<u8>), "`None` for `Some(None)`");
    is_refused(vec![Field { field: Some(()) }], "another value");
    is_refused(Untagged::<u64, u32>::B(5), "`A(5)` for `B(5)`");
    is_refused(Tagged::Full { field: () }, "could not be read back");
    is_refused(Tagged::Full { field: u128::MAX }, "could not be read back");
}

#[test]
fn a_field_that_equality_ignores_may_be_skipped_but_not_stored_and_left_unread() {
    #[derive(Debug, Serialize, Deserialize)]
    struct Ship {
        #[serde(skip)]
        _cache: u8,
        #[serde(skip_deserializing)]
        calls: u8,
    }
    impl PartialEq for Ship {
        fn eq(&self, _: &Ship) -> bool {
            true
        }
    }
    assert!(encode(&Ship { _cache: 1, calls: 0 }).is_ok());
    is_refused(Ship { _cache: 0, calls: 1 }, "would change the stored `value.calls`");
}

#[test]
fn a_variant_that_would_read_back_as_its_twin_is_refused_anywhere_even_beside_a_nan() {
    fn verdicts(twin: Untagged<u32, u32>, float: f64) -> [bool; 5] {
        let field = (float, twin);
        [
            encode(&Some(field.clone())).is_ok(),
            encode(&(float, Some(Box::new(field.1.clone())))).is_ok(),
            encode(&Tagged::Full { field: field.clone() }).is_ok(),
            encode(&Flattened { id: 1, rest: Field { field: field.clone() } }).is_ok(),
            encode(&HashMap::from([(1, field), (2, (0.0, Untagged::A(5)))])).is_ok(),
        ]
    }
    for float in [1.5, f64::NAN] {
        assert_eq!(verdicts(Untagged::A(5), float), [true; 5]);
        assert_eq!(verdicts(Untagged::B(5), float), [false; 5]);
    }
}

#[test]
fn a_nan_is_stored_wherever_another_float_is_and_excuses_nothing() {
    stored! {
        struct Gauges { by_place: HashMap<(u8, String), Field<f32>>, seen: HashSet<Seat>, #[serde(skip)] cache: u8 }
    }
    assert!(change::<f32>(&f32::NAN).unwrap().is_nan() && change::<f32>(&-f64::NAN).unwrap().is_nan());
    let marked = f64::from_bits(f64::NAN.to_bits() | 7);
    assert_eq!(change::<Vec<f64>>(&vec![marked]).unwrap()[0].to_bits(), marked.to_bits());
    let gauges = Gauges {
        by_place: (0..50)
            .map(|n| ((n, "{,\n}[".into()), Field { field: f32::from(n % 2).ln() * 0.0 }))
            .collect(),
        seen: (0..50).map(|row| Seat { row, price: 0 }).collect(),
        cache: 0,
    };
    let back = change::<Gauges>(&gauges).unwrap();
    assert_eq!(back.by_place.values().filter(|gauge| gauge.field.is_nan()).count(), 25);
    is_refused(Gauges { cache: 1, ..gauges }, "cache: 1");
    is_refused((f64::NAN, Some(None::<u8>)), "Some(None)");
    let marks = r#"'"\,{}[]() é"#.chars();
    let marks =
        marks.clone().flat_map(|one| marks.clone().map(move |other| (one, other, format!("{one}{other}"))));
    assert!(encode(&(f64::NAN, HashSet::<_>::from_iter(marks))).is_ok());
    assert!(change::<Option<u32>>(&f64::NAN).is_err());
}

/// The hidden one and its stored twin answer serde, `==` and `Debug` alike, so no rule can take one and refuse the other.
#[test]
fn beside_a_nan_only_what_debug_shows_can_be_told_apart() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Gauge(f64, #[serde(skip)] u8);
    impl Debug for Gauge {
        fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            self.0.fmt(f)
        }
    }
    let pair = [Gauge(f64::NAN, 0), Gauge(f64::NAN, 1)];
    let [plain, hidden] = pair
        .each_ref()
        .map(|gauge| (to_cbor(gauge), format!("{gauge:?}"), pair.each_ref().map(|other| gauge == other)));
    assert_eq!(plain, hidden);
    assert!(encode(&pair[0]).is_ok() && encode(&Gauge(1.0, 1)).is_err());
}

#[test]
fn a_number_of_another_kind_does_not_hide_an_upgrade() {
    stored! { struct Euros { field: f64, note: Option<u8> } }
    let mut bare = Upgrades::NONE;
    bare.add(|cents: i64| Ok(cents as f64 / 100.0));
    assert_eq!((read_by(&bare, 250), read_by(&bare, 250.0)), (Ok(2.5), Ok(250.0)));
    let mut same = Upgrades::NONE;
    same.add(|cents: Field<i64>| Ok(Field { field: cents.field as f64 / 100.0 }));
    assert_eq!(read_by(&same, Field { field: 250 }), Ok(Field { field: 2.5 }));
    // A whole float that the present type wrote, before it gained a field, is no old integer.
    let mut grown = Upgrades::NONE;
    grown.add(|cents: Field<i64>| Ok(Euros { field: cents.field as f64 / 100.0, note: None }));
    assert_eq!(read_by(&grown, Field { field: 250.0 }).map(|euros| euros.field), Ok(250.0));
    assert_eq!(read_by(&grown, Field { field: 250 }).map(|euros| euros.field), Ok(2.5));
}

#[test]
fn a_string_of_another_kind_does_not_hide_an_upgrade() {
    let mut label = Upgrades::NONE;
    label.add(|berth: u32| Ok(format!("berth {berth}")));
    label.add(|bytes: Vec<u8>| Ok(hex::encode(bytes)));
    assert_eq!(read_by(&label, 7).as_deref(), Ok("berth 7"));
    assert_eq!(read_by(&label, b"7".to_vec()).as_deref(), Ok("37"));
    assert_eq!(read_by(&label, "7".to_owned()).as_deref(), Ok("7"));
    let mut number = Upgrades::NONE;
    number.add(|text: String| Ok(i64::from_str_radix(&text, 16)?));
    assert_eq!((read_by(&number, "10".to_owned()), read_by(&number, 10)), (Ok(16), Ok(10)));
    let mut bytes = Upgrades::NONE;
    bytes.add(|text: String| Ok(hex::decode(text)?));
    assert_eq!(read_by(&bytes, "37".to_owned()), Ok(vec![0x37]));
    assert_eq!(read_by(&bytes, b"37".to_vec()), Ok(b"37".to_vec()));
    let mut class = Upgrades::NONE;
    class.add(|_: u8| Ok(Some("old".to_owned())));
    assert_eq!(read_by(&class, 1), Ok(Some("old".to_owned())));
    // What Redis's `SET` wrote fits all integers alike, so they must agree.
    let mut wider = Upgrades::<i64>::NONE;
    wider.add(|narrow: u8| Ok(narrow.into()));
    assert_eq!(wider.decode(Kind::String, b"10"), Ok(10));
    wider.add(|_: u16| Ok(0));
    assert_eq!(wider.decode(Kind::String, b"10"), Err(AMBIGUOUS.into()));
}

stored! {
    struct Taxed { row: u32, price: u32, #[serde(default)] tax: u32 }
    struct Line { line: u32, price: Option<u32> }
}

fn read_by<T: Storable>(upgrades: &Upgrades<T>, old: impl Storable) -> Checked<T> {
    let (kind, bytes) = encode(&old).unwrap();
    upgrades.decode(kind, &bytes)
}

#[test]
fn an_exact_fit_is_tried_before_one_that_adds_fields_and_an_unchecked_one_last() {
    let mut upgrades = Upgrades::NONE;
    upgrades.add(|Line { line, price }| Ok(Taxed { row: line, price: price.unwrap_or(1), tax: 2 }));
    upgrades.add(|Seat { row, price }| Ok(Taxed { row, price, tax: price / 10 }));
    upgrades.add(|row: u32| Ok(Taxed { row, price: 0, tax: u8::try_from(row)?.into() }));
    let tax = |upgrades: &_, old| read_by::<Taxed>(upgrades, old).map(|taxed| taxed.tax);
    assert_eq!(tax(&upgrades, json!({"row": 7, "price": 200, "tax": 0})), Ok(0));
    assert_eq!(tax(&upgrades, json!({"price": 200, "row": 7})), Ok(20));
    assert_eq!(tax(&upgrades, json!({"line": 7})), Ok(2));
    assert_eq!(tax(&upgrades, json!(7)), Ok(7));
    let newer = json!({"row": 7, "price": 200, "tax": 3, "sold": true});
    let problem = tax(&upgrades, newer.clone()).unwrap_err();
    for part in
        ["Taxed` would drop the stored `value.sold`", "Seat` would drop", "field `line`", "upgrade_from"]
    {
        assert!(problem.contains(part), "{problem}");
    }
    upgrades.allow_unchecked();
    assert_eq!(tax(&upgrades, newer), Ok(3));
    assert_eq!(tax(&upgrades, json!({"row": 7, "price": 200})), Ok(20));
    assert!(tax(&upgrades, json!(300)).unwrap_err().contains("its upgrade from `u32` failed"));
}

#[test]
fn an_old_type_must_keep_all_that_is_stored_too() {
    let mut upgrades = Upgrades::NONE;
    upgrades.add(|old: Field<BTreeSet<u8>>| Ok(old.field.len()));
    upgrades.add(|old: (f32,)| Ok(old.0 as usize));
    assert_eq!(read_by(&upgrades, Field { field: [2, 1] }), Ok(2));
    assert!(read_by(&upgrades, Field { field: [1, 1] }).is_err());
    assert_eq!(read_by(&upgrades, [16_777_216]), Ok(16_777_216));
    assert!(read_by(&upgrades, [16_777_217]).is_err());
}

#[test]
fn a_type_is_given_only_what_is_stored_and_only_once() {
    thread_local!(static GIVEN: std::cell::RefCell<Vec<Value>> = Default::default());
    stored! { #[serde(from = "Value")] struct Job { millis: u32 } }
    impl From<Value> for Job {
        fn from(given: Value) -> Job {
            GIVEN.with_borrow_mut(|all| all.push(given));
            Job { millis: 5000 }
        }
    }
    let stored = Value::serialized(&json!({"secs": 5, "laps": [2, 3]})).unwrap();
    assert!(change::<Job>(&stored).is_err());
    assert_eq!(GIVEN.take(), [stored]);
}

#[test]
fn other_fields_keep_whatever_a_newer_type_has_added() {
    stored! { struct Older { row: u32, #[serde(flatten)] other: OtherFields } }
    let added =
        (ByteBuf::from([0xff]), HashMap::from([(1u8, -0.1), (2, 3.0)]), None::<u8>, Tagged::<u8>::Empty);
    let newer = |row| Flattened { id: 1, rest: Newer { row, added: added.clone() } };
    stored! { struct Newer<T> { row: u32, added: T } }
    let older = change::<Older>(&newer(7)).unwrap();
    assert_eq!(change(&Older { row: 8, ..older }), Ok(newer(8)));
    assert!(change::<Older>(&Newer { row: 7, added: u128::MAX }).is_err());
}

#[test]
fn malformed_cbor_is_an_error() {
    let sound = to_cbor(&(json!({"a": [1, "x", 0.1]}), u128::MAX, Flattened { id: 1, rest: SEAT }));
    (0..sound.len()).for_each(|end| assert!(decode::<Value>(Kind::Typed, &sound[..end]).is_err()));
    let (endless, deep) = ([&[0x9b][..], &[0xff; 8]].concat(), [vec![0x81; 100_000], vec![0]].concat());
    for bytes in [&endless[..], &deep, &[0xc6; 100_000], b"\xff", b"\x00\x00", b"\xbf\x00\xff", b"\x61\xff"] {
        assert!(
            decode::<Value>(Kind::Typed, bytes).is_err() && decode::<Vec<u64>>(Kind::Typed, bytes).is_err()
        );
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
    assert_eq!(decode(Kind::Bytes, b"four"), Ok(Digest(b"four".to_vec())));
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
    assert_eq!(encode(&deep), Err(cbor::TOO_DEEP.into()));
    // Dropping it all at once would overflow the stack too.
    while let Chain::Link(rest, _) = deep {
        deep = *rest;
    }
    let wrapped = (0..1_000_000).fold(Endless(None), |inner, _| Endless(Some(inner.into())));
    assert_eq!(encode(&wrapped), Err(cbor::TOO_DEEP.into()));
    std::mem::forget(wrapped);
    assert!(decode::<Endless>(Kind::String, b"x").is_err());
}

#[test]
fn strings_and_integers_are_stored_as_redis_stores_them() {
    #[track_caller]
    fn is<T: Storable>(value: T, kind: Kind, bytes: &[u8]) {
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

use super::*;
use crate::encoding::typed::{self, Storable};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Cargo {
    Empty,
    Reefer,
    Liquid(f32),
    Pair(u8, String),
    Cars { count: u16, make: Option<Box<str>> },
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Seal(u32);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Container {
    tier: u8,
    cargo: Cargo,
    place: (String, i16, bool),
    seals: BTreeSet<Seal>,
    ship: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    note: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    stops: Vec<Stop>,
    fees: BTreeMap<u32, f64>,
    #[serde(rename = "due at")]
    due: chrono::DateTime<chrono::Utc>,
    extra: serde_json::Value,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Stop {
    day: chrono::NaiveDate,
    at: Option<chrono::DateTime<chrono::FixedOffset>>,
    local: Option<chrono::NaiveDateTime>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_last: bool,
}

fn container() -> serde_json::Value {
    let stop =
        json!({"day": "2030-01-31", "at": "2030-01-31T12:00:00+02:00", "local": null, "is_last": true});
    json!({"tier": 3, "cargo": {"Cars": {"count": 2, "make": "T"}}, "place": ["B7", -1, true], "seals": [1, 2], "ship": null,
        "note": "fragile", "stops": [stop], "fees": [[1, 2.5]], "due at": "2030-01-31T12:00:00Z", "extra": {"a": [1]}})
}

/// It panics if the type cannot read what conforms to its description.
fn read<T: Storable>(json: &serde_json::Value, old: Option<&T>) -> Result<T, String> {
    let old =
        old.map(|old| typed::encode(old).and_then(|(kind, bytes)| typed::decode(kind, &bytes)).unwrap());
    let stored = ValueType::of::<T>().conform(
        &json::parse(json.to_string().as_bytes())?,
        old.as_ref(),
        Trust::Stored,
    )?;
    let (kind, bytes) = typed::encode(&stored).unwrap();
    Ok(typed::decode(kind, &bytes).unwrap_or_else(|problem| panic!("{json}: {problem}")))
}

fn pointers(value: &serde_json::Value, at: String, all: &mut Vec<String>) {
    let items = value.as_array().into_iter().flatten().enumerate().map(|(nth, it)| (nth.to_string(), it));
    for (name, part) in
        items.chain(value.as_object().into_iter().flatten().map(|(name, it)| (name.clone(), it)))
    {
        pointers(part, format!("{at}/{name}"), all);
    }
    all.push(at);
}

#[test]
fn whatever_conforms_can_be_read_by_the_type() {
    let values = json!([
        null, true, false, 0, 1, -1, 255, 256, 70_000, u64::MAX, 0.1, 1e300, "", "Reefer", "Cars", "2030-02-30", "2030-02-28",
        "2030-01-31 12:00", "2030-01-31T12:00:00.5-03:30", "2030-01-31t12:00:00.000z", "0000-01-01T00:00:00Z", [], [1, 1],
        [3, "x"], ["B", 1], [[1, 1], [1, 2]], {}, {"1": 2}, {"Liquid": 0.1}, {"Liquid": 1e300}, {"Pair": [1, ""]}, {"Empty": null},
        {"base64": "AAE="}, {"$number": "NaN"}, {"$number": "340282366920938463463374607431768211455"}
    ]);
    let (mut places, mut taken) = (Vec::new(), 0);
    pointers(&container(), String::new(), &mut places);
    for (place, value) in
        places.iter().flat_map(|it| values.as_array().unwrap().iter().map(move |value| (it, value)))
    {
        let mut row = container();
        *row.pointer_mut(place).unwrap() = value.clone();
        taken += usize::from(read::<Container>(&row, None).is_ok());
    }
    assert!(taken > 150, "{taken}");
}

#[test]
fn what_does_not_conform_is_named() {
    for (place, value, says) in [
        ("/tier", json!(256), "`$.tier` must be an integer from 0 up to 255, and not 256"),
        ("/cargo", json!("Refer"), r#"`$.cargo` must be one of ["Empty", "Reefer"], or an object"#),
        ("/cargo/Cars/count", json!(-1), "`$.cargo.Cars.count` must be an integer"),
        ("/place", json!(["B7", 1]), "`$.place` must be a list of 3 items"),
        ("/seals", json!([1, 1]), "`$.seals` must be a list with no item twice"),
        ("/ship", json!(3), "`$.ship` must be null, or a string"),
        ("/stops/0/day", json!("31.01.2030"), "`$.stops[0].day` must be a date"),
        ("/stops/0", json!({}), r#"`$.stops[0]` lacks the field "day""#),
        ("/stops/0", json!({"dya": 1}), r#"`$.stops[0]` has the field "dya", which is not among"#),
        ("/due at", json!("2030-01-31T12:00:00"), "`$.due at` must be a time such as"),
    ] {
        let mut row = container();
        *row.pointer_mut(place).unwrap() = value;
        let problem = read::<Container>(&row, None).unwrap_err();
        assert!(problem.starts_with(says), "{problem}");
    }
}

#[test]
fn a_part_that_has_code_of_its_own_can_only_stay_as_it_is() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(try_from = "u8")]
    struct Even(u8);
    impl TryFrom<u8> for Even {
        type Error = &'static str;
        fn try_from(number: u8) -> Result<Even, &'static str> {
            assert_eq!(number, 2, "it was given a value that is not stored");
            Ok(Even(number))
        }
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Renamed {
        #[serde(alias = "old")]
        new: u8,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Row {
        even: Even,
        renamed: Renamed,
        within: Vec<Row>,
        count: u8,
    }
    let old = Row { even: Even(2), renamed: Renamed { new: 1 }, within: Vec::new(), count: 1 };
    let with = |name: &str, value| {
        let mut row = serde_json::to_value(&old).unwrap();
        row[name] = value;
        read(&row, Some(&old)).map(|row| row.count)
    };
    assert_eq!(with("count", json!(2)), Ok(2));
    assert!(with("count", json!(0)).unwrap_err().contains("can be emptied only by a program"));
    for (name, value) in
        [("even", json!(3)), ("renamed", json!({"old": 1, "new": 2})), ("within", json!([1]))]
    {
        assert!(with(name, value).unwrap_err().contains("can be changed only by a program"), "{name}");
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Order<T> {
    #[serde(default = "three", skip_serializing_if = "is_three")]
    cranes: u32,
    other: T,
}

fn three() -> u32 {
    3
}

fn is_three(count: &u32) -> bool {
    *count == 3
}

#[test]
fn bug_3059_a_part_that_is_written_otherwise_than_it_is_read_can_only_stay_as_it_is() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Port {
        #[serde(serialize_with = "in_capitals")]
        code: String,
        #[serde(skip_serializing, default)]
        visits: u8,
        name: String,
    }
    fn in_capitals<S: serde::Serializer>(code: &str, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&code.to_uppercase())
    }
    let old = Order { cranes: 2, other: Port { code: "NLRTM".into(), visits: 0, name: "Rotterdam".into() } };
    let changed = |row| read(&row, Some(&old)).map(|row| (row.cranes, row.other.name));
    assert_eq!(changed(json!({"other": {"code": "NLRTM", "name": "R"}})), Ok((3, "R".into())));
    for row in [
        json!({"cranes": 3, "other": {"code": "NLRTM", "name": ""}}),
        json!({"cranes": 2, "other": {"code": "nlrtm", "name": ""}}),
        json!({"cranes": 2, "other": {"code": "NLRTM", "visits": 1, "name": ""}}),
    ] {
        assert!(changed(row).unwrap_err().contains("can be changed only by a program"));
    }
}

#[test]
fn bug_4130_a_skipped_default_beside_a_part_with_code_of_its_own_is_not_stored() {
    harbor_known_bugs::expect_failure(4130, "would drop the stored", || {
        let old = Order { cranes: 2, other: 'x' };
        _ = read(&json!({"cranes": 3, "other": "x"}), Some(&old));
    });
}

#[test]
fn bug_3058_a_wide_integer_is_taken_only_if_a_float_holds_it() {
    assert!(json::parse(10_u128.pow(23).to_string().as_bytes()).unwrap_err().contains("would be rounded"));
    assert_eq!(json::parse(2_u128.pow(80).to_string().as_bytes()), Ok(Value::Float(2_f64.powi(80))));
}

#[test]
fn a_description_is_stored_whole() {
    let described = ValueType::of::<(u128, Container)>();
    let (kind, bytes) = typed::encode(&described).unwrap();
    assert_eq!(typed::decode(kind, &bytes), Ok(described));
}

#[test]
fn a_type_that_ignores_errors_or_unwraps_them_is_described_as_checked() {
    #[derive(Serialize)]
    struct Careless<const UNWRAPS: bool>(u8);
    impl<'de, const UNWRAPS: bool> Deserialize<'de> for Careless<UNWRAPS> {
        fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
            let number = u8::deserialize(from);
            assert!(number.is_ok() || !UNWRAPS);
            Ok(Careless(number.unwrap_or_default()))
        }
    }
    let expected = ValueType::List(ValueType::integer(0, 255).checked().into());
    assert_eq!(ValueType::of::<Vec<Careless<false>>>(), expected);
    assert_eq!(ValueType::of::<Vec<Careless<true>>>(), expected);
}

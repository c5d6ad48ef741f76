//! The fields of a stored row, as bytes that sort as their values do. A table's indexes are made of these.
//!
//! The form is that of [a map's keys](super::ordered), with two additions. `None` comes before all else. And numbers go
//! by value, so that `14` and `14.0` are one: a float is its floor, and then its fraction if it has one.

use super::ordered::{AnyKey, BYTES, DEEPEST, END, TEXT, TUPLE, append_string};
use super::typed::cbor::{Head, has_next, split};
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

/// In CBOR.
const NULL: u8 = 0xf6;
const NONE: u8 = 1;
/// The tag of a float that is less than any integer.
const FAR_BELOW: u8 = 4;
/// Between a float's floor and the float itself. It is above [`ABOVE_TAGS`](super::ordered::ABOVE_TAGS).
const FRACTION: u8 = 0xfe;

/// One field of an index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IndexedField {
    /// Its name, after those of the fields that it lies within, with dots between them.
    pub path: String,
    /// It holds a time as text, and is sorted by the instant.
    pub is_time: bool,
}

impl IndexedField {
    /// Its CBOR within that of a row. A field within a `None` is `None` too.
    pub fn find<'a>(&self, row: &'a [u8]) -> Option<&'a [u8]> {
        self.path.split('.').try_fold(row, |item, name| match split(item)? {
            (Head::Null, _) => Some(item),
            (Head::Map(_), parts) => {
                let is_named = |mut key| Head::take(&mut key) == Some(Head::Text(name.as_bytes()));
                parts.as_chunks().0.iter().find(|[key, _]| is_named(*key)).map(|[_, value]| *value)
            }
            _ => None,
        })
    }

    /// Appends the sorting form of a value of this field. Returns whether that is other than `None`.
    pub fn append(&self, value: Option<&[u8]>, bytes: &mut Vec<u8>) -> Result<bool, String> {
        let start = bytes.len();
        let appended = match value.map(|mut value| (value, Head::take(&mut value))) {
            None | Some((_, Some(Head::Null))) => append(&mut &[NULL][..], bytes, 0),
            Some((_, Some(Head::Text(text)))) if self.is_time => {
                instant(text).and_then(|it| put(AnyKey::Int(it), bytes))
            }
            Some(_) if self.is_time => Err(NO_TIME),
            Some((mut value, _)) => append(&mut value, bytes, DEEPEST),
        };
        appended
            .map(|()| bytes[start] != NONE)
            .map_err(|what| format!("an index cannot sort `{}`: it {what}", self.path))
    }
}

const NO_TIME: &str = "is not a time such as \"2030-01-31T12:00:00Z\"";

/// In nanoseconds. A time without a zone counts as UTC.
fn instant(text: &[u8]) -> Result<i128, &'static str> {
    let (text, parse) = (String::from_utf8_lossy(text), |text: &str| OffsetDateTime::parse(text, &Rfc3339));
    let time = parse(&text).or_else(|_| parse(&format!("{text}Z")));
    time.map(OffsetDateTime::unix_timestamp_nanos).map_err(|_| NO_TIME)
}

fn put(key: AnyKey, bytes: &mut Vec<u8>) -> Result<(), &'static str> {
    key.append(bytes, 0).ok_or("holds a NaN")
}

fn append(rest: &mut &[u8], bytes: &mut Vec<u8>, depth: usize) -> Result<(), &'static str> {
    match Head::take(rest).ok_or("is malformed")? {
        Head::Null => bytes.push(NONE),
        Head::Bool(flag) => put(AnyKey::Bool(flag), bytes)?,
        head @ (Head::Positive(_) | Head::Negative(_)) => {
            put(AnyKey::Int(head.integer().ok_or("holds an integer that does not fit an `i128`")?), bytes)?
        }
        Head::Float(bits) => append_float(f64::from_bits(bits), bytes)?,
        Head::Text(text) => append_string(bytes, TEXT, text),
        Head::Bytes(string) => append_string(bytes, BYTES, string),
        Head::List(mut left) => {
            let depth = depth.checked_sub(1).ok_or("is nested too deeply")?;
            bytes.push(TUPLE);
            while has_next(&mut left, rest) {
                append(rest, bytes, depth)?;
            }
            bytes.push(END);
        }
        Head::Map(_) | Head::Tag(_) => {
            return Err("holds a record or a map. Name a field within it, as in `place.block`");
        }
    }
    Ok(())
}

fn append_float(number: f64, bytes: &mut Vec<u8>) -> Result<(), &'static str> {
    let limit = -(i128::MIN as f64);
    if number < -limit {
        bytes.push(FAR_BELOW);
    } else if number < limit {
        put(AnyKey::Int(number.floor() as i128), bytes)?;
        if number.fract() == 0.0 {
            return Ok(());
        }
        bytes.push(FRACTION);
    }
    put(AnyKey::Float(number), bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::ordered::ABOVE_TAGS;
    use crate::encoding::typed::to_cbor;
    use ciborium::{Value, cbor};

    fn sorting(value: &impl Serialize, is_time: bool) -> Result<Vec<u8>, String> {
        let (field, mut bytes) = (IndexedField { path: "x".into(), is_time }, Vec::new());
        field.append(Some(&to_cbor(value)?), &mut bytes).map(|_| bytes)
    }

    /// Whatever follows the lesser value, it stays below the greater.
    fn must_rise(values: &[Value], is_time: bool) {
        for pair in values.windows(2) {
            let [low, high] = [&pair[0], &pair[1]].map(|value| sorting(value, is_time).unwrap());
            assert!([&low[..], &[ABOVE_TAGS]].concat() < high, "{pair:?}");
        }
    }

    #[test]
    fn values_sort_by_value_whatever_their_kind() {
        let values = cbor!([
            null,
            false,
            true,
            f64::NEG_INFINITY,
            -1e300,
            i128::MIN,
            -300,
            -1.5,
            -1,
            -0.5,
            -1e-300,
            0,
            1e-300,
            0.5,
            1,
            14,
            14.25,
            14.5,
            15.0,
            9007199254740992.0,
            9007199254740993_u64,
            i128::MAX,
            1.8e38,
            f64::INFINITY,
            "",
            "a",
            "a\0",
            "a\0b",
            "ab",
            [],
            [null],
            [1],
            [1, "a"],
            [1.5]
        ]);
        must_rise(values.unwrap().as_array().unwrap(), false);
        assert_eq!(sorting(&14, false), sorting(&14.0, false));
        assert_eq!(sorting(&0, false), sorting(&-0.0, false));
    }

    #[test]
    fn times_sort_by_their_instants() {
        let times = [
            "1969-01-31T12:00:00Z",
            "2030-01-31T13:00:00+02:00",
            "2030-01-31T12:00:00Z",
            "2030-01-31T12:00:00.5",
        ];
        must_rise(&times.map(Value::from), true);
        assert_eq!(sorting(&"2030-01-31T13:00:00.000+01:00", true), sorting(&times[2], true));
    }

    #[test]
    fn values_with_no_order_are_refused() {
        let deep = (0..40).fold(Value::Null, |inner, _| Value::Array(vec![inner]));
        for value in [f64::NAN.into(), u128::MAX.into(), cbor!({"a" => 1}).unwrap(), deep] {
            assert!(sorting(&value, false).is_err(), "{value:?}");
        }
        assert!(sorting(&"noon", true).is_err() && sorting(&12, true).is_err());
    }

    #[test]
    fn a_field_is_found_by_its_path() {
        let row = to_cbor(&cbor!({"place" => {"block" => 7}, "ship" => null}).unwrap()).unwrap();
        let find = |path: &str| IndexedField { path: path.into(), is_time: false }.find(&row);
        assert_eq!(find("place.block"), Some(&[7][..]));
        assert_eq!(find("ship.name"), Some(&to_cbor(&()).unwrap()[..]));
        assert_eq!([find("block"), find("place.row"), find("place.block.row")], [None; 3]);
    }
}

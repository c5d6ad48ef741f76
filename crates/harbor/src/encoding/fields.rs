//! The fields of a stored row, as bytes that sort as their values do. A table's indexes are made of these.
//!
//! The form is that of [a map's keys](super::ordered), with two additions. `None` comes before all else. And numbers go
//! by value, so that `14` and `14.0` are one: a float is its floor, and then its fraction if it has one.

use super::moment::{instant, sorting_text};
use super::ordered::{AnyKey, BYTES, DEEPEST, END, TEXT, TUPLE, append_string, take_string};
use super::typed::cbor::{Head, has_next, split};
use super::value_type::ValueType;
use serde::{Deserialize, Deserializer, Serialize};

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
    #[serde(alias = "is_time", deserialize_with = "sorting_or_flag")]
    pub sorting: Sorting,
}

/// How an index sorts the text in a field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Sorting {
    /// As text, since nothing has said what it holds. Up to format 31, all fields were so but those known to be times.
    Unsaid,
    /// It holds times only, which go by their instants.
    Time,
    /// Whatever is a time or a date goes in the order of time, among any other text.
    Mixed,
    /// As text, since its type holds no time.
    Plain,
}

impl Sorting {
    /// For a field that may be stored in [these forms](ValueType::forms_at).
    pub fn of(forms: &[&ValueType]) -> Sorting {
        let forms = || forms.iter().filter(|it| ***it != ValueType::Null);
        if forms().any(|it| it.may_hold_moments()) {
            if forms().all(|it| matches!(it, ValueType::Time(_))) { Sorting::Time } else { Sorting::Mixed }
        } else if forms().next().is_none() || forms().any(|it| it.is_untyped()) {
            Sorting::Unsaid
        } else {
            Sorting::Plain
        }
    }

    pub fn knows_times(self) -> bool {
        matches!(self, Sorting::Time | Sorting::Mixed)
    }
}

/// Exports of format 31 say only whether it is a time.
fn sorting_or_flag<'de, D: Deserializer<'de>>(from: D) -> Result<Sorting, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Exported {
        IsTime(bool),
        Sorting(Sorting),
    }
    if !from.is_human_readable() {
        return Sorting::deserialize(from);
    }
    Ok(match Exported::deserialize(from)? {
        Exported::IsTime(true) => Sorting::Time,
        Exported::IsTime(false) => Sorting::Unsaid,
        Exported::Sorting(sorting) => sorting,
    })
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
        let (start, is_time) = (bytes.len(), self.sorting == Sorting::Time);
        let appended = match value.map(|mut value| (value, Head::take(&mut value))) {
            None | Some((_, Some(Head::Null))) => append(&mut &[NULL][..], bytes, self.sorting, 0),
            Some((_, Some(Head::Text(text)))) if is_time => {
                instant(text).ok_or(NO_TIME).and_then(|it| put(AnyKey::Int(it), bytes))
            }
            Some(_) if is_time => Err(NO_TIME),
            Some((mut value, _)) => append(&mut value, bytes, self.sorting, DEEPEST),
        };
        appended
            .map(|()| bytes[start] != NONE)
            .map_err(|what| format!("an index cannot sort `{}`: it {what}", self.path))
    }
}

const NO_TIME: &str = "is not a time such as \"2030-01-31T12:00:00Z\"";

/// Takes the sorting form of one value that was sorted as text. Returns whether any of that belongs elsewhere in the order
/// of time. `None` if it is malformed.
pub(crate) fn take_misplaced(sorted: &mut &[u8]) -> Option<bool> {
    let mut is_misplaced = false;
    match *sorted.first()? {
        NONE => *sorted = &sorted[1..],
        FAR_BELOW => *sorted = sorted.get(10..)?,
        TUPLE => {
            *sorted = &sorted[1..];
            while *sorted.first()? != END {
                is_misplaced |= take_misplaced(sorted)?;
            }
            *sorted = &sorted[1..];
        }
        TEXT => {
            *sorted = &sorted[1..];
            is_misplaced = sorting_text(&take_string(sorted)?).is_some();
        }
        _ => {
            AnyKey::take(sorted, 0)?;
            if sorted.first() == Some(&FRACTION) {
                *sorted = sorted.get(10..)?;
            }
        }
    }
    Some(is_misplaced)
}

/// From the first and below the second lie the sorting forms of all text that begins with a sign.
pub(crate) const SIGNED_TEXT: [[u8; 2]; 2] = [[TEXT, b'+'], [TEXT, b'-' + 1]];

fn put(key: AnyKey, bytes: &mut Vec<u8>) -> Result<(), &'static str> {
    key.append(bytes, 0).ok_or("holds a NaN")
}

fn append(rest: &mut &[u8], bytes: &mut Vec<u8>, sorting: Sorting, depth: usize) -> Result<(), &'static str> {
    match Head::take(rest).ok_or("is malformed")? {
        Head::Null => bytes.push(NONE),
        Head::Bool(flag) => put(AnyKey::Bool(flag), bytes)?,
        head @ (Head::Positive(_) | Head::Negative(_)) => {
            put(AnyKey::Int(head.integer().ok_or("holds an integer that does not fit an `i128`")?), bytes)?
        }
        Head::Float(bits) => append_float(f64::from_bits(bits), bytes)?,
        Head::Text(text) => {
            let respelled = (sorting == Sorting::Mixed).then(|| sorting_text(text)).flatten();
            append_string(bytes, TEXT, respelled.as_deref().unwrap_or(text))
        }
        Head::Bytes(string) => append_string(bytes, BYTES, string),
        Head::List(mut left) => {
            let depth = depth.checked_sub(1).ok_or("is nested too deeply")?;
            bytes.push(TUPLE);
            while has_next(&mut left, rest) {
                append(rest, bytes, sorting, depth)?;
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
        let sorting = if is_time { Sorting::Time } else { Sorting::Plain };
        let (field, mut bytes) = (IndexedField { path: "x".into(), sorting }, Vec::new());
        field.append(Some(&to_cbor(value)?), &mut bytes).map(|_| bytes)
    }

    /// Whatever follows the lesser value, it stays below the greater.
    fn must_rise(values: &[Value], is_time: bool) {
        for pair in values.windows(2) {
            let [low, high] = [&pair[0], &pair[1]].map(|value| sorting(value, is_time).unwrap());
            assert!([&low[..], &[ABOVE_TAGS]].concat() < high, "{pair:?}");
            let mut both = &[&low[..], &high].concat()[..];
            assert_eq!((take_misplaced(&mut both), both), (Some(false), &high[..]), "{pair:?}");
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
        let find = |path: &str| IndexedField { path: path.into(), sorting: Sorting::Plain }.find(&row);
        assert_eq!(find("place.block"), Some(&[7][..]));
        assert_eq!(find("ship.name"), Some(&to_cbor(&()).unwrap()[..]));
        assert_eq!([find("block"), find("place.row"), find("place.block.row")], [None; 3]);
    }
}

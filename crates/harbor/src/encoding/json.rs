//! Stored values as JSON, and back. `docs/feed.md` has the form.
//!
//! JSON is parsed into a CBOR value too, since that keeps the order of fields, and shows a field that is given twice.

use base64::prelude::{BASE64_STANDARD, Engine};
use ciborium::Value;
use serde::{Serialize, Serializer};

/// Marks a number that JSON cannot hold. A bare string would be taken for text, if a client gave it back.
const NUMBER: &str = "$number";
const BYTES: &str = "base64";

/// Serializes a stored value in the form that it has in JSON.
pub(crate) struct AsJson<'a>(pub &'a Value);

impl Serialize for AsJson<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mark = |to: S, name, text: String| to.collect_map([(name, text)]);
        match self.0 {
            Value::Bytes(bytes) => mark(to, BYTES, BASE64_STANDARD.encode(bytes)),
            Value::Float(number) if number.is_finite() => to.serialize_f64(*number),
            Value::Float(number) => mark(to, NUMBER, number.to_string()),
            Value::Integer(number) if i128::from(*number) < i64::MIN.into() => {
                mark(to, NUMBER, i128::from(*number).to_string())
            }
            Value::Tag(tag, inner) => {
                let wide = self.0.deserialized::<u128>().ok().map(|it| it.to_string());
                match wide.or_else(|| Some(integer(self.0)?.to_string())).filter(|_| matches!(tag, 2 | 3)) {
                    Some(digits) => mark(to, NUMBER, digits),
                    None => AsJson(inner).serialize(to),
                }
            }
            Value::Array(items) => to.collect_seq(items.iter().map(AsJson)),
            Value::Map(entries) if entries.iter().all(|(key, _)| key.is_text()) => {
                to.collect_map(entries.iter().map(|(key, value)| (key, AsJson(value))))
            }
            Value::Map(entries) => {
                to.collect_seq(entries.iter().map(|(key, value)| [AsJson(key), AsJson(value)]))
            }
            scalar => scalar.serialize(to),
        }
    }
}

pub fn to_text(value: &Value) -> String {
    serde_json::to_string(&AsJson(value)).expect("each key is a string")
}

/// Its marks are still objects. Parsed, each byte may take thirty or more.
pub fn parse(json: &[u8]) -> Result<Value, String> {
    if json.len() > harbor_core::client::MAX_OBJECT_BYTES {
        return Err("that is over 1 MiB of JSON".into());
    }
    let value = serde_json::from_slice(json)
        .map_err(|error| format!("that is not JSON, in which even a string has its quotes: {error}"))?;
    check_integers(json).map(|()| value)
}

/// The parser takes an integer of over 64 bits for a float. This fails if that would change the digits of any in valid JSON.
pub fn check_integers(json: &[u8]) -> Result<(), String> {
    let (mut is_quoted, mut is_escaped) = (false, false);
    let ends_number = |&byte: &u8| {
        is_quoted ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        is_quoted || !(byte.is_ascii_digit() || b"+-.eE".contains(&byte))
    };
    let is_rounded = |word: &&str| {
        word.bytes().all(|byte| byte == b'-' || byte.is_ascii_digit())
            && word.parse::<i64>().is_err()
            && word.parse::<u64>().is_err()
            && word.parse::<f64>().is_ok_and(|float| format!("{float:.0}") != *word)
    };
    match json.split(ends_number).filter_map(|word| str::from_utf8(word).ok()).find(is_rounded) {
        Some(digits) => Err(format!(
            r#"{digits:.60} has over 64 bits, and would be rounded. Write it as a string, or as {{"{NUMBER}": "DIGITS"}}"#
        )),
        None => Ok(()),
    }
}

/// Whether `json` is how `stored` is shown, but for the order of fields.
pub fn shows(json: &Value, stored: &Value) -> bool {
    let [json, stored] = [json, stored].map(|value| serde_json::to_value(AsJson(value)).ok());
    json == stored
}

/// The bytes or the number for which an object stands, if it is a mark.
pub(crate) fn marked(json: &Value) -> Option<Value> {
    let [(Value::Text(name), Value::Text(text))] = &json.as_map()?[..] else { return None };
    match &name[..] {
        BYTES => BASE64_STANDARD.decode(text).ok().map(Value::Bytes),
        NUMBER => {
            let integer =
                text.parse::<i128>().map(Value::from).or_else(|_| text.parse::<u128>().map(Value::from));
            integer.ok().or_else(|| text.parse().ok().map(Value::Float))
        }
        _ => None,
    }
}

/// What JSON stands for, with no type to go by.
pub(crate) fn unmarked(json: &Value) -> Value {
    marked(json).unwrap_or_else(|| match json {
        Value::Array(items) => Value::Array(items.iter().map(unmarked).collect()),
        Value::Map(fields) => {
            Value::Map(fields.iter().map(|(name, it)| (name.clone(), unmarked(it))).collect())
        }
        scalar => scalar.clone(),
    })
}

pub(crate) fn integer(value: &Value) -> Option<i128> {
    match value {
        Value::Integer(number) => Some((*number).into()),
        Value::Tag(..) => value.deserialized().ok(),
        _ => None,
    }
}

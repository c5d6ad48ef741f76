//! Commits as JSON, for `harbor changes` and the Redis port. `docs/feed.md` has the form.

use super::{Change, Commit, Edit, End};
use crate::collections::{AnyKey, Item};
use crate::encoding::envelope::Kind;
use base64::prelude::{BASE64_STANDARD, Engine};
use ciborium::Value as Cbor;
use serde_json::{Number, Value, json};
use std::io::Write;

/// Marks a number that JSON cannot hold. A bare string would be taken for text, if a client gave it back.
pub(super) const NUMBER: &str = "$number";

impl Commit {
    /// One line, as `harbor changes` prints it.
    pub fn to_json(&self) -> String {
        let mut line = Vec::new();
        self.write_json(&mut line);
        String::from_utf8(line).expect("JSON is text")
    }

    pub(crate) fn write_json(&self, out: &mut Vec<u8>) {
        let Commit { position, unix_millis, changes } = self;
        write!(out, r#"{{"position":"{position}","unix_millis":{unix_millis},"changes":"#).expect(GROWS);
        write_changes(changes, out);
        out.push(b'}');
    }
}

const GROWS: &str = "a vector takes any write";

pub(crate) fn write_changes(changes: &[Change], out: &mut Vec<u8>) {
    out.push(b'[');
    for (nth, change) in changes.iter().enumerate() {
        out.extend((nth > 0).then_some(b','));
        write_change(change, out);
    }
    out.push(b']');
}

/// Most changes set a key. Making a `Value` of each would take most of a reader's time.
fn write_set(key: &[u8], value: &Item, expires: Option<i64>, out: &mut Vec<u8>) {
    out.extend_from_slice(br#"{"change":"set","expires":"#);
    serde_json::to_writer(&mut *out, &expires).expect(GROWS);
    out.extend_from_slice(br#","key":"#);
    write_text(key, out);
    out.extend_from_slice(br#","value":"#);
    match value.kind {
        Kind::String => write_text(&value.bytes, out),
        _ => serde_json::to_writer(&mut *out, &of_item(value)).expect(GROWS),
    }
    out.push(b'}');
}

/// What [`text`] gives.
fn write_text(bytes: &[u8], out: &mut Vec<u8>) {
    match str::from_utf8(bytes) {
        Ok(text) => serde_json::to_writer(out, text).expect(GROWS),
        Err(_) => {
            out.extend_from_slice(br#"{"base64":""#);
            let start = out.len();
            out.resize(start + bytes.len().div_ceil(3) * 4, 0);
            BASE64_STANDARD.encode_slice(bytes, &mut out[start..]).expect("it has room");
            out.extend_from_slice(br#""}"#);
        }
    }
}

fn write_change(change: &Change, out: &mut Vec<u8>) {
    let json = match change {
        Change::Set { key, value, expires } => return write_set(key, value, *expires, out),
        Change::Deleted { key, had_expired } => {
            json!({"change": "deleted", "key": text(key), "had_expired": had_expired})
        }
        Change::Edited { key, kind, edits, expires } => {
            let edits = Value::from_iter(edits.iter().map(|edit| of_edit(*kind, edit)));
            json!({"change": "edited", "key": text(key), "kind": kind.name(), "edits": edits, "expires": expires})
        }
        Change::ReadAgain { key } => json!({"change": "read_again", "key": text(key)}),
        Change::Cleared => json!({"change": "cleared"}),
    };
    serde_json::to_writer(out, &json).expect(GROWS);
}

fn of_edit(kind: Kind, edit: &Edit) -> Value {
    // Only the libraries tell bytes from text.
    let name = |key: &AnyKey| match key {
        AnyKey::Bytes(bytes) if !matches!(kind, Kind::Map | Kind::Table) => text(bytes),
        key => of_key(key),
    };
    match edit {
        Edit::Put { key, value } => json!({"edit": "put", "key": name(key), "value": of_item(value)}),
        Edit::Add { member, score } => {
            json!({"edit": "add", "key": text(member), "score": score.map(of_score)})
        }
        Edit::Remove { key } => json!({"edit": "remove", "key": name(key)}),
        Edit::Splice { from, skipped, removed, items } => {
            let (from, items) =
                (if *from == End::Front { "front" } else { "back" }, items.iter().map(of_item));
            json!({"edit": "splice", "from": from, "skipped": skipped, "removed": removed, "items": Value::from_iter(items)})
        }
    }
}

pub(super) fn of_key(key: &AnyKey) -> Value {
    match key {
        AnyKey::Bool(flag) => (*flag).into(),
        AnyKey::Int(number) => integer(*number),
        AnyKey::Float(number) => float(*number),
        AnyKey::Bytes(bytes) => binary(bytes),
        AnyKey::Text(text) => text[..].into(),
        AnyKey::Tuple(fields) => fields.iter().map(of_key).collect(),
    }
}

pub(super) fn of_item(item: &Item) -> Value {
    match item.kind {
        Kind::String => text(&item.bytes),
        Kind::Bytes => binary(&item.bytes),
        _ => item.decode().map_or_else(|_| text(&item.bytes), |value| of_cbor(&value)),
    }
}

pub(super) fn of_cbor(value: &Cbor) -> Value {
    match value {
        Cbor::Integer(number) => integer((*number).into()),
        Cbor::Bytes(bytes) => binary(bytes),
        Cbor::Float(number) => float(*number),
        Cbor::Text(text) => text[..].into(),
        Cbor::Bool(flag) => (*flag).into(),
        Cbor::Tag(tag, inner) => {
            let wide = value.deserialized::<u128>().map(|it| it.to_string());
            let wide = wide.or_else(|_| value.deserialized::<i128>().map(|it| it.to_string()));
            wide.ok().filter(|_| matches!(tag, 2 | 3)).map_or_else(|| of_cbor(inner), spelled_out)
        }
        Cbor::Array(items) => items.iter().map(of_cbor).collect(),
        Cbor::Map(entries) => {
            let named = entries.iter().map(|(key, value)| Some((key.as_text()?.to_owned(), of_cbor(value))));
            match entries.iter().all(|(key, _)| key.is_text()) {
                true => Value::Object(named.flatten().collect()),
                false => entries.iter().map(|(key, value)| json!([of_cbor(key), of_cbor(value)])).collect(),
            }
        }
        _ => Value::Null,
    }
}

fn text(bytes: &[u8]) -> Value {
    str::from_utf8(bytes).map_or_else(|_| binary(bytes), Value::from)
}

fn binary(bytes: &[u8]) -> Value {
    json!({"base64": BASE64_STANDARD.encode(bytes)})
}

fn integer(number: i128) -> Value {
    Number::from_i128(number).map_or_else(|| spelled_out(number), Value::Number)
}

fn float(number: f64) -> Value {
    Number::from_f64(number).map_or_else(|| spelled_out(number), Value::Number)
}

fn spelled_out(number: impl ToString) -> Value {
    json!({NUMBER: number.to_string()})
}

/// As Redis gives it, and takes it.
fn of_score(score: f64) -> Value {
    Number::from_f64(score).map_or_else(|| score.to_string().into(), Value::Number)
}

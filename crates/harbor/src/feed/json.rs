//! Commits as JSON, for `harbor changes` and the Redis port. `docs/feed.md` has the form.

use super::{Change, Commit, Edit, End};
use crate::collections::{AnyKey, Item};
use crate::encoding::envelope::Kind;
use crate::encoding::json::AsJson;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Number, Value, json};
use std::io::Write;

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

fn of_key(key: &AnyKey) -> Value {
    json!(AsJson(&key.clone().into_value()))
}

fn of_item(item: &Item) -> Value {
    json!(AsJson(&item.to_value()))
}

fn text(bytes: &[u8]) -> Value {
    str::from_utf8(bytes).map_or_else(|_| json!(AsJson(&bytes.into())), Value::from)
}

/// As Redis gives it, and takes it.
fn of_score(score: f64) -> Value {
    Number::from_f64(score).map_or_else(|| score.to_string().into(), Value::Number)
}

//! Commits as JSON, for `harbor changes` and the Redis port. `docs/feed.md` has the form.
//!
//! One change may have millions of edits. So each edit is written as it is read, and nothing is built for the whole.

use super::change::GAP;
use super::{Change, Commit, Edit, End, Position};
use crate::collections::{AnyKey, Item};
use crate::encoding::envelope::Kind;
use crate::encoding::json::{self, AsJson};
use crate::encoding::notes::{CLEARED, EditNote, KeyNote, edits_in};
use crate::error::Result;
use base64::display::Base64Display;
use base64::prelude::BASE64_STANDARD;
use ciborium::Value;
use harbor_core::feed::{NoteSubject, NotedCommit, Notes};
use serde::Serialize;
use std::borrow::Borrow;
use std::io::Write;

const GROWS: &str = "a vector takes any write";

impl Commit {
    /// One line, as `harbor changes` prints it.
    pub fn to_json(&self) -> String {
        let mut line = JsonLines::default();
        line.begin_commit(self.position, self.unix_millis);
        self.changes.iter().for_each(|change| line.change(change));
        line.raw("]}");
        String::from_utf8(line.0).expect("JSON is text")
    }
}

/// JSON, as far as it has been written.
#[derive(Default)]
pub(crate) struct JsonLines(pub Vec<u8>);

impl JsonLines {
    /// Adds what [`Commit::read`] and [`Commit::to_json`] would give. At a gap it adds nothing.
    pub fn commit(&mut self, noted: &NotedCommit) -> Result<()> {
        let start = self.0.len();
        self.begin_commit(noted.position, noted.date);
        for (subject, body) in Notes::read(&noted.notes) {
            match subject {
                NoteSubject::Name(key) => match edits_in(body) {
                    Some((kind, expires, edits)) => self.noted_edits(key, kind, expires, edits),
                    None => self.note(key, KeyNote::parse(body)),
                },
                NoteSubject::Everything if body == CLEARED => self.change(&Change::Cleared),
                _ => {
                    self.0.truncate(start);
                    return Err(GAP);
                }
            }
        }
        self.raw("]}");
        Ok(())
    }

    /// Adds a snapshot's line for one key.
    pub fn state(&mut self, key: &[u8], note: KeyNote) {
        self.raw(r#"{"changes":["#);
        self.note(key, note);
        self.raw("]}\n");
    }

    fn begin_commit(&mut self, position: Position, unix_millis: i64) {
        write!(self.0, r#"{{"position":"{position}","unix_millis":{unix_millis},"changes":["#).expect(GROWS);
    }

    fn note(&mut self, key: &[u8], note: KeyNote) {
        match note {
            KeyNote::Edited { kind, expires, edits } => {
                self.noted_edits(key, kind, expires, edits.into_iter().map(Some))
            }
            other => self.change(&Change::of(key, other)),
        }
    }

    fn noted_edits<'a>(
        &mut self,
        key: &[u8],
        kind: Kind,
        expires: Option<i64>,
        edits: impl Iterator<Item = Option<EditNote<'a>>>,
    ) {
        let (start, mut are_sound) = (self.0.len(), true);
        let edits = edits.map(|note| Edit::of(kind, note?)).inspect(|edit| are_sound &= edit.is_some());
        self.edited(key, kind, expires, edits.map_while(|edit| edit));
        if !are_sound {
            self.0.truncate(start);
            self.change(&Change::ReadAgain { key: key.into() });
        }
    }

    fn change(&mut self, change: &Change) {
        match change {
            Change::Edited { key, kind, edits, expires } => {
                return self.edited(key, *kind, *expires, edits.iter());
            }
            Change::Set { key, value, expires } => {
                self.next(r#"{"change":"set","expires":"#).plain(expires).raw(r#","key":"#).text(key);
                self.raw(r#","value":"#).item(value)
            }
            Change::Deleted { key, had_expired } => self
                .next(r#"{"change":"deleted","had_expired":"#)
                .plain(had_expired)
                .raw(r#","key":"#)
                .text(key),
            Change::ReadAgain { key } => self.next(r#"{"change":"read_again","key":"#).text(key),
            Change::Cleared => self.next(r#"{"change":"cleared""#),
        }
        .raw("}");
    }

    fn edited(
        &mut self,
        key: &[u8],
        kind: Kind,
        expires: Option<i64>,
        edits: impl Iterator<Item = impl Borrow<Edit>>,
    ) {
        self.next(r#"{"change":"edited","edits":["#);
        edits.for_each(|edit| self.edit(kind, edit.borrow()));
        self.raw(r#"],"expires":"#).plain(expires).raw(r#","key":"#).text(key);
        self.raw(r#","kind":"#).plain(kind.name()).raw("}");
    }

    fn edit(&mut self, kind: Kind, edit: &Edit) {
        match edit {
            Edit::Put { key, value } => {
                self.next(r#"{"edit":"put","key":"#).name(kind, key).raw(r#","value":"#).item(value)
            }
            Edit::Add { member, score } => {
                self.next(r#"{"edit":"add","key":"#).text(member).raw(r#","score":"#);
                match score {
                    // As Redis gives it, and takes it.
                    Some(score) if !score.is_finite() => self.plain(score.to_string()),
                    _ => self.plain(score),
                }
            }
            Edit::Remove { key } => self.next(r#"{"edit":"remove","key":"#).name(kind, key),
            Edit::Splice { from, skipped, removed, items } => {
                self.next(r#"{"edit":"splice","from":"#).plain(if *from == End::Front {
                    "front"
                } else {
                    "back"
                });
                self.raw(r#","items":["#);
                items.iter().for_each(|item| _ = self.next("").item(item));
                self.raw(r#"],"removed":"#).plain(removed).raw(r#","skipped":"#).plain(skipped)
            }
        }
        .raw("}");
    }

    /// Only the libraries tell bytes from text.
    fn name(&mut self, kind: Kind, key: &AnyKey) -> &mut JsonLines {
        match key {
            AnyKey::Bytes(bytes) if !matches!(kind, Kind::Map | Kind::Table) => self.text(bytes),
            key => self.plain(AsJson(&key.clone().into_value())),
        }
    }

    fn item(&mut self, item: &Item) -> &mut JsonLines {
        if item.kind == Kind::String {
            return self.text(&item.bytes);
        }
        let mut value = item.to_value();
        list_doubtful_records(&mut value);
        self.plain(AsJson(&value))
    }

    fn text(&mut self, bytes: &[u8]) -> &mut JsonLines {
        match str::from_utf8(bytes) {
            Ok(text) => _ = self.plain(text),
            Err(_) => write!(self.0, r#"{{"base64":"{}"}}"#, Base64Display::new(bytes, &BASE64_STANDARD))
                .expect(GROWS),
        }
        self
    }

    fn plain(&mut self, value: impl Serialize) -> &mut JsonLines {
        serde_json::to_writer(&mut self.0, &value).expect(GROWS);
        self
    }

    /// Begins the next item of the list that is open.
    fn next(&mut self, json: &str) -> &mut JsonLines {
        self.raw(if self.0.ends_with(b"[") { "" } else { "," }).raw(json)
    }

    fn raw(&mut self, json: &str) -> &mut JsonLines {
        self.0.extend_from_slice(json.as_bytes());
        self
    }
}

/// Makes a list of pairs of each record that would be misread as an object: one that has a name twice, of which most parsers
/// keep one, or that looks like the mark of bytes or of a number.
fn list_doubtful_records(value: &mut Value) {
    let is_doubtful = json::marked(value).is_some() || value.as_map().is_some_and(|it| has_name_twice(it));
    match value {
        Value::Map(fields) => {
            fields.iter_mut().flat_map(|(name, it)| [name, it]).for_each(list_doubtful_records);
            if is_doubtful {
                *value = Value::Array(
                    fields.drain(..).map(|pair| Value::Array(<[_; 2]>::from(pair).into())).collect(),
                );
            }
        }
        Value::Array(items) => items.iter_mut().for_each(list_doubtful_records),
        Value::Tag(_, inner) => list_doubtful_records(inner),
        _ => {}
    }
}

fn has_name_twice(fields: &[(Value, Value)]) -> bool {
    let mut names =
        smallvec::SmallVec::<[_; 16]>::from_iter(fields.iter().filter_map(|(name, _)| name.as_text()));
    names.sort_unstable();
    names.windows(2).any(|pair| pair[0] == pair[1])
}

//! A table, as a client sees it that has only JSON.

use super::{item_of, to_json};
use crate::collections::{AnyKey, Item};
use crate::encoding::envelope::Kind;
use crate::encoding::json::{self, parse, unmarked};
use crate::encoding::typed::to_cbor;
use crate::encoding::value_type::{Trust, ValueType};
use crate::error::{Error, Result};
use crate::tree::table::{Declared, RawTable, Selection, refusal};
use crate::tree::{Changes, Direction, Hints, PartId, Parts, Root};
use ciborium::Value;
use harbor_core::client::Mode;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::{Arc, LazyLock};

static NOTHING_DECLARED: LazyLock<Declared> = LazyLock::new(Declared::default);
const NO_KEY: &str = "a key is a string, an integer or a boolean, or a list of those";
/// A larger row is not read twice for the sake of a trip.
const MOST_FORESEEN_BYTES: usize = 8 << 10;
const NO_ROW: &str = "a row cannot be read";

/// A table whose keys, rows and values are given and returned as the text of JSON.
pub struct JsonTable<'a> {
    name: &'a [u8],
    table: RawTable<'a>,
}

/// As a [`Select`](crate::collections::Select). Without an index, its values are keys.
#[derive(Default)]
pub struct JsonQuery<'a> {
    pub index: Option<&'a [u8]>,
    pub equal: Vec<&'a [u8]>,
    pub from: Option<&'a [u8]>,
    pub below: Option<&'a [u8]>,
    pub prefix: Option<&'a [u8]>,
    /// A key and its row.
    pub after: Option<(&'a [u8], &'a [u8])>,
    pub is_reversed: bool,
    pub limit: Option<usize>,
}

impl<'a> JsonTable<'a> {
    /// `root` must be of a table.
    pub fn open(name: &'a [u8], root: Root) -> Result<JsonTable<'a>> {
        RawTable::open(name, root, &NOTHING_DECLARED).map(|table| JsonTable { name, table })
    }

    /// As it was last seen. This is only for guessing what a command will need.
    pub fn remembered(name: &'a [u8], hints: &Arc<Hints>) -> Option<JsonTable<'a>> {
        RawTable::remembered(name, hints, &NOTHING_DECLARED).map(|table| JsonTable { name, table })
    }

    /// The parts that are likely to be needed for this key, and for storing `row` under it.
    pub fn foresee(&self, key: &[u8], row: Option<&[u8]>, mode: Mode) -> Vec<(PartId, Mode)> {
        let is_short = |json: &&[u8]| json.len() <= MOST_FORESEEN_BYTES;
        let Some(key) = Some(key).filter(is_short).and_then(|key| self.key(key).ok()) else {
            return Vec::new();
        };
        let mut wanted = self.table.foresee_rows([&key], mode);
        if let Some(row) = row.filter(is_short).and_then(|row| self.stored_row(row, None).ok()) {
            wanted.extend(self.table.foresee_new(&Changes::from([(key, Some(row))])));
        }
        wanted
    }

    /// The first leaves that a query is likely to read.
    pub fn foresee_query(&self, query: &JsonQuery) -> Vec<(PartId, Mode)> {
        self.selection(query).map(|it| self.table.foresee_selection(&it)).unwrap_or_default()
    }

    /// To be stored after a change.
    pub fn root(&self) -> &Root {
        self.table.root()
    }

    pub fn get(&self, parts: &mut dyn Parts, key: &[u8]) -> Result<Option<String>> {
        Ok(self.row(parts, &self.key(key)?, Mode::Read)?.as_ref().map(to_json))
    }

    /// The key and the row must conform to the table's types. Returns whether the key is new.
    pub fn set(&mut self, parts: &mut dyn Parts, key: &[u8], row: &[u8]) -> Result<bool> {
        if !self.table.exists() {
            return Err(
                self.refusal("there is no such table. A program makes it, with its type and its indexes")
            );
        }
        let stored_key = self.key(key)?;
        let old = self.row(parts, &stored_key, Mode::Write)?;
        if old.is_none() {
            self.key_as(&self.table.types().keys, key, Trust::Stored)?;
        }
        let row = self.stored_row(row, old.as_ref())?;
        let written = self.table.write(parts, &Changes::from([(stored_key, Some(row))]))?;
        self.table.learn_blind_write(&written);
        Ok(written.added > 0)
    }

    /// Returns whether there was such a row.
    pub fn remove(&mut self, parts: &mut dyn Parts, key: &[u8]) -> Result<bool> {
        Ok(self.table.write(parts, &Changes::from([(self.key(key)?, None)]))?.removed > 0)
    }

    /// Keys with their rows.
    pub fn select(&self, parts: &mut dyn Parts, query: &JsonQuery) -> Result<Vec<(String, String)>> {
        let pairs = self.table.select_rows(parts, &self.selection(query)?)?.into_iter().map(|(key, row)| {
            Some((json::to_text(&AnyKey::parse(&key)?.into_value()), to_json(&item(&row)?)))
        });
        pairs.collect::<Option<_>>().ok_or_else(|| self.refusal(NO_ROW))
    }

    fn selection(&self, query: &JsonQuery) -> Result<Selection> {
        // The table checks these.
        let value = |json: &[u8]| match query.index {
            Some(_) => self.cbor(json),
            None => self.key_as(&ValueType::Any, json, Trust::All),
        };
        if query.index.is_none() && !query.equal.is_empty() {
            return Err(self.refusal("only a query by an index has fields that could be equal"));
        }
        let last = |(key, row)| Ok::<_, Error>((self.key(key)?, Item::stored(Kind::Typed, &self.cbor(row)?)));
        Ok(Selection {
            index: query.index.map(|name| String::from_utf8_lossy(name).into()),
            equal: query.equal.iter().map(|json| value(json)).collect::<Result<_>>()?,
            from: query.from.map(value).transpose()?.map_or(Unbounded, Included),
            to: query.below.map(value).transpose()?.map_or(Unbounded, Excluded),
            beginning: query.prefix.map(value).transpose()?,
            after: query.after.map(last).transpose()?,
            direction: if query.is_reversed { Direction::Backward } else { Direction::Forward },
            limit: query.limit.unwrap_or(usize::MAX),
        })
    }

    fn stored_row(&self, json: &[u8], old: Option<&Item>) -> Result<Vec<u8>> {
        let row = parse(json).and_then(|row| item_of(&self.table.types().rows, &row, old, Trust::Stored));
        row.map(|row| row.to_stored()).map_err(|problem| self.refusal(problem))
    }

    fn row(&self, parts: &mut dyn Parts, key: &[u8], mode: Mode) -> Result<Option<Item>> {
        let stored = self.table.get(parts, &[key], mode)?.pop().flatten();
        stored.map(|row| item(&row).ok_or_else(|| self.refusal(NO_ROW))).transpose()
    }

    /// One that is only looked up.
    fn key(&self, json: &[u8]) -> Result<Vec<u8>> {
        self.key_as(&self.table.types().keys, json, Trust::All)
    }

    fn key_as(&self, of: &ValueType, json: &[u8], trust: Trust) -> Result<Vec<u8>> {
        let key =
            parse(json).and_then(|json| key_of(of, &json, trust)).map_err(|problem| self.refusal(problem))?;
        key.to_stored().filter(|_| !key.has_float()).ok_or_else(|| self.refusal(NO_KEY))
    }

    fn cbor(&self, json: &[u8]) -> Result<Vec<u8>> {
        parse(json).and_then(|json| to_cbor(&unmarked(&json))).map_err(|problem| self.refusal(problem))
    }

    fn refusal(&self, problem: impl Into<String>) -> Error {
        refusal(self.name, problem.into())
    }
}

fn item(stored: &[u8]) -> Option<Item> {
    Item::parse(stored).map(|(kind, bytes)| Item { kind, bytes: bytes.into() })
}

/// The key of a row, or of a map's entry, for which this JSON stands.
pub fn key_of(of: &ValueType, json: &Value, trust: Trust) -> Result<AnyKey, String> {
    let key = of.conform(json, None, trust).map_err(|problem| problem.replacen("`$", "`key", 1))?;
    Ok(AnyKey::from_value(key).ok_or(NO_KEY)?)
}

//! Records and a table's rows as JSON, for clients that have no library. The form is the feed's.
//!
//! JSON has fewer kinds than what is stored, and the cluster does not know the user's types. So a client can only change a
//! value into one of the same shape, and what it leaves as it was stays as it was stored.

use super::json::{NUMBER, of_cbor, of_item, of_key};
use crate::body::stack::with_room;
use crate::collections::{AnyKey, Item};
use crate::encoding::envelope::Kind;
use crate::encoding::typed::{self, to_cbor};
use crate::error::{Error, Result};
use crate::tree::table::{Declared, RawTable, Selection, refusal};
use crate::tree::{Changes, Direction, Parts, Root};
use base64::prelude::{BASE64_STANDARD, Engine};
use ciborium::Value as Cbor;
use harbor_core::client::Mode;
use serde_json::Value as Json;
use std::mem::discriminant;
use std::ops::Bound::{Excluded, Included, Unbounded};

static NOTHING_DECLARED: Declared = Declared { keys_rise: false, indexes: Vec::new() };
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

pub fn to_json(record: &Item) -> String {
    of_item(record).to_string()
}

/// The value that `json` describes, if that has the shape of `old`. An error says where it differs.
pub fn edited(old: &Item, json: &[u8]) -> Result<Item, String> {
    with_room(|| {
        let new = like(&typed::decode(old.kind, &old.bytes)?, &parse(json)?, "$")?;
        typed::encode(&new).map(|(kind, bytes)| Item { kind, bytes })
    })
}

impl<'a> JsonTable<'a> {
    /// `root` must be of a table.
    pub fn open(name: &'a [u8], root: Root) -> Result<JsonTable<'a>> {
        RawTable::open(name, root, &NOTHING_DECLARED).map(|table| JsonTable { name, table })
    }

    /// To be stored after a change.
    pub fn root(&self) -> &Root {
        self.table.root()
    }

    pub fn get(&self, parts: &mut dyn Parts, key: &[u8]) -> Result<Option<String>> {
        Ok(self.row(parts, &self.key(key)?, Mode::Read)?.as_ref().map(to_json))
    }

    /// A new row must have the shape of the table's first. Returns whether the key is new.
    pub fn set(&mut self, parts: &mut dyn Parts, key: &[u8], row: &[u8]) -> Result<bool> {
        let key = self.key(key)?;
        let example = match self.row(parts, &key, Mode::Write)? {
            Some(old) => old,
            None => {
                let first = self.table.select(parts, &Selection { limit: 1, ..Selection::of(None) })?.pop();
                let first =
                    first.ok_or_else(|| self.refusal("it has no row whose shape a new one could have"))?;
                if !AnyKey::parse(&first).zip(AnyKey::parse(&key)).is_some_and(|(a, b)| are_alike(&a, &b)) {
                    return Err(self.refusal("that key is not of the same kind as its others"));
                }
                self.row(parts, &first, Mode::Read)?.ok_or_else(|| self.refusal(NO_ROW))?
            }
        };
        let row = edited(&example, row).map_err(|problem| self.refusal(problem))?;
        Ok(self.table.write(parts, &Changes::from([(key, Some(row.to_stored()))]))?.added > 0)
    }

    /// Returns whether there was such a row.
    pub fn remove(&mut self, parts: &mut dyn Parts, key: &[u8]) -> Result<bool> {
        Ok(self.table.write(parts, &Changes::from([(self.key(key)?, None)]))?.removed > 0)
    }

    /// Keys with their rows.
    pub fn select(&self, parts: &mut dyn Parts, query: &JsonQuery) -> Result<Vec<(String, String)>> {
        let value = |json: &[u8]| if query.index.is_some() { self.cbor(json) } else { self.key(json) };
        if query.index.is_none() && !query.equal.is_empty() {
            return Err(self.refusal("only a query by an index has fields that could be equal"));
        }
        let last = |(key, row)| Ok::<_, Error>((self.key(key)?, Item::stored(Kind::Typed, &self.cbor(row)?)));
        let selection = Selection {
            index: query.index.map(|name| String::from_utf8_lossy(name).into()),
            equal: query.equal.iter().map(|json| value(json)).collect::<Result<_>>()?,
            from: query.from.map(value).transpose()?.map_or(Unbounded, Included),
            to: query.below.map(value).transpose()?.map_or(Unbounded, Excluded),
            beginning: query.prefix.map(value).transpose()?,
            after: query.after.map(last).transpose()?,
            direction: if query.is_reversed { Direction::Backward } else { Direction::Forward },
            limit: query.limit.unwrap_or(usize::MAX),
        };
        let keys = self.table.select(parts, &selection)?;
        let pairs = std::iter::zip(&keys, self.table.get(parts, &keys, Mode::Read)?);
        let pairs =
            pairs.map(|(key, row)| Some((of_key(&AnyKey::parse(key)?).to_string(), to_json(&item(&row?)?))));
        pairs.collect::<Option<_>>().ok_or_else(|| self.refusal(NO_ROW))
    }

    fn row(&self, parts: &mut dyn Parts, key: &[u8], mode: Mode) -> Result<Option<Item>> {
        let stored = self.table.get(parts, &[key], mode)?.pop().flatten();
        stored.map(|row| item(&row).ok_or_else(|| self.refusal(NO_ROW))).transpose()
    }

    fn key(&self, json: &[u8]) -> Result<Vec<u8>> {
        let key = parse(json).map(|json| to_key(&json)?.to_stored());
        let key = key.map_err(|problem| self.refusal(problem))?;
        key.ok_or_else(|| self.refusal("a key is a string, an integer or a boolean, or a list of those"))
    }

    fn cbor(&self, json: &[u8]) -> Result<Vec<u8>> {
        parse(json).and_then(|json| to_cbor(&plain(&json))).map_err(|problem| self.refusal(problem))
    }

    fn refusal(&self, problem: impl Into<String>) -> Error {
        refusal(self.name, problem.into())
    }
}

fn item(stored: &[u8]) -> Option<Item> {
    Item::parse(stored).map(|(kind, bytes)| Item { kind, bytes: bytes.into() })
}

/// Parsed, each byte may take thirty or more.
fn parse(json: &[u8]) -> Result<Json, String> {
    if json.len() > crate::MAX_OBJECT_BYTES {
        return Err("that is over 1 MiB of JSON".into());
    }
    serde_json::from_slice(json)
        .map_err(|error| format!("that is not JSON, in which even a string has its quotes: {error}"))
}

fn bytes_of(json: &Json) -> Option<Vec<u8>> {
    BASE64_STANDARD.decode(marked(json, "base64")?).ok()
}

/// One that JSON cannot hold.
fn number_of(json: &Json) -> Option<Cbor> {
    let text = marked(json, NUMBER)?;
    let integer = text.parse::<i128>().map(Cbor::from).or_else(|_| text.parse::<u128>().map(Cbor::from));
    integer.ok().or_else(|| text.parse().ok().map(Cbor::Float))
}

/// The text of an object that has only this field.
fn marked<'a>(json: &'a Json, field: &str) -> Option<&'a str> {
    json.as_object().filter(|it| it.len() == 1)?.get(field)?.as_str()
}

fn to_key(json: &Json) -> Option<AnyKey> {
    Some(match json {
        Json::Bool(flag) => AnyKey::Bool(*flag),
        Json::Number(number) => AnyKey::Int(number.as_i128()?),
        Json::String(text) => AnyKey::Text(text.clone()),
        Json::Array(fields) => AnyKey::Tuple(fields.iter().map(to_key).collect::<Option<_>>()?),
        _ => match marked(json, NUMBER) {
            Some(text) => AnyKey::Int(text.parse().ok()?),
            None => AnyKey::Bytes(bytes_of(json)?),
        },
    })
}

fn are_alike(one: &AnyKey, other: &AnyKey) -> bool {
    match (one, other) {
        (AnyKey::Tuple(a), AnyKey::Tuple(b)) => {
            a.len() == b.len() && a.iter().zip(b).all(|(a, b)| are_alike(a, b))
        }
        _ => discriminant(one) == discriminant(other),
    }
}

/// With nothing stored to go by.
fn plain(json: &Json) -> Cbor {
    match json {
        Json::Null => Cbor::Null,
        Json::Bool(flag) => (*flag).into(),
        Json::Number(number) => {
            number.as_i128().map_or(number.as_f64().unwrap_or(f64::NAN).into(), Cbor::from)
        }
        Json::String(text) => text[..].into(),
        Json::Array(items) => Cbor::Array(items.iter().map(plain).collect()),
        Json::Object(fields) => {
            bytes_of(json).map(Cbor::Bytes).or_else(|| number_of(json)).unwrap_or_else(|| {
                Cbor::Map(fields.iter().map(|(name, it)| (name[..].into(), plain(it))).collect())
            })
        }
    }
}

fn like(old: &Cbor, new: &Json, place: &str) -> Result<Cbor, String> {
    let must = |be: &str| Err(format!("`{place:.200}` must {be}, or the libraries might not read it back"));
    match (old, new) {
        (Cbor::Array(olds), Json::Array(items)) => {
            // Items of several kinds are a tuple's.
            let is_list =
                !olds.is_empty() && olds.iter().all(|it| discriminant(it) == discriminant(&olds[0]));
            if !is_list && olds.len() != items.len() {
                return must(&format!("have {} items", olds.len()));
            }
            let item = |(at, new): (usize, _)| {
                like(&olds[at.min(olds.len() - 1)], new, &format!("{place:.200}[{at}]"))
            };
            items.iter().enumerate().map(item).collect::<Result<_, _>>().map(Cbor::Array)
        }
        (Cbor::Map(olds), Json::Object(fields)) => {
            let field = |(name, old): &(Cbor, Cbor)| {
                let (name, new) = fields.get_key_value(name.as_text()?)?;
                Some(
                    like(old, new, &format!("{place:.200}.{name:.200}"))
                        .map(|value| (name[..].into(), value)),
                )
            };
            match olds.iter().map(field).collect::<Option<Vec<_>>>().filter(|_| olds.len() == fields.len()) {
                Some(fields) => fields.into_iter().collect::<Result<_, _>>().map(Cbor::Map),
                None => {
                    let names = Json::from_iter(olds.iter().map(|(name, _)| of_cbor(name))).to_string();
                    must(&format!("have just the fields {names:.500}"))
                }
            }
        }
        (Cbor::Bool(_), Json::Bool(_)) | (Cbor::Text(_), Json::String(_)) => Ok(plain(new)),
        (Cbor::Integer(_), Json::Number(number)) if !number.is_f64() => Ok(plain(new)),
        (Cbor::Float(_), Json::Number(number)) => Ok(number.as_f64().unwrap_or(f64::NAN).into()),
        (Cbor::Bytes(_), _) => {
            bytes_of(new).map_or_else(|| must(r#"be {"base64": "..."}"#), |it| Ok(it.into()))
        }
        _ if of_cbor(old) == *new => Ok(old.clone()),
        (Cbor::Bool(_), _) => must("be true or false"),
        (Cbor::Text(_), _) => must("be a string"),
        (Cbor::Integer(_), _) => must("be an integer"),
        (Cbor::Float(_), _) => must("be a number"),
        (Cbor::Array(_), _) => must("be a list"),
        (Cbor::Map(olds), _) if olds.iter().all(|(name, _)| name.is_text()) => must("be an object"),
        _ => must("stay as it is"),
    }
}

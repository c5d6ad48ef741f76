//! One line of an export. `docs/import-export.md` has the form.

use super::item_of;
use super::table::key_of;
use crate::collections::{AnyKey, Index, Item};
use crate::encoding::envelope::Kind;
use crate::encoding::json::{self, AsJson};
use crate::encoding::value_type::{TableTypes, Trust, ValueType};
use base64::prelude::{BASE64_STANDARD, Engine};
use ciborium::Value;
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A key with its value, an item of a collection, a table's definition, or a stream's last id.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FileLine {
    /// One of these four names the collection, if it is of one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub table: Option<Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub map: Option<Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub queue: Option<Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stream: Option<Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub definition: Option<Box<Definition>>,
    /// The id that a stream gave out last, if no entry has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<Json>,
    #[serde(default, deserialize_with = "even_null", skip_serializing_if = "Option::is_none")]
    pub value: Option<Json>,
    /// In Unix milliseconds. On a line of a collection, it is that of the whole collection.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires: Option<i64>,
    /// The value's bytes, if its JSON would not give them again. They count for as long as that is unchanged.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stored: Option<String>,
    /// If it does not fit the types that it was stored under, as a row of an older type may not: a digest of those.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub under: Option<String>,
}

/// All that a table's root says of it.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Definition {
    pub indexes: Vec<Index>,
    pub rising_keys: bool,
    pub types: TableTypes,
}

/// A stored value, or the JSON for one.
#[derive(Clone, Deserialize)]
#[serde(transparent)]
pub struct Json(pub Value);

impl Serialize for Json {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        AsJson(&self.0).serialize(to)
    }
}

fn even_null<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Json>, D::Error> {
    Json::deserialize(from).map(Some)
}

impl Json {
    /// The key of an object or of a collection.
    pub fn of_name(name: &[u8]) -> Json {
        Json(str::from_utf8(name).map_or_else(|_| name.into(), Value::from))
    }

    pub fn to_name(&self) -> Result<Vec<u8>, String> {
        match json::unmarked(&self.0) {
            Value::Text(name) => Ok(name.into()),
            Value::Bytes(name) => Ok(name),
            other => Err(format!("a key must be a string, and not {:.80}", json::to_text(&other))),
        }
    }

    /// As it would be read from its text, within a line.
    fn reread(&self) -> Option<Value> {
        serde_json::from_str(&format!("[{}]", json::to_text(&self.0))).ok().map(|[value]: [Value; 1]| value)
    }
}

impl FileLine {
    /// The collections that it names. A good line has one, or none.
    pub fn collections(&self) -> impl Iterator<Item = (Kind, &Json)> {
        let kinds = [Kind::Table, Kind::Map, Kind::List, Kind::Stream];
        let names = [&self.table, &self.map, &self.queue, &self.stream];
        std::iter::zip(kinds, names).filter_map(|(kind, name)| Some((kind, name.as_ref()?)))
    }

    /// Whether it has a value, and is not only about its collection.
    pub fn has_item(&self) -> bool {
        self.value.is_some() || self.stored.is_some()
    }

    /// With this before the name of its collection, or else before its key.
    pub fn with_prefix(mut self, prefix: &[u8]) -> Result<FileLine, String> {
        // A further kind of collection must not compile without a place here.
        let FileLine {
            table,
            map,
            queue,
            stream,
            key,
            definition: _,
            last_id: _,
            value: _,
            expires: _,
            stored: _,
            under: _,
        } = &mut self;
        if let Some(name) = [table, map, queue, stream, key].into_iter().flatten().next() {
            *name = Json::of_name(&[prefix, &name.to_name()?].concat());
        }
        Ok(self)
    }

    /// With this value, of this type. Its bytes go with it if its JSON would not be imported as it is, by that type or by
    /// `other`. `key` is that of a row or of an entry, with its type.
    pub(super) fn with_item(
        mut self,
        key: Option<(&AnyKey, &ValueType)>,
        item: &Item,
        [of, other]: [&ValueType; 2],
    ) -> FileLine {
        self.key = key.map(|(key, _)| Json(key.clone().into_value())).or(self.key);
        let key_comes_back = |trust| {
            let json = || self.key.as_ref()?.reread();
            key.is_none_or(|(key, of)| {
                json().and_then(|it| key_of(of, &it, trust).ok()).as_ref() == Some(key)
            })
        };
        let value = Json(item.to_value());
        let json = value.reread();
        let comes_back = |of| {
            json.as_ref().is_some_and(|json| item_of(of, json, None, Trust::Stored).as_ref() == Ok(item))
        };
        if !(key_comes_back(Trust::Stored)
            && comes_back(of)
            && (std::ptr::eq(of, other) || comes_back(other)))
        {
            let fits = key_comes_back(Trust::All) && as_type_has(of, item).as_ref() == Ok(item);
            self.under = (!fits).then(|| self.digest(key.map(|(_, of)| of), of));
            self.stored = Some(BASE64_STANDARD.encode(item.to_stored()));
        }
        FileLine { value: json.map(|_| value), ..self }
    }

    /// Whether it was exported, with its present key, from a place that has these types.
    pub(super) fn was_under(&self, keys: Option<&ValueType>, of: &ValueType) -> bool {
        self.under.as_ref().is_some_and(|under| *under == self.digest(keys, of))
    }

    fn digest(&self, keys: Option<&ValueType>, of: &ValueType) -> String {
        let text = serde_json::to_vec(&(keys.zip(self.key.as_ref()), of)).expect("types and keys are JSON");
        hex::encode(&digest(&SHA256, &text).as_ref()[..8])
    }

    /// The value that was exported, unless somebody has changed its JSON.
    pub(super) fn exact_item(&self) -> Result<Option<Item>, String> {
        let Some(stored) = &self.stored else { return Ok(None) };
        let stored = BASE64_STANDARD.decode(stored).unwrap_or_default();
        let is_value = |&(kind, _): &(Kind, _)| kind.is_string() || kind == Kind::Typed;
        let (kind, bytes) = Item::parse(&stored).filter(is_value).ok_or("its `stored` is damaged")?;
        let item = Item { kind, bytes: bytes.into() };
        Ok(Some(item)
            .filter(|item| self.value.as_ref().is_none_or(|it| json::shows(&it.0, &item.to_value()))))
    }
}

/// An exported value as this type would store it. A program wrote it, so it is trusted where only a program could judge.
pub(super) fn as_type_has(of: &ValueType, item: &Item) -> Result<Item, String> {
    if *of == ValueType::Any {
        return Ok(item.clone());
    }
    let value = item.to_value();
    let json = Json(value.clone()).reread().ok_or("it is nested too deeply to be checked")?;
    let conformed = item_of(of, &json, None, Trust::All)?;
    Ok(if json::shows(&conformed.to_value(), &value) { item.clone() } else { conformed })
}

//! One line of an export. `docs/import-export.md` has the form.

use super::item_of;
use crate::collections::{Index, Item};
use crate::encoding::json::{self, AsJson};
use crate::encoding::value_type::{TableTypes, Trust, ValueType};
use base64::prelude::{BASE64_STANDARD, Engine};
use ciborium::Value;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A key with its value, an item of a collection, or a table's definition.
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
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<Json>,
    #[serde(default, deserialize_with = "even_null", skip_serializing_if = "Option::is_none")]
    pub value: Option<Json>,
    /// In Unix milliseconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires: Option<i64>,
    /// The value's bytes, if its JSON would not give them again. They count for as long as that is unchanged.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stored: Option<String>,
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

    /// As it would be read from its text.
    pub fn reread(&self) -> Option<Value> {
        serde_json::from_str(&json::to_text(&self.0)).ok()
    }
}

impl FileLine {
    /// With this value. If its key or its JSON would not be imported so under each of these types, its bytes go with it.
    pub(super) fn with_item(self, item: &Item, types: &[&ValueType], is_key_usual: bool) -> FileLine {
        let value = Json(item.to_value());
        let json = value.reread();
        let comes_back = |of: &&ValueType| {
            json.as_ref().is_some_and(|json| item_of(of, json, None, Trust::Stored).as_ref() == Ok(item))
        };
        let is_usual = is_key_usual && types.iter().all(comes_back);
        let stored = (!is_usual).then(|| BASE64_STANDARD.encode(item.to_stored()));
        FileLine { value: json.map(|_| value), stored, ..self }
    }

    /// The value that was exported, unless somebody has changed its JSON.
    pub(super) fn exact_item(&self) -> Result<Option<Item>, String> {
        let Some(stored) = &self.stored else { return Ok(None) };
        let stored = BASE64_STANDARD.decode(stored).unwrap_or_default();
        let is_value = |&(kind, _): &(crate::Kind, _)| kind.is_string() || kind == crate::Kind::Typed;
        let (kind, bytes) = Item::parse(&stored).filter(is_value).ok_or("its `stored` is damaged")?;
        let item = Item { kind, bytes: bytes.into() };
        Ok(Some(item)
            .filter(|item| self.value.as_ref().is_none_or(|it| json::shows(&it.0, &item.to_value()))))
    }
}

//! An entry as Redis has it, a list of fields with their values, and as the libraries have it, an item of any type.
//!
//! Redis's fields are stored as a record of strings. So the feed, an export and a program read them as any other record.

use super::item::Item;
use crate::body::stack::with_room;
use crate::encoding::envelope::Kind;
use crate::encoding::json;
use crate::encoding::keys::Key;
use crate::encoding::typed::{self, cbor};
use crate::encoding::value_type::{Trust, ValueType};
use ciborium::Value;
use ciborium_ll::{Encoder, Header};
use serde::{Serialize, de::DeserializeOwned};
use std::borrow::Cow;

/// The one field of an item that is no record.
const VALUE: &str = "value";

impl Item {
    /// The value, as [`Tx::get`](crate::Tx::get) would return it for an object with no upgrades. A record of strings that does
    /// not fit is read as a [`Stream`](crate::Stream) reads the entry of a Redis client.
    pub fn decode<T: Serialize + DeserializeOwned>(&self) -> crate::Result<T> {
        let as_entry =
            |problem| typed::decode(Kind::Typed, &self.meant(&ValueType::of::<T>()).ok_or(problem)??);
        with_room(|| typed::decode(self.kind, &self.bytes).or_else(as_entry))
            .map_err(|problem| Key::plain("an item").encoding_error(problem))
    }

    /// What a Redis client, which has only strings, means by it, as the bytes of a value of this type.
    pub(super) fn meant(&self, of: &ValueType) -> Option<Result<Vec<u8>, String>> {
        Some(meant(&self.to_value(), of)?.and_then(|meant| typed::to_cbor(&meant)))
    }
}

/// The stored item that has these names and values, alternately.
pub fn to_stored(fields: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut stored = Item::stored(Kind::Typed, &[]);
    stored.reserve(9 + fields.iter().map(|field| field.as_ref().len() + 5).sum::<usize>());
    let mut encoder = Encoder::from(&mut stored);
    let written = encoder.push(Header::Map(Some(fields.len() / 2))).and_then(|()| {
        fields.iter().map(AsRef::as_ref).try_for_each(|field| match str::from_utf8(field) {
            Ok(text) => encoder.text(text, None),
            Err(_) => encoder.bytes(field, None),
        })
    });
    written.expect("a vector grows");
    stored
}

/// The names and values of a stored item, alternately. A value that is no string is JSON, and one that is `None` is left out.
pub fn of_stored(stored: &[u8]) -> Vec<Cow<'_, [u8]>> {
    let (kind, bytes) = Item::parse(stored).unwrap_or((Kind::String, stored));
    let shown = |part| match cbor::Head::take(&mut { part }) {
        Some(cbor::Head::Text(bytes) | cbor::Head::Bytes(bytes)) => Cow::Borrowed(bytes),
        _ => Cow::Owned(json::to_text(&Item { kind, bytes: part.into() }.to_value()).into()),
    };
    match (kind == Kind::Typed).then(|| cbor::split(bytes)).flatten() {
        Some((cbor::Head::Map(_), parts)) => {
            let has_value = |pair: &&[&[u8]]| cbor::Head::take(&mut { pair[1] }) != Some(cbor::Head::Null);
            parts.chunks(2).filter(has_value).flatten().map(|part| shown(*part)).collect()
        }
        Some(_) => vec![VALUE.as_bytes().into(), shown(bytes)],
        None => vec![VALUE.as_bytes().into(), bytes.into()],
    }
}

/// What a Redis client means by a record of strings, if it is to be of this type: the reverse of [`of_stored`].
/// `None` if it is no such record.
pub fn meant(item: &Value, of: &ValueType) -> Option<Result<Value, String>> {
    let fields = item.as_map()?;
    if !fields.iter().all(|(name, value)| name.is_text() && (value.is_text() || value.is_bytes())) {
        return None;
    }
    let type_of = |name: &Value| match of.without_checks() {
        ValueType::Record(all) => all.iter().find(|it| Some(&it.name[..]) == name.as_text()).map(|it| &it.of),
        ValueType::Map(_, values) => Some(&**values),
        _ => None,
    };
    let value = match (of.without_checks(), &fields[..]) {
        (ValueType::Record(_) | ValueType::Map(..), _) => {
            let field = |(name, value): &(Value, Value)| {
                Ok((name.clone(), unshown(value, type_of(name).unwrap_or(&ValueType::Any))?))
            };
            fields.iter().map(field).collect::<Result<_, String>>().map(Value::Map)
        }
        // A whole item that is a list of bytes is stored as bytes. Within another value it is stored as any list.
        (whole, [(name, value)]) if name.as_text() == Some(VALUE) => {
            unshown(value, if whole.is_list_of_bytes() { &ValueType::Bytes } else { of })
        }
        _ => return None,
    };
    Some(value.and_then(|value| of.conform(&value, None, Trust::All)))
}

/// The value of this type that is shown as that string. Text and bytes are shown as they are, so JSON is only for the rest.
fn unshown(string: &Value, of: &ValueType) -> Result<Value, String> {
    let fits = |value: &Value| of.conform(value, None, Trust::All).is_ok();
    let bytes = string.as_text().map_or_else(|| string.clone(), |text| Value::Bytes(text.into()));
    if string.is_text() && fits(string) {
        return Ok(string.clone());
    } else if of.has(|it| matches!(it, ValueType::Bytes | ValueType::Any)) {
        return Ok(bytes);
    }
    let parsed = string.as_text().and_then(|text| json::parse(text.as_bytes()).ok()).filter(fits);
    match parsed {
        Some(list @ Value::Array(_)) => Ok(list),
        _ if of.has(ValueType::is_list_of_bytes) => Ok(bytes),
        Some(parsed) => Ok(parsed),
        None if string.is_text() => Ok(string.clone()),
        None => Err(format!("a field must be {of}, and is not even text")),
    }
}

impl ValueType {
    fn without_checks(&self) -> &ValueType {
        if let ValueType::Checked(inner) = self { inner.without_checks() } else { self }
    }

    /// Whether it is such a type, or a union with one.
    fn has(&self, is_such: fn(&ValueType) -> bool) -> bool {
        match self.without_checks() {
            ValueType::Either(types) => types.iter().any(|it| it.has(is_such)),
            one => is_such(one),
        }
    }

    fn is_list_of_bytes(&self) -> bool {
        matches!(self, ValueType::List(of) if **of == ValueType::Integer { min: Some(0), max: Some(255) })
    }
}

//! The values in collections.

use crate::body::stack::with_room;
use crate::encoding::envelope::Kind;
use crate::encoding::typed::{self, Storable, Upgrades};
use crate::encoding::value_type::ValueType;
use ciborium::Value;

/// What a queue or a map can hold: whatever an [`Object`](crate::Object) can, and in the same form; or an [`Item`].
pub trait Element: Sized {
    #[doc(hidden)]
    fn to_item(&self, upgrades: &Upgrades<Self>) -> Result<Item, String>;
    #[doc(hidden)]
    fn from_item(kind: Kind, bytes: &[u8], upgrades: &Upgrades<Self>) -> Result<Self, String>;
    #[doc(hidden)]
    fn value_type() -> ValueType;
    #[doc(hidden)]
    fn field_type(path: &str) -> Option<ValueType>;
}

/// A value of any type, as it is stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// How the bytes are to be read.
    pub kind: Kind,
    /// As [`Tx::get_stored`](crate::Tx::get_stored) would give them for a key with this value.
    pub bytes: Vec<u8>,
}

impl Item {
    /// The value as JSON shows it. A string is text if it can be.
    pub(crate) fn to_value(&self) -> Value {
        let text =
            || String::from_utf8(self.bytes.clone()).map_or_else(|it| it.into_bytes().into(), Value::Text);
        match self.kind {
            Kind::String => text(),
            Kind::Bytes => self.bytes[..].into(),
            _ => with_room(|| typed::decode(self.kind, &self.bytes)).unwrap_or_else(|_| text()),
        }
    }

    /// Its form in a [raw](super::raw) collection.
    pub fn to_stored(&self) -> Vec<u8> {
        Item::stored(self.kind, &self.bytes)
    }

    /// The same, from its fields.
    pub fn stored(kind: Kind, bytes: &[u8]) -> Vec<u8> {
        [&*postcard::to_slice(&kind, &mut [0; 5]).expect("a varint fits"), bytes].concat()
    }

    /// The fields of a stored item.
    pub fn parse(stored: &[u8]) -> Option<(Kind, &[u8])> {
        postcard::take_from_bytes(stored).ok()
    }
}

impl Element for Item {
    fn to_item(&self, _: &Upgrades<Item>) -> Result<Item, String> {
        Ok(self.clone())
    }

    fn from_item(kind: Kind, bytes: &[u8], _: &Upgrades<Item>) -> Result<Item, String> {
        Ok(Item { kind, bytes: bytes.into() })
    }

    fn value_type() -> ValueType {
        ValueType::Any
    }

    fn field_type(_: &str) -> Option<ValueType> {
        None
    }
}

impl<T: Storable> Element for T {
    fn to_item(&self, upgrades: &Upgrades<T>) -> Result<Item, String> {
        upgrades.encode(self).map(|(kind, bytes)| Item { kind, bytes })
    }

    fn from_item(kind: Kind, bytes: &[u8], upgrades: &Upgrades<T>) -> Result<T, String> {
        upgrades.decode(kind, bytes)
    }

    fn value_type() -> ValueType {
        with_room(ValueType::of::<T>)
    }

    fn field_type(path: &str) -> Option<ValueType> {
        with_room(|| ValueType::of_field::<T>(path))
    }
}

//! The types of the records under plain keys. A record does not carry its type, so a program shares that for a prefix.

use super::item_of;
use crate::api::Harbor;
use crate::body::Object;
use crate::collections::{Element, Item};
use crate::encoding::envelope::Kind;
use crate::encoding::keys::Key;
use crate::encoding::value_type::{Trust, ValueType};
use crate::encoding::{json, typed};
use crate::error::{Error, Result};
use harbor_core::client::Mode;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The key that holds them. It is a plain one, so it is listed, exported and flushed with the records.
pub const SHARED_TYPES: &str = "harbor:types";

/// By prefix.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SharedTypes(BTreeMap<String, ValueType>);

impl Harbor {
    /// Says that the keys with this prefix hold a `T`, so that Redis clients and `harbor import` may write
    /// them as JSON. They are refused whatever a `T` could not read. The longest prefix of a key counts.
    ///
    /// If nothing is new, this is quick, so a program can call it at each start. A [`Table`](crate::Table) keeps its own type.
    pub fn share_type<T: Element>(&self, prefix: &str) -> Result<()> {
        self.share_value_type(prefix, T::value_type())
    }

    /// The same, for another language.
    #[doc(hidden)]
    pub fn share_value_type(&self, prefix: &str, of: ValueType) -> Result<()> {
        let (shared, prefix) = (Object::<SharedTypes>::new(SHARED_TYPES), prefix.to_owned());
        self.atomically(move |tx| {
            let mut types = tx.get(&shared)?.unwrap_or_default();
            match types.0.insert(prefix.clone(), of.clone()) {
                Some(old) if old == of => Ok(()),
                _ => tx.set(&shared, &types),
            }
        })
    }
}

impl SharedTypes {
    /// From the value of [`SHARED_TYPES`].
    pub fn parse(stored: Option<&[u8]>) -> Result<SharedTypes, String> {
        let types = stored.map(typed::read_cbor).transpose();
        Ok(types
            .map_err(|why| format!("the key {SHARED_TYPES} does not hold types: {why}"))?
            .unwrap_or_default())
    }

    /// A string under that key shares nothing.
    pub(super) fn of_item(item: &Item) -> Result<SharedTypes, String> {
        SharedTypes::parse(Some(&item.bytes[..]).filter(|_| item.kind == Kind::Typed))
    }

    pub fn read(harbor: &Harbor) -> Result<SharedTypes> {
        harbor.transaction().reads([SHARED_TYPES]).run(|tx| {
            let stored = tx.live(Key::plain(SHARED_TYPES), Mode::Read)?;
            let item = stored.map(|(envelope, bytes)| Item { kind: envelope.kind, bytes: bytes.to_vec() });
            item.map_or(Ok(SharedTypes::default()), |item| SharedTypes::of_item(&item).map_err(Error::abort))
        })
    }

    /// The type of this key, if one is shared.
    pub fn of(&self, key: &[u8]) -> Option<&ValueType> {
        self.0.iter().rfind(|(prefix, _)| key.starts_with(prefix.as_bytes())).map(|(_, of)| of)
    }

    /// What to store under `key` for this JSON.
    pub fn record(&self, key: &[u8], json: &[u8], old: Option<&Item>) -> Result<Item, String> {
        let unknown = "no program has shared the type of that key, so it might not be able to read this. \
            Have it call `share_type` with a prefix of the key";
        item_of(self.of(key).ok_or(unknown)?, &json::parse(json)?, old, Trust::Stored)
    }
}

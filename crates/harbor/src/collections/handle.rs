//! What all collections share: finding the root under its key, and storing it again.

use super::item::{Element, Item};
use crate::body::Tx;
use crate::encoding::envelope::{Envelope, Kind};
use crate::encoding::keys::Key;
use crate::encoding::ordered::{AnyKey, OrderedKey};
use crate::encoding::typed::Upgrades;
use crate::error::{Error, Result};
use crate::tree::{Changes, Hints, PartId, Root, Touch};
use harbor_core::client::Mode;
use std::borrow::Borrow;
use std::ops::Bound;
use std::sync::Arc;

/// What each typed collection has beside its operations. It has the field `upgrades`, for its `$element`s.
macro_rules! typed_collection {
    ($name:ident<[$($key:ident)?] $element:ident>, $($handle:ident).+, $($others:ident),*) => {
        impl<$($key,)? $element> $name<$($key,)? $element> {
            /// For declaring keys of several types in one list.
            pub fn key(&self) -> &[u8] {
                &self.$($handle).+.key
            }
        }

        impl<$($key,)? $element: crate::Storable> $name<$($key,)? $element> {
            /// As [`Object::upgrade_from`](crate::Object::upgrade_from), for each value. An index sorts a row as it is stored.
            #[must_use]
            pub fn upgrade_from<Old: serde::Serialize + serde::de::DeserializeOwned>(
                mut self,
                upgrade: impl Fn(Old) -> crate::Upgraded<$element> + Send + Sync + 'static,
            ) -> Self {
                self.upgrades.add(upgrade);
                self
            }

            /// As [`Object::or_unchecked`](crate::Object::or_unchecked), for each value.
            #[must_use]
            pub fn or_unchecked(mut self) -> Self {
                self.upgrades.allow_unchecked();
                self
            }
        }

        impl<$($key,)? $element> AsRef<[u8]> for $name<$($key,)? $element> {
            fn as_ref(&self) -> &[u8] {
                self.key()
            }
        }

        impl<$($key,)? $element> Clone for $name<$($key,)? $element> {
            fn clone(&self) -> Self {
                $name { upgrades: self.upgrades.clone(), $($others: Clone::clone(&self.$others)),* }
            }
        }

        impl<$($key,)? $element> std::fmt::Debug for $name<$($key,)? $element> {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                write!(f, "{}(\"{}\")", stringify!($name), self.key().escape_ascii())
            }
        }
    };
}
pub(super) use typed_collection;

pub(super) fn encode_bound<V>(
    bound: Bound<&V>,
    encode: impl Fn(&V) -> Result<Vec<u8>>,
) -> Result<Bound<Vec<u8>>> {
    Ok(match bound {
        Bound::Included(value) => Bound::Included(encode(value)?),
        Bound::Excluded(value) => Bound::Excluded(encode(value)?),
        Bound::Unbounded => Bound::Unbounded,
    })
}

#[derive(Clone)]
pub(super) struct CollectionHandle {
    pub key: Arc<[u8]>,
    kind: Kind,
    pub hints: Arc<Hints>,
}

impl CollectionHandle {
    pub fn new(key: &[u8], kind: Kind) -> CollectionHandle {
        CollectionHandle { key: key.into(), kind, hints: Arc::default() }
    }

    /// Fetches the root together with the parts that are likely to be touched. `mode` is for a small collection.
    pub fn open(&self, tx: &mut Tx, mode: Mode, touches: &[Touch]) -> Result<Root> {
        // One tally will do for a run.
        let mut wanted = Vec::from_iter(tx.later_growth.iter().map(|growth| (growth.tally, Mode::Write)));
        touches.iter().for_each(|&touch| self.hints.foresee(&self.key, touch, &mut wanted));
        self.open_with(tx, mode, &wanted)
    }

    /// The same, with these parts.
    pub fn open_with(&self, tx: &mut Tx, mode: Mode, wanted: &[(PartId, Mode)]) -> Result<Root> {
        if !wanted.is_empty() {
            let root = (self.as_key(), if self.kind == Kind::Stream { mode } else { Mode::Read });
            tx.guess(wanted.iter().map(|(id, mode)| (id.key(), *mode)).chain([root]))?;
        }
        match tx.live(Key::named(&self.key)?, mode)? {
            Some((Envelope { kind, .. }, _)) if kind != self.kind => {
                Err(self.error(format!("it is of the kind {kind:?}, and not {:?}", self.kind)))
            }
            stored => {
                Root::open(&self.key, self.kind, stored.map(|(_, bytes)| bytes), Some(self.hints.clone()))
            }
        }
    }

    /// After any change. It keeps the key's expiry, and takes away its mark, by which `WATCH` notices.
    pub fn save(&self, tx: &mut Tx, root: &Root) -> Result<()> {
        let old = tx.live(self.as_key(), Mode::Write)?.map(|(envelope, _)| envelope).unwrap_or_default();
        if !root.has_changed() && old.mark.is_none() {
            return Ok(());
        }
        let envelope = Envelope { kind: self.kind, expires: old.expires, mark: None };
        tx.write(self.as_key(), root.bytes().as_deref().map(|bytes| (envelope, bytes)))
    }

    pub fn clear(&self, tx: &mut Tx) -> Result<()> {
        self.open(tx, Mode::Write, &[])?;
        tx.delete_raw(&self.key).map(drop)
    }

    pub fn encode<T: Element>(&self, element: &T, upgrades: &Upgrades<T>) -> Result<Vec<u8>> {
        let Item { kind, bytes } = element.to_item(upgrades).map_err(|problem| self.error(problem))?;
        Ok(Item::stored(kind, &bytes))
    }

    pub fn decode<T: Element>(&self, stored: &[u8], upgrades: &Upgrades<T>) -> Result<T> {
        let (kind, bytes) = Item::parse(stored).ok_or_else(|| self.error("an item has no kind"))?;
        T::from_item(kind, bytes, upgrades).map_err(|problem| self.error(problem))
    }

    pub fn encode_key(&self, key: &AnyKey) -> Result<Vec<u8>> {
        // Python takes `14` and `14.0` for one key, and Rust for two.
        if self.kind == Kind::Table && key.has_float() {
            return Err(self.error("a row's key cannot hold a float"));
        }
        key.to_stored().ok_or_else(|| self.error("a key holds a NaN, or is nested too deeply"))
    }

    /// Fails unless both would read back equal.
    pub fn encode_entry<K: OrderedKey, V: Element>(
        &self,
        key: &K,
        value: &V,
        upgrades: &Upgrades<V>,
    ) -> Result<(Vec<u8>, Vec<u8>)> {
        let stored = self.encode_key(&key.to_key())?;
        if self.decode_key(&stored).ok().as_ref() != Some(key) {
            return Err(self.error("a key would read back as another: make `from_key` undo `to_key`"));
        }
        Ok((stored, self.encode(value, upgrades)?))
    }

    /// Of equal keys, the last counts.
    pub fn encode_entries<K: OrderedKey, V: Element>(
        &self,
        entries: impl IntoIterator<Item = impl Borrow<(K, V)>>,
        upgrades: &Upgrades<V>,
    ) -> Result<Changes> {
        let encode = |(key, value): &(K, V)| {
            self.encode_entry(key, value, upgrades).map(|(key, value)| (key, Some(value)))
        };
        let mut changes = Changes::new();
        for entry in entries {
            changes.extend([encode(entry.borrow())?]);
        }
        Ok(changes)
    }

    /// Refuses a key that would not name this entry again.
    pub fn decode_key<K: OrderedKey>(&self, stored: &[u8]) -> Result<K> {
        let key = AnyKey::parse(stored).and_then(K::from_key);
        key.filter(|key| key.to_key().to_stored().as_deref() == Some(stored)).ok_or_else(|| {
            let (name, key) =
                (std::any::type_name::<K>(), AnyKey::parse(stored).map(|key| format!("{key:?}")));
            let key = key.unwrap_or_default();
            self.error(format!(
                "`{name}` cannot keep the key {key:.200}. Read it as an `AnyKey`, and move it"
            ))
        })
    }

    pub fn error(&self, problem: impl ToString) -> Error {
        self.as_key().encoding_error(problem)
    }

    fn as_key(&self) -> Key<'_> {
        Key::plain(&self.key)
    }
}

//! What queues and maps share: finding the root under its key, and storing it again.

use super::item::{Element, Item};
use crate::body::Tx;
use crate::encoding::envelope::{Envelope, Kind};
use crate::encoding::keys::Key;
use crate::encoding::typed::Upgrades;
use crate::error::{Error, Result};
use crate::tree::{Hints, Root, Touch};
use harbor_core::client::Mode;
use std::sync::Arc;

#[derive(Clone)]
pub(super) struct CollectionHandle {
    pub key: Arc<[u8]>,
    kind: Kind,
    hints: Arc<Hints>,
}

impl CollectionHandle {
    pub fn new(key: &[u8], kind: Kind) -> CollectionHandle {
        CollectionHandle { key: key.into(), kind, hints: Arc::default() }
    }

    /// Fetches the root together with the parts that are likely to be touched. `mode` is for a small collection.
    pub fn open(&self, tx: &mut Tx, mode: Mode, touches: &[Touch]) -> Result<Root> {
        let mut wanted = Vec::new();
        touches.iter().for_each(|&touch| self.hints.foresee(&self.key, touch, &mut wanted));
        if !wanted.is_empty() {
            tx.guess(wanted.iter().map(|(id, mode)| (id.key(), *mode)).chain([(self.as_key(), Mode::Read)]))?;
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

    pub fn error(&self, problem: impl ToString) -> Error {
        self.as_key().encoding_error(problem)
    }

    fn as_key(&self) -> Key<'_> {
        Key::plain(&self.key)
    }
}

//! One value of an import, beside what the cluster has in its place.

use crate::body::Tx;
use crate::collections::{AnyKey, Item, StreamId};
use crate::encoding::envelope::{Envelope, Kind};
use crate::encoding::keys::Key;
use crate::error::{Error, Result};
use harbor_core::client::Mode;

/// What one line is to store.
pub(super) struct Wanted {
    pub line: usize,
    /// Of a plain key its bytes, and of a queue's item its place.
    pub key: AnyKey,
    pub item: Item,
    pub expires: Option<i64>,
}

/// What becomes of a value that the cluster has, if the file has another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Existing {
    /// It stays, and the import fails.
    Kept,
    Replaced,
}

impl Wanted {
    /// Of a plain key, or the id of a stream's entry.
    pub fn name(&self) -> &[u8] {
        if let AnyKey::Bytes(name) = &self.key { name } else { &[] }
    }

    /// Of a stream's entry.
    pub fn id(&self) -> StreamId {
        StreamId::ending(self.name())
    }

    pub fn agrees_with(&self, old: &Item) -> Result<()> {
        if *old == self.item {
            return Ok(());
        }
        let old = super::to_json(old);
        Err(self.unfit(format!(
            "the cluster has another value there, {old:.200}. --overwrite replaces such values"
        )))
    }

    pub fn unfit(&self, problem: impl std::fmt::Display) -> Error {
        unfit(self.line, problem)
    }

    /// Fails if what the key holds is in the way.
    pub fn old_key(&self, tx: &mut Tx, existing: Existing) -> Result<Option<Envelope>> {
        let Some((old, bytes)) = tx.live(Key::plain(self.name()), Mode::Read)? else { return Ok(None) };
        if old.kind.is_collection() {
            return Err(self.unfit(of_another_kind(old.kind)));
        }
        if existing == Existing::Kept {
            self.agrees_with(&Item { kind: old.kind, bytes: bytes.to_vec() })?;
        }
        Ok(Some(old))
    }

    pub fn store_key(&self, tx: &mut Tx, existing: Existing) -> Result<()> {
        if self.old_key(tx, existing)?.is_some() && existing == Existing::Kept {
            return Ok(());
        }
        let envelope = Envelope { kind: self.item.kind, expires: self.expires, mark: None };
        tx.set_stored(self.name(), Some((envelope, &self.item.bytes)))
    }
}

pub(super) fn unfit(line: usize, problem: impl std::fmt::Display) -> Error {
    Error::abort(format!("line {line}: {problem}"))
}

pub(super) fn of_another_kind(kind: Kind) -> String {
    let what = if kind.is_collection() { kind.name() } else { "plain value" };
    format!("that key holds a {what}, which an import does not replace with another kind. Delete it first")
}

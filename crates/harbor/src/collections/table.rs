//! The typed table.

use super::handle::{CollectionHandle, typed_collection};
use super::item::{Element, Item};
use crate::body::Tx;
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::encoding::ordered::{AnyKey, OrderedKey};
use crate::encoding::typed::Upgrades;
use crate::encoding::value_type::TableTypes;
use crate::error::Result;
use crate::tree::table::{Declared, LoadStep, RawTable, RowsWritten};
use crate::tree::{Changes, Index, PartId, Parts};
use harbor_core::client::Mode;
use std::borrow::Borrow;
use std::marker::PhantomData;
use std::sync::Arc;

/// Rows by key, with [indexes](Index) that the table keeps itself. See [the module](super) for what it costs.
///
/// The indexes are stored with the table, so every writer keeps them all, even one that does not declare them. A range has
/// no phantoms: it conflicts with whoever adds a row to it, or moves one into it. A change of fields that no index has
/// conflicts only with the users of that row.
///
/// ```
/// # let dir = tempfile::tempdir().unwrap();
/// # let harbor = harbor::Harbor::open(dir.path())?;
/// use harbor::{Index, Table};
///
/// #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
/// struct Container { block: String, departure: u64 }
///
/// let yard = Table::<String, Container>::new("yard").with_index(Index::new("by block", ["block", "departure"]));
/// let next = harbor.atomically(move |tx| {
///     yard.insert(tx, &"MSKU1".into(), &Container { block: "B7".into(), departure: 1400 })?;
///     yard.insert(tx, &"MSKU2".into(), &Container { block: "B7".into(), departure: 900 })?;
///     yard.by("by block").equal("B7").range(1200..).limit(10).keys(tx)
/// })?;
/// assert_eq!(next, ["MSKU1"]);
/// # Ok::<(), harbor::Error>(())
/// ```
pub struct Table<K, R> {
    pub(crate) untyped: TableHandle,
    upgrades: Upgrades<R>,
    of: PhantomData<fn(K)>,
}

/// All of a [`Table`] but its types.
#[derive(Clone)]
pub(crate) struct TableHandle {
    pub(super) handle: CollectionHandle,
    declared: Arc<Declared>,
}

impl<K: OrderedKey, R: Element> Table<K, R> {
    /// Names the table under `key`. A missing key is an empty table. A row's key may not hold a float.
    pub fn new(key: impl AsRef<[u8]>) -> Table<K, R> {
        let handle = CollectionHandle::new(key.as_ref(), Kind::Table);
        let describe = || TableTypes { keys: K::key_type(), rows: R::value_type() };
        let declared = Arc::new(Declared { describe: Some(describe), ..Declared::default() });
        let untyped = TableHandle { handle, declared };
        Table { untyped, upgrades: Upgrades::NONE, of: PhantomData }
    }

    /// Declares an index. The first write makes the table, with the indexes that its handle declares. To a table that
    /// exists, [`Harbor::build_indexes`](crate::Harbor::build_indexes) adds them.
    ///
    /// A handle that declares a unique index stores no row in a table that does not have it ready.
    #[must_use]
    pub fn with_index(mut self, index: Index) -> Self {
        Arc::make_mut(&mut self.untyped.declared).add_index(index, R::field_type);
        self
    }

    /// As [`Index::rising`], for the rows' keys. It counts only when the table is made.
    #[must_use]
    pub fn with_rising_keys(mut self) -> Self {
        Arc::make_mut(&mut self.untyped.declared).keys_rise = true;
        self
    }

    /// For a language whose types are not `K` and `R`.
    #[doc(hidden)]
    #[must_use]
    pub fn with_types(mut self, types: TableTypes) -> Self {
        Arc::make_mut(&mut self.untyped.declared).types = types.into();
        self
    }

    /// `None` if there is no such row.
    pub fn get(&self, tx: &mut Tx, key: &K) -> Result<Option<R>> {
        Ok(self.rows(tx, [key], Mode::Read)?.pop().flatten())
    }

    /// Like [`Table::get`], for a row that the body will go on to write. That saves a trip.
    pub fn get_for_update(&self, tx: &mut Tx, key: &K) -> Result<Option<R>> {
        Ok(self.rows(tx, [key], Mode::Write)?.pop().flatten())
    }

    /// The rows of all these keys, in one trip.
    pub fn get_all(
        &self,
        tx: &mut Tx,
        keys: impl IntoIterator<Item = impl Borrow<K>>,
    ) -> Result<Vec<Option<R>>> {
        self.rows(tx, keys, Mode::Read)
    }

    /// Whether there is such a row.
    pub fn contains_key(&self, tx: &mut Tx, key: &K) -> Result<bool> {
        Ok(self.untyped.get(tx, &[self.encode_key(key)?], Mode::Read)?.pop().flatten().is_some())
    }

    /// Adds or replaces a row. Returns whether the key is new. It writes nothing if the row would not read back equal, or
    /// an index refuses it, as with [`Error::Duplicate`](crate::Error::Duplicate).
    pub fn insert(&self, tx: &mut Tx, key: &K, row: &R) -> Result<bool> {
        let (key, row) = self.encode(key, row)?;
        Ok(self.untyped.write(tx, &Changes::from([(key, Some(row))]))?.added > 0)
    }

    /// Inserts all of them or none, in a few trips however many they are. Returns how many of the keys are new. Rows may
    /// swap their values of a unique index.
    pub fn extend(&self, tx: &mut Tx, rows: impl IntoIterator<Item = impl Borrow<(K, R)>>) -> Result<usize> {
        Ok(self.untyped.write(tx, &self.encode_all(rows)?)?.added)
    }

    /// Returns the row. One that does not fit the type stays where it is.
    pub fn remove(&self, tx: &mut Tx, key: &K) -> Result<Option<R>> {
        let Some(row) = self.get_for_update(tx, key)? else { return Ok(None) };
        self.remove_all(tx, [key]).map(|_| Some(row))
    }

    /// Removes the rows of all these keys, in a few trips. Returns how many there were.
    pub fn remove_all(&self, tx: &mut Tx, keys: impl IntoIterator<Item = impl Borrow<K>>) -> Result<usize> {
        let changes = keys.into_iter().map(|key| Ok((self.encode_key(key.borrow())?, None)));
        let removed = self.untyped.write(tx, &changes.collect::<Result<_>>()?)?.removed;
        if removed > 0 {
            tx.handle().note_removal();
        }
        Ok(removed)
    }

    /// The indexes that the table has ready, whoever declared them.
    pub fn indexes(&self, tx: &mut Tx) -> Result<Vec<Index>> {
        Ok(self
            .untyped
            .open(tx, |_| Vec::new())?
            .indexes()
            .into_iter()
            .map(Index::without_inferences)
            .collect())
    }

    /// Removes all rows, however many, at the cost of one. The indexes stay. To delete the table's key drops those too.
    pub fn clear(&self, tx: &mut Tx) -> Result<()> {
        self.untyped.change(tx, |table, tx| table.clear(tx))?;
        tx.handle().note_removal();
        Ok(())
    }

    fn rows(
        &self,
        tx: &mut Tx,
        keys: impl IntoIterator<Item = impl Borrow<K>>,
        mode: Mode,
    ) -> Result<Vec<Option<R>>> {
        let keys = keys.into_iter().map(|key| self.encode_key(key.borrow())).collect::<Result<Vec<_>>>()?;
        let rows = self.untyped.get(tx, &keys, mode)?;
        rows.into_iter().map(|row| row.map(|row| self.decode(&row)).transpose()).collect()
    }

    pub(super) fn encode(&self, key: &K, row: &R) -> Result<(Vec<u8>, Vec<u8>)> {
        self.untyped.handle.encode_entry(key, row, &self.upgrades)
    }

    pub(crate) fn encode_all(&self, rows: impl IntoIterator<Item = impl Borrow<(K, R)>>) -> Result<Changes> {
        self.untyped.handle.encode_entries(rows, &self.upgrades)
    }

    pub(super) fn encode_key(&self, key: &impl OrderedKey) -> Result<Vec<u8>> {
        self.untyped.handle.encode_key(&key.to_key())
    }

    /// What would be stored for the row that this reads as.
    pub(super) fn rewritten(&self, row: &[u8]) -> Option<Vec<u8>> {
        Some(self.decode(row).ok()?.to_item(&self.upgrades).ok()?.to_stored())
    }

    pub(super) fn decode(&self, row: &[u8]) -> Result<R> {
        self.untyped.handle.decode(row, &self.upgrades)
    }
}

impl<K, R> Table<K, R> {
    /// The same table, with its rows as they are stored.
    pub(crate) fn of_items(&self) -> Table<AnyKey, Item> {
        Table { untyped: self.untyped.clone(), upgrades: Upgrades::NONE, of: PhantomData }
    }
}

impl TableHandle {
    pub(crate) fn load(&self, tx: &mut Tx, rows: &Changes, step: Option<LoadStep>) -> Result<RowsWritten> {
        let mut table = self.open(tx, |_| Vec::new())?;
        let written = table.load(tx, rows, step)?;
        self.handle.save(tx, table.root()).map(|()| written)
    }

    /// Fetches the root together with the parts that `foresee` names, if the table has been seen before.
    pub(crate) fn open(
        &self,
        tx: &mut Tx,
        foresee: impl FnOnce(&RawTable) -> Vec<(PartId, Mode)>,
    ) -> Result<RawTable<'_>> {
        let CollectionHandle { key, hints, .. } = &self.handle;
        let wanted = RawTable::remembered(key, hints, &self.declared).map(|table| foresee(&table));
        RawTable::open(
            key,
            self.handle.open_with(tx, Mode::Read, &wanted.unwrap_or_default())?,
            &self.declared,
        )
    }

    /// For work that may change the root.
    pub(crate) fn change<T>(
        &self,
        tx: &mut Tx,
        work: impl FnOnce(&mut RawTable, &mut Tx) -> Result<T>,
    ) -> Result<T> {
        let mut table = self.open(tx, |_| Vec::new())?;
        let result = work(&mut table, tx)?;
        if table.root().has_changed() {
            self.handle.save(tx, table.root())?;
        }
        Ok(result)
    }

    fn get(&self, tx: &mut Tx, keys: &[Vec<u8>], mode: Mode) -> Result<Vec<Option<Bytes>>> {
        self.open(tx, |table| table.foresee_rows(keys, mode))?.get(tx, keys, mode)
    }

    fn write(&self, tx: &mut Tx, rows: &Changes) -> Result<RowsWritten> {
        let (mut wanted, mut is_blind) = (Vec::new(), false);
        if let Some(table) = RawTable::remembered(&self.handle.key, &self.handle.hints, &self.declared) {
            wanted = table.foresee_rows(rows.keys(), Mode::Write);
            is_blind = wanted.iter().any(|&(row, _)| !tx.has_part_at_hand(row));
            if is_blind {
                wanted.extend(table.foresee_new(rows));
            }
        }
        let mut table = self.open(tx, |_| wanted)?;
        let written = table.write(tx, rows)?;
        if is_blind {
            table.learn_blind_write(&written);
        }
        self.handle.save(tx, table.root()).map(|()| written)
    }
}

typed_collection!(Table<[K] R>, untyped.handle, untyped, of);

//! A query of a table.

use super::handle::encode_bound;
use super::item::Element;
use super::table::Table;
use crate::body::Tx;
use crate::encoding::ordered::OrderedKey;
use crate::encoding::typed::to_cbor;
use crate::error::Result;
use crate::tree::Direction;
use crate::tree::table::{RawTable, Selection};
use harbor_core::client::Mode;
use serde::Serialize;
use std::ops::{Bound, RangeBounds};

/// Some rows of a [`Table`], in order. It comes from [`Table::by`], [`Table::range`] or [`Table::prefix`], and reads nothing
/// until [`Select::rows`], [`Select::keys`] or [`Select::count`], which also report any mistake in it.
#[must_use = "nothing is read until `rows`, `keys` or `count`"]
pub struct Select<'a, K, R> {
    table: &'a Table<K, R>,
    selection: Result<Selection>,
    /// Whether another field of an index may be narrowed.
    is_open: bool,
    /// How another language would store the row that it now reads under the key of `after`.
    reread: Option<Vec<u8>>,
}

impl<K: OrderedKey, R: Element> Table<K, R> {
    /// Selects the rows whose keys are within `bounds`, in the order of their keys.
    pub fn range(&self, bounds: impl RangeBounds<K>) -> Select<'_, K, R> {
        Select::new(self, None).bounded(bounds, |key| self.encode_key(key))
    }

    /// Selects the rows whose keys begin with a string, or with the fields of a shorter tuple.
    pub fn prefix(&self, prefix: &impl OrderedKey) -> Select<'_, K, R> {
        Select::new(self, None).beginning(self.encode_key(prefix))
    }

    /// Selects all rows, in the order of this index. [`Select::equal`] and [`Select::range`] narrow that.
    pub fn by(&self, index: &str) -> Select<'_, K, R> {
        Select::new(self, Some(index.into()))
    }
}

impl<'a, K: OrderedKey, R: Element> Select<'a, K, R> {
    fn new(table: &'a Table<K, R>, index: Option<String>) -> Self {
        Select { table, is_open: index.is_some(), selection: Ok(Selection::of(index)), reread: None }
    }

    /// Only the rows that have this value in the index's next field.
    pub fn equal(self, value: impl Serialize) -> Self {
        let value = self.value(&value);
        self.and(|selection| value.map(|value| selection.equal.push(value)))
    }

    /// Only those whose next field is within `bounds`. No later field can be narrowed. `None` is less than any value.
    pub fn range<V: Serialize>(self, bounds: impl RangeBounds<V>) -> Self {
        let [from, to] =
            [bounds.start_bound(), bounds.end_bound()].map(|it| encode_bound(it, |value| self.value(value)));
        self.between(from, to)
    }

    /// Only those whose next field begins with this string, or with the items of this list. No later field can be narrowed.
    pub fn prefix(self, prefix: impl Serialize) -> Self {
        let prefix = self.value(&prefix);
        self.beginning(prefix)
    }

    /// The greatest first.
    pub fn rev(self) -> Self {
        self.with(|selection| selection.direction = Direction::Backward)
    }

    /// Only the first so many. Rows beyond those do not count as read, but for a few nearby.
    pub fn limit(self, rows: usize) -> Self {
        self.with(|selection| selection.limit = rows)
    }

    /// Only those that come after this one, in its direction. Give it the last row of a page, for the next page.
    pub fn after(self, key: &K, row: &R) -> Self {
        let last = self.table.encode(key, row);
        self.and(|selection| last.map(|last| selection.after = Some(last)))
    }

    /// For a language whose type is not `R`: what it now reads under the key that `after` was given.
    #[doc(hidden)]
    pub fn rereading(self, key: &K, row: &R) -> Self {
        Select { reread: self.table.encode(key, row).ok().map(|(_, row)| row), ..self }
    }

    /// The rows with their keys. They are fetched together.
    pub fn rows(self, tx: &mut Tx) -> Result<Vec<(K, R)>> {
        let (typed, (table, selection)) = (self.table, self.open(tx)?);
        let rows = table.select_rows(tx, &selection)?.into_iter();
        rows.map(|(key, row)| Ok((typed.untyped.handle.decode_key(&key)?, typed.decode(&row)?))).collect()
    }

    /// Only their keys. That saves a trip, and does not conflict with a change of the rows' other fields.
    pub fn keys(self, tx: &mut Tx) -> Result<Vec<K>> {
        let (typed, (table, selection)) = (self.table, self.open(tx)?);
        table.select(tx, &selection)?.iter().map(|key| typed.untyped.handle.decode_key(key)).collect()
    }

    /// How many they are. It costs as much as [`Select::keys`].
    pub fn count(self, tx: &mut Tx) -> Result<usize> {
        let (table, selection) = self.open(tx)?;
        Ok(table.select(tx, &selection)?.len())
    }

    /// A default or an upgrade may give a row other values than those by which an index has it. So the page goes on from
    /// the stored row, if that still reads with the values that `after` was given.
    fn open(self, tx: &mut Tx) -> Result<(RawTable<'a>, Selection)> {
        let mut selection = self.selection?;
        let last = selection.after.as_ref().filter(|_| selection.index.is_some()).map(|(key, _)| key);
        let foresee = |table: &RawTable| {
            [table.foresee_selection(&selection), table.foresee_rows(last, Mode::Read)].concat()
        };
        let table = self.table.untyped.open(tx, foresee)?;
        if let (Some(index), Some((key, row))) = (&selection.index, &mut selection.after)
            && let Some(stored) =
                table.get(tx, &[&key], Mode::Read)?.pop().flatten().filter(|it| **it != **row)
            && let Some(reread) = self.reread.or_else(|| self.table.rewritten(&stored))
            && table.sorts_alike(index, key, [row, &reread])
        {
            *row = stored.to_vec();
        }
        Ok((table, selection))
    }

    fn bounded(self, bounds: impl RangeBounds<K>, encode: impl Fn(&K) -> Result<Vec<u8>>) -> Self {
        self.between(encode_bound(bounds.start_bound(), &encode), encode_bound(bounds.end_bound(), &encode))
    }

    fn beginning(self, prefix: Result<Vec<u8>>) -> Self {
        Select { is_open: false, ..self }
            .and(|selection| prefix.map(|prefix| selection.beginning = Some(prefix)))
    }

    fn between(self, from: Result<Bound<Vec<u8>>>, to: Result<Bound<Vec<u8>>>) -> Self {
        Select { is_open: false, ..self }.and(|selection| {
            (selection.from, selection.to) = (from?, to?);
            Ok(())
        })
    }

    fn value(&self, value: &impl Serialize) -> Result<Vec<u8>> {
        let closed = "only a query by an index can be narrowed: by `equal` for each of its first fields, and then by one `range` or `prefix`";
        let value = if self.is_open { to_cbor(value) } else { Err(closed.into()) };
        value.map_err(|problem| crate::tree::table::refusal(self.table.key(), problem))
    }

    fn with(mut self, change: impl FnOnce(&mut Selection)) -> Self {
        if let Ok(selection) = &mut self.selection {
            change(selection);
        }
        self
    }

    fn and(self, change: impl FnOnce(&mut Selection) -> Result<()>) -> Self {
        let selection = self.selection.and_then(|mut selection| change(&mut selection).map(|()| selection));
        Select { selection, ..self }
    }
}

//! Finding rows by a range of their keys, or of an index.

use super::{RawTable, settle_entries};
use crate::encoding::bytes::Bytes;
use crate::encoding::fields::Sorting;
use crate::encoding::moment::is_far_date;
use crate::encoding::ordered::{ABOVE_TAGS, AnyKey, all_beginning_with};
use crate::encoding::value_type::{Sought, ValueType};
use crate::encoding::{json, typed};
use crate::error::Result;
use crate::tree::parts::{PartId, Parts, malformed};
use crate::tree::range::Direction;
use crate::tree::schema::{Index, PREFIX_BYTES, StoredIndex, key_in, shown};
use crate::tree::spans::Spans;
use ciborium::Value;
use harbor_core::client::Mode;
use harbor_core::planted::Bug;
use std::ops::Bound;

/// Of the tree, with their values.
type FoundEntries = Vec<(Bytes, Bytes)>;

/// Which rows are wanted. Its values are CBOR if it has an index, and otherwise stored keys.
#[derive(Clone)]
pub(crate) struct Selection {
    pub index: Option<String>,
    /// The values of the index's first fields.
    pub equal: Vec<Vec<u8>>,
    /// These three are for the next field, or for the key.
    pub from: Bound<Vec<u8>>,
    pub to: Bound<Vec<u8>>,
    pub beginning: Option<Vec<u8>>,
    /// The key and the row with which the page before this one ended.
    pub after: Option<(Vec<u8>, Vec<u8>)>,
    pub direction: Direction,
    pub limit: usize,
}

impl Selection {
    /// All rows.
    pub fn of(index: Option<String>) -> Selection {
        let (equal, beginning, after) = Default::default();
        let (from, to) = (Bound::Unbounded, Bound::Unbounded);
        Selection {
            index,
            equal,
            from,
            to,
            beginning,
            after,
            direction: Direction::Forward,
            limit: usize::MAX,
        }
    }
}

impl RawTable<'_> {
    /// The first leaves that it is likely to read.
    pub fn foresee_selection(&self, selection: &Selection) -> Vec<(PartId, Mode)> {
        self.spans(selection, false).map(|(_, spans)| spans.foresee(&self.tree.0)).unwrap_or_default()
    }

    /// The keys of the rows, in order. It reads no row.
    pub fn select(&self, parts: &mut dyn Parts, selection: &Selection) -> Result<Vec<Bytes>> {
        self.selected_entries(parts, selection)?.1.iter().map(key_of).collect()
    }

    /// The keys with their rows, in order. Each must be where its row belongs.
    pub fn select_rows(&self, parts: &mut dyn Parts, selection: &Selection) -> Result<Vec<(Bytes, Bytes)>> {
        let (index, entries) = self.selected_entries(parts, selection)?;
        let keys = entries.iter().map(key_of).collect::<Result<Vec<_>>>()?;
        let rows = self.get(parts, &keys, Mode::Read)?;
        let checked = std::iter::zip(keys, rows).zip(&entries).map(|((key, row), (entry, _))| {
            let belongs = |row: &Bytes| {
                index.is_none_or(|it| self.schema.entry(it, &key, row).is_ok_and(|own| own.0 == **entry))
            };
            let row = row.filter(belongs).ok_or_else(|| {
                let cure = index
                    .map_or("Remove that key with `remove_all`", |_| "Drop that index, and build it again");
                self.refusal(format!(
                    "the query met an entry that the removed row {} has left behind. {cure}",
                    shown(&key)
                ))
            })?;
            Ok((key, row))
        });
        checked.collect()
    }

    /// Whether a row with this key would have one place in that index, whichever of the two it is.
    pub fn sorts_alike(&self, index: &str, key: &[u8], rows: [&[u8]; 2]) -> bool {
        let [one, other] = rows.map(|row| self.schema.entry(self.schema.named(index)?, key, row).ok());
        one.is_some() && one == other
    }

    fn selected_entries(
        &self,
        parts: &mut dyn Parts,
        selection: &Selection,
    ) -> Result<(Option<&StoredIndex>, FoundEntries)> {
        let (index, spans) = self.spans(selection, parts.has_planted(Bug::SkipStripe))?;
        settle_entries(parts)?;
        let entries = if self.exists() { spans.read(&self.tree.0, parts)? } else { Vec::new() };
        if let Some(stored) = index.filter(|_| self.exists()) {
            self.check_order(parts, stored, selection, &entries)?;
        }
        Ok((index, entries))
    }

    fn spans(&self, selection: &Selection, skips_stripe: bool) -> Result<(Option<&StoredIndex>, Spans)> {
        let index = selection.index.as_deref().map(|name| self.ready_index(name)).transpose()?;
        let (start, end) = self.bounds(index, selection).map_err(|problem| self.refusal(problem))?;
        let prefixes = self.schema.prefixes(index).filter(|&[_, stripe]| !skips_stripe || stripe != 1);
        Ok((index, Spans::new(prefixes, (&start, &end), selection.direction, selection.limit)))
    }

    /// From the first, and below the second.
    fn bounds(
        &self,
        index: Option<&StoredIndex>,
        selection: &Selection,
    ) -> Result<(Vec<u8>, Vec<u8>), String> {
        let sorting = |at: usize, value: &[u8], how| match index {
            Some(stored) => self.sought_in_index(&stored.index, at, value, how),
            None => self.sought_key(value, how),
        };
        let equal = selection.equal.iter().enumerate().map(|(at, value)| sorting(at, value, Sought::Equal));
        let equal = equal.collect::<Result<Vec<_>, String>>()?.concat();
        let next = |value: &[u8]| sorting(selection.equal.len(), value, Sought::Bound);
        let above = |value: Vec<u8>| [value, vec![ABOVE_TAGS]].concat();
        let mut start = match &selection.from {
            Bound::Included(value) => next(value)?,
            Bound::Excluded(value) => above(next(value)?),
            Bound::Unbounded => Vec::new(),
        };
        let mut end = match &selection.to {
            Bound::Included(value) => above(next(value)?),
            Bound::Excluded(value) => next(value)?,
            Bound::Unbounded => above(Vec::new()),
        };
        if let Some(value) = &selection.beginning {
            let prefix = sorting(selection.equal.len(), value, Sought::Prefix)?;
            let (low, high) = all_beginning_with(&prefix).ok_or("a prefix must be a string or a tuple")?;
            (start, end) = (start.max(low), end.min(high));
        }
        let [mut start, mut end] = [start, end].map(|bound| [&equal[..], &bound].concat());
        if let Some((key, row)) = &selection.after {
            let entry =
                index.map_or_else(|| Ok(self.schema.entry_by_key(key)), |it| self.schema.entry(it, key, row));
            let last = entry?.0.split_off(PREFIX_BYTES);
            match selection.direction {
                Direction::Forward => start = start.max([last, vec![0]].concat()),
                Direction::Backward => end = end.min(last),
            }
        }
        Ok((start, end))
    }

    /// The sorting form of a query's value for a field. One of another type is refused, for it would silently match nothing.
    pub(super) fn sought_in_index(
        &self,
        index: &Index,
        at: usize,
        cbor: &[u8],
        how: Sought,
    ) -> Result<Vec<u8>, String> {
        let too_many = || format!("its index {:?} has only {} field(s)", index.name, index.fields.len());
        let (field, mut bytes) = (index.fields.get(at).ok_or_else(too_many)?, Vec::new());
        let is_none = !field.append(Some(cbor), &mut bytes)?;
        let (types, value) = (self.forms_at(&field.path), typed::read_cbor::<Value>(cbor)?);
        let says_nothing = types.iter().all(|it| **it == ValueType::Null);
        let is_exact = match &value {
            _ if is_none => index.is_optional,
            Value::Text(text) if types.contains(&&ValueType::Date) => is_far_date(text.as_bytes()),
            _ => false,
        };
        if !says_nothing && !is_exact && (is_none || field.sorting != Sorting::Time) {
            let value = sought(&types, &value, how, &format!("its field `{}`", field.path))?;
            bytes.clear();
            field.append(Some(&typed::to_cbor(&value)?), &mut bytes)?;
        }
        Ok(bytes)
    }

    /// The same for a key.
    fn sought_key(&self, stored: &[u8], how: Sought) -> Result<Vec<u8>, String> {
        let declared = Some(&self.declared.types().keys).filter(|it| **it != ValueType::Any);
        let (keys, no_key) = (declared.unwrap_or_else(|| &self.types().keys), "that is not a key");
        let key =
            sought(&[keys], &AnyKey::parse(stored).ok_or(no_key)?.into_value(), how, "each of its keys")?;
        Ok(AnyKey::from_value(key).and_then(|key| key.to_stored()).ok_or(no_key)?)
    }
}

/// An entry and its value lie in one leaf.
fn key_of((entry, value): &(Bytes, Bytes)) -> Result<Bytes> {
    key_in((entry, value)).map(|key| entry.share(key)).ok_or_else(malformed)
}

fn sought(types: &[&ValueType], value: &Value, how: Sought, what: &str) -> Result<Value, String> {
    types.iter().find_map(|it| it.sought(value, how)).ok_or_else(|| {
        let types = ValueType::Either(types.iter().copied().cloned().collect());
        format!("{what} is {types}, so the query's {:.80} could match no row", json::to_text(value))
    })
}

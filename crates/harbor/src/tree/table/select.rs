//! Finding rows by a range of their keys, or of an index.

use super::RawTable;
use crate::encoding::bytes::Bytes;
use crate::encoding::ordered::{ABOVE_TAGS, all_beginning_with};
use crate::error::Result;
use crate::tree::parts::{PartId, Parts, malformed};
use crate::tree::range::Direction;
use crate::tree::schema::{IndexState, PREFIX_BYTES, StoredIndex, key_in};
use crate::tree::spans::Spans;
use harbor_core::client::Mode;
use harbor_core::planted::Bug;
use std::ops::Bound;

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
        self.spans(selection, false).map(|spans| spans.foresee(&self.tree.0)).unwrap_or_default()
    }

    /// The keys of the rows, in order. It reads no row.
    pub fn select(&self, parts: &mut dyn Parts, selection: &Selection) -> Result<Vec<Bytes>> {
        let spans = self.spans(selection, parts.has_planted(Bug::SkipStripe))?;
        let entries = if self.exists() { spans.read(&self.tree.0, parts)? } else { Vec::new() };
        // An entry and its value lie in one leaf.
        let key = |(entry, value): &(Bytes, Bytes)| key_in((entry, value)).map(|key| entry.share(key));
        entries.iter().map(|entry| key(entry).ok_or_else(malformed)).collect()
    }

    fn spans(&self, selection: &Selection, skips_stripe: bool) -> Result<Spans> {
        let index = selection.index.as_deref().map(|name| self.index(name)).transpose()?;
        if let Some(stored) = index.filter(|stored| stored.state == IndexState::Building) {
            let name = &stored.index.name;
            return Err(
                self.refusal(format!("its index {name:?} is not built yet. `build_indexes` finishes that"))
            );
        }
        let (start, end) = self.bounds(index, selection).map_err(|problem| self.refusal(problem))?;
        let prefixes = self.schema.prefixes(index).filter(|&[_, stripe]| !skips_stripe || stripe != 1);
        Ok(Spans::new(prefixes, (&start, &end), selection.direction, selection.limit))
    }

    /// From the first, and below the second.
    fn bounds(
        &self,
        index: Option<&StoredIndex>,
        selection: &Selection,
    ) -> Result<(Vec<u8>, Vec<u8>), String> {
        let sorting = |at: usize, value: &[u8]| {
            let Some(index) = index.map(|stored| &stored.index) else { return Ok(value.to_vec()) };
            let too_many = || format!("its index {:?} has only {} field(s)", index.name, index.fields.len());
            let mut bytes = Vec::new();
            index.fields.get(at).ok_or_else(too_many)?.append(Some(value), &mut bytes).map(|_| bytes)
        };
        let equal = selection.equal.iter().enumerate().map(|(at, value)| sorting(at, value));
        let equal = equal.collect::<Result<Vec<_>, String>>()?.concat();
        let next = |value: &[u8]| sorting(selection.equal.len(), value);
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
            let (low, high) =
                all_beginning_with(&next(value)?).ok_or("a prefix must be a string or a tuple")?;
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
}

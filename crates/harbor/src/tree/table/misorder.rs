//! Indexes that sort a field as text, though it may hold times or dates. Format 31 made such, and so does an untyped handle.
//!
//! Such an index agrees with its rows, so writers keep it. And it is right for all other text. So a query is refused only if
//! it meets a value that belongs elsewhere, until `build_indexes` has built the index again.

use super::{RawTable, Selection};
use crate::encoding::bytes::Bytes;
use crate::encoding::fields::{SIGNED_TEXT, Sorting, take_misplaced};
use crate::encoding::value_type::Sought;
use crate::error::Result;
use crate::tree::parts::{Parts, malformed};
use crate::tree::range::Direction;
use crate::tree::schema::{PREFIX_BYTES, StoredIndex};
use crate::tree::spans::Spans;
use std::collections::BTreeSet;
use std::ops::Bound;

impl RawTable<'_> {
    /// Fails if the order of time could have given the query other entries than those that it has `found`.
    pub(super) fn check_order(
        &self,
        parts: &mut dyn Parts,
        stored: &StoredIndex,
        selection: &Selection,
        found: &[(Bytes, Bytes)],
    ) -> Result<()> {
        for at in (0..stored.index.fields.len()).filter(|&at| self.is_in_doubt(stored, at)) {
            if self.meets_misplaced(parts, stored, at, selection, found)? {
                return Err(self.refusal(format!(
                    "its index {:?} sorts the times or dates in `{}` as text. Call `build_indexes` from a program that \
                     declares it, which builds it again",
                    stored.index.name, stored.index.fields[at].path
                )));
            }
        }
        Ok(())
    }

    fn is_in_doubt(&self, stored: &StoredIndex, at: usize) -> bool {
        let field = &stored.index.fields[at];
        let declared = self.declared.index(&stored.index.name).map(|it| it.fields[at].sorting);
        match (field.sorting, declared.unwrap_or(Sorting::Unsaid)) {
            (Sorting::Time | Sorting::Mixed, _) => false,
            (Sorting::Unsaid, Sorting::Unsaid) => Sorting::of(&self.forms_at(&field.path)).knows_times(),
            (_, wanted) => wanted.knows_times(),
        }
    }

    /// In the field `at`.
    fn meets_misplaced(
        &self,
        parts: &mut dyn Parts,
        stored: &StoredIndex,
        at: usize,
        selection: &Selection,
        found: &[(Bytes, Bytes)],
    ) -> Result<bool> {
        let sought = |at, value: &[u8], how| {
            self.sought_in_index(&stored.index, at, value, how).map_err(|problem| self.refusal(problem))
        };
        let is_misplaced = |mut sorted: &[u8]| take_misplaced(&mut sorted).ok_or_else(malformed);
        if let Some(value) = selection.equal.get(at) {
            return is_misplaced(&sought(at, value, Sought::Equal)?);
        }
        let after = selection.after.as_ref().map(|(key, row)| self.schema.entry(stored, key, row));
        let after = after.transpose().map_err(|problem| self.refusal(problem))?;
        let after = after.as_ref().map(|(entry, _)| split_before(entry, at)).transpose()?;
        if after.map_or(Ok(false), |(_, value)| is_misplaced(value))? {
            return Ok(true);
        }
        // What lies before that field, in the entries of which the query may have read only some.
        let mut groups = BTreeSet::from_iter(after.map(|(group, _)| group.to_vec()));
        if at == selection.equal.len() {
            for bound in [&selection.from, &selection.to] {
                if let Bound::Included(value) | Bound::Excluded(value) = bound
                    && is_misplaced(&sought(at, value, Sought::Bound)?)?
                {
                    return Ok(true);
                }
            }
            let equal =
                selection.equal.iter().enumerate().map(|(at, value)| sought(at, value, Sought::Equal));
            groups.insert(equal.collect::<Result<Vec<_>>>()?.concat());
        } else if let Some((last, _)) = found.last().filter(|_| found.len() == selection.limit) {
            groups.insert(split_before(last, at)?.0.to_vec());
        }
        // Dates of far years lie apart from all others, so that a range may miss them.
        let mut apart = Vec::new();
        for group in groups {
            let [start, end] = SIGNED_TEXT.map(|edge| [&group[..], &edge].concat());
            let spans = Spans::new(self.schema.prefixes(Some(stored)), (&start, &end), Direction::Forward, 1);
            apart.extend(spans.read(&self.tree.0, parts)?);
        }
        for (entry, _) in found.iter().chain(&apart) {
            if is_misplaced(split_before(entry, at)?.1)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// An entry's values before the field `at`, and all from there on.
fn split_before(entry: &[u8], at: usize) -> Result<(&[u8], &[u8])> {
    let values = entry.get(PREFIX_BYTES..).ok_or_else(malformed)?;
    let mut rest = values;
    (0..at).try_for_each(|_| take_misplaced(&mut rest).map(drop)).ok_or_else(malformed)?;
    Ok(values.split_at(values.len() - rest.len()))
}

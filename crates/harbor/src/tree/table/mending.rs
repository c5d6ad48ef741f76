//! Building a table anew from parts that may be missing, or of different ages.
//!
//! The rows count, and the tree is made from them again. So whatever is lost, each index that is ready agrees with the rows.

use super::write::Edits;
use super::{Declared, RawTable};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::error::Result;
use crate::tree::node::Node;
use crate::tree::parts::{Parts, TOP, is_row_number};
use crate::tree::root::{Root, schema_in};
use crate::tree::schema::{IndexState, Schema};
use harbor_core::client::Mode;
use harbor_core::salvage::Moment;
use std::collections::{BTreeMap, BTreeSet};

/// Keys with their rows.
type Rows = Vec<(Bytes, Bytes)>;

/// What a table's root says of it, unless that cannot be read.
#[derive(Clone)]
pub(crate) struct OldTable(Option<Schema>);

impl OldTable {
    pub fn of(root: &[u8]) -> OldTable {
        OldTable(Schema::parse(schema_in(root)))
    }

    /// The rows to keep, those to set aside, and whether the table is damaged. Each part comes with the last moment at
    /// which it is known to have been so. A row is set aside if a leaf shows that it had been removed.
    pub(in crate::tree) fn sort_out(&self, parts: &BTreeMap<u64, (Moment, Node)>) -> (Rows, Rows, bool) {
        let (row_parts, nodes): (Vec<_>, Vec<_>) =
            parts.iter().partition(|(number, _)| is_row_number(**number));
        let rows = row_parts
            .iter()
            .flat_map(|(_, (moment, leaf))| leaf.shared(0..leaf.len()).map(move |row| (*moment, row)));
        let Some(schema) = &self.0 else { return (rows.map(|(_, row)| row).collect(), Vec::new(), true) };
        let mut kept =
            BTreeMap::from_iter(rows.map(|(moment, row)| (schema.entry_by_key(&row.0).0, (moment, row))));
        let is_damaged = !is_sound(schema, parts, nodes.len(), kept.values().map(|(_, row)| row));
        let mut aside = Vec::new();
        for (_, (moment, leaf)) in nodes.iter().filter(|(_, (_, node))| is_damaged && node.is_leaf()) {
            let (low, high) = leaf.fences();
            let within =
                kept.range(low.to_vec()..).take_while(|(entry, _)| high.is_empty() || entry[..] < *high);
            let removed = within.filter(|(entry, (since, _))| {
                moment > since && leaf.covers(entry) && leaf.search(entry).1.is_none()
            });
            for entry in Vec::from_iter(removed.map(|(entry, _)| entry.clone())) {
                aside.extend(kept.remove(&entry).map(|(_, row)| row));
            }
        }
        (kept.into_values().map(|(_, row)| row).collect(), aside, is_damaged)
    }

    /// Rows of different ages may have the same value in a unique index, or lack a field. That index is left unbuilt.
    pub(in crate::tree) fn rebuild(
        &self,
        new: &mut dyn Parts,
        key: &[u8],
        rows: &[(Bytes, Bytes)],
    ) -> Result<Root> {
        let declared = Declared::default();
        let mut table = RawTable::open(key, Root::open(key, Kind::Table, None, None)?, &declared)?;
        let mut schema = self.0.clone().map_or_else(|| table.first_schema(new), Ok)?;
        let indexes = std::mem::take(&mut schema.indexes);
        table.found(new, schema.clone())?;
        table.write(new, &rows.iter().map(|(key, row)| (key.to_vec(), Some(row.to_vec()))).collect())?;
        for mut index in indexes.into_iter().filter(|index| index.state != IndexState::Dropped) {
            let mut edits = Edits::default();
            let fits = rows.iter().all(|(key, row)| {
                schema.entry(&index, key, row).is_ok_and(|it| edits.add(&index, it).is_ok())
            });
            index.state = if fits {
                table.apply(new, edits, Mode::Read).map(|()| IndexState::Ready)?
            } else {
                IndexState::Building
            };
            schema.indexes.push(index);
        }
        table.set_schema(schema)?;
        Ok(table.root().clone())
    }
}

/// Whether the tree leads to all its `nodes`, and has just the entries that these rows need.
fn is_sound<'a>(
    schema: &Schema,
    parts: &BTreeMap<u64, (Moment, Node)>,
    nodes: usize,
    rows: impl Iterator<Item = &'a (Bytes, Bytes)>,
) -> bool {
    let (mut due, mut reached, mut entries) = (vec![TOP], BTreeSet::new(), Vec::new());
    while let Some(number) = due.pop() {
        match parts.get(&number).filter(|_| reached.insert(number)) {
            Some((_, leaf)) if leaf.is_leaf() => entries.extend(leaf.iter()),
            Some((_, inner)) => {
                due.extend(Vec::from_iter(inner.children().map(|(_, it)| it.number)).into_iter().rev())
            }
            None => return false,
        }
    }
    let has = |(entry, value): (Vec<u8>, Vec<u8>)| entries.binary_search(&(&entry, &value)).is_ok();
    let mut found = 0;
    for (key, row) in rows {
        let indexes = schema.kept().map(|index| (index.state, schema.entry(index, key, row).is_ok_and(has)));
        for (state, is_there) in indexes.chain([(IndexState::Ready, has(schema.entry_by_key(key)))]) {
            if state == IndexState::Ready && !is_there {
                return false;
            }
            found += usize::from(is_there);
        }
    }
    let is_dropped = |entry: &[u8]| {
        schema.indexes.iter().any(|it| Some(&it.number) == entry.first() && it.state == IndexState::Dropped)
    };
    reached.len() == nodes
        && entries.is_sorted()
        && found == entries.iter().filter(|(entry, _)| !is_dropped(entry)).count()
}

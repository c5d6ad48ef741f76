//! A table of stored rows, which keeps its own indexes. The typed table of each language is a thin layer over this.
//!
//! Each row is a part, numbered by a hash of its key, so a change of fields that no index has touches nothing else. That
//! part is a tiny leaf, in case two hashes are equal. One tree holds the order by key and all the indexes, each under
//! a prefix. The root lists the indexes with the names of their fields, and every operation reads it. So no writer can skip
//! an index, whatever its handle declares, and a change of the list comes before or after each transaction.
//!
//! Invariant: the tree has exactly the entries that [`Schema`] gives the rows. An index that is being built may lack some,
//! and one that was dropped may have any. `journal/tables.md` has the reasons.

mod later;
mod load;
mod mending;
mod misorder;
mod select;
#[cfg(test)]
mod tests;
mod trial;
mod upkeep;
mod write;

pub(crate) use later::settle_entries;
pub(crate) use load::LoadStep;
pub(crate) use mending::OldTable;
pub(crate) use select::Selection;
pub(crate) use trial::Trial;
pub(crate) use upkeep::Backfill;
pub(crate) use write::RowsWritten;

use super::hints::Hints;
use super::map::RawMap;
use super::node::Node;
use super::parts::{PartId, Parts, TOP, malformed};
use super::root::{Holding, Root};
use super::schema::{Index, IndexState, Schema, StoredIndex};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::encoding::fields::Sorting;
use crate::encoding::value_type::{TableTypes, ValueType};
use crate::error::{Error, Result};
use harbor_core::client::Mode;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

/// What a program says of a table. A table that does not exist yet is made so. Otherwise what is stored counts.
#[derive(Clone, Default)]
pub(crate) struct Declared {
    pub keys_rise: bool,
    pub indexes: Vec<Index>,
    /// Finds out its types, when they are first needed.
    pub describe: Option<fn() -> TableTypes>,
    pub types: OnceLock<TableTypes>,
    /// By their paths, the types of indexed fields of which those say nothing.
    pub hidden_fields: BTreeMap<String, ValueType>,
}

/// A table, opened for one transaction. After a change, its [root](RawTable::root) must be stored.
pub(crate) struct RawTable<'a> {
    name: &'a [u8],
    declared: &'a Declared,
    /// It is small only while the table does not exist.
    tree: RawMap,
    schema: Arc<Schema>,
}

impl<'a> RawTable<'a> {
    /// A missing key is an empty table with the declared indexes.
    pub fn open(name: &'a [u8], root: Root, declared: &'a Declared) -> Result<RawTable<'a>> {
        let schema = match root.id() {
            Some(id) => stored_schema(name, id, &root)?,
            None if root.is_empty() => Arc::new(declared.schema((0, 0)).map_err(|it| refusal(name, it))?),
            None => return Err(malformed()),
        };
        Ok(RawTable { name, declared, tree: RawMap::new(root), schema })
    }

    /// As it was last seen. This is only for guessing what an operation will need.
    pub fn remembered(name: &'a [u8], hints: &Arc<Hints>, declared: &'a Declared) -> Option<RawTable<'a>> {
        let (id, _, schema) = hints.table(name)?;
        let mut root = Root::open(name, Kind::Table, None, None).ok()?;
        (root.content, root.hints) = (Holding::Large(id), Some(hints.clone()));
        Some(RawTable { name, declared, tree: RawMap::new(root), schema })
    }

    pub fn root(&self) -> &Root {
        self.tree.root()
    }

    /// The indexes that are ready.
    pub fn indexes(&self) -> Vec<Index> {
        self.schema.kept().filter(|it| it.state == IndexState::Ready).map(|it| it.index.clone()).collect()
    }

    /// Those that are not ready too.
    pub fn all_indexes(&self) -> Vec<Index> {
        self.schema.in_use().map(|it| it.index.clone()).collect()
    }

    pub fn keys_rise(&self) -> bool {
        self.schema.prefixes(None).count() > 1
    }

    /// Of the program that made it, or last built its indexes.
    pub fn types(&self) -> &TableTypes {
        self.schema.types()
    }

    /// The parts that have the rows of these keys.
    pub fn foresee_rows<K: AsRef<[u8]>>(
        &self,
        keys: impl IntoIterator<Item = K>,
        mode: Mode,
    ) -> Vec<(PartId, Mode)> {
        keys.into_iter().filter(|_| self.exists()).map(|key| (self.row_part(key.as_ref()), mode)).collect()
    }

    /// The rows of these keys, in one trip.
    pub fn get<K: AsRef<[u8]>>(
        &self,
        parts: &mut dyn Parts,
        keys: &[K],
        mode: Mode,
    ) -> Result<Vec<Option<Bytes>>> {
        parts.prefetch_parts(&self.foresee_rows(keys, mode))?;
        keys.iter()
            .map(|key| Ok(self.rows_beside(parts, key.as_ref(), mode)?.search(key.as_ref()).1))
            .collect()
    }

    /// Leaves all its parts to the collector, and keeps its indexes.
    pub fn clear(&mut self, parts: &mut dyn Parts) -> Result<()> {
        let mut schema = Schema::clone(&self.schema);
        schema.indexes.retain(|stored| stored.state != IndexState::Dropped);
        schema.indexes.iter_mut().for_each(|stored| stored.state = IndexState::Ready);
        if self.exists() { self.found(parts, schema) } else { Ok(()) }
    }

    pub fn exists(&self) -> bool {
        !self.tree.is_small()
    }

    /// The schema that a table which does not exist yet is to have.
    fn first_schema(&self, parts: &mut dyn Parts) -> Result<Schema> {
        let schema = self.declared.schema((parts.draw(), parts.draw())).map_err(|it| self.refusal(it))?;
        Ok(schema.with_types(self.declared.types()).unwrap_or(schema))
    }

    /// Stores what the handle says of the types, if that is new.
    fn take_declared_types(&mut self) -> Result<()> {
        self.schema.with_types(self.declared.types()).map_or(Ok(()), |schema| self.set_schema(schema))
    }

    /// Makes it an empty table with a new id.
    fn found(&mut self, parts: &mut dyn Parts, schema: Schema) -> Result<()> {
        self.tree.0.root.set(Holding::Large(parts.fresh_id()));
        self.set_schema(schema)?;
        self.tree.0.store(parts, TOP, Node::empty(0))
    }

    fn set_schema(&mut self, mut schema: Schema) -> Result<()> {
        schema.drop_replaced();
        let (root, stored) = (&mut self.tree.0.root, schema.to_stored());
        root.check_room(stored.len())?;
        root.set(root.content.clone());
        (root.schema, self.schema) = (Bytes::from(&stored[..]), Arc::new(schema));
        Ok(())
    }

    /// The index of this name, unless the handle declares it otherwise.
    fn index(&self, name: &str) -> Result<&StoredIndex> {
        match (self.schema.named(name), self.declared.index(name)) {
            (Some(stored), Some(declared)) if !stored.index.is_same_as(declared) => {
                Err(self.refusal(format!(
                    "its index {name:?} is not as this program declares it. Give the new index another name"
                )))
            }
            (Some(stored), _) => Ok(stored),
            (None, Some(_)) => {
                Err(self.refusal(format!("it does not have the index {name:?}. Call `build_indexes`")))
            }
            (None, None) => {
                let names = Vec::from_iter(self.schema.in_use().map(|stored| &stored.index.name));
                Err(self.refusal(format!("it has no index {name:.200?}, only {names:?}")))
            }
        }
    }

    /// The same, if it has all the rows.
    fn ready_index(&self, name: &str) -> Result<&StoredIndex> {
        Some(self.index(name)?).filter(|stored| stored.state == IndexState::Ready).ok_or_else(|| {
            self.refusal(format!(
                "its index {name:?} is not built yet. If no load or build is under way, `build_indexes` finishes that"
            ))
        })
    }

    /// What a field may be stored as, by the handle's type. If it names none there, by the table's.
    fn forms_at(&self, path: &str) -> Vec<&ValueType> {
        let declared = self.declared.forms_at(path);
        if Sorting::of(&declared) == Sorting::Unsaid { self.types().rows.forms_at(path) } else { declared }
    }

    fn row_part(&self, key: &[u8]) -> PartId {
        self.tree.0.part(self.schema.row_number(key))
    }

    /// The leaf that has the row of `key`, if there is one.
    fn rows_beside(&self, parts: &mut dyn Parts, key: &[u8], mode: Mode) -> Result<Node> {
        let stored = if self.exists() { parts.part(self.row_part(key), mode)? } else { None };
        stored.map_or_else(|| Ok(Node::empty(0)), Node::parse)
    }

    fn refusal(&self, problem: String) -> Error {
        refusal(self.name, problem)
    }
}

impl Declared {
    pub fn types(&self) -> &TableTypes {
        self.types.get_or_init(|| self.describe.map(|describe| describe()).unwrap_or_default())
    }

    /// Adds an index, whose fields sort as their types need. `probe` describes one by its path.
    pub fn add_index(&mut self, mut index: Index, probe: fn(&str) -> Option<ValueType>) {
        for field in index.fields.iter_mut().filter(|it| it.sorting == Sorting::Unsaid) {
            if self.forms_at(&field.path).iter().any(|it| it.is_unknown()) {
                self.hidden_fields.extend(probe(&field.path).map(|of| (field.path.clone(), of)));
            }
            field.sorting = Sorting::of(&self.forms_at(&field.path));
        }
        self.indexes.push(index);
    }

    fn index(&self, name: &str) -> Option<&Index> {
        self.indexes.iter().find(|index| index.name == name)
    }

    fn forms_at(&self, path: &str) -> Vec<&ValueType> {
        self.hidden_fields.get(path).map_or_else(|| self.types().rows.forms_at(path), ValueType::forms)
    }

    fn schema(&self, seed: (u64, u64)) -> Result<Schema, String> {
        let mut schema = Schema::new(seed, self.keys_rise);
        for index in &self.indexes {
            if schema.named(&index.name).is_some() {
                return Err(format!("it has two indexes that are named {:?}", index.name));
            }
            schema.add(index, 0, IndexState::Ready)?;
        }
        Ok(schema)
    }
}

/// It is parsed only when it has changed.
fn stored_schema(name: &[u8], id: u64, root: &Root) -> Result<Arc<Schema>> {
    let known = root.hints.as_ref().and_then(|hints| hints.table(name));
    if let Some((.., schema)) = known.filter(|(known, stored, _)| (*known, stored) == (id, &root.schema)) {
        return Ok(schema);
    }
    let schema = Arc::new(Schema::parse(&root.schema).ok_or_else(malformed)?);
    root.hints.iter().for_each(|hints| hints.learn_schema(id, &root.schema, schema.clone()));
    Ok(schema)
}

pub(crate) fn refusal(name: &[u8], problem: String) -> Error {
    Error::Table { table: format!("{:.200}", String::from_utf8_lossy(name)), problem }
}

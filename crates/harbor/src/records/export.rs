//! One consistent state of a prefix, as lines. All that they say comes from one snapshot, definitions and types too.

use super::line::{Definition, FileLine, Json};
use super::sequences::PLACE;
use super::shared_types::{SHARED_TYPES, SharedTypes};
use crate::api::scan::SNAPSHOT_PAGE;
use crate::api::{Entry, Harbor};
use crate::collections::{AnyKey, Index, Item, StreamId, Table};
use crate::encoding::envelope::{Kind, unix_millis};
use crate::encoding::value_type::{TableTypes, ValueType};
use crate::error::{Error, Result};
use crate::feed::{Change, Edit};
use crate::tree::Root;
use crate::tree::stream::StreamHead;
use crate::tree::table::{Declared, RawTable, Trial};
use std::collections::HashMap;

/// How often a snapshot is begun, if changes of view keep ending it.
const TRIES: usize = 5;

/// It is all in memory, in the order of its keys.
pub struct Export {
    pub(super) keys: Vec<(Change, Option<Heading>)>,
    types: SharedTypes,
    /// The hashes, sets and sorted sets, which only Redis clients have.
    pub left_out: Vec<Vec<u8>>,
}

/// Which keys a name stands for.
#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    Key,
    Prefix,
    /// That key alone, if it is a table's.
    TableOrPrefix,
}

/// What a collection's first line says, if its items do not say all.
pub(super) enum Heading {
    Table(Box<Definition>),
    LastId(StreamId),
}

impl Export {
    /// `progress` is called for each page.
    pub fn take(harbor: &Harbor, name: &[u8], scope: Scope, progress: impl Fn()) -> Result<Export> {
        let snapshot = || {
            let (now, mut snapshot, mut roots) = (unix_millis(), harbor.snapshot_of(name)?, HashMap::new());
            let mut keep = |entry: &Entry| {
                let is_root =
                    matches!(entry.envelope.kind, Kind::Table | Kind::Stream) && entry.key.starts_with(name);
                if !entry.hidden
                    && !entry.envelope.has_expired(now)
                    && (is_root || entry.key == SHARED_TYPES.as_bytes())
                {
                    roots.insert(
                        entry.key.clone(),
                        Item { kind: entry.envelope.kind, bytes: entry.value.clone() },
                    );
                }
            };
            let pages = std::iter::from_fn(|| snapshot.next_page_showing(SNAPSHOT_PAGE, &mut keep));
            let pages = pages.inspect(|_| progress()).collect::<Result<Vec<_>>>()?;
            let has_expired = |change: &Change| matches!(change, Change::Set { expires: Some(at), .. } | Change::Edited { expires: Some(at), .. } if *at < now);
            Ok((Vec::from_iter(pages.into_iter().flatten().filter(|it| !has_expired(it))), roots))
        };
        let ended = (1..TRIES).map(|_| snapshot()).find(|it| !matches!(it, Err(Error::SnapshotLost)));
        let (mut changes, roots) = ended.unwrap_or_else(snapshot)?;
        let is_table = roots.get(name).is_some_and(|root| root.kind == Kind::Table);
        if scope == Scope::Key || scope == Scope::TableOrPrefix && is_table {
            changes.retain(|it| it.key() == Some(name));
        }
        // An unfinished import's place is about this cluster's queue. Elsewhere it would hide that queue's items.
        changes.retain(|it| {
            it.key().is_none_or(|key| scope == Scope::Key || !key.starts_with(PLACE.as_bytes()))
        });
        changes.sort_by(|a, b| a.key().cmp(&b.key()));

        let types =
            roots.get(SHARED_TYPES.as_bytes()).map(SharedTypes::of_item).transpose().map_err(Error::abort)?;
        let mut export = Export { keys: Vec::new(), types: types.unwrap_or_default(), left_out: Vec::new() };
        for change in changes {
            let heading = match &change {
                Change::Edited { key, kind: Kind::Table | Kind::Stream, edits, .. } => {
                    Heading::of(key, &roots[key], edits)?
                }
                Change::Set { .. } | Change::Edited { kind: Kind::Map | Kind::List, .. } => None,
                Change::Edited { key, .. } => {
                    export.left_out.push(key.clone());
                    continue;
                }
                _ => {
                    let key = crate::words::key(change.key().unwrap_or(name));
                    return Err(Error::abort(format!(
                        "the collection {key:?} is damaged: see `harbor status`"
                    )));
                }
            };
            export.keys.push((change, heading));
        }
        Ok(export)
    }

    /// Of that same state.
    pub fn shared_types(&self) -> &SharedTypes {
        &self.types
    }

    /// How many lines it has.
    pub fn line_count(&self) -> usize {
        let of_edit = |edit: &Edit| if let Edit::Splice { items, .. } = edit { items.len() } else { 1 };
        let of_key = |(change, heading): &(Change, Option<Heading>)| match change {
            Change::Edited { edits, .. } => edits.iter().map(of_edit).sum::<usize>() + heading.iter().len(),
            _ => 1,
        };
        self.keys.iter().map(of_key).sum()
    }

    pub fn lines(&self) -> impl Iterator<Item = FileLine> {
        self.keys.iter().flat_map(|(change, heading)| -> Box<dyn Iterator<Item = FileLine>> {
            match change {
                Change::Set { key, value, expires } => {
                    let line =
                        FileLine { key: Some(Json::of_name(key)), expires: *expires, ..FileLine::default() };
                    let of = self
                        .types
                        .of(key)
                        .filter(|_| key != SHARED_TYPES.as_bytes())
                        .unwrap_or(&NO_TYPES.rows);
                    Box::new(std::iter::once(line.with_item(None, value, [of, &NO_TYPES.rows])))
                }
                Change::Edited { key, kind, edits, expires } => {
                    let name = |of| (*kind == of).then(|| Json::of_name(key));
                    let (table, map, queue) = (name(Kind::Table), name(Kind::Map), name(Kind::List));
                    let stream = name(Kind::Stream);
                    let blank =
                        FileLine { table, map, queue, stream, expires: *expires, ..FileLine::default() };
                    let first = heading.as_ref().map(|heading| match heading {
                        Heading::Table(it) => FileLine { definition: Some(it.clone()), ..blank.clone() },
                        Heading::LastId(id) => FileLine { last_id: Some(id.to_string()), ..blank.clone() },
                    });
                    let types = if let Some(Heading::Table(it)) = heading { &it.types } else { &NO_TYPES };
                    let items = edits.iter().flat_map(move |edit| items_of(edit, &blank, types));
                    Box::new(first.into_iter().chain(items))
                }
                _ => Box::new(std::iter::empty()),
            }
        })
    }
}

static NO_TYPES: TableTypes = TableTypes { keys: ValueType::Any, rows: ValueType::Any };

fn items_of(edit: &Edit, blank: &FileLine, TableTypes { keys, rows }: &TableTypes) -> Vec<FileLine> {
    match edit {
        Edit::Put { key, value } => vec![blank.clone().with_item(Some((key, keys)), value, [rows; 2])],
        Edit::Splice { items, .. } => {
            items.iter().map(|item| blank.clone().with_item(None, item, [rows; 2])).collect()
        }
        _ => Vec::new(),
    }
}

impl Heading {
    fn of(name: &[u8], root: &Item, items: &[Edit]) -> Result<Option<Heading>> {
        let mut items = items
            .iter()
            .filter_map(|it| if let Edit::Put { key, value } = it { Some((key, value)) } else { None });
        let root = Root::open(name, root.kind, Some(root.bytes[..].into()), None)?;
        if root.kind() == Kind::Stream {
            let last = StreamHead::of(&root)?.last_id;
            let is_shown = items.next_back().is_some_and(|(id, _)| *id == AnyKey::Text(last.to_string()));
            return Ok((!is_shown).then_some(Heading::LastId(last)));
        }
        let nothing = Declared::default();
        let table = RawTable::open(name, root, &nothing)?;
        // The rows have yet to be tried against an index that is being built. If they fail it, it will never be ready.
        let takes_all = |index: &Index| {
            let mut trial = Trial::new(std::slice::from_ref(index)).ok()?;
            items.clone().try_for_each(|(key, row)| trial.add(&key.to_stored()?, &row.to_stored()).ok())
        };
        let (ready, mut definition) = (table.indexes(), Definition::of(&table));
        definition.indexes.retain(|index| ready.contains(index) || takes_all(index).is_some());
        Ok(Some(Heading::Table(definition.into())))
    }
}

impl Definition {
    /// `None` if there is no such key. It fails if that is no table.
    pub fn read(harbor: &Harbor, name: &[u8]) -> Result<Option<Definition>> {
        let table = Table::<AnyKey, Item>::new(name);
        harbor.transaction().reads([name]).run(move |tx| {
            let table = table.untyped.open(tx, |_| Vec::new())?;
            Ok(table.exists().then(|| Definition::of(&table)))
        })
    }

    fn of(table: &RawTable) -> Definition {
        Definition {
            indexes: table.all_indexes(),
            rising_keys: table.keys_rise(),
            types: table.types().clone(),
        }
    }

    /// A handle that declares all this.
    pub(super) fn table(&self, name: &[u8]) -> Table<AnyKey, Item> {
        let table = self.indexes.iter().cloned().fold(Table::new(name), Table::with_index);
        if self.rising_keys { table.with_rising_keys() } else { table }.with_types(self.types.clone())
    }
}

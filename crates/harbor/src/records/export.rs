//! One consistent state of a prefix, as lines.

use super::line::{Definition, FileLine, Json};
use super::shared_types::SharedTypes;
use super::table::key_of;
use crate::api::Harbor;
use crate::collections::{AnyKey, Item, Table};
use crate::encoding::envelope::Kind;
use crate::encoding::value_type::{Trust, ValueType};
use crate::error::{Error, Result};
use crate::feed::{Change, Edit};

/// How often a snapshot is begun, if changes of view keep ending it.
const TRIES: usize = 5;

/// It is all in memory, in the order of its keys.
pub struct Export {
    /// Each with its definition, if it is a table.
    keys: Vec<(Change, Option<Definition>)>,
    types: SharedTypes,
    /// The hashes, sets and sorted sets, which only Redis clients have.
    pub left_out: Vec<Vec<u8>>,
}

impl Export {
    /// With `is_whole_key`, of that key alone. `progress` is called for each page.
    pub fn take(harbor: &Harbor, prefix: &[u8], is_whole_key: bool, progress: impl Fn()) -> Result<Export> {
        let snapshot = || {
            let pages = harbor.snapshot_of(prefix)?.inspect(|_| progress());
            Ok(pages.collect::<Result<Vec<_>>>()?.into_iter().flatten())
        };
        let ended = (1..TRIES).map(|_| snapshot()).find(|it| !matches!(it, Err(Error::SnapshotLost)));
        let changes = ended.unwrap_or_else(snapshot)?;
        let mut changes = Vec::from_iter(changes.filter(|it| !is_whole_key || it.key() == Some(prefix)));
        changes.sort_by(|a, b| a.key().cmp(&b.key()));

        let mut export = Export { keys: Vec::new(), types: SharedTypes::read(harbor)?, left_out: Vec::new() };
        let now = crate::encoding::envelope::unix_millis();
        for change in changes {
            match &change {
                Change::Set { expires, .. } | Change::Edited { expires, .. }
                    if expires.is_some_and(|it| it < now) => {}
                Change::Edited { key, kind: Kind::Table, .. } => {
                    let definition = Definition::read(harbor, key)?.unwrap_or_default();
                    export.keys.push((change, Some(definition)));
                }
                Change::Set { .. } | Change::Edited { kind: Kind::Map | Kind::List | Kind::Stream, .. } => {
                    export.keys.push((change, None))
                }
                Change::Edited { key, .. } => export.left_out.push(key.clone()),
                _ => {
                    let key = crate::words::key(change.key().unwrap_or(prefix));
                    return Err(Error::abort(format!(
                        "the collection {key:?} is damaged: see `harbor status`"
                    )));
                }
            }
        }
        Ok(export)
    }

    /// How many lines it has.
    pub fn line_count(&self) -> usize {
        let of_edit = |edit: &Edit| if let Edit::Splice { items, .. } = edit { items.len() } else { 1 };
        let of_key = |(change, definition): &(Change, Option<Definition>)| match change {
            Change::Edited { edits, .. } => {
                edits.iter().map(of_edit).sum::<usize>() + definition.iter().len()
            }
            _ => 1,
        };
        self.keys.iter().map(of_key).sum()
    }

    pub fn lines(&self) -> impl Iterator<Item = FileLine> {
        self.keys.iter().flat_map(|(change, definition)| -> Box<dyn Iterator<Item = FileLine>> {
            match change {
                Change::Set { key, value, expires } => {
                    let line =
                        FileLine { key: Some(Json::of_name(key)), expires: *expires, ..FileLine::default() };
                    let types = Vec::from_iter(self.types.of(key).into_iter().chain([&ValueType::Any]));
                    Box::new(std::iter::once(line.with_item(value, &types, true)))
                }
                Change::Edited { key, kind, edits, expires } => {
                    let name = |of| (*kind == of).then(|| Json::of_name(key));
                    let (table, map, queue) = (name(Kind::Table), name(Kind::Map), name(Kind::List));
                    let stream = name(Kind::Stream);
                    let blank =
                        FileLine { table, map, queue, stream, expires: *expires, ..FileLine::default() };
                    let first = definition
                        .clone()
                        .map(|it| FileLine { definition: Some(it.into()), ..blank.clone() });
                    let items =
                        edits.iter().flat_map(move |edit| items_of(edit, &blank, definition.as_ref()));
                    Box::new(first.into_iter().chain(items))
                }
                _ => Box::new(std::iter::empty()),
            }
        })
    }
}

fn items_of(edit: &Edit, blank: &FileLine, definition: Option<&Definition>) -> Vec<FileLine> {
    let (keys, rows) =
        definition.map_or((&ValueType::Any, &ValueType::Any), |it| (&it.types.keys, &it.types.rows));
    match edit {
        Edit::Put { key, value } => {
            let json = Json(key.clone().into_value());
            let comes_back =
                json.reread().and_then(|it| key_of(keys, &it, Trust::Stored).ok()).as_ref() == Some(key);
            vec![FileLine { key: Some(json), ..blank.clone() }.with_item(value, &[rows], comes_back)]
        }
        Edit::Splice { items, .. } => {
            items.iter().map(|item| blank.clone().with_item(item, &[rows], true)).collect()
        }
        _ => Vec::new(),
    }
}

impl Definition {
    /// `None` if there is no such key. It fails if that is no table.
    pub fn read(harbor: &Harbor, name: &[u8]) -> Result<Option<Definition>> {
        let table = Table::<AnyKey, Item>::new(name);
        harbor.transaction().reads([name]).run(move |tx| {
            let table = table.untyped.open(tx, |_| Vec::new())?;
            let (indexes, rising_keys, types) =
                (table.all_indexes(), table.keys_rise(), table.types().clone());
            Ok(table.exists().then_some(Definition { indexes, rising_keys, types }))
        })
    }

    /// A handle that declares all this.
    pub(super) fn table(&self, name: &[u8]) -> Table<AnyKey, Item> {
        let table = self.indexes.iter().cloned().fold(Table::new(name), Table::with_index);
        if self.rising_keys { table.with_rising_keys() } else { table }.with_types(self.types.clone())
    }
}

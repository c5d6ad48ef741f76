//! Checking the lines of an import. Nothing is written until all have passed, and then [`super::loading`] does that.

use super::item_of;
use super::line::{Definition, FileLine, Json, as_type_has};
use super::loading::{Destination, Load, LoadJob};
use super::sequences::{QueueLoad, StreamLoad};
use super::shared_types::{SHARED_TYPES, SharedTypes};
use super::table::key_of;
use super::wanted::{Existing, Wanted};
use crate::api::Harbor;
use crate::collections::{AnyKey, Item, Map, StreamId};
use crate::encoding::database::{Database, REDIS_RESERVED};
use crate::encoding::envelope::Kind;
use crate::encoding::keys::Key;
use crate::encoding::value_type::{Trust, ValueType};
use crate::error::Error;
use crate::tree::table::Trial;
use crate::words;
use harbor_core::client::MAX_OBJECT_BYTES;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

/// Room for an envelope, and for the framing of a collection.
const OVERHEAD: usize = 256;

/// All that a file is to store. It is held in memory.
pub struct Import {
    harbor: Harbor,
    trust: Trust,
    /// By which it checks plain keys.
    shared_types: SharedTypes,
    /// Those that a line has.
    files_types: Option<SharedTypes>,
    keys: BTreeMap<Vec<u8>, Wanted>,
    collections: BTreeMap<Vec<u8>, Collection>,
}

struct Collection {
    kind: Kind,
    /// The first that names it.
    line: usize,
    /// A table that exists keeps its own types and indexes.
    definition: Definition,
    is_new: bool,
    /// Whether the file says that its rows come from a table of the same type.
    is_of_that_type: bool,
    trial: Option<Trial>,
    last_id: Option<StreamId>,
    /// By the stored form of their keys. A queue's go by their places.
    items: BTreeMap<Vec<u8>, Wanted>,
    /// What its lines say, and the first that did.
    expires: Option<(Option<i64>, usize)>,
}

/// Why a line is not taken.
pub enum Unfit {
    Bad(String),
    Cluster(Error),
}

impl<T: Into<String>> From<T> for Unfit {
    fn from(problem: T) -> Unfit {
        Unfit::Bad(problem.into())
    }
}

impl Import {
    pub fn new(harbor: &Harbor, trust: Trust, shared_types: SharedTypes) -> Import {
        let (keys, collections, files_types) = Default::default();
        Import { harbor: harbor.clone(), trust, shared_types, files_types, keys, collections }
    }

    /// Takes the line of this number, if it fits its type, its table's indexes and the lines before it.
    pub fn add(&mut self, number: usize, line: &FileLine) -> Result<(), Unfit> {
        let mut names = line.collections();
        let may_be_of = |kind| {
            (line.definition.is_none() || kind == Kind::Table)
                && (line.last_id.is_none() || kind == Kind::Stream)
        };
        match (names.next(), names.next()) {
            (None, _) if may_be_of(Kind::String) => self.add_key(number, line),
            (Some((kind, name)), None) if may_be_of(kind) => {
                let (trust, definition) = (self.trust, line.definition.as_deref());
                Ok(self.collection(kind, name, number, definition)?.add(number, line, trust)?)
            }
            _ => Err("it must name one table, one map, one queue, one stream, or none".into()),
        }
    }

    /// For a file that has only rows. If there is no such table, the first program that writes to it gives it a type.
    pub fn add_table(&mut self, name: &[u8]) -> Result<(), Unfit> {
        self.collection(Kind::Table, &Json::of_name(name), 1, Some(&Definition::default())).map(drop)
    }

    pub fn shared_types(&self) -> &SharedTypes {
        &self.shared_types
    }

    /// The shared types that the file is to store, unless it has checked by those. Its values must fit them.
    pub fn other_shared_types(&self) -> Option<&SharedTypes> {
        self.files_types.as_ref().filter(|own| **own != self.shared_types)
    }

    /// For a second reading of a file that has these.
    pub fn with_files_types(harbor: &Harbor, trust: Trust, types: &SharedTypes) -> Import {
        Import { files_types: Some(types.clone()), ..Import::new(harbor, trust, types.clone()) }
    }

    /// What is left to do.
    pub fn into_load(self, existing: Existing) -> Load {
        let jobs = self.collections.into_iter().map(|(name, collection)| collection.into_job(name));
        Load::new(self.harbor, existing, self.keys.into_values(), jobs)
    }

    fn add_key(&mut self, number: usize, line: &FileLine) -> Result<(), Unfit> {
        let name = users_key(line.key.as_ref().ok_or("it has no `key`")?.to_name()?)?;
        if self.collections.contains_key(&name) {
            return Err("an earlier line has a collection of that name".into());
        }
        let is_of_types = name == SHARED_TYPES.as_bytes();
        let of = self.shared_types.of(&name).filter(|_| !is_of_types).unwrap_or(&ValueType::Any);
        let is_of_that_type = self.files_types.is_some() || line.was_under(None, of);
        let item = item(line, of, self.trust, is_of_that_type, name.len())?;
        if is_of_types {
            self.files_types = Some(SharedTypes::of_item(&item)?);
        }
        let key = AnyKey::Bytes(name.clone());
        Ok(add_once(&mut self.keys, name, Wanted { line: number, key, item, expires: line.expires })?)
    }

    fn collection(
        &mut self,
        kind: Kind,
        name: &Json,
        line: usize,
        definition: Option<&Definition>,
    ) -> Result<&mut Collection, Unfit> {
        let name = users_key(name.to_name()?)?;
        if self.keys.contains_key(&name) {
            return Err("an earlier line has a key of that name".into());
        }
        let collection = match self.collections.entry(name) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let collection = Collection::open(&self.harbor, kind, new.key(), line, definition)?;
                new.insert(collection)
            }
        };
        match collection.kind == kind {
            true => Ok(collection),
            false => Err(format!("an earlier line has a {} of that name", collection.kind.name()).into()),
        }
    }
}

impl Collection {
    fn open(
        harbor: &Harbor,
        kind: Kind,
        name: &[u8],
        line: usize,
        in_file: Option<&Definition>,
    ) -> Result<Collection, Unfit> {
        let (mut definition, mut is_new, mut trial) = (Definition::default(), false, None);
        if kind == Kind::Table {
            let stored = Definition::read(harbor, name).map_err(Unfit::Cluster)?;
            let missing =
                || format!("there is no table {:?}, and no earlier line defines it", words::key(name));
            is_new = stored.is_none();
            definition = stored.or(in_file.cloned()).ok_or_else(missing)?;
            trial = Some(Trial::new(&definition.indexes)?);
        }
        let is_of_that_type = in_file.is_some_and(|it| it.types == definition.types);
        let (last_id, items, expires) = Default::default();
        Ok(Collection { kind, line, definition, is_new, is_of_that_type, trial, last_id, items, expires })
    }

    fn add(&mut self, number: usize, line: &FileLine, trust: Trust) -> Result<(), String> {
        let (expires, first) = *self.expires.get_or_insert((line.expires, number));
        if line.expires != expires {
            let kind = self.kind.name();
            return Err(format!("`expires` is that of the whole {kind}, so it must be as in line {first}"));
        }
        if let Some(id) = &line.last_id {
            self.last_id =
                Some(id.parse().map_err(|_| r#"`last_id` must be an id, such as "1700000000000-0""#)?);
        }
        let types = &self.definition.types;
        let is_stored = line.exact_item()?.is_some();
        let was_here = is_stored && line.was_under(Some(&types.keys), &types.rows);
        let key = match (&line.key, self.kind) {
            (None, _) if (line.definition.is_some() || line.last_id.is_some()) && !line.has_item() => {
                return Ok(());
            }
            (None, Kind::List) => AnyKey::Int(self.items.len() as i128),
            (None, _) => return Err("it has no `key`".into()),
            (Some(_), Kind::List) => return Err("a queue's items have no keys".into()),
            (Some(key), Kind::Stream) => {
                let id = key
                    .0
                    .as_text()
                    .and_then(|id| id.parse::<StreamId>().ok())
                    .filter(|&id| id > StreamId::ZERO);
                AnyKey::Bytes(
                    id.ok_or(r#"a stream's key must be an id, such as "1700000000000-0""#)?.to_bytes().into(),
                )
            }
            (Some(key), _) if was_here => key_of(&ValueType::Any, &key.0, trust)?,
            (Some(key), _) => key_of(&types.keys, &key.0, if is_stored { Trust::All } else { trust })?,
        };
        let stored_key = key.to_stored().ok_or("its key holds a NaN, or is nested too deeply")?;
        let item =
            item(line, &types.rows, trust, self.is_of_that_type || was_here, stored_key.len() + OVERHEAD)?;
        if let Some(trial) = self.trial.as_mut().filter(|_| !self.items.contains_key(&stored_key)) {
            trial.add(&stored_key, &item.to_stored())?;
        }
        add_once(&mut self.items, stored_key, Wanted { line: number, key, item, expires: None })
    }

    fn into_job(self, name: Vec<u8>) -> LoadJob {
        let Collection { kind, line, definition, is_new, last_id, items, expires, .. } = self;
        let items = Vec::from_iter(items.into_values());
        let target = match kind {
            Kind::Map => Destination::Map(Map::new(&name)),
            Kind::List => Destination::Queue(QueueLoad::new(&name, &items)),
            Kind::Stream => Destination::Stream(StreamLoad::new(&name, &items, last_id)),
            _ => Destination::Table { table: definition.table(&name), definition, is_new },
        };
        LoadJob { name, line, target, items, expires: expires.and_then(|(expires, _)| expires) }
    }
}

/// Refuses the names under which Redis's other databases, and its own keys, are stored.
pub fn users_key(name: Vec<u8>) -> Result<Vec<u8>, String> {
    match Key::plain(&name).is_in(Database::SHARED) {
        true => Ok(name),
        false => Err(format!("keys that begin with {} are reserved", words::key(REDIS_RESERVED))),
    }
}

/// A value that was stored under this very type goes back as it was, even if it is of an older one.
fn item(
    line: &FileLine,
    of: &ValueType,
    trust: Trust,
    is_of_that_type: bool,
    beside: usize,
) -> Result<Item, String> {
    let item = match line.exact_item()? {
        Some(item) if is_of_that_type => item,
        Some(item) => match as_type_has(of, &item) {
            Err(_) if trust == Trust::All => item,
            checked => checked.map_err(|problem| {
                format!("{problem}. If it is of an older type, it can be read only by a program")
            })?,
        },
        None => item_of(of, &line.value.as_ref().ok_or("it has no `value`")?.0, None, trust)?,
    };
    // An export's own line has fitted, if only just.
    let fits = beside + item.bytes.len() <= MAX_OBJECT_BYTES;
    if fits { Ok(item) } else { Err("it has more than the 1 MiB of an object".into()) }
}

fn add_once(items: &mut BTreeMap<Vec<u8>, Wanted>, key: Vec<u8>, wanted: Wanted) -> Result<(), String> {
    match items.entry(key) {
        Entry::Vacant(place) => _ = place.insert(wanted),
        Entry::Occupied(first) if first.get().item == wanted.item => {}
        Entry::Occupied(first) => {
            return Err(format!("line {} has the same key, with another value", first.get().line));
        }
    }
    Ok(())
}

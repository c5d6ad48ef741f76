//! Checking the lines of an import. Nothing is written until all have passed, and then [`super::loading`] does that.

use super::item_of;
use super::line::{Definition, FileLine, Json};
use super::loading::{Destination, Load, Wanted};
use super::shared_types::{SHARED_TYPES, SharedTypes};
use super::table::key_of;
use crate::api::Harbor;
use crate::collections::{AnyKey, Item, Map, Queue, Stream, StreamId};
use crate::encoding::envelope::Kind;
use crate::encoding::keys::Key;
use crate::encoding::value_type::{TableTypes, Trust, ValueType};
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
    shared_types: SharedTypes,
    keys: BTreeMap<Vec<u8>, Wanted>,
    collections: BTreeMap<Vec<u8>, Collection>,
}

struct Collection {
    kind: Kind,
    target: Destination,
    types: TableTypes,
    trial: Option<Trial>,
    /// By the stored form of their keys. A queue's go by their places.
    items: BTreeMap<Vec<u8>, Wanted>,
    expires: Option<i64>,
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
    pub fn new(harbor: &Harbor, trust: Trust) -> crate::Result<Import> {
        let (keys, collections) = Default::default();
        Ok(Import {
            harbor: harbor.clone(),
            trust,
            shared_types: SharedTypes::read(harbor)?,
            keys,
            collections,
        })
    }

    /// Takes the line of this number, if it fits its type, its table's indexes and the lines before it.
    pub fn add(&mut self, number: usize, line: &FileLine) -> Result<(), Unfit> {
        let names = [
            (Kind::Table, &line.table),
            (Kind::Map, &line.map),
            (Kind::List, &line.queue),
            (Kind::Stream, &line.stream),
        ];
        let mut names = names.into_iter().filter_map(|(kind, name)| Some((kind, name.as_ref()?)));
        match (names.next(), names.next()) {
            (None, _) if line.definition.is_none() => self.add_key(number, line),
            (Some((kind, name)), None) if kind == Kind::Table || line.definition.is_none() => {
                let trust = self.trust;
                self.collection(kind, checked_name(name)?, line)?.add(number, line, trust).map_err(Unfit::Bad)
            }
            _ => Err("it must name one table, one map, one queue, one stream, or none".into()),
        }
    }

    pub fn shared_types(&self) -> &SharedTypes {
        &self.shared_types
    }

    /// What is left to do.
    pub fn into_load(self) -> Load {
        let mut load = Load::new(self.harbor);
        load.add_keys(self.keys);
        for (name, Collection { target, items, expires, .. }) in self.collections {
            load.add_collection(name, target, items.into_values().collect(), expires);
        }
        load
    }

    fn add_key(&mut self, number: usize, line: &FileLine) -> Result<(), Unfit> {
        let name = checked_name(line.key.as_ref().ok_or("it has no `key`")?)?;
        if self.collections.contains_key(&name) {
            return Err("an earlier line has a collection of that name".into());
        }
        let item =
            item(line, self.shared_types.of(&name).unwrap_or(&ValueType::Any), self.trust, name.len())?;
        if name == SHARED_TYPES.as_bytes() {
            SharedTypes::parse(Some(&item.bytes))?;
        }
        let key = AnyKey::Bytes(name.clone());
        Ok(add_once(&mut self.keys, name, Wanted { line: number, key, item, expires: line.expires })?)
    }

    fn collection(&mut self, kind: Kind, name: Vec<u8>, line: &FileLine) -> Result<&mut Collection, Unfit> {
        if self.keys.contains_key(&name) {
            return Err("an earlier line has a key of that name".into());
        }
        let collection = match self.collections.entry(name) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let collection = Collection::open(&self.harbor, kind, new.key(), line)?;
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
    /// A table that exists keeps its own types and indexes.
    fn open(harbor: &Harbor, kind: Kind, name: &[u8], line: &FileLine) -> Result<Collection, Unfit> {
        let (target, types, trial) = match kind {
            Kind::Map => (Destination::Map(Map::new(name)), TableTypes::default(), None),
            Kind::List => (Destination::Queue(Queue::new(name)), TableTypes::default(), None),
            Kind::Stream => (Destination::Stream(Stream::new(name)), TableTypes::default(), None),
            _ => {
                let stored = Definition::read(harbor, name).map_err(Unfit::Cluster)?;
                let missing =
                    || format!("there is no table {:?}, and no earlier line defines it", words::key(name));
                let definition = stored.as_ref().or(line.definition.as_deref()).ok_or_else(missing)?;
                let trial = Trial::new(&definition.indexes)?;
                let target = Destination::Table { table: definition.table(name), is_new: stored.is_none() };
                (target, definition.types.clone(), Some(trial))
            }
        };
        Ok(Collection { kind, target, types, trial, items: BTreeMap::new(), expires: line.expires })
    }

    fn add(&mut self, number: usize, line: &FileLine, trust: Trust) -> Result<(), String> {
        let key = match (&line.key, self.kind) {
            (None, _) if line.definition.is_some() && line.value.is_none() => return Ok(()),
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
            (Some(key), _) if line.exact_item()?.is_some() => key_of(&ValueType::Any, &key.0, trust)?,
            (Some(key), _) => key_of(&self.types.keys, &key.0, trust)?,
        };
        let stored_key = key.to_stored().ok_or("its key holds a NaN, or is nested too deeply")?;
        let item = item(line, &self.types.rows, trust, stored_key.len())?;
        if let Some(trial) = self.trial.as_mut().filter(|_| !self.items.contains_key(&stored_key)) {
            trial.add(&stored_key, &item.to_stored())?;
        }
        add_once(&mut self.items, stored_key, Wanted { line: number, key, item, expires: None })
    }
}

fn checked_name(name: &Json) -> Result<Vec<u8>, String> {
    let name = name.to_name()?;
    Key::named(&name).map_err(|error| error.to_string())?;
    Ok(name)
}

fn item(line: &FileLine, of: &ValueType, trust: Trust, key_bytes: usize) -> Result<Item, String> {
    let item = match line.exact_item()? {
        Some(item) => item,
        None => item_of(of, &line.value.as_ref().ok_or("it has no `value`")?.0, None, trust)?,
    };
    // An export's own line has fitted, if only just.
    let overhead = if [&line.table, &line.map, &line.queue, &line.stream].iter().any(|it| it.is_some()) {
        OVERHEAD
    } else {
        0
    };
    let fits = key_bytes + item.bytes.len() + overhead <= MAX_OBJECT_BYTES;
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

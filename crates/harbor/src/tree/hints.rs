//! Remembering the shape of large collections, so that an operation can ask for all its objects at once.
//!
//! A hint may be stale, or come from a run that never committed. No answer depends on one.

use super::node::Node;
use super::parts::{PartId, TALLIES, TOP, fresh_number};
use super::path::{End, Path, Shape, Target};
use super::schema::Schema;
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::os::PerProcess;
use harbor_core::client::Mode;
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// Beyond this, all is forgotten. Inner nodes are about a hundredth of a collection.
const MOST_BYTES: usize = 32 << 20;
const OVERHEAD: usize = 128;
/// While a writer waits for a busy sorted set, those before it may use up so many of its lowest leaves, or fill so many new ones.
const LEAVES_AHEAD: u32 = 3;
/// A stream's group is taken to read no further than so many leaves.
const MOST_LEAVES_READ: usize = 32;

/// The large collections that have been seen, and their inner nodes.
#[derive(Default)]
pub struct Hints(PerProcess<RwLock<Known>>);

#[derive(Default)]
struct Known {
    ids: HashMap<Vec<u8>, (u64, Kind)>,
    nodes: HashMap<PartId, Node>,
    /// Of each sorted set, the leaf that last got its highest member, and how many names that has given out.
    growing: HashMap<u64, (u64, u32)>,
    /// Of each stream's groups that are behind, by the checksums of their names.
    readers: HashMap<(u64, u32), Backlog>,
    tables: HashMap<u64, KnownTable>,
    bytes: usize,
}

struct KnownTable {
    stored: Bytes,
    schema: Arc<Schema>,
    /// Whether the last write of rows that had not been read changed an index.
    blind_writes_use_tree: AtomicBool,
}

/// The key of a group's next entry, and how many it may deliver from there before the next look.
type Backlog = (Vec<u8>, usize);

/// What an operation is going to use.
#[derive(Clone, Copy)]
pub enum Touch<'a> {
    /// A key of a map.
    Key(&'a [u8], Mode),
    /// The length of a map, to change it by adding or removing this key.
    Growth(&'a [u8]),
    /// The length, to read it.
    Length,
    /// An end of a queue.
    End(End, Mode),
    /// The entries that a stream's group of this name delivers next.
    Delivery(&'a [u8]),
}

impl Hints {
    /// The kind of the collection under `key`, if it was large when it was last seen. Then its root need only be read.
    pub fn large_kind(&self, key: &[u8]) -> Option<Kind> {
        self.id(key).map(|(_, kind)| kind)
    }

    /// Adds to `wanted` the parts that the collection under `key` is likely to need.
    pub fn foresee(&self, key: &[u8], touch: Touch, wanted: &mut Vec<(PartId, Mode)>) {
        let Some((id, kind)) = self.id(key) else { return };
        let part = |number, mode| (PartId::new(id, number), mode);
        let is_tally =
            |(other, _): &(PartId, Mode)| other.collection() == id && (1..=TALLIES).contains(&other.number());
        match (Shape::of(kind), touch) {
            (Shape::Sequence, Touch::End(end, mode)) => wanted.push(part(end as u64, mode)),
            (Shape::Sequence, Touch::Length) => {
                wanted.extend(End::BOTH.map(|end| part(end as u64, Mode::Read)))
            }
            (Shape::Ranked, Touch::Delivery(group)) => self.foresee_delivery(id, group, wanted),
            (Shape::Ranked, Touch::Length) => wanted.push(part(TOP, Mode::Read)),
            (Shape::Plain, Touch::Length) => {
                wanted.extend((1..=TALLIES).map(|number| part(number, Mode::Read)))
            }
            (shape @ (Shape::Plain | Shape::Ranked), Touch::Key(key, mode)) => {
                match self.path(id, Target::Key(key)) {
                    Some(path) if shape == Shape::Ranked => {
                        wanted.extend(path.wanted(id, mode, mode));
                        if mode == Mode::Write {
                            self.foresee_ends(id, &path, wanted);
                        }
                    }
                    Some(path) => wanted.push(part(path.leaf, mode)),
                    None => wanted.push(part(TOP, Mode::Read)),
                }
            }
            (Shape::Plain, Touch::Growth(key)) if !wanted.iter().any(is_tally) => {
                wanted.extend(self.path(id, Target::Key(key)).map(|path| part(path.tally(), Mode::Write)));
            }
            _ => {}
        }
    }

    /// What a write to a sorted set needs beside its `path`. Without these, all who wait for one of its ends would find
    /// the same part missing, and each would lose its turn.
    fn foresee_ends(&self, id: u64, path: &Path, wanted: &mut Vec<(PartId, Mode)>) {
        let part = |number| (PartId::new(id, number), Mode::Write);
        let Some((top, parent)) = path.steps.first().zip(path.steps.last()) else { return };
        if path.before == 0 {
            let next = parent.node.children().skip(1).take(LEAVES_AHEAD as usize);
            wanted.extend(next.map(|(_, child)| part(child.number)));
        } else if top.node.header.tally > 0
            && let Some(lowest) =
                self.path(id, Target::First).filter(|path| !wanted.contains(&part(path.leaf)))
        {
            // By this it tells which names are stale.
            wanted.extend(lowest.wanted(id, Mode::Write, Mode::Write));
        }
        if let Some(&(leaf, named)) = self.read().growing.get(&id).filter(|(leaf, _)| *leaf == path.leaf) {
            wanted.extend((0..=LEAVES_AHEAD).map(|nth| part(fresh_number(leaf, named.wrapping_add(nth)))));
        }
    }

    /// Without these, each consumer of a backlog would find a leaf missing, and lose its run to the others.
    fn foresee_delivery(&self, id: u64, group: &[u8], wanted: &mut Vec<(PartId, Mode)>) {
        let Some((key, mut entries)) = self.read().readers.get(&(id, crc32fast::hash(group))).cloned() else {
            return;
        };
        let path = self.path(id, Target::Key(&key)).unwrap_or_default();
        wanted.extend(path.wanted(id, Mode::Read, Mode::Read));
        let later =
            path.steps.last().into_iter().flat_map(|parent| parent.node.children().skip(parent.at + 1));
        for (_, leaf) in later.take(MOST_LEAVES_READ) {
            wanted.push((PartId::new(id, leaf.number), Mode::Read));
            let Some(left) = entries.checked_sub(leaf.count) else { break };
            entries = left;
        }
    }

    pub(super) fn learn_reader(&self, id: u64, group: &[u8], backlog: Option<Backlog>) {
        let reader = (id, crc32fast::hash(group));
        let is_known = self.read().readers.contains_key(&reader);
        match (backlog, is_known) {
            (Some(backlog), true) => _ = self.write().readers.insert(reader, backlog),
            (Some(backlog), false) => _ = self.write().add(0).readers.insert(reader, backlog),
            (None, true) => _ = self.write().readers.remove(&reader),
            (None, false) => {}
        }
    }

    pub(super) fn learn_growing(&self, leaf: PartId, named: u32) {
        let (id, growing) = (leaf.collection(), (leaf.number(), named));
        let old = self.read().growing.get(&id).copied();
        match old {
            Some(old) if old == growing => {}
            Some(_) => _ = self.write().growing.insert(id, growing),
            None => _ = self.write().add(0).growing.insert(id, growing),
        }
    }

    pub(super) fn path(&self, id: u64, place: Target) -> Option<Path> {
        let (known, mut path) = (self.read(), Path::default());
        while path.steps.last().is_none_or(|step| step.node.header.height > 1) {
            path.descend(known.nodes.get(&PartId::new(id, path.leaf))?.clone(), place).ok()?;
        }
        Some(path)
    }

    pub(super) fn learn_root(&self, key: &[u8], id: Option<(u64, Kind)>) {
        if self.id(key) != id {
            let mut known = self.write();
            match id {
                Some(id) => known.add(key.len()).ids.insert(key.to_vec(), id),
                None => known.ids.remove(key),
            };
        }
    }

    pub(super) fn learn(&self, id: PartId, node: &Node) {
        // Only a top can turn from an inner node into a leaf.
        let inner = (!node.is_leaf()).then_some(&node.bytes);
        if inner.is_none() && id.number() != TOP || self.read().nodes.get(&id).map(|old| &old.bytes) == inner
        {
            return;
        }
        let mut known = self.write();
        let old = known.nodes.remove(&id).map_or(0, |old| old.bytes.len() + OVERHEAD);
        known.bytes -= old;
        if inner.is_some() {
            known.add(node.bytes.len()).nodes.insert(id, node.clone());
        }
    }

    pub(super) fn node(&self, id: PartId) -> Option<Node> {
        self.read().nodes.get(&id).cloned()
    }

    /// The id and the schema of the table that was last seen under `key`, as it is stored and as it reads.
    pub(super) fn table(&self, key: &[u8]) -> Option<(u64, Bytes, Arc<Schema>)> {
        let known = self.read();
        let &(id, _) = known.ids.get(key)?;
        known.tables.get(&id).map(|table| (id, table.stored.clone(), table.schema.clone()))
    }

    pub(super) fn learn_schema(&self, id: u64, stored: &[u8], schema: Arc<Schema>) {
        let table = KnownTable { stored: stored.into(), schema, blind_writes_use_tree: true.into() };
        self.write().add(4 * stored.len()).tables.insert(id, table);
    }

    pub(super) fn blind_writes_use_tree(&self, id: u64) -> bool {
        self.read().tables.get(&id).is_none_or(|table| table.blind_writes_use_tree.load(Relaxed))
    }

    pub(super) fn learn_blind_write(&self, id: u64, used_tree: bool) {
        if let Some(table) = self.read().tables.get(&id) {
            table.blind_writes_use_tree.store(used_tree, Relaxed);
        }
    }

    fn read(&self) -> RwLockReadGuard<'_, Known> {
        self.0.get().read().unwrap_or_else(PoisonError::into_inner)
    }

    fn write(&self) -> RwLockWriteGuard<'_, Known> {
        self.0.get().write().unwrap_or_else(PoisonError::into_inner)
    }

    fn id(&self, key: &[u8]) -> Option<(u64, Kind)> {
        self.read().ids.get(key).copied()
    }
}

impl Known {
    /// Makes room for one more hint.
    fn add(&mut self, bytes: usize) -> &mut Known {
        if self.bytes > MOST_BYTES {
            *self = Known::default();
        }
        self.bytes += bytes + OVERHEAD;
        self
    }
}

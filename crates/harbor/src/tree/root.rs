//! What a collection's key holds.

use super::hints::Hints;
use super::key_sum::KeySum;
use super::node::{MAP_LEAF_BYTES, Node, QUEUE_LEAF_BYTES};
use super::parts::{Growth, PartId, Parts, TALLIES, TOP, is_row_number, malformed};
use super::path::Shape;
use super::schema::row_named_by;
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::error::Result;
use harbor_core::client::{Failure, MAX_OBJECT_BYTES, Mode};
use std::sync::Arc;

/// A large collection's root begins so. A node begins with its height, which is less.
const LARGE: u8 = u8::MAX;
/// It is padded to this, which is more than its deletion adds to the garbage list. So a full cluster allows that.
const LARGE_ROOT_BYTES: usize = 96;
/// A map stays in its root for as long as a Redis hash stays in order, and for as long as one leaf would do.
const SMALL_MAP_ENTRIES: usize = 128;
const SMALL_MAP_BYTES: usize = 20 << 10;
/// A split is put off only so far, since each change copies the whole root.
const OVERFULL_ENTRIES: usize = 2048;
const OVERFULL_BYTES: usize = 256 << 10;
/// Room for an envelope and the framing.
const FRAMING: usize = 64;
/// Room for an envelope, a header, two fences and the framing.
const ENTRY_OVERHEAD: usize = 256;

/// A collection's root, as an operation has left it.
#[derive(Clone)]
pub struct Root {
    pub(super) content: Holding,
    pub(super) kind: Kind,
    pub(super) hints: Option<Arc<Hints>>,
    /// What follows the id in a table's root, or in a stream's. A table is never small, and a small stream has only this.
    pub(super) schema: Bytes,
    /// The length of the collection's key, which shares an object with a small collection.
    key_bytes: usize,
    pub(super) key_sum: KeySum,
    /// The entries and the bytes that it had when it was opened, if it was small.
    at_first: (usize, usize),
    changed: bool,
}

#[derive(Clone)]
pub(super) enum Holding {
    Small(Node),
    /// With the collection's id, which is never 0 and never used again.
    Large(u64),
}

impl Root {
    /// `stored` is the value of `key`. A missing key is an empty collection.
    pub fn open(key: &[u8], kind: Kind, stored: Option<Bytes>, hints: Option<Arc<Hints>>) -> Result<Root> {
        let schema = match kind {
            Kind::Table => stored.as_ref().map(|root| root.share(schema_in(root))),
            Kind::Stream => stored.as_ref().map(stream_in),
            _ => None,
        };
        let content = match stored {
            None => Holding::Small(Node::empty(0)),
            Some(bytes) => match large(&bytes) {
                Some(id) => Holding::Large(id),
                None if kind == Kind::Stream => Holding::Small(Node::empty(0)),
                None => {
                    Holding::Small(Some(Node::parse(bytes)?).filter(Node::is_leaf).ok_or_else(malformed)?)
                }
            },
        };
        let at_first = if let Holding::Small(node) = &content { (node.len(), node.size()) } else { (0, 0) };
        let root = Root {
            content,
            kind,
            hints,
            schema: schema.unwrap_or_default(),
            at_first,
            key_bytes: key.len(),
            key_sum: KeySum::of(key),
            changed: false,
        };
        root.hints.iter().for_each(|hints| hints.learn_root(key, root.id().map(|id| (id, kind))));
        Ok(root)
    }

    /// The kind that its key has.
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// Whether its key must be written. A change to a large collection seldom changes its root.
    pub fn has_changed(&self) -> bool {
        self.changed
    }

    /// What its key is to hold: nothing, if the collection is empty.
    pub fn bytes(&self) -> Option<Bytes> {
        match &self.content {
            Holding::Small(_) if self.kind == Kind::Stream => Some(self.schema.clone()),
            Holding::Small(node) => (node.len() > 0).then(|| node.bytes.clone()),
            Holding::Large(id) => Some(with_schema(*id, &self.schema)),
        }
    }

    /// Whether it has no entries. That takes no part to tell.
    pub fn is_empty(&self) -> bool {
        matches!(&self.content, Holding::Small(node) if node.len() == 0)
    }

    /// Whether it is all in one object.
    pub fn is_small(&self) -> bool {
        self.id().is_none()
    }

    pub(super) fn id(&self) -> Option<u64> {
        if let Holding::Large(id) = self.content { Some(id) } else { None }
    }

    pub(super) fn set(&mut self, content: Holding) {
        (self.content, self.changed) = (content, true);
    }

    pub(super) fn set_schema(&mut self, schema: Bytes) {
        (self.schema, self.changed) = (schema, true);
    }

    /// Whether it can become small again. It cannot if it was moved to a longer key, beside which `node` has no room.
    pub(super) fn can_hold(&self, node: &Node) -> bool {
        match self.kind {
            Kind::Table => false,
            Kind::Stream => node.len() == 0,
            _ => self.is_small() || node.len() == 0 || self.has_room_for(node),
        }
    }

    /// Whether it is to stay small, though `node` is overfull. Only growth splits it, for a full cluster refuses a split.
    pub(super) fn puts_off_split(&self, parts: &dyn Parts, node: &Node) -> bool {
        // In a full cluster a command may double it, and then remove as much.
        let times = if parts.is_full() { 2 } else { usize::from(parts.puts_off_splits()) };
        let is_modest = node.len() <= times * OVERFULL_ENTRIES && node.size() <= times * OVERFULL_BYTES;
        let has_grown = node.len() > self.at_first.0 || node.size() > self.at_first.1;
        self.is_small() && self.has_room_for(node) && (!has_grown || times > 0 && is_modest)
    }

    /// All of it, if it is overfull, and has been moved to a key beside which it has no room.
    pub(super) fn misfit(&self) -> Option<Node> {
        let Holding::Small(node) = &self.content else { return None };
        (!self.has_room_for(node) && overfills_root(Shape::of(self.kind), node)).then(|| node.clone())
    }

    pub(super) fn has_room_for(&self, node: &Node) -> bool {
        self.has_room_for_bytes(node.bytes.len())
    }

    pub(super) fn has_room_for_bytes(&self, bytes: usize) -> bool {
        self.key_bytes + bytes + FRAMING <= MAX_OBJECT_BYTES
    }

    /// Any entry may come to be the only one, and so to lie in the root.
    pub(super) fn check_room(&self, entry_bytes: usize) -> Result<()> {
        let fits = self.key_bytes + entry_bytes.max(64 << 10) + ENTRY_OVERHEAD <= MAX_OBJECT_BYTES;
        if fits { Ok(()) } else { Err(Failure::TooLarge.into()) }
    }
}

/// Whether a collection of this shape is too large for its root, if this is all of it.
pub(super) fn overfills_root(shape: Shape, node: &Node) -> bool {
    let is_few = node.len() <= SMALL_MAP_ENTRIES && node.size() <= SMALL_MAP_BYTES;
    match shape {
        Shape::Sequence => node.is_overfull(QUEUE_LEAF_BYTES),
        Shape::Plain | Shape::Ranked => !is_few && node.is_overfull(MAP_LEAF_BYTES),
    }
}

pub(crate) fn large_root(id: u64) -> Bytes {
    let mut bytes = [0; LARGE_ROOT_BYTES];
    bytes[0] = LARGE;
    bytes[1..9].copy_from_slice(&id.to_be_bytes());
    Bytes::from(&bytes[..])
}

fn with_schema(id: u64, schema: &[u8]) -> Bytes {
    Bytes::from(&[&large_root(id), schema].concat()[..])
}

pub(super) fn schema_in(root: &[u8]) -> &[u8] {
    root.get(LARGE_ROOT_BYTES..).unwrap_or_default()
}

/// All that a stream's root holds but the id.
pub(super) fn stream_in(root: &Bytes) -> Bytes {
    if large(root).is_some() { root.share(schema_in(root)) } else { root.clone() }
}

/// That root of a large collection, with another id. It is no longer, so it still fits beside its key.
pub(super) fn with_id(root: &[u8], id: u64) -> Bytes {
    Bytes::from(&with_schema(id, schema_in(root))[..root.len()])
}

fn large(root: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(*root.strip_prefix(&[LARGE])?.first_chunk()?)).filter(|&id| id != 0)
}

/// The id of the large collection whose root this value is, if it is one.
pub(crate) fn id_of(kind: Kind, value: &[u8]) -> Option<u64> {
    kind.is_collection().then(|| large(value)).flatten()
}

/// Whether this value is the root of a collection that has parts. Such a value may be moved to another key, but only
/// [`copy`] can copy it.
pub fn is_large(kind: Kind, value: &[u8]) -> bool {
    id_of(kind, value).is_some()
}

/// Whether this value is the root of a collection that has parts, or whose split has been [put off](Parts::puts_off_splits).
pub fn needs_parts(kind: Kind, value: &Bytes) -> bool {
    let is_overfull = |node| overfills_root(Shape::of(kind), &node);
    is_large(kind, value)
        || kind.is_collection() && kind != Kind::Stream && Node::parse(value.clone()).is_ok_and(is_overfull)
}

/// Copies all the parts of a large collection, and returns the copy's root. So it must fit in a transaction twice over.
pub fn copy(parts: &mut dyn Parts, root: &[u8]) -> Result<Bytes> {
    let (from, to) = (large(root).ok_or_else(malformed)?, parts.fresh_id());
    if let Some(noted) = parts.later_growth()
        && let Some(&growth) = noted.iter().find(|it| it.tally.collection() == from)
    {
        noted.push(Growth { tally: PartId::new(to, growth.tally.number()), ..growth });
    }
    let (mut level, mut height) = (Vec::from_iter(TOP..=TALLIES), u8::MAX);
    while !level.is_empty() {
        let both =
            |&number| [(PartId::new(from, number), Mode::Read), (PartId::new(to, number), Mode::Write)];
        parts.prefetch_parts(&Vec::from_iter(level.iter().flat_map(both)))?;
        let above = height;
        for number in std::mem::take(&mut level) {
            let Some(bytes) = parts.part(PartId::new(from, number), Mode::Read)? else { continue };
            let node =
                Some(Node::parse(bytes)?).filter(|node| node.header.height < above).ok_or_else(malformed)?;
            if !node.is_leaf() {
                height = node.header.height;
            }
            level.extend(below(number, &node));
            parts.set_part(PartId::new(to, number), Some(node.bytes))?;
        }
    }
    Ok(with_schema(to, schema_in(root)))
}

/// The parts that the part `number` leads to: an inner node's children, or the rows in a table's leaf.
///
/// A leaf does not say whose it is, so an entry of another kind of collection may look like a row's. But that
/// collection has no part with such a number.
pub(super) fn below(number: u64, node: &Node) -> Vec<u64> {
    match node.is_leaf() {
        true if is_row_number(number) => Vec::new(),
        true => node.iter().filter_map(row_named_by).collect(),
        false => node.children().map(|(_, child)| child.number).collect(),
    }
}

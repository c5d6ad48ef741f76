//! Building a large collection anew from parts that may be missing, or of different ages.
//!
//! Such parts cannot be left as they are: counts would be wrong, and a split could give out a name that is taken.
//!
//! A parent holds each child's [checksum](super::path::Shape::checksum). A salvage follows only links that match, and
//! sets the rest aside. A link of an older format has no checksum, and only the moments of its parts can prove it.
//!
//! Invariant: no item is kept twice, out of order, or though the write that removed it is left. `journal/salvage.md` has
//! the reasons.

mod counted;
mod plain;
mod rootless;
#[cfg(test)]
mod tests;

pub(crate) use rootless::{LoggedLives, Outlived, Rootless};

use super::garbage;
use super::map::RawMap;
use super::memory::MemoryParts;
use super::node::Node;
use super::parts::{PartId, Parts, TALLIES, TOP};
use super::path::End;
use super::queue::RawQueue;
use super::root::{Holding, Root, id_of};
use super::stream::OldStream;
use super::table::OldTable;
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::error::Result;
use harbor_core::salvage::Moment;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

/// A part, and the last moment at which it is known to have been so.
type Dated = (Moment, Node);
/// Keys with their values. Where a map's key comes twice, the later counts.
type Items = Vec<(Bytes, Bytes)>;

/// What is left of all large collections.
pub(crate) struct OldParts {
    /// By their collections' ids, and then by their numbers.
    collections: BTreeMap<u64, BTreeMap<u64, Dated>>,
    /// The collections of which the garbage list has a leaf.
    dropped: BTreeSet<u64>,
    /// See [`Rootless::last_written`].
    last_written: BTreeMap<u64, Moment>,
    last_gap: Option<u64>,
}

/// The parts that are left of one.
struct Wreckage {
    kind: Kind,
    parts: BTreeMap<u64, Dated>,
    /// No write to it after this moment is left.
    newest: Moment,
    /// The first epoch of the last gap. With no gap the parts are all of one state, whatever their moments, unless
    /// a forced start has gone over one.
    last_gap: Option<u64>,
}

/// What they hold.
pub(crate) struct Remains {
    kind: Kind,
    kept: Items,
    /// What is not proved to belong in it.
    aside: Items,
    /// What its root has said besides.
    former: Option<Former>,
    /// Whether its parts do not fit together.
    pub is_damaged: bool,
}

#[derive(Clone)]
enum Former {
    /// Its items are its rows.
    Table(OldTable),
    /// Its items are its records, and only entries are set aside.
    Stream(OldStream),
}

impl Remains {
    /// The items that are set aside, as a collection of the same kind, and their number.
    pub fn unplaced(&self) -> Option<(Remains, usize)> {
        let (kind, kept, former) = (self.kind, self.aside.clone(), self.former.clone());
        let count = if kind == Kind::SortedSet { counted::members(&kept).len() } else { kept.len() };
        (count > 0).then_some((Remains { kind, kept, aside: Vec::new(), former, is_damaged: false }, count))
    }

    /// Writes the collection to `new`, and returns its root, unless nothing is left of it.
    pub fn rebuild(&self, new: &mut dyn Parts, key: &[u8]) -> Result<Option<Bytes>> {
        match &self.former {
            Some(Former::Table(table)) => {
                return table.rebuild(new, key, &self.kept).map(|root| root.bytes());
            }
            Some(Former::Stream(stream)) => return stream.rebuild(new, key, &self.kept),
            None => {}
        }
        // It may have been moved to a key beside which its largest entry has no room.
        let filled = self.fill(new, Root::open(b"", self.kind, None, None)?)?;
        let root = Root::open(key, self.kind, filled.bytes(), None)?;
        let all = match &root.content {
            Holding::Small(all) if all.len() > 0 && !root.has_room_for(all) => all.clone(),
            _ => return Ok(root.bytes()),
        };
        if self.kind == Kind::List {
            let mut queue = RawQueue::new(root);
            queue.make_large(new, &all).map(|()| queue.root().bytes())
        } else {
            let mut map = RawMap::new(root);
            map.make_large(new, all).map(|()| map.root().bytes())
        }
    }

    fn fill(&self, new: &mut dyn Parts, root: Root) -> Result<Root> {
        if self.kind == Kind::List {
            let mut queue = RawQueue::new(root);
            for items in self.kept.chunks(256) {
                queue.push(new, End::Back, &Vec::from_iter(items.iter().map(|(_, item)| item)))?;
            }
            return Ok(queue.root().clone());
        }
        let mut map = RawMap::new(root);
        if self.kind == Kind::SortedSet {
            let members = counted::members(&self.kept).into_iter();
            map.set_scores(new, &members.map(|(name, score)| (name, Some(score))).collect())?;
        } else {
            self.kept.iter().try_for_each(|(key, value)| map.insert(new, key, value).map(drop))?;
        }
        Ok(map.root().clone())
    }
}

impl OldParts {
    /// `last_gap` is the first epoch of the log's last gap, if it has any.
    pub fn new(parts: impl Iterator<Item = (PartId, Moment, Bytes)>, last_gap: Option<u64>) -> OldParts {
        let mut old = OldParts {
            collections: BTreeMap::new(),
            dropped: BTreeSet::new(),
            last_written: BTreeMap::new(),
            last_gap,
        };
        for (id, moment, bytes) in parts {
            let collection = old.collections.entry(id.collection()).or_default();
            collection.extend(Node::parse(bytes).ok().map(|node| (id.number(), (moment, node))));
        }
        old.drop_garbage();
        old
    }

    /// The collector may have freed a collection's newest parts, and left one whose deletion is lost. That is not current.
    pub fn knowing(self, log: &Rootless) -> OldParts {
        OldParts { last_written: log.last_written.clone(), ..self }
    }

    /// Leaves out what the garbage list leads to. A part that is older than the list stays, unless its whole collection
    /// was dropped: a lost write may have moved items out of it, and only then dropped it.
    fn drop_garbage(&mut self) {
        let mut due = vec![(garbage::LIST, None)];
        while let Some((id, listed)) = due.pop() {
            let Some(parts) = self.collections.get_mut(&id.collection()) else { continue };
            let listed = listed.filter(|_| id.number() != TOP && !id.lists_garbage());
            if parts.get(&id.number()).is_some_and(|&(moment, _)| Some(moment) < listed) {
                self.dropped.insert(id.collection());
                continue;
            }
            match parts.remove(&id.number()) {
                Some((moment, list)) if id.lists_garbage() => {
                    due.extend(garbage::decode(&list).map(|id| (id, self.last_gap.and(Some(moment)))))
                }
                Some((_, leaf)) if leaf.is_leaf() => _ = self.dropped.insert(id.collection()),
                Some((_, inner)) => due.extend(
                    inner.children().map(|(_, child)| (PartId::new(id.collection(), child.number), listed)),
                ),
                None => {}
            }
        }
        self.collections.remove(&garbage::LIST.collection());
    }

    /// For each collection that has been neither taken out nor dropped, how many entries its leaves hold. Its top may be
    /// lost with its key, since one write makes both.
    pub fn untaken(&self) -> Vec<usize> {
        let counted = self.collections.iter().filter_map(|(id, parts)| {
            let count = parts.values().filter(|(_, node)| node.is_leaf()).map(|(_, leaf)| leaf.len()).sum();
            (parts.contains_key(&TOP) || count > 0 && !self.dropped.contains(id)).then_some(count)
        });
        counted.collect()
    }

    /// All the items of a value that is [outlived](Outlived), set aside: any of them may have been removed since.
    pub fn take_outlived(&mut self, kind: Kind, value: &[u8]) -> Option<Remains> {
        if kind == Kind::Stream {
            let remains = self.take_stream(value, Moment::default());
            let aside = OldStream::entries_of([remains.kept, remains.aside].concat());
            return Some(Remains { kept: Vec::new(), aside, is_damaged: true, ..remains });
        }
        let large = self.take_by_root(kind, value, Moment::default());
        let former = large.as_ref().and_then(|remains| remains.former.clone());
        let aside = match large {
            Some(remains) => [remains.kept, remains.aside].concat(),
            None => items_of([&(Moment::default(), Node::parse(value.into()).ok()?)]),
        };
        Some(Remains { kind, kept: Vec::new(), aside, former, is_damaged: true })
    }

    /// Takes out the large collection whose root this value is, if it is one. The key is known to have held that at this moment.
    pub fn take_by_root(&mut self, kind: Kind, root: &[u8], moment: Moment) -> Option<Remains> {
        let id = id_of(kind, root)?;
        if kind == Kind::Stream {
            return Some(self.take_stream(root, moment));
        } else if kind != Kind::Table {
            return Some(self.take(kind, id));
        }
        let table = OldTable::of(root);
        let (kept, aside, is_damaged) = table.sort_out(&self.collections.remove(&id).unwrap_or_default());
        Some(Remains { kind, kept, aside, former: Some(Former::Table(table)), is_damaged })
    }

    fn take_stream(&mut self, root: &[u8], moment: Moment) -> Remains {
        let parts = id_of(Kind::Stream, root).and_then(|id| self.collections.remove(&id)).unwrap_or_default();
        let (stream, kept, aside, is_damaged) =
            OldStream::sort_out(&root.into(), &parts, self.last_gap.and(Some(moment)));
        Remains { kind: Kind::Stream, kept, aside, former: Some(Former::Stream(stream)), is_damaged }
    }

    fn take(&mut self, kind: Kind, id: u64) -> Remains {
        let parts = self.collections.remove(&id).unwrap_or_default();
        let moments = parts.values().map(|(moment, _)| moment).chain(self.last_written.get(&id));
        let newest = moments.max().copied().unwrap_or_default();
        let wreckage = Wreckage { kind, parts, newest, last_gap: self.last_gap };
        match kind {
            Kind::List | Kind::SortedSet => counted::sort_out(&wreckage),
            _ => plain::sort_out(&wreckage),
        }
    }
}

impl Wreckage {
    /// As a collection that has the parts of these numbers.
    fn open(&self, numbers: impl RangeBounds<u64>) -> (Root, MemoryParts) {
        let mut root = Root::open(b"", self.kind, None, None).expect("it has nothing to parse");
        root.set(Holding::Large(1));
        let (mut parts, wanted) = (MemoryParts::default(), self.parts.range(numbers));
        parts.parts.extend(wanted.map(|(&number, (_, node))| (PartId::new(1, number), node.bytes.clone())));
        (root, parts)
    }

    /// How many entries it says that it has.
    fn stored_len(&self) -> Option<usize> {
        let (root, mut counts) = self.open(TOP..=TALLIES);
        match self.kind {
            Kind::List => RawQueue::new(root).len(&mut counts).ok(),
            _ => RawMap::new(root).len(&mut counts).ok(),
        }
    }
}

fn items_of<'a>(leaves: impl IntoIterator<Item = &'a Dated>) -> Items {
    leaves.into_iter().flat_map(|(_, leaf)| leaf.shared(0..leaf.len())).collect()
}

#[cfg(test)]
impl MemoryParts {
    /// A map that is one leaf of one entry, however large. Returns its root.
    pub(crate) fn forge_map(&mut self, value: &[u8]) -> Bytes {
        let mut map = RawMap::new(Root::open(&vec![0; 1 << 20], Kind::Map, None, None).unwrap());
        map.make_large(self, Node::empty(0).splice(0..0, [(&b"ship"[..], value)])).unwrap();
        map.root().bytes().unwrap()
    }
}

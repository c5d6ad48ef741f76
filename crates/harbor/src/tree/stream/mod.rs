//! A stream: entries with rising ids, and the groups that share them out. Redis's commands and the typed stream are both made of this.
//!
//! It is an ordered set of [records](records): its entries, its groups, their consumers, and what those have yet to
//! acknowledge. It counts as Redis 7.0 does. `journal/streams.md` has the reasons.

mod groups;
mod id;
mod importing;
pub(super) mod keys;
mod mending;
mod pending;
pub(super) mod records;
mod staying;
#[cfg(test)]
mod tests;

pub use groups::{Consumer, Group};
pub use id::StreamId;
pub(super) use mending::OldStream;
pub use pending::{Claim, Claimed, Delivery};
pub use records::StreamHead;

use super::node::Node;
use super::parts::{PartId, Parts};
use super::range::Direction;
use super::root::{Root, id_of, schema_in};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::error::{Error, Result};
use harbor_core::client::Mode;
use records::Records;
use std::ops::RangeInclusive;

/// An id, with a [stored item](crate::collections::Item::stored).
pub type RawEntry = (StreamId, Bytes);

/// A stream, opened for one transaction. Whatever changes it does so within [`RawStream::change`].
#[derive(Clone)]
pub struct RawStream(Records);

/// Which id a new entry gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NewId {
    /// The first of this time, or else the next after the last. So ids rise whatever the clocks say.
    ByClock(u64),
    /// The next one of this time.
    At(u64),
    /// This one.
    Exactly(StreamId),
}

/// Which entries trimming leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keep {
    /// The last so many.
    Last(usize),
    /// Those from this id on.
    From(StreamId),
}

/// The top to read this root with, if its tree is gone and format 31 may have emptied that.
pub(crate) fn emptied_top(kind: Kind, root: &[u8]) -> Option<(PartId, Bytes)> {
    let id = id_of(kind, root).filter(|_| kind == Kind::Stream && records::is_unsure(schema_in(root)))?;
    Some((PartId::top(id), Node::empty(0).bytes))
}

impl RawStream {
    /// Opens the stream that has this root.
    pub fn open(parts: &mut dyn Parts, root: Root) -> Result<RawStream> {
        Records::open(parts, root).map(RawStream)
    }

    /// Runs `work` on the stream under `key`. Also returns what that key must then hold, if it has changed.
    ///
    /// Even work that changes nothing for its caller may write to the tree, so no caller may decide that. A stream that
    /// is missing stays so, unless it gains an entry, a group or a last id.
    pub fn change<P: Parts, T, E: From<Error>>(
        parts: &mut P,
        (key, root): (&[u8], Root),
        work: impl FnOnce(&mut P, &mut RawStream) -> Result<T, E>,
    ) -> Result<(T, Option<Root>), E> {
        let mut stream = RawStream::open(parts, root)?;
        if stream.0.has_lost_groups {
            stream.recount_groups(parts)?;
        }
        let result = work(parts, &mut stream)?;
        Ok((result, stream.0.finish(parts, key)?.then(|| stream.0.into_root())))
    }

    /// Unlike other collections, a stream that is empty still exists.
    pub fn exists(&self) -> bool {
        self.0.exists()
    }

    /// How many entries it has. That takes no part to tell.
    pub fn length(&self) -> usize {
        self.0.entry_count()
    }

    /// What it counts.
    pub fn head(&self) -> &StreamHead {
        &self.0.head
    }

    /// Has it exist, though it may have nothing in it.
    pub fn create(&mut self) {
        self.0.create();
    }

    /// Adds entries, and returns their ids. `None` if one would not be greater than the last, and then it adds none.
    pub fn add<T: AsRef<[u8]>>(&mut self, entries: &[(NewId, T)]) -> Result<Option<Vec<StreamId>>> {
        let mut last = self.head().last_id;
        let ids = entries.iter().map(|(new, _)| {
            last = match *new {
                NewId::ByClock(millis) if millis <= last.millis => last.next(),
                NewId::At(millis) if millis == last.millis => last.next().filter(|id| id.millis == millis),
                NewId::ByClock(millis) | NewId::At(millis) => Some(StreamId { millis, sequence: 0 }),
                NewId::Exactly(id) => Some(id),
            }
            .filter(|&id| id > last)?;
            Some(last)
        });
        let Some(ids) = ids.collect::<Option<Vec<_>>>() else { return Ok(None) };
        let keys = Vec::from_iter(ids.iter().map(|&id| keys::entry(id)));
        self.0.append(keys.iter().zip(entries).map(|(key, (_, item))| (&key[..], item.as_ref())))?;
        let head = &mut self.0.head;
        (head.last_id, head.entries_added) = (last, head.entries_added.saturating_add(ids.len() as u64));
        Ok(Some(ids))
    }

    /// The first `limit` entries with these ids, from either side.
    pub fn range(
        &self,
        parts: &mut dyn Parts,
        ids: RangeInclusive<StreamId>,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<RawEntry>> {
        let found = self.0.range(parts, &keys::of_ids(&[keys::ENTRY], &ids), direction, limit)?;
        Ok(found.into_iter().map(|(key, item)| (StreamId::ending(&key), item)).collect())
    }

    /// The first `limit` entries after this id.
    pub fn after(&self, parts: &mut dyn Parts, id: StreamId, limit: usize) -> Result<Vec<RawEntry>> {
        id.next().map_or(Ok(Vec::new()), |first| {
            self.range(parts, first..=StreamId::MAX, Direction::Forward, limit)
        })
    }

    /// The first entry in that direction.
    pub fn outermost(&self, parts: &mut dyn Parts, direction: Direction) -> Result<Option<RawEntry>> {
        Ok(self.range(parts, StreamId::ZERO..=StreamId::MAX, direction, 1)?.pop())
    }

    /// The item of each id that it has.
    pub fn items(&self, parts: &mut dyn Parts, ids: &[StreamId], mode: Mode) -> Result<Vec<Option<Bytes>>> {
        self.0.get_all(parts, &Vec::from_iter(ids.iter().map(|&id| keys::entry(id))), mode)
    }

    /// Returns how many of these it had. One that is pending stays so, without its item.
    pub fn delete(&mut self, parts: &mut dyn Parts, ids: &[StreamId]) -> Result<usize> {
        let found = ids.iter().zip(self.items(parts, ids, Mode::Write)?);
        let changes =
            super::Changes::from_iter(found.filter_map(|(&id, it)| it.map(|_| (keys::entry(id), None))));
        self.0.change(parts, &changes)?;
        let greatest = changes.last_key_value().map(|(key, _)| StreamId::ending(key));
        self.0.head.greatest_deleted = self.0.head.greatest_deleted.max(greatest.unwrap_or_default());
        Ok(changes.len())
    }

    /// Removes the first entries, at most so many, and returns their number. If it `may_wait`, a few of them
    /// keep their memory until more are added, so that a stream which is trimmed with each entry needs no trip for that.
    pub fn trim(&mut self, parts: &mut dyn Parts, keep: Keep, most: usize, may_wait: bool) -> Result<usize> {
        let count = match keep {
            Keep::Last(count) => self.length().saturating_sub(count),
            Keep::From(id) => self.0.entries_before(parts, id)?,
        };
        self.0.trim(parts, count.min(most), may_wait).map(|()| count.min(most))
    }

    /// Sets what it counts. No entry may be later than the new last id.
    pub fn set_head(&mut self, parts: &mut dyn Parts, change: impl FnOnce(&mut StreamHead)) -> Result<()> {
        // Their ids may now be given out again.
        self.0.free_trimmed(parts)?;
        change(&mut self.0.head);
        Ok(())
    }
}

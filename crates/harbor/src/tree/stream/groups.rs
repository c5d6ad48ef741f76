//! A stream's groups and their consumers.

use super::keys::{self, CONSUMER, GROUP, OWNED, PENDING};
use super::{RawStream, StreamId};
use crate::error::Result;
use crate::tree::batch::Changes;
use crate::tree::parts::{Parts, malformed};
use crate::tree::range::Direction;
use harbor_core::client::Mode;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// Consumers that share a stream's entries out, so that each goes to one of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Group {
    #[serde(skip)]
    pub name: Vec<u8>,
    /// It delivers the entries after this one next.
    pub last_delivered: StreamId,
    /// How many entries had ever been added, up to that one. It is not always known.
    pub entries_read: Option<u64>,
    /// How many entries it has delivered that are not acknowledged.
    pub pending: u64,
    /// How many consumers it has.
    pub consumers: u64,
}

/// One of a group's consumers. It exists once it has been given an entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Consumer {
    #[serde(skip)]
    pub name: Vec<u8>,
    /// When it last read or claimed, in Unix milliseconds.
    pub seen: i64,
    /// How many entries it has yet to acknowledge.
    pub pending: u64,
}

pub(super) fn encode(record: &impl Serialize) -> Option<Vec<u8>> {
    Some(postcard::to_stdvec(record).expect("a vector grows"))
}

pub(super) fn decode<T: DeserializeOwned>(stored: &[u8]) -> Result<T> {
    postcard::from_bytes(stored).map_err(|_| malformed())
}

impl Group {
    /// One that has no consumers yet.
    pub fn new(name: &[u8], last_delivered: StreamId, entries_read: Option<u64>) -> Group {
        Group { name: name.into(), last_delivered, entries_read, ..Group::default() }
    }
}

impl RawStream {
    /// The group of this name. `mode` says whether it may then be changed.
    pub fn group(&self, parts: &mut dyn Parts, name: &[u8], mode: Mode) -> Result<Option<Group>> {
        let stored = self.0.get_all(parts, &[keys::group(name)], mode)?.remove(0);
        stored.map(|stored| Ok(Group { name: name.into(), ..decode(&stored)? })).transpose()
    }

    /// All, by their names.
    pub fn groups(&self, parts: &mut dyn Parts) -> Result<Vec<Group>> {
        let all = self.0.range(parts, &keys::under(vec![GROUP]), Direction::Forward, usize::MAX)?;
        all.iter().map(|(key, stored)| Ok(Group { name: key[1..].into(), ..decode(stored)? })).collect()
    }

    /// Adds a group, or stores where one has been moved to.
    pub fn put_group(&mut self, parts: &mut dyn Parts, group: &Group) -> Result<()> {
        let group = self.with_orphans(parts, group.clone())?;
        self.0.change(parts, &Changes::from([(keys::group(&group.name), encode(&group))]))
    }

    /// With its consumers, and all that is pending, however much.
    pub fn remove_group(&mut self, parts: &mut dyn Parts, name: &[u8]) -> Result<()> {
        for section in [OWNED, PENDING, CONSUMER] {
            self.0.remove_range(parts, &keys::under(keys::prefix(section, &[name])))?;
        }
        self.0.change(parts, &Changes::from([(keys::group(name), None)]))
    }

    /// A group's consumer of this name.
    pub fn consumer(&self, parts: &mut dyn Parts, group: &Group, name: &[u8]) -> Result<Option<Consumer>> {
        let stored = self.0.get_all(parts, &[keys::consumer(&group.name, name)], Mode::Read)?.remove(0);
        stored.map(|stored| Ok(Consumer { name: name.into(), ..decode(&stored)? })).transpose()
    }

    /// All of a group's, by their names.
    pub fn consumers(&self, parts: &mut dyn Parts, group: &Group) -> Result<Vec<Consumer>> {
        let keys = keys::under(keys::consumer(&group.name, b""));
        let all = self.0.range(parts, &keys, Direction::Forward, usize::MAX)?;
        let name = |key: &[u8]| key.get(keys.start.len()..).unwrap_or_default().into();
        all.iter().map(|(key, stored)| Ok(Consumer { name: name(key), ..decode(stored)? })).collect()
    }

    /// How many entries the group has yet to deliver. As in Redis, deletions among those may hide that.
    pub fn lag(&self, parts: &mut dyn Parts, group: &Group) -> Result<Option<i64>> {
        let mut counter = Counter { stream: self, first_id: None };
        let read = match group.entries_read {
            _ if self.head().entries_added == 0 => Some(0),
            Some(read) if !counter.has_deletions_from(parts, group.last_delivered)? => Some(read),
            _ => counter.added_through(parts, group.last_delivered)?,
        };
        Ok(read.map(|read| self.head().entries_added.wrapping_sub(read) as i64))
    }

    /// Format 31 could lose a group's record, and keep its consumers and pending entries. A new group of that name has those.
    pub(super) fn with_orphans(&self, parts: &mut dyn Parts, group: Group) -> Result<Group> {
        if group.consumers == 0 { self.recounted(parts, group) } else { Ok(group) }
    }

    /// For the groups that format 31 has begun again, and so without those.
    pub(super) fn recount_groups(&mut self, parts: &mut dyn Parts) -> Result<()> {
        self.groups(parts)?.into_iter().try_for_each(|group| {
            let group = self.recounted(parts, group)?;
            self.put_group(parts, &group)
        })
    }

    fn recounted(&self, parts: &mut dyn Parts, group: Group) -> Result<Group> {
        let mut count = |section| self.0.count(parts, &keys::under(keys::prefix(section, &[&group.name])));
        Ok(Group { consumers: count(CONSUMER)? as u64, pending: count(PENDING)? as u64, ..group })
    }

    /// Moves the group on, over these entries.
    pub(super) fn advance(
        &self,
        parts: &mut dyn Parts,
        group: &mut Group,
        ids: impl Iterator<Item = StreamId>,
    ) -> Result<()> {
        let mut counter = Counter { stream: self, first_id: None };
        for id in ids {
            group.entries_read = match group.entries_read {
                Some(read) if !counter.has_deletions_from(parts, id)? => Some(read.saturating_add(1)),
                _ => counter.added_through(parts, id)?,
            };
            group.last_delivered = id;
        }
        Ok(())
    }
}

/// Tells an entry's place among all that were ever added. It reads the first entry only if it must.
struct Counter<'a> {
    stream: &'a RawStream,
    first_id: Option<StreamId>,
}

impl Counter<'_> {
    fn first_id(&mut self, parts: &mut dyn Parts) -> Result<StreamId> {
        if self.first_id.is_none() {
            self.first_id = self.stream.outermost(parts, Direction::Forward)?.map(|(id, _)| id);
        }
        Ok(self.first_id.unwrap_or_default())
    }

    fn has_deletions_from(&mut self, parts: &mut dyn Parts, id: StreamId) -> Result<bool> {
        let deleted = self.stream.head().greatest_deleted;
        let may_have = deleted != StreamId::ZERO && id <= deleted && self.stream.length() > 0;
        Ok(may_have && self.first_id(parts)? <= deleted)
    }

    fn added_through(&mut self, parts: &mut dyn Parts, id: StreamId) -> Result<Option<u64>> {
        let (head, length) = (self.stream.head(), self.stream.length() as u64);
        if head.entries_added == 0 || id == head.last_id || length == 0 && id < head.last_id {
            return Ok(Some(head.entries_added));
        }
        if id > head.last_id {
            return Ok(None);
        }
        let first = self.first_id(parts)?;
        let is_whole = head.greatest_deleted == StreamId::ZERO || head.greatest_deleted < first;
        Ok((is_whole && id <= first)
            .then(|| head.entries_added.saturating_sub(length) + u64::from(id == first)))
    }
}

//! Where a stream's records are kept: the recent ones in its root, and the older ones in a ranked tree.
//!
//! Writers of one stream take turns anyway, so each finds all that it needs in the root, and makes no trip. From time to
//! time a *spill* moves records to the tree, as a rule in a transaction of its own.
//!
//! Invariants: a record is in the root or in the tree, never in both. Every entry in the root comes after all in the tree.
//! Whoever writes a part writes the root too, whose counts are then [those of the tree](OlderRecords::count).

mod insertion;

use super::id::StreamId;
use super::keys::{self, ENTRY, PENDING};
use super::staying::{Staying, steps};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::error::Result;
use crate::tree::batch::{Changes, changed};
use crate::tree::garbage;
use crate::tree::map::RawMap;
use crate::tree::node::Node;
use crate::tree::parts::{PartId, Parts, Split, TOP, fresh_number, malformed};
use crate::tree::path::{Shape, Target};
use crate::tree::range::{Direction, Found, Query};
use crate::tree::root::{Holding, Root};
use harbor_core::client::Mode;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

/// A run that has added so many steps by itself spills at once.
const MOST_STEPS_ALONE: usize = 4;
/// A spill queues behind all of a busy stream's writers, and each adds an entry. At this size they spill themselves.
const MOST_ROOT_BYTES: usize = 512 << 10;
/// How many names a spill declares for new leaves. The spills that are queued before it take some.
const NAMES_AHEAD: u32 = 12;
/// So many trimmed entries may wait in the tree, and so many bytes of them. A spill frees them at a quarter of that.
const MOST_TRIMMED: usize = 2048;
const MOST_TRIMMED_BYTES: usize = 4 << 20;
/// What the stored form begins with, unlike the root of a large collection.
const FORM: u8 = 1;
/// The same, if format 31 wrote it. Its tree may then have lost records that it still counts.
const UNSURE_FORM: u8 = 0;

#[derive(Clone)]
pub(super) struct Records {
    pub head: StreamHead,
    recent: Node,
    /// Its root is the stream's. It is small while it is empty.
    tree: RawMap,
    as_opened: (StreamHead, Node),
    /// Whether the tree had fewer groups' records than the root said.
    pub has_lost_groups: bool,
}

/// What a stream counts. It comes before the recent records.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamHead {
    /// No entry that it has ever had is later, unless somebody has set this back.
    pub last_id: StreamId,
    /// Of the entries that were deleted by their ids, and not by trimming.
    pub greatest_deleted: StreamId,
    /// All that it has ever had.
    pub entries_added: u64,
    pub(in crate::tree) older: OlderRecords,
}

/// What is known of the tree without reading it. In their order there, it has so many records of each sort.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::tree) struct OlderRecords {
    pub of_groups: usize,
    /// Entries that no longer count.
    pub trimmed: usize,
    pub entries: usize,
    /// No entry there is later, and no pending one.
    last_entry: StreamId,
    last_pending: Option<StreamId>,
    /// Whether any group or consumer may be there.
    has_names: bool,
    largest_entry_bytes: usize,
    /// The number of the last leaf at the last spill, and how many names it had given out.
    last_leaf: (u64, u32),
    /// Of the top. By this a salvage tells that the root and the tree belong together.
    pub checksum: u32,
}

impl OlderRecords {
    /// How many records the tree has.
    pub fn count(&self) -> usize {
        self.of_groups + self.trimmed + self.entries
    }
}

/// What follows the id in a stream's root, or is all of it. A missing key has no bytes.
pub(in crate::tree) fn parse(stored: &Bytes) -> Result<(StreamHead, Node)> {
    if stored.is_empty() {
        return Ok((StreamHead::default(), Node::empty(0)));
    }
    let ((form, head), rest) =
        postcard::take_from_bytes::<(u8, StreamHead)>(stored).map_err(|_| malformed())?;
    let (recent, older) = (Node::parse(stored.share(rest))?, head.older);
    // No sum of the counts can overflow.
    let is_sound = [FORM, UNSURE_FORM].contains(&form)
        && recent.is_leaf()
        && (older.of_groups | older.trimmed | older.entries) >> 40 == 0;
    if is_sound { Ok((head, recent)) } else { Err(malformed()) }
}

pub(in crate::tree) fn is_unsure(stored: &[u8]) -> bool {
    stored.first() == Some(&UNSURE_FORM)
}

impl Records {
    pub fn open(parts: &mut dyn Parts, root: Root) -> Result<Records> {
        let is_unsure = is_unsure(&root.schema) && !root.is_small();
        let ((head, recent), tree) = (parse(&root.schema)?, RawMap::new(root));
        let mut records =
            Records { as_opened: (head, recent.clone()), head, recent, tree, has_lost_groups: false };
        if is_unsure {
            records.recount(parts)?;
        }
        Ok(records)
    }

    /// Takes the counts from the tree, and writes nothing. What it has lost lay before all the entries that still count.
    fn recount(&mut self, parts: &mut dyn Parts) -> Result<()> {
        let (said, older) = (self.head.older, &mut self.head.older);
        if parts.part(self.tree.0.part(TOP), Mode::Read)?.is_none() {
            self.tree.0.root.set(Holding::Small(Node::empty(0)));
            *older = OlderRecords::default();
        } else {
            let top = self.tree.0.load(parts, TOP, Mode::Read)?;
            older.of_groups = self.tree.rank(parts, &[ENTRY])?;
            let left = top.count().checked_sub(older.of_groups).ok_or_else(malformed)?;
            older.entries = older.entries.min(left);
            (older.trimmed, older.checksum) = (left - older.entries, Shape::Ranked.checksum(&top));
        }
        self.has_lost_groups = older.of_groups < said.of_groups;
        Ok(())
    }

    /// As it was last finished.
    pub fn root(&self) -> &Root {
        self.tree.root()
    }

    pub fn into_root(self) -> Root {
        self.tree.0.root
    }

    pub fn exists(&self) -> bool {
        !self.root().schema.is_empty()
    }

    pub fn create(&mut self) {
        if !self.exists() {
            let stored = self.stored();
            self.tree.0.root.set_schema(stored);
        }
    }

    pub fn entry_count(&self) -> usize {
        self.head.older.entries + self.recent.len() - self.first_recent_entry()
    }

    /// The value of each key. They must all be of one section.
    pub fn get_all(&self, parts: &mut dyn Parts, keys: &[Vec<u8>], mode: Mode) -> Result<Vec<Option<Bytes>>> {
        let mut values = match keys {
            [] => Vec::new(),
            [key] => vec![self.recent.search(key).1],
            _ => {
                let recent = Vec::from_iter(self.recent.iter());
                let place = |key: &Vec<u8>| recent.binary_search_by_key(&&key[..], |&(key, _)| key).ok();
                keys.iter().map(|key| Some(self.recent.bytes.share(recent[place(key)?].1))).collect()
            }
        };
        let mut places = Vec::from_iter(
            (0..keys.len()).filter(|&at| values[at].is_none() && self.may_be_older(&keys[at])),
        );
        if self.head.older.trimmed > 0 && places.first().is_some_and(|&at| keys[at][0] == ENTRY) {
            let first = self.older(parts, &keys::under(vec![ENTRY]), Direction::Forward, 1)?.pop();
            places.retain(|&at| first.as_ref().is_some_and(|(first, _)| keys[at][..] >= first[..]));
        }
        if !places.is_empty() {
            let older = Vec::from_iter(places.iter().map(|&at| keys[at].clone()));
            std::iter::zip(places, self.tree.get_all(parts, &older, mode)?)
                .for_each(|(at, it)| values[at] = it);
        }
        Ok(values)
    }

    /// The first `limit` records of a range that lies within one section.
    pub fn range(
        &self,
        parts: &mut dyn Parts,
        keys: &Range<Vec<u8>>,
        direction: Direction,
        limit: usize,
    ) -> Result<Found> {
        let mut recent = Vec::new();
        if keys.start >= keys.end {
            return Ok(recent);
        }
        let query =
            Query { start: &keys.start, end: Some(&keys.end), ranks: 0..usize::MAX, direction, limit };
        query.collect(&self.recent, 0, &mut recent);
        if !self.may_be_older(&keys.start) {
            return Ok(recent);
        }
        let come_first =
            if keys.start[0] == ENTRY && direction == Direction::Backward { recent.len() } else { 0 };
        let mut found = self.older(parts, keys, direction, limit - come_first)?;
        found.append(&mut recent);
        found.sort_by(
            |(a, _), (b, _)| if direction == Direction::Forward { a[..].cmp(b) } else { b[..].cmp(a) },
        );
        found.truncate(limit);
        Ok(found)
    }

    /// How many entries are before this id.
    pub fn entries_before(&self, parts: &mut dyn Parts, id: StreamId) -> Result<usize> {
        let (key, older) = (keys::entry(id), self.head.older);
        if !self.may_be_older(&key) {
            return Ok(older.entries + self.recent.search(&key).0 - self.first_recent_entry());
        }
        let rank = self.tree.rank(parts, &key)?.saturating_sub(older.of_groups + older.trimmed);
        Ok(rank + self.recent.search(&key).0 - self.first_recent_entry())
    }

    /// How many groups' records a range has.
    pub fn count(&self, parts: &mut dyn Parts, keys: &Range<Vec<u8>>) -> Result<usize> {
        let recent = self.recent.search(&keys.end).0 - self.recent.search(&keys.start).0;
        Ok(recent + self.ranks_of_groups(parts, keys)?.len())
    }

    /// The entries must come after all others.
    pub fn append<'a>(&mut self, entries: impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone) -> Result<()> {
        entries.clone().try_for_each(|(key, value)| self.tree.root().check_room(key.len() + value.len()))?;
        self.recent = self.recent.splice(self.recent.len()..self.recent.len(), entries);
        Ok(())
    }

    /// Either changes to groups' records, which so become recent, or the removal of entries that exist.
    pub fn change(&mut self, parts: &mut dyn Parts, changes: &Changes) -> Result<()> {
        let edits = Vec::from_iter(changes.iter().map(|(key, value)| (&key[..], value.as_deref())));
        let Some(&(first, _)) = edits.first() else { return Ok(()) };
        for (key, value) in &edits {
            value.map_or(Ok(()), |value| self.tree.root().check_room(key.len() + value.len()))?;
        }
        let mut older = Changes::from_iter(
            edits.iter().filter(|(key, _)| self.may_be_older(key)).map(|(key, _)| (key.to_vec(), None)),
        );
        if !older.is_empty() {
            self.recent.iter().for_each(|(key, _)| _ = older.remove(key));
        }
        if !older.is_empty() {
            let removed = self.tree.change(parts, &older)?.unsigned_abs();
            let OlderRecords { entries, of_groups, .. } = &mut self.head.older;
            let count = if first[0] == ENTRY { entries } else { of_groups };
            *count = count.saturating_sub(removed);
            self.note_tree(parts)?;
        }
        self.recent = changed(&self.recent, &edits);
        Ok(())
    }

    /// Removes groups' records, however many they are.
    pub fn remove_range(&mut self, parts: &mut dyn Parts, keys: &Range<Vec<u8>>) -> Result<()> {
        self.recent =
            self.recent.splice(self.recent.search(&keys.start).0..self.recent.search(&keys.end).0, []);
        let ranks = self.ranks_of_groups(parts, keys)?;
        if !ranks.is_empty() {
            self.head.older.of_groups = self.head.older.of_groups.saturating_sub(ranks.len());
            self.tree.0.remove_ranks(parts, ranks)?;
            self.note_tree(parts)?;
        }
        Ok(())
    }

    fn ranks_of_groups(&self, parts: &mut dyn Parts, keys: &Range<Vec<u8>>) -> Result<Range<usize>> {
        if self.head.older.of_groups == 0 || self.tree.is_small() {
            return Ok(0..0);
        }
        Ok(self.tree.rank(parts, &keys.start)?..self.tree.rank(parts, &keys.end)?)
    }

    /// Removes so many of the first entries, however many. If it `may_wait`, a few stay in the tree until a spill.
    pub fn trim(&mut self, parts: &mut dyn Parts, count: usize, may_wait: bool) -> Result<()> {
        let (first, older) = (self.first_recent_entry(), &mut self.head.older);
        let from_tree = count.min(older.entries);
        (older.entries, older.trimmed) = (older.entries - from_tree, older.trimmed + from_tree);
        if count > from_tree {
            self.recent = self.recent.splice(first..first + count - from_tree, []);
        }
        if may_wait && !self.has_trimmed(1) && !parts.is_full() { Ok(()) } else { self.free_trimmed(parts) }
    }

    pub fn free_trimmed(&mut self, parts: &mut dyn Parts) -> Result<()> {
        let OlderRecords { of_groups, trimmed, .. } = self.head.older;
        if trimmed == 0 || self.tree.is_small() {
            return Ok(());
        }
        self.tree.0.find(parts, Target::Rank(of_groups), Mode::Write)?;
        self.checked_top(parts)?;
        self.tree.0.remove_ranks(parts, of_groups..of_groups + trimmed)?;
        self.head.older.trimmed = 0;
        self.note_tree(parts)
    }

    /// After any change. Returns whether the root must be stored under `key`.
    pub fn finish(&mut self, parts: &mut dyn Parts, key: &[u8]) -> Result<bool> {
        if !self.has_changed() {
            return Ok(false);
        }
        let (now, before) = (steps(&self.recent), steps(&self.as_opened.1));
        let is_modest = self.recent.size() <= MOST_ROOT_BYTES && self.has_room();
        // A full cluster refuses a spill, and a `WATCH` loop would lose its turn to one.
        let is_due = now > before && !parts.is_full() && !parts.puts_off_splits();
        if !is_modest || is_due && (now - before > MOST_STEPS_ALONE || !self.ask_for_spill(parts, key, now)) {
            self.spill(parts)?;
        }
        self.store();
        Ok(true)
    }

    fn has_changed(&self) -> bool {
        let (head, recent) = &self.as_opened;
        self.root().has_changed() || *head != self.head || recent.bytes != self.recent.bytes
    }

    /// Whether it has more than this fraction of the trimmed entries that may wait.
    fn has_trimmed(&self, fraction: usize) -> bool {
        let OlderRecords { trimmed, largest_entry_bytes, .. } = self.head.older;
        trimmed > MOST_TRIMMED / fraction
            || trimmed.saturating_mul(largest_entry_bytes) > MOST_TRIMMED_BYTES / fraction
    }

    /// Tells the hints where a group is, if it is to read so many more entries, and those begin in the tree.
    pub fn note_reader(&self, group: &[u8], after: StreamId, entries: usize) {
        let next = after.next().map(keys::entry).filter(|key| self.may_be_older(key));
        if let Some((id, hints)) = self.root().id().zip(self.root().hints.as_ref()) {
            hints.learn_reader(id, group, next.map(|key| (key, entries)));
        }
    }

    fn store(&mut self) -> &Root {
        let stored = self.stored();
        self.as_opened = (self.head, self.recent.clone());
        self.tree.0.root.set_schema(stored);
        self.tree.root()
    }

    fn stored(&self) -> Bytes {
        let room = Vec::with_capacity(size_of::<StreamHead>() + self.recent.bytes.len());
        let mut stored = postcard::to_extend(&(FORM, self.head), room).expect("a vector grows");
        stored.extend_from_slice(&self.recent.bytes);
        stored[..].into()
    }

    fn has_room(&self) -> bool {
        self.tree.root().has_room_for_bytes(self.recent.bytes.len() + 2 * size_of::<StreamHead>())
    }

    /// False if this run is to spill by itself: nobody else would, or it needs no trip, or it is filling the root alone.
    fn ask_for_spill(&self, parts: &mut dyn Parts, key: &[u8], steps: usize) -> bool {
        let wanted = self.wanted_by_spill();
        let is_at_hand = !wanted.is_empty() && wanted.iter().all(|&(id, _)| parts.has_part_at_hand(id));
        let Some(asked) = parts.later_spills().filter(|_| !is_at_hand) else { return false };
        if let Some((_, then)) = asked.iter().filter_map(|it| it.stream.as_ref()).find(|it| it.0[..] == *key)
        {
            return steps <= then + MOST_STEPS_ALONE;
        }
        let (key, hints) = (Arc::<[u8]>::from(key), self.tree.root().hints.clone());
        let stream = Some((key.clone(), steps));
        let body = move |parts: &mut dyn Parts, stored| {
            let mut records = Records::open(parts, Root::open(&key, Kind::Stream, stored, hints.clone())?)?;
            if records.has_lost_groups {
                // It has been put back since. Only a writer counts its groups again.
                return Ok(None);
            } else if self::steps(&records.recent) > 0 {
                records.spill(parts)?;
            }
            Ok(records.has_changed().then(|| records.store().bytes()).flatten())
        };
        asked.push(Split { wanted, stream, body: Arc::new(body) });
        true
    }

    fn wanted_by_spill(&self) -> Vec<(PartId, Mode)> {
        let (Some(id), older) = (self.tree.root().id(), self.head.older) else { return Vec::new() };
        let places =
            [Target::Last].into_iter().chain(self.has_trimmed(4).then_some(Target::Rank(older.of_groups)));
        let paths = Vec::from_iter(places.map(|place| self.tree.0.guess(place).unwrap_or_default()));
        let mut wanted =
            Vec::from_iter(paths.iter().flat_map(|path| path.wanted(id, Mode::Write, Mode::Write)));
        let (leaf, named) = older.last_leaf;
        let names = (0..NAMES_AHEAD).map(|nth| fresh_number(leaf, named.wrapping_add(nth)));
        wanted.extend(names.chain([leaf]).map(|number| (PartId::new(id, number), Mode::Write)));
        wanted.extend(self.has_trimmed(4).then_some((garbage::LIST, Mode::Write)));
        wanted.sort_unstable();
        wanted.dedup();
        wanted
    }

    /// Moves to the tree what is not likely to be needed soon.
    fn spill(&mut self, parts: &mut dyn Parts) -> Result<()> {
        let staying = if self.has_room() {
            Staying::of(&self.recent, self.head.older.last_entry)
        } else {
            Staying::NONE
        };
        let some = |stay| {
            Node::empty(0).splice(0..0, self.recent.iter().filter(|(key, _)| staying.has(key) == stay))
        };
        let moved = some(false);
        if moved.len() == 0 {
            return Ok(());
        }
        self.recent = some(true);
        let older = &mut self.head.older;
        for (key, value) in moved.iter() {
            match keys::id_in(key) {
                Some(id) if key[0] == ENTRY => {
                    (older.entries, older.last_entry) = (older.entries + 1, id);
                    older.largest_entry_bytes = older.largest_entry_bytes.max(value.len());
                    continue;
                }
                Some(id) => older.last_pending = older.last_pending.max(Some(id)),
                None => older.has_names = true,
            }
            older.of_groups += 1;
        }
        if self.tree.is_small() {
            self.tree.make_large(parts, moved)?;
        } else {
            self.tree.change(
                parts,
                &moved.iter().map(|(key, value)| (key.into(), Some(value.into()))).collect(),
            )?;
        }
        if self.has_trimmed(4) {
            self.free_trimmed(parts)?;
        }
        let (path, leaf) = self.tree.0.find(parts, Target::Last, Mode::Write)?;
        self.head.older.last_leaf = (path.leaf, leaf.header.named);
        self.note_tree(parts)
    }

    /// After a change to the tree.
    fn note_tree(&mut self, parts: &mut dyn Parts) -> Result<()> {
        let older = &mut self.head.older;
        if self.tree.is_small() {
            *older = OlderRecords::default();
            return Ok(());
        }
        if older.of_groups == 0 {
            (older.last_pending, older.has_names) = (None, false);
        }
        self.head.older.checksum = Shape::Ranked.checksum(&self.checked_top(parts)?);
        Ok(())
    }

    /// Entries are removed by their ranks, so a wrong count would remove live ones.
    fn checked_top(&self, parts: &mut dyn Parts) -> Result<Node> {
        let top = self.tree.0.load(parts, TOP, Mode::Write)?;
        if top.count() == self.head.older.count() { Ok(top) } else { Err(malformed()) }
    }

    /// Whether the tree may have this key, or a later one of its section.
    fn may_be_older(&self, key: &[u8]) -> bool {
        let (older, id) = (&self.head.older, keys::id_in(key));
        match key[0] {
            _ if self.tree.is_small() => false,
            ENTRY => older.entries > 0 && id <= Some(older.last_entry),
            PENDING.. => id <= older.last_pending,
            _ => older.has_names,
        }
    }

    fn older(
        &self,
        parts: &mut dyn Parts,
        keys: &Range<Vec<u8>>,
        direction: Direction,
        limit: usize,
    ) -> Result<Found> {
        let older = self.head.older;
        let first = if keys.start[0] == ENTRY { older.of_groups + older.trimmed } else { 0 };
        let query =
            Query { start: &keys.start, end: Some(&keys.end), ranks: first..usize::MAX, direction, limit };
        self.tree.0.read(parts, &query)
    }

    fn first_recent_entry(&self) -> usize {
        self.recent.search(&[ENTRY]).0
    }
}

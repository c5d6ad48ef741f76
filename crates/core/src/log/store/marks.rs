//! What a disk must still know of its log when the log's records are gone. It is kept in a file of its own.
//!
//! Each sector of that file is a *slot*, with a whole copy, and each write fills them all. A torn write leaves each sector
//! old or new, so only damage spoils a slot. Marks only rise, so of all intact slots the highest count.
//!
//! Invariant: the file is whole before the disk gets a record of this format. So such a record shows that marks which are
//! missing or cut short were lost.

use super::record::Key;
use crate::context::Context;
use crate::log::shared::layout::Bookmarks;
use crate::types::disk::{ALIGN, File, Op, OpId, SECTOR};
use crate::types::recovery_point::{LogPosition, ViewTag};
use crate::types::witness::{Watermark, Witness};
use crate::types::{Epoch, Format, NodeId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The file is made longer than this once it has been written whole. That tells a ruined one from a torn first write.
const WRITTEN_BYTES: usize = 2 * ALIGN;
/// Earlier formats kept no marks.
pub const MARKED_FROM: Format = Format(30);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::log) struct LogMarks {
    /// The newest batch of a live view that was synced whole. Damage to that is no torn write.
    pub held: Option<Key>,
    /// The newest batch that was ever found damaged.
    damaged: Option<Key>,
    /// How often damage was found on this disk, and how often it had been when the node last caught up.
    found: u64,
    mended: u64,
    /// The first damage that these marks know of took all earlier ones.
    were_lost: bool,
    /// In format 30 a hub wrote its members' segments: the last view in which it did, and the newest epoch that it had
    /// flushed for each. A slot has only a share of them. They are read, and no longer written.
    lent_in: ViewTag,
    lent: Vec<(NodeId, Epoch)>,
    /// The last view that was marked, and how many marks show that an epoch of it was durable.
    quorum: Option<(ViewTag, u16)>,
    /// They follow the rest in each slot.
    #[serde(skip)]
    pub bookmarks: Bookmarks,
    /// And this follows them, from format 32 on.
    #[serde(skip)]
    pub durable: Watermark,
}

#[derive(Default)]
pub(in crate::log) struct MarkFile {
    /// They go to the disk as soon as they can.
    wanted: LogMarks,
    pub synced: LogMarks,
    reading: SmallVec<[OpId; 2]>,
    /// What each file said by itself. Those of a copy may be higher than the ones kept outside, and would hide them.
    as_read: Witness,
    /// Whether its length or a record has shown that the file was once whole, and whether an intact slot has been read.
    must_have_slot: bool,
    has_slot: bool,
    /// Whether it has been written whole, and whether its length says so.
    was_whole: bool,
    is_extended: bool,
    writing: Option<(SmallVec<[OpId; 2]>, LogMarks)>,
    /// They are to be written though nothing is new.
    is_due: bool,
    /// Whether they go to [`File::OuterMarks`] too, and whether any are there.
    is_alone: bool,
    has_outer: bool,
}

impl LogMarks {
    /// `None` if no slot is intact.
    pub fn read(salt: u32, node: NodeId, file: &[u8]) -> Option<LogMarks> {
        file.chunks(SECTOR).filter_map(|slot| LogMarks::in_slot(salt, node, slot)).reduce(LogMarks::merged)
    }

    /// Whether damage has taken all the marks, and the node has not caught up since.
    pub fn are_lost(&self) -> bool {
        self.were_lost && self.mended == 0
    }

    /// Whether this file, as it is about to be written, names a batch. Its first write does not.
    pub fn name_a_batch(file: &[u8]) -> bool {
        let marks = file.get(size_of::<u32>()..).and_then(|body| postcard::from_bytes::<LogMarks>(body).ok());
        marks.is_some_and(|marks| marks.held.is_some())
    }

    /// The newest batch that each disk is known to have had whole, if these are the marks of `owner`.
    pub fn held_by_each(&self, owner: NodeId) -> impl Iterator<Item = (NodeId, Key)> {
        let lent = self.lent.iter().map(|&(lender, epoch)| (lender, (self.lent_in, epoch)));
        self.held.map(|key| (owner, key)).into_iter().chain(lent)
    }

    /// Slot by slot: the outer marks are several files end to end, and some may have come with a copy.
    fn witness_of(salt: u32, node: NodeId, file: &[u8]) -> Witness {
        let mut slots = Vec::from_iter(file.chunks(SECTOR));
        slots.dedup();
        let mut witness = Witness::default();
        for marks in slots.into_iter().filter_map(|slot| LogMarks::in_slot(salt, node, slot)) {
            witness.extend(&marks.witness(node));
        }
        witness
    }

    fn witness(&self, owner: NodeId) -> Witness {
        let quorums = self.quorum.map(|(tag, quorum)| (tag, quorum.into()));
        Witness {
            held: self.held_by_each(owner).collect(),
            quorums: quorums.into_iter().collect(),
            durable: self.durable,
            ..Witness::default()
        }
    }

    fn merged(mut self, other: LogMarks) -> LogMarks {
        other.lent.iter().for_each(|&(lender, epoch)| self.note_lent(lender, (other.lent_in, epoch)));
        LogMarks {
            held: self.held.max(other.held),
            quorum: self.quorum.max(other.quorum),
            damaged: self.damaged.max(other.damaged),
            durable: self.durable.max(other.durable),
            found: self.found.max(other.found),
            mended: self.mended.max(other.mended),
            were_lost: self.were_lost || other.were_lost,
            bookmarks: std::cmp::max_by_key(self.bookmarks, other.bookmarks, |it| it.serial),
            ..self
        }
    }

    fn note_lent(&mut self, lender: NodeId, (tag, epoch): Key) {
        if tag > self.lent_in {
            (self.lent_in, self.lent) = (tag, Vec::new());
        }
        match self.lent.iter_mut().find(|(known, _)| *known == lender) {
            _ if tag < self.lent_in => {}
            Some((_, newest)) => *newest = epoch.max(*newest),
            None => self.lent.push((lender, epoch)),
        }
    }

    fn in_slot(salt: u32, node: NodeId, slot: &[u8]) -> Option<LogMarks> {
        let (sum, body) = slot.split_first_chunk()?;
        let (marks, bookmarks, durable) =
            (*sum == checksum(salt, node, body)).then(|| postcard::from_bytes(body).ok())??;
        Some(LogMarks { bookmarks, durable, ..marks })
    }

    fn to_file(&self, salt: u32, node: NodeId) -> Vec<u8> {
        let mut slot = [0; SECTOR];
        let (sum, body) = slot.split_first_chunk_mut().expect("a sector is longer than a checksum");
        let own = LogMarks { lent_in: ViewTag::default(), lent: Vec::new(), ..self.clone() };
        postcard::to_slice(&(own, &self.bookmarks, self.durable), body)
            .expect("a sector has room for so many numbers");
        *sum = checksum(salt, node, body);
        slot.repeat(WRITTEN_BYTES / SECTOR)
    }
}

impl MarkFile {
    pub fn new(cx: &mut Context, files: &[(File, u64)]) -> MarkFile {
        let mut marks = MarkFile::default();
        for &(file, len) in files {
            match file {
                File::Marks => marks.is_extended = len > WRITTEN_BYTES as u64,
                File::OuterMarks => marks.has_outer = true,
                _ => continue,
            }
            let len = (len as usize).next_multiple_of(ALIGN);
            marks.reading.push(cx.disk(file, Op::Read { offset: 0, len }));
        }
        MarkFile { must_have_slot: marks.is_extended, ..marks }
    }

    pub fn is_loaded(&self) -> bool {
        self.reading.is_empty()
    }

    /// `None` until they have been read.
    pub fn witness(&self, me: NodeId) -> Option<Witness> {
        // A keeper may have marked more for it.
        let marks = if self.wanted.bookmarks.all.is_empty() { &self.synced } else { &self.wanted };
        let mut witness = self.is_loaded().then(|| marks.witness(me))?;
        witness.extend(&self.as_read);
        Some(witness)
    }

    pub fn awaited(&self) -> Option<OpId> {
        self.reading.first().or_else(|| self.writing.as_ref()?.0.first()).copied()
    }

    /// Whether the node is the only member of a live view. No other disk could then show that its own was put back.
    pub fn set_alone(&mut self, is_alone: bool) {
        self.is_due |= is_alone && !self.is_alone;
        self.is_alone = is_alone;
    }

    pub fn note_held(&mut self, key: Key, quorum: u16) {
        self.wanted.quorum = self.wanted.quorum.max(Some((key.0, quorum)));
        self.wanted.held = self.wanted.held.max(Some(key));
    }

    /// A hub of format 30 has marked this in a segment, so it is on the disk. The file has yet to say so.
    pub fn note_found(&mut self, held: Option<Key>) {
        (self.wanted.held, self.synced.held) = (self.wanted.held.max(held), self.synced.held.max(held));
    }

    /// The start has found a record of this format.
    pub fn note_record(&mut self) {
        self.must_have_slot = true;
        self.check_for_loss();
    }

    /// Whether a record may be written. If not, it begins to make the file.
    pub fn make_whole(&mut self, cx: &mut Context) -> bool {
        let is_whole = self.was_whole || self.is_extended;
        if !is_whole && self.writing.is_none() {
            self.is_due = true;
            self.write(cx);
        }
        is_whole
    }

    /// For tests of the segments alone.
    #[cfg(test)]
    pub fn take_for_whole(&mut self) {
        self.was_whole = true;
    }

    pub fn bookmarks_mut(&mut self) -> &mut Bookmarks {
        &mut self.wanted.bookmarks
    }

    pub fn has_synced_bookmarks(&self) -> bool {
        self.wanted.bookmarks.serial == self.synced.bookmarks.serial
    }

    pub fn has_synced_mending(&self) -> bool {
        self.wanted.mended == self.synced.mended
    }

    pub fn note_durable(&mut self, durable: Watermark) {
        self.wanted.durable = self.wanted.durable.max(durable);
    }

    pub fn note_damaged(&mut self, newest: Option<Key>) {
        self.wanted.damaged = self.wanted.damaged.max(newest);
        self.wanted.found = self.wanted.found.saturating_add(1);
    }

    pub fn note_mended(&mut self) {
        self.wanted.mended = self.wanted.found;
    }

    /// If this process or an earlier one has found damage, and the node has not caught up since: none lay beyond this.
    pub fn damaged(&self) -> Option<LogPosition> {
        let (tag, epoch) = self.wanted.damaged.filter(|_| self.wanted.found > self.wanted.mended)?;
        Some(LogPosition { view: tag.view, epoch })
    }

    /// See [`LogMarks::are_lost`].
    pub fn are_lost(&self) -> bool {
        self.wanted.are_lost()
    }

    /// Writes what is new, unless a write is under way.
    pub fn write(&mut self, cx: &mut Context) {
        if self.awaited().is_some() || self.wanted == self.synced && !self.is_due {
            return;
        }
        let mut data = self.wanted.to_file(cx.settings.disk_salt, cx.me);
        let outer = self.is_alone.then(|| (File::OuterMarks, data.clone()));
        if self.was_whole && !std::mem::replace(&mut self.is_extended, true) {
            data.extend([0; ALIGN]);
        }
        let writes = [(File::Marks, data)].into_iter().chain(outer);
        let ops = writes.map(|(file, data)| cx.disk(file, Op::Write { offset: 0, data, sync: true }));
        self.writing = Some((ops.collect(), self.wanted.clone()));
        (self.is_due, self.has_outer) = (false, self.has_outer || self.is_alone);
    }

    pub fn disk_done(&mut self, cx: &mut Context, op: OpId, file: &[u8]) {
        if self.reading.contains(&op) {
            self.reading.retain(|reading| *reading != op);
            return self.load(cx, file);
        }
        self.writing.iter_mut().for_each(|(ops, _)| ops.retain(|writing| *writing != op));
        let Some((_, marks)) = self.writing.take_if(|(ops, _)| ops.is_empty()) else { return };
        // It stores for a cluster of several, and its own file now has all that the outer marks said.
        if marks.held > self.synced.held && !self.is_alone && std::mem::take(&mut self.has_outer) {
            cx.disk(File::OuterMarks, Op::Remove);
        }
        self.synced = marks;
        self.was_whole = true;
        self.is_due |= !self.is_extended;
    }

    fn load(&mut self, cx: &Context, file: &[u8]) {
        if let Some(read) = LogMarks::read(cx.settings.disk_salt, cx.me, file) {
            self.as_read.extend(&LogMarks::witness_of(cx.settings.disk_salt, cx.me, file));
            (self.synced, self.has_slot) = (std::mem::take(&mut self.synced).merged(read), true);
        }
        self.wanted = self.synced.clone();
        self.check_for_loss();
    }

    /// The marks and the segments are read side by side, and either may come last.
    fn check_for_loss(&mut self) {
        if self.is_loaded() && self.must_have_slot && !self.has_slot {
            for marks in [&mut self.synced, &mut self.wanted] {
                (marks.were_lost, marks.found) = (true, 1);
            }
        }
    }
}

fn checksum(salt: u32, node: NodeId, body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(&node.0.to_le_bytes());
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::shared::layout::{Bookmark, MOST_BOOKMARKS, PackPlace};
    use crate::types::disk::Tenure;
    use crate::types::ids::LARGEST_COUNT;
    use crate::types::{Incarnation, ViewId};

    #[test]
    fn any_sector_of_the_file_has_the_largest_marks_whole() {
        let tag = ViewTag { view: ViewId(LARGEST_COUNT), root: Incarnation(u64::MAX) };
        let (epoch, found) = (Epoch(LARGEST_COUNT), u64::MAX);
        let bookmark = Bookmark {
            tenure: Tenure { view: tag.view, id: u64::MAX },
            seat: u16::MAX,
            quorum: u16::MAX,
            from: epoch,
            newest: Some(PackPlace { epoch, segment: u32::MAX, page: u32::MAX }),
            is_open: true,
        };
        let marks = LogMarks {
            held: Some((tag, epoch)),
            quorum: Some((tag, u16::MAX)),
            damaged: Some((tag, epoch)),
            found,
            mended: found,
            were_lost: true,
            durable: Watermark { view: tag.view, epoch },
            bookmarks: Bookmarks { serial: LARGEST_COUNT, all: vec![bookmark; MOST_BOOKMARKS] },
            ..LogMarks::default()
        };
        let file = marks.to_file(5, NodeId(1));
        assert_eq!(file.len(), WRITTEN_BYTES);
        for slot in file.chunks(SECTOR) {
            assert!(LogMarks::read(5, NodeId(1), slot) == Some(marks.clone()));
        }
    }
}

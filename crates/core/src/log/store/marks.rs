//! What a disk must still know of its log when the log's records are gone. It is kept in a file of its own.
//!
//! Each page of that file is a *slot*, with a whole copy. Marks only rise, so of all intact slots the highest count.
//! A node writes its two in turn, so a torn write spoils only the older.

use super::record::Key;
use crate::context::Context;
use crate::types::NodeId;
use crate::types::disk::{ALIGN, File, OWN_MARKS_BYTES, Op, OpId};
use crate::types::recovery_point::LogPosition;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::log) struct LogMarks {
    /// The newest batch of a live view that was synced whole. Damage to that is no torn write.
    pub held: Option<Key>,
    /// The newest batch that was ever found damaged.
    damaged: Option<Key>,
    /// How often damage was found on this disk, and how often it had been when the node last caught up.
    found: u64,
    mended: u64,
}

#[derive(Default)]
pub(in crate::log) struct MarkFile {
    /// They go to the disk as soon as they can.
    wanted: LogMarks,
    pub synced: LogMarks,
    reading: Option<OpId>,
    writing: Option<(OpId, LogMarks)>,
    /// `None` while neither of its own is intact.
    older_slot: Option<usize>,
}

impl LogMarks {
    pub fn read(salt: u32, node: NodeId, file: &[u8]) -> LogMarks {
        let slots = file.chunks(ALIGN).filter_map(|slot| LogMarks::in_slot(salt, node, slot));
        slots.fold(LogMarks::default(), |a, b| LogMarks {
            held: a.held.max(b.held),
            damaged: a.damaged.max(b.damaged),
            found: a.found.max(b.found),
            mended: a.mended.max(b.mended),
        })
    }

    fn in_slot(salt: u32, node: NodeId, slot: &[u8]) -> Option<LogMarks> {
        let (sum, body) = slot.split_first_chunk()?;
        postcard::from_bytes(body).ok().filter(|_| *sum == checksum(salt, node, body))
    }

    fn to_slot(self, salt: u32, node: NodeId) -> Vec<u8> {
        let mut slot = vec![0; ALIGN];
        let (sum, body) = slot.split_first_chunk_mut().expect("a page is longer than a checksum");
        postcard::to_slice(&self, body).expect("a page has room for a few numbers");
        *sum = checksum(salt, node, body);
        slot
    }
}

impl MarkFile {
    /// `len` is that of the file, if it exists.
    pub fn new(cx: &mut Context, len: Option<u64>) -> MarkFile {
        let len = len.map(|len| (len as usize).next_multiple_of(ALIGN).max(2 * OWN_MARKS_BYTES));
        let reading = len.map(|len| cx.disk(File::Marks, Op::Read { offset: 0, len }));
        MarkFile { reading, ..MarkFile::default() }
    }

    pub fn is_loaded(&self) -> bool {
        self.reading.is_none()
    }

    pub fn awaited(&self) -> Option<OpId> {
        self.reading.or(self.writing.map(|(op, _)| op))
    }

    pub fn note_held(&mut self, key: Key) {
        self.wanted.held = self.wanted.held.max(Some(key));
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

    /// Writes what is new, unless a write is under way.
    pub fn write(&mut self, cx: &mut Context) {
        if self.awaited().is_some() || self.wanted == self.synced {
            return;
        }
        let slot = self.wanted.to_slot(cx.settings.disk_salt, cx.me);
        let data = if self.older_slot.is_some() { slot } else { slot.repeat(2) };
        let place = self.older_slot.unwrap_or(0);
        self.older_slot = Some(1 - place);
        let write = Op::Write { offset: (place * ALIGN) as u64, data, sync: true };
        self.writing = Some((cx.disk(File::Marks, write), self.wanted));
    }

    pub fn disk_done(&mut self, cx: &Context, op: OpId, file: &[u8]) {
        if self.reading.take_if(|reading| *reading == op).is_some() {
            let (salt, mut slots) = (cx.settings.disk_salt, file.chunks(ALIGN));
            let [first, second] = [(); 2].map(|()| LogMarks::in_slot(salt, cx.me, slots.next()?));
            self.older_slot = first.or(second).map(|_| usize::from(second < first));
            self.synced = LogMarks::read(salt, cx.me, file);
            self.wanted = self.synced;
        } else if let Some((_, marks)) = self.writing.take_if(|(writing, _)| *writing == op) {
            self.synced = marks;
        }
    }
}

fn checksum(salt: u32, node: NodeId, body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(&node.0.to_le_bytes());
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

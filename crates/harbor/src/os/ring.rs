//! A ring of records in memory that two processes share. One writes, and the other reads.
//!
//! A reader may say that it *looks* by itself, and the writer then need not tell it of a record.
//!
//! Invariant: a record of which the writer has not told is found by any look after the reader has taken that back.
//!
//! Neither trusts what it finds there: a wrong number is an error, and never an access out of bounds.

use harbor_core::UsualLines;
use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, fstat, memfd_create};
use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};

const BYTES: usize = 32 << 10;
/// Where the two counts of bytes lie, each in a cache line of its own, and where the records begin.
const WRITTEN: usize = 0;
const READ: usize = 128;
const RECORDS: usize = 256;
/// Not zero while the reader looks. It seldom changes, so it shares the writer's line.
const LOOKS: usize = WRITTEN + size_of::<u64>();
const ROOM: u64 = (BYTES - RECORDS) as u64;
/// Both counts begin at this. The reader's is zero until it has come, which leaves no room.
const START: u64 = ROOM;
/// A record's tag and its length.
const HEAD: usize = 2 * size_of::<u64>();
const USUAL_RECORD: usize = 1024;

struct Memory(MmapRaw);

pub(crate) struct RingWriter {
    memory: Memory,
    written: u64,
    /// As last seen.
    read: u64,
}

pub(crate) struct RingReader {
    memory: Arc<Memory>,
    read: u64,
}

/// For a reader that looks at many rings.
pub(crate) struct RingWatch {
    memory: Arc<Memory>,
    seen: u64,
}

impl Memory {
    fn map(file: &OwnedFd) -> io::Result<Memory> {
        // Its size is sealed, or a page might be gone at the next access.
        if !fcntl_get_seals(file)?.contains(SealFlags::SHRINK) || fstat(file)?.st_size != BYTES as i64 {
            return Err(ErrorKind::InvalidData.into());
        }
        MmapOptions::new().len(BYTES).populate().map_raw(file).map(Memory)
    }

    fn count(&self, offset: usize) -> &AtomicU64 {
        // SAFETY: all offsets are aligned and within the mapping, and are used only as atomics.
        unsafe { AtomicU64::from_ptr(self.0.as_mut_ptr().add(offset).cast()) }
    }

    /// Where so many bytes lie: a stretch from that position on, and the rest at the ring's start.
    fn stretches(&self, position: u64, length: usize) -> [(*mut u8, usize); 2] {
        assert!(length as u64 <= ROOM, "a record is longer than its ring");
        let (records, offset) = (self.0.as_mut_ptr().wrapping_add(RECORDS), (position % ROOM) as usize);
        let first = length.min(ROOM as usize - offset);
        [(records.wrapping_add(offset), first), (records, length - first)]
    }

    fn copy_in(&self, position: u64, bytes: &[u8]) {
        let [(first, length), (second, rest)] = self.stretches(position, bytes.len());
        // SAFETY: both stretches are within the mapping, to which no reference exists, and together as long as `bytes`.
        unsafe {
            first.copy_from_nonoverlapping(bytes.as_ptr(), length);
            second.copy_from_nonoverlapping(bytes.as_ptr().add(length), rest);
        }
    }

    fn copy_out(&self, position: u64, bytes: &mut [u8]) {
        let [(first, length), (second, rest)] = self.stretches(position, bytes.len());
        // SAFETY: as above. Only the copy is ever looked at.
        unsafe {
            first.copy_to_nonoverlapping(bytes.as_mut_ptr(), length);
            second.copy_to_nonoverlapping(bytes.as_mut_ptr().add(length), rest);
        }
    }
}

impl RingWriter {
    /// Also returns the file for the reader.
    pub fn new() -> io::Result<(RingWriter, OwnedFd)> {
        let file = memfd_create("harbor-ring", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        // A page that cannot be had must be an error here, and no signal later.
        rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, BYTES as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK)?;
        let memory = Memory::map(&file)?;
        memory.count(WRITTEN).store(START, Release);
        Ok((RingWriter { memory, written: START, read: 0 }, file))
    }

    /// Adds the pieces as one record, and returns their length. It does not if there is no room, or no reader yet.
    pub fn write(&mut self, tag: u64, pieces: &[IoSlice]) -> Option<usize> {
        let length = pieces.iter().map(|piece| piece.len()).sum::<usize>();
        let end = self.written + (HEAD + length) as u64;
        if end - self.read > ROOM {
            self.read = self.memory.count(READ).load(Acquire).min(self.written);
        }
        if end - self.read > ROOM {
            return None;
        }
        let head = [tag, length as u64].map(u64::to_le_bytes);
        for piece in [head.as_flattened()].into_iter().chain(pieces.iter().map(|piece| &**piece)) {
            self.memory.copy_in(self.written, piece);
            self.written += piece.len() as u64;
        }
        self.memory.count(WRITTEN).store(end, SeqCst);
        Some(length)
    }

    /// Whether the reader will find the last record without being told.
    pub fn is_watched(&self) -> bool {
        self.memory.count(LOOKS).load(SeqCst) != 0
    }

    pub fn note_usual(&self, lines: &mut UsualLines) {
        lines.add(self.memory.count(WRITTEN));
    }
}

impl RingWatch {
    pub fn set_looks(&self, looks: bool) {
        self.memory.count(LOOKS).store(looks.into(), SeqCst);
    }

    /// Whether anything has been written since the last call.
    pub fn has_news(&mut self) -> bool {
        let written = self.memory.count(WRITTEN).load(SeqCst);
        std::mem::replace(&mut self.seen, written) != written
    }

    pub fn has_reader(&self) -> bool {
        Arc::strong_count(&self.memory) > 1
    }
}

impl RingReader {
    pub fn new(file: &OwnedFd) -> io::Result<RingReader> {
        let memory = Memory::map(file)?;
        memory.count(READ).store(START, Release);
        Ok(RingReader { memory: Arc::new(memory), read: START })
    }

    pub fn watch(&self) -> RingWatch {
        RingWatch { memory: self.memory.clone(), seen: self.read }
    }

    pub fn note_usual(&self, lines: &mut UsualLines) {
        lines.add(&*self.memory);
        lines.add(self.memory.count(WRITTEN));
    }

    /// Starts to fetch both counts, and what a short record would take. They are on two pages, and in another core's cache.
    pub fn prefetch(&self) {
        // SAFETY: an empty array may lie at any address.
        let start = unsafe { &*self.memory.0.as_ptr().cast::<[u8; 0]>() };
        let next = RECORDS + (self.read % ROOM) as usize;
        let lines = (next..BYTES.min(next + USUAL_RECORD)).step_by(64);
        [WRITTEN, READ]
            .into_iter()
            .chain(lines)
            .for_each(|offset| prefetch_index::prefetch_index(start, offset));
    }

    /// Appends the records that are there now, up to the first that has another tag.
    pub fn read(&mut self, tag: u64, bytes: &mut Vec<u8>) -> io::Result<()> {
        let mut left = self.memory.count(WRITTEN).load(Acquire).wrapping_sub(self.read);
        while left > 0 {
            let mut head = [[0; 8]; 2];
            self.memory.copy_out(self.read, head.as_flattened_mut());
            let [its_tag, length] = head.map(u64::from_le_bytes);
            let whole = length.saturating_add(HEAD as u64);
            if left > ROOM || whole > left {
                return Err(io::Error::new(ErrorKind::InvalidData, "its shared memory is garbled"));
            }
            if its_tag != tag {
                break;
            }
            let start = bytes.len();
            bytes.resize(start + length as usize, 0);
            self.memory.copy_out(self.read + HEAD as u64, &mut bytes[start..]);
            (self.read, left) = (self.read + whole, left - whole);
            self.memory.count(READ).store(self.read, Release);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pair() -> (RingWriter, RingReader) {
        let (mut writer, file) = RingWriter::new().unwrap();
        assert_eq!(writer.write(0, &[]), None, "it has no reader");
        (writer, RingReader::new(&file).unwrap())
    }

    #[test]
    fn records_of_any_length_pass_from_thread_to_thread_round_and_round() {
        let (mut writer, mut reader) = pair();
        let mut rng = fastrand::Rng::with_seed(1);
        let sent = Vec::from_iter(std::iter::repeat_with(|| rng.u8(..)).take(200 * BYTES));
        std::thread::scope(|threads| {
            threads.spawn(|| {
                let mut rest = &sent[..];
                while !rest.is_empty() {
                    let most = 1 << rng.u8(..17);
                    let record = &rest[..rng.usize(..=most).min(rest.len())];
                    let (one, other) = record.split_at(rng.usize(..=record.len()));
                    match writer.write(7, &[one, other].map(IoSlice::new)) {
                        Some(length) => rest = &rest[length..],
                        None => std::thread::yield_now(),
                    }
                }
            });
            let mut received = Vec::new();
            while received.len() < sent.len() {
                reader.read(7, &mut received).unwrap();
                std::thread::yield_now();
            }
            assert!(received == sent);
        });
    }

    #[test]
    fn a_record_waits_until_its_tag_is_asked_for() {
        let ((mut writer, mut reader), mut bytes) = (pair(), Vec::new());
        for (tag, record) in [(1, b"a"), (1, b"b"), (5, b"c")] {
            writer.write(tag, &[IoSlice::new(record)]).unwrap();
        }
        for (tag, expected) in [(0, ""), (1, "ab"), (3, "ab"), (5, "abc")] {
            reader.read(tag, &mut bytes).unwrap();
            assert_eq!(bytes, expected.as_bytes());
        }
    }

    #[test]
    fn wrong_numbers_and_files_are_errors() {
        for (written, length) in
            [(0, 0), (u64::MAX, 0), (START + 1, 0), (START + 100, 85), (START + 100, u64::MAX)]
        {
            let (mut writer, mut reader) = pair();
            writer.memory.copy_in(START + 8, &length.to_le_bytes());
            writer.memory.count(WRITTEN).store(written, Release);
            let result = reader.read(0, &mut Vec::new());
            assert!(result.is_err(), "{written}, {length}");
            reader.memory.count(READ).store(u64::MAX, Release);
            assert_eq!(writer.write(0, &[IoSlice::new(&[0; BYTES])]), None);
        }
        let unsealed = memfd_create("other", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING).unwrap();
        rustix::fs::ftruncate(&unsealed, BYTES as u64).unwrap();
        assert!(RingReader::new(&unsealed).is_err());
    }
}

//! One node's history, in memory that outlives the node.
//!
//! The benchmark makes an anonymous file for each node and holds it open. The node maps it and writes its
//! records with plain stores, which survive SIGKILL and cost no system call. The file is on no disk, is
//! mapped only a chunk at a time, and vanishes with the benchmark, however that ends.
//!
//! Chunk 0 holds a few gauges. Each later chunk holds whole records and then zeros. A record is a header,
//! then three words for each object. Whatever makes other words meaningful is stored after them.

use anyhow::{Context, Result};
use harbor::{Failure, Trace};
use harbor_workload::{Arrival, Log, Micros, Outcome, Record, Seen, Stages, Tag};
use memmap2::{Mmap, MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, memfd_create};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU32, Ordering};

const CHUNK_BYTES: usize = 256 << 10;
const CHUNK_WORDS: usize = CHUNK_BYTES / 4;
const _: () = assert!(words_for(harbor::MAX_OBJECTS) <= CHUNK_WORDS);

/// The header's words. Times that take one word count from the due time.
const LENGTH: usize = 0;
/// In that word: the record is no transaction of this node's, but one run here of some node's call.
const IS_RUN: u32 = 1 << 31;
const STREAM_AND_WRITES: usize = 1;
const NUMBER: usize = 2;
const DUE: usize = 4;
const SEED: usize = 6;
const SUBMITTED: usize = 8;
const RAN: usize = 9;
const ANSWERED: usize = 10;
const STAGES: usize = 11;
/// A byte each for the outcome and the retries, and two for the failure.
const VERDICT: usize = 16;
const HEADER: usize = 17;

const OUTCOMES: [Outcome; 4] = [Outcome::Open, Outcome::Committed, Outcome::Refused, Outcome::Unknown];

const fn words_for(objects: usize) -> usize {
    HEADER + 3 * objects
}

pub const fn record_bytes(objects: usize) -> u64 {
    4 * words_for(objects) as u64
}

/// A number that the benchmark can read while the node runs.
#[derive(Clone, Copy)]
pub enum Gauge {
    Commits,
    /// The machine's uptime when a body last used the object that this fault's target names.
    LastRan {
        fault: usize,
    },
}

impl Gauge {
    fn index(self) -> usize {
        match self {
            Gauge::Commits => 0,
            Gauge::LastRan { fault } => 1 + fault,
        }
    }
}

/// The benchmark's end.
pub struct HistoryFile(pub File);

impl HistoryFile {
    pub fn create() -> Result<HistoryFile> {
        let file = File::from(
            memfd_create("harbor-history", MemfdFlags::CLOEXEC).context("cannot create a history")?,
        );
        file.set_len(CHUNK_BYTES as u64)?;
        Ok(HistoryFile(file))
    }

    /// Where another process of this user can open it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }

    pub fn gauge(&self, gauge: Gauge) -> Result<i64> {
        let mut bytes = [0; 8];
        self.0.read_exact_at(&mut bytes, 8 * gauge.index() as u64)?;
        Ok(i64::from_ne_bytes(bytes))
    }

    /// The node must have ended.
    pub fn finish(self, clock_error: Micros) -> Result<History> {
        // SAFETY: the only other process that had the file open has ended, and we write no more to it.
        let bytes = unsafe { Mmap::map(&self.0) }.context("cannot map a history")?;
        Ok(History { bytes, clock_error })
    }
}

pub struct History {
    bytes: Mmap,
    clock_error: Micros,
}

impl History {
    pub fn runs_of_calls(&self) -> impl Iterator<Item = Record> {
        self.entries(IS_RUN)
    }

    fn entries(&self, kind: u32) -> impl Iterator<Item = Record> {
        let entries = self.bytes.chunks(CHUNK_BYTES).skip(1).flat_map(|chunk| {
            let (mut rest, _) = chunk.as_chunks();
            std::iter::from_fn(move || {
                let length = (u32::from_le_bytes(*rest.first()?) & !IS_RUN) as usize;
                rest.split_off(..length).filter(|words| words.len() >= HEADER)
            })
        });
        entries.filter(move |words| u32::from_le_bytes(words[LENGTH]) & IS_RUN == kind).map(decode)
    }
}

impl Log for History {
    fn records(&self) -> impl Iterator<Item = Record> {
        self.entries(0)
    }

    fn clock_error(&self) -> Micros {
        self.clock_error
    }
}

fn decode(words: &[[u8; 4]]) -> Record {
    let word = |index: usize| u32::from_le_bytes(words[index]);
    let pair = |index: usize| u64::from(word(index)) | u64::from(word(index + 1)) << 32;
    let (due, ran) = (pair(DUE) as Micros, word(RAN) != 0);
    let [outcome, retries, failure @ ..] = words[VERDICT];
    let objects = (HEADER..if ran { words.len() } else { HEADER }).step_by(3);
    Record {
        arrival: Arrival { number: pair(NUMBER), stream: word(STREAM_AND_WRITES) as u16, due },
        seed: pair(SEED),
        writes: (word(STREAM_AND_WRITES) >> 16) as usize,
        submitted: due + Micros::from(word(SUBMITTED)),
        ran,
        seen: objects.map(|index| Seen { object: word(index), tag: Tag(pair(index + 1)) }).collect(),
        outcome: OUTCOMES[usize::from(outcome) & 3],
        failure: postcard::from_bytes(&failure).unwrap_or(None),
        answered: due + Micros::from(word(ANSWERED)),
        retries,
        stages: Stages(std::array::from_fn(|stage| word(STAGES + stage))),
    }
}

/// The node's end. It carries on after whatever earlier incarnations wrote.
pub struct Writer {
    file: File,
    chunk: Arc<Chunk>,
    used: usize,
}

impl Writer {
    pub fn open(path: &Path) -> Result<(Writer, Gauges)> {
        let file = File::options().read(true).write(true).open(path);
        let file = file.with_context(|| format!("cannot open the history at {}", path.display()))?;
        let first = Arc::new(Chunk::map(&file, 0)?);
        Ok((Writer { file, chunk: first.clone(), used: CHUNK_WORDS }, Gauges(first)))
    }

    /// Enters a transaction that is about to be submitted, and that will use so many objects.
    pub fn append(&mut self, record: &Record, objects: usize) -> Result<Slot> {
        self.add_entry(record, objects, 0)
    }

    /// Enters what a run of a call has read, before the store has its writes. The caller may never hear of it.
    pub fn append_run(&mut self, record: &Record, seen: &[Seen]) -> Result<()> {
        self.add_entry(record, seen.len(), IS_RUN).map(|mut slot| slot.finish_run(seen))
    }

    fn add_entry(&mut self, record: &Record, objects: usize, kind: u32) -> Result<Slot> {
        let length = words_for(objects);
        if self.used + length > CHUNK_WORDS {
            let end = self.file.metadata()?.len();
            self.file.set_len(end + CHUNK_BYTES as u64).context("cannot grow the history")?;
            (self.chunk, self.used) = (Arc::new(Chunk::map(&self.file, end)?), 0);
        }
        let slot = Slot { chunk: self.chunk.clone(), start: self.used, due: record.arrival.due };
        self.used += length;
        slot.put(STREAM_AND_WRITES, u32::from(record.arrival.stream) | (record.writes as u32) << 16);
        slot.put_pair(NUMBER, record.arrival.number);
        slot.put_pair(DUE, record.arrival.due as u64);
        slot.put_pair(SEED, record.seed);
        slot.put_time(SUBMITTED, record.submitted);
        slot.put(LENGTH, length as u32 | kind);
        Ok(slot)
    }
}

/// One record, to be filled in. It keeps its chunk mapped.
pub struct Slot {
    chunk: Arc<Chunk>,
    start: usize,
    due: Micros,
}

impl Slot {
    /// If the node dies halfway, no run counts. That is right: the earlier one was abandoned, and this
    /// one's writes had not been handed over.
    pub fn finish_run(&mut self, seen: &[Seen]) {
        self.put(RAN, 0);
        for (index, seen) in seen.iter().enumerate() {
            self.put(words_for(index), seen.object);
            self.put_pair(words_for(index) + 1, seen.tag.0);
        }
        self.put(RAN, 1);
    }

    pub fn answer(&mut self, now: Micros, outcome: Outcome, failure: Option<Failure>, trace: &Trace) {
        self.put_time(ANSWERED, now);
        (STAGES..).zip(Stages::from(trace).0).for_each(|(index, span)| self.put(index, span));
        let outcome = OUTCOMES.iter().position(|&listed| listed == outcome).expect("every outcome is listed");
        let mut verdict = [outcome as u8, trace.retries, 0, 0];
        if failure.is_some() {
            postcard::to_slice(&failure, &mut verdict[2..]).expect("a failure is no more than its kind");
        }
        self.put(VERDICT, u32::from_le_bytes(verdict));
    }

    fn put(&self, index: usize, word: u32) {
        // Release keeps the stores in order, and so makes sense of wherever a kill interrupts them.
        self.chunk.words()[self.start + index].store(word.to_le(), Ordering::Release);
    }

    fn put_pair(&self, index: usize, pair: u64) {
        self.put(index, pair as u32);
        self.put(index + 1, (pair >> 32) as u32);
    }

    fn put_time(&self, index: usize, time: Micros) {
        self.put(index, (time - self.due).try_into().expect("no transaction is early, or 71 minutes late"));
    }
}

pub struct Gauges(Arc<Chunk>);

impl Gauges {
    pub fn get(&self, gauge: Gauge) -> &AtomicI64 {
        // SAFETY: as in `Chunk::words`, which is never called on this chunk.
        let gauges: &[AtomicI64] =
            unsafe { std::slice::from_raw_parts(self.0.0.as_ptr().cast(), CHUNK_BYTES / 8) };
        &gauges[gauge.index()]
    }
}

struct Chunk(MmapRaw);

impl Chunk {
    fn map(file: &File, offset: u64) -> Result<Chunk> {
        Ok(Chunk(
            MmapOptions::new()
                .offset(offset)
                .len(CHUNK_BYTES)
                .populate()
                .map_raw(file)
                .context("cannot map the history")?,
        ))
    }

    fn words(&self) -> &[AtomicU32] {
        // SAFETY: the mapping is aligned to a page and lives as long as `self`, the file never shrinks, and
        // this process touches it only through atomics.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), CHUNK_WORDS) }
    }
}

#[cfg(test)]
mod tests;

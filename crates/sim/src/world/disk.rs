//! A disk that keeps exactly the contract of [`harbor_core::disk`], and no more.

use bytes::Bytes;
use fastrand::Rng;
use harbor_core::Time;
use harbor_core::disk::{ALIGN, File, Gauge, NO_ROOM, Op, OpId, OpResult};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const SECTOR: u64 = 512;

#[derive(Default)]
pub(crate) struct Disk {
    files: Files,
    /// Operations not yet completed, by file. The first of each is under way.
    queues: BTreeMap<File, VecDeque<(OpId, Op)>>,
    pub trouble: Option<DiskTrouble>,
    /// What it adds to its [volume](super::volumes).
    pub capacity: Option<u64>,
    /// `u64::MAX` less the volume's free bytes.
    fullness: Arc<AtomicU64>,
}

#[derive(Clone, Debug)]
pub struct DiskModel {
    pub sync: Duration,
    /// Any operation that does not sync.
    pub access: Duration,
    /// Each operation's time grows by up to this fraction.
    pub jitter: f64,
    /// Now and then a read of the log takes up to this much longer.
    pub read_stall: Duration,
    /// What a read takes for each megabyte, on top of `access`.
    pub read_megabyte: Duration,
}

impl Default for DiskModel {
    fn default() -> DiskModel {
        DiskModel {
            sync: Duration::from_millis(1),
            access: Duration::from_micros(50),
            jitter: 0.0,
            read_stall: Duration::ZERO,
            read_megabyte: Duration::ZERO,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskTrouble {
    /// Syncs fail, and what they should have saved is partly lost.
    FailedSyncs,
    /// No file can grow.
    Full,
    /// Every operation takes this much longer.
    Slow(Duration),
    /// Only a keeper's writes do.
    SlowPacks(Duration),
    /// Only the writes of a node's own records do.
    SlowSegments(Duration),
    /// Only the making of files does.
    SlowNewFiles(Duration),
    /// No operation begins before this time.
    HungUntil(Time),
    /// Until this time, each read of the log takes so much longer.
    SlowReadsUntil(Time, Duration),
}

/// Everything on one disk; and its node's store, if that was saved with it. Copies are cheap: they share their bytes.
#[derive(Clone, Default)]
pub struct Files(BTreeMap<File, Contents>, pub(super) Option<Arc<Files>>);

#[derive(Clone, Default)]
struct Contents {
    /// `None` until the file's existence is durable.
    synced: Option<Extents>,
    unsynced: Vec<(u64, Bytes)>,
}

/// Runs of bytes by offset. They never overlap, and the gaps are zeros.
#[derive(Clone, Default)]
struct Extents {
    runs: BTreeMap<u64, Bytes>,
    len: u64,
}

impl DiskModel {
    pub(crate) fn time_for(
        &self,
        file: File,
        op: &Op,
        trouble: Option<DiskTrouble>,
        rng: &mut Rng,
    ) -> Duration {
        let usual = match op {
            Op::Write { sync: true, .. }
            | Op::Allocate { .. }
            | Op::Reserve { .. }
            | Op::Adopt(_)
            | Op::Remove => self.sync,
            Op::Keep { .. } => self.sync * 2,
            Op::Write { .. } | Op::Survey { .. } => self.access,
            Op::ReadStore { ranges, .. } => {
                self.access
                    + self.read_megabyte.mul_f64(ranges.iter().map(|it| f64::from(it.1)).sum::<f64>() / 1e6)
            }
            Op::Read { len, .. } => self.access + self.read_megabyte.mul_f64(*len as f64 / 1e6),
        };
        let extra = match (trouble, op) {
            (Some(DiskTrouble::Slow(extra)), _) | (Some(DiskTrouble::SlowPacks(extra)), Op::Keep { .. }) => {
                extra
            }
            (Some(DiskTrouble::SlowNewFiles(extra)), Op::Allocate { .. }) => extra,
            (Some(DiskTrouble::SlowSegments(extra)), Op::Write { .. })
                if matches!(file, File::Segment(_)) =>
            {
                extra
            }
            _ => Duration::ZERO,
        };
        usual.mul_f64(1.0 + self.jitter * rng.f64()) + extra
    }

    pub(crate) fn stall_for(&self, file: File, op: &Op, rng: &mut Rng) -> Duration {
        let stalls = reads_log(file, op) && rng.u8(..4) == 0;
        if stalls { self.read_stall.mul_f64(rng.f64()) } else { Duration::ZERO }
    }
}

impl Disk {
    /// Returns whether the operation starts at once.
    pub fn enqueue(&mut self, id: OpId, file: File, op: Op) -> bool {
        let (offset, len) = match &op {
            Op::Write { offset, data, .. } => (*offset, data.len() as u64),
            Op::Read { offset, len } => (*offset, *len as u64),
            Op::Allocate { len } | Op::Reserve { len } => (0, *len),
            Op::Keep { offset, parts, mark } => {
                (*offset, parts.iter().map(|part| part.len() as u64).sum::<u64>() | mark.len() as u64)
            }
            Op::Remove | Op::Adopt(_) | Op::Survey { .. } | Op::ReadStore { .. } => (0, 0),
        };
        let aligned = (offset | len).is_multiple_of(ALIGN as u64);
        assert!(
            aligned || matches!(file, File::Views(_)),
            "{len} bytes at {offset} of {file:?} are unaligned"
        );
        let queue = self.queues.entry(file).or_default();
        queue.push_back((id, op));
        queue.len() == 1
    }

    pub fn under_way(&self, file: File) -> Option<&Op> {
        self.queues.get(&file)?.front().map(|(_, op)| op)
    }

    pub fn slowness_of_read(&self, now: Time, file: File, op: &Op) -> Duration {
        match self.trouble {
            Some(DiskTrouble::SlowReadsUntil(end, extra)) if reads_log(file, op) => extra.min(end - now),
            _ => Duration::ZERO,
        }
    }

    pub fn oldest_write(&self) -> Option<OpId> {
        let writes =
            self.queues.values().flatten().filter(|(_, op)| matches!(op, Op::Write { .. } | Op::Keep { .. }));
        writes.map(|&(id, _)| id).min()
    }

    pub fn take_under_way(&mut self, file: File) -> (OpId, Op) {
        let queue = self.queues.get_mut(&file).expect("an operation is under way");
        let (id, op) = queue.pop_front().expect("queues are never empty");
        if queue.is_empty() {
            self.queues.remove(&file);
        }
        (id, op)
    }

    pub fn is_keeping(&self) -> bool {
        self.queues.values().any(|queue| matches!(queue.front(), Some((_, Op::Keep { .. }))))
    }

    pub fn create(&mut self, file: File) {
        self.files.0.entry(file).or_default();
    }

    /// As far as the device's cache. Returns whether the file is here.
    pub fn write_if_there(&mut self, file: File, offset: u64, data: Vec<u8>) -> bool {
        self.files.0.get_mut(&file).map(|contents| contents.unsynced.push((offset, data.into()))).is_some()
    }

    /// Returns whether the file is here.
    pub fn sync(&mut self, file: File) -> bool {
        self.files.0.get_mut(&file).map(Contents::sync).is_some()
    }

    /// For a volume with so many members.
    pub fn gauge(&self, sharers: u64) -> Gauge {
        let fullness = self.fullness.clone();
        Box::new(move |_| match fullness.load(Relaxed) {
            0 => u64::MAX,
            fullness => (u64::MAX - fullness) / sharers,
        })
    }

    pub fn set_free_bytes(&self, bytes: u64) {
        self.fullness.store(u64::MAX - bytes, Relaxed);
    }

    /// Whether the file can be so long.
    pub fn has_room(&self, file: File, len: u64) -> bool {
        let is_full = self.trouble == Some(DiskTrouble::Full);
        let free = if is_full { 0 } else { u64::MAX - self.fullness.load(Relaxed) };
        len.saturating_sub(self.files.0.get(&file).map_or(0, Contents::len)) <= free
    }

    /// Whether the operation under way is one that waits for room, and has none.
    pub fn awaits_room(&self, file: File) -> bool {
        let Some(Op::Write { offset, data, .. }) = self.under_way(file) else { return false };
        !matches!(file, File::Segment(_)) && !self.has_room(file, offset + data.len() as u64)
    }

    pub fn apply(&mut self, file: File, op: Op, rng: &mut Rng) -> OpResult {
        let (end, sync) = match op {
            Op::Read { offset, len } => return Ok(self.files.read_at(file, offset, len)),
            Op::Remove => {
                self.files.0.remove(&file);
                return Ok(Vec::new());
            }
            // Now and then the old keeper still has it open.
            Op::Adopt(old) => {
                let Some(mut contents) = self.files.0.remove(&File::Kept(old)).filter(|_| rng.u8(..8) > 0)
                else {
                    return Ok(Vec::new());
                };
                contents.sync();
                let len = contents.len();
                self.files.0.insert(file, contents);
                return Ok(len.to_le_bytes().into());
            }
            Op::Write { offset, ref data, sync } => (offset + data.len() as u64, sync),
            Op::Keep { .. } | Op::Survey { .. } | Op::ReadStore { .. } => {
                unreachable!("the world has the stores")
            }
            Op::Allocate { len } | Op::Reserve { len } => (len, true),
        };
        let has_room = self.has_room(file, end);
        let contents = self.files.0.entry(file).or_default();
        if !has_room {
            return Ok(vec![NO_ROOM]);
        }
        contents.unsynced.push(match op {
            Op::Write { offset, data, .. } => (offset, data.into()),
            _ => (end, Bytes::new()),
        });
        if sync && self.trouble == Some(DiskTrouble::FailedSyncs) {
            contents.tear(rng);
            return Err("input/output error".into());
        }
        if sync {
            contents.sync();
        }
        Ok(Vec::new())
    }

    /// The process is gone. Each operation under way was done, done in part, or not begun.
    pub fn interrupt(&mut self, rng: &mut Rng) {
        for (file, mut queue) in std::mem::take(&mut self.queues) {
            let op = match queue.pop_front().expect("queues are never empty").1 {
                _ if matches!(file, File::Kept(_) | File::Store | File::StoreReads) => continue,
                _ if rng.u8(..4) == 0 => continue,
                Op::Write { offset, mut data, .. } => {
                    let written = rng.u64(..=2 * data.len() as u64).next_multiple_of(SECTOR);
                    data.truncate(written as usize);
                    Op::Write { offset, data, sync: false }
                }
                op => op,
            };
            // Nobody is left to hear of an error.
            let _ = self.apply(file, op, rng);
        }
    }

    /// Each sector that was not synced is left old or new.
    pub fn lose_power(&mut self, rng: &mut Rng) {
        self.files.0.retain(|_, contents| contents.synced.is_some() || rng.bool());
        self.files.0.values_mut().for_each(|contents| contents.tear(rng));
    }

    /// The worst that [`Disk::lose_power`] may do.
    pub fn lose_cache(&mut self) {
        self.files.0.values_mut().for_each(|contents| contents.unsynced.clear());
    }

    /// Does what a driver must at a start: syncs whatever the last process left in the cache, and lists it.
    pub fn mount(&mut self) -> Vec<(File, u64)> {
        self.files.0.values_mut().for_each(Contents::sync);
        self.files.lengths()
    }

    /// Spoils one written spot: a flipped bit, or a sector of rubbish.
    pub fn corrupt(&mut self, rng: &mut Rng) {
        self.mount();
        self.spoil(rng, |_| true);
    }

    /// Spoils one synced spot, in one of the files chosen.
    pub fn spoil(&mut self, rng: &mut Rng, chosen: impl Fn(File) -> bool) {
        let files = self.files.0.iter_mut().filter(|(file, _)| chosen(**file));
        let written = files.filter_map(|(_, contents)| contents.synced.as_mut());
        let Some(extents) =
            rng.choice(written.filter(|extents| !extents.runs.is_empty()).collect::<Vec<_>>())
        else {
            return;
        };
        let (&start, run) = rng.choice(&extents.runs).expect("the file has been written");
        // Most of a padded write is zeros that nobody reads, so aim at its start.
        let used = run.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        let at = rng.usize(..=used);
        let rubbish = match rng.bool() {
            true => vec![run[at] ^ (1 << rng.u8(..8))],
            false => (0..(run.len() - at).min(SECTOR as usize)).map(|_| rng.u8(..)).collect(),
        };
        extents.write(start + at as u64, rubbish.into());
    }

    /// Flips a bit in every synced copy of these bytes. Returns whether there was one.
    pub fn spoil_copies_of(&mut self, bytes: &[u8]) -> bool {
        let mut found = false;
        for extents in self.files.0.values_mut().filter_map(|contents| contents.synced.as_mut()) {
            for (start, run) in extents.runs.clone() {
                for (at, _) in run.windows(bytes.len()).enumerate().filter(|(_, here)| *here == bytes) {
                    extents.write(start + at as u64, vec![bytes[0] ^ 1].into());
                    found = true;
                }
            }
        }
        found
    }

    pub fn overwrite(&mut self, file: File, offset: u64, bytes: Vec<u8>) {
        let extents = self.files.0.get_mut(&file).and_then(|contents| contents.synced.as_mut());
        extents.expect("the file is on the disk").write(offset, bytes.into());
    }

    pub fn files(&self) -> &Files {
        &self.files
    }

    pub fn replace(&mut self, files: Files) {
        self.files = Files(files.0, None);
    }
}

fn reads_log(file: File, op: &Op) -> bool {
    matches!((file, op), (File::Segment(_), Op::Read { .. }) | (File::StoreReads, _))
}

impl Files {
    pub fn without(mut self, file: File) -> Files {
        self.0.remove(&file);
        self
    }

    pub fn list(&self) -> Vec<File> {
        self.0.keys().copied().collect()
    }

    pub(super) fn lengths(&self) -> Vec<(File, u64)> {
        self.0.iter().map(|(&file, contents)| (file, contents.len())).collect()
    }

    pub(super) fn read_at(&self, file: File, offset: u64, len: usize) -> Vec<u8> {
        self.0.get(&file).map_or(Vec::new(), |contents| contents.read(offset, len))
    }

    pub fn read(&self, file: File) -> Vec<u8> {
        self.0[&file].read(0, self.0[&file].len() as usize)
    }

    /// The file, the offset and the contents of the first page that has these bytes.
    pub fn page_with(&self, bytes: &[u8]) -> Option<(File, u64, Vec<u8>)> {
        self.0.keys().find_map(|&file| {
            let at = self.read(file).windows(bytes.len()).position(|here| here == bytes)?;
            let offset = (at / ALIGN * ALIGN) as u64;
            Some((file, offset, self.0[&file].read(offset, ALIGN)))
        })
    }

    pub fn contains(&self, bytes: &[u8]) -> bool {
        self.page_with(bytes).is_some()
    }

    pub fn bytes(&self) -> u64 {
        self.0.values().map(Contents::len).sum()
    }
}

impl Contents {
    fn len(&self) -> u64 {
        let ends = self.unsynced.iter().map(|(offset, data)| offset + data.len() as u64);
        ends.chain(self.synced.as_ref().map(|extents| extents.len)).max().unwrap_or(0)
    }

    fn read(&self, offset: u64, len: usize) -> Vec<u8> {
        let end = (offset + len as u64).min(self.len()).max(offset);
        let mut bytes = vec![0; (end - offset) as usize];
        let synced = self.synced.iter().flat_map(|extents| extents.overlapping(offset, end));
        for (start, run) in synced.chain(self.unsynced.iter().map(|(start, run)| (*start, run))) {
            let (from, to) = (start.max(offset), (start + run.len() as u64).min(end));
            if from < to {
                bytes[(from - offset) as usize..(to - offset) as usize]
                    .copy_from_slice(&run[(from - start) as usize..(to - start) as usize]);
            }
        }
        bytes
    }

    fn sync(&mut self) {
        let extents = self.synced.get_or_insert_default();
        self.unsynced.drain(..).for_each(|(offset, data)| extents.write(offset, data));
    }

    fn tear(&mut self, rng: &mut Rng) {
        let extents = self.synced.get_or_insert_default();
        let share_saved = [0.0, 0.5, 0.9, 1.0][rng.usize(..4)];
        for (mut offset, mut data) in self.unsynced.drain(..) {
            while !data.is_empty() {
                let sector = data.split_to(data.len().min((SECTOR - offset % SECTOR) as usize));
                let next = offset + sector.len() as u64;
                if rng.f64() < share_saved {
                    extents.write(offset, sector);
                }
                offset = next;
            }
        }
    }
}

impl Extents {
    /// The runs that touch `start..end`, last first.
    fn overlapping(&self, start: u64, end: u64) -> impl Iterator<Item = (u64, &Bytes)> {
        let before_end = self.runs.range(..end).rev().map(|(&offset, run)| (offset, run));
        before_end.take_while(move |(offset, run)| offset + run.len() as u64 > start)
    }

    fn write(&mut self, start: u64, data: Bytes) {
        let end = start + data.len() as u64;
        self.len = self.len.max(end);
        if data.is_empty() {
            return;
        }
        loop {
            let Some((offset, _)) = self.overlapping(start, end).next() else { break };
            let run = self.runs.remove(&offset).expect("it was just found");
            if offset < start {
                self.runs.insert(offset, run.slice(..(start - offset) as usize));
            }
            if offset + run.len() as u64 > end {
                self.runs.insert(end, run.slice((end - offset) as usize..));
            }
        }
        self.runs.insert(start, data);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: File = File::Views(0);

    fn read_all(disk: &mut Disk, rng: &mut Rng) -> Vec<u8> {
        disk.apply(FILE, Op::Read { offset: 0, len: 1 << 20 }, rng).unwrap()
    }

    #[test]
    fn reads_see_what_a_plain_array_would_hold() {
        let (mut disk, mut rng, mut expected) = (Disk::default(), Rng::with_seed(1), Vec::new());
        for fill in 1..=255 {
            let (offset, len) = (rng.usize(..5000), rng.usize(1..900));
            expected.resize(expected.len().max(offset + len), 0);
            expected[offset..offset + len].fill(fill);
            let write = Op::Write { offset: offset as u64, data: vec![fill; len], sync: rng.bool() };
            disk.apply(FILE, write, &mut rng).unwrap();
            assert_eq!(read_all(&mut disk, &mut rng), expected);
        }
    }

    #[test]
    fn a_power_cut_tears_unsynced_writes_by_the_sector() {
        let mut torn = 0;
        for seed in 0..50 {
            let (mut disk, mut rng) = (Disk::default(), Rng::with_seed(seed));
            disk.apply(FILE, Op::Write { offset: 0, data: vec![1; 4096], sync: true }, &mut rng).unwrap();
            disk.apply(FILE, Op::Write { offset: 0, data: vec![2; 4096], sync: false }, &mut rng).unwrap();
            disk.lose_power(&mut rng);
            let bytes = read_all(&mut disk, &mut rng);
            assert!(bytes.chunks(512).all(|sector| sector == [1; 512] || sector == [2; 512]));
            torn += usize::from(bytes.contains(&1) && bytes.contains(&2));
        }
        assert!(torn > 0);
    }
}

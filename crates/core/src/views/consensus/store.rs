//! The log on disk: two files, each with a whole copy, overwritten in turn.
//!
//! A torn write spoils only the older copy. Soon after each save the other file is brought up to date too,
//! so that later damage to either loses nothing. Terms and votes are not saved: they belong to a voter id,
//! and a voter id does not outlive its process.
//!
//! The scrub writes each file afresh once in its period. Reading them back would only show the page cache.

use super::log::{DiskStanding, LARGEST, RaftFile};
use super::{format_29, format_30, format_31, old};
use crate::context::Context;
use crate::types::disk::{ALIGN, File, Op, OpId};
use crate::types::messages::RaftLog;
use crate::types::{NodeId, Time};
use std::time::Duration;

const MAGIC: [u8; 8] = *b"HRBVIEWS";
const VERSION: u32 = 8;
/// The magic, then checksum, version and length (4 bytes each). The checksum covers all that follows it.
const HEADER: usize = 20;
const LARGEST_FILE: u64 = 64 << 20;
/// The second copy waits this long for each member, to stay out of the way of a large view change. Then members take turns,
/// since those that share a disk would hold up its log.
const MIRROR_DELAY: Duration = Duration::from_millis(2);

/// Saves are numbered. One write serves all that were asked for before it began.
#[derive(Default)]
pub(crate) struct RaftStore {
    reading: Vec<(OpId, u32)>,
    loaded: Option<RaftLog>,
    /// Counts writes, across restarts: the copy with the greater count is the newer.
    sequence: u64,
    /// The greatest group number that this node has confirmed in a cold start. It is saved beside the log.
    pub promised: u64,
    standing: DiskStanding,
    next_file: u32,
    /// How long each file is known to be.
    lens: [usize; 2],
    asked: u64,
    durable: u64,
    writing: Option<RaftWrite>,
    /// Since when the two files have not both been up to date.
    stale_since: Option<Time>,
    /// When this process last began a write.
    written_at: Option<Time>,
    /// How long its last two writes took.
    took: [Option<Duration>; 2],
}

struct RaftWrite {
    op: OpId,
    serves: u64,
    since: Time,
}

impl RaftStore {
    pub fn open(node_cx: &mut Context, files: &[(File, u64)]) -> RaftStore {
        let has_fragments = files.iter().any(|(file, _)| matches!(file, File::Segment(_)));
        let standing = if has_fragments { DiskStanding::Sound } else { DiskStanding::Behind };
        let mut store = RaftStore { standing, ..RaftStore::default() };
        for &(file, len) in files {
            if let File::Views(number @ (0 | 1)) = file {
                store.lens[number as usize] = len.min(LARGEST_FILE) as usize;
                let read = Op::Read { offset: 0, len: len.min(LARGEST_FILE) as usize };
                store.reading.push((node_cx.disk(file, read), number));
            }
        }
        store
    }

    pub fn is_loading(&self) -> bool {
        !self.reading.is_empty()
    }

    /// The newer sound copy, once both files are read.
    pub fn take_loaded(&mut self) -> Option<RaftLog> {
        self.loaded.take_if(|_| self.reading.is_empty())
    }

    /// Whether the disk held no log, and none has been given to it since.
    pub fn is_blank(&self) -> bool {
        self.sequence == 0 && self.asked == 0
    }

    pub fn is_behind(&self) -> bool {
        self.standing != DiskStanding::Sound || self.is_blank()
    }

    pub fn is_new(&self) -> bool {
        self.standing == DiskStanding::New
    }

    pub fn set_behind(&mut self, now: Time, is_behind: bool) {
        let standing = if is_behind { self.standing.max(DiskStanding::Behind) } else { DiskStanding::Sound };
        if std::mem::replace(&mut self.standing, standing) != standing && !self.is_blank() {
            self.save_later(now);
        }
    }

    /// An error is for the operator: the file is whole, but not ours to use. The store then never ends its load, so the
    /// node neither speaks for this disk nor writes over it.
    pub fn disk_done(&mut self, now: Time, me: NodeId, op: OpId, data: &[u8]) -> Result<(), String> {
        if let Some(writing) = self.writing.take_if(|writing| writing.op == op) {
            (self.durable, self.took) = (writing.serves, [Some(now - writing.since), self.took[0]]);
        } else if let Some(at) = self.reading.iter().position(|&(read, _)| read == op) {
            let copy = decode(me, data)?.filter(|copy| copy.sequence > self.sequence);
            let (_, number) = self.reading.swap_remove(at);
            if let Some(RaftFile { sequence, promised, log, standing, owner: _ }) = copy {
                (self.promised, self.standing) = (promised, self.standing.max(standing));
                (self.sequence, self.loaded, self.next_file) = (sequence, Some(log), 1 - number);
            }
        }
        Ok(())
    }

    /// Asks for the log to be saved as it will be at the next [`RaftStore::tick`].
    pub fn save(&mut self) {
        self.asked += 1;
    }

    /// Notes a change that nobody waits for.
    pub fn save_later(&mut self, now: Time) {
        self.stale_since.get_or_insert(now);
    }

    pub fn last_save(&self) -> u64 {
        self.asked
    }

    pub fn has_saved(&self, save: u64) -> bool {
        self.durable >= save
    }

    pub fn is_saved(&self) -> bool {
        self.has_saved(self.asked)
    }

    /// How long a write takes on this disk. One long write is chance.
    pub fn usual_write(&self) -> Duration {
        self.took.into_iter().flatten().min().unwrap_or_default()
    }

    /// Whether a write that began within this `span` took under a quarter of it.
    pub fn was_quicker_than(&self, now: Time, span: Duration) -> bool {
        let is_recent = self.writing.is_none() && self.written_at.is_some_and(|at| now - at <= span);
        is_recent && self.took[0].is_some_and(|took| 4 * took < span)
    }

    pub fn busy_for(&self, now: Time) -> Duration {
        self.writing.as_ref().map_or(Duration::ZERO, |writing| now - writing.since)
    }

    pub fn tick(&mut self, node_cx: &mut Context, now: Time, log: &RaftLog) -> Time {
        if self.writing.is_some() {
            return Time::NEVER;
        }
        let members = log.state.members().len().max(1);
        let delay = MIRROR_DELAY * (members + usize::from(node_cx.me.0) % members) as u32;
        let mirror_at = self.stale_since.map_or(Time::NEVER, |since| since + delay);
        // Timeouts allow for a slow disk, so it must soon show if it has recovered.
        let (write, period) = (self.usual_write(), node_cx.settings.scrub_every / 2);
        let period =
            if write >= node_cx.settings.timing.suspect_after { period.min(8 * write) } else { period };
        let scrub_at = self.written_at.map_or(Time::NEVER, |at| at + period);
        if self.is_saved() && now < mirror_at.min(scrub_at) {
            return mirror_at.min(scrub_at);
        }
        self.written_at = Some(now);
        self.stale_since = (!self.is_saved()).then_some(now);
        if self.sequence == 0 && log.state.is_new(node_cx.me) {
            self.standing = DiskStanding::New;
        }
        self.sequence += 1;
        assert!(!self.is_loading(), "Raft's log is written before it was read");
        let RaftStore { sequence, promised, standing, .. } = *self;
        let mut data = encode(&RaftFile { owner: node_cx.me, sequence, promised, log, standing });
        // A write that makes a file grow takes a far slower sync, and all members' would grow in the same view change.
        let (len, file_len) = (data.len().next_multiple_of(ALIGN), &mut self.lens[self.next_file as usize]);
        data.resize(if len <= *file_len { len } else { len.max((2 * data.len()).next_power_of_two()) }, 0);
        *file_len = data.len().max(*file_len);
        let write = Op::Write { offset: 0, data, sync: true };
        let op = node_cx.disk(File::Views(self.next_file), write);
        self.next_file = 1 - self.next_file;
        self.writing = Some(RaftWrite { op, serves: self.asked, since: now });
        Time::NEVER
    }
}

fn encode(contents: &RaftFile<&RaftLog>) -> Vec<u8> {
    seal(postcard::to_extend(contents, vec![0; HEADER]).expect("a log can be encoded"), VERSION)
}

/// Fills in the header.
fn seal(mut file: Vec<u8>, version: u32) -> Vec<u8> {
    let len = (file.len() - HEADER) as u32;
    file[..8].copy_from_slice(&MAGIC);
    file[12..16].copy_from_slice(&version.to_le_bytes());
    file[16..20].copy_from_slice(&len.to_le_bytes());
    let checksum = crc32fast::hash(&file[12..]);
    file[8..12].copy_from_slice(&checksum.to_le_bytes());
    file
}

/// `None` only if the checksum shows the file to be torn or damaged. Any other file was written as it is, and to pass
/// over it would forget what this node has acknowledged.
pub(in crate::views) fn decode(me: NodeId, file: &[u8]) -> Result<Option<RaftFile>, String> {
    let Some((version, body)) = unwrap(file) else { return Ok(None) };
    let contents = match version {
        VERSION => {
            postcard::take_from_bytes(body).ok().and_then(|(file, rest)| rest.is_empty().then_some(file))
        }
        format_31::VERSION => format_31::parse(body),
        format_30::VERSION => format_30::parse(body),
        format_29::VERSION => format_29::parse(body),
        old::VERSION => old::parse(body),
        _ => {
            return Err(format!(
                "the data directory's `views` files have version {version}, which this program cannot read; \
                 run the release of Harbor that wrote them"
            ));
        }
    };
    match contents.filter(|file| file.log.is_valid() && file.sequence.max(file.promised) < LARGEST) {
        None => Err(
            "a `views` file in the data directory has a good checksum, but makes no sense to this program, \
                     which has left it as it is; run the build of Harbor that wrote it"
                .into(),
        ),
        Some(RaftFile { owner, .. }) if owner != me => {
            Err(format!("the data directory belongs to node {owner}, not to node {me}; check `data_dir`"))
        }
        sound => Ok(sound),
    }
}

fn unwrap(file: &[u8]) -> Option<(u32, &[u8])> {
    let word = |at: usize| Some(u32::from_le_bytes(*file.get(at..)?.first_chunk()?));
    let file = file.get(..HEADER.checked_add(word(16)? as usize)?)?;
    (file[..8] == MAGIC && word(8)? == crc32fast::hash(&file[12..])).then_some((word(12)?, &file[HEADER..]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::membership::Member;

    fn file() -> Vec<u8> {
        let member = Member { id: NodeId(3), site: 0, rack: 0, address: "here".into() };
        let log = &RaftLog::genesis(&[member]);
        encode(&RaftFile { owner: NodeId(3), sequence: 7, promised: 0, log, standing: DiskStanding::Sound })
    }

    #[test]
    fn the_tail_of_a_longer_older_copy_is_ignored() {
        let longer = [file(), vec![0xAB; 100]].concat();
        assert!(matches!(decode(NodeId(3), &longer), Ok(Some(RaftFile { sequence: 7, .. }))));
    }

    #[test]
    fn any_flipped_bit_or_missing_byte_is_noticed() {
        for at in 0..file().len() {
            let mut damaged = file();
            damaged[at] ^= 1 << (at % 8);
            assert!(matches!(decode(NodeId(3), &damaged), Ok(None)), "byte {at}");
            assert!(matches!(decode(NodeId(3), &file()[..at]), Ok(None)), "length {at}");
        }
    }

    #[test]
    fn another_nodes_file_and_another_format_are_refused() {
        assert!(decode(NodeId(4), &file()).unwrap_err().contains("belongs to node 3"));
        assert!(decode(NodeId(3), &seal(file(), 99)).unwrap_err().contains("version 99"));
    }

    #[test]
    fn a_file_with_a_good_checksum_that_makes_no_sense_is_an_error() {
        let log = &RaftLog::genesis(&[]);
        let invalid =
            RaftFile { owner: NodeId(3), sequence: 7, promised: 0, log, standing: DiskStanding::Sound };
        let cut_short = (HEADER..file().len()).map(|len| file()[..len].to_vec());
        for nonsense in cut_short.chain([[file(), vec![0]].concat(), encode(&invalid)]) {
            for version in [old::VERSION, format_29::VERSION, VERSION] {
                let error = decode(NodeId(3), &seal(nonsense.clone(), version)).unwrap_err();
                assert!(error.contains("good checksum"), "{error}");
            }
        }
    }
}

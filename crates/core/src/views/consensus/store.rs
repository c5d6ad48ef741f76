//! The log on disk: two files, each with a whole copy, overwritten in turn.
//!
//! A torn write spoils only the older copy. Soon after each save the other file is brought up to date too,
//! so that later damage to either loses nothing. Terms and votes are not saved: they belong to a voter id,
//! and a voter id does not outlive its process.
//!
//! The scrub writes each file afresh once in its period. Reading them back would only show the page cache.

use super::log::LARGEST;
use crate::context::Context;
use crate::types::disk::{File, Op, OpId};
use crate::types::messages::RaftLog;
use crate::types::{NodeId, Time};
use std::time::Duration;

const MAGIC: [u8; 8] = *b"HRBVIEWS";
const VERSION: u32 = 4;
/// The magic, then checksum, version and length (4 bytes each). The checksum covers all that follows it.
const HEADER: usize = 20;
const LARGEST_FILE: u64 = 64 << 20;
/// The second copy waits this long for each member, to stay out of the way of a large view change.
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
    asked: u64,
    durable: u64,
    writing: Option<RaftWrite>,
    /// Since when the two files have not both been up to date.
    stale_since: Option<Time>,
    /// When this process last began a write.
    written_at: Option<Time>,
}

/// What is known of the fragments on this disk. It is saved as one more byte, which older builds ignore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::views) enum DiskStanding {
    #[default]
    Sound = 0,
    /// The disk was found empty, or lacking an epoch, and the node has not caught up since. It is asked last to vote in a
    /// cold start.
    Behind = 1,
    /// The same, but no disk before this one can have acknowledged an epoch that counts.
    New = 2,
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

    /// An error is for the operator: the files are sound, but not ours to use.
    pub fn disk_done(&mut self, me: NodeId, op: OpId, data: &[u8]) -> Result<(), String> {
        if let Some(writing) = self.writing.take_if(|writing| writing.op == op) {
            self.durable = writing.serves;
        } else if let Some(at) = self.reading.iter().position(|&(read, _)| read == op) {
            let (_, number) = self.reading.swap_remove(at);
            let copy = decode(me, data)?.filter(|copy| copy.0 > self.sequence);
            if let Some((sequence, promised, log, standing)) = copy {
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

    pub fn busy_for(&self, now: Time) -> Duration {
        self.writing.as_ref().map_or(Duration::ZERO, |writing| now - writing.since)
    }

    pub fn tick(&mut self, node_cx: &mut Context, now: Time, log: &RaftLog) -> Time {
        if self.writing.is_some() {
            return Time::NEVER;
        }
        let delay = MIRROR_DELAY * log.state.members().len() as u32;
        let mirror_at = self.stale_since.map_or(Time::NEVER, |since| since + delay);
        let scrub_at = self.written_at.map_or(Time::NEVER, |at| at + node_cx.settings.scrub_every / 2);
        if self.is_saved() && now < mirror_at.min(scrub_at) {
            return mirror_at.min(scrub_at);
        }
        self.written_at = Some(now);
        self.stale_since = (!self.is_saved()).then_some(now);
        if self.sequence == 0 && log.state.is_new(node_cx.me) {
            self.standing = DiskStanding::New;
        }
        self.sequence += 1;
        let data = encode(node_cx.me, self.sequence, self.promised, log, self.standing);
        let write = Op::Write { offset: 0, data, sync: true };
        let op = node_cx.disk(File::Views(self.next_file), write);
        self.next_file = 1 - self.next_file;
        self.writing = Some(RaftWrite { op, serves: self.asked, since: now });
        Time::NEVER
    }
}

fn encode(me: NodeId, sequence: u64, promised: u64, log: &RaftLog, standing: DiskStanding) -> Vec<u8> {
    let mut file =
        postcard::to_extend(&(me, sequence, promised, log), vec![0; HEADER]).expect("a log can be encoded");
    file.extend((standing != DiskStanding::Sound).then_some(standing as u8));
    let len = (file.len() - HEADER) as u32;
    file[..8].copy_from_slice(&MAGIC);
    file[12..16].copy_from_slice(&VERSION.to_le_bytes());
    file[16..20].copy_from_slice(&len.to_le_bytes());
    let checksum = crc32fast::hash(&file[12..]);
    file[8..12].copy_from_slice(&checksum.to_le_bytes());
    file
}

/// `None` if the file is torn or damaged.
pub(in crate::views) fn decode(
    me: NodeId,
    file: &[u8],
) -> Result<Option<(u64, u64, RaftLog, DiskStanding)>, String> {
    let Some((version, body)) = unwrap(file) else { return Ok(None) };
    if version != VERSION {
        return Err(format!(
            "the data directory has format {version}, and this program reads format {VERSION}; \
             run the version of Harbor that wrote it"
        ));
    }
    let Ok(((owner, sequence, promised, log), rest)) =
        postcard::take_from_bytes::<(NodeId, u64, u64, RaftLog)>(body)
    else {
        return Ok(None);
    };
    if owner != me {
        return Err(format!(
            "the data directory belongs to node {owner}, not to node {me}; check `data_dir`"
        ));
    }
    let standing = match rest {
        [1] => DiskStanding::Behind,
        [2] => DiskStanding::New,
        _ => DiskStanding::Sound,
    };
    Ok((log.is_valid() && sequence.max(promised) < LARGEST).then_some((sequence, promised, log, standing)))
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
        encode(NodeId(3), 7, 0, &RaftLog::genesis(&[member], Default::default()), DiskStanding::Sound)
    }

    #[test]
    fn the_tail_of_a_longer_older_copy_is_ignored() {
        let longer = [file(), vec![0xAB; 100]].concat();
        assert!(matches!(decode(NodeId(3), &longer), Ok(Some((7, ..)))));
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
        let mut newer = file();
        newer[12] = 99;
        let checksum = crc32fast::hash(&newer[12..]);
        newer[8..12].copy_from_slice(&checksum.to_le_bytes());
        assert!(decode(NodeId(3), &newer).unwrap_err().contains("format 99"));
    }
}

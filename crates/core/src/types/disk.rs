//! The disk, as the protocol sees it: numbered files, and operations that complete later.
//!
//! Operations on one file run and complete in order; those on different files may overlap. After a crash,
//! any 512-byte sector of a write that was not synced may be old or new. Contents are the protocol's to
//! checksum: a disk may also return rubbish.
//!
//! An operation takes all the room that it needs before it writes a byte. Without that room, one on a segment or in a store
//! returns [`NO_ROOM`]. The other files hardly ever grow, and their operations wait for it.

use super::{NodeId, ViewId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Offsets and lengths in a [`File::Segment`], and of writes to a store, are multiples of this, so that a driver can bypass the page
/// cache.
pub const ALIGN: usize = 4096;
pub const SECTOR: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum File {
    /// Belongs to `views`.
    Views(u32),
    /// Belongs to `log`.
    Segment(u32),
    /// Belongs to `log`.
    Marks,
    /// The same marks, in a place that stays as it is when the other files are put back. Each write replaces them all.
    /// A driver that finds its disk replaced by a copy adds those of [`File::Marks`].
    OuterMarks,
    /// In the node's store, and only for its keeper: [`Op::Allocate`], [`Op::Adopt`], [`Op::Keep`] and [`Op::Remove`]. Another
    /// member's process may remove it at any time, which is no error.
    Kept(StoreFile),
    /// No file, but the node's store, for [`Op::Survey`].
    Store,
    /// The same, for [`Op::ReadStore`]. So no seal waits behind a long read, and no keeper's write.
    StoreReads,
}

/// One keeper's time in office. It has files of its own, since it may write to them long after it has been replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tenure {
    pub view: ViewId,
    /// Drawn at random.
    #[serde(with = "postcard::fixint::le")]
    pub id: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum StoreFile {
    Marks(Tenure),
    Segment(Tenure, u32),
}

pub type SharedBytes = Arc<ByteBuf>;

/// The same for nodes whose store is one and the same directory.
pub type StoreId = u64;

#[derive(Debug)]
pub enum Op {
    /// Creates or extends the file if need be. With `sync`, this write, all earlier ones to the file, and
    /// the file's existence are durable on completion.
    Write {
        offset: u64,
        data: Vec<u8>,
        sync: bool,
    },
    /// Durably extends the file with zeros, so that later writes overwrite, which is faster than appending.
    Allocate {
        len: u64,
    },
    /// The same for a segment that may never be written: it only takes the room.
    Reserve {
        len: u64,
    },
    /// Returns fewer bytes at the end of the file, and none if it does not exist.
    Read {
        offset: u64,
        len: usize,
    },
    Remove,
    /// For a segment of the store. It writes these parts end to end, and syncs them. Only then it writes the tenure's marks,
    /// and syncs those. Last it looks for a seal. Returns [`YES`] if the tenure's view has none, both files have their
    /// names, and nobody else has written the marks. With no parts it makes the file of marks, if need be.
    Keep {
        offset: u64,
        parts: Vec<SharedBytes>,
        mark: Vec<u8>,
    },
    /// For a file of the store that does not exist yet. That segment durably becomes it, with its bytes, if no process can
    /// still write to it. Then it returns the length, in eight bytes. Otherwise it removes that one, and returns nothing.
    Adopt(StoreFile),
    /// First seals all views before that one, for as long as the machine has power. Then returns [`StoreContents`].
    Survey {
        seals_before: ViewId,
        lists_segments: bool,
    },
    /// Returns these offsets and lengths end to end. Whatever is not there reads as zeros.
    ReadStore {
        file: StoreFile,
        ranges: Vec<(u64, u32)>,
        readers: StoreReaders,
    },
}

/// Who reads those packs about now. A member's slices lie far apart, so alone it takes the disk a seek for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StoreReaders {
    /// The disk is asked.
    #[default]
    One,
    /// The packs are read whole, and once for all. What is returned may have left the disk at any time since the start.
    All,
}

/// A driver [encodes](StoreContents::encode) it as the result of [`Op::Survey`].
#[derive(Default, Serialize, Deserialize)]
pub struct StoreContents {
    pub sealed_before: ViewId,
    /// Each tenure's, whole.
    pub marks: Vec<(Tenure, ByteBuf)>,
    /// For each of those files, a number that a copy in its place would not have.
    pub originals: BTreeMap<Tenure, u128>,
    pub segments: Vec<(Tenure, u32)>,
}

impl Op {
    /// How many syncs it takes, and how many bytes it writes at most.
    pub fn cost(&self) -> (u64, u64) {
        match self {
            Op::Write { data, sync, .. } => ((*sync).into(), data.len() as u64),
            Op::Keep { parts, mark, .. } => {
                (2, (parts.iter().map(|part| part.len()).sum::<usize>() + mark.len()) as u64)
            }
            Op::Allocate { len } => (1, *len),
            Op::Adopt(_) | Op::Reserve { .. } => (1, 0),
            Op::Read { .. } | Op::Remove | Op::Survey { .. } | Op::ReadStore { .. } => (0, 0),
        }
    }
}

impl StoreContents {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("it is plain data")
    }

    pub(crate) fn decode(result: &[u8]) -> StoreContents {
        postcard::from_bytes(result).expect("the driver has encoded it")
    }
}

impl StoreFile {
    pub fn tenure(self) -> Tenure {
        let (StoreFile::Marks(tenure) | StoreFile::Segment(tenure, _)) = self;
        tenure
    }
}

pub const YES: u8 = 1;
/// The operation has written nothing, though its file may now exist.
pub const NO_ROOM: u8 = 2;

/// Says by how many bytes this node's files may grow. It is asked for each segment, and now and then. It is told
/// how many members are known to share its file system, this one included.
pub type Gauge = Box<dyn Fn(u64) -> u64 + Send>;

/// The same for nodes that draw on the same free space.
pub type FileSystemId = u64;

/// This node's part of its file system.
#[derive(Default)]
pub(crate) struct DiskSpace {
    /// Without one, the disk is taken to have no end.
    pub gauge: Option<Gauge>,
    pub file_system: Option<FileSystemId>,
    /// The members that hubs have found on it. One that is down will be back, so it stays.
    sharers: BTreeSet<NodeId>,
}

impl DiskSpace {
    pub fn free_bytes(&self) -> u64 {
        self.gauge.as_ref().map_or(u64::MAX, |gauge| gauge(self.sharers.len().max(1) as u64))
    }

    pub fn note_file_systems(
        &mut self,
        found: &[(NodeId, FileSystemId)],
        is_member: impl Fn(NodeId) -> bool,
    ) {
        self.sharers.retain(|&node| is_member(node) && found.iter().all(|&(other, _)| other != node));
        self.sharers
            .extend(found.iter().filter(|(_, id)| Some(*id) == self.file_system).map(|&(node, _)| node));
    }
}

/// The room that a member must have before a recovery sends it so many bytes. The slack is for records' heads and padding,
/// for the segments that are open or made ready, and for the `views` files.
pub fn room_for_copy(bytes: u64, segment_bytes: u64) -> u64 {
    bytes.saturating_add(bytes / 16).saturating_add(4 * segment_bytes)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OpId(pub u64);

/// What a read returned (nothing, for other operations), or what the operating system said.
/// Any error takes the node out: after a failed sync nobody can say what the disk holds.
pub type OpResult = Result<Vec<u8>, String>;

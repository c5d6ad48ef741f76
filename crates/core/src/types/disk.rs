//! The disk, as the protocol sees it: numbered files, and operations that complete later.
//!
//! Operations on one file run and complete in order; those on different files may overlap. After a crash,
//! any 512-byte sector of a write that was not synced may be old or new. Contents are the protocol's to
//! checksum: a disk may also return rubbish.

use super::Incarnation;
use super::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Offsets and lengths in a [`File::Segment`] are multiples of this, so that a driver can bypass the page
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
    /// No file, but the loans that this node has made. Its only operation is [`Op::Collect`], which waits for no disk.
    Lent,
    /// No file, but other nodes' segments. Its only operation is [`Op::WriteLent`].
    Borrowed,
}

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
    /// Returns fewer bytes at the end of the file, and none if it does not exist.
    Read {
        offset: u64,
        len: usize,
    },
    Remove,
    /// Lets that process overwrite the segment's first `len` bytes, if one flush of the device would make that durable.
    /// Returns [`YES`] if so. It is asked only of a driver that has called `Node::shares_device`.
    Lend {
        loan: LoanId,
        hub: Incarnation,
        len: u64,
    },
    /// Returns the receipts that have come under each of these loans in turn. If it `ends` a loan, it does so first, and
    /// none comes later. A loan also ends with its lender, before another process can have the disk.
    Collect {
        loans: Vec<LoanId>,
        ends: bool,
    },
    /// Returns [`YES`] if a borrower can still write to the segment. One that runs soon lets go of a loan that has ended.
    /// Whatever it writes to a file that has been removed is harmless.
    IsBorrowed,
    /// Makes the writes, then flushes the device, and then hands each lender its receipt. Returns a byte for each write:
    /// [`YES`] if it is durable in the lender's directory, and the receipt came before the loan's end.
    WriteLent(Vec<LentWrite>),
}

pub const YES: u8 = 1;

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

/// The lender, and its number for the loan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LoanId(pub Incarnation, pub u64);

#[derive(Clone, Debug)]
pub struct LentWrite {
    pub loan: LoanId,
    pub offset: u64,
    pub data: Vec<u8>,
    pub receipt: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OpId(pub u64);

/// What a read returned (nothing, for other operations), or what the operating system said.
/// Any error takes the node out: after a failed sync nobody can say what the disk holds.
pub type OpResult = Result<Vec<u8>, String>;

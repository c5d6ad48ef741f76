//! The disk, as the protocol sees it: numbered files, and operations that complete later.
//!
//! Operations on one file run and complete in order; those on different files may overlap. After a crash,
//! any 512-byte sector of a write that was not synced may be old or new. Contents are the protocol's to
//! checksum: a disk may also return rubbish.

/// Offsets and lengths in a [`File::Segment`] are multiples of this, so that a driver can bypass the page
/// cache.
pub const ALIGN: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum File {
    /// Belongs to `views`.
    Views(u32),
    /// Belongs to `log`.
    Segment(u32),
    /// No file, but the device that holds them. Its only operation is [`Op::Flush`].
    Device,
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
    /// A write that goes only as far as the device's cache. It is durable once an [`Op::Flush`] that began after
    /// its completion has completed, on any node that shares the device. A driver may also just sync it.
    Stage {
        offset: u64,
        data: Vec<u8>,
    },
    /// This and staging are asked only of a driver that has called `Node::shares_device`.
    Flush,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OpId(pub u64);

/// What a read returned (nothing, for other operations), or what the operating system said.
/// Any error takes the node out: after a failed sync nobody can say what the disk holds.
pub type OpResult = Result<Vec<u8>, String>;

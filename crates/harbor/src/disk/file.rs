//! Operations on one file, done the plain and blocking way.

use super::byte_locks::is_borrowed;
use super::directory::{LOST, SyncedLayout};
use super::extents::Extents;
use super::loans::{self, Terms};
use super::{Device, Directory};
use crate::os::{Syncs, may_be_on_ext4, sync_all, touch};
use harbor_core::disk::{ALIGN, File, Op, YES};
use rustix::fs::{OFlags, fadvise};
use rustix::mm::{Advice, madvise};
use socket2::Socket;
use std::fs;
use std::io::{self, ErrorKind};
use std::ops::{Deref, DerefMut};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

/// A device may have room for only 256 pages at a time, and the log must get past. See `journal/new-segments.md`.
const ZEROS_AT_ONCE: usize = 128 << 10;
const DESCRIPTOR_WAIT: Duration = Duration::from_millis(200);

/// An open file whose name is as durable as its bytes.
pub(super) struct Handle {
    pub file: fs::File,
    pub inode: u64,
    /// It bypasses the page cache, and so takes only aligned buffers.
    pub direct: bool,
    pub len: u64,
    pub unsynced: bool,
    /// How many of its first bytes may be lent, as of the last [`Handle::settle`].
    pub lendable: u64,
    /// Its blocks can move, so no write is durable before [`Handle::settle`].
    pub is_movable: bool,
    /// Where its blocks are known to be, even after a power cut.
    pub extents: Option<Extents>,
    pub synced_layout: SyncedLayout,
    pub syncs: Syncs,
}

/// Opens the file if `handle` is `None`, and leaves it open unless it is removed. A loan goes to `hub`.
pub(super) fn perform(
    directory: &Directory,
    device: Option<&Device>,
    file: File,
    handle: &mut Option<Handle>,
    op: Op,
    hub: Option<&Socket>,
) -> io::Result<Vec<u8>> {
    if file == File::OuterMarks {
        return directory.outer_marks.perform(op);
    }
    let inode = directory.inode_of(file)?;
    let deleted = || {
        // The whole directory may have made way for a copy.
        directory.check_path();
        directory.note_lost(file, inode.is_some());
        directory.check_path();
        io::Error::other(LOST)
    };
    // It could still be read and written, but would be gone at the next start.
    if handle.as_ref().is_some_and(|handle| inode != Some(handle.inode)) {
        return Err(deleted());
    }
    let exists = inode.is_some();
    match op {
        Op::Read { .. } | Op::Remove if !exists => {}
        Op::Lend { .. } | Op::IsBorrowed if !exists => return Err(deleted()),
        Op::Remove => {
            *handle = None;
            directory.remove(file)?;
        }
        Op::Read { offset, len } => return open(directory, file, handle, exists)?.read(offset, len),
        Op::Write { offset, data, sync } => {
            let handle = open(directory, file, handle, exists)?;
            handle.write(offset, &data)?;
            if sync {
                handle.settle(directory, device, true)?;
            }
        }
        Op::Allocate { len } => {
            let handle = open(directory, file, handle, exists)?;
            handle.allocate(len)?;
            handle.settle(directory, device, true)?;
        }
        Op::Lend { loan, len, .. } => {
            let handle = open(directory, file, handle, exists)?;
            handle.settle(directory, device, handle.unsynced)?;
            let extents = handle.extents.as_ref().filter(|_| len <= handle.lendable).map(Extents::digest);
            if let (File::Segment(segment), Some(hub), Some(extents)) = (file, hub, extents)
                && loans::send(directory, &Terms { loan, segment, len, extents }, hub).is_ok()
            {
                return Ok(vec![YES]);
            }
        }
        Op::IsBorrowed if is_borrowed(&open(directory, file, handle, exists)?.file) => {
            return Ok(vec![YES]);
        }
        Op::IsBorrowed | Op::Collect { .. } | Op::WriteLent(_) => {}
    }
    Ok(Vec::new())
}

fn open<'a>(
    directory: &Directory,
    name: File,
    handle: &'a mut Option<Handle>,
    exists: bool,
) -> io::Result<&'a mut Handle> {
    if let Some(handle) = handle {
        return Ok(handle);
    }
    let open = |flags| {
        loop {
            let opened = directory.open(name, OFlags::RDWR | OFlags::CREATE | flags);
            match opened.and_then(|file| {
                if name == File::Marks { directory.hold_marks().map(|()| file) } else { Ok(file) }
            }) {
                // The program around the node has used up the descriptors. That says nothing about the disk.
                Err(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) => {
                    tracing::warn!("waiting to open a file: {error}");
                    std::thread::sleep(DESCRIPTOR_WAIT);
                }
                opened => return opened,
            }
        }
    };
    let (file, direct) = match matches!(name, File::Segment(_) | File::Marks).then(|| open(OFlags::DIRECT)) {
        Some(Ok(file)) => (file, true),
        // Some file systems cannot bypass the cache. Any other error will come again.
        _ => (open(OFlags::empty())?, false),
    };
    if !exists {
        directory.sync_name(name)?;
    }
    let (metadata, is_movable) = (file.metadata()?, may_be_on_ext4(&file));
    let (inode, len) = (metadata.ino(), metadata.len());
    Ok(handle.insert(Handle {
        file,
        inode,
        direct,
        len,
        unsynced: false,
        lendable: 0,
        is_movable,
        extents: None,
        synced_layout: directory.synced_layout(name),
        syncs: directory.syncs,
    }))
}

impl Handle {
    /// Ends a write: it is durable, and where the next start will look for it.
    pub fn settle(
        &mut self,
        directory: &Directory,
        device: Option<&Device>,
        needs_sync: bool,
    ) -> io::Result<()> {
        self.unsynced = false;
        if needs_sync {
            self.syncs.overwrites(&self.file)?;
        }
        if self.is_movable {
            self.settle_layout(directory, device)?;
        }
        directory.check_path();
        directory.must_be_in_place()
    }

    /// Syncs the file in full, unless its length and its blocks are known to be as they were when it last was.
    fn settle_layout(&mut self, directory: &Directory, device: Option<&Device>) -> io::Result<()> {
        let extents = Extents::of(&self.file);
        let layout = extents.as_ref().map(|extents| extents.layout(self.inode, self.len));
        if layout.is_none() || layout != *self.synced_layout.lock() {
            // A move need not have changed the inode.
            touch(&self.file)?;
            sync_all(&self.file)?;
            *self.synced_layout.lock() = layout;
        } else if extents == self.extents {
            return Ok(());
        } else {
            // ext4 takes an inode that it has just read for changed, and so may have left the flush to its journal.
            directory.sync_names()?;
            self.syncs.overwrites(&self.file)?;
        }
        let covered = extents
            .as_ref()
            .filter(|_| self.direct && device.is_some_and(|device| device.covers(&self.file)));
        self.lendable = covered.map_or(0, Extents::written_bytes).min(self.len);
        self.extents = extents;
        Ok(())
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        // A page whose write has failed stays in the cache, and passes for written, even in a later process.
        fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed)?;
        let len = self.len.saturating_sub(offset).min(len as u64) as usize;
        let mut buffer = Aligned::zeroed(len.next_multiple_of(ALIGN));
        let mut filled = 0;
        while filled < len {
            match self.file.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(buffer.into_vec(filled.min(len)))
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let aligned = self.direct.then(|| Aligned::copy_of(data));
        crate::os::count_system_call();
        self.file.write_all_at(aligned.as_deref().unwrap_or(data), offset)?;
        self.len = self.len.max(offset + data.len() as u64);
        self.unsynced = true;
        Ok(())
    }

    /// Real zeros: the first write to a block that was only reserved would have to sync metadata as well.
    fn allocate(&mut self, len: u64) -> io::Result<()> {
        let zeros = Aligned::zeroed(ZEROS_AT_ONCE);
        for offset in (self.len.next_multiple_of(ALIGN as u64)..len).step_by(ZEROS_AT_ONCE) {
            self.file.write_all_at(&zeros[..(len - offset).min(ZEROS_AT_ONCE as u64) as usize], offset)?;
        }
        self.len = self.len.max(len);
        self.file.set_len(self.len)
    }
}

/// Bytes that start at a multiple of [`ALIGN`] in memory.
#[derive(Default)]
pub(super) struct Aligned {
    bytes: Vec<u8>,
    start: usize,
}

impl Aligned {
    fn zeroed(len: usize) -> Aligned {
        let mut bytes = vec![0; len + ALIGN];
        let start = bytes.as_ptr().addr().wrapping_neg() % ALIGN;
        bytes.truncate(start + len);
        Aligned { bytes, start }
    }

    pub fn copy_of(data: &[u8]) -> Aligned {
        let mut copy = Aligned::default();
        copy.refill([data].into_iter(), ALIGN);
        copy
    }

    /// It then holds just these parts, end to end, in pages of that size if the kernel has them.
    pub fn refill<'a>(&mut self, parts: impl Iterator<Item = &'a [u8]> + Clone, page: usize) -> &[u8] {
        let len = parts.clone().map(<[u8]>::len).sum::<usize>().next_multiple_of(page);
        if self.bytes.capacity() < len + page {
            self.bytes = Vec::with_capacity(len + page);
            self.start = self.bytes.as_ptr().addr().wrapping_neg() % page;
            if page > ALIGN {
                // SAFETY: the range lies within the vector, and the advice changes none of its bytes.
                _ = unsafe {
                    madvise(self.bytes.as_mut_ptr().add(self.start).cast(), len, Advice::LinuxHugepage)
                };
            }
        }
        self.bytes.resize(self.start, 0);
        parts.for_each(|part| self.bytes.extend_from_slice(part));
        self
    }

    fn into_vec(mut self, len: usize) -> Vec<u8> {
        self.bytes.truncate(self.start + len);
        self.bytes.drain(..self.start);
        self.bytes
    }
}

impl Deref for Aligned {
    type Target = [u8];
    fn deref(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}

impl DerefMut for Aligned {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..]
    }
}

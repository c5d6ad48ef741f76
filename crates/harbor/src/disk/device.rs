//! A device on which one process can flush for all: see `Op::Stage`, and `journal/shared-flushes.md`.
//!
//! No standard says that syncing one file makes another's writes durable. On ext4 it does, for a direct write over
//! blocks that were written and synced before: that changes no metadata which a read needs, and ext4 keeps no note of
//! it, so every `fdatasync` must flush the device's whole cache. Any other write is synced by itself.

use super::Directory;
use rustix::fs::{AtFlags, OFlags, StatxAttributes, StatxFlags, fstatfs, statx};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

const FS_IOC_FIEMAP: u32 = 0xC020_660B;
const FIEMAP_EXTENT_LAST: u32 = 1;
/// A file in more pieces than this is covered only in part.
const MOST_EXTENTS: usize = 64;

pub(super) struct Device {
    /// It is never written, so syncing it costs no more than the flush.
    idle_file: File,
    /// Names the file system, but only within this machine.
    pub id: u64,
}

/// The kernel's `struct fiemap`, and its `struct fiemap_extent`.
#[repr(C)]
struct ExtentMap {
    start: u64,
    len: u64,
    flags: u32,
    found: u32,
    room: u32,
    reserved: u32,
    extents: [Extent; MOST_EXTENTS],
}

#[repr(C)]
struct Extent {
    offset: u64,
    physical: u64,
    len: u64,
    reserved: [u64; 2],
    flags: u32,
    more_reserved: [u32; 3],
}

impl Device {
    /// `None` unless the directory is on ext4.
    pub fn of(directory: &Directory) -> Option<Device> {
        let idle_file = directory.open(harbor_core::disk::File::Device, OFlags::RDONLY).ok()?;
        let is_ext4 = fstatfs(&idle_file).ok()?.f_type == libc::EXT4_SUPER_MAGIC;
        let id = idle_file.metadata().ok()?.dev();
        (is_ext4 && writes_directly(&idle_file)).then_some(Device { idle_file, id })
    }

    pub fn flush(&self) -> io::Result<()> {
        self.idle_file.sync_data()
    }

    /// How many of a synced file's first bytes can be overwritten so that [`Device::flush`] makes them durable.
    pub fn covers(&self, file: &File) -> u64 {
        let is_here = file.metadata().is_ok_and(|metadata| metadata.dev() == self.id);
        if is_here && writes_directly(file) { written_bytes(file) } else { 0 }
    }
}

/// With `data=journal`, for one, ext4 accepts `O_DIRECT` and then ignores it. Linux says so from 6.1 on.
fn writes_directly(file: &File) -> bool {
    statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).is_ok_and(|status| {
        status.stx_mask & StatxFlags::DIOALIGN.bits() != 0
            && status.stx_dio_offset_align != 0
            && !status.stx_attributes.contains(StatxAttributes::DAX)
    })
}

/// The offset of the first hole, or of the first block that is only reserved. A copied file may have either.
fn written_bytes(file: &File) -> u64 {
    // SAFETY: it holds only integers.
    let mut map: ExtentMap = unsafe { std::mem::zeroed() };
    (map.len, map.room) = (u64::MAX, MOST_EXTENTS as u32);
    // SAFETY: `map` outlives the call, and has the room that it claims.
    if unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP as libc::Ioctl, &raw mut map) } < 0 {
        return 0;
    }
    let mut end = 0;
    for extent in map.extents.iter().take(map.found as usize) {
        if extent.offset != end || extent.flags & !FIEMAP_EXTENT_LAST != 0 {
            break;
        }
        end += extent.len;
    }
    end
}

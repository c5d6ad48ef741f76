//! A device on which one process can flush for all: see `Op::Lend`, and `journal/lending.md`.
//!
//! No standard says that syncing one file makes another's writes durable. On ext4 it does, for a direct write over
//! blocks that were written and synced before: that changes no metadata which a read needs, and ext4 keeps no note of
//! it, so every sync must flush the device's whole cache. Only such blocks are lent.

use super::Directory;
use super::extents::is_on_ext4;
use crate::os::Syncs;
use rustix::fs::{AtFlags, StatxAttributes, StatxFlags, statx};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

pub(super) struct Device {
    /// It never changes, so syncing it is a flush, and never left to a commit of the journal.
    idle_file: File,
    syncs: Syncs,
    /// Names the file system, but only within this machine.
    pub id: u64,
}

impl Device {
    /// `None` unless the directory is on ext4.
    pub fn of(directory: &Directory) -> Option<Device> {
        let idle_file =
            directory.nameless_file().ok().filter(|file| is_on_ext4(file) && writes_directly(file))?;
        directory.sync_names().ok()?;
        let (id, syncs) = (idle_file.metadata().ok()?.dev(), directory.syncs);
        Some(Device { idle_file, syncs, id })
    }

    pub fn flush(&self) -> io::Result<()> {
        self.syncs.overwrites(&self.idle_file)
    }

    /// Whether [`Device::flush`] makes it durable to overwrite the file's written blocks.
    pub fn covers(&self, file: &File) -> bool {
        file.metadata().is_ok_and(|metadata| metadata.dev() == self.id) && writes_directly(file)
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

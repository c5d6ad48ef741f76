//! Room that a node holds for an upgrade's copy, so that nodes which cannot see each other do not count the same free space.

use super::file::{is_refusal, take_room};
use crate::os::open_in;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, OFlags, unlinkat};
use std::{fs, io};

const NAME: &str = "upgrade-room";

/// A file without a name, so that it ends with the process. With its length.
#[derive(Default)]
pub(crate) struct HeldRoom(Mutex<Option<(fs::File, u64)>>);

impl HeldRoom {
    /// Returns whether the directory's file system had so much.
    pub(super) fn take(&self, directory: &fs::File, bytes: u64) -> io::Result<bool> {
        let file = open_in(directory, NAME, OFlags::WRONLY | OFlags::CREATE)?;
        unlinkat(directory, NAME, AtFlags::empty())?;
        match take_room(&file, 0, bytes) {
            Err(error) if is_refusal(&error) => return Ok(false),
            taken => taken.and_then(|()| file.set_len(bytes))?,
        }
        *self.0.lock() = Some((file, bytes));
        Ok(true)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.0.lock().as_ref().map_or(0, |(_, len)| *len)
    }

    /// For a file that is about to grow by so much.
    pub(super) fn give(&self, bytes: u64) -> io::Result<()> {
        let mut held = self.0.lock();
        let Some((file, len)) = held.as_mut().filter(|_| bytes > 0) else { return Ok(()) };
        *len = len.saturating_sub(bytes);
        file.set_len(*len)
    }

    pub fn release(&self) {
        let held = self.0.lock().take();
        drop(held);
    }
}

//! Taking room on the disk before it is written to.

use crate::os::open_in;
use harbor_core::disk::NO_ROOM;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, FallocateFlags, OFlags, fallocate, unlinkat};
use rustix::io::Errno;
use std::fs;
use std::io::{self, ErrorKind};
use std::time::Duration;

const NAME: &str = "upgrade-room";
const ROOM_WAIT: Duration = Duration::from_millis(200);

/// A file could not be made, or given room to grow. Unlike a failed write or sync, that leaves no doubt of what the disk holds.
#[derive(Debug, thiserror::Error)]
#[error("no space left on device")]
struct NoRoom;

/// Only for the error of a call that has written nothing.
pub(super) fn as_refusal(error: io::Error) -> io::Error {
    if is_for_want_of_room(&error) { io::Error::other(NoRoom) } else { error }
}

pub(super) fn is_for_want_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn is_refusal(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<NoRoom>())
}

pub(super) fn answer_refusal(result: io::Result<Vec<u8>>) -> io::Result<Vec<u8>> {
    result.or_else(|error| if is_refusal(&error) { Ok(vec![NO_ROOM]) } else { Err(error) })
}

/// For a file that has the length `from`.
pub(super) fn take_room(file: &fs::File, from: u64, len: u64) -> io::Result<()> {
    if len <= from {
        return Ok(());
    }
    match rustix::io::retry_on_intr(|| fallocate(file, FallocateFlags::KEEP_SIZE, from, len - from)) {
        // The write will show whether there is room.
        Ok(()) | Err(Errno::OPNOTSUPP | Errno::NODEV) => Ok(()),
        // It may have been given a part.
        Err(errno) => file.set_len(from).and(Err(as_refusal(errno.into()))),
    }
}

/// For what the node cannot do without. To the protocol it is a disk that hangs.
pub(super) fn with_room<T>(mut work: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut has_warned = false;
    loop {
        match work() {
            Err(error) if is_refusal(&error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("the disk is full, so this node waits until there is room");
                }
                std::thread::sleep(ROOM_WAIT);
            }
            done => return done,
        }
    }
}

/// What a node holds for an upgrade's copy, so that nodes which cannot see each other do not count the same free space. It is a
/// file without a name, and so ends with the process. With its length.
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

//! How a node that has lost its files tells its next start how far the log went. See `journal/marks.md`.
//!
//! The marks wait under a name that no copy of a running node has, so whatever is still copying does not write over them.

use crate::os::{open_in, write_private, write_private_in};
use harbor_core::disk::{ALIGN, OWN_MARKS_BYTES};
use rustix::fs::OFlags;
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

pub(super) const HANDED_MARKS: &str = "handed-marks";

/// Beside the directory, which outlasts its removal, and inside it, where the node is sure to be allowed.
fn places(directory: &Path) -> [PathBuf; 2] {
    [directory.with_added_extension(HANDED_MARKS), directory.join(HANDED_MARKS)]
}

fn found(directory: &Path) -> impl Iterator<Item = PathBuf> {
    places(directory).into_iter().filter(|place| place.is_file())
}

/// Only a copy gets them inside. Anything else is a stranger's, or is being deleted.
pub(super) fn leave(directory: &Path, mut ours: &fs::File, is_copy: bool) {
    let ([beside, inside], mut marks) = (places(directory), Vec::new());
    if let Err(error) = ours.read_to_end(&mut marks) {
        return tracing::error!("cannot read how far the log went: {error}");
    }
    for place in is_copy.then_some(inside).into_iter().chain([beside]) {
        if let Err(error) = write_private(&place, &marks) {
            tracing::warn!("cannot note in {} how far the log went: {error}", place.display());
        }
    }
}

/// Adds the slots that were handed on behind those of a directory's own file.
pub(super) fn add_to(marks: &mut Vec<u8>, directory: &Path) -> io::Result<()> {
    for place in found(directory) {
        marks.resize(marks.len().next_multiple_of(ALIGN).max(OWN_MARKS_BYTES), 0);
        for slot in fs::read(place)?.chunks(ALIGN) {
            if !marks.chunks(ALIGN).any(|known| known == slot) {
                marks.extend(slot);
            }
        }
    }
    Ok(())
}

/// Moves them into the directory's own file, which has that name.
pub(super) fn take_in(directory: &Path, handle: &fs::File, name: &str) -> io::Result<()> {
    if found(directory).next().is_some() {
        let mut marks = Vec::new();
        open_in(handle, name, OFlags::RDONLY | OFlags::CREATE)?.read_to_end(&mut marks)?;
        add_to(&mut marks, directory)?;
        write_private_in(handle, name.as_ref(), &marks)?;
    }
    discard(directory)
}

/// An empty directory claims to hold nothing, and may begin a new log.
pub(super) fn discard(directory: &Path) -> io::Result<()> {
    found(directory).try_for_each(fs::remove_file)
}

//! Writing a small file that only its owner may read.

use rustix::fs::{Mode, OFlags, openat, renameat};
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

/// After a crash the file is either as it was or complete.
pub(crate) fn write_private(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let (folder, name) = path.parent().zip(path.file_name()).ok_or(ErrorKind::IsADirectory)?;
    write_private_in(&File::open(folder)?, name, contents)
}

/// The same, in a folder that is open.
pub(crate) fn write_private_in(folder: &File, name: &OsStr, contents: &[u8]) -> io::Result<()> {
    let mut draft = name.to_owned();
    draft.push(".new");
    let mut file = open_in(folder, &draft, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC)?;
    file.write_all(contents)?;
    super::sync_all(&file)?;
    renameat(folder, &draft, folder, name)?;
    super::sync_all(folder)
}

/// If this creates the file, only its owner may read it.
pub(crate) fn open_in(folder: &File, name: impl AsRef<OsStr>, flags: OFlags) -> io::Result<File> {
    super::fill_standard_streams();
    Ok(openat(folder, name.as_ref(), flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?.into())
}

//! Writing a small file that only its owner may read.

use rustix::fs::{AtFlags, Mode, OFlags, openat, renameat, unlinkat};
use std::ffi::OsStr;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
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
    draft.push(format!(".{:016x}.new", RandomState::new().hash_one(std::process::id())));
    let mut file = open_in(folder, &draft, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
    file.write_all(contents)
        .and_then(|()| super::sync_all(&file))
        .and_then(|()| Ok(renameat(folder, &draft, folder, name)?))
        .inspect_err(|_| _ = unlinkat(folder, &draft, AtFlags::empty()))?;
    super::sync_all(folder)
}

/// Whether `found` is that file, or a draft of it that a crash has left.
pub(crate) fn is_file_or_draft(found: &str, name: &str) -> bool {
    found
        .strip_prefix(name)
        .is_some_and(|rest| rest.is_empty() || rest.starts_with('.') && rest.ends_with(".new"))
}

/// If this creates the file, only its owner may read it.
pub(crate) fn open_in(folder: &File, name: impl AsRef<OsStr>, flags: OFlags) -> io::Result<File> {
    super::open_apart(|| {
        Ok(openat(folder, name.as_ref(), flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?.into())
    })
}

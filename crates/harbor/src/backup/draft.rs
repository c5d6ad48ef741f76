//! Replacing a backup safely, though several are being written to one file.
//!
//! Each has a draft of its own, `FILE.partial.PLACE-RANDOM`, and holds a lock on it. Its place is after those of the drafts
//! that were there when it began. Before it replaces the file it deletes those, so that no backup replaces a newer one.

use super::file::{Contents, verify};
use crate::config::random_bytes;
use crate::error::{Error, Result};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// A backup that is being written, beside the file that it will replace. Dropping it leaves nothing behind.
pub struct Draft {
    file: File,
    rank: Rank,
    path: PathBuf,
    target: PathBuf,
    may_replace: bool,
}

/// A draft's place, and a random number.
type Rank = (u64, u64);

impl Draft {
    /// Only its owner may read it. The drafts of killed programs are deleted.
    ///
    /// `target` must be a plain file, or not exist. If it is a link, the backup goes where that leads.
    pub fn create(target: impl AsRef<Path>) -> Result<Draft> {
        let target = target.as_ref();
        let target = plain_file_at(target).map_err(cannot_write(target))?;
        let others = drafts_of(&target).map_err(cannot_write(&target))?;
        for (_, other) in &others {
            // An empty one may not have taken its lock yet.
            let is_dead =
                |file: File| file.metadata().is_ok_and(|it| it.len() > 0) && file.try_lock().is_ok();
            if File::open(other).is_ok_and(is_dead) {
                _ = fs::remove_file(other);
            }
        }
        let place = others.iter().map(|((place, _), _)| place.saturating_add(1)).max().unwrap_or(0);
        let rank = (place, u64::from_le_bytes(random_bytes()));
        let path = target.with_added_extension(format!("partial.{}-{}", rank.0, rank.1));
        crate::os::fill_standard_streams();
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path);
        let file = file.map_err(cannot_write(&path))?;
        // Where there are no locks, nobody takes it for dead either.
        _ = file.lock();
        Ok(Draft { file, rank, path, target, may_replace: true })
    }

    /// For what must not take the place of an older file, which may hold more.
    pub(crate) fn create_new(target: &Path) -> Result<Draft> {
        check_absent(target)?;
        let mut draft = Draft::create(target)?;
        draft.may_replace = false;
        Ok(draft)
    }

    /// A file with no name, on the draft's disk.
    pub(super) fn scratch(&self) -> Result<File> {
        tempfile::tempfile_in(folder_of(&self.target)).map_err(cannot_write(&self.path))
    }

    /// Adds the next bytes of the backup.
    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_all(bytes).map_err(cannot_write(&self.path))
    }

    /// Replaces the target, but only once the draft is on the disk, and has been read back complete. It fails if a
    /// draft that began later has replaced the target first.
    pub fn commit(self) -> Result<Contents> {
        self.commit_if(|path| verify(path))
    }

    pub(crate) fn commit_if<T>(self, verify: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
        crate::os::sync_all(&self.file).map_err(cannot_write(&self.path))?;
        let contents = verify(&self.path).map_err(|error| self.explain(error))?;
        let failure = |error| self.explain(cannot_write(&self.target)(error));
        self.delete_earlier_drafts().map_err(failure)?;
        // By now an earlier draft has taken the name, or never will.
        if !self.may_replace {
            check_absent(&self.target)?;
        }
        fs::rename(&self.path, &self.target).map_err(failure)?;
        File::open(folder_of(&self.target))
            .and_then(|it| crate::os::sync_all(&it))
            .map_err(cannot_write(&self.target))?;
        Ok(contents)
    }

    fn delete_earlier_drafts(&self) -> io::Result<()> {
        let mut earlier = drafts_of(&self.target)?.into_iter().filter(|(rank, _)| *rank < self.rank);
        earlier.try_for_each(|(_, path)| match fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        })
    }

    fn explain(&self, error: Error) -> Error {
        if self.path.exists() {
            return error;
        }
        let target = self.target.display();
        Error::Backup(format!("its draft was deleted, as happens when a later backup to {target} ends first"))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

fn check_absent(target: &Path) -> Result<()> {
    if target.symlink_metadata().is_err() {
        return Ok(());
    }
    Err(Error::Backup(format!("{} exists, and is not replaced; choose another name", target.display())))
}

/// A rename replaces the name itself, even that of a link, a pipe or a device.
fn plain_file_at(name: &Path) -> io::Result<PathBuf> {
    match fs::metadata(name) {
        Ok(found) if found.is_file() => fs::canonicalize(name),
        Ok(_) => Err(io::Error::other("it is not a plain file, and only that can be read back and checked")),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        Err(_) if name.is_symlink() => plain_file_at(&folder_of(name).join(fs::read_link(name)?)),
        Err(_) => std::path::absolute(name),
    }
}

fn drafts_of(target: &Path) -> io::Result<Vec<(Rank, PathBuf)>> {
    let stem = target.with_added_extension("partial");
    let rank_of = |path: &Path| {
        let (place, random) = path.extension()?.to_str()?.split_once('-')?;
        Some((place.parse().ok()?, random.parse().ok()?)).filter(|_| path.file_stem() == stem.file_name())
    };
    let mut drafts = Vec::new();
    for entry in fs::read_dir(folder_of(target))? {
        let path = entry?.path();
        drafts.extend(rank_of(&path).map(|rank| (rank, path)));
    }
    Ok(drafts)
}

fn folder_of(target: &Path) -> &Path {
    target.parent().unwrap_or(target)
}

fn cannot_write(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::Io { action: format!("cannot write {}", path.display()), cause }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_drafts_for_one_new_file_the_second_to_end_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let target = dir.path().join("salvaged");
        let drafts = ["first", "second"].map(|text| {
            let mut draft = Draft::create_new(&target).unwrap();
            draft.append(text.as_bytes()).map(|()| draft).unwrap()
        });
        assert_eq!(drafts.map(|draft| draft.commit_if(|_| Ok(())).is_ok()), [true, false]);
        assert_eq!(fs::read_to_string(target).unwrap(), "first");
    }
}

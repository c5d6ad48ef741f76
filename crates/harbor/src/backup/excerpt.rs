//! What a restore is to load, as one file: a backup or a state in an archive, whole or only one prefix.
//!
//! So the steps of a restore know of one kind of source. A file that is made here has no name, and goes with its process.

use super::archive::{Archive, RestorePoint};
use super::file::{Contents, Reader, check_rereadable, milestone_of, verify};
use super::format::Milestone;
use super::save::encode;
use super::selection::KeySelection;
use super::subject::RestoreSubject;
use crate::api::Entry;
use crate::encoding::database::Database;
use crate::encoding::keys::Key;
use crate::error::{Error, Result};
use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

/// A state, or the keys with one prefix in it, that has been read through and found intact. Give it to
/// [`Admin::restore_excerpt`](crate::Admin::restore_excerpt).
///
/// Unless it is all of a file, it takes as much room in the directory for temporary files as a backup of it would.
pub struct Excerpt {
    path: PathBuf,
    _unnamed: Option<File>,
    contents: Contents,
    milestone: Option<Milestone>,
    subject: RestoreSubject,
}

impl Excerpt {
    /// All of a backup.
    pub fn of_file(file: impl AsRef<Path>) -> Result<Excerpt> {
        let path = file.as_ref().to_owned();
        let contents = verify(&path)?;
        let milestone = check_rereadable(&path).ok().map(|()| milestone_of(&path)).transpose()?.flatten();
        Ok(Excerpt { path, _unnamed: None, contents, milestone, subject: RestoreSubject::default() })
    }

    /// All of the state at that point.
    pub fn of_archive(archive: &Archive, point: RestorePoint) -> Result<Excerpt> {
        // The file leaves the milestone out. That may be a full backup's, and a new one must not change the state's id.
        let mut milestone = None;
        let mut state = Excerpt::written_by(|sink| {
            archive.write_state(point, |_| None, sink).map(|it| milestone = Some(it))
        })?;
        state.subject.latest = milestone.map(|it| it.position).filter(|_| point == RestorePoint::Latest);
        Ok(Excerpt { milestone, ..state })
    }

    /// Only the keys of database 0 that begin with `prefix`. It has no tokens and no scripts.
    ///
    /// Of two prefixes the longer counts, and it fails unless that begins with the other.
    pub fn only(self, prefix: impl AsRef<[u8]>) -> Result<Excerpt> {
        check_rereadable(&self.path)?;
        let prefix = match (self.subject.prefix.as_deref().unwrap_or_default(), prefix.as_ref()) {
            (longer, shorter) | (shorter, longer) if longer.starts_with(shorter) => longer,
            (earlier, later) => {
                let [earlier, later] = [earlier, later].map(|prefix| prefix.escape_ascii());
                return Err(Error::Backup(format!("an excerpt of \"{earlier}\" has nothing of \"{later}\"")));
            }
        };
        let is_wanted = |key: Key| key.is_in(Database::SHARED) && key.name.starts_with(prefix);
        let mut selection = KeySelection::default();
        let pages = selection.take(&|| self.pages(), is_wanted)?.chain([Ok(selection.garbage_list())]);
        let only = Excerpt::written_by(|sink| encode(None, pages, sink).map(drop))?;
        let subject = RestoreSubject { prefix: Some(prefix.into()), ..self.subject };
        Ok(Excerpt { milestone: self.milestone, subject, ..only })
    }

    pub fn contents(&self) -> Contents {
        self.contents
    }

    /// Which state it is of. A backup from before format 31, or from a salvage, does not say.
    pub fn milestone(&self) -> Option<Milestone> {
        self.milestone
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn subject(&self) -> &RestoreSubject {
        &self.subject
    }

    /// They end with an error if the file has been replaced since it was checked.
    fn pages(&self) -> Result<impl Iterator<Item = Result<Vec<Entry>>>> {
        let mut reader = Some(Reader::open(&self.path)?);
        Ok(std::iter::from_fn(move || {
            let page = reader.as_mut()?.next();
            page.or_else(|| {
                (reader.take()?.contents() != self.contents).then(|| Err(super::file::replaced()))
            })
        }))
    }

    fn written_by(
        write: impl FnOnce(&mut dyn FnMut(Vec<u8>) -> Result<()>) -> Result<()>,
    ) -> Result<Excerpt> {
        let failure =
            || Error::io(format!("cannot write a file in {} (see TMPDIR)", std::env::temp_dir().display()));
        let mut file = tempfile::tempfile().map_err(failure())?;
        write(&mut |bytes| file.write_all(&bytes).map_err(failure()))?;
        let written = Excerpt::of_file(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        Ok(Excerpt { _unnamed: Some(file), ..written })
    }
}

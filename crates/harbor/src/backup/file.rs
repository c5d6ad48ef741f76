//! A backup on disk: reading one, and replacing one safely.

use super::format::Decoder;
use crate::api::Entry;
use crate::error::{Error, Result};
use harbor_core::Format;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// What an intact file holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// That of the cluster that it was taken from.
    pub format: Format,
    /// Not counting Harbor's own, such as idempotency tokens, which are saved too.
    pub keys: u64,
    /// The [size](Entry::size) of all its entries.
    pub bytes: u64,
    /// Tells it from other backups.
    pub id: u64,
}

/// Reads the whole file, and fails unless it is complete and undamaged. It needs no cluster.
pub fn verify(file: impl AsRef<Path>) -> Result<Contents> {
    let mut reader = Reader::open(file)?;
    reader.try_for_each(|entries| entries.map(drop))?;
    Ok(reader.contents())
}

/// The entries of a file, as many at a time as suit one transaction. Damage is an error, and ends it.
pub struct Reader {
    path: PathBuf,
    /// `None` at the end.
    decoder: Option<Decoder<BufReader<File>>>,
    contents: Contents,
}

impl Reader {
    /// Checks only how the file begins. [`verify`] checks all of it.
    pub fn open(file: impl AsRef<Path>) -> Result<Reader> {
        let path = file.as_ref().to_owned();
        let file = File::open(&path).map_err(Error::io(cannot_use(&path)))?;
        let decoder = Decoder::new(BufReader::new(file)).map_err(|error| in_file(&path, error))?;
        let contents = Contents { format: decoder.format, ..Contents::default() };
        Ok(Reader { path, decoder: Some(decoder), contents })
    }

    /// Of what has been read so far.
    pub fn contents(&self) -> Contents {
        self.contents
    }

    /// For after the last entry: fails unless this was the whole of the backup with that [id](Contents::id).
    pub fn must_have_been(&self, id: u64) -> Result<()> {
        let is_same = self.contents.id == id;
        is_same
            .then_some(())
            .ok_or_else(|| Error::Backup("the file was replaced after it was checked".into()))
    }
}

impl Iterator for Reader {
    type Item = Result<Vec<Entry>>;

    fn next(&mut self) -> Option<Result<Vec<Entry>>> {
        let mut decoder = self.decoder.take()?;
        let next = decoder.next_entries().map_err(|error| in_file(&self.path, error));
        self.contents.id = decoder.fingerprint();
        if let Ok(Some(entries)) = &next {
            self.contents.keys += entries.iter().filter(|entry| !entry.hidden).count() as u64;
            self.contents.bytes += entries.iter().map(Entry::size).sum::<u64>();
            self.decoder = Some(decoder);
        }
        next.transpose()
    }
}

/// A backup that is being written, beside the file that it will replace. Dropping it leaves nothing behind.
pub struct Draft {
    file: File,
    path: PathBuf,
    target: PathBuf,
}

impl Draft {
    /// Only its owner may read it.
    pub fn create(target: impl AsRef<Path>) -> Result<Draft> {
        let target = target.as_ref();
        let target = std::path::absolute(target).map_err(cannot_write(target))?;
        let path = target.with_added_extension("partial");
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path);
        Ok(Draft { file: file.map_err(cannot_write(&path))?, path, target })
    }

    /// Adds the next bytes of the backup.
    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_all(bytes).map_err(cannot_write(&self.path))
    }

    /// Replaces the target, but only once the draft is on the disk, and has been read back complete.
    pub fn commit(self) -> Result<Contents> {
        self.file.sync_all().map_err(cannot_write(&self.path))?;
        let contents = verify(&self.path)?;
        fs::rename(&self.path, &self.target)
            .and_then(|()| File::open(self.target.parent().unwrap_or(&self.target))?.sync_all())
            .map_err(cannot_write(&self.target))?;
        Ok(contents)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

fn cannot_write(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::Io { action: format!("cannot write {}", path.display()), cause }
}

fn cannot_use(path: &Path) -> String {
    format!("cannot use the backup {}", path.display())
}

fn in_file(path: &Path, error: Error) -> Error {
    match error {
        Error::Backup(problem) => Error::Backup(format!("{}: {problem}", cannot_use(path))),
        other => other,
    }
}

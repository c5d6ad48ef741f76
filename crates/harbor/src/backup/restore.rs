//! Loading a backup through one node.

use super::attempt::{self, Attempt, Obstacle, take_receipts, take_roots, withheld};
use super::file::{CheckedFile, Contents, check_rereadable, verify};
use super::order::RestoreOrder;
use crate::api::{Entry, Harbor};
use crate::error::{Error, Result};
use parking_lot::Mutex;
use std::path::Path;

/// The steps of one restore, from [`Admin::restore`](crate::Admin::restore). Each may be repeated after an error.
///
/// ```
/// # let dir = tempfile::tempdir().unwrap();
/// # let (old, new) = (harbor::Harbor::open(dir.path().join("old"))?, harbor::Harbor::open(dir.path().join("new"))?);
/// # let file = dir.path().join("monday.backup");
/// # old.atomically(|tx| tx.set_raw("berth/1", "Aurora"))?;
/// # old.admin().save_backup(&file)?;
/// let contents = harbor::backup::verify(&file)?;
/// let restore = new.admin().restore(contents.id);
/// assert_eq!(restore.obstacle(contents, false)?, None);
/// restore.begin()?;
/// restore.load(&file)?;
/// assert!(matches!(new.atomically(|tx| tx.get_raw("berth/1")), Err(harbor::Error::Restoring)));
/// restore.finish()?;
/// assert!(new.atomically(|tx| tx.get_raw("berth/1"))?.is_some());
/// # Ok::<(), harbor::Error>(())
/// ```
pub struct Restore<'a> {
    harbor: &'a Harbor,
    id: u64,
    attempt: Mutex<Option<Attempt>>,
    /// The roots of large collections, which wait for the end.
    roots: Mutex<Vec<Entry>>,
    /// So do the results of tokens.
    receipts: Mutex<Vec<Entry>>,
}

pub(crate) fn restore_file(harbor: &Harbor, file: &Path, overwrite: bool) -> Result<Contents> {
    check_rereadable(file)?;
    // The whole file first: damage at its end must not leave half of it in the cluster.
    let contents = verify(file)?;
    let restore = Restore::new(harbor, contents.id);
    restore.obstacle(contents, overwrite)?.map_or(Ok(()), |obstacle| Err(refusal(obstacle)))?;
    restore.begin_attempt(overwrite)?;
    restore.load(file)?;
    restore.finish().map(|()| contents)
}

impl<'a> Restore<'a> {
    pub(crate) fn new(harbor: &'a Harbor, id: u64) -> Restore<'a> {
        Restore { harbor, id, attempt: Mutex::default(), roots: Mutex::default(), receipts: Mutex::default() }
    }

    /// What stands in the way of a backup. With `overwrite`, data that the cluster already holds does not.
    pub fn obstacle(&self, contents: Contents, overwrite: bool) -> Result<Option<Obstacle>> {
        attempt::obstacle(self.harbor, Contents { id: self.id, ..contents }, overwrite)
    }

    /// From now on every node refuses clients. An unfinished restore of the same backup goes on, and one of another
    /// is ended. Once this one has been ended, all its steps fail with [`Error::RestoreEnded`].
    pub fn begin(&self) -> Result<()> {
        self.begin_attempt(true)
    }

    fn begin_attempt(&self, overwrite: bool) -> Result<()> {
        let mut attempt = self.attempt.lock();
        if attempt.is_none() {
            *attempt = Some(
                Attempt::begin(self.harbor, self.id, overwrite, RestoreOrder::new(None))?.map_err(refusal)?,
            );
        }
        Ok(())
    }

    /// [Writes](Restore::write) all of a file, whose [id](Contents::id) must be that of this restore.
    pub fn load(&self, file: impl AsRef<Path>) -> Result<()> {
        let backup = CheckedFile::new(file.as_ref(), self.id)?;
        backup.receipts()?.try_for_each(|receipts| self.write(receipts?))?;
        backup.all_but_receipts()?.try_for_each(|entries| self.write(entries?))
    }

    /// Writes in as few transactions as their limits allow, even past `memory_limit_mb`. It fails once the restore
    /// is over, so that a late repeat cannot undo a client's write.
    ///
    /// Unlike [`Restore::load`], it cannot put all tokens first. So an abort may leave a write whose token was yet to come.
    pub fn write(&self, mut entries: Vec<Entry>) -> Result<()> {
        let (receipts, roots) = (take_receipts(&mut entries), take_roots(&mut entries));
        self.attempt()?.write(self.harbor, receipts.iter().map(withheld).collect())?;
        self.attempt()?.write(self.harbor, entries)?;
        self.roots.lock().extend(roots);
        self.receipts.lock().extend(receipts);
        Ok(())
    }

    /// Lets clients in, on every node. **All of the backup must have been written.** To give up, call
    /// [`Admin::abort_restore`](crate::Admin::abort_restore).
    pub fn finish(&self) -> Result<()> {
        let attempt = self.attempt()?;
        attempt.write(self.harbor, self.roots.lock().clone())?;
        attempt.write(self.harbor, self.receipts.lock().clone())?;
        attempt.finish(self.harbor, false)
    }

    fn attempt(&self) -> Result<Attempt> {
        self.attempt.lock().ok_or_else(|| Error::Backup("this restore has not begun".into()))
    }
}

fn refusal(obstacle: Obstacle) -> Error {
    Error::Backup(obstacle.to_string())
}

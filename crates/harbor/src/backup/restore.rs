//! Loading a backup, so that a cluster that holds only part of it cannot pass for one that holds it all.
//!
//! A restore is far too large for one transaction. So it first writes a hidden key, the *marker*, and removes it
//! last. The marker is as durable as the data, and while it is there
//! [no node lets a client in](crate::api::restore_check).
//!
//! So a restore that has begun must be able to finish: its transactions are split to fit, and pass the memory limit.

use super::file::{Contents, Reader, verify};
use crate::api::restore_check::{MARKER, read_marker, read_salt};
use crate::api::{Entry, Harbor, Transaction};
use crate::encoding::envelope::Envelope;
use crate::error::{Error, Result};
use crate::tree::garbage;
use harbor_core::Format;
use harbor_core::client::{Failure, Mode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

/// The steps of one restore, from [`Admin::restore`](crate::Admin::restore). Each may be taken on any node, and
/// repeated after an error.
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
/// // Here, every other running node calls `expect`.
/// restore.load(&file)?;
/// assert!(matches!(new.atomically(|tx| tx.get_raw("berth/1")), Err(harbor::Error::Restoring)));
/// restore.finish()?;
/// assert!(new.atomically(|tx| tx.get_raw("berth/1"))?.is_some());
/// # Ok::<(), harbor::Error>(())
/// ```
pub struct Restore<'a> {
    harbor: &'a Harbor,
    id: u64,
}

/// Why a backup should not be restored into a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Obstacle {
    /// It holds keys already.
    #[error("the cluster already holds keys, and a mixture would be no state that ever existed")]
    Keys,
    /// The restore of another backup is unfinished.
    #[error(
        "the cluster already holds part of another backup, and a mixture would be no state that ever existed"
    )]
    AnotherRestore,
    /// The backup is larger than `memory_limit_mb` on all homes together.
    #[error(
        "the backup holds {needed_mb} MiB, and memory_limit_mb leaves room for {} ({limit_mb} on each home)",
        limit_mb * homes
    )]
    MemoryLimit { needed_mb: u64, limit_mb: u64, homes: u64 },
    /// Some of the cluster's nodes might not be able to read its values.
    #[error("the backup is in format {0}, which the cluster does not use yet; upgrade the cluster first")]
    NewerFormat(Format),
}

/// All the steps, where there is no other node to tell.
pub(crate) fn restore_alone(harbor: &Harbor, file: &Path, overwrite: bool) -> Result<Contents> {
    if harbor.config().nodes.len() > 1 || harbor.inspect().members().len() > 1 {
        let problem =
            "the cluster's other nodes would serve clients meanwhile; take the steps of a `Restore`";
        return Err(Error::Backup(problem.into()));
    }
    // The whole file first: damage at its end must not leave half of it in the cluster.
    let contents = verify(file)?;
    let restore = Restore::new(harbor, contents.id);
    if let Some(obstacle) = restore.obstacle(contents, overwrite)? {
        return Err(Error::Backup(obstacle.to_string()));
    }
    restore.begin()?;
    restore.load(file)?;
    restore.finish().map(|()| contents)
}

pub(crate) fn unfinished_restore(harbor: &Harbor) -> Result<Option<u64>> {
    with_marker(harbor.transaction(), Mode::Read).run(read_marker)
}

impl<'a> Restore<'a> {
    pub(crate) fn new(harbor: &'a Harbor, id: u64) -> Restore<'a> {
        Restore { harbor, id }
    }

    /// What stands in the way of a backup. With `overwrite`, data that the cluster already holds does not.
    pub fn obstacle(&self, contents: Contents, overwrite: bool) -> Result<Option<Obstacle>> {
        if contents.format > self.harbor.inspect().format().ok_or(Failure::Unavailable)? {
            return Ok(Some(Obstacle::NewerFormat(contents.format)));
        }
        match self.lack_of_memory(contents.bytes) {
            None if !overwrite => self.other_data(),
            obstacle => Ok(obstacle),
        }
    }

    /// Only the backup counts. How much of the present data it would replace is not known until it has.
    fn lack_of_memory(&self, bytes: u64) -> Option<Obstacle> {
        let (needed_mb, limit_mb) = (bytes.div_ceil(1 << 20), self.harbor.config().settings.memory_limit_mb?);
        let view = self.harbor.runtime().view()?;
        let homes = BTreeSet::from_iter(view.shards.iter().map(|shard| shard.home)).len() as u64;
        (needed_mb > limit_mb.saturating_mul(homes)).then_some(Obstacle::MemoryLimit {
            needed_mb,
            limit_mb,
            homes,
        })
    }

    fn other_data(&self) -> Result<Option<Obstacle>> {
        if let Some(unfinished) = unfinished_restore(self.harbor)? {
            return Ok((unfinished != self.id).then_some(Obstacle::AnotherRestore));
        }
        let mut next = Some(0);
        while let Some(cursor) = next {
            let page = self.harbor.scan(cursor, 100)?;
            if !page.entries.is_empty() {
                return Ok(Some(Obstacle::Keys));
            }
            next = page.cursor;
        }
        Ok(None)
    }

    /// From now on this node refuses clients, and so does any that starts later. Call
    /// [`Restore::expect`] on the others that are running.
    pub fn begin(&self) -> Result<()> {
        let id = self.id;
        with_marker(self.harbor.transaction(), Mode::Write).run(move |tx| {
            let salt = read_salt(tx, id)?.unwrap_or_else(|| tx.random().max(1));
            tx.write(MARKER, Some((Envelope::default(), [id, salt].map(u64::to_le_bytes).as_flattened())))
        })?;
        self.expect();
        Ok(())
    }

    /// Tells this node that another has called [`Restore::begin`].
    pub fn expect(&self) {
        self.harbor.node().restore_check.require();
    }

    /// [Writes](Restore::write) all of a file, whose [id](Contents::id) must be that of this restore.
    pub fn load(&self, file: impl AsRef<Path>) -> Result<()> {
        let mut reader = Reader::open(file)?;
        reader.try_for_each(|entries| self.write(entries?))?;
        reader.must_have_been(self.id)
    }

    /// Writes in as few transactions as their limits allow, even past `memory_limit_mb`. It fails once the restore
    /// is over, so that a late repeat cannot undo a client's write.
    pub fn write(&self, mut entries: Vec<Entry>) -> Result<()> {
        let id = self.id;
        let salt = with_marker(self.harbor.transaction(), Mode::Read).run(move |tx| read_salt(tx, id))?;
        let salt = salt.ok_or_else(superseded)?;
        for entry in &mut entries {
            if let Some((part, value)) =
                garbage::salted(entry.as_key(), entry.envelope.kind, &entry.value, salt)
            {
                part.into_iter().for_each(|part| entry.key = part.key().name.into());
                entry.value = value.to_vec();
            }
        }
        self.write_salted(entries, salt)
    }

    fn write_salted(&self, entries: Vec<Entry>, salt: u64) -> Result<()> {
        let entries = Arc::new(entries);
        // What they replace counts against the limits too, and only trying tells how much that is.
        match self.write_at_once(entries.clone(), salt) {
            Err(Error::Failed(Failure::TooLarge)) if entries.len() > 1 => {
                let mut first = Arc::unwrap_or_clone(entries);
                let second = first.split_off(first.len() / 2);
                self.write_salted(first, salt).and_then(|()| self.write_salted(second, salt))
            }
            written => written,
        }
    }

    fn write_at_once(&self, entries: Arc<Vec<Entry>>, salt: u64) -> Result<()> {
        let (id, mut transaction) = (self.id, with_marker(self.harbor.transaction(), Mode::Read));
        entries.iter().for_each(|entry| transaction.declare(entry.as_key(), Mode::Write));
        transaction.run(move |tx| match read_salt(tx, id)? {
            Some(found) if found == salt => entries
                .iter()
                .try_for_each(|entry| tx.write(entry.as_key(), Some((entry.envelope, &entry.value)))),
            _ => Err(superseded()),
        })
    }

    /// Lets clients in, on every node, to whatever has been written. So it also serves to abort a restore.
    pub fn finish(&self) -> Result<()> {
        let id = self.id;
        with_marker(self.harbor.transaction(), Mode::Write).run(move |tx| match read_marker(tx)? {
            Some(marker) if marker != id => Err(superseded()),
            _ => {
                read_salt(tx, id)?.map_or(Ok(()), |salt| garbage::add_restored(tx, salt))?;
                tx.write(MARKER, None)
            }
        })
    }
}

/// Makes it one of the restore's own transactions, which skip the check for the marker and the memory limit.
fn with_marker(mut transaction: Transaction<'_>, mode: Mode) -> Transaction<'_> {
    transaction.declare(MARKER, mode);
    transaction.for_restore()
}

fn superseded() -> Error {
    Error::abort("this restore is not under way: it has ended, or another has begun")
}

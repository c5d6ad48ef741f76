//! Loading a backup, so that a cluster that holds only part of it cannot pass for one that holds it all.
//!
//! A restore is far too large for one transaction. So it first writes a hidden key, the *marker*, and removes it
//! last. The marker is as durable as the data, and while it is there [no node lets a client in](crate::api::restore_check).
//!
//! So a restore that has begun must be able to finish: its transactions are split to fit, and pass the memory limit.

use crate::api::restore_check::{MARKER, read_marker};
use crate::api::{Entry, Harbor, Transaction};
use crate::encoding::envelope::Envelope;
use crate::error::{Error, Result};
use harbor_core::client::{Failure, Mode};
use std::sync::Arc;

/// The steps of one restore, from [`Admin::restore`](crate::Admin::restore). Each may be taken on any node, and repeated after an error.
///
/// ```
/// # let (old, new) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
/// # let (old, new) = (harbor::Harbor::open(old.path())?, harbor::Harbor::open(new.path())?);
/// old.atomically(|tx| tx.set_raw("berth/1", "Aurora"))?;
/// let restore = new.admin().restore(1);
/// restore.begin()?;
/// for entries in old.admin().backup() {
///     restore.write(entries?)?;
/// }
/// assert!(matches!(new.atomically(|tx| tx.get_raw("berth/1")), Err(harbor::Error::Restoring)));
/// restore.finish()?;
/// assert!(new.atomically(|tx| tx.get_raw("berth/1"))?.is_some());
/// # Ok::<(), harbor::Error>(())
/// ```
pub struct Restore<'a> {
    harbor: &'a Harbor,
    id: u64,
}

pub(crate) fn unfinished_restore(harbor: &Harbor) -> Result<Option<u64>> {
    with_marker(harbor.transaction(), Mode::Read).run(read_marker)
}

impl<'a> Restore<'a> {
    pub(crate) fn new(harbor: &'a Harbor, id: u64) -> Restore<'a> {
        Restore { harbor, id }
    }

    /// From now on this node refuses clients, and so does any that starts later. Call
    /// [`Restore::expect`] on the others that are running.
    pub fn begin(&self) -> Result<()> {
        let id = self.id.to_le_bytes();
        with_marker(self.harbor.transaction(), Mode::Write)
            .run(move |tx| tx.write(MARKER, Some((Envelope::default(), &id))))?;
        self.expect();
        Ok(())
    }

    /// Tells this node that another has called [`Restore::begin`].
    pub fn expect(&self) {
        self.harbor.node().restore_check.require();
    }

    /// Writes in as few transactions as their limits allow, even past `memory_limit_mb`. It fails once the restore
    /// is over, so that a late repeat cannot undo a client's write.
    pub fn write(&self, entries: Vec<Entry>) -> Result<()> {
        let entries = Arc::new(entries);
        // What they replace counts against the limits too, and only trying tells how much that is.
        match self.write_at_once(entries.clone()) {
            Err(Error::Failed(Failure::TooLarge)) if entries.len() > 1 => {
                let mut first = Arc::unwrap_or_clone(entries);
                let second = first.split_off(first.len() / 2);
                self.write(first).and_then(|()| self.write(second))
            }
            written => written,
        }
    }

    fn write_at_once(&self, entries: Arc<Vec<Entry>>) -> Result<()> {
        let (id, mut transaction) = (self.id, with_marker(self.harbor.transaction(), Mode::Read));
        entries.iter().for_each(|entry| transaction.declare(entry.as_key(), Mode::Write));
        transaction.run(move |tx| match read_marker(tx)? {
            Some(marker) if marker == id => entries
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
            _ => tx.write(MARKER, None),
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

//! Loading a backup, so that a cluster that holds only part of it cannot pass for one that holds it all.
//!
//! A restore is far too large for one transaction. So it first writes a hidden key, the *mark*, and removes it
//! last. The mark is as durable as the data, and while it is there each node's [`gate`] lets no client in.
//!
//! So a restore that has begun must be able to finish: its transactions are split to fit, and pass the memory limit.

mod gate;

pub(crate) use gate::Gate;

use crate::keys::Key;
use crate::{Entry, Envelope, Error, Failure, Harbor, Mode, Result, Transaction, Tx};
use std::sync::Arc;
use std::time::Duration;

/// Its value is the id of the backup that is being restored.
pub(crate) const MARK: Key = Key { name: b"unfinished restore", hidden: true };
/// Short enough for `harbor status`, which must answer in two seconds.
const GLANCE: Duration = Duration::from_millis(300);

/// The steps of one restore, from [`Harbor::restore`]. Each may be taken on any node, and repeated after an error.
///
/// ```
/// # let (old, new) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
/// # let (old, new) = (harbor::Harbor::open(old.path())?, harbor::Harbor::open(new.path())?);
/// old.atomically(|tx| tx.set_raw("berth/1", "Aurora"))?;
/// let restore = new.restore(1);
/// restore.begin()?;
/// for entries in old.backup() {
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

impl Harbor {
    /// `id` is any number that tells this backup from others.
    pub fn restore(&self, id: u64) -> Restore<'_> {
        Restore { harbor: self, id }
    }

    /// The id of the restore that has begun and not finished, if there is one. Blocks for a transaction.
    pub fn unfinished_restore(&self) -> Result<Option<u64>> {
        with_mark(self.transaction(), Mode::Read).run(read_mark)
    }

    /// Like [`Harbor::unfinished_restore`], but it usually knows already, and never waits long.
    /// `None` if it cannot tell yet.
    pub fn restore_is_unfinished(&self) -> Option<bool> {
        if !self.shared().gate.is_open() && !self.status().serving {
            return None;
        }
        match Gate::wait(self.shared(), GLANCE) {
            Ok(()) => Some(false),
            Err(Error::Restoring) => Some(true),
            Err(_) => None,
        }
    }

    /// Tells this node that another has called [`Restore::begin`].
    pub fn expect_restore(&self) {
        self.shared().gate.close();
    }
}

impl Restore<'_> {
    /// From now on this node refuses clients, and so does any that starts later. Call
    /// [`Harbor::expect_restore`] on the others that are running.
    pub fn begin(&self) -> Result<()> {
        let id = self.id.to_le_bytes();
        with_mark(self.harbor.transaction(), Mode::Write)
            .run(move |tx| tx.write(MARK, Some((Envelope::default(), &id))))?;
        self.harbor.expect_restore();
        Ok(())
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
        let (id, mut transaction) = (self.id, with_mark(self.harbor.transaction(), Mode::Read));
        entries.iter().for_each(|entry| transaction.declare(entry.as_key(), Mode::Write));
        transaction.run(move |tx| match read_mark(tx)? {
            Some(mark) if mark == id => entries
                .iter()
                .try_for_each(|entry| tx.write(entry.as_key(), Some((entry.envelope, &entry.value)))),
            _ => Err(superseded()),
        })
    }

    /// Lets clients in, on every node, to whatever has been written. So it also serves to abort a restore.
    pub fn finish(&self) -> Result<()> {
        let id = self.id;
        with_mark(self.harbor.transaction(), Mode::Write).run(move |tx| match read_mark(tx)? {
            Some(mark) if mark != id => Err(superseded()),
            _ => tx.write(MARK, None),
        })
    }
}

/// Makes it one of the restore's own transactions, which pass the gate and the memory limit.
fn with_mark(mut transaction: Transaction<'_>, mode: Mode) -> Transaction<'_> {
    transaction.declare(MARK, mode);
    transaction.past_the_gate()
}

pub(crate) fn read_mark(tx: &mut Tx) -> Result<Option<u64>> {
    Ok(tx.read_record(MARK, Mode::Read)?.map(u64::from_le_bytes))
}

fn superseded() -> Error {
    Error::abort("this restore is not under way: it has ended, or another has begun")
}

//! How a turn commits a client's write and goes on, and yet applies it exactly once.
//!
//! If the run is lost while the write's record is on its way, the next must know whether it was applied. So the record
//! also gives a new mark to a placeholder of the connection's own, its *receipt*. The old mark says no, and the new one
//! yes. Anything else leaves the write in doubt, so not even a receipt that is swept can have it applied twice.

use crate::error::Error;
use crate::keyspace::{Entry, Keyspace, Mark, reserved_key};
use crate::quota::TurnQuota;
use harbor::{Failure, Mode, NodeId, Tx};
use std::time::Duration;

#[derive(Clone)]
pub struct Receipt(Vec<u8>);

/// A receipt's marks before and after one write.
#[derive(Clone, Copy)]
pub struct Change {
    before: Mark,
    after: Mark,
}

impl Receipt {
    pub fn of(node: NodeId, session: usize) -> Receipt {
        Receipt(reserved_key("turn", format!("{node}:{session}").as_bytes()))
    }

    pub fn key(&self) -> &[u8] {
        &self.0
    }

    /// Makes or renews it, if need be. Returns whether it did: that must be committed before the write.
    pub fn prepare(&self, tx: &mut Tx, quota: &TurnQuota, now: Duration) -> harbor::Result<bool> {
        tx.prefetch([&self.0], Mode::Write)?;
        let mut keyspace = Keyspace::new(tx);
        if let Err(Error::Harbor(error)) = keyspace.watch(&self.0) {
            return Err(error);
        }
        let is_new = keyspace.placeholder_bytes > 0;
        quota.excuse(now, &mut keyspace);
        keyspace.finish().map(|_| is_new)
    }

    /// Gives it a new mark, among the run's writes.
    pub fn sign(&self, tx: &mut Tx) -> harbor::Result<Change> {
        let old = self.entry(tx)?.expect("it has been prepared");
        let (before, after) = (old.mark, Mark::draw(tx));
        tx.set_stored(&self.0, Some((Entry { mark: after, ..old }.envelope(), &[])))?;
        Ok(Change { before, after })
    }

    /// Whether the write that made this change was applied.
    pub fn shows(&self, tx: &mut Tx, change: Change) -> harbor::Result<bool> {
        match self.entry(tx)?.map(|entry| entry.mark) {
            Some(mark) if mark == change.before => Ok(false),
            Some(mark) if mark == change.after => Ok(true),
            _ => Err(Failure::Unknown.into()),
        }
    }

    fn entry(&self, tx: &mut Tx) -> harbor::Result<Option<Entry>> {
        tx.prefetch([&self.0], Mode::Write)?;
        Ok(tx.get_stored(&self.0)?.map(Entry::stored))
    }
}

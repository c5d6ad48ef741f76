//! Adding an index to a table that is in use, and dropping one.

use super::handle::Harbor;
use crate::collections::{IndexWork, Table};
use crate::error::Result;

impl Harbor {
    /// Adds the indexes that `table` declares and does not have yet, and blocks until they are ready. Others may write
    /// meanwhile. If it has them all, this is quick, so a program can call it at each start.
    /// It also stores the handle's types, by which the writes of Redis clients and imports are checked.
    ///
    /// If a row does not fit a new index, as with [`Error::Duplicate`](crate::Error::Duplicate), that index is dropped again.
    /// After any other failure, writers keep it but no query can use it, until this is called once more.
    pub fn build_indexes<K, R>(&self, table: &Table<K, R>) -> Result<()> {
        self.work_through(IndexWork::to_build(table))
    }

    /// Drops an index of `table`, if it has one of that name, and blocks until its entries are gone. Others may write meanwhile.
    pub fn drop_index<K, R>(&self, table: &Table<K, R>, index: &str) -> Result<()> {
        // A repeat could meet another index of that name.
        let first = IndexWork::to_drop(table, index);
        self.once(&[], move |tx| first.run(tx).map(|_| tx.handle().note_removal()))?;
        self.work_through(IndexWork::to_purge(table))
    }

    pub(super) fn work_through(&self, first: IndexWork) -> Result<()> {
        let (mut next, mut outcome) = (Some(first), Ok(()));
        while let Some(work) = next {
            let body = work.clone();
            next = match self.atomically(move |tx| body.run(tx)) {
                Ok(next) => next,
                Err(error) => {
                    let Some((next, stands)) = work.after_failure(&error) else {
                        return outcome.and(Err(error));
                    };
                    if stands {
                        outcome = Err(error);
                    }
                    Some(next)
                }
            };
        }
        outcome
    }
}

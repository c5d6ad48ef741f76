//! Backups in the history: one that is saved is a read of every list, and one that is restored is a write.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};

use super::codec::interpret;
use super::resp::Connection;
use super::{CENSUS_BATCH, Load, Server};
use crate::history::{Answer, NodeId, Request, Txn, TxnId, Way};

/// A restore writes them in many transactions.
const NEW_LISTS: u64 = 20_000;

impl Load {
    /// `spare` holds a backup that was taken at some moment `during` this time.
    pub fn read_backup(&self, spare: &Server, during: Range<Duration>) -> Result<()> {
        let txn = Txn { reads: self.named_keys(), ..self.mix.blank(Way::Backup) };
        let mut lists = Vec::new();
        for keys in txn.reads.chunks(CENSUS_BATCH) {
            lists.extend(self.off_the_record(spare, &Txn { reads: keys.to_vec(), ..Txn::default() })?);
        }
        self.record(acknowledged(txn, during, lists));
        Ok(())
    }

    /// Makes them in another cluster. In ours, only a restore will.
    pub fn make_new_lists(&self, spare: &Server) -> Result<Txn> {
        let blank = self.mix.blank(Way::Backup);
        let first = u64::from(blank.id) << 32;
        let txn = Txn { appends: (first..first + NEW_LISTS).collect(), ..blank };
        for keys in txn.appends.chunks(CENSUS_BATCH) {
            let part = Txn { id: txn.id, way: Way::Script, appends: keys.to_vec(), ..Txn::default() };
            self.off_the_record(spare, &part)?;
        }
        Ok(txn)
    }

    pub fn note_restored(&self, txn: Txn, began: Duration) {
        self.record(acknowledged(txn, began..self.now(), Vec::new()));
    }

    fn off_the_record(&self, spare: &Server, txn: &Txn) -> Result<Vec<Vec<TxnId>>> {
        let mut connection = Connection::open(&spare.address, &self.login, self.timeout)?;
        match interpret(txn, &connection.call(&self.codec.commands(txn))?) {
            Answer::Lists(lists) => Ok(lists),
            answer => bail!("the spare cluster answers {answer:?}"),
        }
    }
}

fn acknowledged(txn: Txn, during: Range<Duration>, lists: Vec<Vec<TxnId>>) -> Request {
    let (sent, answered, answer) = (during.start, during.end, Answer::Lists(lists));
    Request { txn, node: NodeId::MAX, connected: sent, sent, answered, answer, retries: 0, moved: false }
}

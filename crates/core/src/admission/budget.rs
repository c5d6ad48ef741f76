//! A bound on the bytes that a member has written and that are not yet durable.
//!
//! Nobody knows what a body will write until it has run. If the budget is spent by then, the transaction gives its
//! objects back and waits here, and asks for them again once it has a share. Those near the front keep their finished
//! runs, which stand if nothing has changed. The rest drop theirs, so that memory is bounded too. Either way the wait
//! costs one retry at most, because a transaction keeps its share until it ends.
//!
//! Invariant: whoever waits here holds nothing that others can wait for. So every share comes back.

use crate::table::Map;
use crate::types::client::TxnId;
use crate::types::settings::Limits;
use std::collections::VecDeque;

/// How many windows of writes may wait in memory.
const WAITING_WINDOWS: usize = 4;

#[derive(Default)]
pub(crate) struct Budget {
    shares: Map<TxnId, usize>,
    spent: usize,
    /// Oldest first.
    waiting: VecDeque<BudgetWaiter>,
    /// The writes of those that have kept their runs.
    held: usize,
}

struct BudgetWaiter {
    txn: TxnId,
    bytes: usize,
    keeps_run: bool,
}

pub(crate) enum BudgetVerdict {
    Go,
    Wait { keeps_run: bool },
}

impl Budget {
    /// Takes a share for a record of this size, or else joins the queue.
    pub fn ask(&mut self, limits: &Limits, txn: TxnId, bytes: usize) -> BudgetVerdict {
        if bytes <= limits.light_bytes() {
            return BudgetVerdict::Go;
        }
        if self.shares.contains_key(&txn) || self.waiting.is_empty() && self.has_room(limits) {
            self.take(txn, bytes);
            return BudgetVerdict::Go;
        }
        let keeps_run = self.held < WAITING_WINDOWS * limits.window_bytes;
        self.held += if keeps_run { bytes } else { 0 };
        self.waiting.push_back(BudgetWaiter { txn, bytes, keeps_run });
        BudgetVerdict::Wait { keeps_run }
    }

    /// The next transaction whose wait is over.
    pub fn next(&mut self, limits: &Limits) -> Option<TxnId> {
        let has_room = self.has_room(limits);
        let BudgetWaiter { txn, bytes, keeps_run } = self.waiting.pop_front_if(|_| has_room)?;
        self.held -= if keeps_run { bytes } else { 0 };
        self.take(txn, bytes);
        Some(txn)
    }

    /// The transaction has ended.
    pub fn release(&mut self, txn: TxnId) {
        if !self.shares.is_empty() {
            self.spent -= self.shares.remove(&txn).unwrap_or(0);
        }
    }

    fn take(&mut self, txn: TxnId, bytes: usize) {
        self.spent = self.spent + bytes - self.shares.insert(txn, bytes).unwrap_or(0);
    }

    /// Any room is room for one more, however large.
    fn has_room(&self, limits: &Limits) -> bool {
        self.spent < limits.window_bytes
    }
}

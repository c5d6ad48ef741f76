//! A bound on the bytes that a member has written and that are not yet durable.
//!
//! Nobody knows what a body will write until it has run. If the budget is spent by then, the transaction gives its
//! objects back and waits here, keeping its finished run. In its turn it is given a share, and asks for them again.
//! If they have changed meanwhile, that costs a retry; but only one, because it keeps its share until it ends.
//!
//! Invariant: whoever waits here holds nothing that others can wait for. So every share comes back.

use crate::client::TxnId;
use crate::settings::Limits;
use crate::table::Map;
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Budget {
    shares: Map<TxnId, usize>,
    spent: usize,
    /// Oldest first, each with the share that it needs.
    waiting: VecDeque<(TxnId, usize)>,
}

impl Budget {
    /// Whether a record of this size may be sent now. If not, the transaction has joined the queue.
    pub fn take_or_queue(&mut self, limits: &Limits, txn: TxnId, bytes: usize) -> bool {
        if bytes <= limits.light_bytes() {
            return true;
        }
        let may_go = self.shares.contains_key(&txn) || self.waiting.is_empty() && self.has_room(limits);
        if may_go {
            self.take(txn, bytes);
        } else {
            self.waiting.push_back((txn, bytes));
        }
        may_go
    }

    /// The next transaction whose wait is over.
    pub fn next(&mut self, limits: &Limits) -> Option<TxnId> {
        let has_room = self.has_room(limits);
        let (txn, bytes) = self.waiting.pop_front_if(|_| has_room)?;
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

//! A bound on the bytes that a member has written and that are not yet durable: a window, or less if the log's [`PathDepth`] is.
//!
//! Nobody knows what a body will write until it has run. If the budget is spent by then, the transaction waits here for a
//! share. A *holder*, whose body has kept to its declared objects, waits with them, so that no rival costs it its run. Any
//! other is a *sleeper*: it gives its objects back, and asks for them again once it has a share. Those near the front keep
//! their finished runs, which stand if nothing has changed. The rest drop theirs and sleep, so that memory is bounded too.
//! Either way the wait costs one retry at most, because a transaction keeps its share until it ends, or finds no thread.
//!
//! Invariant: a holder waits for nothing but the log. Those who have the shares may be queued behind it, so it goes
//! without room if none of them has a record out.

use super::FairLine;
use crate::link::PathDepth;
use crate::table::Map;
use crate::types::Time;
use crate::types::client::TxnId;
use crate::types::settings::Limits;

/// How many windows of writes may wait in memory, in each line.
const WAITING_WINDOWS: usize = 4;

#[derive(Default)]
pub(crate) struct Budget {
    shares: Map<TxnId, BudgetShare>,
    spent: usize,
    depth: PathDepth,
    /// The two lines get as many bytes, so that a long one of sleepers keeps no objects held.
    holders: Line,
    sleepers: Line,
    /// How many more the holders have had, while both lines have been in use.
    holders_lead: isize,
}

struct BudgetShare {
    bytes: usize,
    /// When it was last taken, and the bytes of the others then.
    since: Time,
    ahead: usize,
}

#[derive(Default)]
struct Line {
    waiters: FairLine<BudgetWaiter>,
    /// The writes of those that have kept their runs.
    kept: usize,
}

struct BudgetWaiter {
    txn: TxnId,
    bytes: usize,
    keeps_run: bool,
}

pub(crate) enum BudgetVerdict {
    Go,
    Hold,
    Sleep { keeps_run: bool },
}

/// Whose wait is over.
pub(crate) enum BudgetGrantee {
    /// It may have lost its objects meanwhile, as by a fault.
    Holder(TxnId),
    Sleeper(TxnId),
}

impl Budget {
    /// Takes a share for a record of this size, or else joins a line.
    pub fn ask(
        &mut self,
        now: Time,
        limits: &Limits,
        txn: TxnId,
        bytes: usize,
        may_hold: bool,
    ) -> BudgetVerdict {
        if bytes <= limits.light_bytes() {
            return BudgetVerdict::Go;
        }
        // A holder that has lost its objects is back with them.
        self.holders.leave(txn);
        let is_first = self.holders.is_empty() && self.sleepers.is_empty();
        if self.shares.contains_key(&txn) || is_first && self.has_room(limits) {
            self.take(now, txn, bytes);
            return BudgetVerdict::Go;
        }
        let line = if may_hold { &self.holders } else { &self.sleepers };
        let keeps_run = line.kept < WAITING_WINDOWS * limits.window_bytes;
        let waiter = BudgetWaiter { txn, bytes, keeps_run };
        if may_hold && keeps_run {
            self.holders.push(waiter);
            return BudgetVerdict::Hold;
        }
        self.sleepers.push(waiter);
        BudgetVerdict::Sleep { keeps_run }
    }

    pub fn next(
        &mut self,
        now: Time,
        limits: &Limits,
        has_record_out: impl Fn(TxnId) -> bool,
    ) -> Option<BudgetGrantee> {
        if self.holders.is_empty() || self.sleepers.is_empty() {
            self.holders_lead = 0;
        }
        let has_room = self.has_room(limits);
        if has_room && (self.holders.is_empty() || self.holders_lead > 0) {
            let BudgetWaiter { txn, bytes, .. } = self.sleepers.pop()?;
            self.holders_lead -= bytes as isize;
            self.take(now, txn, bytes);
            return Some(BudgetGrantee::Sleeper(txn));
        }
        if self.holders.is_empty() || !has_room && self.shares.keys().copied().any(has_record_out) {
            return None;
        }
        let BudgetWaiter { txn, bytes, .. } = self.holders.pop()?;
        self.holders_lead += if has_room { bytes as isize } else { 0 };
        self.take(now, txn, bytes);
        Some(BudgetGrantee::Holder(txn))
    }

    /// Whether [`Budget::next`] has nothing to do.
    pub fn is_idle(&self) -> bool {
        self.holders.is_empty() && self.sleepers.is_empty() && self.holders_lead == 0
    }

    /// Its record is durable.
    #[inline]
    pub fn note_durable(&mut self, now: Time, limits: &Limits, txn: TxnId) {
        if !self.shares.is_empty()
            && let Some(&BudgetShare { bytes, since, ahead }) = self.shares.get(&txn)
        {
            self.depth.note_trip(limits.window_bytes, ahead, bytes, now - since);
        }
    }

    /// The transaction has ended.
    pub fn release(&mut self, txn: TxnId) {
        if !self.shares.is_empty()
            && let Some(share) = self.shares.remove(&txn)
        {
            self.spent -= share.bytes;
        }
    }

    /// It can write nothing before others have, so it must not keep them waiting.
    pub fn give_up(&mut self, txn: TxnId) {
        self.holders.leave(txn);
        self.release(txn);
    }

    fn take(&mut self, now: Time, txn: TxnId, bytes: usize) {
        self.release(txn);
        self.shares.insert(txn, BudgetShare { bytes, since: now, ahead: self.spent });
        self.spent += bytes;
    }

    fn has_room(&self, limits: &Limits) -> bool {
        self.depth.has_room(limits.window_bytes, self.spent)
    }
}

impl Line {
    fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    fn push(&mut self, waiter: BudgetWaiter) {
        self.kept += waiter.kept();
        self.waiters.push(waiter.bytes, waiter);
    }

    fn leave(&mut self, txn: TxnId) {
        self.waiters.remove(|waiter| waiter.txn == txn).inspect(|(_, waiter)| self.kept -= waiter.kept());
    }

    fn pop(&mut self) -> Option<BudgetWaiter> {
        self.waiters.pop().map(|(_, waiter)| waiter).inspect(|waiter| self.kept -= waiter.kept())
    }
}

impl BudgetWaiter {
    fn kept(&self) -> usize {
        if self.keeps_run { self.bytes } else { 0 }
    }
}

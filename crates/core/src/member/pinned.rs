//! Transactions that have the priority token from the start: [`Reads::Pinned`](crate::types::client::Reads::Pinned).
//!
//! Each begins as if it had used up its retries, so that all rules for the token's holder apply to it. A request for the
//! token passes its hub's admission queue. So a member lets only one of them ask at a time.

use super::LocalMember;
use super::hold::Hold;
use super::rare::Resort;
use super::txn::TOKEN_FROM;
use crate::context::Context;
use crate::types::client::TxnId;

impl LocalMember {
    /// It has just been opened.
    #[cold]
    pub(super) fn pin(&mut self, id: TxnId) {
        self.pinned.push_back(id);
        let is_first = self.pinned.len() == 1;
        let txn = &mut self.txns[id];
        txn.trace.retries = TOKEN_FROM;
        txn.rare.edit().resort = if txn.needs_token() { Resort::Token } else { Resort::None };
        if !is_first {
            txn.set_hold(Hold::Asleep);
        }
    }

    /// It has ended, or is about to wait.
    #[cold]
    pub(super) fn unpin(&mut self, cx: &Context, id: TxnId) {
        let txn = &mut self.txns[id];
        txn.trace.retries = txn.trace.retries.saturating_sub(TOKEN_FROM);
        match self.pinned.pop_front_if(|first| *first == id) {
            Some(_) => self.sleepers.extend(self.pinned.front().map(|&next| (cx.now, next))),
            None => self.pinned.retain(|&other| other != id),
        }
    }
}

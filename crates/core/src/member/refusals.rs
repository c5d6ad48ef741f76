//! `TooLarge`, `OutOfMemory` and `TimeLimit` tell of the data, so they are reads, and wait like any other (trap 13).
//!
//! The transaction ends its turn with a record that writes nothing, and fails when that is acknowledged. If the record
//! is lost, the values may have been old or never durable, and the transaction runs again.
//! A confirmation that is refused for memory has such a record too, but keeps its turn, and its body goes on without the writes.

use super::LocalMember;
use super::hold::{Hold, bytes_of};
use super::run::{Run, RunState};
use super::txn::Txn;
use crate::context::Context;
use crate::types::client::{Failure, MAX_RETRIES, RunId, TxnId};
use crate::types::memory::Excuse;
use crate::types::{Rare, Time};

impl LocalMember {
    pub fn excuse_growth(&mut self, id: RunId, excuse: Excuse) {
        if let Some(run) = self.run(id) {
            run.excuse = excuse;
        }
    }

    /// The hub will give its request no turn.
    #[cold]
    pub(super) fn refused(&mut self, cx: &mut Context, id: TxnId, failure: Failure) {
        self.let_go(cx, id);
        let txn = &mut self.txns[id];
        txn.is_offered = false;
        if failure != Failure::TooLarge {
            return self.fail(cx, id, failure);
        }
        if txn.reads_long() {
            return self.ask_for_smaller_piece(cx, id);
        }
        if txn.wants().len() == txn.place.declared.len() {
            // The record goes into no earlier epoch than the values that the hub has weighed.
            txn.do_without_turn(Hold::Nothing);
            return self.refuse(cx, id, failure);
        }
        if txn.rare.edit().walk.get_or_insert_default().stop_guessing() {
            cx.reached(Rare::WhatFetchedAheadTooLarge);
        }
        txn.want_less(cx);
        self.proceed(cx, id);
    }

    /// The run goes at once, since nothing bounds what it has written.
    #[cold]
    pub(super) fn refuse(&mut self, cx: &mut Context, id: TxnId, failure: Failure) {
        let txn = &mut self.txns[id];
        // That is durable already.
        if matches!(txn.hold(), Hold::Snapshot { .. }) {
            return self.fail(cx, id, failure);
        }
        txn.abandon_run(cx);
        txn.rare.edit().refusal = Some(failure);
        self.send_last_record(cx, id, Vec::new(), Default::default());
    }

    /// Its record is acknowledged, and so it has had the hub's news of the memory, which may have been held up.
    #[cold]
    pub(super) fn confirm_refusal(&mut self, cx: &mut Context, id: TxnId, failure: Failure) {
        let has_room = failure == Failure::OutOfMemory && !self.memory.is_full();
        if has_room && !std::mem::replace(&mut self.txns[id].rare.edit().has_heard_of_room, true) {
            cx.reached(Rare::RefusalNoLongerHolds);
            self.txns[id].count_retry(cx);
            return self.wake(cx, id);
        }
        self.finish(cx, id, Err(failure));
    }
}

impl Txn {
    /// For one whose confirmation is acknowledged.
    pub fn refused_bytes(&self) -> Option<usize> {
        let Some(Run { state: RunState::NeedsConfirmation(writes), .. }) = &self.run else { return None };
        (!writes.is_empty()).then(|| bytes_of(writes))
    }

    /// For one that needs too much: whether that may rest on values from after its run's time.
    pub fn was_weighed_late(&self, now: Time) -> bool {
        let Some(run) = self.run.as_ref().filter(|run| run.rare.times.stands_until < now) else {
            return false;
        };
        !self.uses_token() || run.rare.has_news && !self.place.is_pinned && self.trace.retries < MAX_RETRIES
    }

    /// For a new session. The last hub may have been cut off, and have weighed old values.
    pub fn forget_what_was_weighed(&mut self, cx: &mut Context) {
        if self.run.as_ref().is_some_and(|run| matches!(run.state, RunState::NeedsTooMuch)) {
            self.lose_run(cx);
        }
    }

    /// What it wants is too large. It was led there by values that may have changed since, so that proves nothing yet.
    fn want_less(&mut self, cx: &mut Context) {
        let refused = self.wants().len();
        // The rest was guessed, or is of an older run.
        self.want_what_its_run_needs();
        if self.wants().len() >= refused
            && let Some(run) = self.run.as_mut().filter(|run| !run.is_with_driver())
        {
            // It is refused in its next turn, if what it has read still holds.
            run.rare.edit().needed.clear();
            run.state = RunState::NeedsTooMuch;
            self.want_what_its_run_needs();
        }
        if self.wants().len() >= refused {
            // What it has read has grown.
            self.lose_run(cx);
            self.want_what_its_run_needs();
        }
    }
}

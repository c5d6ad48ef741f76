//! A transaction that declares only reads runs on a snapshot (`hub/snapshots/`). That is durable before it comes, so
//! a body that keeps to it has committed when it returns.
//!
//! A snapshot locks nothing, and may be out of date by then. So a body that writes, publishes or confirms gives it up, and takes
//! a turn. One that needs another object takes a new snapshot, in which it can [read on](super::reading_on). Either way
//! its run stands if what it has read is the same there. One that has told a time to live stands if that key is the same in another.

use super::LocalMember;
use super::hold::Hold;
use super::run::{Run, RunState};
use super::txn::Txn;
use crate::context::Context;
use crate::types::client::TxnId;
use crate::types::feed::has_messages;
use crate::types::messages::{Ask, ToHub};
use crate::types::planted::Bug;
use crate::types::{Epoch, Rare, Value};

impl LocalMember {
    pub(super) fn take_snapshot(
        &mut self,
        cx: &mut Context,
        ask: Ask,
        values: Box<[Value]>,
        is_counted: bool,
        kept_as_of: Option<Epoch>,
    ) {
        // A hub that is cut off may still have pieces.
        let is_piece =
            self.txns.get(ask.txn).is_some_and(|txn| txn.rare.pieces.is_some() || txn.reads_long());
        if !is_piece {
            self.lease.note_progress();
        }
        let counted_bytes = if is_counted { values.iter().map(|value| value.len()).sum() } else { 0 };
        let awaits_it = |txn: &&mut Txn| txn.takes_snapshot() && txn.unanswered() == Some(ask);
        let Some(txn) = self.txns.get_mut(ask.txn).filter(awaits_it) else {
            self.forget(ask);
            return self.drop_snapshot(cx, counted_bytes);
        };
        let waited = txn.lap(cx.now);
        txn.trace.log += waited;
        let objects = txn.wants().iter().map(|want| want.object).zip(values).collect();
        txn.set_hold(Hold::Snapshot { objects, counted_bytes, kept_as_of });
        match is_piece {
            true if txn.reads_long() => self.take_long_piece(cx, ask.txn),
            true => self.take_piece(cx, ask.txn),
            false => self.proceed(cx, ask.txn),
        }
    }

    #[inline(never)]
    pub(super) fn commit_on_snapshot(&mut self, cx: &mut Context, id: TxnId) {
        let run = self.txns[id].run.as_ref();
        let publishes = |run: &Run| matches!(&run.state, RunState::Finished(writes) if has_messages(writes));
        if run.is_some_and(publishes) && !cx.planted(Bug::PublishOnSnapshot) {
            self.outgrow_snapshot(cx, id);
            return self.proceed_out_of_turn(cx, id);
        }
        assert!(
            run.is_some_and(|run| run.needs().next().is_none()),
            "a body that has written commits on a snapshot"
        );
        let txn = &mut self.txns[id];
        let run = txn.run.as_mut().expect("it has finished");
        if !run.rare.times.timed.is_empty() {
            // The rest is explained by the snapshot, as for any reader.
            let timed = std::mem::take(&mut run.rare.edit().times.timed);
            run.read.retain(|object| timed.binary_search(object).is_ok());
            // Snapshots of a key that keeps changing would never do.
            if txn.trace.retries == 0 {
                self.let_go(cx, id)
            } else {
                self.outgrow_snapshot(cx, id)
            }
            return self.proceed_out_of_turn(cx, id);
        }
        // A proof has read no snapshot.
        cx.counters.snapshot_commits += u64::from(txn.rare.strayed || !txn.wants().is_empty());
        self.let_go(cx, id);
        self.finish(cx, id, Ok(()));
    }

    pub(super) fn outgrow_snapshot(&mut self, cx: &mut Context, id: TxnId) {
        cx.reached(Rare::ReaderOutgrowsSnapshot);
        self.let_go(cx, id);
        self.txns[id].take_turns();
    }

    pub(super) fn drop_snapshot(&self, cx: &mut Context, counted_bytes: usize) {
        if counted_bytes > 0 {
            self.session.send(cx, false, ToHub::SnapshotDropped { bytes: counted_bytes });
        }
    }
}

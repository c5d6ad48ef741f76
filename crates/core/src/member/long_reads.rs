//! A *long read*: a transaction that only reads, and needs more than a turn could hold.
//!
//! It begins again in a kept snapshot, and [reads on](super::reading_on) there. But what it reads can never be compared,
//! so none of that is kept here. Its run stands only if it ends in that same snapshot, having written nothing. If the
//! snapshot is lost it starts over, within the bound on retries.

use super::LocalMember;
use super::hold::Hold;
use super::rare::LongRead;
use super::run::RunState;
use super::session::SessionStage;
use super::txn::{TOKEN_FROM, Txn};
use super::wants::tidied;
use crate::context::Context;
use crate::types::client::{
    Call, Handing, MAX_OBJECT_BYTES, MAX_READ_BYTES, MAX_WANTS, Mode, Step, TxnId, Want,
};
use crate::types::messages::{ToHub, TurnRequest, ValueSource};
use crate::types::planted::Bug;
use crate::types::{Effect, Epoch, Rare};

/// The objects in a piece, and in one that cannot be too large.
const PIECE: usize = 4096;
const SAFE_PIECE: usize = MAX_READ_BYTES / MAX_OBJECT_BYTES;

impl LocalMember {
    /// Its run needs too much. Returns false if that is final.
    #[cold]
    pub(super) fn begin_long_read(&mut self, cx: &mut Context, id: TxnId) -> bool {
        let txn = &mut self.txns[id];
        let only_reads =
            txn.run.as_ref().is_some_and(|run| run.rare.only_reads && run.rare.confirmations == 0)
                && !txn.rare.is_no_reader
                && txn.place.declared.iter().all(|want| want.mode == Mode::Read);
        // The token comes only with a turn.
        if !only_reads || txn.place.locks_reads || txn.uses_token() || txn.trace.retries + 1 >= TOKEN_FROM {
            return false;
        }
        txn.rare.edit().long_read = Some(LongRead { as_of: None, piece: PIECE });
        self.begin_anew(cx, id);
        true
    }

    /// Returns false if this is the step of no long read.
    #[cold]
    pub(super) fn read_long(&mut self, cx: &mut Context, id: TxnId, step: &Step) -> bool {
        let txn = &mut self.txns[id];
        let kept_as_of = if let Hold::Snapshot { kept_as_of, .. } = *txn.hold() { kept_as_of } else { None };
        let run = txn.run.as_mut().expect("it has stepped");
        let begins = kept_as_of.is_some() && matches!(step, Step::Need { .. });
        if !(run.rare.is_long || begins) {
            return false;
        }
        run.rare.edit().is_long = true;
        let has_told_times = !run.rare.times.timed.is_empty();
        match step {
            Step::Need { wants, .. } => {
                (run.rare.edit().needed, run.state) = (wants.to_vec(), RunState::NeedsObjects);
                match kept_as_of {
                    Some(as_of) => self.ask_for_long_piece(cx, id, Some(as_of)),
                    None => self.lose_snapshot(cx, id),
                }
            }
            Step::Finished { writes, .. } if writes.is_empty() && !has_told_times => {
                run.state = RunState::Finished(Vec::new());
                cx.counters.snapshot_commits += 1;
                self.let_go(cx, id);
                self.finish(cx, id, Ok(()));
            }
            Step::Outdated | Step::HeldUp { .. } => self.begin_anew(cx, id),
            // Within the limits it may now be taken, or else be refused.
            _ => {
                (txn.rare.edit().long_read, txn.rare.edit().is_no_reader) = (None, true);
                self.begin_anew(cx, id);
            }
        }
        true
    }

    /// It has the piece that it asked for. That may lack some of what its body needs, which then asks again.
    pub(super) fn take_long_piece(&mut self, cx: &mut Context, id: TxnId) {
        let txn = &mut self.txns[id];
        let piece = txn.objects().expect("it has just come").clone();
        let run = txn.run.as_mut().expect("it reads long");
        cx.reached(Rare::BodyReadsOnInSnapshot);
        run.rare.edit().extra_time += cx.settings.timing.body_limit * piece.len() as u32 / MAX_WANTS as u32;
        run.queue(0);
        cx.effects.push(Effect::Client(Call::Resume(run.id, piece, Handing::Piece)));
        self.txns.note_handed(id);
    }

    /// Its piece had too many bytes.
    pub(super) fn ask_for_smaller_piece(&mut self, cx: &mut Context, id: TxnId) {
        match &mut self.txns[id].rare.edit().long_read {
            Some(LongRead { as_of: as_of @ Some(_), piece }) if *piece > SAFE_PIECE => {
                *piece = SAFE_PIECE;
                let as_of = *as_of;
                self.ask_for_long_piece(cx, id, as_of);
            }
            _ => self.begin_anew(cx, id),
        }
    }

    /// Something has happened to it other than its own step, or its piece.
    pub(super) fn tend_long_read(&mut self, cx: &mut Context, id: TxnId) {
        if !matches!(self.txns[id].hold(), Hold::Asked | Hold::Snapshot { .. }) {
            self.lose_snapshot(cx, id);
        }
    }

    fn lose_snapshot(&mut self, cx: &mut Context, id: TxnId) {
        if !cx.planted(Bug::ReadLongAcrossSnapshots) {
            return self.begin_anew(cx, id);
        }
        self.let_go(cx, id);
        if self.session.stage() == SessionStage::Serving {
            self.ask_for_long_piece(cx, id, None);
        }
    }

    fn ask_for_long_piece(&mut self, cx: &mut Context, id: TxnId, as_of: Option<Epoch>) {
        self.let_go(cx, id);
        self.kept.release(id);
        let txn = &mut self.txns[id];
        let long_read = txn.rare.edit().long_read.as_mut().expect("it reads long");
        long_read.as_of = as_of;
        let piece = long_read.piece;
        let needed = txn.run.iter().flat_map(|run| &run.rare.needed).take(piece);
        txn.rare.edit().other_wants = Some(tidied(needed.map(|&want| Want { mode: Mode::Read, ..want })));
        cx.counters.objects_handled += txn.wants().len() as u64;
        let request = TurnRequest {
            source: as_of.map_or(ValueSource::KeptSnapshot, ValueSource::SnapshotAsOf),
            ..txn.ask(cx.now)
        };
        self.session.send(cx, true, ToHub::Request(Box::new(request)));
    }

    /// With a new run, in a new snapshot of what it has declared.
    fn begin_anew(&mut self, cx: &mut Context, id: TxnId) {
        self.let_go(cx, id);
        self.kept.release(id);
        let txn = &mut self.txns[id];
        txn.lose_run(cx);
        txn.place.takes_snapshot = true;
        (txn.rare.edit().other_wants, txn.rare.edit().strayed) = (None, true);
        self.proceed(cx, id);
    }
}

impl Txn {
    /// Whether its run has asked for a piece of a long read.
    pub fn reads_long(&self) -> bool {
        self.run.as_ref().is_some_and(|run| run.rare.is_long)
    }
}

//! A run that *reads on*: it discovers its objects in a snapshot that the homes keep, a *piece* at a time.
//!
//! All pieces are of one state, so nothing is locked or compared, and a discovery costs the same however many came
//! before. A run that writes takes one turn at its end, and stands if what it has read is the same there.
//!
//! Meanwhile the transaction wants and holds only its latest piece. Invariant: before anything else is done with it,
//! [`Txn::join_pieces`] makes it one that was given them all at once.

use super::LocalMember;
use super::hold::{Hold, bytes_of};
use super::run::RunState;
use super::txn::{TOKEN_FROM, Txn};
use super::wants::tidied;
use crate::context::Context;
use crate::types::client::{Call, Handing, MAX_HELD_BYTES, MAX_WANTS, Mode, Step, TxnId, Want};
use crate::types::messages::{ToHub, TurnRequest, ValueSource};
use crate::types::{Effect, ObjectId, Rare};

/// A reader that [reads ahead](super::read_ahead) makes few trips, but each turn would be wider than the last.
const READ_AHEAD_IN_TURNS: usize = 128;

impl LocalMember {
    /// Returns whether it has asked for another piece. If not, the step is left as that of any other run.
    #[inline(never)]
    pub(super) fn read_on(&mut self, cx: &mut Context, id: TxnId, step: &mut Step) -> bool {
        if let Step::Need { read, wants } = step {
            let run = self.txns[id].run.as_mut().expect("it has stepped");
            if run.rare.was_supplied {
                run.read.append(read);
                *read = std::mem::take(&mut run.read);
            }
            if self.ask_for_piece(cx, id, wants) {
                let run = self.txns[id].run.as_mut().expect("it has stepped");
                (run.read, run.rare.edit().needed, run.state) =
                    (std::mem::take(read), wants.to_vec(), RunState::NeedsObjects);
                return true;
            }
            tidy(read);
        }
        self.txns[id].join_pieces();
        false
    }

    fn ask_for_piece(&mut self, cx: &mut Context, id: TxnId, wants: &[Want]) -> bool {
        let txn = &self.txns[id];
        let &Hold::Snapshot { ref objects, counted_bytes, kept_as_of: Some(as_of) } = txn.hold() else {
            return false;
        };
        let count = txn.rare.pieces.as_ref().unwrap_or(objects).len() + wants.len();
        if count > MAX_WANTS || txn.rare.is_cancelled || !self.may_keep_values(cx, id) {
            return false;
        }
        // Or its next piece might wait for the room that its last has.
        self.drop_snapshot(cx, counted_bytes);
        self.asking.release(id);
        let txn = &mut self.txns[id];
        if let Hold::Snapshot { objects, .. } = txn.set_hold(Hold::Nothing) {
            txn.rare.edit().pieces.get_or_insert(objects);
        }
        txn.rare.edit().other_wants = Some(tidied(wants.iter().map(|want| to_read(want.object))));
        // A wrong guess stays, so some room is left for the right ones.
        txn.read_ahead(cx, &self.read_ahead, count, (MAX_WANTS - count) / 2);
        txn.want_all_as(Mode::Read);
        cx.reached(Rare::BodyAsksForMoreObjects);
        cx.counters.objects_handled += txn.wants().len() as u64;
        let request = TurnRequest { source: ValueSource::SnapshotAsOf(as_of), ..txn.ask(cx.now) };
        self.session.send(cx, true, ToHub::Request(Box::new(request)));
        true
    }

    /// The piece that it asked for is in hand.
    pub(super) fn take_piece(&mut self, cx: &mut Context, id: TxnId) {
        let txn = &mut self.txns[id];
        let piece = txn.objects().cloned().filter(|_| !txn.rare.is_cancelled);
        match (piece, &mut txn.run, &mut txn.rare.edit().pieces) {
            (Some(piece), Some(run), Some(pieces))
                if run.given_bytes + bytes_of(&piece) <= MAX_HELD_BYTES =>
            {
                cx.reached(Rare::BodyReadsOnInSnapshot);
                pieces.extend_from_slice(&piece);
                run.queue(run.given_bytes + bytes_of(&piece));
                run.rare.edit().was_supplied = true;
                cx.effects.push(Effect::Client(Call::Resume(run.id, piece, Handing::Piece)));
                self.txns.note_handed(id);
            }
            _ => {
                self.let_go(cx, id);
                self.proceed(cx, id);
            }
        }
    }
}

impl Txn {
    /// For one that has strayed: whether it is to ask for a kept snapshot, and not for a turn.
    ///
    /// A turn is quicker to get, and may be its last. But each is on all the objects so far, and holds writers up.
    /// It may lose a run as it enters the snapshot and one as it leaves, which must not send it to the token.
    /// One that has lost a run to the clock would lose each further one so, in the turn at its end.
    pub fn should_read_on(&self, cx: &Context) -> bool {
        let Some(run) = self.run.as_ref().filter(|run| matches!(run.state, RunState::NeedsObjects)) else {
            return false;
        };
        if self.takes_snapshot() {
            return self.rare.strayed || run.needs().all(|want| want.mode == Mode::Read);
        }
        let has_read_far_ahead =
            self.trails() && run.read.len() > READ_AHEAD_IN_TURNS && !self.wants_to_write();
        (run.rare.strays > cx.settings.limits.discoveries_in_turns || has_read_far_ahead)
            && !self.rare.discovers_to_write
            && self.trace.retries < TOKEN_FROM - 2
            && self.contention.runs_in_turn()
            && run.rare.confirmations == 0
            && !self.place.is_revocable
    }

    /// It leaves alone a request that is out, whose answer will have only the piece.
    #[inline]
    pub fn join_pieces(&mut self) {
        if self.rare.pieces.is_some() && self.unanswered().is_none() {
            self.join();
        }
    }

    #[cold]
    fn join(&mut self) {
        let mut all = self.rare.edit().pieces.take().expect("it has read on");
        all.sort_unstable_by_key(|&(object, _)| object);
        all.dedup_by_key(|&mut (object, _)| object);
        self.want_also(&Vec::from_iter(all.iter().map(|&(object, _)| to_read(object))));
        if let Hold::Snapshot { objects, .. } = self.hold_mut() {
            objects.clone_from(&all);
        }
        if let Some(run) = self.run.as_mut().filter(|run| run.rare.was_supplied) {
            tidy(&mut run.read);
            run.given = Some(all);
        }
    }
}

fn to_read(object: ObjectId) -> Want {
    Want { object, mode: Mode::Read }
}

fn tidy(read: &mut Vec<ObjectId>) {
    read.sort_unstable();
    read.dedup();
}

//! Opening a transaction, and ending it.
//!
//! Invariant: each transaction is answered once, and gives up its place once the hub holds no request of its.

use super::LocalMember;
use super::session::SessionStage;
use super::txn::Txn;
use super::wants::tidy;
use crate::admission::{Place, TimeBounds};
use crate::context::Context;
use crate::types::client::{BodyTraits, Call, Failure, MAX_WANTS, ProcedureCall, Reads, Trace, TxnId, Wants};
use crate::types::messages::{Ask, ToHub};
use crate::types::{Effect, Time};
use std::time::Duration;

impl LocalMember {
    pub fn submit(
        &mut self,
        cx: &mut Context,
        mut declared: Wants,
        reads: Reads,
        within: Option<Duration>,
        call: Option<ProcedureCall>,
        BodyTraits { is_slow, keeps_thread }: BodyTraits,
    ) -> Result<TxnId, Failure> {
        tidy(&mut declared);
        if declared.len() > MAX_WANTS {
            return Err(Failure::TooLarge);
        }
        if within == Some(Duration::ZERO) {
            return Err(Failure::DeadlineMissed);
        }
        // Among several hubs an empty record costs less than a snapshot.
        let wants_proof = declared.is_empty() && self.has_lone_hub;
        let reads = if reads == Reads::ForProof && !wants_proof { Reads::Snapshot } else { reads };
        self.last_txn += 1;
        let id = TxnId(self.last_txn);
        self.txns.prefetch(TxnId(id.0 + 1));
        if let Some(call) = call {
            self.calls.add(id, call);
        }
        let bounds = TimeBounds {
            submitted: cx.now,
            deadline: within.map_or(Time::NEVER, |span| cx.now + span),
            is_slow,
        };
        if let Some(place) = self.places.arrive(cx, id, bounds, declared, reads, keeps_thread) {
            self.open(cx, id, bounds, place);
        }
        Ok(id)
    }

    pub fn is_full(&self, cx: &Context) -> bool {
        self.places.is_full(cx)
    }

    /// Ends those of these transactions that still wait for room, as if their deadlines had passed.
    pub fn withdraw(&mut self, cx: &mut Context, unwanted: &[TxnId]) {
        self.fail_waiting(cx, Failure::DeadlineMissed, unwanted);
    }

    pub(super) fn open(&mut self, cx: &mut Context, id: TxnId, bounds: TimeBounds, place: Place) {
        let is_pinned = place.is_pinned;
        if self.stepped_back.contains_key(&id) {
            self.step_forward(id, place);
        } else {
            self.txns.insert(Txn::new(cx, id, bounds, place));
        }
        if is_pinned {
            self.pin(id);
        }
        self.start(cx, id, bounds);
    }

    #[cold]
    fn step_forward(&mut self, id: TxnId, place: Place) {
        let mut txn = self.stepped_back.remove(&id).expect("it has stepped back");
        txn.place = place;
        self.txns.insert(*txn);
    }

    pub(super) fn start(&mut self, cx: &mut Context, id: TxnId, bounds: TimeBounds) {
        if bounds.deadline <= cx.now {
            self.fail(cx, id, Failure::DeadlineMissed)
        } else {
            self.proceed(cx, id)
        }
    }

    /// Fails every open transaction whose time `is_up`. One that may have written is in doubt.
    pub(super) fn fail_open(&mut self, cx: &mut Context, failure: Failure, is_up: impl Fn(&Txn) -> bool) {
        for id in self.txns.ids(is_up) {
            self.fail(cx, id, if self.txns[id].may_have_written() { Failure::Unknown } else { failure });
        }
    }

    /// Those of them that wait for room.
    pub(super) fn fail_waiting(&mut self, cx: &mut Context, failure: Failure, unwanted: &[TxnId]) {
        for &id in unwanted {
            let Some(bounds) = self.places.remove(id) else { continue };
            self.calls.take(id);
            let unopened = Trace { directory: cx.now - bounds.submitted, ..Trace::default() };
            let trace = self.stepped_back.remove(&id).map_or(unopened, |mut txn| txn.close_trace(cx.now));
            answer(cx, id, Err(failure), trace);
        }
    }

    #[cold]
    pub(super) fn fail(&mut self, cx: &mut Context, id: TxnId, failure: Failure) {
        let unanswered = self.txns[id].unanswered();
        self.calls.note_failure(cx.now, &self.txns[id]);
        self.let_go(cx, id);
        self.txns[id].abandon_run(cx);
        self.release_token(cx, id);
        let Some(ask) = unanswered else { return self.finish(cx, id, Err(failure)) };
        self.orphans.insert(id, (ask, self.txns[id].place.clone()));
        self.close(cx, id, Err(failure));
        if self.session.stage() == SessionStage::Serving {
            self.session.send(cx, false, ToHub::Abandoned(id));
        }
    }

    /// Gives back the priority token, or its place in the queue for that.
    pub(super) fn release_token(&mut self, cx: &mut Context, id: TxnId) {
        self.end_standstill(cx, id);
        self.txns[id].note_token_gone();
        if self.txns[id].uses_token() && self.session.stage() == SessionStage::Serving {
            self.session.send(cx, false, ToHub::ReleaseToken(id));
        }
    }

    /// The hub has replied to a request that nobody waits for.
    pub(super) fn forget(&mut self, ask: Ask) {
        if self.orphans.get(&ask.txn).is_some_and(|(orphan, _)| *orphan == ask) {
            self.orphans.remove(&ask.txn).inspect(|(_, place)| self.places.leave(place));
        }
    }

    pub(super) fn finish(&mut self, cx: &mut Context, id: TxnId, result: Result<(), Failure>) {
        self.places.leave(&self.txns[id].place);
        self.close(cx, id, result);
    }

    /// Ends it, but for its place.
    fn close(&mut self, cx: &mut Context, id: TxnId, result: Result<(), Failure>) {
        self.end_standstill(cx, id);
        if self.txns[id].rare.begins_at.is_some() {
            self.leave_crowd(cx, id, None);
        }
        if self.txns[id].rare.places_lost > 0 {
            self.hushes.displaced.remove(&id);
        }
        self.asking.release(id);
        self.threads.release(id);
        self.budget.release(id);
        self.kept.release(id);
        self.calls.take(id);
        if self.txns[id].place.is_pinned {
            self.unpin(cx, id);
        }
        let trace = self.txns[id].close_trace(cx.now);
        answer(cx, id, result, trace);
        self.txns.remove(id);
    }
}

/// The last that is said of a transaction.
pub(super) fn answer(cx: &mut Context, id: TxnId, result: Result<(), Failure>, trace: Trace) {
    *(if result.is_ok() { &mut cx.counters.committed } else { &mut cx.counters.failed }) += 1;
    cx.effects.push(Effect::Client(Call::Done(id, result, trace)));
}

//! Making a run's record, and ending its transaction when that is durable.
//!
//! To *confirm* is to send a record and keep the turn: the body goes on once all that it has read and written so far
//! is durable. `Tx::commit_retaining` asks for that.

use super::LocalMember;
use super::hold::{Hold, bytes_of, value_in, write_into};
use super::run::{Run, RunState};
use crate::admission::BudgetVerdict;
use crate::context::Context;
use crate::types::client::{Call, Failure, MAX_OBJECT_BYTES, MAX_RECORD_BYTES, TxnId};
use crate::types::feed::{has_messages, with_messages};
use crate::types::memory::{AddedBytes, Fullness};
use crate::types::messages::{AcceptedRecords, GrantId, Report, ToHub};
use crate::types::prefetch::READ_AHEAD;
use crate::types::{Effect, ObjectId, Rare, Value};

impl LocalMember {
    /// Nothing is committed until the hub accepts the record, and that stands only if its epoch becomes durable.
    pub(super) fn send_record(&mut self, cx: &mut Context, id: TxnId) {
        let txn = &mut self.txns[id];
        let state = txn.run.as_ref().map(|run| &run.state);
        let (Some(RunState::Finished(writes) | RunState::NeedsConfirmation(writes)), Some(objects)) =
            (state, txn.objects())
        else {
            unreachable!("only a run that has stopped, with its objects in hand, commits");
        };
        let bytes = bytes_of(writes);
        if bytes > MAX_RECORD_BYTES || writes.iter().any(|(_, value)| value.len() > MAX_OBJECT_BYTES) {
            return self.refuse(cx, id, Failure::TooLarge);
        }
        // A message takes no room from the data.
        let size = |(object, new): &(ObjectId, Value)| match *object {
            ObjectId::MESSAGE => new.len(),
            object => value_in(objects, object).map_or(0, |value| value.len()),
        };
        let replaced = writes.iter().map(size);
        let sizes = writes.iter().map(|write| (size(write), write.1.len()));
        let confirms = matches!(state, Some(RunState::NeedsConfirmation(_)));
        let excuse = txn.run.as_ref().map(|run| run.excuse).unwrap_or_default();
        let growth = || bytes as isize - replaced.clone().sum::<usize>() as isize;
        if self.is_overdrawn && AddedBytes::of(sizes).exceeds(0)
            || !self.memory.takes_anything() && self.memory.refuses(bytes, growth(), excuse)
        {
            return match confirms {
                true => self.confirm(cx, id, None),
                false => self.refuse(cx, id, Failure::OutOfMemory),
            };
        }
        let notes = self.session.watched.describe(cx.settings.appraiser.describe, objects, writes);
        let changes = !writes.is_empty() || txn.run.as_ref().and_then(Run::expire_before).is_some();
        if changes && self.hushes.stop_writes_of(txn, cx.now) {
            return self.hold_still(cx, id);
        }
        // Those who have a share may be waiting for the priority token, so its holder must not wait for them.
        if !txn.uses_token() {
            let may_hold = txn.keeps_its_objects() && txn.contention.runs_in_turn();
            match self.budget.ask(cx.now, &cx.settings.limits, id, bytes + notes.len(), may_hold) {
                BudgetVerdict::Go => {}
                BudgetVerdict::Hold => return cx.reached(Rare::RecordWaitsForBudget),
                BudgetVerdict::Sleep { keeps_run } => return self.wait_for_budget(cx, id, keeps_run),
            }
        }
        if confirms {
            return self.confirm(cx, id, Some(notes));
        }
        let mut writes = self.session.last_writes(cx, txn);
        let notes = if has_messages(&writes) { with_messages(&notes, &mut writes) } else { notes };
        // They would only spare it a run, if the record were lost.
        if !self.may_keep_values(cx, id) {
            self.txns[id].run.iter_mut().for_each(Run::forget_values);
        }
        self.send_last_record(cx, id, writes, notes);
    }

    /// Gives up whatever it holds, with the record that is to end it.
    pub(super) fn send_last_record(
        &mut self,
        cx: &mut Context,
        id: TxnId,
        writes: Vec<(ObjectId, Value)>,
        notes: Value,
    ) {
        self.end_standstill(cx, id);
        self.threads.release(id);
        let txn = &mut self.txns[id];
        let record = self.session.record(Some(id), writes, notes, false, self.memory);
        txn.record = Some(record.number);
        let uses_token = txn.uses_token();
        txn.note_token_gone();
        match txn.set_hold(Hold::Reported) {
            Hold::Turn(turn) => self.end_turn(cx, turn, Some(record)),
            Hold::Cached(objects) => {
                cx.counters.local_commits += u64::from(txn.rare.refusal.is_none());
                self.cached.write(&record.writes);
                let report = Report { record: Some(record), ..Report::default() };
                self.session.send(cx, false, ToHub::Report(Box::new(report)));
                self.cached.release(cx, &self.session, &objects);
            }
            Hold::Nothing if txn.rare.refusal.is_some() => {
                let report = Report { record: Some(record), ..Report::default() };
                self.session.send(cx, false, ToHub::Report(Box::new(report)));
            }
            _ => unreachable!("objects are in hand"),
        }
        if uses_token {
            self.session.send(cx, false, ToHub::ReleaseToken(id));
        }
    }

    /// Makes a record that keeps the turn. Without `notes` its writes are refused, and stay with the run.
    #[inline(never)]
    fn confirm(&mut self, cx: &mut Context, id: TxnId, notes: Option<Value>) {
        let mut writes = if notes.is_none() { Vec::new() } else { self.txns[id].take_early_writes() };
        let notes = notes.map(|it| if has_messages(&writes) { with_messages(&it, &mut writes) } else { it });
        self.note_early_writes(id, writes.len());
        let txn = &mut self.txns[id];
        let record = self.session.record(Some(id), writes, notes.unwrap_or_default(), true, self.memory);
        if matches!(txn.hold(), Hold::Cached(_)) {
            self.cached.write(&record.writes);
        }
        txn.record = Some(record.number);
        let expire_before = txn.run.as_ref().and_then(Run::expire_before);
        let turn = txn.hold_mut().turn_mut();
        let (grant, held_us) = turn.map_or((None, 0), |turn| (Some(turn.id), cx.now.0 - turn.since.0));
        let report = Report { grant, held_us, record: Some(record), expire_before, ..Report::default() };
        self.session.send(cx, true, ToHub::Report(Box::new(report)));
    }

    /// The hub has made these writes with the turn's confirmation.
    #[cold]
    pub(super) fn take_expiries(
        &mut self,
        cx: &mut Context,
        grant: GrantId,
        before: i64,
        writes: &[(ObjectId, Value)],
    ) {
        let Some(txn) = self.turn_of(grant).and_then(|id| self.txns.get_mut(id)) else { return };
        txn.hold_mut().turn_mut().into_iter().for_each(|turn| write_into(&mut turn.objects, writes));
        cx.effects.extend(txn.run.as_ref().map(|run| Effect::Client(Call::Expired(run.id, before))));
    }

    #[cold]
    fn wait_for_budget(&mut self, cx: &mut Context, id: TxnId, keeps_run: bool) {
        cx.reached(Rare::RecordWaitsForBudget);
        self.let_go(cx, id);
        self.txns[id].set_hold(Hold::Asleep);
        if !(keeps_run && self.may_keep_values(cx, id)) {
            self.drop_run(cx, id);
        }
    }

    pub(super) fn acknowledge(&mut self, cx: &mut Context, durable: &AcceptedRecords) {
        self.collect_results(cx, durable);
        let ids = self.session.take_records(cx, durable, true);
        ids.iter().take(READ_AHEAD).for_each(|&id| self.txns.prefetch(id));
        for id in ids {
            let txn = &mut self.txns[id];
            txn.record = None;
            self.lease.note_progress();
            if let Some(failure) = txn.rare.refusal {
                txn.rare.edit().refusal = None;
                self.confirm_refusal(cx, id, failure);
            } else if matches!(txn.hold(), Hold::Reported) {
                self.budget.note_durable(cx.now, &cx.settings.limits, id);
                self.finish(cx, id, Ok(()));
            } else if txn
                .refused_bytes()
                .is_some_and(|bytes| self.memory.verdict_on(|| bytes) == Fullness::Roomy)
            {
                self.proceed(cx, id);
            } else {
                txn.resume_confirmed(cx);
                self.txns.note_handed(id);
            }
        }
    }
}

//! The loop that takes a transaction from its request to its record.
//!
//! A declared transaction goes round once: ask, run, report. A body that discovers an object hands its turn
//! back and asks for the larger set, so it never holds one object while it waits for another.
//!
//! The bound on retries: a turn is revoked twice at most, and a relay is risked only on a first try. A wait
//! for the budget may cost one more. Every other retry is of a body that strayed, or was held up on its thread,
//! and retry [`PINNED_FROM`] runs under the pin token.
//! `journal/discovery.md` has the whole argument.

use super::Member;
use super::budget::Verdict;
use super::session::Stage;
use super::txn::{Hold, PINNED_FROM, Run, State, Turn, Txn, UNHURRIED_FROM, value_in};
use crate::client::{
    Failure, MAX_OBJECT_BYTES, MAX_OBJECTS, MAX_WRITE_BYTES, Mode, RunId, Step, TxnId, Want,
};
use crate::custody::{Grant, GrantId, Report, ToHub, ToMember};
use crate::io::Io;
use crate::scheduler::rivals::{self, AfterConflict};
use crate::{ObjectId, Value};
use std::time::Duration;

impl Member {
    pub fn body_stepped(&mut self, io: &mut Io, run_id: RunId, step: Step) {
        let id = run_id.txn;
        let Some(txn) = self.txns.get_mut(&id) else { return };
        let running = |run: &&mut Run| run.id == run_id && matches!(run.state, State::Running);
        let Some(run) = txn.run.as_mut().filter(running) else { return };
        run.book_time(io);
        let written = |writes: &[(ObjectId, Value)]| {
            writes.iter().map(|&(object, _)| Want { object, mode: Mode::Write }).collect()
        };
        (run.read, run.needed, run.state) = match step {
            Step::Need { read, wants } => {
                if let [want] = wants[..] {
                    self.read_ahead.note(&mut txn.walk, &read, want);
                }
                (read, wants, State::NeedsObjects)
            }
            Step::Confirm { read, writes } => (read, written(&writes), State::NeedsConfirmation(writes)),
            Step::Finished { read, writes } => (read, written(&writes), State::Finished(writes)),
        };
        let ran = txn.lap(io.now);
        txn.trace.body += ran;
        txn.term.deadline = txn.term.deadline + ran;
        if !txn.run.iter().flat_map(|run| &run.needed).all(|&want| txn.has(want)) {
            io.reached("member: a body asks for more objects");
            self.let_go(io, id);
            let txn = self.txn(id);
            txn.want_what_its_run_needs();
            if txn.wants.len() > MAX_OBJECTS {
                return self.fail(io, id, Failure::TooLarge);
            }
        }
        self.proceed(io, id);
    }

    /// Takes the transaction's next step, if it can take one.
    pub(super) fn proceed(&mut self, io: &mut Io, id: TxnId) {
        let Some(txn) = self.txns.get_mut(&id) else { return };
        let state = txn.run.as_ref().map(|run| &run.state);
        if matches!(txn.hold, Hold::Nothing) {
            if self.session.stage() == Stage::Serving && !txn.run.as_ref().is_some_and(Run::is_with_driver) {
                self.acquire(io, id);
            }
            return;
        }
        let Some(objects) = txn.objects() else { return };
        if !txn.has_run() && txn.term.deadline <= io.now {
            return self.fail(io, id, Failure::DeadlineMissed);
        }
        match state {
            _ if txn.run.as_ref().is_some_and(|run| !run.agrees_with(objects)) => self.conflict(io, id),
            None | Some(State::NeedsObjects) => self.run_body(io, id),
            Some(State::Queued | State::Overdue | State::Running) => {}
            Some(State::NeedsConfirmation(_)) if txn.record.is_some() => {}
            Some(State::NeedsConfirmation(_) | State::Finished(_)) => self.commit(io, id),
        }
    }

    fn acquire(&mut self, io: &mut Io, id: TxnId) {
        let txn = self.txns.get_mut(&id).expect("a transaction that proceeds is open");
        // Kept objects can be taken from a slow body, however often that has happened.
        if txn.trace.retries < UNHURRIED_FROM
            && let Some(objects) = self.kept.borrow(id, &txn.wants)
        {
            txn.use_kept(objects);
            return self.proceed(io, id);
        }
        txn.read_ahead(io, &self.read_ahead);
        // The hub would only have to recall them.
        self.kept.give_back_conflicting(io, &self.session, &txn.wants);
        self.session.send(io, false, ToHub::Request(Box::new(txn.ask(io.now))));
    }

    fn run_body(&mut self, io: &mut Io, id: TxnId) {
        let txn = self.txn(id);
        txn.run_body(io);
        if txn.optimistic && matches!(txn.hold, Hold::Turn(_)) {
            self.let_go(io, id);
        }
    }

    /// Something that the run has read has changed since.
    fn conflict(&mut self, io: &mut Io, id: TxnId) {
        let txn = self.txn(id);
        txn.abandon_run(io);
        txn.count_retry(io);
        txn.conflicts += 1;
        if txn.optimistic {
            match rivals::after_conflict(
                io.settings.scheduler,
                &io.settings.timing,
                txn.conflicts,
                &mut io.rng,
            ) {
                AfterConflict::RetryNow => self.run_body(io, id),
                AfterConflict::Prevail => {
                    txn.optimistic = false;
                    self.run_body(io, id);
                }
                AfterConflict::Wait(delay) => self.sleep(io, id, delay),
            }
        } else if !txn.strayed || txn.pins || txn.trace.retries < PINNED_FROM {
            self.run_body(io, id);
        } else {
            io.reached("member: a body resorts to the pin token");
            txn.pins = true;
            self.let_go(io, id);
            self.proceed(io, id);
        }
    }

    fn sleep(&mut self, io: &mut Io, id: TxnId, delay: Duration) {
        self.let_go(io, id);
        self.sleepers.insert((io.now + delay, id));
        let txn = self.txn(id);
        txn.hold = Hold::Asleep;
        txn.want_all_as(Mode::Read);
    }

    /// Makes a record that keeps the turn.
    fn confirm(&mut self, io: &mut Io, id: TxnId) {
        let txn = self.txns.get_mut(&id).expect("a transaction that proceeds is open");
        let record = self.session.record(Some(id), txn.take_early_writes(), true);
        if matches!(txn.hold, Hold::Kept(_)) {
            self.kept.write(&record.writes);
        }
        txn.record = Some(record.number);
        let turn = txn.hold.turn_mut();
        let (grant, held_us) = turn.map_or((None, 0), |turn| (Some(turn.id), io.now.0 - turn.since.0));
        self.session.send(
            io,
            true,
            ToHub::Report(Box::new(Report { grant, held_us, record: Some(record), ..Report::default() })),
        );
    }

    fn commit(&mut self, io: &mut Io, id: TxnId) {
        let txn = self.txns.get_mut(&id).expect("a transaction that proceeds is open");
        let state = txn.run.as_ref().map(|run| &run.state);
        let (Some(State::Finished(writes) | State::NeedsConfirmation(writes)), Some(objects)) =
            (state, txn.objects())
        else {
            unreachable!("only a run that has stopped, with its objects in hand, commits");
        };
        let bytes: usize = writes.iter().map(|(_, value)| value.len()).sum();
        if bytes > MAX_WRITE_BYTES || writes.iter().any(|(_, value)| value.len() > MAX_OBJECT_BYTES) {
            return self.fail(io, id, Failure::TooLarge);
        }
        let replaced =
            writes.iter().filter_map(|&(object, _)| value_in(objects, object)).map(|value| value.len());
        if self.memory_full && !txn.ignores_memory_limit && bytes > replaced.sum() {
            return self.fail(io, id, Failure::OutOfMemory);
        }
        // Those who have a share may be waiting for the pin token, so its holder must not wait for them.
        if !txn.pins
            && let Verdict::Wait { keeps_run } = self.budget.ask(&io.settings.limits, id, bytes)
        {
            return self.wait_for_budget(io, id, keeps_run);
        }
        if matches!(state, Some(State::NeedsConfirmation(_))) {
            return self.confirm(io, id);
        }
        let record = self.session.record(Some(id), writes.clone(), false);
        txn.record = Some(record.number);
        let pins = txn.pins;
        match std::mem::replace(&mut txn.hold, Hold::Reported) {
            Hold::Turn(turn) => self.end_turn(io, turn, Some(record)),
            Hold::Kept(objects) => {
                io.counters.local_commits += 1;
                self.kept.write(&record.writes);
                let report = Report { record: Some(record), ..Report::default() };
                self.session.send(io, false, ToHub::Report(Box::new(report)));
                self.kept.release(io, &self.session, &objects);
            }
            _ => unreachable!("objects are in hand"),
        }
        if pins {
            self.session.send(io, false, ToHub::Unpin(id));
        }
    }

    fn wait_for_budget(&mut self, io: &mut Io, id: TxnId, keeps_run: bool) {
        io.reached("member: a record waits for the budget");
        self.let_go(io, id);
        let txn = self.txn(id);
        txn.hold = Hold::Asleep;
        if !keeps_run {
            io.reached("member: a run is dropped to save memory");
            txn.abandon_run(io);
            txn.count_retry(io);
            txn.pins = txn.strayed && !txn.optimistic && txn.trace.retries >= PINNED_FROM;
        }
    }

    /// Gives up whatever it holds, having changed nothing.
    pub(super) fn let_go(&mut self, io: &mut Io, id: TxnId) {
        let txn = self.txns.get_mut(&id).expect("a transaction that lets go is open");
        self.session.void(txn.record.take());
        match std::mem::replace(&mut txn.hold, Hold::Nothing) {
            Hold::Turn(turn) => self.end_turn(io, turn, None),
            Hold::Kept(objects) => self.kept.release(io, &self.session, &objects),
            Hold::Nothing | Hold::Asleep | Hold::Asked | Hold::Reported => {}
        }
    }

    fn end_turn(&mut self, io: &mut Io, turn: Turn, record: Option<crate::custody::Record>) {
        self.grants.remove(&turn.id.turn);
        let writes = record.as_ref().map_or(&[][..], |record| &record.writes);
        let relays: Vec<_> = (turn.passes.iter())
            .map_while(|&(object, member, to)| {
                let written = writes.iter().find(|(written, _)| *written == object).map(|(_, value)| value);
                Some((member, to, object, written.or(value_in(&turn.objects, object))?.clone()))
            })
            .collect();
        let report = Report {
            grant: Some(turn.id),
            passed: relays.len() as u32,
            held_us: io.now.0 - turn.since.0,
            body_us: (io.now.0 - turn.supplied.0).try_into().unwrap_or(u32::MAX),
            record,
        };
        // While the object stays with this member, the hub can do nothing with the news.
        let stays = !relays.is_empty() && relays.iter().all(|&(member, ..)| member == io.me);
        for (member, to, object, value) in relays {
            if member != io.me {
                io.counters.relays += 1;
                io.counters.object_hops += 1;
            }
            io.send_now(member, ToMember::Supply { to, object, value });
        }
        self.session.send(io, turn.hot && !stays, ToHub::Report(Box::new(report)));
    }

    pub(super) fn take_grant(&mut self, io: &mut Io, grant: Grant) {
        let id = grant.ask.txn;
        if !self.is_current(grant.ask) {
            self.forget(grant.ask);
            return self.hand_back(io, grant.id);
        }
        let txn = self.txns.get_mut(&id).expect("a current request is of an open transaction");
        self.session.void(txn.record.take());
        let waited = txn.lap(io.now);
        let travel = Duration::from_micros(grant.travel_us).min(waited);
        let line = Duration::from_micros(grant.line_us).min(waited - travel);
        txn.trace.contended |= grant.hot;
        txn.trace.travel += travel;
        txn.trace.line += line;
        txn.trace.directory += waited - travel - line;
        txn.hold = Hold::Turn(Turn {
            id: grant.id,
            objects: grant.objects,
            passes: Vec::new(),
            hot: grant.hot,
            since: io.now,
            supplied: io.now,
        });
        let is_relayed = txn.objects().is_none();
        if is_relayed {
            io.make_haste();
        }
        self.strain.note_grant(&io.settings.timing, waited, is_relayed);
        self.grants.insert(grant.id.turn, id);
        self.proceed(io, id);
        for (object, value) in self.stray_relays.remove(&grant.id).unwrap_or_default() {
            self.supply(io, grant.id, object, value);
        }
    }

    pub(super) fn supply(&mut self, io: &mut Io, to: GrantId, object: ObjectId, value: Value) {
        let Some(id) = self.turn_of(to) else {
            if !self.txns.is_empty() {
                self.stray_relays.entry(to).or_default().push((object, value));
            }
            return;
        };
        let txn = self.txn(id);
        let wanted = txn.has(Want { object, mode: Mode::Read });
        let Turn { objects, supplied, .. } = txn.hold.turn_mut().expect("it has this turn");
        if let (true, Err(place)) = (wanted, objects.binary_search_by_key(&object, |(id, _)| *id)) {
            objects.insert(place, (object, value));
            *supplied = io.now;
            let waited = txn.lap(io.now);
            txn.trace.line += waited;
            self.proceed(io, id);
        }
    }

    pub(super) fn refused(&mut self, io: &mut Io, id: TxnId, failure: Failure) {
        if failure != Failure::TooLarge || !self.txn(id).walk.stop_guessing() {
            return self.fail(io, id, failure);
        }
        io.reached("member: what was fetched ahead is too large");
        self.let_go(io, id);
        self.txn(id).want_what_its_run_needs();
        self.proceed(io, id);
    }

    /// The body is left to run: if nothing has changed when the transaction next has a turn, it has lost nothing.
    pub(super) fn revoked(&mut self, io: &mut Io, id: TxnId) {
        io.reached("member: a turn is revoked");
        let txn = self.txns.get_mut(&id).expect("a current request is of an open transaction");
        self.session.void(txn.record.take());
        if let Hold::Turn(turn) = std::mem::replace(&mut txn.hold, Hold::Nothing) {
            self.grants.remove(&turn.id.turn);
        }
        txn.count_revocation(io);
        self.proceed(io, id);
    }

    /// Takes recalled objects from bodies that are slow.
    pub(super) fn stop_slow_borrowers(&mut self, io: &mut Io) {
        for id in self.kept.overdue_borrowers(io) {
            io.reached("member: a slow body loses kept objects");
            self.let_go(io, id);
            self.txn(id).count_revocation(io);
            self.proceed(io, id);
        }
    }

    pub(super) fn txn(&mut self, id: TxnId) -> &mut Txn {
        self.txns.get_mut(&id).expect("the transaction is open")
    }
}

//! What follows from a body's step. One that needs more than the transaction wants has *strayed*.

use super::LocalMember;
use super::hold::Hold;
use super::rare::Purpose;
use super::run::{Run, RunState, written};
use crate::context::Context;
use crate::types::client::{Mode, RunId, Step, Timeliness, TxnId, Want, Wants};
use crate::types::{Rare, Time};
use std::time::Duration;

impl LocalMember {
    pub fn body_stepped(&mut self, cx: &mut Context, run_id: RunId, mut step: Step) {
        let id = run_id.txn;
        let Some(run) = self.run(run_id).filter(|run| matches!(run.state, RunState::Running)) else { return };
        run.book_time(cx);
        run.rare.edit_if_set(|rare| rare.only_reads = false);
        if let Step::Read { read, wants } = step {
            (run.rare.edit().only_reads, step) = (true, Step::Need { read, wants });
        }
        self.txns.note_stepped(id);
        let txn = &mut self.txns[id];
        let ran = txn.lap(cx.now);
        txn.trace.body += ran;
        txn.bounds.deadline = txn.bounds.deadline + ran;
        if let Step::Need { read, wants } = &step
            && let [want] = wants[..]
        {
            self.read_ahead.note(txn.rare.edit().walk.get_or_insert_default(), read, want);
        }
        if txn.rare.begins_at.is_some() {
            self.leave_crowd(cx, id, Some(matches!(step, Step::Need { .. })));
        }
        if self.txns[id].rare.long_read.is_some() && self.read_long(cx, id, &step) {
            return;
        }
        let txn = &self.txns[id];
        if txn.takes_snapshot() && txn.rare.strayed && self.read_on(cx, id, &mut step) {
            return;
        }
        let txn = &mut self.txns[id];
        let Step::Finished { read, writes } = step else { return self.body_paused(cx, id, step) };
        let strays = !written(&writes).all(|want| txn.has(want));
        let run = txn.run.as_mut().expect("it has stepped");
        run.rare.edit_if_set(|rare| rare.needed.clear());
        (run.read, run.state) = (read, RunState::Finished(writes));
        if strays { self.stray(cx, id, false) } else { self.proceed(cx, id) }
    }

    #[inline(never)]
    fn body_paused(&mut self, cx: &mut Context, id: TxnId, step: Step) {
        let txn = &mut self.txns[id];
        let run = txn.run.as_mut().expect("it has stepped");
        let confirms = matches!(step, Step::Confirm { .. } | Step::Verify { .. });
        let upgrades = matches!(step, Step::Upgrade(_) | Step::Verify { .. });
        let is_outdated = matches!(step, Step::Outdated);
        let needs_turn = matches!(step, Step::Verify { expire_before: Some(_), .. });
        let rare = run.rare.edit();
        (rare.is_upgrading, rare.purpose) = (matches!(step, Step::Upgrade(_)), Purpose::Reveal);
        let snapshot = if let Step::Snapshot { pause } = step { Some(pause) } else { None };
        let sleep = if let Step::Sleep { span, .. } = step { Some(span) } else { None };
        (run.read, rare.needed, run.state) = match step {
            Step::Need { read, mut wants } => {
                if txn.rare.discovers_to_write {
                    wants.iter_mut().for_each(|want| want.mode = Mode::Write);
                }
                (read, wants.into_vec(), RunState::NeedsObjects)
            }
            Step::Upgrade(wants) => (Vec::new(), wants.into_vec(), RunState::NeedsObjects),
            Step::Verify { read, wants, expire_before } => {
                rare.purpose = Purpose::Verify { expire_before };
                (read, wants.into_vec(), RunState::NeedsConfirmation(Vec::new()))
            }
            Step::Outdated | Step::Snapshot { .. } => (Vec::new(), Vec::new(), RunState::NeedsObjects),
            Step::Sleep { read, .. } => (read, Vec::new(), RunState::NeedsObjects),
            Step::Confirm { read, writes } => {
                (read, written(&writes).collect(), RunState::NeedsConfirmation(writes))
            }
            Step::Wait { read, at_most } => {
                let until = at_most.map_or(Time::NEVER, |span| cx.now + span);
                (read, Vec::new(), RunState::Waits { until, is_held_up: false })
            }
            Step::HeldUp { read } => {
                (read, Vec::new(), RunState::Waits { until: Time::NEVER, is_held_up: true })
            }
            Step::Finished { .. } | Step::Read { .. } => unreachable!("that is no such pause"),
        };
        if is_outdated {
            self.start_over(cx, id);
        } else if let Some(pause) = snapshot {
            self.sleep(cx, id, pause);
            let txn = &mut self.txns[id];
            (txn.rare.edit().strayed, txn.place.takes_snapshot) = (true, true);
        } else if let Some(span) = sleep {
            self.sleep_in_mid_run(cx, id, span);
        } else if !txn.run.iter().flat_map(Run::needs).all(|want| txn.has(want)) {
            self.stray(cx, id, upgrades);
        } else if confirms && txn.takes_snapshot() {
            self.outgrow_snapshot(cx, id);
            self.proceed_out_of_turn(cx, id);
        } else if needs_turn && matches!(txn.hold(), Hold::Cached(_)) {
            self.let_go(cx, id);
            self.proceed_out_of_turn(cx, id);
        } else {
            self.proceed(cx, id);
        }
    }

    #[inline(never)]
    fn stray(&mut self, cx: &mut Context, id: TxnId, upgrades: bool) {
        let is_long = self.txns[id].wants().len() >= cx.settings.limits.objects_before_long_read;
        if is_long && self.begin_long_read(cx, id) {
            return;
        }
        let txn = &mut self.txns[id];
        if txn.needs_too_many() {
            let run = txn.run.as_mut().expect("it has stepped");
            (run.rare.edit().needed, run.state) = (run.needs().collect(), RunState::NeedsTooMuch);
            return self.proceed(cx, id);
        }
        txn.run.iter_mut().for_each(|run| run.rare.edit().strays = run.rare.strays.saturating_add(1));
        if !upgrades && txn.should_read_on(cx) {
            cx.reached(Rare::BodyAsksForMoreObjects);
            self.let_go(cx, id);
            self.txns[id].place.takes_snapshot = true;
            self.txns[id].want_what_its_run_needs();
            return self.proceed_out_of_turn(cx, id);
        }
        if txn.takes_snapshot() {
            self.outgrow_snapshot(cx, id);
        }
        if upgrades {
            self.let_go(cx, id);
            self.txns[id].upgrade_wants();
            return self.proceed_out_of_turn(cx, id);
        }
        cx.reached(Rare::BodyAsksForMoreObjects);
        let txn = &mut self.txns[id];
        let needed = txn.run.iter().flat_map(Run::needs);
        let found = Wants::from_iter(needed.filter(|&want| !txn.has(Want { mode: Mode::Read, ..want })));
        let is_paused = txn.run.as_ref().is_some_and(|run| !matches!(run.state, RunState::Finished(_)));
        let shortage = (is_paused && txn.place.needs_permit).then(|| self.threads.discover(cx, id, &found));
        let shortage = shortage.flatten().filter(|_| txn.may_give_up_thread());
        let backlog = self.places.discover(cx, &mut txn.place, found.into_iter());
        // Reservations at its hub would not keep other cells' writers out. A crowd needs none.
        let needs_reservations = self.has_lone_hub || !txn.may_join_crowd();
        txn.rare.edit().has_met_storm |= needs_reservations && self.places.has_met_storm(&txn.place);
        let backlog = backlog.filter(|_| txn.may_step_back());
        if backlog.is_none() && shortage.is_none() && self.extend_turn(cx, id) {
            return;
        }
        self.let_go(cx, id);
        self.txns[id].want_what_its_run_needs();
        match (backlog, shortage) {
            (Some(want), _) => self.step_back(cx, id, want),
            (None, Some(shortage)) => self.give_up_thread(cx, id, shortage),
            (None, None) => {
                self.join_crowd(id);
                self.proceed_out_of_turn(cx, id)
            }
        }
    }

    pub(super) fn proceed_out_of_turn(&mut self, cx: &mut Context, id: TxnId) {
        if !self.may_keep_values(cx, id) {
            self.drop_run(cx, id);
        }
        self.proceed(cx, id);
    }

    /// As after a discovery, the run stands if what it has read is the same in its next turn.
    fn sleep_in_mid_run(&mut self, cx: &mut Context, id: TxnId, span: Duration) {
        if self.txns[id].takes_snapshot() {
            self.outgrow_snapshot(cx, id);
        }
        self.sleep(cx, id, span);
        self.threads.release(id);
        self.txns[id].rare.edit().has_slept = true;
        self.txns[id].rare.edit().strayed = true;
        if !self.may_keep_values(cx, id) {
            self.drop_run(cx, id);
        }
    }

    /// Its body has discovered an object with a backlog. The run must go with the place, which bounds its stack.
    #[cold]
    fn step_back(&mut self, cx: &mut Context, id: TxnId, want: Want) {
        cx.reached(Rare::BodyStepsBackFromBacklog);
        let mut txn = self.txns.take(id);
        txn.abandon_run(cx);
        txn.count_retry(cx);
        txn.contention.count_conflict();
        txn.rare.edit().awaits_permit = true;
        self.kept.release(id);
        self.threads.release(id);
        self.places.leave(&txn.place);
        self.places.wait_for_share(cx, want, id, txn.bounds, txn.place.clone());
        self.stepped_back.insert(id, txn);
    }

    pub fn outdate_runs(&mut self) {
        self.txns
            .values_mut()
            .flat_map(|txn| &mut txn.run)
            .for_each(|run| run.rare.edit().is_outdated = true);
        self.calls.offer_none();
    }

    pub fn limit_standing(&mut self, id: RunId, times: Timeliness) {
        let is_any = times.stands_until == Time::NEVER && times.timed.is_empty();
        if let Some(run) = self.run(id).filter(|run| !(is_any && run.rare.is_unset())) {
            run.rare.edit().times = times;
        }
    }
}

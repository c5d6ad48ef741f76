//! Bodies that run too long, and bodies that wait too long for a thread.
//!
//! Only running counts against the time limit. But a body that waits for a thread holds its objects, so that
//! wait has a limit too, after which it lets them go. The longest turn outlasts both limits together.
//!
//! A node that is short of threads must not keep a wanted object for one turn after another. So a run that is plainly
//! in for a long wait lets go at once.

use super::LocalMember;
use super::hold::Hold;
use super::run::{Run, RunState};
use super::session::SessionStage;
use super::txn::Txn;
use crate::admission::ThreadShortage;
use crate::context::Context;
use crate::types::Rare;
use crate::types::client::{Failure, MAX_BUSY_BODIES, MAX_RETRIES, RunId, TxnId};
use std::time::Duration;

/// A body that takes this many times as long as its own work is kept from running by a fault. All the bodies that a
/// node lets in cannot do that, even on one core.
const SLOWEST: u32 = 2 * MAX_BUSY_BODIES as u32;
/// For want of a thread. That leaves three retries for conflicts, before the priority token.
const MOST_RUNS_GIVEN_UP: u8 = 3;

impl LocalMember {
    pub fn body_begins(&mut self, cx: &mut Context, id: RunId) -> bool {
        if !self.threadless.is_empty() {
            self.threadless.remove(&(id.since, id.txn));
        }
        let Some(run) = self.run(id) else { return false };
        if matches!(run.state, RunState::Overdue) {
            // The body has not been called, so this is no retry.
            let txn = &mut self.txns[id.txn];
            txn.abandon_run(cx);
            txn.rare.edit().threads_met = txn.rare.threads_met.saturating_add(1);
            self.proceed(cx, id.txn);
            return false;
        }
        run.switch(cx, RunState::Running);
        if !std::mem::replace(&mut run.has_begun, true)
            && let Some(turn) = self.txns[id.txn].hold_mut().turn_mut()
        {
            turn.supplied = cx.now;
        }
        true
    }

    pub fn body_sleeps(&mut self, id: RunId) {
        if self.run(id).is_some() {
            self.threads.release(id.txn);
            self.txns[id.txn].rare.edit().has_slept = true;
        }
    }

    pub fn body_woke(&mut self, cx: &Context, id: RunId) {
        if let Some(run) = self.run(id) {
            run.switch(cx, RunState::Queued);
        }
    }

    /// The priority token outlasts a revocation. So a holder that has outstayed even the longest turn keeps it only while
    /// it gets on, or one that is kept from running would shut its rivals out for ever. Its run goes on, unless it has no
    /// retry left: it would then lose, and take the token again, without end.
    pub fn charge_body(&mut self, cx: &mut Context, id: RunId, span: Duration) {
        let has_outstayed =
            self.txns.get(id.txn).is_some_and(|txn| txn.uses_token() && matches!(txn.hold(), Hold::Nothing));
        let Some(run) = self.run(id) else { return };
        let elapsed = run.charge(cx, span);
        if has_outstayed {
            run.rare.edit().stalled =
                (run.rare.stalled + elapsed).saturating_sub(span.saturating_mul(SLOWEST));
            if run.rare.stalled > cx.settings.timing.body_limit {
                run.rare.edit().stalled = Duration::ZERO;
                match self.txns[id.txn].trace.retries < MAX_RETRIES {
                    true => self.release_token(cx, id.txn),
                    false => self.stop(cx, id.txn),
                }
            }
        }
    }

    pub fn body_is_held_up(&mut self, cx: &mut Context, id: RunId, span: Duration) {
        let Some(run) = self.run(id) else { return };
        run.queued = span;
        if self.txns[id.txn].should_start_over(cx) {
            self.leave_busy_thread(cx, id.txn);
        }
    }

    /// Those that have the threads may be waiting for its objects, or for its share of the budget.
    pub fn body_has_no_thread(&mut self, cx: &mut Context, id: RunId) {
        self.budget.give_up(id.txn);
        if self.run(id).is_some_and(|run| matches!(run.state, RunState::Queued)) {
            self.stand_aside(cx, id.txn);
        }
    }

    /// For a run that has just been given its objects. Threads take the oldest first, so that one keeps what it has.
    /// But the driver may let some wait for longer, so one that a thread has come to does not stand aside again.
    pub(super) fn stand_aside_if_far_from_a_thread(&mut self, cx: &mut Context, id: TxnId) {
        let txn = &self.txns[id];
        let is_behind = self.threadless.first().is_some_and(|&oldest| oldest < (txn.bounds.submitted, id));
        let is_new = txn.rare.threads_met == 0 && txn.run.as_ref().is_some_and(|run| !run.has_begun);
        if is_behind && is_new && !txn.uses_token() && matches!(txn.hold(), Hold::Turn(turn) if turn.hot) {
            self.stand_aside(cx, id);
        }
    }

    pub(super) fn time_bodies(&mut self, cx: &mut Context) {
        let (limit, soon) = (cx.settings.timing.body_limit, soon(cx));
        let mut late = Vec::new();
        self.threadless.clear();
        for id in self.txns.with_driver() {
            cx.counters.txns_checked += 1;
            let txn = &mut self.txns[id];
            txn.run.iter_mut().for_each(|run| run.book_time(cx));
            let Some(run) = &txn.run else { continue };
            if !run.has_begun && (run.queued > soon || matches!(run.state, RunState::Overdue)) {
                self.threadless.insert((run.id.since, txn.id));
            }
            let remedy: fn(&mut LocalMember, &mut Context, TxnId) = match run.state {
                RunState::Queued | RunState::Running if run.spent > limit + run.rare.extra_time => {
                    LocalMember::stop
                }
                RunState::Queued if !run.has_begun && run.queued > txn.patience_for_thread(cx) => {
                    LocalMember::stand_aside
                }
                _ if txn.should_start_over(cx) => LocalMember::leave_busy_thread,
                _ => continue,
            };
            late.push((txn.id, remedy));
        }
        for (id, remedy) in late {
            remedy(self, cx, id);
        }
    }

    /// Those that wait for a busy object may have had the permits from before anybody else wanted one. Their requests stand.
    pub(super) fn free_threads(&mut self, cx: &mut Context) {
        for id in self.threads.suspects(cx) {
            let txn = &mut self.txns[id];
            let is_paused = txn.run.as_ref().is_some_and(|run| matches!(run.state, RunState::NeedsObjects));
            let waits = matches!(txn.hold(), Hold::Asked | Hold::Asleep) && !txn.takes_snapshot();
            if is_paused && waits && txn.may_give_up_thread() && self.threads.is_beyond_share(cx, id) {
                self.give_up_thread(cx, id, ThreadShortage::OfShare);
            }
        }
    }

    #[cold]
    pub(super) fn give_up_thread(&mut self, cx: &mut Context, id: TxnId, shortage: ThreadShortage) {
        cx.reached(Rare::BodyGivesUpThread);
        self.threads.release(id);
        self.kept.release(id);
        let txn = &mut self.txns[id];
        txn.lose_run(cx);
        if shortage == ThreadShortage::OfShare {
            txn.contention.count_conflict();
        }
        txn.rare.edit().awaits_permit =
            shortage == ThreadShortage::OfShare || txn.trace.retries >= MOST_RUNS_GIVEN_UP;
        self.proceed(cx, id);
    }

    /// What it has read may be why it took so long, so this is a [refusal](super::refusals).
    #[cold]
    fn stop(&mut self, cx: &mut Context, id: TxnId) {
        let txn = &self.txns[id];
        let run = txn.run.as_ref().expect("it has run for too long");
        let is_blind = run.given(txn.hold()).is_empty();
        match txn.hold() {
            _ if is_blind => self.fail(cx, id, Failure::TimeLimit),
            Hold::Nothing if run.rare.has_lost_session && txn.trace.retries < MAX_RETRIES => {
                cx.reached(Rare::LateRunOutlivesItsSession);
                self.txns[id].lose_run(cx);
                self.proceed(cx, id);
            }
            Hold::Nothing | Hold::Turn(_) | Hold::Cached(_)
                if self.session.stage() == SessionStage::Serving =>
            {
                if txn.objects().is_none() {
                    self.let_go(cx, id);
                }
                self.refuse(cx, id, Failure::TimeLimit)
            }
            _ => self.fail(cx, id, Failure::TimeLimit),
        }
    }

    /// Every thread is taken, perhaps for ever. It asks again when one has come to it.
    #[cold]
    pub(super) fn stand_aside(&mut self, cx: &mut Context, id: TxnId) {
        cx.reached(Rare::BodyWithNoThreadGivesUpObjects);
        self.let_go(cx, id);
        self.release_token(cx, id);
        // The token's holder needs no share.
        if self.txns[id].uses_token() {
            self.budget.give_up(id);
        }
        let txn = &mut self.txns[id];
        // It will never begin, so one with no values keeps its place in the driver's queue as well.
        if txn.run.as_ref().is_some_and(|run| run.given_bytes() > cx.settings.limits.light_bytes()) {
            txn.abandon_run(cx);
            txn.queue_empty_run(cx);
        }
        txn.run.as_mut().expect("it waits for a thread").state = RunState::Overdue;
    }

    /// Its own thread is busy with a long body, and a run cannot move to another.
    fn leave_busy_thread(&mut self, cx: &mut Context, id: TxnId) {
        cx.reached(Rare::BodyHeldUpOnThreadStartsOver);
        self.start_over(cx, id);
    }

    pub(super) fn run(&mut self, id: RunId) -> Option<&mut Run> {
        self.txns.get_mut(id.txn)?.run.as_mut().filter(|run| run.id == id && run.is_with_driver())
    }
}

impl Txn {
    /// One that has slept would do so again, and one that has confirmed may have shown what it read.
    pub fn may_give_up_thread(&self) -> bool {
        let has_confirmed = self.run.as_ref().is_some_and(|run| run.rare.confirmations > 0);
        self.trace.retries < MOST_RUNS_GIVEN_UP
            && !self.uses_token()
            && !self.rare.has_slept
            && !has_confirmed
    }

    /// For how long it holds its objects while it waits for its first thread. Where the hub would not revoke the turn,
    /// the member ends it as soon. The wait grows likewise, until it outlasts the bodies that have the threads.
    fn patience_for_thread(&self, cx: &Context) -> Duration {
        let timing = &cx.settings.timing;
        let hurries = self.keeps_its_objects() && matches!(self.hold(), Hold::Turn(_));
        match self.rare.threads_met {
            0 if hurries => timing.turn_deadline,
            1 if hurries => timing.turn_deadline * 5,
            _ => timing.body_limit,
        }
    }

    /// Starting over early frees bodies that all turn out to be long, and that began on one thread. Doing so each
    /// time would send a long chain of discoveries to the priority token.
    fn should_start_over(&self, cx: &Context) -> bool {
        let patience = if self.trace.retries == 0 { soon(cx) } else { cx.settings.timing.body_limit };
        let is_held_up =
            |run: &Run| matches!(run.state, RunState::Queued) && run.has_begun && run.queued > patience;
        !self.uses_token() && self.run.as_ref().is_some_and(is_held_up)
    }
}

/// A wait for a thread is long beyond this.
fn soon(cx: &Context) -> Duration {
    cx.settings.timing.turn_deadline / 2
}

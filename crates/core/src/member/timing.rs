//! Bodies that run too long, and bodies that wait too long for a thread.
//!
//! Only running counts against the time limit. But a body that waits for a thread holds its objects, so that
//! wait has a limit too, after which it lets them go. The longest turn outlasts both limits together.

use super::LocalMember;
use super::txn::{Run, RunState};
use crate::context::Context;
use crate::types::Rare;
use crate::types::client::{Failure, RunId, TxnId};
use std::time::Duration;

impl LocalMember {
    pub fn body_begins(&mut self, cx: &mut Context, id: RunId) -> bool {
        let Some(run) = self.run(id) else { return false };
        if matches!(run.state, RunState::Overdue) {
            // The body has not been called, so this is no retry.
            self.txn(id.txn).abandon_run(cx);
            self.proceed(cx, id.txn);
            return false;
        }
        run.switch(cx, RunState::Running);
        run.has_begun = true;
        true
    }

    pub fn body_woke(&mut self, cx: &Context, id: RunId) {
        if let Some(run) = self.run(id) {
            run.switch(cx, RunState::Queued);
        }
    }

    pub fn charge_body(&mut self, cx: &Context, id: RunId, span: Duration) {
        if let Some(run) = self.run(id) {
            run.charge(cx, span);
        }
    }

    pub(super) fn time_bodies(&mut self, cx: &mut Context) {
        let (limit, soon) = (cx.settings.timing.body_limit, cx.settings.timing.turn_deadline / 2);
        let mut late = Vec::new();
        for txn in self.txns.values_mut() {
            let Some(run) = &mut txn.run else { continue };
            run.book_time(cx);
            let remedy: fn(&mut LocalMember, &mut Context, TxnId) = match run.state {
                RunState::Queued | RunState::Running if run.spent > limit => LocalMember::stop,
                RunState::Queued if !run.has_begun && run.queued > limit => LocalMember::stand_aside,
                // Starting over early frees bodies that all turn out to be long, and that began on one
                // thread. Doing so each time would send a long chain of discoveries to the priority token.
                RunState::Queued if run.has_begun && !txn.uses_token => {
                    if run.queued <= if txn.trace.retries == 0 { soon } else { limit } {
                        continue;
                    }
                    LocalMember::start_over
                }
                _ => continue,
            };
            late.push((txn.id, remedy));
        }
        for (id, remedy) in late {
            remedy(self, cx, id);
        }
    }

    fn stop(&mut self, cx: &mut Context, id: TxnId) {
        self.fail(cx, id, Failure::TimeLimit);
    }

    /// Every thread is taken, perhaps for ever. It asks again when one has come to it.
    fn stand_aside(&mut self, cx: &mut Context, id: TxnId) {
        cx.reached(Rare::BodyWithNoThreadGivesUpObjects);
        self.let_go(cx, id);
        self.release_token(cx, id);
        self.txn(id).run.as_mut().expect("it waits for a thread").state = RunState::Overdue;
    }

    /// Its own thread is busy with a long body, and a run cannot move to another.
    fn start_over(&mut self, cx: &mut Context, id: TxnId) {
        cx.reached(Rare::BodyHeldUpOnThreadStartsOver);
        self.let_go(cx, id);
        let txn = self.txn(id);
        txn.abandon_run(cx);
        txn.count_retry(cx);
        txn.uses_token = txn.needs_token();
        self.proceed(cx, id);
    }

    fn run(&mut self, id: RunId) -> Option<&mut Run> {
        self.txns.get_mut(&id.txn)?.run.as_mut().filter(|run| run.id == id && run.is_with_driver())
    }
}

//! Bodies that run too long, and bodies that wait too long for a thread.
//!
//! Only running counts against the time limit. But a body that waits for a thread holds its objects, so that wait
//! has a limit too, after which it lets them go. The longest turn outlasts both limits together.

use super::Member;
use super::txn::{PINNED_FROM, Run, State};
use crate::client::{Failure, RunId, TxnId};
use crate::io::Io;

impl Member {
    pub fn body_begins(&mut self, io: &mut Io, id: RunId) -> bool {
        let Some(run) = self.run(id) else { return false };
        if matches!(run.state, State::Overdue) {
            // The body has not been called, so this is no retry.
            self.txn(id.txn).abandon_run(io);
            self.proceed(io, id.txn);
            return false;
        }
        run.switch(io, State::Running);
        run.has_begun = true;
        true
    }

    pub fn body_woke(&mut self, io: &Io, id: RunId) {
        if let Some(run) = self.run(id) {
            run.switch(io, State::Queued);
        }
    }

    pub(super) fn time_bodies(&mut self, io: &mut Io) {
        let (limit, soon) = (io.settings.timing.body_limit, io.settings.timing.turn_deadline / 2);
        let mut late = Vec::new();
        for txn in self.txns.values_mut() {
            let Some(run) = &mut txn.run else { continue };
            run.book_time(io);
            let remedy: fn(&mut Member, &mut Io, TxnId) = match run.state {
                State::Queued | State::Running if run.spent > limit => Member::stop,
                State::Queued if !run.has_begun && run.queued > limit => Member::stand_aside,
                // Starting over early frees bodies that all turn out to be long, and that began on one thread.
                // Doing so each time would send a long chain of discoveries to the pin token.
                State::Queued if run.has_begun && !txn.pins => {
                    if run.queued <= if txn.trace.retries == 0 { soon } else { limit } {
                        continue;
                    }
                    Member::start_over
                }
                _ => continue,
            };
            late.push((txn.id, remedy));
        }
        for (id, remedy) in late {
            remedy(self, io, id);
        }
    }

    fn stop(&mut self, io: &mut Io, id: TxnId) {
        self.fail(io, id, Failure::TimeLimit);
    }

    /// Every thread is taken, perhaps for ever. It asks again when one has come to it.
    fn stand_aside(&mut self, io: &mut Io, id: TxnId) {
        io.reached("member: a body with no thread gives up its objects");
        self.let_go(io, id);
        self.unpin(io, id);
        self.txn(id).run.as_mut().expect("it waits for a thread").state = State::Overdue;
    }

    /// Its own thread is busy with a long body, and a run cannot move to another.
    fn start_over(&mut self, io: &mut Io, id: TxnId) {
        io.reached("member: a body that is held up on its thread starts over");
        self.let_go(io, id);
        let txn = self.txn(id);
        txn.abandon_run(io);
        txn.count_retry(io);
        txn.pins = !txn.optimistic && txn.trace.retries >= PINNED_FROM;
        self.proceed(io, id);
    }

    fn run(&mut self, id: RunId) -> Option<&mut Run> {
        self.txns.get_mut(&id.txn)?.run.as_mut().filter(|run| run.id == id && run.is_with_driver())
    }
}

//! A transaction's dealings with its run: handing it objects, taking its writes, and giving it up.

use super::hold::{HeldTurn, Hold, bytes_of, value_in, write_into};
use super::rare::{NewsCheck, Purpose};
use super::run::{Run, RunState};
use super::shelf::Shelf;
use super::txn::Txn;
use crate::context::Context;
use crate::types::client::{Call, FREE_CONFIRMATIONS, Handing, Objects, Thread};
use crate::types::{Effect, ObjectId, Time, Value};

/// A body that is handed more than this keeps its node busy, whether or not the values have crossed a link.
const BULK_BYTES: usize = 4 << 20;

impl Txn {
    /// Starts the body on the objects in hand, or lets a waiting one go on with them.
    pub fn run_body(&mut self, cx: &mut Context) {
        let given = self.objects().expect("a body runs only with its objects in hand").clone();
        self.hand_to_body(cx, given);
    }

    /// Starts a run that will never begin, only to keep a place in the driver's queue.
    pub fn queue_empty_run(&mut self, cx: &mut Context) {
        self.hand_to_body(cx, Objects::new()).forget_values();
    }

    fn hand_to_body(&mut self, cx: &mut Context, given: Objects) -> &mut Run {
        let bytes = bytes_of(&given);
        if bytes > BULK_BYTES {
            cx.note_handed(bytes);
        }
        let was_late = self.rare.was_late;
        self.rare.edit_if_set(|rare| (rare.was_late, rare.awaits_permit) = (false, false));
        let handing = match self.hold() {
            Hold::Snapshot { kept_as_of: Some(_), .. } => Handing::KeptSnapshot,
            _ if self.refused_bytes().is_some() => Handing::Refused,
            Hold::Turn(_) | Hold::Cached(_) if self.run.as_ref().is_some_and(|run| !run.rare.has_news) => {
                Handing::Held
            }
            _ if was_late => Handing::AfterLateRun,
            _ => Handing::Plain,
        };
        let (id, call) = match &self.run {
            Some(run) => {
                assert!(
                    !run.rare.awaits_own_writes,
                    "a run goes on only once its early writes are acknowledged"
                );
                (run.id, Call::Resume(run.id, given, handing))
            }
            None => {
                let id = self.next_run_id();
                let thread = if self.uses_token() { Thread::Own } else { Thread::Shared };
                (id, Call::Run(id, given, thread, handing))
            }
        };
        cx.effects.push(Effect::Client(call));
        let uses_token = self.uses_token();
        let run = self.run.get_or_insert_with(|| Run::new(id, uses_token));
        run.given = None;
        run.rare.edit_if_set(|rare| {
            (rare.was_supplied, rare.has_news, rare.is_upgrading, rare.has_lost_session) = Default::default()
        });
        run.queue(bytes);
        run
    }

    /// Whether all that its run has seen, or may be seeing, is the same in `objects`, which it holds.
    pub fn agrees_with(&self, objects: &Objects) -> bool {
        let Some(run @ Run { given: Some(given), .. }) = &self.run else { return true };
        if run.is_with_driver() {
            return given == objects;
        }
        run.read.iter().all(|&object| value_in(given, object) == value_in(objects, object))
    }

    /// Takes the writes of a run that waits for a confirmation. From here on the run is judged as if it had
    /// read them. If their record is lost, it starts over, so they are never recorded twice.
    pub fn take_early_writes(&mut self) -> Vec<(ObjectId, Value)> {
        let mut run = self.run.take().expect("only a run confirms");
        let (
            RunState::NeedsConfirmation(writes),
            Hold::Turn(HeldTurn { objects, .. }) | Hold::Cached(objects),
        ) = (&mut run.state, self.hold_mut())
        else {
            unreachable!("only a waiting run with its objects in hand confirms");
        };
        let writes = std::mem::take(writes);
        write_into(objects, &writes);
        (run.given, run.given_bytes) = (None, bytes_of(objects));
        assert!(!run.rare.awaits_own_writes, "a run whose early writes were lost makes no further record");
        run.rare.edit().awaits_own_writes = !writes.is_empty();
        self.run = Some(run);
        writes
    }

    /// The writes of a finished run, for its record. The run goes on the shelf if it fits.
    pub fn last_writes(&mut self, cx: &Context, shelf: &mut Shelf) -> Vec<(ObjectId, Value)> {
        let Some(run @ Run { state: RunState::Finished(writes), .. }) = &self.run else {
            unreachable!("only a finished run makes its last record");
        };
        let Some(mark) = shelf.put(&cx.settings.limits, run.given(self.hold()), &run.read, writes) else {
            return writes.clone();
        };
        let run = self.run.as_mut().expect("it has finished");
        (run.given, run.read) = (Some(Objects::new()), Vec::new());
        match std::mem::replace(&mut run.state, RunState::Shelved(mark)) {
            RunState::Finished(writes) => writes,
            _ => unreachable!("it has finished"),
        }
    }

    /// Its record will never be acknowledged. The hub may have accepted it all the same.
    #[cold]
    pub fn lose_record(&mut self, shelf: &Shelf) {
        self.record = None;
        let Some(run) = &mut self.run else { return };
        run.rare.edit().is_outdated |= run.rare.awaits_own_writes;
        if let RunState::Shelved(mark) = run.state {
            let (given, read, writes) = shelf.take(mark);
            (run.given, run.read, run.state) = (Some(given), read, RunState::Finished(writes));
        }
    }

    /// What its run has read is now durable, and so is what its record wrote.
    pub fn resume_confirmed(&mut self, cx: &mut Context) {
        let waited = self.lap(cx.now);
        self.trace.log += waited;
        if let Some(run) = self.run.as_mut().filter(|run| run.rare.purpose == Purpose::Reveal) {
            run.rare.edit().awaits_own_writes = false;
            run.rare.edit().confirmations += 1;
            if run.rare.confirmations > FREE_CONFIRMATIONS {
                run.spent += waited;
            }
        }
        self.run_body(cx);
    }

    pub fn abandon_run(&mut self, cx: &mut Context) {
        if let Some(run) = self.run.take() {
            cx.effects.push(Effect::Client(Call::Abandon(run.id)));
        }
    }

    /// Gives up its run between turns, which costs a retry.
    pub fn lose_run(&mut self, cx: &mut Context) {
        self.abandon_run(cx);
        self.count_retry(cx);
        if self.needs_token() {
            self.take_token();
        }
    }

    /// Objects have just come.
    pub fn note_objects(&mut self, now: Time) {
        let Some(run) = &mut self.run else { return };
        let rare = run.rare.edit();
        (rare.has_news, rare.look) = (true, NewsCheck::Due);
        // One that upgrades has yet to use the time.
        if !rare.is_shielded && !rare.is_upgrading {
            rare.regained_at = now;
        }
    }

    /// If it had the priority token, it no longer has.
    pub fn note_token_gone(&mut self) {
        self.run.iter_mut().for_each(|run| run.rare.edit_if_set(|rare| rare.is_shielded = false));
    }

    /// Only from a first run that has recorded nothing.
    pub fn may_step_back(&self) -> bool {
        self.trace.retries == 0 && self.run.as_ref().is_some_and(|run| run.rare.confirmations == 0)
    }
}

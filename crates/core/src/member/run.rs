//! One run of a body: what it was given, and how far it has got.
//!
//! A run outlives the turn that it began in. Whenever the transaction has its objects again, what the run
//! has read is compared with them, by value: if nothing has changed it goes on, or commits, and otherwise
//! it starts over. That one rule serves discovery, revocation, fencing and view changes alike.
//!
//! Objects may have been written and written back meanwhile, which only a clock can tell. So a run that has used the
//! time also starts over if it has them again [too late](Run::is_overtaken).
//!
//! Values cannot tell whether a run's own writes were committed, since a rival may have written the same bytes. So a run
//! outlives a record with writes only by that record's acknowledgement.

use super::hold::Hold;
use super::rare::{Purpose, RareRun, Seldom};
use super::shelf::ShelfMark;
use crate::context::Context;
use crate::types::client::{Mode, Objects, RunId, Want};
use crate::types::memory::Excuse;
use crate::types::planted::Bug;
use crate::types::{ObjectId, Time, Value};
use std::time::Duration;

pub(super) struct Run {
    pub id: RunId,
    /// What the body was last handed. `None` while that is just what the transaction holds.
    pub given: Option<Objects>,
    pub given_bytes: usize,
    /// Which of those it has looked at, as of its last step.
    pub read: Vec<ObjectId>,
    pub state: RunState,
    pub has_begun: bool,
    pub excuse: Excuse,
    /// For how long it has run.
    pub spent: Duration,
    /// For how long it has waited for a thread, since it was last handed objects.
    pub queued: Duration,
    /// `None` from a `Run` or `Resume` until the next timeout check: the driver may not have heard of it yet.
    pub timed_until: Option<Time>,
    pub rare: Seldom<RareRun>,
}

pub(super) enum RunState {
    /// It waits for a thread.
    Queued,
    /// It has waited so long for its first thread that it has given up its objects.
    Overdue,
    Running,
    NeedsObjects,
    /// It has asked for more objects, or more bytes, than a transaction may have.
    NeedsTooMuch,
    /// With the writes that are yet to be recorded.
    NeedsConfirmation(Vec<(ObjectId, Value)>),
    Finished(Vec<(ObjectId, Value)>),
    /// It has finished, and its record is out. What it read and wrote is on the [shelf](super::shelf).
    Shelved(ShelfMark),
    /// It has ended, and the transaction is to sleep on what it read.
    Waits {
        until: Time,
        is_held_up: bool,
    },
}

impl Run {
    pub fn new(id: RunId, is_shielded: bool) -> Run {
        let mut rare = Seldom::<RareRun>::UNSET;
        if is_shielded {
            rare.edit().is_shielded = true;
        }
        Run {
            id,
            given: None,
            given_bytes: 0,
            read: Vec::new(),
            state: RunState::Queued,
            has_begun: false,
            excuse: Excuse::default(),
            spent: Duration::ZERO,
            queued: Duration::ZERO,
            timed_until: None,
            rare,
        }
    }

    /// What its last step asked for, or wrote.
    pub fn needs(&self) -> impl Iterator<Item = Want> {
        let writes = if let RunState::Finished(writes) = &self.state { &writes[..] } else { &[] };
        self.rare.needed.iter().copied().chain(written(writes))
    }

    /// The date by which its hub is to delete what has ended. That takes a turn.
    pub fn expire_before(&self) -> Option<i64> {
        match (self.rare.purpose, &self.state) {
            (Purpose::Verify { expire_before }, RunState::NeedsConfirmation(_)) => expire_before,
            _ => None,
        }
    }

    /// `hold` is about to change.
    #[inline]
    pub fn part_from(&mut self, hold: &Hold) {
        if self.given.is_none() {
            self.copy_given(hold);
        }
    }

    #[cold]
    fn copy_given(&mut self, hold: &Hold) {
        self.given = Some(self.given(hold).clone());
    }

    pub fn given<'a>(&'a self, hold: &'a Hold) -> &'a Objects {
        self.given.as_ref().or(hold.objects()).expect("a run has its own copy before its objects go")
    }

    /// It has been handed objects, and now has so many bytes.
    pub fn queue(&mut self, given_bytes: usize) {
        (self.given_bytes, self.queued) = (given_bytes, Duration::ZERO);
        (self.state, self.timed_until) = (RunState::Queued, None);
    }

    /// Between running and waiting for a thread.
    pub fn switch(&mut self, cx: &Context, state: RunState) {
        self.book_time(cx);
        self.state = state;
    }

    /// The size of the values that it was last handed.
    pub fn given_bytes(&self) -> usize {
        self.given_bytes
    }

    /// For one that has ended. If it has read anything, it agrees with no objects from now on.
    pub fn forget_values(&mut self) {
        (self.given, self.given_bytes) = (Some(Objects::new()), 0);
    }

    pub fn lacks_thread(&self) -> bool {
        matches!(self.state, RunState::Queued) && !self.has_begun && self.timed_until.is_some()
    }

    /// Whether the next step is the driver's to report.
    pub fn is_with_driver(&self) -> bool {
        matches!(self.state, RunState::Queued | RunState::Overdue | RunState::Running)
    }

    /// Books the time since the last call. A pause of the node's own counts for one turn's deadline at most.
    pub fn book_time(&mut self, cx: &Context) {
        let account = match self.state {
            RunState::Queued if !cx.planted(Bug::WaitOnThreads) => &mut self.queued,
            RunState::Queued | RunState::Running => &mut self.spent,
            _ => return,
        };
        *account += lap(cx, &mut self.timed_until);
    }

    /// Books `span` in place of the time since the last call, which it returns.
    pub fn charge(&mut self, cx: &Context, span: Duration) -> Duration {
        self.spent += span;
        lap(cx, &mut self.timed_until)
    }

    /// Whether its record might come after a write of its objects that is later than its time.
    pub fn is_overtaken(&self) -> bool {
        self.rare.times.stands_until < self.rare.regained_at
    }
}

fn lap(cx: &Context, timed_until: &mut Option<Time>) -> Duration {
    let elapsed = timed_until.replace(cx.now).map_or(Duration::ZERO, |last| cx.now - last);
    elapsed.min(cx.settings.timing.turn_deadline)
}

pub(super) fn written(writes: &[(ObjectId, Value)]) -> impl Iterator<Item = Want> {
    let objects = writes.iter().map(|&(object, _)| object).filter(|&object| object != ObjectId::MESSAGE);
    objects.map(|object| Want { object, mode: Mode::Write })
}

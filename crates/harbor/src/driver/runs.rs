//! Open transactions: their bodies and callbacks, and the runs that the node has asked for.

use super::Driver;
use super::crew::{Crew, WorkerId};
use super::inbox::Input;
use crate::keys::Names;
use crate::transaction::run::{Leash, Pause, Progress};
use crate::{Error, Failure, Result, Trace, Tx};
use harbor_core::Time;
use harbor_core::client::{Call, Objects, RunId, TxnId, Wants};
use rustc_hash::FxHashMap;
use std::any::Any;
use std::sync::{Arc, OnceLock};

/// What a body returned, with its type erased.
pub(crate) type Returned = Box<dyn Any + Send>;
pub(crate) type Outcome = Result<Returned>;
pub(crate) type Body = Arc<dyn Fn(&mut Tx) -> Outcome + Send + Sync>;

pub(crate) struct Submission {
    pub declared: Wants,
    pub names: Names,
    pub deadline: Option<Time>,
    /// Where to put its id, if it may be withdrawn.
    pub id: Option<Arc<OnceLock<TxnId>>>,
    pub ignores_memory_limit: bool,
    pub body: Body,
    pub done: Box<dyn FnOnce(Outcome, Trace) + Send>,
}

#[derive(Default)]
pub(crate) struct Runs {
    open: FxHashMap<TxnId, Open>,
}

struct Open {
    submission: Submission,
    since: Time,
    /// The run that has begun and neither ended nor been abandoned.
    running: Option<Running>,
    /// Of the last run that ended.
    outcome: Option<Outcome>,
}

struct Running {
    id: RunId,
    leash: Arc<Leash>,
    /// The worker that has its stack. `None` until it starts.
    worker: Option<WorkerId>,
    /// What it is to go on with.
    objects: Objects,
    waits_for_waker: bool,
    /// Its waker has been called since it last waited for that.
    woken: bool,
}

/// What a worker needs to start a run, or to resume it.
pub(super) struct Task {
    pub start: Option<(Body, Arc<Leash>)>,
    pub objects: Objects,
}

impl Runs {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn names(&self) -> impl Iterator<Item = &[u8]> {
        self.open.values().flat_map(|open| open.submission.names.iter())
    }

    /// Whether the run has neither ended nor been abandoned.
    pub(super) fn is_wanted(&mut self, run: RunId) -> bool {
        self.running(run).is_some()
    }

    fn running(&mut self, run: RunId) -> Option<&mut Running> {
        self.open_with(run)?.running.as_mut()
    }

    fn open_with(&mut self, run: RunId) -> Option<&mut Open> {
        self.open.get_mut(&run.txn).filter(|open| open.running.as_ref().is_some_and(|it| it.id == run))
    }
}

impl Driver {
    pub(super) fn submit(&mut self, now: Time, mut submission: Submission) {
        let declared = std::mem::take(&mut submission.declared);
        let within = submission.deadline.map(|deadline| deadline - now);
        let accepted = self.guarded(|driver| driver.node_mut().submit(now, declared, within));
        match accepted.unwrap_or(Err(Failure::Unavailable)) {
            Ok(txn) => {
                submission.id.take().inspect(|id| _ = id.set(txn));
                self.runs.open.insert(txn, Open { submission, since: now, running: None, outcome: None });
            }
            Err(failure) => self.refuse(submission, failure),
        }
    }

    pub(super) fn refuse(&mut self, submission: Submission, failure: Failure) {
        let open = Open { submission, since: Time(0), running: None, outcome: None };
        self.conclude(open, Err(failure), Trace::default());
    }

    pub(super) fn answer(&mut self, now: Time, call: Call) {
        match call {
            Call::Run(id, objects, thread) => {
                let open = self.runs.open.get_mut(&id.txn).expect("only open transactions run");
                let inbox = self.inbox.clone();
                let leash = Leash::new(move || inbox.post(Input::Wake(id)));
                let run = Running { id, leash, worker: None, objects, waits_for_waker: false, woken: false };
                assert!(open.running.replace(run).is_none(), "a run starts before the last is abandoned");
                self.crew.start(id, thread);
            }
            Call::Resume(run, objects) => {
                if let Some(running) = self.runs.running(run) {
                    running.objects = objects;
                    running.resume(&mut self.crew);
                }
            }
            Call::Abandon(run) => {
                if let Some(running) = self.runs.open_with(run).and_then(|open| open.running.take()) {
                    running.abandon(&mut self.crew);
                }
            }
            Call::Done(txn, result, trace) => {
                let open = self.runs.open.remove(&txn).expect("a transaction ends once");
                self.diary.note(now - open.since, trace, result.err(), &open.submission.names);
                self.conclude(open, result, trace);
            }
        }
    }

    /// A worker has come to a run. `None` if that is not to go on.
    pub(super) fn take_up(&mut self, now: Time, run: RunId, worker: WorkerId) -> Option<Task> {
        self.runs.running(run)?;
        self.guarded(|driver| driver.node_mut().body_begins(now, run)).filter(|&goes_on| goes_on)?;
        let Open { submission, running: Some(running), .. } = self.runs.open_with(run)? else { return None };
        let starts = running.worker.replace(worker).is_none();
        let start = starts.then(|| (submission.body.clone(), running.leash.clone()));
        Some(Task { start, objects: std::mem::take(&mut running.objects) })
    }

    pub(super) fn note_progress(&mut self, now: Time, run: RunId, progress: Progress<Returned>) {
        let Some(open) = self.runs.open_with(run) else { return self.crew.dispose(progress) };
        let step = match progress {
            Progress::Paused(Pause::Waker) => {
                let running = open.running.as_mut().expect("it has this run");
                running.waits_for_waker = true;
                if running.woken {
                    self.wake(now, run);
                }
                return;
            }
            Progress::Paused(Pause::Step(step, names)) => {
                names.iter().for_each(|name| open.submission.names.push(name));
                step
            }
            Progress::Finished(step, outcome) => {
                open.running = None;
                if let Some(earlier) = open.outcome.replace(outcome) {
                    self.crew.dispose(earlier);
                }
                step
            }
        };
        if self.runs.open[&run.txn].submission.ignores_memory_limit {
            self.node_mut().ignore_memory_limit(run.txn);
        }
        self.guarded(|driver| driver.node_mut().body_stepped(now, run, step));
    }

    /// The run's waker has been called.
    pub(super) fn wake(&mut self, now: Time, run: RunId) {
        let Some(running) = self.runs.running(run) else { return };
        running.woken = !std::mem::take(&mut running.waits_for_waker);
        if !running.woken {
            running.resume(&mut self.crew);
            self.guarded(|driver| driver.node_mut().body_woke(now, run));
        }
    }

    pub(super) fn fail_open_transactions(&mut self) {
        for (_, open) in std::mem::take(&mut self.runs.open) {
            // Nothing can commit before a run has ended.
            let failure = if open.outcome.is_some() { Failure::Unknown } else { Failure::Unavailable };
            self.conclude(open, Err(failure), Trace::default());
        }
    }

    fn conclude(&mut self, open: Open, result: Result<(), Failure>, trace: Trace) {
        let Open { submission: Submission { body, done, .. }, running, outcome, .. } = open;
        running.inspect(|running| running.abandon(&mut self.crew));
        assert!(result.is_err() || outcome.is_some(), "a transaction committed without a run");
        self.crew.call(Box::new(move || {
            drop(body);
            done(result.map_err(Error::from).and_then(|()| outcome.expect("checked above")), trace);
        }));
    }
}

impl Running {
    fn resume(&self, crew: &mut Crew) {
        crew.resume(self.worker.expect("only a run that has begun is resumed"), self.id);
    }

    /// If it has begun, its worker must wind it up.
    fn abandon(&self, crew: &mut Crew) {
        self.leash.abandon();
        match self.worker {
            Some(worker) => crew.resume(worker, self.id),
            None => crew.withdraw(self.id),
        }
    }
}

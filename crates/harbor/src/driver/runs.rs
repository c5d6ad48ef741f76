//! Open transactions: their bodies and callbacks, and the runs that the node has asked for.

use super::crew::{self, Job};
use super::{Driver, Shared};
use crate::keys::Names;
use crate::transaction::run::{self, Leash, Pause, Progress};
use crate::transaction::stack::Stack;
use crate::{Error, Failure, Result, Trace, Tx};
use harbor_core::Time;
use harbor_core::client::{Call, Objects, RunId, Step, TxnId, Wants};
use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;
use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

/// What a body returned, with its type erased.
pub(crate) type Outcome = Result<Box<dyn Any + Send>>;
pub(crate) type Body = Arc<dyn Fn(&mut Tx) -> Outcome + Send + Sync>;

pub(crate) struct Submission {
    pub declared: Wants,
    pub names: Names,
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
    running: Option<Arc<Hold>>,
    /// Of the last run that ended.
    outcome: Option<Outcome>,
}

/// A run that is yet to start.
pub(crate) struct Run {
    body: Body,
    objects: Objects,
    leash: Arc<Hold>,
}

/// A run that has returned.
pub(crate) struct Ending {
    run: RunId,
    step: Step,
    outcome: Outcome,
}

/// The driver's hold on a body, which may be on any thread.
pub(crate) struct Hold {
    run: RunId,
    leash: Arc<Leash>,
    resumed: Mutex<Option<Objects>>,
    woken: std::sync::atomic::AtomicBool,
    tugged: Condvar,
}

impl Runs {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn names(&self) -> impl Iterator<Item = &[u8]> {
        self.open.values().flat_map(|open| open.submission.names.iter())
    }

    fn running(&mut self, run: RunId) -> Option<&mut Open> {
        self.open.get_mut(&run.txn).filter(|open| open.running.as_ref().is_some_and(|leash| leash.run == run))
    }
}

impl Driver {
    pub(super) fn submit(&mut self, now: Time, mut submission: Submission) {
        let declared = std::mem::take(&mut submission.declared);
        let accepted = self.guarded(|driver| driver.node_mut().submit(now, declared));
        match accepted.unwrap_or(Err(Failure::Unavailable)) {
            Ok(txn) => drop(
                self.runs.open.insert(txn, Open { submission, since: now, running: None, outcome: None }),
            ),
            Err(failure) => self.refuse(submission, failure),
        }
    }

    pub(super) fn refuse(&mut self, submission: Submission, failure: Failure) {
        let open = Open { submission, since: Time(0), running: None, outcome: None };
        self.conclude(open, Err(failure), Trace::default());
    }

    pub(super) fn answer(&mut self, now: Time, call: Call) {
        match call {
            Call::Run(run, objects) => {
                let open = self.runs.open.get_mut(&run.txn).expect("only open transactions run");
                let leash = Hold::new(run);
                open.running.replace(leash.clone()).inspect(|earlier| earlier.abandon());
                self.crew.push(Job::Body(Run { body: open.submission.body.clone(), objects, leash }));
            }
            Call::Resume(run, objects) => {
                if let Some(leash) = self.runs.running(run).and_then(|open| open.running.as_ref()) {
                    *leash.resumed.lock() = Some(objects);
                    leash.tugged.notify_one();
                }
            }
            Call::Abandon(run) => {
                self.runs.running(run).and_then(|open| open.running.take()).inspect(|leash| leash.abandon());
            }
            Call::Done(txn, result, trace) => {
                let open = self.runs.open.remove(&txn).expect("a transaction ends once");
                self.diary.note(now - open.since, trace, result.err(), &open.submission.names);
                self.conclude(open, result, trace);
            }
        }
    }

    pub(super) fn body_ended(&mut self, now: Time, Ending { run, step, outcome }: Ending) {
        let Some(open) = self.runs.running(run) else { return self.crew.dispose(outcome) };
        open.running = None;
        if let Some(earlier) = open.outcome.replace(outcome) {
            self.crew.dispose(earlier);
        }
        self.guarded(|driver| driver.node_mut().body_stepped(now, run, step));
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
        running.inspect(|leash| leash.abandon());
        assert!(result.is_err() || outcome.is_some(), "a transaction committed without a run");
        self.crew.push(Job::Call(Box::new(move || {
            drop(body);
            done(result.map_err(Error::from).and_then(|()| outcome.expect("checked above")), trace);
        })));
    }
}

impl Run {
    pub fn is_abandoned(&self) -> bool {
        self.leash.is_abandoned()
    }

    /// Calls the body, on a thread that has led since `term`.
    pub fn execute(self, shared: &Arc<Shared>, term: u64) -> Option<Ending> {
        if self.is_abandoned() {
            return None;
        }
        let (hold, body, mut objects) = (self.leash, self.body, self.objects);
        thread_local!(static SPARE: std::cell::Cell<Option<Stack>> = const { std::cell::Cell::new(None) });
        let stack = SPARE.take().or_else(|| Stack::new().ok())?;
        let mut run = run::Run::new(stack, shared.hasher, hold.leash.clone(), move |tx| body(tx));
        loop {
            objects = match run.resume(objects) {
                Progress::Paused(Pause::Step(step, names)) => {
                    hold.pause(shared, term, step, names.iter()).ok()?
                }
                Progress::Paused(Pause::Waker) => {
                    crew::give_way(shared, &shared.driver.lock(), term);
                    let mut resumed = hold.resumed.lock();
                    hold.tugged.wait_while(&mut resumed, |_| {
                        !hold.woken.swap(false, SeqCst) && !hold.is_abandoned()
                    });
                    Objects::new()
                }
                Progress::Finished(step, outcome) => {
                    SPARE.set(Some(run.into_stack()));
                    return Some(Ending { run: hold.run, step, outcome });
                }
            };
        }
    }
}

impl Hold {
    fn new(run: RunId) -> Arc<Hold> {
        Arc::new_cyclic(|hold: &std::sync::Weak<Hold>| {
            let hold = hold.clone();
            let leash = Leash::new(move || {
                if let Some(hold) = hold.upgrade() {
                    let _resumed = hold.resumed.lock();
                    hold.woken.store(true, SeqCst);
                    hold.tugged.notify_one();
                }
            });
            Hold { run, leash, woken: false.into(), resumed: Mutex::new(None), tugged: Condvar::new() }
        })
    }

    pub fn is_abandoned(&self) -> bool {
        self.leash.is_abandoned()
    }

    fn abandon(&self) {
        let _resumed = self.resumed.lock();
        self.leash.abandon();
        self.tugged.notify_one();
    }

    /// Reports a step in mid-run, and blocks the body until the node resumes or abandons it.
    pub fn pause<'a>(
        &self,
        shared: &Shared,
        term: u64,
        step: Step,
        names: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Objects> {
        let mut driver = shared.driver.lock();
        let planned = driver.deadline();
        let open = driver.runs.running(self.run).ok_or(Error::Abandoned)?;
        names.for_each(|name| open.submission.names.push(name));
        driver.guarded(|driver| driver.node_mut().body_stepped(shared.clock.now(), self.run, step));
        // If the objects are on this node, the answer comes at once and no other thread need stir.
        crew::settle(shared, &mut driver, planned);
        let mut resumed = self.resumed.lock();
        if resumed.is_none() && !self.is_abandoned() {
            crew::give_way(shared, &driver, term);
        }
        drop(driver);
        self.tugged.wait_while(&mut resumed, |resumed| resumed.is_none() && !self.is_abandoned());
        resumed.take().filter(|_| !self.is_abandoned()).ok_or(Error::Abandoned)
    }
}

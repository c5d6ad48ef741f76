//! The driver's part in a transaction's life: submitted, run by a worker at the node's word, and answered.

use super::driver::Driver;
use super::inbox::Input;
use super::runs::{Account, Open, Running};
use super::submission::{Returned, Submission};
use super::waiting::subscribe;
use super::workers::{Demand, Task, WorkerId};
use crate::body::alert::Alert;
use crate::body::handle::{Pause, RunHandle};
use crate::body::run::Progress;
use crate::encoding::envelope::unix_millis;
use crate::error::{Error, Result};
use harbor_core::client::{
    BodyTraits, Call, Failure, Handing, HostedRun, Objects, RunId, Step, Thread, Timeliness, Trace, TxnId,
};
use harbor_core::memory::Excuse;
use harbor_core::{Time, prefetch};

impl Driver {
    pub(super) fn submit(&mut self, now: Time, mut open: Box<Open>) {
        let submission = &mut open.submission;
        let declared = std::mem::take(&mut submission.declared);
        submission.call.take_if(|_| submission.restore_alert.as_ref().is_some_and(Alert::is_raised));
        let within = submission.deadline.map(|deadline| deadline - now);
        let is_over_limit = submission.permit.as_ref().is_some_and(|permit| permit.is_over_limit);
        let id = submission.id.take().filter(|_| is_over_limit || self.client_mut().is_full());
        let is_slow = self.runs.slow.include(now, submission.body_type);
        let traits = BodyTraits { is_slow, keeps_thread: !submission.shares_thread };
        let accepted = self.guarded(|driver| {
            let call = submission.call.clone();
            driver.client_mut().submit_expecting(now, declared, submission.reads, within, call, traits)
        });
        match accepted.unwrap_or(Err(Failure::Unavailable)) {
            Ok(txn) => {
                id.inspect(|id| _ = id.set(txn));
                if open.submission.is_withdrawable {
                    open.withdrawal =
                        open.submission.cancels[0].clone().map(|it| subscribe(it, &self.inbox, txn));
                }
                self.runs.open.insert(txn, open);
            }
            Err(failure) => self.refuse(open, failure),
        }
    }

    #[cold]
    pub(super) fn refuse(&mut self, open: Box<Open>, failure: Failure) {
        self.finish(open, Err(failure.into()), Trace::default());
    }

    pub(super) fn handle_call(&mut self, now: Time, call: Call) {
        match call {
            Call::Run(id, objects, thread, handing) => self.start_run(id, objects, thread, handing),
            Call::Done(txn, result, trace) => self.end(now, txn, result, trace),
            rarer => self.handle_rarer_call(now, rarer),
        }
    }

    #[inline(never)]
    fn handle_rarer_call(&mut self, now: Time, call: Call) {
        match call {
            Call::Host(id, call, objects) => match self.procedures.host(call) {
                Some(body) => {
                    self.runs.open.insert(id.txn, Open::new(Submission::bare(now, body)));
                    self.start_run(id, objects, Thread::Shared, Handing::Plain);
                }
                None => self.node_mut().hosted_run_ended(now, id, HostedRun::Refused),
            },
            Call::Abandon(run) if run.is_hosted() => self.drop_hosted(run),
            Call::Expired(run, before) => self
                .runs
                .running(run)
                .into_iter()
                .for_each(|running| running.handle.set_expired_before(before)),
            Call::Returned(txn, result) => {
                self.runs.open.get_mut(&txn).expect("only open transactions return").outcome =
                    Some(Ok(Box::new(result)));
            }
            Call::Resume(run, objects, handing) => self.resume_run(now, run, objects, handing),
            Call::Abandon(run) => {
                if let Some(running) = self.runs.open_with(run).and_then(|open| open.running.take()) {
                    running.abandon(&mut self.workers);
                }
            }
            Call::Run(..) | Call::Done(..) => unreachable!("those are usual"),
        }
    }

    fn end(&mut self, now: Time, txn: TxnId, result: Result<(), Failure>, trace: Trace) {
        let open = self.runs.open.remove(&txn).expect("a transaction ends once");
        self.workers.drop_claim(txn);
        let took = if open.waiter.is_some() { trace.total() } else { now - open.submission.since };
        self.runs.slow.note(now, open.submission.body_type, trace.body);
        self.stats.record(now, took, trace, result.err(), &open.submission.names);
        let result = result.map_err(|failure| match (failure, &open.waiter) {
            (Failure::DeadlineMissed, _) if open.is_cancelled() => Error::Cancelled,
            (Failure::DeadlineMissed, Some(_)) if self.inbox.is_draining() => Failure::Unavailable.into(),
            _ => failure.into(),
        });
        self.finish(open, result, trace);
    }

    fn start_run(&mut self, id: RunId, objects: Objects, thread: Thread, handing: Handing) {
        let open = self.runs.open.get_mut(&id.txn).expect("only open transactions run");
        prefetch(&*open.submission.body);
        let inbox = self.inbox.clone();
        let handle = RunHandle::new(move || inbox.post(Input::Wake(id)));
        let Submission { shares_thread: shares, is_rationed, .. } = open.submission;
        let may_keep = !shares && !id.is_hosted();
        let will_keep = may_keep && open.will_pause;
        let (has_token, passes) = (thread == Thread::Own, Demand::passes_for(&objects));
        let demand = Demand { shares, may_keep, will_keep, is_rationed, has_token, passes };
        handle.set_has_token(demand.has_token);
        handle.set_handing(handing);
        let run = Running {
            id,
            handle,
            demand,
            worker: None,
            account: Account::default(),
            objects,
            waits_for_waker: false,
            woken: false,
        };
        assert!(open.running.replace(run).is_none(), "a run starts before the last is abandoned");
        self.workers.start(id, demand);
    }

    fn resume_run(&mut self, now: Time, run: RunId, objects: Objects, handing: Handing) {
        let Some(running) = self.runs.running(run) else { return };
        running.objects = objects;
        running.handle.set_handing(handing);
        running.resume(&mut self.workers);
        if let Some(since) = running.worker.and_then(|worker| self.workers.busy_since(worker)) {
            self.client_mut().body_is_held_up(now, run, now - since);
        }
    }

    fn drop_hosted(&mut self, run: RunId) {
        if let Some(running) = self.runs.running(run) {
            running.abandon(&mut self.workers);
            self.runs.open.remove(&run.txn);
            self.workers.drop_claim(run.txn);
        }
    }

    /// A hosted run may not pause, so its first step is its last.
    #[inline(never)]
    fn end_hosted(&mut self, now: Time, run: RunId, progress: Progress<Returned>) {
        let end = match progress {
            Progress::Finished(Step::Finished { writes, .. }, Ok(result)) => {
                self.runs.open.remove(&run.txn);
                HostedRun::Returned { writes, result: *result.downcast().expect("it came from a procedure") }
            }
            progress => {
                self.drop_hosted(run);
                self.workers.dispose(progress);
                HostedRun::Failed
            }
        };
        self.guarded(|driver| driver.node_mut().hosted_run_ended(now, run, end));
    }

    /// What a worker needs to start or resume a run. `None` if the run has been abandoned, and must be wound up.
    pub(super) fn begin_task(&mut self, now: Time, run: RunId, worker: WorkerId) -> Option<Task> {
        self.runs.running(run)?;
        self.guarded(|driver| driver.node_mut().body_begins(now, run)).filter(|&goes_on| goes_on)?;
        let Open { submission, running: Some(running), .. } = self.runs.open_with(run)? else { return None };
        running.account.charged_at = now;
        self.workers.drop_claim(run.txn);
        let starts = running.worker.replace(worker).is_none();
        let start = starts.then(|| (submission.body.clone(), running.handle.clone()));
        Some(Task { start, objects: std::mem::take(&mut running.objects) })
    }

    pub(super) fn note_progress(&mut self, now: Time, run: RunId, progress: Progress<Returned>) {
        self.charge_paused_body(now, run, matches!(progress, Progress::Paused(Pause::Waker)));
        let Some(open) = self.runs.open_with(run) else { return self.workers.dispose(progress) };
        if run.is_hosted() {
            return self.end_hosted(now, run, progress);
        }
        open.will_pause |= matches!(progress, Progress::Paused(_));
        let running = open.running.as_mut().expect("it has this run");
        let excused = match &progress {
            _ if open.submission.ignores_memory_limit => {
                // The library's own steps end a restore and empty a cluster, so even full disks must take them.
                Excuse { bytes: isize::MAX, removes: !open.submission.brings_data }
            }
            Progress::Finished(Step::Finished { writes, .. }, _)
            | Progress::Paused(Pause::Step(Step::Confirm { writes, .. }, _))
                if !writes.is_empty() =>
            {
                running.handle.take_excuse()
            }
            _ => Excuse::default(),
        };
        let times = match &progress {
            Progress::Finished(step, _) | Progress::Paused(Pause::Step(step, _)) => {
                running.handle.take_standing(step, now, unix_millis)
            }
            Progress::Paused(Pause::Waker) => Timeliness::ANY,
        };
        let step = match progress {
            Progress::Paused(Pause::Waker) => {
                running.waits_for_waker = true;
                match running.woken {
                    true => self.wake(now, run),
                    false => self.client_mut().body_sleeps(run),
                }
                return;
            }
            Progress::Paused(Pause::Step(step, names)) => {
                // A waiter may run for ever.
                if open.waiter.is_none() {
                    names.iter().for_each(|name| open.submission.names.push(name));
                }
                step
            }
            Progress::Finished(step, outcome) => {
                open.running = None;
                let outcome = Some(outcome).filter(|_| matches!(step, Step::Finished { .. }));
                if let Some(earlier) = std::mem::replace(&mut open.outcome, outcome) {
                    self.workers.dispose(earlier);
                }
                step
            }
        };
        self.client_mut().excuse_growth(run, excused);
        self.client_mut().limit_standing(run, times);
        let (waits, is_held_up) = (matches!(step, Step::Wait { .. }), matches!(step, Step::HeldUp { .. }));
        self.guarded(|driver| driver.client_mut().body_stepped(now, run, step));
        if waits || is_held_up {
            self.note_wait(now, run.txn, is_held_up);
        }
    }

    /// The run's waker has been called.
    #[inline(never)]
    pub(super) fn wake(&mut self, now: Time, run: RunId) {
        let Some(running) = self.runs.running(run) else { return };
        running.woken = !std::mem::take(&mut running.waits_for_waker);
        if !running.woken {
            running.resume(&mut self.workers);
            self.guarded(|driver| driver.client_mut().body_woke(now, run));
        }
    }

    pub(super) fn fail_open_transactions(&mut self) {
        for (_, open) in std::mem::take(&mut self.runs.open) {
            // Nothing can commit before a run has ended, here or at the hub.
            let is_in_doubt = open.outcome.is_some() || open.submission.call.is_some();
            let failure = if is_in_doubt { Failure::Unknown } else { Failure::Unavailable };
            self.finish(open, Err(failure.into()), Trace::default());
        }
    }

    fn finish(&mut self, open: Box<Open>, result: Result<()>, trace: Trace) {
        let Open { submission: Submission { body, done, permit, .. }, running, outcome, .. } = *open;
        prefetch(&*body);
        prefetch(&*done);
        running.inspect(|running| running.abandon(&mut self.workers));
        assert!(result.is_err() || outcome.is_some(), "a transaction committed without a run");
        self.workers.call(Box::new(move || {
            drop((body, permit));
            done(result.and_then(|()| outcome.expect("checked above")), trace);
        }));
    }
}

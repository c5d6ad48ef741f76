//! The node's threads, and the jobs that wait for them: which thread is the poller, and which are idle.
//!
//! Handing a body to another thread and back would cost two wake-ups, many times what most bodies cost. So one
//! *worker* is the poller, and runs each job itself, with the driver unlocked and an [alarm](super::alarm) set. If the job is still
//! running when the alarm rings, the *watchdog* thread becomes the poller, and hands that on to another worker as
//! soon as there is a job. [`assign`] finds the workers. See `journal/running-bodies.md`.
//!
//! Invariants:
//! - The watchdog runs no body, so no body can freeze the node.
//! - A run stays on the worker that began it.
//! - A paused run *keeps* its worker, which then takes no other job, unless the run [shares](Demand::shares) it. A
//!   run that does not share starts only on a worker that has none. A kept worker may go on polling: to the body that
//!   is a function which it has called, and so its scopes nest.

mod assign;
mod mailbox;
mod start_queue;

pub use assign::MAX_KEPT_THREADS;
use harbor_core::Time;
use harbor_core::client::{MAX_BUSY_BODIES, Objects, RunId, TxnId};
pub(super) use mailbox::{Errand, Letter, Mailbox, Report, Task};
use rustc_hash::FxHashMap;
use start_queue::StartQueue;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// So many workers that are stuck in abandoned runs are replaced. Further ones keep their seats.
const MOST_REPLACED: usize = 256;
/// An abandoned run that has had its thread for this long is not merely being wound up.
const STUCK_AFTER: Duration = Duration::from_millis(40);
/// After a run that declared its keys has paused all the same, so many more of them must not, before the poller risks another.
const WARY_FOR: u8 = 32;
/// A run with so many bytes of values lets others pass, one for each stretch that takes about as long to copy as a small run does.
const HEAVY_BYTES: usize = 64 << 10;
const BYTES_PER_PASS: usize = 4 << 10;

pub(crate) type Callback = Box<dyn FnOnce() + Send>;
pub(super) type WorkerId = usize;

/// Something that may take long, and so is done with the driver unlocked.
pub(super) enum Job {
    /// Start this run, resume it, or wind it up.
    Run(RunId),
    Call(Callback),
}

/// What a run needs of a worker.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    /// Other jobs may use its thread while it is paused.
    pub shares: bool,
    /// It does not share, and is allowed to pause.
    pub may_keep: bool,
    /// It may, and has declared no key or has paused before. So it will most likely keep its worker.
    pub will_keep: bool,
    /// It starts only while fewer than [`MAX_BUSY_BODIES`] of its kind are on threads.
    pub is_rationed: bool,
    /// It must not be held up, so it shares nothing, and goes on even if every seat is taken.
    pub has_token: bool,
    /// So many lighter jobs may begin before it: see [`Demand::passes_for`].
    pub passes: u16,
}

impl Demand {
    /// Large values have waited for room, so their runs are the oldest. They would all go ahead of a small one that came since.
    pub fn passes_for(objects: &Objects) -> u16 {
        let bytes: usize = objects.iter().map(|(_, value)| value.len()).sum();
        if bytes < HEAVY_BYTES { 0 } else { (bytes / BYTES_PER_PASS) as u16 }
    }
}

#[derive(Default)]
pub(crate) struct WorkerPool {
    /// Runs that the poller may start, oldest transaction first.
    unstarted: StartQueue,
    /// The same, for rationed ones.
    rationed: BTreeMap<RunId, Demand>,
    /// And for other heavy ones.
    heavy: BTreeMap<RunId, Demand>,
    /// How many light jobs have begun since the last heavy one.
    passed: u16,
    /// Runs that have the priority token.
    dedicated: BTreeSet<RunId>,
    /// Runs for which there was no thread. They have given up their objects.
    set_aside: BTreeSet<RunId>,
    /// The workers that are kept for these transactions until one of their runs begins.
    claims: FxHashMap<TxnId, WorkerId>,
    calls: VecDeque<Callback>,
    /// How many of those, at the front, are the node's own.
    own_calls: usize,
    turns: Turns,
    /// Counts down from [`WARY_FOR`].
    wariness: u8,
    /// By [`WorkerId`].
    slots: Vec<Worker>,
    /// The slots that have no thread.
    vacant: Vec<WorkerId>,
    /// The workers that are [awake](WorkerState::Awake). There are few, however many sleep.
    awake: Vec<WorkerId>,
    /// The sleepers that have a run to go on with, in the order in which they get seats.
    unseated: VecDeque<WorkerId>,
    /// Those that have just got seats, and wait for the poller to send them [errands](super::errands).
    seated: VecDeque<WorkerId>,
    /// The other sleepers that are not kept, each after its number of paused runs.
    idle: BTreeSet<(usize, WorkerId)>,
    /// `None` while the watchdog polls.
    pub(super) poller: Option<WorkerId>,
    pub(super) poller_in_job: bool,
    /// It outlasts a change of poller, or a stream of runs that pause would keep every poller from its sockets.
    pub(super) slice_ends_at: Option<Time>,
    /// The node has stopped, and its poller has run the last callbacks.
    pub(super) stopped: bool,
    /// The system has refused a stack, and no run starts before then.
    pub(super) held_back_until: Option<Time>,
    /// The system has refused a thread, and is not asked for another before then.
    pub(super) refused_until: Option<Time>,
    /// How often the watchdog has taken over.
    pub handovers: u64,
    pub wakeups: u64,
}

/// Which kind of job the poller does next. It outlasts a takeover, or each new poller would begin with the same kind.
#[derive(Clone, Copy, Default, PartialEq)]
enum Turns {
    #[default]
    RunIsNext,
    CallIsNext,
    /// A run has overrun its time slice, so callbacks have the next.
    CallsAreOwed,
}

#[derive(Default)]
struct Worker {
    state: WorkerState,
    job: Option<JobUnderWay>,
    /// Its own runs that can go on.
    ready: VecDeque<RunId>,
    /// How many runs it had at the end of its last job.
    paused: usize,
    /// It has one paused run, which does not share it.
    is_kept_by_run: bool,
    /// It is in [`WorkerPool::claims`].
    is_claimed: bool,
    /// Whoever keeps it has the priority token.
    has_token: bool,
    mailbox: Arc<Mailbox>,
}

struct JobUnderWay {
    run: Option<RunId>,
    /// `None` unless it is a run that is still wanted.
    demand: Option<Demand>,
    since: Time,
    /// Its run was abandoned, and goes on.
    is_stuck: bool,
    /// It is one of [`MOST_REPLACED`], and has no seat.
    is_replaced: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum WorkerState {
    /// It polls, or has a job, or is about to.
    #[default]
    Awake,
    Asleep,
    /// It sleeps in [`WorkerPool::unseated`].
    Unseated,
}

/// Queueing jobs.
impl WorkerPool {
    pub(super) fn note_usual(&self, lines: &mut harbor_core::UsualLines) {
        self.poller.into_iter().for_each(|poller| lines.add(&self.slots[poller]));
        lines.add_buffer(&self.awake, 1);
        lines.add_bytes(self.calls.as_slices().1, size_of::<Callback>() * self.calls.capacity().min(8));
    }

    pub fn call(&mut self, callback: Callback) {
        self.calls.push_back(callback);
    }

    /// For the node's own work, which must not wait behind the user's.
    pub fn call_first(&mut self, callback: Callback) {
        self.calls.push_front(callback);
        self.own_calls += 1;
    }

    /// For a node that stops. They hold its directory, and every thread may be blocked.
    pub fn drop_own_calls(&mut self) {
        self.calls.drain(..std::mem::take(&mut self.own_calls));
    }

    /// For anything whose destructor may be the user's.
    pub fn dispose(&mut self, value: impl Send + 'static) {
        self.call(Box::new(|| drop(value)));
    }

    pub(super) fn start(&mut self, run: RunId, demand: Demand) {
        match self.claims.get(&run.txn) {
            Some(&id) => self.hand(id, run, demand.has_token),
            None if demand.has_token => _ = self.dedicated.insert(run),
            None if demand.is_rationed => _ = self.rationed.insert(run, demand),
            None if demand.passes > 0 => _ = self.heavy.insert(run, demand),
            None => self.unstarted.insert(run, demand),
        }
    }

    pub(super) fn withdraw(&mut self, run: RunId) {
        if self.unstarted.remove(run) {
            self.passed = self.passed.saturating_add(1);
            return;
        }
        if self.rationed.remove(&run).or_else(|| self.heavy.remove(&run)).is_some_and(|it| it.passes > 0) {
            self.passed = 0;
        }
        self.dedicated.remove(&run);
        self.set_aside.remove(&run);
    }

    /// Puts back a run that its worker could not start.
    pub(super) fn hold_back(&mut self, run: RunId, demand: Demand, until: Time) {
        self.drop_claim(run.txn);
        self.start(run, demand);
        self.held_back_until = Some(until);
    }

    /// Whether the poller has anything to do, or to hand on.
    pub fn has_job(&self) -> bool {
        let has_run = |id: WorkerId| !self.slots[id].ready.is_empty() || self.next_unstarted().is_some();
        !self.calls.is_empty() || self.poller.is_some_and(has_run)
    }

    /// Whether a run waits for a thread, or for a seat.
    pub(super) fn has_unstarted(&self) -> bool {
        let lengths = [self.unstarted.len(), self.rationed.len(), self.dedicated.len(), self.set_aside.len()];
        lengths != [0; 4] || !self.heavy.is_empty() || !self.unseated.is_empty() || !self.seated.is_empty()
    }

    /// The poller's next job. Runs and callbacks take turns: others may wait for a run's objects, and neither
    /// kind may starve.
    pub(super) fn next_job(&mut self) -> Option<Job> {
        if let Some(id) = self.poller.filter(|&id| self.slots[id].is_kept()) {
            return self.next_ready(id).map(Job::Run);
        }
        let poller = self.poller.filter(|_| self.turns == Turns::RunIsNext || self.calls.is_empty());
        let next = self.next_unstarted().map(|(_, demand)| demand);
        // Callbacks are light too. One for each heavy run would never work off a backlog of them.
        let is_passed = !self.calls.is_empty() && next.is_some_and(|demand| demand.passes > self.passed);
        self.passed += u16::from(is_passed);
        let may_start = !is_passed && next.is_some_and(|demand| !self.is_handed_out(demand));
        let run = poller
            .and_then(|id| self.next_ready(id).or_else(|| may_start.then(|| self.take_unstarted(id))?));
        self.turns = match self.turns {
            _ if run.is_some() => Turns::CallIsNext,
            Turns::CallsAreOwed => Turns::CallsAreOwed,
            _ => Turns::RunIsNext,
        };
        self.own_calls = self.own_calls.saturating_sub(usize::from(run.is_none()));
        run.map(Job::Run).or_else(|| self.calls.pop_front().map(Job::Call))
    }

    pub(super) fn end_time_slice(&mut self) {
        if self.turns == Turns::CallsAreOwed {
            self.turns = Turns::RunIsNext;
        }
    }

    /// The poller's job has overrun its time slice, and the watchdog polls in its place.
    pub(super) fn take_over(&mut self) {
        self.turns = if self.turns == Turns::CallIsNext { Turns::CallsAreOwed } else { Turns::RunIsNext };
        self.poller_in_job = false;
        (self.poller, self.slice_ends_at, self.handovers) = (None, None, self.handovers + 1);
    }

    /// Lets a worker that is not the poller start another run, if it has nothing else to do. That is for one that holds
    /// [an interpreter's lock](crate::body::interpreter_lock).
    pub(super) fn give_next_run_to(&mut self, id: WorkerId) {
        let is_wanted = !self.set_aside.is_empty() || !self.dedicated.is_empty() || !self.unseated.is_empty();
        if !is_wanted && self.slots[id].ready.is_empty() {
            let run = self.take_unstarted(id);
            self.slots[id].ready.extend(run);
        }
    }

    pub(super) fn next_ready(&mut self, worker: WorkerId) -> Option<RunId> {
        self.slots[worker].ready.pop_front()
    }

    pub(super) fn take_calls(&mut self) -> VecDeque<Callback> {
        std::mem::take(&mut self.calls)
    }

    /// The oldest run that may start now, given a worker, and need let no other pass.
    fn next_unstarted(&self) -> Option<(RunId, Demand)> {
        let oldest = if self.rationed.is_empty() && self.heavy.is_empty() {
            self.unstarted.first()
        } else {
            self.first_of_all()
        };
        // If shared runs have all the threads that there are, one must be left to empty.
        let may_pass = || self.set_aside.is_empty() || self.keeps_any();
        let may_start = || self.held_back_until.is_none() && self.has_seat() && may_pass();
        oldest.filter(|_| may_start())
    }

    #[inline(never)]
    fn first_of_all(&self) -> Option<(RunId, Demand)> {
        let rationed = self.rationed.first_key_value().map(|(&run, &demand)| (run, demand));
        let rationed = rationed.filter(|_| self.rationed_on_threads() < MAX_BUSY_BODIES);
        let heavy = self.heavy.first_key_value().map(|(&run, &demand)| (run, demand));
        let firsts = self.unstarted.first().into_iter().chain(rationed).chain(heavy);
        firsts.min_by_key(|&(run, demand)| (demand.passes > self.passed, run))
    }

    fn take_unstarted(&mut self, id: WorkerId) -> Option<RunId> {
        let (run, _) = self.next_unstarted().filter(|&(_, demand)| self.suits(id, demand))?;
        self.withdraw(run);
        Some(run)
    }
}

/// Jobs under way.
impl WorkerPool {
    pub(super) fn begin_job(&mut self, id: WorkerId, job: &Job, demand: Option<Demand>, since: Time) {
        let run = if let Job::Run(run) = job { Some(*run) } else { None };
        self.slots[id].job = Some(JobUnderWay { run, demand, since, is_stuck: false, is_replaced: false });
    }

    /// The worker is left with so many paused runs.
    pub(super) fn end_job(&mut self, id: WorkerId, paused: usize) {
        let worker = &mut self.slots[id];
        let demand = worker.job.take().and_then(|job| job.demand);
        let keeps = worker.is_kept_by_run || demand.is_some_and(|it| !it.shares || it.has_token);
        (worker.paused, worker.is_kept_by_run) = (paused, keeps && paused > 0);
        worker.has_token &= worker.is_kept();
        if demand.is_some_and(|it| it.may_keep && !it.will_keep) {
            self.wariness = if paused > 0 { WARY_FOR } else { self.wariness.saturating_sub(1) };
        }
    }

    pub(super) fn busy_since(&self, worker: WorkerId) -> Option<Time> {
        Some(self.slots[worker].job.as_ref()?.since)
    }

    fn jobs(&self) -> impl Iterator<Item = &JobUnderWay> {
        self.awake.iter().flat_map(|&id| &self.slots[id].job)
    }

    pub(super) fn runs_on_threads(&self) -> impl Iterator<Item = RunId> {
        self.jobs().filter(|job| !job.is_stuck).filter_map(|job| job.run)
    }

    fn rationed_on_threads(&self) -> usize {
        self.jobs().filter(|job| !job.is_stuck && job.demand.is_some_and(|it| it.is_rationed)).count()
    }

    /// Frees the seats of workers that are stuck in abandoned runs. Nothing can give their threads back.
    pub(super) fn replace_stuck(&mut self, now: Time, mut is_wanted: impl FnMut(RunId) -> bool) {
        if self.awake.len() == usize::from(self.poller.is_some()) {
            return;
        }
        let mut room = MOST_REPLACED - self.jobs().filter(|job| job.is_replaced).count();
        for &id in self.awake.iter().filter(|&&id| self.poller != Some(id)) {
            let Some(job) = self.slots[id].job.as_mut().filter(|job| !job.is_replaced) else { continue };
            job.is_stuck |= now - job.since >= STUCK_AFTER && job.run.is_some_and(|run| !is_wanted(run));
            job.is_replaced = job.is_stuck && room > 0;
            room -= usize::from(job.is_replaced);
        }
    }

    /// False if every seat is stuck: in abandoned runs whose workers cannot be replaced, or in callbacks that have
    /// lasted for longer than a body may.
    pub fn can_run_bodies(&self, now: Time, body_limit: Duration) -> bool {
        let is_stuck = |job: &JobUnderWay| job.is_stuck || job.run.is_none() && now - job.since > body_limit;
        self.jobs().filter(|job| !job.is_replaced && is_stuck(job)).count() < MAX_BUSY_BODIES
    }
}

impl Worker {
    fn is_kept(&self) -> bool {
        self.is_kept_by_run || self.is_claimed
    }

    fn is_free(&self) -> bool {
        !self.is_kept() && self.paused == 0 && self.ready.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn light_runs_pass_older_heavy_ones_but_not_for_ever() {
        let mut pool = WorkerPool::default();
        for (txn, passes) in (1..).zip([3, 3, 0, 0, 0, 0, 0]) {
            let [may_keep, will_keep, is_rationed, has_token] = [false; 4];
            let demand = Demand { shares: true, may_keep, will_keep, is_rationed, has_token, passes };
            pool.start(RunId { since: Time(0), txn: TxnId(txn), run: 0 }, demand);
        }
        let order = std::iter::from_fn(|| pool.next_unstarted().inspect(|&(run, _)| pool.withdraw(run)));
        assert_eq!(Vec::from_iter(order.map(|(run, _)| run.txn.0)), [3, 4, 5, 1, 6, 7, 2]);
    }

    #[test]
    fn callbacks_pass_a_heavy_run_but_not_for_ever() {
        let mut pool =
            WorkerPool { slots: vec![Worker::default()], poller: Some(0), ..WorkerPool::default() };
        let [may_keep, will_keep, is_rationed, has_token] = [false; 4];
        let demand = Demand { shares: true, may_keep, will_keep, is_rationed, has_token, passes: 3 };
        pool.start(RunId { since: Time(0), txn: TxnId(1), run: 0 }, demand);
        (0..9).for_each(|_| pool.call(Box::new(|| {})));
        assert_eq!(
            std::iter::from_fn(|| pool.next_job()).position(|job| matches!(job, Job::Run(_))),
            Some(3)
        );
    }
}

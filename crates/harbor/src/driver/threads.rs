//! What the node's threads do: the watchdog's loop, a worker's, and the leader's. [`Crew`] says which is which.

use super::crew::{Crew, Job, WorkerId};
use super::runs::{Returned, Task};
use super::{Driver, Shared};
use crate::sys::{self, Alarm, Bell, EACH_SIGNAL, Epoll, Events};
use crate::transaction::nesting;
use crate::transaction::run::{Progress, Run};
use crate::transaction::stack::Stack;
use harbor_core::Time;
use harbor_core::client::RunId;
use parking_lot::MutexGuard;
use rustc_hash::FxHashMap;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

/// The leader runs jobs for this long, and then looks at its sockets again.
const SHIFT: Duration = Duration::from_millis(1);
/// The watchdog takes over this long after the start of a shift.
const PATIENCE: Duration = Duration::from_millis(2);
/// A worker with no runs leaves after being idle for this long.
const SPARE_LIFE: Duration = Duration::from_secs(2);
/// How long no run starts, after the system has refused a thread or a stack.
const RESPITE: Duration = Duration::from_millis(50);
/// A worker keeps as many spare stacks as it has in use, and so many more.
const SPARE_STACKS: usize = 16;
/// For callbacks. Bodies have stacks of their own.
const STACK_BYTES: usize = 4 << 20;
const EVENTS_AT_ONCE: usize = 256;

type Locked<'a> = MutexGuard<'a, Driver>;

/// What the watchdog waits on.
pub(super) struct Watchdog {
    epoll: Epoll,
    alarm: Alarm,
    bell: Bell,
}

/// What one thread has, and no other may touch.
struct Thread<'a> {
    shared: &'a Arc<Shared>,
    /// `None` for the watchdog.
    id: Option<WorkerId>,
    suspended: FxHashMap<RunId, Run<Returned>>,
    stacks: Vec<Stack>,
    events: Events,
}

impl Watchdog {
    pub fn new() -> io::Result<Watchdog> {
        let watchdog = Watchdog { epoll: Epoll::new()?, alarm: Alarm::new()?, bell: Bell::new()? };
        watchdog.epoll.add(&watchdog.alarm, 0, EACH_SIGNAL)?;
        watchdog.epoll.add(&watchdog.bell, 0, EACH_SIGNAL)?;
        Ok(watchdog)
    }
}

/// Starts a worker, or with `None` the watchdog, which is the first leader.
pub(super) fn spawn(shared: &Arc<Shared>, id: Option<WorkerId>) -> io::Result<()> {
    let shared = shared.clone();
    let main = move || {
        sys::sharpen_timers();
        nesting::claim_thread();
        let (suspended, stacks) = Default::default();
        let events = Events::with_capacity(EVENTS_AT_ONCE);
        let mut thread = Thread { shared: &shared, id, suspended, stacks, events };
        let mut driver = shared.driver.lock();
        match id {
            Some(id) => thread.work(&mut driver, id),
            None => thread.watch(&mut driver),
        }
        // A body that outlived the node may have left its result.
        let leftovers = driver.crew.disbanded.then(|| driver.crew.take_calls());
        drop(driver);
        drop(leftovers);
    };
    std::thread::Builder::new().name("harbor".into()).stack_size(STACK_BYTES).spawn(main).map(drop)
}

impl Thread<'_> {
    fn watch(&mut self, driver: &mut Locked) {
        while !driver.crew.disbanded {
            if self.leads(&driver.crew) {
                self.lead(driver);
                continue;
            }
            MutexGuard::unlocked(driver, || self.shared.watchdog.epoll.wait(&mut self.events, None));
            let crew = &mut driver.crew;
            if !self.events.is_empty() {
                crew.alarm_set = false;
                if std::mem::take(&mut crew.leader_in_job) {
                    (crew.leader, crew.handovers) = (None, crew.handovers + 1);
                }
            }
        }
    }

    fn work(&mut self, driver: &mut Locked, id: WorkerId) {
        loop {
            if self.leads(&driver.crew) {
                self.lead(driver);
            } else if let Some(run) = driver.crew.next_ready(id) {
                self.do_job(driver, Job::Run(run));
            } else if driver.crew.disbanded || !self.rest(driver, id) {
                return driver.crew.dismiss(id);
            }
        }
    }

    /// Returns false if the worker is no longer needed.
    fn rest(&mut self, driver: &mut Locked, id: WorkerId) -> bool {
        let bell = driver.crew.rest(id, self.suspended.len());
        if driver.crew.has_unstarted() {
            self.shared.inbox.rouse();
        }
        while driver.crew.is_idle(id) {
            if bell.wait_for(driver, SPARE_LIFE).timed_out() && self.suspended.is_empty() {
                break;
            }
        }
        !driver.crew.is_idle(id)
    }

    fn leads(&self, crew: &Crew) -> bool {
        crew.leader == self.id
    }

    /// The loop. Returns when another thread has taken over, or the node has stopped.
    fn lead(&mut self, driver: &mut Locked) {
        let (shared, mut looked) = (self.shared, Time(0));
        while self.run_shift(driver) {
            if driver.world.is_err() {
                shared.stopped.notify_all();
                if driver.crew.has_job() {
                    continue;
                }
                driver.crew.disband();
                return shared.watchdog.bell.ring();
            }
            let nap = driver.nap_after(looked) - shared.clock.now();
            if !nap.is_zero() {
                driver.crew.wakeups += 1;
                MutexGuard::unlocked(driver, || std::thread::sleep(nap));
                // Nobody could rouse it meanwhile.
                if !self.staff(&mut driver.crew) {
                    return;
                }
            }
            let deadline = driver.deadline().min(driver.crew.held_back_until.unwrap_or(Time::NEVER));
            let mut timeout = (deadline != Time::NEVER).then(|| deadline - shared.clock.now());
            if timeout != Some(Duration::ZERO) && shared.inbox.fall_asleep() {
                driver.crew.wakeups += 1;
            } else {
                timeout = Some(Duration::ZERO);
            }
            MutexGuard::unlocked(driver, || shared.epoll.wait(&mut self.events, timeout));
            looked = shared.clock.now();
            driver.review_paces(shared, looked);
            driver.guarded(|driver| driver.serve(&self.events));
        }
    }

    /// Runs jobs and whatever follows from them, until none is left or the shift is over.
    /// Returns whether this thread still leads.
    fn run_shift(&mut self, driver: &mut Locked) -> bool {
        let (shared, mut end) = (self.shared, None);
        loop {
            let over = end.is_some_and(|end| shared.clock.now() >= end);
            driver.guarded(Driver::gather);
            // Timers go before the node's turn, so that what they submit leaves in the same packets as the rest.
            if over || !driver.crew.has_job() {
                driver.guarded(Driver::poll);
            }
            if !self.staff(&mut driver.crew) {
                return false;
            }
            if over || !driver.crew.has_job() {
                // Setting and cancelling the alarm are cheap; letting it ring is not, and sending can take a while.
                if std::mem::take(&mut driver.crew.alarm_set) {
                    shared.watchdog.alarm.set(None);
                }
                driver.guarded(Driver::flush);
                if over || !driver.crew.has_job() {
                    return true;
                }
            }
            let end = *end.get_or_insert_with(|| shared.clock.now() + SHIFT);
            if !(self.staff(&mut driver.crew) && self.run_jobs(driver, end)) {
                return false;
            }
        }
    }

    /// Finds workers for the jobs that this thread may not do. Returns whether it still leads.
    fn staff(&self, crew: &mut Crew) -> bool {
        crew.held_back_until.take_if(|until| *until <= self.shared.clock.now());
        let mut refusal = None;
        let mut hire = |id| spawn(self.shared, Some(id)).map_err(|error| refusal = Some(error)).is_ok();
        crew.place_solitary_runs(&mut hire);
        crew.appoint_leader(&mut hire);
        if let Some(error) = refusal {
            tracing::warn!("cannot start a thread, so bodies must wait: {error}");
            crew.held_back_until = Some(self.shared.clock.now() + RESPITE);
        }
        self.leads(crew)
    }

    fn run_jobs(&mut self, driver: &mut Locked, end: Time) -> bool {
        let mut prefer_run = true;
        while let Some(job) = driver.crew.next_job(prefer_run) {
            // The watchdog gets here only when no worker can be had, and then callbacks must still be run.
            if self.id.is_some() {
                driver.crew.leader_in_job = true;
                if !std::mem::replace(&mut driver.crew.alarm_set, true) {
                    self.shared.watchdog.alarm.set(Some(PATIENCE));
                }
            }
            prefer_run = matches!(job, Job::Call(_));
            self.do_job(driver, job);
            if !self.leads(&driver.crew) {
                return false;
            }
            driver.crew.leader_in_job = false;
            if self.shared.clock.now() >= end {
                break;
            }
        }
        true
    }

    fn do_job(&mut self, driver: &mut Locked, job: Job) {
        let progress = match job {
            Job::Run(run) => self.advance(driver, run).map(|progress| (run, progress)),
            Job::Call(callback) => unlocked(driver, callback).and(None),
        };
        let planned = driver.deadline();
        if let Some((run, progress)) = progress {
            driver.note_progress(self.shared.clock.now(), run, progress);
        }
        if !self.leads(&driver.crew) {
            // Carrying out what follows here may save waking the leader.
            driver.guarded(|driver| {
                driver.poll();
                driver.flush();
            });
            if driver.deadline() < planned || driver.crew.has_unstarted() {
                self.shared.inbox.rouse();
            }
        }
    }

    /// Lets a run go on until it next pauses.
    fn advance(&mut self, driver: &mut Locked, id: RunId) -> Option<Progress<Returned>> {
        let (worker, now) = (self.id.expect("the watchdog runs no body"), self.shared.clock.now());
        let suspended = self.suspended.remove(&id);
        if suspended.is_none() && self.stacks.is_empty() && driver.runs.is_wanted(id) {
            match Stack::new() {
                Ok(stack) => self.stacks.push(stack),
                Err(error) => {
                    tracing::warn!("cannot make a stack, so bodies must wait: {error}");
                    driver.crew.hold_back(worker, id, now + RESPITE);
                    return None;
                }
            }
        }
        let task = driver.take_up(now, id, worker);
        let progress = unlocked(driver, || {
            let Some(Task { start, objects }) = task else {
                self.retire(suspended?);
                return None;
            };
            let mut run = suspended.unwrap_or_else(|| {
                let (body, leash) = start.expect("a run is resumed by the worker that began it");
                let stack = self.stacks.pop().expect("one was made above");
                Run::new(stack, self.shared.hasher, leash, move |tx| body(tx))
            });
            let progress = run.resume(objects);
            match progress {
                Progress::Paused(_) => drop(self.suspended.insert(id, run)),
                Progress::Finished(..) => self.retire(run),
            }
            Some(progress)
        });
        if !self.stacks.is_empty() && self.leads(&driver.crew) {
            driver.crew.held_back_until = None;
        }
        progress.flatten()
    }

    fn retire<T>(&mut self, run: Run<T>) {
        self.stacks.push(run.into_stack());
        self.stacks.truncate(self.suspended.len() + SPARE_STACKS);
    }
}

/// A panic in the user's code has been reported by the panic hook, and harms nothing of ours.
fn unlocked<T>(driver: &mut Locked, job: impl FnOnce() -> T) -> Option<T> {
    MutexGuard::unlocked(driver, || catch_unwind(AssertUnwindSafe(job)).ok())
}

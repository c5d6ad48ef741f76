//! The threads that run the loop and the user's code: one leader, and followers that stand by.
//!
//! Handing a body to another thread and back would cost two wake-ups, many times what most bodies cost. So the
//! leader runs each job itself, with the driver unlocked and an alarm set. If the job is still running when the
//! alarm rings, or says that it will block, a follower becomes the leader; the old one finishes its job and
//! then stands by in turn. See `journal/running-bodies.md`.
//!
//! Invariant: a body starts only when a follower is there to take over, so no body can freeze the node.

use super::runs::Run;
use super::{Driver, Shared};
use crate::sys::{self, Alarm, Bell, EACH_SIGNAL, Epoll, Events};
use harbor_core::Time;
use parking_lot::MutexGuard;
use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

/// The leader runs jobs for this long, and then looks at its sockets again.
const SHIFT: Duration = Duration::from_millis(1);
/// A follower takes over this long after the start of a shift.
const PATIENCE: Duration = Duration::from_millis(2);
/// So many bodies may be blocked or overlong at once, less one for the leader. Further ones wait to start.
const MAX_THREADS: usize = 512;
/// All followers but one leave after standing by for this long.
const SPARE_LIFE: Duration = Duration::from_secs(2);
const STACK_BYTES: usize = 4 << 20;
const EVENTS_AT_ONCE: usize = 256;

pub(crate) type Callback = Box<dyn FnOnce() + Send>;
type Locked<'a> = MutexGuard<'a, Driver>;

/// Something that may take long, and so is done with the driver unlocked.
pub(crate) enum Job {
    Body(Run),
    Call(Callback),
}

#[derive(Default)]
pub(crate) struct Crew {
    bodies: VecDeque<Run>,
    calls: VecDeque<Callback>,
    /// Counts changes of leader. A thread leads for as long as this has the value that it began with.
    pub term: u64,
    leader_in_job: bool,
    /// The node has stopped, and its leader has run the last callbacks.
    disbanded: bool,
    alarm_set: bool,
    pub threads: usize,
    followers: usize,
    /// When to try again, after the system refused a thread.
    no_hiring_before: Time,
    pub wakeups: u64,
}

/// Where followers wait. Each signal wakes one of them, the one that waited least.
pub(super) struct Watchdog {
    epoll: Epoll,
    alarm: Alarm,
    bell: Bell,
}

impl Crew {
    pub fn push(&mut self, job: Job) {
        match job {
            Job::Body(run) => self.bodies.push_back(run),
            Job::Call(callback) => self.calls.push_back(callback),
        }
    }

    /// For anything whose destructor may be the user's.
    pub fn dispose(&mut self, value: impl Send + 'static) {
        self.calls.push_back(Box::new(|| drop(value)));
    }

    pub fn callbacks_waiting(&self) -> usize {
        self.calls.len()
    }

    pub fn has_job(&self) -> bool {
        !self.calls.is_empty() || (!self.bodies.is_empty() && self.followers > 0)
    }

    /// Bodies and callbacks take turns: others may wait for a body's objects, and neither kind may starve.
    fn pop(&mut self, prefer_body: bool) -> Option<Job> {
        let may_start = self.bodies.front().is_some_and(|run| self.followers > 0 || run.is_abandoned());
        if may_start && (prefer_body || self.calls.is_empty()) {
            self.bodies.pop_front().map(Job::Body)
        } else {
            self.calls.pop_front().map(Job::Call)
        }
    }
}

impl Watchdog {
    pub fn new() -> io::Result<Watchdog> {
        let watchdog = Watchdog { epoll: Epoll::new()?, alarm: Alarm::new()?, bell: Bell::new()? };
        watchdog.epoll.add(&watchdog.alarm, 0, EACH_SIGNAL)?;
        watchdog.epoll.add(&watchdog.bell, 0, EACH_SIGNAL)?;
        Ok(watchdog)
    }
}

/// Starts the first leader.
pub(super) fn launch(shared: &Arc<Shared>) -> io::Result<()> {
    shared.driver.lock().crew.threads = 1;
    spawn(shared, true)
}

/// If the caller has led since `term`, has a follower take over now.
pub(crate) fn give_way(shared: &Shared, driver: &Driver, term: u64) {
    if driver.crew.term == term {
        shared.watchdog.bell.ring();
    }
}

/// Lets a thread that has changed the driver, and does not lead, carry out what follows, where that saves
/// waking the leader.
pub(crate) fn settle(shared: &Shared, driver: &mut Driver, planned: Time) {
    driver.guarded(|driver| {
        driver.poll();
        driver.flush();
    });
    if driver.deadline() < planned {
        shared.inbox.rouse();
    }
}

fn spawn(shared: &Arc<Shared>, leading: bool) -> io::Result<()> {
    let shared = shared.clone();
    let thread = std::thread::Builder::new().name("harbor".into()).stack_size(STACK_BYTES);
    thread.spawn(move || work(&shared, leading)).map(drop)
}

fn work(shared: &Arc<Shared>, mut leading: bool) {
    sys::sharpen_timers();
    let mut events = Events::with_capacity(EVENTS_AT_ONCE);
    let mut driver = shared.driver.lock();
    while leading || follow(shared, &mut driver) {
        lead(shared, &mut driver, &mut events);
        driver.crew.followers += 1;
        leading = false;
    }
    driver.crew.threads -= 1;
}

/// Stands by. Returns true on becoming the leader, and false when it is no longer needed.
fn follow(shared: &Shared, driver: &mut Locked) -> bool {
    let mut signals = Events::with_capacity(1);
    let leads = loop {
        if driver.crew.disbanded {
            // A body that outlived the node may have left its result.
            let leftovers = (std::mem::take(&mut driver.crew.bodies), std::mem::take(&mut driver.crew.calls));
            MutexGuard::unlocked(driver, || drop(leftovers));
            // Followers leave one after the other.
            shared.watchdog.bell.ring();
            break false;
        }
        let life = (driver.crew.followers > 1).then_some(SPARE_LIFE);
        MutexGuard::unlocked(driver, || shared.watchdog.epoll.wait(&mut signals, life));
        let crew = &mut driver.crew;
        if !signals.is_empty() {
            crew.alarm_set = false;
            if std::mem::take(&mut crew.leader_in_job) {
                crew.term += 1;
                break true;
            }
        } else if crew.followers > 1 {
            break false;
        }
    };
    driver.crew.followers -= 1;
    leads
}

/// The loop. Returns when another thread has taken over, or the node has stopped.
fn lead(shared: &Arc<Shared>, driver: &mut Locked, events: &mut Events) {
    let mut looked = Time(0);
    while run_shift(shared, driver) {
        if driver.world.is_err() {
            shared.stopped.notify_all();
            if driver.crew.has_job() {
                continue;
            }
            driver.crew.disbanded = true;
            return;
        }
        let nap = driver.nap_after(looked) - shared.clock.now();
        if !nap.is_zero() {
            driver.crew.wakeups += 1;
            MutexGuard::unlocked(driver, || std::thread::sleep(nap));
        }
        let starved = !driver.crew.bodies.is_empty() && driver.crew.threads < MAX_THREADS;
        let deadline =
            driver.deadline().min(if starved { driver.crew.no_hiring_before } else { Time::NEVER });
        let mut timeout = (deadline != Time::NEVER).then(|| deadline - shared.clock.now());
        if timeout != Some(Duration::ZERO) && shared.inbox.fall_asleep() {
            driver.crew.wakeups += 1;
        } else {
            timeout = Some(Duration::ZERO);
        }
        MutexGuard::unlocked(driver, || shared.epoll.wait(events, timeout));
        looked = shared.clock.now();
        driver.review_paces(shared, looked);
        driver.guarded(|driver| driver.serve(events));
    }
}

/// Runs jobs and whatever follows from them, until none is left or the shift is over.
/// Returns whether this thread still leads.
fn run_shift(shared: &Arc<Shared>, driver: &mut Locked) -> bool {
    let mut end = None;
    loop {
        let over = end.is_some_and(|end| shared.clock.now() >= end);
        driver.guarded(Driver::gather);
        // Timers go before the node's turn, so that what they submit leaves in the same packets as the rest.
        if over || !driver.crew.has_job() {
            driver.guarded(Driver::poll);
        }
        hire(shared, &mut driver.crew);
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
        if !run_jobs(shared, driver, *end.get_or_insert_with(|| shared.clock.now() + SHIFT)) {
            return false;
        }
    }
}

fn run_jobs(shared: &Arc<Shared>, driver: &mut Locked, end: Time) -> bool {
    let term = driver.crew.term;
    let mut prefer_body = true;
    hire(shared, &mut driver.crew);
    while let Some(job) = driver.crew.pop(prefer_body) {
        if !std::mem::replace(&mut driver.crew.alarm_set, true) {
            shared.watchdog.alarm.set(Some(PATIENCE));
        }
        driver.crew.leader_in_job = true;
        prefer_body = matches!(job, Job::Call(_));
        // A panic in a callback has been reported by the panic hook, and harms nothing of ours.
        let ending = MutexGuard::unlocked(driver, || {
            catch_unwind(AssertUnwindSafe(|| match job {
                Job::Body(run) => run.execute(shared, term),
                Job::Call(callback) => {
                    callback();
                    None
                }
            }))
        });
        let planned = driver.deadline();
        if let Ok(Some(ending)) = ending {
            driver.body_ended(shared.clock.now(), ending);
        }
        if driver.crew.term != term {
            settle(shared, driver, planned);
            if !driver.crew.bodies.is_empty() {
                // They may have been waiting for a follower, which this thread is about to be.
                shared.inbox.rouse();
            }
            return false;
        }
        driver.crew.leader_in_job = false;
        if shared.clock.now() >= end {
            break;
        }
    }
    true
}

/// Makes sure that there is a follower, if there is any job.
fn hire(shared: &Arc<Shared>, crew: &mut Crew) {
    let wanted = crew.followers == 0 && !(crew.bodies.is_empty() && crew.calls.is_empty());
    if wanted && crew.threads < MAX_THREADS && shared.clock.now() >= crew.no_hiring_before {
        match spawn(shared, false) {
            Ok(()) => (crew.threads, crew.followers) = (crew.threads + 1, 1),
            Err(error) => {
                tracing::warn!("cannot start a thread, so bodies must wait: {error}");
                crew.no_hiring_before = shared.clock.now() + Duration::from_millis(250);
            }
        }
    }
}

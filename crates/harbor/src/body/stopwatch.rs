//! How much a run has computed. Time limits go by this, so that no answer depends on the machine's load.

use super::interpreter_lock;
use crate::os::OsThread;
use parking_lot::Mutex;
use std::time::Duration;

/// It runs only while the body's own code has the thread: not while the run is suspended, or its step is prepared.
#[derive(Default)]
pub(super) struct Stopwatch(Mutex<Reading>);

#[derive(Clone, Copy, Default)]
struct Reading {
    /// Until it last stopped.
    total: Duration,
    /// While it runs: on which thread, and that thread's processor time at the start.
    lap: Option<(OsThread, Duration)>,
}

// A system call may lose the core, so none is made under the lock. Only the run's thread starts and stops.
impl Stopwatch {
    pub fn start(&self) {
        let thread = OsThread::current();
        let lap = Some((thread, thread.processor_time()));
        self.0.lock().lap = lap;
    }

    pub fn stop(&self) {
        let total = self.read();
        *self.0.lock() = Reading { total, lap: None };
    }

    pub fn read(&self) -> Duration {
        let Reading { total, lap } = *self.0.lock();
        total + lap.map_or(Duration::ZERO, |(thread, start)| thread.processor_time().saturating_sub(start))
    }

    /// Whether the body is asleep by its own doing, and not for want of a core or of an interpreter.
    pub fn is_blocked(&self) -> bool {
        let Some((thread, _)) = self.0.lock().lap else { return false };
        // If it has stopped meanwhile, its thread may have been found waiting for the caller.
        !thread.is_runnable() && !interpreter_lock::may_keep_waiting(thread) && self.0.lock().lap.is_some()
    }
}

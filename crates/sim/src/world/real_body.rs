//! The state of one real body. [`super::real`] runs them.

use super::Outcome;
use harbor::internal::simulation::{Run, RunHandle};
use harbor_core::Time;
use harbor_core::client::{Failure, RunId, Trace};
use harbor_redis::host::{self, Returned};
use std::any::Any;
use std::rc::Rc;
use std::sync::Arc;

type RealRun = Run<Box<dyn Any + Send>>;

pub(crate) struct Real {
    pub(super) hasher: harbor::internal::simulation::Hasher,
    pub(super) body: Rc<dyn Fn(&mut harbor::Tx) -> Returned>,
    pub(super) done: host::Done,
    pub(super) run: Option<(RunId, RealRun, Arc<RunHandle>)>,
    /// Whether that run waits for a waker.
    pub(super) sleeps: bool,
    /// By the last run that finished.
    pub(super) returned: Option<Returned>,
}

impl Real {
    /// The true wall clock, at this time of the world.
    pub fn unix_millis(now: Time) -> i64 {
        1_800_000_000_000 + (now.0 / 1000) as i64
    }

    pub fn new(
        hasher: harbor::internal::simulation::Hasher,
        body: host::Body,
        done: host::Done,
    ) -> Box<Real> {
        Box::new(Real { hasher, body: Rc::new(body), done, run: None, sleeps: false, returned: None })
    }

    /// Whether this run was waiting for its waker. It no longer is.
    pub(super) fn wake(&mut self, id: RunId) -> bool {
        self.run.as_ref().is_some_and(|(running, ..)| *running == id) && std::mem::take(&mut self.sleeps)
    }

    pub(super) fn note_expired(&self, before: i64) {
        self.run.iter().for_each(|(.., handle)| handle.set_expired_before(before));
    }

    pub(super) fn abandon(&mut self, id: RunId) {
        self.run.take_if(|(running, ..)| *running == id);
    }

    pub(super) fn end(self, outcome: Outcome, trace: Trace) {
        let returned = match outcome {
            Outcome::Committed => self.returned.expect("a transaction committed without a run"),
            Outcome::Failed(failure) => Err(failure.into()),
            Outcome::Lost => Err(Failure::Unknown.into()),
        };
        (self.done)(returned, trace);
    }
}

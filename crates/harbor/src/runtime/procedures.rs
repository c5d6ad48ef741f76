//! The procedures that this node knows, and how much of it other nodes' calls may have.
//!
//! A hosted call is run like any body, so it holds up the event loop for two milliseconds at most. The protocol bounds
//! how often that happens. What it cannot see is a body that never returns, so the threads are bounded here.

use super::submission::Body;
use crate::body::Tx;
use crate::error::{Error, Result};
use crate::os::Mutex;
use harbor_core::Value;
use harbor_core::client::{Failure, MAX_BUSY_BODIES, ProcedureCall, ProcedureId};
use rustc_hash::FxHashMap;
use std::any::TypeId;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Other nodes' calls may hold so many of this node's threads, and those of one procedure half of that.
const HOSTING_THREADS: usize = MAX_BUSY_BODIES / 4;

pub(crate) struct Procedures {
    /// `None` once the node has stopped.
    known: Mutex<Option<FxHashMap<ProcedureId, Arc<Registered>>>>,
    threads: Arc<AtomicUsize>,
}

pub(crate) struct Registered {
    /// Of its arguments and result.
    pub types: TypeId,
    pub code: Code,
    /// Asked before and after a run for another node. It must not block, or run any of the user's code.
    may_host: Box<dyn Fn() -> bool + Send + Sync>,
    threads: AtomicUsize,
}

/// From encoded arguments to an encoded result.
pub(crate) type Code = Box<dyn Fn(&mut Tx, &[u8]) -> Result<Value> + Send + Sync>;

/// Counts one thread, until it is dropped.
struct HeldThread<'a>(&'a AtomicUsize);

impl Registered {
    pub fn new(types: TypeId, code: Code, may_host: impl Fn() -> bool + Send + Sync + 'static) -> Registered {
        Registered { types, code, may_host: Box::new(may_host), threads: AtomicUsize::new(0) }
    }

    fn take_thread<'a>(&'a self, all: &'a AtomicUsize) -> Option<[HeldThread<'a>; 2]> {
        Some([HeldThread::take(&self.threads, HOSTING_THREADS / 2)?, HeldThread::take(all, HOSTING_THREADS)?])
    }
}

impl Procedures {
    pub fn new() -> Procedures {
        Procedures { known: Mutex::new(Some(FxHashMap::default())), threads: Arc::default() }
    }

    /// Returns false if there is one with that id already.
    pub fn register(&self, id: ProcedureId, procedure: Registered) -> Result<bool> {
        let mut known = self.known.lock();
        let Entry::Vacant(entry) = known.as_mut().ok_or(Failure::Unavailable)?.entry(id) else {
            return Ok(false);
        };
        entry.insert(Arc::new(procedure));
        Ok(true)
    }

    pub fn find(&self, id: ProcedureId) -> Result<Option<Arc<Registered>>> {
        Ok(self.known.lock().as_ref().ok_or(Failure::Unavailable)?.get(&id).cloned())
    }

    /// The body of another node's call, if this node will run it.
    pub(super) fn host(&self, ProcedureCall { procedure, args }: ProcedureCall) -> Option<Body> {
        let (procedure, all) = (self.find(procedure).ok()??, self.threads.clone());
        if procedure.take_thread(&all).is_none() || !(procedure.may_host)() {
            return None;
        }
        Some(Arc::new(move |tx| {
            // Many calls may have been waiting for a thread when the first of them hung.
            let _held = procedure.take_thread(&all).ok_or(Error::Abandoned)?;
            let result = (procedure.code)(tx, &args)?;
            if (procedure.may_host)() { Ok(Box::new(result)) } else { Err(Error::Abandoned) }
        }))
    }

    /// A procedure may hold a handle to its own node, which would then never be freed.
    pub(super) fn forget_all(&self) -> impl Send + use<> {
        self.known.lock().take()
    }
}

impl HeldThread<'_> {
    fn take(count: &AtomicUsize, most: usize) -> Option<HeldThread<'_>> {
        let (held, before) = (HeldThread(count), count.fetch_add(1, Relaxed));
        (before < most).then_some(held)
    }
}

impl Drop for HeldThread<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

//! Threads for bodies that each keep one from their start to their end, and need a seat while they work.
//!
//! A run for which there is no thread is set aside. The oldest of those then claims the next that comes free.

use super::{Task, Threads};
use harbor_core::Time;
use harbor_core::client::{Objects, RunId, Thread, TxnId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

#[derive(Default)]
pub(super) struct KeptThreads {
    seats: usize,
    most: usize,
    unstarted: BTreeMap<RunId, Objects>,
    set_aside: BTreeMap<RunId, Objects>,
    /// Each has a thread for its next run.
    claims: BTreeSet<TxnId>,
    /// The runs that have threads.
    begun: BTreeSet<RunId>,
    /// Those that have the priority token.
    dedicated: BTreeSet<RunId>,
    /// They wait only for a seat.
    ready: VecDeque<Task>,
    /// Since when each has had its seat.
    working: BTreeMap<RunId, Time>,
}

impl KeptThreads {
    pub fn new(seats: usize, most: usize) -> KeptThreads {
        KeptThreads { seats, most, ..KeptThreads::default() }
    }

    fn has_thread(&self) -> bool {
        let claimed = self.claims.iter().filter(|&&txn| !self.working.keys().any(|run| run.txn == txn));
        self.begun.len() + claimed.count() < self.most
    }

    fn has_seat(&self) -> bool {
        self.working.len() < self.seats
    }

    fn next_with_thread(&mut self) -> Option<Task> {
        let may_go = |task: &Task| !task.starts || self.working.len() <= self.seats;
        let first = self.ready.iter().position(|task| self.dedicated.contains(&task.run) && may_go(task));
        self.ready.remove(first.or(self.has_seat().then_some(0))?)
    }

    fn next_without_thread(&mut self) -> Option<Task> {
        if !(self.has_seat() && self.has_thread()) {
            return None;
        }
        let claimant = self.set_aside.pop_first().inspect(|(run, _)| _ = self.claims.insert(run.txn));
        let (run, objects) = claimant.or_else(|| self.unstarted.pop_first())?;
        Some(Task { run, objects, starts: true })
    }
}

impl Threads for KeptThreads {
    fn start(&mut self, run: RunId, objects: Objects, thread: Thread) {
        if thread == Thread::Own {
            self.dedicated.insert(run);
        } else if !self.claims.contains(&run.txn) {
            return drop(self.unstarted.insert(run, objects));
        }
        self.ready.push_back(Task { run, objects, starts: true });
    }

    fn resume(&mut self, _: Time, run: RunId, objects: Objects) -> Option<Duration> {
        assert!(self.begun.contains(&run), "{run:?} is resumed, but has not begun");
        self.ready.push_back(Task { run, objects, starts: false });
        None
    }

    fn forget(&mut self, run: RunId) {
        self.unstarted.remove(&run);
        self.set_aside.remove(&run);
        self.begun.remove(&run);
        self.dedicated.remove(&run);
        self.ready.retain(|task| task.run != run);
    }

    fn release(&mut self, run: RunId) {
        self.working.remove(&run);
    }

    fn are_stuck(&self, now: Time, limit: Duration) -> bool {
        self.working.values().filter(|&&since| now - since > limit).count() >= self.seats
    }

    fn next_task(&mut self, now: Time) -> Option<Task> {
        let task = self.next_with_thread().or_else(|| self.next_without_thread())?;
        self.begun.insert(task.run);
        self.working.insert(task.run, now);
        Some(task)
    }

    fn set_one_aside(&mut self) -> Option<RunId> {
        if self.unstarted.is_empty() || !self.has_seat() || self.has_thread() {
            return None;
        }
        let (run, objects) = self.unstarted.pop_first()?;
        self.set_aside.insert(run, objects);
        Some(run)
    }

    fn drop_claim(&mut self, txn: TxnId) {
        self.claims.remove(&txn);
    }
}

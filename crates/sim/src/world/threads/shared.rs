//! Threads that paused bodies share.
//!
//! A body holds a thread while it works, and none while it waits for the node. It goes on only on the thread that began it.

use super::{Task, Threads};
use harbor_core::Time;
use harbor_core::client::{self, Objects, RunId};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub(super) struct SharedThreads {
    most: usize,
    /// A planted bug.
    waiting_holds_a_thread: bool,
    threads: Vec<Thread>,
    /// The one that starts runs, for as long as it is free whenever one comes.
    leader: usize,
    unstarted: BTreeMap<RunId, Objects>,
    solitary: BTreeMap<RunId, Objects>,
    /// The thread of each run that has begun, and neither ended nor been abandoned.
    homes: FxHashMap<RunId, usize>,
}

#[derive(Default)]
struct Thread {
    working: Option<RunId>,
    /// When it came to that run.
    since: Time,
    ready: VecDeque<(RunId, Objects)>,
    runs: usize,
    is_solitary: bool,
}

impl SharedThreads {
    pub fn new(most: usize, waiting_holds_a_thread: bool) -> SharedThreads {
        let (unstarted, solitary, homes) = Default::default();
        let threads = vec![Thread::default()];
        SharedThreads { most, waiting_holds_a_thread, threads, leader: 0, unstarted, solitary, homes }
    }

    fn next_solitary(&mut self) -> Option<(usize, (RunId, Objects))> {
        self.solitary.first_key_value()?;
        let home = self.unused(self.most + 1)?;
        self.threads[home].is_solitary = true;
        Some((home, self.solitary.pop_first()?))
    }

    fn next_unstarted(&mut self) -> Option<(usize, (RunId, Objects))> {
        self.unstarted.first_key_value()?;
        if !self.is_free(self.leader) {
            self.leader = self.unused(self.most).or_else(|| {
                (0..self.most).filter(|&id| self.is_free(id)).min_by_key(|&id| self.threads[id].runs)
            })?;
        }
        Some((self.leader, self.unstarted.pop_first()?))
    }

    fn is_free(&self, id: usize) -> bool {
        let thread = &self.threads[id];
        let is_held = thread.is_solitary || self.waiting_holds_a_thread && thread.runs > 0;
        thread.working.is_none() && !is_held
    }

    /// One of the first `among` that has no run at all.
    fn unused(&mut self, among: usize) -> Option<usize> {
        let is_unused = |thread: &Thread| thread.working.is_none() && thread.runs == 0;
        let id = self.threads.iter().position(is_unused).unwrap_or(self.threads.len());
        if id == self.threads.len() && id < among {
            self.threads.push(Thread::default());
        }
        (id < among).then_some(id)
    }
}

impl Threads for SharedThreads {
    fn start(&mut self, run: RunId, objects: Objects, thread: client::Thread) {
        match thread {
            client::Thread::Shared => self.unstarted.insert(run, objects),
            client::Thread::Own => self.solitary.insert(run, objects),
        };
    }

    fn resume(&mut self, now: Time, run: RunId, objects: Objects) -> Option<Duration> {
        let home = *self.homes.get(&run).unwrap_or_else(|| panic!("{run:?} is resumed, but has not begun"));
        let thread = &mut self.threads[home];
        thread.ready.push_back((run, objects));
        thread.working.map(|_| now - thread.since)
    }

    fn forget(&mut self, run: RunId) {
        self.unstarted.remove(&run);
        self.solitary.remove(&run);
        if let Some(home) = self.homes.remove(&run) {
            let thread = &mut self.threads[home];
            thread.ready.retain(|(ready, _)| *ready != run);
            (thread.runs, thread.is_solitary) = (thread.runs - 1, false);
        }
    }

    fn release(&mut self, run: RunId) {
        self.threads.iter_mut().for_each(|thread| _ = thread.working.take_if(|working| *working == run));
    }

    fn are_stuck(&self, now: Time, limit: Duration) -> bool {
        let is_stuck = |thread: &Thread| thread.working.is_some() && now - thread.since > limit;
        (0..self.most).all(|id| self.threads.get(id).is_some_and(is_stuck))
    }

    fn next_task(&mut self, now: Time) -> Option<Task> {
        for thread in self.threads.iter_mut().filter(|thread| thread.working.is_none()) {
            if let Some((run, objects)) = thread.ready.pop_front() {
                (thread.working, thread.since) = (Some(run), now);
                return Some(Task { run, objects, starts: false });
            }
        }
        let (home, (run, objects)) = self.next_solitary().or_else(|| self.next_unstarted())?;
        self.homes.insert(run, home);
        let thread = &mut self.threads[home];
        (thread.working, thread.since, thread.runs) = (Some(run), now, thread.runs + 1);
        Some(Task { run, objects, starts: true })
    }
}

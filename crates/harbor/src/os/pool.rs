//! Threads for calls that block. They start when needed and end when idle, so a quiet node has none.

use super::locks::{Condvar, Mutex, MutexGuard};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const IDLE_LIFE: Duration = Duration::from_secs(5);

pub(crate) struct BlockingPool {
    name: &'static str,
    most_threads: usize,
    shared: Arc<(Mutex<PoolState>, Condvar)>,
}

/// Dropping it takes the task back, unless that has begun.
pub(crate) struct SpareTask {
    shared: Arc<(Mutex<PoolState>, Condvar)>,
    number: u64,
}

type PoolTask = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct PoolState {
    /// Each user of a pool bounds how many tasks it has outstanding.
    tasks: VecDeque<PoolTask>,
    /// They run while there is no other, the newest first.
    spare: BTreeMap<u64, PoolTask>,
    last_spare: u64,
    threads: usize,
    idle: usize,
    closed: bool,
}

impl BlockingPool {
    pub fn new(name: &'static str, most_threads: usize) -> BlockingPool {
        BlockingPool { name, most_threads, shared: Arc::default() }
    }

    pub fn run(&self, task: impl FnOnce() + Send + 'static) {
        let mut state = self.shared.0.lock();
        state.tasks.push_back(Box::new(task));
        self.find_thread(state);
    }

    pub fn run_when_spare(&self, task: impl FnOnce() + Send + 'static) -> SpareTask {
        let mut state = self.shared.0.lock();
        state.last_spare += 1;
        let number = state.last_spare;
        state.spare.insert(number, Box::new(task));
        self.find_thread(state);
        SpareTask { shared: self.shared.clone(), number }
    }

    #[cfg(test)]
    pub fn spare_tasks(&self) -> usize {
        self.shared.0.lock().spare.len()
    }

    fn find_thread(&self, mut state: MutexGuard<PoolState>) {
        if state.waiting() > state.idle && state.threads < self.most_threads {
            let shared = self.shared.clone();
            let thread = std::thread::Builder::new().name(self.name.into()).spawn(move || work(&shared));
            state.threads += usize::from(thread.is_ok());
        }
        // When the system has no thread to give, late is better than never.
        let unserved = if state.threads == 0 { state.next() } else { None };
        drop(state);
        self.shared.1.notify_one();
        unserved.into_iter().for_each(|task| task());
    }
}

impl PoolState {
    fn waiting(&self) -> usize {
        self.tasks.len() + self.spare.len()
    }

    fn next(&mut self) -> Option<PoolTask> {
        self.tasks.pop_front().or_else(|| Some(self.spare.pop_last()?.1))
    }
}

impl Drop for SpareTask {
    fn drop(&mut self) {
        let task = self.shared.0.lock().spare.remove(&self.number);
        drop(task);
    }
}

impl Drop for BlockingPool {
    fn drop(&mut self) {
        self.shared.0.lock().closed = true;
        self.shared.1.notify_all();
    }
}

fn work((state, arrived): &(Mutex<PoolState>, Condvar)) {
    let mut state = state.lock();
    let mut timed_out = false;
    loop {
        if let Some(task) = state.next() {
            MutexGuard::unlocked(&mut state, task);
            timed_out = false;
        } else if timed_out || state.closed {
            state.threads -= 1;
            return;
        } else {
            state.idle += 1;
            timed_out =
                arrived.wait_while_for(&mut state, |state| state.waiting() == 0 && !state.closed, IDLE_LIFE);
            state.idle -= 1;
        }
    }
}

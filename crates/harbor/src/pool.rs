//! Threads for calls that block. They start when needed and end when idle, so a quiet node has none.

use parking_lot::{Condvar, Mutex, MutexGuard};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const IDLE_LIFE: Duration = Duration::from_secs(5);

pub(crate) struct Pool {
    name: &'static str,
    most_threads: usize,
    shared: Arc<(Mutex<State>, Condvar)>,
}

#[derive(Default)]
struct State {
    /// Each user of a pool bounds how many chores it has outstanding.
    chores: VecDeque<Box<dyn FnOnce() + Send>>,
    threads: usize,
    idle: usize,
    closed: bool,
}

impl Pool {
    pub fn new(name: &'static str, most_threads: usize) -> Pool {
        Pool { name, most_threads, shared: Arc::default() }
    }

    pub fn run(&self, chore: impl FnOnce() + Send + 'static) {
        let (state, arrived) = &*self.shared;
        let mut state = state.lock();
        state.chores.push_back(Box::new(chore));
        if state.chores.len() > state.idle && state.threads < self.most_threads {
            let shared = self.shared.clone();
            let thread = std::thread::Builder::new().name(self.name.into()).spawn(move || work(&shared));
            state.threads += usize::from(thread.is_ok());
        }
        // When the system has no thread to give, late is better than never.
        let orphan = if state.threads == 0 { state.chores.pop_back() } else { None };
        drop(state);
        arrived.notify_one();
        orphan.into_iter().for_each(|chore| chore());
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.0.lock().closed = true;
        self.shared.1.notify_all();
    }
}

fn work((state, arrived): &(Mutex<State>, Condvar)) {
    let mut state = state.lock();
    let mut bored = false;
    loop {
        if let Some(chore) = state.chores.pop_front() {
            MutexGuard::unlocked(&mut state, chore);
            bored = false;
        } else if bored || state.closed {
            state.threads -= 1;
            return;
        } else {
            state.idle += 1;
            bored = arrived.wait_for(&mut state, IDLE_LIFE).timed_out();
            state.idle -= 1;
        }
    }
}

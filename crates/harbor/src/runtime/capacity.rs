//! Bounds the transactions that a node holds for callers who do not wait for them.
//!
//! A caller that blocks, or holds a future, bounds its own work. One that only leaves a callback does not, so on a
//! full node it waits here. The others may keep the node full for good, so it waits only until so many have ended.

use crate::os::{Condvar, Mutex};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Instant;

/// Transactions that are submitted and not yet answered.
const LIMIT: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Capacity {
    taken: AtomicUsize,
    /// How many have ended while it was full.
    ended: AtomicUsize,
    lock: Mutex<()>,
    freed: Condvar,
}

/// Counts one transaction, until it is dropped.
pub(crate) struct Permit {
    capacity: Arc<Capacity>,
    pub is_over_limit: bool,
}

impl Capacity {
    pub fn taken(&self) -> usize {
        self.taken.load(SeqCst)
    }

    pub fn is_full(&self) -> bool {
        self.taken() >= LIMIT
    }

    /// Blocks until it is not full, the round is over, or the deadline has come. A node that stops answers all, and so empties it.
    pub fn wait(&self, deadline: Option<Instant>) {
        let (mut lock, round) = (self.lock.lock(), self.round());
        let is_full = |_: &mut ()| self.is_full() && self.round() == round;
        match deadline {
            Some(deadline) => _ = self.freed.wait_while_for(&mut lock, is_full, deadline - Instant::now()),
            None => self.freed.wait_while(&mut lock, is_full),
        }
    }

    fn round(&self) -> usize {
        self.ended.load(SeqCst) / LIMIT
    }

    pub fn take(self: &Arc<Capacity>) -> Permit {
        Permit { capacity: self.clone(), is_over_limit: self.taken.fetch_add(1, SeqCst) >= LIMIT }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let taken = self.capacity.taken.fetch_sub(1, SeqCst);
        let ends_round = taken >= LIMIT && self.capacity.ended.fetch_add(1, SeqCst) % LIMIT == LIMIT - 1;
        if taken == LIMIT || ends_round {
            let _lock = self.capacity.lock.lock();
            self.capacity.freed.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_blocked_caller_goes_on_though_others_keep_the_node_full() {
        let (capacity, deadline) = (Arc::<Capacity>::default(), Instant::now() + Duration::from_secs(30));
        let _held = Vec::from_iter((0..LIMIT).map(|_| capacity.take()));
        std::thread::scope(|scope| {
            let caller = scope.spawn(|| capacity.wait(Some(deadline)));
            while !caller.is_finished() {
                drop(capacity.take());
            }
        });
        assert!(Instant::now() < deadline, "it was passed until its deadline");
    }
}

//! Bounds the transactions that a node holds for callers who do not wait for them.
//!
//! A caller that blocks, or holds a future, bounds its own work. One that only leaves a callback does not, so on a
//! full node it waits here.

use parking_lot::{Condvar, Mutex};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Instant;

/// Transactions that are submitted and not yet answered.
const LIMIT: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Capacity {
    taken: AtomicUsize,
    lock: Mutex<()>,
    freed: Condvar,
}

/// Counts one transaction, until it is dropped.
pub(crate) struct Permit(Arc<Capacity>);

impl Capacity {
    pub fn taken(&self) -> usize {
        self.taken.load(SeqCst)
    }

    pub fn is_full(&self) -> bool {
        self.taken() >= LIMIT
    }

    /// Blocks until it is not full, or until the deadline. A node that stops answers all, and so empties it.
    pub fn wait(&self, deadline: Option<Instant>) {
        let (mut lock, is_full) = (self.lock.lock(), |_: &mut ()| self.is_full());
        match deadline {
            Some(deadline) => _ = self.freed.wait_while_until(&mut lock, is_full, deadline),
            None => self.freed.wait_while(&mut lock, is_full),
        }
    }

    pub fn take(self: &Arc<Capacity>) -> Permit {
        self.taken.fetch_add(1, SeqCst);
        Permit(self.clone())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if self.0.taken.fetch_sub(1, SeqCst) == LIMIT {
            let _lock = self.0.lock.lock();
            self.0.freed.notify_all();
        }
    }
}

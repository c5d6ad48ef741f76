//! Tells a transaction that a restore may have begun since it was submitted.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// It is raised, for good, once a node's count of such events has moved.
#[derive(Clone)]
pub(crate) struct Alert {
    count: Arc<AtomicU64>,
    was: u64,
}

impl Alert {
    pub fn new(count: Arc<AtomicU64>) -> Alert {
        Alert { was: count.load(SeqCst), count }
    }

    pub fn is_raised(&self) -> bool {
        self.count.load(SeqCst) != self.was
    }
}

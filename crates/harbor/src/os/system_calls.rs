//! Counts the system calls that recur under load: for waits, wake-ups, timers, peers' sockets and the log.
//!
//! Linux counts them only for a tracer. This leaves out those of locks, of the allocator, and of opening things.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static COUNT: AtomicU64 = AtomicU64::new(0);

pub(crate) fn count_system_call() {
    COUNT.fetch_add(1, Relaxed);
}

pub(crate) fn note_count_of_system_calls(lines: &mut harbor_core::UsualLines) {
    lines.add(&COUNT);
}

/// Of the whole process.
pub(crate) fn system_calls() -> u64 {
    COUNT.load(Relaxed)
}

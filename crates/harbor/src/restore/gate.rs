//! Keeps clients out of a half-restored cluster, at the cost of one flag to all others.
//!
//! The gate is closed when a node starts, and when it is told that a restore has begun. While it is closed, each
//! transaction first looks for the mark. Once one has found none and committed, the gate opens, and stays open.

use crate::driver::Shared;
use crate::{Failure, Result, Transaction};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Gate {
    /// How often it has been closed since the start.
    closings: AtomicU64,
    /// One more than that was, when the latest transaction that found no mark was submitted.
    opened: AtomicU64,
}

impl Gate {
    pub fn is_open(&self) -> bool {
        self.opened.load(SeqCst) > self.closings.load(SeqCst)
    }

    pub fn close(&self) {
        self.closings.fetch_add(1, SeqCst);
    }

    /// Returns what opens it, unless it is closed again meanwhile.
    pub fn opener(self: &Arc<Gate>) -> impl FnOnce() + use<> {
        let (gate, closings) = (self.clone(), self.closings.load(SeqCst));
        move || _ = gate.opened.fetch_max(closings + 1, SeqCst)
    }

    /// Blocks until the caller may pass.
    pub fn wait(shared: &Arc<Shared>, limit: Duration) -> Result<()> {
        if shared.gate.is_open() {
            return Ok(());
        }
        let (answer, answered) = mpsc::sync_channel(1);
        Transaction::new(shared).submit(|_| Ok(()), move |verdict, _| _ = answer.send(verdict));
        answered.recv_timeout(limit).unwrap_or(Err(Failure::Unavailable.into()))
    }
}

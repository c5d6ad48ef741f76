//! A bound on what all connections buffer together. Each has a little of its own, so that clients who
//! exhaust the rest can shut out only other large requests and replies.

use crate::limits::OWN_BUFFER_BYTES;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The bytes that are left.
pub struct Pool(AtomicUsize);

/// One buffer's part of the pool.
pub struct Allowance {
    pool: Arc<Pool>,
    borrowed: usize,
}

impl Pool {
    pub fn new(bytes: usize) -> Arc<Pool> {
        Arc::new(Pool(bytes.into()))
    }

    pub fn allowance(self: &Arc<Self>) -> Allowance {
        Allowance { pool: self.clone(), borrowed: 0 }
    }
}

impl Allowance {
    /// Notes the buffer's new size, unless the pool cannot cover it.
    pub fn resize(&mut self, bytes: usize) -> io::Result<()> {
        let needed = bytes.saturating_sub(OWN_BUFFER_BYTES);
        if needed != self.borrowed {
            let taken =
                self.pool.0.fetch_update(Relaxed, Relaxed, |left| (left + self.borrowed).checked_sub(needed));
            taken.map_err(|_| io::ErrorKind::OutOfMemory)?;
            self.borrowed = needed;
        }
        Ok(())
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.pool.0.fetch_add(self.borrowed, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_pool_refuses_only_large_buffers() {
        let pool = Pool::new(100);
        let (mut greedy, mut other) = (pool.allowance(), pool.allowance());
        greedy.resize(OWN_BUFFER_BYTES + 100).unwrap();
        other.resize(OWN_BUFFER_BYTES).unwrap();
        other.resize(OWN_BUFFER_BYTES + 1).unwrap_err();
        drop(greedy);
        other.resize(OWN_BUFFER_BYTES + 100).unwrap();
    }
}

//! A bound on the memory that many holders take together. Each has a little of its own, so that those who
//! exhaust the rest can shut out only others who want much.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub struct Pool {
    /// What each holder may take without borrowing.
    own: usize,
    /// What is left to borrow.
    left: AtomicUsize,
}

/// One holder's part of the pool.
pub struct Allowance {
    pool: Arc<Pool>,
    borrowed: usize,
}

impl Pool {
    pub fn new(own: usize, shared: usize) -> Arc<Pool> {
        Arc::new(Pool { own, left: shared.into() })
    }

    pub fn allowance(self: &Arc<Self>) -> Allowance {
        Allowance { pool: self.clone(), borrowed: 0 }
    }
}

impl Allowance {
    /// Notes the holder's new size, unless the pool cannot cover it.
    pub fn resize(&mut self, bytes: usize) -> io::Result<()> {
        let needed = bytes.saturating_sub(self.pool.own);
        if needed != self.borrowed {
            let taken = self
                .pool
                .left
                .fetch_update(Relaxed, Relaxed, |left| (left + self.borrowed).checked_sub(needed));
            taken.map_err(|_| io::ErrorKind::OutOfMemory)?;
            self.borrowed = needed;
        }
        Ok(())
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.pool.left.fetch_add(self.borrowed, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::OWN_BUFFER_BYTES;

    #[test]
    fn an_empty_pool_refuses_only_large_buffers() {
        let pool = Pool::new(OWN_BUFFER_BYTES, 100);
        let (mut greedy, mut other) = (pool.allowance(), pool.allowance());
        greedy.resize(OWN_BUFFER_BYTES + 100).unwrap();
        other.resize(OWN_BUFFER_BYTES).unwrap();
        other.resize(OWN_BUFFER_BYTES + 1).unwrap_err();
        drop(greedy);
        other.resize(OWN_BUFFER_BYTES + 100).unwrap();
    }
}

//! A bound on the memory that many holders take together. Each has a little of its own, so that those who
//! exhaust the rest can hold up only others who want much.
//!
//! Holders who each have a part of what they need could wait for each other for ever. So there is one *pass*, whose
//! holder may go beyond the bound.

use futures_lite::future::or;
use std::io;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub struct Pool {
    /// What each holder may take without borrowing.
    own: usize,
    /// What is left to borrow.
    left: Arc<Semaphore>,
    pass: Arc<Semaphore>,
}

/// One holder's part of the pool.
pub struct Allowance {
    pool: Arc<Pool>,
    borrowed: OwnedSemaphorePermit,
    pass: Option<OwnedSemaphorePermit>,
}

impl Pool {
    pub fn new(own: usize, shared: usize) -> Arc<Pool> {
        Arc::new(Pool { own, left: Semaphore::new(shared).into(), pass: Semaphore::new(1).into() })
    }

    pub fn allowance(self: &Arc<Self>) -> Allowance {
        let borrowed = self.left.clone().try_acquire_many_owned(0).expect("it is never closed");
        Allowance { pool: self.clone(), borrowed, pass: None }
    }
}

impl Allowance {
    /// Notes the holder's new size, and gives the pass back, unless the pool cannot cover it.
    pub fn resize(&mut self, bytes: usize) -> io::Result<()> {
        let (needed, had) = (bytes.saturating_sub(self.pool.own), self.borrowed.num_permits());
        if needed > had {
            let more = self.pool.left.clone().try_acquire_many_owned((needed - had) as u32);
            self.borrowed.merge(more.map_err(|_| io::ErrorKind::OutOfMemory)?);
        } else if needed < had {
            drop(self.borrowed.split(had - needed));
        }
        self.pass = None;
        Ok(())
    }

    /// Waits its turn until the pool covers `bytes`.
    pub async fn wait(&mut self, bytes: usize) {
        let lacking = bytes.saturating_sub(self.pool.own + self.borrowed.num_permits());
        let more = self.pool.left.clone().acquire_many_owned(lacking as u32).await;
        self.borrowed.merge(more.expect("it is never closed"));
    }

    /// The same, or until it has the pass.
    pub async fn wait_or_pass(&mut self, bytes: usize) {
        let pass = self.pool.pass.clone().acquire_owned();
        let room = async {
            self.wait(bytes).await;
            None
        };
        self.pass = or(room, async { pass.await.ok() }).await;
    }

    pub fn has_pass(&self) -> bool {
        self.pass.is_some()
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

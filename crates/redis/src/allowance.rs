//! A bound on the memory that many holders take together. Each has a little of its own, so that those who
//! exhaust the rest can hold up only others who want much.

use std::io;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub struct Pool {
    /// What each holder may take without borrowing.
    own: usize,
    /// What is left to borrow.
    left: Arc<Semaphore>,
    /// A quarter as much again, which only [`Allowance::stretch`] takes from.
    reserve: Arc<Semaphore>,
}

/// One holder's part of the pool.
pub struct Allowance {
    pool: Arc<Pool>,
    borrowed: OwnedSemaphorePermit,
    of_reserve: OwnedSemaphorePermit,
}

impl Pool {
    pub fn new(own: usize, shared: usize) -> Arc<Pool> {
        Arc::new(Pool {
            own,
            left: Semaphore::new(shared).into(),
            reserve: Semaphore::new(shared / 4).into(),
        })
    }

    pub fn allowance(self: &Arc<Self>) -> Allowance {
        let nothing = |of: &Arc<Semaphore>| of.clone().try_acquire_many_owned(0).expect("it is never closed");
        Allowance { pool: self.clone(), borrowed: nothing(&self.left), of_reserve: nothing(&self.reserve) }
    }
}

impl Allowance {
    /// Notes the holder's new size, unless the pool cannot cover it.
    pub fn resize(&mut self, bytes: usize) -> io::Result<()> {
        let mut excess = self.lent().saturating_sub(bytes.saturating_sub(self.pool.own));
        for part in [&mut self.of_reserve, &mut self.borrowed] {
            let returned = excess.min(part.num_permits());
            if returned > 0 {
                drop(part.split(returned));
                excess -= returned;
            }
        }
        let lacking = self.lacking(bytes);
        take(&self.pool.left, lacking, &mut self.borrowed)
    }

    /// Has the reserve cover what it lacks of `bytes`, if that can.
    pub fn stretch(&mut self, bytes: usize) -> io::Result<()> {
        let lacking = self.lacking(bytes);
        take(&self.pool.reserve, lacking, &mut self.of_reserve)
    }

    /// Waits its turn until the pool covers `bytes`.
    pub async fn wait(&mut self, bytes: usize) {
        let more = self.pool.left.clone().acquire_many_owned(self.lacking(bytes)).await;
        self.borrowed.merge(more.expect("it is never closed"));
    }

    pub fn is_own(&self, bytes: usize) -> bool {
        bytes <= self.pool.own
    }

    fn lent(&self) -> usize {
        self.borrowed.num_permits() + self.of_reserve.num_permits()
    }

    fn lacking(&self, bytes: usize) -> u32 {
        bytes.saturating_sub(self.pool.own + self.lent()).try_into().unwrap_or(u32::MAX)
    }
}

fn take(from: &Arc<Semaphore>, bytes: u32, part: &mut OwnedSemaphorePermit) -> io::Result<()> {
    if bytes > 0 {
        part.merge(from.clone().try_acquire_many_owned(bytes).map_err(|_| io::ErrorKind::OutOfMemory)?);
    }
    Ok(())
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

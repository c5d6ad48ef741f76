//! A bound on the memory that open transactions hold: scripts that may wait for keys, and replies that wait for
//! their commits.
//!
//! A request of a few bytes can ask for 64 MiB, and thousands of transactions may be open. A body cannot wait for
//! room while it holds its keys. So one that finds none gives up, having changed nothing, and its connection waits
//! until it has room for anything. That happens once at most, or once each time that a pop is woken.

use crate::limits;
use crate::resp::Reply;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The most that one body holds: a reply of empty items, which is more than a script with its writes.
const LARGEST: usize = limits::BATCH_BYTES + limits::REPLY_BYTES / Reply::FRAMING * Reply::OVERHEAD;

/// One pipeline's part of the memory, in bytes.
pub struct Budget {
    shared: Arc<Semaphore>,
    taken: Mutex<Option<OwnedSemaphorePermit>>,
    is_exempt: AtomicBool,
}

#[derive(Debug, thiserror::Error)]
#[error("there is no room for the script or its reply")]
pub struct OverBudget;

impl Budget {
    pub fn new(shared: &Arc<Semaphore>) -> Budget {
        Budget { shared: shared.clone(), taken: Mutex::default(), is_exempt: false.into() }
    }

    /// Makes its part enough for `bytes`. A body gives none back unless it goes to sleep, for it may be run again.
    pub fn grow_to(&self, bytes: usize) -> harbor::Result<()> {
        let mut taken = self.taken.lock();
        let lacking = borrowed(bytes).saturating_sub(taken.as_ref().map_or(0, |had| had.num_permits()));
        if lacking > 0 && !self.is_exempt.load(Relaxed) {
            let more = self.shared.clone().try_acquire_many_owned(lacking as u32);
            let more = more.map_err(|_| harbor::Error::abort(OverBudget))?;
            match &mut *taken {
                Some(had) => had.merge(more),
                None => *taken = Some(more),
            }
        }
        Ok(())
    }

    pub fn shrink_to(&self, bytes: usize) {
        let mut taken = self.taken.lock();
        *taken = taken.take().map(|mut had| had.split(borrowed(bytes)).unwrap_or(had));
    }

    /// Lets it go beyond the bound, as only one may at a time.
    pub fn exempt(&self, is_exempt: bool) {
        self.is_exempt.store(is_exempt, Relaxed);
    }

    /// Waits its turn, holding nothing, until it has room for any body.
    pub async fn wait(&self) {
        self.shrink_to(0);
        let room = self.shared.clone().acquire_many_owned(LARGEST as u32).await;
        *self.taken.lock() = room.ok();
    }
}

fn borrowed(bytes: usize) -> usize {
    bytes.saturating_sub(limits::OWN_BODY_BYTES).min(LARGEST)
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_lite::future::{block_on, poll_once};
    use std::pin::pin;

    #[test]
    fn a_large_body_waits_for_room_once_and_a_small_one_never() {
        let shared = Arc::new(Semaphore::new(LARGEST));
        let over_half = limits::OWN_BODY_BYTES + LARGEST / 2 + 1;
        let (first, second) = (Budget::new(&shared), Budget::new(&shared));
        first.grow_to(over_half).unwrap();
        second.grow_to(limits::OWN_BODY_BYTES).unwrap();
        second.grow_to(over_half).unwrap_err();
        let mut waiting = pin!(second.wait());
        assert!(block_on(poll_once(&mut waiting)).is_none());
        first.shrink_to(limits::OWN_BODY_BYTES);
        block_on(waiting);
        // A run that needs little must leave the room to the next, which may need much.
        second.grow_to(0).unwrap();
        first.grow_to(over_half).unwrap_err();
        second.grow_to(usize::MAX).unwrap();
    }
}

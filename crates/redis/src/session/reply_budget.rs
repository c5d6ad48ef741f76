//! A bound on the replies that bodies have made, and that wait for their commits.
//!
//! A request of a few bytes can ask for 64 MiB, and thousands of transactions may be open. A body cannot wait for
//! room while it holds its keys. So one that finds none gives up, having changed nothing, and its connection waits.

use crate::limits;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The most that one body answers.
const LARGEST: usize = limits::BATCH_BYTES + limits::REPLY_BYTES;

/// One pipeline's part of the room, in bytes.
pub struct ReplyBudget {
    shared: Arc<Semaphore>,
    taken: Mutex<Option<OwnedSemaphorePermit>>,
}

#[derive(Debug, thiserror::Error)]
#[error("there is no room for the reply")]
pub struct OverBudget;

impl ReplyBudget {
    pub fn new(shared: &Arc<Semaphore>) -> ReplyBudget {
        ReplyBudget { shared: shared.clone(), taken: Mutex::default() }
    }

    /// Takes room for `bytes`, in place of what it had.
    pub fn resize(&self, bytes: usize) -> Result<(), OverBudget> {
        let (needed, mut taken) =
            (bytes.saturating_sub(limits::OWN_BUFFER_BYTES).min(LARGEST), self.taken.lock());
        *taken = match taken.take().and_then(|mut had| had.split(needed)) {
            None if needed > 0 => {
                Some(self.shared.clone().try_acquire_many_owned(needed as u32).or(Err(OverBudget))?)
            }
            enough => enough,
        };
        Ok(())
    }

    /// Queues until it has room for any reply.
    pub async fn wait(&self) {
        let room = self.shared.clone().acquire_many_owned(LARGEST as u32).await;
        *self.taken.lock() = room.ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_lite::future::{block_on, poll_once};
    use std::pin::pin;

    #[test]
    fn a_large_reply_waits_for_room_and_a_small_one_does_not() {
        let shared = Arc::new(Semaphore::new(LARGEST));
        let (first, second) = (ReplyBudget::new(&shared), ReplyBudget::new(&shared));
        first.resize(limits::REPLY_BYTES).unwrap();
        second.resize(limits::OWN_BUFFER_BYTES).unwrap();
        second.resize(limits::REPLY_BYTES).unwrap_err();
        let mut waiting = pin!(second.wait());
        assert!(block_on(poll_once(&mut waiting)).is_none());
        drop(first);
        block_on(waiting);
        second.resize(limits::REPLY_BYTES).unwrap();
    }
}

//! What a blocking pop's body and its connection tell each other.

use super::waiting_room::Stay;
use harbor::Cancel;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tokio::sync::Notify;

/// Of a batch that is one blocking pop.
pub struct Wait {
    /// By the batch's clock. `None` is for ever.
    pub until: Option<Duration>,
    /// Whether it is only a first look, after which the pop may wait.
    pub only_looks: bool,
    /// Whether its connection had the pass to the node's buffers. If so, it must not wait for room.
    pub had_pass: bool,
    pub hung_up: Cancel,
    pub stay: Stay,
    /// Told when the pop has found nothing, and goes to sleep.
    began: Notify,
    has_slept: AtomicBool,
    /// Its connection has left input unread, behind which a close could hide.
    pub is_behind: AtomicBool,
}

#[derive(Debug, thiserror::Error)]
#[error("the client may have gone unnoticed")]
pub struct Behind;

impl Wait {
    pub fn new(
        until: Option<Duration>,
        only_looks: bool,
        had_pass: bool,
        hung_up: Cancel,
        stay: Stay,
    ) -> Wait {
        Wait {
            until,
            only_looks,
            had_pass,
            hung_up,
            stay,
            began: Notify::new(),
            has_slept: false.into(),
            is_behind: false.into(),
        }
    }

    pub fn fall_asleep(&self) {
        self.has_slept.store(true, SeqCst);
        self.began.notify_one();
    }

    pub async fn until_asleep(&self) {
        if !self.has_slept() {
            self.began.notified().await;
        }
    }

    pub fn has_slept(&self) -> bool {
        self.has_slept.load(SeqCst)
    }

    /// A pop that finds its item at once is like any other command.
    pub fn may_take(&self) -> harbor::Result<()> {
        match self.has_slept() && self.is_behind.load(SeqCst) {
            true => Err(harbor::Error::abort(Behind)),
            false => Ok(()),
        }
    }
}

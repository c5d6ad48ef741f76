//! What a node's blocked commands may cost their hub, and the writers of their keys.
//!
//! The hub holds about 1 KB for each key of a waiter, and each write to one of them has it run in a turn. So a command with many
//! keys must find room to wait, and a read-only user's pays for each run. One that cannot looks again from time to time instead,
//! which refuses nobody and holds nothing. A command with a few keys pays nothing.

use super::host::Clock;
use crate::commands::Request;
use crate::limits;
use crate::quota::Quota;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A name of so many bytes counts as a further key.
const KEY_BYTES: usize = 256;
/// Between two looks, at least.
const PAUSE: Duration = Duration::from_millis(50);
/// A read first finds nothing in a snapshot, and then again in the turn in which it falls asleep.
const RUNS_TO_SLEEP: usize = 2;

/// Read-only users have one to themselves. It counts in keys.
pub struct WaitingRoom {
    room: Arc<Semaphore>,
    /// For the runs that find nothing.
    runs: Option<Quota>,
    /// Of those who are to look again.
    line: tokio::sync::Mutex<()>,
}

/// One transaction's claim on it.
pub struct Stay {
    room: Arc<WaitingRoom>,
    keys: usize,
    /// With how many runs it has paid for in the line.
    held: Mutex<(Option<OwnedSemaphorePermit>, usize)>,
    was_refused: AtomicBool,
}

#[derive(Debug, thiserror::Error)]
#[error("there is no room to wait")]
pub struct MustLookAgain;

impl WaitingRoom {
    pub fn new(is_read_only: bool) -> Arc<WaitingRoom> {
        let runs = is_read_only.then(|| Quota::new(limits::WAITING_KEYS_A_SECOND, Duration::from_secs(1)));
        Arc::new(WaitingRoom {
            room: Semaphore::new(limits::WAITING_KEYS).into(),
            runs,
            line: Default::default(),
        })
    }

    /// What the request counts for. Repeated keys and options take a run's time too.
    pub fn keys_of(request: &Request) -> usize {
        let bytes = request.args.iter().map(Vec::len).sum::<usize>();
        let keys = request.keys().count().max(request.args.len() / 4) + bytes / KEY_BYTES;
        keys.saturating_sub(limits::OWN_WAITING_KEYS)
    }

    pub fn stay(self: &Arc<Self>, keys: usize, has_paused: bool) -> Stay {
        Stay {
            room: self.clone(),
            keys,
            held: (None, if has_paused { RUNS_TO_SLEEP } else { 0 }).into(),
            was_refused: false.into(),
        }
    }

    /// Until it is its turn to look again.
    pub async fn pause(&self, keys: usize, clock: &dyn Clock) {
        clock.sleep(PAUSE).await;
        let _first = self.line.lock().await;
        clock.sleep(Duration::from_secs_f64(keys as f64 / limits::WAITING_KEYS_A_SECOND as f64)).await
    }
}

impl Stay {
    /// For each run that would fall asleep.
    pub fn pay(&self, now: Duration) -> harbor::Result<()> {
        let (room, paid_runs) = &mut *self.held.lock();
        if room.is_none() && self.keys > 0 {
            let taken = self.room.room.clone().try_acquire_many_owned(self.keys as u32);
            *room = Some(taken.map_err(|_| self.refuse())?);
        }
        match (paid_runs.checked_sub(1), &self.room.runs) {
            (Some(left), _) => *paid_runs = left,
            (None, Some(runs)) => runs.take(now, self.keys).map_err(|_| self.refuse())?,
            (None, None) => {}
        }
        Ok(())
    }

    pub fn was_refused(&self) -> bool {
        self.was_refused.load(SeqCst)
    }

    fn refuse(&self) -> harbor::Error {
        self.was_refused.store(true, SeqCst);
        harbor::Error::abort(MustLookAgain)
    }
}

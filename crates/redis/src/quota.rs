//! A bound on the placeholders that read-only users leave, so that such users cannot fill the cluster's memory.
//!
//! `WATCH` needs them whoever asks. They expire, so to bound their rate is to bound their number.
//! In a cluster that is full it bounds those of all users, and another bounds the texts of new scripts.

use crate::keyspace::Keyspace;
use crate::limits;
use parking_lot::Mutex;
use std::time::Duration;

/// A leaky bucket of so many bytes, which drains in one period.
pub struct Quota {
    bytes: usize,
    period: Duration,
    empty_at: Mutex<Duration>,
}

/// What a node's `WATCH` turns may store unasked, past the memory limit. Other transactions are first refused, and then
/// try again under a quota. But that would use up a turn's free replies.
pub struct TurnQuota {
    placeholders: Quota,
    scripts: Quota,
}

impl TurnQuota {
    pub fn new() -> TurnQuota {
        TurnQuota {
            placeholders: Quota::new(limits::READ_ONLY_PLACEHOLDER_BYTES, limits::PLACEHOLDER_LEASE),
            scripts: Quota::new(limits::FULL_CLUSTER_SCRIPT_BYTES, limits::SCRIPT_RETENTION),
        }
    }

    /// Lets what this keyspace has stored so pass, if there is room.
    pub fn excuse(&self, now: Duration, keyspace: &mut Keyspace) {
        keyspace.is_full = keyspace.is_full
            || self.scripts.take(now, keyspace.script_bytes).is_ok()
                && self.placeholders.take(now, keyspace.placeholder_bytes).is_ok();
    }
}

#[derive(Debug, thiserror::Error)]
#[error("read-only users have left too many placeholders")]
pub struct OverQuota;

impl Quota {
    pub fn new(bytes: usize, period: Duration) -> Quota {
        Quota { bytes, period, empty_at: Mutex::default() }
    }

    /// Takes room for `bytes`, if there is enough now.
    pub fn take(&self, now: Duration, bytes: usize) -> harbor::Result<()> {
        if bytes > 0 {
            let mut empty_at = self.empty_at.lock();
            let later = Some(now.max(*empty_at) + self.drain_time(bytes));
            *empty_at = later
                .filter(|&later| later <= now + self.period)
                .ok_or_else(|| harbor::Error::abort(OverQuota))?;
        }
        Ok(())
    }

    /// Takes the next room that there will be, and says how long to wait for it.
    pub fn reserve(&self, now: Duration, bytes: usize) -> Duration {
        let mut empty_at = self.empty_at.lock();
        *empty_at = now.max(*empty_at) + self.drain_time(bytes);
        empty_at.saturating_sub(now + self.period)
    }

    /// For room that was taken, and not used.
    pub fn give_back(&self, bytes: usize) {
        let mut empty_at = self.empty_at.lock();
        *empty_at = empty_at.saturating_sub(self.drain_time(bytes));
    }

    fn drain_time(&self, bytes: usize) -> Duration {
        self.period.mul_f64(bytes as f64 / self.bytes as f64)
    }
}

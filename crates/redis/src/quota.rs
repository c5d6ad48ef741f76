//! A bound on the placeholders that read-only users leave, so that such users cannot fill the cluster's memory.
//!
//! `WATCH` needs them whoever asks. They expire, so to bound their rate is to bound their number.
//! In a cluster that is full it bounds those of all users.

use crate::limits::{PLACEHOLDER_LEASE, READ_ONLY_PLACEHOLDER_BYTES};
use parking_lot::Mutex;
use std::time::Duration;

/// A leaky bucket, which drains in one lease.
#[derive(Default)]
pub struct Quota {
    empty_at: Mutex<Duration>,
}

#[derive(Debug, thiserror::Error)]
#[error("read-only users have left too many placeholders")]
pub struct OverQuota;

impl Quota {
    /// Takes room for `bytes`, if there is enough now.
    pub fn take(&self, now: Duration, bytes: usize) -> harbor::Result<()> {
        if bytes > 0 {
            let mut empty_at = self.empty_at.lock();
            let later = Some(now.max(*empty_at) + drain_time(bytes));
            *empty_at = later
                .filter(|&later| later <= now + PLACEHOLDER_LEASE)
                .ok_or_else(|| harbor::Error::abort(OverQuota))?;
        }
        Ok(())
    }

    /// Takes the next room that there will be, and says how long to wait for it.
    pub fn reserve(&self, now: Duration, bytes: usize) -> Duration {
        let mut empty_at = self.empty_at.lock();
        *empty_at = now.max(*empty_at) + drain_time(bytes);
        empty_at.saturating_sub(now + PLACEHOLDER_LEASE)
    }
}

fn drain_time(bytes: usize) -> Duration {
    PLACEHOLDER_LEASE.mul_f64(bytes as f64 / READ_ONLY_PLACEHOLDER_BYTES as f64)
}

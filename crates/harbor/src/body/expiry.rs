//! Runs a body at one [moment](super::moment), within the promises on retries.
//!
//! A body that meets an expired key deletes it. So it has such keys for writing before it is called, or a body that only
//! declared them for reading would stray.
//!
//! A run whose moment is behind is retried. Under the priority token that must not go on, so the moment is then set
//! ahead, and a key that would expire before it is waited for, and found gone.

use super::moment::Moment;
use super::tx::Tx;
use crate::encoding::envelope::Envelope;
use crate::error::Result;
use harbor_core::client::{Mode, Step, Want};
use std::collections::BTreeSet;
use std::iter;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// A run may sleep for this long in all, which counts against its time limit.
const LEAD: Duration = Duration::from_secs(1);

impl Tx {
    /// Runs a whole body. `was_outdated` lasts from one run of its transaction to the next.
    pub(crate) fn at_one_moment<T>(
        &mut self,
        was_outdated: &AtomicBool,
        body: impl FnOnce(&mut Tx) -> Result<T>,
    ) -> Result<T> {
        if was_outdated.load(Relaxed) && self.handle().has_token() {
            self.expiry.lead = LEAD;
        }
        self.upgrade_expired()?;
        let result = body(self);
        self.limit_standing();
        if !self.expiry.moment.is_some_and(|moment| moment.is_behind(self.discovered_at)) {
            return result;
        }
        was_outdated.store(true, Relaxed);
        self.start_over()
    }

    /// The node may yet have to get the run's objects again, and the body would not know.
    pub(super) fn limit_standing(&self) {
        self.expiry.moment.inspect(|moment| self.handle.limit_standing(moment.stands_until()));
    }

    /// Also fixes the moment, so that no other key at hand expires before the body comes to it.
    fn upgrade_expired(&mut self) -> Result<()> {
        let mut upgraded = BTreeSet::new();
        while self.expiries().next().is_some() {
            let moment = self.new_moment();
            let (now, known) = (moment.roughly(self.discovered_at), upgraded.len());
            upgraded.extend(self.expiries().filter(|&(_, at)| at < now).map(|(object, _)| object));
            if upgraded.len() == known {
                self.expiry.moment = Some(moment);
                break;
            }
            // More may expire during each trip, so the second is for all that can.
            if known > 0 {
                upgraded.extend(self.expiries().map(|(object, _)| object));
            }
            let wants = upgraded.iter().map(|&object| Want { object, mode: Mode::Write }).collect();
            self.pause(|_| Step::Upgrade(wants), iter::empty())?;
        }
        Ok(())
    }

    pub(super) fn new_moment(&self) -> Moment {
        Moment::new(self.snapshot_at().unwrap_or_else(|| self.unix_millis()), self.expiry.lead)
    }

    pub(super) fn has_expired(&mut self, envelope: Envelope) -> bool {
        let Some(expires) = envelope.expires else { return false };
        let mut moment = self.expiry.moment.unwrap_or_else(|| self.new_moment());
        let has_expired = moment.is_past(self.discovered_at, Some(expires));
        self.expiry.moment = Some(moment);
        // A key's expiry is a change that nobody need write.
        if let Ok(left) = u64::try_from(expires.saturating_sub(moment.roughly(self.discovered_at))) {
            self.wake_after(Duration::from_millis(left + 1));
        }
        while has_expired
            && !self.expiry.lead.is_zero()
            && self.unix_millis() <= expires
            && !self.is_abandoned()
        {
            std::thread::sleep(Duration::from_millis(1));
        }
        has_expired
    }
}

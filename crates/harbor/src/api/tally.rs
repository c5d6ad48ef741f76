//! The *tally*: how much time the cluster's sweepers have measured. It is the only clock by which anything [ages](super::ageing).
//!
//! A sweeper adds the time for which its node has been [awake](Pulse::time_awake) since it last wrote the tally, if nobody
//! else has written it since. So no two spans overlap, however many sweep, and whichever snapshots their machines return to.
//! A clock that stands still, goes back or leaps only loses time.
//!
//! Invariant: between two readings it gains no more than has passed.

use super::own_keys::TALLY;
use super::stamp::{BothClocks, Stamp, Stamper};
use crate::body::Tx;
use crate::config::random_bytes;
use crate::encoding::envelope::Envelope;
use crate::encoding::keys::unless_spoiled;
use crate::error::Result;
use crate::os::Mutex;
use crate::runtime::Pulse;
use harbor_core::client::Mode;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A greater one is spoiled. To begin again from zero only lengthens every term.
const GREATEST: i64 = 1 << 50;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    read: Stamp,
    /// The wall clock at that reading.
    unix: i64,
    pub millis: i64,
    /// Tells this writing from every other.
    nonce: u64,
}

/// What a sweeper remembers of one writing.
#[derive(Clone, Copy)]
pub(super) struct Writing {
    pub nonce: u64,
    pub awake_millis: i64,
}

/// One sweeper's part.
pub(super) struct Meter {
    pulse: Arc<Pulse>,
    stamper: Stamper,
    last: Mutex<Option<Writing>>,
}

impl Tally {
    /// `was_down` is for a lone member's first reading. A program that only ever runs for moments would otherwise free
    /// nothing, so its time down counts, as far as both its clocks agree.
    pub fn advanced(self, last: Option<Writing>, now: Writing, clocks: BothClocks, was_down: bool) -> Tally {
        let (read, unix) = clocks;
        let span = match last {
            Some(last) if last.nonce == self.nonce => now.awake_millis - last.awake_millis,
            _ if was_down && read.clock == self.read.clock => {
                read.millis.saturating_sub(self.read.millis).min(unix.saturating_sub(self.unix))
            }
            _ => 0,
        };
        let millis = Some(self.millis.saturating_add(span.max(0))).filter(|it| (0..GREATEST).contains(it));
        Tally { read, unix, millis: millis.unwrap_or(0), nonce: now.nonce }
    }
}

impl Meter {
    pub fn new(pulse: Arc<Pulse>, stamper: Stamper) -> Meter {
        Meter { pulse, stamper, last: Mutex::new(None) }
    }

    /// Advances the stored tally, and returns its milliseconds.
    pub fn advance(&self, tx: &mut Tx, was_down: bool) -> Result<i64> {
        let stored: Tally = unless_spoiled(tx.read_record(TALLY, Mode::Write))?.unwrap_or_default();
        let awake_millis = self.pulse.time_awake().as_millis() as i64;
        let now = Writing { nonce: u64::from_le_bytes(random_bytes()), awake_millis };
        let last = self.last.lock().replace(now);
        let tally = stored.advanced(last, now, (self.stamper.now(), tx.unix_millis()), was_down);
        let bytes = postcard::to_stdvec(&tally).expect("numbers can be serialized");
        tx.write(TALLY, Some((Envelope::default(), &bytes))).map(|()| tally.millis)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_members_time_down_counts_as_far_as_both_its_clocks_agree() {
        let now = Writing { nonce: 1, awake_millis: 0 };
        let after = |clock, millis, unix| {
            Tally::default().advanced(None, now, (Stamp { clock, millis }, unix), true).millis
        };
        assert_eq!([after(0, 90_000, 80_000), after(0, 70_000, 80_000)], [80_000, 70_000]);
        assert_eq!([after(0, 90_000, -5), after(0, -5, 80_000), after(1, 90_000, 90_000)], [0, 0, 0]);
    }
}

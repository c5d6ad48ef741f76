//! The *tally*: how much time the cluster's sweepers have measured. It is the only clock by which anything [ages](super::ageing).
//!
//! It is stored with the last reading of a sweeper's clock, and each reading is taken while the tally is held. So no two
//! spans overlap, however many sweep. A clock that stands still, goes back or is another than before only loses time.
//!
//! Invariant: between two readings it gains no more than has passed. If a monotonic clock leaps, it errs by [`LONGEST_SPAN`] at most.

use super::own_keys::TALLY;
use super::stamp::{Stamp, Stamper};
use crate::body::Tx;
use crate::encoding::envelope::Envelope;
use crate::encoding::keys::unless_spoiled;
use crate::error::Result;
use harbor_core::client::Mode;
use serde::{Deserialize, Serialize};

/// In milliseconds. A sweeper reads its clock more often, so the rest of a longer span is a pause or a leap.
pub(super) const LONGEST_SPAN: i64 = 4000;
/// A greater one is spoiled. To begin again from zero only lengthens every term.
const GREATEST: i64 = 1 << 50;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    read: Stamp,
    /// The wall clock at that reading.
    unix: i64,
    pub millis: i64,
}

impl Tally {
    /// `was_down` is for a lone member's first reading. A program that only ever runs for moments would otherwise free
    /// nothing, so its time down counts, as far as both its clocks agree.
    pub fn advanced(self, read: Stamp, unix: i64, was_down: bool) -> Tally {
        let longest = if was_down { unix.saturating_sub(self.unix).max(LONGEST_SPAN) } else { LONGEST_SPAN };
        let span =
            if read.clock == self.read.clock { read.millis.saturating_sub(self.read.millis) } else { 0 };
        let millis = self.millis.saturating_add(span.clamp(0, longest));
        Tally { read, unix, millis: if (0..GREATEST).contains(&millis) { millis } else { 0 } }
    }

    /// Advances the stored one, and returns its milliseconds.
    pub fn advance(tx: &mut Tx, stamper: Stamper, was_down: bool) -> Result<i64> {
        let stored: Tally = unless_spoiled(tx.read_record(TALLY, Mode::Write))?.unwrap_or_default();
        let tally = stored.advanced(stamper.now(), tx.unix_millis(), was_down);
        let bytes = postcard::to_stdvec(&tally).expect("numbers can be serialized");
        tx.write(TALLY, Some((Envelope::default(), &bytes))).map(|()| tally.millis)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_members_time_down_counts_as_far_as_both_its_clocks_agree() {
        let after =
            |clock, millis, unix| Tally::default().advanced(Stamp { clock, millis }, unix, true).millis;
        assert_eq!([after(0, 90_000, 80_000), after(0, 70_000, 80_000)], [80_000, 70_000]);
        assert_eq!(
            [after(0, 90_000, -5), after(0, -5, 80_000), after(1, 90_000, 90_000)],
            [LONGEST_SPAN, 0, 0]
        );
    }
}

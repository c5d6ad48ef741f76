//! Stamps tell two uses of a token apart, and tell a restore which is the later. No [term](super::ageing) counts from one.

use crate::body::Tx;
use crate::config::random_bytes;
use crate::encoding::envelope::unix_millis;
use crate::os::{boot_name, millis_since_boot};
use harbor_core::NodeId;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use std::sync::LazyLock;
use std::time::Duration;

/// Stands for the wall clock, by which releases before format 28 gave a receipt its end.
const WALL_CLOCK: u64 = 0;

/// The monotonic clock of one node in one boot of its machine.
#[derive(Clone, Copy, Debug)]
pub struct Stamper {
    clock: u64,
    /// A term before its node started.
    horizon: Option<BothClocks>,
}

/// The monotonic one, and the Unix time.
pub(super) type BothClocks = (Stamp, i64);

/// A reading of such a clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub(super) clock: u64,
    pub(super) millis: i64,
}

impl Stamper {
    pub fn new(node: NodeId) -> Stamper {
        static BOOT: LazyLock<Vec<u8>> =
            LazyLock::new(|| boot_name().unwrap_or_else(|| random_bytes::<16>().into()));
        // Machines that were cloned while they ran have one name for their boots.
        let clock = SipHasher13::new_with_keys(node.0.into(), 0).hash(&BOOT).max(WALL_CLOCK + 1);
        Stamper { clock, horizon: None }
    }

    /// For a node that is starting.
    pub(super) fn forgetting_after(self, term: Duration) -> Stamper {
        let ((now, unix), term) = (self.both_clocks(), term.as_millis().try_into().unwrap_or(i64::MAX));
        let horizon = (Stamp { millis: now.millis.saturating_sub(term), ..now }, unix.saturating_sub(term));
        Stamper { horizon: Some(horizon), ..self }
    }

    /// Whether a receipt with this [sighting](super::sighting) had had its time when this node started.
    pub(super) fn has_outlived(self, (stamp, unix): BothClocks) -> bool {
        self.horizon.is_some_and(|horizon| stamp.is_before(horizon.0) == Some(true) && unix < horizon.1)
    }

    pub(super) fn has_taken(self, reading: Stamp) -> bool {
        reading.clock == self.clock
    }

    pub(super) fn both_clocks(self) -> BothClocks {
        (self.now(), unix_millis())
    }

    /// For a receipt that this run writes.
    pub fn stamp(self, tx: &Tx) -> Stamp {
        if tx.is_simulated() { Stamp { clock: WALL_CLOCK + 1, millis: 0 } } else { self.now() }
    }

    pub(crate) fn now(self) -> Stamp {
        Stamp { clock: self.clock, millis: millis_since_boot() }
    }
}

impl Stamp {
    pub(super) const BYTES: usize = 16;

    /// For a receipt that has no stamp, but only a Unix time at which it was to end.
    pub(super) fn unstamped(expires: i64) -> Stamp {
        Stamp { clock: WALL_CLOCK, millis: expires }
    }

    pub fn to_bytes(self) -> [u8; Stamp::BYTES] {
        (u128::from(self.clock) << 64 | u128::from(self.millis as u64)).to_le_bytes()
    }

    pub(super) fn from_bytes(bytes: [u8; Stamp::BYTES]) -> Stamp {
        let number = u128::from_le_bytes(bytes);
        Stamp { clock: (number >> 64) as u64, millis: number as i64 }
    }

    /// A reading of a clock that no node has.
    pub(crate) fn of_restore(attempt: u64) -> Stamp {
        Stamp { clock: attempt.max(WALL_CLOCK + 1), millis: 0 }
    }

    /// `None` if they are of two clocks.
    pub(super) fn is_before(self, other: Stamp) -> Option<bool> {
        (self.clock == other.clock).then_some(self.millis < other.millis)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sighting_is_a_term_old_only_by_both_clocks_of_one_boot() {
        let stamper = Stamper { clock: 1, horizon: Some((Stamp { clock: 1, millis: 500 }, 500)) };
        let is_old = |(clock, millis, unix)| stamper.has_outlived((Stamp { clock, millis }, unix));
        assert_eq!(
            [(1, 499, 499), (1, 500, 0), (1, 0, 500), (2, 0, 0)].map(is_old),
            [true, false, false, false]
        );
    }
}

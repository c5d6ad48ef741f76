//! When a token is forgotten. The library and the Redis layer share this rule.
//!
//! A receipt counts until *one* monotonic clock has measured the whole retention since it was written. It has a
//! [`Stamp`] from its writer's clock, so that node can tell. Any other node honours it for as long as it is stored.
//! The [sweeper](super::sweeper) times it from when it first sees it, in [`Sightings`], and then deletes it.
//!
//! Guests are too many to have a clock each among the sightings. So a guest *borrows* that of the member that welcomed
//! it, and counts on from there. Borrowers may differ by up to a retention, so the sweeper gives their receipts two.

use crate::body::Tx;
use crate::config::{Config, random_bytes};
use crate::encoding::envelope::unix_millis;
use crate::os::{boot_name, millis_since_boot};
use harbor_core::NodeId;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use std::collections::BTreeMap;
use std::sync::LazyLock;

/// Stands for the wall clock, by which releases before format 28 gave a receipt its end.
const WALL_CLOCK: u64 = 0;
/// The sightings of one clock are rounded up to so many steps in a retention, which keeps them few.
const STEPS: i64 = 8;

/// These bits are zero in the name of a borrowed clock. If they are in another's by chance, its receipts last longer.
const BORROWED_BITS: u64 = 0xffff;
/// No sound clock gains or loses more than one part in so many.
const MOST_DRIFT: i64 = 10_000;

/// One node's clock, and how long it keeps a token.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    clock: u64,
    millis: i64,
    borrowed: Option<BorrowedClock>,
}

/// A member's reading, and the guest's own two clocks when that came.
#[derive(Clone, Copy, Debug)]
struct BorrowedClock {
    stamp: Stamp,
    since_boot: i64,
    unix: i64,
}

/// A reading of a clock, which is that of one node in one boot of its machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    clock: u64,
    millis: i64,
}

/// For each clock, the last reading whose receipts have had their time.
pub(super) struct Horizon(BTreeMap<u64, i64>);

/// When other clocks' stamps were first seen. It is stored, so a new sweeper goes on where the last one was.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Sightings {
    /// By the sweeper's clock.
    now: Stamp,
    /// For a clock, and a time by the sweeper's, the latest stamp that had been seen by then.
    latest: BTreeMap<(u64, i64), i64>,
}

impl Retention {
    pub fn new(config: &Config, node: NodeId) -> Retention {
        static BOOT: LazyLock<Vec<u8>> =
            LazyLock::new(|| boot_name().unwrap_or_else(|| random_bytes::<16>().into()));
        // Machines that were cloned while they ran have one name for their boots.
        let clock = SipHasher13::new_with_keys(node.0.into(), 0).hash(&BOOT).max(WALL_CLOCK + 1);
        let millis = config.settings.token_retention().as_millis().min(1 << 60) as i64;
        Retention { clock, millis, borrowed: None }
    }

    /// A member has just read `stamp` from its clock.
    pub(super) fn of_guest(config: &Config, stamp: Stamp) -> Retention {
        let stamp = Stamp { clock: (stamp.clock & !BORROWED_BITS).max(BORROWED_BITS + 1), ..stamp };
        let borrowed = Some(BorrowedClock { stamp, since_boot: millis_since_boot(), unix: unix_millis() });
        Retention {
            clock: u64::from_le_bytes(random_bytes()) | 1,
            borrowed,
            ..Retention::new(config, NodeId(0))
        }
    }

    /// For a receipt that this run writes or finds.
    pub fn stamp(self, tx: &Tx) -> Stamp {
        if tx.is_simulated() { Stamp { clock: WALL_CLOCK + 1, millis: 0 } } else { self.now() }
    }

    /// Whether this node can tell by itself, at `now`, that a receipt has had its time.
    pub fn is_over(self, written: Stamp, now: Stamp) -> bool {
        written.clock == now.clock && !written.is_borrowed() && written.millis < now.millis - self.millis
    }

    pub(crate) fn now(self) -> Stamp {
        let own = Stamp { clock: self.clock, millis: millis_since_boot() };
        self.borrowed
            .and_then(|borrowed| borrowed.read(own.millis, unix_millis(), self.millis / 4))
            .unwrap_or(own)
    }

    pub fn millis(self) -> i64 {
        self.millis
    }
}

impl BorrowedClock {
    /// `None` if drift alone may have put it off by more than `most_error`. Also if the guest's two clocks disagree by
    /// that much, as they do after a pause of its machine.
    fn read(self, since_boot: i64, unix: i64, most_error: i64) -> Option<Stamp> {
        let elapsed = since_boot - self.since_boot;
        let is_close = elapsed / MOST_DRIFT <= most_error && (unix - self.unix - elapsed).abs() <= most_error;
        is_close.then(|| Stamp { millis: self.stamp.millis.saturating_add(elapsed), ..self.stamp })
    }
}

impl Stamp {
    pub(super) const BYTES: usize = 16;

    fn is_borrowed(self) -> bool {
        self.clock & BORROWED_BITS == 0
    }

    /// For a receipt that has no stamp, but only a Unix time at which it ends.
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

    /// A reading of a clock that no node has, so the sweeper times it from when it first sees it.
    pub(crate) fn of_restore(attempt: u64) -> Stamp {
        Stamp { clock: attempt.max(WALL_CLOCK + 1), millis: 0 }
    }

    /// `None` if they are of two clocks.
    pub(super) fn is_before(self, other: Stamp) -> Option<bool> {
        (self.clock == other.clock).then_some(self.millis < other.millis)
    }

    /// The one that ends a value.
    pub fn at_end_of(value: &[u8]) -> Option<Stamp> {
        value.last_chunk().copied().map(Stamp::from_bytes)
    }
}

impl Horizon {
    pub fn has_passed(&self, stamp: Stamp) -> bool {
        self.0.get(&stamp.clock).is_some_and(|&last| stamp.millis <= last)
    }
}

impl Sightings {
    pub fn is_empty(&self) -> bool {
        self.latest.is_empty()
    }

    /// If the clock is another than before, no time counts as having passed.
    pub fn advance(&mut self, now: Stamp) {
        if now.clock != self.now.clock {
            let shift = now.millis.saturating_sub(self.now.millis);
            let shifted =
                |((clock, seen), latest): ((u64, i64), i64)| ((clock, seen.saturating_add(shift)), latest);
            self.latest = std::mem::take(&mut self.latest).into_iter().map(shifted).collect();
        }
        self.now = now;
    }

    /// Whether a receipt's age can be told only by sightings.
    pub fn is_foreign(&self, stamp: Stamp) -> bool {
        ![WALL_CLOCK, self.now.clock].contains(&stamp.clock)
    }

    /// For a foreign stamp that was read before the last [`Sightings::advance`].
    pub fn note(&mut self, stamp: Stamp, retention: Retention) {
        let mut of_clock = self.latest.range((stamp.clock, i64::MIN)..=(stamp.clock, i64::MAX));
        if of_clock.all(|(_, &latest)| latest < stamp.millis) {
            let step = (retention.millis / STEPS).max(1);
            let seen = self.now.millis + if stamp.is_borrowed() { retention.millis } else { 0 };
            self.latest.insert((stamp.clock, (seen / step + 1) * step), stamp.millis);
        }
    }

    /// It also drops the sightings that say no more than a later one.
    pub fn horizon(&mut self, retention: Retention) -> Horizon {
        let due = self.now.millis - retention.millis - 1;
        let mut last = BTreeMap::from([(WALL_CLOCK, unix_millis()), (self.now.clock, due)]);
        for (&(clock, _), &latest) in self.latest.iter().filter(|((_, seen), _)| *seen <= due) {
            last.entry(clock).and_modify(|last| *last = latest.max(*last)).or_insert(latest);
        }
        self.latest.retain(|(clock, _), latest| last.get(clock).is_none_or(|last| *latest >= *last));
        Horizon(last)
    }

    /// After a whole pass over all keys, what was due when it `began` is gone.
    pub fn end_pass(&mut self, began: Stamp, retention: Retention) {
        self.latest.retain(|&(_, seen), _| seen >= began.millis - retention.millis);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbor_known_bugs::expect_failure;

    const RETENTION: Retention = Retention { clock: 1, millis: 800, borrowed: None };

    #[test]
    fn a_receipt_has_its_whole_time_though_another_borrower_of_its_clock_is_ahead() {
        let at = |millis| Stamp { clock: 1, millis };
        let ahead = Stamp { clock: BORROWED_BITS + 1, millis: 5000 };
        let mut sightings = Sightings::default();
        sightings.advance(at(0));
        sightings.note(ahead, RETENTION);
        // One that is a retention behind writes the same stamp at 800.
        for (millis, has_passed) in [(1600, false), (1800, true)] {
            sightings.advance(at(millis));
            assert_eq!(sightings.horizon(RETENTION).has_passed(ahead), has_passed);
        }
        assert!(!RETENTION.is_over(ahead, Stamp { millis: 9000, ..ahead }));
    }

    #[test]
    fn a_guest_stops_borrowing_once_it_may_be_far_off() {
        let borrowed = BorrowedClock { stamp: Stamp { clock: 0, millis: 70 }, since_boot: 10, unix: 1000 };
        assert_eq!(borrowed.read(15, 1005, 200).map(|stamp| stamp.millis), Some(75));
        assert_eq!(borrowed.read(15, 1300, 200), None);
        assert_eq!(borrowed.read(3_000_010, 3_001_000, 200), None);
    }

    #[test]
    fn a_receipt_has_its_whole_time_and_no_more_however_often_the_sweeper_moves() {
        let receipt = Stamp { clock: 99, millis: 5 };
        let (mut sightings, mut measured) = (Sightings::default(), 0);
        for (clock, start) in (1..).zip([0, 7_000_000, 30, 900_000, 0, 50_000]) {
            for millis in [start, start + 200] {
                sightings.advance(Stamp { clock, millis });
                sightings.note(receipt, RETENTION);
            }
            measured += 200;
            let horizon = sightings.horizon(RETENTION);
            assert_eq!(horizon.has_passed(receipt), measured > 900, "after {measured} ms");
            assert!(!horizon.has_passed(Stamp { millis: 6, ..receipt }));
        }
        sightings.end_pass(sightings.now, RETENTION);
        assert!(sightings.is_empty());
    }

    const PAUSE: i64 = 3 * RETENTION.millis;

    fn member_at(millis: i64) -> Stamp {
        Stamp { clock: u64::MAX, millis }
    }

    /// The stamp of a guest, so long after it has read this welcome.
    fn guest_at(welcome: Stamp, later: i64) -> Stamp {
        let clock = Retention::of_guest(&Config::new(Vec::new()), welcome).borrowed.unwrap();
        clock.read(clock.since_boot + later, clock.unix + later, RETENTION.millis / 4).unwrap()
    }

    /// The sweeper sees the `old` stamp, and so much later meets one that has just been written.
    #[track_caller]
    fn expect_kept(old: Stamp, later: i64, fresh: Stamp) {
        let mut sightings = Sightings::default();
        for (millis, stamp) in [(0, old), (later, fresh)] {
            sightings.advance(Stamp { clock: RETENTION.clock, millis });
            sightings.note(stamp, RETENTION);
        }
        assert!(!sightings.horizon(RETENTION).has_passed(fresh), "a new token is forgotten");
    }

    #[test]
    fn a_guest_that_has_read_its_welcome_late_keeps_its_tokens() {
        let (prompt, late) = (guest_at(member_at(PAUSE), 0), guest_at(member_at(0), 2000));
        expect_failure(830, "is forgotten", || expect_kept(prompt, 2000, late));
    }

    #[test]
    fn a_guest_keeps_its_tokens_though_its_members_clock_once_stood_still() {
        let (earlier, newcomer) = (guest_at(member_at(0), PAUSE), guest_at(member_at(0), 2000));
        expect_failure(831, "is forgotten", || expect_kept(earlier, 2000, newcomer));
    }

    #[test]
    fn a_member_whose_uptime_was_put_back_keeps_its_tokens() {
        expect_failure(832, "is forgotten", || expect_kept(member_at(PAUSE), 1000, member_at(1000)));
    }
}

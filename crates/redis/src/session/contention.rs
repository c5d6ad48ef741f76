//! What `WATCH` loops on this node are owed, if they go on with another connection.

use super::lateness::Lateness;
use super::watch_transaction::{Grip, WatchTransaction};
use crate::keyspace::KeySet;
use crate::resp::Arg;
use harbor::Mode;
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

const MEMORY: Duration = Duration::from_secs(1);
/// For a key on which loops keep failing, and do not retry on their own connections.
const LONGEST_MEMORY: Duration = Duration::from_secs(64);
const MOST_KEYS: usize = 1024;
/// So many failures on a key, each after the last had ceased to count, may be of one loop whose connection a pool lends between them.
const LAPSES: u32 = 5;
const LARGEST_CLAIM: usize = 8 << 10;

#[derive(Default)]
pub struct Contention {
    /// The keys on which an `EXEC` failed lately. A client with a pool retries on any connection.
    /// The second are those of read-only users, whose failures must not lock keys in the name of writers.
    recent: [Mutex<Memory>; 2],
    /// Turns that were still queued when their clients timed out, oldest first. If each new connection joined the
    /// line at its end, the line would fill with turns that nobody wants, and nobody would get to its head in time.
    left: Mutex<Vec<WatchTransaction>>,
    /// When a read-only user may next take a turn. Each such turn holds the lock, and is followed by a pause as long
    /// as itself. So however many of them there are, writers have half of the time.
    pub read_only_from: Arc<tokio::sync::Mutex<Duration>>,
}

#[derive(Default)]
struct Memory {
    by_key: HashMap<Arg, Failure>,
    /// Those that await a retry and have had to make room, by a short hash. Keys that share one may earn each other
    /// needless turns, but none is forgotten.
    by_hash: HashMap<u16, Blurred>,
}

/// What is left of several failures: since when they have gone on, and until when they earn what.
#[derive(Clone, Copy, Default)]
struct Blurred {
    since: Duration,
    at: Duration,
    until: Duration,
    pinned_until: Duration,
    lateness: Lateness,
}

/// What a failed attempt earns the next.
#[derive(Clone, Default)]
pub struct Claim {
    /// None, if they were too many for a node to remember.
    pub keys: Arc<KeySet>,
    pub grip: Grip,
    /// Whether it wrote before its `MULTI`.
    pub has_written: bool,
    /// Whether it waited for an item. Then the keys are only those that it watched.
    pub has_waited: bool,
    pub lateness: Lateness,
    /// Whether a pop has ended its turn, which had come to hold the list. Reads of further keys then stay out of it.
    pub reads_beside: bool,
}

struct Failure {
    at: Duration,
    claim: Claim,
    /// Until when some loop on this key is owed [`Grip::Pinned`]. A later failure of another loop must not hide that.
    pinned_until: Duration,
    /// Likewise, until when the claim's lateness may be another loop's.
    late_until: Duration,
    /// How many failures have come too late for the one before to earn a turn, and when the first of all came.
    lapses: u32,
    since: Duration,
    /// How many failures on this key have had no retry on their own connections, and since when some have not.
    unclaimed: usize,
    unclaimed_since: Duration,
    /// The earliest place that this key has among the keys of those failures.
    place: usize,
    /// Whether all were over [`LARGEST_CLAIM`]. Such keys have a memory of their own, since a few would fill the other.
    is_wide: bool,
}

impl Failure {
    /// Until when it earns a `WATCH` a turn. Those failures may all be of one loop, which backs off for longer each time.
    fn until(&self) -> Duration {
        let span = match self.unclaimed {
            _ if self.lapses >= LAPSES => self.at - self.since,
            0 => Duration::ZERO,
            _ => self.at - self.unclaimed_since,
        };
        self.at + (4 * span).clamp(MEMORY, LONGEST_MEMORY)
    }

    fn is_recent(&self, now: Duration) -> bool {
        now < self.until()
    }

    /// A full memory keeps those that earn a turn, and then those that await a retry: the first keys of each, and the newest.
    fn worth(&self, now: Duration) -> (bool, bool, Reverse<usize>, Duration) {
        (self.is_recent(now), self.unclaimed > 0, Reverse(self.place), self.at)
    }
}

impl Memory {
    fn blurred(&self, now: Duration, key: &[u8]) -> Option<&Blurred> {
        self.by_hash.get(&short_hash(key)).filter(|blurred| now < blurred.at + LONGEST_MEMORY)
    }

    fn blur(&mut self, now: Duration, key: &[u8], failure: &Failure) {
        let (since, until) = (failure.unclaimed_since, failure.until());
        let old = self.blurred(now, key).copied().unwrap_or(Blurred { since, ..Blurred::default() });
        let pinned_until = if failure.claim.grip == Grip::Pinned { until } else { Duration::ZERO };
        let blurred = Blurred {
            since: old.since.min(since),
            at: old.at.max(failure.at),
            until: old.until.max(until),
            pinned_until: old.pinned_until.max(pinned_until),
            lateness: failure.claim.lateness.max(if now < old.until {
                old.lateness
            } else {
                Lateness::default()
            }),
        };
        self.by_hash.insert(short_hash(key), blurred);
    }
}

fn short_hash(key: &[u8]) -> u16 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(key) as u16
}

impl Contention {
    /// Returns the keys under which it has noted this failure.
    pub fn note<'a>(
        &self,
        now: Duration,
        read_only: bool,
        watched: impl Iterator<Item = &'a Arg>,
        claim: &Claim,
    ) -> Vec<Arg> {
        let mut memory = self.recent[usize::from(read_only)].lock();
        let mut recent = std::mem::take(&mut memory.by_key);
        recent.retain(|_, failure| now < failure.at + LONGEST_MEMORY);
        let is_wide = claim.keys.weight() > LARGEST_CLAIM;
        let alike = recent.values().filter(|failure| failure.is_wide == is_wide);
        if alike.clone().count() >= MOST_KEYS {
            let mut worths = Vec::from_iter(alike.map(|failure| failure.worth(now)));
            let middle = *worths.select_nth_unstable(MOST_KEYS / 2).1;
            let surplus =
                recent.extract_if(|_, failure| failure.is_wide == is_wide && failure.worth(now) <= middle);
            for (key, failure) in surplus.filter(|(_, failure)| failure.unclaimed > 0) {
                memory.blur(now, &key, &failure);
            }
        }
        let keys = if is_wide { Arc::default() } else { claim.keys.clone() };
        let (claim, mut room) = (Claim { keys, ..claim.clone() }, LARGEST_CLAIM);
        let fits = |key: &&Arg| room.checked_sub(KeySet::weight_of(key)).map(|left| room = left).is_some();
        let watched = Vec::from_iter(watched.filter(fits).cloned());
        for (place, key) in watched.iter().enumerate() {
            let last = recent.get(key);
            let pinned_until = match claim.grip {
                Grip::Pinned => now + MEMORY,
                _ => last.map_or(Duration::ZERO, |last| last.pinned_until),
            };
            let (unclaimed, unclaimed_since, place) = match last {
                Some(last) if last.unclaimed > 0 => {
                    (last.unclaimed + 1, last.unclaimed_since.min(now), last.place.min(place))
                }
                _ => (1, memory.blurred(now, key).map_or(now, |blurred| blurred.since.min(now)), place),
            };
            let (lateness, late_until) = match last {
                Some(last) if now < last.late_until && last.claim.lateness > claim.lateness => {
                    (last.claim.lateness, last.late_until)
                }
                _ => (claim.lateness, now + MEMORY),
            };
            let (lapses, since) = last.map_or((0, now), |last| {
                (last.lapses + u32::from(!last.is_recent(now)), last.since.min(now))
            });
            let (claim, is_wide) =
                (Claim { lateness, ..claim.clone() }, is_wide && last.is_none_or(|last| last.is_wide));
            let failure = Failure {
                at: now,
                claim,
                pinned_until,
                late_until,
                lapses,
                since,
                unclaimed,
                unclaimed_since,
                place,
                is_wide,
            };
            recent.insert(key.clone(), failure);
        }
        memory.by_key = recent;
        watched
    }

    /// The connection whose failure was `noted` watches those keys again.
    pub fn note_retry(&self, read_only: bool, noted: &[Arg]) {
        for key in noted {
            if let Some(failure) = self.recent[usize::from(read_only)].lock().by_key.get_mut(key) {
                failure.unclaimed = failure.unclaimed.saturating_sub(1);
            }
        }
    }

    /// The strongest that any of these keys has earned.
    pub fn claim_for(&self, now: Duration, read_only: bool, keys: &[Arg]) -> Option<Claim> {
        let memory = self.recent[usize::from(read_only)].lock();
        let known =
            keys.iter().filter_map(|key| memory.by_key.get(key)).filter(|failure| failure.is_recent(now));
        let known = known.map(|it| {
            let lateness =
                if it.unclaimed > 0 { it.claim.lateness } else { it.claim.lateness.for_another_loop() };
            (Claim { lateness, ..it.claim.clone() }, it.pinned_until)
        });
        let mode = if read_only { Mode::Read } else { Mode::Write };
        let blurred = keys.iter().filter_map(|key| {
            let it = memory.blurred(now, key).filter(|it| now < it.until)?;
            let keys = Arc::new(KeySet::from_iter([(&key[..], mode)]));
            Some((Claim { keys, lateness: it.lateness, ..Claim::default() }, it.pinned_until))
        });
        let claims = Vec::from_iter(known.chain(blurred).map(|(claim, pinned_until)| Claim {
            grip: if now < pinned_until { Grip::Pinned } else { claim.grip },
            ..claim
        }));
        let lateness = claims.iter().map(|claim| claim.lateness).max()?;
        claims.into_iter().rev().max_by_key(|claim| claim.grip).map(|claim| Claim { lateness, ..claim })
    }

    pub fn leave(&self, turn: WatchTransaction) {
        turn.set_vacant(true);
        let mut left = self.left.lock();
        left.retain(|turn| !turn.has_ended());
        if left.len() < MOST_KEYS && turn.keys.weight() <= LARGEST_CLAIM {
            left.push(turn);
        }
    }

    pub fn adopt(&self, keys: &[Arg], is_long: bool) -> Option<WatchTransaction> {
        let mut left = self.left.lock();
        left.retain(|turn| !turn.has_ended());
        let place = left
            .iter()
            .position(|turn| turn.is_long() == is_long && keys.iter().all(|key| turn.keys.contains(key)))?;
        Some(left.remove(place)).inspect(|turn| turn.set_vacant(false))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_is_remembered_however_many_came_before() {
        let contention = Contention::default();
        let claim = Claim::default();
        for number in 0..3 * MOST_KEYS {
            let (now, keys) = (Duration::from_micros(number as u64), [Arg::from(number.to_string())]);
            contention.note(now, false, keys.iter(), &claim);
            assert!(contention.claim_for(now, false, &keys).is_some(), "failure {number} is forgotten");
            assert!(contention.recent[0].lock().by_key.len() <= MOST_KEYS);
        }
    }

    #[test]
    fn wide_failures_do_not_push_out_one_that_awaits_its_retry() {
        let claim = Claim::default();
        for (width, are_retried) in [(120, true), (120, false), (10, true)] {
            let (contention, hot) = (Contention::default(), [Arg::from("hot".to_owned())]);
            contention.note(Duration::ZERO, false, hot.iter(), &claim);
            for number in 1..200 {
                let keys = Vec::from_iter((0..width).map(|key| Arg::from(format!("{number}:{key}"))));
                let noted = contention.note(Duration::from_millis(4 * number), false, keys.iter(), &claim);
                contention.note_retry(false, if are_retried { &noted } else { &[] });
            }
            let kept = contention.claim_for(Duration::from_millis(800), false, &hot);
            assert!(kept.is_some(), "failures on {width} keys pushed it out");
        }
    }

    #[test]
    fn failures_that_were_retried_on_other_connections_push_out_none_that_awaits_its_retry() {
        let claim = |keys: &[Arg]| {
            let keys = Arc::new(KeySet::from_iter(keys.iter().map(|key| (&key[..], harbor::Mode::Write))));
            Claim { keys, ..Claim::default() }
        };
        for (width, gap) in [(120, Duration::from_millis(20)), (2, Duration::from_millis(4))] {
            let contention = Contention::default();
            let fail = |now, keys: &[Arg]| contention.note(now, false, keys.iter(), &claim(keys));
            let ours = ["audit", "ship"].map(|key| Arg::from(key.to_owned()));
            let failed_at = gap * 900;
            for now in (0..).map(|number| gap * number).take_while(|&now| now < failed_at + MEMORY) {
                fail(now, &Vec::from_iter((0..width).map(|key| Arg::from(format!("{now:?}:{key}")))));
                if now == failed_at {
                    fail(now, &ours);
                }
                let is_kept = contention.claim_for(now, false, &ours[1..]).is_some();
                assert!(is_kept || now < failed_at, "failures on {width} keys pushed it out");
            }
        }
    }

    #[test]
    fn many_fresh_failures_do_not_push_out_one_that_backs_off() {
        let claim = Claim::default();
        let (contention, hot) = (Contention::default(), [Arg::from("hot".to_owned())]);
        let again = Duration::from_millis(1500);
        contention.note(Duration::ZERO, false, hot.iter(), &claim);
        for number in 1..75 {
            let keys = Vec::from_iter((0..60).map(|key| Arg::from(format!("{number}:{key}"))));
            contention.note(Duration::from_millis(20 * number), false, keys.iter(), &claim);
        }
        contention.note(again, false, hot.iter(), &claim);
        let is_kept = contention.claim_for(2 * again, false, &hot).is_some();
        assert!(is_kept, "it is forgotten");
    }
}

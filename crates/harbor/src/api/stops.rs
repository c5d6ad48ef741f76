//! Lets a program that only ever runs for moments reuse a token. Its [sweeper](super::sweeper) never gets far enough.
//!
//! A lone member notes when it stops, in a file. It has then answered all that it ever will of what it has stamped. If it starts
//! a term later, by both its clocks, it ignores those receipts of the library's. A note that is lost only lengthens their time.
//!
//! Invariant: a term counts from after the commit, as in [ageing](super::ageing).

use super::ageing::with_slack;
use super::stamp::{Stamp, Stamper};
use crate::disk::Directory;
use crate::encoding::envelope::unix_millis;
use crate::runtime::Runtime;
use std::time::Duration;

/// About so many stops are kept of each term.
const STEPS: i64 = 16;
const MOST_STOPS: usize = 64;

/// The monotonic one, and the Unix time.
type BothClocks = (Stamp, i64);

/// Those of one clock, in order, as seen at `now`.
struct Stops {
    stops: Vec<BothClocks>,
    now: BothClocks,
    term: i64,
}

/// The latest stamp whose receipts have had their time.
pub(super) fn horizon(runtime: &Runtime, stamper: Stamper) -> Option<Stamp> {
    let stops = Stops::read(&*runtime.directory.upgrade()?, runtime, stamper);
    stops.last_over().map(|place| stops.stops[place].0)
}

/// Only for a node that has no transaction of the user's left to acknowledge.
pub(super) fn note(directory: &Directory, runtime: &Runtime, stamper: Stamper) {
    // Other members could still commit what it has sent them.
    if runtime.view().is_some_and(|view| view.members.len() == 1 && view.root == runtime.id) {
        _ = directory.write_stops(&Stops::read(directory, runtime, stamper).with_now());
        // No later receipt may have the same stamp.
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    crc32fast::hash(bytes).to_le_bytes()
}

impl Stops {
    fn read(directory: &Directory, runtime: &Runtime, stamper: Stamper) -> Stops {
        let file = directory.read_stops().unwrap_or_default();
        Stops::new(&file, (stamper.now(), unix_millis()), runtime.config.settings.token_retention())
    }

    fn new(file: &[u8], now: BothClocks, retention: Duration) -> Stops {
        let sound = file.split_last_chunk().filter(|(bytes, sum)| checksum(bytes) == **sum);
        let mut stops: Vec<BothClocks> =
            sound.and_then(|(bytes, _)| postcard::from_bytes(bytes).ok()).unwrap_or_default();
        stops.retain(|&(stop, _)| now.0.is_before(stop) == Some(false));
        Stops { stops, now, term: with_slack(retention).as_millis().try_into().unwrap_or(i64::MAX) }
    }

    fn last_over(&self) -> Option<usize> {
        self.stops.iter().rposition(|&stop| self.since(stop) > self.term)
    }

    fn since(&self, (stamp, unix): BothClocks) -> i64 {
        self.now.0.millis.saturating_sub(stamp.millis).min(self.now.1.saturating_sub(unix))
    }

    /// The next file.
    fn with_now(mut self) -> Vec<u8> {
        self.stops.drain(..self.last_over().unwrap_or(0).max(self.stops.len().saturating_sub(MOST_STOPS)));
        if matches!(self.stops[..], [.., earlier, _] if self.since(earlier) < self.term / STEPS) {
            self.stops.pop();
        }
        self.stops.push(self.now);
        let bytes = postcard::to_stdvec(&self.stops).expect("numbers can be serialized");
        [&bytes[..], &checksum(&bytes)].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(file: &[u8], clock: u64, millis: i64, unix: i64) -> Stops {
        Stops::new(file, (Stamp { clock, millis }, unix), Duration::from_millis(640))
    }

    #[test]
    fn a_stop_is_over_only_by_both_clocks_and_a_sound_file() {
        let mut file = at(&[], 1, 1000, 1000).with_now();
        assert_eq!(at(&file, 1, 1651, 1651).last_over(), Some(0));
        for (clock, millis, unix) in [(1, 1650, 9000), (1, 9000, 1650), (2, 9000, 9000), (1, 0, 9000)] {
            assert_eq!(at(&file, clock, millis, unix).last_over(), None);
        }
        file[3] ^= 1;
        assert_eq!(at(&file, 1, 9000, 9000).last_over(), None);
    }

    #[test]
    fn frequent_stops_keep_the_file_small_and_the_horizon_near() {
        let mut file = Vec::new();
        for now in 0..3000 {
            let stops = at(&file, 1, now, now);
            let age = stops.last_over().map(|place| stops.since(stops.stops[place]));
            assert!(now <= 650 || age.is_some_and(|age| (651..700).contains(&age)), "{age:?} at {now}");
            assert!(stops.stops.len() < 40);
            file = stops.with_now();
        }
    }
}

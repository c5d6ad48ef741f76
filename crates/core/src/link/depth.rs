//! How many bytes of large work may be under way on a path: half as many again as it moves in its shortest round trip.
//!
//! A link is one queue, and so is the log. More would go no faster. They would only stand in that queue, ahead of small work,
//! which can pass them as long as they wait outside it. `journal/large-values.md` has the measurements.

use std::time::Duration;

/// The least depth is this part of a window, which is a packet. So a link that is deep always has a receipt to come.
const LEAST_PART: usize = 16;

#[derive(Default)]
pub(crate) struct PathDepth {
    /// By how much it is less than a window. A path that has shown no queue gets all of one.
    cut_bytes: u32,
    /// Zero until something has been timed.
    shortest_us: u32,
}

impl PathDepth {
    /// Any room is room for one more, however large.
    pub fn has_room(&self, window_bytes: usize, under_way: usize) -> bool {
        under_way + (self.cut_bytes as usize) < window_bytes
    }

    /// So many `bytes` have arrived, which set out behind so many `ahead`.
    pub fn note_trip(&mut self, window_bytes: usize, ahead: usize, bytes: usize, took: Duration) {
        let took_us = u32::try_from(took.as_micros()).unwrap_or(u32::MAX).max(1);
        let (least, was) = (window_bytes / LEAST_PART, window_bytes - self.cut_bytes as usize);
        let has_queued = ahead >= least;
        if self.shortest_us == 0 || took_us < self.shortest_us {
            self.shortest_us = took_us;
        } else if !has_queued {
            // A path that has become slower looks like a queue. The depth then falls to its least, and this is the way back.
            self.shortest_us += (took_us - self.shortest_us) / 8;
        }
        let fits =
            ((ahead + bytes) as u64 * 3 / 2 * u64::from(self.shortest_us) / u64::from(took_us)) as usize;
        let depth = if has_queued && fits < was { (3 * was + fits) / 4 } else { fits.max(was) };
        self.cut_bytes = window_bytes.saturating_sub(depth.max(least)) as u32;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// The mebibytes under way in the end, on a path that takes a millisecond for each.
    fn settle(depth: &mut PathDepth, round_trip_ms: usize) -> usize {
        let under_way =
            |depth: &PathDepth| (1..).find(|count| !depth.has_room(16 * MIB, count * MIB)).unwrap();
        for _ in 0..100 {
            let count = under_way(depth);
            let took = Duration::from_millis(count.max(round_trip_ms) as u64);
            depth.note_trip(16 * MIB, (count - 1) * MIB, MIB, took);
        }
        under_way(depth)
    }

    #[test]
    fn a_path_is_kept_full_and_no_more_though_its_round_trip_changes() {
        let mut depth = PathDepth::default();
        depth.note_trip(16 * MIB, 0, MIB, Duration::from_millis(2));
        assert!((2..=4).contains(&settle(&mut depth, 2)));
        assert!(settle(&mut depth, 80) >= 15);
        assert!(settle(&mut depth, 2) >= 2);
    }
}

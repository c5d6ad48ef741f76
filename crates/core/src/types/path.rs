//! When a driver should send small segments, since the path to a peer may lose large ones with no word.
//!
//! A wrong MTU does that. The connection opens, carries small packets, and times out at the first large one, as would
//! every one after it. So after a timeout the link sends small segments for a while. A partition looks the same at
//! first, and small segments cost processor time, so the first while is short.

use super::Time;
use std::time::Duration;

const FIRST_TERM: Duration = Duration::from_secs(15);
const LATER_TERM: Duration = Duration::from_secs(600);

/// What a driver knows of one link's path, in the direction in which it sends.
#[derive(Clone, Copy, Default)]
pub struct LinkPath {
    small_until: Option<Time>,
}

impl LinkPath {
    /// With its headers it fits the least MTU of IPv6.
    pub const SMALL_SEGMENT: usize = 1024;

    /// A connection has timed out. Unless it `had_opened`, small segments fare no better.
    pub fn note_timeout(&mut self, now: Time, had_opened: bool) {
        let recurs = self.small_until.is_some_and(|until| now < until + LATER_TERM);
        self.small_until = had_opened.then(|| now + if recurs { LATER_TERM } else { FIRST_TERM });
    }

    pub fn needs_small_segments(&self, now: Time) -> bool {
        Some(now) < self.small_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_segments_are_soon_tried_again_unless_they_have_failed_twice() {
        let (mut path, again) = (LinkPath::default(), Time(0) + FIRST_TERM);
        path.note_timeout(Time(0), true);
        assert!(path.needs_small_segments(Time(0)) && !path.needs_small_segments(again));
        path.note_timeout(again, true);
        assert!(
            path.needs_small_segments(again + FIRST_TERM) && !path.needs_small_segments(again + LATER_TERM)
        );
    }

    #[test]
    fn a_long_partition_leaves_segments_large() {
        let mut path = LinkPath::default();
        path.note_timeout(Time(0), true);
        path.note_timeout(Time(1), false);
        assert!(!path.needs_small_segments(Time(1)));
    }
}

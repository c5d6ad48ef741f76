//! When a driver should send small segments, since the path to a peer may lose large ones with no word.
//!
//! A wrong MTU does that. The connection opens, carries small packets, and times out at the first large one, as would
//! every one after it. So after a timeout the link sends small segments, until a trial has shown whether it must. A
//! partition looks the same at first and may get no trial, and small segments cost processor time, so that guess soon lapses.

use super::Time;
use super::packet::Lane;
use std::time::Duration;

const TERM: Duration = Duration::from_secs(15);

/// What a driver must do at the end of a trial.
#[derive(Clone, Copy, Debug)]
pub struct TrialEnd {
    /// For [`LinkPath::note_trial`] on both lanes for work, unless the trial has shown nothing.
    pub needs_small_segments: Option<bool>,
    /// Break the data link. It is stuck at a large packet, and behind a proxy it may never time out.
    pub is_stuck: bool,
}

/// What a driver knows of one link's path, in the direction in which it sends.
#[derive(Clone, Copy, Default)]
pub struct LinkPath {
    guessed_until: Option<Time>,
    has_failed_trial: bool,
}

impl LinkPath {
    /// With its headers it fits the least MTU of IPv6.
    pub const SMALL_SEGMENT: usize = 1024;

    /// A connection has timed out. Unless it `had_opened`, small segments fare no better.
    pub fn note_timeout(&mut self, now: Time, had_opened: bool) {
        self.guessed_until = had_opened.then(|| now + TERM);
    }

    pub fn note_trial(&mut self, needs_small_segments: bool) {
        *self = LinkPath { guessed_until: None, has_failed_trial: needs_small_segments };
    }

    pub fn needs_small_segments(&self, now: Time, lane: Lane) -> bool {
        match lane {
            Lane::Control | Lane::Data => self.has_failed_trial || Some(now) < self.guessed_until,
            Lane::Trial => false,
            Lane::TrialInSegments => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_segments_are_soon_tried_again_unless_they_have_failed_a_trial() {
        let (mut path, later) = (LinkPath::default(), Time(0) + TERM);
        path.note_timeout(Time(0), true);
        assert!(
            path.needs_small_segments(Time(0), Lane::Data) && !path.needs_small_segments(later, Lane::Data)
        );
        path.note_trial(true);
        assert!(path.needs_small_segments(later + 1000 * TERM, Lane::Data));
        path.note_trial(false);
        assert!(!path.needs_small_segments(Time(0), Lane::Data));
    }

    #[test]
    fn a_long_partition_leaves_segments_large() {
        let mut path = LinkPath::default();
        path.note_timeout(Time(0), true);
        path.note_timeout(Time(1), false);
        assert!(!path.needs_small_segments(Time(1), Lane::Data));
    }
}

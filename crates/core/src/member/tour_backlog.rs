//! How far the tour has fallen behind, as a member sees it. The driver leaves more of the machine spare if it
//! has.
//!
//! The sign is a turn that waited long, and then takes a handoff. A stall makes turns late but brings no
//! handoff, and a storm or one slow object makes too few of them.

use crate::types::settings::Settings;
use std::time::Duration;

/// It remembers about this many turns. Each member's late ones come together, once a lap.
const MEMORY: f64 = 512.0;
/// The shares of such turns at which the backlog begins, and at which it is full.
const SLIGHT: f64 = 0.01;
const FULL: f64 = 0.04;

#[derive(Default)]
pub(super) struct TourBacklog {
    share: f64,
}

impl TourBacklog {
    pub fn note_grant(&mut self, settings: &Settings, waited: Duration, is_handed_off: bool) {
        if !settings.optimizations.tour_backlog {
            return;
        }
        let is_late = waited > Duration::from_millis(100) + settings.timing.widest_rtt * 12;
        self.share += (f64::from(u8::from(is_late && is_handed_off)) - self.share) / MEMORY;
    }

    /// From 0 to 1.
    pub fn get(&self) -> f64 {
        ((self.share - SLIGHT) / (FULL - SLIGHT)).clamp(0.0, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_lap_is_a_backlog_and_a_stall_or_a_storm_is_not() {
        let after = |turns: usize, is_handed_off: fn(usize) -> bool| {
            let mut tour_backlog = TourBacklog::default();
            (0..turns).for_each(|turn| {
                tour_backlog.note_grant(
                    &Settings::new(Default::default(), Vec::new()),
                    Duration::from_secs(1),
                    is_handed_off(turn),
                )
            });
            tour_backlog.get()
        };
        assert_eq!(
            [after(500, |turn| turn % 10 == 0), after(500, |_| false), after(5, |_| true)],
            [1.0, 0.0, 0.0]
        );
    }
}

//! The scheduler's limits. They follow from the settings, and nothing that is measured moves them.

use crate::types::messages::{Level, Request};
use crate::types::settings::Settings;
use std::time::Duration;

/// The trip for which the other constants were chosen: three sites, 4 ms apart.
const USUAL_TRIP: Duration = Duration::from_millis(10);

pub(super) struct Scales {
    /// An object goes on tour if its writes come closer together than this.
    pub hot_gap: Duration,
    /// For how long one leg of the tour keeps the hottest object busy.
    pub leg: Duration,
    /// A wait queue is full once its bodies will take this long.
    pub work: Duration,
    /// A round is waited for at least this long.
    pub patience: Duration,
    /// For how long others may keep a wait queue full, before those parked under it join regardless.
    pub overtaking: Duration,
    /// Shorter bodies do not go in bundles: their objects' moves matter more, and rounds are better at those.
    pub bundled_body: Duration,
    /// So many may wait for a round, before newcomers wait in the lobby.
    pub crowd: usize,
    lag: Duration,
}

impl Scales {
    pub fn new(settings: &Settings, level: Level) -> Scales {
        // Up to the root and down, and then the objects from another site.
        let trip = settings.timing.widest_rtt * 3 / 2 + Duration::from_millis(4);
        let distance = trip.div_duration_f32(USUAL_TRIP).max(1.0);
        // What a lower vertex admits moves only within a site, so distant sites make none of it hot.
        let moves = if level == Level::Root { distance } else { 1.0 };
        Scales {
            hot_gap: USUAL_TRIP.mul_f32(moves) / 2,
            leg: USUAL_TRIP.mul_f32(moves) * 4 / 5,
            work: trip * 2,
            patience: trip * 2 * settings.limits.round_patience,
            overtaking: trip * 100,
            bundled_body: trip / 8,
            crowd: (settings.limits.line as f32 * moves) as usize,
            lag: trip * 2 + USUAL_TRIP,
        }
    }

    /// Whether its member is on a slow link.
    pub fn lags(&self, request: &Request) -> bool {
        self.is_slow_link(request.lag_us)
    }

    pub fn is_slow_link(&self, lag_us: u32) -> bool {
        Duration::from_micros(lag_us.into()) > self.lag
    }
}

//! The scheduler's limits. They follow from the settings, and nothing that is measured moves them.

use crate::types::messages::{Level, Request};
use crate::types::settings::Timing;
use std::time::Duration;

/// The trip for which the other constants were chosen: three sites, 4 ms apart.
const USUAL_TRIP: Duration = Duration::from_millis(10);
/// The most visits of hot objects in a lap. A longer lap serves more for each move between cells, but holds its other
/// objects for longer. With no bound, a backlog makes ever more objects hot, and the ring never works it off.
const LAP: f32 = 2400.0;
/// So many writers make a long wait queue. Delay lengthens queues, so a low limit feeds itself. But where moves are
/// slow, an object has a queue before its rate can be told from chance: so the limit falls steeply with distance.
/// But two writers often meet by chance, so it stays at three until sites are some 50 ms apart.
const LONG_QUEUE: f32 = 24.0;

pub(super) struct Scales {
    /// An object is hot if its writes come closer together than this.
    pub hot_gap: Duration,
    /// Or if this many counted writers are in its wait queue.
    pub long_queue: u32,
    /// The most visits of hot objects in a batch, for each of its cells.
    pub batch: usize,
    /// A wait queue is full once its bodies will take this long. The ring waits at least as long for a batch.
    pub work: Duration,
    /// For how long others may keep a wait queue full, before those parked under it join regardless.
    pub overtaking: Duration,
    /// Shorter bodies do not go in bundles: their objects' moves matter more, and the ring is better at those.
    pub bundled_body: Duration,
    lag: Duration,
}

impl Scales {
    pub fn new(timing: &Timing, cells: usize, level: Level) -> Scales {
        // Up to the root and down, and then the objects from another site.
        let trip = timing.widest_rtt * 3 / 2 + Duration::from_millis(4);
        let distance = trip.div_duration_f32(USUAL_TRIP).max(1.0);
        // What a lower vertex admits moves only within a site, so distant sites make none of it hot.
        let moves = if level == Level::Root { distance } else { 1.0 };
        Scales {
            hot_gap: USUAL_TRIP.mul_f32(moves) * 2,
            long_queue: ((LONG_QUEUE / moves.powi(2)) as u32).max(((LONG_QUEUE / moves) as u32).clamp(2, 3)),
            batch: (LAP * distance / cells as f32).ceil() as usize,
            work: trip * 2,
            overtaking: trip * 100,
            bundled_body: trip / 8,
            lag: trip * 2 + USUAL_TRIP,
        }
    }

    /// Whether a few counted turns will find the long queues. Where two or three writers make one, there are too many.
    pub fn is_sample_enough(&self) -> bool {
        self.long_queue > 3
    }

    /// Whether its member is on a slow link.
    pub fn lags(&self, request: &Request) -> bool {
        self.is_slow_link(request.lag_us)
    }

    pub fn is_slow_link(&self, lag_us: u32) -> bool {
        Duration::from_micros(lag_us.into()) > self.lag
    }
}

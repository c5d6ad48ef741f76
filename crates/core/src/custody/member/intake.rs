//! Whether to accept another transaction.
//!
//! A queue adds waiting and no capacity. But a burst, a hot object or a view change makes a queue that soon
//! drains, and must be accepted. Overload differs in that even the *quickest* commits are slow, and stay so.
//! Then the member holds no more transactions than it commits in a moment, and refuses the rest.

use crate::Time;
use crate::io::Io;
use std::time::Duration;

/// Writes that are recorded and not yet durable, at most.
const MAX_BYTES: usize = 64 << 20;
const PERIOD: Duration = Duration::from_millis(500);
/// Overload begins when nothing in a whole period commits faster than this.
const OVERLOADED: Duration = Duration::from_secs(1);
/// From then on, the wait to aim for.
const TARGET: Duration = Duration::from_millis(400);
const LEAST_WINDOW: usize = 32;

#[derive(Default)]
pub(super) struct Intake {
    /// How many may be open. `None` when there is no overload.
    window: Option<usize>,
    bytes: usize,
    /// Waits are counted from the start of the session, since those before it say nothing of load.
    session_began: Time,
    period_began: Time,
    commits: usize,
    quickest: Option<Duration>,
    refused: bool,
}

impl Intake {
    pub fn has_room(&mut self, io: &Io, open: usize) -> bool {
        let room = open < self.window.unwrap_or(usize::MAX).min(io.settings.limits.open_txns);
        self.refused |= !room;
        room && self.bytes < MAX_BYTES
    }

    pub fn restart(&mut self, now: Time) {
        self.session_began = now;
    }

    /// A wait for a hot object says nothing of this node's load, and the scheduler bounds that line itself.
    pub fn note_commit(&mut self, now: Time, submitted: Time, hot: bool) {
        let waited = now - submitted.max(self.session_began);
        self.commits += 1;
        if !hot {
            self.quickest = Some(self.quickest.map_or(waited, |quickest| quickest.min(waited)));
        }
    }

    pub fn note_bytes_recorded(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    pub fn note_bytes_settled(&mut self, bytes: usize) {
        self.bytes -= bytes;
    }

    pub fn review(&mut self, io: &mut Io) {
        let elapsed = io.now - self.period_began;
        if elapsed < PERIOD || self.commits == 0 {
            return;
        }
        let quickest = self.quickest.unwrap_or_default();
        let sustainable = (self.commits as f64 * TARGET.div_duration_f64(elapsed)) as usize;
        self.window = match self.window {
            None if quickest < OVERLOADED => None,
            Some(_) if quickest < TARGET && !self.refused => None,
            Some(window) if quickest < TARGET / 2 => Some(window + window / 2),
            _ => {
                io.reached("member: overload narrows the intake");
                Some(sustainable.max(LEAST_WINDOW))
            }
        };
        (self.period_began, self.commits, self.quickest, self.refused) = (io.now, 0, None, false);
    }
}

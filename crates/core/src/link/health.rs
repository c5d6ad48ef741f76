//! How each data link is doing, fed by every packet, and the one question that is ever put to it.
//!
//! A part that waits for a peer [watches](super::Outbox::watch) it. If the peer has been quiet it is sent a
//! *probe*, which it echoes. Silence counts from an unanswered probe, so a node that was itself stalled accuses
//! nobody. A probe also shows either end any gap in the link, and its echo times it. What to do about a silent
//! peer is for each part to say: fence it, log without it, or end the view.

use crate::types::settings::Timing;
use crate::types::{Incarnation, Time};
use std::time::Duration;

#[derive(Default)]
pub(super) struct Health {
    pub heard: Time,
    /// The one that sent the last packet.
    pub process: Option<Incarnation>,
    /// Since the first probe that nothing has followed.
    silence: Option<Silence>,
    pub speed: LinkSpeed,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct LinkSpeed {
    /// The last two.
    round_trips: [Duration; 2],
}

impl LinkSpeed {
    pub fn last_round_trip(&self) -> Duration {
        self.round_trips[0]
    }

    /// One long round trip is chance.
    pub fn round_trip(&self) -> Duration {
        self.round_trips[0].min(self.round_trips[1])
    }
}

struct Silence {
    span: Duration,
    looked: Time,
    probed: Time,
}

impl Health {
    pub fn note_round_trip(&mut self, took: Duration) -> LinkSpeed {
        self.speed.round_trips = [took, self.speed.round_trips[0]];
        self.speed
    }

    /// No probe of the last view will be answered.
    pub fn enter_view(&mut self) {
        self.silence = None;
    }

    pub fn hear(&mut self, now: Time) {
        (self.heard, self.silence) = (now, None);
    }

    pub fn is_probed(&self) -> bool {
        self.silence.is_some()
    }

    /// Returns how long the peer has been silent, and whether to probe it now. An answer may be behind large
    /// values, so a link that was `busy_at` some time was not silent then.
    pub fn look(&mut self, now: Time, timing: &Timing, busy_at: Time, after: Duration) -> (Duration, bool) {
        if busy_at > self.heard {
            self.hear(busy_at);
        }
        let Some(silence) = &mut self.silence else {
            self.silence = (now - self.heard >= after).then_some(Silence {
                span: Duration::ZERO,
                looked: now,
                probed: now,
            });
            return (Duration::ZERO, self.silence.is_some());
        };
        // A pause of this node's own counts for one period at most.
        silence.span += (now - std::mem::replace(&mut silence.looked, now)).min(timing.probe_period());
        let is_due = now - silence.probed >= timing.probe_period();
        if is_due {
            silence.probed = now;
        }
        (silence.span, is_due)
    }
}

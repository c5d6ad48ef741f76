//! Keeps members on very slow links from jamming everybody's lines.
//!
//! Each of their turns keeps its objects for a round trip. If they ask for more such turns than fit, lines grow
//! without limit, and move so slowly that no object looks hot. So for a spell after any long wait their requests
//! are refused, and so are those of their turns, already in line, that others wait for. The lines then empty, and
//! the tours catch up. What is parked holds nobody up, but its client is not left to wait for long either.
//! `journal/slow-nodes.md` has the measurements.

use super::roster::Seat;
use crate::Time;
use crate::custody::Request;
use crate::io::Io;
use crate::table::Map;
use std::time::Duration;

// All in turn deadlines.
/// A turn that waits so long for others is a sign of a jam.
const JAM: u32 = 2;
const SPELL: u32 = 10;
/// A transaction is stale at this age, which outlasts a laggard's rest.
const STALE: u32 = 20;

#[derive(Default)]
pub(super) struct Curfew {
    until: Time,
    /// When each slow member last had a request let through. Each gets one in a spell.
    let_through: Map<Seat, Time>,
}

impl Curfew {
    /// Anyone's turn is over, and took this long, its body and its own round trip aside. All hubs so see one jam.
    pub fn note_wait(&mut self, io: &Io, wait: Duration) {
        if is_long(io, wait) {
            self.until = io.now + io.settings.timing.turn_deadline * SPELL;
        }
    }

    /// Whether to refuse a slow member's request.
    pub fn bars(&mut self, io: &Io, seat: Seat, request: &Request) -> bool {
        let last = self.let_through.entry(seat).or_insert(io.now);
        let barred = io.now < self.until
            && request.is_for_client()
            && io.now - *last < io.settings.timing.turn_deadline * SPELL;
        if !barred {
            *last = io.now;
        }
        barred
    }

    /// Whether a slow member's turn that could be granted now must give way to any who wait behind it.
    pub fn must_give_way(&self, io: &Io, request: &Request, admitted: Time) -> bool {
        request.is_for_client() && (io.now < self.until || is_long(io, io.now - admitted))
    }
}

/// Whether a slow member's request, wherever it waits, is to wait no longer. Age alone is no reason: where nothing
/// is in its way, a body may take as many slow trips as it needs.
pub(super) fn is_stale(io: &Io, request: &Request, opened: Time) -> bool {
    let waited = io.now - opened;
    let age = waited + Duration::from_micros(request.age_us);
    request.is_for_client() && is_long(io, waited) && age > io.settings.timing.turn_deadline * STALE
}

fn is_long(io: &Io, wait: Duration) -> bool {
    wait > io.settings.timing.turn_deadline * JAM
}

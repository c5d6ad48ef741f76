//! Keeps members on very slow links from jamming everybody's lines.
//!
//! Each of their turns keeps its objects for a round trip. If they ask for more such turns than fit, lines grow
//! without limit, and move so slowly that no object looks hot. So a slow member's turn is refused if it has waited
//! too long, which bounds the lines. And for a spell after any long wait all their requests are, so that the lines
//! empty and the tours catch up. `journal/slow-nodes.md` has the measurements.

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
/// How long a turn may wait in line, and how long in all. The second outlasts a laggard's rest.
const IN_LINE: u32 = 5;
const IN_ALL: u32 = 20;

#[derive(Default)]
pub(super) struct Curfew {
    until: Time,
    /// When each slow member last had a request let through. Each gets one in a spell.
    let_through: Map<Seat, Time>,
}

impl Curfew {
    /// Anyone's turn is over, and took this long, its body and its own round trip aside. All hubs so see one jam.
    pub fn note_wait(&mut self, io: &Io, wait: Duration) {
        if wait > io.settings.timing.turn_deadline * JAM {
            self.until = io.now + io.settings.timing.turn_deadline * SPELL;
        }
    }

    /// Whether to refuse a slow member's request.
    pub fn bars(&mut self, io: &Io, seat: Seat, request: &Request) -> bool {
        let last = self.let_through.entry(seat).or_insert(io.now);
        let barred = io.now < self.until
            && may_refuse(request)
            && io.now - *last < io.settings.timing.turn_deadline * SPELL;
        if !barred {
            *last = io.now;
        }
        barred
    }
}

/// Whether a slow member's turn, which could be granted now, is to be refused.
pub(super) fn is_too_late(io: &Io, request: &Request, opened: Time, admitted: Time) -> bool {
    let deadline = io.settings.timing.turn_deadline;
    may_refuse(request) && (io.now - admitted > deadline * IN_LINE || io.now - opened > deadline * IN_ALL)
}

/// One that has been retried was promised an end.
fn may_refuse(request: &Request) -> bool {
    request.retries == 0
}

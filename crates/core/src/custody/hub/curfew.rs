//! Keeps members on very slow links from jamming everybody's lines.
//!
//! Each of their turns keeps its objects for a round trip. If they ask for more such turns than fit, lines grow
//! without limit, and move so slowly that no object looks hot. So for a spell after any long wait their requests
//! stay in the lobby, and those of their turns, already in line, that others wait for go back there. The lines then
//! empty, and the tours catch up. In each spell one request is let through, and an old one keeps its turn, so none starves.
//! `journal/slow-nodes.md` has the measurements.

use crate::Time;
use crate::custody::Request;
use crate::io::Io;
use std::time::Duration;

// All in turn deadlines.
/// A turn that waits so long for others is a sign of a jam.
const JAM: u32 = 2;
const SPELL: u32 = 10;
/// A transaction of this age gives way no more.
const OLD: u32 = 100;

#[derive(Default)]
pub(super) struct Curfew {
    until: Time,
    /// When a slow member's request may next be let through, jam or no jam.
    next_exception: Time,
}

impl Curfew {
    /// Anyone's turn is over, and took this long, its body and its own round trip aside. All hubs so see one jam.
    pub fn note_wait(&mut self, io: &Io, wait: Duration) {
        if is_long(io, wait) {
            self.until = io.now + io.settings.timing.turn_deadline * SPELL;
        }
    }

    /// Whether slow members' requests must stay in the lobby for now.
    pub fn is_on(&self, now: Time) -> bool {
        now < self.until && now < self.next_exception
    }

    /// A slow member's request leaves the lobby.
    pub fn let_through(&mut self, io: &mut Io) {
        if io.now < self.until {
            io.reached("hub: a slow member is under curfew");
            self.next_exception = io.now + io.settings.timing.turn_deadline * SPELL;
        }
    }

    /// Whether a slow member's turn that could be granted now must give way to any who wait behind it.
    pub fn must_give_way(&self, io: &Io, request: &Request, admitted: Time) -> bool {
        let is_old = Duration::from_micros(request.age_us) >= io.settings.timing.turn_deadline * OLD;
        let is_jammed = io.now < self.until || is_long(io, io.now - admitted);
        is_jammed && request.is_for_client() && !request.pins && !is_old
    }
}

fn is_long(io: &Io, wait: Duration) -> bool {
    wait > io.settings.timing.turn_deadline * JAM
}

//! Grants that share a packet with the log's fragments.
//!
//! Where objects ride on the tick, most turns become ready while an epoch's packets come in from the other hubs. Once
//! the last is here, each member is sent its fragments, and so is woken anyway. A grant that waits for that costs
//! no packet, and its record is still in time for the same epoch. `journal/processor-time.md` has the measurements.

use super::Turns;
use crate::context::Context;
use crate::hub::object_table::ObjectTable;
use crate::types::{Rare, Time};

#[derive(Default)]
pub(super) struct Gathering {
    /// Until when a grant may wait, as things stand.
    until: Time,
    turns: Vec<u64>,
}

impl Turns {
    /// Returns whether the grant of a turn that is ready is put off. That happens once at most, and not to a body
    /// that discovers objects: it may have further steps to take before the next tick.
    pub fn put_off(&mut self, now: Time, number: u64, table: &ObjectTable) -> bool {
        let turn = self.turns.get_mut(&number).expect("a turn that is ready is open");
        let waits = now < self.gathering.until
            && turn.last_arrival > turn.admitted
            && turn.request.ask.number == 1
            && !turn.is_awaited(number, table)
            && !std::mem::replace(&mut turn.was_put_off, true);
        self.gathering.turns.extend(waits.then_some(number));
        waits
    }

    /// Grants may wait `until` then. If that has changed, those that were waiting go ahead.
    pub fn gather_grants(&mut self, cx: &mut Context, until: Time) {
        if cx.now >= self.grants_due() {
            cx.reached(Rare::GrantsWaitInVain);
        }
        if std::mem::replace(&mut self.gathering.until, until) != until || cx.now >= until {
            for number in self.gathering.turns.drain(..) {
                // A trace counts the wait as travel.
                self.turns.entry(number).and_modify(|turn| turn.last_arrival = cx.now);
                self.ready.push_back(number);
            }
        }
    }

    pub fn grants_due(&self) -> Time {
        if self.gathering.turns.is_empty() { Time::NEVER } else { self.gathering.until }
    }
}

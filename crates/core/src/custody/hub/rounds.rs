//! Stamps. A hub stamps each record that it accepts with its open round.
//!
//! A hub closes a round when something waits and the pace allows, or as soon as it hears that another has.
//! Closing tells every hub, over the same ordered links that carry objects.
//!
//! Invariant: an object written in round r reaches another hub only after that hub has closed all rounds
//! before r. So nobody reads from a later round than its own, and any prefix of rounds is a consistent state.
//!
//! Invariant: a round's bytes are bounded, however many hubs there are. Each hub has a share of it, and one record
//! may overstep that. Records that are larger than a whole share go only in their hub's *own* rounds, which the hubs
//! have in rotation; and only once those of its earlier own round are durable.

use super::roster::{Roster, Seat};
use crate::custody::outcome::Outcome;
use crate::directory::CellId;
use crate::io::Io;
use crate::ledger::{self, Ledger, Write};
use crate::planted::Bug;
use crate::views::View;
use crate::{NodeId, ObjectId, Round, Time, Value};
use std::collections::VecDeque;
use std::sync::Arc;

/// What a write costs beyond its value, roughly.
const WRITE_BYTES: usize = 16;

pub(super) struct Rounds {
    view: Arc<View>,
    cell: CellId,
    /// By shard: the cell whose hub is its home.
    homes: Vec<usize>,
    open: Round,
    /// The open round's, by the cell of their home.
    writes: Vec<Vec<Write>>,
    bytes: usize,
    /// This hub's share. A round this large closes ahead of the pace. If it cannot, records wait until it has.
    full_bytes: usize,
    /// An own round takes large records until it has this many bytes.
    own_bytes: usize,
    /// The last round that took a large record.
    last_large: Round,
    watermark: Round,
    /// Members with a record in the open round, and their outcomes as of the last. These are copies, because a
    /// seat may pass to another incarnation before the round closes.
    seats: Vec<(Seat, Outcome)>,
    /// Something other than a record waits for the open round.
    wanted: bool,
    next_close: Time,
    /// Oldest first: what to tell a member once that round is durable.
    undurable: VecDeque<(Round, Seat, Outcome)>,
}

impl Rounds {
    pub fn new(io: &Io, view: Arc<View>, cell: CellId, first: Round) -> Rounds {
        let cell_of =
            |home| view.cells.iter().position(|cell| cell.hub == home).expect("every home is a hub");
        Rounds {
            homes: view.shards.iter().map(|shard| cell_of(shard.home)).collect(),
            writes: vec![Vec::new(); view.cells.len()],
            full_bytes: ledger::round_allowance(&view).min(io.settings.limits.window_bytes / 8),
            own_bytes: io.settings.limits.window_bytes / 2,
            last_large: Round(0),
            watermark: Round(0),
            view,
            cell,
            open: first,
            bytes: 0,
            seats: Vec::new(),
            wanted: false,
            next_close: Time(0),
            undurable: VecDeque::new(),
        }
    }

    pub fn open(&self) -> Round {
        self.open
    }

    pub fn watermark(&self) -> Round {
        self.watermark
    }

    pub fn open_bytes(&self) -> usize {
        self.bytes
    }

    fn is_full(&self) -> bool {
        self.bytes >= self.full_bytes
    }

    /// Whether the open round takes these writes. If not, it sees to it that a round comes that will.
    pub fn make_room(&mut self, writes: &[(ObjectId, Value)]) -> bool {
        if writes.iter().map(|(_, value)| value.len() + WRITE_BYTES).sum::<usize>() <= self.full_bytes {
            return !self.is_full();
        }
        if self.watermark < self.last_large && self.last_large < self.open {
            return false;
        }
        self.wanted = true;
        let is_own = self.open.0 % self.view.cells.len() as u64 == u64::from(self.cell);
        let has_room = is_own && self.bytes < self.own_bytes;
        if has_room {
            self.last_large = self.open;
        }
        has_room
    }

    pub fn append(&mut self, object: ObjectId, version: u64, value: Value) {
        self.bytes += value.len() + WRITE_BYTES;
        self.writes[self.homes[self.view.shard_of(object)]].push(Write { object, version, value });
    }

    pub fn note_record(&mut self, seat: Seat, outcome: Outcome) {
        match self.seats.iter_mut().find(|(noted, _)| *noted == seat) {
            Some((_, noted)) => *noted = outcome,
            None => self.seats.push((seat, outcome)),
        }
    }

    /// Sees to it that the open round closes, and returns it.
    pub fn want(&mut self) -> Round {
        self.wanted = true;
        self.open
    }

    pub fn witness(&mut self, io: &mut Io, from: NodeId, round: Round, roster: &Roster) {
        if round > self.open {
            return io.nonsense("a hub skipped a round");
        }
        if round == self.open {
            self.close(io, roster);
            // News from another site is old. Allowing for that brings all hubs into step, and a round is
            // then durable one wide hop sooner.
            let site = self.view.cells[usize::from(self.cell)].site;
            if self.view.cells.iter().any(|cell| cell.hub == from && cell.site != site) {
                let timing = &io.settings.timing;
                self.next_close = io.now + (timing.round_pace - timing.widest_rtt.min(timing.round_pace) / 2);
            }
        }
    }

    /// Closes the open round if it is time, and returns when it will be.
    pub fn tick(&mut self, io: &mut Io, ledger: &Ledger, roster: &Roster) -> Time {
        let waited_for = self.wanted || !self.seats.is_empty() || ledger.wants_round();
        let in_flight = self.open.0.saturating_sub(ledger.watermark().0 + 1);
        // A round that the end of the view catches on its way must be rebuilt and logged again, while all wait.
        if !waited_for || io.view_is_ending || in_flight >= io.settings.limits.rounds_in_flight {
            return Time::NEVER;
        }
        if io.now < self.next_close && !self.is_full() {
            return self.next_close;
        }
        self.close(io, roster);
        Time::NEVER
    }

    fn close(&mut self, io: &mut Io, roster: &Roster) {
        for (seat, outcome) in std::mem::take(&mut self.seats) {
            self.append(ObjectId::outcomes_of(roster.id(seat)), 0, outcome.to_value());
            self.undurable.push_back((self.open, seat, outcome));
        }
        for (cell, writes) in self.view.cells.iter().zip(&mut self.writes) {
            writes.iter().for_each(|write| write.value.warm());
            let writes = std::mem::replace(writes, Vec::with_capacity(writes.len()));
            io.send_now(cell.hub, ledger::Message::Closed { round: self.open, writes });
        }
        (self.open, self.bytes, self.wanted) = (self.open.next(), 0, false);
        self.next_close = io.now + io.settings.timing.round_pace;
    }

    /// A transaction, a read-only one too, is acknowledged when the watermark reaches its round. That covers
    /// every write that it read, and stops a hub that is cut off.
    pub fn acknowledge(&mut self, io: &mut Io, watermark: Round, roster: &mut Roster) {
        self.watermark = watermark;
        let watermark = if io.planted(Bug::AcknowledgeBeforeDurable) { self.open } else { watermark };
        while let Some((_, seat, outcome)) = self.undurable.pop_front_if(|(round, ..)| *round <= watermark) {
            roster.tell_durable(io, seat, outcome);
        }
    }
}

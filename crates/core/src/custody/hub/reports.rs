//! How a turn ends: checking a member's record, stamping it, and passing its objects on.

use super::Hub;
use super::postponed::Step;
use super::roster::Seat;
use super::turns::{Next, Turn};
use crate::ObjectId;
use crate::client::Mode;
use crate::custody::{Record, Report, ToMember};
use crate::directory::{Level, Ticket, Up};
use crate::io::Io;
use crate::planted::Bug;
use std::time::Duration;

impl Hub {
    pub(super) fn take_report(&mut self, io: &mut Io, seat: Seat, report: Report) {
        if let Some(record) = &report.record {
            self.roster.outcome(seat).receive(record.number, record.settled_below);
        }
        report.written().for_each(|object| self.shelf.warm_value(object));
        let entitled = match report.grant {
            None => true,
            Some(grant) => match self.turns.granted(grant, seat) {
                Some(turn) => {
                    let held = Duration::from_micros(report.held_us);
                    self.roster.note_lag(io, seat, (io.now - turn.granted).saturating_sub(held));
                    report.written().all(|object| turn.mode_of(object) == Some(Mode::Write))
                }
                None => {
                    // Even if nobody has written since: the member has been told that it is void.
                    io.reached("hub: a void turn's report comes late");
                    if io.planted(Bug::AcceptRevokedRecord) || !self.roster.is_attached(seat) {
                        self.accept_regardless(io, seat, report);
                    }
                    return;
                }
            },
        };
        match report {
            _ if !entitled => self.fence(io, seat),
            Report { grant: Some(grant), .. } => self.turns.hold_report(io.now, grant.turn, report),
            Report { record: Some(record), .. } => self.take_kept_record(io, seat, record),
            Report { record: None, .. } => {}
        }
    }

    fn take_kept_record(&mut self, io: &mut Io, seat: Seat, record: Record) {
        let must_wait = self.postponed.holds_up(seat) || !self.rounds.make_room(&record.writes);
        if must_wait && !io.planted(Bug::OverfillRound) {
            io.reached("hub: a record on kept objects waits for room in a round");
            self.postponed.push(Step::Record(seat, record));
        } else if record
            .writes
            .iter()
            .all(|&(object, _)| self.shelf.is_kept_for_writing(object, seat, &self.roster))
        {
            self.accept(io, seat, record);
        } else {
            self.fence(io, seat);
        }
    }

    pub(super) fn take_return(&mut self, seat: Seat, object: ObjectId) {
        if self.postponed.holds_up(seat) {
            self.postponed.push(Step::Return(seat, object));
        } else {
            self.shelf.take_back(object, seat, &mut self.roster);
        }
    }

    pub(super) fn take_test(&mut self, io: &mut Io, seat: Seat, record: Record) {
        self.roster.outcome(seat).receive(record.number, record.settled_below);
        self.accept(io, seat, Record { writes: Vec::new(), ..record });
    }

    pub(super) fn try_again(&mut self, io: &mut Io, step: Step) {
        match step {
            Step::Turn(number) => self.advance_turn(io, number),
            Step::Record(seat, record) => self.take_kept_record(io, seat, record),
            Step::Return(seat, object) => self.take_return(seat, object),
        }
    }

    /// Only a planted bug leads here.
    fn accept_regardless(&mut self, io: &mut Io, seat: Seat, report: Report) {
        if let Some(mut record) = report.record {
            record.writes.retain(|&(object, _)| self.shelf.has(object));
            self.accept(io, seat, record);
        }
    }

    pub(super) fn advance_turn(&mut self, io: &mut Io, number: u64) {
        match self.turns.next_step(io, number) {
            Next::Wait => {}
            Next::Grant | Next::Confirm | Next::Finish
                if !self.rounds.make_room(self.turns.writes(number)) =>
            {
                io.reached("hub: a turn waits for room in a round");
                self.postponed.push(Step::Turn(number));
            }
            Next::Grant => {
                self.lobby.leave(number);
                match self.turns.give_way(io, number, &self.shelf, &mut self.roster, &self.curfew) {
                    Some((seat, request)) => self.lobby.wait(io.now, seat, request),
                    None => self.turns.offer(io, number, &self.shelf, &mut self.roster),
                }
            }
            Next::Confirm => {
                let (seat, record) = self.turns.confirm(io, number, self.rounds.open());
                self.accept(io, seat, record);
            }
            Next::Finish => self.finish(io, number),
        }
    }

    fn finish(&mut self, io: &mut Io, number: u64) {
        let (turn, report) = self.turns.close(io, number, &mut self.roster);
        self.lobby.leave(number);
        let (passed, body_us) = report.as_ref().map_or((0, 0), |report| (report.passed, report.body_us));
        let own = turn.slowness() + Duration::from_micros(body_us.into());
        self.curfew.note_wait(io, (io.now - turn.admitted).saturating_sub(own));
        let record = report.and_then(|report| report.record);
        let committed = record.is_some();
        if let Some(record) = record {
            self.accept(io, turn.seat, record);
        }
        self.turns.hand_on(io, number, &turn, passed, &self.shelf, &self.roster);
        self.leave_lines(io, number, &turn, committed);
        let ticket = Ticket { cell: self.cell, number };
        match turn.counted_by {
            Some(Level::Hub) => {
                self.gate.scheduler.done(io.now, ticket, Duration::from_micros(body_us.into()))
            }
            Some(counted_by) => self.parent.send_up(io, Up::Done { ticket, counted_by, body_us }),
            None => {}
        }
    }

    fn leave_lines(&mut self, io: &mut Io, number: u64, turn: &Turn, committed: bool) {
        let habit = self.shelf.is_habit(&turn.request.wants, turn.seat);
        for want in &turn.request.wants {
            self.shelf.leave_line(want.object, number);
            if self.shelf.value(want.object).is_empty() {
                self.eviction.note_absent(io.now, want.object);
            } else if committed
                && io.settings.keep
                && let Some(value) = self.shelf.offer_to_keep(*want, turn.seat, habit, &self.roster)
            {
                io.send(self.roster.id(turn.seat), ToMember::Keep(want.object, want.mode, value));
            }
        }
    }

    /// The commit point, provided that the open round becomes durable.
    fn accept(&mut self, io: &mut Io, seat: Seat, record: Record) {
        for (object, value) in record.writes {
            if value.is_empty() {
                self.eviction.note_absent(io.now, object);
            }
            let version = self.shelf.write(object, value.clone());
            self.rounds.append(object, version, value);
        }
        let outcome = self.roster.outcome(seat);
        outcome.accept(record.number);
        self.rounds.note_record(seat, outcome.clone());
    }
}

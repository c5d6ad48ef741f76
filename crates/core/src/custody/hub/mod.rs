//! A hub: the leaf of the directory for one cell, and the keeper of its members' objects.
//!
//! | part | owns |
//! |---|---|
//! | [`shelf`] | the objects that are here, and each one's line |
//! | [`lobby`] | requests that wait for room in the window of those under way |
//! | [`curfew`] | when to hold back members on slow links, whose turns jam the lines |
//! | [`turns`] | each request, from when it is let in until its record is accepted |
//! | [`leaps`] | which relays from other cells may be trusted |
//! | [`roster`] | the members: sessions, outcomes, and who has fallen silent |
//! | [`rounds`] | the open round's writes, and the acknowledgements that wait for the watermark |
//! | [`postponed`] | turns and records that wait for room in a round |
//! | [`doorstep`] | as a home: objects that leave the shard, or come back to it |
//! | [`eviction`] | which idle objects to send home |
//! | [`freight`] | how many bytes of objects are on their way over each link |

mod curfew;
mod doorstep;
mod eviction;
mod freight;
mod gathering;
mod leaps;
mod lobby;
mod postponed;
mod reports;
mod roster;
mod rounds;
mod shelf;
mod turns;

use super::{Parcel, Request, ToHub, ToMember};
use crate::client::Failure;
use crate::directory::{
    self, Admission, CellId, Claim, Decision, Destination, Down, Gate, Level, Link, Ticket, Tree, Up,
};
use crate::inspect::{HotObject, Sighting};
use crate::io::Io;
use crate::ledger::Ledger;
use crate::planted::Bug;
use crate::views::View;
use crate::{NodeId, ObjectId, Round, Time};
use curfew::Curfew;
use doorstep::Doorstep;
use eviction::Eviction;
use freight::Mesh;
use leaps::Leaps;
use lobby::Lobby;
use postponed::Postponed;
use roster::{Roster, Seat};
use rounds::Rounds;
use shelf::{Shelf, Step};
use std::sync::Arc;
use std::time::Duration;
use turns::Turns;

pub(crate) struct Hub {
    cell: CellId,
    parent: Link,
    pub gate: Gate,
    shelf: Shelf,
    lobby: Lobby,
    curfew: Curfew,
    turns: Turns,
    roster: Roster,
    rounds: Rounds,
    postponed: Postponed,
    doorstep: Doorstep,
    eviction: Eviction,
    next_patrol: Time,
}

impl Hub {
    /// This node's hub, if the view makes it one.
    pub fn new(io: &Io, view: &Arc<View>, first_round: Round) -> Option<Hub> {
        let cell = view.cells.iter().position(|cell| cell.hub == io.me)? as CellId;
        Some(Hub {
            cell,
            parent: Tree(view).parent_of_hub(cell),
            gate: Gate::new(io, view, Level::Hub),
            shelf: Shelf::new(Mesh::new(view.clone()), cell),
            lobby: Lobby::new(io.now, view.cells.len()),
            curfew: Curfew::default(),
            turns: Turns::new(Leaps::new(view.clone(), cell)),
            roster: Roster::new(&view.cells[usize::from(cell)].members),
            rounds: Rounds::new(io, view.clone(), cell, first_round),
            postponed: Postponed::default(),
            doorstep: Doorstep::new(view.clone()),
            eviction: Eviction::default(),
            next_patrol: Time::NEVER,
        })
    }

    pub fn receive(&mut self, io: &mut Io, from: NodeId, message: ToHub) {
        match message {
            ToHub::Move { object, to, parcel } => self.take_parcel(io, from, object, to, parcel),
            ToHub::Herald { object, turn, era } => self.shelf.expect(object, turn, era),
            ToHub::Recant { era } => self.turns.recant(io, era, &mut self.roster),
            ToHub::Landed { bytes } => self.shelf.mesh.take_receipt(io, from, bytes),
            _ => self.hear_member(io, from, message),
        }
    }

    fn take_parcel(&mut self, io: &mut Io, from: NodeId, object: ObjectId, to: Destination, parcel: Parcel) {
        self.shelf.mesh.note_arrival(io, from, &parcel);
        match to {
            Destination::Turn(ticket) => {
                self.shelf.arrive(object, ticket.number, parcel);
                self.turns.note_arrival(io, ticket.number, object, &self.shelf, &self.roster);
            }
            Destination::Home(number) => self.doorstep.arrive(object, number, parcel),
        }
    }

    fn hear_member(&mut self, io: &mut Io, from: NodeId, message: ToHub) {
        let Some(seat) = self.roster.hear(io.now, from) else { return };
        if let ToHub::Attach { incarnation, attempt } = message {
            self.fence(io, seat);
            return self.roster.attach(io, seat, incarnation, attempt);
        }
        if !self.roster.is_attached(seat) && !io.planted(Bug::AcceptFencedRecord) {
            return io.send(from, ToMember::Fenced);
        }
        match message {
            ToHub::Request(request) => self.take_request(io, seat, *request),
            ToHub::Report(report) => self.take_report(io, seat, *report),
            ToHub::Return(object) => self.take_return(seat, object),
            ToHub::Test(record) => self.take_test(io, seat, *record),
            ToHub::Unpin(txn) => {
                if let Some(pin) = self.roster.unpin(seat, txn) {
                    self.parent.send_up(io, Up::Unpin(pin));
                }
            }
            ToHub::Slow { round_trip_us } => {
                self.roster.set_lag(io, seat, Duration::from_micros(round_trip_us.into()))
            }
            ToHub::Stopwatch { started_us } => self.roster.note_lag(io, seat, io.now - Time(started_us)),
            _ => {}
        }
    }

    /// Starts to fetch what a message will need.
    pub fn warm(&self, message: &ToHub) {
        match message {
            ToHub::Move { object, .. } => self.shelf.warm(*object),
            ToHub::Request(request) => {
                request.wants.iter().take(1).for_each(|want| self.shelf.warm(want.object))
            }
            ToHub::Report(report) => report.written().for_each(|object| self.shelf.warm(object)),
            _ => {}
        }
    }

    pub fn warm_order(&self, message: &Down) {
        match message {
            Down::Admit(admission) => admission.claims.iter().for_each(|claim| self.shelf.warm(claim.object)),
            Down::Give(object, _) => self.shelf.warm(*object),
            _ => {}
        }
    }

    pub fn warm_value(&self, object: ObjectId) {
        self.shelf.warm_value(object);
    }

    pub fn going_down(&mut self, io: &mut Io, message: Down) {
        match message {
            Down::Admit(admission) => {
                if admission.guarded {
                    self.gate.reserve(&admission.claims);
                }
                self.admit(io, admission);
            }
            Down::Withdrawn(ticket) => {
                self.lobby.leave(ticket.number);
                self.turns.withdraw(io, ticket.number, &mut self.roster);
            }
            Down::Held(ticket) => self.lobby.leave(ticket.number),
            Down::Give(object, delivery) => self.shelf.give(io, object, delivery, &self.roster),
            Down::Lend { object, to, hot } => self.shelf.lend(io, object, to, hot),
            Down::Unguard { claims, .. } => self.gate.unreserve(&claims),
            Down::Fetch { object, to } => self.doorstep.fetch(object, to),
            Down::Expect { object, number } => self.doorstep.expect(object, number),
        }
    }

    /// Another hub has closed `round`. Whatever it sends from now on may bear a later stamp.
    pub fn witness(&mut self, io: &mut Io, from: NodeId, round: Round) {
        self.rounds.witness(io, from, round, &self.roster);
        // What has waited goes ahead of whatever comes next.
        if self.postponed.wake(self.rounds.open(), self.rounds.watermark()) {
            self.settle(io);
        }
    }

    pub fn link_broken(&mut self, io: &mut Io, peer: NodeId) {
        if let Some(seat) = self.roster.seat_of(peer) {
            self.fence(io, seat);
        }
    }

    /// Carries on as far as it can, and returns when it next needs a call.
    pub fn tick(&mut self, io: &mut Io, ledger: &Ledger) -> Time {
        self.doorstep.serve(io, ledger, &mut self.rounds, &mut self.shelf.mesh);
        self.rounds.acknowledge(io, ledger.watermark(), &mut self.roster);
        self.roster.tell_memory(io, ledger.memory_full());
        self.turns.resume_confirmed(io, ledger.watermark());
        self.lobby.expire(io);
        self.settle(io);
        if io.now >= self.next_patrol {
            self.next_patrol = Time::NEVER;
            self.patrol(io);
            self.settle(io);
        }
        if self.next_patrol == Time::NEVER && (self.roster.needs_watching() || self.lobby.holds_any()) {
            self.next_patrol = io.now + io.settings.timing.turn_deadline / 8;
        }
        let supplies = self.turns.supply_late(io, &self.shelf, &self.roster);
        let eviction = self.eviction.tick(io, &mut self.shelf, &self.roster, self.parent);
        let rounds = self.rounds.tick(io, ledger, &self.roster);
        let admissions = self.lobby.next_expiry(io).min(self.gate.scheduler.next_look());
        self.next_patrol.min(admissions).min(supplies).min(eviction).min(rounds)
    }

    fn take_request(&mut self, io: &mut Io, seat: Seat, request: Request) {
        if !request.wants.is_sorted_by(|a, b| a.object < b.object) {
            return self.fence(io, seat);
        }
        if io.planted(Bug::RefuseHalf) && request.is_for_client() && request.ask.txn.0.is_multiple_of(2) {
            return io.send(self.roster.id(seat), ToMember::Refused(request.ask, Failure::DeadlineMissed));
        }
        // Others wait for a ward, and its guards end if the news of its last turn gets ahead of this request.
        let is_slow = self.roster.is_slow(seat);
        let is_urgent = request.pins || !request.is_for_client() || (request.guarded && !is_slow);
        if is_urgent || (!is_slow && self.lobby.has_nobody_ahead(io)) {
            self.let_in(io, seat, request);
        } else {
            io.reached("hub: a request waits in the lobby");
            self.lobby.wait(io.now, seat, request);
        }
    }

    fn let_in(&mut self, io: &mut Io, seat: Seat, request: Request) {
        let ticket = Ticket { cell: self.cell, number: self.lobby.enter(io.now) };
        // Everyone who would write what the token's holder has touched is waiting for it.
        let hot = request.pins;
        let claims = request.wants.iter().map(|want| Claim { object: want.object, mode: want.mode, hot });
        let climbing = Box::new(directory::Request {
            ticket,
            member: self.roster.id(seat),
            claims: claims.collect(),
            priority: request.retries,
            age_us: request.age_us,
            guarded: request.guarded.then_some(request.ask.txn),
            lag_us: self.roster.lag_us(seat),
            pin: request.pins.then(|| self.roster.pin(io.now, seat, request.ask.txn, ticket)),
        });
        self.roster.open_turn(io.now, seat);
        self.turns.open(io.now, ticket.number, seat, request);
        match self.gate.arrive(io, climbing, |claim| self.shelf.covers(claim)) {
            Some(decision) => self.carry_out(io, decision),
            None => self.lobby.leave(ticket.number),
        }
    }

    fn release_held(&mut self, io: &mut Io) {
        while let Some(decision) = self.gate.release(io, |claim| self.shelf.covers(claim)) {
            self.carry_out(io, decision);
        }
    }

    fn carry_out(&mut self, io: &mut Io, decision: Decision) {
        match decision {
            Decision::Admit(admission) => self.admit(io, admission),
            Decision::Climb(request) => self.parent.send_up(io, Up::Request(request)),
        }
    }

    fn admit(&mut self, io: &mut Io, Admission { ticket, claims, counted_by, .. }: Admission) {
        if !self.turns.admit(io.now, ticket.number, &claims, counted_by) {
            return io.nonsense("a hub was told to admit a request that it did not make");
        }
        for claim in claims {
            self.shelf.line_up(claim.object, ticket.number, claim.mode);
        }
    }

    /// Moves lines and turns along until nothing more can happen.
    fn settle(&mut self, io: &mut Io) {
        self.postponed.wake(self.rounds.open(), self.rounds.watermark());
        loop {
            self.release_held(io);
            while let Some(step) = self.shelf.next_step(io, &mut self.roster) {
                match step {
                    Step::Cleared { turn, object, after } => self.turns.clear(turn, object, after),
                    Step::Leap { from, leap } => self.turns.plan_leap(io, from, leap, &self.roster),
                }
            }
            if let Some(step) = self.postponed.next_due() {
                self.try_again(io, step);
            } else if let Some(number) = self.turns.next_stirred() {
                self.advance_turn(io, number);
            } else if let Some((seat, request)) =
                self.lobby.next(io, |seat| self.roster.is_slow(seat) && self.curfew.is_on(io.now))
            {
                if self.roster.is_slow(seat) {
                    self.curfew.let_through(io);
                }
                self.let_in(io, seat, request);
            } else {
                return;
            }
        }
    }

    /// Fences the silent, revokes the turns of those who answer but are late, and looks after those who wait.
    fn patrol(&mut self, io: &mut Io) {
        for seat in self.roster.probe(io) {
            io.reached("hub: a silent member is fenced");
            self.fence(io, seat);
        }
        self.turns.revoke_overdue(io, &mut self.roster);
        while let Some((seat, request)) = self.lobby.next_expired(io.now) {
            io.reached("hub: a request misses its deadline in the lobby");
            io.send(self.roster.id(seat), ToMember::Refused(request.ask, Failure::DeadlineMissed));
        }
        self.roster.time_waiting_members(io, |seat| self.lobby.holds_any_of(seat));
    }

    /// Ends a member's session: its later records are refused, and its turns run empty.
    fn fence(&mut self, io: &mut Io, seat: Seat) {
        let Some(debts) = self.roster.detach(io, seat) else { return };
        self.lobby.drop_all_of(seat);
        self.postponed.drop_all_of(seat);
        self.turns.drop_all_of(io, seat, &mut self.roster);
        for object in debts.recalls {
            self.shelf.stir(object);
        }
        for pin in debts.pins.into_values() {
            io.reached("hub: a fenced member's pins are released");
            self.parent.send_up(io, Up::Unpin(pin));
        }
    }
}

/// Looking, without touching.
impl Hub {
    pub fn objects_held(&self) -> usize {
        self.shelf.len()
    }

    pub fn open_round_bytes(&self) -> usize {
        self.rounds.open_bytes()
    }

    pub fn writable_objects(&self) -> Vec<ObjectId> {
        self.shelf.writable().collect()
    }

    pub fn sighting(&self, now: Time, object: ObjectId) -> Sighting {
        let line = self
            .shelf
            .turns_in_line(object)
            .filter_map(|turn| self.turns.waiter(now, turn, object, &self.roster));
        Sighting { line: line.collect(), ..self.shelf.sighting(object, &self.roster) }
    }

    /// One entry for each turn in line and object that it wants.
    pub fn waits(&self, now: Time) -> impl Iterator<Item = HotObject> {
        self.turns.waits(now)
    }
}

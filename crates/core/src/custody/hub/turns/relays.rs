//! Turns that run on what others have not yet had accepted.
//!
//! A turn may be granted while the writers ahead of it still run. Their members are told to *pass* each
//! object straight to its member, which saves the way through the hub. That is only a hint: the hub accepts
//! records in line order, and supplies whatever was not passed.
//!
//! Invariant: a grant that may have been fed by a turn that is dropped is void, and so are those that it may
//! have fed. Each is granted afresh under a new id, so no body ever mixes values from before and after.

use super::{Stage, Turn, Turns};
use crate::custody::hub::leaps::{Era, Leap};
use crate::custody::hub::roster::Roster;
use crate::custody::hub::shelf::Shelf;
use crate::custody::{GrantId, ToMember};
use crate::io::Io;
use crate::planted::Bug;
use crate::{ObjectId, Time};
use std::time::Duration;

/// How long a relay has to show its effect, before the hub assumes that it was lost.
const RELAY_GRACE: Duration = Duration::from_millis(5);

impl Turns {
    /// Has the turn's member pass an object on to another cell, unless it is too late for that.
    pub fn plan_leap(&mut self, io: &mut Io, number: u64, leap: Leap, roster: &Roster) {
        let turn = self.turns.get_mut(&number).expect("a turn that is in line is open");
        let giver = roster.id(turn.seat);
        match turn.stage {
            Stage::Waiting => turn.leaps.push(leap),
            Stage::Granted if io.settings.relay && self.leaps.herald(io, giver, leap) => {
                io.reached("hub: an object leaps");
                turn.heralded = Some(self.leaps.era());
                turn.passes.push((leap.object, None));
                let from = GrantId { turn: number, attempt: turn.attempt };
                let to = GrantId { turn: leap.to.number, attempt: 0 };
                io.send_now(giver, ToMember::Pass { from, object: leap.object, member: leap.taker, to });
            }
            _ => {}
        }
    }

    pub fn note_arrival(
        &mut self,
        io: &mut Io,
        number: u64,
        object: ObjectId,
        shelf: &Shelf,
        roster: &Roster,
    ) {
        let Some(turn) = self.turns.get_mut(&number) else { return };
        turn.last_arrival = io.now;
        if turn.awaited.contains(&object) && shelf.has(object) {
            turn.awaited.retain(|awaited| *awaited != object);
            let grant = GrantId { turn: number, attempt: turn.attempt };
            // If the turn is not over by now, its leap may have been lost.
            self.supply(io, grant, object, shelf, roster);
            self.start_deadline(io, number);
            self.stirred.push_back(number);
        }
    }

    /// Lets the followers of a closed turn go on, of which the first `passed` have had their relay sent.
    pub fn hand_on(
        &mut self,
        io: &mut Io,
        number: u64,
        turn: &Turn,
        passed: u32,
        shelf: &Shelf,
        roster: &Roster,
    ) {
        for (index, &(object, to)) in turn.passes.iter().enumerate() {
            let Some(to) = to else { continue };
            if index >= passed as usize {
                self.supply(io, to, object, shelf, roster);
            } else if self.turns.get(&to.turn).is_some_and(|follower| follower.seat != turn.seat) {
                self.relays.push_back((io.now + RELAY_GRACE, to, object));
            }
        }
        for &follower in &turn.followers {
            self.get(follower).after.retain(|&mut (_, ahead)| ahead != number);
            self.start_deadline(io, follower);
            self.stirred.push_back(follower);
        }
    }

    /// Returns when it next needs a call.
    pub fn supply_late(&mut self, io: &mut Io, shelf: &Shelf, roster: &Roster) -> Time {
        while let Some(&(due, to, object)) = self.relays.front() {
            if due > io.now && self.turns.contains_key(&to.turn) {
                return due;
            }
            self.relays.pop_front();
            self.supply(io, to, object, shelf, roster);
        }
        Time::NEVER
    }

    fn supply(&self, io: &mut Io, to: GrantId, object: ObjectId, shelf: &Shelf, roster: &Roster) {
        if let Some(turn) = self.turns.get(&to.turn).and_then(|turn| self.granted(to, turn.seat)) {
            let member = roster.id(turn.seat);
            io.counters.object_hops += u64::from(member != io.me);
            io.send_if(turn.hot, member, ToMember::Supply { to, object, value: shelf.value(object).clone() });
        }
    }

    pub(super) fn drop_turn(&mut self, io: &mut Io, number: u64, roster: &mut Roster) {
        let was_heralded = self.void(io, number, roster);
        self.get(number).stage = Stage::Dropped;
        self.stirred.push_back(number);
        if was_heralded && !io.planted(Bug::SkipRecanting) {
            self.recant(io, self.leaps.era() + 1, roster);
        }
    }

    /// Some turn has fallen, here or elsewhere, and any leap may be of its making.
    pub fn recant(&mut self, io: &mut Io, era: Era, roster: &mut Roster) {
        if !self.leaps.enter(io, era) {
            return;
        }
        let waiting = self.turns.iter().filter(|(_, turn)| !turn.awaited.is_empty());
        for number in Vec::from_iter(waiting.map(|(&number, _)| number)) {
            io.reached("hub: a leap is recanted");
            self.void(io, number, roster);
            // One that was not yet granted must take no leap either.
            self.get(number).attempt += 1;
        }
    }

    /// Voids the turn's grant, and all that it may have fed. Returns whether other hubs count on any of them.
    fn void(&mut self, io: &mut Io, number: u64, roster: &mut Roster) -> bool {
        let (mut void, mut was_heralded, era) = (vec![number], false, self.leaps.era());
        while let Some(next) = void.pop() {
            self.stop_deadline(next);
            let turn = self.get(next);
            if turn.is_out() {
                (turn.stage, turn.attempt) = (Stage::Waiting, turn.attempt + 1);
                turn.passes.clear();
                was_heralded |= turn.heralded.take() == Some(era);
                void.extend(&turn.followers);
                let (seat, bytes) = (turn.seat, turn.bytes);
                self.take_back(io, seat, bytes, roster);
                if next != number {
                    io.reached("hub: a relayed turn falls with the one before");
                }
            }
        }
        was_heralded
    }
}

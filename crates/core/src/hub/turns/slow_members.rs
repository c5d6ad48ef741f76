//! What a hub does for the turns of members on slow links. The rule itself is the root's: `directory/scheduler/resting.rs`.

use super::Turns;
use crate::context::Context;
use crate::hub::object_table::ObjectTable;
use crate::hub::sessions::SessionTable;
use crate::types::messages::TurnRequest;
use crate::types::{MemberIndex, Rare, Time};

/// A visit's first turn waits for the round trip divided by this, at least.
const GATHERING: u32 = 16;

impl Turns {
    /// Whether the first turn of a slow member's visit must wait for the objects of those that follow it. If their
    /// handoffs were ordered only after it had run, the visit would take a second round trip.
    pub fn waits_for_followers(&mut self, now: Time, number: u64) -> bool {
        let turn = &self.turns[&number];
        let waits = turn.hot && now - turn.admitted < turn.slowness() / GATHERING;
        self.visitors.extend(waits.then_some(number));
        waits
    }

    /// Whether a turn must wait until other members' turns ahead of it are over. A grant cannot give way, so a member
    /// gets none for its next visit while its last could still show that it is slow.
    pub fn waits_for_verdict(
        &self,
        cx: &Context,
        number: u64,
        table: &ObjectTable,
        sessions: &SessionTable,
    ) -> bool {
        let turn = self.turn(number);
        let is_own = |other| self.turn(other).member_index == turn.member_index;
        let visits_now = |object| {
            table
                .cleared_turns(object)
                .take_while(|&other| other != number)
                .any(|other| is_own(other) && self.turn(other).is_out())
        };
        let mut from_others = turn.after.iter().filter(|&&(_, ahead)| !is_own(ahead));
        from_others.any(|&(object, _)| {
            sessions.may_be_turning_slow(cx, turn.member_index)
                || turn.counted_by.is_some() && visits_now(object)
        })
    }

    pub fn retry_visitors(&mut self) {
        self.ready.extend(self.visitors.drain(..));
    }

    /// The scheduler will take that member's requests for a quick one's from now on.
    pub fn note_recovered(&mut self, member_index: MemberIndex) {
        let own = self.turns.values_mut().filter(|turn| turn.member_index == member_index);
        own.filter(|turn| turn.uncleared.is_none()).for_each(|turn| turn.slowness_us = 0);
    }

    /// Lets a turn that is ready run empty, if its member's link has turned slow since it was let in: the scheduler
    /// might have made it rest. Returns its request, to be made anew.
    pub fn give_way(
        &mut self,
        cx: &mut Context,
        number: u64,
        sessions: &mut SessionTable,
    ) -> Option<(MemberIndex, TurnRequest)> {
        let turn = self.turns.get(&number).filter(|turn| turn.attempt == 0)?;
        let was_mistaken = turn.slowness_us == 0 && !sessions.slowness(cx, turn.member_index).is_zero();
        if !was_mistaken || !turn.request.is_for_client() || turn.request.uses_token {
            return None;
        }
        cx.reached(Rare::SlowMemberTurnGivesWay);
        let again = (turn.member_index, TurnRequest { age_us: turn.age_us(cx.now), ..turn.request.clone() });
        self.drop_turn(cx, number, sessions);
        Some(again)
    }
}

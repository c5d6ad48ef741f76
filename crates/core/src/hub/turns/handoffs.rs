//! Handoffs: turns that run on writes that the hub has not yet accepted.
//!
//! A turn may be granted while the writers ahead of it still run. Their members are told to *hand off* each
//! object straight to its member, which saves the trip through the hub. That is only a hint: the hub accepts
//! records in the wait queue's order, and supplies whatever was not handed off.
//!
//! Invariant: a grant that may have been fed by a turn that is dropped is void, and so are those that it may
//! have fed. Each is granted afresh under a new id, so no body ever mixes values from before and after.
//!
//! A turn is charged to its member's window for the values that the hub has at the grant. The writers ahead may make them
//! any size, so it is weighed again before the hub supplies one. If it no longer fits, its grant is void too.

use super::{Turn, TurnStage, Turns};
use crate::context::Context;
use crate::hub::object_table::ObjectTable;
use crate::hub::sessions::SessionTable;
use crate::types::Rare;
use crate::types::client::MAX_HELD_BYTES;
use crate::types::messages::{GrantId, ToMember};
use crate::types::planted::Bug;
use crate::types::{ObjectId, Time};
use std::time::Duration;

/// How long a handoff has to show its effect, before the hub assumes that it was lost.
const HANDOFF_GRACE: Duration = Duration::from_millis(5);

impl Turns {
    /// Lets the followers of a finished turn go on. The first `handed_off` of them have been sent their
    /// handoff.
    pub fn hand_on(
        &mut self,
        cx: &mut Context,
        number: u64,
        turn: &Turn,
        handed_off: u32,
        table: &ObjectTable,
        sessions: &mut SessionTable,
    ) {
        for (index, &(object, to)) in turn.handoff_orders.iter().enumerate() {
            if index >= handed_off as usize {
                self.weigh_again(cx, to, table, sessions);
                self.supply(cx, to, object, table, sessions);
            } else if self
                .turns
                .get(&to.turn)
                .is_some_and(|follower| follower.member_index != turn.member_index)
            {
                self.handoffs.push_back((cx.now + HANDOFF_GRACE, to, object));
            }
        }
        for &follower in &turn.followers {
            self.get(follower).after.retain(|&mut (_, ahead)| ahead != number);
            self.start_deadline(cx, follower);
            self.ready.push_back(follower);
        }
    }

    fn weigh_again(
        &mut self,
        cx: &mut Context,
        grant: GrantId,
        table: &ObjectTable,
        sessions: &mut SessionTable,
    ) {
        let Some(turn) = self.turns.get(&grant.turn).and_then(|turn| self.granted(grant, turn.member_index))
        else {
            return;
        };
        let (member_index, charged, bytes) = (turn.member_index, turn.bytes, turn.weigh(table));
        if bytes <= charged.max(cx.settings.limits.light_bytes()) {
            return;
        }
        let window = self.windows.of(member_index);
        if window.has_room(cx) && bytes <= MAX_HELD_BYTES {
            window.fill(bytes - charged);
            self.get(grant.turn).bytes = bytes;
        } else {
            cx.reached(Rare::TurnOutgrowsItsGrant);
            self.void_grant(cx, grant.turn, sessions);
        }
    }

    /// Returns when it next needs a call.
    pub fn supply_late(&mut self, cx: &mut Context, table: &ObjectTable, sessions: &SessionTable) -> Time {
        while let Some(&(due, to, object)) = self.handoffs.front() {
            if due > cx.now && self.turns.contains_key(&to.turn) {
                return due;
            }
            self.handoffs.pop_front();
            self.supply(cx, to, object, table, sessions);
        }
        Time::NEVER
    }

    pub(super) fn supply(
        &self,
        cx: &mut Context,
        to: GrantId,
        object: ObjectId,
        table: &ObjectTable,
        sessions: &SessionTable,
    ) {
        if let Some(turn) = self.turns.get(&to.turn).and_then(|turn| self.granted(to, turn.member_index)) {
            let member = sessions.id(turn.member_index);
            cx.counters.object_hops += u64::from(member != cx.me);
            cx.send_if(
                turn.hot,
                member,
                ToMember::Handoff { to, object, value: table.value(object).clone() },
            );
        }
    }

    /// Lets it run empty.
    pub fn drop_turn(&mut self, cx: &mut Context, number: u64, sessions: &mut SessionTable) {
        self.void_grant(cx, number, sessions);
        self.get(number).stage = TurnStage::Dropped;
        self.ready.push_back(number);
    }

    /// And all that it may have fed.
    fn void_grant(&mut self, cx: &mut Context, number: u64, sessions: &mut SessionTable) {
        let mut void = vec![number];
        while let Some(next) = void.pop() {
            self.stop_deadline(next);
            let turn = self.get(next);
            if turn.is_out() {
                (turn.stage, turn.attempt) = (TurnStage::Waiting, turn.attempt + 1);
                turn.handoff_orders.clear();
                if !cx.planted(Bug::SpareFollowers) {
                    void.extend(&turn.followers);
                }
                let (member_index, bytes) = (turn.member_index, turn.bytes);
                self.take_back(member_index, bytes, sessions);
                if next != number {
                    cx.reached(Rare::HandedOffTurnFallsWithOneBefore);
                }
            }
        }
    }
}

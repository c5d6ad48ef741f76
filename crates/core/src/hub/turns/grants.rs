//! Granting a turn, within its member's window of bytes.

use super::{TurnStage, Turns};
use crate::context::Context;
use crate::hub::object_table::ObjectTable;
use crate::hub::sessions::SessionTable;
use crate::types::client::{Failure, MAX_HELD_BYTES, Mode};
use crate::types::messages::{Grant, GrantId, ToMember};
use crate::types::{MemberIndex, Rare};

impl Turns {
    /// Grants a turn that is ready, if its objects fit on the link to its member.
    pub fn offer(&mut self, cx: &mut Context, number: u64, table: &ObjectTable, sessions: &mut SessionTable) {
        let turn = self.turns.get_mut(&number).expect("a turn that is ready is open");
        cx.counters.objects_handled += turn.request.wants.len() as u64;
        turn.bytes = turn.weigh(table);
        // Light turns never wait, so they must take no room either. Their member's places bound them.
        if turn.bytes <= cx.settings.limits.light_bytes() {
            turn.bytes = 0;
            return self.grant(cx, number, table, sessions);
        }
        let member_index = turn.member_index;
        let is_first = self.called.take() == Some(number) || !self.windows.has_line(member_index);
        if turn.bytes > MAX_HELD_BYTES {
            // Otherwise the writers ahead may yet make them smaller.
            if turn.is_first() {
                cx.send(
                    sessions.id(turn.member_index),
                    ToMember::Refused(turn.request.ask, Failure::TooLarge),
                );
                self.drop_turn(cx, number, sessions);
            }
        } else if is_first && self.windows.has_room(cx, member_index, sessions.id(member_index)) {
            self.windows.of(member_index).fill(turn.bytes);
            self.grant(cx, number, table, sessions);
        } else {
            cx.reached(Rare::TurnWaitsForRoomOnMemberLink);
            turn.awaits_room = true;
            self.windows.wait(member_index, turn.bytes, number);
        }
    }

    /// Somebody has come to wait behind that turn. If its grant still waits for the member's tick, it leaves at once.
    pub fn hurry(&self, cx: &mut Context, number: u64, sessions: &SessionTable) {
        let turn = self.turn(number);
        if matches!(turn.stage, TurnStage::Granted) && !turn.hot {
            cx.outbox.hurry(sessions.id(turn.member_index));
        }
    }

    /// For a turn that has just been admitted.
    pub fn hurry_those_ahead(
        &self,
        cx: &mut Context,
        number: u64,
        table: &ObjectTable,
        sessions: &SessionTable,
    ) {
        let firsts = self.turn(number).locks.iter().filter_map(|lock| table[lock].first_turn());
        firsts.filter(|&first| first != number).for_each(|first| self.hurry(cx, first, sessions));
    }

    /// The next turn that has waited for its member to have room, and may now go on.
    #[inline]
    pub fn next_with_room(&mut self, cx: &Context, sessions: &SessionTable) -> Option<u64> {
        let (.., number) = self.windows.next(cx, sessions)?;
        self.turns.get_mut(&number).into_iter().for_each(|turn| turn.awaits_room = false);
        self.called = Some(number);
        self.called
    }

    /// A grant is over, one way or another.
    pub(super) fn take_back(&mut self, member_index: MemberIndex, bytes: usize, sessions: &mut SessionTable) {
        sessions.end_turn(member_index);
        if bytes > 0 {
            self.windows.of(member_index).release(bytes);
        }
    }

    /// Whether the values of its turns would keep a line of 64 kbit/s for a second.
    pub fn has_lent_much(&self, member_index: MemberIndex) -> bool {
        self.windows.bytes(member_index) >= 8 << 10
    }

    fn grant(&mut self, cx: &mut Context, number: u64, table: &ObjectTable, sessions: &mut SessionTable) {
        let turn = self.turns.get_mut(&number).expect("a turn that is granted is open");
        assert!(
            matches!(turn.stage, TurnStage::Waiting),
            "turn {number} is granted while it is out or dropped"
        );
        assert!(
            turn.uncleared == Some(0),
            "turn {number} is granted before it is cleared on all its objects"
        );
        (turn.stage, turn.granted, turn.time_left) = (TurnStage::Granted, cx.now, None);
        turn.hot |=
            turn.locks.iter().any(|lock| lock.mode == Mode::Write && table[lock].is_awaited_after(number));
        turn.slowness_us = sessions.slowness(cx, turn.member_index).as_micros() as u32;
        sessions.lend_turn(cx.now, turn.member_index);
        let (id, member) = (GrantId { turn: number, attempt: turn.attempt }, sessions.id(turn.member_index));
        let at_hand = turn.locks.iter().filter(|lock| turn.after.iter().all(|ahead| ahead.0 != lock.object));
        let mut objects = Vec::with_capacity(turn.locks.len());
        objects.extend(at_hand.map(|lock| (lock.object, table[lock].value().clone())));
        let (travel_us, wait_queue_us) = turn.waited_us();
        let grant = Grant { ask: turn.request.ask, id, objects, hot: turn.hot, travel_us, wait_queue_us };
        cx.counters.object_hops += if member == cx.me { 0 } else { grant.objects.len() as u64 };
        let hurries = turn.hot || self.laggards.hurries_grant(cx, turn);
        cx.send_if(hurries, member, ToMember::Grant(Box::new(grant)));
        self.ready.extend(turn.followers.iter().copied());
        let (after, hot) = (turn.after.clone(), turn.hot);
        for &(object, ahead_number) in &after {
            let ahead = self.get(ahead_number);
            ahead.handoff_orders.push((object, id));
            let from = GrantId { turn: ahead_number, attempt: ahead.attempt };
            cx.send_if(
                hot,
                sessions.id(ahead.member_index),
                ToMember::OrderHandoff { from, object, member, to: id },
            );
        }
        self.start_deadline(cx, number);
    }
}

//! Turns whose objects are hollow (`object_table/hollow.rs`).
//!
//! Such a turn waits until nobody is ahead of it, and then for room in its member's window of refills. It keeps
//! that room until it ends, and meanwhile none of its objects is made hollow again.
//!
//! Invariant: a turn that has room waits for no turn that has none. So this window makes no deadlock.

use super::{TurnStage, Turns};
use crate::context::Context;
use crate::hub::object_table::ObjectTable;
use crate::types::client::MAX_HELD_BYTES;
use crate::types::{MemberIndex, ObjectId, Rare};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Refill {
    NotAsked,
    AwaitsRoom,
    /// It has so much room, and so many of its objects are on their way.
    HasRoom {
        bytes: usize,
        lacking: usize,
    },
}

impl Refill {
    pub fn is_awaited(self) -> bool {
        matches!(self, Refill::AwaitsRoom | Refill::HasRoom { lacking: 1.., .. })
    }
}

impl Turns {
    pub fn has_hollow_objects(&self, number: u64, table: &ObjectTable) -> bool {
        self.turn(number).locks.iter().any(|lock| table[lock].is_hollow())
    }

    pub fn is_too_large(&self, number: u64, table: &ObjectTable) -> bool {
        self.turn(number).weigh(table) > MAX_HELD_BYTES
    }

    /// For a turn that could go on, but that some of its objects are hollow.
    pub fn refill(&mut self, cx: &mut Context, number: u64, table: &mut ObjectTable) {
        let turn = self.turns.get_mut(&number).expect("a turn that is ready is open");
        if !turn.is_first() || turn.refill.is_awaited() {
            return;
        }
        if turn.refill == Refill::NotAsked {
            let bytes = Some(turn.weigh(table)).filter(|&bytes| bytes > cx.settings.limits.light_bytes());
            let window = self.refill_windows.entry(turn.member_index).or_default();
            if let Some(bytes) = bytes.filter(|_| !window.has_room(cx)) {
                cx.reached(Rare::TurnWaitsForRoomToRefill);
                turn.refill = Refill::AwaitsRoom;
                return window.waiting.push(bytes, number);
            }
            window.fill(bytes.unwrap_or(0));
            turn.refill = Refill::HasRoom { bytes: bytes.unwrap_or(0), lacking: 0 };
        }
        let Refill::HasRoom { lacking, .. } = &mut turn.refill else { unreachable!("it has room") };
        for lock in &turn.locks {
            if table[lock].is_hollow() {
                table.ask_for_refill(cx, lock.object);
                *lacking += 1;
            }
        }
    }

    pub fn note_refilled(&mut self, object: ObjectId, table: &ObjectTable) {
        for number in table.cleared_turns(object) {
            let refill = self.turns.get_mut(&number).map(|turn| &mut turn.refill);
            if let Some(Refill::HasRoom { lacking: lacking @ 1.., .. }) = refill {
                *lacking -= 1;
                self.ready.extend((*lacking == 0).then_some(number));
            }
        }
    }

    /// Whether its objects must not be made hollow.
    pub fn needs_values(&self, number: u64) -> bool {
        let turn = self.turn(number);
        matches!(turn.refill, Refill::HasRoom { .. })
            || !matches!(turn.stage, TurnStage::Waiting | TurnStage::Dropped)
    }

    /// A turn has ended. Its room goes straight to the next, so that no newcomer passes.
    pub(super) fn end_refill(&mut self, cx: &Context, member_index: MemberIndex, refill: Refill) {
        let Refill::HasRoom { bytes, .. } = refill else { return };
        let window = self.refill_windows.entry(member_index).or_default();
        window.release(bytes);
        while window.has_room(cx)
            && let Some((bytes, number)) = window.waiting.pop()
        {
            if let Some(turn) = self.turns.get_mut(&number) {
                window.fill(bytes);
                turn.refill = Refill::HasRoom { bytes, lacking: 0 };
                self.ready.push_back(number);
            }
        }
    }
}

//! How much of a hub's memory guests' requests and waiters may take. One that finds no room is refused.
//!
//! Each may fill only a part of its guest's bytes, so that there is room for the records that end them. The same goes for
//! a user's guests together, and what other users have left.

use crate::context::Context;
use crate::hub::Hub;
use crate::types::charge::Charge;
use crate::types::client::Failure;
use crate::types::messages::{Ask, ToMember};
use crate::types::{MemberIndex, Rare};

/// What a turn takes in a process that is hub and root, and each of its objects.
const TURN_BYTES: usize = 1024;
const TURN_OBJECT_BYTES: usize = 384;
/// And each of those, besides, while a waiter watches it.
const WATCH_BYTES: usize = 576;

pub(super) fn turn_bytes(objects: usize) -> usize {
    TURN_BYTES + objects * TURN_OBJECT_BYTES
}

impl Hub {
    /// For a request that has been charged.
    pub(in crate::hub) fn has_room_to_ask(&self, cx: &Context, member_index: MemberIndex) -> bool {
        self.sessions.place_of_seat(member_index).is_none_or(|place| {
            let (of_user, left) = self.share_of_user(cx, place);
            self.seats.seats[place].account.bytes() <= cx.settings.limits.guest_bytes / 4 * 3
                && of_user <= left / 4 * 3
        })
    }

    pub(in crate::hub) fn charge_extension(&self, member_index: MemberIndex, objects: usize) -> Charge {
        let place = self.sessions.place_of_seat(member_index);
        place.map(|place| self.seats.seats[place].account.charge(turn_bytes(objects))).unwrap_or_default()
    }

    /// For a turn whose body has read so many objects, and would wait. `None` if there is no room.
    pub(in crate::hub) fn charge_waiter(&mut self, cx: &Context, number: u64, read: usize) -> Option<Charge> {
        let turn = self.turns.turn(number);
        let Some(place) = self.sessions.place_of_seat(turn.member_index) else {
            return Some(Charge::default());
        };
        let (seat, as_turn) = (&self.seats.seats[place], turn_bytes(turn.request.wants.len()));
        // It may have been a waiter before.
        self.turns.set_charge(number, Charge::default());
        let charge = seat.waiters.charge(as_turn + read * WATCH_BYTES);
        let (of_user, left) = self.share_of_user(cx, place);
        let fits = seat.waiters.bytes() <= cx.settings.limits.guest_bytes / 2 && of_user <= left / 8 * 5;
        self.turns.set_charge(number, if fits { charge.clone() } else { seat.account.charge(as_turn) });
        fits.then_some(charge)
    }

    pub(in crate::hub) fn refuse_for_room(&self, cx: &mut Context, member_index: MemberIndex, ask: Ask) {
        cx.reached(Rare::GuestFindsNoRoom);
        cx.send(self.sessions.id(member_index), ToMember::Refused(ask, Failure::OutOfMemory));
    }

    /// What that seat's user holds, and what the others have left for it.
    fn share_of_user(&self, cx: &Context, place: usize) -> (usize, usize) {
        let of_user = self.seats.users[&self.seats.seats[place].user].bytes();
        (of_user, (4 * cx.settings.limits.guest_bytes).saturating_sub(self.seats.account.bytes() - of_user))
    }
}

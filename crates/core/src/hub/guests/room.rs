//! How much of a hub's memory guests' requests and waiters may take.
//!
//! A request or a waiter that finds no room waits at its guest, if open transactions will make some. Any other is refused.
//! Each may fill only a part of its guest's bytes, so that there is room for the records that end them. The same goes for
//! a user's guests together, and what other users have left.

use crate::context::Context;
use crate::hub::Hub;
use crate::types::charge::Charge;
use crate::types::client::Failure;
use crate::types::messages::{Ask, ToMember, TurnRequest};
use crate::types::{MemberIndex, Rare};

/// What a turn takes in a process that is hub and root, and each of its objects.
const TURN_BYTES: usize = 1024;
const TURN_OBJECT_BYTES: usize = 384;
/// And each of those, besides, while a waiter watches it.
const WATCH_BYTES: usize = 576;

pub(super) fn turn_bytes(objects: usize) -> usize {
    TURN_BYTES + objects * TURN_OBJECT_BYTES
}

fn for_requests(bytes: usize) -> usize {
    bytes / 4 * 3
}

fn for_waiters(bytes: usize) -> usize {
    bytes / 8 * 5
}

/// A request grows as it becomes a waiter, so the two together may pass the part of requests.
fn for_both(bytes: usize) -> usize {
    bytes / 8 * 7
}

impl Hub {
    /// For a request that has been charged.
    pub(in crate::hub) fn has_room_to_ask(&self, cx: &Context, member_index: MemberIndex) -> bool {
        self.sessions.place_of_seat(member_index).is_none_or(|place| {
            let (of_user, left) = self.share_of_user(cx, place);
            self.seats.seats[place].account.bytes() <= for_requests(cx.settings.limits.guest_bytes)
                && of_user <= for_requests(left)
        })
    }

    /// Answers a request that has no room. Waiters may never end, so it does not wait for theirs.
    pub(in crate::hub) fn turns_away(
        &self,
        cx: &mut Context,
        member_index: MemberIndex,
        request: &TurnRequest,
    ) -> bool {
        if self.has_room_to_ask(cx, member_index) {
            return false;
        }
        let place = self.sessions.place_of_seat(member_index).expect("a member always has room");
        let (seat, bytes) = (&self.seats.seats[place], request.charge.bytes());
        let alone = seat.waiters.bytes() + bytes;
        let mut will_fit = alone <= for_requests(cx.settings.limits.guest_bytes);
        // This looks at every seat, and so is put off until the guest has nothing else open.
        if will_fit && seat.account.bytes() <= alone {
            let waiters = self.waiters_of_user(place);
            let (of_user, left) = self.share_of_user(cx, place);
            // The user's share may have shrunk since they came, and it must still be able to wake them.
            let room = for_requests(left) - waiters.min(for_waiters(left));
            if of_user - waiters <= room {
                return false;
            }
            will_fit = bytes <= room;
        }
        self.send_away(cx, member_index, request.ask, will_fit);
        true
    }

    pub(in crate::hub) fn charge_extension(&self, member_index: MemberIndex, objects: usize) -> Charge {
        let place = self.sessions.place_of_seat(member_index);
        place.map(|place| self.seats.seats[place].account.charge(turn_bytes(objects))).unwrap_or_default()
    }

    /// For a turn whose body has read so many objects, and would wait. `None` if there is no room, and its guest has been told.
    pub(in crate::hub) fn charge_waiter(
        &mut self,
        cx: &mut Context,
        number: u64,
        read: usize,
    ) -> Option<Charge> {
        let turn = self.turns.turn(number);
        let Some(place) = self.sessions.place_of_seat(turn.member_index) else {
            return Some(Charge::default());
        };
        let (seat, as_turn) = (&self.seats.seats[place], turn_bytes(turn.request.wants.len()));
        let (member_index, ask) = (turn.member_index, turn.request.ask);
        // It may have been a waiter before.
        self.turns.set_charge(number, Charge::default());
        let charge = seat.waiters.charge(as_turn + read * WATCH_BYTES);
        let (of_user, left) = self.share_of_user(cx, place);
        let will_fit = seat.waiters.bytes() <= cx.settings.limits.guest_bytes / 2
            && (of_user <= for_waiters(left) || self.waiters_of_user(place) <= for_waiters(left));
        let fits = will_fit && of_user <= for_both(left);
        self.turns.set_charge(number, if fits { charge.clone() } else { seat.account.charge(as_turn) });
        if !fits {
            self.send_away(cx, member_index, ask, will_fit);
        }
        fits.then_some(charge)
    }

    fn send_away(&self, cx: &mut Context, member_index: MemberIndex, ask: Ask, will_fit: bool) {
        if will_fit {
            cx.send(self.sessions.id(member_index), ToMember::NoRoomYet(ask));
        } else {
            self.refuse_for_room(cx, member_index, ask);
        }
    }

    /// The bytes of all waiters of that seat's user. It looks at every seat.
    fn waiters_of_user(&self, place: usize) -> usize {
        let seats = self.seats.seats.iter().filter(|other| other.user == self.seats.seats[place].user);
        seats.map(|other| other.waiters.bytes()).sum()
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

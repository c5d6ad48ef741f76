//! The turns' part in bounding what [guests](crate::hub::guests) hold.

use super::{Turn, Turns};
use crate::hub::sessions::SessionTable;
use crate::types::Time;
use crate::types::charge::Charge;
use crate::types::messages::GrantId;

impl Turn {
    /// Its grant, if that is out and nobody is ahead of it.
    pub fn running_grant(&self, number: u64) -> Option<GrantId> {
        (self.is_out() && self.is_first()).then_some(GrantId { turn: number, attempt: self.attempt })
    }

    /// By the age at which it ranks.
    pub fn is_from_before(&self, now: Time, then: Time) -> bool {
        self.age_us(now) > now.0 - then.0
    }
}

impl Turns {
    pub fn of_guests(&self, sessions: &SessionTable) -> impl Iterator<Item = (u64, &Turn)> {
        let turns = self.turns.iter().map(|(&number, turn)| (number, &**turn));
        turns.filter(|(_, turn)| sessions.is_guest(turn.member_index))
    }

    pub fn set_charge(&mut self, number: u64, charge: Charge) {
        self.get(number).request.charge = charge;
    }
}

//! The turns' part in [procedures](crate::hub::procedures).

use super::{Turn, TurnStage, Turns};
use crate::types::client::Mode;
use crate::types::messages::{Ask, CallOffer, CallResult};
use crate::types::{MemberIndex, ObjectId, Time, Value};

impl Turn {
    /// Those of its record, or of the call that the hub has run.
    pub fn notes(&self) -> &[u8] {
        match &self.stage {
            TurnStage::Returned { notes, .. } => notes,
            _ => self.record().map_or(&[], |record| &record.notes),
        }
    }

    /// By the hub's clock, which only spares a run: the member decides.
    pub fn is_expired(&self, now: Time) -> bool {
        self.request.deadline_ms.is_some_and(|ms| self.age_us(now) >= u64::from(ms) * 1000)
    }
}

impl Turns {
    pub fn turn(&self, number: u64) -> &Turn {
        &self.turns[&number]
    }

    /// The call that the hub may still run for this turn, or has run.
    pub fn offer_of(&self, number: u64) -> Option<(MemberIndex, &CallOffer)> {
        let turn = self.turn(number);
        let offer = turn.request.offer.as_deref().filter(|_| !matches!(turn.stage, TurnStage::Dropped))?;
        Some((turn.member_index, offer))
    }

    pub fn drop_offer(&mut self, number: u64) {
        self.get(number).request.offer = None;
    }

    pub fn host(&mut self, now: Time, number: u64) {
        let turn = self.get(number);
        assert!(
            matches!(turn.stage, TurnStage::Waiting) && turn.is_first() && turn.uncleared == Some(0),
            "turn {number} is hosted before it has all its objects"
        );
        (turn.stage, turn.granted) = (TurnStage::Hosted, now);
    }

    pub fn may_write(&self, number: u64, writes: &[(ObjectId, Value)]) -> bool {
        let turn = self.turns.get(&number).filter(|turn| matches!(turn.stage, TurnStage::Hosted));
        turn.is_some_and(|turn| writes.iter().all(|&(object, _)| turn.mode_of(object) == Some(Mode::Write)))
    }

    pub fn hold_result(&mut self, number: u64, writes: Vec<(ObjectId, Value)>, notes: Value, result: Value) {
        self.get(number).stage = TurnStage::Returned { writes, notes, result };
        self.ready.push_back(number);
    }

    /// What is left of the turn runs empty.
    pub fn take_result(&mut self, now: Time, number: u64) -> (Vec<(ObjectId, Value)>, Value, CallResult) {
        let turn = self.get(number);
        let TurnStage::Returned { writes, notes, result } =
            std::mem::replace(&mut turn.stage, TurnStage::Dropped)
        else {
            unreachable!("a turn that ends with its offer has been hosted");
        };
        let (travel_us, wait_queue_us) = turn.waited_us();
        let result = CallResult {
            txn: turn.request.ask.txn,
            value: result,
            age_us: turn.age_us(now),
            travel_us,
            wait_queue_us,
        };
        (writes, notes, result)
    }

    /// The turn will be granted to its member after all. Returns whose it is, unless it has been dropped.
    pub fn stop_hosting(&mut self, number: u64) -> Option<(MemberIndex, Ask)> {
        let is_hosted =
            |turn: &&mut Box<Turn>| matches!(turn.stage, TurnStage::Hosted | TurnStage::Returned { .. });
        let turn = self.turns.get_mut(&number).filter(is_hosted)?;
        (turn.stage, turn.request.offer) = (TurnStage::Waiting, None);
        self.ready.push_back(number);
        Some((turn.member_index, turn.request.ask))
    }
}

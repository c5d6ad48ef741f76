//! The turns' part in [remote handoffs](crate::hub::remote_handoffs).

use super::{TurnStage, Turns};
use crate::context::Context;
use crate::hub::object_table::ObjectTable;
use crate::hub::remote_handoffs::{CancelCount, RemoteHandoff};
use crate::hub::sessions::SessionTable;
use crate::types::ObjectId;
use crate::types::Rare;
use crate::types::messages::{GrantId, ToMember};

impl Turns {
    /// Has the turn's member pass an object on to another cell, unless it is too late for that.
    pub fn plan_remote_handoff(
        &mut self,
        cx: &mut Context,
        number: u64,
        remote_handoff: RemoteHandoff,
        sessions: &SessionTable,
    ) {
        let turn = self.turns.get_mut(&number).expect("a turn that is in the queue is open");
        let giver = sessions.id(turn.member_index);
        match turn.stage {
            TurnStage::Waiting => turn.remote_handoffs.push(remote_handoff),
            TurnStage::Granted
                if cx.settings.handoff && self.remote_handoffs.pre_grant(cx, giver, remote_handoff) =>
            {
                cx.reached(Rare::ObjectHandedOffRemotely);
                turn.pre_granted = Some(self.remote_handoffs.cancel_count());
                turn.handoff_orders.push((remote_handoff.object, None));
                let from = GrantId { turn: number, attempt: turn.attempt };
                let to = GrantId { turn: remote_handoff.to.number, attempt: 0 };
                cx.send_now(
                    giver,
                    ToMember::OrderHandoff {
                        from,
                        object: remote_handoff.object,
                        member: remote_handoff.taker,
                        to,
                    },
                );
            }
            _ => {}
        }
    }

    pub fn note_arrival(
        &mut self,
        cx: &mut Context,
        number: u64,
        object: ObjectId,
        table: &ObjectTable,
        sessions: &SessionTable,
    ) {
        let Some(turn) = self.turns.get_mut(&number) else { return };
        turn.last_arrival = cx.now;
        if turn.awaited.contains(&object) && table.has(object) {
            turn.awaited.retain(|awaited| *awaited != object);
            let grant = GrantId { turn: number, attempt: turn.attempt };
            // If the turn is not over by now, its remote handoff may have been lost.
            self.supply(cx, grant, object, table, sessions);
            self.start_deadline(cx, number);
            self.ready.push_back(number);
        }
    }

    /// A turn has been dropped, here or elsewhere, and any remote handoff may carry its writes.
    pub fn cancel(&mut self, cx: &mut Context, cancel_count: CancelCount, sessions: &mut SessionTable) {
        if !self.remote_handoffs.enter(cx, cancel_count) {
            return;
        }
        let waiting = self.turns.iter().filter(|(_, turn)| !turn.awaited.is_empty());
        for number in Vec::from_iter(waiting.map(|(&number, _)| number)) {
            cx.reached(Rare::RemoteHandoffCancelled);
            self.void(cx, number, sessions);
            // One that was not yet granted must take no remote handoff either.
            self.get(number).attempt += 1;
        }
    }
}

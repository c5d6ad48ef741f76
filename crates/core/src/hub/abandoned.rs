//! Requests whose transactions have ended while they were out.
//!
//! They are older than the live ones, and clients with short deadlines leave thousands. So they are taken out of
//! wherever they wait to be let in, and out of the schedulers. Any other has its turn, and hands that back.

use super::Hub;
use crate::admission::Waiting;
use crate::context::Context;
use crate::table::Set;
use crate::types::charge::Charge;
use crate::types::client::TxnId;
use crate::types::messages::{Down, Ticket, ToMember, TurnRequest, Up};
use crate::types::{MemberIndex, Time};

#[derive(Default)]
pub(super) struct AbandonedRequests {
    txns: Set<(MemberIndex, TxnId)>,
    charges: Vec<Charge>,
    /// A search looks at every request, so there is one in each turn's deadline at most.
    next_search: Time,
}

impl AbandonedRequests {
    pub fn note(&mut self, member_index: MemberIndex, txn: TxnId) {
        self.txns.insert((member_index, txn));
    }

    /// For one that a guest is about to name.
    pub fn keep(&mut self, charge: Charge) {
        self.charges.push(charge);
    }

    pub fn needs_watching(&self) -> bool {
        !self.txns.is_empty() || !self.charges.is_empty()
    }

    /// A restarted member numbers its transactions afresh.
    pub fn drop_all_of(&mut self, member_index: MemberIndex) {
        self.txns.retain(|&(of, _)| of != member_index);
    }
}

impl Hub {
    pub(super) fn withdraw_abandoned(&mut self, cx: &mut Context) {
        if cx.now < self.abandoned.next_search {
            return;
        }
        self.abandoned.charges = Vec::new();
        if self.abandoned.txns.is_empty() {
            return;
        }
        self.abandoned.next_search = cx.now + cx.settings.timing.turn_deadline;
        let txns = std::mem::take(&mut self.abandoned.txns);
        let is_abandoned =
            |member_index, request: &TurnRequest| txns.contains(&(member_index, request.ask.txn));
        for Waiting { member_index, request, .. } in self.remove_waiting(is_abandoned) {
            cx.send(self.sessions.id(member_index), ToMember::Withdrawn(request.ask));
        }
        self.withdraw_from_directory(cx, is_abandoned);
    }

    /// Takes out those that have yet to be let in, wherever they wait.
    pub(super) fn remove_waiting(
        &mut self,
        is_unwanted: impl Fn(MemberIndex, &TurnRequest) -> bool + Copy,
    ) -> Vec<Waiting> {
        let mut removed = self.admission_queue.remove_all(is_unwanted);
        removed.extend(self.resting.remove_all(is_unwanted));
        removed.extend(self.awaiting_rebuild.remove_all(is_unwanted));
        removed
    }

    pub(super) fn withdraw_from_directory(
        &mut self,
        cx: &mut Context,
        is_unwanted: impl Fn(MemberIndex, &TurnRequest) -> bool,
    ) {
        let ticket = |number| Ticket { cell: self.cell, number };
        let mut tickets = Vec::from_iter(self.turns.not_yet_admitted(is_unwanted).map(ticket));
        if tickets.is_empty() {
            return;
        }
        for ticket in self.gate.withdraw(cx.now, &mut tickets) {
            self.going_down(cx, Down::Withdrawn(ticket));
        }
        if !tickets.is_empty() {
            self.parent.send_up(cx, Up::Abandoned(tickets));
        }
    }
}

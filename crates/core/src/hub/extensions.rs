//! Extensions: a turn that waits for more objects, which nobody else wants, and keeps those that it has.
//!
//! A body that gives its turn back to fetch an object loses its run to whoever is queued behind it. In a backlog somebody
//! always is. Reservations stop that, but their holders pass an object on only by way of a vertex. Either way a backlog
//! would make each commit cost more, and so keep itself up.
//!
//! The hub fetches the new objects in a turn of their own, the *extension*, which is then joined to the first.
//!
//! Invariant: an extension waits only so long. It is the one request that is made while objects are held, and so the one
//! that could wait in a cycle. If it is late, or this hub or a vertex knows that others want its objects, it is withdrawn, and the
//! member gives its turn back after all. A turn grows only by objects on which nobody is ahead of it.

use super::Hub;
use crate::context::Context;
use crate::directory::Decision;
use crate::types::MemberIndex;
use crate::types::client::Want;
use crate::types::messages::{Ask, GrantId, Ticket, ToMember, TurnRequest, Up};

impl Hub {
    pub(super) fn take_extension(
        &mut self,
        cx: &mut Context,
        member_index: MemberIndex,
        ask: Ask,
        grant: GrantId,
        wants: Vec<Want>,
    ) {
        if !wants.is_sorted_by(|a, b| a.object < b.object) {
            return self.fence(cx, member_index);
        }
        let is_queued_for = wants.iter().any(|want| self.table.has_wait_queue(want.object));
        let charge = self.charge_extension(member_index, wants.len());
        if is_queued_for
            || self.is_in_debt(cx, (member_index, ask.txn), &wants, false)
            || !self.has_room_to_ask(cx, member_index)
            || !self.turns.may_extend(cx, grant, member_index, wants.len())
        {
            return cx.send_now(self.sessions.id(member_index), ToMember::Withdrawn(ask));
        }
        // As a retry it takes no handoffs, and so is ready only when nobody is ahead.
        let request = TurnRequest { retries: 1, charge, ..TurnRequest::plain(ask, wants) };
        let request = self.open_turn(cx, self.waiting(cx, member_index, request));
        let number = request.ticket.number;
        self.turns.begin_extension(cx, number, grant);
        self.gate.note_extended(Ticket { cell: self.cell, number: grant.turn });
        match self.gate.arrive_as_extension(cx, request, |claim| self.table.covers(claim)) {
            Some(Decision::Admit(admission)) => self.admit(cx, admission),
            Some(Decision::Climb(request)) => self.parent.send_up(cx, Up::Extension(request)),
            None => self.withdraw(cx, number),
        }
    }
}

//! A request's way from its member, through admission and the directory, into the wait queues.

use super::Hub;
use crate::admission::Waiting;
use crate::context::Context;
use crate::directory::Decision;
use crate::types::messages::{Admission, Claim, Request, Ticket, TurnRequest, Up, ValueSource};
use crate::types::{MemberIndex, Rare};

impl Hub {
    pub(super) fn take_request(&mut self, cx: &mut Context, mut waiting: Waiting) {
        self.admission_queue.review_urgency(cx, &mut waiting);
        if waiting.request.reserved && self.awaiting_rebuild.must_wait(&waiting.request) {
            waiting.give_up_urgency();
        }
        let is_urgent = waiting.is_urgent();
        if self.must_rest(cx, &waiting) {
            cx.reached(Rare::ReadOnlyGuestRests);
            self.resting.add(waiting);
        } else if !is_urgent && self.awaiting_rebuild.must_wait(&waiting.request) {
            cx.reached(Rare::RequestWaitsForRebuild);
            self.awaiting_rebuild.add(waiting);
        } else if is_urgent || self.admission_queue.has_nobody_ahead(cx, &waiting) {
            self.let_in(cx, waiting);
        } else {
            cx.reached(Rare::RequestWaitsInAdmissionQueue);
            self.admission_queue.wait(waiting);
        }
    }

    /// Among several hubs a count would cost each as many packets as an epoch, so there it is a read like any other.
    pub(super) fn wants_proof(&self, member_index: MemberIndex, request: &TurnRequest) -> bool {
        request.wants.is_empty()
            && request.source == ValueSource::Snapshot
            && self.view.cells.len() == 1
            && !self.sessions.is_guest(member_index)
    }

    pub(super) fn waiting(&self, cx: &Context, member_index: MemberIndex, request: TurnRequest) -> Waiting {
        let lags = self.gate.is_slow_link(self.sessions.lag_us(member_index));
        Waiting::new(cx.now, member_index, request, lags, self.sessions.is_guest(member_index))
    }

    /// Returns the number of its turn.
    pub(super) fn let_in(&mut self, cx: &mut Context, waiting: Waiting) -> u64 {
        let request = self.open_turn(cx, waiting);
        let number = request.ticket.number;
        match self.gate.arrive(cx, request, |claim| self.table.covers(claim)) {
            Some(decision) => self.carry_out(cx, decision),
            None => self.admission_queue.leave_window(number),
        }
        number
    }

    /// Returns its request to the directory.
    pub(super) fn open_turn(&mut self, cx: &mut Context, waiting: Waiting) -> Box<Request> {
        let member_index = waiting.member_index;
        let (number, request) = self.admission_queue.enter(cx, waiting);
        cx.counters.objects_handled += request.wants.len() as u64;
        let ticket = Ticket { cell: self.cell, number };
        // Everyone who would write what the priority token's holder has touched is waiting for it.
        let hot = request.uses_token;
        let claims = request.wants.iter().map(|want| Claim { object: want.object, mode: want.mode, hot });
        let climbing = Box::new(Request {
            ticket,
            member: self.sessions.id(member_index),
            claims: claims.collect(),
            priority: request.retries,
            age_us: request.age_us,
            reserved: request.reserved.then_some(request.ask.txn),
            is_urgent: false,
            lag_us: self.sessions.lag_us(member_index),
            token_id: request
                .uses_token
                .then(|| self.sessions.note_token(cx.now, member_index, request.ask.txn, ticket)),
        });
        self.sessions.open_turn(cx.now, member_index, self.gate.is_slow_link(climbing.lag_us));
        self.turns.open(
            cx.now,
            ticket.number,
            member_index,
            request,
            self.sessions.slowness(cx, member_index),
        );
        climbing
    }

    pub(super) fn withdraw(&mut self, cx: &mut Context, number: u64) {
        self.admission_queue.leave(number);
        self.turns.withdraw(cx, number, &mut self.sessions);
    }

    pub(super) fn release_held(&mut self, cx: &mut Context) {
        while let Some(decision) = self.gate.release(cx, |claim| self.table.covers(claim)) {
            self.carry_out(cx, decision);
        }
    }

    fn carry_out(&mut self, cx: &mut Context, decision: Decision) {
        match decision {
            Decision::Admit(admission) => self.admit(cx, admission),
            Decision::Climb(request) => self.parent.send_up(cx, Up::Request(request)),
        }
    }

    pub(super) fn admit(
        &mut self,
        cx: &mut Context,
        Admission { ticket, claims, counted_by, .. }: Admission,
    ) {
        if !self.turns.admit(cx.now, ticket.number, &claims, counted_by, &mut self.table) {
            return cx.protocol_violation("a hub was told to admit a request that it did not make");
        }
        if claims.iter().any(|claim| claim.hot) {
            self.turns.hurry_those_ahead(cx, ticket.number, &self.table, &self.sessions);
        }
    }
}

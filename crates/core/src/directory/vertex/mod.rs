//! A site or the root: a gate that decides, and a fork that carries it out. It never sees a value, and holds
//! nothing durable.

mod lobby;
mod prefetch;
#[cfg(test)]
mod tests;

use super::fork::Fork;
use super::gate::{Decision, Gate};
use super::reservations::ReservedSet;
use super::tree::{Tree, VertexAddress};
use crate::context::Context;
use crate::quota::Quota;
use crate::types::messages::{Claim, DirectoryMessage, Down, Level, Request, Up};
use crate::types::view::View;
use crate::types::{ObjectId, Rare, Time};
use lobby::RequestLobby;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

pub(crate) struct Vertex {
    level: Level,
    /// `None` at the root.
    parent: Option<VertexAddress>,
    gate: Gate,
    fork: Fork,
    returns: u64,
    /// Messages that wait for the next poll, as if they were still on their links. The hubs' windows bound them.
    put_off: VecDeque<DirectoryMessage>,
    lobby: RequestLobby,
    quota: Quota,
}

impl Vertex {
    /// This node's vertex of that level, if the view gives it one.
    pub fn new(cx: &Context, view: &Arc<View>, level: Level) -> Option<Vertex> {
        let parent = (level != Level::Root).then(|| Tree(view).root());
        Some(Vertex {
            fork: Fork::new(view, VertexAddress { node: cx.me, level })?,
            level,
            parent,
            gate: Gate::new(cx, view, level, parent),
            returns: 0,
            put_off: VecDeque::new(),
            lobby: RequestLobby::default(),
            quota: Quota::default(),
        })
    }

    pub fn gate(&self) -> &Gate {
        &self.gate
    }

    pub fn receive(&mut self, cx: &mut Context, message: DirectoryMessage) {
        if self.put_off.is_empty() && self.quota.has_room_for_any(cx) {
            self.handle(cx, message);
        } else {
            cx.reached(Rare::MessageWaitsForNextPoll);
            self.put_off.push_back(message);
        }
    }

    fn handle(&mut self, cx: &mut Context, message: DirectoryMessage) {
        match message {
            DirectoryMessage::Up(_, message) => self.going_up(cx, message),
            DirectoryMessage::Down(_, message) => self.going_down(cx, message),
        }
    }

    /// Admits whatever the scheduler lets go, and returns when it next needs a call.
    pub fn tick(&mut self, cx: &mut Context) -> Time {
        while !self.put_off.is_empty() && self.quota.has_room_for_any(cx) {
            for _ in 0..self.prefetch_put_off() {
                if let Some(message) = self.put_off.pop_front_if(|_| self.quota.has_room_for_any(cx)) {
                    self.handle(cx, message);
                }
            }
        }
        let (is_root, mut has_released) = (self.parent.is_none(), false);
        while let Some(decision) = self.gate.release(cx, |claim| is_root || self.fork.arrows.covers(claim)) {
            self.fork.prefetch(self.gate.upcoming());
            self.carry_out(cx, decision);
            has_released = true;
        }
        // A batch is admitted only just before its hot objects come.
        if has_released {
            self.fork.hurry(cx);
        }
        while let Some(ReservedSet { ticket, claims, .. }) = self.gate.next_lifted() {
            self.fork.tell(cx, ticket, Down::Unreserve { ticket, claims });
        }
        while !self.gate.is_crowded()
            && self.quota.has_room_for_any(cx)
            && let Some(request) = self.lobby.pop(cx.now)
        {
            self.fork.prefetch(self.lobby.upcoming());
            self.gate.prefetch(self.lobby.upcoming());
            self.arrive(cx, request);
        }
        self.gate.next_look()
    }

    fn is_behind(&self) -> bool {
        !self.lobby.is_empty() || self.gate.is_crowded()
    }

    fn going_up(&mut self, cx: &mut Context, message: Up) {
        if let Up::Done { ticket, counted_by, body_us } = message {
            self.gate.done(cx.now, ticket, Some(counted_by), Duration::from_micros(body_us.into()));
        }
        match (message, self.parent) {
            (Up::Request(request), _) if self.is_behind() && RequestLobby::may_hold(&request) => {
                cx.reached(Rare::RequestWaitsInLobby);
                self.lobby.push(cx.now, request)
            }
            (Up::Request(request), _) => self.arrive(cx, request),
            (Up::Extension(request), _) => self.take_extension(cx, request),
            (Up::Abandoned(mut tickets), parent) => {
                let unseen = self.lobby.withdraw(&mut tickets);
                for ticket in unseen.into_iter().chain(self.gate.withdraw(cx.now, &mut tickets)) {
                    self.going_down(cx, Down::Withdrawn(ticket));
                }
                if let Some(parent) = parent.filter(|_| !tickets.is_empty()) {
                    parent.send_up(cx, Up::Abandoned(tickets));
                }
            }
            (Up::Done { counted_by, .. }, _) if counted_by == self.level => {}
            (message, Some(parent)) => parent.send_up(cx, message),
            (Up::Evict(object), None) => self.send_home(cx, object),
            (Up::ReleaseToken(token_id), None) => {
                // A hostile guest may have queued one transaction twice.
                while let Some(ticket) = self.gate.release_token(token_id) {
                    self.fork.tell(cx, ticket, Down::Withdrawn(ticket));
                }
            }
            (Up::Recovered(member), None) => self.gate.wake(cx.now, member),
            (Up::Done { .. }, None) => {}
        }
    }

    fn going_down(&mut self, cx: &mut Context, message: Down) {
        match message {
            Down::Admit(mut admission) => {
                self.quota.spend(cx, admission.claims.len());
                self.gate.note_admitted_above(&mut admission);
                self.fork.admit(cx, admission)
            }
            Down::Withdrawn(ticket) => {
                self.gate.note_withdrawn(ticket);
                self.fork.tell(cx, ticket, message);
            }
            Down::Held(ticket) => self.fork.tell(cx, ticket, message),
            Down::Give(object, delivery) => self.fork.give(cx, object, delivery),
            Down::Lend { object, .. } => self.fork.lend(cx, object, message),
            Down::Unreserve { ticket, ref claims } => {
                self.gate.unreserve(claims);
                self.fork.tell(cx, ticket, message);
            }
            Down::Fetch { .. } | Down::Expect { .. } => {
                cx.protocol_violation("a vertex was taken for a home")
            }
        }
    }

    fn arrive(&mut self, cx: &mut Context, request: Box<Request>) {
        self.quota.spend(cx, request.claims.len());
        let covers = |claim: &Claim| self.parent.is_none() || self.fork.arrows.covers(claim);
        let ticket = request.ticket;
        match self.gate.arrive(cx, request, covers) {
            Some(decision) => self.carry_out(cx, decision),
            None => self.fork.tell(cx, ticket, Down::Held(ticket)),
        }
    }

    fn take_extension(&mut self, cx: &mut Context, request: Box<Request>) {
        self.quota.spend(cx, request.claims.len());
        let ticket = request.ticket;
        match self.gate.arrive_as_extension(cx, request, |claim| self.fork.arrows.covers(claim)) {
            Some(Decision::Admit(admission)) => self.fork.admit(cx, admission),
            Some(Decision::Climb(request)) => {
                self.parent.expect("the root covers everything").send_up(cx, Up::Extension(request))
            }
            None => self.fork.tell(cx, ticket, Down::Withdrawn(ticket)),
        }
    }

    fn carry_out(&mut self, cx: &mut Context, decision: Decision) {
        match decision {
            Decision::Admit(admission) => self.fork.admit(cx, admission),
            Decision::Climb(request) => {
                self.parent.expect("the root covers everything").send_up(cx, Up::Request(request))
            }
        }
    }

    fn send_home(&mut self, cx: &mut Context, object: ObjectId) {
        if self.gate.is_wanted(object) {
            return;
        }
        self.returns += 1;
        self.fork.send_home(cx, object, self.returns);
    }
}

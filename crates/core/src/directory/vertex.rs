//! A site or the root: a gate that decides, and a fork that carries it out. It never sees a value, and holds nothing
//! durable.

use super::fork::{Direct, Fork};
use super::guards::Posting;
use super::slices::{self, Bypass, Dispatcher, Merger};
use super::{Admission, Claim, Decision, Down, Gate, Level, Link, Message, Request, Ticket, Tree, Up};
use crate::io::Io;
use crate::views::View;
use crate::{NodeId, ObjectId, Time};
use std::sync::Arc;
use std::time::Duration;

pub(crate) struct Vertex {
    level: Level,
    /// `None` at the root.
    parent: Option<Link>,
    pub gate: Gate,
    fork: Fork,
    returns: u64,
    sliced: Sliced,
}

/// What a vertex needs besides, if the view has [`slices`].
enum Sliced {
    No,
    /// The root's own fork then stays empty.
    Root(Dispatcher),
    Site(Bypass, Merger),
}

impl Vertex {
    /// This node's vertex of that level, if the view gives it one.
    pub fn new(io: &Io, view: &Arc<View>, level: Level) -> Option<Vertex> {
        Some(Vertex {
            fork: Fork::new(view, Link { node: io.me, level }, Direct)?,
            level,
            parent: (level != Level::Root).then(|| Tree(view).root()),
            gate: Gate::new(io, view, level),
            returns: 0,
            sliced: match level {
                _ if view.slices.is_empty() => Sliced::No,
                Level::Root => Sliced::Root(Dispatcher::new(view)),
                _ => Sliced::Site(Bypass::new(view.root, view.slices.len()), Merger::new(&view.slices)),
            },
        })
    }

    pub fn receive(&mut self, io: &mut Io, message: Message) {
        match message {
            Message::Up(_, message) => self.going_up(io, message),
            Message::Down(_, message) => self.going_down(io, message),
        }
    }

    pub fn warm(&self, message: &Message) {
        match message {
            Message::Up(Level::Root, Up::Request(request)) => {
                self.fork.warm(&request.claims);
                self.gate.scheduler.warm(&request.claims);
            }
            // A site looks no further than a request's first object that it lacks.
            Message::Up(_, Up::Request(request)) => {
                self.fork.warm(&request.claims[..request.claims.len().min(2)])
            }
            Message::Up(..) => {}
            Message::Down(_, order) => self.warm_order(order),
        }
    }

    fn warm_order(&self, order: &Down) {
        match order {
            Down::Admit(admission) => self.fork.warm(&admission.claims),
            Down::Give(object, _) => self.fork.arrows.warm(*object),
            _ => {}
        }
    }

    /// Admits whatever the scheduler lets go, and returns when it next needs a call.
    pub fn tick(&mut self, io: &mut Io) -> Time {
        let is_root = self.parent.is_none();
        while let Some(decision) = self.gate.release(io, |claim| is_root || self.fork.arrows.covers(claim)) {
            if let Decision::Admit(admission) = &decision {
                self.fork.warm(&admission.claims);
            }
            self.carry_out(io, decision);
        }
        while let Some(Posting { ticket, claims }) = self.gate.next_lifted() {
            self.tell(io, ticket, Down::Unguard { ticket, claims });
        }
        match &mut self.sliced {
            Sliced::No => {}
            Sliced::Root(dispatcher) => dispatcher.flush(io),
            Sliced::Site(bypass, _) => bypass.flush(io),
        }
        self.gate.scheduler.next_look()
    }

    fn going_up(&mut self, io: &mut Io, message: Up) {
        match (message, self.parent) {
            (Up::Request(request), _) => self.arrive(io, request),
            (Up::Done { ticket, counted_by, body_us }, _) if counted_by == self.level => {
                self.gate.done(io.now, ticket, Duration::from_micros(body_us.into()));
            }
            (message, Some(parent)) => parent.send_up(io, message),
            (Up::Evict(object), None) => self.send_home(io, object),
            (Up::Unpin(pin), None) => {
                if let Some(ticket) = self.gate.unpin(pin) {
                    self.tell(io, ticket, Down::Withdrawn(ticket));
                }
            }
            (Up::Done { .. }, None) => {}
        }
    }

    fn going_down(&mut self, io: &mut Io, message: Down) {
        match message {
            Down::Admit(admission) => {
                if admission.guarded {
                    self.gate.reserve(&admission.claims);
                }
                self.admit(io, admission)
            }
            Down::Withdrawn(ticket) | Down::Held(ticket) => self.tell(io, ticket, message),
            Down::Give(object, delivery) => self.fork.give(io, object, delivery),
            Down::Lend { object, .. } => self.fork.lend(io, object, message),
            Down::Unguard { ticket, ref claims } => {
                self.gate.unreserve(claims);
                self.tell(io, ticket, message);
            }
            Down::Fetch { .. } | Down::Expect { .. } => io.nonsense("a vertex was taken for a home"),
        }
    }

    pub fn receive_sliced(&mut self, io: &mut Io, from: NodeId, message: slices::ToVertex) {
        match (message, &mut self.sliced) {
            (slices::ToVertex::Convoy(convoy), Sliced::Root(dispatcher)) if !self.gate.has_guards() => {
                dispatcher.forward(io, convoy)
            }
            (slices::ToVertex::Convoy(convoy), Sliced::Root(_)) => {
                io.reached("slices: the root opens a convoy for its guards");
                convoy.into_requests(io).into_iter().for_each(|request| self.arrive(io, request));
            }
            (slices::ToVertex::Order(place, order), Sliced::Site(bypass, merger)) => {
                bypass.note(io.now, &order);
                merger.push(io, from, place, order);
            }
            (slices::ToVertex::Before(place), Sliced::Site(_, merger)) => {
                let orders = merger.advance(io, from, place);
                orders.iter().for_each(|(_, order)| self.warm_order(order));
                orders.into_iter().for_each(|(_, order)| self.going_down(io, order));
            }
            _ => io.nonsense("a vertex was taken for part of a sliced root"),
        }
    }

    fn arrive(&mut self, io: &mut Io, request: Box<Request>) {
        let covers = |claim: &Claim| self.parent.is_none() || self.fork.arrows.covers(claim);
        let ticket = request.ticket;
        match self.gate.arrive(io, request, covers) {
            Some(decision) => self.carry_out(io, decision),
            None => self.tell(io, ticket, Down::Held(ticket)),
        }
    }

    fn carry_out(&mut self, io: &mut Io, decision: Decision) {
        match decision {
            Decision::Admit(admission) => self.admit(io, admission),
            Decision::Climb(request) => self.climb(io, request),
        }
    }

    fn climb(&mut self, io: &mut Io, request: Box<Request>) {
        let request = match &mut self.sliced {
            Sliced::Site(bypass, _) => bypass.offer(io, &mut self.gate.scheduler, request),
            _ => Some(request),
        };
        if let Some(request) = request {
            self.parent.expect("the root covers everything").send_up(io, Up::Request(request));
        }
    }

    fn admit(&mut self, io: &mut Io, admission: Admission) {
        match &mut self.sliced {
            Sliced::Root(dispatcher) => dispatcher.own.admit(admission),
            _ => self.fork.admit(io, admission),
        }
    }

    fn tell(&mut self, io: &mut Io, ticket: Ticket, order: Down) {
        match &mut self.sliced {
            Sliced::Root(dispatcher) => dispatcher.own.tell(ticket, order),
            _ => self.fork.tell(io, ticket, order),
        }
    }

    fn send_home(&mut self, io: &mut Io, object: ObjectId) {
        if self.gate.is_wanted(object) {
            return;
        }
        self.returns += 1;
        match &mut self.sliced {
            Sliced::Root(dispatcher) => dispatcher.own.send_home(object, self.returns),
            _ => self.fork.send_home(io, object, self.returns),
        }
    }
}

//! A site or the root: arrows and a scheduler. It never sees a value, and holds nothing durable.

use super::arrows::{Arrows, Child, Lender};
use super::guards::Posting;
use super::{
    Admission, CellId, Claim, Decision, Destination, Down, Gate, Level, Link, Message, Ticket, Tree, Up,
};
use crate::client::Mode;
use crate::io::Io;
use crate::views::View;
use crate::{ObjectId, Time};
use std::sync::Arc;
use std::time::Duration;

pub(crate) struct Vertex {
    view: Arc<View>,
    level: Level,
    /// `None` at the root.
    parent: Option<Link>,
    children: Vec<Link>,
    /// By cell: the child on the way there.
    toward: Vec<Option<Child>>,
    arrows: Arrows,
    pub gate: Gate,
    returns: u64,
}

impl Vertex {
    /// This node's vertex of that level, if the view gives it one.
    pub fn new(io: &Io, view: &Arc<View>, level: Level) -> Option<Vertex> {
        let (tree, mut children) = (Tree(view), Vec::new());
        let toward = (0..view.cells.len() as CellId)
            .map(|cell| {
                let child = tree.toward(Link { node: io.me, level }, cell)?;
                if !children.contains(&child) {
                    children.push(child);
                }
                children.iter().position(|&known| known == child).map(|index| index as Child)
            })
            .collect();
        (!children.is_empty()).then(|| Vertex {
            view: view.clone(),
            level,
            parent: (level != Level::Root).then(|| tree.root()),
            children,
            toward,
            arrows: Arrows::default(),
            gate: Gate::new(io, view, level),
            returns: 0,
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
            // A site looks no further than a request's first object that it lacks.
            Message::Up(Level::Root, Up::Request(request)) => {
                self.warm_claims(&request.claims);
                self.gate.scheduler.warm(&request.claims);
            }
            Message::Up(_, Up::Request(request)) => {
                self.warm_claims(&request.claims[..request.claims.len().min(2)])
            }
            Message::Down(_, Down::Admit(admission)) => self.warm_claims(&admission.claims),
            Message::Down(_, Down::Give { object, .. }) => self.arrows.warm(*object),
            _ => {}
        }
    }

    fn warm_claims(&self, claims: &[Claim]) {
        claims.iter().for_each(|claim| self.arrows.warm(claim.object));
    }

    /// Admits whatever the scheduler lets go, and returns when it next needs a call.
    pub fn tick(&mut self, io: &mut Io) -> Time {
        let is_root = self.parent.is_none();
        while let Some(decision) = self.gate.release(io, |claim| is_root || self.arrows.covers(claim)) {
            if let Decision::Admit(admission) = &decision {
                self.warm_claims(&admission.claims);
            }
            self.carry_out(io, decision);
        }
        while let Some(Posting { ticket, claims }) = self.gate.next_lifted() {
            self.tell(io, ticket, Down::Unguard { ticket, claims });
        }
        self.gate.scheduler.next_look()
    }

    fn going_up(&mut self, io: &mut Io, message: Up) {
        match (message, self.parent) {
            (Up::Request(request), parent) => {
                let covers = |claim: &Claim| parent.is_none() || self.arrows.covers(claim);
                let ticket = request.ticket;
                match self.gate.arrive(io, request, covers) {
                    Some(decision) => self.carry_out(io, decision),
                    None => self.tell(io, ticket, Down::Held(ticket)),
                }
            }
            (Up::Done { ticket, counted_by, body_us }, _) if counted_by == self.level => {
                self.gate.done(io.now, ticket, Duration::from_micros(body_us.into()));
            }
            (message, Some(parent)) => parent.send_up(io, message),
            (Up::Evict(object), None) => self.send_home(io, object),
            (Up::Unpin(pin), None) => {
                if let Some(ticket) = self.gate.unpin(pin) {
                    self.tell(io, ticket, Down::Refuse(ticket));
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
            Down::Refuse(ticket) | Down::Held(ticket) => self.tell(io, ticket, message),
            Down::Give { object, to, hot, taker } => {
                for child in self.arrows.give_up(object) {
                    self.send(io, child, Down::Give { object, to, hot, taker });
                }
            }
            Down::Lend { object, .. } => match self.arrows.lend(object) {
                Some(child) => self.send(io, child, message),
                None => io.nonsense("a vertex was told to lend what it does not have"),
            },
            Down::Unguard { ticket, ref claims } => {
                self.gate.unreserve(claims);
                self.tell(io, ticket, message);
            }
            Down::Fetch { .. } | Down::Expect { .. } => io.nonsense("a vertex was taken for a home"),
        }
    }

    fn carry_out(&mut self, io: &mut Io, decision: Decision) {
        match (decision, self.parent) {
            (Decision::Admit(admission), _) => self.admit(io, admission),
            (Decision::Refuse(ticket), _) => self.tell(io, ticket, Down::Refuse(ticket)),
            (Decision::Climb(request), Some(parent)) => parent.send_up(io, Up::Request(request)),
            (Decision::Climb(_), None) => unreachable!("the root covers everything"),
        }
    }

    fn admit(&mut self, io: &mut Io, admission: Admission) {
        let ticket = admission.ticket;
        let Some(toward) = self.child_toward(io, ticket) else { return };
        for &Claim { object, mode, hot } in &admission.claims {
            let was_outside = match mode {
                Mode::Write => {
                    let holders = self.arrows.turn_for_write(object, toward);
                    let (to, taker) = (Destination::Turn(ticket), admission.taker.filter(|_| hot));
                    for &child in holders.iter().filter(|&&child| child != toward) {
                        self.send(io, child, Down::Give { object, to, hot, taker });
                    }
                    holders.is_empty()
                }
                Mode::Read => match self.arrows.turn_for_read(object, toward) {
                    Lender::Outside => true,
                    Lender::Nobody => false,
                    Lender::Child(child) => {
                        self.send(io, child, Down::Lend { object, to: ticket, hot });
                        false
                    }
                },
            };
            if was_outside && self.parent.is_none() {
                self.home_of(object).send_down(io, Down::Fetch { object, to: ticket });
            }
        }
        self.send(io, toward, Down::Admit(admission));
    }

    /// Sends a message toward the hub that made this request.
    fn tell(&self, io: &mut Io, ticket: Ticket, message: Down) {
        if let Some(toward) = self.child_toward(io, ticket) {
            self.send(io, toward, message);
        }
    }

    /// Drops every arrow for an idle object: "no arrow" at the root means "at home".
    fn send_home(&mut self, io: &mut Io, object: ObjectId) {
        if self.gate.is_wanted(object) {
            return;
        }
        let holders = self.arrows.give_up(object);
        if holders.is_empty() {
            return;
        }
        self.returns += 1;
        self.home_of(object).send_down(io, Down::Expect { object, number: self.returns });
        for child in holders {
            self.send(
                io,
                child,
                Down::Give { object, to: Destination::Home(self.returns), hot: false, taker: None },
            );
        }
    }

    fn child_toward(&self, io: &mut Io, ticket: Ticket) -> Option<Child> {
        let child = self.toward.get(usize::from(ticket.cell)).copied().flatten();
        if child.is_none() {
            io.nonsense("a request names a cell outside this subtree");
        }
        child
    }

    fn home_of(&self, object: ObjectId) -> Link {
        Link { node: self.view.home_of(object), level: Level::Hub }
    }

    fn send(&self, io: &mut Io, child: Child, message: Down) {
        self.children[usize::from(child)].send_down(io, message);
    }
}

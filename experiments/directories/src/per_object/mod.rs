//! The rivals: directories that keep a separate distributed queue for each object.
//!
//! They differ only in how a request finds its queue's tail, which is a [`Locator`]'s business. The tail learns
//! of its successor, and sends the object straight there when done. An idle object stays with its last user.
//!
//! Separate queues can deadlock, so a transaction with several objects also needs a [`Manager`].

mod arrow;
mod home;
mod ivy;

pub use {arrow::Arrow, home::Home, ivy::Ivy};

use crate::network::{Nanos, Node, Path};
use crate::traffic::{Object, Traffic, TxnId};
use crate::world::{Directory, World};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

pub struct Queues<L> {
    locator: L,
    manager: Manager,
    /// For each open transaction, its places in the queues so far, in the order of its objects.
    open: FxHashMap<TxnId, SmallVec<[Claim; 8]>>,
    /// The newest ticket of a node that is an object's tail. A tail with no ticket has the object, idle.
    tails: FxHashMap<(Node, Object), Ticket>,
}

pub trait Locator {
    /// Takes a request through the node `at`, which is first of all the requester. Returns the next node, or
    /// `None` if `at` was the tail.
    fn visit(&mut self, traffic: &Traffic, at: Node, request: Request) -> Option<Node>;
}

#[derive(Clone, Copy)]
pub struct Request {
    pub object: Object,
    pub requester: Node,
    pub came_from: Node,
    pub visited: u16,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Manager {
    /// Take the objects one at a time, in one global order. Nothing aborts.
    Ordered,
    /// Ask for all at once. A transaction that has kept an older one waiting for `patience` gives up the contested
    /// object, and only that one, and queues again with its age intact. We count that as an abort.
    ///
    /// A waiter knows only its successor, so ages are passed forward along the queue: otherwise a young waiter
    /// would hide an old one from the holder, and deadlock.
    Greedy { patience: Nanos },
}

/// Names one place in one queue. Transactions are numbered by age.
#[derive(Clone, Copy, PartialEq)]
pub struct Ticket {
    txn: TxnId,
    slot: u16,
    attempt: u32,
}

#[derive(Default)]
struct Claim {
    attempt: u32,
    held: bool,
    /// Over all attempts.
    path: Path,
    ahead: Option<Ticket>,
    next: Option<(Ticket, Path)>,
    /// The oldest transaction behind this one, if it is older than this one.
    elder: Option<TxnId>,
}

pub enum Message {
    Find(Ticket, Request, Path),
    Object(Ticket, Path),
    QueuedBehind { ticket: Ticket, ahead: Ticket },
    Hurry { ticket: Ticket, elder: TxnId },
    PatienceOver(Ticket),
}

fn object_of(world: &World<Message>, ticket: Ticket) -> Object {
    world.txn(ticket.txn).objects[ticket.slot as usize]
}

fn tell(world: &mut World<Message>, ticket: Ticket, message: Message) {
    world.net.send(world.txn(ticket.txn).node, message);
}

fn send_object(world: &mut World<Message>, ticket: Ticket, path: Path) {
    world.depart(object_of(world, ticket));
    let path = world.net.onward(path, world.txn(ticket.txn).node);
    tell(world, ticket, Message::Object(ticket, path));
}

impl<L: Locator> Queues<L> {
    pub fn new(locator: L, manager: Manager) -> Self {
        Queues { locator, manager, open: FxHashMap::default(), tails: FxHashMap::default() }
    }

    /// `None` once the ticket has had the object and passed it on.
    fn claim(&mut self, ticket: Ticket) -> Option<&mut Claim> {
        Some(&mut self.open.get_mut(&ticket.txn)?[ticket.slot as usize])
            .filter(|claim| claim.attempt == ticket.attempt)
    }

    fn ask_for_next(&mut self, world: &mut World<Message>, txn: TxnId) {
        let claims = self.open.entry(txn).or_default();
        let ticket = Ticket { txn, slot: claims.len() as u16, attempt: 0 };
        claims.push(Claim::default());
        self.ask(world, ticket, Path::default());
    }

    fn ask(&mut self, world: &mut World<Message>, ticket: Ticket, path: Path) {
        let (here, object) = (world.net.here(), object_of(world, ticket));
        self.find(world, ticket, Request { object, requester: here, came_from: here, visited: 0 }, path);
        self.tails.insert((here, object), ticket);
    }

    fn find(&mut self, world: &mut World<Message>, ticket: Ticket, request: Request, path: Path) {
        let here = world.net.here();
        if let Some(next) = self.locator.visit(world.traffic, here, request) {
            let request = Request { came_from: here, visited: request.visited + 1, ..request };
            let path = world.net.onward(path, next);
            return world.net.send(next, Message::Find(ticket, request, path));
        }
        let Some(ahead) = self.tails.remove(&(here, request.object)) else {
            return send_object(world, ticket, path);
        };
        self.claim(ahead).expect("a tail's ticket is live").next = Some((ticket, path));
        if self.manager != Manager::Ordered {
            tell(world, ticket, Message::QueuedBehind { ticket, ahead });
            self.hurry(world, ahead, ticket.txn);
        }
    }

    fn hurry(&mut self, world: &mut World<Message>, ticket: Ticket, elder: TxnId) {
        if let Some(claim) = self.claim(ticket).filter(|claim| elder < claim.elder.unwrap_or(ticket.txn)) {
            claim.elder = Some(elder);
            self.make_way(world, ticket);
        }
    }

    /// If an elder waits behind this ticket, sees to it that the object will get there.
    fn make_way(&mut self, world: &mut World<Message>, ticket: Ticket) {
        let Manager::Greedy { patience } = self.manager else { return };
        match self.claim(ticket) {
            Some(Claim { elder: Some(_), held: true, .. }) => {
                world.net.remind(patience, Message::PatienceOver(ticket))
            }
            Some(&mut Claim { elder: Some(elder), ahead: Some(ahead), .. }) => {
                tell(world, ahead, Message::Hurry { ticket: ahead, elder })
            }
            _ => {}
        }
    }

    fn give_up(&mut self, world: &mut World<Message>, ticket: Ticket) {
        let Some(claim) = self.claim(ticket) else { return };
        let again = Ticket { attempt: ticket.attempt + 1, ..ticket };
        let given_up = std::mem::replace(claim, Claim { attempt: again.attempt, ..Claim::default() });
        let (next, path) = given_up.next.expect("an elder waits behind");
        send_object(world, next, path);
        world.count_abort(ticket.txn);
        self.ask(world, again, given_up.path);
    }

    fn receive(&mut self, world: &mut World<Message>, ticket: Ticket, path: Path) {
        world.arrive(object_of(world, ticket));
        let claim = self.claim(ticket).expect("a ticket lives until it has had its object");
        (claim.held, claim.path) = (true, path);
        let claims = &self.open[&ticket.txn];
        if claims.len() < world.txn(ticket.txn).objects.len() {
            self.ask_for_next(world, ticket.txn);
        } else if claims.iter().all(|claim| claim.held) {
            self.commit(world, ticket.txn);
        } else {
            self.make_way(world, ticket);
        }
    }

    fn commit(&mut self, world: &mut World<Message>, txn: TxnId) {
        let claims = self.open.remove(&txn).expect("it was just looked at");
        world.commit(txn, claims.iter().map(|claim| claim.path));
        for (claim, &object) in claims.iter().zip(&world.txn(txn).objects) {
            match claim.next {
                Some((next, path)) => send_object(world, next, path),
                None => drop(self.tails.remove(&(world.net.here(), object))),
            }
        }
    }
}

impl<L: Locator> Directory for Queues<L> {
    type Message = Message;

    fn submit(&mut self, world: &mut World<Message>, txn: TxnId) {
        let at_once = if self.manager == Manager::Ordered { 1 } else { world.txn(txn).objects.len() };
        (0..at_once).for_each(|_| self.ask_for_next(world, txn));
    }

    fn handle(&mut self, world: &mut World<Message>, message: Message) {
        match message {
            Message::Find(ticket, request, path) => self.find(world, ticket, request, path),
            Message::Object(ticket, path) => self.receive(world, ticket, path),
            Message::QueuedBehind { ticket, ahead } => {
                if let Some(claim) = self.claim(ticket) {
                    claim.ahead = Some(ahead);
                    self.make_way(world, ticket);
                }
            }
            Message::Hurry { ticket, elder } => self.hurry(world, ticket, elder),
            Message::PatienceOver(ticket) => self.give_up(world, ticket),
        }
    }
}

//! What every vertex, a hub too, does with a request: send it up, hold it, admit it or refuse it.

use super::{Claim, Level, Request, Ticket};
use crate::ObjectId;
use crate::io::Io;
use crate::scheduler::{Offer, Scheduler};
use crate::table::Set;
use crate::views::View;
use std::collections::VecDeque;

pub(crate) struct Gate {
    level: Level,
    pub scheduler: Scheduler,
    /// Objects that only the holder of the pin token may be admitted for.
    pinned: Set<ObjectId>,
    blocked: VecDeque<Box<Request>>,
    /// They have waited out one holder of the token, so they do not park, or the next could overtake them.
    unblocked: VecDeque<Box<Request>>,
}

pub(crate) enum Decision {
    /// With the level whose scheduler counts it until it is done, if any does.
    Admit(Box<Request>, Option<Level>),
    Climb(Box<Request>),
    Refuse(Ticket),
}

impl Gate {
    pub fn new(io: &Io, view: &View, level: Level) -> Gate {
        Gate {
            level,
            scheduler: Scheduler::new(io, level, view.cells.iter().map(|cell| cell.site).collect()),
            pinned: Set::default(),
            blocked: VecDeque::new(),
            unblocked: VecDeque::new(),
        }
    }

    /// Decides on a new request, or holds it for [`Gate::release`].
    pub fn arrive(
        &mut self,
        io: &mut Io,
        request: Box<Request>,
        covers: impl Fn(&Claim) -> bool,
    ) -> Option<Decision> {
        let seeks_root = self.level != Level::Root && self.scheduler.needs_root(&request);
        if seeks_root || request.pin.is_some() || !request.claims.iter().all(covers) {
            return Some(Decision::Climb(request));
        }
        let request = self.unless_pinned(io, request)?;
        match self.scheduler.offer(io, request) {
            Offer::Admit(request) => Some(Decision::Admit(request, Some(self.level))),
            Offer::Uncounted(request) => Some(Decision::Admit(request, None)),
            Offer::Parked => None,
            Offer::Refuse(ticket) => Some(Decision::Refuse(ticket)),
        }
    }

    /// The next held request whose time has come. Carry out each decision before asking for another.
    pub fn release(&mut self, io: &mut Io, covers: impl Fn(&Claim) -> bool) -> Option<Decision> {
        while let Some(request) = self.scheduler.next_unguarded(io.now) {
            if let Some(decision) = self.arrive(io, request, &covers) {
                return Some(decision);
            }
        }
        loop {
            let (request, counted_by) = match self.unblocked.pop_front() {
                Some(request) => (request, None),
                None => (self.scheduler.sweep(io)?, Some(self.level)),
            };
            let ticket = request.ticket;
            // While it was held it claimed nothing, so its objects may have left the subtree.
            if !request.claims.iter().all(&covers) {
                io.reached("directory: a held request climbs");
                self.scheduler.withdraw(io.now, ticket);
                return Some(Decision::Climb(request));
            }
            match self.unless_pinned(io, request) {
                Some(request) => return Some(Decision::Admit(request, counted_by)),
                None => self.scheduler.withdraw(io.now, ticket),
            }
        }
    }

    fn unless_pinned(&mut self, io: &mut Io, request: Box<Request>) -> Option<Box<Request>> {
        if self.pinned.is_empty() || !request.claims.iter().any(|claim| self.is_pinned(claim.object)) {
            return Some(request);
        }
        io.reached("directory: a request waits for a pin");
        self.blocked.push_back(request);
        None
    }

    pub fn pin(&mut self, claims: &[Claim]) {
        self.pinned.extend(claims.iter().map(|claim| claim.object));
    }

    pub fn unpin(&mut self) {
        self.pinned.clear();
        self.unblocked.append(&mut self.blocked);
    }

    pub fn is_pinned(&self, object: ObjectId) -> bool {
        self.pinned.contains(&object)
    }
}

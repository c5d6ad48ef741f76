//! What every vertex, a hub too, does with a request: send it up, hold it, or admit it.
//!
//! Only the root has guards, precedence and the token. The vertices on the way to a ward merely stop admitting
//! writers of its objects, who then climb to the root. No other vertex covers those objects for writing.

use super::guards::{Guards, Owner, Posting, Rank};
use super::precedence::Precedence;
use super::token::Token;
use super::{Admission, Claim, Level, Request, Ticket};
use crate::client::Mode;
use crate::io::Io;
use crate::scheduler::{Offer, Scheduler, URGENT_PRIORITY};
use crate::table::Map;
use crate::views::View;
use crate::{ObjectId, Time, settings};
use std::collections::hash_map::Entry;
use std::time::Duration;

pub(crate) struct Gate {
    level: Level,
    pub scheduler: Scheduler,
    guards: Guards,
    precedence: Precedence,
    token: Token,
    /// Below the root: the objects that it guards for turns in this subtree, and for how many.
    reserved: Map<ObjectId, u32>,
}

pub(crate) enum Decision {
    Admit(Admission),
    Climb(Box<Request>),
}

impl Gate {
    pub fn new(io: &Io, view: &View, level: Level) -> Gate {
        Gate {
            level,
            scheduler: Scheduler::new(io, level, view.cells.iter().map(|cell| cell.site).collect()),
            guards: Guards::new(&io.settings.timing),
            precedence: Precedence::default(),
            token: Token::default(),
            reserved: Map::default(),
        }
    }

    /// Decides on a new request, or holds it for [`Gate::release`].
    pub fn arrive(
        &mut self,
        io: &mut Io,
        mut request: Box<Request>,
        covers: impl Fn(&Claim) -> bool,
    ) -> Option<Decision> {
        if self.level != Level::Root {
            // Only the root knows what is hot everywhere, so only it can keep a laggard from hot objects.
            if request.wants_guards() || self.scheduler.lags(&request) || !self.may_admit(&request, covers) {
                return Some(Decision::Climb(request));
            }
        } else if request.pin.is_some() {
            return self.token.ask(io.now, request).map(|request| self.admit(io.now, request, None));
        } else if self.guards.is_ward(&request) {
            // Others wait for it, so it must not wait for a tour.
            request.priority = URGENT_PRIORITY;
        } else if request.guarded.is_some() && !self.allows_guards(io, &request) {
            request.guarded = None;
        }
        let request = self.unless_guarded(io, request)?;
        match self.scheduler.offer(io, request) {
            Offer::Admit(request) => Some(self.admit(io.now, request, Some(self.level))),
            Offer::Uncounted(request) => Some(self.admit(io.now, request, None)),
            Offer::Parked => None,
        }
    }

    /// The next held request whose time has come. Carry out each decision before asking for another.
    pub fn release(&mut self, io: &mut Io, covers: impl Fn(&Claim) -> bool) -> Option<Decision> {
        // Those who waited may park. Admitted as they came, they would make one long line of long moves.
        loop {
            let released =
                self.guards.next_released(io.now).or_else(|| self.precedence.next_released(io.now));
            let decision = match released {
                Some(request) => self.arrive(io, request, &covers),
                None => match self.scheduler.sweep(io) {
                    Some(request) => self.unpark(io, request, &covers),
                    None => return self.pass_token(io),
                },
            };
            if decision.is_some() {
                return decision;
            }
        }
    }

    /// A turn that this vertex counted is over. `body` is how long the member took.
    pub fn done(&mut self, now: Time, ticket: Ticket, body: Duration) {
        self.scheduler.done(now, ticket, body);
        self.guards.turn_ended(ticket);
    }

    /// A transaction has no more use for the token. Returns its request, if that still queued.
    pub fn unpin(&mut self, pin: Ticket) -> Option<Ticket> {
        if self.token.release(pin) {
            self.guards.lift(Owner::Token);
        }
        self.token.withdraw(pin).map(|request| request.ticket)
    }

    /// Guards that are gone. Tell the vertices on the way to their turn, after any admission that was decided.
    pub fn next_lifted(&mut self) -> Option<Posting> {
        self.guards.next_lifted()
    }

    pub fn reserve(&mut self, claims: &[Claim]) {
        claims.iter().for_each(|claim| *self.reserved.entry(claim.object).or_default() += 1);
    }

    pub fn unreserve(&mut self, claims: &[Claim]) {
        for claim in claims {
            if let Entry::Occupied(mut turns) = self.reserved.entry(claim.object) {
                *turns.get_mut() -= 1;
                if *turns.get() == 0 {
                    turns.remove();
                }
            }
        }
    }

    pub fn is_wanted(&self, object: ObjectId) -> bool {
        self.guards.is_guarded(object) || self.scheduler.is_wanted(object)
    }

    /// Whether any request could be held up, whatever its objects.
    pub fn has_guards(&self) -> bool {
        !self.guards.is_empty()
    }

    pub fn is_pinned(&self, object: ObjectId) -> bool {
        self.guards.is_pinned(object)
    }

    fn unpark(
        &mut self,
        io: &mut Io,
        request: Box<Request>,
        covers: impl Fn(&Claim) -> bool,
    ) -> Option<Decision> {
        let ticket = request.ticket;
        // While it was parked it claimed nothing, so its objects may have left the subtree.
        if !self.may_admit(&request, covers) {
            io.reached("directory: a held request climbs");
            self.scheduler.withdraw(io.now, ticket);
            return Some(Decision::Climb(request));
        }
        let Some(request) = self.unless_guarded(io, request) else {
            self.scheduler.withdraw(io.now, ticket);
            return None;
        };
        Some(self.admit(io.now, request, Some(self.level)))
    }

    fn pass_token(&mut self, io: &mut Io) -> Option<Decision> {
        let request = self.token.next_holder()?;
        if self.token.has_queue() {
            io.reached("directory: the pin token passes down its queue");
        }
        Some(self.admit(io.now, request, None))
    }

    /// The rivals would not count a ward's turn, and a laggard would hold others up for too long.
    fn allows_guards(&self, io: &Io, request: &Request) -> bool {
        io.settings.guards
            && io.settings.scheduler == settings::Scheduler::Sweep
            && !self.scheduler.lags(request)
    }

    fn may_admit(&self, request: &Request, covers: impl Fn(&Claim) -> bool) -> bool {
        let is_reserved =
            |claim: &Claim| claim.mode == Mode::Write && self.reserved.contains_key(&claim.object);
        request.claims.iter().all(covers)
            && (self.reserved.is_empty() || !request.claims.iter().any(is_reserved))
    }

    fn unless_guarded(&mut self, io: &mut Io, request: Box<Request>) -> Option<Box<Request>> {
        let Some((object, rank)) = self.guards.obstacle(io.now, &request) else {
            let would_be_ward = request.guarded.is_some() && !self.guards.is_ward(&request);
            return if would_be_ward { self.precedence.pass(io.now, request) } else { Some(request) };
        };
        if !self.guards.is_ward(&request) {
            self.precedence.note_delayed(io.now, &request);
        }
        if rank == Rank::Token {
            io.reached("directory: a request waits for a pin");
            self.token.note_delayed(request.ticket);
        } else {
            io.reached("directory: a writer waits for a guard");
        }
        self.guards.wait(io.now, object, request);
        None
    }

    fn note_decided(&mut self, ticket: Ticket) {
        self.precedence.note_decided(ticket);
        self.token.note_decided(ticket);
    }

    fn admit(&mut self, now: Time, mut request: Box<Request>, counted_by: Option<Level>) -> Decision {
        self.note_decided(request.ticket);
        let taker = self.scheduler.wants_leaps(&request).then_some(request.member);
        let guarded = request.wants_guards();
        if guarded {
            self.guards.post(now, &request);
            // Others will wait for it, so all its objects travel at once.
            request.claims.iter_mut().for_each(|claim| claim.hot = true);
        }
        Decision::Admit(Admission {
            ticket: request.ticket,
            claims: request.claims,
            counted_by,
            guarded,
            taker,
        })
    }
}

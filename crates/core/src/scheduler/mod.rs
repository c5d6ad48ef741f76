//! The scheduler: who gets each object next. Every vertex runs one, for what it admits.
//!
//! A request that meets only short lines is admitted at once. One that meets a congested object is parked,
//! claiming nothing, so that cold objects never queue behind a hot one. Parked requests belong to a
//! [`tour`], which admits them in tree order, a little ahead of the object. So a hot object visits each
//! member once a lap, and serves all who wait there.
//!
//! Nothing here affects safety: any order of admission is a correct one.

mod heat;
pub(crate) mod rivals;
mod tour;

use crate::client::Mode;
use crate::directory::{Claim, Level, Request, Ticket};
use crate::inspect::{HotObject, Waiter};
use crate::io::Io;
use crate::table::Map;
use crate::{ObjectId, Time, settings};
use heat::Heat;
use smallvec::SmallVec;
use std::time::Duration;
use tour::{Parked, Tour};

/// A body that has lost this many runs to conflicts no longer parks: each lap would cost it another.
const URGENT_PRIORITY: u8 = 4;

pub(crate) struct Scheduler {
    level: Level,
    heat: Heat,
    /// Admitted here, and not yet done.
    flights: Map<Ticket, Flight>,
    /// Each is named for the object that it was started for.
    tours: Map<ObjectId, Tour>,
    /// Tours that may have something to admit.
    stirred: Vec<ObjectId>,
    /// From admission until the news of the turn's end, for a request that waits for nobody.
    turnaround: Duration,
}

struct Flight {
    claims: SmallVec<[Claim; 8]>,
    admitted: Time,
    /// Its tour, if it was parked.
    swept: Option<ObjectId>,
}

pub(crate) enum Offer {
    /// Report its end with [`Scheduler::done`].
    Admit(Box<Request>),
    Uncounted(Box<Request>),
    Parked,
    Refuse(Ticket),
}

impl Scheduler {
    pub fn new(io: &Io, level: Level) -> Scheduler {
        let timing = &io.settings.timing;
        let across = if level == Level::Root { timing.widest_rtt * 3 / 2 } else { Duration::ZERO };
        Scheduler {
            level,
            heat: Heat::default(),
            flights: Map::default(),
            tours: Map::default(),
            stirred: Vec::new(),
            turnaround: across + timing.link_pace * 3 + Duration::from_micros(500),
        }
    }

    pub fn offer(&mut self, io: &mut Io, mut request: Box<Request>) -> Offer {
        if io.settings.scheduler != settings::Scheduler::Sweep {
            return Offer::Uncounted(request);
        }
        let name = self.heat.mark_hot(&mut request.claims).filter(|_| request.priority < URGENT_PRIORITY);
        let Some(name) = name else {
            self.take_off(io.now, &request, None);
            return Offer::Admit(request);
        };
        let tour = self.tours.entry(name).or_insert_with(|| Tour::new(io.now));
        // Only a transaction that has not begun is refused: one that has was promised an end.
        if request.priority == 0 && tour.is_overloaded(io.now) {
            io.reached("scheduler: an overloaded object refuses");
            return Offer::Refuse(request.ticket);
        }
        io.counters.parked += 1;
        self.heat.join_tour(&request.claims);
        let stop = if self.level == Level::Hub { request.member.0 } else { request.ticket.cell };
        tour.park(stop, Parked { since: io.now, request });
        self.stir(name);
        Offer::Parked
    }

    /// The next parked request to admit. Report its end with [`Scheduler::done`] or [`Scheduler::withdraw`].
    pub fn sweep(&mut self, now: Time) -> Option<Box<Request>> {
        while let Some(&name) = self.stirred.last() {
            let tour = self.tours.get_mut(&name).expect("a stirred tour exists");
            if let Some(Parked { since, mut request }) = tour.next(|claims| self.heat.longest_line(claims)) {
                request.age_us = request.age_us.saturating_add(now.0.saturating_sub(since.0));
                self.take_off(now, &request, Some(name));
                return Some(request);
            }
            tour.stirred = false;
            self.stirred.pop();
            if tour.is_over() {
                self.tours.remove(&name);
            }
        }
        None
    }

    pub fn done(&mut self, now: Time, ticket: Ticket) {
        let Some(flight) = self.flights.remove(&ticket) else { return };
        if flight.swept.is_none() {
            // An average that a few long waits cannot drag far.
            let sample = (now - flight.admitted).min(self.turnaround * 2 + Duration::from_micros(100));
            self.turnaround = (self.turnaround * 255 + sample) / 256;
        }
        self.land(Some(now), &flight);
    }

    /// Forgets a request that [`Scheduler::sweep`] gave and the vertex could not admit.
    pub fn withdraw(&mut self, ticket: Ticket) {
        if let Some(flight) = self.flights.remove(&ticket) {
            self.land(None, &flight);
        }
    }

    pub fn is_wanted(&self, object: ObjectId) -> bool {
        self.heat.knows(object)
    }

    fn take_off(&mut self, now: Time, request: &Request, swept: Option<ObjectId>) {
        self.heat.admit(&request.claims);
        let claims = SmallVec::from_slice(&request.claims);
        self.flights.insert(request.ticket, Flight { claims, admitted: now, swept });
    }

    fn land(&mut self, ran: Option<Time>, flight: &Flight) {
        self.heat.finish(&flight.claims, flight.swept.is_some());
        if let Some(name) = flight.swept {
            let tour = self.tours.get_mut(&name).expect("a tour lasts as long as its flights");
            match ran {
                Some(now) => tour.ran(now - flight.admitted, self.turnaround),
                None => tour.withdrawn(),
            }
            self.stir(name);
        }
    }

    fn stir(&mut self, name: ObjectId) {
        let tour = self.tours.get_mut(&name).expect("only a tour that exists is stirred");
        if !std::mem::replace(&mut tour.stirred, true) {
            self.stirred.push(name);
        }
    }
}

/// Looking, without touching.
impl Scheduler {
    pub fn parked_for(&self, now: Time, object: ObjectId) -> impl Iterator<Item = Waiter> {
        self.parked().filter_map(move |parked| {
            let mode: Mode = parked.request.claims.iter().find(|claim| claim.object == object)?.mode;
            Some(Waiter { node: parked.request.member, mode, running: false, waited: parked.age(now) })
        })
    }

    /// One entry for each parked request and hot object that it wants.
    pub fn waits(&self, now: Time) -> impl Iterator<Item = HotObject> {
        self.parked().flat_map(move |parked| {
            let hot = parked.request.claims.iter().filter(|claim| claim.hot);
            hot.map(move |claim| HotObject {
                object: claim.object,
                waiting: 1,
                longest_wait: parked.age(now),
            })
        })
    }

    fn parked(&self) -> impl Iterator<Item = &Parked> {
        self.tours.values().flat_map(Tour::parked)
    }
}

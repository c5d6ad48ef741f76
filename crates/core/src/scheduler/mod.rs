//! The scheduler: who gets each object next. Every vertex runs one, for what it admits.
//!
//! Most requests are admitted at once. One that wants a *hot* object, which arrival order cannot serve, is
//! parked, claiming nothing, so that cold objects never queue behind it. A tour then admits parked requests in
//! tree order, a little ahead of the objects. So a hot object visits each member once a lap, and serves all
//! who wait there. `journal/scheduler.md` has the measurements behind each rule.
//!
//! | part | owns |
//! |---|---|
//! | [`repeats`] | which objects keep coming up, and so which requests are worth counting |
//! | [`lines`] | how many wait for each object, and so which are hot |
//! | [`spot`] | one hot object: its window, and which tour it takes |
//! | [`tour`] | parked requests, in the order in which they will go |
//! | [`exile`] | the evidence that one object holds the common tour up |
//! | [`laggards`] | members on slow links, and their hot requests between visits |
//! | [`route`] | the distances between members |
//! | [`turnaround`] | how long an undisturbed request takes |
//!
//! Nothing here affects safety: any order of admission is a correct one.

mod exile;
mod laggards;
mod lines;
mod repeats;
pub(crate) mod rivals;
mod route;
mod spot;
mod tour;
mod turnaround;

use crate::client::Mode;
use crate::directory::{Claim, Level, Request, Ticket};
use crate::inspect::{HotObject, Waiter};
use crate::io::Io;
use crate::table::Map;
use crate::{ObjectId, Time, settings};
use exile::Blame;
use laggards::Laggards;
use lines::Lines;
use repeats::Repeats;
use route::{Route, Stop};
use smallvec::SmallVec;
use spot::Leg;
use std::collections::VecDeque;
use std::time::Duration;
use tour::{Parked, Tour};
use turnaround::Turnaround;

/// A body that has lost this many runs to conflicts no longer parks: each lap would cost it another.
pub(crate) const URGENT_PRIORITY: u8 = 4;
/// Up to this many in flight, every request is counted. That costs little, and measures the turnaround.
const ALWAYS_COUNTED: usize = 128;
/// A line that has stood still for this many turnarounds is stuck.
const STUCK: u32 = 4;
/// After this many, a request joins a stuck line like any other. That bounds its wait.
const MAX_ASIDES: u8 = 3;
/// A member lags if its link's round trip exceeds a turnaround by this much.
const LAG: Duration = Duration::from_millis(5);

pub(crate) struct Scheduler {
    repeats: Repeats,
    lines: Lines,
    /// Admitted here, and not yet done.
    flights: Map<Ticket, Flight>,
    /// Only those with something parked. Whichever admits goes to the back.
    tours: VecDeque<Tour>,
    /// Hot requests that wait for a stuck line to move, or they would take their hot objects into it.
    set_aside: Map<ObjectId, Vec<Parked>>,
    laggards: Laggards,
    blame: Blame,
    /// No tour can go on before this, unless a window opens.
    next_look: Time,
    route: Route,
    turnaround: Turnaround,
}

struct Flight {
    claims: SmallVec<[Claim; 8]>,
    /// One for each hot claim.
    legs: Vec<Leg>,
    admitted: Time,
    undisturbed: bool,
    lagging: bool,
}

pub(crate) enum Offer {
    /// Report its end with [`Scheduler::done`].
    Admit(Box<Request>),
    Uncounted(Box<Request>),
    Parked,
}

/// What to do with the request at a tour's cursor.
enum Verdict {
    Admit,
    /// This object's window is full.
    Wait(ObjectId),
    SetAside(ObjectId),
    /// An object that it wants has been exiled since it was parked.
    Transfer,
}

impl Scheduler {
    /// `sites` has each cell's site.
    pub fn new(io: &Io, level: Level, sites: Vec<usize>) -> Scheduler {
        let timing = &io.settings.timing;
        let across = if level == Level::Root { timing.widest_rtt * 3 / 2 } else { Duration::ZERO };
        Scheduler {
            repeats: Repeats::default(),
            lines: Lines::new(timing.widest_rtt),
            flights: Map::default(),
            tours: VecDeque::new(),
            set_aside: Map::default(),
            laggards: Laggards::default(),
            blame: Blame::default(),
            next_look: Time::NEVER,
            route: Route::new(sites, timing.widest_rtt),
            turnaround: Turnaround::new(across + timing.link_pace * 3 + Duration::from_micros(500)),
        }
    }

    pub fn offer(&mut self, io: &mut Io, mut request: Box<Request>) -> Offer {
        if io.settings.scheduler != settings::Scheduler::Sweep {
            return Offer::Uncounted(request);
        }
        let lag = self.lag_of(&request);
        for parked in self.laggards.note(request.member, lag) {
            self.join_tour(io.now, parked);
        }
        if lag.is_none() && !self.is_worth_counting(&request) {
            request.claims.iter_mut().for_each(|claim| claim.hot = false);
            return Offer::Uncounted(request);
        }
        let hot = self.lines.mark_hot(io.now, &mut request, &self.turnaround);
        if !hot || request.priority >= URGENT_PRIORITY {
            self.take_off(io.now, &request);
            return Offer::Admit(request);
        }
        let parked = Parked { since: io.now, asides: 0, request };
        io.counters.parked += 1;
        self.lines.count_parked(&parked.request.claims, 1);
        if lag.is_some() {
            io.reached("scheduler: a lagging member's request is gathered");
            self.laggards.gather(parked);
            self.next_look = io.now;
        } else {
            self.join_tour(io.now, parked);
        }
        Offer::Parked
    }

    /// The next parked request to admit. Report its end with [`Scheduler::done`] or [`Scheduler::withdraw`].
    pub fn sweep(&mut self, io: &mut Io) -> Option<Box<Request>> {
        if io.now < self.next_look {
            return None;
        }
        for parked in self.laggards.release(io.now) {
            self.join_tour(io.now, parked);
        }
        let mut waiting = 0;
        while waiting < self.tours.len() {
            let mut tour = self.tours.pop_front()?;
            let verdict = self.judge(io, &tour);
            let taken = if matches!(verdict, Verdict::Wait(_)) { None } else { tour.take() };
            if tour.len() > 0 {
                self.tours.push_back(tour);
            }
            waiting = if taken.is_some() { 0 } else { waiting + 1 };
            match (verdict, taken) {
                (_, None) => {}
                (Verdict::Transfer, Some(parked)) => self.join_tour(io.now, parked),
                (Verdict::SetAside(object), Some(parked)) => {
                    io.reached("scheduler: a request is set aside for a stuck line");
                    self.set_aside
                        .entry(object)
                        .or_default()
                        .push(Parked { asides: parked.asides + 1, ..parked });
                }
                (_, Some(parked)) => return Some(self.unpark(io.now, parked)),
            }
        }
        let again = if self.tours.is_empty() { Time::NEVER } else { io.now + self.turnaround.get() };
        self.next_look = again.min(self.laggards.next_release());
        None
    }

    /// When [`Scheduler::sweep`] next needs a call, if nothing else happens.
    pub fn next_look(&self) -> Time {
        self.next_look
    }

    /// `body` is how long the member took, once it had all the objects.
    pub fn done(&mut self, now: Time, ticket: Ticket, body: Duration) {
        let Some(flight) = self.flights.remove(&ticket) else { return };
        let took = now - flight.admitted;
        if flight.undisturbed {
            self.turnaround.sample(now, took, body);
        }
        for &leg in &flight.legs {
            self.lines.spot(leg.object).served(leg, took, body, self.turnaround.get());
        }
        self.land(now, &flight);
    }

    /// Forgets a request that [`Scheduler::sweep`] gave and the vertex could not admit.
    pub fn withdraw(&mut self, now: Time, ticket: Ticket) {
        if let Some(flight) = self.flights.remove(&ticket) {
            self.land(now, &flight);
        }
    }

    /// Starts to fetch what an offer of these will need.
    pub fn warm(&self, claims: &[Claim]) {
        self.lines.warm(claims);
    }

    /// The same for [`Scheduler::done`].
    pub fn warm_flight(&self, ticket: Ticket) {
        self.flights.get(&ticket).inspect(|flight| self.warm(&flight.claims));
    }

    /// Whether its hot objects should come straight from the member before. Only a first try takes relays.
    pub fn wants_leaps(&self, request: &Request) -> bool {
        let mut hot = request.claims.iter().filter(|claim| claim.hot && claim.mode == Mode::Write);
        request.priority == 0 && hot.any(|claim| self.lines.is_among_hottest(claim.object, &self.turnaround))
    }

    pub fn is_wanted(&self, object: ObjectId) -> bool {
        self.lines.knows(object)
    }

    pub fn lags(&self, request: &Request) -> bool {
        self.lag_of(request).is_some()
    }

    /// Whether the root would want to count a request that climbs, as far as this vertex can tell.
    pub fn finds_remarkable(&mut self, io: &Io, request: &Request) -> bool {
        io.settings.scheduler == settings::Scheduler::Sweep && (self.repeats(request) || self.lags(request))
    }

    fn repeats(&mut self, request: &Request) -> bool {
        request.claims.iter().fold(false, |any, claim| any | self.repeats.note(claim.object))
    }

    fn is_worth_counting(&mut self, request: &Request) -> bool {
        self.repeats(request)
            || request.guarded.is_some()
            || self.flights.len() < ALWAYS_COUNTED
            || request.claims.iter().any(|claim| self.lines.is_busy(claim.object, &self.turnaround))
    }

    fn lag_of(&self, request: &Request) -> Option<Duration> {
        Some(Duration::from_micros(request.lag_us.into())).filter(|&lag| lag > self.turnaround.get() + LAG)
    }

    fn join_tour(&mut self, now: Time, parked: Parked) {
        let exile = self.exile_among(now, &parked);
        let place = self.tours.iter().position(|tour| tour.exile == exile).unwrap_or_else(|| {
            let object = exile.or(parked.hot_objects().next()).expect("a parked request has a hot claim");
            self.tours.push_back(Tour::new(exile, self.lines.spot(object).last, self.route.helping()));
            self.next_look = now;
            self.tours.len() - 1
        });
        self.tours[place].park(parked);
    }

    /// The exile that it wants, or the one with most parked if there are several.
    fn exile_among(&mut self, now: Time, parked: &Parked) -> Option<ObjectId> {
        let exiles = parked.hot_objects().filter_map(|object| {
            let spot = self.lines.spot(object);
            if spot.exile.is_on() {
                // A backlog that outweighs the whole common tour would only hold it up again.
                let common = self.tours.iter().find(|tour| tour.exile.is_none()).map_or(0, Tour::len);
                if spot.parked as usize <= common + 8 {
                    spot.exile.end_if_served(now);
                }
            }
            spot.exile.is_on().then_some((spot.parked, object))
        });
        exiles.max().map(|(_, object)| object)
    }

    fn judge(&mut self, io: &mut Io, tour: &Tour) -> Verdict {
        let (next, turnaround) = (tour.peek().expect("a tour has something parked"), self.turnaround.get());
        self.warm(&next.request.claims);
        if tour.exile.is_some() {
            return self.obstacle(io.now, next, tour.exile);
        }
        self.blame.go_on(io.now, turnaround);
        if next.hot_objects().any(|object| self.lines.spot(object).exile.is_on()) {
            return Verdict::Transfer;
        }
        let verdict = self.obstacle(io.now, next, None);
        if let Verdict::Wait(object) = verdict
            && let Some(culprit) = self.blame.wait(io.now, next, object, turnaround)
            && exile::is_deserved(culprit, tour, &self.lines, turnaround)
        {
            io.reached("scheduler: an object that holds the tour up is exiled");
            self.lines.spot(culprit).exile.begin(io.now, turnaround);
            return self.judge(io, tour);
        }
        verdict
    }

    /// An exile's tour has nobody to hold up but its own, so it waits for its object however long that takes.
    fn obstacle(&mut self, now: Time, next: &Parked, exile: Option<ObjectId>) -> Verdict {
        let long = self.turnaround.get() * STUCK;
        let mut claims = next.request.claims.iter().filter(|claim| Some(claim.object) != exile);
        if next.asides < MAX_ASIDES
            && !self.laggards.contains(next.request.member)
            && let Some(claim) = claims.find(|claim| self.lines.is_stuck(now, claim, long))
        {
            return Verdict::SetAside(claim.object);
        }
        let full = next.hot_objects().find(|&object| !self.lines.spot(object).window.has_room());
        full.map_or(Verdict::Admit, Verdict::Wait)
    }

    fn unpark(&mut self, now: Time, parked: Parked) -> Box<Request> {
        self.lines.count_parked(&parked.request.claims, -1);
        let mut request = parked.request;
        request.age_us = request.age_us.saturating_add(now.0.saturating_sub(parked.since.0));
        self.take_off(now, &request);
        request
    }

    fn take_off(&mut self, now: Time, request: &Request) {
        let lagging = self.laggards.contains(request.member);
        let (mut legs, mut undisturbed) = (Vec::new(), !lagging && request.guarded.is_none());
        for claim in &request.claims {
            undisturbed &= !self.lines.join(now, claim, lagging);
            if claim.hot {
                legs.push(self.lines.spot(claim.object).extend(claim, Stop::of(request), &self.route));
            }
        }
        let claims = SmallVec::from_slice(&request.claims);
        self.flights.insert(request.ticket, Flight { claims, legs, admitted: now, undisturbed, lagging });
    }

    fn land(&mut self, now: Time, flight: &Flight) {
        for &leg in &flight.legs {
            self.lines.spot(leg.object).window.shorten(leg);
            self.next_look = now;
        }
        for claim in &flight.claims {
            self.lines.leave(now, claim, flight.lagging);
            if !self.set_aside.is_empty()
                && !self.lines.is_stuck(now, &Claim { mode: Mode::Write, ..*claim }, Duration::MAX)
            {
                for parked in self.set_aside.remove(&claim.object).unwrap_or_default() {
                    self.join_tour(now, parked);
                }
            }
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
            hot.map(move |claim| HotObject::awaited(claim.object, claim.mode, parked.age(now)))
        })
    }

    fn parked(&self) -> impl Iterator<Item = &Parked> {
        let touring = self.tours.iter().flat_map(Tour::parked);
        touring.chain(self.set_aside.values().flatten()).chain(self.laggards.parked())
    }
}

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
//! | [`wait_queues`] | how many wait for each object, and so which are hot |
//! | [`hot_object`] | one hot object: its window, and which tour it takes |
//! | [`tour`] | parked requests, in the order in which they will go |
//! | [`separate_tour`] | the evidence that one object holds the common tour up |
//! | [`stragglers`] | members on slow links, and their hot requests between visits |
//! | [`route`] | the distances between members |
//! | [`turnaround`] | how long an undisturbed request takes |
//!
//! Nothing here affects safety: any order of admission is a correct one.

mod hot_object;
mod repeats;
mod route;
mod separate_tour;
mod stragglers;
mod tour;
mod turnaround;
mod wait_queues;

use crate::context::Context;
use crate::table::Map;
use crate::types::Rare;
use crate::types::client::Mode;
use crate::types::inspect::{HotObject, Waiter};
use crate::types::messages::{Claim, Level, Request, Ticket};
use crate::types::settings::Scheduler;
use crate::types::{ObjectId, Time};
use hot_object::Hop;
use repeats::Repeats;
use route::{Route, Stop};
use separate_tour::Blame;
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::time::Duration;
use stragglers::Stragglers;
use tour::{Parked, Tour};
use turnaround::Turnaround;
use wait_queues::QueueEstimates;

/// A body that has lost this many runs to conflicts no longer parks: each lap would cost it another.
pub(crate) const URGENT_PRIORITY: u8 = 4;
/// Up to this many in flight, every request is counted. That costs little, and measures the turnaround.
const ALWAYS_COUNTED: usize = 128;
/// A wait queue that has stood still for this many turnarounds is stuck.
const STUCK: u32 = 4;
/// After this many, a request joins a stuck wait queue like any other. That bounds its wait.
const MAX_ASIDES: u8 = 3;
/// A member lags if its link's round trip exceeds a turnaround by this much.
const LAG: Duration = Duration::from_millis(5);

pub(crate) struct TourScheduler {
    /// Under a rival it admits every request at once, and counts none.
    is_on: bool,
    /// If it is set, it does all the work.
    ring: Option<super::ring::Ring>,
    orders_remote_handoffs: bool,
    repeats: Repeats,
    wait_queues: QueueEstimates,
    /// Admitted here, and not yet done.
    in_flight: Map<Ticket, InFlight>,
    /// Only those with something parked. Whichever admits goes to the back.
    tours: VecDeque<Tour>,
    /// Hot requests that wait for a stuck wait queue to move, or they would take their hot objects into it.
    set_aside: Map<ObjectId, Vec<Parked>>,
    stragglers: Stragglers,
    blame: Blame,
    /// No tour can go on before this, unless a window opens.
    next_look: Time,
    route: Route,
    turnaround: Turnaround,
}

struct InFlight {
    claims: SmallVec<[Claim; 8]>,
    /// One for each hot claim.
    hops: Vec<Hop>,
    admitted: Time,
    undisturbed: bool,
    lagging: bool,
}

pub(crate) enum Offer {
    /// Report its end with [`TourScheduler::done`].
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
    /// An object that it wants has been given a separate tour since it was parked.
    Transfer,
}

impl TourScheduler {
    /// `sites` has each cell's site.
    pub fn new(cx: &Context, level: Level, sites: Vec<usize>) -> TourScheduler {
        let timing = &cx.settings.timing;
        let across = if level == Level::Root { timing.widest_rtt * 3 / 2 } else { Duration::ZERO };
        TourScheduler {
            is_on: matches!(cx.settings.scheduler, Scheduler::Sweep | Scheduler::Ring),
            ring: (cx.settings.scheduler == Scheduler::Ring)
                .then(|| super::ring::Ring::new(timing, sites.len())),
            orders_remote_handoffs: cx.settings.optimizations.remote_handoffs,
            repeats: Repeats::default(),
            wait_queues: QueueEstimates::new(timing.widest_rtt),
            in_flight: Map::default(),
            tours: VecDeque::new(),
            set_aside: Map::default(),
            stragglers: Stragglers::default(),
            blame: Blame::default(),
            next_look: Time::NEVER,
            route: Route::new(sites, timing.widest_rtt),
            turnaround: Turnaround::new(across + timing.link_interval * 3 + Duration::from_micros(500)),
        }
    }

    pub fn offer(&mut self, cx: &mut Context, mut request: Box<Request>) -> Offer {
        if let Some(ring) = &mut self.ring {
            return ring.offer(cx, request);
        }
        if !self.is_on {
            return Offer::Uncounted(request);
        }
        let lag = self.lag_of(&request);
        for parked in self.stragglers.note(request.member, lag) {
            self.join_tour(cx.now, parked);
        }
        if lag.is_none() && !self.is_worth_counting(&request) {
            request.claims.iter_mut().for_each(|claim| claim.hot = false);
            return Offer::Uncounted(request);
        }
        let hot = self.wait_queues.mark_hot(cx.now, &mut request, &self.turnaround);
        if !hot || request.priority >= URGENT_PRIORITY {
            self.take_off(cx.now, &request);
            return Offer::Admit(request);
        }
        let parked = Parked { since: cx.now, asides: 0, request };
        cx.counters.parked += 1;
        self.wait_queues.count_parked(&parked.request.claims, 1);
        if lag.is_some() {
            cx.reached(Rare::LaggingMemberRequestGathered);
            self.stragglers.gather(parked);
            self.next_look = cx.now;
        } else {
            self.join_tour(cx.now, parked);
        }
        Offer::Parked
    }

    /// The next parked request to admit. Report its end with [`TourScheduler::done`] or [`TourScheduler::withdraw`].
    pub fn sweep(&mut self, cx: &mut Context) -> Option<Box<Request>> {
        if let Some(ring) = &mut self.ring {
            return ring.release(cx);
        }
        if cx.now < self.next_look {
            return None;
        }
        for parked in self.stragglers.release(cx.now) {
            self.join_tour(cx.now, parked);
        }
        let mut waiting = 0;
        while waiting < self.tours.len() {
            let mut tour = self.tours.pop_front()?;
            let verdict = self.judge(cx, &tour);
            let taken = if matches!(verdict, Verdict::Wait(_)) { None } else { tour.take() };
            if tour.len() > 0 {
                self.tours.push_back(tour);
            }
            waiting = if taken.is_some() { 0 } else { waiting + 1 };
            match (verdict, taken) {
                (_, None) => {}
                (Verdict::Transfer, Some(parked)) => self.join_tour(cx.now, parked),
                (Verdict::SetAside(object), Some(parked)) => {
                    cx.reached(Rare::RequestSetAsideForStuckWaitQueue);
                    self.set_aside
                        .entry(object)
                        .or_default()
                        .push(Parked { asides: parked.asides + 1, ..parked });
                }
                (_, Some(parked)) => return Some(self.unpark(cx.now, parked)),
            }
        }
        let again = if self.tours.is_empty() { Time::NEVER } else { cx.now + self.turnaround.get() };
        self.next_look = again.min(self.stragglers.next_release());
        None
    }

    /// When [`TourScheduler::sweep`] next needs a call, if nothing else happens.
    pub fn next_look(&self) -> Time {
        if let Some(ring) = &self.ring {
            return ring.next_look();
        }
        self.next_look
    }

    /// `body` is how long the member took, once it had all the objects.
    pub fn done(&mut self, now: Time, ticket: Ticket, body: Duration) {
        if let Some(ring) = &mut self.ring {
            return ring.done(now, ticket, Some(body));
        }
        let Some(in_flight) = self.in_flight.remove(&ticket) else { return };
        let took = now - in_flight.admitted;
        if in_flight.undisturbed {
            self.turnaround.sample(now, took, body);
        }
        for &hop in &in_flight.hops {
            self.wait_queues.hot_object(hop.object).served(hop, took, body, self.turnaround.get());
        }
        self.land(now, &in_flight);
    }

    /// Forgets a request that [`TourScheduler::sweep`] gave and the vertex could not admit.
    pub fn withdraw(&mut self, now: Time, ticket: Ticket) {
        if let Some(ring) = &mut self.ring {
            return ring.done(now, ticket, None);
        }
        if let Some(in_flight) = self.in_flight.remove(&ticket) {
            self.land(now, &in_flight);
        }
    }

    /// Starts to fetch what an offer of these will need.
    pub fn prefetch(&self, claims: &[Claim]) {
        if let Some(ring) = &self.ring {
            return ring.prefetch(claims);
        }
        self.wait_queues.prefetch(claims);
    }

    /// The same for [`TourScheduler::done`].
    pub fn prefetch_in_flight(&self, ticket: Ticket) {
        if let Some(ring) = &self.ring {
            return ring.prefetch_in_flight(ticket);
        }
        self.in_flight.get(&ticket).inspect(|in_flight| self.prefetch(&in_flight.claims));
    }

    /// Whether its hot objects should come straight from the member before. Only a first try takes handoffs.
    pub fn wants_remote_handoffs(&self, request: &Request) -> bool {
        if let Some(ring) = &self.ring {
            return ring.wants_remote_handoffs(request) && self.orders_remote_handoffs;
        }
        let mut hot = request.claims.iter().filter(|claim| claim.hot && claim.mode == Mode::Write);
        self.orders_remote_handoffs
            && request.priority == 0
            && hot.any(|claim| self.wait_queues.is_among_hottest(claim.object, &self.turnaround))
    }

    pub fn is_wanted(&self, object: ObjectId) -> bool {
        if let Some(ring) = &self.ring {
            return ring.is_wanted(object);
        }
        self.wait_queues.knows(object)
    }

    /// Whether it will count the turn of a request with reservations, and that turn will not hold others up for too long.
    pub fn allows_reservations(&self, request: &Request) -> bool {
        self.is_on && !self.lags(request)
    }

    pub fn lags(&self, request: &Request) -> bool {
        if let Some(ring) = &self.ring {
            return ring.lags(request);
        }
        self.lag_of(request).is_some()
    }

    /// Whether the root would want to count a request that climbs, as far as this vertex can tell.
    pub fn finds_remarkable(&mut self, now: Time, request: &Request) -> bool {
        if let Some(ring) = &mut self.ring {
            return ring.finds_remarkable(now, request);
        }
        self.is_on && (self.repeats(request) || self.lags(request))
    }

    fn repeats(&mut self, request: &Request) -> bool {
        request.claims.iter().fold(false, |any, claim| any | self.repeats.note(claim.object))
    }

    fn is_worth_counting(&mut self, request: &Request) -> bool {
        self.repeats(request)
            || request.reserved.is_some()
            || self.in_flight.len() < ALWAYS_COUNTED
            || request.claims.iter().any(|claim| self.wait_queues.is_busy(claim.object, &self.turnaround))
    }

    fn lag_of(&self, request: &Request) -> Option<Duration> {
        Some(Duration::from_micros(request.lag_us.into())).filter(|&lag| lag > self.turnaround.get() + LAG)
    }

    fn join_tour(&mut self, now: Time, parked: Parked) {
        let separate_tour = self.separate_tour_among(now, &parked);
        let place =
            self.tours.iter().position(|tour| tour.separate_tour == separate_tour).unwrap_or_else(|| {
                let object =
                    separate_tour.or(parked.hot_objects().next()).expect("a parked request has a hot claim");
                self.tours.push_back(Tour::new(
                    separate_tour,
                    self.wait_queues.hot_object(object).last,
                    self.route.quantum(),
                ));
                self.next_look = now;
                self.tours.len() - 1
            });
        self.tours[place].park(parked);
    }

    /// The exile that it wants, or the one with most parked if there are several.
    fn separate_tour_among(&mut self, now: Time, parked: &Parked) -> Option<ObjectId> {
        let separate_tours = parked.hot_objects().filter_map(|object| {
            let hot_object = self.wait_queues.hot_object(object);
            if hot_object.separate_tour.is_on() {
                // A backlog that outweighs the whole common tour would only hold it up again.
                let common = self.tours.iter().find(|tour| tour.separate_tour.is_none()).map_or(0, Tour::len);
                if hot_object.parked as usize <= common + 8 {
                    hot_object.separate_tour.end_if_served(now);
                }
            }
            hot_object.separate_tour.is_on().then_some((hot_object.parked, object))
        });
        separate_tours.max().map(|(_, object)| object)
    }

    fn judge(&mut self, cx: &mut Context, tour: &Tour) -> Verdict {
        let (next, turnaround) = (tour.peek().expect("a tour has something parked"), self.turnaround.get());
        self.prefetch(&next.request.claims);
        if tour.separate_tour.is_some() {
            return self.obstacle(cx.now, next, tour.separate_tour);
        }
        self.blame.go_on(cx.now, turnaround);
        if next.hot_objects().any(|object| self.wait_queues.hot_object(object).separate_tour.is_on()) {
            return Verdict::Transfer;
        }
        let verdict = self.obstacle(cx.now, next, None);
        if let Verdict::Wait(object) = verdict
            && let Some(culprit) = self.blame.wait(cx.now, next, object, turnaround)
            && separate_tour::is_deserved(culprit, tour, &self.wait_queues, turnaround)
        {
            cx.reached(Rare::ObjectHoldsTourUpGivenSeparateTour);
            self.wait_queues.hot_object(culprit).separate_tour.begin(cx.now, turnaround);
            return self.judge(cx, tour);
        }
        verdict
    }

    /// An exile's tour has nobody to hold up but its own, so it waits for its object however long that takes.
    fn obstacle(&mut self, now: Time, next: &Parked, separate_tour: Option<ObjectId>) -> Verdict {
        let long = self.turnaround.get() * STUCK;
        let mut claims = next.request.claims.iter().filter(|claim| Some(claim.object) != separate_tour);
        if next.asides < MAX_ASIDES
            && !self.stragglers.contains(next.request.member)
            && let Some(claim) = claims.find(|claim| self.wait_queues.is_stuck(now, claim, long))
        {
            return Verdict::SetAside(claim.object);
        }
        let full = next.hot_objects().find(|&object| !self.wait_queues.hot_object(object).window.has_room());
        full.map_or(Verdict::Admit, Verdict::Wait)
    }

    fn unpark(&mut self, now: Time, parked: Parked) -> Box<Request> {
        self.wait_queues.count_parked(&parked.request.claims, -1);
        let mut request = parked.request;
        request.age_us = request.age_us.saturating_add(now.0.saturating_sub(parked.since.0));
        self.take_off(now, &request);
        request
    }

    fn take_off(&mut self, now: Time, request: &Request) {
        let lagging = self.stragglers.contains(request.member);
        let (mut hops, mut undisturbed) = (Vec::new(), !lagging && request.reserved.is_none());
        for claim in &request.claims {
            undisturbed &= !self.wait_queues.join(now, claim, lagging);
            if claim.hot {
                hops.push(self.wait_queues.hot_object(claim.object).extend(
                    claim,
                    Stop::of(request),
                    &self.route,
                ));
            }
        }
        let claims = SmallVec::from_slice(&request.claims);
        self.in_flight.insert(request.ticket, InFlight { claims, hops, admitted: now, undisturbed, lagging });
    }

    fn land(&mut self, now: Time, in_flight: &InFlight) {
        for &hop in &in_flight.hops {
            self.wait_queues.hot_object(hop.object).window.shorten(hop);
            self.next_look = now;
        }
        for claim in &in_flight.claims {
            self.wait_queues.leave(now, claim, in_flight.lagging);
            if !self.set_aside.is_empty()
                && !self.wait_queues.is_stuck(now, &Claim { mode: Mode::Write, ..*claim }, Duration::MAX)
            {
                for parked in self.set_aside.remove(&claim.object).unwrap_or_default() {
                    self.join_tour(now, parked);
                }
            }
        }
    }
}

/// Looking, without touching.
impl TourScheduler {
    pub fn parked_for(&self, now: Time, object: ObjectId) -> impl Iterator<Item = Waiter> {
        self.parked()
            .filter_map(move |parked| {
                let mode: Mode = parked.request.claims.iter().find(|claim| claim.object == object)?.mode;
                Some(Waiter { node: parked.request.member, mode, running: false, waited: parked.age(now) })
            })
            .chain(self.ring.iter().flat_map(move |ring| ring.parked_for(now, object)))
    }

    /// One entry for each parked request and hot object that it wants.
    pub fn waits(&self, now: Time) -> impl Iterator<Item = HotObject> {
        self.parked()
            .flat_map(move |parked| {
                let hot = parked.request.claims.iter().filter(|claim| claim.hot);
                hot.map(move |claim| HotObject::awaited(claim.object, claim.mode, parked.age(now)))
            })
            .chain(self.ring.iter().flat_map(move |ring| ring.waits(now)))
    }

    fn parked(&self) -> impl Iterator<Item = &Parked> {
        let touring = self.tours.iter().flat_map(Tour::parked);
        touring.chain(self.set_aside.values().flatten()).chain(self.stragglers.parked())
    }
}

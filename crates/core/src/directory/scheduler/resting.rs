//! Keeps members on slow links from taking much of anybody's time.
//!
//! A turn at such a member keeps its objects for a long round trip, and turns that wait for each other add theirs up. So
//! if it would meet anybody, its request *rests*. Now and then the resting requests have a *visit*: those that can all run
//! within one round trip are admitted, the oldest first, and the others rest on. However many members are slow, and
//! however much they ask for, an object so stops for a round trip or two at each visit.
//!
//! Invariant: a round trip delays others only while its request rests, or as far as its visit has borne it out.
//! `journal/slow-nodes.md` has the measurements.

use super::wait_queues::QueueEstimates;
use crate::directory::Seniority;
use crate::table::{Map, Set};
use crate::types::client::Mode;
use crate::types::messages::{Request, Ticket};
use crate::types::{NodeId, ObjectId, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Each slow member should have its visit once in this many round trips, or once in the longest rest.
const REST: u32 = 32;
const LONGEST_REST: Duration = Duration::from_secs(3);
/// But however many want the same object, visits are this many round trips apart.
const SHORTEST_REST: u32 = 8;
/// And however long one takes, the others have this many between its end and the next.
const SHORTEST_GAP: u32 = 4;

#[derive(Default)]
pub(super) struct Resting {
    requests: BTreeMap<Seniority, Box<Request>>,
    /// The objects for which they rest, as of the last visit or since.
    wanted: Set<ObjectId>,
    /// When the first of them began to rest, and its round trip. A link is found to be slow by turns that have just held
    /// others up, so those count as a visit.
    first: (Time, Duration),
    next_visit: Time,
    /// When the last visit began, and how many members it left out.
    visited: (Time, u32),
    /// The turns of the last visit that have not ended, and its longest round trip.
    visiting: Set<Ticket>,
    round_trip: Duration,
    /// Of members whose links have recovered.
    woken: VecDeque<Box<Request>>,
}

/// What a visit does with one object.
#[derive(Default)]
struct Use {
    writer: Option<NodeId>,
    has_readers: bool,
    bodies: Duration,
}

impl Resting {
    pub fn rest(&mut self, now: Time, request: Box<Request>) {
        if self.requests.is_empty() {
            self.first = (now, request.lag());
        }
        self.wanted.extend(request.contended());
        self.requests.insert(request.seniority(now), request);
    }

    pub fn wake(&mut self, now: Time, member: NodeId) {
        for (seniority, mut request) in self.requests.extract_if(.., |_, request| request.member == member) {
            request.lag_us = 0;
            self.woken.push_back(request.aged(seniority, now));
        }
        self.forget_those_gone();
    }

    fn forget_those_gone(&mut self) {
        let longest = self.requests.values().map(|request| request.lag()).max();
        self.first.1 = self.first.1.min(longest.unwrap_or_default());
    }

    /// Returns those of them that rested.
    pub fn withdraw(&mut self, tickets: &Set<Ticket>) -> Vec<Ticket> {
        let withdrawn = self.requests.extract_if(.., |_, request| tickets.contains(&request.ticket));
        let withdrawn = withdrawn.map(|(_, request)| request.ticket).collect();
        self.forget_those_gone();
        withdrawn
    }

    /// Whether anybody rests for it. A newcomer must not pass them whenever the object happens to be idle.
    pub fn wants(&self, object: ObjectId) -> bool {
        !self.requests.is_empty() && self.wanted.contains(&object)
    }

    pub fn next_woken(&mut self) -> Option<Box<Request>> {
        self.woken.pop_front()
    }

    pub fn next_visit(&self) -> Time {
        if self.requests.is_empty() || !self.visiting.is_empty() {
            return Time::NEVER;
        }
        self.next_visit.max(self.first.0 + self.first.1 * SHORTEST_REST)
    }

    pub fn turn_ended(&mut self, now: Time, ticket: Ticket) {
        if !self.visiting.is_empty() && self.visiting.remove(&ticket) {
            let (began, left_out) = self.visited;
            let round_trip = self.round_trip.min(now - began);
            let rest = (LONGEST_REST.min(round_trip * REST) / (1 + left_out)).max(round_trip * SHORTEST_REST);
            self.next_visit = (began + rest).max(now + round_trip * SHORTEST_GAP);
        }
    }

    /// The requests to admit, in this order.
    pub fn visit(&mut self, now: Time, wait_queues: &QueueEstimates) -> VecDeque<Box<Request>> {
        let (mut uses, mut left_out) = (Map::default(), Set::default());
        let joins = |_: &Seniority, request: &mut Box<Request>| {
            let has_joined = join(request, &mut uses, wait_queues);
            left_out.extend((!has_joined).then_some(request.member));
            has_joined
        };
        let visit = self.requests.extract_if(.., joins);
        let visit = VecDeque::from_iter(visit.map(|(seniority, request)| request.aged(seniority, now)));
        self.wanted = self.requests.values().flat_map(|request| request.contended()).collect();
        let round_trip = visit.iter().map(|request| request.lag()).max().unwrap_or_default();
        self.visited = (now, left_out.len() as u32);
        (self.visiting, self.round_trip) = (visit.iter().map(|request| request.ticket).collect(), round_trip);
        visit
    }

    pub fn iter(&self, now: Time) -> impl Iterator<Item = (&Request, Duration)> {
        self.requests.iter().map(move |(seniority, request)| (&**request, seniority.age(now)))
    }
}

/// Adds a request to a visit, unless that would then take another round trip.
fn join(request: &Request, uses: &mut Map<ObjectId, Use>, wait_queues: &QueueEstimates) -> bool {
    let fits = request.claims.iter().all(|claim| {
        uses.get(&claim.object).is_none_or(|used| {
            // A member hands an object from one of its turns to the next, but only a writer does, and only to a first try.
            let follows = |writer| writer == request.member && request.priority == 0;
            used.writer.is_none_or(follows)
                && !(claim.mode == Mode::Write && used.has_readers)
                && used.bodies < request.lag()
        })
    });
    for claim in request.claims.iter().filter(|_| fits) {
        let used = uses.entry(claim.object).or_default();
        match claim.mode {
            Mode::Read => used.has_readers = true,
            Mode::Write => {
                used.writer = Some(request.member);
                used.bodies += wait_queues.get(claim.object).map_or(Duration::ZERO, |queue| queue.body());
            }
        }
    }
    fits
}

impl Request {
    fn contended(&self) -> impl Iterator<Item = ObjectId> {
        self.claims.iter().filter(|claim| claim.hot).map(|claim| claim.object)
    }
}

//! Long bodies that each want several contended objects. They keep out of rounds, and go in *bundles*.
//!
//! Such a turn holds some objects while it queues for the rest. Let in a few at a time, as each wait queue has room, they
//! form chains that grow with the backlog. So less gets done the more there is to do, and a backlog keeps itself up.
//!
//! A *knot* is a set of these requests that are linked by their conflicts. It waits until its last bundle is nearly over.
//! Then those of the next stop go together, in [layers](super::layers). The longer the backlog,
//! the fuller the layers are, and the fewer the moves between sites. Knots do not wait for each other.
//!
//! Invariant: once a knot's oldest request is overdue, no bundle takes any of its objects before it.
//! `journal/bundles.md` has the measurements.

use super::layers::put_in_layers;
use super::leaving::Leaving;
use super::parked::Parked;
use super::scales::Scales;
use super::wait_queues::{LEAST_TURN, QueueEstimate, QueueEstimates};
use crate::context::Context;
use crate::table::{Map, Set};
use crate::types::client::Mode;
use crate::types::messages::{Claim, Level, Request, Ticket};
use crate::types::{ObjectId, Rare, Time};
use smallvec::SmallVec;
use std::time::Duration;

/// So many turns in a wait queue keep its object busy until the next bundle comes, however long they are.
const NEARLY_OVER: u32 = 3;
/// A bundle gives one object so many times the work that fills a wait queue. Others who want it must wait that out.
const LONGEST: u32 = 16;
/// A knot stands still if none of its turns has ended for so many times what one should take.
const STANDSTILL: u32 = 4;
/// A knot's oldest request is overdue once it has waited so many times as long as others may overtake in the line.
const OVERDUE: u32 = 5;
/// Each look goes over all that wait. So the next is this much later for each of their objects.
const PAUSE_PER_CLAIM: Duration = Duration::from_micros(2);
/// A bundle is for one *stop:* a site, or a part of one if there would be fewer than this.
const STOPS: usize = 3;

type StopId = usize;

pub(super) struct Bundles {
    /// By cell.
    stop_of: Vec<StopId>,
    /// Oldest first.
    waiting: Vec<(StopId, Parked)>,
    /// The turns that are under way, with the objects that they write.
    turns: Map<Ticket, SmallVec<[ObjectId; 8]>>,
    /// Invariant: an entry lasts exactly as long as one of those writes its object.
    loads: Map<ObjectId, BundledTurns>,
    next_look: Time,
    paused_until: Time,
}

struct BundledTurns {
    turns: u32,
    /// When one last joined or ended.
    changed: Time,
    /// When the latest joined, and from which stop.
    bundle: (Time, StopId),
}

impl Bundles {
    /// `sites` has each cell's. Below the root, all requests come from one.
    pub fn new(sites: &[usize], level: Level) -> Bundles {
        let sites = Vec::from_iter(sites.chunk_by(usize::eq).map(<[_]>::len));
        let parts = STOPS.div_ceil(if level == Level::Root { sites.len() } else { 1 });
        let stops_in = |(site, &cells)| (0..cells).map(move |cell| site * parts + cell * parts / cells);
        let stop_of = sites.iter().enumerate().flat_map(stops_in).collect();
        let (waiting, turns, loads) = Default::default();
        Bundles { stop_of, waiting, turns, loads, next_look: Time::NEVER, paused_until: Time(0) }
    }

    pub fn park(&mut self, parked: Parked) {
        self.next_look = parked.since.max(self.paused_until);
        self.waiting.push((self.stop_of[usize::from(parked.request.ticket.cell)], parked));
    }

    pub fn iter(&self) -> impl Iterator<Item = &Parked> {
        self.waiting.iter().map(|(_, parked)| parked)
    }

    pub fn next_look(&self) -> Time {
        self.next_look
    }

    pub fn withdraw(
        &mut self,
        now: Time,
        tickets: &Set<Ticket>,
        wait_queues: &mut QueueEstimates,
    ) -> Vec<Ticket> {
        let mut withdrawn = Vec::new();
        for (_, parked) in self.waiting.extract_if(.., |(_, it)| tickets.contains(&it.request.ticket)) {
            parked.unpark(wait_queues);
            withdrawn.push(parked.request.ticket);
        }
        self.look_soon(now);
        withdrawn
    }

    pub fn turn_ended(&mut self, now: Time, ticket: Ticket) {
        if self.turns.is_empty() {
            return;
        }
        let Some(objects) = self.turns.remove(&ticket) else { return };
        for object in objects {
            let load = self.loads.get_mut(&object).expect("an entry lasts while a turn writes its object");
            (load.turns, load.changed) = (load.turns - 1, now);
            if load.turns == 0 {
                self.loads.remove(&object);
            }
        }
        self.look_soon(now);
    }

    fn look_soon(&mut self, now: Time) {
        if !self.waiting.is_empty() {
            self.next_look = now.max(self.paused_until);
        }
    }

    /// Nothing else waits for their turns.
    pub fn go_on(
        &mut self,
        cx: &mut Context,
        wait_queues: &mut QueueEstimates,
        scales: &Scales,
        leaving: &mut Leaving,
    ) {
        let mut bundles = self.take(cx.now, wait_queues, scales);
        bundles.sort_by_key(|Parked { request, .. }| (request.ticket.cell, request.member));
        put_in_layers(&mut bundles, |_| true);
        for parked in bundles {
            cx.reached(Rare::RequestGoesInBundle);
            wait_queues.join(&parked.request, None, false);
            parked.unpark(wait_queues);
            leaving.push(parked);
        }
    }

    /// The bundles of all knots that are ready for one, in no order. `wait_queues` still counts them as parked.
    fn take(&mut self, now: Time, wait_queues: &QueueEstimates, scales: &Scales) -> Vec<Parked> {
        let mut goes = vec![false; self.waiting.len()];
        for knot in self.knots() {
            self.choose(now, &knot, wait_queues, scales).into_iter().for_each(|place| goes[place] = true);
        }
        let claims: usize = self.iter().map(|parked| parked.request.claims.len()).sum();
        let mut goes = goes.into_iter();
        let taken = self.waiting.extract_if(.., |_| goes.next() == Some(true));
        let mut bundles = Vec::new();
        for (stop, parked) in taken {
            for object in written(&parked.request) {
                let turns = self.loads.get(&object).map_or(0, |load| load.turns) + 1;
                self.loads.insert(object, BundledTurns { turns, changed: now, bundle: (now, stop) });
            }
            self.turns.insert(parked.request.ticket, written(&parked.request).collect());
            bundles.push(parked);
        }
        self.paused_until = now + PAUSE_PER_CLAIM * claims as u32;
        self.next_look = match (self.waiting.is_empty(), bundles.is_empty()) {
            (true, _) => Time::NEVER,
            // Neither a standstill nor the end of a late turn brings news.
            (false, true) => self.paused_until.max(now + scales.work),
            (false, false) => self.paused_until,
        };
        bundles
    }

    /// Each has places in `waiting`, in order.
    fn knots(&self) -> Vec<Vec<usize>> {
        let mut users = Map::<ObjectId, SmallVec<[usize; 2]>>::default();
        users.extend(self.iter().flat_map(|it| written(&it.request)).map(|object| (object, SmallVec::new())));
        for (place, parked) in self.iter().enumerate() {
            for claim in &parked.request.claims {
                users.entry(claim.object).and_modify(|users| users.push(place));
            }
        }
        let (mut knots, mut is_taken) = (Vec::new(), vec![false; self.waiting.len()]);
        for first in 0..self.waiting.len() {
            let (mut knot, mut next) = (Vec::new(), vec![first]);
            while let Some(place) = next.pop() {
                if !std::mem::replace(&mut is_taken[place], true) {
                    knot.push(place);
                    next.extend(self.objects(place).filter_map(|object| users.remove(&object)).flatten());
                }
            }
            knot.sort_unstable();
            knots.extend((!knot.is_empty()).then_some(knot));
        }
        knots
    }

    /// Those of a knot that go now.
    fn choose(&self, now: Time, knot: &[usize], wait_queues: &QueueEstimates, scales: &Scales) -> Vec<usize> {
        let body = |object| wait_queues.get(object).map_or(LEAST_TURN, QueueEstimate::body);
        let is_busy = |object| self.loads.get(&object).is_some_and(|load| load.turns > NEARLY_OVER);
        let objects = || knot.iter().flat_map(|&place| self.objects(place));
        let moves = |object| {
            let patience = (scales.work + body(object)) * STANDSTILL;
            self.loads.get(&object).is_some_and(|load| now - load.changed < patience)
        };
        if objects().any(is_busy) && objects().any(moves) {
            return Vec::new();
        }
        // Nobody is to hold its other objects behind a turn that is stuck. But nobody passes one that is overdue.
        let overdue =
            Some(knot[0]).filter(|&oldest| now - self.waiting[oldest].1.since >= scales.overtaking * OVERDUE);
        let owed = Set::from_iter(overdue.into_iter().flat_map(|it| self.objects(it)));
        let is_blocked = overdue.is_some_and(|it| self.objects(it).any(is_busy));
        let is_late =
            |claim: &Claim| wait_queues.get(claim.object).is_some_and(|queue| queue.is_late(claim.mode));
        let may_go = |&place: &usize| {
            let claims = &self.waiting[place].1.request.claims;
            !self.objects(place).any(|object| is_busy(object) || is_blocked && owed.contains(&object))
                && (overdue == Some(place) || !claims.iter().any(is_late))
        };
        let mut chosen = Vec::from_iter(knot.iter().copied().filter(may_go));
        let last = objects().filter_map(|object| self.loads.get(&object)).map(|load| load.bundle).max();
        let stops = chosen.iter().map(|&place| self.waiting[place].0);
        let stop = match last.filter(|_| overdue.is_none()) {
            Some((_, last)) => stops.min_by_key(|&stop| (stop <= last, stop)),
            None => stops.into_iter().next(),
        };
        let mut added = Map::<ObjectId, u32>::default();
        chosen.retain(|&place| {
            let (its_stop, Parked { request, .. }) = &self.waiting[place];
            let has_room = |object| {
                added
                    .get(&object)
                    .is_none_or(|&turns| turns < NEARLY_OVER || body(object) * turns < scales.work * LONGEST)
            };
            let goes = stop == Some(*its_stop) && written(request).all(has_room);
            written(request).filter(|_| goes).for_each(|object| *added.entry(object).or_default() += 1);
            goes
        });
        chosen
    }

    fn objects(&self, place: usize) -> impl Iterator<Item = ObjectId> {
        self.waiting[place].1.request.claims.iter().map(|claim| claim.object)
    }
}

fn written(request: &Request) -> impl Iterator<Item = ObjectId> {
    request.claims.iter().filter(|claim| claim.mode == Mode::Write).map(|claim| claim.object)
}

//! Going round the *stops*, and admitting one sorted batch at each. A stop is a site, or a part of one.
//!
//! The ring waits while too many batches are unfinished, or the stop's own last one is. That is all its pacing: a longer
//! lap makes larger batches, in which the objects' moves are shorter. It waits only so long, since those parked meanwhile
//! may have nothing to do with what holds a batch up.

use super::bundles::Bundles;
use super::layers::Layers;
use super::parking::{Parked, Parking};
use super::scales::Scales;
use super::wait_queues::{LEAST_TURN, QueueEstimates, StopId};
use crate::context::Context;
use crate::table::Set;
use crate::types::messages::{Claim, Level, Request, Ticket};
use crate::types::{CellId, Rare, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// After a lap in which nothing could go, the ring does not try again for this long.
const PAUSE: Duration = Duration::from_millis(1);
/// How many batches may be unfinished: one runs, the next gets its other objects, and the news of the last one's end is
/// on its way. There are at least as many stops.
const UNFINISHED: usize = 3;

pub(super) struct Ring {
    stops: Vec<Stop>,
    bundles: Bundles,
    /// By cell.
    stop_of: Vec<StopId>,
    /// The stop whose batch is next.
    cursor: StopId,
    /// Since when the ring has waited there, and for how many turns at first.
    waiting: Option<(Time, u32)>,
    /// What is left to hand out of the latest batch, each with when it was parked. That may take several polls.
    leaving: VecDeque<(Released, Time)>,
    /// Nothing can go before this, unless a turn ends or a request parks.
    next_look: Time,
    paused_until: Time,
}

pub(crate) struct Released {
    pub request: Box<Request>,
    /// If so, the scheduler must be told when its turn is over.
    pub is_counted: bool,
}

#[derive(Default)]
struct Stop {
    parking: Parking,
    /// The turns of its latest batch that the ring still waits for.
    awaited: Set<Ticket>,
}

impl Ring {
    /// `sites` has each cell's. Below the root, all requests come from one site.
    pub fn new(sites: &[usize], level: Level) -> Ring {
        let sites = Vec::from_iter(sites.chunk_by(usize::eq).map(<[_]>::len));
        let parts = UNFINISHED.div_ceil(if level == Level::Root { sites.len() } else { 1 });
        let stops_in = |(site, &cells)| (0..cells).map(move |cell| site * parts + cell * parts / cells);
        Ring {
            stops: (0..sites.len() * parts).map(|_| Stop::default()).collect(),
            stop_of: sites.iter().enumerate().flat_map(stops_in).collect(),
            bundles: Bundles::new(),
            cursor: 0,
            waiting: None,
            leaving: VecDeque::new(),
            next_look: Time::NEVER,
            paused_until: Time(0),
        }
    }

    pub fn has_cell(&self, cell: CellId) -> bool {
        usize::from(cell) < self.stop_of.len()
    }

    pub fn park(&mut self, parked: Parked) {
        self.next_look = parked.since.max(self.paused_until);
        self.stops[self.stop_of[usize::from(parked.request.ticket.cell)]].parking.park(parked);
    }

    pub fn park_for_bundle(&mut self, parked: Parked) {
        self.bundles.park(self.stop_of[usize::from(parked.request.ticket.cell)], parked);
    }

    pub fn withdraw(
        &mut self,
        now: Time,
        cell: CellId,
        tickets: &Set<Ticket>,
        wait_queues: &mut QueueEstimates,
    ) -> Vec<Ticket> {
        // Another stop may have waited for this one to be served first.
        self.next_look = now.max(self.paused_until);
        let stop = self.stop_of[usize::from(cell)];
        let mut withdrawn = self.stops[stop].parking.withdraw(stop, tickets, wait_queues);
        withdrawn.extend(self.bundles.withdraw(now, tickets, wait_queues));
        withdrawn
    }

    /// The next request to admit. If it is counted, then it is in `wait_queues` already.
    pub fn release(
        &mut self,
        cx: &mut Context,
        wait_queues: &mut QueueEstimates,
        scales: &Scales,
    ) -> Option<Released> {
        if self.leaving.is_empty() && cx.now >= self.bundles.next_look() {
            self.admit_bundles(cx, wait_queues, scales);
        }
        if self.leaving.is_empty() && cx.now >= self.next_look {
            self.next_look = self.go_on(cx, wait_queues, scales);
        }
        let (mut released, since) = self.leaving.pop_front()?;
        // If it seemed any younger than when it came, it could wait behind its own precedence.
        released.request.age_us = released.request.age_us.saturating_add(cx.now.0.saturating_sub(since.0));
        Some(released)
    }

    pub fn upcoming(&self) -> &[Claim] {
        self.leaving.get(1).map_or(&[], |(next, _)| &next.request.claims)
    }

    pub fn next_look(&self) -> Time {
        self.next_look.min(self.bundles.next_look())
    }

    /// Any counted turn may have made room in a wait queue, if it was in a batch or not.
    pub fn turn_ended(&mut self, now: Time, ticket: Ticket) {
        self.bundles.turn_ended(now, ticket);
        if let Some(&stop) = self.stop_of.get(usize::from(ticket.cell)) {
            self.stops[stop].awaited.remove(&ticket);
        }
        self.next_look = now.max(self.paused_until);
    }

    pub fn parked(&self) -> impl Iterator<Item = &Parked> {
        self.stops.iter().flat_map(|stop| stop.parking.iter()).chain(self.bundles.iter())
    }

    /// Goes round until it has a batch, must wait for one, or has seen every stop. Returns when to go on.
    fn go_on(&mut self, cx: &mut Context, wait_queues: &mut QueueEstimates, scales: &Scales) -> Time {
        if self.stops.iter().all(|stop| stop.parking.is_empty()) {
            self.waiting = None;
            return Time::NEVER;
        }
        for _ in 0..self.stops.len() {
            if self.must_wait() {
                // Much work under way explains a long wait. To go on then would pile lap upon lap.
                let awaited = self.oldest_unfinished().map_or(0, |stop| stop.awaited.len() as u32);
                let (since, at_first) = *self.waiting.get_or_insert((cx.now, awaited));
                // So does the work that the batch has done meanwhile.
                let done = LEAST_TURN * at_first.saturating_sub(awaited);
                let deadline = since + scales.work + wait_queues.least_work().max(done) * 2;
                if cx.now < deadline {
                    return deadline;
                }
                cx.reached(Rare::LateTurnLeftBehind);
                // It has waited as long for the later batches. To wait again for each would add those waits up.
                let late = self.stops.iter_mut().flat_map(|stop| stop.awaited.drain());
                late.for_each(|ticket| wait_queues.make_late(ticket));
            }
            self.waiting = None;
            self.admit_batch(cx.now, wait_queues, scales);
            self.cursor = (self.cursor + 1) % self.stops.len();
            if !self.leaving.is_empty() {
                cx.reached(Rare::RingAdmitsBatch);
                return cx.now;
            }
        }
        self.paused_until = cx.now + PAUSE;
        Time::NEVER
    }

    fn must_wait(&self) -> bool {
        let is_unfinished = |stop: &&Stop| !stop.awaited.is_empty();
        is_unfinished(&&self.stops[self.cursor])
            || self.stops.iter().filter(is_unfinished).count() >= UNFINISHED
    }

    fn oldest_unfinished(&mut self) -> Option<&mut Stop> {
        let (newer, older) = self.stops.split_at_mut(self.cursor);
        older.iter_mut().chain(newer).find(|stop| !stop.awaited.is_empty())
    }

    /// The ring waits for none of their turns.
    fn admit_bundles(&mut self, cx: &mut Context, wait_queues: &mut QueueEstimates, scales: &Scales) {
        let mut bundles = self.bundles.take(cx.now, wait_queues, scales);
        bundles.sort_by_key(|Parked { request, .. }| (request.ticket.cell, request.member));
        put_in_layers(&mut bundles, |_| true);
        for Parked { request, under, since, .. } in bundles {
            cx.reached(Rare::RequestGoesInBundle);
            wait_queues.join(&request, None, false, scales);
            under.inspect(|under| wait_queues.unpark(under.object));
            self.leaving.push_back((Released { request, is_counted: true }, since));
        }
    }

    fn admit_batch(&mut self, now: Time, wait_queues: &mut QueueEstimates, scales: &Scales) {
        let cells = self.stop_of.iter().filter(|&&stop| stop == self.cursor).count();
        let (stop, room) = (&mut self.stops[self.cursor], scales.batch * cells);
        let mut batch = stop.parking.take_batch(now, self.cursor, room, wait_queues, scales);
        // Readers follow the writers, for they then run side by side, and break no chain of handoffs.
        batch.sort_by_cached_key(|Parked { request, .. }| {
            (request.only_reads_hot_objects(), request.ticket.cell, request.member)
        });
        put_in_layers(&mut batch, |parked| {
            parked.under.is_some_and(|under| wait_queues.may_have_long_bodies(under.object))
        });
        let counted = batch.iter().filter(|parked| parked.is_counted);
        counted.for_each(|parked| wait_queues.prefetch(&parked.request.claims));
        for Parked { request, under, since, is_counted, .. } in batch {
            // An object with a backlog goes as fast as its wait queue has room, and does not set the others' pace.
            let sets_pace =
                under.is_some_and(|under| wait_queues.of_parked(under.object).backlog() < scales.work);
            if sets_pace && request.wants_hot_object() {
                stop.awaited.insert(request.ticket);
            }
            if is_counted {
                wait_queues.join(&request, under.map(|under| under.object), false, scales);
            }
            under.inspect(|under| wait_queues.unpark(under.object));
            self.leaving.push_back((Released { request, is_counted }, since));
        }
    }
}

/// Short bodies stay in front, in their order: for them the objects' moves matter more.
fn put_in_layers(batch: &mut Vec<Parked>, is_long: impl Fn(&Parked) -> bool) {
    if !batch.iter().any(&is_long) {
        return;
    }
    let mut layers = Layers::default();
    let mut layer = |parked: &Parked| if is_long(parked) { layers.place(&parked.request.claims) } else { 0 };
    let mut layered = Vec::from_iter(batch.drain(..).map(|parked| (layer(&parked), parked)));
    layered.sort_by_key(|&(layer, _)| layer);
    batch.extend(layered.into_iter().map(|(_, parked)| parked));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::settings::Settings;
    use crate::types::{Incarnation, NodeId};

    /// Precedence knows a request by when it began to wait, and makes it wait behind all that began earlier.
    #[test]
    fn a_request_keeps_its_seniority_though_its_batch_leaves_over_several_polls() {
        let mut cx =
            Context::new(Time(1000), Settings::new(NodeId(0), Vec::new()), Incarnation::default(), 0);
        let (mut ring, mut wait_queues) = (Ring::new(&[0], Level::Root), QueueEstimates::default());
        let scales = Scales::new(&cx.settings.timing, 1, Level::Root);
        let requests = [1, 2].map(|number| Request {
            age_us: 500,
            ..Request::plain(Ticket { cell: 0, number }, NodeId(0), Vec::new())
        });
        let seniorities = requests.each_ref().map(|request| request.seniority(cx.now));
        requests.into_iter().for_each(|request| ring.park(Parked::follower(cx.now, request.into(), false)));
        for seniority in seniorities {
            cx.now = cx.now + PAUSE;
            let Released { request, .. } = ring.release(&mut cx, &mut wait_queues, &scales).unwrap();
            assert!(request.seniority(cx.now) == seniority, "it has become younger");
        }
    }
}

//! The scheduler: who gets each object next. Every vertex runs one, for what it admits.
//!
//! 1. An object is *hot* by the rate of its writes alone.
//! 2. A request parks, claiming nothing, if it wants a hot object, or any object of a hot request under way. Whoever
//!    would have spread the wait is so sorted into the lap. All others are admitted at once.
//! 3. The ring goes round the cells, and admits each one's parked requests as a batch, sorted by member. It waits for
//!    a cell's batch to end before it admits the next one there, so at most one lap is under way.
//! 4. The ring neither waits for a *full* wait queue nor adds to it. One is full if it has a turn that is late or at a slow
//!    member, or enough long bodies.
//!
//! | part | owns |
//! |---|---|
//! | [`heat`] | which objects are hot |
//! | [`wait_queues`] | who is under way on each object |
//! | [`parking`] | one cell's parked requests, and the choice of its next batch |
//!
//! Nothing here affects safety: any order of admission is a correct one.

mod heat;
mod parking;
mod wait_queues;

use super::scheduler::{Offer, URGENT_PRIORITY};
use crate::context::Context;
use crate::table::Map;
use crate::types::Rare;
use crate::types::client::Mode;
use crate::types::inspect::{HotObject, Waiter};
use crate::types::messages::{Claim, Request, Ticket};
use crate::types::settings::Timing;
use crate::types::{CellId, ObjectId, Time};
use heat::Heat;
use parking::{Parked, Parking};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::time::Duration;
use wait_queues::{QueueEstimates, Standing};

/// Up to this many under way, every request is counted. That costs little, and finds objects with long bodies.
const ALWAYS_COUNTED: usize = 128;
/// After a lap in which nothing could go, the ring does not try again for this long.
const PAUSE: Duration = Duration::from_millis(1);

pub(crate) struct Ring {
    scales: Scales,
    heat: Heat,
    wait_queues: QueueEstimates,
    /// Admitted here and counted, and not yet done.
    under_way: Map<Ticket, CountedTurn>,
    cells: Vec<RingCell>,
    /// The cell whose batch is next.
    cursor: usize,
    /// What is left to hand out of the latest batch.
    leaving: VecDeque<Box<Request>>,
    /// Nothing can go before this, unless a turn ends or a request parks.
    next_look: Time,
    paused_until: Time,
}

/// The ring's limits. They follow from the settings, and nothing that is measured moves them.
struct Scales {
    /// An object is hot if its writes come closer together than this.
    hot_gap: Duration,
    /// The most hot requests in a batch.
    batch: usize,
    /// A batch's turns are late this long after their admission.
    deadline: Duration,
    /// A wait queue is full once its bodies will take this long.
    work: Duration,
    /// A member is slow if the round trip to its hub takes longer.
    lag: Duration,
}

#[derive(Default)]
struct RingCell {
    parking: Parking,
    /// The turns of its latest batch that the ring waits for, how many of them are not done, and until when.
    batch: Vec<Ticket>,
    awaited: usize,
    deadline: Time,
}

struct CountedTurn {
    claims: SmallVec<[Claim; 8]>,
    standing: Standing,
    is_awaited: bool,
}

impl Scales {
    fn new(timing: &Timing, cells: usize) -> Scales {
        // Up to the root and down, and then the objects from another site.
        let trip = timing.widest_rtt * 3 / 2 + Duration::from_millis(4);
        let distance = trip.div_duration_f32(Duration::from_millis(10)).max(1.0);
        Scales {
            hot_gap: trip.max(Duration::from_millis(10)),
            batch: (2400.0 * distance / cells as f32).ceil() as usize,
            deadline: Duration::from_millis(80) + trip * 4,
            work: trip * 2,
            lag: trip * 2 + Duration::from_millis(10),
        }
    }
}

impl Ring {
    pub fn new(timing: &Timing, cells: usize) -> Ring {
        let scales = Scales::new(timing, cells);
        Ring {
            heat: Heat::new(scales.hot_gap),
            scales,
            wait_queues: QueueEstimates::default(),
            under_way: Map::default(),
            cells: (0..cells).map(|_| RingCell::default()).collect(),
            cursor: 0,
            leaving: VecDeque::new(),
            next_look: Time::NEVER,
            paused_until: Time(0),
        }
    }

    pub fn offer(&mut self, cx: &mut Context, mut request: Box<Request>) -> Offer {
        for claim in &mut request.claims {
            claim.hot = note(&mut self.heat, cx.now, claim);
        }
        let (mut under, mut meets_a_writer) = (None, false);
        for claim in &request.claims {
            let queue = self.wait_queues.get(claim.object);
            meets_a_writer |= queue.is_some_and(|queue| queue.has_writers());
            let is_full = queue.is_some_and(|queue| {
                queue.work() >= self.scales.work || queue.parked > 0 && queue.resume_at.is_some()
            });
            if claim.hot || is_full || queue.is_some_and(|queue| queue.is_on_tour(claim.mode)) {
                let demand = queue.map_or(0, |queue| queue.demand());
                under = under.max(Some((is_full, claim.hot, demand, claim.object)));
            }
        }
        let is_slow = self.lags(&request);
        let cell = self.cells.get_mut(usize::from(request.ticket.cell));
        match under.zip(cell) {
            Some(((.., under), cell)) if request.priority < URGENT_PRIORITY => {
                cx.counters.parked += 1;
                let must_rest = is_slow && request.wants_hot_object();
                if must_rest {
                    cx.reached(Rare::LaggingMemberRequestGathered);
                }
                self.wait_queues.park(under);
                cell.parking.park(cx.now, request, under, must_rest);
                self.look_soon(cx.now);
                Offer::Parked
            }
            None if !(meets_a_writer
                || is_slow
                || request.reserved.is_some()
                || self.under_way.len() < ALWAYS_COUNTED) =>
            {
                Offer::Uncounted(request)
            }
            _ => {
                self.count(&request);
                Offer::Admit(request)
            }
        }
    }

    /// The next parked request to admit. Report its end with [`Ring::done`].
    pub fn release(&mut self, cx: &mut Context) -> Option<Box<Request>> {
        if self.leaving.is_empty() && cx.now >= self.next_look {
            self.go_on(cx);
        }
        self.leaving.pop_front()
    }

    /// When [`Ring::release`] next needs a call, if nothing else happens.
    pub fn next_look(&self) -> Time {
        self.next_look
    }

    /// `body` is how long the member took, once it had all the objects. `None` if the vertex could not admit the request.
    pub fn done(&mut self, now: Time, ticket: Ticket, body: Option<Duration>) {
        let Some(turn) = self.under_way.remove(&ticket) else { return };
        self.wait_queues.leave(&turn.claims, turn.standing, body);
        if turn.is_awaited {
            self.cells[usize::from(ticket.cell)].awaited -= 1;
        }
        self.look_soon(now);
    }

    /// Starts to fetch what an offer of these will need.
    pub fn prefetch(&self, claims: &[Claim]) {
        self.wait_queues.prefetch(claims);
    }

    /// The same for [`Ring::done`].
    pub fn prefetch_in_flight(&self, ticket: Ticket) {
        self.under_way.get(&ticket).inspect(|turn| self.prefetch(&turn.claims));
    }

    /// Whether its hot objects should come straight from the member before. Only a first try takes handoffs.
    pub fn wants_remote_handoffs(&self, request: &Request) -> bool {
        request.priority == 0 && request.claims.iter().any(|claim| claim.hot && claim.mode == Mode::Write)
    }

    pub fn is_wanted(&self, object: ObjectId) -> bool {
        self.wait_queues.get(object).is_some()
    }

    pub fn lags(&self, request: &Request) -> bool {
        Duration::from_micros(request.lag_us.into()) > self.scales.lag
    }

    /// Whether the root would want to count a request that climbs, as far as this vertex can tell.
    pub fn finds_remarkable(&mut self, now: Time, request: &Request) -> bool {
        request.claims.iter().fold(self.lags(request), |any, claim| any | note(&mut self.heat, now, claim))
    }

    fn look_soon(&mut self, now: Time) {
        self.next_look = now.max(self.paused_until);
    }

    /// Goes round until it has a batch, must wait for one, or has seen every cell.
    fn go_on(&mut self, cx: &mut Context) {
        if self.cells.iter().all(|cell| cell.parking.is_empty()) {
            self.next_look = Time::NEVER;
            return;
        }
        for _ in 0..self.cells.len() {
            let cell = &self.cells[self.cursor];
            if cell.awaited > 0 && cx.now < cell.deadline {
                self.next_look = cell.deadline;
                return;
            }
            self.end_batch(cx);
            self.begin_batch(cx.now);
            self.cursor = (self.cursor + 1) % self.cells.len();
            if !self.leaving.is_empty() {
                return;
            }
        }
        self.paused_until = cx.now + PAUSE;
        self.next_look =
            self.cells.iter().map(|cell| cell.parking.end_of_rest()).min().unwrap_or(Time::NEVER);
    }

    /// The turns of the batch at the cursor that are still under way become late.
    fn end_batch(&mut self, cx: &mut Context) {
        let cell = &mut self.cells[self.cursor];
        if std::mem::take(&mut cell.awaited) > 0 {
            cx.reached(Rare::LateTurnLeftBehind);
            for ticket in &cell.batch {
                if let Some(turn) = self.under_way.get_mut(ticket).filter(|turn| turn.is_awaited) {
                    (turn.is_awaited, turn.standing.is_late) = (false, true);
                    self.wait_queues.make_late(&turn.claims);
                }
            }
        }
        cell.batch.clear();
    }

    fn begin_batch(&mut self, now: Time) {
        let parking = &mut self.cells[self.cursor].parking;
        let mut batch = parking.take_batch(now, self.cursor as CellId, &mut self.wait_queues, &self.scales);
        batch.sort_by_key(|parked| (self.lags(&parked.request), parked.request.member));
        batch.iter().for_each(|parked| self.count(&parked.request));
        let cell = &mut self.cells[self.cursor];
        for Parked { mut request, under, since, .. } in batch {
            let turn = self.under_way.get_mut(&request.ticket).expect("it has just been counted");
            turn.is_awaited =
                !turn.standing.is_late && self.wait_queues.of_parked(under).work() < self.scales.work;
            cell.batch.extend(turn.is_awaited.then_some(request.ticket));
            self.wait_queues.unpark(under);
            request.age_us = request.age_us.saturating_add(now.0.saturating_sub(since.0));
            self.leaving.push_back(request);
        }
        (cell.awaited, cell.deadline) = (cell.batch.len(), now + self.scales.deadline);
    }

    fn count(&mut self, request: &Request) {
        let standing = Standing { is_touring: request.wants_hot_object(), is_late: self.lags(request) };
        self.wait_queues.join(&request.claims, standing);
        let claims = SmallVec::from_slice(&request.claims);
        self.under_way.insert(request.ticket, CountedTurn { claims, standing, is_awaited: false });
    }
}

/// Returns whether the claim's object is hot. Reads share copies, so they make none hot.
fn note(heat: &mut Heat, now: Time, claim: &Claim) -> bool {
    match claim.mode {
        Mode::Write => heat.note_write(now, claim.object),
        Mode::Read => heat.is_hot(now, claim.object),
    }
}

/// Looking, without touching.
impl Ring {
    pub fn parked_for(&self, now: Time, object: ObjectId) -> impl Iterator<Item = Waiter> {
        self.parked().filter_map(move |parked| {
            let mode = parked.request.mode_of(object)?;
            Some(Waiter { node: parked.request.member, mode, running: false, waited: parked.age(now) })
        })
    }

    /// One entry for each parked request and object that it waits for.
    pub fn waits(&self, now: Time) -> impl Iterator<Item = HotObject> {
        self.parked().flat_map(move |parked| {
            let awaited =
                parked.request.claims.iter().filter(|claim| claim.hot || claim.object == parked.under);
            awaited.map(move |claim| HotObject::awaited(claim.object, claim.mode, parked.age(now)))
        })
    }

    fn parked(&self) -> impl Iterator<Item = &Parked> {
        self.cells.iter().flat_map(|cell| cell.parking.iter())
    }
}

impl Request {
    fn wants_hot_object(&self) -> bool {
        self.claims.iter().any(|claim| claim.hot)
    }

    fn mode_of(&self, object: ObjectId) -> Option<Mode> {
        self.claims.iter().find(|claim| claim.object == object).map(|claim| claim.mode)
    }
}

//! This vertex's picture of each object's wait queue: who has been admitted, and is not yet known to be done.

use super::hot_object::HotObjectState;
use super::route::Stop;
use super::turnaround::Turnaround;
use crate::table::ObjectMap;
use crate::types::client::Mode;
use crate::types::messages::{Claim, Request};
use crate::types::{ObjectId, Time};
use std::time::Duration;

/// A wait queue of this many turns is congested.
const LONG_WAIT_QUEUE: u32 = 3;
/// Such a wait queue needs a tour, however seldom its object is asked for.
const VERY_LONG_WAIT_QUEUE: u32 = 30;
/// An object whose requests come closer together than this cannot keep up in arrival order.
const BUSY_GAP: Duration = Duration::from_millis(12);

/// Invariant: an entry lasts exactly as long as a request is in its wait queue, or is parked and has it marked hot.
pub(super) struct QueueEstimates {
    wait_queues: ObjectMap<QueueEstimate>,
    busy_gap: Duration,
}

#[derive(Default)]
struct QueueEstimate {
    writers: u32,
    readers: u32,
    /// Of those, how many are at members that lag.
    lagging: u32,
    /// When it began, or last got shorter.
    moved: Time,
    /// From when it is first congested.
    hot_object: Option<Box<HotObjectState>>,
}

impl QueueEstimates {
    /// `widest_rtt` is what the dearest move costs.
    pub fn new(widest_rtt: Duration) -> QueueEstimates {
        QueueEstimates { wait_queues: ObjectMap::default(), busy_gap: BUSY_GAP.max(widest_rtt * 8 / 3) }
    }

    pub fn prefetch(&self, claims: &[Claim]) {
        claims.iter().for_each(|claim| self.wait_queues.prefetch(claim.object));
    }

    /// Marks the claims whose objects need a tour, and returns whether there are any.
    ///
    /// A tour is in only a few cells at a time, so it can carry only a fraction of a cluster's work. And the
    /// longer its lap, the more objects have a wait queue. So a wait queue is not enough: the object must be asked for more
    /// often than it could move in arrival order, or else its wait queue must be very long.
    pub fn mark_hot(&mut self, now: Time, request: &mut Request, turnaround: &Turnaround) -> bool {
        // A wait queue holds those who are done until the news is here. Late news must not make everything look hot.
        let very_long = (VERY_LONG_WAIT_QUEUE as f32 * turnaround.lateness()) as u32;
        let (stop, busy_gap) = (Stop::of(request), self.busy_gap(turnaround));
        // A wait queue formed within one turnaround. Where that is long, a few more requests must confirm it.
        let first_gap = (busy_gap * 6 / 5).min(turnaround.get());
        for claim in &mut request.claims {
            let wait_queue = self
                .wait_queues
                .get_mut(claim.object)
                .filter(|wait_queue| wait_queue.is_congested(claim.mode));
            claim.hot = wait_queue.is_some_and(|wait_queue| {
                let turns = wait_queue.turns(claim.mode);
                let fresh = || Box::new(HotObjectState::new(now, stop, first_gap, turnaround.get()));
                let hot_object = wait_queue.hot_object.get_or_insert_with(fresh);
                hot_object.note_request(now) < busy_gap || hot_object.has_long_bodies() || turns >= very_long
            });
        }
        request.claims.iter().any(|claim| claim.hot)
    }

    /// Where every move is slow, as on a full machine, fewer requests a second are too many.
    fn busy_gap(&self, turnaround: &Turnaround) -> Duration {
        self.busy_gap.max(turnaround.get() * 3 / 5)
    }

    /// The others on a tour have time to spare, and a remote handoff would only cost them packets.
    pub fn is_among_hottest(&self, object: ObjectId, turnaround: &Turnaround) -> bool {
        self.find_hot_object(object)
            .is_some_and(|hot_object| hot_object.gap() < self.busy_gap(turnaround) / 2)
    }

    /// Of an object that is marked hot in a request that has not ended.
    pub fn hot_object(&mut self, object: ObjectId) -> &mut HotObjectState {
        self.wait_queues
            .get_mut(object)
            .and_then(|wait_queue| wait_queue.hot_object.as_mut())
            .expect("a hot object has a spot")
    }

    pub fn find_hot_object(&self, object: ObjectId) -> Option<&HotObjectState> {
        self.wait_queues.get(object)?.hot_object.as_deref()
    }

    pub fn count_parked(&mut self, claims: &[Claim], change: i32) {
        for claim in claims.iter().filter(|claim| claim.hot) {
            let hot_object = self.hot_object(claim.object);
            hot_object.parked = hot_object.parked.strict_add_signed(change);
            if claim.mode == Mode::Write {
                hot_object.parked_writers = hot_object.parked_writers.strict_add_signed(change);
            }
        }
    }

    /// Whether the claim would wait in a wait queue that has stood still for `long`, or is about to.
    pub fn is_stuck(&self, now: Time, claim: &Claim, long: Duration) -> bool {
        self.wait_queues.get(claim.object).is_some_and(|wait_queue| {
            wait_queue.turns(claim.mode) > 0 && (wait_queue.lagging > 0 || now - wait_queue.moved > long)
        })
    }

    /// Returns whether anyone is ahead.
    pub fn join(&mut self, now: Time, claim: &Claim, lagging: bool) -> bool {
        let wait_queue = self.wait_queues.get_or_insert_with(claim.object, QueueEstimate::default);
        if wait_queue.writers + wait_queue.readers == 0 {
            wait_queue.moved = now;
        }
        let waits = wait_queue.turns(claim.mode) > 0;
        *wait_queue.count(claim.mode) += 1;
        wait_queue.lagging += u32::from(lagging);
        waits
    }

    pub fn leave(&mut self, now: Time, claim: &Claim, lagging: bool) {
        let wait_queue =
            self.wait_queues.get_mut(claim.object).expect("a wait queue lasts as long as anyone is in it");
        *wait_queue.count(claim.mode) -= 1;
        wait_queue.lagging -= u32::from(lagging);
        wait_queue.moved = now;
        if wait_queue.writers + wait_queue.readers + wait_queue.parked() == 0 {
            self.wait_queues.remove(claim.object);
        }
    }

    /// Counting one request makes those behind it count too. With late news, that would spread to all.
    pub fn is_busy(&self, object: ObjectId, turnaround: &Turnaround) -> bool {
        self.wait_queues.get(object).is_some_and(|wait_queue| {
            wait_queue.hot_object.is_some()
                || wait_queue.writers + wait_queue.readers >= turnaround.lateness() as u32
        })
    }

    pub fn knows(&self, object: ObjectId) -> bool {
        self.wait_queues.contains(object)
    }
}

impl QueueEstimate {
    /// How many turns a newcomer would wait for. Readers run side by side, so together they count as one.
    fn turns(&self, mode: Mode) -> u32 {
        self.writers + u32::from(mode == Mode::Write && self.readers > 0)
    }

    fn parked(&self) -> u32 {
        self.hot_object.as_ref().map_or(0, |hot_object| hot_object.parked)
    }

    fn is_congested(&self, mode: Mode) -> bool {
        match mode {
            Mode::Write => self.hot_object.is_some() || self.turns(mode) >= LONG_WAIT_QUEUE,
            // Parked readers would hold an object hot for good, however seldom it is written.
            Mode::Read => {
                self.writers + self.hot_object.as_ref().map_or(0, |s| s.parked_writers) >= LONG_WAIT_QUEUE
            }
        }
    }

    fn count(&mut self, mode: Mode) -> &mut u32 {
        match mode {
            Mode::Write => &mut self.writers,
            Mode::Read => &mut self.readers,
        }
    }
}

//! This vertex's picture of each object's wait queue: the counted turns that are not yet known to be over.

use crate::table::ObjectMap;
use crate::types::client::Mode;
use crate::types::messages::Claim;
use crate::types::{CellId, ObjectId};
use std::time::Duration;

/// Invariant: an entry lasts exactly as long as a turn is in its wait queue, or a request is parked under its object.
#[derive(Default)]
pub(super) struct QueueEstimates(ObjectMap<QueueEstimate>);

#[derive(Default)]
pub(super) struct QueueEstimate {
    all: Count,
    /// Turns that want a hot object, this one or another.
    touring: Count,
    /// Turns that the ring has given up waiting for.
    late: Count,
    pub parked: u32,
    /// The first cell that the ring has passed over for want of room here. It is served before any other.
    pub resume_at: Option<CellId>,
    /// How long its bodies usually take, and how long the last one did.
    body_us: u32,
    last_body_us: u32,
}

#[derive(Clone, Copy, Default)]
struct Count {
    writers: u32,
    readers: u32,
}

/// How a turn is counted.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub is_touring: bool,
    pub is_late: bool,
}

impl QueueEstimates {
    pub fn prefetch(&self, claims: &[Claim]) {
        claims.iter().for_each(|claim| self.0.prefetch(claim.object));
    }

    pub fn get(&self, object: ObjectId) -> Option<&QueueEstimate> {
        self.0.get(object)
    }

    /// Of an object under which a request is parked.
    pub fn of_parked(&mut self, object: ObjectId) -> &mut QueueEstimate {
        self.0.get_mut(object).expect("an entry lasts while a request is parked under it")
    }

    pub fn park(&mut self, object: ObjectId) {
        self.0.get_or_insert_with(object, QueueEstimate::default).parked += 1;
    }

    pub fn unpark(&mut self, object: ObjectId) {
        self.change(object, |queue| queue.parked -= 1);
    }

    pub fn join(&mut self, claims: &[Claim], standing: Standing) {
        for claim in claims {
            self.0.get_or_insert_with(claim.object, QueueEstimate::default).count(claim.mode, standing, 1);
        }
    }

    pub fn make_late(&mut self, claims: &[Claim]) {
        claims.iter().for_each(|claim| self.change(claim.object, |queue| queue.late.add(claim.mode, 1)));
    }

    /// `body` is `None` if the turn never took place.
    pub fn leave(&mut self, claims: &[Claim], standing: Standing, body: Option<Duration>) {
        for claim in claims {
            self.change(claim.object, |queue| {
                queue.count(claim.mode, standing, -1);
                body.filter(|_| claim.mode == Mode::Write).inspect(|&body| queue.note_body(body));
            });
        }
    }

    fn change(&mut self, object: ObjectId, change: impl FnOnce(&mut QueueEstimate)) {
        let queue = self.0.get_mut(object).expect("an entry lasts while anyone is counted in it");
        change(queue);
        if queue.demand() == 0 {
            self.0.remove(object);
        }
    }
}

impl QueueEstimate {
    /// Whether a newcomer would wait for a turn that wants a hot object.
    pub fn is_on_tour(&self, mode: Mode) -> bool {
        self.touring.conflicts_with(mode)
    }

    pub fn is_late(&self, mode: Mode) -> bool {
        self.late.conflicts_with(mode)
    }

    pub fn has_writers(&self) -> bool {
        self.all.writers > 0
    }

    /// How long its bodies usually take. Unlike any time seen from here, that is nobody else's fault.
    pub fn body(&self) -> Duration {
        Duration::from_micros(self.body_us.into())
    }

    /// How long the bodies of those in the queue will take.
    pub fn work(&self) -> Duration {
        self.body() * self.all.writers
    }

    pub fn demand(&self) -> u32 {
        self.all.writers + self.all.readers + self.parked
    }

    fn count(&mut self, mode: Mode, standing: Standing, change: i32) {
        self.all.add(mode, change);
        self.touring.add(mode, change * i32::from(standing.is_touring));
        self.late.add(mode, change * i32::from(standing.is_late));
    }

    fn note_body(&mut self, body: Duration) {
        let body_us = body.as_micros().try_into().unwrap_or(u32::MAX);
        // One long body may only have been preempted.
        let confirmed = body_us.min(std::mem::replace(&mut self.last_body_us, body_us));
        self.body_us = self.body_us - self.body_us.div_ceil(4) + confirmed / 4;
    }
}

impl Count {
    fn add(&mut self, mode: Mode, change: i32) {
        let count = if mode == Mode::Write { &mut self.writers } else { &mut self.readers };
        *count = count.strict_add_signed(change);
    }

    fn conflicts_with(self, mode: Mode) -> bool {
        self.writers > 0 || (mode == Mode::Write && self.readers > 0)
    }
}

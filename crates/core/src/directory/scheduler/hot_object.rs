//! One congested object: how far ahead of it to admit, and which tour it takes.

use super::route::{HOP, Route, Stop};
use crate::types::client::Mode;
use crate::types::messages::Claim;
use crate::types::{ObjectId, Time};
use std::time::Duration;

/// How long a request should take in a full wait queue, in turnarounds.
const LEAD: f32 = 1.2;
/// An exile's wait queue is shorter than the others, so that a request which they share does not hold them up.
const SEPARATE_TOURS_LEAD: f32 = 1.0;
const SLOW_SEPARATE_TOURS_LEAD: f32 = 0.8;
/// How much of the way to a smaller size a window goes, for each window's worth of late hops.
const SINK: f32 = 0.5;
/// In hops. On the common tour, a hub needs to hear of its turns while the object is still a cell away.
const LEAST_WINDOW: f32 = 48.0;

pub(super) struct HotObjectState {
    pub parked: u32,
    pub parked_writers: u32,
    /// When its latest request came, and the usual time between two.
    asked: Time,
    gap: Duration,
    /// Where its wait queue ends, and what for.
    pub last: Stop,
    last_mode: Mode,
    pub window: QueueWindow,
    pub separate_tour: SeparateTour,
    /// How long its bodies usually take, and how long the last one did.
    body: Duration,
    last_body: Duration,
}

/// One request's share of a hot object's wait queue, in hops.
#[derive(Clone, Copy)]
pub(super) struct Hop {
    pub object: ObjectId,
    length: f32,
    /// The whole wait queue as it joined, itself included.
    wait_queue: f32,
}

impl HotObjectState {
    pub fn new(now: Time, at: Stop, gap: Duration, turnaround: Duration) -> HotObjectState {
        HotObjectState {
            parked: 0,
            parked_writers: 0,
            asked: now,
            gap,
            last: at,
            last_mode: Mode::Write,
            window: QueueWindow { size: Route::hops_in(turnaround) * LEAD, wait_queue: 0.0, hops: 0 },
            body: Duration::ZERO,
            last_body: Duration::ZERO,
            separate_tour: SeparateTour::default(),
        }
    }

    /// Returns the usual time between two requests.
    pub fn note_request(&mut self, now: Time) -> Duration {
        self.gap = (self.gap * 15 + (now - std::mem::replace(&mut self.asked, now))) / 16;
        self.gap
    }

    pub fn gap(&self) -> Duration {
        self.gap
    }

    pub fn extend(&mut self, claim: &Claim, to: Stop, route: &Route) -> Hop {
        let Claim { object, mode, .. } = *claim;
        let side_by_side = mode == Mode::Read && self.last_mode == Mode::Read;
        let length = if side_by_side { Route::STAY } else { route.distance(self.last, to) };
        (self.last, self.last_mode) = (to, mode);
        self.window.wait_queue += length;
        self.window.hops += 1;
        Hop { object, length, wait_queue: self.window.wait_queue }
    }

    pub fn served(&mut self, hop: Hop, took: Duration, body: Duration, turnaround: Duration) {
        let lead = match (self.separate_tour.is_on(), self.has_long_bodies()) {
            (false, _) => LEAD,
            (true, false) => SEPARATE_TOURS_LEAD,
            (true, true) => SLOW_SEPARATE_TOURS_LEAD,
        };
        self.window.learn(hop, took, turnaround.mul_f32(lead));
        if !self.separate_tour.is_on() && body <= HOP {
            self.window.size = self.window.size.max(LEAST_WINDOW);
        }
        // One long body may only have been preempted.
        self.body = (self.body * 7 + body.min(std::mem::replace(&mut self.last_body, body))) / 8;
    }

    /// How long its bodies usually take. Unlike any time seen from here, that is nobody else's fault.
    pub fn body(&self) -> Duration {
        self.body
    }

    pub fn has_long_bodies(&self) -> bool {
        self.body() > HOP
    }

    /// Roughly how long it would take to serve what is parked.
    pub fn backlog(&self) -> Duration {
        (self.body() + HOP) * self.parked
    }
}

/// How long a wait queue may be. Too short, and the object waits for news to reach this vertex and for the next
/// request's cold objects to arrive. Too long, and those cold objects wait in the queue, and late arrivals miss a
/// lap that they could have made.
///
/// It bounds the distance that the object has yet to go, not the number of requests. So a longer backlog,
/// whose stops lie closer together, is served faster under the same window: nothing need adapt to catch up.
pub(super) struct QueueWindow {
    size: f32,
    wait_queue: f32,
    hops: u32,
}

impl QueueWindow {
    pub fn has_room(&self) -> bool {
        self.hops == 0 || self.wait_queue < self.size
    }

    pub fn shorten(&mut self, hop: Hop) {
        self.hops -= 1;
        self.wait_queue = if self.hops == 0 { 0.0 } else { self.wait_queue - hop.length };
    }

    /// A hop shows how fast the object can go, at least. The window rises to that at once, and sinks slowly:
    /// most delays are some other object's doing, or a stall, and a shorter window would not have helped.
    /// Nor would it where the wait queue was far from full.
    fn learn(&mut self, hop: Hop, took: Duration, aim: Duration) {
        let fitting = hop.wait_queue * aim.div_duration_f32(took.max(aim / 2));
        if fitting > self.size {
            self.size = fitting;
        } else if took > aim && hop.wait_queue * 2.0 > self.size {
            self.size -= (self.size - fitting) * SINK * hop.length / hop.wait_queue.max(self.size);
        }
    }
}

/// An object's record. Each sentence is twice the last, so one that stays slow seldom gets to prove it again.
#[derive(Default)]
pub(super) struct SeparateTour {
    until: Option<Time>,
    sentences: u32,
}

impl SeparateTour {
    pub fn begin(&mut self, now: Time, turnaround: Duration) {
        self.until = Some(now + turnaround * (32 << self.sentences.min(6)));
        self.sentences += 1;
    }

    pub fn is_on(&self) -> bool {
        self.until.is_some()
    }

    pub fn end_if_served(&mut self, now: Time) {
        self.until.take_if(|until| *until <= now);
    }
}

//! One congested object: how far ahead of it to admit, which tour it takes, and whether it is overloaded.

use super::exile::Exile;
use super::route::{HOP, Route, Stop};
use crate::client::Mode;
use crate::directory::Claim;
use crate::{ObjectId, Time};
use std::time::Duration;

/// How long a request should take in a full line, in turnarounds.
const LEAD: f32 = 1.2;
/// An exile's line is shorter than the others, so that a request which they share does not hold them up.
const EXILES_LEAD: f32 = 1.0;
const SLOW_EXILES_LEAD: f32 = 0.8;
/// How much of the way to a smaller size a window goes, for each window's worth of late legs.
const SINK: f32 = 0.5;
/// In hops. On the common tour, a hub needs to hear of its turns while the object is still a cell away.
const LEAST_WINDOW: f32 = 24.0;
/// A backlog is refused more once it has this many requests, and would take this long to serve.
const BACKLOG: u32 = 512;
const OVERLOAD: Duration = Duration::from_secs(2);
const PERIOD: Duration = Duration::from_millis(500);

pub(super) struct Spot {
    pub parked: u32,
    pub parked_writers: u32,
    /// When its latest request came, and the usual time between two.
    asked: Time,
    gap: Duration,
    /// Where its line ends, and what for.
    pub last: Stop,
    last_mode: Mode,
    pub window: Window,
    pub exile: Exile,
    service: Service,
}

/// One request's share of a hot object's line, in hops.
#[derive(Clone, Copy)]
pub(super) struct Leg {
    pub object: ObjectId,
    length: f32,
    /// The whole line as it joined, itself included.
    line: f32,
}

impl Spot {
    pub fn new(now: Time, at: Stop, gap: Duration, turnaround: Duration) -> Spot {
        Spot {
            parked: 0,
            parked_writers: 0,
            asked: now,
            gap,
            last: at,
            last_mode: Mode::Write,
            window: Window { size: Route::hops_in(turnaround) * LEAD, line: 0.0, legs: 0 },
            service: Service { last: now, ..Service::default() },
            exile: Exile::default(),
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

    pub fn extend(&mut self, claim: &Claim, to: Stop, route: &Route) -> Leg {
        let Claim { object, mode, .. } = *claim;
        let side_by_side = mode == Mode::Read && self.last_mode == Mode::Read;
        let length = if side_by_side { Route::STAY } else { route.distance(self.last, to) };
        (self.last, self.last_mode) = (to, mode);
        self.window.line += length;
        self.window.legs += 1;
        Leg { object, length, line: self.window.line }
    }

    pub fn served(&mut self, now: Time, leg: Leg, took: Duration, body: Duration, turnaround: Duration) {
        let lead = match (self.exile.is_on(), self.has_long_bodies()) {
            (false, _) => LEAD,
            (true, false) => EXILES_LEAD,
            (true, true) => SLOW_EXILES_LEAD,
        };
        self.window.learn(leg, took, turnaround.mul_f32(lead));
        if !self.exile.is_on() && body <= HOP {
            self.window.size = self.window.size.max(LEAST_WINDOW);
        }
        self.service.note(now, body);
    }

    /// How long its bodies usually take. Unlike any time seen from here, that is nobody else's fault.
    pub fn body(&self) -> Duration {
        self.service.body
    }

    pub fn has_long_bodies(&self) -> bool {
        self.body() > HOP
    }

    /// Roughly how long it would take to serve what is parked.
    pub fn backlog(&self) -> Duration {
        (self.body() + HOP) * self.parked
    }

    pub fn is_overloaded(&self) -> bool {
        // With short bodies the cost is in the visits, so a longer lap serves more a second and may yet keep up.
        let limit = if self.has_long_bodies() { OVERLOAD } else { OVERLOAD * 5 };
        let outlasts = |rate: f32| self.parked as f32 > rate * limit.as_secs_f32();
        self.parked > BACKLOG && self.service.best_rate().is_some_and(outlasts)
    }
}

/// How long a line may be. Too short, and the object waits for news to reach this vertex and for the next
/// request's cold objects to arrive. Too long, and those cold objects wait in line, and late arrivals miss a
/// lap that they could have made.
///
/// It bounds the distance that the object has yet to go, not the number of requests. So a longer backlog,
/// whose stops lie closer together, is served faster under the same window: nothing need adapt to catch up.
pub(super) struct Window {
    size: f32,
    line: f32,
    legs: u32,
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.legs == 0 || self.line < self.size
    }

    pub fn shorten(&mut self, leg: Leg) {
        self.legs -= 1;
        self.line = if self.legs == 0 { 0.0 } else { self.line - leg.length };
    }

    /// A leg shows how fast the object can go, at least. The window rises to that at once, and sinks slowly:
    /// most delays are some other object's doing, or a stall, and a shorter window would not have helped.
    /// Nor would it where the line was far from full.
    fn learn(&mut self, leg: Leg, took: Duration, aim: Duration) {
        let fitting = leg.line * aim.div_duration_f32(took.max(aim / 2));
        if fitting > self.size {
            self.size = fitting;
        } else if took > aim && leg.line * 2.0 > self.size {
            self.size -= (self.size - fitting) * SINK * leg.length / leg.line.max(self.size);
        }
    }
}

/// How fast an object serves requests. Time in which it stands still hardly counts, since a stall is no overload.
#[derive(Default)]
struct Service {
    body: Duration,
    last_body: Duration,
    last: Time,
    /// The present period, and how many requests have run in it.
    busy: Duration,
    served: u32,
    /// Requests a second, in each of the two periods before.
    rates: [Option<f32>; 2],
}

impl Service {
    fn note(&mut self, now: Time, body: Duration) {
        // One long body may only have been preempted.
        self.body = (self.body * 7 + body.min(std::mem::replace(&mut self.last_body, body))) / 8;
        self.busy += (now - std::mem::replace(&mut self.last, now)).min(PERIOD / 10);
        self.served += 1;
        if self.busy >= PERIOD {
            self.rates = [Some(self.served as f32 / self.busy.as_secs_f32()), self.rates[0]];
            (self.busy, self.served) = (Duration::ZERO, 0);
        }
    }

    /// Not known until it has served for a while: a burst may be large for a moment.
    fn best_rate(&self) -> Option<f32> {
        self.rates.into_iter().flatten().reduce(f32::max)
    }
}

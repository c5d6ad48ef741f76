//! This vertex's picture of each object's line: who has been admitted, and is not yet known to be done.

use super::route::Stop;
use super::spot::Spot;
use super::turnaround::Turnaround;
use crate::client::Mode;
use crate::directory::{Claim, Request};
use crate::table::ObjectMap;
use crate::{ObjectId, Time};
use std::time::Duration;

/// A line of this many turns is congested.
const LONG_LINE: u32 = 3;
/// Such a line needs a tour, however seldom its object is asked for.
const VERY_LONG_LINE: u32 = 30;
/// An object whose requests come closer together than this cannot keep up in arrival order.
const BUSY_GAP: Duration = Duration::from_millis(12);

/// Invariant: an entry lasts exactly as long as a request is in its line, or is parked and has it marked hot.
pub(super) struct Lines {
    lines: ObjectMap<Line>,
    busy_gap: Duration,
}

#[derive(Default)]
struct Line {
    writers: u32,
    readers: u32,
    /// Of those, how many are at members that lag.
    lagging: u32,
    /// When it began, or last got shorter.
    moved: Time,
    /// From when it is first congested.
    spot: Option<Box<Spot>>,
}

impl Lines {
    /// `widest_rtt` is what the dearest move costs.
    pub fn new(widest_rtt: Duration) -> Lines {
        Lines { lines: ObjectMap::default(), busy_gap: BUSY_GAP.max(widest_rtt * 8 / 3) }
    }

    pub fn warm(&self, claims: &[Claim]) {
        claims.iter().for_each(|claim| self.lines.warm(claim.object));
    }

    /// Marks the claims whose objects need a tour, and returns whether there are any.
    ///
    /// A tour is in only a few cells at a time, so it can carry only a fraction of a cluster's work. And the
    /// longer its lap, the more objects have a line. So a line is not enough: the object must be asked for more
    /// often than it could move in arrival order, or else its line must be very long.
    pub fn mark_hot(&mut self, now: Time, request: &mut Request, turnaround: &Turnaround) -> bool {
        // A line holds those who are done until the news is here. Late news must not make everything look hot.
        let very_long = (VERY_LONG_LINE as f32 * turnaround.lateness()) as u32;
        let (stop, busy_gap) = (Stop::of(request), self.busy_gap(turnaround));
        // A line formed within one turnaround. Where that is long, a few more requests must confirm it.
        let first_gap = (busy_gap * 6 / 5).min(turnaround.get());
        for claim in &mut request.claims {
            let line = self.lines.get_mut(claim.object).filter(|line| line.is_congested(claim.mode));
            claim.hot = line.is_some_and(|line| {
                let turns = line.turns(claim.mode);
                let fresh = || Box::new(Spot::new(now, stop, first_gap, turnaround.get()));
                let spot = line.spot.get_or_insert_with(fresh);
                spot.note_request(now) < busy_gap || spot.has_long_bodies() || turns >= very_long
            });
        }
        request.claims.iter().any(|claim| claim.hot)
    }

    /// Where every move is slow, as on a full machine, fewer requests a second are too many.
    fn busy_gap(&self, turnaround: &Turnaround) -> Duration {
        self.busy_gap.max(turnaround.get() * 3 / 5)
    }

    /// The others on a tour have time to spare, and a leap would only cost them packets.
    pub fn is_among_hottest(&self, object: ObjectId, turnaround: &Turnaround) -> bool {
        self.find_spot(object).is_some_and(|spot| spot.gap() < self.busy_gap(turnaround) / 2)
    }

    /// Of an object that is marked hot in a request that has not ended.
    pub fn spot(&mut self, object: ObjectId) -> &mut Spot {
        self.lines.get_mut(object).and_then(|line| line.spot.as_mut()).expect("a hot object has a spot")
    }

    pub fn find_spot(&self, object: ObjectId) -> Option<&Spot> {
        self.lines.get(object)?.spot.as_deref()
    }

    pub fn count_parked(&mut self, claims: &[Claim], change: i32) {
        for claim in claims.iter().filter(|claim| claim.hot) {
            let spot = self.spot(claim.object);
            spot.parked = spot.parked.strict_add_signed(change);
            if claim.mode == Mode::Write {
                spot.parked_writers = spot.parked_writers.strict_add_signed(change);
            }
        }
    }

    /// Whether the claim would wait in a line that has stood still for `long`, or is about to.
    pub fn is_stuck(&self, now: Time, claim: &Claim, long: Duration) -> bool {
        self.lines
            .get(claim.object)
            .is_some_and(|line| line.turns(claim.mode) > 0 && (line.lagging > 0 || now - line.moved > long))
    }

    /// Returns whether anyone is ahead.
    pub fn join(&mut self, now: Time, claim: &Claim, lagging: bool) -> bool {
        let line = self.lines.get_or_insert_with(claim.object, Line::default);
        if line.writers + line.readers == 0 {
            line.moved = now;
        }
        let waits = line.turns(claim.mode) > 0;
        *line.count(claim.mode) += 1;
        line.lagging += u32::from(lagging);
        waits
    }

    pub fn leave(&mut self, now: Time, claim: &Claim, lagging: bool) {
        let line = self.lines.get_mut(claim.object).expect("a line lasts as long as anyone is in it");
        *line.count(claim.mode) -= 1;
        line.lagging -= u32::from(lagging);
        line.moved = now;
        if line.writers + line.readers + line.parked() == 0 {
            self.lines.remove(claim.object);
        }
    }

    /// Counting one request makes those behind it count too. With late news, that would spread to all.
    pub fn is_busy(&self, object: ObjectId, turnaround: &Turnaround) -> bool {
        self.lines.get(object).is_some_and(|line| {
            line.spot.is_some() || line.writers + line.readers >= turnaround.lateness() as u32
        })
    }

    pub fn knows(&self, object: ObjectId) -> bool {
        self.lines.contains(object)
    }
}

impl Line {
    /// How many turns a newcomer would wait for. Readers run side by side, so together they count as one.
    fn turns(&self, mode: Mode) -> u32 {
        self.writers + u32::from(mode == Mode::Write && self.readers > 0)
    }

    fn parked(&self) -> u32 {
        self.spot.as_ref().map_or(0, |spot| spot.parked)
    }

    fn is_congested(&self, mode: Mode) -> bool {
        match mode {
            Mode::Write => self.spot.is_some() || self.turns(mode) >= LONG_LINE,
            // Parked readers would hold an object hot for good, however seldom it is written.
            Mode::Read => self.writers + self.spot.as_ref().map_or(0, |s| s.parked_writers) >= LONG_LINE,
        }
    }

    fn count(&mut self, mode: Mode) -> &mut u32 {
        match mode {
            Mode::Write => &mut self.writers,
            Mode::Read => &mut self.readers,
        }
    }
}

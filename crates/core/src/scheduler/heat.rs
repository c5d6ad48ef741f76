//! Which objects are congested, and which of those travel together.
//!
//! Hot objects that share many transactions must make one tour, or each would drag the other back and forth.
//! Those that share few must not, or the slowest would set everyone's pace. So an object follows a hotter
//! one's tour only while a good part of its own requests want a hotter one too.

use crate::ObjectId;
use crate::client::Mode;
use crate::directory::Claim;
use crate::table::Map;
use std::collections::hash_map::Entry;

/// A line this long is congested.
const LONG_LINE: u32 = 4;
/// The share of its requests at which an object joins a hotter one's tour. It leaves below half of that.
const JOIN_SHARE: f32 = 0.1;
/// How many of an object's latest requests that share is taken over, roughly.
const MEMORY: f32 = 64.0;

#[derive(Default)]
pub(super) struct Heat {
    /// Admitted and not yet done. An entry goes when it reaches zero.
    lines: Map<ObjectId, Line>,
    /// Objects that a parked or swept request wants.
    touring: Map<ObjectId, Touring>,
}

#[derive(Default)]
struct Line {
    writers: u32,
    readers: u32,
}

struct Touring {
    tour: ObjectId,
    requests: u32,
    seen: f32,
    /// The share of its requests that wanted a hotter object too.
    share: f32,
}

impl Heat {
    /// Marks the claims that meet congestion. If there are any, returns the tour of the hottest.
    pub fn mark_hot(&self, claims: &mut [Claim]) -> Option<ObjectId> {
        for claim in claims.iter_mut() {
            claim.hot = self.touring.contains_key(&claim.object) || self.meets_long_line(claim);
        }
        self.hottest(claims).map(|(_, tour)| tour)
    }

    fn meets_long_line(&self, claim: &Claim) -> bool {
        // Readers run side by side, so all of them together count as one turn.
        self.lines.get(&claim.object).is_some_and(|line| {
            line.writers + u32::from(claim.mode == Mode::Write && line.readers > 0) >= LONG_LINE
        })
    }

    /// Among the marked objects.
    pub fn longest_line(&self, claims: &[Claim]) -> u32 {
        let lines = claims.iter().filter(|claim| claim.hot).filter_map(|claim| self.lines.get(&claim.object));
        lines.map(|line| line.writers + line.readers).max().unwrap_or(0)
    }

    /// The hottest of the marked objects, and its tour.
    fn hottest(&self, claims: &[Claim]) -> Option<(ObjectId, ObjectId)> {
        let ranked =
            claims.iter().filter(|claim| claim.hot).map(|claim| match self.touring.get(&claim.object) {
                Some(touring) => (touring.requests, claim.object, touring.tour),
                None => (0, claim.object, claim.object),
            });
        ranked.max().map(|(_, object, tour)| (object, tour))
    }

    /// Counts a request that is being parked.
    pub fn join_tour(&mut self, claims: &[Claim]) {
        let (hottest, tour) = self.hottest(claims).expect("a parked request has a hot claim");
        for &Claim { object, .. } in claims.iter().filter(|claim| claim.hot) {
            let fresh = Touring { tour: object, requests: 0, seen: 0.0, share: 0.0 };
            let touring = self.touring.entry(object).or_insert(fresh);
            let follows = object != hottest;
            touring.requests += 1;
            touring.seen = MEMORY.min(touring.seen + 1.0);
            touring.share += (f32::from(u8::from(follows)) - touring.share) / touring.seen;
            if follows && touring.share >= JOIN_SHARE {
                touring.tour = tour;
            } else if touring.share < JOIN_SHARE / 2.0 {
                touring.tour = object;
            }
        }
    }

    pub fn admit(&mut self, claims: &[Claim]) {
        for claim in claims {
            *self.lines.entry(claim.object).or_default().count(claim.mode) += 1;
        }
    }

    pub fn finish(&mut self, claims: &[Claim], swept: bool) {
        for claim in claims {
            if let Entry::Occupied(mut line) = self.lines.entry(claim.object) {
                *line.get_mut().count(claim.mode) -= 1;
                if line.get().writers + line.get().readers == 0 {
                    line.remove();
                }
            }
            if swept
                && claim.hot
                && let Entry::Occupied(mut touring) = self.touring.entry(claim.object)
            {
                touring.get_mut().requests -= 1;
                if touring.get().requests == 0 {
                    touring.remove();
                }
            }
        }
    }

    pub fn knows(&self, object: ObjectId) -> bool {
        self.lines.contains_key(&object) || self.touring.contains_key(&object)
    }
}

impl Line {
    fn count(&mut self, mode: Mode) -> &mut u32 {
        match mode {
            Mode::Write => &mut self.writers,
            Mode::Read => &mut self.readers,
        }
    }
}

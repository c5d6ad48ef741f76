//! Parked requests that go round together, in tree order.
//!
//! Invariant: the cursor never skips a stop, and takes only what was there when it came. So a request is at
//! the cursor within one lap.

use super::route::Stop;
use crate::directory::Request;
use crate::table::Map;
use crate::{ObjectId, Time};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

pub(super) struct Tour {
    /// The object that it is for. `None` for the common tour.
    pub exile: Option<ObjectId>,
    /// Oldest first at each.
    stops: BTreeMap<Stop, VecDeque<Parked>>,
    cursor: Stop,
    /// What is left of the stop at the cursor.
    visiting: VecDeque<Parked>,
    len: usize,
}

pub(super) struct Parked {
    pub since: Time,
    /// How often it has been set aside for a stuck line.
    pub asides: u8,
    pub request: Box<Request>,
}

impl Parked {
    pub fn age(&self, now: Time) -> Duration {
        (now - self.since) + Duration::from_micros(self.request.age_us)
    }

    pub fn hot_objects(&self) -> impl Iterator<Item = ObjectId> {
        self.request.claims.iter().filter(|claim| claim.hot).map(|claim| claim.object)
    }

    pub fn wants(&self, object: ObjectId) -> bool {
        self.hot_objects().any(|hot| hot == object)
    }
}

impl Tour {
    pub fn new(exile: Option<ObjectId>, cursor: Stop) -> Tour {
        Tour { exile, stops: BTreeMap::new(), cursor, visiting: VecDeque::new(), len: 0 }
    }

    pub fn park(&mut self, parked: Parked) {
        self.stops.entry(Stop::of(&parked.request)).or_default().push_back(parked);
        self.len += 1;
    }

    /// The cursor stays, so that the next stop gathers as much as it can until it is taken.
    pub fn peek(&self) -> Option<&Parked> {
        self.visiting.front().or_else(|| self.next_stop()?.1.front())
    }

    pub fn take(&mut self) -> Option<Parked> {
        if self.visiting.is_empty() {
            self.cursor = *self.next_stop()?.0;
            self.visiting = self.stops.remove(&self.cursor)?;
            self.visiting.make_contiguous().chunks_mut(u128::BITS as usize).for_each(arrange_in_layers);
        }
        self.len -= 1;
        self.visiting.pop_front()
    }

    fn next_stop(&self) -> Option<(&Stop, &VecDeque<Parked>)> {
        self.stops.range((Excluded(self.cursor), Unbounded)).next().or(self.stops.first_key_value())
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn parked(&self) -> impl Iterator<Item = &Parked> {
        self.visiting.iter().chain(self.stops.values().flatten())
    }
}

/// Orders one member's requests so that many can run at once: each goes into the first layer in which its hot
/// objects are free. In arrival order, they would link up into a chain twice as long as the hottest line.
/// The first request stays first.
fn arrange_in_layers(requests: &mut [Parked]) {
    if requests.len() < 3 {
        return;
    }
    let mut layers_used: Map<ObjectId, u128> = Map::default();
    requests.sort_by_cached_key(|parked| {
        let taken = parked
            .hot_objects()
            .filter_map(|object| layers_used.get(&object))
            .fold(0u128, |all, used| all | used);
        let layer = taken.trailing_ones();
        parked.hot_objects().for_each(|object| *layers_used.entry(object).or_default() |= 1 << layer);
        layer
    });
}

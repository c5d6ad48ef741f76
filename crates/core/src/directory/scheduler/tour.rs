//! Parked requests that go round together, in tree order.
//!
//! A long lap would bring all of the tour's work to one cell at a time, which is more than a cell can do; and the
//! lap would grow longer still. So a cell gets only a quantum each lap, and the next lap goes on from there.
//!
//! Invariant: within a cell the cursor never skips a stop, and takes only what was there when it came. So a
//! request is at the cursor within as many laps as its cell has members, and usually one.

use super::route::Stop;
use crate::table::Map;
use crate::types::messages::Request;
use crate::types::{CellId, ObjectId, Time};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

pub(super) struct Tour {
    /// The object that it is for. `None` for the common tour.
    pub separate_tour: Option<ObjectId>,
    /// Oldest first at each.
    stops: BTreeMap<Stop, VecDeque<Parked>>,
    cursor: Stop,
    /// What is left of the stop at the cursor.
    visiting: VecDeque<Parked>,
    /// It leaves a cell once it has taken so many there, and has taken `served` in this one.
    quantum: usize,
    served: usize,
    /// The last stop visited in each cell that it left early.
    bookmarks: Map<CellId, Stop>,
    len: usize,
}

type Visit<'a> = (&'a Stop, &'a VecDeque<Parked>);

pub(super) struct Parked {
    pub since: Time,
    /// How often it has been set aside for a stuck wait queue.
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
    pub fn new(separate_tour: Option<ObjectId>, cursor: Stop, quantum: usize) -> Tour {
        Tour {
            separate_tour,
            stops: BTreeMap::new(),
            cursor,
            visiting: VecDeque::new(),
            quantum,
            served: 0,
            bookmarks: Map::default(),
            len: 0,
        }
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
            self.move_to(*self.next_stop()?.0);
            self.visiting.make_contiguous().chunks_mut(u128::BITS as usize).for_each(arrange_in_layers);
        }
        self.len -= 1;
        self.visiting.pop_front()
    }

    fn move_to(&mut self, stop: Stop) {
        if self.next_in_cell().is_none() {
            if self.after_in_cell(self.cursor).is_some() {
                self.bookmarks.insert(self.cursor.cell, self.cursor);
            } else {
                self.bookmarks.remove(&self.cursor.cell);
            }
            self.served = 0;
        }
        self.cursor = stop;
        self.visiting = self.stops.remove(&stop).expect("the cursor moves only to where something is parked");
        self.served += self.visiting.len();
    }

    fn next_stop(&self) -> Option<Visit<'_>> {
        self.next_in_cell().or_else(|| {
            let first = self.after(self.cursor.end_of_cell()).or(self.stops.first_key_value())?;
            // If no other cell has anything, the bookmark is the cursor itself.
            let bookmark = match first.0.cell {
                cell if cell == self.cursor.cell => Some(&self.cursor),
                cell => self.bookmarks.get(&cell),
            };
            bookmark.and_then(|&stop| self.after_in_cell(stop)).or(Some(first))
        })
    }

    fn next_in_cell(&self) -> Option<Visit<'_>> {
        self.after_in_cell(self.cursor).filter(|_| self.served < self.quantum)
    }

    fn after_in_cell(&self, stop: Stop) -> Option<Visit<'_>> {
        self.after(stop).filter(|(next, _)| next.cell == stop.cell)
    }

    fn after(&self, stop: Stop) -> Option<Visit<'_>> {
        self.stops.range((Excluded(stop), Unbounded)).next()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn parked(&self) -> impl Iterator<Item = &Parked> {
        self.visiting.iter().chain(self.stops.values().flatten())
    }
}

/// Orders one member's requests so that many can run at once: each goes into the first layer in which its hot
/// objects are free. In arrival order, they would link up into a chain twice as long as the hottest wait queue.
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::NodeId;
    use crate::types::messages::Ticket;

    const QUANTUM: usize = 12;

    /// Two cells of four members each have so many requests parked. Returns the members, in the order visited.
    fn visits(each: usize) -> Vec<u16> {
        let request = |member: u16| {
            let (ticket, member) = (Ticket { cell: member / 4, number: 0 }, NodeId(member));
            let (claims, token_id, reserved) = (Vec::new(), None, None);
            Box::new(Request {
                ticket,
                member,
                claims,
                priority: 0,
                age_us: 0,
                lag_us: 0,
                token_id,
                reserved,
            })
        };
        let mut tour = Tour::new(None, Stop::of(&request(7)), QUANTUM);
        for member in (0..8).flat_map(|member| std::iter::repeat_n(member, each)) {
            tour.park(Parked { since: Time(0), asides: 0, request: request(member) });
        }
        let mut visits =
            Vec::from_iter(std::iter::from_fn(|| tour.take()).map(|parked| parked.request.member.0));
        assert_eq!(visits.len(), 8 * each);
        visits.dedup();
        visits
    }

    #[test]
    fn a_short_lap_goes_in_tree_order_and_a_long_one_in_helpings() {
        assert_eq!(visits(QUANTUM / 4), [0, 1, 2, 3, 4, 5, 6, 7]);
        assert_eq!(visits(QUANTUM / 2), [0, 1, 4, 5, 2, 3, 6, 7]);
    }
}

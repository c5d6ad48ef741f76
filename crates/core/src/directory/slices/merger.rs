//! Puts the orders of all slices back into the root's order.
//!
//! It holds only orders for requests that are open, and a slice that stands still ends the view, so it stays small.

use super::Place;
use crate::NodeId;
use crate::directory::Down;
use crate::io::Io;
use crate::planted::Bug;
use std::collections::VecDeque;

pub(in crate::directory) struct Merger(Vec<Stream>);

struct Stream {
    slice: NodeId,
    orders: VecDeque<(Place, Down)>,
    /// No more will come with an earlier place.
    complete_before: Place,
}

impl Merger {
    pub fn new(slices: &[NodeId]) -> Merger {
        let stream = |&slice| Stream { slice, orders: VecDeque::new(), complete_before: 0 };
        Merger(slices.iter().map(stream).collect())
    }

    pub fn push(&mut self, io: &mut Io, from: NodeId, place: Place, order: Down) {
        if let Some(stream) = self.hear(io, from, place) {
            stream.orders.push_back((place, order));
        }
    }

    /// Returns the orders that no slice can now get ahead of. Carry them all out before admitting anything: the orders of one
    /// place are one step.
    pub fn advance(&mut self, io: &mut Io, from: NodeId, before: Place) -> Vec<(Place, Down)> {
        self.hear(io, from, before);
        let complete = self.0.iter().map(|stream| stream.complete_before);
        let before = if io.planted(Bug::MergeEarly) { before } else { complete.min().unwrap_or(0) };
        let mut orders = Vec::new();
        for stream in &mut self.0 {
            let ready = stream.orders.partition_point(|&(place, _)| place < before);
            orders.extend(stream.orders.drain(..ready));
        }
        orders.sort_by_key(|&(place, _)| place);
        orders
    }

    /// Notes that a slice has come as far as `place`.
    fn hear(&mut self, io: &mut Io, from: NodeId, place: Place) -> Option<&mut Stream> {
        let stream = self.0.iter_mut().find(|stream| stream.slice == from);
        let Some(stream) = stream.filter(|stream| stream.complete_before <= place) else {
            io.nonsense("a slice went back, or is none");
            return None;
        };
        stream.complete_before = place;
        Some(stream)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::Ticket;
    use crate::views::Member;
    use crate::{Incarnation, Settings, Time};

    const SLICES: [NodeId; 2] = [NodeId(1), NodeId(2)];
    const ORDER: Down = Down::Held(Ticket { cell: 0, number: 0 });

    fn site() -> (Merger, Io) {
        let me = Member { id: NodeId(0), site: 0, rack: 0, address: String::new() };
        (Merger::new(&SLICES), Io::new(Time(0), Settings::new(me.id, vec![me]), Incarnation(1), 0))
    }

    #[test]
    fn orders_leave_by_place_once_every_slice_is_past_it() {
        let ((mut merger, mut io), [a, b]) = (site(), SLICES);
        for (from, place) in [(a, 1), (a, 3), (b, 0), (b, 3)] {
            merger.push(&mut io, from, place, ORDER);
        }
        let mut advance = |from, before| {
            Vec::from_iter(merger.advance(&mut io, from, before).into_iter().map(|(place, _)| place))
        };
        assert_eq!(advance(a, 9), [0, 1]);
        assert_eq!(advance(b, 4), [3, 3]);
    }

    #[test]
    fn a_stranger_or_a_slice_that_goes_back_ends_the_view() {
        for (from, place, is_nonsense) in [(1, 5, false), (1, 4, true), (2, 4, false), (3, 5, true)] {
            let (mut merger, mut io) = site();
            merger.push(&mut io, SLICES[0], 5, ORDER);
            merger.push(&mut io, NodeId(from), place, ORDER);
            assert_eq!(io.halted, is_nonsense, "place {place} from node {from}");
        }
    }
}

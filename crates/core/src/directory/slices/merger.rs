//! Puts the orders of all slices back into the root's order.
//!
//! It holds only orders for requests that are open, and a slice that stands still ends the view, so it stays small.

use super::Place;
use crate::NodeId;
use crate::directory::Down;
use crate::io::Io;
use crate::planted::Bug;
use crate::views::View;
use std::collections::VecDeque;

pub(in crate::directory) struct Merger(Vec<Stream>);

struct Stream {
    slice: NodeId,
    orders: VecDeque<(Place, Down)>,
    /// No more will come with an earlier place.
    complete_before: Place,
}

impl Merger {
    pub fn new(view: &View) -> Merger {
        let stream = |&slice| Stream { slice, orders: VecDeque::new(), complete_before: 0 };
        Merger(view.slices.iter().map(stream).collect())
    }

    pub fn push(&mut self, io: &mut Io, from: NodeId, place: Place, order: Down) {
        if let Some(stream) = self.stream(io, from) {
            stream.orders.push_back((place, order));
        }
    }

    /// Returns the orders that no slice can now get ahead of. Carry them all out before admitting anything: the orders of one
    /// place are one step.
    pub fn advance(&mut self, io: &mut Io, from: NodeId, before: Place) -> Vec<(Place, Down)> {
        if let Some(stream) = self.stream(io, from) {
            stream.complete_before = before;
        }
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

    fn stream(&mut self, io: &mut Io, from: NodeId) -> Option<&mut Stream> {
        let stream = self.0.iter_mut().find(|stream| stream.slice == from);
        if stream.is_none() {
            io.nonsense("a node took itself for a slice");
        }
        stream
    }
}

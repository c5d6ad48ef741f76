//! Puts the orders of all root shards back into the root's order.
//!
//! It holds only orders for requests that are open, and a root shard that stands still ends the view, so it
//! stays small.

use crate::context::Context;
use crate::types::NodeId;
use crate::types::messages::{Down, Sequence};
use crate::types::planted::Bug;
use std::collections::VecDeque;

pub(in crate::directory) struct Merger(Vec<OrderStream>);

struct OrderStream {
    root_shard: NodeId,
    orders: VecDeque<(Sequence, Down)>,
    /// No more will come with an earlier place.
    complete_before: Sequence,
}

impl Merger {
    pub fn new(root_shards: &[NodeId]) -> Merger {
        let stream = |&root_shard| OrderStream { root_shard, orders: VecDeque::new(), complete_before: 0 };
        Merger(root_shards.iter().map(stream).collect())
    }

    pub fn push(&mut self, cx: &mut Context, from: NodeId, place: Sequence, order: Down) {
        if let Some(stream) = self.hear(cx, from, place) {
            stream.orders.push_back((place, order));
        }
    }

    /// Returns the orders that no root shard can now get ahead of. Carry them all out before admitting
    /// anything: the orders of one place are one step.
    pub fn advance(&mut self, cx: &mut Context, from: NodeId, before: Sequence) -> Vec<(Sequence, Down)> {
        self.hear(cx, from, before);
        let complete = self.0.iter().map(|stream| stream.complete_before);
        let before = if cx.planted(Bug::MergeEarly) { before } else { complete.min().unwrap_or(0) };
        let mut orders = Vec::new();
        for stream in &mut self.0 {
            let ready = stream.orders.partition_point(|&(place, _)| place < before);
            orders.extend(stream.orders.drain(..ready));
        }
        orders.sort_by_key(|&(place, _)| place);
        orders
    }

    /// Notes that a root shard has come as far as `place`.
    fn hear(&mut self, cx: &mut Context, from: NodeId, place: Sequence) -> Option<&mut OrderStream> {
        let stream = self.0.iter_mut().find(|stream| stream.root_shard == from);
        let Some(stream) = stream.filter(|stream| stream.complete_before <= place) else {
            cx.protocol_violation("a root shard went back, or is none");
            return None;
        };
        stream.complete_before = place;
        Some(stream)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Notice;
    use crate::types::membership::Member;
    use crate::types::messages::Ticket;
    use crate::types::settings::Settings;
    use crate::types::{Incarnation, Time};

    const ROOT_SHARDS: [NodeId; 2] = [NodeId(1), NodeId(2)];
    const ORDER: Down = Down::Held(Ticket { cell: 0, number: 0 });

    fn site() -> (Merger, Context) {
        let me = Member { id: NodeId(0), site: 0, rack: 0, address: String::new() };
        (Merger::new(&ROOT_SHARDS), Context::new(Time(0), Settings::new(me.id, vec![me]), Incarnation(1), 0))
    }

    #[test]
    fn orders_leave_by_place_once_every_root_shard_is_past_it() {
        let ((mut merger, mut cx), [a, b]) = (site(), ROOT_SHARDS);
        for (from, place) in [(a, 1), (a, 3), (b, 0), (b, 3)] {
            merger.push(&mut cx, from, place, ORDER);
        }
        let mut advance = |from, before| {
            Vec::from_iter(merger.advance(&mut cx, from, before).into_iter().map(|(place, _)| place))
        };
        assert_eq!(advance(a, 9), [0, 1]);
        assert_eq!(advance(b, 4), [3, 3]);
    }

    #[test]
    fn a_stranger_or_a_root_shard_that_goes_back_ends_the_view() {
        for (from, place, is_protocol_violation) in [(1, 5, false), (1, 4, true), (2, 4, false), (3, 5, true)]
        {
            let (mut merger, mut cx) = site();
            merger.push(&mut cx, ROOT_SHARDS[0], 5, ORDER);
            merger.push(&mut cx, NodeId(from), place, ORDER);
            assert_eq!(
                cx.take_notices().any(|notice| matches!(notice, Notice::ProtocolViolation)),
                is_protocol_violation,
                "place {place} from node {from}"
            );
        }
    }
}

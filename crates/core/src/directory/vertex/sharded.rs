//! A vertex's part in [root shards](crate::directory::root_shards), if the view has any.

use super::Vertex;
use crate::context::Context;
use crate::directory::gate::Gate;
use crate::directory::root_shards::{Bypass, Dispatcher, Merger};
use crate::types::NodeId;
use crate::types::Rare;
use crate::types::messages::{Level, Request, ToVertex};
use crate::types::view::View;

pub(super) enum Sharded {
    No,
    /// The root's own fork then stays empty.
    Root(Dispatcher),
    Site(Bypass, Merger),
}

impl Sharded {
    pub fn new(view: &View, level: Level) -> Sharded {
        match level {
            _ if view.root_shards.is_empty() => Sharded::No,
            Level::Root => Sharded::Root(Dispatcher::new(view)),
            _ => {
                Sharded::Site(Bypass::new(view.root, view.root_shards.len()), Merger::new(&view.root_shards))
            }
        }
    }

    pub fn flush(&mut self, cx: &mut Context) {
        match self {
            Sharded::No => {}
            Sharded::Root(dispatcher) => dispatcher.flush(cx),
            Sharded::Site(bypass, _) => bypass.flush(cx),
        }
    }

    /// Returns a request that climbs, unless it goes in a batch.
    pub fn offer(
        &mut self,
        cx: &mut Context,
        gate: &mut Gate,
        request: Box<Request>,
    ) -> Option<Box<Request>> {
        let Sharded::Site(bypass, _) = self else { return Some(request) };
        let is_remarkable = gate.finds_remarkable(cx.now, &request);
        bypass.offer(cx, request, is_remarkable)
    }
}

impl Vertex {
    pub fn receive_sharded(&mut self, cx: &mut Context, from: NodeId, message: ToVertex) {
        match (message, &mut self.sharded) {
            (ToVertex::Batch(batch), Sharded::Root(dispatcher)) if !self.gate.has_reservations() => {
                dispatcher.forward(cx, batch)
            }
            (ToVertex::Batch(batch), Sharded::Root(_)) => {
                cx.reached(Rare::RootOpensBatchForReservations);
                batch.into_requests(cx).into_iter().for_each(|request| self.arrive(cx, request));
            }
            (ToVertex::Order(place, order), Sharded::Site(bypass, merger)) => {
                bypass.note(cx.now, &order);
                merger.push(cx, from, place, order);
            }
            (ToVertex::Before(place), Sharded::Site(_, merger)) => {
                let orders = merger.advance(cx, from, place);
                orders.iter().for_each(|(_, order)| self.prefetch_order(order));
                orders.into_iter().for_each(|(_, order)| self.going_down(cx, order));
            }
            _ => cx.protocol_violation("a vertex was taken for part of a sharded root"),
        }
    }
}

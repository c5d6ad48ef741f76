//! A bound on the bytes of objects that are on their way over one link.
//!
//! Nobody knows how large an object is before it comes, so a few small requests can call for gigabytes.
//! Sent at once, those would hold up all that follows them on the link, the rounds included.
//! What waits here costs next to nothing, since values are shared.

use crate::custody::{Parcel, ToHub};
use crate::directory::Destination;
use crate::io::Io;
use crate::table::Map;
use crate::views::View;
use crate::{NodeId, ObjectId};
use std::collections::VecDeque;
use std::sync::Arc;

/// Objects go straight from hub to hub, whatever way their orders came.
///
/// One that waits is overtaken by its sender's later rounds. That is safe: it only must not arrive early.
pub(super) struct Mesh {
    view: Arc<View>,
    outbound: Map<NodeId, Window<Shipment>>,
    /// Bytes that have come from each hub since its last receipt.
    landed: Map<NodeId, usize>,
}

struct Shipment {
    object: ObjectId,
    parcel: Parcel,
    to: Destination,
    hot: bool,
}

/// The bytes that are out on one link, and what waits for room, oldest first.
pub(super) struct Window<T> {
    bytes: usize,
    pub waiting: VecDeque<T>,
}

impl Mesh {
    pub fn new(view: Arc<View>) -> Mesh {
        Mesh { view, outbound: Map::default(), landed: Map::default() }
    }

    pub fn send(&mut self, io: &mut Io, object: ObjectId, parcel: Parcel, to: Destination, hot: bool) {
        let hub = match to {
            Destination::Turn(ticket) => self.view.cells.get(usize::from(ticket.cell)).map(|cell| cell.hub),
            Destination::Home(_) => Some(self.view.home_of(object)),
        };
        let Some(hub) = hub else { return io.nonsense("an object is bound for a cell that does not exist") };
        io.counters.object_hops += u64::from(hub != io.me);
        let (window, shipment) =
            (self.outbound.entry(hub).or_default(), Shipment { object, parcel, to, hot });
        if window.has_room(io) {
            shipment.leave(io, hub, window);
        } else {
            io.reached("hub: an object waits for room on its link");
            window.waiting.push_back(shipment);
        }
    }

    pub fn note_arrival(&mut self, io: &mut Io, from: NodeId, parcel: &Parcel) {
        let landed = self.landed.entry(from).or_default();
        *landed += parcel.value.len();
        // Small objects so cost hardly a message.
        if *landed >= io.settings.limits.window_bytes / 4 {
            io.send(from, ToHub::Landed { bytes: std::mem::take(landed) });
        }
    }

    pub fn take_receipt(&mut self, io: &mut Io, from: NodeId, bytes: usize) {
        let Some(window) = self.outbound.get_mut(&from) else { return };
        window.release(bytes);
        while window.has_room(io)
            && let Some(shipment) = window.waiting.pop_front()
        {
            shipment.leave(io, from, window);
        }
    }
}

impl Shipment {
    fn leave(self, io: &mut Io, hub: NodeId, window: &mut Window<Shipment>) {
        let Shipment { object, parcel, to, hot } = self;
        window.fill(parcel.value.len());
        io.send_if(hot, hub, ToHub::Move { object, to, parcel });
    }
}

impl<T> Window<T> {
    /// Any room is room for one more, however large.
    pub fn has_room(&self, io: &Io) -> bool {
        self.bytes < io.settings.limits.window_bytes
    }

    pub fn fill(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    pub fn release(&mut self, bytes: usize) {
        self.bytes = self.bytes.saturating_sub(bytes);
    }
}

impl<T> Default for Window<T> {
    fn default() -> Window<T> {
        Window { bytes: 0, waiting: VecDeque::new() }
    }
}

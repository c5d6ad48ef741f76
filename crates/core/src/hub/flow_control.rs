//! A bound on the bytes of objects that are on their way over one link.
//!
//! Nobody knows how large an object is before it comes, so a few small requests can call for gigabytes.
//! Sent at once, those would hold up all that follows them on the link, the epochs included.
//! So an object that finds its link full goes hollow (`object_table/hollow.rs`). Small ones and refills wait for room,
//! which costs next to nothing, since values are shared.

use crate::admission::FairLine;
use crate::context::Context;
use crate::table::Map;
use crate::types::Rare;
use crate::types::messages::{Destination, ObjectTransfer, ToHub};
use crate::types::planted::Bug;
use crate::types::view::View;
use crate::types::{NodeId, ObjectId};
use std::sync::Arc;

/// Objects go straight from hub to hub, whatever way their orders came.
///
/// One that waits is overtaken by its sender's later epochs. That is safe: an object may arrive late, but
/// never early.
pub(super) struct FlowControl {
    pub view: Arc<View>,
    outbound: Map<NodeId, ByteWindow<Shipment>>,
    /// Bytes that have come from each hub since its last receipt.
    landed: Map<NodeId, usize>,
    /// Orders the feed's commits: it passes that of any hub whose commits this one's may depend on. Zero until it meets one.
    stamp: u64,
}

/// A lower version is no stamp, and raises none. So versions stay short on the wire while no record has notes.
const LEAST_STAMP: u64 = 1 << 21;

struct Shipment {
    object: ObjectId,
    transfer: ObjectTransfer,
    to: Destination,
    hot: bool,
}

/// The bytes that are out on one link, and what waits for room.
pub(super) struct ByteWindow<T> {
    pub bytes: usize,
    pub waiting: FairLine<T>,
}

impl FlowControl {
    pub fn new(view: Arc<View>) -> FlowControl {
        FlowControl { view, outbound: Map::default(), landed: Map::default(), stamp: 0 }
    }

    pub fn next_stamp(&mut self) -> u64 {
        self.stamp = self.stamp.max(LEAST_STAMP) + 1;
        self.stamp
    }

    pub fn send(
        &mut self,
        cx: &mut Context,
        object: ObjectId,
        mut transfer: ObjectTransfer,
        to: Destination,
        hot: bool,
    ) {
        let hub = match to {
            Destination::Turn(ticket) | Destination::Refill(ticket) => {
                self.view.cells.get(usize::from(ticket.cell)).map(|cell| cell.hub)
            }
            Destination::Home(_) => Some(self.view.home_of(object)),
        };
        let Some(hub) = hub else {
            return cx.protocol_violation("an object is bound for a cell that does not exist");
        };
        if !cx.planted(Bug::LeaveUnstamped) {
            transfer.version = transfer.version.max(self.stamp);
        }
        let window = self.outbound.entry(hub).or_default();
        if !window.has_room(cx) && hub != cx.me && matches!(to, Destination::Turn(_)) {
            transfer.make_hollow(cx, object);
        }
        // Its hop is counted if it is refilled.
        if transfer.is_hollow() {
            let bytes = transfer.left_out;
            return cx.send_if(hot, hub, ToHub::MoveHollow { object, to, transfer, bytes });
        }
        cx.counters.object_hops += u64::from(hub != cx.me);
        let shipment = Shipment { object, transfer, to, hot };
        if window.has_room(cx) {
            shipment.leave(cx, hub, window);
        } else {
            cx.reached(Rare::ObjectWaitsForRoomOnLink);
            window.waiting.push(shipment.transfer.value.len(), shipment);
        }
    }

    pub fn note_arrival(&mut self, cx: &mut Context, from: NodeId, transfer: &ObjectTransfer) {
        if transfer.version > LEAST_STAMP {
            self.stamp = self.stamp.max(transfer.version);
        }
        let landed = self.landed.entry(from).or_default();
        *landed += transfer.value.len();
        // Receipts are batched, so small objects cost hardly any.
        if *landed >= cx.settings.limits.window_bytes / 4 {
            cx.send(from, ToHub::Landed { bytes: std::mem::take(landed) });
        }
    }

    pub fn take_receipt(&mut self, cx: &mut Context, from: NodeId, bytes: usize) {
        let Some(window) = self.outbound.get_mut(&from) else { return };
        window.release(bytes);
        while window.has_room(cx)
            && let Some((_, shipment)) = window.waiting.pop()
        {
            shipment.leave(cx, from, window);
        }
    }
}

impl Shipment {
    fn leave(self, cx: &mut Context, hub: NodeId, window: &mut ByteWindow<Shipment>) {
        let Shipment { object, transfer, to, hot } = self;
        window.fill(transfer.value.len());
        cx.send_if(hot, hub, ToHub::Move { object, to, transfer });
    }
}

impl<T> ByteWindow<T> {
    /// If there is any room, one more may go, however large.
    pub fn has_room(&self, cx: &Context) -> bool {
        self.bytes < cx.settings.limits.window_bytes
    }

    pub fn fill(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    pub fn release(&mut self, bytes: usize) {
        self.bytes = self.bytes.saturating_sub(bytes);
    }
}

impl<T> Default for ByteWindow<T> {
    fn default() -> ByteWindow<T> {
        ByteWindow { bytes: 0, waiting: FairLine::default() }
    }
}

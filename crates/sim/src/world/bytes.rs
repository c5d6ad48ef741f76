//! Watches the bounds on bytes: in a frame, in a link's queue, and in an epoch.
//!
//! A real driver would break the link. Here that is a panic, with or without a fault, since the core promises
//! to stay within these bounds whatever happens. The control lane is left out: what it carries does not grow
//! with the data.

use harbor_core::client::Step;
use harbor_core::settings::Limits;
use harbor_core::{Lane, Node, NodeId, Packet, wire};
use rustc_hash::FxHashMap;

/// What a write may cost in an epoch, beyond its value.
const WRITE_BYTES: usize = 16;

pub(crate) struct Bytes {
    window_bytes: usize,
    /// By sender and receiver: what has been sent, and not yet read.
    queued: FxHashMap<(NodeId, NodeId), usize>,
    pub largest_record: usize,
}

impl Bytes {
    pub fn new(limits: &Limits) -> Bytes {
        Bytes { window_bytes: limits.window_bytes, queued: FxHashMap::default(), largest_record: 0 }
    }

    pub fn note_sent(&mut self, from: NodeId, to: NodeId, packet: &Packet) {
        if packet.lane() == Lane::Data {
            let (bytes, queued) = (wire::size(packet), self.queued.entry((from, to)).or_default());
            *queued += bytes;
            assert!(
                bytes <= Limits::frame_bytes(self.window_bytes),
                "a frame is over the limit: {bytes} bytes, from node {from} to node {to}"
            );
            assert!(
                *queued <= Limits::queue_bytes(self.window_bytes),
                "a link's queue overflows: {queued} bytes, from node {from} to node {to}"
            );
        }
    }

    pub fn note_read(&mut self, from: NodeId, to: NodeId, packet: &Packet) {
        if let Some(queued) = self.queued.get_mut(&(from, to)).filter(|_| packet.lane() == Lane::Data) {
            *queued = queued.saturating_sub(wire::size(packet));
        }
    }

    /// A driver drops its queue when a link breaks.
    pub fn note_broken(&mut self, at: NodeId, peer: NodeId, lane: Lane) {
        if lane == Lane::Data {
            self.queued.remove(&(at, peer));
        }
    }

    /// Its process has ended, and its queues with it.
    pub fn forget(&mut self, id: NodeId) {
        self.queued.retain(|&(from, _), _| from != id);
    }

    pub fn note_step(&mut self, step: &Step) {
        if let Step::Finished { writes, .. } = step {
            let bytes = writes.iter().map(|(_, value)| value.len() + WRITE_BYTES).sum();
            self.largest_record = self.largest_record.max(bytes);
        }
    }

    pub fn observe(&self, id: NodeId, node: &Node) {
        let bytes = node.open_epoch_bytes();
        assert!(
            bytes <= self.window_bytes / 2 + self.largest_record,
            "an epoch is over the limit: {bytes} bytes, at node {id}"
        );
    }
}

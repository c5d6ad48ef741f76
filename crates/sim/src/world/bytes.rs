//! Watches the bounds on bytes: in a frame, in a link's queue, in an epoch, and in a node's memory.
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
/// A member's runs keep eight windows between turns, and it has one each of grants and of snapshots. Each may be
/// overstepped by one transaction. The runs of a session that has ended hold the last two once more.
const MEMBER_WINDOWS: usize = 12;
const PACKETS_IN_A_WINDOW: usize = 16;
/// To weigh a node takes a walk over its objects.
const POLLS_PER_WEIGHING: u64 = 8;

pub(crate) struct Bytes {
    limits: Limits,
    /// By sender and receiver: what has been sent, and not yet read.
    queued: FxHashMap<(NodeId, NodeId), usize>,
    /// Likewise: what has been read in full packets, such as a link with a backlog sends.
    pub carried: FxHashMap<(NodeId, NodeId), usize>,
    pub largest_record: usize,
    largest_read: usize,
    polls: u64,
}

impl Bytes {
    pub fn new(limits: &Limits) -> Bytes {
        Bytes {
            limits: limits.clone(),
            queued: FxHashMap::default(),
            carried: FxHashMap::default(),
            largest_record: 0,
            largest_read: 0,
            polls: 0,
        }
    }

    pub fn note_sent(&mut self, from: NodeId, to: NodeId, packet: &Packet) {
        if packet.lane() == Lane::Data {
            let (bytes, queued) = (wire::size(packet), self.queued.entry((from, to)).or_default());
            *queued += bytes;
            assert!(
                bytes <= Limits::frame_bytes(self.limits.window_bytes),
                "a frame is over the limit: {bytes} bytes, from node {from} to node {to}"
            );
            assert!(
                *queued <= Limits::queue_bytes(self.limits.window_bytes),
                "a link's queue overflows: {queued} bytes, from node {from} to node {to}"
            );
        }
    }

    pub fn note_read(&mut self, from: NodeId, to: NodeId, packet: &Packet) {
        if let Some(queued) = self.queued.get_mut(&(from, to)).filter(|_| packet.lane() == Lane::Data) {
            let bytes = wire::size(packet);
            *queued = queued.saturating_sub(bytes);
            if bytes >= self.limits.window_bytes / PACKETS_IN_A_WINDOW {
                *self.carried.entry((from, to)).or_default() += bytes;
            }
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

    pub fn note_step(&mut self, step: &Step, setup: &super::Setup) {
        if let Step::Finished { writes, .. } = step {
            let bytes = writes.iter().map(|(_, value)| value.len() + WRITE_BYTES).sum::<usize>();
            self.largest_record =
                self.largest_record.max(bytes * setup.copies_of_writes + (setup.notes_bytes)(writes.len()));
        }
    }

    pub fn observe(&mut self, id: NodeId, node: &Node) {
        let bytes = node.open_epoch_bytes();
        assert!(
            bytes <= self.limits.window_bytes / 2 + self.largest_record,
            "an epoch is over the limit: {bytes} bytes, at node {id}"
        );
        self.polls += 1;
        if self.polls.is_multiple_of(POLLS_PER_WEIGHING) {
            self.weigh_hub(id, node);
            self.weigh_member(id, node);
            node.client().check();
        }
    }

    /// What a hub's turns are using is bounded by their members' windows.
    fn weigh_hub(&self, id: NodeId, node: &Node) {
        let bytes: usize = node.idle_values().filter(|&bytes| bytes > self.limits.tiny_bytes()).sum();
        // The last value to come, or the last record, may overstep the limit.
        let most = self.limits.table_bytes + self.largest_record.max(node.idle_values().max().unwrap_or(0));
        assert!(bytes <= most, "a hub holds too much: {bytes} bytes of {most}, at node {id}");
    }

    /// Light transactions are bounded by their number.
    fn weigh_member(&mut self, id: NodeId, node: &Node) {
        self.largest_read = node.client().held_values().fold(self.largest_read, usize::max);
        let bytes: usize =
            node.client().held_values().filter(|&bytes| bytes > self.limits.light_bytes()).sum();
        // Those five, and the holder of the priority token.
        let most = MEMBER_WINDOWS * self.limits.window_bytes + 6 * self.largest_read;
        assert!(bytes <= most, "a member holds too much: {bytes} bytes of {most}, at node {id}");
    }
}

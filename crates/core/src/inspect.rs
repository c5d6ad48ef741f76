//! What a node tells an observer about itself. Nothing here affects the protocol.

use crate::client::Mode;
use crate::{NodeId, ObjectId, Round, ledger, views};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// Totals since the node started.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Counters {
    pub committed: u64,
    pub failed: u64,
    pub retries: u64,
    /// Commits that ran on kept objects, with no turn.
    pub local_commits: u64,
    pub packets_sent: u64,
    /// Messages inside those packets.
    pub messages_sent: u64,
    /// From other nodes, and from its own parts.
    pub messages_handled: u64,
    /// Links crossed by objects on their way to a transaction, counted by the sender.
    pub object_hops: u64,
    pub relays: u64,
    /// Packets that came by a detour before they came by their own link.
    pub detoured: u64,
    /// Requests that a site sent past a sliced root.
    pub convoyed: u64,
    pub parked: u64,
    pub revocations: u64,
    pub fencings: u64,
    /// Messages that broke the protocol. Each is a bug, here or in the sender.
    pub nonsense: u64,
    /// Rare paths, by name.
    pub rare: BTreeMap<&'static str, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub id: NodeId,
    /// Whether it is attached to a hub in a live view, and so can run transactions now.
    pub serving: bool,
    pub open_txns: usize,
    /// Objects that it keeps as a member, and those that rest with it as a hub.
    pub objects_held: usize,
    pub views: views::Status,
    pub ledger: ledger::Status,
}

/// What one node knows of one object. The whole picture is the sum over the role holders.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    /// As a hub, it has the writable version.
    pub original: bool,
    /// As a hub, it has a read-only copy.
    pub copy: bool,
    /// The member of its cell that keeps the object, or else the last that ran on it.
    pub member: Option<NodeId>,
    pub kept: bool,
    pub line: Vec<Waiter>,
    pub parked: Vec<Waiter>,
    pub pinned: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waiter {
    pub node: NodeId,
    pub mode: Mode,
    /// Whether its turn has come.
    pub running: bool,
    pub waited: Duration,
}

/// An object that transactions wait for at this node, in line or parked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotObject {
    pub object: ObjectId,
    pub waiting: usize,
    /// Whether any of them would write it. Readers alone share it, and so are waiting for something else.
    pub contended: bool,
    pub longest_wait: Duration,
}

impl HotObject {
    /// One transaction's wait for it.
    pub fn awaited(object: ObjectId, mode: Mode, waited: Duration) -> HotObject {
        HotObject { object, waiting: 1, contended: mode == Mode::Write, longest_wait: waited }
    }

    /// Adds the waits of other transactions for the same object.
    pub fn add(&mut self, others: &HotObject) {
        self.waiting += others.waiting;
        self.contended |= others.contended;
        self.longest_wait = self.longest_wait.max(others.longest_wait);
    }

    /// The greater, the hotter.
    pub fn heat(&self) -> impl Ord + use<> {
        (self.contended, self.waiting, self.longest_wait)
    }
}

/// What one member has of the log.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    /// As far as it knows, no round before this one is needed.
    pub base: Round,
    /// Each with the number of fragments that rebuild it.
    pub rounds: BTreeMap<Round, usize>,
}

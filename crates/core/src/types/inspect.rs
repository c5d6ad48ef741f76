//! What a node tells an observer about itself. Nothing here affects the protocol.

use super::client::Mode;
use super::feed::FeedStatus;
use super::ids::{Epoch, NodeId, ObjectId, ViewId};
use super::membership::{Growth, Membership};
use super::rare::Rare;
use super::trouble::Trouble;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// Totals since the node started.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Counters {
    pub committed: u64,
    pub failed: u64,
    pub retries: u64,
    /// Times that the hub has woken a transaction that waited for a change. They are not retries.
    pub waiters_woken: u64,
    /// Commits that ran on cached objects, with no turn.
    pub local_commits: u64,
    /// Calls of procedures that it committed as a hub, for its members.
    pub hosted_calls: u64,
    /// Commits that ran on a snapshot, with no turn and no record.
    pub snapshot_commits: u64,
    /// Bytes of values that other homes have sent this hub for its snapshots.
    pub snapshot_bytes: u64,
    /// Times that this hub sought to acknowledge reads without an epoch.
    pub roll_calls: u64,
    pub packets_sent: u64,
    /// Those that could not wait for a hub's next look.
    pub waking_packets: u64,
    /// Messages inside all of them.
    pub messages_sent: u64,
    /// From other nodes, and from its own parts.
    pub messages_handled: u64,
    /// Objects that it has asked for, let in, admitted, offered or passed on: a measure of its loop's work.
    pub objects_handled: u64,
    /// Notes of the feed that it has looked at for readers, as a hub.
    pub notes_examined: u64,
    /// Times that its periodic check has looked at a transaction.
    pub txns_checked: u64,
    /// Links crossed by objects on their way to a transaction, counted by the sender.
    pub object_hops: u64,
    pub handoffs: u64,
    /// Packets that came by a reroute before they came by their own link.
    pub rerouted: u64,
    pub parked: u64,
    /// Requests that its schedulers admitted at once, and kept track of until their turns were over.
    pub counted: u64,
    pub revocations: u64,
    pub fencings: u64,
    /// Messages that broke the protocol. Each is a bug, here or in the sender.
    pub protocol_violations: u64,
    /// Rare paths, by name.
    pub rare: BTreeMap<&'static str, u64>,
}

impl Counters {
    pub(crate) fn count(&mut self, rare: Rare) {
        *self.rare.entry(rare.text()).or_default() += 1;
    }

    pub fn times(&self, rare: Rare) -> u64 {
        self.rare.get(rare.text()).copied().unwrap_or(0)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub id: NodeId,
    /// Whether it has caught up since its start, is attached to a hub in a live view, and has lately heard of a working
    /// majority. It can then run transactions.
    pub serving: bool,
    pub open_txns: usize,
    /// Those that wait for a change. They do not count as open.
    pub waiting_txns: usize,
    pub prefers_roles: bool,
    /// Objects that it caches as a member, and those that it holds as a hub.
    pub objects_held: usize,
    /// Those that have a seat at this node.
    pub guests: usize,
    pub views: ViewStatus,
    pub log: LogStatus,
}

impl Status {
    /// Whether the node counts toward the majority, as far as it can tell by itself.
    pub fn counts(&self) -> bool {
        self.views.admitted && self.log.caught_up && !self.views.disk_hangs
    }
}

/// What one node knows of one object. The whole picture is the sum over the role holders.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    /// As a hub, it has the exclusive (writable) copy.
    pub exclusive: bool,
    /// As a hub, it has a shared (read-only) copy.
    pub shared: bool,
    /// The member of its cell that caches the object, or else the last that ran on it.
    pub member: Option<NodeId>,
    pub cached: bool,
    pub wait_queue: Vec<Waiter>,
    pub parked: Vec<Waiter>,
    pub held_by_token: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waiter {
    pub node: NodeId,
    pub mode: Mode,
    /// Whether its turn has come.
    pub running: bool,
    pub waited: Duration,
}

/// An object that transactions wait for at this node, in its wait queue or parked.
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

/// A member's files and its store, which nothing changes meanwhile.
pub struct DiskAtRest<'a> {
    /// With their lengths.
    pub files: Vec<(crate::disk::File, u64)>,
    /// It gets no operation that would change them.
    pub read: &'a dyn Fn(crate::disk::File, crate::disk::Op) -> Vec<u8>,
}

/// What one member has of the log.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    /// As far as it knows, no epoch before this one is needed.
    pub log_start: Epoch,
    /// Each with the number of fragments that rebuild it.
    pub epochs: BTreeMap<Epoch, usize>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogStatus {
    /// Whether it holds every needed fragment that it may ever have acknowledged.
    pub caught_up: bool,
    /// It still reads its log after a start.
    #[serde(default)]
    pub loading: bool,
    pub watermark: Epoch,
    #[serde(default)]
    pub feed: FeedStatus,
    pub k: usize,
    /// The earlier memberships for which some of the log is still coded, as far as its disk knows.
    #[serde(default)]
    pub earlier_members: Vec<Vec<NodeId>>,
    /// As a standby, it has yet to get a table from its home.
    #[serde(default)]
    pub copying: bool,
    pub disk_bytes: u64,
    /// Since the start: how much the scrub has read back, and how many fragment batches were found damaged.
    pub scrubbed_bytes: u64,
    pub damaged_batches: u64,
    /// Damage was found, perhaps before the start, and the node has not caught up since.
    #[serde(default)]
    pub is_damaged: bool,
    /// It stores nothing, for want of disk space.
    pub is_full: bool,
    /// The store that it was started with.
    #[serde(default)]
    pub store: Option<crate::types::disk::StoreId>,
    /// That is part of the damage: it has written to a store, which is missing or has less than that.
    #[serde(default)]
    pub lacks_store: bool,
    /// What it holds as a home.
    pub objects: u64,
    pub object_bytes: u64,
    /// Why recovery or the log is stuck or throttled.
    pub trouble: Option<Trouble>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ViewStatus {
    pub view: ViewId,
    pub live: bool,
    pub admitted: bool,
    pub leader: Option<NodeId>,
    /// Members that are not heard from, or whose disks hang. Only the leader knows.
    pub down: Vec<NodeId>,
    /// Those that have said that they count toward the majority. Only the leader knows.
    pub sound: Vec<NodeId>,
    /// Those two lists, as a follower has lately had them from its leader.
    pub hearsay: Option<Standings>,
    /// A write to this node's disk has been out for seconds.
    pub disk_hangs: bool,
    /// Since its start, some standby has always lacked a table. To stop that table's home would pause all commits for long.
    #[serde(default)]
    pub awaits_standbys: bool,
    /// It is about to stop.
    pub retiring: bool,
    pub membership: Membership,
    pub growth: Growth,
    /// It has no leader, and could not coordinate a cold start: it is no member in the best log that it knows, or
    /// keeps out for its disk's sake. An order to start is lost on it.
    pub cannot_coordinate: bool,
    /// Whom it would have in a cold start. A write-off of nobody makes it ask around.
    pub census: Vec<NodeId>,
    /// Why this node has no live view.
    pub trouble: Option<Trouble>,
}

/// See [`ViewStatus::down`] and [`ViewStatus::sound`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standings {
    pub down: Vec<NodeId>,
    pub sound: Vec<NodeId>,
}

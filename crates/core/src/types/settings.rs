//! What a node is told at its start. None of the durations affects safety.

use super::client::MAX_PAUSED_BODIES;
use super::ids::NodeId;
use super::line::WriteCheck;
use super::membership::Member;
use super::memory::Appraiser;
use super::planted::Bug;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Settings {
    pub id: NodeId,
    /// The cluster's first members; for a node that joins later, itself and some that are in already.
    /// Once the cluster has a membership of its own, that wins.
    pub members: Vec<Member>,
    /// The other nodes of its cluster file. They were to be added, and may be members by now.
    pub joiners: Vec<Member>,
    /// Whether it was asked to found a cluster, and has not yet done so. Otherwise an empty disk is a lost one.
    pub founder: bool,
    /// Whether this node should be given roles before those that do not say so. Off by default: the cluster
    /// file's `prefer_roles` says why, and `journal/preferred-nodes.md`.
    pub prefers_roles: bool,
    /// Whether other nodes can reach it. A cluster of one may do without.
    pub has_network: bool,
    /// For the log's checksums. It must stay the same for as long as the disk does, and be unknown to
    /// clients.
    pub disk_salt: u32,
    pub scheduler: Scheduler,
    /// Members to a hub. By default, about the square root of their number.
    pub cell_size: Option<usize>,
    /// How many fragments rebuild a block, at most. By default, half to two thirds of the margin over a
    /// minority.
    pub max_k: Option<usize>,
    /// A write quorum need leave out no more members than this, and k is raised to suit. It is for a cluster on one
    /// machine, whose disk takes every fragment: see `journal/log-bytes.md`.
    pub ample_slack: Option<usize>,
    /// Whether members cache the objects that they reuse.
    pub cache: bool,
    /// Whether members hand a contended object straight to each other.
    pub handoff: bool,
    /// Whether the directory reserves objects for a body that keeps losing. Without that, it has only the priority
    /// token.
    pub reservations: bool,
    /// Remove a member once it has been down this long. Off by default: the cluster file's `evict_after_s` says why.
    pub evict_after: Option<Duration>,
    /// Writes that add data are refused while any home's shards hold more than this many bytes. Off by default:
    /// the cluster file's `memory_limit_mb` says why.
    pub memory_limit: Option<u64>,
    /// What only waits to be deleted may take a home so far past that limit, and transactions that remove something twice as far.
    pub memory_reserve: u64,
    /// Data of over this many bytes, for each 25 members, is spread over all of them.
    pub spread_from: u64,
    pub appraiser: Appraiser,
    pub guest_writes: WriteCheck,
    /// Each node reads its whole log back once in this span, to find corruption.
    pub scrub_every: Duration,
    pub timing: Timing,
    pub limits: Limits,
    #[cfg(feature = "planted-bugs")]
    pub planted: Option<Bug>,
}

impl Settings {
    pub const SPREAD_FROM: u64 = 512 << 20;

    #[cfg(feature = "planted-bugs")]
    pub fn has_planted(&self, bug: Bug) -> bool {
        self.planted == Some(bug)
    }

    #[cfg(not(feature = "planted-bugs"))]
    pub fn has_planted(&self, _: Bug) -> bool {
        false
    }

    /// The size of cells for a large cluster that is all on one crowded machine. Half as many hubs send each other a
    /// quarter of the packets, and halve a hot object's hops. On many machines they lack the headroom for a host that
    /// stalls. `journal/tick.md` and `journal/twelve-machines.md` have the measurements.
    pub fn crowded_cell_size(nodes: usize, neighbours: usize, cores: usize) -> Option<usize> {
        (neighbours == nodes && nodes >= 500 && nodes >= 16 * cores).then(|| 2 * nodes.div_ceil(24))
    }

    pub fn new(id: NodeId, members: Vec<Member>) -> Settings {
        Settings {
            id,
            members,
            joiners: Vec::new(),
            founder: true,
            prefers_roles: false,
            has_network: true,
            disk_salt: 0,
            scheduler: Scheduler::Rounds,
            cell_size: None,
            max_k: None,
            ample_slack: None,
            cache: true,
            handoff: true,
            reservations: true,
            evict_after: None,
            memory_limit: None,
            memory_reserve: 0,
            spread_from: Settings::SPREAD_FROM,
            appraiser: Appraiser::default(),
            guest_writes: WriteCheck::new(|_, _| true),
            scrub_every: Duration::from_hours(24),
            timing: Timing::default(),
            limits: Limits::default(),
            #[cfg(feature = "planted-bugs")]
            planted: None,
        }
    }
}

/// Who gets each object next. All but `Rounds` are rivals, kept to be measured against: the cluster
/// file's `scheduler` says what they gain and lose, and `journal/sweep.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scheduler {
    /// Admits in rounds, each of which gives an object to one cell. The hottest objects tour the members.
    #[default]
    Rounds,
    Fifo,
    Naive,
    Backoff,
    Window,
}

#[derive(Clone, Debug)]
pub struct Timing {
    /// A busy link carries one packet per this span, unless something urgent is in it. The directory's links
    /// take a tenth of it for each child of their vertex.
    pub link_interval: Duration,
    /// A busy cell's hub sends each member one packet in this span. If it is zero, no cell has a tick.
    pub tick: Duration,
    /// A cell keeps the tick only while its average member begins a transaction this often.
    pub busy_gap: Duration,
    /// Whether the machine can spare the wake-ups to serve the oldest transactions ahead of the tick.
    pub hurries_laggards: bool,
    /// Where there is a tick, a link of the directory carries one packet in so many looks.
    pub directory_looks: u32,
    /// As `link_interval`, for objects that go from hub to hub. If `None`, they ride on the packets that close epochs.
    pub transfer_interval: Option<Duration>,
    /// A busy cluster closes one epoch, and so syncs each disk once, per this span. While epochs are slow to
    /// become durable the span grows, up to the second.
    pub epoch_interval: Duration,
    pub longest_epoch_interval: Duration,
    /// In place of the first, while a write quorum is in stores. A keeper whose disk falls behind writes several epochs at once.
    pub packed_epoch_interval: Option<Duration>,
    /// How long a busy link between role holders may be silent before its packets are rerouted. Off on one
    /// machine: the cluster file's `reroutes` says why.
    pub reroute_after: Option<Duration>,
    /// The longest round trip expected between two nodes.
    pub widest_rtt: Duration,
    /// How long a first turn may last, and how long a member may leave its hub unanswered.
    pub turn_deadline: Duration,
    /// How long one run of a body may last, its waits for objects aside.
    pub body_limit: Duration,
    /// How long a role holder may be silent before it is replaced.
    pub suspect_after: Duration,
    /// How long a node without a working majority holds transactions before it fails them.
    pub give_up_after: Duration,
}

impl Default for Timing {
    fn default() -> Timing {
        Timing {
            link_interval: Duration::ZERO,
            tick: Duration::ZERO,
            busy_gap: Duration::MAX,
            hurries_laggards: true,
            directory_looks: 1,
            transfer_interval: Some(Duration::ZERO),
            longest_epoch_interval: Duration::ZERO,
            epoch_interval: Duration::ZERO,
            packed_epoch_interval: None,
            reroute_after: None,
            widest_rtt: Duration::from_millis(4),
            turn_deadline: Duration::from_millis(200),
            body_limit: Duration::from_secs(5),
            suspect_after: Duration::from_millis(400),
            give_up_after: Duration::from_secs(8),
        }
    }
}

impl Timing {
    /// The slowest link between a member and its hub that is waited for.
    pub(crate) fn longest_round_trip(&self) -> Duration {
        self.suspect_after * 3
    }

    /// How often the sender of a packet that is long on its way hears that it moves.
    pub(crate) fn progress_period(&self) -> Duration {
        self.turn_deadline.min(self.suspect_after) / 8
    }

    /// A body may wait for a thread for as long as it may run.
    pub(crate) fn longest_turn(&self) -> Duration {
        self.body_limit * 2 + self.turn_deadline * 10
    }

    /// For how long a guest may keep from others a turn, a recalled object or the priority token, whatever its excuse.
    pub(crate) fn longest_hold(&self) -> Duration {
        self.longest_turn() * 2
    }

    /// For how long listings may hold a transaction up. That is well within a lease.
    pub fn longest_hush(&self) -> Duration {
        self.give_up_after / 2
    }

    /// How often a silent link is probed.
    pub(crate) fn probe_period(&self) -> Duration {
        self.suspect_after + self.widest_rtt
    }

    /// Intervals for a cluster of `nodes`, of which `neighbours` share this node's `cores` and its disk.
    /// Every packet and every sync wakes a process, so the more crowded a machine, the more it must batch.
    pub fn for_cluster(nodes: usize, neighbours: usize, cores: usize) -> Timing {
        // With no tick, wake-ups for a transaction in each such span take a sixth of a core.
        const BUSY_GAP_OF_A_CORE: Duration = Duration::from_micros(1280);
        // The pacer makes it longer as the machine fills.
        const LONGEST_TICK: Duration = Duration::from_millis(6);
        let nodes_a_core = neighbours as f64 / cores as f64;
        let tick = Duration::from_micros(1150).mul_f64((nodes_a_core - 1.0).max(0.0)).min(LONGEST_TICK);
        let link_interval = tick * 5 / 12;
        // In a shorter one, a hub would wake for more looks than packets.
        let tick = if tick < Duration::from_millis(1) { Duration::ZERO } else { tick };
        let for_the_disk = Duration::from_micros(53) * neighbours as u32;
        let for_the_hubs = (Duration::from_micros(7) * nodes as u32).max(link_interval * 3);
        let epoch_interval = for_the_disk.max(for_the_hubs);
        // Packets that leave the machine cost more, and only their links ever stand still.
        let is_spread = neighbours < nodes;
        let packed_epoch_interval =
            (Duration::from_micros(10) * neighbours as u32).max(for_the_hubs.min(LONGEST_TICK));
        let longest_epoch_interval = epoch_interval.max(link_interval * 8);
        Timing {
            link_interval,
            tick,
            busy_gap: if tick.is_zero() { Duration::MAX } else { BUSY_GAP_OF_A_CORE.mul_f64(nodes_a_core) },
            directory_looks: if is_spread { 4 } else { 1 },
            transfer_interval: (!is_spread || link_interval.is_zero()).then(|| link_interval * 4 / 3),
            epoch_interval,
            longest_epoch_interval,
            packed_epoch_interval: (neighbours > 1 && packed_epoch_interval < epoch_interval)
                .then_some(packed_epoch_interval),
            reroute_after: is_spread.then(|| longest_epoch_interval + Duration::from_millis(10)),
            ..Timing::default()
        }
    }

    /// For a machine that is short of processor time. Links cause most wake-ups, so they slow down most.
    pub fn stretched(&self, factor: f64) -> Timing {
        let link_interval = self.link_interval.mul_f64(factor);
        let more = link_interval.saturating_sub(self.link_interval);
        let between_epochs = more * 2;
        Timing {
            link_interval,
            tick: self.tick + more,
            hurries_laggards: factor < 2.0,
            transfer_interval: self.transfer_interval.map(|interval| interval + more),
            longest_epoch_interval: self.longest_epoch_interval + between_epochs,
            epoch_interval: self.epoch_interval + between_epochs,
            reroute_after: self.reroute_after.map(|timeout| timeout + between_epochs),
            ..self.clone()
        }
    }
}

/// Sizes of queues, caches and files. The simulator shrinks them, to make rare paths common.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Transactions that one node has open. Further ones wait for a place.
    pub open_txns: usize,
    /// Requests for which one hub is fetching objects. Further ones wait in its admission queue.
    pub window: usize,
    /// Requests that wait for a round at one vertex. Further ones wait in its lobby.
    pub line: usize,
    /// A round is waited for so many times as long as a full wait queue takes, before its turns are late.
    pub round_patience: u32,
    /// Legs of the tour that may be unfinished. With fewer it waits for its turns' other objects, and with more it keeps those from others.
    pub legs: usize,
    /// Objects that one member caches.
    pub cached_objects: usize,
    /// Bytes of idle objects and copies that one hub holds before some are sent home.
    pub resting_bytes: usize,
    /// Bytes of values that one hub holds. Beyond this it keeps only those that a turn or a waiter is using.
    pub table_bytes: usize,
    /// Epochs that may be closed and not yet durable.
    pub epochs_in_flight: u64,
    /// The size of one file of fragments.
    pub segment_bytes: u64,
    /// How many bytes may be on their way at once, wherever large values flow. More wait.
    pub window_bytes: usize,
    /// How many objects of wide requests one member, or one hub, may have under way at once. More wait.
    pub window_objects: usize,
    /// A run that discovers objects more often than this goes on in a snapshot.
    pub discoveries_in_turns: u8,
    /// One that only reads, and discovers more when it has so many objects, becomes a long read before it must.
    pub objects_before_long_read: usize,
    /// Bodies of one member that may keep threads while they wait for objects. Further ones wait to begin.
    pub paused_bodies: usize,
    /// How many seats one view has for guests: a power of two, and no more than by default.
    pub seats: usize,
    /// The memory that a hub spends on one guest's requests and records. All its guests get four times as much,
    /// that again for unread answers, and a quarter of this for their lists of refused records.
    pub guest_bytes: usize,
}

impl Limits {
    pub const USUAL_WINDOW_BYTES: usize = 16 << 20;

    /// A driver must carry a packet of this size on the data lane, and will be given none that is longer.
    pub const fn frame_bytes(window_bytes: usize) -> usize {
        window_bytes / 8 + 2 * HEADER_BYTES
    }

    /// A driver must queue so much on one link. Only a peer that has stopped reading can make it more.
    pub const fn queue_bytes(window_bytes: usize) -> usize {
        4 * window_bytes
    }

    /// A packet is full at this size, and a longer message goes in parts.
    pub(crate) fn packet_bytes(&self) -> usize {
        self.window_bytes / 16
    }

    /// How much the log may copy in one poll, and the links again, before they put off the rest.
    pub(crate) fn poll_bytes(&self) -> usize {
        self.window_bytes / 4
    }

    /// How many objects each part may work on in one poll, give or take one request's.
    pub(crate) fn poll_objects(&self) -> usize {
        self.window_objects.div_ceil(4)
    }

    /// A value this small is never left out of an object: its slot costs as much.
    pub fn tiny_bytes(&self) -> usize {
        self.table_bytes >> 22
    }

    /// A request for more objects than this is *wide*.
    pub(crate) fn narrow_objects(&self) -> usize {
        self.window_objects.div_ceil(512)
    }

    /// How many objects a hub reads in one snapshot, give or take one reader's.
    pub(crate) fn snapshot_objects(&self) -> usize {
        self.window_bytes.div_ceil(1024)
    }

    /// A turn or a record this light never waits for a window, so that large ones do not hold up small ones.
    pub fn light_bytes(&self) -> usize {
        self.window_bytes / 4096
    }

    /// However short the disks, a hub may accept so much beyond their news. Deletions must not go one at a time.
    pub(crate) fn least_credit(&self) -> usize {
        self.segment_bytes.div_ceil(32) as usize
    }

    /// For a cluster of `nodes`, of which `neighbours` share this node's machine. Between machines a round takes as long
    /// whatever its size, so a short line caps the rate. And one machine's stall must not pass for a late turn.
    /// `journal/twelve-machines.md` has the measurements.
    pub fn fit_rounds_to(&mut self, nodes: usize, neighbours: usize) {
        if neighbours < nodes {
            (self.line, self.round_patience, self.legs) = (24_000, 3, 5);
        }
    }

    /// Has a hub keep no more idle objects than this. It may hold the values of two more windows.
    pub fn fit_hub_to(&mut self, bytes: usize) {
        self.resting_bytes = self.resting_bytes.min(bytes);
        self.table_bytes = self.table_bytes.min(bytes.saturating_add(2 * self.window_bytes));
    }

    /// About where a part of a shard's table splits.
    pub(crate) fn part_bytes(&self) -> usize {
        self.segment_bytes.div_ceil(2) as usize
    }

    /// How many records that it has not accepted a hub remembers for one guest.
    pub(crate) fn records_in_doubt(&self) -> usize {
        self.open_txns.max(1024) * 2
    }

    /// The results of calls that a hub holds for one member. Beyond this it hosts no more of them.
    pub(crate) fn result_bytes(&self) -> usize {
        self.window_bytes / 512
    }
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            open_txns: 8192,
            window: 600,
            line: 8000,
            round_patience: 1,
            legs: 4,
            cached_objects: 50_000,
            resting_bytes: 256 << 20,
            table_bytes: 400 << 20,
            epochs_in_flight: 16,
            segment_bytes: 2 << 20,
            window_bytes: Limits::USUAL_WINDOW_BYTES,
            window_objects: 32_768,
            discoveries_in_turns: 32,
            objects_before_long_read: usize::MAX,
            paused_bodies: MAX_PAUSED_BODIES,
            seats: 1 << 14,
            guest_bytes: 128 << 20,
        }
    }
}

/// What a packet costs beyond its messages, at most.
pub(crate) const HEADER_BYTES: usize = 64;

//! What a node is told at its start. None of the durations affects safety.

use crate::post::HEADER_BYTES;
use crate::{NodeId, views::Member};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Settings {
    pub id: NodeId,
    /// The cluster's first members; for a node that joins later, itself and some that are in already.
    /// Once the cluster has a membership of its own, that wins.
    pub members: Vec<Member>,
    /// False for a node that joins later, and so must never take part in founding an empty cluster.
    pub founder: bool,
    /// For the ledger's checksums. It must stay the same for as long as the disk does, and be unknown to clients.
    pub disk_salt: u32,
    pub scheduler: Scheduler,
    /// Members to a hub. By default, about the square root of their number.
    pub cell_size: Option<usize>,
    /// How many fragments rebuild a block, at most. By default, half to two thirds of the margin over a minority.
    pub max_k: Option<usize>,
    /// Among how many nodes the root's arrows are split. The sites' work is then split about as many ways. 0 for none.
    pub slices: usize,
    /// Whether members keep the objects that they reuse.
    pub keep: bool,
    /// Whether members hand a contended object straight to each other.
    pub relay: bool,
    /// Whether the root guards a body that keeps losing. Without that, it has only the pin token.
    pub guards: bool,
    /// Remove a member once it has been down this long.
    pub evict_after: Option<Duration>,
    /// Writes that add data are refused while any home's shards hold more than this many bytes.
    pub memory_limit: Option<u64>,
    /// Each node reads its whole log back once in this span, to find rot.
    pub scrub_every: Duration,
    pub timing: Timing,
    pub limits: Limits,
    #[cfg(feature = "planted-bugs")]
    pub planted: Option<crate::planted::Bug>,
}

impl Settings {
    #[cfg(feature = "planted-bugs")]
    pub fn has_planted(&self, bug: crate::planted::Bug) -> bool {
        self.planted == Some(bug)
    }

    #[cfg(not(feature = "planted-bugs"))]
    pub fn has_planted(&self, _: crate::planted::Bug) -> bool {
        false
    }

    pub fn new(id: NodeId, members: Vec<Member>) -> Settings {
        Settings {
            id,
            members,
            founder: true,
            disk_salt: 0,
            scheduler: Scheduler::Sweep,
            cell_size: None,
            max_k: None,
            slices: 0,
            keep: true,
            relay: true,
            guards: true,
            evict_after: None,
            memory_limit: None,
            scrub_every: Duration::from_hours(24),
            timing: Timing::default(),
            limits: Limits::default(),
            #[cfg(feature = "planted-bugs")]
            planted: None,
        }
    }
}

/// Who gets each object next. All but `Sweep` are rivals, kept to be measured against.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scheduler {
    #[default]
    Sweep,
    Fifo,
    Naive,
    Backoff,
    Window,
}

#[derive(Clone, Debug)]
pub struct Timing {
    /// A busy link carries one packet per this span, unless something urgent is in it.
    pub link_pace: Duration,
    /// The same for the links on which objects go from hub to hub: there are many, and they leave the machine.
    pub mesh_pace: Duration,
    /// A busy cluster closes one round, and so syncs each disk once, per this span.
    pub round_pace: Duration,
    /// How long a busy link between role holders may be silent before its packets are asked for by another way.
    pub detour_after: Option<Duration>,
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
            link_pace: Duration::ZERO,
            mesh_pace: Duration::ZERO,
            round_pace: Duration::ZERO,
            detour_after: None,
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

    /// Paces for a cluster of `nodes`, of which `neighbours` share this node's `cores` and its disk.
    /// Every packet and every sync wakes a process, so the more crowded a machine, the more it must batch.
    pub fn paced_for(nodes: usize, neighbours: usize, cores: usize) -> Timing {
        let crowding = (neighbours as f64 / cores as f64 - 1.0).max(0.0);
        let link_pace = Duration::from_micros(450).mul_f64(crowding).min(Duration::from_micros(2500));
        let for_the_disk = Duration::from_micros(53) * neighbours as u32;
        let for_the_hubs = Duration::from_micros(10) * nodes as u32 + link_pace * 4;
        let round_pace = for_the_disk.max(for_the_hubs);
        // Packets that leave the machine cost more, and only their links ever stand still.
        let (mesh_pace, detour_after) = if neighbours < nodes {
            ((link_pace * 4).min(Duration::from_millis(6)), Some(round_pace + Duration::from_millis(10)))
        } else {
            (link_pace * 4 / 3, None)
        };
        Timing { link_pace, mesh_pace, round_pace, detour_after, ..Timing::default() }
    }

    /// For a machine that is short of processor time. Links cause most wake-ups, so they slow down most.
    /// Each round holds hot objects up for a while, so under `strain`, from 0 to 1, there are fewer rounds too.
    pub fn stretched(&self, factor: f64, strain: f64) -> Timing {
        let link_pace = self.link_pace.mul_f64(factor);
        let more = link_pace.saturating_sub(self.link_pace);
        let between_rounds = more.mul_f64(2.0 + 3.0 * strain);
        Timing {
            link_pace,
            mesh_pace: self.mesh_pace + more,
            round_pace: self.round_pace + between_rounds,
            detour_after: self.detour_after.map(|patience| patience + between_rounds),
            ..self.clone()
        }
    }
}

/// Sizes of queues, caches and files. The simulator shrinks them, to make rare paths common.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Transactions that one node has open. Further ones wait for a place.
    pub open_txns: usize,
    /// Requests for which one hub is fetching objects. Further ones wait in its lobby.
    pub window: usize,
    /// Objects that one member keeps.
    pub kept_objects: usize,
    /// Bytes of idle objects and copies that rest at one hub before some are sent home.
    pub resting_bytes: usize,
    /// Rounds that may be closed and not yet durable.
    pub rounds_in_flight: u64,
    /// The size of one file of fragments.
    pub segment_bytes: u64,
    /// How many bytes may be on their way at once, wherever large values flow. More wait.
    pub window_bytes: usize,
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

    /// A turn or a record this light never waits for a window, so that large ones do not hold up small ones.
    pub(crate) fn light_bytes(&self) -> usize {
        self.window_bytes / 4096
    }
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            open_txns: 8192,
            window: 400,
            kept_objects: 50_000,
            resting_bytes: 256 << 20,
            rounds_in_flight: 16,
            segment_bytes: 2 << 20,
            window_bytes: Limits::USUAL_WINDOW_BYTES,
        }
    }
}

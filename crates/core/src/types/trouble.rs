//! What is wrong with a node, as facts. The driver has the words for them, and the advice.

use super::ids::{Epoch, NodeId};
use serde::{Deserialize, Serialize};

/// Why a node has no live view, or why its log is stuck or throttled.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trouble {
    Removed,
    /// Its disk has another history than the leader's.
    ForeignDisk,
    AwaitsAdmission {
        leader: NodeId,
    },
    /// It hears no leader, and keeps out of a cold start for its disk's sake.
    DiskHangs,
    /// It hears neither a leader nor the coordinator of a cold start.
    HearsNobody {
        coordinator: NodeId,
    },
    Electing,
    AwaitsView,
    Recovering,

    /// A cold start or a recovery needs these nodes.
    Waits {
        missing: Vec<NodeId>,
        why: Wait,
        /// With the disks that are known to be lost they are a minority, so a write-off would end the wait.
        can_spare: bool,
    },
    /// An older format's forced start had not ended on these disks.
    UnfinishedForcedStart,
    /// These disks have another history than the rest.
    TwoClusters(Vec<NodeId>),
    /// The most advanced log, which is that of these `members`, has never heard of the `stranger`.
    Forked {
        members: Vec<NodeId>,
        stranger: NodeId,
    },
    /// The `witnesses` have stored writes that the most advanced log, which the `leading` nodes have, has gone on without.
    Branched {
        leading: Vec<NodeId>,
        witnesses: Vec<NodeId>,
    },
    /// The `behind` are a majority, and too old to tell whether the log of the `leading` nodes has gone on without their writes.
    FarApart {
        leading: Vec<NodeId>,
        behind: Vec<NodeId>,
    },
    /// No disk here has the cluster's log, and not all were asked to found one.
    NoLog,
    /// Too many of the `members`' disks are empty, damaged or written off.
    DisksLost {
        lost: Vec<NodeId>,
        members: usize,
    },
    /// That member holds writes of a later view than Raft's log knows.
    LaterWrites(NodeId),
    /// These epochs cannot be rebuilt.
    Gap {
        first: Epoch,
        last: Epoch,
    },

    /// Fewer members answer than must store each write.
    FewAnswer {
        answering: usize,
        needed: usize,
    },
    Rebuilding {
        shard: usize,
        shards: usize,
    },
    /// Every member stores every write.
    Throttled,
    /// The state must be logged afresh, and these members have less than the `needed` bytes of disk space.
    NoRoom {
        short: Vec<NodeId>,
        needed: u64,
    },
    /// These members have no disk space for more data. The cluster `refuses` that, if the rest are no majority.
    LowOnDisk {
        short: Vec<NodeId>,
        refuses: bool,
    },
}

impl Trouble {
    /// Whether it says that no node can serve. If some do, the one that says so is out of touch.
    pub fn stops_the_cluster(&self) -> bool {
        matches!(
            self,
            Trouble::Waits { .. }
                | Trouble::Branched { .. }
                | Trouble::FarApart { .. }
                | Trouble::NoLog
                | Trouble::DisksLost { .. }
                | Trouble::LaterWrites(_)
                | Trouble::Gap { .. }
        )
    }
}

/// Why the missing nodes are needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Wait {
    /// A new cluster needs all its first members.
    Founding,
    /// They are no members in the best log, but may have joined since.
    MayHaveGrown,
    /// Too many of the others have restarted, and cannot vouch for their disks.
    Restarted,
    NoMajority,
}

/// Why a node cannot safely go on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Halt {
    /// Another process has been admitted under its id.
    Replaced,
    /// Its log is a branch, from before the cluster grew.
    Outgrown,
    /// Its disk has stored for a view that the cluster has passed by.
    OtherBranch,
    /// With what the driver has said of it.
    DiskFailed(String),
    /// Its files are sound, but not for this node or this program. With the reason.
    Unusable(String),
}

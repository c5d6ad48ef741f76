//! Raft's messages, and the log and state that they carry. Their rules are in `views::consensus`.

use crate::types::feed::FeedOrders;
use crate::types::ids::{Incarnation, NodeId, Value, ViewId};
use crate::types::membership::{Generation, Growth, Member};
use crate::types::recovery_point::{RecoveryPoint, ViewTag};
use crate::types::view::Placement;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// For each node, the last process to be given a voter id. It outlasts the node's membership, as a process
/// may.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Generations(pub BTreeMap<NodeId, (Generation, Incarnation)>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftLog {
    /// Each cold start begins a new Raft group. Zero is before the cluster was founded.
    pub group_number: u64,
    /// The term and index just before the first record.
    pub base_term: u64,
    pub base_index: u64,
    pub records: VecDeque<RaftRecord>,
    /// `state` has the records through this index in it.
    pub applied: u64,
    pub state: ClusterState,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftRecord {
    pub term: u64,
    /// Raft must know which entries change its configuration.
    pub changes_voters: bool,
    /// A `ClusterEntry`; or nothing, in a new leader's first.
    pub data: Value,
}

/// Of two logs, the one that ends at the greater position has every committed entry of the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub group_number: u64,
    pub term: u64,
    pub index: u64,
}

/// A node's id above 48 random bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct VoterId(#[serde(with = "postcard::fixint::le")] pub u64);

/// Raft's configuration. Each list is sorted, and has one voter id for a node at most.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct VoterConfig {
    pub voters: Vec<VoterId>,
    /// Nodes that are joining.
    pub learners: Vec<VoterId>,
    /// During a change, the voters from before it. A decision then needs a majority of both.
    pub outgoing: Vec<VoterId>,
}

/// Which history a log belongs to.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// Drawn with the first view. It tells this cluster from another founded on the same addresses.
    pub cluster_id: Option<Incarnation>,
    /// Only if an older format has forced a start: views that have opened since, as of when the log was converted.
    /// No other side of that start can show one of them.
    pub forced_views: Option<BTreeSet<ViewTag>>,
}

/// Lists of members are long, so each is kept once: the recovery points here leave theirs out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClusterState {
    pub lineage: Lineage,
    pub voter_config: VoterConfig,
    pub generations: Generations,
    /// The voters are other nodes than they were, and a majority of them may not yet know that this is
    /// settled.
    pub resizing: bool,
    pub growth: Growth,
    /// The membership and the last recovery point, as they were when the newest view was assigned.
    pub members_before: Vec<Member>,
    pub recovery_point_before: Option<RecoveryPoint>,
    pub newest: Option<Newest>,
    pub last_view: ViewId,
    /// The addresses of those who are members no more, but may still have voter ids.
    pub former: Vec<Member>,
    /// Orders to join or leave are numbered. This is the last about each node that has ever had one.
    pub orders: BTreeMap<NodeId, u64>,
    /// What operators have asked for, and no recovery point has yet brought about. Sorted by id.
    pub joining: Vec<Member>,
    pub leaving: BTreeSet<NodeId>,
    pub written_off: BTreeSet<NodeId>,
    pub feed: FeedOrders,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Newest {
    pub placement: Placement,
    /// If the view changes them.
    pub members: Option<Vec<Member>>,
    pub recovery_point: Option<RecoveryPoint>,
    /// Whether a cold start has ended this view.
    pub void: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    pub from: VoterId,
    pub to: VoterId,
    pub kind: RaftKind,
    pub reject: bool,
    pub term: u64,
    pub index: u64,
    pub log_term: u64,
    pub commit: u64,
    pub commit_term: u64,
    pub reject_hint: u64,
    /// They follow `index`.
    pub records: Vec<RaftRecord>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RaftKind {
    Append,
    Appended,
    PreVote,
    PreVoted,
    Vote,
    Voted,
}

//! What nodes say to each other on the control lane. Any of it may be lost, and is then said again.

use super::consensus::{Lineage, Position, RaftLog, RaftMessage, VoterId};
use super::link::RelayedPacket;
use crate::types::ids::{Incarnation, NodeId, ViewId};
use crate::types::membership::{Command, Generation, Member};
use crate::types::recovery_point::RecoveryPoint;
use crate::types::trouble::Trouble;
use crate::types::witness::Witness;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ControlMessage {
    /// A candidate adds its address: a voter that has missed its joining must still be able to answer.
    /// Last comes the sender's clock, as in a heartbeat.
    Raft(RaftMessage, Option<Member>, u64),

    // From the leader.
    Heartbeat(Heartbeat),
    /// Take the voter id `to`, with this log; or, if you have that id already, skip ahead to this log.
    InstallSnapshot {
        from: VoterId,
        to: VoterId,
        term: u64,
        log: Arc<RaftLog>,
    },
    /// As of this entry, these are the members, and they do not need you.
    Dismissed(Position, Vec<NodeId>),
    /// Stand for election now, in my place. The successor may not hear the root, so it is told if that has
    /// complained.
    TakeOver {
        absentees_in: Option<ViewId>,
    },
    /// Call these nodes, and tell me which do not reply within `wait`.
    ProbeConnectivity {
        nonce: u64,
        wait: Duration,
        nodes: Arc<BTreeSet<NodeId>>,
        /// Whether to call those that reply on the data lane too.
        tests_data: bool,
    },

    /// Between the leader and a follower, by way of a third node.
    IndirectHeartbeat(IndirectHeartbeat),

    // Among followers.
    /// To one who has refused a vote: your log is better, so stand yourself, and let me have it.
    Nominate,
    /// Says nothing. It opens a link that an election would need.
    Hello,
    /// With the nonce of a connectivity probe.
    Call(u64),
    Reply {
        nonce: u64,
        is_caught_up: bool,
    },

    // To the leader.
    Ack(Ack),
    /// With each of those, once the sender has known of more than a segment's worth. From a hub: the size of all shards.
    DataBytes(u64),
    /// The answer to a `Heartbeat` from a node with no voter id: please admit me under this one. It repeats
    /// that heartbeat's generation.
    JoinRequest(VoterId, Generation),
    /// Are you still there? A node that has lost the leader also sends it to followers, who tell the leader.
    Ping,
    /// Without its `members`, which are the view's.
    RecoveryPoint(ViewId, RecoveryPoint),
    Complaint(ViewId, Complaint),
    /// With the nonce.
    ProbeResult(u64, Reach),
    Order(Order),

    ColdStart(ColdMessage),

    /// From the leader, with its heartbeats: most members answer, but too few can store or commit anything.
    TooFewWork,
    /// To the leader, from a member of this view. It asks for a connectivity probe.
    HubIsSilent(ViewId),
    /// To the leader: my load of the log has got further. While no view is live, the leader passes it on to all.
    LoadGoesOn,
    /// From a member whose transactions sleep or whose link stalls, to its hub: am I still attached?
    PingHub,
    IsAttached(bool),
    /// To the leader, or to the coordinator of a cold start: that node looks for a leader, and I hear it.
    IsStranded(NodeId),
    /// From the leader: call these nodes, which I take for dead, and tell me of any that replies.
    LookFor(Arc<BTreeSet<NodeId>>),
    Relayed(RelayedPacket),
    /// Over a link that a route goes around: does it work again?
    TestLink,
    LinkWorks,
    /// From the leader, again and again: a change of members is near, for which each epoch needs a spare disk.
    FillGaps,
    HasFilledGaps,
    /// From the leader to a hub: that member of yours waits, and hears nothing from you.
    IsMissedBy(NodeId),
    /// These two go on the data lane, to test it. They carry a connectivity probe's nonce.
    DataCall(u64),
    DataReply(u64),
    /// From a candidate that keeps finding no majority: these do not answer me. If they answer you, stand yourself.
    Unreached(Vec<NodeId>),
}

/// Whether a node can do its work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Condition {
    /// It holds all that it may have acknowledged.
    Sound,
    CatchingUp,
    /// It still reads its log after a start, and cannot report to a recovery.
    Loading,
    /// A write has been out for seconds. Until that ends it stores nothing, and enters no view.
    DiskHangs,
}

impl Condition {
    pub fn can_work(self) -> bool {
        matches!(self, Condition::Sound | Condition::CatchingUp)
    }
}

/// A command may be long on its way, and must not undo one that was given after it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Order {
    pub command: Command,
    /// The last order that its node knew of when it took the command.
    pub after: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub leader: Member,
    pub from: VoterId,
    /// The voter id that the leader knows the receiver by.
    pub to: Option<VoterId>,
    /// The newest generation of the receiver's node id.
    pub generation: Generation,
    pub lineage: Lineage,
    /// The leader's group number and term, and the last entry that it has applied.
    pub at: Position,
    pub commit: u64,
    pub rank: SuccessionRank,
    /// On the leader's clock. It comes back in the answer.
    pub sent_us: u64,
    /// The same by its driver's clock, which goes on while it is stalled.
    pub outside_us: u64,
    /// Only in the rounds that go to everybody.
    pub unsound: Option<Arc<Unsound>>,
}

/// Those whom the leader does not count on. Followers pass this on to observers, and the protocol does not act on it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Unsound {
    pub down: BTreeSet<NodeId>,
    /// The others that have not said that they count toward the majority.
    pub behind: BTreeSet<NodeId>,
    /// Whether the view is live, and every standby that is not down has its tables.
    pub standbys_are_warm: bool,
}

/// "I am still here", for when the link between the two is stalled. The follower sends it back the same way.
/// It carries nothing of Raft's, so all that it can do is to put off a timeout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IndirectHeartbeat {
    pub from: NodeId,
    pub to: NodeId,
    pub term: u64,
    /// When the leader sent it, by its own clock.
    pub stamp: u64,
    pub proof: serde_bytes::ByteBuf,
}

/// What one node found in a connectivity probe.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reach {
    pub unheard: BTreeSet<NodeId>,
    /// They replied, but their data links made no progress.
    pub stuck: BTreeSet<NodeId>,
    /// How many of those that replied are caught up.
    pub caught_up: usize,
}

/// A follower's place in the line of succession.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SuccessionRank {
    /// Watched nodes get frequent heartbeats, and rank before all others.
    pub is_watched: bool,
    pub number: u16,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub voter_id: VoterId,
    pub term: u64,
    /// And [able to work](Condition::can_work): it may be given a role.
    pub admitted: bool,
    pub condition: Condition,
    /// It is about to stop.
    pub retiring: bool,
    /// Its operator would like it to hold roles.
    pub prefers_roles: bool,
    /// Of the heartbeat that this answers, if it answers one.
    pub heartbeat_sent_us: Option<u64>,
    /// The sender's own clock, as in a heartbeat.
    pub outside_us: u64,
    pub load: Load,
    /// Its transactions have waited for a whole lease, and nothing has become durable.
    pub waits_in_vain: bool,
    /// Only its reads hang, so it can still store the epochs of a view that it is in.
    pub only_reads_hang: bool,
    /// It has all the tables of which it is the standby in this view.
    pub warm_in: ViewId,
}

/// What the leader cannot see of a node's speed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Load {
    /// How long its disk takes for a write. 0 if it is idle.
    pub sync_us: u32,
    /// How late its own work may have made this answer, on any machine.
    pub work_us: u32,
}

impl Load {
    /// As `work_us`: it moves large values or tables, and cannot say what that costs.
    pub const IN_BULK: u32 = u32::MAX;
}

/// Between nodes without a leader and the bootstrap coordinator, which leads a cold start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ColdMessage {
    /// Who is there? Carries the asker's address.
    Census(Member),
    Present(Presence),
    /// Why the cluster does not start, for the receiver's status.
    Verdict(Trouble),
    Fetch,
    Fetched(Arc<RaftLog>),
    /// Give up your voter id, and draw a new one for this roll call alone.
    RollCall {
        nonce: u64,
        coordinator: Member,
        /// The newest generation of the receiver's node id, in the best log.
        generation: Generation,
    },
    Pledged {
        nonce: u64,
        presence: Presence,
    },
    /// Confirm that you have joined no Raft group since the roll call, and first record the new group's number
    /// on disk. A blank disk stays blank, unless this is the founding and it is to `enrol`.
    Confirm {
        voter_id: VoterId,
        group_number: u64,
        enrol: bool,
        /// The longest that any of the founders takes for a write.
        write: Duration,
    },
    Confirmed(VoterId),
    /// Just before `Pledged`: I know that I have not caught up.
    Behind(VoterId),
    /// Just before `Confirm`: the others can do without your vote.
    Abstain(VoterId),
    /// With `Verdict`: for a while, tell me of any node that looks for a leader.
    AskForStranded,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Presence {
    pub member: Member,
    pub incarnation: Incarnation,
    /// The voter id that it has, or would take. The vacant one, if it abstains.
    pub voter_id: VoterId,
    pub position: Position,
    /// The greatest group number that it has confirmed. That group may exist on a missing member alone.
    pub promised: u64,
    pub lineage: Lineage,
    /// A checksum of the ids that it takes for members or joiners.
    pub file: u32,
    /// The members and the joiners of its cluster file, but for those whose place its own log shows.
    pub listed: [Vec<NodeId>; 2],
    /// Its disk held no log.
    pub blank: bool,
    /// It has found fragments damaged, and has not caught up since.
    pub damaged: bool,
    pub witness: Box<Witness>,
    /// It may not found a cluster: it was not asked to, or has seen signs that there was one.
    pub knows_of_a_cluster: bool,
    /// How long a write takes on its disk.
    pub write: Duration,
}

/// Why the current view cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Complaint {
    /// Messages between this role holder and another were lost, or that one has long been silent.
    Link(NodeId),
    /// The log gets nowhere, for instance because fewer members than a write quorum answer.
    Stalled,
    /// Recovery must wait for members that have not reported. Other hubs or another leader may reach them.
    Absentees,
    /// A restore has begun, and every node must hear of it.
    Restore,
    /// The view must log the state afresh, and its members lack the disk space.
    NoRoom,
}

impl Complaint {
    /// Any other complaint that was made during a recovery is void once the view is live.
    pub fn outlasts_recovery(&self) -> bool {
        matches!(self, Complaint::Link(_))
    }
}

//! What nodes say to each other on the control lane. Any of it may be lost, and is then said again.

use super::consensus::{Generation, Log, Position, RaftMessage, Seat};
use super::{Command, Complaint, Member};
use crate::ledger::Cut;
use crate::{Incarnation, NodeId, ViewId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// A candidate adds its address: a voter that has missed its joining must still be able to answer.
    Raft(RaftMessage, Option<Member>),

    // From the leader.
    Beat(Beat),
    /// Take the seat `to`, with this log; or, if you have the seat, skip ahead to it.
    Welcome {
        from: Seat,
        to: Seat,
        term: u64,
        log: Arc<Log>,
    },
    /// As of this entry, you are no member.
    Dismissed(Position),
    /// Stand for election now, in my place. The heir may not hear the root, so it is told if that has complained.
    TakeOver {
        absentees_in: Option<ViewId>,
    },
    /// This view is dealt without regard to you: you, or your hub, reach too few. It is said only once. A node that
    /// misses it holds its clients a little longer.
    GivenUp(ViewId),
    /// Call these nodes, and tell me which do not reply within `wait`.
    Sound {
        nonce: u64,
        wait: Duration,
        nodes: Arc<BTreeSet<NodeId>>,
    },

    /// Between the leader and a follower, by way of a third node.
    Hail(Hail),

    // Among followers.
    /// To one who has refused a vote: your log is better, so stand yourself, and let me have it.
    Nominate,
    /// Says nothing. It opens a link that an election would need.
    Hello,
    /// With the nonce of a sounding.
    Call(u64),
    Reply {
        nonce: u64,
        is_whole: bool,
    },

    // To the leader.
    Ack(Ack),
    /// The answer to a `Beat` from a node with no seat: please admit me to this one. With that beat's generation.
    Knock(Seat, Generation),
    /// Are you still there?
    Ping,
    /// Without its `members`, which are the view's.
    Cut(ViewId, Cut),
    Complaint(ViewId, Complaint),
    /// With the nonce.
    Sounded(u64, Reach),
    Order(Order),

    ColdStart(ColdMessage),
}

/// A command may be long on its way, and must not undo one that was given after it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Order {
    pub command: Command,
    /// The last order that its node knew of when it took the command.
    pub after: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Beat {
    pub leader: Member,
    pub from: Seat,
    /// The seat that the leader knows the receiver by.
    pub to: Option<Seat>,
    /// The newest of the receiver's id.
    pub generation: Generation,
    pub lineage: Option<Incarnation>,
    /// The leader's era and term, and the last entry that it has applied.
    pub at: Position,
    pub commit: u64,
    pub rank: Rank,
    /// Whether a majority still answers the leader promptly. One that is cut off takes a while to give up.
    pub backed: bool,
    /// On the leader's clock. It comes back in the answer.
    pub sent_us: u64,
}

/// "I am still here", for when the link between the two stands still. The follower sends it back the same way.
/// It carries nothing of Raft's, so all that it can do is to put off a timeout.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Hail {
    pub from: NodeId,
    pub to: NodeId,
    pub term: u64,
}

/// What one node found in a sounding.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reach {
    pub unheard: BTreeSet<NodeId>,
    /// How many of those that replied are whole.
    pub whole: usize,
}

/// A follower's place in the line of succession.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Rank {
    /// Officers get fast heartbeats, and all come before those who do not.
    pub officer: bool,
    pub number: u16,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub seat: Seat,
    pub term: u64,
    pub admitted: bool,
    /// It is about to stop.
    pub retiring: bool,
    /// Of the heartbeat that this answers, if it answers one.
    pub beat_sent_us: Option<u64>,
}

/// Between nodes without a leader and the one that convenes a cold start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ColdMessage {
    /// Who is there? Carries the asker's address.
    Census(Member),
    Present(Presence),
    /// Why the cluster does not start, for the receiver's status.
    Verdict(String),
    Fetch,
    Fetched(Arc<Log>),
    /// Leave your seat, and draw one for this roll call alone.
    RollCall {
        nonce: u64,
        convener: Member,
        /// The newest of the receiver's id, in the best log.
        generation: Generation,
    },
    Pledged {
        nonce: u64,
        presence: Presence,
    },
    /// Have you sat nowhere since? With `enrol`, first put it on your disk that you were here.
    Confirm {
        seat: Seat,
        enrol: bool,
    },
    Confirmed(Seat),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Presence {
    pub member: Member,
    pub incarnation: Incarnation,
    /// The seat that it has, or would take.
    pub seat: Seat,
    pub position: Position,
    pub lineage: Option<Incarnation>,
    /// Its disk held no log.
    pub blank: bool,
    /// It may not found a cluster: it joined later, or has seen signs that there was one.
    pub knows_of_a_cluster: bool,
}

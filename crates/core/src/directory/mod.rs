//! The directory: arrows on one tree, turned for all of a transaction's objects at once.
//!
//! A request climbs to the lowest vertex that covers all its objects. There it is admitted in one step and
//! flows down: `Admit` toward the requester, `Give` or `Lend` toward the holders. Hubs, the leaves, append
//! what comes down to each object's line.
//!
//! Invariant: every vertex keeps its parent's order, and interleaves only work that is wholly its own. So all
//! lines agree with one total order, and no transaction ever waits in a cycle or aborts.

mod arrows;
mod fork;
mod gate;
mod guards;
mod precedence;
pub(crate) mod slices;
mod token;
mod tree;
mod vertex;

pub(crate) use gate::{Decision, Gate};
pub(crate) use tree::{Level, Link, Tree};
pub(crate) use vertex::Vertex;

use crate::client::{Mode, TxnId};
use crate::{NodeId, ObjectId, Time};
use serde::{Deserialize, Serialize};

/// An index into `View::cells`.
pub(crate) type CellId = u16;

/// Names a request for the length of a view. Its hub deals the numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Ticket {
    pub cell: CellId,
    pub number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    pub ticket: Ticket,
    pub member: NodeId,
    /// Sorted by object, each once.
    pub claims: Vec<Claim>,
    /// Rises with each retry.
    pub priority: u8,
    /// How long it had waited before it came to this vertex.
    pub age_us: u64,
    /// The round trip between its member and its hub, of late.
    pub lag_us: u32,
    /// Set if its transaction holds the pin token, or wants it: the ticket of the first such request.
    pub pin: Option<Ticket>,
    /// Set if its body discovers objects and has lost a run. The root then guards what it has read.
    pub guarded: Option<TxnId>,
}

impl Request {
    pub fn wants_guards(&self) -> bool {
        self.pin.is_some() || self.guarded.is_some()
    }

    fn seniority(&self, now: Time) -> Seniority {
        Seniority { born: (now.0 as i64).saturating_sub_unsigned(self.age_us), ticket: self.ticket }
    }

    /// Brings its age up to date, after a wait.
    fn aged(mut self: Box<Self>, seniority: Seniority, now: Time) -> Box<Self> {
        self.age_us = now.0.saturating_add_signed(seniority.born.saturating_neg());
        self
    }
}

/// Orders requests, the oldest transaction's first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Seniority {
    /// When it was submitted, roughly, by this node's clock.
    born: i64,
    ticket: Ticket,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub object: ObjectId,
    pub mode: Mode,
    /// Others wait for this object, so every message that carries it leaves at once.
    pub hot: bool,
}

/// Where an object is bound.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Destination {
    Turn(Ticket),
    /// Back to its home. The root numbers these returns.
    Home(u64),
}

/// Where an object that is given up must go, and how.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Delivery {
    pub to: Destination,
    pub hot: bool,
    /// The member to which its value may leap ahead.
    pub taker: Option<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Up {
    Request(Box<Request>),
    /// A turn is over. It climbs as far as the vertex that admitted it, whose scheduler is counting.
    Done {
        ticket: Ticket,
        counted_by: Level,
        body_us: u32,
    },
    /// The hub would like to be rid of this idle object. The root may ignore it.
    Evict(ObjectId),
    /// The transaction has no more use for the pin token. This follows all its requests.
    Unpin(Ticket),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Admission {
    pub ticket: Ticket,
    pub claims: Vec<Claim>,
    /// The vertex that wants to hear `Done`.
    pub counted_by: Option<Level>,
    /// Whether writers of these objects must climb to the root.
    pub guarded: bool,
    /// Its member, if the hot objects are to leap there.
    pub taker: Option<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Down {
    Admit(Admission),
    /// The request queued for the pin token, and its transaction has ended meanwhile.
    Withdrawn(Ticket),
    /// The request is parked, or otherwise made to wait. Meanwhile it takes no room in its hub's window.
    Held(Ticket),
    /// Give up the object, and every copy of it.
    Give(ObjectId, Delivery),
    /// Send a read-only copy.
    Lend {
        object: ObjectId,
        to: Ticket,
        hot: bool,
    },
    /// The root no longer guards these for that turn.
    Unguard {
        ticket: Ticket,
        claims: Box<[Claim]>,
    },
    /// From the root straight to a home: no arrow names this object, so send it from the shard.
    Fetch {
        object: ObjectId,
        to: Ticket,
    },
    /// From the root straight to a home: it is on its way back, and later fetches must wait for it.
    Expect {
        object: ObjectId,
        number: u64,
    },
}

/// One node may hold vertices of several levels, so a message names the one that it is for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Up(Level, Up),
    Down(Level, Down),
}

impl Message {
    pub fn level(&self) -> Level {
        let (Message::Up(level, _) | Message::Down(level, _)) = self;
        *level
    }
}

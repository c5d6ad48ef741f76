//! Requests that climb the directory, and the orders that come down.

use crate::types::client::{Mode, TxnId};
use crate::types::ids::{CellId, NodeId, ObjectId};
use serde::{Deserialize, Serialize};

/// Names a request for the length of a view. Its hub assigns the numbers.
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
    /// The recent round trip between its member and its hub.
    pub lag_us: u32,
    /// Set if its transaction holds the priority token, or wants it: the ticket of the first such request.
    pub token_id: Option<Ticket>,
    /// Set if its body discovers objects and has lost a run. The vertices that it comes to then reserve its objects.
    pub reserved: Option<TxnId>,
    /// Others wait for its reservations, here or below. So it parks only for an object that is written often.
    pub is_urgent: bool,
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
    /// Only its value, to a hub that has it hollow. That hub numbers its questions.
    Refill(Ticket),
}

/// Where an object that is given up must go, and how.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Delivery {
    pub to: Destination,
    pub hot: bool,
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
    /// The transaction has no more use for the priority token. This follows all its requests.
    ReleaseToken(Ticket),
    /// That member's link is slow no longer, so its requests need not rest.
    Recovered(NodeId),
    /// Nobody waits for these requests of one cell any more. Those that are parked or rest are withdrawn.
    Abandoned(Vec<Ticket>),
    /// A request for more objects, for a turn that is under way. It is admitted at once, or withdrawn.
    Extension(Box<Request>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Admission {
    pub ticket: Ticket,
    pub claims: Vec<Claim>,
    /// The vertex that wants to hear `Done`.
    pub counted_by: Option<Level>,
    /// Whether it holds the priority token, so that writers of these objects must climb to the root.
    pub reserved: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Down {
    Admit(Admission),
    /// The request queued for the priority token, and its transaction has ended meanwhile. Or it is an extension,
    /// and others want its objects.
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
    /// The root no longer reserves these for that turn of the token's holder.
    Unreserve {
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
pub(crate) enum DirectoryMessage {
    Up(Level, Up),
    Down(Level, Down),
}

impl DirectoryMessage {
    pub fn level(&self) -> Level {
        let (DirectoryMessage::Up(level, _) | DirectoryMessage::Down(level, _)) = self;
        *level
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Level {
    Hub,
    Site,
    Root,
}

//! Lines: the connections between guests and members, and what passes over them.
//!
//! A guest dials, and the member's driver checks its password. The guest then *knocks*, and is seated or sent elsewhere.
//! Once it has a seat, the line carries packets as between a member and its hub. A line outlasts views, and a seat does not.
//!
//! A driver delivers a line's frames in order and once, and loses some only by closing it.

pub use super::ids::UserId;
use super::ids::{Incarnation, NodeId, ObjectId, ViewId};
use super::packet::Packet;
use super::seats::{Tenancy, Tenant};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;

/// Each end has its own numbers, and never uses one twice. A guest draws its own, and a member's come from its driver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LineId(pub u64);

#[derive(Debug)]
pub enum LineOp {
    /// Connect to that member, or else to any, but not always to the same. Say whether the line has opened, or closed.
    Dial(Option<NodeId>),
    Send(Box<Frame>),
    /// What has been sent should still go. Nothing more is to be said of the line.
    Close,
}

/// What a guest's user may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rights {
    Read,
    ReadWrite,
}

/// It is opaque, but can be serialized.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame(pub(crate) Content);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    /// Either way. All others up to `Goodbye` are from the guest.
    Packet(Packet),
    /// The guest sends no packet until it has the answer.
    Knock(Knock),
    AskForNews,
    /// It has no record in doubt, and will not be back.
    Goodbye,
    Seated {
        /// A cluster that is founded again has another, though its views and tenancies are numbered as the old one's.
        cluster_id: Option<Incarnation>,
        tenancy: Tenancy,
        /// It is the one that the knock named, so the hub remembers its records.
        is_resumed: bool,
        /// A restore may have asked for this view.
        may_be_restore: bool,
    },
    /// Try that hub, or else any other member. The line then closes.
    Elsewhere(Option<NodeId>),
    /// The view has ended: knock again.
    Unseated,
    News(News),
    /// From this end's own driver.
    Unfinished,
    /// From a member's driver to a guest's.
    Addresses(Vec<(NodeId, String)>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Knock {
    /// The guest's own secret. Only with the same can a tenancy be resumed.
    pub key: u128,
    /// No secret: it is logged with the guest's list of accepted records.
    pub tenant: Tenant,
    /// The last tenancy in which it may have made records.
    pub ticket: Option<Tenancy>,
    /// The cluster that last seated it. In any other its ticket means nothing.
    pub cluster_id: Option<Incarnation>,
    /// Whether it must still learn the fate of some writes.
    pub is_in_doubt: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct News {
    pub view: ViewId,
    /// The member has lately heard a leader, and could follow it into a new view.
    pub is_led: bool,
    /// Rises whenever a recovery gets further.
    pub headway: u64,
}

/// A guest that has a seat, as its hub sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeatedGuest {
    pub line: LineId,
    pub seat: NodeId,
    /// How many records it has sent in this tenancy.
    pub records: u64,
    /// The memory that its requests and records take at the hub, roughly.
    pub held_bytes: usize,
}

impl Knock {
    /// What it means in that cluster.
    pub fn at(self, cluster_id: Option<Incarnation>) -> Knock {
        Knock { ticket: self.ticket.filter(|_| self.cluster_id == cluster_id), ..self }
    }
}

impl Frame {
    /// For a driver to hand over after each read that brings more of a frame, but not its end.
    pub fn unfinished() -> Frame {
        Frame(Content::Unfinished)
    }

    /// Tells a guest's driver where it can reach these members.
    pub fn addresses(members: Vec<(NodeId, String)>) -> Frame {
        Frame(Content::Addresses(members))
    }

    /// If it is such a frame, it is not for the guest itself.
    pub fn as_addresses(&self) -> Option<&[(NodeId, String)]> {
        if let Content::Addresses(members) = &self.0 { Some(members) } else { None }
    }

    /// If it is the answer of `member` to a knock: the hub that the guest has now, or should try.
    pub fn hub_named_by(&self, member: NodeId) -> Option<NodeId> {
        match self.0 {
            Content::Seated { .. } => Some(member),
            Content::Elsewhere(hub) => hub,
            _ => None,
        }
    }

    /// For a test that picks messages out of the traffic.
    pub fn packet(&self) -> Option<&Packet> {
        if let Content::Packet(packet) = &self.0 { Some(packet) } else { None }
    }

    /// For one that mangles them.
    pub fn packet_mut(&mut self) -> Option<&mut Packet> {
        if let Content::Packet(packet) = &mut self.0 { Some(packet) } else { None }
    }
}

impl From<Content> for LineOp {
    fn from(content: Content) -> LineOp {
        LineOp::Send(Box::new(Frame(content)))
    }
}

/// The driver's word on whether a guest may give an object a value. The protocol cannot read values.
#[derive(Clone)]
pub struct WriteCheck(Arc<Allows>);

type Allows = dyn Fn(ObjectId, &[u8]) -> bool + Send + Sync;

impl WriteCheck {
    pub fn new(allows: impl Fn(ObjectId, &[u8]) -> bool + Send + Sync + 'static) -> WriteCheck {
        WriteCheck(Arc::new(allows))
    }

    pub(crate) fn allows(&self, object: ObjectId, value: &[u8]) -> bool {
        self.0(object, value)
    }
}

impl fmt::Debug for WriteCheck {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("WriteCheck")
    }
}

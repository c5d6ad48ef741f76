//! What a driver carries from node to node.

use super::batch::Batch;
use super::ids::{Incarnation, NodeId, ViewId};
use super::membership::Generation;
use super::messages::{
    ColdMessage, ControlMessage, LogMessage, Message, PathWord, ToFanout, ToHub, ToKeeper, ToLoader,
    ToLogServer, ToMember, ToStandby,
};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// Goes from one role holder to another by way of a third.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Reroute {
    pub from: NodeId,
    pub to: NodeId,
    pub kind: RerouteKind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RerouteKind {
    /// Send copies from this packet on, for a little while.
    Ask {
        number: u64,
        proof: ByteBuf,
    },
    Copy {
        number: u64,
        messages: Batch,
    },
    /// Nodes that have a [`Signer`](crate::Signer) take no other copy. The messages are encoded.
    SignedCopy {
        number: u64,
        messages: ByteBuf,
        proof: ByteBuf,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Signal {
    Mark {
        sent: u64,
        has_more: bool,
    },
    Receipt {
        to: Incarnation,
        sent: u64,
    },
    /// More of your packet has come, but not yet its end.
    Receiving,
}

/// What a driver carries from node to node. It is opaque, but can be serialized.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    pub(crate) sender: Incarnation,
    /// The sender's generation, if it is in a view.
    pub(crate) generation: Generation,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Boxed, as some are large, and every packet and effect would be so too.
    Control(Box<ControlMessage>),
    Data {
        view: ViewId,
        number: u64,
        messages: Batch,
    },
    Reroute {
        view: ViewId,
        reroute: Reroute,
    },
    Flow(Signal),
    Path {
        lane: Lane,
        word: Box<PathWord>,
    },
}

/// Each lane between two nodes is a connection of its own, so that a backlog of data delays no heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    Control,
    Data,
    /// For the calls that show whether large packets pass. It is open only during a trial.
    Trial,
    /// The same, but the driver always sends small segments.
    TrialInSegments,
}

impl Lane {
    pub const FOR_WORK: [Lane; 2] = [Lane::Control, Lane::Data];
    pub const FOR_TRIALS: [Lane; 2] = [Lane::Trial, Lane::TrialInSegments];
}

/// The messages that a test can pick out of a link's traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageKind {
    Record,
    Move,
    Revoked,
    Durable,
    HomeAnswer,
    Closed,
    /// Whatever gives a member fragments: a batch, or the order to repair.
    Store,
    Stored,
    Needs,
    Repair,
    InStore,
    Offer,
    Bookmarked,
    Pack,
    Kept,
    Counts,
    StandbyUpdate,
    RecoveryReport,
    RecoveryPlan,
    RecoveryFetch,
    CopyRequest,
    RecoveryUpdates,
    RecoveryCarry,
    RecoveryPoint,
    JoinRequest,
    FetchedRaftLog,
}

impl MessageKind {
    fn of(message: Message) -> Option<MessageKind> {
        Some(match message {
            Message::Hub(ToHub::Report(report)) if report.record.is_some() => MessageKind::Record,
            Message::Hub(ToHub::Test(_)) => MessageKind::Record,
            Message::Hub(ToHub::Move { .. } | ToHub::MoveHollow { .. }) => MessageKind::Move,
            Message::Member(ToMember::Revoked(_)) => MessageKind::Revoked,
            Message::Member(ToMember::Durable(_)) => MessageKind::Durable,
            Message::Hub(ToHub::Answer(_)) => MessageKind::HomeAnswer,
            Message::Log(LogMessage::Copy(_)) => MessageKind::CopyRequest,
            Message::Log(LogMessage::Closed { .. }) => MessageKind::Closed,
            Message::Log(LogMessage::Member(ToLogServer::Store { .. } | ToLogServer::Repair(_))) => {
                MessageKind::Store
            }
            Message::Log(LogMessage::Repair(_)) => MessageKind::Repair,
            Message::Log(LogMessage::Hub(ToFanout::Stored(_))) => MessageKind::Stored,
            Message::Log(LogMessage::Hub(ToFanout::Needs(_))) => MessageKind::Needs,
            Message::Log(LogMessage::Hub(ToFanout::InStore { .. })) => MessageKind::InStore,
            Message::Log(LogMessage::Member(ToLogServer::Offer { .. })) => MessageKind::Offer,
            Message::Log(LogMessage::Hub(ToFanout::Bookmarked(..))) => MessageKind::Bookmarked,
            Message::Log(LogMessage::Keeper(order)) if matches!(*order, ToKeeper::Pack(..)) => {
                MessageKind::Pack
            }
            Message::Log(LogMessage::Hub(ToFanout::Kept(..))) => MessageKind::Kept,
            Message::Log(LogMessage::Hub(ToFanout::Counts(..))) => MessageKind::Counts,
            Message::Log(LogMessage::Standby(ToStandby::Update { .. })) => MessageKind::StandbyUpdate,
            Message::Log(LogMessage::Hub(ToFanout::Report(_))) => MessageKind::RecoveryReport,
            Message::Log(LogMessage::Loader(ToLoader::Plan(_))) => MessageKind::RecoveryPlan,
            Message::Log(LogMessage::Loader(ToLoader::Updates { .. })) => MessageKind::RecoveryUpdates,
            Message::Log(LogMessage::Loader(ToLoader::Carry(..))) => MessageKind::RecoveryCarry,
            Message::Log(
                LogMessage::Hub(ToFanout::Fetch(..)) | LogMessage::Member(ToLogServer::Fetch(_)),
            ) => MessageKind::RecoveryFetch,
            _ => return None,
        })
    }

    fn of_control(message: &ControlMessage) -> Option<MessageKind> {
        match message {
            ControlMessage::RecoveryPoint(..) => Some(MessageKind::RecoveryPoint),
            ControlMessage::JoinRequest(..) => Some(MessageKind::JoinRequest),
            ControlMessage::ColdStart(ColdMessage::Fetched(_)) => Some(MessageKind::FetchedRaftLog),
            _ => None,
        }
    }
}

impl Packet {
    pub fn carries(&self, kind: MessageKind) -> bool {
        match &self.body {
            Body::Control(message) => MessageKind::of_control(message) == Some(kind),
            Body::Data { messages, .. }
            | Body::Reroute { reroute: Reroute { kind: RerouteKind::Copy { messages, .. }, .. }, .. } => {
                messages.read().any(|message| MessageKind::of(message) == Some(kind))
            }
            Body::Reroute { .. } | Body::Flow(_) | Body::Path { .. } => false,
        }
    }

    /// Whether it is a piece of a packet for the data lane, and does not end that.
    pub fn is_unfinished_piece(&self) -> bool {
        let Body::Path { lane: Lane::Data, word } = &self.body else { return false };
        matches!(&**word, PathWord::Piece { parts, .. } if parts.last().is_some_and(|part| !part.is_last))
    }

    /// Whether a hot object's next step waits for it.
    pub fn is_awaited(&self) -> bool {
        matches!(&self.body, Body::Data { messages, .. } if messages.is_awaited)
    }

    /// Whether all its messages can be read. A node finds that out as it goes, so only a fuzzer needs to ask.
    pub fn is_legible(&self) -> bool {
        let Body::Data { messages, .. } = &self.body else { return true };
        let mut reader = messages.read();
        reader.by_ref().for_each(drop);
        !reader.is_garbled
    }

    /// Its messages, if it is of the kind that has any. A driver that carries them apart from the rest need not copy
    /// them.
    #[inline]
    pub fn batch_mut(&mut self) -> Option<&mut Batch> {
        if let Body::Data { messages, .. } = &mut self.body { Some(messages) } else { None }
    }

    /// For a packet that is kept for later: lets go of the buffer into which it was read.
    pub fn detached(mut self) -> Packet {
        self.batch_mut().into_iter().for_each(|batch| *batch = Batch::from(&batch[..]));
        self
    }

    pub fn lane(&self) -> Lane {
        use ControlMessage::{DataCall, DataReply};
        match &self.body {
            Body::Control(message) if !matches!(**message, DataCall(_) | DataReply(_)) => Lane::Control,
            Body::Control(_) | Body::Data { .. } | Body::Reroute { .. } | Body::Flow(_) => Lane::Data,
            Body::Path { lane, .. } => *lane,
        }
    }
}

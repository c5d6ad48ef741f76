//! What the two ends of a link say about the link itself.

use crate::types::ids::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MessagePart {
    pub is_first: bool,
    pub is_last: bool,
    pub bytes: ByteBuf,
}

/// On its way around a dead link, by way of a third node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RelayedPacket {
    pub from: NodeId,
    pub to: NodeId,
    pub kind: RelayKind,
    pub packet: ByteBuf,
    /// From its sender's [`Signer`](crate::Signer), or empty.
    pub proof: ByteBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum RelayKind {
    /// Its sender has chosen this way, and wants to be answered by it: on both lanes, or on the data lane alone.
    Route,
    Detour,
    /// It goes by the way that its receiver has chosen.
    Answer,
    /// These two hold no packet.
    Test,
    TestPassed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ProbeMessage {
    /// On the sender's clock. It comes back in the echo.
    Probe { sent_us: u64 },
    /// `is_busy`: some link of the sender's is carrying large values, or its disk is slow and keeps writing.
    Echo { sent_us: u64, is_busy: bool },
}

/// About the path itself. These go by no route, and in no pieces.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PathWord {
    /// Of a trial. The echo comes on the control lane. If the data link `is_silent`, the receiver tries its own way too.
    Call {
        number: u64,
        is_silent: bool,
        padding: ByteBuf,
    },
    Echo(u64),
    /// Of encoded packets, on a link that trickles.
    Piece {
        number: u64,
        parts: Vec<MessagePart>,
    },
    Receipt {
        to: Incarnation,
        number: u64,
    },
}

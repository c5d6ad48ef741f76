//! Every message of the protocol, by the parts that exchange it.

mod accepted_records;
mod beat;
mod consensus;
mod control;
mod directory;
mod link;
mod log;
mod repair;
mod room;
mod snapshots;
mod turns;
mod writes;

pub(crate) use accepted_records::*;
pub(crate) use beat::*;
pub(crate) use consensus::*;
pub(crate) use control::*;
pub(crate) use directory::*;
pub(crate) use link::*;
pub(crate) use log::*;
pub(crate) use repair::*;
pub(crate) use room::*;
pub(crate) use snapshots::*;
pub(crate) use turns::*;
pub(crate) use writes::*;

use super::ids::{NodeId, Value};
use serde::{Deserialize, Serialize};

macro_rules! messages {
    (#[$derive:meta] $vis:vis enum Message { $($part:ident($message:ty),)* }) => {
        #[$derive]
        $vis enum Message { $($part($message),)* }
        $(impl From<$message> for Message {
            fn from(message: $message) -> Message { Message::$part(message) }
        })*
    };
}

messages! {
    #[derive(Clone, Debug, Serialize, Deserialize)]
    pub(crate) enum Message {
        Directory(DirectoryMessage),
        Hub(ToHub),
        Member(ToMember),
        Log(LogMessage),
        Probe(ProbeMessage),
        Part(MessagePart),
        Relayed(RelayedPacket),
        Beat(Beat),
        Letter(Box<Letter>),
    }
}

/// From one member's driver to another's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Letter {
    pub from: NodeId,
    pub to: NodeId,
    pub body: Value,
}

impl Message {
    /// Whether a hot object's next step waits for it.
    pub fn is_awaited(&self) -> bool {
        matches!(self, Message::Member(ToMember::OrderHandoff { .. } | ToMember::Handoff { .. }))
    }
}

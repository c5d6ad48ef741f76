//! What a driver carries from node to node.

use super::batch::Batch;
use super::ids::{Incarnation, NodeId, ViewId};
use super::membership::Generation;
use super::messages::ControlMessage;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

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
    },
    Copy {
        number: u64,
        messages: Arc<Batch>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Signal {
    Mark { sent: u64, has_more: bool },
    Receipt { to: Incarnation, sent: u64 },
}

/// What a driver carries from node to node. It is opaque, but can be serialized.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    pub(crate) sender: Incarnation,
    /// The sender's, if it is in a view.
    pub(crate) generation: Generation,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Control(ControlMessage),
    /// The messages are shared, so that the sender can keep them at no cost, in case it must take a reroute.
    Data {
        view: ViewId,
        number: u64,
        messages: Arc<Batch>,
    },
    Reroute {
        view: ViewId,
        reroute: Reroute,
    },
    Flow(Signal),
}

/// Each lane between two nodes is a connection of its own, so that a backlog of data delays no heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    Control,
    Data,
}

impl Packet {
    /// Whether a hot object's next step waits for it.
    pub fn is_awaited(&self) -> bool {
        matches!(&self.body, Body::Data { messages, .. } if messages.is_awaited)
    }

    /// Whether all its messages can be read. A node finds that out as it goes, so only a fuzzer needs to ask.
    pub fn is_legible(&self) -> bool {
        let Body::Data { messages, .. } = &self.body else { return true };
        let mut reader = Batch::clone(messages).read();
        reader.by_ref().for_each(drop);
        !reader.is_garbled
    }

    /// Its packed messages, if it has any, for a fuzzer to mangle.
    pub fn packed_mut(&mut self) -> Option<&mut Vec<u8>> {
        let Body::Data { messages, .. } = &mut self.body else { return None };
        Some(Arc::make_mut(messages).packed_mut()).filter(|packed| !packed.is_empty())
    }

    pub fn lane(&self) -> Lane {
        match self.body {
            Body::Control(_) => Lane::Control,
            Body::Data { .. } | Body::Reroute { .. } | Body::Flow(_) => Lane::Data,
        }
    }
}

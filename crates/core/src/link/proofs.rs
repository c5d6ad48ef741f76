//! Signing what goes by way of a third node, if the driver has given a [`Signer`](crate::Signer).
//!
//! Invariant: a third node can lose, delay or repeat a packet that was given to it, and can make up none.

use super::context::LinkContext;
use crate::types::messages::RelayKind;
use crate::types::{Incarnation, NodeId, Rare, ViewId, wire};
use serde::Serialize;
use serde_bytes::{ByteBuf, Bytes};

/// What a proof covers.
#[derive(Serialize)]
pub(super) struct Statement<'a> {
    pub via: NodeId,
    pub to: NodeId,
    pub subject: Subject,
    pub bytes: &'a Bytes,
}

#[derive(Serialize)]
pub(super) enum Subject {
    Relayed(RelayKind),
    Copy { sender: Incarnation, view: ViewId, number: u64 },
}

impl Statement<'_> {
    pub fn sign(&self, cx: &LinkContext) -> ByteBuf {
        cx.outbox.signer.as_ref().map(|signer| signer.sign(&self.encode())).unwrap_or_default().into()
    }

    pub fn is_from(&self, cx: &mut LinkContext, from: NodeId, proof: &[u8]) -> bool {
        let holds =
            cx.outbox.signer.as_mut().is_none_or(|signer| signer.is_signed_by(from, &self.encode(), proof));
        if !holds {
            cx.reached(Rare::PacketLacksProof);
        }
        holds
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        wire::append(&mut bytes, self);
        bytes
    }
}

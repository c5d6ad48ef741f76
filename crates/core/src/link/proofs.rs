//! Signing what goes by way of a third node, if the driver has given a [`Signer`](crate::Signer).
//!
//! Invariant: a third node can lose, delay or repeat a packet that was given to it, and can make up none.

use super::context::LinkContext;
use crate::table::Map;
use crate::types::messages::{IndirectHeartbeat, RelayKind};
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
    Ask { view: ViewId, number: u64 },
    Heartbeat { term: u64, stamp: u64 },
}

/// The term and stamp of the last indirect heartbeat from each node, by each way. One that is repeated proves no life.
#[derive(Default)]
pub(crate) struct HeardHeartbeats(Map<(NodeId, NodeId), (u64, u64)>);

impl HeardHeartbeats {
    pub fn admit(&mut self, cx: &mut LinkContext, way: NodeId, heartbeat: &IndirectHeartbeat) -> bool {
        let &IndirectHeartbeat { from, term, stamp, ref proof, .. } = heartbeat;
        let is_genuine = self.0.get(&(from, way)).is_none_or(|&last| last < (term, stamp))
            && Statement::heartbeat(from, term, stamp).is_from(cx, from, proof);
        if is_genuine {
            self.0.insert((from, way), (term, stamp));
        }
        is_genuine
    }
}

impl IndirectHeartbeat {
    pub fn signed(cx: &LinkContext, to: NodeId, term: u64, stamp: u64) -> IndirectHeartbeat {
        let proof = Statement::heartbeat(cx.me, term, stamp).sign(cx);
        IndirectHeartbeat { from: cx.me, to, term, stamp, proof }
    }
}

impl Statement<'_> {
    pub fn ask(via: NodeId, to: NodeId, view: ViewId, number: u64) -> Statement<'static> {
        Statement { via, to, subject: Subject::Ask { view, number }, bytes: Bytes::new(&[]) }
    }

    /// It is as true for any receiver and any way. So a leader signs once, however many are silent.
    fn heartbeat(from: NodeId, term: u64, stamp: u64) -> Statement<'static> {
        Statement { via: from, to: from, subject: Subject::Heartbeat { term, stamp }, bytes: Bytes::new(&[]) }
    }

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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Context;
    use crate::types::Time;
    use crate::types::settings::Settings;

    #[test]
    fn an_indirect_heartbeat_counts_once_for_each_way() {
        let mut cx = Context::new(Time(0), Settings::new(NodeId(0), Vec::new()), Incarnation(1), 0);
        let (cx, mut heard) = (&mut cx.for_links(), HeardHeartbeats::default());
        let cases = [(1, 1, 5, true), (1, 1, 5, false), (1, 1, 4, false), (2, 1, 5, true), (1, 2, 0, true)];
        for (way, term, stamp, counts) in cases {
            let heartbeat = IndirectHeartbeat::signed(cx, NodeId(3), term, stamp);
            assert_eq!(heard.admit(cx, NodeId(way), &heartbeat), counts);
        }
    }
}

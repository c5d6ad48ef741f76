//! A home's part: it sends a hub the pieces of some whole epochs, once it has applied the first of them.

use crate::context::Context;
use crate::log::replica::{Replica, Replicas};
use crate::quota::Quota;
use crate::types::messages::{Chunks, Scanning};
use crate::types::recovery_point::before;
use crate::types::view::View;
use crate::types::{Epoch, NodeId, Value};

#[derive(Default)]
pub(in crate::log) struct ChunkFetches {
    /// By hub and first epoch. Each hub limits how many it sends.
    waiting: Vec<(NodeId, Epoch)>,
    quota: Quota,
}

impl ChunkFetches {
    pub fn enqueue(&mut self, hub: NodeId, first: Epoch) {
        self.waiting.push((hub, first));
    }

    pub fn tick(&mut self, cx: &mut Context, view: &View, replicas: &Replicas) {
        if self.waiting.is_empty() {
            return;
        }
        let own = Vec::from_iter(own_shards(cx.me, view, replicas));
        let applied =
            own.iter().map(|shard| if shard.is_complete() { shard.through } else { Epoch(0) }).min();
        let Some(applied) = applied else { return };
        let mut ready = self.waiting.extract_if(.., |&mut (_, first)| first <= applied);
        while self.quota.has_room_for_any(cx)
            && let Some((hub, first)) = ready.next()
        {
            let mut chunks = Chunks { first, through: applied, has_dropped: false, pieces: Vec::new() };
            for shard in &own {
                add_pieces(&mut chunks, shard, super::stretch_bytes(cx) / view.shards.len());
            }
            self.quota.spend(cx, chunks.pieces.len());
            cx.send_now(hub, Scanning::Chunks(Box::new(chunks)));
        }
    }
}

fn own_shards<'a>(node: NodeId, view: &'a View, replicas: &'a Replicas) -> impl Iterator<Item = &'a Replica> {
    let own = view.shards.iter().enumerate().filter(move |(_, shard)| shard.home == node);
    own.filter_map(|(number, _)| replicas.get(number, view.shards.len()))
}

fn add_pieces(chunks: &mut Chunks, shard: &Replica, room: usize) {
    let index = &shard.objects.census.chunks;
    chunks.has_dropped |= index.floor() >= Some(chunks.first);
    let (mut bytes, mut last) = (0, chunks.first);
    for (epoch, object) in index.pieces_from(chunks.first) {
        if chunks.has_dropped || epoch > chunks.through {
            return;
        }
        if bytes >= room && epoch > last {
            chunks.through = before(epoch);
            return;
        }
        let piece: Value = shard.read(object);
        (bytes, last) = (bytes + piece.len(), epoch);
        chunks.pieces.push(piece);
    }
}

//! Walking all objects, page by page, from the homes' tables.
//!
//! ```text
//! asker ─Ask─► its hub ─Read─► home ─Read─► next home, while there is room ─Found─► hub ─Answer─► asker
//! ```
//!
//! Invariant: a page is as fresh as any transaction. The hub picks an epoch that it has not closed yet, and a
//! home answers only once it has applied that epoch. So the page has all that was acknowledged anywhere before it
//! was asked for, and a node that is cut off gets none.
//!
//! A snapshot is the state as of one such epoch. No home can be past it, and from then on each keeps the old
//! values of what is overwritten.
//!
//! The readers of the [feed](super::feed) ask in the same way.

mod home;
mod hub;

use super::chunks::PieceHead;
use super::feed::home::ChunkFetches;
use super::feed::readers::{FeedReader, Horizon, Readers};
use super::replica::{Replica, Replicas};
use super::writer::EpochProgress;
use crate::context::Context;
use crate::types::feed::FeedStatus;
use crate::types::messages::{Question, Scanning, Sought};
use crate::types::scan::Scan;
use crate::types::view::View;
use crate::types::{Epoch, NodeId, Time};
use home::PageReads;
use hub::Walks;

/// A hub's and a home's part in scans, in one view.
#[derive(Default)]
pub(super) struct Scans {
    pub hub: Walks,
    home: PageReads,
    readers: Readers,
    chunk_fetches: ChunkFetches,
    /// The view's first epoch, once it is live.
    pub opening: Epoch,
}

impl Scans {
    /// Only a hub of a live view has `epochs`.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        view: &View,
        replicas: &mut Replicas,
        epochs: Option<EpochProgress>,
        from: NodeId,
        message: Scanning,
    ) {
        let (me, shards) = (cx.me, view.shards.len());
        let own_shards = (0..shards).filter(|&shard| view.shards[shard].home == me);
        match (message, epochs) {
            (
                Scanning::Ask(Question {
                    id, scan: Scan::Changes { topic, after }, max_objects, charge, ..
                }),
                Some(epochs),
            ) => {
                let reader =
                    FeedReader { asker: from, id, topic, most_commits: max_objects, _charge: charge };
                self.readers.ask(cx, view, self.horizon(epochs), reader, after)
            }
            (Scanning::Ask(question), Some(epochs)) => self.hub.enqueue(from, question, epochs.closed),
            (Scanning::WantChunks(first), _) => self.chunk_fetches.enqueue(from, first),
            (Scanning::Chunks(chunks), _) => self.readers.take_chunks(cx, view, self.opening, *chunks),
            (Scanning::Read(read), _) if view.home_of(read.from) == me => {
                if let Sought::Ended { before, .. } = read.sought
                    && let Some(replica) = replicas.get_mut(view.shard_of(read.from), shards)
                {
                    replica.objects.census.expect_sweep(before);
                }
                self.home.enqueue(*read)
            }
            (Scanning::Found(read, page), _) => self.hub.answer(cx, view, &read, page),
            (Scanning::Release(snapshot_id), _) => self.hub.end(cx, view, |number, snapshot| {
                number == snapshot_id && (snapshot.asker == from || !from.is_seat())
            }),
            (Scanning::BeginSnapshot(snapshot_id, epoch), _) => own_shards.for_each(|shard| {
                let replica = replicas.get_mut(shard, shards);
                replica
                    .into_iter()
                    .for_each(|replica| replica.begin_snapshot(cx, (from, snapshot_id), epoch));
            }),
            (Scanning::EndSnapshot(snapshot_id), _) => own_shards.for_each(|shard| {
                let replica = replicas.get_mut(shard, shards);
                replica.into_iter().for_each(|replica| replica.end_snapshot(cx, (from, snapshot_id)));
            }),
            (Scanning::Ask(_) | Scanning::Read(_), _) => {
                cx.protocol_violation("a scan came to the wrong node")
            }
        }
    }

    /// Only on a hub of a live view.
    pub fn tick(
        &mut self,
        cx: &mut Context,
        view: &View,
        replicas: &Replicas,
        epochs: EpochProgress,
    ) -> Time {
        self.home.tick(cx, view, replicas);
        self.chunk_fetches.tick(cx, view, replicas);
        self.hub.tick(cx, view, epochs.closed).min(self.readers.tick(cx, view, self.horizon(epochs)))
    }

    pub fn wants_epoch(&self, closed: Epoch) -> bool {
        self.hub.wanted > closed || self.readers.wants_epoch(closed)
    }

    pub fn feed_status<'a>(&self, now: Time, shards: impl Iterator<Item = &'a Replica>) -> FeedStatus {
        let (readers, lag_ms) = self.readers.status(now);
        let mut status = FeedStatus { readers, lag_ms, ..FeedStatus::default() };
        for shard in shards {
            let index = &shard.objects.census.chunks;
            let oldest =
                index.pieces_from(Epoch(0)).next().and_then(|(_, id)| PieceHead::of(&shard.read(id)));
            status.oldest = status.oldest.into_iter().chain(oldest.map(|head| head.date)).min();
            status.kept_bytes += index.kept_bytes();
        }
        status
    }

    fn horizon(&self, EpochProgress { closed, durable, .. }: EpochProgress) -> Horizon {
        Horizon { opening: self.opening, closed, durable }
    }
}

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

mod home;
mod hub;

use super::replica::Replicas;
use crate::context::Context;
use crate::types::messages::{Scanning, Sought};
use crate::types::view::View;
use crate::types::{Epoch, NodeId, Time};
use home::PageReads;
use hub::Walks;

/// A hub's and a home's part in scans, in one view.
#[derive(Default)]
pub(super) struct Scans {
    pub hub: Walks,
    home: PageReads,
}

impl Scans {
    /// `closed` is the last epoch that this node has closed, if it is a hub of a live view.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        view: &View,
        replicas: &mut Replicas,
        closed: Option<Epoch>,
        from: NodeId,
        message: Scanning,
    ) {
        let (me, shards) = (cx.me, view.shards.len());
        let own_shards = (0..shards).filter(|&shard| view.shards[shard].home == me);
        match (message, closed) {
            (Scanning::Ask(question), Some(closed)) => self.hub.enqueue(from, question, closed),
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
                    .for_each(|replica| replica.begin_snapshot((from, snapshot_id), epoch, shards));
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
    pub fn tick(&mut self, cx: &mut Context, view: &View, replicas: &Replicas, closed: Epoch) -> Time {
        self.home.tick(cx, view, replicas);
        self.hub.tick(cx, view, closed)
    }
}

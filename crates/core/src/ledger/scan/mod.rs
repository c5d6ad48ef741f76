//! Walking all objects, page by page, from the homes' tables.
//!
//! ```text
//! asker ─Ask─► its hub ─Read─► home ─Read─► the next home, while the page has room ─Found─► hub ─Answer─► asker
//! ```
//!
//! Invariant: a page is as fresh as any transaction. The hub picks a round that it has not closed yet, and a home
//! answers only once that round is durable. So the page has all that was acknowledged anywhere before it was
//! asked for, and a node that is cut off gets none.
//!
//! A snapshot is the state as of one such round. No home can be past it, and from then on each keeps the old
//! values of what is overwritten.

mod asker;
mod home;
mod hub;

pub(crate) use asker::Asker;

use super::message::Scanning;
use super::replica::Replicas;
use crate::io::Io;
use crate::views::View;
use crate::{NodeId, ObjectId, Round, Time, Value};
use serde::{Deserialize, Serialize};

/// A walk over all objects, page by page. Harbor's internal objects are left out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scan {
    /// Goes on from a cursor (0 at first) on any node, in any view. It returns every object that exists throughout.
    Live { cursor: u64 },
    /// Starts a walk over one consistent state.
    Snapshot,
    /// Goes on with a `Snapshot`, from the cursor of its last page.
    SnapshotFrom { cursor: u64 },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub objects: Vec<(ObjectId, Value)>,
    /// `None` at the end.
    pub cursor: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanFailure {
    /// This node is cut off, and fails its transactions too.
    Unavailable,
    /// The snapshot ended with the view, with the link to the hub, or by lying idle. Take a new one.
    SnapshotLost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScanId(pub u64);

/// A hub's and a home's part in scans, in one view.
#[derive(Default)]
pub(super) struct Scans {
    pub hub: hub::Walks,
    home: home::Reads,
}

impl Scans {
    /// `closed` is the last round that this node has closed, if it is a hub of a live view.
    pub fn receive(
        &mut self,
        io: &mut Io,
        view: &View,
        replicas: &mut Replicas,
        closed: Option<Round>,
        from: NodeId,
        message: Scanning,
    ) {
        let (me, shards) = (io.me, view.shards.len());
        let own_shards = (0..shards).filter(|&shard| view.shards[shard].home == me);
        match (message, closed) {
            (Scanning::Ask(question), Some(closed)) => self.hub.enqueue(from, question, closed),
            (Scanning::Read(read), _) if view.home_of(read.from) == me => self.home.enqueue(*read),
            (Scanning::Found(read, page), _) => self.hub.answer(io, view, &read, page),
            (Scanning::Release(pin), _) => self.hub.end(io, view, |number, _| number == pin),
            (Scanning::Pin(pin, round), _) => own_shards.for_each(|shard| {
                let replica = replicas.get_mut(shard, shards);
                replica.into_iter().for_each(|replica| replica.pin((from, pin), round, shards));
            }),
            (Scanning::Unpin(pin), _) => own_shards.for_each(|shard| {
                let replica = replicas.get_mut(shard, shards);
                replica.into_iter().for_each(|replica| replica.unpin(io, (from, pin)));
            }),
            (Scanning::Ask(_) | Scanning::Read(_), _) => io.nonsense("a scan came to the wrong node"),
        }
    }

    /// Only on a hub of a live view.
    pub fn tick(&mut self, io: &mut Io, view: &View, replicas: &Replicas, closed: Round) -> Time {
        self.home.tick(io, view, replicas);
        self.hub.tick(io, view, closed)
    }
}

/// A snapshot's cursor is its number at the hub, and a count of its pages, so that a stale one is refused.
fn snapshot_cursor(pin: u32, pages: u32) -> u64 {
    u64::from(pin) << 32 | u64::from(pages)
}

fn pin_of(cursor: u64) -> u32 {
    (cursor >> 32) as u32
}

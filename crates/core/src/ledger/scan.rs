//! Walking all objects, page by page, from the homes' tables.
//!
//! A snapshot is the state as of one round. The asker's hub picks a round that it has not closed yet, so no
//! home can be past it, and from then on each home keeps the old values of what is overwritten.

use super::hub_of;
use super::message::{Read, Scanning};
use super::objects::{PageSize, range_of};
use super::replica::Replicas;
use crate::io::Io;
use crate::views::View;
use crate::{Effect, NodeId, ObjectId, Round, Time, Value};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

const PAGE_BYTES: usize = 1 << 20;
/// Snapshots of one cell, and reads waiting at one home, at most.
const MAX_WALKS: usize = 16;
const MAX_READS: usize = 1024;
/// A snapshot that is left alone for this long is dropped.
const WALK_IDLE: Duration = Duration::from_secs(60);

/// A walk over all objects, page by page. Harbor's internal objects are left out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scan {
    /// Goes on from a cursor (0 at first) on any node, in any view. It returns every object that exists
    /// throughout, at least as fresh as what this node had acknowledged when it asked.
    Live { cursor: u64 },
    /// Starts a walk over one consistent state, which includes all that this node has acknowledged.
    Snapshot,
    /// Goes on with a `Snapshot`, from the cursor of its last page.
    SnapshotFrom { cursor: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub objects: Vec<(ObjectId, Value)>,
    /// `None` at the end.
    pub cursor: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScanId(pub u64);

/// One node's part in scans, in one view.
#[derive(Default)]
pub(super) struct Scans {
    /// Its own questions, oldest first, and when to give each up.
    asked: BTreeMap<ScanId, Time>,
    /// As a hub, the snapshots of its cell.
    walks: BTreeMap<u32, Walk>,
    /// As a home, reads that wait for a round, and the hubs that they came from.
    reads: Vec<(NodeId, Box<Read>)>,
}

struct Walk {
    round: Round,
    next: ObjectId,
    /// Pages so far. A cursor is the walk's number and this, so a stale one is refused.
    pages: u32,
    expires: Time,
}

/// How far a hub of a live view has come.
#[derive(Clone, Copy)]
pub(super) struct Rounds {
    pub durable: Round,
    pub closed: Round,
}

impl Scans {
    pub fn ask(&mut self, io: &mut Io, view: &View, id: ScanId, scan: Scan, max_objects: usize) {
        self.asked.insert(id, io.now + io.settings.timing.give_up_after);
        io.send_now(hub_of(view, io.me), Scanning::Ask { id, scan, max_objects });
    }

    pub fn fail_all(&mut self, io: &mut Io) {
        io.effects.extend(std::mem::take(&mut self.asked).into_keys().map(|id| Effect::Page(id, None)));
    }

    pub fn waits_for_round_after(&self, closed: Round) -> bool {
        self.walks.values().any(|walk| walk.round > closed)
    }

    pub fn receive(
        &mut self,
        io: &mut Io,
        view: &View,
        replicas: &mut Replicas,
        rounds: Option<Rounds>,
        from: NodeId,
        message: Scanning,
    ) {
        let me = io.me;
        let own_shards = (0..view.shards.len()).filter(|&shard| view.shards[shard].home == me);
        match message {
            Scanning::Ask { id, scan, max_objects } => {
                match rounds.and_then(|rounds| self.locate(io, view, rounds, scan)) {
                    Some((start, after, pin)) => {
                        let read = Box::new(Read { asker: from, id, from: start, max_objects, after, pin });
                        io.send_now(view.home_of(start), Scanning::Read(read));
                    }
                    None => io.send_now(from, Scanning::Answer(id, None)),
                }
            }
            Scanning::Read(read) if self.reads.len() < MAX_READS && view.home_of(read.from) == me => {
                self.reads.push((from, read));
            }
            Scanning::Read(read) => io.send_now(from, Scanning::Found(read, None)),
            Scanning::Found(read, page) => {
                let page = page.and_then(|page| self.turn_page(io, view, &read, page));
                io.send_now(read.asker, Scanning::Answer(read.id, page));
            }
            Scanning::Answer(id, page) => {
                io.effects.extend(self.asked.remove(&id).map(|_| Effect::Page(id, page.map(|page| *page))));
            }
            Scanning::Pin(pin, round) => own_shards.for_each(|shard| {
                let replica = replicas.get_mut(shard, view.shards.len());
                replica.into_iter().for_each(|replica| replica.pin((from, pin), round, view.shards.len()));
            }),
            Scanning::Unpin(pin) => own_shards.for_each(|shard| {
                let replica = replicas.get_mut(shard, view.shards.len());
                replica.into_iter().for_each(|replica| replica.unpin(io, (from, pin)));
            }),
        }
    }

    /// Only in a live view.
    pub fn tick(&mut self, io: &mut Io, view: &View, replicas: &Replicas) -> Time {
        for (hub, read) in std::mem::take(&mut self.reads) {
            match read_page(view, replicas, hub, &read) {
                Some(page) => io.send_now(hub, Scanning::Found(read, page.map(Box::new))),
                None => self.reads.push((hub, read)),
            }
        }
        while let Some(entry) = self.asked.first_entry().filter(|entry| *entry.get() <= io.now) {
            io.effects.push(Effect::Page(entry.remove_entry().0, None));
        }
        while let Some((&pin, _)) = self.walks.iter().find(|(_, walk)| walk.expires <= io.now) {
            self.end_walk(io, view, pin);
        }
        let deadlines =
            self.walks.values().map(|walk| walk.expires).chain(self.asked.values().next().copied());
        deadlines.min().unwrap_or(Time::NEVER)
    }

    /// Where the page begins, the round that it must reflect, and its snapshot if any.
    fn locate(
        &mut self,
        io: &mut Io,
        view: &View,
        rounds: Rounds,
        scan: Scan,
    ) -> Option<(ObjectId, Round, Option<u32>)> {
        match scan {
            Scan::Live { cursor } => Some((ObjectId(cursor), rounds.durable, None)),
            Scan::Snapshot => {
                // Random, so that a cursor from another view finds nothing.
                let (pin, round) = (io.rng.u32(1..), rounds.closed.next());
                if self.walks.len() >= MAX_WALKS || self.walks.contains_key(&pin) {
                    return None;
                }
                self.walks
                    .insert(pin, Walk { round, next: ObjectId(0), pages: 0, expires: io.now + WALK_IDLE });
                view.cells.iter().for_each(|cell| io.send(cell.hub, Scanning::Pin(pin, round)));
                Some((ObjectId(0), round, Some(pin)))
            }
            Scan::SnapshotFrom { cursor } => {
                let pin = (cursor >> 32) as u32;
                let walk = self.walks.get(&pin).filter(|walk| walk.pages == cursor as u32)?;
                Some((walk.next, walk.round, Some(pin)))
            }
        }
    }

    /// Gives a snapshot's page the cursor of its walk, in place of the next id.
    fn turn_page(&mut self, io: &mut Io, view: &View, read: &Read, mut page: Box<Page>) -> Option<Box<Page>> {
        let Some(pin) = read.pin else { return Some(page) };
        let walk = self.walks.get_mut(&pin).filter(|walk| walk.next == read.from)?;
        match &mut page.cursor {
            Some(cursor) => {
                (walk.next, walk.pages, walk.expires) =
                    (ObjectId(*cursor), walk.pages.wrapping_add(1), io.now + WALK_IDLE);
                *cursor = u64::from(pin) << 32 | u64::from(walk.pages);
            }
            None => self.end_walk(io, view, pin),
        }
        Some(page)
    }

    fn end_walk(&mut self, io: &mut Io, view: &View, pin: u32) {
        self.walks.remove(&pin);
        view.cells.iter().for_each(|cell| io.send(cell.hub, Scanning::Unpin(pin)));
    }
}

/// `None` if the table has not come far enough yet; `Some(None)` if the snapshot is gone.
fn read_page(view: &View, replicas: &Replicas, hub: NodeId, read: &Read) -> Option<Option<Page>> {
    let (shard, shards) = (view.shard_of(read.from), view.shards.len());
    let replica = replicas.get(shard, shards).filter(|replica| replica.through >= read.after)?;
    let (end, size) =
        (*range_of(shard, shards).end(), PageSize { objects: read.max_objects, bytes: PAGE_BYTES });
    Some(replica.page(read.from..=end, size, read.pin.map(|pin| (hub, pin))).map(|(mut objects, next)| {
        objects.retain(|(object, _)| !object.is_internal());
        Page { objects, cursor: next.map(|next| next.0).or(end.0.checked_add(1)) }
    }))
}

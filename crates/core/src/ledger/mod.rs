//! The ledger: every round, erasure-coded over all members.
//!
//! ```text
//! hubs ─Closed─► home ─Piece─► hubs ─Store─► members ─Stored─► hubs ─Counts─► hubs
//!                  └─Block─► deputy
//! ```
//!
//! With N members and f = ⌊(N-1)/2⌋, a [`home`] codes each round's block of its shard into N fragments, any k
//! of which rebuild it. Each [`hub`] bundles its members' fragments, each member's [`keeper`] syncs its
//! bundle, and the round is durable once k + f have: lose any f, and k remain. Checkpoints are ordinary writes
//! in the same log. Every view begins with [`recovery`], which decides what counts of the views before.

mod block;
mod code;
mod deputy;
mod history;
mod home;
mod hub;
mod keeper;
mod message;
mod objects;
mod recovery;
mod replica;
mod scan;
mod steward;
mod store;

pub use history::{Cut, History};
pub(crate) use message::{Message, Write};
pub(crate) use scan::Asker;
pub use scan::{Page, Scan, ScanFailure, ScanId};

use crate::disk::{File, OpId};
use crate::inspect::Holdings;
use crate::io::Io;
use crate::views::View;
use crate::{NodeId, ObjectId, Round, Time, Value};
use deputy::Deputy;
use history::Tag;
use keeper::Keeper;
use recovery::Coordinator;
use replica::Replicas;
use scan::Scans;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use steward::Steward;

/// What all disks together should be given in one round, at most, and what one should.
const CLUSTER_ROUND_BYTES: usize = 128 << 20;
const MEMBER_ROUND_BYTES: usize = 2 << 20;

pub(crate) struct Ledger {
    keeper: Keeper,
    replicas: Replicas,
    roles: Option<Roles>,
}

/// All that ends with the view.
struct Roles {
    view: Arc<View>,
    live: bool,
    /// On the root, until it has a cut.
    coordinator: Option<Box<Coordinator>>,
    /// On a hub.
    steward: Option<Box<Steward>>,
    deputy: Deputy,
    scans: Scans,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Whether it holds every needed fragment that it may ever have acknowledged.
    pub whole: bool,
    pub watermark: Round,
    pub k: usize,
    pub disk_bytes: u64,
    /// Since the start: how much the scrub has read back, and how many bundles were found damaged.
    pub scrubbed_bytes: u64,
    pub damaged_bundles: u64,
    /// What it holds as a home.
    pub objects: u64,
    pub object_bytes: u64,
    /// In plain words, why recovery or the log is stuck or throttled, and what to do about it.
    pub trouble: Option<String>,
}

impl Ledger {
    pub fn new(io: &mut Io, files: &[(File, u64)]) -> Ledger {
        Ledger { keeper: Keeper::new(io, files), replicas: Replicas::default(), roles: None }
    }

    /// Seals older views and starts recovery, which ends in [`Ledger::take_cut`] on one node.
    pub fn enter(&mut self, io: &mut Io, view: &Arc<View>) {
        if let Some(progress) = self.roles.take().and_then(|old| old.steward?.hub.progress()) {
            self.keeper.note(progress);
        }
        let (live, durable) =
            view.previous.as_ref().map(|cut| (cut.history.tag(), cut.progress().durable)).unwrap_or_default();
        self.replicas.settle(io, live, durable);
        self.keeper.enter(io, view);
        let cell = view.cells.iter().position(|cell| cell.hub == io.me);
        self.roles = Some(Roles {
            view: view.clone(),
            live: false,
            coordinator: (view.root == io.me).then(Box::default),
            steward: cell.map(|cell| Box::new(Steward::new(io, view, cell))),
            deputy: Deputy::default(),
            scans: Scans::default(),
        });
    }

    pub fn is_whole(&self) -> bool {
        self.keeper.is_whole()
    }

    /// Whether, since the last call, the hub has welcomed this node, or said that recovery is making headway.
    /// A recovery that waits, refuses or is stuck says nothing.
    pub fn take_word_from_hub(&mut self) -> bool {
        self.keeper.take_word_from_hub()
    }

    pub fn take_cut(&mut self) -> Option<Cut> {
        let roles = self.roles.as_mut()?;
        let cut = roles.coordinator.as_ref()?.cut(&roles.view)?;
        roles.coordinator = None;
        Some(cut)
    }

    /// From here on, a home can [`Ledger::read`] its shards. Its messages may arrive before this call.
    /// Returns false if the cut is not one that this view's recovery could have made.
    pub fn go_live(&mut self, io: &mut Io, cut: &Cut) -> bool {
        let Some(roles) = self.roles.as_mut().filter(|roles| roles.could_have_made(cut)) else {
            return false;
        };
        roles.live = true;
        self.keeper.go_live(cut);
        let (me, shards) = (io.me, &roles.view.shards);
        self.replicas.retain(io, |shard, count, _| {
            count == shards.len() && (shards[shard].home == me || shards[shard].deputy == Some(me))
        });
        if let Some(steward) = &mut roles.steward {
            steward.go_live(io, &roles.view, &mut self.replicas, cut);
        }
        true
    }

    pub fn receive(&mut self, io: &mut Io, from: NodeId, message: Message) {
        let Some(Roles { view, coordinator, steward, deputy, scans, .. }) = &mut self.roles else { return };
        let replicas = &mut self.replicas;
        match (message, steward) {
            (Message::Member(message), _) => self.keeper.receive(io, from, message),
            (Message::Deputy(message), _) => deputy.receive(io, view, replicas, from, message),
            (Message::Root(message), _) => {
                if let Some(coordinator) = coordinator {
                    coordinator.receive(io, view, from, message);
                }
            }
            (Message::Scan(message), steward) => {
                let closed = steward.as_ref().and_then(|steward| Some(steward.rounds()?.closed));
                scans.receive(io, view, replicas, closed, from, message);
            }
            (Message::Copy(request), _) => {
                let copied = replicas.copy(io, view.shards.len(), &request);
                io.send_now(from, copied);
            }
            (Message::Copied(copied), _)
                if view.shards.get(copied.shard).is_some_and(|shard| shard.home != io.me) =>
            {
                deputy.copied(io, view, replicas, *copied);
            }
            (message, Some(steward)) => steward.receive(io, view, replicas, from, message),
            (_, None) => {}
        }
    }

    /// Messages to or from `peer` may have been lost. If both hold roles, the node ends the view itself.
    pub fn link_broken(&mut self, io: &mut Io, peer: NodeId) {
        let Some(roles) = &mut self.roles else { return };
        self.keeper.link_broken(io, peer);
        if let Some(steward) = &mut roles.steward {
            steward.hub.link_broken(io, peer);
        }
        roles.scans.hub.end(io, &roles.view, |_, snapshot| snapshot.asker == peer);
    }

    pub fn disk_done(&mut self, io: &mut Io, op: OpId, data: Vec<u8>) {
        self.keeper.disk_done(io, op, &data);
    }

    /// Called after every batch of inputs, so it must be cheap. Returns when it next needs a call.
    pub fn tick(&mut self, io: &mut Io) -> Time {
        let mut wake = self.keeper.tick(io, &self.replicas);
        let Some(Roles { view, live, coordinator, steward, deputy, scans }) = &mut self.roles else {
            return wake;
        };
        if let Some(coordinator) = coordinator {
            wake = wake.min(coordinator.tick(io, view));
        }
        if let Some(steward) = steward {
            wake = wake.min(steward.tick(io, view, &mut self.replicas, self.keeper.store()));
        }
        if *live {
            wake = wake.min(deputy.tick(io, view));
        }
        if let Some(rounds) = steward.as_ref().and_then(|steward| steward.rounds()) {
            wake = wake.min(scans.tick(io, view, &self.replicas, rounds.closed));
        }
        wake
    }

    /// On a hub: every round through this one is durable, and applied to this node's shards.
    pub fn watermark(&self) -> Round {
        self.steward().and_then(Steward::rounds).map_or(Round(0), |rounds| rounds.durable)
    }

    /// On a hub: whether the ledger wants another round for its own upkeep, though no transaction does.
    pub fn wants_round(&self) -> bool {
        let Some((roles, steward)) = self.roles.as_ref().zip(self.steward()) else { return false };
        steward.wants_round() || steward.rounds().is_some_and(|rounds| roles.scans.hub.wanted > rounds.closed)
    }

    /// On a hub: whether some home is over `Settings::memory_limit`.
    pub fn memory_full(&self) -> bool {
        self.steward().is_some_and(|steward| steward.hub.cluster().full)
    }

    /// On a home: the object as of the watermark.
    pub fn read(&self, object: ObjectId) -> Value {
        let view = &self.roles.as_ref().filter(|roles| roles.live).expect("reads wait for a live view").view;
        let replica = self.replicas.get(view.shard_of(object), view.shards.len());
        replica.expect("only an object's home reads it").read(object)
    }

    pub fn status(&self) -> Status {
        let store = self.keeper.store();
        let tables = self.roles.as_ref().zip(self.steward());
        let (objects, object_bytes) =
            tables.map(|(roles, steward)| steward.size(&roles.view, &self.replicas)).unwrap_or_default();
        Status {
            whole: self.keeper.is_whole(),
            watermark: self.watermark().max(store.progress().durable),
            k: self.roles.as_ref().map_or(0, |roles| roles.view.k),
            disk_bytes: store.disk_bytes(),
            scrubbed_bytes: store.scrubbed_bytes(),
            damaged_bundles: store.damaged_bundles(),
            objects,
            object_bytes,
            trouble: self.roles.as_ref().and_then(Roles::trouble),
        }
    }

    pub fn holdings(&self) -> Holdings {
        self.keeper.holdings()
    }

    fn steward(&self) -> Option<&Steward> {
        self.roles.as_ref()?.steward.as_deref()
    }
}

impl Roles {
    fn could_have_made(&self, cut: &Cut) -> bool {
        let ready = self.steward.as_ref().is_none_or(|steward| steward.is_ready());
        ready && Tag::of(&self.view) == cut.history.tag()
    }

    fn trouble(&self) -> Option<String> {
        let recovery = self.coordinator.as_ref().and_then(|coordinator| coordinator.trouble());
        recovery.or_else(|| self.steward.as_ref()?.trouble(&self.view))
    }
}

/// How many bytes of writes one hub should put in one round. With a bare majority every member stores
/// everything, and this is the throttle.
pub(crate) fn round_allowance(view: &View) -> usize {
    (CLUSTER_ROUND_BYTES / view.members.len()).min(MEMBER_ROUND_BYTES) * view.k / view.cells.len()
}

/// The hub that a node deals with. One that this view removes is in no cell, but may hold needed fragments.
fn hub_of(view: &View, member: NodeId) -> NodeId {
    view.cells[view.cell_of(member).unwrap_or(usize::from(member.0) % view.cells.len())].hub
}

/// How much one member reads, writes or sends in one step of bulk work.
fn batch_bytes(io: &Io) -> usize {
    (io.settings.limits.segment_bytes as usize / 8).max(1)
}

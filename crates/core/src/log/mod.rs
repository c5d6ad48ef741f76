//! The log: every epoch, erasure-coded over all members.
//!
//! ```text
//! hub ─CellFragments─► hubs ─Store─► members ─Stored─► hubs ─Counts─► hubs
//!    └────Closed─────► homes ─Update─► standbys
//! ```
//!
//! With N members and f = ⌊(N-1)/2⌋, each hub codes its own writes of an epoch into N fragments, any k of which
//! rebuild them. Each [`fanout`] batches its members' fragments, each member's [`server`] syncs its fragment
//! batch, and the epoch is durable once k + ⌊N/2⌋ have: lose any f, and k remain. Meanwhile each [`home`] merges the
//! writes to its shards, and applies them once they are durable. Checkpoints go in the same log. Every view
//! begins with [`recovery`], which decides what counts of the views before. Members that share a disk may have one of
//! them write for all, in a [store](shared).

mod appointment;
mod block;
mod census;
mod chunks;
mod code;
mod coverage;
mod echoes;
mod epochs;
mod fanout;
mod feed;
mod fragments;
mod home;
mod hub_link;
mod marking;
mod objects;
mod reads;
mod recovery;
mod repair;
mod replica;
pub mod salvage;
mod scan;
mod scatter;
mod server;
mod shared;
mod space;
mod standby;
mod store;
mod writer;

pub use code::prepare_coding;
pub(crate) use epochs::Epochs;
pub(crate) use space::Room;

use crate::context::Context;
use crate::types::disk::{File, NO_ROOM, OpId};
use crate::types::inspect::{DiskAtRest, Holdings, LogStatus};
use crate::types::messages::{Lineage, LogMessage};
use crate::types::recovery_point::{RecoveryPoint, ViewTag};
use crate::types::trouble::Trouble;
use crate::types::view::View;
use crate::types::witness::Witness;
use crate::types::{Epoch, NodeId, ObjectId, Time, Value, ViewId};
use recovery::RecoveryCoordinator;
use replica::Replicas;
use salvage::SavedTables;
use scan::Scans;
use server::LogServer;
use shared::Keeper;
use standby::Standby;
use std::collections::BTreeMap;
use std::sync::Arc;
use writer::LogWriter;

/// What all disks together should be given in one epoch, at most, and what one should.
const CLUSTER_EPOCH_BYTES: usize = 128 << 20;
const MEMBER_EPOCH_BYTES: usize = 2 << 20;

pub(crate) struct Log {
    server: LogServer,
    replicas: Replicas,
    roles: Option<LogRoles>,
    /// While this node writes its store.
    keeper: Option<Box<Keeper>>,
    candidacy: appointment::Candidacy,
    /// Such writes that have outlasted their tenures, with when they began. They show that the disk hangs.
    old_packs: Vec<(OpId, Time)>,
    /// Why this node, as the root of that view, refused a rewrite. It says so in the next view too, which does without.
    lack_of_room: Option<(Arc<View>, Trouble)>,
    /// On a hub: the size of all shards, when it last knew. `None` until that is over a segment's.
    pub data_bytes: Option<u64>,
}

/// The state that ends with the view.
struct LogRoles {
    view: Arc<View>,
    live: bool,
    /// On the root, until the view is live and every shard is rebuilt.
    coordinator: Option<Box<RecoveryCoordinator>>,
    /// Only on a hub.
    writer: Option<Box<LogWriter>>,
    standby: Standby,
    scans: Scans,
}

impl Log {
    pub fn new(cx: &mut Context, files: &[(File, u64)]) -> Log {
        Log {
            server: LogServer::new(cx, files),
            replicas: Replicas::default(),
            roles: None,
            keeper: None,
            candidacy: Default::default(),
            old_packs: Vec::new(),
            lack_of_room: None,
            data_bytes: None,
        }
    }

    /// Seals older views and starts recovery, which ends in [`Log::take_recovery_point`] on one node.
    pub fn enter(&mut self, cx: &mut Context, view: &Arc<View>, disk_is_new: bool) {
        self.dismiss_keeper();
        self.lack_of_room.take_if(|(refused, _)| view.id.0 > refused.id.0 + 1);
        let (live, durable) = view
            .previous
            .as_ref()
            .map(|recovery_point| (recovery_point.history.tag(), recovery_point.progress().durable))
            .unwrap_or_default();
        let old = self.roles.take().and_then(|old| Some((ViewTag::of(&old.view), old.writer?)));
        old.iter().filter_map(|(_, writer)| writer.fanout.progress()).for_each(|it| self.server.note(it));
        let closed =
            old.filter(|(tag, _)| *tag == live).and_then(|(_, writer)| Some(writer.epochs()?.closed));
        self.replicas.settle(cx, live, durable);
        self.replicas.split(cx, view.shards.len());
        recovery::clean_end::tell_root(cx, view, &self.replicas, closed, self.server.store().progress());
        self.server.enter(cx, view, disk_is_new, self.candidacy.prepared());
        let cell = view.cell_of_hub(cx.me);
        self.roles = Some(LogRoles {
            view: view.clone(),
            live: false,
            coordinator: (view.root == cx.me).then(Box::default),
            writer: cell.map(|cell| Box::new(LogWriter::new(cx, view, cell))),
            standby: Standby::new(cx, view),
            scans: Scans::default(),
        });
    }

    /// Once nobody is joining or leaving, no room is needed for that. It is dear to find out.
    pub fn review_lack_of_room(&mut self, members_are_settled: impl FnOnce() -> bool) {
        self.lack_of_room.take_if(|(refused, _)| refused.changes_members() && members_are_settled());
    }

    /// When each began, if it is under way: a write or the wait for room, a read that is waited for, and a keeper's write.
    pub fn operations_began(&self, cx: &Context) -> [Option<Time>; 3] {
        let pack = self.old_packs.first().copied().or_else(|| self.keeper.as_ref()?.write_under_way());
        [
            self.server.store().is_full_since().or(cx.sync_timer.began()),
            self.server.read_began(),
            pack.map(|(_, began)| began),
        ]
    }

    pub fn is_loading(&self) -> bool {
        !self.server.store().is_loaded()
    }

    pub fn is_caught_up(&self) -> bool {
        self.server.is_caught_up()
    }

    /// Its view, once it has all the tables of which it is the standby.
    pub fn warm_in(&self) -> ViewId {
        self.roles.as_ref().filter(|roles| !roles.standby.is_copying()).map_or(ViewId(0), |it| it.view.id)
    }

    pub fn is_damaged(&self) -> bool {
        self.server.damaged().is_some()
    }

    /// `None` until the marks have been read, or the log, if that may say more.
    pub fn witness(&self, cx: &Context) -> Option<Witness> {
        self.server.store().witness(cx)
    }

    pub fn lacks_epoch(&self) -> bool {
        self.server.lacks_epoch()
    }

    /// Whether, since the last call, the hub has answered this node's hello, or said that recovery is making
    /// progress. A recovery that waits, refuses or is stuck says nothing.
    pub fn take_word_from_hub(&mut self) -> bool {
        self.server.take_word_from_hub()
    }

    /// Whether a long load has got further since the last call. It says so once in a timeout at most.
    pub fn take_headway_of_load(&mut self) -> bool {
        self.server.take_headway_of_load()
    }

    pub fn take_recovery_point(&mut self, cx: &mut Context) -> Option<RecoveryPoint> {
        let roles = self.roles.as_mut()?;
        roles.coordinator.as_mut()?.take_recovery_point(cx, &roles.view)
    }

    /// From here on, a home can [`Log::read`] its shards. Its messages may arrive before this call. It changes nothing that
    /// a later recovery needs. Returns false if the recovery point is not one that this view's recovery could have made.
    pub fn serve(&mut self, cx: &mut Context, recovery_point: &RecoveryPoint) -> bool {
        let Some(roles) = self.roles.as_mut().filter(|roles| roles.could_have_made(recovery_point)) else {
            return false;
        };
        roles.scans.opening = recovery_point.first_epoch;
        if let Some(writer) = &mut roles.writer {
            writer.serve(cx, &roles.view, &mut self.replicas, recovery_point.first_epoch);
        }
        true
    }

    /// Once it [serves](Log::serve), and the point is committed.
    pub fn go_live(&mut self, cx: &mut Context, recovery_point: &RecoveryPoint) {
        let Some(roles) = &mut self.roles else { return };
        roles.live = true;
        self.lack_of_room.take_if(|_| recovery::rewrite::is_possible(&roles.view));
        self.server.go_live(cx.me, recovery_point);
        let (me, shards) = (cx.me, &roles.view.shards);
        self.replicas.retain(cx, |shard, count, _| {
            count == shards.len() && (shards[shard].home == me || shards[shard].standby == Some(me))
        });
        if let Some(span) = recovery_point.history.view_spans.last() {
            self.replicas.go_live(span);
        }
        roles.writer.iter_mut().for_each(|writer| writer.go_live(cx, &roles.view, recovery_point));
        self.take_up_keeping(cx);
    }

    pub fn is_live(&self) -> bool {
        self.roles.as_ref().is_some_and(|roles| roles.live)
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: LogMessage) {
        let Some(LogRoles { view, coordinator, writer, standby, scans, .. }) = &mut self.roles else {
            return;
        };
        let replicas = &mut self.replicas;
        match (message, writer) {
            (LogMessage::Member(message), _) => self.server.receive(cx, view, from, message),
            (LogMessage::Repair(message), _) => self.server.take_repairing(cx, from, *message),
            (LogMessage::Keeper(order), _) if from == hub_of(view, cx.me) => self.obey(cx, from, *order),
            (LogMessage::Standby(message), _) => standby.receive(cx, view, replicas, from, message),
            (LogMessage::Root(message), _) => {
                if let Some(coordinator) = coordinator {
                    coordinator.receive(cx, view, from, message);
                }
            }
            (LogMessage::Scan(message), writer) => {
                let epochs = writer.as_ref().and_then(|writer| writer.epochs());
                scans.receive(cx, view, replicas, epochs, from, message);
            }
            (LogMessage::Copy(request), _) => {
                let copied = replicas.copy(cx, view.shards.len(), &request);
                cx.send_now(from, copied);
            }
            (LogMessage::Copied(copied), _)
                if view.shards.get(copied.shard).is_some_and(|shard| shard.home != cx.me) =>
            {
                standby.copied(cx, view, replicas, *copied);
            }
            (LogMessage::FileSystem(id), Some(writer)) => writer.fanout.note_file_system(cx, from, id),
            (LogMessage::FileSystems(found), _) if view.is_hub(from) => {
                cx.disk_space.note_file_systems(&found, |node| view.cell_of(node).is_some())
            }
            (message, Some(writer)) => writer.receive(cx, view, replicas, from, message),
            (_, None) => {}
        }
    }

    /// Messages to or from `peer` may have been lost. If the view needs both, the node ends the view itself.
    pub fn link_broken(&mut self, cx: &mut Context, peer: NodeId) {
        let Some(roles) = &mut self.roles else { return };
        self.server.link_broken(cx, peer);
        roles.standby.link_broken(cx, &roles.view, peer);
        if let Some(writer) = &mut roles.writer {
            writer.fanout.link_broken(cx, &roles.view, peer);
        }
        roles.scans.hub.drop_all_of(cx, &roles.view, peer);
    }

    pub fn note_deaf_member(&mut self, member: NodeId) {
        if let Some(LogRoles { writer: Some(writer), .. }) = &mut self.roles {
            writer.fanout.note_deaf_member(member);
        }
    }

    pub fn disk_done(&mut self, cx: &mut Context, op: OpId, data: Vec<u8>) {
        self.server.disk_done(cx, op, &data);
        self.old_packs.retain(|&(pack, _)| pack != op);
        let Some(keeper) = &mut self.keeper else { return };
        if data == [NO_ROOM] && keeper.write_under_way().is_some_and(|(write, _)| write == op) {
            self.server.store_mut().make_room_for_keeper(cx);
        }
        keeper.disk_done(cx, op, &data);
    }

    /// Called after every batch of inputs, so it must be cheap. Returns when it next needs a call.
    pub fn tick(&mut self, cx: &mut Context) -> Time {
        self.keeper.iter_mut().for_each(|keeper| keeper.tick(cx));
        self.server.store_mut().keepers_spare = self.keeper.as_ref().map_or(0, |keeper| keeper.spare_bytes());
        let mut wake = self.server.tick(cx, &self.replicas);
        let Some(LogRoles { view, live, coordinator, writer, standby, scans }) = &mut self.roles else {
            return wake;
        };
        coordinator.take_if(|coordinator| *live && coordinator.is_done());
        if let Some(coordinator) = coordinator {
            wake = wake.min(coordinator.tick(cx, view, *live));
            if let Some(lack) = &coordinator.lack_of_room {
                self.lack_of_room = Some((view.clone(), lack.clone()));
            }
        }
        if let Some(writer) = writer {
            wake = wake.min(writer.tick(cx, view, &mut self.replicas, self.server.store()));
        }
        if *live {
            let known = writer.as_ref().map_or(Some(0), |writer| writer.fanout.known_table_bytes());
            let matters =
                |&bytes: &u64| bytes > cx.settings.limits.segment_bytes.min(cx.settings.spread_from);
            self.data_bytes = known.filter(|it| matters(it) || self.data_bytes.is_some()).or(self.data_bytes);
            wake = wake.min(standby.tick(cx, view));
        }
        if let Some(epochs) = writer.as_ref().and_then(|writer| writer.epochs()) {
            wake = wake.min(scans.tick(cx, view, &self.replicas, epochs));
            if *live {
                self.server.note_durable_as_hub(cx, view, epochs.durable);
            }
        }
        wake
    }

    /// On a hub: every epoch through this one is durable.
    pub fn watermark(&self) -> Epoch {
        self.writer().and_then(LogWriter::epochs).map_or(Epoch(0), |epochs| epochs.durable)
    }

    /// On a hub: every epoch through this one is durable, and applied to this node's shards.
    pub fn applied(&self) -> Epoch {
        self.writer().and_then(LogWriter::epochs).map_or(Epoch(0), |epochs| epochs.applied)
    }

    /// On a hub: whether the log wants another epoch for its own upkeep, though no transaction does.
    pub fn wants_epoch(&self) -> bool {
        let Some((roles, writer)) = self.roles.as_ref().zip(self.writer()) else { return false };
        let for_scans = || writer.epochs().is_some_and(|epochs| roles.scans.wants_epoch(epochs.closed));
        writer.wants_epoch() || for_scans() && !self.has_spent_disks()
    }

    /// On a hub: how many members answer, and have caught up.
    pub fn sound_members(&self) -> usize {
        let cluster = self.writer().map(|writer| writer.fanout.cluster()).unwrap_or_default();
        cluster.answering.saturating_sub(cluster.needy).into()
    }

    /// On a hub: the shards that were still being rebuilt, when it last heard.
    pub fn rebuilding(&self) -> &[usize] {
        self.writer().map_or(&[], |writer| &writer.rebuilding)
    }

    /// On a home: whether the object cannot be read yet.
    pub fn is_rebuilding_here(&self, object: ObjectId) -> bool {
        let Some((roles, writer)) = self.roles.as_ref().zip(self.writer()) else { return false };
        writer.is_rebuilding(roles.view.shard_of(object))
    }

    /// On a home: the object as of [`Log::applied`].
    pub fn read(&self, object: ObjectId) -> Value {
        let view = &self.roles.as_ref().expect("only a home reads").view;
        let replica = self.replicas.get(view.shard_of(object), view.shards.len());
        replica
            .filter(|replica| replica.is_complete())
            .expect("only a home with a whole table reads")
            .read(object)
    }

    /// On a home, before it reads these. It helps with the first few, in its first shard.
    pub fn prefetch(&self, objects: impl Iterator<Item = ObjectId> + Clone) {
        self.own_shards().take(1).for_each(|shard| shard.objects.prefetch(objects.clone()));
    }

    pub fn log_bytes(&self) -> u64 {
        self.server.store().log_bytes()
    }

    pub fn status(&self, cx: &Context) -> LogStatus {
        let store = self.server.store();
        let tables = self.roles.as_ref().zip(self.writer());
        let (objects, object_bytes) =
            tables.map(|(roles, writer)| writer.size(&roles.view, &self.replicas)).unwrap_or_default();
        LogStatus {
            caught_up: self.server.is_caught_up(),
            loading: self.is_loading(),
            watermark: self.watermark().max(store.progress().durable),
            feed: tables
                .map(|(roles, _)| roles.scans.feed_status(cx.now, self.own_shards()))
                .unwrap_or_default(),
            k: self.roles.as_ref().map_or(0, |roles| roles.view.k),
            earlier_members: self.server.earlier_members(),
            copying: self.roles.as_ref().is_some_and(|roles| roles.standby.is_copying()),
            disk_bytes: store.disk_bytes(),
            scrubbed_bytes: store.scrubbed_bytes(),
            is_damaged: store.damaged().is_some(),
            store: cx.store,
            lacks_store: store.lacks_store(),
            damaged_batches: store.damaged_batches(),
            objects,
            object_bytes,
            is_full: store.is_full_since().is_some(),
            trouble: self
                .roles
                .as_ref()
                .and_then(LogRoles::trouble)
                .or_else(|| Some(self.lack_of_room.clone()?.1))
                .or_else(|| tables.and_then(|(roles, writer)| writer.lack_of_space(&roles.view))),
        }
    }

    pub fn table(&self, shard: usize) -> Option<(Epoch, BTreeMap<ObjectId, Value>)> {
        let view = &self.roles.as_ref()?.view;
        let replica = self.replicas.get(shard, view.shards.len())?;
        replica.follows(ViewTag::of(view)).then(|| (replica.next_epoch(), replica.contents()))
    }

    /// `None` if it has no table that a salvage could use.
    pub fn save_tables(&self, lineage: &Lineage) -> Option<SavedTables> {
        let recovery_point = self.server.recovery_point()?.clone();
        let tables = self.replicas.save(&recovery_point.history);
        (!tables.is_empty()).then_some(SavedTables { recovery_point, lineage: lineage.clone(), tables })
    }

    pub fn follow_store(&mut self) {
        self.server.follow_store();
    }

    pub fn is_following_store(&self) -> bool {
        self.server.store().is_following()
    }

    pub fn holdings(&self, cx: &Context, afresh: Option<DiskAtRest>) -> Holdings {
        self.server.store().holdings(cx, self.server.recovery_point(), afresh)
    }

    /// On a hub: the tables that it is home to.
    fn own_shards(&self) -> impl Iterator<Item = &replica::Replica> + Clone {
        let shards = self.roles.iter().zip(self.writer());
        shards.flat_map(|(roles, writer)| writer.shards(&roles.view, &self.replicas))
    }

    fn writer(&self) -> Option<&LogWriter> {
        self.roles.as_ref()?.writer.as_deref()
    }
}

impl LogRoles {
    fn could_have_made(&self, recovery_point: &RecoveryPoint) -> bool {
        let ready = self.writer.as_ref().is_none_or(|writer| writer.is_ready());
        ready && ViewTag::of(&self.view) == recovery_point.history.tag()
    }

    fn trouble(&self) -> Option<Trouble> {
        let recovery = self.coordinator.as_ref().and_then(|coordinator| coordinator.trouble());
        recovery.or_else(|| self.writer.as_ref()?.trouble(&self.view))
    }
}

/// Whether these bytes hold any marks of that node.
pub fn has_marks(salt: u32, node: NodeId, bytes: &[u8]) -> bool {
    store::LogMarks::read(salt, node, bytes).is_some()
}

/// Whether this write to [`File::Marks`] says how far the log has gone.
pub fn marks_a_write(bytes: &[u8]) -> bool {
    store::LogMarks::name_a_batch(bytes)
}

/// How many bytes of writes one hub should put in one epoch. With a bare majority every member stores
/// everything, and this is the throttle.
pub(crate) fn epoch_allowance(view: &View) -> usize {
    (CLUSTER_EPOCH_BYTES / view.members.len()).min(MEMBER_EPOCH_BYTES) * view.k / view.cells.len()
}

/// The hub that a node deals with. One that this view removes is in no cell, but may hold needed fragments.
fn hub_of(view: &View, member: NodeId) -> NodeId {
    view.cells[view.cell_of(member).unwrap_or(usize::from(member.0) % view.cells.len())].hub
}

/// How much one member reads, writes or sends in one step of bulk work.
fn batch_bytes(cx: &Context) -> usize {
    (cx.settings.limits.segment_bytes as usize / 8).max(1)
}

//! The tables that a node holds as a home or a standby. They outlast views, which makes recovery quick.
//!
//! Invariant: a complete table is its shard's state as of an epoch that is known to be durable, so it is good
//! in any later view with the same log id. Updates beyond that wait beside it, and can be dropped.

mod old_values;
mod splitting;

use super::batch_bytes;
use super::objects::{ShardObjects, range_of};
use crate::context::Context;
use crate::table::{PREFETCH_GROUP, PackedTable, PageSize, Stored, Table};
use crate::types::client::Objects;
use crate::types::messages::{
    CheckpointEntry, Copied, CopyRequest, ShardUpdate, TableId, ValueRef, Write, WriteRef,
};
use crate::types::recovery_point::{History, ViewSpan, ViewTag, before};
use crate::types::scan::Summary;
use crate::types::{Effect, Epoch, NodeId, ObjectId, Value};
use old_values::OldValues;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// While the number of shards changes, a node may hold tables of both kinds.
#[derive(Default)]
pub(super) struct Replicas(BTreeMap<TableId, Replica>);

pub(super) struct Replica {
    pub objects: ShardObjects,
    pub log_id: ViewTag,
    pub through: Epoch,
    pub state: ReplicaState,
    /// The updates of the epochs that follow `through`.
    pending: VecDeque<ShardUpdate>,
    /// The view that they come from, and its log id.
    source: (ViewTag, ViewTag),
    snapshots: BTreeMap<SnapshotId, Snapshot>,
    /// Only while some hub keeps a snapshot for its readers.
    old_values: Option<OldValues>,
}

pub(super) enum ReplicaState {
    Complete,
    /// From another node's table. If the view ends, that work is lost.
    Copying,
    /// From the log alone. That work outlasts the view.
    Rebuilding(Rebuild),
}

/// Checkpoints' entries fill only those objects that no replayed epoch has written.
pub(super) struct Rebuild {
    /// The first epoch replayed. An entry from before it may be of an object whose deletion has been trimmed.
    pub first: Epoch,
    /// Once this one has been replayed, the table is complete.
    pub last: Epoch,
    pub deleted: Table<()>,
}

/// A copy of a complete table, to be kept in a file.
#[derive(Serialize, Deserialize)]
pub(super) struct SavedTable {
    pub id: TableId,
    pub through: Epoch,
    pub objects: PackedTable,
    /// The writes of each epoch that follows `through`. They may have been acknowledged.
    pub later: Vec<Vec<Write>>,
}

/// The hub that asked for it, and that hub's number for it.
pub(super) type SnapshotId = (NodeId, u32);

struct Snapshot {
    epoch: Epoch,
    /// The values as of `epoch`, of objects that have been written since.
    before: PackedTable,
    /// As of `epoch`, once the table is past that.
    summary: Option<Summary>,
}

impl Replicas {
    pub fn get(&self, shard: usize, shards: usize) -> Option<&Replica> {
        self.0.get(&(shard, shards))
    }

    pub fn get_mut(&mut self, shard: usize, shards: usize) -> Option<&mut Replica> {
        self.0.get_mut(&(shard, shards))
    }

    /// A table that this node's role guarantees that it has.
    pub fn own(&mut self, shard: usize, shards: usize) -> &mut Replica {
        self.get_mut(shard, shards).expect("a shard's table is set up before its first block")
    }

    /// Replaces the table with an empty, incomplete one.
    pub fn reset(&mut self, cx: &mut Context, shard: usize, shards: usize, log_id: ViewTag, through: Epoch) {
        let replica = Replica {
            objects: ShardObjects::new(
                (shard, shards),
                cx.settings.limits.part_bytes(),
                cx.settings.appraiser,
            ),
            log_id,
            through,
            state: ReplicaState::Copying,
            pending: VecDeque::new(),
            source: Default::default(),
            snapshots: BTreeMap::new(),
            old_values: None,
        };
        discard(cx, self.0.insert((shard, shards), replica));
    }

    /// All tables share one room for old values. A snapshot needs each of them, so the oldest epoch goes from all at once.
    pub fn bound_old_values(&mut self, cx: &Context) {
        loop {
            let sizes = self.0.values().filter_map(|replica| replica.old_values.as_ref()?.bytes());
            let all = sizes.reduce(|one, other| (one.0 + other.0, one.1.min(other.1)));
            let Some((_, oldest)) = all.filter(|&(bytes, _)| bytes > room_for_old_values(cx)) else { return };
            self.0.values_mut().flat_map(|replica| &mut replica.old_values).for_each(|old| old.trim(oldest));
        }
    }

    pub fn retain(&mut self, cx: &mut Context, keep: impl Fn(usize, usize, &Replica) -> bool) {
        for ((shard, shards), replica) in std::mem::take(&mut self.0) {
            if keep(shard, shards, &replica) {
                self.0.insert((shard, shards), replica);
            } else {
                discard(cx, Some(replica));
            }
        }
    }

    /// At a new view. Updates of the last live one, `live`, may yet turn out durable; those through `durable`
    /// are.
    pub fn settle(&mut self, cx: &mut Context, live: ViewTag, durable: Epoch) {
        self.retain(cx, |_, _, replica| !matches!(replica.state, ReplicaState::Copying));
        for replica in self.0.values_mut() {
            std::mem::take(&mut replica.snapshots).into_values().for_each(|old| discard(cx, Some(old)));
            discard(cx, replica.old_values.take());
            // A rebuild that goes on takes those epochs from the log.
            if replica.source.0 != live || replica.is_rebuilding() {
                replica.pending.clear();
            }
            replica.apply(durable);
        }
    }

    /// When the view of `span` goes live. It uses the numbers of the epochs from its first on afresh, so the updates
    /// that earlier views left under those are dead.
    pub fn go_live(&mut self, span: &ViewSpan) {
        // A table that was copied or rebuilt has not seen every write.
        self.0.values_mut().for_each(|replica| replica.objects.census.written = span.first);
        for replica in self.0.values_mut().filter(|replica| replica.source.0 != span.tag) {
            replica.apply(before(span.first));
            replica.pending.clear();
        }
    }

    pub fn tables_of(&self, history: &History) -> Vec<(TableId, Epoch)> {
        let usable =
            self.0.iter().filter(|(_, replica)| replica.is_complete() && replica.log_id == history.log_id);
        usable.map(|(&id, replica)| (id, replica.through)).collect()
    }

    /// The tables that belong to `history`. They share their memory with the originals.
    pub fn save(&self, history: &History) -> Vec<SavedTable> {
        let saved = self.0.iter().filter_map(|(&id, replica)| {
            let counts = |epoch| history.view_span_of(epoch).is_some_and(|span| span.tag == replica.source.0);
            // A table that a new log was written from takes that log's id only with its first epoch.
            let is_ours = replica.log_id == history.log_id || counts(replica.through.next());
            let later = replica.pending().take_while(|&(epoch, _)| counts(epoch));
            (replica.is_complete() && is_ours).then(|| SavedTable {
                id,
                through: replica.through,
                objects: PackedTable::clone(&replica.objects),
                later: later.map(|(_, update)| update.writes.to_vec()).collect(),
            })
        });
        saved.collect()
    }

    /// One page of a table, for the holder of one of `shards`.
    pub fn copy(&mut self, cx: &Context, shards: usize, request: &CopyRequest) -> Copied {
        let mut copied = Copied {
            shard: request.shard,
            from: request.from,
            through: None,
            objects: Vec::new(),
            next: None,
        };
        let (source, source_shards) = request.source;
        let replica = self.get_mut(source, source_shards);
        let Some(replica) = replica.filter(|replica| replica.is_complete() && request.shard < shards) else {
            return copied;
        };
        replica.apply(request.durable);
        let (have, want) = (range_of(source, source_shards), range_of(request.shard, shards));
        let range = request.from.max(*have.start()).max(*want.start())..=*have.end().min(want.end());
        let size =
            PageSize { objects: 4096, bytes: (2 * batch_bytes(cx)).min(cx.settings.limits.window_bytes) };
        let (page, next) = replica.objects.page(range, size, |_, _| true);
        copied.objects = read_out(&page, |object, stored| (object, stored.logged(), stored.to_value()));
        (copied.through, copied.next) = (Some(replica.through), next);
        copied
    }
}

impl Replica {
    pub fn is_complete(&self) -> bool {
        matches!(self.state, ReplicaState::Complete)
    }

    pub fn read(&self, object: ObjectId) -> Value {
        self.objects.get(object).map(Stored::to_value).unwrap_or_default()
    }

    /// Drops the waiting updates. Those to come are of view `tag`, in `log_id`.
    pub fn follow(&mut self, tag: ViewTag, log_id: ViewTag) {
        self.pending.clear();
        self.source = (tag, log_id);
    }

    /// Whether it is complete, and takes the updates of that view.
    pub fn follows(&self, tag: ViewTag) -> bool {
        self.is_complete() && self.source.0 == tag
    }

    /// The log id that the waiting updates belong to.
    pub fn next_log_id(&self) -> ViewTag {
        self.source.1
    }

    /// What it will hold once its waiting updates are applied.
    pub fn contents(&self) -> BTreeMap<ObjectId, Value> {
        let stored = self.objects.iter().map(|(object, stored)| (object, stored.to_value()));
        let writes = self.pending.iter().flat_map(|update| update.writes.to_vec());
        let mut contents = BTreeMap::new();
        contents.extend(stored.chain(writes.map(|write| (write.object, write.value))));
        contents.retain(|_, value| !value.is_empty());
        contents
    }

    pub fn pending(&self) -> impl Iterator<Item = (Epoch, &ShardUpdate)> {
        (self.through.next().0..).map(Epoch).zip(&self.pending)
    }

    /// The epoch of the next update to be pushed.
    pub fn next_epoch(&self) -> Epoch {
        Epoch(self.through.next().0.saturating_add(self.pending.len() as u64))
    }

    pub fn push(&mut self, update: ShardUpdate) {
        self.pending.push_back(update);
    }

    pub fn is_rebuilding(&self) -> bool {
        matches!(self.state, ReplicaState::Rebuilding(_))
    }

    /// Applies the waiting updates through an epoch that is known to be durable. They follow on a rebuild's
    /// last epoch, and so wait for its end.
    pub fn apply(&mut self, durable: Epoch) {
        while self.through < durable
            && !self.is_rebuilding()
            && let Some(update) = self.pending.pop_front()
        {
            self.log_id = self.source.1;
            self.replay(self.through.next(), update);
        }
    }

    /// Only for an epoch that is durable.
    pub fn replay(&mut self, epoch: Epoch, mut update: ShardUpdate) {
        assert!(epoch > self.through, "{epoch:?} is applied to a table that is as of {:?}", self.through);
        self.through = epoch;
        for snapshot in self.snapshots.values_mut().filter(|snapshot| snapshot.epoch < epoch) {
            snapshot.summary.get_or_insert_with(|| self.objects.census.summary(snapshot.epoch));
        }
        self.for_each(update.checkpoint, |entry| entry.object, Replica::replay_checkpoint);
        let writes = update.writes.take_last();
        if let ReplicaState::Rebuilding(rebuild) = &mut self.state {
            let deletions = writes.iter().filter(|write| write.value.is_empty());
            deletions.for_each(|write| _ = rebuild.deleted.insert(write.object, ()));
        }
        let is_read_in_the_past = !self.snapshots.is_empty() || self.old_values.is_some();
        let apply = |replica: &mut Replica, WriteRef { object, value, .. }| {
            if is_read_in_the_past {
                replica.keep_old_value(object, epoch);
            }
            replica.objects.apply(object, value, epoch);
        };
        self.for_each(writes, |write| write.object, apply);
    }

    /// It prefetches the items' objects.
    #[inline]
    fn for_each<T>(
        &mut self,
        items: Vec<T>,
        object_of: impl Fn(&T) -> ObjectId,
        action: impl Fn(&mut Replica, T),
    ) {
        let mut items = items.into_iter();
        while items.len() > 0 {
            self.objects.prefetch(items.as_slice().iter().map(&object_of));
            items.by_ref().take(PREFETCH_GROUP).for_each(|item| action(self, item));
        }
    }

    /// For snapshots and readers, before `epoch` overwrites it.
    fn keep_old_value(&mut self, object: ObjectId, epoch: Epoch) {
        let old = || self.objects.get(object).map_or(ValueRef::Packed(&[]), Stored::to_ref);
        for snapshot in self.snapshots.values_mut() {
            if snapshot.epoch < epoch && snapshot.before.get(object).is_none() {
                snapshot.before.insert(object, old());
            }
        }
        self.old_values.iter_mut().for_each(|old_values| old_values.add(object, epoch, old().into_value()));
    }

    /// An entry never changes a value: the table may have seen later writes than the checkpoint had.
    fn replay_checkpoint(&mut self, CheckpointEntry { object, epoch, value }: CheckpointEntry) {
        if !self.objects.raise_logged(object, epoch)
            && let ReplicaState::Rebuilding(rebuild) = &self.state
            && epoch >= rebuild.first
            && rebuild.deleted.get(object).is_none()
        {
            self.objects.write(object, ValueRef::Shared(value), epoch);
        }
    }

    pub fn fill(&mut self, copied: Vec<(ObjectId, Epoch, Value)>) {
        let write = |replica: &mut Replica, (object, logged, value)| {
            replica.objects.write(object, ValueRef::Shared(value), logged);
        };
        self.for_each(copied, |&(object, ..)| object, write);
    }

    /// From now on it keeps its states from that epoch on, as far as it has them and has room.
    pub fn keep_from(&mut self, cx: &mut Context, epoch: Option<Epoch>) {
        let Some(epoch) = epoch.filter(|_| self.is_complete()) else {
            return discard(cx, self.old_values.take());
        };
        let most_bytes = room_for_old_values(cx);
        self.old_values.get_or_insert_with(|| OldValues::new(self.through, most_bytes)).trim(epoch);
    }

    /// What the object held at the end of `epoch`, if it can tell.
    pub fn read_as_of(&self, object: ObjectId, epoch: Epoch) -> Option<Value> {
        let old_values =
            self.old_values.as_ref().filter(|old| old.reach_back_to(epoch) && epoch <= self.through)?;
        Some(old_values.get(object, epoch).cloned().unwrap_or_else(|| self.read(object)))
    }

    /// Keeps the state as of `epoch`, unless the table is past it.
    pub fn begin_snapshot(&mut self, cx: &Context, id: SnapshotId, epoch: Epoch) {
        if self.through <= epoch {
            let before = PackedTable::new(cx.settings.limits.part_bytes());
            self.snapshots.insert(id, Snapshot { epoch, before, summary: None });
        }
    }

    pub fn end_snapshot(&mut self, cx: &mut Context, id: SnapshotId) {
        discard(cx, self.snapshots.remove(&id));
    }

    /// `None` if there is no such snapshot.
    pub fn summary(&self, id: SnapshotId) -> Option<Summary> {
        let snapshot = self.snapshots.get(&id)?;
        Some(snapshot.summary.unwrap_or_else(|| self.objects.census.summary(snapshot.epoch)))
    }

    /// A page of the objects that end between these dates.
    pub fn ended(&self, dates: std::ops::Range<i64>, size: PageSize) -> Objects {
        let (mut page, mut bytes) = (Objects::new(), 0);
        for object in self.objects.census.ended(dates).take(size.objects.max(1)) {
            let value = self.read(object);
            bytes += value.len();
            page.push((object, value));
            if bytes >= size.bytes {
                break;
            }
        }
        page
    }

    /// A page of the wanted objects of the table or of a snapshot, and where the next begins. `None` if there is no such snapshot.
    pub fn page(
        &self,
        range: std::ops::RangeInclusive<ObjectId>,
        size: PageSize,
        snapshot: Option<SnapshotId>,
        is_wanted: impl Fn(ObjectId, &[u8]) -> bool,
    ) -> Option<(Objects, Option<ObjectId>)> {
        let before = match snapshot {
            Some(id) => Some(&self.snapshots.get(&id)?.before),
            None => None,
        };
        let (mut page, mut next) = self.objects.page(range.clone(), size, |object, value| {
            is_wanted(object, value) && before.is_none_or(|before| before.get(object).is_none())
        });
        if let Some(before) = before {
            let (older, next_older) =
                before.page(range, size, |object, value| !value.is_empty() && is_wanted(object, value));
            next = next.into_iter().chain(next_older).min();
            page.extend(older);
            page.retain(|&(object, _)| next.is_none_or(|next| object < next));
            page.sort_by_key(|&(object, _)| object);
            next = page.get(size.objects.max(1)).map(|&(object, _)| object).or(next);
            page.truncate(size.objects.max(1));
        }
        Some((read_out(&page, |object, stored| (object, stored.to_value())), next))
    }
}

fn room_for_old_values(cx: &Context) -> usize {
    4 * cx.settings.limits.window_bytes
}

fn read_out<T>(page: &[(ObjectId, Stored)], read: impl Fn(ObjectId, Stored) -> T) -> Vec<T> {
    let mut ahead = page.iter().skip(8);
    let page = page.iter().inspect(|_| _ = ahead.next().inspect(|(_, upcoming)| upcoming.prefetch()));
    page.map(|&(object, stored)| read(object, stored)).collect()
}

fn discard<T: Send + 'static>(cx: &mut Context, garbage: Option<T>) {
    cx.effects.extend(garbage.map(|garbage| Effect::Discard(Box::new(garbage))));
}

#[cfg(test)]
mod tests;

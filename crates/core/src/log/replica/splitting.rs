//! A table splits where it lies, at its home and at its standby alike, in a time that does not depend on its size.

use super::{Replica, ReplicaState, Replicas, discard};
use crate::context::Context;
use crate::types::messages::ShardUpdate;
use crate::types::planted::Bug;
use crate::types::shards::grains;
use crate::types::{ObjectId, Rare};
use std::collections::{BTreeMap, VecDeque};

impl Replicas {
    /// At a view that has so many `shards`, once its tables have [settled](Replicas::settle). If that view fails, the children
    /// serve any later one as their parent would have.
    pub fn split(&mut self, cx: &mut Context, shards: usize) {
        let splits = |count: usize| {
            count < shards && shards.is_multiple_of(count) && grains(count).is_multiple_of(shards)
        };
        let parents =
            Vec::from_iter(self.0.extract_if(.., |&(_, count), it| splits(count) && it.is_complete()));
        for ((parent, count), replica) in parents {
            cx.reached(Rare::TableSplit);
            let children = shards / count;
            for (shard, child) in
                (parent * children..).zip(replica.split(cx, parent * children, children, shards))
            {
                let rank = |it: &Replica| (it.is_complete(), it.log_id, it.through);
                let is_better = self.get(shard, shards).is_none_or(|other| rank(other) < rank(&child));
                discard(cx, if is_better { self.0.insert((shard, shards), child) } else { Some(child) });
            }
        }
    }
}

impl Replica {
    /// Into so many `children`, from the `first` of all `shards` on.
    fn split(
        self,
        cx: &Context,
        first: usize,
        children: usize,
        shards: usize,
    ) -> impl Iterator<Item = Replica> + use<> {
        let Replica { objects, log_id, through, pending, source, .. } = self;
        let mut updates = vec![VecDeque::from(vec![ShardUpdate::default(); pending.len()]); children];
        let child_of = |object: ObjectId| object.shard(shards).saturating_sub(first).min(children - 1);
        for (epoch, ShardUpdate { writes, checkpoint }) in pending.into_iter().enumerate() {
            writes.to_vec().into_iter().for_each(|it| updates[child_of(it.object)][epoch].writes.push(it));
            checkpoint.into_iter().for_each(|it| updates[child_of(it.object)][epoch].checkpoint.push(it));
        }
        updates.rotate_left(cx.planted(Bug::TakeSiblingsUpdates).into());
        objects.split(first, children, shards).into_iter().zip(updates).map(move |(objects, pending)| {
            Replica {
                objects,
                log_id,
                through,
                state: ReplicaState::Complete,
                pending,
                source,
                snapshots: BTreeMap::new(),
                old_values: None,
            }
        })
    }
}

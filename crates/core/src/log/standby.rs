//! A standby keeps a second table of a shard, so that losing the home needs no rebuild from the log.
//!
//! It is sent every update. If it has no table to apply them to, it copies the home's, page by page, while the
//! updates keep coming. Nothing ever waits for a standby.

use super::replica::{ReplicaState, Replicas};
use crate::context::Context;
use crate::types::messages::{Copied, CopyRequest, ToStandby};
use crate::types::recovery_point::ViewTag;
use crate::types::view::View;
use crate::types::{Epoch, NodeId, ObjectId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// Between pages, so that copying takes little of the home's time.
const PAUSE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Standby {
    shards: BTreeMap<usize, Warmth>,
}

enum Warmth {
    Warm,
    /// The next page begins here, and is to be asked for then.
    Cold(ObjectId, Time),
}

impl Standby {
    pub fn receive(
        &mut self,
        cx: &mut Context,
        view: &View,
        replicas: &mut Replicas,
        from: NodeId,
        message: ToStandby,
    ) {
        let (ToStandby::Follow { shard, .. } | ToStandby::Update { shard, .. }) = message;
        let (shard, shards) = (usize::from(shard), view.shards.len());
        if !view.shards.get(shard).is_some_and(|roles| roles.home == from && roles.standby == Some(cx.me)) {
            return;
        }
        match message {
            ToStandby::Follow { after, log_id, next_log_id, .. } => {
                let warm = replicas.get_mut(shard, shards).is_some_and(|replica| {
                    replica.apply(after);
                    replica.is_complete() && replica.log_id == *log_id && replica.through == after
                });
                if !warm {
                    replicas.reset(cx, shard, shards, *log_id, after);
                }
                replicas.own(shard, shards).follow(ViewTag::of(view), *next_log_id);
                self.shards
                    .insert(shard, if warm { Warmth::Warm } else { Warmth::Cold(ObjectId(0), cx.now) });
            }
            ToStandby::Update { update, applied, .. } if self.shards.contains_key(&shard) => {
                let replica = replicas.own(shard, shards);
                replica.push(*update);
                replica.apply(applied);
            }
            ToStandby::Update { .. } => {}
        }
    }

    /// The page came down the same link as the updates, so all those that it reflects are here.
    pub fn copied(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas, copied: Copied) {
        let Some(warmth @ Warmth::Cold(..)) = self.shards.get_mut(&copied.shard) else { return };
        let Some(through) = copied.through else { return };
        let replica = replicas.own(copied.shard, view.shards.len());
        replica.apply(through);
        replica.fill(copied.objects);
        replica.state = if copied.next.is_none() { ReplicaState::Complete } else { ReplicaState::Copying };
        *warmth = copied.next.map_or(Warmth::Warm, |next| Warmth::Cold(next, cx.now + PAUSE));
    }

    /// Only in a live view.
    pub fn tick(&mut self, cx: &mut Context, view: &View) -> Time {
        let mut wake = Time::NEVER;
        for (&shard, warmth) in &mut self.shards {
            let Warmth::Cold(from, ask_at) = warmth else { continue };
            if *ask_at <= cx.now {
                let request =
                    CopyRequest { shard, source: (shard, view.shards.len()), from: *from, durable: Epoch(0) };
                cx.send(view.shards[shard].home, request);
                *ask_at = Time::NEVER;
            }
            wake = wake.min(*ask_at);
        }
        wake
    }
}

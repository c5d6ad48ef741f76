//! A deputy keeps a second table of a shard warm, so that the home's loss costs no rebuilding.
//!
//! It is sent every block. If it has no table to apply them to, it copies the home's, page by page, while
//! the blocks keep coming. Nothing ever waits for a deputy.

use super::message::{Copied, CopyRequest, ToDeputy};
use super::replica::{Replicas, State};
use super::{block, history::Tag};
use crate::io::Io;
use crate::views::View;
use crate::{NodeId, ObjectId, Round, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// Between pages, so that warming up takes little from the home.
const PAUSE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Deputy {
    shards: BTreeMap<usize, Warmth>,
}

enum Warmth {
    Warm,
    /// The next page begins here, and is to be asked for then.
    Cold(ObjectId, Time),
}

impl Deputy {
    pub fn receive(
        &mut self,
        io: &mut Io,
        view: &View,
        replicas: &mut Replicas,
        from: NodeId,
        message: ToDeputy,
    ) {
        let (ToDeputy::Follow { shard, .. } | ToDeputy::Block { shard, .. }) = message;
        let (shard, shards) = (usize::from(shard), view.shards.len());
        if !view.shards.get(shard).is_some_and(|roles| roles.home == from && roles.deputy == Some(io.me)) {
            return;
        }
        match message {
            ToDeputy::Follow { after, lineage, next_lineage, .. } => {
                let warm = replicas.get_mut(shard, shards).is_some_and(|replica| {
                    replica.apply(after);
                    replica.is_complete() && replica.lineage == *lineage && replica.through == after
                });
                if !warm {
                    replicas.reset(io, shard, shards, *lineage, after);
                }
                replicas.own(shard, shards).follow(Tag::of(view), *next_lineage);
                self.shards
                    .insert(shard, if warm { Warmth::Warm } else { Warmth::Cold(ObjectId(0), io.now) });
            }
            ToDeputy::Block { block, applied, .. } if self.shards.contains_key(&shard) => {
                let replica = replicas.own(shard, shards);
                let Some(block) = block::decode(&block) else {
                    replica.state = State::Copying;
                    self.shards.remove(&shard);
                    return;
                };
                replica.push(block);
                replica.apply(applied);
            }
            ToDeputy::Block { .. } => {}
        }
    }

    /// The page came down the same link as the blocks, so all those that it reflects are here.
    pub fn copied(&mut self, io: &mut Io, view: &View, replicas: &mut Replicas, copied: Copied) {
        let Some(warmth @ Warmth::Cold(..)) = self.shards.get_mut(&copied.shard) else { return };
        let Some(through) = copied.through else { return };
        let replica = replicas.own(copied.shard, view.shards.len());
        replica.apply(through);
        replica.fill(copied.objects);
        replica.state = if copied.next.is_none() { State::Complete } else { State::Copying };
        *warmth = copied.next.map_or(Warmth::Warm, |next| Warmth::Cold(next, io.now + PAUSE));
    }

    /// Only in a live view.
    pub fn tick(&mut self, io: &mut Io, view: &View) -> Time {
        let mut wake = Time::NEVER;
        for (&shard, warmth) in &mut self.shards {
            let Warmth::Cold(from, ask_at) = warmth else { continue };
            if *ask_at <= io.now {
                let request =
                    CopyRequest { shard, source: (shard, view.shards.len()), from: *from, durable: Round(0) };
                io.send(view.shards[shard].home, request);
                *ask_at = Time::NEVER;
            }
            wake = wake.min(*ask_at);
        }
        wake
    }
}

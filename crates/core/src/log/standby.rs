//! A standby keeps a second table of a shard, so that losing the home needs no rebuild from the log.
//!
//! It is sent every update. If it has no table to apply them to, it copies the home's, page by page, while the
//! updates keep coming. Nothing ever waits for a standby, so its loss ends no view. One that has missed
//! something, or has restarted, asks the home to begin again.

use super::replica::{Replica, ReplicaState, Replicas};
use crate::context::Context;
use crate::types::messages::{Copied, CopyRequest, LogMessage, ShardUpdate, ToStandby};
use crate::types::recovery_point::ViewTag;
use crate::types::view::View;
use crate::types::{Epoch, NodeId, ObjectId, Rare, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// Between pages, so that copying takes little of the home's time.
const PAUSE: Duration = Duration::from_millis(5);
/// So many tables are copied at once. More would be a burden to the home, and all be unfinished if the view ended.
const COPIES_AT_ONCE: usize = 2;
/// A standby misses the updates for which this many messages already wait on its link, for each shard that a home has.
const LONGEST_BACKLOG: usize = 64;

pub(super) struct Standby {
    /// Each with the time at which to ask its home for what is missing.
    shards: BTreeMap<usize, (Warmth, Time)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Warmth {
    /// It takes no updates until the home says where they begin.
    Adrift,
    /// The next page begins here.
    Cold(ObjectId),
    Warm,
}

impl Standby {
    pub fn new(cx: &Context, view: &View) -> Standby {
        let own = (0..view.shards.len()).filter(|&shard| view.shards[shard].standby == Some(cx.me));
        Standby { shards: own.map(|shard| (shard, adrift(cx))).collect() }
    }

    pub fn is_copying(&self) -> bool {
        self.shards.values().any(|(warmth, _)| *warmth != Warmth::Warm)
    }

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
        let Some(state) = self.shards.get_mut(&shard).filter(|_| view.shards[shard].home == from) else {
            return;
        };
        match (message, state.0) {
            (ToStandby::Follow { after, log_id, next_log_id, .. }, Warmth::Adrift) => {
                let warm = replicas.get_mut(shard, shards).is_some_and(|replica| {
                    replica.apply(after);
                    replica.is_complete() && replica.log_id == *log_id && replica.through == after
                });
                if !warm {
                    replicas.reset(cx, shard, shards, *log_id, after);
                }
                replicas.own(shard, shards).follow(ViewTag::of(view), *next_log_id);
                *state = if warm { (Warmth::Warm, Time::NEVER) } else { (Warmth::Cold(ObjectId(0)), cx.now) };
            }
            (ToStandby::Follow { .. }, _) | (ToStandby::Update { .. }, Warmth::Adrift) => {}
            (ToStandby::Update { epoch, update, applied, .. }, _) => {
                let replica = replicas.own(shard, shards);
                if epoch == replica.next_epoch() {
                    replica.push(*update);
                    replica.apply(applied);
                } else if epoch > replica.next_epoch() {
                    *state = adrift(cx);
                }
            }
        }
    }

    /// The page came down the same link as the updates, so all those that it reflects should be here.
    pub fn copied(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas, copied: Copied) {
        let state = self.shards.get_mut(&copied.shard).filter(|state| state.0 == Warmth::Cold(copied.from));
        let (Some(state), Some(through)) = (state, copied.through) else { return };
        let replica = replicas.own(copied.shard, view.shards.len());
        replica.apply(through);
        if replica.through != through {
            *state = adrift(cx);
            return;
        }
        replica.fill(copied.objects);
        replica.state = if copied.next.is_none() { ReplicaState::Complete } else { ReplicaState::Copying };
        *state = copied.next.map_or((Warmth::Warm, Time::NEVER), |next| (Warmth::Cold(next), cx.now + PAUSE));
    }

    pub fn link_broken(&mut self, cx: &Context, view: &View, peer: NodeId) {
        for (&shard, state) in &mut self.shards {
            if view.shards[shard].home == peer && state.0 != Warmth::Adrift {
                *state = adrift(cx);
            }
        }
    }

    /// Only in a live view.
    pub fn tick(&mut self, cx: &mut Context, view: &View) -> Time {
        let now = cx.now;
        let (mut copies, mut wake) = (0, Time::NEVER);
        for (&shard, state) in &mut self.shards {
            let (home, is_cold) = (view.shards[shard].home, matches!(state.0, Warmth::Cold(_)));
            copies += usize::from(is_cold);
            if is_cold && copies > COPIES_AT_ONCE {
                continue;
            }
            if state.1 > now {
                wake = wake.min(state.1);
            } else if let Warmth::Cold(from) = state.0 {
                let source = (shard, view.shards.len());
                cx.send(home, CopyRequest { shard, source, from, durable: Epoch(0) });
                state.1 = Time::NEVER;
            } else {
                cx.reached(Rare::StandbyBeganAgain);
                cx.send(home, LogMessage::StandbyAdrift { shard: shard as u16 });
                *state = adrift(cx);
                wake = wake.min(state.1);
            }
        }
        wake
    }
}

fn adrift(cx: &Context) -> (Warmth, Time) {
    (Warmth::Adrift, cx.now + cx.settings.timing.suspect_after)
}

/// On a home: tells the shard's standby where its updates begin, and sends those that wait to be applied.
/// During a rebuild it says nothing, and the standby keeps asking.
pub(super) fn lead(cx: &mut Context, view: &View, shard: usize, replica: &Replica) {
    let Some(standby) = listener(cx, view, shard).filter(|_| replica.is_complete()) else { return };
    let (log_id, next_log_id) = (replica.log_id.into(), replica.next_log_id().into());
    cx.send(standby, ToStandby::Follow { shard: shard as u16, after: replica.through, log_id, next_log_id });
    for (epoch, update) in replica.pending() {
        feed(cx, view, shard, epoch, update, replica.through);
    }
}

/// On a home: sends the shard's standby one update.
pub(super) fn feed(
    cx: &mut Context,
    view: &View,
    shard: usize,
    epoch: Epoch,
    update: &ShardUpdate,
    applied: Epoch,
) {
    if let Some(standby) = listener(cx, view, shard) {
        let (shard, update) = (shard as u16, Box::new(update.clone()));
        cx.send(standby, ToStandby::Update { shard, epoch, update, applied });
    }
}

/// A standby that has stopped reading must not fill its home's memory. One with another role would end the view.
fn listener(cx: &Context, view: &View, shard: usize) -> Option<NodeId> {
    let longest = LONGEST_BACKLOG * view.shards.len().div_ceil(view.cells.len());
    view.shards[shard].standby.filter(|&standby| cx.outbox.backlog(standby) < longest || view.needs(standby))
}

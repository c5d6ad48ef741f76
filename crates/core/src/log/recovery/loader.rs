//! A home's part of recovery: tables as of the last epoch known durable, and the tail's updates beside them.
//!
//! It starts from the best table to be had (its own, a copy of another node's, or an empty one) and replays
//! the log from there. Tables [split](Replicas::split) where they lie. If the number of shards changes in any other way,
//! each new shard copies from the old ones that overlap it.
//!
//! An empty table needs the whole log, which takes long. If other shards could serve meanwhile, only its tail is
//! loaded at first, and it is *rebuilt* in the live view. New updates wait beside it until then.

use super::decoder::Decoder;
use super::fetcher::LONGEST_WAIT;
use crate::context::Context;
use crate::log::home::Home;
use crate::log::replica::{Rebuild, ReplicaState, Replicas};
use crate::types::Rare;
use crate::types::messages::{Copied, CopyRequest, Plan, ShardUpdate, TableId, ToRoot};
use crate::types::recovery_point::{ViewTag, before};
use crate::types::view::View;
use crate::types::{Epoch, NodeId, ObjectId, Time, wire};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// In epochs. Far more than any correct root would plan.
const LONGEST_TAIL: u64 = 1 << 20;

pub(in crate::log) struct Loader {
    pub plan: Plan,
    /// By this node's shards.
    pub tails: BTreeMap<usize, VecDeque<ShardUpdate>>,
    /// It works for all homes, and so goes on after this one is done.
    pub decoder: Decoder,
    copying: BTreeMap<usize, Copying>,
    /// The shards that still lack epochs. `None` until all copying is over.
    replays: Option<BTreeMap<usize, Replay>>,
    /// The shards whose epochs before the tail are left to the live view.
    rebuilds: BTreeMap<usize, Replay>,
}

struct Replay {
    next: Epoch,
    /// Decoders finish in any order.
    arrived: BTreeMap<Epoch, ShardUpdate>,
}

struct Copying {
    /// The tables still to copy, with who has them; the current one last.
    sources: Vec<(TableId, NodeId)>,
    from: ObjectId,
    asked_at: Option<Time>,
    /// When to ask for the next page or, having asked, to give up.
    until: Time,
}

impl Loader {
    pub fn new(cx: &mut Context, view: &View, replicas: &mut Replicas, plan: Plan) -> Option<Loader> {
        if view.previous.is_some() && plan.sources.len() != view.shards.len()
            || plan.log_start > plan.durable.next()
            || !(plan.durable.0..plan.durable.0 + LONGEST_TAIL).contains(&plan.last.0)
        {
            return None;
        }
        let mut loader = Loader {
            plan,
            tails: BTreeMap::new(),
            copying: BTreeMap::new(),
            decoder: Decoder::default(),
            replays: None,
            rebuilds: BTreeMap::new(),
        };
        let me = cx.me;
        for shard in (0..view.shards.len()).filter(|&shard| view.shards[shard].home == me) {
            loader.tails.insert(shard, VecDeque::new());
            loader.find_table(cx, view, replicas, shard);
        }
        Some(loader)
    }

    pub fn is_done(&self) -> bool {
        self.replays.as_ref().is_some_and(BTreeMap::is_empty)
    }

    pub fn has_rebuilds(&self) -> bool {
        !self.rebuilds.is_empty()
    }

    pub fn is_rebuilding(&self, shard: usize) -> bool {
        self.rebuilds.contains_key(&shard)
    }

    pub fn copied(
        &mut self,
        cx: &mut Context,
        view: &View,
        replicas: &mut Replicas,
        from: NodeId,
        copied: Copied,
    ) {
        let copying = self.copying.get_mut(&copied.shard);
        let Some(copying) =
            copying.filter(|copying| copying.asked_at.is_some() && copying.source().1 == from)
        else {
            return;
        };
        let Some(through) = copied.through.filter(|through| through.next() >= self.plan.log_start) else {
            return self.start_empty(cx, view, replicas, copied.shard);
        };
        let replica = replicas.own(copied.shard, view.shards.len());
        // Replaying an epoch that part of the table has seen does no harm, since the later ones follow.
        replica.through = replica.through.min(through);
        replica.fill(copied.objects);
        // The source may be this very node, which must get back to its loop between pages.
        (copying.asked_at, copying.until) = (None, cx.now + Duration::from_micros(1));
        copying.from = copied.next.unwrap_or_default();
        if copied.next.is_none() && copying.sources.pop().is_some() && copying.sources.is_empty() {
            self.copying.remove(&copied.shard);
        }
    }

    pub fn add_updates(&mut self, shard: usize, first: Epoch, updates: Vec<ShardUpdate>) {
        let loading = self.replays.as_mut().and_then(|replays| replays.get_mut(&shard));
        let Some(replay) = loading.or(self.rebuilds.get_mut(&shard)) else { return };
        let epochs = (first.0..=self.plan.last.0).map(Epoch).zip(updates);
        replay.arrived.extend(epochs.filter(|(epoch, _)| *epoch >= replay.next));
    }

    /// Until the carry.
    pub fn load(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas) -> Time {
        if self.replays.is_none() {
            let wake = self.copy(cx, view, replicas);
            if !self.copying.is_empty() {
                return wake;
            }
            self.replays = Some(self.begin_replays(view, replicas));
            self.tell_root(cx, view, replicas);
        } else if self.replay(view, replicas) {
            self.tell_root(cx, view, replicas);
        }
        Time::NEVER
    }

    /// In the live view. Returns the shards that it has completed.
    pub fn rebuild(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas) -> Vec<usize> {
        let mut completed = Vec::new();
        for (&shard, Replay { next, arrived }) in &mut self.rebuilds {
            let (replica, before) = (replicas.own(shard, view.shards.len()), *next);
            while let Some(update) = arrived.remove(next).filter(|_| *next <= self.plan.durable) {
                cx.note_copied(wire::size(&update));
                replica.replay(*next, update);
                *next = next.next();
            }
            let lacks = Some(*next).filter(|&next| next <= self.plan.durable);
            if *next > before {
                cx.send_now(view.root, ToRoot::Rebuilding(shard as u16, lacks));
            }
            if lacks.is_none() {
                cx.reached(Rare::ShardRebuiltInLiveView);
                replica.state = ReplicaState::Complete;
                completed.push(shard);
            }
        }
        self.rebuilds.retain(|shard, _| !completed.contains(shard));
        completed
    }

    fn find_table(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas, shard: usize) {
        let shards = view.shards.len();
        let Some(history) = view.previous.as_ref().map(|recovery_point| &recovery_point.history) else {
            return replicas.reset(cx, shard, shards, ViewTag::of(view), Epoch(0));
        };
        let (log_id, plan) = (history.log_id, &self.plan);
        let sources = plan.sources[shard].clone().filter(|sources| !sources.is_empty());
        if let Some(own) = replicas.get_mut(shard, shards).filter(|own| own.log_id == log_id) {
            own.apply(plan.durable);
            let resumes = sources.is_none()
                && matches!(&own.state, ReplicaState::Rebuilding(rebuild) if rebuild.last <= plan.durable);
            if (own.is_complete() || resumes)
                && own.through.next() >= plan.log_start
                && own.through <= plan.durable
            {
                if resumes {
                    cx.reached(Rare::RebuildWentOnInLaterView);
                }
                return;
            }
            cx.reached(Rare::HomeOwnTableNoUse);
        }
        let Some(sources) = sources else { return self.start_empty(cx, view, replicas, shard) };
        cx.reached(Rare::HomeCopiedTable);
        replicas.reset(cx, shard, shards, log_id, self.plan.durable);
        self.copying.insert(shard, Copying { sources, from: ObjectId(0), asked_at: None, until: cx.now });
    }

    fn start_empty(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas, shard: usize) {
        cx.reached(Rare::ShardRebuiltFromFragments);
        self.copying.remove(&shard);
        let log_id = view.previous.as_ref().map_or(ViewTag::of(view), |previous| previous.history.log_id);
        replicas.reset(cx, shard, view.shards.len(), log_id, before(self.plan.log_start));
        let rebuild =
            Rebuild { first: self.plan.log_start, last: self.plan.durable, deleted: Default::default() };
        replicas.own(shard, view.shards.len()).state = ReplicaState::Rebuilding(rebuild);
    }

    fn copy(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas) -> Time {
        let mut given_up = Vec::new();
        let now = cx.now;
        for (&shard, copying) in self.copying.iter_mut().filter(|(_, copying)| copying.until <= now) {
            let (table, source) = copying.source();
            if let Some(asked_at) = copying.asked_at {
                // The page may be behind others on a busy link. But a source that has restarted may keep it busy for good.
                let timeout = cx.settings.timing.suspect_after;
                copying.until =
                    (cx.outbox.busy_at(source) + timeout * 2).min(asked_at + timeout * LONGEST_WAIT);
                given_up.extend((copying.until <= now).then_some(shard));
                continue;
            }
            cx.send_now(
                source,
                CopyRequest { shard, source: table, from: copying.from, durable: self.plan.durable },
            );
            (copying.asked_at, copying.until) = (Some(now), now + cx.settings.timing.suspect_after * 2);
        }
        for shard in given_up {
            cx.reached(Rare::TableSourceFellSilent);
            self.start_empty(cx, view, replicas, shard);
        }
        self.copying.values().map(|copying| copying.until).min().unwrap_or(Time::NEVER)
    }

    fn begin_replays(&mut self, view: &View, replicas: &mut Replicas) -> BTreeMap<usize, Replay> {
        let others_can_serve = !self.plan.rewrite && self.plan.sources.iter().any(Option::is_some);
        let replays = self.tails.keys().map(|&shard| {
            let replica = replicas.own(shard, view.shards.len());
            let mut next = replica.through.next();
            if others_can_serve && replica.is_rebuilding() && next <= self.plan.durable {
                self.rebuilds.insert(shard, Replay { next, arrived: BTreeMap::new() });
                next = self.plan.durable.next();
            }
            (shard, Replay { next, arrived: BTreeMap::new() })
        });
        replays.filter(|(_, replay)| replay.next <= self.plan.last).collect()
    }

    /// Returns whether it got any further.
    fn replay(&mut self, view: &View, replicas: &mut Replicas) -> bool {
        let Some(replays) = &mut self.replays else { return false };
        let mut advanced = false;
        for (&shard, Replay { next, arrived }) in replays.iter_mut() {
            while let Some(update) = arrived.remove(next) {
                if *next <= self.plan.durable {
                    replicas.own(shard, view.shards.len()).replay(*next, update);
                } else {
                    self.tails.entry(shard).or_default().push_back(update);
                }
                (*next, advanced) = (next.next(), true);
            }
        }
        replays.retain(|_, replay| replay.next <= self.plan.last);
        advanced
    }

    fn tell_root(&self, cx: &mut Context, view: &View, replicas: &mut Replicas) {
        if !self.is_done() {
            let wants = self.replays.iter().flatten().map(|(&shard, replay)| (shard, replay.next));
            return cx.send_now(view.root, ToRoot::Loading(wants.collect()));
        }
        let mut rewrite_epochs = 0;
        let mut bytes: u64 = self.tails.values().flatten().map(|update| wire::size(update) as u64).sum();
        for &shard in self.tails.keys() {
            if let Some(rebuild) = self.rebuilds.get(&shard) {
                cx.send_now(view.root, ToRoot::Rebuilding(shard as u16, Some(rebuild.next)));
                continue;
            }
            let replica = replicas.own(shard, view.shards.len());
            (replica.state, replica.through) = (ReplicaState::Complete, self.plan.durable);
            rewrite_epochs = rewrite_epochs.max(Home::rewrite_epochs(cx, view, replica.objects.bytes()));
            bytes += replica.objects.bytes();
        }
        cx.send_now(view.root, ToRoot::Loaded { rewrite_epochs, bytes });
    }
}

impl Copying {
    fn source(&self) -> (TableId, NodeId) {
        *self.sources.last().expect("copying ends with its last source")
    }
}

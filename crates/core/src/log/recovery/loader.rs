//! A home's part of recovery: tables as of the last epoch known durable, and the tail's blocks beside them.
//!
//! It starts from the best table to be had (its own, a copy of another node's, or an empty one) and replays
//! the log from there. If the number of shards changes, each new shard draws on the old ones that overlap it.

use super::stream::{FragmentStream, Garbled};
use crate::context::Context;
use crate::log::block::Block;
use crate::log::home::Home;
use crate::log::objects::overlapping;
use crate::log::replica::{ReplicaState, Replicas};
use crate::types::Rare;
use crate::types::messages::{Complaint, Copied, CopyRequest, Plan, ToRoot};
use crate::types::recovery_point::{ViewTag, before};
use crate::types::view::View;
use crate::types::{Epoch, NodeId, ObjectId, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// In epochs. Far more than any correct root would plan.
const LONGEST_TAIL: u64 = 1 << 20;

pub(in crate::log) struct Loader {
    pub plan: Plan,
    /// By this node's shards.
    pub tails: BTreeMap<usize, VecDeque<Block>>,
    copying: BTreeMap<usize, Copying>,
    /// By old shard. They begin once all copying is over.
    streams: Option<BTreeMap<usize, FragmentStream>>,
    /// Whether fragments have arrived since the last tick.
    fresh: bool,
}

struct Copying {
    /// The old shards still to copy, with who has them; the current one last.
    sources: Vec<(usize, NodeId)>,
    from: ObjectId,
    asked: bool,
    /// When to ask for the next page or, having asked, to give up.
    until: Time,
}

impl Loader {
    pub fn new(cx: &mut Context, view: &View, replicas: &mut Replicas, plan: Plan) -> Option<Loader> {
        let old_shards = view.previous.as_ref().map_or(0, |recovery_point| recovery_point.history.shards);
        if plan.sources.len() != old_shards
            || !(plan.durable.0..plan.durable.0 + LONGEST_TAIL).contains(&plan.last.0)
        {
            return None;
        }
        let mut loader =
            Loader { plan, tails: BTreeMap::new(), copying: BTreeMap::new(), streams: None, fresh: false };
        let me = cx.me;
        for shard in (0..view.shards.len()).filter(|&shard| view.shards[shard].home == me) {
            let tail = (loader.plan.durable.0..loader.plan.last.0).map(|_| Block::new());
            loader.tails.insert(shard, tail.collect());
            loader.find_table(cx, view, replicas, shard);
        }
        Some(loader)
    }

    pub fn is_done(&self) -> bool {
        self.streams.as_ref().is_some_and(BTreeMap::is_empty)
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
        let Some(copying) = copying.filter(|copying| copying.asked && copying.source().1 == from) else {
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
        (copying.asked, copying.until) = (false, cx.now + Duration::from_micros(1));
        copying.from = copied.next.unwrap_or_default();
        if copied.next.is_none() && copying.sources.pop().is_some() && copying.sources.is_empty() {
            self.copying.remove(&copied.shard);
        }
    }

    pub fn add_fragments(&mut self, view: &View, member: NodeId, shard: usize, first: Epoch, batch: &[u8]) {
        if let Some(previous) = &view.previous
            && let Ok(index) = previous.members.binary_search_by_key(&member, |member| member.id)
            && let Some(stream) = self.streams.as_mut().and_then(|streams| streams.get_mut(&shard))
        {
            stream.add(&previous.history, &self.plan, index, first, batch);
            self.fresh = true;
        }
    }

    pub fn tick(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas) -> Time {
        if self.streams.is_none() {
            let wake = self.copy(cx, view, replicas);
            if !self.copying.is_empty() {
                return wake;
            }
            self.streams = Some(self.open_streams(view, replicas));
            self.tell_root(cx, view, replicas);
        } else if std::mem::take(&mut self.fresh) && !self.is_done() {
            match self.replay(view, replicas) {
                Ok(true) => self.tell_root(cx, view, replicas),
                Ok(false) => {}
                Err(Garbled) => cx.complain(Complaint::Stalled),
            }
        }
        Time::NEVER
    }

    fn find_table(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas, shard: usize) {
        let shards = view.shards.len();
        let Some(history) = view.previous.as_ref().map(|recovery_point| &recovery_point.history) else {
            return replicas.reset(cx, shard, shards, ViewTag::of(view), Epoch(0));
        };
        let (log_id, plan) = (self.log_id(view), &self.plan);
        let sources: Option<Vec<_>> =
            overlapping(shard, shards, history.shards).map(|old| Some((old, plan.sources[old]?))).collect();
        if let Some(own) = replicas.get_mut(shard, shards).filter(|own| own.log_id == history.log_id) {
            own.apply(plan.durable);
            let resumes = matches!(own.state, ReplicaState::Rebuilding(end) if end <= plan.durable && sources.is_none());
            if (own.is_complete() || resumes)
                && own.through.next() >= plan.log_start
                && own.through <= plan.durable
            {
                if resumes {
                    cx.reached(Rare::RebuildWentOnInLaterView);
                }
                own.log_id = log_id;
                return;
            }
            cx.reached(Rare::HomeOwnTableNoUse);
        }
        let Some(sources) = sources else { return self.start_empty(cx, view, replicas, shard) };
        cx.reached(Rare::HomeCopiedTable);
        replicas.reset(cx, shard, shards, log_id, self.plan.durable);
        self.copying.insert(shard, Copying { sources, from: ObjectId(0), asked: false, until: cx.now });
    }

    fn start_empty(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas, shard: usize) {
        cx.reached(Rare::ShardRebuiltFromFragments);
        self.copying.remove(&shard);
        replicas.reset(cx, shard, view.shards.len(), self.log_id(view), before(self.plan.log_start));
        replicas.own(shard, view.shards.len()).state = ReplicaState::Rebuilding(self.plan.durable);
    }

    /// The log id of the loaded tables. It is the old one if they would serve the old history, should this
    /// view fail.
    fn log_id(&self, view: &View) -> ViewTag {
        let history = view.previous.as_ref().map(|recovery_point| &recovery_point.history);
        let same =
            history.filter(|history| history.shards == view.shards.len() && self.plan.losses.is_none());
        same.map_or(ViewTag::of(view), |history| history.log_id)
    }

    fn copy(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas) -> Time {
        let mut given_up = Vec::new();
        let now = cx.now;
        for (&shard, copying) in self.copying.iter_mut().filter(|(_, copying)| copying.until <= now) {
            let (old, source) = copying.source();
            if copying.asked {
                // The page may be behind others on a busy link.
                copying.until = cx.outbox.busy_at(source) + cx.settings.timing.suspect_after * 2;
                given_up.extend((copying.until <= now).then_some(shard));
                continue;
            }
            let table = (old, self.plan.sources.len());
            cx.send_now(
                source,
                CopyRequest { shard, source: table, from: copying.from, durable: self.plan.durable },
            );
            (copying.asked, copying.until) = (true, now + cx.settings.timing.suspect_after * 2);
        }
        for shard in given_up {
            cx.reached(Rare::TableSourceFellSilent);
            self.start_empty(cx, view, replicas, shard);
        }
        self.copying.values().map(|copying| copying.until).min().unwrap_or(Time::NEVER)
    }

    fn open_streams(&self, view: &View, replicas: &mut Replicas) -> BTreeMap<usize, FragmentStream> {
        let mut streams = BTreeMap::new();
        for &shard in self.tails.keys() {
            let next = self.plan.first_kept(replicas.own(shard, view.shards.len()).through.next());
            if next <= self.plan.last {
                for old in overlapping(shard, view.shards.len(), self.plan.sources.len()) {
                    let stream = streams.entry(old).or_insert(FragmentStream::new(next));
                    stream.next = stream.next.min(next);
                }
            }
        }
        streams
    }

    /// Returns whether it got any further.
    fn replay(&mut self, view: &View, replicas: &mut Replicas) -> Result<bool, Garbled> {
        let (Some(previous), Some(streams)) = (&view.previous, &mut self.streams) else { return Ok(false) };
        let (plan, shards, mut advanced) = (&self.plan, view.shards.len(), false);
        for (&old, stream) in streams.iter_mut() {
            for (epoch, mut block) in stream.rebuild(previous, plan)? {
                advanced = true;
                for (&shard, tail) in self.tails.range_mut(overlapping(old, plan.sources.len(), shards)) {
                    let writes = block.extract_if(.., |(object, _)| object.shard(shards) == shard);
                    match epoch.0.checked_sub(plan.durable.next().0) {
                        Some(index) => tail[index as usize].extend(writes),
                        None => replicas.own(shard, shards).replay(epoch, writes.collect()),
                    }
                }
            }
        }
        streams.retain(|_, stream| stream.next <= plan.last);
        Ok(advanced)
    }

    fn tell_root(&self, cx: &mut Context, view: &View, replicas: &mut Replicas) {
        if !self.is_done() {
            let wants = self.streams.iter().flatten().map(|(&old, stream)| (old, stream.next));
            return cx.send_now(view.root, ToRoot::Loading(wants.collect()));
        }
        let mut rewrite_epochs = 0;
        for &shard in self.tails.keys() {
            let replica = replicas.own(shard, view.shards.len());
            (replica.state, replica.through) = (ReplicaState::Complete, self.plan.durable);
            rewrite_epochs = rewrite_epochs.max(Home::rewrite_epochs(cx, view, replica.objects.bytes()));
        }
        cx.send_now(view.root, ToRoot::Loaded { rewrite_epochs });
    }
}

impl Copying {
    fn source(&self) -> (usize, NodeId) {
        *self.sources.last().expect("copying ends with its last source")
    }
}

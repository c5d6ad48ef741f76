//! The root has members read the log back, a batch of epochs at a time, as fast as the slowest home takes it.
//!
//! A member's record holds all shards' fragments, so one read serves every home.

use super::reports::Reports;
use crate::context::Context;
use crate::log::hub_of;
use crate::types::Rare;
use crate::types::messages::{Complaint, Fetch, Plan, ToFanout};
use crate::types::recovery_point::{RecoveryPoint, Span};
use crate::types::view::View;
use crate::types::{Epoch, NodeId, Time};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

/// Batches on their way at once.
pub(super) const WINDOW: usize = 4;
/// Repeats without progress before it asks for a new view, and so for fresh reports.
const ATTEMPTS: u32 = 3;

#[derive(Default)]
pub(super) struct Fetcher {
    /// The last epoch of each batch on its way.
    batches: VecDeque<Epoch>,
    /// The first epoch that some home lacks.
    slowest: Epoch,
    deadline: Time,
    /// Deadlines missed in all, and since the last progress.
    misses: u32,
    attempts: u32,
}

impl Fetcher {
    /// Puts off the next repeat: what was asked for may be on its way, and asking again would only queue
    /// more.
    pub fn note_headway(&mut self, cx: &Context) {
        self.deadline = cx.now + cx.settings.timing.suspect_after * 2;
    }

    /// `wants` lists the next epoch that some home lacks of some old shard.
    pub fn tick(
        &mut self,
        cx: &mut Context,
        view: &View,
        plan: &Plan,
        reports: &Reports,
        wants: &[(usize, Epoch)],
    ) -> Time {
        let (Some(previous), Some(slowest)) = (&view.previous, wants.iter().map(|want| want.1).min()) else {
            return Time::NEVER;
        };
        if slowest > self.slowest {
            self.batches.retain(|&last| last >= slowest);
            (self.slowest, self.attempts) = (slowest, 0);
        } else if cx.now >= self.deadline {
            cx.reached(Rare::FetchTimedOut);
            self.batches.clear();
            (self.misses, self.attempts) = (self.misses + 1, self.attempts + 1);
            if self.attempts >= ATTEMPTS {
                cx.complain(Complaint::Stalled);
            }
        } else {
            return self.deadline;
        }
        while self.batches.len() < WINDOW {
            let first = plan.first_kept(self.batches.back().map_or(slowest, |last| last.next()));
            let Some((epochs, members)) = self.choose(previous, plan, reports, first) else { break };
            let mut shards: Vec<usize> =
                wants.iter().filter(|want| want.1 <= epochs.last).map(|want| want.0).collect();
            shards.sort_unstable();
            shards.dedup();
            let mut by_hub: BTreeMap<NodeId, Vec<NodeId>> = BTreeMap::new();
            members
                .into_iter()
                .for_each(|member| by_hub.entry(hub_of(view, member)).or_default().push(member));
            for (hub, members) in by_hub {
                cx.send_now(
                    hub,
                    ToFanout::Fetch(members, Box::new(Fetch { epochs, shards: shards.clone() })),
                );
            }
            self.batches.push_back(epochs.last);
        }
        self.deadline = cx.now + cx.settings.timing.suspect_after * 2;
        self.deadline
    }

    /// A batch that begins at `first`, and who is to read it: k members and some spares, more after each
    /// miss.
    fn choose(
        &self,
        previous: &RecoveryPoint,
        plan: &Plan,
        reports: &Reports,
        first: Epoch,
    ) -> Option<(Span, Vec<NodeId>)> {
        let k = previous.history.view_span_of(first).filter(|_| first <= plan.last)?.k;
        let mut holders: Vec<(NodeId, &[Span])> = Vec::new();
        for member in &previous.members {
            let runs = reports.runs_of(member.id);
            let runs = &runs[runs.partition_point(|run| run.last < first)..];
            holders.extend(runs.first().is_some_and(|run| run.contains(first)).then_some((member.id, runs)));
        }
        // One run is small enough to read at once, and lies within one view span.
        let limit = holders.iter().map(|(_, runs)| runs[0].last).max()?.min(plan.last);
        let mut reach: Vec<(NodeId, Epoch)> =
            holders.iter().map(|&(id, runs)| (id, reach(runs, limit))).collect();
        // The sort is stable, so early members are preferred. Their fragments need no decoding.
        reach.sort_by_key(|&(_, last)| Reverse(last));
        // Spares hide a slow member, but whatever they replace must be decoded, which a long rebuild feels.
        let originals =
            reach.iter().zip(&previous.members).take(k).all(|(holder, member)| holder.0 == member.id);
        let thrifty = originals && k > 1 && self.misses == 0 && limit < plan.last;
        reach.truncate(k + if thrifty { 0 } else { (k / 8 + 1) << (2 * self.misses.min(8)) });
        Some((Span { first, last: reach.last()?.1 }, reach.into_iter().map(|(member, _)| member).collect()))
    }
}

/// How far these runs go without a gap, up to `limit`.
fn reach(runs: &[Span], limit: Epoch) -> Epoch {
    let joined =
        runs.windows(2).take_while(|pair| pair[0].last < limit && pair[0].last.next() == pair[1].first);
    joined.last().map_or(runs[0].last, |pair| pair[1].last).min(limit)
}

impl Plan {
    /// The first epoch at or after this one that a forced start has not given up.
    pub(super) fn first_kept(&self, epoch: Epoch) -> Epoch {
        let gaps = self.losses.iter().flatten();
        gaps.fold(epoch, |epoch, gap| if gap.contains(epoch) { gap.last.next() } else { epoch })
    }
}

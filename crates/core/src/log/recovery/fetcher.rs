//! The root has members read the log back, a batch of epochs at a time, as fast as the slowest home takes it.
//!
//! Any block may hold writes to any shard, so even one shard needs the whole log decoded. The root therefore
//! deals the batches to all hubs in turn.

use super::reports::Reports;
use crate::context::Context;
use crate::log::fragments::witnesses;
use crate::log::{batch_bytes, block, hub_of};
use crate::types::Rare;
use crate::types::messages::{Complaint, Fetch, Plan, ToFanout};
use crate::types::recovery_point::{RecoveryPoint, Span, before};
use crate::types::view::{Cell, View};
use crate::types::{Epoch, NodeId, Time};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// How many segments' worth one hub decodes in one batch, about: 8 MiB by default.
const BATCH_SEGMENTS: u64 = 4;
/// Repeats without progress before it asks for a new view, and so for fresh reports.
const ATTEMPTS: u32 = 3;
/// How often batches are taken from slow readers. If all share one slow disk, that only adds to its work.
const REDEALS: u32 = 3;
/// Transactions may keep links busy for ever. So that puts off a repeat for only
/// so many timeouts.
pub(super) const LONGEST_WAIT: u32 = 32;

#[derive(Default)]
pub(super) struct Fetcher {
    /// The batches on their way.
    batches: VecDeque<DealtBatch>,
    issued: u32,
    /// The first epoch that some home lacks.
    slowest: Epoch,
    deadline: Time,
    /// Deadlines missed in all, and since the last progress.
    misses: u32,
    attempts: u32,
    /// Whether it works for rebuilds in the live view, and when it last asked for anything.
    is_rebuilding: bool,
    asked_at: Time,
    /// The next repeat comes though links or disks are still busy. They may just be slow, and a new view would only begin
    /// again, so it counts as no attempt.
    may_be_slow: bool,
    /// In a live view busy links prove nothing, but a busy disk does. Until when some member counts as reading, and how
    /// many deadlines were missed for that since the last progress.
    reads_until: Time,
    slow_misses: u32,
    /// The members that have taken long to read a batch. Others are asked first.
    slow_readers: BTreeSet<NodeId>,
    /// When to deal their batches to others, and how often that was done.
    redeal_at: Option<Time>,
    redeals: u32,
}

struct DealtBatch {
    epochs: Span,
    /// Of its latest fetch.
    number: u32,
    /// Those that have answered, or still may. Any k of them are enough.
    readers: Vec<NodeId>,
    k: usize,
}

/// How long a fetch may show no headway. Its first read may wait for a few writes.
fn patience(cx: &Context) -> Duration {
    2 * cx.settings.timing.suspect_after + 4 * cx.slow_write
}

impl Fetcher {
    /// Puts off the next repeat: what was asked for may be on its way, and asking again would only queue
    /// more.
    pub fn note_headway(&mut self, cx: &Context) {
        // No traffic will bring the batch that all wait for, and in a live view traffic need not end.
        if self.is_rebuilding && self.batches.front().is_some_and(|batch| batch.readers.len() < batch.k) {
            return;
        }
        let timeout = cx.settings.timing.suspect_after;
        let doublings = if self.is_rebuilding { self.slow_misses } else { self.misses }.min(8);
        if cx.now - self.asked_at < timeout * (LONGEST_WAIT << doublings) {
            self.deadline = cx.now + patience(cx);
        } else {
            self.may_be_slow = !self.is_rebuilding;
        }
    }

    pub fn note_reading(&mut self, cx: &Context, member: NodeId) {
        let timeout = cx.settings.timing.suspect_after;
        self.reads_until = cx.now + timeout * 2;
        // The pause lets the others that are as slow speak up.
        if self.slow_readers.insert(member) && self.redeals < REDEALS {
            self.redeal_at.get_or_insert(cx.now + timeout / 2);
        }
    }

    pub fn note_unanswered(&mut self, member: NodeId, number: u32) {
        if let Some(batch) = self.batches.iter_mut().find(|batch| batch.number == number) {
            batch.readers.retain(|&reader| reader != member);
        }
    }

    /// The repeat, which asks more members, is then not put off for busy links.
    pub fn note_undecodable(&mut self, number: u32) {
        self.batches
            .iter_mut()
            .filter(|batch| batch.number == number)
            .for_each(|batch| batch.readers.clear());
    }

    /// Goes back from the tail to the epochs before it.
    pub fn turn_to_rebuilds(&mut self) {
        let slow_readers = std::mem::take(&mut self.slow_readers);
        *self = Fetcher { issued: self.issued, slow_readers, is_rebuilding: true, ..Fetcher::default() };
    }

    /// `wants` lists the next epoch that some home lacks of some shard.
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
        self.batches.retain(|batch| batch.epochs.last >= slowest);
        if self.redeal_at.take_if(|&mut at| at <= cx.now).is_some() {
            self.redeal(cx, view, previous, reports, wants);
        }
        if slowest > self.slowest {
            (self.slowest, self.attempts, self.slow_misses) = (slowest, 0, 0);
        } else if cx.now >= self.deadline {
            cx.reached(Rare::FetchTimedOut);
            self.batches.clear();
            if self.is_rebuilding && cx.now < self.reads_until {
                (self.may_be_slow, self.slow_misses) = (true, self.slow_misses + 1);
            }
            (self.misses, self.attempts) = (self.misses + 1, self.attempts + u32::from(!self.may_be_slow));
            if self.attempts >= ATTEMPTS {
                cx.complain(Complaint::Stalled);
            }
        } else {
            return self.wake();
        }
        while self.batches.len() < window(view) {
            let first = self.batches.back().map_or(slowest, |batch| batch.epochs.last.next());
            let wanted = Span { first, last: if self.is_rebuilding { plan.durable } else { plan.last } };
            let Some(batch) = self.choose(cx, view, previous, reports, wanted) else { break };
            self.issue(cx, view, &batch, wants);
            self.batches.push_back(batch);
        }
        self.may_be_slow = false;
        (self.asked_at, self.deadline) = (cx.now, cx.now + patience(cx));
        self.wake()
    }

    fn wake(&self) -> Time {
        self.deadline.min(self.redeal_at.unwrap_or(Time::NEVER))
    }

    /// Asks others too for each batch that waits for a slow reader, if enough of them hold it.
    fn redeal(
        &mut self,
        cx: &mut Context,
        view: &View,
        previous: &RecoveryPoint,
        reports: &Reports,
        wants: &[(usize, Epoch)],
    ) {
        let (mut batches, issued) = (std::mem::take(&mut self.batches), self.issued);
        for batch in &mut batches {
            if self.waits_for_slow_reader(batch)
                && let Some(other) = self.choose(cx, view, previous, reports, batch.epochs)
                && !self.waits_for_slow_reader(&other)
            {
                self.issue(cx, view, &other, wants);
                (batch.number, batch.readers) = (other.number, other.readers);
            }
        }
        self.batches = batches;
        self.redeals += u32::from(self.issued > issued);
    }

    fn waits_for_slow_reader(&self, batch: &DealtBatch) -> bool {
        batch.readers.iter().filter(|reader| !self.slow_readers.contains(reader)).count() < batch.k
    }

    /// The cell whose hub decodes the next batch.
    fn next_cell<'a>(&self, view: &'a View) -> &'a Cell {
        &view.cells[(self.issued as usize + 1) % view.cells.len()]
    }

    fn issue(&mut self, cx: &mut Context, view: &View, batch: &DealtBatch, wants: &[(usize, Epoch)]) {
        let (epochs, decoder) = (batch.epochs, self.next_cell(view).hub);
        let shards = wants.iter().filter(|want| want.1 <= epochs.last).map(|want| want.0).collect();
        self.issued = batch.number;
        let slowest = wants.iter().map(|want| want.1).fold(epochs.last, Epoch::min);
        let fetch = Box::new(Fetch {
            number: self.issued,
            epochs,
            decoder,
            shards,
            slowest,
            readers: batch.readers.len(),
        });
        let mut by_hub: BTreeMap<NodeId, Vec<NodeId>> = BTreeMap::new();
        batch.readers.iter().for_each(|&member| by_hub.entry(hub_of(view, member)).or_default().push(member));
        for (hub, members) in by_hub {
            cx.send_now(hub, ToFanout::Fetch(members, fetch.clone()));
        }
    }

    /// The first batch of the `wanted` epochs, and who is to read it: k members and some spares, more after each miss.
    fn choose(
        &self,
        cx: &Context,
        view: &View,
        previous: &RecoveryPoint,
        reports: &Reports,
        Span { first, last }: Span,
    ) -> Option<DealtBatch> {
        let k = previous.history.view_span_of(first).filter(|_| first <= last)?.k;
        let mut holders: Vec<(NodeId, &[Span])> = Vec::new();
        for member in &previous.members {
            let runs = reports.runs_of(member.id);
            let runs = &runs[runs.partition_point(|run| run.last < first)..];
            holders.extend(runs.first().is_some_and(|run| run.contains(first)).then_some((member.id, runs)));
        }
        // One run is small enough to read at once, and lies within one view span. But k of them may be too
        // much to decode at once.
        let run = holders.iter().map(|(_, runs)| runs[0]).max_by_key(|run| run.last)?;
        let parts = (run_bytes(cx, k) * k as u64).div_ceil(BATCH_SEGMENTS * cx.settings.limits.segment_bytes);
        let length = (run.last.0 - run.first.0) / parts.max(1);
        let limit = Epoch(first.0.saturating_add(length)).min(run.last).min(last);
        let mut reach: Vec<(NodeId, Epoch)> =
            holders.iter().map(|&(id, runs)| (id, reach(runs, limit))).collect();
        // The first k members' fragments need no decoding. But if those are few, their disks would be the limit,
        // and decoding is cheap. So each decoder then takes the nearest fragments, and from all members in turn.
        let spreads = k <= view.cells.len();
        if spreads {
            let cell = self.next_cell(view);
            let turn = self.issued as usize / view.cells.len() % reach.len();
            reach.rotate_left(turn);
            reach.sort_by_key(|&(member, _)| (member != cell.hub, !cell.members.contains(&member)));
        }
        // The sort is stable.
        reach.sort_by_key(|(member, last)| (Reverse(*last), self.slow_readers.contains(member)));
        // Spares hide a slow member. But a long rebuild feels their bytes if k is small, and the decoding of
        // whatever they replace if it is large.
        let originals =
            reach.iter().zip(0..k).all(|(holder, place)| previous.place_of(holder.0, first) == Some(place));
        let thrifty = (spreads || originals) && self.misses == 0 && run.last < last;
        let (mut k, mut last) = (k, last);
        if k > 1 && previous.history.format < block::SEALED_FROM {
            // Only all who have an unsealed epoch can vouch for it. So the batch ends where another's run begins.
            k = witnesses(k, previous.coded_for(first), reach.len());
            let others =
                previous.members.iter().filter(|it| holders.binary_search_by_key(&it.id, |it| it.0).is_err());
            let runs = others.filter_map(|it| reports.runs_of(it.id).iter().find(|run| run.first > first));
            last = runs.map(|run| before(run.first)).fold(last, Epoch::min);
        } else {
            reach.truncate(k + if thrifty { 0 } else { (k / 8 + 1) << (2 * self.misses.min(8)) });
        }
        let epochs = Span { first, last: reach.last()?.1.min(last) };
        let readers = reach.into_iter().map(|(member, _)| member).collect();
        Some(DealtBatch { epochs, number: self.issued + 1, readers, k })
    }
}

/// How many batches are on their way at once: enough for every hub to read one, decode one and send one.
pub(super) fn window(view: &View) -> usize {
    3 * view.cells.len() + 3
}

/// The most bytes of one member's log that its report lists as one run. Shorter runs would make long reports.
pub(in crate::log) fn run_bytes(cx: &Context, k: usize) -> u64 {
    let segment_bytes = cx.settings.limits.segment_bytes;
    (BATCH_SEGMENTS * segment_bytes / k as u64).min(segment_bytes).max(batch_bytes(cx) as u64)
}

/// How far these runs go without a gap, up to `limit`.
fn reach(runs: &[Span], limit: Epoch) -> Epoch {
    let joined =
        runs.windows(2).take_while(|pair| pair[0].last < limit && pair[0].last.next() == pair[1].first);
    joined.last().map_or(runs[0].last, |pair| pair[1].last).min(limit)
}

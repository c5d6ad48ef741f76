//! One haul of a repair: ask donors until k have given the first wanted epoch, and store as many epochs as k have given.
//!
//! No question is ever taken back. A donor that is slow only makes the member ask more of them.

use crate::context::Context;
use crate::log::code::Coder;
use crate::log::fragments::{Blocks, Decoding, Fragments};
use crate::log::store::FragmentStore;
use crate::log::{block, code};
use crate::types::messages::{LogMessage, Repairing, Wanted};
use crate::types::planted::Bug;
use crate::types::recovery_point::RecoveryPoint;
use crate::types::{Epoch, NodeId, Rare, Time};
use serde_bytes::ByteBuf;
use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

pub(super) struct Haul {
    wanted: Wanted,
    k: usize,
    /// How many answers it waits for: more than k once some have not added up.
    needed: usize,
    unasked: VecDeque<NodeId>,
    awaited: Vec<NodeId>,
    /// How many of those it has stopped counting on, and how often it has done that.
    overdue: usize,
    timeouts: u32,
    /// When it last asked anybody, or was given anything.
    moved_at: Time,
    /// Those that are not empty.
    answers: Vec<(NodeId, Vec<ByteBuf>)>,
    /// How many of the wanted epochs it has passed to the store.
    done: usize,
    coder: Coder,
}

pub(super) enum HaulEnd {
    NotBefore(Time),
    /// The store has been given all wanted epochs before this one.
    Reached(Epoch),
    Failed,
}

impl Haul {
    pub fn new(cx: &Context, wanted: Wanted, k: usize, donors: Vec<NodeId>) -> Haul {
        Haul {
            wanted,
            k,
            needed: k,
            unasked: donors.into(),
            awaited: Vec::new(),
            overdue: 0,
            timeouts: 0,
            moved_at: cx.now,
            answers: Vec::new(),
            done: 0,
            coder: Coder::default(),
        }
    }

    pub fn first(&self) -> Epoch {
        self.wanted.gaps[0].first
    }

    /// For the next haul: those who have given come first, and those who have failed to come last.
    pub fn rank(&self, donor: NodeId) -> u8 {
        match self.answers.iter().any(|(giver, _)| *giver == donor) {
            true => 0,
            false => 2 - u8::from(self.unasked.contains(&donor)),
        }
    }

    pub fn take_answer(&mut self, cx: &Context, donor: NodeId, wanted: &Wanted, batches: &mut Vec<ByteBuf>) {
        let place = self.awaited.iter().position(|&awaited| awaited == donor);
        let Some(place) = place.filter(|_| *wanted == self.wanted) else { return };
        self.awaited.remove(place);
        self.overdue -= usize::from(place < self.overdue);
        if !batches.is_empty() {
            self.answers.push((donor, std::mem::take(batches)));
            self.answers.sort_by_key(|(_, batches)| Reverse(batches.len()));
            self.moved_at = cx.now;
        }
    }

    pub fn go_on(&mut self, cx: &mut Context, store: &mut FragmentStore, point: &RecoveryPoint) -> HaulEnd {
        while let Some((_, shortest)) = self.answers.get(self.needed - 1) {
            let mut rest = self.wanted.epochs().take(shortest.len()).skip(self.done).peekable();
            let Some(&first) = rest.peek() else { break };
            let count = rest.zip(first.0..).take_while(|(epoch, next)| epoch.0 == *next).count();
            if !cx.may_copy() {
                return HaulEnd::NotBefore(Time::NEVER);
            }
            let Some(epochs) = self.decode(cx, point, first, count) else {
                self.needed = self.answers.len().max(self.needed) + 1;
                break;
            };
            let owner = if cx.planted(Bug::RepairWithDonorsIndex) { self.answers[0].0 } else { cx.me };
            let index = point.place_of(owner, first).expect("it repairs only what is coded for it");
            for (epoch, blocks) in (first.0..).map(Epoch).zip(epochs) {
                let batch = self.batch_of(cx, epoch, blocks, point.coded_for(first), index);
                store.push_repair((self.wanted.tag, epoch), batch);
            }
            cx.reached(Rare::EpochsRepaired);
            self.done += count;
        }
        match self.done.checked_sub(1).and_then(|last| self.wanted.epochs().nth(last)) {
            Some(last) => HaulEnd::Reached(last.next()),
            None => self.ask(cx),
        }
    }

    /// The blocks of the next `count` epochs, which follow each other.
    fn decode(
        &self,
        cx: &mut Context,
        point: &RecoveryPoint,
        first: Epoch,
        count: usize,
    ) -> Option<Vec<Blocks>> {
        let shares = self.answers[..self.needed].iter().filter_map(|(donor, batches)| {
            let batches = batches[self.done..][..count].iter().map(|batch| batch.to_vec());
            Fragments::of(point, *donor, first, batches.collect())
        });
        let mut fragments = shares.reduce(|mut fragments, more| {
            fragments.add(more);
            fragments
        })?;
        while fragments.may_decode() {
            cx.note_copied(fragments.bytes());
            match fragments.decode() {
                Decoding::Done(epochs) => return Some(epochs),
                Decoding::Failed(wrong) => wrong.into_iter().for_each(|(donor, epoch)| {
                    cx.send_now(
                        donor,
                        LogMessage::Repair(Box::new(Repairing::Refute(self.wanted.tag, epoch))),
                    )
                }),
            }
        }
        None
    }

    fn batch_of(
        &mut self,
        cx: &mut Context,
        epoch: Epoch,
        blocks: Blocks,
        members: usize,
        index: usize,
    ) -> Vec<u8> {
        let mut batch = Vec::new();
        for mut block in blocks {
            block::seal(&mut block, epoch);
            if code::is_replicated(block.len(), self.k) {
                block::pack(&mut batch, block.len(), &block);
            } else {
                block::pack(&mut batch, block.len(), &self.coder.fragment(&block, (self.k, members), index));
                cx.note_copied(block.len() * members / self.k);
            }
        }
        batch
    }

    fn ask(&mut self, cx: &mut Context) -> HaulEnd {
        let heard_at =
            self.awaited.iter().map(|&donor| cx.outbox.busy_at(donor)).fold(self.moved_at, Time::max);
        // Any other traffic may keep a link busy for ever.
        let waits_since = heard_at.min(self.moved_at + patience(cx) * 32);
        if cx.now >= waits_since + patience(cx) && self.overdue < self.awaited.len() {
            (self.overdue, self.timeouts) = (self.awaited.len(), self.timeouts + 1);
        }
        let expected = self.answers.len() + self.awaited.len() - self.overdue;
        let more = (self.needed.saturating_sub(expected) << self.timeouts.min(8)).min(self.unasked.len());
        for donor in self.unasked.drain(..more) {
            cx.send_now(donor, LogMessage::Repair(Box::new(Repairing::Ask(self.wanted.clone()))));
            self.awaited.push(donor);
            self.moved_at = cx.now;
        }
        let times = if self.overdue < self.awaited.len() { 1 } else { 8 };
        let until = waits_since.max(self.moved_at) + patience(cx) * times;
        let may_succeed = self.answers.len() + self.awaited.len() >= self.needed;
        if may_succeed && cx.now < until { HaulEnd::NotBefore(until) } else { HaulEnd::Failed }
    }
}

/// A donor's read may wait for a few writes.
fn patience(cx: &Context) -> Duration {
    cx.settings.timing.suspect_after / 2 + cx.settings.timing.widest_rtt + 4 * cx.slow_write
}

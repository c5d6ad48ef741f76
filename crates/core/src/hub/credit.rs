//! Room as credit: a hub accepts only so many bytes beyond those that the news of the disks and homes includes.
//!
//! Members refuse what the news leaves no room for. But it comes late, and any number of members and guests may have sent
//! records meanwhile. So a record that finds no credit waits here for news. If that is worse than what its member judged it
//! by, and the credit for such records is spent too, the member is fenced, and so judges it again. `journal/room.md` has the reasons.
//!
//! Invariant: beyond the news, each lane has accepted less than one window and one record.

use super::Hub;
use crate::context::Context;
use crate::log::{Log, Room};
use crate::types::memory::{Fullness, Memory};
use crate::types::planted::Bug;
use crate::types::{Epoch, ObjectId, Rare, Time, Value};
use std::collections::VecDeque;

/// For so many timeouts, writes wait for a checkpoint to make room. Then they are refused, if the disks are full.
const PATIENCE: u32 = 5;

#[derive(Default)]
pub(super) struct RoomCredit {
    /// `None` while there is room for whatever may be on its way.
    terms: Option<Terms>,
    /// What the news does not include, oldest first, and its sum.
    unheard: VecDeque<Spending>,
    spent: Lanes,
    /// What it has accepted since the cluster became full, from members that had not heard of that.
    unawares: usize,
    /// While the disks need a checkpoint: until when writes wait for it.
    patient_until: Option<Time>,
}

#[derive(Clone, Copy, PartialEq)]
struct Terms {
    window: Cost,
    /// It has yet to hear from the disks in this view, and so takes no record that is larger than the window.
    is_blind: bool,
    /// Records of at least so many bytes wait for a checkpoint, unless they free some.
    held_from: Option<usize>,
}

/// The bytes that go to the disks, and those that stay in the homes' memory.
type Cost = [usize; 2];
/// Light records, heavy ones, and those that need an epoch of their own. No kind keeps another waiting.
type Lanes = [Cost; 3];

struct Spending {
    epoch: Epoch,
    lanes: Lanes,
    /// The epoch that was open when this one was applied. The news that comes with it includes this one.
    heard_with: Option<Epoch>,
}

pub(super) enum RoomClaim {
    /// With the bytes that it takes in an epoch.
    Good(usize, Option<Debit>),
    AwaitsNews,
    /// That closes epochs by itself, and each other one would take room.
    AwaitsCheckpoint,
    Misjudged,
}

#[derive(PartialEq)]
pub(super) enum NoRoom {
    Wait,
    Fence,
}

pub(super) struct Debit {
    lane: usize,
    cost: Cost,
    is_unawares: bool,
}

impl RoomCredit {
    /// Returns what members are to go by.
    fn follow(&mut self, cx: &Context, room: Room, is_blind: bool) -> Memory {
        let patience = cx.settings.timing.suspect_after * PATIENCE;
        let held_from = match room.disks_are_full {
            true => Some(0),
            false => room.is_for_checkpoint.then(|| cx.settings.limits.light_bytes()),
        };
        self.patient_until = held_from.map(|_| self.patient_until.unwrap_or(cx.now + patience));
        let held_from = held_from.filter(|_| Some(cx.now) < self.patient_until);
        let on_disks = if is_blind { room.on_disks.min(room.on_unknown_disks) } else { room.on_disks };
        let window = [on_disks, room.in_memory].map(|bytes| bytes.max(cx.settings.limits.least_credit()));
        self.terms = (window != [usize::MAX; 2] || held_from.is_some()).then_some(Terms {
            window,
            is_blind,
            held_from,
        });
        let mut memory = room.memory;
        if room.disks_are_full && held_from.is_none() {
            memory.level = memory.level.max(Fullness::DisksFull);
        }
        if !memory.is_full() {
            self.unawares = 0;
        }
        memory
    }

    fn renew(&mut self, log: &Log, open: Epoch) {
        for spending in self.unheard.iter_mut().take_while(|spending| spending.epoch <= log.applied()) {
            spending.heard_with.get_or_insert(open);
        }
        let is_heard = |spending: &mut Spending| spending.heard_with.is_some_and(|it| it <= log.watermark());
        while let Some(Spending { lanes, .. }) = self.unheard.pop_front_if(is_heard) {
            let pairs = self.spent.as_flattened_mut().iter_mut().zip(lanes.as_flattened());
            pairs.for_each(|(spent, heard)| *spent -= heard);
        }
    }

    fn spend(&mut self, epoch: Epoch, Debit { lane, cost, is_unawares }: Debit) {
        if self.unheard.back().is_none_or(|last| last.epoch != epoch) {
            self.unheard.push_back(Spending { epoch, lanes: Lanes::default(), heard_with: None });
        }
        let last = self.unheard.back_mut().expect("the open epoch is there");
        for sums in [&mut last.lanes[lane], &mut self.spent[lane]] {
            *sums = [sums[0] + cost[0], sums[1] + cost[1]];
        }
        self.unawares += if is_unawares { cost[0] } else { 0 };
    }
}

impl Hub {
    /// A home says whether it is full once it has loaded its shard, and so before it closes the view's first epoch.
    /// Returns when it next needs a call.
    pub(super) fn follow_room(&mut self, cx: &mut Context, log: &Log) -> Time {
        let (is_blind, before) = (log.watermark() < self.first_epoch, self.credit.terms);
        let memory = self.credit.follow(cx, log.room(cx), is_blind);
        self.credit.renew(log, self.epochs.open());
        if self.credit.terms != before {
            self.postponed.note_change();
        }
        if !is_blind || memory.is_full() {
            self.sessions.tell_memory(cx, memory);
            self.review_overdraft(cx);
        } else if self.sessions.memory().is_none() && self.epochs.open() == self.first_epoch {
            self.epochs.want();
        }
        self.credit.patient_until.filter(|&until| cx.now < until).unwrap_or(Time::NEVER)
    }

    /// For writes that are next to be accepted. A member's come with the verdict by which it judged them.
    #[inline]
    pub(super) fn claim(
        &self,
        cx: &Context,
        writes: &[(ObjectId, Value)],
        notes: &[u8],
        judged_by: Option<Fullness>,
    ) -> RoomClaim {
        let bytes = self.epochs.bytes_of(writes, notes);
        let Some(terms) = self.credit.terms.filter(|_| bytes > 0) else {
            return RoomClaim::Good(bytes, None);
        };
        let values = writes.iter().map(|(_, value)| value.len()).sum::<usize>();
        let replaced = || writes.iter().map(|&(object, _)| self.table.size(object)).sum::<usize>();
        let verdict = self.sessions.memory().unwrap_or_default().verdict_on(|| values);
        // By what its member had heard, it needed no excuse. Only that member knows whether it has one.
        let is_unawares = judged_by.is_some_and(|earlier| earlier < verdict)
            && values >= replaced() + usize::from(verdict < Fullness::DisksFull)
            && !cx.planted(Bug::TrustOldNewsOfRoom);
        if is_unawares && self.credit.unawares + bytes > terms.window[0].min(terms.window[1]) {
            return RoomClaim::Misjudged;
        }
        if terms.held_from.is_some_and(|least| bytes >= least) && values >= replaced() {
            return RoomClaim::AwaitsCheckpoint;
        }
        let (lane, growth) = match bytes <= cx.settings.limits.light_bytes() {
            true => (0, values),
            false => (1 + usize::from(self.epochs.is_large(bytes)), values.saturating_sub(replaced())),
        };
        let (cost, spent) = ([bytes, growth], self.credit.spent[lane]);
        let is_spent = |measure: usize| cost[measure] > 0 && spent[measure] >= terms.window[measure];
        match is_spent(0) || is_spent(1) || terms.is_blind && bytes > terms.window[0] {
            true => RoomClaim::AwaitsNews,
            false => RoomClaim::Good(bytes, Some(Debit { lane, cost, is_unawares })),
        }
    }

    /// Takes the credit and the room in the open epoch, or neither.
    #[inline]
    pub(super) fn take_room(&mut self, cx: &mut Context, claim: RoomClaim) -> Result<(), NoRoom> {
        match claim {
            RoomClaim::Good(bytes, debit) if self.epochs.make_room(bytes) => {
                debit.into_iter().for_each(|debit| self.credit.spend(self.epochs.open(), debit));
                return Ok(());
            }
            RoomClaim::Good(..) => {}
            RoomClaim::AwaitsNews => {
                cx.reached(Rare::RecordWaitsForCredit);
                self.epochs.want();
            }
            RoomClaim::AwaitsCheckpoint => cx.reached(Rare::RecordWaitsForCheckpoint),
            RoomClaim::Misjudged => {
                cx.reached(Rare::RecordWasJudgedByOldNews);
                return Err(NoRoom::Fence);
            }
        }
        Err(NoRoom::Wait)
    }
}

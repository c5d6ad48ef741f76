//! Proofs: reads of no object, which ask only whether the cluster works just now. A Redis write waits for one.
//!
//! Beside writes, any other read waits for the open epoch, and so a write would wait for two. A proof has seen no value,
//! so a lone hub answers it as soon as a [head count](super::roll_calls) has ended that began after it came.
//!
//! Invariant: it also waits for every sync that a member has asked for, and for every epoch that closed a while ago.
//! So none is answered once the disks have been seen to hang.

use super::roll_calls::HeadCount;
use super::sessions::SessionTable;
use crate::context::Context;
use crate::log::Epochs;
use crate::types::messages::{Ask, ToMember};
use crate::types::{Epoch, MemberIndex, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// A proof waits for the epochs that had closed so long before it came.
const A_WHILE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Proofs {
    /// Oldest first.
    waiting: VecDeque<Proof>,
    /// What the next must wait for.
    needs_durable: Epoch,
    /// The epochs that have closed and are not yet durable, each with when. Oldest first.
    closed: VecDeque<(Time, Epoch)>,
}

struct Proof {
    member_index: MemberIndex,
    session: u32,
    ask: Ask,
    came: Time,
    count: u64,
    needs_durable: Epoch,
    /// The epoch that was open. Once that is durable, it needs no count.
    epoch: Epoch,
}

impl Proofs {
    pub fn note_sync(&mut self, wanted: Epoch) {
        self.needs_durable = wanted;
    }

    pub fn take(
        &mut self,
        cx: &Context,
        (member_index, session): (MemberIndex, u32),
        ask: Ask,
        head_count: &mut HeadCount,
        epoch: Epoch,
    ) {
        let old = self.closed.iter().rev().find(|(at, _)| cx.now - *at >= A_WHILE);
        self.needs_durable = self.needs_durable.max(old.map_or(Epoch(0), |&(_, epoch)| epoch));
        let (count, needs_durable) = (head_count.want(), self.needs_durable);
        self.waiting.push_back(Proof {
            member_index,
            session,
            ask,
            came: cx.now,
            count,
            needs_durable,
            epoch,
        });
    }

    /// Returns when it next needs a call.
    pub fn tick(
        &mut self,
        cx: &mut Context,
        head_count: &HeadCount,
        epochs: &mut Epochs,
        sessions: &SessionTable,
    ) -> Time {
        let (counted, durable) = (head_count.completed(), epochs.watermark());
        let last = Epoch(epochs.open().0.saturating_sub(1));
        if last > durable && self.closed.back().is_none_or(|&(_, noted)| noted < last) {
            self.closed.push_back((cx.now, last));
        }
        while self.closed.pop_front_if(|(_, epoch)| *epoch <= durable).is_some() {}
        let is_proved = |proof: &mut Proof| {
            proof.count <= counted && proof.needs_durable <= durable || proof.epoch <= durable
        };
        while let Some(Proof { member_index, session, ask, .. }) = self.waiting.pop_front_if(is_proved) {
            if sessions.is_attached(member_index) && sessions.session(member_index) == session {
                let answer =
                    ToMember::Snapshot { ask, values: [].into(), is_counted: false, kept_as_of: None };
                cx.send_now(sessions.id(member_index), answer);
            }
        }
        let Some(oldest) = self.waiting.front().filter(|proof| proof.epoch == epochs.open()) else {
            return Time::NEVER;
        };
        let overdue = oldest.came + HeadCount::patience(cx);
        if cx.now < overdue {
            return overdue;
        }
        epochs.want();
        Time::NEVER
    }
}

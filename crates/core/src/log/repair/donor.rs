//! A member reads its fragments back for those who repair theirs, one question at a time.

use crate::context::Context;
use crate::log::store::{FragmentStore, Reading};
use crate::types::disk::{OpId, StoreReaders};
use crate::types::messages::{LogMessage, Repairing, Wanted};
use crate::types::recovery_point::Span;
use crate::types::{NodeId, Time};
use serde_bytes::ByteBuf;
use std::collections::VecDeque;

/// It lasts for one view.
#[derive(Default)]
pub(in crate::log) struct Donor {
    /// The latest of each member.
    questions: VecDeque<(NodeId, Wanted)>,
    current: Option<Box<Donation>>,
}

struct Donation {
    to: NodeId,
    wanted: Wanted,
    batches: Vec<ByteBuf>,
    bytes: u64,
    reading: Option<Reading>,
    /// A slow disk then gives what it has, before the member takes it for dead.
    due: Time,
    /// Whether it has looked for newer packs in its store.
    has_followed: bool,
}

impl Donor {
    pub fn push(&mut self, from: NodeId, wanted: Wanted) {
        self.questions.retain(|(asker, _)| *asker != from);
        self.questions.push_back((from, wanted));
    }

    pub fn tick(&mut self, cx: &mut Context, store: &mut FragmentStore) {
        loop {
            if let Some(donation) = self.current.take_if(|donation| !donation.read_on(cx, store)) {
                let Donation { to, wanted, batches, .. } = *donation;
                cx.send_now(to, LogMessage::Repair(Box::new(Repairing::Answer(wanted, batches))));
            }
            let Some((to, wanted)) = self.questions.pop_front_if(|_| self.current.is_none()) else { return };
            let (batches, due) = (Vec::new(), cx.now + cx.settings.timing.suspect_after / 4);
            let donation =
                Donation { to, wanted, batches, bytes: 0, reading: None, due, has_followed: false };
            self.current = Some(Box::new(donation));
        }
    }

    /// Returns whether this was its read, and found damage.
    pub fn disk_done(&mut self, cx: &mut Context, store: &mut FragmentStore, op: OpId, pages: &[u8]) -> bool {
        let Some(donation) = &mut self.current else { return false };
        let Some(reading) = donation.reading.take_if(|reading| reading.ends_with(op, pages)) else {
            return false;
        };
        let read = store.finish_read(cx, &reading);
        let unread = donation.wanted.epochs().skip(donation.batches.len());
        for batch in unread.map_while(|epoch| read.intact.get(&(donation.wanted.tag, epoch))) {
            // All members' batches of an epoch are of one length, so all donors stop at the same one.
            if donation.bytes <= donation.wanted.bytes {
                donation.bytes += batch.len() as u64;
                donation.batches.push(batch.to_vec().into());
            }
        }
        read.found_damage
    }
}

impl Donation {
    /// Returns false once it has all that it will give.
    fn read_on(&mut self, cx: &mut Context, store: &mut FragmentStore) -> bool {
        if self.reading.is_some() {
            return true;
        }
        let is_late = cx.now >= self.due && !self.batches.is_empty();
        let room = self.wanted.bytes.min(cx.settings.limits.segment_bytes).checked_sub(self.bytes);
        let (Some(room), Some(rest), false) = (room, self.rest_of_gap(), is_late) else { return false };
        self.reading = store.read(cx, self.wanted.tag, rest, room, StoreReaders::One);
        if self.reading.is_none()
            && self.batches.is_empty()
            && !std::mem::replace(&mut self.has_followed, true)
        {
            store.follow();
            cx.poll_again(false);
        }
        self.reading.is_some() || self.batches.is_empty() && store.is_following()
    }

    fn rest_of_gap(&self) -> Option<Span> {
        let first = self.wanted.epochs().nth(self.batches.len())?;
        self.wanted.gaps.iter().find(|gap| gap.contains(first)).map(|&gap| Span { first, ..gap })
    }
}

//! Each home drops its own oldest pieces, by writes in its hub's open epoch. No reader holds that back.
//!
//! Invariant: the writes that drop pieces turn the newest of them into a floor. That lies in the same shard, so no state
//! of any shard lacks a piece and shows no sign of it. Shards may be split later, so a reader heeds the floors of all.

use crate::context::Context;
use crate::log::chunks::{PIECE_OVERHEAD, PieceHead, is_ancient};
use crate::log::replica::Replica;
use crate::types::planted::Bug;
use crate::types::view::View;
use crate::types::{Epoch, ObjectId, Rare, Time, Value};
use std::time::Duration;

/// How often a home that writes nothing looks for pieces that have grown too old.
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::log) struct Retention {
    /// It next looks once it has applied this epoch, or at that time if it has dropped nothing since.
    epoch: Epoch,
    time: Time,
}

impl Retention {
    #[inline]
    pub fn is_due(&self, now: Time, applied: Epoch) -> bool {
        applied >= self.epoch || now >= self.time
    }

    pub fn next_look(&self) -> Time {
        self.time
    }

    /// Returns about `most` writes at most, which must go in the `open` epoch.
    pub fn look<'a>(
        &mut self,
        cx: &mut Context,
        view: &View,
        shards: impl Iterator<Item = &'a Replica>,
        (applied, open): (Epoch, Epoch),
        most: usize,
    ) -> Vec<(ObjectId, Value)> {
        let (mut writes, mut may_keep_any) = (Vec::new(), false);
        for shard in shards {
            may_keep_any |= !shard.is_complete() || shard.objects.census.chunks.kept_bytes() > 0;
            if shard.is_complete() && writes.len() < most {
                drop_oldest(cx, view, shard, (open, most), &mut writes);
            }
        }
        (self.epoch, self.time) = match (writes.is_empty(), may_keep_any, view.feed.is_on()) {
            (false, ..) => (open, Time::NEVER),
            (true, true, true) => (applied.next(), cx.now + LOOK_EVERY),
            (true, false, true) | (true, true, false) => (applied.next(), Time::NEVER),
            (true, false, false) => (Epoch(u64::MAX), Time::NEVER),
        };
        writes
    }
}

fn drop_oldest(
    cx: &mut Context,
    view: &View,
    shard: &Replica,
    (open, most): (Epoch, usize),
    writes: &mut Vec<(ObjectId, Value)>,
) {
    let (index, policy) = (&shard.objects.census.chunks, &view.feed.policy);
    let share = if view.feed.is_on() { policy.keep_bytes / view.shards.len() as u64 } else { 0 };
    let oldest_kept = (cx.settings.appraiser.date)().saturating_sub_unsigned(policy.keep_ms);
    let (mut kept, mut newest) = (index.kept_bytes(), None);
    for (epoch, object) in index.pieces_from(Epoch(0)).take(most) {
        let piece = shard.read(object);
        let Some(head) = PieceHead::of(&piece) else { continue };
        if kept <= share && head.date >= oldest_kept && !is_ancient(epoch, open) {
            break;
        }
        kept = kept.saturating_sub((piece.len() + PIECE_OVERHEAD) as u64);
        writes.extend(newest.replace((object, head)).map(|(older, _)| (older, Value::ABSENT)));
    }
    let Some((object, head)) = newest else { return };
    cx.reached(Rare::ChangesDropped);
    let floor = if cx.planted(Bug::DropChangesWithoutFloor) { Value::ABSENT } else { head.with(&[]) };
    writes.push((object, floor));
    // An ancient floor stays: a hub may be about to write a new piece under its id.
    let lower = index.floors().filter(|&(epoch, _)| epoch <= head.epoch && !is_ancient(epoch, open));
    writes.extend(lower.map(|(_, object)| (object, Value::ABSENT)));
}

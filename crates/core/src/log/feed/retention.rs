//! Each home drops its own oldest pieces, by writes in its hub's open epoch. No reader holds that back.
//!
//! Invariant: the writes that drop pieces turn the newest of them into a floor. That lies in the same shard, so no state
//! of any shard lacks a piece and shows no sign of it. Shards may be split later, so a reader heeds the floors of all.

use crate::context::Context;
use crate::log::chunks::{PieceHead, is_ancient};
use crate::log::replica::Replica;
use crate::table::merged;
use crate::types::planted::Bug;
use crate::types::view::View;
use crate::types::{Epoch, ObjectId, Rare, Time, Value};
use std::time::Duration;

/// How often a home that writes nothing looks for pieces that have grown too old.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// While the feed is off it has only messages, and keeps at most so many bytes of them.
const MESSAGE_BYTES: u64 = 32 << 20;
/// However short the disks, the feed may have so small a part of their room for tables, since readers that keep up need some.
const LEAST_PART: u64 = 8;
/// What it has from before then goes at this age. Among that may be messages that are still on their way.
const LEFTOVER_MS: u64 = 3000;

pub(in crate::log) struct Retention {
    /// The view's first epoch.
    opening: Epoch,
    /// It next looks once it has applied this epoch, or at that time if it has dropped nothing since.
    epoch: Epoch,
    time: Time,
}

impl Retention {
    pub fn new(opening: Epoch) -> Retention {
        Retention { opening, epoch: Epoch(0), time: Time(0) }
    }

    #[inline]
    pub fn is_due(&self, now: Time, applied: Epoch) -> bool {
        applied >= self.epoch || now >= self.time
    }

    pub fn next_look(&self) -> Time {
        self.time
    }

    /// Returns about `most` writes at most, which must go in the `open` epoch. All tables together should fit in the `room`.
    pub fn look<'a>(
        &mut self,
        cx: &mut Context,
        view: &View,
        shards: impl Iterator<Item = &'a Replica> + Clone,
        (applied, open): (Epoch, Epoch),
        most: usize,
        room: Option<u64>,
    ) -> Vec<(ObjectId, Value)> {
        let (mut writes, mut may_keep_any) = (Vec::new(), false);
        let keep_bytes = room.map_or(u64::MAX, |room| room_beside_data(cx, view, shards.clone(), room));
        let surplus = last_surplus(view, shards.clone(), most, keep_bytes.min(view.feed.policy.keep_bytes));
        for shard in shards {
            may_keep_any |=
                !shard.is_complete() && view.feed.is_on() || shard.objects.census.chunks.kept_bytes() > 0;
            if shard.is_complete() && writes.len() < most {
                drop_oldest(cx, view, shard, (self.opening, open, most), surplus, &mut writes);
            }
        }
        (self.epoch, self.time) = match (writes.is_empty(), may_keep_any) {
            (false, _) => (open, Time::NEVER),
            (true, true) => (applied.next(), cx.now + LOOK_EVERY),
            (true, false) => (applied.next(), Time::NEVER),
        };
        writes
    }
}

/// What the whole feed may keep, if the other homes' shards have as much data as these.
fn room_beside_data<'a>(
    cx: &Context,
    view: &View,
    shards: impl Iterator<Item = &'a Replica>,
    room: u64,
) -> u64 {
    let data = shards
        .filter(|shard| shard.is_complete())
        .map(|it| it.objects.bytes() - it.objects.census.chunks.bytes);
    let (count, bytes) = data.fold((0, 0), |(count, all), bytes| (count + 1, all + bytes));
    let least = room / LEAST_PART + cx.settings.limits.segment_bytes / 4;
    room.saturating_sub(bytes * view.shards.len() as u64 / count.max(1)).max(least)
}

/// The newest piece that the home has no room for. It weighs its shards together: one's share may be less than a piece.
fn last_surplus<'a>(
    view: &View,
    shards: impl Iterator<Item = &'a Replica> + Clone,
    most: usize,
    keep_bytes: u64,
) -> Option<(Epoch, ObjectId)> {
    let all_bytes = keep_bytes.min(if view.feed.is_on() { u64::MAX } else { MESSAGE_BYTES });
    let indexes = shards.filter(|shard| shard.is_complete()).map(|shard| &shard.objects.census.chunks);
    let share = all_bytes / view.shards.len() as u64 * indexes.clone().count() as u64;
    let mut surplus =
        indexes.clone().map(|index| index.kept_bytes()).sum::<u64>().checked_sub(share.saturating_add(1))?;
    let mut oldest = merged(indexes.map(|index| index.kept())).take(most).peekable();
    loop {
        let (piece, bytes) = oldest.next()?;
        match surplus.checked_sub(bytes) {
            Some(rest) if oldest.peek().is_some() => surplus = rest,
            _ => return Some(piece),
        }
    }
}

fn drop_oldest(
    cx: &mut Context,
    view: &View,
    shard: &Replica,
    (opening, open, most): (Epoch, Epoch, usize),
    surplus: Option<(Epoch, ObjectId)>,
    writes: &mut Vec<(ObjectId, Value)>,
) {
    let (index, policy) = (&shard.objects.census.chunks, &view.feed.policy);
    let off_since = (!view.feed.is_on()).then(|| view.feed.off_since.unwrap_or(opening));
    let oldest_kept = |epoch| {
        let age = policy.keep_ms.min(if Some(epoch) < off_since { LEFTOVER_MS } else { u64::MAX });
        (cx.settings.appraiser.date)().saturating_sub_unsigned(age)
    };
    let mut newest = None;
    for (epoch, object) in index.pieces_from(Epoch(0)).take(most) {
        let piece = shard.read(object);
        let Some(head) = PieceHead::of(&piece) else { continue };
        if Some((epoch, object)) > surplus && head.date >= oldest_kept(epoch) && !is_ancient(epoch, open) {
            break;
        }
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

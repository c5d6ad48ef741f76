//! A turn's steps are milliseconds apart, so each finds it gone from the cache.

use super::{Turn, Turns};
use crate::context::Context;
use crate::hub::object_table::ObjectTable;
use crate::hub::sessions::SessionTable;
use crate::quota::Width;
use crate::table::NumberMap;
use crate::types::prefetch::{Burst, Depth};
use std::collections::VecDeque;

const TURNS_AT_ONCE: usize = 12;
/// Of a longer grant, the processor fetches the rest by itself.
const GRANT_BYTES: usize = 512;

/// A queue of turns, for which one prefetches a few at a time. Their misses then overlap.
#[derive(Default)]
pub(super) struct ReadyTurns {
    numbers: VecDeque<u64>,
    /// So many at the front have been prefetched for.
    warm: usize,
}

impl Turns {
    /// Its entry in the table, then the turn, and then its wants and its objects' slots.
    #[inline]
    pub fn prefetch(&self, number: u64, depth: Depth, table: &ObjectTable, burst: &mut Burst) {
        match depth {
            Depth::First => self.turns.prefetch(number),
            Depth::Second => {
                self.turns.get(&number).into_iter().for_each(|turn| burst.add(&**turn, size_of::<Turn>()))
            }
            Depth::Third => self.turns.get(&number).into_iter().for_each(|turn| {
                burst.add(turn.request.wants.as_ptr(), 64);
                table.prefetch_slots(&turn.locks, burst);
            }),
        }
    }

    #[inline]
    pub fn prefetch_for_arrival(&self, number: u64, depth: Depth, burst: &mut Burst) {
        match depth {
            Depth::First => self.turns.prefetch(number),
            _ => self.turns.get(&number).into_iter().for_each(|turn| burst.add(&**turn, Turn::ARRIVAL_BYTES)),
        }
    }

    pub fn next_ready(&mut self, cx: &Context, table: &ObjectTable, sessions: &SessionTable) -> Option<u64> {
        self.ready.pop(|next, burst| {
            let turns = next.iter().filter_map(|number| self.turns.get(number));
            turns.for_each(|turn| burst.add(&**turn, size_of::<Turn>()));
            burst.issue();
            narrow(cx, &self.turns, next).for_each(|turn| table.prefetch_slots(&turn.locks, burst));
            burst.issue();
            for turn in narrow(cx, &self.turns, next) {
                table.prefetch_values(&turn.locks, burst);
                cx.outbox.peers.prefetch_room(sessions.id(turn.member_index), GRANT_BYTES, burst);
            }
        })
    }
}

/// A wide one may well be put off.
fn narrow<'a>(
    cx: &Context,
    turns: &'a NumberMap<Box<Turn>>,
    numbers: &[u64],
) -> impl Iterator<Item = &'a Turn> {
    let turns = numbers.iter().filter_map(|number| turns.get(number));
    turns.map(Box::as_ref).filter(|turn| turn.width(cx) == Width::Narrow)
}

impl Turn {
    const ARRIVAL_BYTES: usize = std::mem::offset_of!(Turn, locks);
}

impl ReadyTurns {
    pub fn push_back(&mut self, number: u64) {
        self.numbers.push_back(number);
    }

    pub fn push_front(&mut self, number: u64) {
        self.numbers.push_front(number);
    }

    pub fn extend(&mut self, numbers: impl IntoIterator<Item = u64>) {
        self.numbers.extend(numbers);
    }

    fn pop(&mut self, prefetch: impl FnOnce(&[u64], &mut Burst)) -> Option<u64> {
        if self.warm == 0 {
            let (front, _) = self.numbers.as_slices();
            self.warm = front.len().min(TURNS_AT_ONCE);
            prefetch(front.get(..self.warm).filter(|next| !next.is_empty())?, &mut Burst::new());
        }
        self.warm -= 1;
        self.numbers.pop_front()
    }
}

//! Transactions by deadline, so that a check looks only at those that are due.
//!
//! Nearly all end before that. They are not taken out then, but together, once they are half of the entries.

use crate::types::Time;
use crate::types::client::TxnId;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// So many entries are not worth sifting.
const SLACK: usize = 32;

#[derive(Default)]
pub(crate) struct Agenda {
    entries: BinaryHeap<Reverse<(Time, TxnId)>>,
    /// How many were left when it was last sifted.
    sifted: usize,
}

impl Agenda {
    /// `is_live` says which of the others are still of interest.
    #[inline]
    pub fn add(&mut self, deadline: Time, id: TxnId, is_live: impl Fn(TxnId) -> bool) {
        if deadline == Time::NEVER {
            return;
        }
        if self.entries.len() >= 2 * self.sifted + SLACK {
            self.sift(&is_live);
        }
        self.entries.push(Reverse((deadline, id)));
    }

    /// A waiter is added each time that it wakes, and keeps one entry.
    #[inline(never)]
    fn sift(&mut self, is_live: &dyn Fn(TxnId) -> bool) {
        let mut entries = std::mem::take(&mut self.entries).into_vec();
        entries.retain(|&Reverse((_, id))| is_live(id));
        entries.sort_unstable_by(|a, b| b.cmp(a));
        entries.dedup();
        (self.sifted, self.entries) = (entries.len(), entries.into());
    }

    /// Takes out those that are due. Each is there once, the oldest first, and may have ended.
    pub fn take_due(&mut self, now: Time) -> Vec<TxnId> {
        let mut due = Vec::new();
        while let Some(&Reverse((_, id))) = self.entries.peek().filter(|Reverse((at, _))| *at <= now) {
            self.entries.pop();
            due.push(id);
        }
        due.sort_unstable();
        due.dedup();
        due
    }

    pub fn entries(&self) -> impl Iterator<Item = (Time, TxnId)> {
        self.entries.iter().map(|&Reverse(entry)| entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_agenda_keeps_few_entries_beyond_those_of_live_transactions() {
        let mut agenda = Agenda::default();
        for number in 1..10_000 {
            let is_live = |id: TxnId| id.0 == 0 || id.0 + 10 > number;
            agenda.add(Time(1_000_000 - number), TxnId(number), is_live);
            agenda.add(Time(7), TxnId(0), is_live);
            assert!(agenda.entries().count() <= 2 * 11 + SLACK);
        }
        assert_eq!(agenda.take_due(Time(990_002)), [0, 9998, 9999].map(TxnId));
    }
}

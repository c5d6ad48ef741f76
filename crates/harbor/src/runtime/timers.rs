//! The user's timers. Each has a window, so that most can ride on a wake-up that happens anyway.

use super::workers::Callback;
use harbor_core::Time;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Timers {
    by_start: BTreeMap<(Time, u64), (Time, Callback)>,
    ends: BTreeSet<(Time, u64)>,
    count: u64,
}

impl Timers {
    pub fn insert(&mut self, from: Time, until: Time, callback: Callback) {
        self.count += 1;
        self.by_start.insert((from, self.count), (until, callback));
        self.ends.insert((until, self.count));
    }

    pub fn pop_due(&mut self, now: Time) -> Option<Callback> {
        let first = self.by_start.first_entry().filter(|first| first.key().0 <= now)?;
        let ((_, number), (until, callback)) = first.remove_entry();
        self.ends.remove(&(until, number));
        Some(callback)
    }

    pub fn deadline(&self) -> Time {
        self.ends.first().map_or(Time::NEVER, |&(until, _)| until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timers_that_are_all_due_come_in_order() {
        let (mut timers, (fired, log)) = (Timers::default(), std::sync::mpsc::channel());
        for at in [30_000, 10_000, 10_200, 20_000] {
            let fired = fired.clone();
            timers.insert(Time(at), Time(at), Box::new(move || fired.send(at).unwrap()));
        }
        std::iter::from_fn(|| timers.pop_due(Time(30_000))).for_each(|callback| callback());
        assert_eq!(Vec::from_iter(log.try_iter()), [10_000, 10_200, 20_000, 30_000]);
    }
}

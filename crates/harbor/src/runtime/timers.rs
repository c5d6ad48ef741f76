//! Callbacks that wait for their time.

use super::workers::Callback;
use harbor_core::Time;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Timers {
    by_time: BTreeMap<(Time, u64), Callback>,
    count: u64,
}

impl Timers {
    pub fn insert(&mut self, due: Time, callback: Callback) {
        self.count += 1;
        self.by_time.insert((due, self.count), callback);
    }

    pub fn pop_due(&mut self, now: Time) -> Option<Callback> {
        Some(self.by_time.first_entry().filter(|first| first.key().0 <= now)?.remove())
    }

    pub fn next_due(&self) -> Time {
        self.by_time.first_key_value().map_or(Time::NEVER, |(&(due, _), _)| due)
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
            timers.insert(Time(at), Box::new(move || fired.send(at).unwrap()));
        }
        std::iter::from_fn(|| timers.pop_due(Time(30_000))).for_each(|callback| callback());
        assert_eq!(Vec::from_iter(log.try_iter()), [10_000, 10_200, 20_000, 30_000]);
    }
}

//! Callbacks that wait for their time.

use super::workers::Callback;
use harbor_core::Time;
use std::collections::VecDeque;

/// In the order in which they are due. There are few.
#[derive(Default)]
pub(super) struct Timers(VecDeque<(Time, Callback)>);

impl Timers {
    pub fn insert(&mut self, due: Time, callback: Callback) {
        if self.0.front().is_none_or(|first| due < first.0) {
            return self.0.push_front((due, callback));
        }
        self.0.insert(self.0.partition_point(|other| other.0 <= due), (due, callback));
    }

    pub fn pop_due(&mut self, now: Time) -> Option<Callback> {
        self.0.pop_front_if(|(due, _)| *due <= now).map(|(_, callback)| callback)
    }

    pub fn note_usual(&self, lines: &mut harbor_core::UsualLines) {
        self.0.front().into_iter().for_each(|first| lines.add(first));
    }

    pub fn next_due(&self) -> Time {
        self.0.front().map_or(Time::NEVER, |&(due, _)| due)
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

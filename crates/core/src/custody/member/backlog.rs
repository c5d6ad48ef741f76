//! The transactions that waited out a view change.
//!
//! Sent all at once, they would fill every hub's queue, and each step of the oldest would wait behind all the
//! others. So they go oldest first, a few at a time, as fast as the cluster serves them. New ones queue behind.
//!
//! Those few may all be waiting for a hot object. So each also has a time at which it goes in any case, and that
//! gains on the arrivals until nothing is held back any more.

use crate::Time;
use crate::client::TxnId;
use std::collections::VecDeque;
use std::time::Duration;

/// Nothing is held back beyond this long after the view has opened.
const CATCH_UP: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Backlog {
    /// Each with the time at which it was submitted. They are open transactions, and so bounded.
    held: VecDeque<(TxnId, Time)>,
    /// How many may be under way before any must wait for its time.
    window: usize,
    oldest: Time,
    opened: Time,
}

impl Backlog {
    pub fn new(now: Time, window: usize) -> Backlog {
        Backlog { held: VecDeque::new(), window, oldest: now, opened: now }
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn hold(&mut self, id: TxnId, submitted: Time) {
        self.oldest = self.oldest.min(submitted);
        self.held.push_back((id, submitted));
    }

    pub fn clear(&mut self) {
        self.held.clear();
    }

    /// The next to go, while `under_way` have gone and not yet made their records.
    pub fn release(&mut self, now: Time, under_way: usize) -> Option<TxnId> {
        let may_go = under_way < self.window || now >= self.next_due();
        self.held.pop_front_if(|_| may_go).map(|(id, _)| id)
    }

    /// All arrivals from the oldest to the end of the catching up are replayed within that.
    pub fn next_due(&self) -> Time {
        self.held.front().map_or(Time::NEVER, |&(_, submitted)| {
            let share = (submitted - self.oldest).div_duration_f64(self.opened + CATCH_UP - self.oldest);
            self.opened + CATCH_UP.mul_f64(share.min(1.0))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time in milliseconds at which each goes. One arrives every 10 ms, and the view opens at 600.
    fn releases(under_way: usize) -> Vec<u64> {
        let (mut backlog, mut gone) = (Backlog::new(Time(600_000), 4), Vec::new());
        for now in (0..5000).step_by(10).map(|millis| Time(millis * 1000)) {
            backlog.hold(TxnId(now.0 / 10_000), now);
            while let Some(id) = (now.0 >= 600_000).then(|| backlog.release(now, under_way)).flatten() {
                assert_eq!(id, TxnId(gone.len() as u64), "the oldest goes first");
                gone.push(now.0 / 1000);
            }
        }
        gone
    }

    #[test]
    fn nothing_is_held_back_while_the_window_has_room() {
        assert!(releases(3)[..=60].iter().all(|&at| at == 600));
    }

    #[test]
    fn with_the_window_blocked_none_waits_longer_than_the_oldest_did_and_soon_none_at_all() {
        let waits = Vec::from_iter((0..).zip(releases(4)).map(|(id, at)| at - id * 10));
        assert!(waits[0] == 600 && waits[60] >= 500 && waits.is_sorted_by(|a, b| a >= b));
        assert_eq!((waits.len(), waits[361]), (500, 0));
    }
}

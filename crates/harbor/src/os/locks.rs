//! Locks that a forked child can use: all their state is in themselves.
//!
//! Those of `parking_lot` queue their waiters in one table for the whole process. A child inherits that with the parent's
//! threads still in it, and perhaps locked. The standard library's cannot be let go of for a while, and the event loop,
//! which takes its lock again at once, would starve other threads of it.

use rustix::thread::futex::{self, Flags};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::time::{Duration, Instant};

pub type Mutex<T> = parking_lot::lock_api::Mutex<Futex, T>;
pub(crate) type MutexGuard<'a, T> = parking_lot::lock_api::MutexGuard<'a, Futex, T>;

const FREE: u32 = 0;
const HELD: u32 = 1;
/// And somebody may be asleep.
const AWAITED: u32 = 2;
/// And somebody has waited for [`PATIENCE`].
const OVERDUE: u32 = 3;
/// Free, but only for one that has slept.
const RESERVED: u32 = 4;

const PATIENCE: Duration = Duration::from_micros(500);
const SPINS: u32 = 40;

pub struct Futex(AtomicU32);

// SAFETY: only a change from `FREE` or `RESERVED` takes the lock, and only its holder sets either.
unsafe impl parking_lot::lock_api::RawMutex for Futex {
    const INIT: Futex = Futex(AtomicU32::new(FREE));
    type GuardMarker = parking_lot::lock_api::GuardNoSend;

    #[inline]
    fn lock(&self) {
        if !self.try_lock() {
            self.wait_for_turn();
        }
    }

    #[inline]
    fn try_lock(&self) -> bool {
        self.change(FREE, HELD)
    }

    #[inline]
    unsafe fn unlock(&self) {
        let release = |state| Some(if state == OVERDUE { RESERVED } else { FREE });
        if self.0.fetch_update(Release, Relaxed, release) != Ok(HELD) {
            _ = futex::wake(&self.0, Flags::PRIVATE, 1);
        }
    }
}

impl Futex {
    fn change(&self, from: u32, to: u32) -> bool {
        self.0.compare_exchange(from, to, Acquire, Relaxed).is_ok()
    }

    #[cold]
    fn wait_for_turn(&self) {
        for _ in 0..SPINS {
            if self.0.load(Relaxed) == FREE && self.change(FREE, HELD) {
                return;
            }
            std::hint::spin_loop();
        }
        let mut slept_at: Option<Instant> = None;
        loop {
            let state = self.0.load(Relaxed);
            if state == FREE || state == RESERVED && slept_at.is_some() {
                if self.change(state, AWAITED) {
                    return;
                }
                continue;
            }
            let claim =
                state.max(if slept_at.is_some_and(|at| at.elapsed() > PATIENCE) { OVERDUE } else { AWAITED });
            if self.change(state, claim) {
                slept_at.get_or_insert_with(Instant::now);
                _ = futex::wait(&self.0, Flags::PRIVATE, claim, None);
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Condvar {
    signals: AtomicU32,
    waiters: AtomicU32,
}

impl Condvar {
    pub fn notify_one(&self) {
        self.notify(1);
    }

    pub fn notify_all(&self) {
        self.notify(i32::MAX as u32);
    }

    pub fn wait_while<T>(&self, guard: &mut MutexGuard<T>, goes_on: impl FnMut(&mut T) -> bool) {
        self.wait_while_for(guard, goes_on, Duration::MAX);
    }

    /// Returns whether the time ran out.
    pub fn wait_while_for<T>(
        &self,
        guard: &mut MutexGuard<T>,
        mut goes_on: impl FnMut(&mut T) -> bool,
        limit: Duration,
    ) -> bool {
        let end = Instant::now().checked_add(limit);
        while goes_on(guard) {
            let left = end.map(|end| end - Instant::now());
            if left == Some(Duration::ZERO) {
                return true;
            }
            self.waiters.fetch_add(1, SeqCst);
            let (seen, timeout) = (self.signals.load(SeqCst), left.map(super::clock::timespec));
            MutexGuard::unlocked(guard, || {
                _ = futex::wait(&self.signals, Flags::PRIVATE, seen, timeout.as_ref());
                self.waiters.fetch_sub(1, SeqCst);
            });
        }
        false
    }

    fn notify(&self, most: u32) {
        if self.waiters.load(SeqCst) > 0 {
            self.signals.fetch_add(1, SeqCst);
            _ = futex::wake(&self.signals, Flags::PRIVATE, most);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_that_take_turns_miss_none() {
        let (count, changed) = (Mutex::new(0), Condvar::default());
        std::thread::scope(|scope| {
            for own in 0..8 {
                let (count, changed) = (&count, &changed);
                scope.spawn(move || {
                    for _ in 0..500 {
                        let mut count = count.lock();
                        changed.wait_while(&mut count, |count| *count % 8 != own);
                        *count += 1;
                        changed.notify_all();
                    }
                });
            }
        });
        assert_eq!(*count.lock(), 4000);
        assert!(changed.wait_while_for(&mut count.lock(), |_| true, Duration::from_millis(1)));
    }

    #[test]
    fn one_who_takes_the_lock_again_at_once_starves_nobody() {
        let has_had_turn = Mutex::new(false);
        let mut guard = has_had_turn.lock();
        std::thread::scope(|scope| {
            scope.spawn(|| *has_had_turn.lock() = true);
            // SAFETY: it is only read.
            let state = || unsafe { has_had_turn.raw() }.0.load(SeqCst);
            while !*guard {
                let is_overdue = state() == OVERDUE;
                MutexGuard::unlocked(&mut guard, || {});
                assert!(*guard || !is_overdue);
                std::thread::sleep(PATIENCE);
            }
        });
    }
}

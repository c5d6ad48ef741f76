//! Guessing whether a body will write the object that it is about to discover.
//!
//! To fetch a copy and then the writable version takes two trips, and the run may be lost between them. But to fetch
//! the writable version for a mere reader makes it queue with the other readers. The line of code says which it is: most
//! calls of `get` are always followed by a `set`, or never. So each has a two-bit counter, as a processor has for a branch.
//!
//! A wrong guess costs only time.

use harbor_core::client::Mode;
use std::any::TypeId;
use std::hash::{BuildHasher, Hash};
use std::panic::Location;
use std::sync::atomic::{AtomicI8, Ordering::Relaxed};

/// They describe the program, so all nodes of a process share them. Each is from -2 to 1, and writes count upward.
static COUNTERS: [AtomicI8; 4096] = [const { AtomicI8::new(0) }; _];

/// One call of `get`, in one type of body: a helper function may serve readers and writers alike.
#[derive(Clone, Copy)]
pub(super) struct Habit(u16);

impl Habit {
    #[track_caller]
    pub fn of_caller(body: TypeId) -> Habit {
        Habit::of((body, std::ptr::from_ref(Location::caller())))
    }

    pub fn of(call: impl Hash) -> Habit {
        Habit((rustc_hash::FxBuildHasher.hash_one(call) % COUNTERS.len() as u64) as u16)
    }

    /// At first it is `Write`, which one run that only reads puts right.
    pub fn guess(self) -> Mode {
        if self.counter().load(Relaxed) >= 0 { Mode::Write } else { Mode::Read }
    }

    pub fn learn(self, was_written: bool) {
        let old = self.counter().load(Relaxed);
        let new = (old + if was_written { 1 } else { -1 }).clamp(-2, 1);
        // A settled counter is only read, so the cores do not fight for it.
        if new != old {
            self.counter().store(new, Relaxed);
        }
    }

    fn counter(self) -> &'static AtomicI8 {
        &COUNTERS[usize::from(self.0)]
    }
}

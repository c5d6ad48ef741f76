//! How a run and its driver reach each other: the run pauses, and the driver abandons or wakes it.

use super::stopwatch::Stopwatch;
use crate::encoding::keys::Names;
use crate::os::Mutex;
use harbor_core::client::{Handing, Objects, Step, Timeliness};
use harbor_core::memory::Excuse;
use harbor_core::{ObjectId, Time};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicIsize, AtomicU8, Ordering};
use std::time::Duration;

/// Why a body is suspended.
pub enum Pause {
    /// It waits for the node's answer to this step, for which it has named these keys.
    Step(Step, Box<Names>),
    /// It waits in [`Tx::block_on`](crate::Tx::block_on). Its handle will say when to resume it, with no objects.
    Waker,
}

/// Lets other threads abandon a run, wake it, or time it.
pub struct RunHandle<F: ?Sized = dyn Fn() + Send + Sync> {
    abandoned: AtomicBool,
    has_token: AtomicBool,
    handing: AtomicU8,
    pub(super) stopwatch: Stopwatch,
    bookkeeping: AtomicIsize,
    removes: AtomicBool,
    stands_until: AtomicI64,
    timed: Mutex<Vec<ObjectId>>,
    /// Like `stands_until`, but only for its latest need. A Redis job may yet repeat that work, at a later time.
    pub(super) needs_until: AtomicI64,
    expired_before: AtomicI64,
    on_wake: F,
}

pub(super) type Yielder = corosensei::Yielder<Objects, Pause>;

impl RunHandle {
    /// `on_wake` is called, from any thread and perhaps needlessly, when a [`Pause::Waker`] may be over.
    pub fn new(on_wake: impl Fn() + Send + Sync + 'static) -> Arc<RunHandle> {
        Arc::new(RunHandle {
            abandoned: AtomicBool::new(false),
            has_token: AtomicBool::new(false),
            handing: AtomicU8::new(Handing::Plain as u8),
            stopwatch: Stopwatch::default(),
            bookkeeping: AtomicIsize::new(0),
            removes: AtomicBool::new(false),
            stands_until: AtomicI64::new(i64::MAX),
            needs_until: AtomicI64::new(i64::MAX),
            timed: Mutex::default(),
            expired_before: AtomicI64::new(i64::MAX),
            on_wake,
        })
    }

    /// Makes every further call on the run's [`Tx`](crate::Tx) fail.
    pub fn abandon(&self) {
        self.abandoned.store(true, Ordering::Relaxed);
    }

    pub fn is_abandoned(&self) -> bool {
        self.abandoned.load(Ordering::Relaxed)
    }

    pub(crate) fn set_has_token(&self, has_token: bool) {
        self.has_token.store(has_token, Ordering::Relaxed);
    }

    /// Whether the run has the priority token, and so a thread to itself, and no retry to spare.
    pub(super) fn has_token(&self) -> bool {
        self.has_token.load(Ordering::Relaxed)
    }

    /// Tells the run what its next objects are.
    pub fn set_handing(&self, handing: Handing) {
        self.handing.store(handing as u8, Ordering::Relaxed);
    }

    pub(super) fn was_handed(&self, handing: Handing) -> bool {
        self.handing.load(Ordering::Relaxed) == handing as u8
    }

    /// Passes on a [`Call::Expired`](harbor_core::client::Call::Expired).
    pub fn set_expired_before(&self, date: i64) {
        self.expired_before.store(date, Ordering::Relaxed);
    }

    pub(super) fn expired_before(&self) -> i64 {
        self.expired_before.load(Ordering::Relaxed)
    }

    /// What the body's own code has used so far.
    pub fn processor_time(&self) -> Duration {
        self.stopwatch.read()
    }

    /// Whether the body keeps its thread asleep just now, by its own doing.
    pub(crate) fn is_blocked(&self) -> bool {
        self.stopwatch.is_blocked()
    }

    /// The next writes that the run commits add so many bytes that the memory limit lets pass. The caller bounds them.
    pub fn add_bookkeeping(&self, bytes: isize) {
        self.bookkeeping.fetch_add(bytes, Ordering::Relaxed);
    }

    /// They delete a key or take an item out of a collection, and so may pass the memory limit, up to its ceiling.
    pub fn note_removal(&self) {
        self.removes.store(true, Ordering::Relaxed);
    }

    pub(super) fn removes(&self) -> bool {
        self.removes.load(Ordering::Relaxed)
    }

    /// Returns what it was.
    pub(super) fn set_removes(&self, removes: bool) -> bool {
        self.removes.swap(removes, Ordering::Relaxed)
    }

    pub(crate) fn take_excuse(&self) -> Excuse {
        let bytes = self.bookkeeping.swap(0, Ordering::Relaxed);
        Excuse { bytes, removes: self.removes.swap(false, Ordering::Relaxed) }
    }

    /// The run's next record must come after no write that is later than this, in Unix milliseconds.
    pub fn limit_standing(&self, until: i64) {
        self.stands_until.fetch_min(until, Ordering::Relaxed);
    }

    pub(super) fn note_time_to_live(&self, object: ObjectId) {
        self.timed.lock().push(object);
    }

    /// By the node's clock, if `step` may lead to an answer. The wall clock is read after `now` was, so a pause
    /// between the two can only make the limit earlier.
    pub fn take_standing(&self, step: &Step, now: Time, wall_clock: impl Fn() -> i64) -> Timeliness {
        let (until, mut timed) = match step {
            Step::Finished { .. } | Step::Confirm { .. } => {
                (&self.stands_until, std::mem::take(&mut *self.timed.lock()))
            }
            Step::Need { .. } | Step::Read { .. } => (&self.needs_until, Vec::new()),
            _ => return Timeliness::ANY,
        };
        let stands_until = match until.swap(i64::MAX, Ordering::Relaxed) {
            i64::MAX => Time::NEVER,
            unix => Time(now.0.saturating_add_signed(unix.saturating_sub(wall_clock()).saturating_mul(1000))),
        };
        timed.sort_unstable();
        Timeliness { stands_until, timed }
    }

    pub(super) fn waker(self: &Arc<RunHandle>) -> std::task::Waker {
        struct Waker(Arc<RunHandle>);
        impl std::task::Wake for Waker {
            fn wake(self: Arc<Waker>) {
                (self.0.on_wake)();
            }
        }
        Arc::new(Waker(self.clone())).into()
    }
}

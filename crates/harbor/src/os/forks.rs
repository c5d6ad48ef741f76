//! Telling a process from its forked children, with no system call.

use std::marker::PhantomData;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32};

/// How many forks lie between this process and the first that made a mark.
static FORKS: AtomicU32 = AtomicU32::new(0);

#[derive(Clone, Copy)]
pub struct ProcessMark(u32);

impl ProcessMark {
    pub fn of_this() -> ProcessMark {
        extern "C" fn in_child() {
            FORKS.fetch_add(1, Relaxed);
        }
        // A `Once` could be left half done by a fork. Two handlers do no harm.
        static IS_WATCHED: AtomicBool = AtomicBool::new(false);
        if !IS_WATCHED.load(Relaxed) {
            // SAFETY: the handler only changes an atomic number.
            unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
            IS_WATCHED.store(true, Relaxed);
        }
        ProcessMark(FORKS.load(Relaxed))
    }

    pub fn is_of_this(self) -> bool {
        self.0 == FORKS.load(Relaxed)
    }
}

/// A value of which each child gets a fresh one. Its parent's may be locked or half changed, and is neither used nor freed.
#[derive(Default)]
pub struct PerProcess<T>(AtomicPtr<(ProcessMark, T)>, PhantomData<T>);

impl<T: Default + Send + Sync> PerProcess<T> {
    pub const fn new() -> PerProcess<T> {
        PerProcess(AtomicPtr::new(std::ptr::null_mut()), PhantomData)
    }

    pub fn get(&self) -> &T {
        loop {
            let last = self.0.load(Acquire);
            // SAFETY: it is null, or was stored below, and is freed only with `self`.
            if let Some((_, own)) = unsafe { last.as_ref() }.filter(|(mark, _)| mark.is_of_this()) {
                return own;
            }
            let fresh = Box::into_raw(Box::new((ProcessMark::of_this(), T::default())));
            if self.0.compare_exchange(last, fresh, AcqRel, Acquire).is_err() {
                // SAFETY: no other thread has seen it.
                drop(unsafe { Box::from_raw(fresh) });
            }
        }
    }
}

impl<T> Drop for PerProcess<T> {
    fn drop(&mut self) {
        let last = *self.0.get_mut();
        // SAFETY: as in `get`, whose references have ended.
        unsafe {
            if last.as_ref().is_some_and(|(mark, _)| mark.is_of_this()) {
                drop(Box::from_raw(last));
            }
        }
    }
}

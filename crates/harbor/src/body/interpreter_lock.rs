//! A lock that a thread keeps from one body to the next, because it is slow to get back: Python's GIL.
//!
//! No body of Rust's takes one, and so none of this affects them.

use crate::os::{Activity, OsThread};
use std::cell::Cell;
use std::ops::Range;
use std::sync::OnceLock;

static ADDRESSES: OnceLock<Range<usize>> = OnceLock::new();
static IS_WITHHELD: OnceLock<fn() -> bool> = OnceLock::new();

thread_local! {
    static RELEASE: Cell<Option<fn()>> = const { Cell::new(None) };
}

/// Has `release` called on this thread once it has no more bodies to run, or must see to its sockets.
pub fn keep_interpreter_lock(release: fn()) {
    RELEASE.set(Some(release));
}

/// Says where in memory the lock lies. A body is not charged while its thread sleeps on one of these addresses.
pub fn locate_interpreter_lock(addresses: Range<usize>) {
    ADDRESSES.get_or_init(|| addresses);
}

/// For a process that may not see what its threads sleep on, as after `setuid`. There no sleeping body is charged while
/// `is_withheld` says that nobody can get the lock. It must not block.
pub fn probe_interpreter_lock(is_withheld: fn() -> bool) {
    IS_WITHHELD.get_or_init(|| is_withheld);
}

/// For a thread that was just found asleep: whether that may have been for the lock.
pub(super) fn may_keep_waiting(thread: OsThread) -> bool {
    match ADDRESSES.get().and_then(|addresses| Some((addresses, thread.activity()?))) {
        Some((addresses, Activity::Asleep { first_argument })) => addresses.contains(&first_argument),
        Some((_, Activity::Runnable)) => true,
        None => IS_WITHHELD.get().is_some_and(|is_withheld| is_withheld()),
    }
}

pub(crate) fn is_held() -> bool {
    RELEASE.get().is_some()
}

pub(crate) fn release() {
    RELEASE.take().inspect(|release| release());
}

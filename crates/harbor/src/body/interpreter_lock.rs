//! A lock that a thread keeps from one body to the next, because it is slow to get back: Python's GIL.
//!
//! No body of Rust's takes one, and so none of this affects them.

use std::cell::Cell;

thread_local! {
    static RELEASE: Cell<Option<fn()>> = const { Cell::new(None) };
}

/// Has `release` called on this thread once it has no more bodies to run, or must see to its sockets.
pub fn keep_interpreter_lock(release: fn()) {
    RELEASE.set(Some(release));
}

pub(crate) fn is_held() -> bool {
    RELEASE.get().is_some()
}

pub(crate) fn release() {
    RELEASE.take().inspect(|release| release());
}

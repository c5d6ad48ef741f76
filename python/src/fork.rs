//! A forked child has a copy of a node's memory, but none of its threads, and perhaps locks that they held.
//! So it must touch nothing of its parent's, not even to drop it. It may connect as a guest of its own.

use harbor::internal::ProcessMark;
use pyo3::prelude::*;
use std::sync::OnceLock;

pyo3::import_exception!(harbor._errors, UsageError);

/// The first process that used Harbor. It is set with the GIL, so no fork comes in between.
static FIRST: OnceLock<ProcessMark> = OnceLock::new();

/// From now on, a child knows that it is one. It does so before any Python runs there, such as the garbage collector.
pub fn watch_for_forks() {
    FIRST.get_or_init(ProcessMark::of_this);
}

pub fn refuse_in_child() -> PyResult<()> {
    if FIRST.get().is_none_or(|first| first.is_of_this()) { Ok(()) } else { Err(forked()) }
}

fn forked() -> PyErr {
    UsageError::new_err(
        "this process was forked from one that had used Harbor, and can only call Harbor.connect afresh; \
         or fork first, or use multiprocessing's \"spawn\"",
    )
}

/// Something that a child can neither use nor drop.
pub struct ParentOnly<T>(Option<T>, ProcessMark);

impl<T> ParentOnly<T> {
    pub fn new(value: T) -> ParentOnly<T> {
        ParentOnly(Some(value), ProcessMark::of_this())
    }

    pub fn in_parent(&self) -> Option<&T> {
        self.0.as_ref().filter(|_| self.1.is_of_this())
    }

    pub fn get(&self) -> PyResult<&T> {
        self.in_parent().ok_or_else(forked)
    }
}

impl<T> Drop for ParentOnly<T> {
    fn drop(&mut self) {
        if self.in_parent().is_none() {
            std::mem::forget(self.0.take());
        }
    }
}

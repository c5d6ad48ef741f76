//! A forked child has a copy of a node's memory, but none of its threads, and perhaps locks that they held.
//! So it must touch nothing of Harbor's, not even to drop it.

use pyo3::prelude::*;
use std::net::SocketAddr;
use std::os::fd::{BorrowedFd, RawFd};
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pyo3::import_exception!(harbor._errors, UsageError);

static IS_CHILD: AtomicBool = AtomicBool::new(false);

/// From now on, a child knows that it is one. It does so before any Python runs there, such as the garbage collector.
pub fn watch_for_forks() {
    extern "C" fn in_child() {
        IS_CHILD.store(true, Relaxed);
    }
    static WATCH: Once = Once::new();
    // SAFETY: the handler only stores a flag, and CPython never unloads the module that holds it.
    WATCH.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(in_child)) });
}

pub fn is_child() -> bool {
    IS_CHILD.load(Relaxed)
}

/// The port of an open descriptor, if it is an IP socket. Python's `socket` would change the descriptor's flags.
#[pyfunction]
pub fn local_port(descriptor: RawFd) -> Option<u16> {
    // SAFETY: the caller has found it open, and is its process's only thread.
    let address = rustix::net::getsockname(unsafe { BorrowedFd::borrow_raw(descriptor) }).ok()?;
    Some(SocketAddr::try_from(address).ok()?.port())
}

pub fn refuse_in_child() -> PyResult<()> {
    match is_child() {
        true => Err(UsageError::new_err(
            "this process was forked from one that had started a node, and cannot use Harbor; \
             fork first, or use multiprocessing's \"spawn\"",
        )),
        false => Ok(()),
    }
}

/// Something that a child can neither use nor drop.
pub struct ParentOnly<T>(Option<T>);

impl<T> ParentOnly<T> {
    pub fn new(value: T) -> ParentOnly<T> {
        ParentOnly(Some(value))
    }

    pub fn in_parent(&self) -> Option<&T> {
        self.0.as_ref().filter(|_| !is_child())
    }

    pub fn get(&self) -> PyResult<&T> {
        refuse_in_child().map(|()| self.0.as_ref().expect("only dropping takes it"))
    }
}

impl<T> Drop for ParentOnly<T> {
    fn drop(&mut self) {
        if is_child() {
            std::mem::forget(self.0.take());
        }
    }
}

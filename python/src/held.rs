//! Python objects that a node's thread may drop without the GIL.
//!
//! PyO3 would put those on a list, which it locks in any later call. A fork can copy that lock while it is held, and
//! the child then hangs. So PyO3's list stays empty, and they go on one of our own, which a child never looks at.

use harbor::internal::{Mutex, PerProcess};
use pyo3::prelude::*;

static DROPPED: PerProcess<Mutex<Vec<Py<PyAny>>>> = PerProcess::new();

pub struct Held(Option<Py<PyAny>>);

impl Held {
    pub fn new(object: Bound<PyAny>) -> Held {
        Held(Some(object.unbind()))
    }

    pub fn bind<'py>(&self, py: Python<'py>) -> &Bound<'py, PyAny> {
        self.0.as_ref().expect("only its end takes it").bind(py)
    }

    pub fn into_bound(mut self, py: Python<'_>) -> Bound<'_, PyAny> {
        self.0.take().expect("only its end takes it").into_bound(py)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        if let Some(object) = self.0.take() {
            DROPPED.get().lock().push(object);
        }
    }
}

/// Frees those that have been dropped. That may run any Python code.
pub fn free_dropped(_: Python) {
    let dropped = std::mem::take(&mut *DROPPED.get().lock());
    drop(dropped);
}

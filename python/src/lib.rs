//! The native half of the Python package, `harbor._native`. Users see only the half in `harbor/`.
//!
//! A Python body runs on the node's own thread, as a Rust one does, but in a greenlet. Each call on its `Tx` leaves the
//! greenlet with a request, which an ordinary Rust body carries out ([`body`]). So while Harbor has that body
//! suspended, the thread has no Python frame ([`interpreter`]). Results go back to callers with no need
//! for the GIL ([`answers`]). See `journal/python.md`.

mod answers;
mod body;
mod collections;
mod errors;
mod feed;
mod fork;
mod gil;
mod held;
mod interpreter;
mod node;
mod requests;
mod stored;
mod streams;
mod tables;
mod values;
mod walks;

#[pyo3::pymodule(name = "_native", gil_used = true)]
mod native {
    #[pymodule_export]
    use crate::answers::{Answers, Mailbox};
    #[pymodule_export]
    use crate::collections::{MapHandle, QueueHandle};
    #[pymodule_export]
    use crate::feed::{Inbox, State, Unread};
    #[pymodule_export]
    use crate::interpreter::{is_collecting, is_in_body, note_collection, prepare_for_exit};
    #[pymodule_export]
    use crate::node::{Load, Node, Walk, log_to_stderr};
    #[pymodule_export]
    use crate::stored::{Stored, may_have_stored};
    #[pymodule_export]
    use crate::streams::{EntryType, StreamHandle};
    #[pymodule_export]
    use crate::tables::TableHandle;
    #[pymodule_export]
    use crate::walks::Listed;

    #[pymodule_export]
    const AMBIGUOUS: &str = harbor::internal::AMBIGUOUS;

    #[pymodule_export]
    const LOAD_BATCH: usize = harbor::internal::LOAD_BATCH;

    #[pymodule_init]
    fn init(_module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        crate::gil::locate();
        // The hook is this module's own: no other extension shares its copy of `std`.
        harbor::QueuedStderr::take_panics();
        Ok(())
    }
}

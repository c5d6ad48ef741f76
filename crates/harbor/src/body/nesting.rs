//! What a body or a callback must not do.
//!
//! A transaction submitted by a body would commit once for each of the body's runs, even if none of those does.
//! And a node has few threads, so those that wait for the node could leave none to answer them.

use crate::error::{Error, Result};
use std::cell::Cell;

thread_local! {
    static IS_NODE_THREAD: Cell<bool> = const { Cell::new(false) };
    static IN_BODY: Cell<bool> = const { Cell::new(false) };
}

/// Marks this thread as one of a node's own.
pub(crate) fn claim_thread() {
    IS_NODE_THREAD.set(true);
}

/// `resume` lets a body go on until it pauses or ends.
pub(super) fn in_body<T>(resume: impl FnOnce() -> T) -> T {
    struct Reset(bool);
    impl Drop for Reset {
        fn drop(&mut self) {
            IN_BODY.set(self.0);
        }
    }
    let _reset = Reset(IN_BODY.replace(true));
    resume()
}

pub(crate) fn may_submit() -> Result<()> {
    if IN_BODY.get() { Err(Error::Nested) } else { Ok(()) }
}

/// Whether the caller may wait for a node.
pub(crate) fn may_block() -> Result<()> {
    may_submit()?;
    if IS_NODE_THREAD.get() { Err(Error::WouldBlockNode) } else { Ok(()) }
}

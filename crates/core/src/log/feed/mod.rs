//! The feed of changes. `journal/feed.md` has the reasons.
//!
//! ```text
//! member ─record with notes─► hub ─chunk, in the record's epoch─► log, homes
//! reader ─Ask─► its hub ─WantChunks─► every home ─Chunks─► hub ─Answer─► reader
//! ```
//!
//! | part | owns |
//! |---|---|
//! | [`retention`] | which chunks a home drops, and when |
//! | [`home`] | a home's answers to the hubs |
//! | [`readers`] | a hub's readers, and the stretches of the feed that it has fetched for them |
//! | [`stretch`] | the search in one of those for a reader's notes |
//!
//! Invariant: a [chunk](super::chunks) is logged in the epoch of its records, as objects like any other. So it survives exactly if they do.
//!
//! Invariant: (epoch, stamp, cell) is a serial order. A hub stamps each record that has notes from a counter, and an
//! object or a copy that comes from another hub first raises that counter to the sender's (`hub/flow_control.rs`).
//!
//! Invariant: a reader gets an epoch only once every home has applied it, and none has dropped any of it.

pub(super) mod home;
pub(super) mod readers;
pub(super) mod retention;
mod stretch;

/// What all homes together send for one fetch beside its first epoch, and a hub for one question. A reader gets so much in a round
/// trip, which on a crowded machine takes ticks.
fn stretch_bytes(cx: &crate::context::Context) -> usize {
    cx.settings.limits.window_bytes / 2
}

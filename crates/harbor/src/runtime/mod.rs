//! The runtime: joins one protocol [`Node`](harbor_core::Node) to real sockets, a real disk, the clock and the
//! user's code.
//!
//! All state is in one [`Driver`](driver::Driver) behind one lock. One thread at a time is the *poller*: it runs the
//! event loop, which waits for events, feeds them to the node and carries out the effects. [`workers`] says which
//! thread that is, and [`threads`] has the loop. User code never runs under the lock, and neither do the destructors
//! of user values: both become [jobs](workers::Job). Most workers never take the lock, but are sent [`errands`].
//! [`warming`] prefetches for a member that wakes.

mod alarm;
mod cancel;
mod capacity;
mod charging;
mod dialling;
mod driver;
mod errands;
mod guests;
mod identity;
mod inbox;
mod inputs;
mod procedures;
mod pulse;
mod runs;
mod scans;
mod shared;
mod slow_bodies;
mod state_log;
pub(crate) mod stats;
mod submission;
mod threads;
mod timers;
mod transactions;
mod waiting;
mod warming;
mod watchdog;
mod watchers;
mod workers;

pub use cancel::Cancel;
pub(crate) use capacity::Capacity;
pub(crate) use dialling::Dialling;
pub(crate) use driver::{Footing, Resources};
pub use guests::GuestInfo;
pub(crate) use inbox::{Inbox, Input};
pub(crate) use procedures::Registered;
pub use pulse::Pulse;
pub(crate) use shared::Runtime;
pub(crate) use submission::{Outcome, Submission};
pub(crate) use threads::start;
pub use watchers::{Duties, WatchedPrefixes};
pub use workers::MAX_KEPT_THREADS;

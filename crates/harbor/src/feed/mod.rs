//! The feed of changes: every commit under a prefix, whole, durable and in order.
//!
//! An operator [watches](crate::Admin::watch) a prefix. From then on [`Harbor::changes`](crate::Harbor::changes) gives all
//! that any writer does to its keys, from any [`Position`] that is still kept.
//!
//! ```
//! use harbor::feed::Change;
//!
//! # let dir = tempfile::tempdir().unwrap();
//! # let harbor = harbor::Harbor::open(dir.path())?;
//! harbor.admin().watch("berth:")?;
//! let changes = harbor.changes("berth:", harbor.feed_position()?);
//! let berth = harbor::Object::<String>::new("berth:1");
//! harbor.atomically(move |tx| tx.set(&berth, &"Aurora".into()))?;
//! for commit in changes.take(1) {
//!     let [Change::Set { key, value, .. }] = &commit?.changes[..] else { panic!() };
//!     assert_eq!((&key[..], value.decode::<String>()?), (&b"berth:1"[..], "Aurora".into()));
//! }
//! # Ok::<(), harbor::Error>(())
//! ```
//!
//! A copy begins with [`Harbor::snapshot_of`](crate::Harbor::snapshot_of), and stores each commit's position together with
//! its changes. After [`Error::FeedGap`](crate::Error::FeedGap) it begins again.

mod change;
mod cursor;
pub(crate) mod json;
pub(crate) mod messages;
pub(crate) mod policy;
mod reader;
mod state;

pub use crate::tree::End;
pub use change::{Change, Commit, Edit};
pub(crate) use cursor::commits_in;
pub use harbor_core::feed::{FeedPolicy as Policy, FeedPosition as Position, MAX_PREFIX_BYTES, MAX_PREFIXES};
pub use reader::Commits;
pub(crate) use state::Gathered;
pub use state::PrefixSnapshot;

//! Harbor is a transactional memory that spans machines and survives them. A transaction is a closure. It runs
//! in the process that submits it, and the objects that it needs travel there.
//!
//! ```
//! use harbor::{Error, Harbor, Object};
//!
//! # let dir = tempfile::tempdir().unwrap();
//! let harbor = Harbor::open(dir.path())?; // durable, and all in this process
//! let (alice, bob) = (Object::<i64>::new("alice"), Object::<i64>::new("bob"));
//! let left = harbor.atomically(move |tx| {
//!     let (from, to) = (tx.get(&alice)?.unwrap_or(100), tx.get(&bob)?.unwrap_or(0));
//!     if from < 30 {
//!         return Err(Error::abort("too little money"));
//!     }
//!     tx.set(&alice, &(from - 30))?;
//!     tx.set(&bob, &(to + 30))?;
//!     Ok(from - 30)
//! })?;
//! assert_eq!(left, 70);
//! # Ok::<(), Error>(())
//! ```
//!
//! [`Harbor::connect`] gives the same handle to any process that can reach a cluster. [`Harbor::start`] makes the process one
//! of its nodes instead, as a [`Config`] describes it.
//!
//! # Bodies
//! - Transactions are strictly serializable, and a body never sees an inconsistent state, even in a run that
//!   is thrown away.
//! - A body may be run more than once, and a slow run may still be going when the next starts. So it is an
//!   `Fn`, and should affect the world only through its [`Tx`] and what it returns.
//! - An `Err` or a panic aborts that transaction alone, with no writes. Like any result, it is returned only
//!   once all that the body read is durable.
//! - Bodies run on the node's own threads. One that waits for an object that it has not declared keeps its thread. A node lets
//!   [`MAX_PAUSED_BODIES`] do that at once, and further ones wait to start, or start over. For those that wait in [`Tx::block_on`] a process has [`MAX_KEPT_THREADS`].
//! - One that blocks or runs long holds up the node for two milliseconds at most.
//! - Only [`MAX_BUSY_BODIES`] are at work at once, and the others wait or start over. Past the
//!   time limit (five seconds by default) a body's transaction fails with [`Failure::TimeLimit`]. Waiting for an object,
//!   a thread or a core does not count.
//! - A body whose condition does not hold yet calls [`Tx::retry`], and runs again once something that it read is different.
//!   [`Tx::or_else`] composes alternatives, and [`Harbor::follow`] gives a key's values as they change.
//! - A body cannot submit a transaction ([`Error::Nested`]). A callback can, but cannot wait for one
//!   ([`Error::WouldBlockNode`]).
//! - Sizes are limited by [`MAX_OBJECT_BYTES`], [`MAX_OBJECTS`], [`MAX_PARTS`], [`MAX_READ_BYTES`] and [`MAX_WRITE_BYTES`].
//!
//! # Where to look
//! - [`Harbor`] is a running node. [`Transaction`] describes a transaction, and [`Tx`] is what its body sees.
//! - A [`Table`] holds rows by key, and keeps indexes of their fields.
//! - A [`Queue`] or a [`Map`] holds any number of items, and an operation moves only those near it.
//! - A [`Procedure`] is a body that Harbor may run on another node, which helps with the very busiest objects.
//! - The [`feed`] gives every commit under a prefix, in order.
//! - [`Harbor::inspect`] watches a node, and [`Harbor::admin`] changes the cluster and takes [backups](backup).
//! - [`config`] describes a cluster, and [`tls`] secures it.
//! - Harbor logs through `tracing`. Give your subscriber [`QueuedStderr`], or another writer that never blocks.

// For those who read the source. The protocol is in `harbor_core`, and touches nothing. Each module here uses only
// those below it:
//
//   embedded           `Harbor::start`
//   guest_port         the port for guests
//   http               the port for metrics, the web page and the `harbor` command
//   admin, internal    the handles for operators, and for Harbor's other crates
//   backup, feed       saving, salvaging and restoring; reading the feed of changes, and messages
//   records            values and tables as JSON, for clients that have no library
//   api                `Harbor`, and submitting transactions
//   runtime            the event loop and the worker threads, which drive the protocol
//   collections        typed tables, queues and maps
//   lines              connections between guests and members
//   body, net, disk    what the runtime drives: the user's closures, sockets and files
//   tree               collections of bytes, and their parts
//   encoding, tls      keys and values as bytes; certificates
//   config
//   os, error

#[cfg(not(target_os = "linux"))]
compile_error!("Harbor's driver needs Linux: it is built on epoll, timerfd and direct I/O");

mod admin;
mod api;
pub mod backup;
mod body;
pub mod collections;
pub mod config;
mod disk;
mod embedded;
mod encoding;
mod error;
pub mod feed;
mod guest_port;
#[doc(hidden)]
pub mod http;
#[doc(hidden)]
pub mod internal;
mod lines;
mod net;
mod os;
#[doc(hidden)]
pub mod records;
mod runtime;
pub mod tls;
mod tree;
mod troubles;
mod users;
#[doc(hidden)]
pub mod words;

pub use admin::Admin;
pub use api::inspect::{self, Inspect};
pub use api::{Entry, Follow, Harbor, Idempotent, Page, Pending, Portable, Procedure, Snapshot, Transaction};
pub use backup::salvage::salvage;
pub use body::{Object, Savepoint, Tx};
pub use collections::{Index, Map, Queue, Stream, StreamGroup, StreamId, Table};
pub use config::{Config, NodeConfig};
pub use encoding::bytes::Bytes;
pub use encoding::envelope::{Envelope, Kind};
pub use encoding::typed::{OtherFields, Storable, Upgraded};
pub use error::{Error, Result};
pub use feed::messages::{Message, Subscriber};
pub use harbor_core::client::{
    FREE_CONFIRMATIONS, Failure, MAX_BUSY_BODIES, MAX_MOVED_BYTES, MAX_OBJECT_BYTES, MAX_OBJECTS, MAX_PARTS,
    MAX_PAUSED_BODIES, MAX_READ_BYTES, MAX_RETRIES, MAX_WRITE_BYTES, Mode, Trace,
};
pub use harbor_core::settings::Scheduler;
pub use harbor_core::{Format, NodeId};
pub use net::listen;
pub use os::QueuedStderr;
pub use runtime::{Cancel, MAX_KEPT_THREADS};

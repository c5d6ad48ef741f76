//! Queues and ordered maps of byte strings, built from objects. The typed collections and Redis are both made of these.
//!
//! A collection's *root* is the value of its key. A small collection is all in its root. A large one has an id there and
//! nothing else, so its root is read by every operation and written by none. The rest is in *parts*, hidden objects
//! that are named by that id:
//!
//! | | Its parts |
//! |---|---|
//! | A map | A B+ tree. Each leaf knows its range of keys, so whoever [guesses](Hints) the right leaf reads no other node. Its length is the sum of 32 tallies, each for a stretch of the keys |
//! | A ranked map | A B+ tree whose inner nodes count the entries below them. So every write reaches the top |
//! | A table | A part for each row, and one such tree without tallies, which holds all its indexes |
//! | A stream | A ranked tree for its older records. The recent ones follow the id in its root, which all its writers write |
//! | A queue | Its two ends, and between them such a counted tree, which an end visits once in a few kilobytes |
//!
//! Invariant: every part is reachable from one root, or from the garbage list. An operation that is refused
//! has written nothing. `journal/collections.md` has the reasons.

mod batch;
mod btree;
mod collect;
mod diff;
pub(crate) mod garbage;
mod gather;
mod hints;
mod key_sum;
mod map;
pub mod memory;
mod mending;
mod node;
mod order;
mod parts;
mod path;
mod queue;
mod range;
mod root;
mod schema;
pub mod sorted;
mod spans;
mod split;
pub mod stream;
pub(crate) mod table;
#[cfg(test)]
mod tests;

pub use batch::Changes;
pub(crate) use collect::collect_some;
pub(crate) use diff::HeldParts;
pub use hints::{Hints, Touch};
pub use map::RawMap;
pub(crate) use map::settle_growth;
pub(crate) use mending::{LoggedLives, OldParts, Outlived, Remains, Rootless};
pub(crate) use node::item_bytes;
pub use parts::{Growth, LaterEntries, PartId, Parts, Split};
pub use path::End;
pub use queue::RawQueue;
pub use range::Direction;
pub(crate) use root::id_of;
#[cfg(test)]
pub(crate) use root::large_root;
pub use root::{Root, copy, is_large, needs_parts};
pub(crate) use schema::IndexEntry;
pub use schema::{Index, MAX_INDEXED_BYTES, MAX_INDEXES};

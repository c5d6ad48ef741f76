//! A [`Table`], a [`Queue`], an ordered [`Map`] and a [`Stream`], for any transaction.
//!
//! A small collection is one object, under its key, and an empty one is a missing key. A large one is split into hidden
//! objects of a few kilobytes, and an operation moves and logs only those that it touches. A table is
//! always large: each row is one such object, and a write also moves a leaf for each index in which the row's place changes.
//!
//! - **Keep the handle, and clone it.** It remembers where things were, so that an operation usually fetches all its
//!   objects in one trip. A new handle takes a trip for each level of the tree.
//! - Declaring the key helps while the collection is small. Once it is large, nearly every operation only reads the key,
//!   and transactions that declare it as written take turns for nothing.
//! - To delete or overwrite the key drops the whole collection, however large. Its memory comes back soon afterwards.
//! - A transaction has [only so many](crate::MAX_PARTS) of those objects, unless it only reads.
//!   An item must fit in [an object](crate::MAX_OBJECT_BYTES), with the collection's key and 256 bytes of ours.

#[doc(hidden)]
pub mod fields;
mod handle;
mod index_work;
mod item;
#[cfg(feature = "simulation")]
pub(crate) mod load_steps;
mod map;
mod queue;
mod select;
mod stream;
mod table;

pub use crate::encoding::ordered::{AnyKey, OrderedKey};
pub use crate::tree::stream::{Consumer, Delivery, Group, StreamId};
pub use crate::tree::{Index, MAX_INDEXED_BYTES, MAX_INDEXES};
#[doc(hidden)]
pub use index_work::IndexWork;
pub use item::{Element, Item};
pub use map::Map;
pub use queue::Queue;
pub use select::Select;
pub use stream::{Stream, StreamGroup};
pub use table::Table;

/// Collections of byte strings, for a layer that keeps its own account of keys, as the Redis server does.
pub mod raw {
    #[cfg(feature = "simulation")]
    pub use crate::tree::memory::MemoryParts;
    pub use crate::tree::{
        Changes, Direction, End, Growth, Hints, PartId, Parts, RawMap, RawQueue, Root, Split, Touch, copy,
        is_large, needs_parts,
    };
    pub use crate::tree::{sorted, stream};
}

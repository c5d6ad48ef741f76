//! What is stored beside each value: its kind, when it expires, and its mark.
//!
//! The envelope has a place of its own in the bucket (see `keys`), so no bytes of a value can pass for one.

use serde::{Deserialize, Serialize};
use std::time::SystemTime;

/// All that Harbor knows of a value besides its bytes. Only a layer that serves another protocol needs it, with
/// [`Tx::get_stored`](crate::Tx::get_stored) and [`Tx::set_stored`](crate::Tx::set_stored).
///
/// Any other write replaces the whole envelope, as Redis's `SET` does: the key no longer expires, and has no mark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub kind: Kind,
    /// The last millisecond, in Unix time, at which the key exists.
    pub expires: Option<i64>,
    /// Random bytes that last until the key is next written. Whoever finds the same again knows that it was not.
    pub mark: Option<[u8; 8]>,
}

/// How a value's bytes are to be read.
// A kind is stored as its place in this list, so a new one goes last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub enum Kind {
    /// Any bytes, text included.
    #[default]
    String,
    /// A string of decimal digits that was written as a number.
    Integer,
    /// Any other Rust value. See [`Object`](crate::Object).
    Typed,
    /// No value: the key is missing, and is stored only to have a mark.
    Placeholder,
    /// A [`Queue`](crate::Queue), which is also a Redis list.
    List,
    /// A Redis hash.
    Hash,
    /// A [`Map`](crate::Map).
    Map,
    /// A Redis set.
    Set,
    /// A Redis sorted set.
    SortedSet,
    /// A string that was written as a list of `u8`, and so may be read as a list of any numbers.
    Bytes,
    /// A [`Table`](crate::Table).
    Table,
    /// A [`Stream`](crate::Stream), which is also Redis's.
    Stream,
}

impl Envelope {
    pub(crate) fn of(kind: Kind) -> Envelope {
        Envelope { kind, ..Envelope::default() }
    }

    /// Whether the key has a value that nobody has found expired.
    pub(crate) fn has_value(&self) -> bool {
        self.kind != Kind::Placeholder && !self.has_expired(harbor_core::memory::LONG_PAST + 1)
    }

    /// `now` is in Unix milliseconds.
    pub fn has_expired(&self, now: i64) -> bool {
        self.expires.is_some_and(|expires| expires < now)
    }
}

impl Kind {
    /// What users call a key of this kind.
    pub fn name(self) -> &'static str {
        match self {
            Kind::List => "queue",
            Kind::Map => "map",
            Kind::Table => "table",
            Kind::Stream => "stream",
            Kind::Hash => "hash",
            Kind::Set => "set",
            Kind::SortedSet => "sorted set",
            Kind::String | Kind::Integer | Kind::Typed | Kind::Placeholder | Kind::Bytes => "object",
        }
    }

    /// Whether the value is its bytes and no more.
    pub fn is_string(self) -> bool {
        matches!(self, Kind::String | Kind::Integer | Kind::Bytes)
    }

    /// Whether the value is the root of a [collection](crate::collections).
    pub fn is_collection(self) -> bool {
        use Kind::{Hash, List, Map, Set, SortedSet, Stream, Table};
        matches!(self, List | Hash | Map | Set | SortedSet | Table | Stream)
    }
}

/// The wall clock. A body reads it through [`Tx::unix_millis`](crate::Tx::unix_millis).
pub(crate) fn unix_millis() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as i64)
}

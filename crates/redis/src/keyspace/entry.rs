//! What a Redis key holds: the library's envelope, and the data.

use harbor::{Envelope, Kind};
use std::ops::Deref;
use std::rc::Rc;

#[derive(Clone, Debug)]
pub struct Entry {
    pub kind: Kind,
    pub mark: Mark,
    /// The last millisecond, in Unix time, at which it exists.
    pub expires: Option<i64>,
    pub data: Data,
}

/// Bytes that are shared and never changed, so that looking at a large value copies nothing.
#[derive(Clone, Debug)]
pub enum Data {
    Stored(harbor::Bytes),
    Made(Rc<Vec<u8>>),
}

/// What `WATCH` compares. Every write through Redis draws a new one at random: a counter would start again when a
/// key is deleted and made anew, unless deleted keys left something behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark(Option<[u8; 8]>);

impl Mark {
    /// What a write by the Rust library leaves, or one within a large collection. `WATCH` replaces it, and so never expects it.
    pub const NONE: Mark = Mark(None);

    pub fn draw(tx: &mut harbor::Tx) -> Mark {
        Mark(Some(tx.random().to_le_bytes()))
    }
}

impl Entry {
    /// It gets its mark when it is written.
    pub fn new(kind: Kind, data: impl Into<Data>, expires: Option<i64>) -> Entry {
        Entry { kind, mark: Mark::NONE, expires, data: data.into() }
    }

    pub fn stored((Envelope { kind, expires, mark }, bytes): (Envelope, harbor::Bytes)) -> Entry {
        Entry { kind, mark: Mark(mark), expires, data: Data::Stored(bytes) }
    }

    pub fn envelope(&self) -> Envelope {
        Envelope { kind: self.kind, expires: self.expires, mark: self.mark.0 }
    }
}

/// As `TYPE` says it.
pub fn type_name(kind: Kind) -> &'static str {
    match kind {
        Kind::String | Kind::Integer | Kind::Bytes => "string",
        Kind::List => "list",
        Kind::Hash => "hash",
        Kind::Set => "set",
        Kind::SortedSet => "zset",
        Kind::Stream => "stream",
        Kind::Placeholder => "none",
        // Redis has no commands for the rest, but can delete, rename and expire them.
        _ => "object",
    }
}

impl Deref for Data {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Data::Stored(bytes) => bytes,
            Data::Made(bytes) => bytes,
        }
    }
}

impl From<Vec<u8>> for Data {
    fn from(bytes: Vec<u8>) -> Data {
        Data::Made(Rc::new(bytes))
    }
}

impl Default for Data {
    fn default() -> Data {
        Vec::new().into()
    }
}

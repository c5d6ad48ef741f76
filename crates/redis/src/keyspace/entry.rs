//! What Harbor stores under a Redis key: a header, then the data.

use std::hash::{DefaultHasher, Hasher};
use std::ops::Deref;
use std::rc::Rc;

/// No UTF-8 text begins so. The last byte is the format's version.
const MAGIC: [u8; 3] = [0xff, b'R', 1];
const HEADER_BYTES: usize = 20;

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
    /// What the library holds, from this offset on.
    Stored(harbor::Bytes, usize),
    Made(Rc<Vec<u8>>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    String,
    List,
    Hash,
    /// Stands for a missing key that somebody watches, so that even a missing key has a mark.
    Placeholder,
}

/// What `WATCH` compares. Every write draws a new one at random: a counter would start again when a key is
/// deleted and made anew, unless deleted keys left something behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark(u64);

impl Mark {
    pub fn fresh() -> Mark {
        Mark(fastrand::u64(..))
    }
}

impl Entry {
    pub fn new(kind: Kind, data: impl Into<Data>, expires: Option<i64>) -> Entry {
        Entry { kind, mark: Mark::fresh(), expires, data: data.into() }
    }

    /// What the Rust library wrote has no header. It reads as a string, and its hash serves as its mark.
    pub fn decode(bytes: harbor::Bytes) -> Entry {
        let Some((kind, mark, expires)) = Entry::header(&bytes) else {
            let mut hasher = DefaultHasher::new();
            hasher.write(&bytes);
            return Entry {
                mark: Mark(hasher.finish()),
                ..Entry::new(Kind::String, Data::Stored(bytes, 0), None)
            };
        };
        Entry { kind, mark, expires, data: Data::Stored(bytes, HEADER_BYTES) }
    }

    /// Its kind, mark and expiry, if it has a header.
    pub fn header(bytes: &[u8]) -> Option<(Kind, Mark, Option<i64>)> {
        let (&kind, rest) = bytes.strip_prefix(&MAGIC)?.split_first()?;
        let kind = *[Kind::String, Kind::List, Kind::Hash, Kind::Placeholder].get(usize::from(kind))?;
        let (&mark, rest) = rest.split_first_chunk()?;
        let expires = Some(i64::from_le_bytes(*rest.first_chunk()?)).filter(|&expires| expires != 0);
        Some((kind, Mark(u64::from_le_bytes(mark)), expires))
    }

    pub fn encode(&self) -> Vec<u8> {
        let (mark, expires) = (self.mark.0.to_le_bytes(), self.expires.unwrap_or(0).to_le_bytes());
        [&MAGIC[..], &[self.kind as u8], &mark, &expires, &self.data].concat()
    }

    pub fn has_expired(&self, now: i64) -> bool {
        self.expires.is_some_and(|expires| expires < now)
    }
}

impl Kind {
    /// As `TYPE` says it.
    pub fn name(self) -> &'static str {
        match self {
            Kind::String => "string",
            Kind::List => "list",
            Kind::Hash => "hash",
            Kind::Placeholder => "none",
        }
    }
}

impl Deref for Data {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Data::Stored(bytes, offset) => &bytes[*offset..],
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

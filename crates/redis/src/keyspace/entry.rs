//! What Harbor stores under a Redis key: a header of 20 bytes, then the data.

use std::hash::{DefaultHasher, Hasher};
use std::rc::Rc;

/// No UTF-8 text begins so. The last byte is the format's version.
const MAGIC: [u8; 3] = [0xff, b'R', 1];

#[derive(Clone, Debug)]
pub struct Entry {
    pub kind: Kind,
    pub mark: Mark,
    /// The last millisecond, in Unix time, at which it exists.
    pub expires: Option<i64>,
    pub data: Rc<Vec<u8>>,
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
    pub fn new(kind: Kind, data: Vec<u8>, expires: Option<i64>) -> Entry {
        Entry { kind, mark: Mark::fresh(), expires, data: Rc::new(data) }
    }

    /// What the Rust library wrote has no header. It reads as a string, and its hash serves as its mark.
    pub fn decode(bytes: &[u8]) -> Entry {
        Entry::with_header(bytes).unwrap_or_else(|| {
            let mut hasher = DefaultHasher::new();
            hasher.write(bytes);
            Entry { mark: Mark(hasher.finish()), ..Entry::new(Kind::String, bytes.to_vec(), None) }
        })
    }

    fn with_header(bytes: &[u8]) -> Option<Entry> {
        let (&kind, rest) = bytes.strip_prefix(&MAGIC)?.split_first()?;
        let (&mark, rest) = rest.split_first_chunk()?;
        let (&expires, data) = rest.split_first_chunk()?;
        Some(Entry {
            kind: *[Kind::String, Kind::List, Kind::Hash, Kind::Placeholder].get(usize::from(kind))?,
            mark: Mark(u64::from_le_bytes(mark)),
            expires: Some(i64::from_le_bytes(expires)).filter(|&expires| expires != 0),
            data: Rc::new(data.to_vec()),
        })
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

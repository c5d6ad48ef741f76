//! What the feed stores about a change: the body of a note whose subject is the key.

use super::envelope::Kind;
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

/// The body of a note about everything: all keys have been deleted.
pub(crate) const CLEARED: &[u8] = &[0];

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum KeyNote<'a> {
    Set {
        kind: Kind,
        expires: Option<i64>,
        #[serde(borrow)]
        value: &'a Bytes,
    },
    Deleted {
        had_expired: bool,
    },
    /// A collection, which is empty if the key did not exist.
    Edited {
        kind: Kind,
        expires: Option<i64>,
        #[serde(borrow)]
        edits: Vec<EditNote<'a>>,
    },
    ReadAgain,
}

/// A name is a map's key, a hash's field or a set's member. A sorted set's has its score for a value.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum EditNote<'a> {
    Put(#[serde(borrow)] &'a Bytes, #[serde(borrow)] &'a Bytes),
    Remove(#[serde(borrow)] &'a Bytes),
    Splice {
        from_back: bool,
        skipped: usize,
        removed: usize,
        #[serde(borrow)]
        items: Vec<&'a Bytes>,
    },
}

impl KeyNote<'_> {
    /// Only a guest can have sent a body that is no note.
    pub fn parse(body: &[u8]) -> KeyNote<'_> {
        postcard::from_bytes(body).unwrap_or(KeyNote::ReadAgain)
    }
}

/// The fields of a body that is a [`KeyNote::Edited`], with its edits one by one. `None` stands for one that is garbled.
pub(crate) fn edits_in(
    body: &[u8],
) -> Option<(Kind, Option<i64>, impl Iterator<Item = Option<EditNote<'_>>>)> {
    const EDITED: u8 = 2;
    let ((kind, expires, count), mut rest) = postcard::take_from_bytes(body.strip_prefix(&[EDITED])?).ok()?;
    let next = move || {
        let edit;
        (edit, rest) = postcard::take_from_bytes(rest).ok()?;
        Some(edit)
    };
    Some((kind, expires, std::iter::repeat_with(next).take(count)))
}

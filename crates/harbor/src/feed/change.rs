//! Commits and their changes, as readers get them.

use super::Position;
use crate::collections::{AnyKey, Item};
use crate::encoding::envelope::Kind;
use crate::encoding::notes::{CLEARED, EditNote, KeyNote};
use crate::error::{Error, Result};
use crate::tree::stream::StreamId;
use crate::tree::{End, sorted};
use harbor_core::feed::{NoteSubject, NotedCommit, Notes};

pub(super) const GAP: Error =
    Error::FeedGap("a restore, or a transaction too large to describe, has followed it");

/// All that one transaction has changed under a prefix.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub struct Commit {
    /// A reader that goes on from here gets the commits after this one.
    pub position: Position,
    /// When it was logged, in Unix milliseconds, by the clock of the node that did so. Only the position gives its order.
    pub unix_millis: i64,
    /// What it left, and not the steps that led there. They are not in the order in which the body made them.
    pub changes: Vec<Change>,
}

/// What has become of one key. `expires` is its last millisecond, in Unix time.
#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    /// It has this value, whatever it held before.
    Set { key: Vec<u8>, value: Item, expires: Option<i64> },
    /// It is gone, with all its items if it was a collection. So is a collection that has lost its last item.
    ///
    /// A key that expires is deleted once somebody finds that out. The cluster looks every few seconds.
    Deleted { key: Vec<u8>, had_expired: bool },
    /// It is a collection, which began empty if the key did not exist. The edits apply one after another.
    Edited { key: Vec<u8>, kind: Kind, edits: Vec<Edit>, expires: Option<i64> },
    /// It holds a collection whose items the transaction has not seen, as after Redis's `RENAME` of a large one.
    /// A copy must begin again with a [snapshot](crate::Harbor::snapshot_of).
    ReadAgain { key: Vec<u8> },
    /// Every key is gone, by Redis's `FLUSHALL` or `FLUSHDB`.
    Cleared,
}

/// One change to a collection. A Redis hash's fields and a set's members are [`AnyKey::Bytes`]. A stream's entries go by the
/// text of their [ids](crate::StreamId), and its groups are left out.
#[derive(Clone, Debug, PartialEq)]
pub enum Edit {
    /// An entry of a map, a hash or a stream, or a table's row, has this value.
    Put { key: AnyKey, value: Item },
    /// A set has this member, and in a sorted set it has this score.
    Add { member: Vec<u8>, score: Option<f64> },
    /// An entry or a member is gone.
    Remove { key: AnyKey },
    /// Counting from one end of a queue, so many items are skipped, and the next so many are replaced by `items`, which are
    /// in the queue's order. A push or a pop skips none.
    ///
    /// A sorted set loses a long range so, in the order of its scores and then of its members. It has no `items`.
    /// So does a stream lose its first entries.
    Splice { from: End, skipped: usize, removed: usize, items: Vec<Item> },
}

impl Commit {
    /// It is a gap if anything may have changed.
    pub(crate) fn read(noted: &NotedCommit) -> Result<Commit> {
        let change = |(subject, body)| match subject {
            NoteSubject::Name(key) => Some(Change::of(key, KeyNote::parse(body))),
            NoteSubject::Everything if body == CLEARED => Some(Change::Cleared),
            _ => None,
        };
        let changes = Notes::read(&noted.notes).map(change).collect::<Option<_>>().ok_or(GAP)?;
        Ok(Commit { position: noted.position, unix_millis: noted.date, changes })
    }
}

impl Change {
    /// `None` if it is about every key.
    pub fn key(&self) -> Option<&[u8]> {
        match self {
            Change::Set { key, .. }
            | Change::Deleted { key, .. }
            | Change::Edited { key, .. }
            | Change::ReadAgain { key } => Some(key),
            Change::Cleared => None,
        }
    }

    pub(super) fn of(key: &[u8], note: KeyNote) -> Change {
        let key = key.to_vec();
        match note {
            KeyNote::Set { kind, expires, value } => {
                Change::Set { key, value: Item { kind, bytes: value.to_vec() }, expires }
            }
            KeyNote::Deleted { had_expired } => Change::Deleted { key, had_expired },
            KeyNote::Edited { kind, expires, edits } => {
                match edits.into_iter().map(|it| Edit::of(kind, it)).collect() {
                    Some(edits) => Change::Edited { key, kind, edits, expires },
                    None => Change::ReadAgain { key },
                }
            }
            KeyNote::ReadAgain => Change::ReadAgain { key },
        }
    }
}

impl Edit {
    pub(super) fn of(kind: Kind, note: EditNote) -> Option<Edit> {
        let item = |stored| Item::parse(stored).map(|(kind, bytes)| Item { kind, bytes: bytes.into() });
        let is_redis = matches!(kind, Kind::Hash | Kind::Set | Kind::SortedSet);
        let key = |name: &[u8]| match kind {
            Kind::Stream => Some(AnyKey::Text(StreamId::ending(name).to_string())),
            _ if is_redis => Some(AnyKey::Bytes(name.into())),
            _ => AnyKey::parse(name),
        };
        Some(match (note, kind) {
            (EditNote::Put(member, _), Kind::Set) => Edit::Add { member: member.to_vec(), score: None },
            (EditNote::Put(member, score), Kind::SortedSet) => {
                let score = sorted::score_of(u64::from_be_bytes(*score.first_chunk()?));
                Edit::Add { member: member.to_vec(), score: Some(score) }
            }
            (EditNote::Put(name, value), Kind::Hash) => {
                Edit::Put { key: key(name)?, value: Item { kind: Kind::String, bytes: value.to_vec() } }
            }
            (EditNote::Put(name, value), _) => Edit::Put { key: key(name)?, value: item(value)? },
            (EditNote::Remove(name), _) => Edit::Remove { key: key(name)? },
            (EditNote::Splice { from_back, skipped, removed, items }, _) => {
                let items = items.into_iter().map(|stored| item(stored)).collect::<Option<_>>()?;
                Edit::Splice { from: if from_back { End::Back } else { End::Front }, skipped, removed, items }
            }
        })
    }
}

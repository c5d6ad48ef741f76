//! Ids and other small values that every part uses.

use super::prefetch;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, ops};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

/// One run of a node's process, drawn at random. It cannot be a counter: the disk may be old.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(#[serde(with = "postcard::fixint::le")] pub u64);

/// Views are numbered upward from 1. Zero means "none yet".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ViewId(pub u64);

/// The unit of group commit: all that hubs accept in one epoch becomes durable together, or not at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(#[serde(deserialize_with = "counter")] pub u64);

impl Epoch {
    pub fn next(self) -> Epoch {
        Epoch(self.0 + 1)
    }
}

/// Peers and disks may name no greater count, so that arithmetic on what they say cannot overflow.
pub(crate) const LARGEST_COUNT: u64 = 1 << 60;

pub(crate) fn counter<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let count = u64::deserialize(deserializer)?;
    (count <= LARGEST_COUNT)
        .then_some(count)
        .ok_or_else(|| serde::de::Error::custom("a count is out of range"))
}

/// The protocol knows an object only by a keyed hash of its name. Names that collide share one object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId(pub u64);

impl ObjectId {
    /// Ids whose low bits are all zero are Harbor's own. High bits choose the shard.
    const USER_BITS: u64 = (1 << 48) - 1;

    /// So are those that end with these 16 bits, from format 31 on. They are the pieces of the feed.
    const PIECE: u16 = 0xfeed;

    /// A write to this is a [message](super::feed::message). No object has it, and no record that is sent.
    pub(crate) const MESSAGE: ObjectId = ObjectId(u64::MAX << 16 | Self::PIECE as u64);

    /// `hash` must be uniform over all 64 bits: shards and tables take their bits from it.
    pub fn from_hash(hash: u64) -> ObjectId {
        ObjectId(if hash & Self::USER_BITS == 0 { hash | 1 } else { hash }).clear_of_pieces()
    }

    /// The id that a user's object has, if formats before 31 gave it this one. It is in the same shard.
    pub(crate) fn clear_of_pieces(self) -> ObjectId {
        ObjectId(self.0 ^ u64::from(self.is_piece()))
    }

    /// Each number below 2^48 has its own. They spread evenly over the shards.
    pub(crate) fn of_piece(number: u64) -> ObjectId {
        ObjectId((number ^ number >> 17).wrapping_mul(0x9e37_79b9_7f4b) << 16 | u64::from(Self::PIECE))
    }

    pub(crate) fn is_piece(self) -> bool {
        self.0 as u16 == Self::PIECE
    }

    /// The object in which hubs log which of a member's records they accepted.
    pub(crate) fn outcomes_of(member: NodeId) -> ObjectId {
        ObjectId(u64::from(member.0.reverse_bits()) << 48)
    }

    pub fn is_internal(self) -> bool {
        self.0 & Self::USER_BITS == 0 || self.is_piece()
    }

    /// Shards are equal ranges of ids, so those of two different counts overlap in a simple way.
    pub fn shard(self, shards: usize) -> usize {
        ((u128::from(self.0) * shards as u128) >> 64) as usize
    }
}

/// An object's contents, opaque to the protocol. Empty means that the object does not exist.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Value(Option<Arc<[u8]>>);

impl Value {
    pub const ABSENT: Value = Value(None);

    /// Prefetches a small value with its reference counts, or enough of a large one for the processor to go
    /// on by itself.
    pub(crate) fn prefetch(&self) {
        self.for_first_lines(|offset| prefetch::element(self, offset));
    }

    #[inline]
    pub(crate) fn prefetch_in(&self, burst: &mut prefetch::Burst) {
        self.for_first_lines(|offset| burst.add_line(self.as_ptr().wrapping_add(offset)));
    }

    #[inline]
    fn for_first_lines(&self, at_offset: impl FnMut(usize)) {
        if let Some(last) = self.len().checked_sub(1) {
            let counts = size_of::<[usize; 2]>().wrapping_neg();
            [counts, 48.min(last), 112.min(last), 176.min(last), last].into_iter().for_each(at_offset);
        }
    }
}

impl From<&[u8]> for Value {
    fn from(bytes: &[u8]) -> Value {
        Value((!bytes.is_empty()).then(|| bytes.into()))
    }
}

impl ops::Deref for Value {
    type Target = [u8];
    fn deref(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }
}

impl Serialize for Value {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Value, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Value::from)
    }
}

/// Microseconds on this node's own clock. It means nothing to another node, and never decides safety.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    pub const NEVER: Time = Time(u64::MAX);
}

impl ops::Add<Duration> for Time {
    type Output = Time;
    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(span.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

impl ops::Sub for Time {
    type Output = Duration;
    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A member's place in the session table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct MemberIndex(pub u16);

/// An index into `View::cells`.
pub(crate) type CellId = u16;

/// The guests of one user share what a hub has for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct UserId(pub u64);

//! The ids of a stream's entries.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::{Bound, RangeBounds, RangeInclusive};

/// Names an entry of a [`Stream`](crate::Stream). Each is greater than all before it. As text it is Redis's `1700000000000-0`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    /// In Unix milliseconds, when it was added. It is later than that if an earlier writer's clock was ahead.
    pub millis: u64,
    /// Tells those of one millisecond apart.
    pub sequence: u64,
}

impl StreamId {
    /// It comes before all entries.
    pub const ZERO: StreamId = StreamId { millis: 0, sequence: 0 };
    /// None comes after it.
    pub const MAX: StreamId = StreamId { millis: u64::MAX, sequence: u64::MAX };

    /// The least that is greater.
    pub fn next(self) -> Option<StreamId> {
        self.number().checked_add(1).map(StreamId::of_number)
    }

    /// The greatest that is less.
    pub fn previous(self) -> Option<StreamId> {
        self.number().checked_sub(1).map(StreamId::of_number)
    }

    /// It is empty if no id is within these bounds.
    pub(crate) fn within(bounds: impl RangeBounds<StreamId>) -> RangeInclusive<StreamId> {
        let included = |bound: Bound<&StreamId>, inwards: fn(StreamId) -> _, outermost| match bound {
            Bound::Included(&id) => Some(id),
            Bound::Excluded(&id) => inwards(id),
            Bound::Unbounded => Some(outermost),
        };
        let first = included(bounds.start_bound(), StreamId::next, StreamId::ZERO);
        let last = included(bounds.end_bound(), StreamId::previous, StreamId::MAX);
        first.zip(last).map_or(StreamId::MAX..=StreamId::ZERO, |(first, last)| first..=last)
    }

    /// Bytes that sort as the ids do.
    pub(crate) fn to_bytes(self) -> [u8; 16] {
        self.number().to_be_bytes()
    }

    /// The id with which a record's key ends.
    pub(crate) fn ending(key: &[u8]) -> StreamId {
        StreamId::of_number(key.last_chunk().copied().map_or(0, u128::from_be_bytes))
    }

    fn number(self) -> u128 {
        u128::from(self.millis) << 64 | u128::from(self.sequence)
    }

    fn of_number(number: u128) -> StreamId {
        StreamId { millis: (number >> 64) as u64, sequence: number as u64 }
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.millis, self.sequence)
    }
}

impl std::str::FromStr for StreamId {
    type Err = std::num::ParseIntError;

    /// A time alone stands for its first id.
    fn from_str(text: &str) -> Result<StreamId, Self::Err> {
        let (millis, sequence) = text.split_once('-').unwrap_or((text, "0"));
        Ok(StreamId { millis: millis.parse()?, sequence: sequence.parse()? })
    }
}

//! An object as it lies in a table. Only `logged` and its bytes touch the memory of its value.

use crate::types::messages::ValueRef;
use crate::types::{Epoch, Value, prefetch};

/// A record is the epoch in which its value was logged, and that value.
pub(super) const HEAD_BYTES: usize = size_of::<u64>();
/// So much of a value is prefetched. The processor then goes on by itself.
const MOST_PREFETCHED: usize = 256;

#[derive(Clone, Copy)]
pub(crate) struct Stored<'a> {
    held: Lying<'a>,
    /// One bit that the table's owner knows of the value, and need not work out again.
    pub is_plain: bool,
}

#[derive(Clone, Copy)]
enum Lying<'a> {
    Record(&'a [u8]),
    Shared(&'a Value, &'a Epoch),
}

impl<'a> Stored<'a> {
    #[inline]
    pub(super) fn packed(record: &'a [u8], is_plain: bool) -> Stored<'a> {
        Stored { held: Lying::Record(record), is_plain }
    }

    pub(super) fn shared(value: &'a Value, logged: &'a Epoch, is_plain: bool) -> Stored<'a> {
        Stored { held: Lying::Shared(value, logged), is_plain }
    }

    #[inline]
    pub fn logged(self) -> Epoch {
        match self.held {
            Lying::Record(record) => Epoch(u64::from_le_bytes(*record.first_chunk().expect("it has a head"))),
            Lying::Shared(_, &logged) => logged,
        }
    }

    #[inline]
    pub fn bytes(self) -> &'a [u8] {
        match self.held {
            Lying::Record(record) => &record[HEAD_BYTES..],
            Lying::Shared(value, _) => value,
        }
    }

    #[inline]
    pub fn len(self) -> usize {
        self.bytes().len()
    }

    /// A small value is copied, and a large one shared.
    pub fn to_value(self) -> Value {
        self.to_ref().into_value()
    }

    pub fn to_ref(self) -> ValueRef<'a> {
        match self.held {
            Lying::Record(_) => ValueRef::Packed(self.bytes()),
            Lying::Shared(value, _) => ValueRef::Shared(value.clone()),
        }
    }

    #[inline]
    pub fn prefetch(self) {
        match self.held {
            Lying::Record(record) => {
                let last = record.len().min(MOST_PREFETCHED) - 1;
                // As many for each length, so that no branch waits for the length.
                for line in 0..=MOST_PREFETCHED / 64 {
                    prefetch::element(record, last.min(64 * line));
                }
            }
            Lying::Shared(value, _) => value.prefetch(),
        }
    }

    /// Its epoch, and its first bytes.
    pub(super) fn prefetch_head(self) {
        if let Lying::Record(record) = self.held {
            [0, 32].into_iter().for_each(|offset| prefetch::element(record, offset));
        }
    }
}

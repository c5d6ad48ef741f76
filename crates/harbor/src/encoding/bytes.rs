//! The bytes that come out of objects.

use harbor_core::Value;
use std::fmt;
use std::ops::{Deref, Range};

/// A key's value, shared with the node and not copied.
#[derive(Clone, Default)]
pub struct Bytes {
    pub(crate) bucket: Value,
    pub(crate) place: Range<usize>,
}

impl Bytes {
    /// Shares `inner`, which must lie within these bytes.
    pub(crate) fn share(&self, inner: &[u8]) -> Bytes {
        let start = inner.as_ptr().addr().wrapping_sub(self.bucket.as_ptr().addr());
        match inner.len() {
            0 => Bytes::default(),
            length => Bytes { bucket: self.bucket.clone(), place: start..start + length },
        }
    }
}

impl From<&[u8]> for Bytes {
    fn from(bytes: &[u8]) -> Bytes {
        Bytes { bucket: bytes.into(), place: 0..bytes.len() }
    }
}

impl Deref for Bytes {
    type Target = [u8];
    fn deref(&self) -> &[u8] {
        &self.bucket[self.place.clone()]
    }
}

impl AsRef<[u8]> for Bytes {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl PartialEq for Bytes {
    fn eq(&self, other: &Bytes) -> bool {
        **self == **other
    }
}

impl Eq for Bytes {}

impl fmt::Debug for Bytes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "b\"{}\"", self.escape_ascii())
    }
}

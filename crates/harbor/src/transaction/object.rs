//! Typed names for objects, and the bytes that come out of them.

use harbor_core::Value;
use std::fmt;
use std::marker::PhantomData;
use std::ops::{Deref, Range};
use std::sync::Arc;

/// A key, and the type of what is stored under it. Making one touches nothing, and cloning it is cheap.
///
/// Values are stored in the [postcard](https://docs.rs/postcard) format, which names no fields:
/// to be able to change a type later, make it an enum of versions.
pub struct Object<T> {
    key: Arc<[u8]>,
    of: PhantomData<fn() -> T>,
}

impl<T> Object<T> {
    pub fn new(key: impl AsRef<[u8]>) -> Object<T> {
        Object { key: key.as_ref().into(), of: PhantomData }
    }

    /// For declaring objects of several types in one list.
    pub fn key(&self) -> &[u8] {
        &self.key
    }
}

impl<T> AsRef<[u8]> for Object<T> {
    fn as_ref(&self) -> &[u8] {
        &self.key
    }
}

impl<T> Clone for Object<T> {
    fn clone(&self) -> Object<T> {
        Object { key: self.key.clone(), of: PhantomData }
    }
}

impl<T> fmt::Debug for Object<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Object(\"{}\")", self.key.escape_ascii())
    }
}

/// A key's value, shared with the node and not copied.
#[derive(Clone)]
pub struct Bytes {
    pub(crate) bucket: Value,
    pub(crate) place: Range<usize>,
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

//! Typed names for objects.

use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;

/// A key, and the type of what is stored under it. Making one touches nothing, and cloning it is cheap.
///
/// An integer, a `String` or a `Vec<u8>` is stored as Redis stores it, so Redis clients can share it. Anything else
/// is stored as [CBOR](https://cbor.io), with the names of its fields and variants.
///
/// # Changing the type
/// A value that was stored as another type is read rightly, or fails with [`Error::Encoding`](crate::Error::Encoding).
/// - Fields and variants may be reordered. A field may be added if it is an `Option` or has `#[serde(default)]`.
/// - A number may change its type, so long as each value fits exactly. Other changes need a new name for the field.
///   Within a tagged, untagged or flattened type, turning floats into integers is slow, and may fail in a large value.
/// - As always in serde, a stored field that the type lacks is skipped, and is lost at the next `set`. So rename a
///   field with `#[serde(alias)]`. `#[serde(deny_unknown_fields)]` makes skipping an error.
/// - Within a tagged, untagged or flattened type, serde does the reading. There a type that wraps nothing but itself,
///   such as `struct N(Option<Box<N>>)`, overflows the stack if it reads another's. With no error, a flattened `Option`
///   that fails before it looks at any stored field reads as `None`, and an untagged variant that no longer fits may
///   read as a later one that skips some of its fields.
/// - To check a change, the value is read again with edits. So the type's own code, such as a `#[serde(from)]`, may be
///   given data that no version stores. It should not panic at that: use `try_from`. What it computes is not checked.
///
/// # What cannot be stored
/// [`Tx::set`](crate::Tx::set) reads each value back, and fails unless it is the same. That rules out, for
/// example, `Some(None)`, `Some(())`, `skip_serializing_if` with no default, and nesting much over 100 deep.
/// It also rules out a variant of an untagged enum that would read back as another. That is **not** noticed if the enum is directly
/// in an `Option`, a `Box` or a transparent wrapper, or within a tagged, untagged or flattened type: give such an enum a tag.
/// Long byte strings are far cheaper with [`Tx::set_raw`](crate::Tx::set_raw).
pub struct Object<T> {
    key: Arc<[u8]>,
    of: PhantomData<fn() -> T>,
}

impl<T> Object<T> {
    /// Names the object under `key`, whether or not it exists.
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

//! Typed names for objects.

use crate::encoding::envelope::Kind;
use crate::encoding::typed::{Upgraded, Upgrades, are_written_alike};
use serde::{Serialize, de::DeserializeOwned};
use std::fmt;
use std::sync::Arc;

/// A key, and the type of what is stored under it. Making one touches nothing, and cloning it is cheap.
///
/// An integer, a `String` or a `Vec<u8>` is stored as Redis stores it, so Redis clients can share it. Anything else
/// is stored as [CBOR](https://cbor.io), with the names of its fields and variants. Long byte strings are far cheaper
/// with [`Tx::set_raw`](crate::Tx::set_raw).
///
/// Two rules hold for every value, and where one would be broken, the call fails with [`Error::Encoding`](crate::Error::Encoding).
///
/// # What can be stored
/// **A `set` succeeds only if a `get` would return an [equal](crate::Storable) value.** That rules out, for example,
/// `Some(None)`, a variant of an untagged enum that would read back as another, a `#[serde(skip)]` field that `==` sees and that is
/// not at its default, and nesting much over 100 deep.
///
/// # Changing the type
/// **A `get` succeeds only if writing the value back would keep all that is stored.** So, with nothing declared:
/// - fields and variants may be reordered, and variants added;
/// - a field may be added if it is an `Option` or has `#[serde(default)]`;
/// - a number may change its type, so long as each value fits exactly;
/// - a list may become a set if it has no duplicates. Its order is not kept.
///
/// To rename, drop or convert anything, [declare the old type](Object::upgrade_from). That is needed too where a float
/// becomes an integer within a tagged, untagged or flattened type, and may be where the items of a set gain a field, other than
/// an `Option`, that some already have, or are much alike and have a list that becomes a set.
///
/// An older program is refused a value that has a newer one's field, so it cannot erase that field by accident. To run both
/// at once, give the older [`OtherFields`](crate::OtherFields).
///
/// # Limits
/// - The same data with a new meaning, such as seconds that become milliseconds, looks like no change. Rename the field.
/// - Within a tagged, untagged or flattened type, serde does the reading. There a type that wraps nothing but itself,
///   such as `struct N(Option<Box<N>>)`, overflows the stack if it is given another type's value.
pub struct Object<T> {
    key: Arc<[u8]>,
    pub(super) upgrades: Upgrades<T>,
}

impl<T> Object<T> {
    /// Names the object under `key`, whether or not it exists.
    pub fn new(key: impl AsRef<[u8]>) -> Object<T> {
        Object { key: key.as_ref().into(), upgrades: Upgrades::NONE }
    }

    /// Also reads what was stored as an `Old`, and makes a `T` of it. The stored value changes only at the next `set`.
    ///
    /// `Old` too must keep all that is stored. Call this once for each older type. Where several keep a value, one
    /// gives way to another that is better in one of these ways, and worse in neither:
    /// - To fit exactly is better than to add fields, and that is better than to take one kind for another: an integer for a
    ///   float or for its digits, text for a `Vec<u8>`, or the reverse. What Redis's `SET` wrote is text, and what `INCR` wrote is an integer.
    /// - To have a field is better than to carry it in a flattened map, such as [`OtherFields`](crate::OtherFields).
    ///
    /// Where `T` fits exactly, it gives way only over its `OtherFields`. An older map fits any struct, so it never
    /// wins over one, and gives way to one that fits exactly.
    /// The types that are left must give the same `T`, or the `get` fails, and so
    /// does a `set` of such a value.
    ///
    /// ```
    /// # let dir = tempfile::tempdir().unwrap();
    /// # let harbor = harbor::Harbor::open(dir.path())?;
    /// use harbor::Object;
    /// use serde::{Deserialize, Serialize};
    ///
    /// #[derive(Debug, PartialEq, Serialize, Deserialize)]
    /// struct OldJob { secs: u64 }
    /// #[derive(Debug, PartialEq, Serialize, Deserialize)]
    /// struct Job { millis: u64 }
    ///
    /// harbor.atomically(|tx| tx.set(&Object::new("job"), &OldJob { secs: 3 }))?;
    /// let job = Object::new("job").upgrade_from(|old: OldJob| Ok(Job { millis: old.secs * 1000 }));
    /// assert_eq!(harbor.atomically(move |tx| tx.get(&job))?, Some(Job { millis: 3000 }));
    /// # Ok::<(), harbor::Error>(())
    /// ```
    #[must_use]
    pub fn upgrade_from<Old: Serialize + DeserializeOwned>(
        mut self,
        upgrade: impl Fn(Old) -> Upgraded<T> + Send + Sync + 'static,
    ) -> Object<T> {
        self.upgrades.add(upgrade);
        self
    }

    /// If no type keeps all that is stored, takes whatever serde makes of it as a `T`, with its `alias`, `from` and `other`.
    ///
    /// That may skip fields, round numbers or choose another variant, **and the next `set` makes the loss final**. It suits
    /// a program that only reads a few fields. A `set` is checked as ever.
    #[must_use]
    pub fn or_unchecked(mut self) -> Object<T> {
        self.upgrades.allow_unchecked();
        self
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

impl<T: Serialize + DeserializeOwned> Object<T> {
    /// Whether these bytes are read as the same value in both kinds.
    pub(crate) fn reads_alike(&self, kinds: [Kind; 2], bytes: &[u8]) -> bool {
        let values = kinds.map(|kind| self.upgrades.decode(kind, bytes));
        matches!(values, [Ok(one), Ok(other)] if are_written_alike(&one, &other))
    }
}

impl<T> Clone for Object<T> {
    fn clone(&self) -> Object<T> {
        Object { key: self.key.clone(), upgrades: self.upgrades.clone() }
    }
}

impl<T> fmt::Debug for Object<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Object(\"{}\")", self.key.escape_ascii())
    }
}

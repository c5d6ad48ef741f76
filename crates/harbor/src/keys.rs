//! From keys to objects.
//!
//! The protocol knows only 64-bit ids. A key's id is its keyed hash, and the object's value is a *bucket*:
//! all the keys that have this id, with their values. Nearly every bucket holds one.

use crate::config::Secret;
use crate::{Error, Result};
use harbor_core::{ObjectId, Value};
use siphasher::sip::SipHasher13;
use smallvec::SmallVec;
use std::ops::Range;

/// Hidden keys are the library's own. They never clash with a user's, and only backups list them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Key<'a> {
    pub name: &'a [u8],
    pub hidden: bool,
}

impl<'a> Key<'a> {
    pub fn plain(name: &'a (impl AsRef<[u8]> + ?Sized)) -> Key<'a> {
        Key { name: name.as_ref(), hidden: false }
    }

    pub fn misfit(self, problem: impl ToString) -> Error {
        Error::Encoding { key: String::from_utf8_lossy(self.name).into(), problem: problem.to_string() }
    }
}

#[derive(Clone, Copy)]
pub struct Hasher {
    plain: SipHasher13,
    hidden: SipHasher13,
}

impl Hasher {
    pub fn new(secret: &Secret) -> Hasher {
        let keyed =
            |purpose| SipHasher13::new_with_key(secret.derive(purpose).first_chunk().expect("16 of 32"));
        Hasher { plain: keyed("object ids"), hidden: keyed("hidden object ids") }
    }

    #[cfg(feature = "simulation")]
    pub fn seeded(seed: u64) -> Hasher {
        Hasher { plain: SipHasher13::new_with_keys(seed, 0), hidden: SipHasher13::new_with_keys(seed, 1) }
    }

    #[cfg(feature = "simulation")]
    pub fn id_of(&self, key: &[u8]) -> ObjectId {
        self.id(Key::plain(key))
    }

    pub(crate) fn id(&self, key: Key) -> ObjectId {
        ObjectId::from_hash(if key.hidden { self.hidden } else { self.plain }.hash(key.name))
    }
}

/// The keys of a bucket, each with the place of its value.
///
/// An entry is a varint (twice the key's length, plus one if it is hidden), the key, a varint, and the value.
pub(crate) fn entries(bucket: &[u8]) -> impl Iterator<Item = Result<(Key<'_>, Range<usize>)>> {
    let mut rest = bucket;
    std::iter::from_fn(move || {
        if rest.is_empty() {
            return None;
        }
        let Some((key, value, after)) = split_entry(std::mem::take(&mut rest)) else {
            return Some(Err(Key::plain("?").misfit("its stored form is not one that this library wrote")));
        };
        rest = after;
        let end = bucket.len() - rest.len();
        Some(Ok((key, end - value.len()..end)))
    })
}

fn split_entry(bytes: &[u8]) -> Option<(Key<'_>, &[u8], &[u8])> {
    let (head, rest) = postcard::take_from_bytes::<usize>(bytes).ok()?;
    let (name, rest) = rest.split_at_checked(head / 2)?;
    let (value, rest) = postcard::take_from_bytes::<&[u8]>(rest).ok()?;
    Some((Key { name, hidden: head % 2 == 1 }, value, rest))
}

pub(crate) fn find(bucket: &[u8], wanted: Key) -> Result<Option<Range<usize>>> {
    for entry in entries(bucket) {
        let (key, place) = entry?;
        if key == wanted {
            return Ok(Some(place));
        }
    }
    Ok(None)
}

/// The bucket with one key set or removed. An emptied bucket is an absent object, and leaves nothing behind.
pub(crate) fn replace(bucket: &[u8], changed: Key, value: Option<&[u8]>) -> Result<Value> {
    let mut bytes = Buffer::new();
    for entry in entries(bucket) {
        let (key, place) = entry?;
        if key != changed {
            append(&mut bytes, key, &bucket[place]);
        }
    }
    if let Some(value) = value {
        append(&mut bytes, changed, value);
    }
    Ok(Value::from(&*bytes))
}

type Buffer = SmallVec<[u8; 256]>;

fn append(bytes: &mut Buffer, key: Key, value: &[u8]) {
    for (head, field) in [(key.name.len() * 2 + usize::from(key.hidden), key.name), (value.len(), value)] {
        bytes.extend_from_slice(postcard::to_slice(&head, &mut [0; 10]).expect("a varint fits in ten bytes"));
        bytes.extend_from_slice(field);
    }
}

/// The keys that a transaction has named, kept so that an operator can be shown more than hashes.
#[derive(Default)]
pub struct Names(Vec<u8>);

impl Names {
    pub fn push(&mut self, name: &[u8]) {
        if self.0.is_empty() {
            self.0.reserve(128);
        }
        self.0.extend_from_slice(postcard::to_slice(&name.len(), &mut [0; 10]).expect("ten bytes suffice"));
        self.0.extend_from_slice(name);
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let name;
            (name, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(name)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hidden_key_and_a_plain_one_of_the_same_name_stay_apart() {
        let (plain, hidden) = (Key::plain("k"), Key { name: b"k", hidden: true });
        let bucket = replace(&replace(&[], plain, Some(b"")).unwrap(), hidden, Some(b"secret")).unwrap();
        assert_eq!(&bucket[find(&bucket, plain).unwrap().unwrap()], b"");
        assert_eq!(&bucket[find(&bucket, hidden).unwrap().unwrap()], b"secret");
        let emptied = replace(&replace(&bucket, plain, None).unwrap(), hidden, None).unwrap();
        assert_eq!(emptied, Value::ABSENT);
    }

    #[test]
    fn a_cut_off_bucket_is_an_error() {
        let bucket = replace(&[], Key::plain("berth"), Some(&[7; 300])).unwrap();
        for length in 1..bucket.len() {
            assert!(find(&bucket[..length], Key::plain("berth")).is_err());
        }
    }
}

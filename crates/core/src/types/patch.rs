//! A *patch* is one write, as the feed keeps it for a backup that follows: an object's new value, less what it shares with the old.
//!
//! ```text
//! old = ... | steady bytes:  skipped | same |  gone  | tail
//! new =                 head         | same | middle | tail
//! ```
//! A backup does not hold objects as they are stored, so a patch takes only from the old value's
//! [steady bytes](super::memory::Appraiser::steady_bytes).

use super::ids::ObjectId;
use serde::{Deserialize, Serialize};

/// Values often begin with a count, which differs though all that follows is the same.
const SKIPPED: usize = 16;
/// Sharing less would not pay for saying so.
const LEAST_SHARED: usize = 48;

#[derive(Debug, Serialize, Deserialize)]
pub struct Patch<'a> {
    pub object: ObjectId,
    #[serde(serialize_with = "as_bytes")]
    head: &'a [u8],
    #[serde(borrow)]
    shared: Option<PatchOverlap<'a>>,
}

#[derive(Debug, Serialize, Deserialize)]
struct PatchOverlap<'a> {
    /// How many steady bytes the old value had, and their checksum.
    steady: usize,
    checksum: u32,
    same: usize,
    #[serde(serialize_with = "as_bytes")]
    middle: &'a [u8],
    tail: usize,
}

impl<'a> Patch<'a> {
    /// `old` is empty if it is not known.
    pub(crate) fn new(object: ObjectId, old: &[u8], new: &'a [u8], steady: fn(&[u8]) -> usize) -> Patch<'a> {
        let whole = Patch { object, head: new, shared: None };
        if old.len().min(new.len()) < SKIPPED + LEAST_SHARED {
            return whole;
        }
        let old = &old[old.len() - steady(old)..];
        let (head, rest) = new.split_at((new.len() - steady(new) + SKIPPED).min(new.len()));
        let body = old.get(SKIPPED..).unwrap_or_default();
        let same = common_start(body, rest);
        let tail = common_end(&body[same..], &rest[same..]);
        if same + tail < LEAST_SHARED {
            return whole;
        }
        let (middle, checksum) = (&rest[same..rest.len() - tail], crc32fast::hash(old));
        Patch { object, head, shared: Some(PatchOverlap { steady: old.len(), checksum, same, middle, tail }) }
    }

    /// Those in the body of a note. Bytes that are no patch end them with `None`.
    pub fn read(mut bytes: &'a [u8]) -> impl Iterator<Item = Option<Patch<'a>>> {
        std::iter::from_fn(move || {
            let next = (!bytes.is_empty()).then(|| postcard::take_from_bytes(bytes).ok())?;
            bytes = next.as_ref().map_or(&[], |&(_, rest)| rest);
            Some(next.map(|(patch, _)| patch))
        })
    }

    pub fn needs_old_value(&self) -> bool {
        self.shared.is_some()
    }

    /// The new value. `None` unless `old` ends with the steady bytes that the patch was made for.
    pub fn apply(&self, old: &[u8]) -> Option<Vec<u8>> {
        let Some(PatchOverlap { steady, checksum, same, middle, tail }) = self.shared else {
            return Some(self.head.into());
        };
        let old =
            Some(&old[old.len().checked_sub(steady)?..]).filter(|old| crc32fast::hash(old) == checksum)?;
        Some(
            [self.head, old.get(SKIPPED..)?.get(..same)?, middle, &old[steady.checked_sub(tail)?..]].concat(),
        )
    }
}

pub(super) fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub(crate) fn common_start(one: &[u8], other: &[u8]) -> usize {
    let blocks = std::iter::zip(one.as_chunks::<32>().0, other.as_chunks::<32>().0);
    let same = 32 * blocks.take_while(|(a, b)| a == b).count();
    same + std::iter::zip(&one[same..], &other[same..]).take_while(|(a, b)| a == b).count()
}

pub(crate) fn common_end(one: &[u8], other: &[u8]) -> usize {
    let blocks = one.as_rchunks::<32>().1.iter().rev().zip(other.as_rchunks::<32>().1.iter().rev());
    let same = 32 * blocks.take_while(|(a, b)| a == b).count();
    let bytes = one.iter().rev().zip(other.iter().rev()).skip(same);
    same + bytes.take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first byte says how many are not steady.
    fn steady(value: &[u8]) -> usize {
        value.len().saturating_sub(value[0].into())
    }

    #[test]
    fn a_patch_makes_the_new_value_of_the_old_ones_steady_bytes_and_of_no_others() {
        let old = Vec::from_iter((0..300u32).map(|n| (n * n % 251 + 5) as u8));
        for (at, removed, added) in (0..300).flat_map(|at| [(at, 0, 9), (at, 1, 1), (at, 300 - at, 0)]) {
            let mut new = old.clone();
            new.splice(at..at + removed, vec![7; added]);
            let stored = postcard::to_stdvec(&Patch::new(ObjectId(1), &old, &new, steady)).unwrap();
            let patch = Patch::read(&stored).next().unwrap().unwrap();
            assert_eq!(patch.apply(&old[5..]), Some(new));
            assert_eq!(patch.apply(&[&old[..299], &[0]].concat()).is_none(), patch.needs_old_value());
            assert!(at < 5 + SKIPPED || removed > 1 || stored.len() < 50, "{at}: {} bytes", stored.len());
        }
    }
}

//! A sequence of byte strings in one buffer: a list's items, or a hash's fields and values in turn.
//!
//! The buffer is a count, then each item with its length both before and after it. So either end is reached
//! without decoding the rest, and a push or a pop costs one copy of memory, however many items there are.
//! A malformed buffer, which only `Tx::set_stored` could write, just ends early.

use super::Data;
use std::ops::Range;

/// In place of a one-byte length, says that four bytes on its inner side hold the length.
const LONG: u8 = u8::MAX;
const COUNT_BYTES: usize = 4;

#[derive(Clone, Default)]
pub struct Packed(pub(super) Data);

impl Packed {
    pub fn len(&self) -> usize {
        self.0.first_chunk().map_or(0, |count| (u32::from_le_bytes(*count) as usize).min(self.0.len()))
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn iter(&self) -> Items<'_> {
        Items(self.0.get(COUNT_BYTES..).unwrap_or_default())
    }

    pub fn range(&self, range: Range<usize>) -> Items<'_> {
        let (start, end) = (self.offset(range.start), self.offset(range.end));
        Items(self.iter().0.get(start..end).unwrap_or_default())
    }

    pub fn pairs(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut items = self.iter();
        std::iter::from_fn(move || Some((items.next()?, items.next()?)))
    }

    /// A copy that has `items` in place of `range`, which must lie within the sequence.
    pub fn splice(&self, range: Range<usize>, items: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Packed {
        let old = self.iter().0;
        let mut count = self.len() - range.len();
        let mut buffer = Vec::with_capacity(self.0.len() + 64);
        buffer.extend([0; COUNT_BYTES]);
        buffer.extend_from_slice(&old[..self.offset(range.start)]);
        for item in items {
            append(&mut buffer, item.as_ref());
            count += 1;
        }
        buffer.extend_from_slice(&old[self.offset(range.end)..]);
        buffer[..COUNT_BYTES].copy_from_slice(&(count as u32).to_le_bytes());
        Packed(buffer.into())
    }

    /// Where an item begins, found from the nearer end.
    fn offset(&self, index: usize) -> usize {
        let mut items = self.iter();
        if index <= self.len() / 2 {
            items.by_ref().take(index).for_each(drop);
            self.iter().0.len() - items.0.len()
        } else {
            items.by_ref().rev().take(self.len() - index).for_each(drop);
            items.0.len()
        }
    }
}

impl<T: AsRef<[u8]>> FromIterator<T> for Packed {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Packed {
        Packed::default().splice(0..0, items)
    }
}

fn append(buffer: &mut Vec<u8>, item: &[u8]) {
    let long = (item.len() as u32).to_le_bytes();
    let parts: &[&[u8]] = match item.len() < LONG.into() {
        true => &[&long[..1], item, &long[..1]],
        false => &[&[LONG], &long, item, &long, &[LONG]],
    };
    parts.iter().for_each(|part| buffer.extend_from_slice(part));
}

pub struct Items<'a>(&'a [u8]);

impl<'a> Iterator for Items<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        let (length, frame) = match *self.0 {
            [LONG, a, b, c, d, ..] => (u32::from_le_bytes([a, b, c, d]) as usize, 5),
            _ => (usize::from(*self.0.first()?), 1),
        };
        let item = self.0.split_off(..length + 2 * frame)?;
        Some(&item[frame..frame + length])
    }
}

impl<'a> DoubleEndedIterator for Items<'a> {
    fn next_back(&mut self) -> Option<&'a [u8]> {
        let (length, frame) = match *self.0 {
            [.., a, b, c, d, LONG] => (u32::from_le_bytes([a, b, c, d]) as usize, 5),
            _ => (usize::from(*self.0.last()?), 1),
        };
        let item = self.0.split_off(self.0.len().checked_sub(length + 2 * frame)?..)?;
        Some(&item[frame..frame + length])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_behaves_as_a_vector_does() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut packed, mut model) = (Packed::default(), Vec::<Vec<u8>>::new());
        for _ in 0..2000 {
            let start = rng.usize(..=model.len());
            let range = start..rng.usize(start..=model.len().min(start + 3));
            assert!(packed.range(range.clone()).eq(&model[range.clone()]));
            let lengths = [0, 1, 254, 255, 256];
            let items = vec![vec![rng.u8(250..); lengths[rng.usize(..5)]]; rng.usize(..4)];
            packed = packed.splice(range.clone(), &items);
            model.splice(range, items);
            assert_eq!(packed.len(), model.len());
            assert!(packed.iter().rev().eq(model.iter().rev()));
        }
    }

    #[test]
    fn rubbish_causes_no_panic() {
        let mut rng = fastrand::Rng::with_seed(2);
        for _ in 0..20_000 {
            let bytes: Vec<u8> =
                (0..rng.usize(..24)).map(|_| [0, 0, 1, 2, 3, LONG][rng.usize(..6)]).collect();
            let packed = Packed(bytes.into());
            let range = rng.usize(..=packed.len())..packed.len();
            packed.range(range.clone()).rev().for_each(drop);
            packed.splice(range, [b"x"]).pairs().for_each(drop);
        }
    }
}

//! The list of a log's segments. A large log has tens of thousands, and each write asks about them, so nothing here walks them.
//!
//! Invariant: the sums, and the set of the unused, agree with `all`.

use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct SegmentFiles {
    all: BTreeMap<u32, Segment>,
    /// Each after its serial number.
    unused: BTreeSet<(u64, u32)>,
    bytes: u64,
    unused_bytes: u64,
    /// All lower numbers are taken.
    first_vacant: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Segment {
    pub len: u64,
    /// The serial number of its first record.
    pub serial: u64,
    /// Needed fragment batches in it, and one more if it has the newest label. Without any, it is free.
    pub uses: usize,
}

impl SegmentFiles {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn unused_bytes(&self) -> u64 {
        self.unused_bytes
    }

    /// Oldest first.
    pub fn unused(&self) -> impl ExactSizeIterator<Item = u32> {
        self.unused.iter().map(|&(_, segment)| segment)
    }

    pub fn get(&self, segment: u32) -> Option<&Segment> {
        self.all.get(&segment)
    }

    pub fn len_of(&self, segment: u32) -> u64 {
        self.all[&segment].len
    }

    pub fn add(&mut self, segment: u32, len: u64, serial: u64) {
        let new = Segment { len, serial, uses: 0 };
        let old = self.all.insert(segment, new);
        self.recount(segment, old, Some(new));
    }

    /// An empty one, with the lowest number that is not taken.
    pub fn create(&mut self) -> u32 {
        let is_vacant = |segment: &u32| !self.all.contains_key(segment);
        self.first_vacant = (self.first_vacant..).find(is_vacant).expect("some number is free");
        self.add(self.first_vacant, 0, 0);
        self.first_vacant
    }

    pub fn change(&mut self, segment: u32, change: impl FnOnce(&mut Segment)) {
        let file = self.all.get_mut(&segment).expect("a segment in use is not removed");
        let old = *file;
        change(file);
        let new = *file;
        self.recount(segment, Some(old), Some(new));
    }

    pub fn remove(&mut self, segment: u32) {
        let old = self.all.remove(&segment);
        self.first_vacant = self.first_vacant.min(segment);
        self.recount(segment, old, None);
    }

    fn recount(&mut self, segment: u32, old: Option<Segment>, new: Option<Segment>) {
        self.bytes = self.bytes - old.map_or(0, |old| old.len) + new.map_or(0, |new| new.len);
        if let Some(Segment { len, serial, uses: 0 }) = old {
            self.unused.remove(&(serial, segment));
            self.unused_bytes -= len;
        }
        if let Some(Segment { len, serial, uses: 0 }) = new {
            self.unused.insert((serial, segment));
            self.unused_bytes += len;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_it_keeps_count_of_agrees_with_a_walk() {
        let (mut rng, mut files) = (fastrand::Rng::with_seed(1), SegmentFiles::default());
        for _ in 0..20_000 {
            let (segment, number) = (rng.u32(..40), rng.u64(..5));
            match (rng.u8(..6), files.get(segment)) {
                (0, _) => {
                    let lowest = (0..).find(|&segment| files.get(segment).is_none());
                    assert_eq!(Some(files.create()), lowest);
                    files.remove(files.all.keys().copied().nth(rng.usize(..files.len())).unwrap());
                }
                (_, None) => files.add(segment, rng.u64(..1000), number),
                (1, _) => files.remove(segment),
                (2, _) => files.change(segment, |file| file.len += number),
                (3, _) => files.change(segment, |file| file.serial = number),
                _ => files.change(segment, |file| file.uses = rng.usize(..3)),
            }
            let mut unused = Vec::from_iter(files.all.iter().filter(|(_, file)| file.uses == 0));
            unused.sort_by_key(|(_, file)| file.serial);
            assert!(files.unused().eq(unused.iter().map(|&(&segment, _)| segment)));
            assert_eq!(files.unused_bytes(), unused.iter().map(|(_, file)| file.len).sum());
            assert_eq!(files.bytes(), files.all.values().map(|file| file.len).sum());
        }
    }
}

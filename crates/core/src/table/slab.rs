//! Items that keep their places, so that whoever has looked one up once need not do so again.

use crate::types::prefetch::Burst;
use std::num::NonZeroU32;
use std::ops::{Index, IndexMut};

/// It grows by so many items at most, so that it never stalls the node.
const CHUNK: usize = 4096;

#[derive(Default)]
pub(crate) struct Slab<T> {
    chunks: Vec<Vec<T>>,
    /// The last to be freed is the first to be used again, since it may still be in the cache.
    free: Vec<SlabIndex>,
    len: usize,
}

/// Good until its item is removed. It counts from 1, so that a table of them needs no mark for a vacancy.
#[derive(Clone, Copy)]
pub(crate) struct SlabIndex(NonZeroU32);

impl SlabIndex {
    fn chunk_and_place(self) -> (usize, usize) {
        let index = self.0.get() as usize - 1;
        (index / CHUNK, index % CHUNK)
    }
}

impl<T: Default> Slab<T> {
    /// Adds an item with its default value.
    pub fn add(&mut self) -> SlabIndex {
        self.len += 1;
        self.free.pop().unwrap_or_else(|| {
            let count = u32::try_from(self.len).ok().and_then(NonZeroU32::new);
            let index = SlabIndex(count.expect("memory runs out before indexes do"));
            let (chunk, _) = index.chunk_and_place();
            self.chunks.resize_with(chunk + 1, Vec::new);
            self.chunks[chunk].push(T::default());
            index
        })
    }

    pub fn remove(&mut self, index: SlabIndex) {
        self[index] = T::default();
        self.len -= 1;
        self.free.push(index);
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// The cache line in which the item begins.
    #[inline]
    pub fn prefetch(&self, index: SlabIndex, burst: &mut Burst) {
        burst.add_line(&self[index]);
    }

    /// The same for the place that will be used after so many others, if it has been used before.
    #[inline]
    pub fn prefetch_free(&self, others: usize, burst: &mut Burst) {
        self.free.iter().nth_back(others).into_iter().for_each(|&index| self.prefetch(index, burst));
    }
}

impl<T> Index<SlabIndex> for Slab<T> {
    type Output = T;

    fn index(&self, index: SlabIndex) -> &T {
        let (chunk, place) = index.chunk_and_place();
        &self.chunks[chunk][place]
    }
}

impl<T> IndexMut<SlabIndex> for Slab<T> {
    fn index_mut(&mut self, index: SlabIndex) -> &mut T {
        let (chunk, place) = index.chunk_and_place();
        &mut self.chunks[chunk][place]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_keep_their_places_and_freed_places_are_used_again() {
        let (mut rng, mut slab) = (fastrand::Rng::with_seed(1), Slab::<usize>::default());
        let (mut live, mut most) = (Vec::new(), 0);
        for step in 1..20 * CHUNK {
            if live.is_empty() || rng.u8(..5) < 3 {
                let index = slab.add();
                assert_eq!(std::mem::replace(&mut slab[index], step), 0);
                live.push((index, step));
            } else {
                let (index, value) = live.swap_remove(rng.usize(..live.len()));
                assert_eq!(slab[index], value);
                slab.remove(index);
            }
            most = most.max(live.len());
            assert_eq!((slab.len(), slab.chunks.iter().map(Vec::len).sum()), (live.len(), most));
        }
        assert!(slab.chunks.len() > 2 && live.iter().all(|&(index, value)| slab[index] == value));
    }
}

//! Prefetching: starting to bring into the cache what will soon be read. It changes nothing but speed.
//!
//! Every method that is named `prefetch` ends here. `journal/cache-misses.md` has the measurements.

/// The index may be out of bounds.
#[inline]
pub(crate) fn element<T>(items: &[T], index: usize) {
    prefetch_index::prefetch_index(items, index);
}

//! Prefetching: starting to bring into the cache what will soon be read. It changes nothing but speed.
//!
//! Every method that is named `prefetch` ends here. `journal/cache-misses.md` has the measurements.

/// The switch. It is a constant because the calls are many and tiny.
pub(crate) const IS_ON: bool = true;

/// The index may be out of bounds.
#[inline]
pub(crate) fn element<T>(items: &[T], index: usize) {
    if IS_ON {
        prefetch_index::prefetch_index(items, index);
    }
}

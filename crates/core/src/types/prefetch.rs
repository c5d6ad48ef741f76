//! Prefetching: starting to bring into the cache what will soon be read. It changes nothing but speed.
//!
//! Every method that is named `prefetch` ends here. `journal/cache-misses.md` has the measurements.

/// For how many messages at a time a role holder prefetches.
pub(crate) const READ_AHEAD: usize = 24;

/// One pass over those messages. Each prefetches what can be found only by way of what the one before has fetched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Depth {
    First,
    Second,
    Third,
}

/// The index may be out of bounds.
#[inline]
pub(crate) fn element<T>(items: &[T], index: usize) {
    prefetch_index::prefetch_index(items, index);
}

/// The cache line in which it begins.
#[inline]
pub(crate) fn item<T>(item: &T) {
    element(std::slice::from_ref(item), 0);
}

/// Every cache line of `item`.
#[inline]
pub fn whole<T: ?Sized>(item: &T) {
    const LINE: usize = 64;
    let base: &[u8] = &[];
    let start = std::ptr::from_ref(item).cast::<u8>().addr().wrapping_sub(base.as_ptr().addr());
    (0..=size_of_val(item).div_ceil(LINE)).for_each(|line| element(base, start.wrapping_add(line * LINE)));
}

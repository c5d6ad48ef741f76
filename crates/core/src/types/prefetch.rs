//! Prefetching: starting to bring into the cache what will soon be read. It changes nothing but speed.
//!
//! Every method that is named `prefetch` ends here. `journal/cache-misses.md` has the measurements.

/// For how many messages at a time a role holder prefetches.
pub(crate) const READ_AHEAD: usize = 24;
const LINE: usize = 64;
const BURST: usize = 96;

/// One pass over those messages. Each prefetches what can be found only by way of what the one before has fetched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Depth {
    First,
    Second,
    Third,
}

/// Prefetches that are noted first, and issued back to back when it is dropped.
///
/// One for a page that the processor has forgotten holds up all that follows, until the page tables have been read. Only
/// those that are a few instructions apart share that wait. `journal/hub-loop.md` has the measurements.
pub(crate) struct Burst {
    addresses: [usize; BURST],
    len: usize,
}

impl Burst {
    #[inline]
    pub fn new() -> Burst {
        Burst { addresses: [0; BURST], len: 0 }
    }

    /// Every cache line of so many bytes from `start` on.
    #[inline]
    pub fn add<T: ?Sized>(&mut self, start: *const T, bytes: usize) {
        for offset in (0..bytes).step_by(LINE).chain([bytes.saturating_sub(1)]) {
            self.add_line(start.cast::<u8>().wrapping_add(offset));
        }
    }

    #[inline]
    pub fn add_line<T>(&mut self, address: *const T) {
        if self.len >= BURST {
            self.issue();
        }
        self.addresses[self.len] = address.addr();
        self.len += 1;
    }

    #[inline]
    pub fn issue(&mut self) {
        self.addresses[..std::mem::take(&mut self.len)].iter().for_each(|&address| line(address));
    }
}

impl Drop for Burst {
    fn drop(&mut self) {
        self.issue();
    }
}

#[inline]
fn line(address: usize) {
    let base: &[u8] = &[];
    element(base, address.wrapping_sub(base.as_ptr().addr()));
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
    let start = std::ptr::from_ref(item).addr();
    (0..=size_of_val(item).div_ceil(LINE)).for_each(|number| line(start + number * LINE));
}

//! Prefetching: starting to bring into the cache what will soon be read. It changes nothing but speed.
//!
//! Every method that is named `prefetch` ends here. `journal/cache-misses.md` has the measurements.

use std::ops::Range;

/// For how many messages at a time a role holder prefetches.
pub(crate) const READ_AHEAD: usize = 24;
const LINE: usize = 64;
const BURST: usize = 96;
/// A member has about 250.
const MOST_USUAL_LINES: usize = 384;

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

/// The cache lines that a member touches at every wake-up. Each part notes its own in a method named `note_usual`.
///
/// They are gone from the cache by then, and many can be found only by way of another. Fetched from a list, they all come at
/// once. An address that is out of date only gains nothing. `journal/usual-lines.md` has the measurements.
pub struct UsualLines {
    len: usize,
    addresses: [usize; MOST_USUAL_LINES],
}

impl Default for UsualLines {
    fn default() -> UsualLines {
        UsualLines { len: 0, addresses: [0; MOST_USUAL_LINES] }
    }
}

impl UsualLines {
    pub fn add<T: ?Sized>(&mut self, item: &T) {
        self.add_bytes(item, size_of_val(item));
    }

    pub fn add_bytes<T: ?Sized>(&mut self, start: *const T, bytes: usize) {
        self.add_range(start.addr()..start.addr().saturating_add(bytes));
    }

    /// Where it keeps its first items, as far as it has room for so many.
    pub fn add_buffer<T>(&mut self, buffer: &Vec<T>, items: usize) {
        self.add_bytes(buffer.as_ptr(), buffer.capacity().min(items) * size_of::<T>());
    }

    #[inline(never)]
    pub fn add_range(&mut self, range: Range<usize>) {
        let lines = (range.start - range.start % LINE..range.end).step_by(LINE).filter(|_| !range.is_empty());
        for (place, address) in self.addresses[self.len..].iter_mut().zip(lines) {
            *place = address;
            self.len += 1;
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        self.addresses[..self.len].iter().for_each(|&address| line(address));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usual_lines_cover_each_range_until_the_list_is_full() {
        let mut lines = UsualLines::default();
        lines.add_buffer(&Vec::<u64>::new(), 4);
        lines.add_range(6400 + 63..6400 + 129);
        assert_eq!(lines.addresses[..lines.len], [6400, 6464, 6528]);
        lines.add_bytes(&0u8, usize::MAX);
        assert_eq!(lines.len, MOST_USUAL_LINES);
        lines.prefetch();
    }
}

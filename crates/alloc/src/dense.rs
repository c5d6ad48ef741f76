//! One huge page, in which a small process keeps blocks of all sizes side by side.
//!
//! A plain member sleeps between ticks, and wakes to find that its core has forgotten its pages. Each of a hundred then
//! costs a walk of page tables that are not in the cache either. This page costs one. mimalloc spreads the same blocks
//! over ten huge pages. `journal/runtime-path.md` has the measurements.

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use std::alloc::{GlobalAlloc, Layout};
use std::ptr::{NonNull, null_mut};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, Once, PoisonError};
use talc::DefaultBinning;
use talc::base::Talc;
use talc::source::Manual;

const BYTES: usize = 2 << 20;
const LARGEST_BLOCK: usize = BYTES / 8;
const SMALL_BLOCK: usize = 1 << 10;
const WORTH_A_SEARCH: usize = BYTES / 32;

static HEAP: Mutex<Talc<Manual, DefaultBinning>> = Mutex::new(Talc::new(Manual));
static PAGE: Page = Page {
    start: AtomicUsize::new(BYTES.wrapping_neg()),
    awaited: AtomicUsize::new(0),
    is_preferred: AtomicBool::new(false),
};

/// Each freeing reads this, so it has one cache line.
#[repr(align(64))]
struct Page {
    /// Until there is one, an address that no block can have.
    start: AtomicUsize,
    /// Once it has had no room for a small block, it is not searched again until so many more bytes have come back.
    awaited: AtomicUsize,
    is_preferred: AtomicBool,
}

/// Says whether new blocks go to the dense page, while it has room. That suits a process that is mostly asleep.
///
/// The page is made at the first call. It is a huge one if the system allows this process any just then.
pub fn prefer_dense_page(is_preferred: bool) {
    static MADE: Once = Once::new();
    // SAFETY: only `HEAP` ever gets the page, and only once. The advice changes none of its bytes.
    MADE.call_once(|| unsafe {
        // A static would lie at a fixed distance from the code, and its alignment would make the code's place less random.
        let mapped =
            mmap_anonymous(null_mut(), 2 * BYTES, ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE);
        let Ok(mapped) = mapped else { return };
        let start = mapped.cast::<u8>().map_addr(|address| address.next_multiple_of(BYTES));
        PAGE.start.store(start.addr(), Relaxed);
        _ = madvise(start.cast(), BYTES, Advice::LinuxHugepage);
        HEAP.lock().unwrap_or_else(PoisonError::into_inner).claim(start, BYTES);
    });
    PAGE.is_preferred.store(is_preferred, Relaxed);
}

pub(crate) struct DensePage;

impl DensePage {
    pub fn prefetch() {
        prefetch_index::prefetch_index(std::slice::from_ref(&PAGE), 0);
    }

    pub fn contains(block: *mut u8) -> bool {
        block.addr().wrapping_sub(PAGE.start.load(Relaxed)) < BYTES
    }

    /// Whether a thread may keep that freed block for its next use. A backlog spills out of the page, and blocks that were
    /// held back then would go round for ever. So while the page has room only its own are, and while it is full only others.
    pub fn may_be_held_back(block: *mut u8) -> bool {
        !PAGE.is_preferred.load(Relaxed) || DensePage::contains(block) == (PAGE.awaited.load(Relaxed) == 0)
    }
}

// SAFETY: it hands out and takes back the blocks of `HEAP`, under its lock.
unsafe impl GlobalAlloc for DensePage {
    /// Never waits for another thread, but fails.
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > LARGEST_BLOCK || !PAGE.is_preferred.load(Relaxed) || PAGE.awaited.load(Relaxed) > 0
        {
            return null_mut();
        }
        let Ok(mut heap) = HEAP.try_lock() else { return null_mut() };
        // SAFETY: the caller's layout is not empty.
        let block = unsafe { heap.try_allocate(layout) };
        if block.is_none() && layout.size() <= SMALL_BLOCK {
            PAGE.awaited.store(WORTH_A_SEARCH, Relaxed);
        }
        block.map_or(null_mut(), NonNull::as_ptr)
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let mut heap = HEAP.lock().unwrap_or_else(PoisonError::into_inner);
        PAGE.awaited.store(PAGE.awaited.load(Relaxed).saturating_sub(layout.size()), Relaxed);
        // SAFETY: the caller had it from here, with this layout.
        unsafe { heap.deallocate(block, layout) }
    }
}

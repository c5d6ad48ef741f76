//! The allocator of Harbor's programs: mimalloc, behind a stack of lately freed blocks for each small size.
//!
//! A role holder frees values all over a heap that is far larger than its cache. mimalloc gives each back to its own
//! page, and hands out blocks that were freed long ago, so nearly every allocation misses the cache. The block
//! that was freed last is still in it.
//! `journal/process-profile.md` and `journal/processor-time.md` have the measurements.
//!
//! Both cost a thread up to some megabytes, and a node may have thousands, each with a paused body. So only
//! [`MOST_TENANTS`] threads at a time are *tenants*. The others use the C library's allocator, which shares its pages.
//!
//! A small process may put [one dense page](prefer_dense_page) in front of both heaps.
//!
//! ```
//! #[global_allocator]
//! static ALLOCATOR: harbor_alloc::Allocator = harbor_alloc::Allocator;
//! ```
//!
//! Invariant: a small block is always allocated with its class's layout, so it fits any request of that class.

mod dense;

use dense::DensePage;
pub use dense::prefer_dense_page;
use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Small sizes are rounded up to a multiple of this, and aligned to it.
const STEP: usize = 16;
const CLASSES: usize = 64;
/// A transaction takes no larger blocks.
const USUAL_CLASSES: usize = 40;
/// A stack is full at this many bytes. So a thread holds back about 4 MB at the very most.
const STACK_BYTES: usize = 64 << 10;
/// The bytes of a cache line, and how many of a block are fetched ahead.
const LINE: usize = 64;
const MOST_PREFETCHED: usize = 256;
/// Enough for all the threads that a node keeps at work.
pub const MOST_TENANTS: usize = 48;

static TENANTS: AtomicUsize = AtomicUsize::new(0);

pub struct Allocator;

thread_local! {
    static STACKS: Stacks = const { Stacks { is_tenant: Cell::new(false), classes: [const { Stack::empty() }; CLASSES] } };
}

struct Stacks {
    is_tenant: Cell<bool>,
    classes: [Stack; CLASSES],
}

/// The free blocks of one class. Each begins with the address of the next.
struct Stack {
    top: Cell<Link>,
    bytes: Cell<usize>,
}

type Link = Option<NonNull<u8>>;

#[derive(Clone, Copy, PartialEq)]
struct Class(usize);

// SAFETY: every block goes back to the heap that it came from, and is meanwhile either with one caller or on one thread's stack.
unsafe impl GlobalAlloc for Allocator {
    // Inlined into every caller, the thread-local crashes rustc 1.95 in incremental builds.
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = Class::of(layout);
        let reused = class.and_then(|class| class.with_stack(|stack| stack.pop(class))).flatten();
        let layout = class.map_or(layout, Class::layout);
        // SAFETY: neither layout is empty.
        reused.unwrap_or_else(|| Heap::first_with_room(|heap| unsafe { heap.alloc(layout) }))
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = Class::of(layout);
        // SAFETY: the caller gives the block up, and it is of this class.
        let push = |class: Class| class.with_stack(|stack| unsafe { stack.push(class, block) });
        if class.filter(|_| DensePage::may_be_held_back(block)).and_then(push) != Some(true) {
            // SAFETY: it was allocated with this layout.
            unsafe { Heap::of(block).dealloc(block, class.map_or(layout, Class::layout)) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let layout = Class::of(layout).map_or(layout, Class::layout);
        // SAFETY: neither layout is empty.
        Heap::first_with_room(|heap| unsafe { heap.alloc_zeroed(layout) })
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the new size, and for the block, which is freed only once it is copied.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            match (Class::of(old), Class::of(new)) {
                (None, None) if Heap::of(block) == Heap::of_thread() => {
                    Heap::of(block).realloc(block, old, size)
                }
                (Some(before), Some(after)) if before == after => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(old.size()));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

/// Starts to fetch the blocks that this thread will be given next, for one that has slept.
pub fn prefetch_free_blocks() {
    DensePage::prefetch();
    _ = STACKS.try_with(|stacks| {
        for stack in &stacks.classes[..USUAL_CLASSES] {
            let top = stack.top.get().unwrap_or(NonNull::from(stack).cast());
            // SAFETY: an empty array may lie at any address.
            prefetch_index::prefetch_index(unsafe { top.cast::<[u8; 0]>().as_ref() }, 0);
        }
    });
}

#[derive(Clone, Copy, PartialEq)]
enum Heap {
    Dense,
    Mimalloc,
    System,
}

impl Heap {
    fn first_with_room(allocate: impl Fn(Heap) -> *mut u8) -> *mut u8 {
        let own = Heap::of_thread();
        NonNull::new(allocate(Heap::Dense)).map_or_else(|| allocate(own), NonNull::as_ptr)
    }

    /// Makes the thread a tenant, if there is a vacancy.
    fn of_thread() -> Heap {
        let move_in =
            || TENANTS.fetch_update(Relaxed, Relaxed, |n| (n < MOST_TENANTS).then_some(n + 1)).is_ok();
        let is_tenant = STACKS.try_with(|stacks| {
            stacks.is_tenant.update(|is_tenant| is_tenant || move_in());
            stacks.is_tenant.get()
        });
        if is_tenant == Ok(true) { Heap::Mimalloc } else { Heap::System }
    }

    fn of(block: *mut u8) -> Heap {
        if DensePage::contains(block) {
            return Heap::Dense;
        }
        // SAFETY: it looks the address up, and does not follow it.
        if unsafe { libmimalloc_sys::mi_any_heap_contains(block.cast()) } {
            Heap::Mimalloc
        } else {
            Heap::System
        }
    }
}

impl std::ops::Deref for Heap {
    type Target = dyn GlobalAlloc;

    fn deref(&self) -> &Self::Target {
        match self {
            Heap::Dense => &DensePage,
            Heap::Mimalloc => &MiMalloc,
            Heap::System => &System,
        }
    }
}

impl Class {
    fn of(layout: Layout) -> Option<Class> {
        let index = layout.size().wrapping_sub(1) / STEP;
        (index < CLASSES && layout.align() <= STEP).then_some(Class(index))
    }

    fn layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked((self.0 + 1) * STEP, STEP) }
    }

    /// `None` unless the thread is a tenant.
    fn with_stack<T>(self, action: impl FnOnce(&Stack) -> T) -> Option<T> {
        STACKS
            .try_with(|stacks| stacks.classes.get(self.0).filter(|_| stacks.is_tenant.get()).map(action))
            .ok()?
    }
}

impl Stack {
    const fn empty() -> Stack {
        Stack { top: Cell::new(None), bytes: Cell::new(0) }
    }

    fn pop(&self, class: Class) -> Option<*mut u8> {
        let block = self.top.get()?;
        // SAFETY: `push` wrote the link, and nobody else has the block.
        self.top.set(unsafe { block.cast::<Link>().read() });
        self.prefetch_top(class);
        self.bytes.update(|bytes| bytes - class.layout().size());
        Some(block.as_ptr())
    }

    /// A hub allocates a tick's values in one burst, from blocks that it freed before it last slept.
    fn prefetch_top(&self, class: Class) {
        let Some(top) = self.top.get() else { return };
        // SAFETY: an empty array may lie at any address.
        let start = unsafe { top.cast::<[u8; 0]>().as_ref() };
        // A block may begin in the last step of a line.
        let bytes = class.layout().size().min(MOST_PREFETCHED) + LINE - STEP;
        (0..bytes).step_by(LINE).for_each(|offset| prefetch_index::prefetch_index(start, offset));
    }

    /// Returns whether there was room.
    ///
    /// # Safety
    /// The block must be free, and of this stack's class.
    unsafe fn push(&self, class: Class, block: *mut u8) -> bool {
        let has_room = self.bytes.get() < STACK_BYTES;
        if has_room {
            // SAFETY: a block of any class is large and aligned enough.
            unsafe { block.cast::<Link>().write(self.top.replace(NonNull::new(block))) };
            self.bytes.update(|bytes| bytes + class.layout().size());
        }
        has_room
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for (class, stack) in (0..).map(Class).zip(&self.classes) {
            while let Some(block) = stack.pop(class) {
                // SAFETY: it was allocated with that layout, and nobody else has it.
                unsafe { Heap::of(block).dealloc(block, class.layout()) };
            }
        }
        TENANTS.fetch_sub(usize::from(self.is_tenant.get()), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn the_block_that_was_freed_last_is_the_next_of_its_class() {
        let (first, second) = (Vec::<u8>::with_capacity(100), Vec::<u8>::with_capacity(100));
        let places = [second.as_ptr(), first.as_ptr()];
        drop((first, second));
        let again = [Vec::<u8>::with_capacity(97), Vec::with_capacity(112)];
        assert_eq!([again[0].as_ptr(), again[1].as_ptr()], places);
    }

    #[test]
    fn blocks_keep_their_contents_as_they_grow_shrink_and_pass_from_thread_to_thread() {
        let mut blocks = vec![Vec::new(); 25_000];
        for round in 0..20 {
            let resize = move || {
                for (number, block) in blocks.iter_mut().enumerate() {
                    assert!(block.iter().all(|&byte| byte == number as u8));
                    let len = (number * 7 + round * number / 3) % (2 * CLASSES * STEP);
                    assert!(std::hint::black_box(vec![0u8; len]).iter().all(|&byte| byte == 0));
                    block.resize(len, number as u8);
                    block.shrink_to_fit();
                }
                blocks
            };
            blocks = std::thread::spawn(resize).join().unwrap();
        }
    }
}

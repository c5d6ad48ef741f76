//! A node answers no heartbeat during a poll, so no poll may copy a large write more than a few times.
//! The simulator's polls take no time. What they allocate stands for it, since each copy needs room.

use harbor_sim::{Setup, Story, txn};
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

const WINDOW: usize = 4 << 20;
const VALUES: usize = 15;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

thread_local! {
    static ALLOCATED: Cell<usize> = const { Cell::new(0) };
}

struct Counting;

// SAFETY: every call goes to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED.set(ALLOCATED.get() + layout.size());
        // SAFETY: the caller vouches for the layout.
        unsafe { System.alloc(layout) }
    }

    /// Zeroed pages cost nothing until they are written. That is a step of bulk work, which this test misses.
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller vouches for the layout.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block came from there.
        unsafe { System.dealloc(block, layout) }
    }
}

/// Commits a write of nearly a window. Returns the most that one step allocated, as a multiple of that write.
fn most_copies(story: &mut Story) -> f32 {
    let (_, member) = story.hub_and_member();
    let large = (0..VALUES).fold(txn(), |txn, number| txn.add(&format!("chart {number}"), 1));
    let ticket = story.submit(member, large.padded_to(WINDOW / 16));
    let mut most = 0;
    ALLOCATED.set(0);
    story.run_until("it commits", |story| {
        most = most.max(ALLOCATED.replace(0));
        story.outcome(ticket).is_some()
    });
    story.expect_commit(ticket);
    most as f32 / (VALUES * WINDOW / 16) as f32
}

#[test]
fn logging_a_large_write_is_spread_over_many_polls() {
    for (nodes, cell_size, max_k) in [(9, 9, 2), (9, 3, 2), (24, 24, 2), (24, 3, 1)] {
        let setup = Setup::new(nodes).with(|settings| {
            (settings.cell_size, settings.max_k) = (Some(cell_size), Some(max_k));
            settings.limits.window_bytes = WINDOW;
        });
        let copies = most_copies(&mut Story::with(Setup { thorough: false, ..setup }));
        assert!(copies < 5.0, "{copies} copies, with {nodes} nodes in cells of {cell_size}");
    }
}

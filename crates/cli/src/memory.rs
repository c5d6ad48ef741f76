//! The program's allocator, and which nodes get huge pages. `journal/allocator.md` has the measurements.

use harbor::Harbor;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The allocator asks for huge pages wherever it may. They speed up look-ups in large tables, but nearly
/// double the size of a plain member, of which a machine may have a thousand.
pub fn allow_huge_pages(allow: bool) {
    // Either setting is correct, so a refusal does not matter.
    let _ = rustix::thread::disable_transparent_huge_pages(!allow);
}

/// Only role holders have large tables.
pub fn follow_roles(harbor: &Harbor) {
    let me = harbor.id();
    harbor.watch_views(move |view| allow_huge_pages(view.holders.contains_key(&me)));
}

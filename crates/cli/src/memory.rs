//! The program's allocator, and its two tempers. `journal/allocator.md` has the measurements.

use harbor::Harbor;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, PartialEq)]
pub enum Temper {
    /// For a plain member, of which a machine may have a thousand: small pages, given back at once.
    Thrifty,
    /// For a process with large tables: huge pages, and freed memory is kept for a while.
    Fast,
}

pub fn set(temper: Temper) {
    // Either setting is correct, so a refusal does not matter.
    let _ = rustix::thread::disable_transparent_huge_pages(temper == Temper::Thrifty);
    let keep_ms = if temper == Temper::Thrifty { 0 } else { 1000 };
    // SAFETY: it stores one word, which other threads may read in either state.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, keep_ms) };
}

/// Of all nodes, only role holders have large tables.
pub fn follow_roles(harbor: &Harbor) {
    let me = harbor.id();
    harbor.watch_views(move |view| {
        set(if view.holders.contains_key(&me) { Temper::Fast } else { Temper::Thrifty })
    });
}

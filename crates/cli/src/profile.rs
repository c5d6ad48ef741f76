//! How much of its machine a process asks for. `journal/tempers.md` has the measurements.

use harbor::Harbor;
use rustix::process::{Pid, getpriority_process, setpriority_process};
use rustix::thread::gettid;
use std::sync::{Arc, Mutex};

#[global_allocator]
static ALLOCATOR: harbor_alloc::Allocator = harbor_alloc::Allocator;

/// Steps of `nice` by which a role holder goes ahead of plain members: about fifteen times their weight.
const PRECEDENCE: i32 = 12;
/// The same for a member that waits for a hot object.
const HASTE: i32 = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum MemoryProfile {
    /// For a plain member, of which a machine may have a thousand: small pages, given back at once.
    Small,
    /// For a process with large tables: huge pages, and freed memory is kept for a while.
    Large,
}

/// The `nice` of this process's threads.
struct Standing {
    usual: i32,
    /// What its roles earn it.
    earned: i32,
    /// The thread that goes ahead of that, for a hot object's sake.
    hasty: Option<Pid>,
}

/// Only speed depends on any of this, so whatever the system refuses is done without.
pub fn follow_roles(harbor: &Harbor) {
    let (me, usual) = (harbor.id(), getpriority_process(None).unwrap_or(0));
    let standing = Arc::new(Mutex::new(Standing { usual, earned: usual, hasty: None }));
    let for_haste = standing.clone();
    harbor.watch_haste(move |in_haste| for_haste.lock().expect("no holder panics").set_haste(in_haste));
    harbor.watch_views(move |view, leads| {
        let holds_role = view.holders.contains_key(&me);
        set_memory(if holds_role { MemoryProfile::Large } else { MemoryProfile::Small });
        // On a full machine a hub would get the share of one member, while it does the work of twenty.
        // The leader has little to do, but a view change waits for it, and so does every failure detector.
        standing.lock().expect("no holder panics").set_precedence(holds_role || leads);
    });
}

impl Standing {
    fn set_precedence(&mut self, goes_ahead: bool) {
        self.earned = if goes_ahead { self.usual - PRECEDENCE } else { self.usual };
        self.level_threads();
    }

    /// Linux keeps `nice` for each thread. New threads inherit it.
    fn level_threads(&self) {
        for thread in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
            if let Some(id) = thread.file_name().to_str().and_then(|name| name.parse().ok()) {
                let _ = setpriority_process(Pid::from_raw(id), self.earned);
            }
        }
    }

    fn set_haste(&mut self, in_haste: bool) {
        match self.hasty.take() {
            Some(thread) if thread == gettid() => _ = setpriority_process(Some(thread), self.earned),
            // It may have ended since, and its id have gone to another process.
            Some(_) => self.level_threads(),
            None => {}
        }
        if in_haste && self.earned == self.usual {
            let _ = setpriority_process(Some(*self.hasty.insert(gettid())), self.usual - HASTE);
        }
    }
}

pub fn set_memory(profile: MemoryProfile) {
    let _ = rustix::thread::disable_transparent_huge_pages(profile == MemoryProfile::Small);
    let keep_ms = if profile == MemoryProfile::Small { 0 } else { 1000 };
    // SAFETY: it stores one word, which other threads may read in either state.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, keep_ms) };
}

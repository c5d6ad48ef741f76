//! The process profile: how a node tunes its allocator and its scheduling priority to its roles.
//! Raising the priority takes root or `CAP_SYS_NICE`. `journal/process-profile.md` has the measurements.

use harbor::Harbor;
use rustix::process::{Pid, getpriority_process, setpriority_process};
use rustix::thread::gettid;
use std::sync::{Arc, Mutex};

#[global_allocator]
static ALLOCATOR: harbor_alloc::Allocator = harbor_alloc::Allocator;

/// Steps of `nice` by which a role holder goes ahead of plain members: about fifteen times their weight.
const ROLE_BOOST: i32 = 12;
/// The same for a member that waits for a hot object.
const HOT_BOOST: i32 = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum MemoryProfile {
    /// For a plain member, of which a machine may have a thousand: small pages, given back at once.
    Small,
    /// For a process with large tables: huge pages, and freed memory is kept for a while.
    Large,
}

/// The `nice` of this process's threads.
struct Priority {
    initial: i32,
    for_roles: i32,
    /// The thread that has [`HOT_BOOST`] just now.
    boosted_thread: Option<Pid>,
}

/// Only speed depends on any of this, so whatever the system refuses is done without.
pub fn follow_roles(harbor: &Harbor) {
    let (me, initial) = (harbor.id(), getpriority_process(None).unwrap_or(0));
    let priority = Arc::new(Mutex::new(Priority { initial, for_roles: initial, boosted_thread: None }));
    let for_boost = priority.clone();
    harbor.internal().watch_priority_boost(move |boosted| {
        for_boost.lock().expect("no holder panics").set_hot_boost(boosted)
    });
    harbor.internal().watch_views(move |view, leads| {
        let holds_role = view.holders.contains_key(&me);
        set_memory(if holds_role { MemoryProfile::Large } else { MemoryProfile::Small });
        // On a full machine a hub would get the share of one member, while it does the work of twenty.
        // The leader has little to do, but a view change waits for it, and so does every failure detector.
        priority.lock().expect("no holder panics").set_role_boost(holds_role || leads);
    });
}

impl Priority {
    fn set_role_boost(&mut self, boosted: bool) {
        self.for_roles = if boosted { self.initial - ROLE_BOOST } else { self.initial };
        self.apply_to_all_threads();
    }

    /// Linux keeps `nice` for each thread. New threads inherit it.
    fn apply_to_all_threads(&self) {
        for thread in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
            if let Some(id) = thread.file_name().to_str().and_then(|name| name.parse().ok()) {
                let _ = setpriority_process(Pid::from_raw(id), self.for_roles);
            }
        }
    }

    fn set_hot_boost(&mut self, boosted: bool) {
        match self.boosted_thread.take() {
            Some(thread) if thread == gettid() => _ = setpriority_process(Some(thread), self.for_roles),
            // It may have ended since, and its id have gone to another process.
            Some(_) => self.apply_to_all_threads(),
            None => {}
        }
        if boosted && self.for_roles == self.initial {
            let _ =
                setpriority_process(Some(*self.boosted_thread.insert(gettid())), self.initial - HOT_BOOST);
        }
    }
}

pub fn set_memory(profile: MemoryProfile) {
    let _ = rustix::thread::disable_transparent_huge_pages(profile == MemoryProfile::Small);
    let keep_ms = if profile == MemoryProfile::Small { 0 } else { 1000 };
    // SAFETY: it stores one word, which other threads may read in either state.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, keep_ms) };
}

//! The process profile: how a node tunes its allocator, its scheduling priority and its cores to its roles.
//! Raising the priority takes root or `CAP_SYS_NICE`. `journal/process-profile.md` has the measurements.

use crate::cores::{Allotment, Cores};
use harbor::internal::View;
use harbor::{Harbor, NodeId};
use rustix::process::{Pid, getpid, getpriority_process, setpriority_process};
use rustix::thread::sched_setaffinity;
use std::sync::Mutex;

#[global_allocator]
static ALLOCATOR: harbor_alloc::Allocator = harbor_alloc::Allocator;

/// Steps of `nice` by which a role holder goes ahead of plain members: about fifteen times their weight.
const ROLE_BOOST: i32 = 12;
/// Where stores have fewer members, packs are short, and too many nodes are keepers for each to take a role holder's memory.
const LARGE_STORE: usize = 10;

#[derive(Clone, Copy, PartialEq)]
pub enum MemoryProfile {
    /// For a plain member, of which a machine may have a thousand: one huge page, and beyond it small ones, given back at once.
    Small,
    /// For a process with large tables: huge pages, and freed memory is kept for a while.
    Large,
}

/// Only speed depends on any of this, so whatever the system refuses is done without.
pub fn follow_roles(harbor: &Harbor) {
    let (me, initial) = (harbor.id(), getpriority_process(None).unwrap_or(0));
    let cores = Cores::allowed();
    harbor.internal().prefetch_with(harbor_alloc::prefetch_free_blocks);
    let followed = Mutex::new((0, cores.undivided()));
    harbor.internal().watch_views(move |view, duties| {
        // A call that is slow may be overtaken by the next.
        let Some(mut followed) = followed.lock().ok().filter(|last| last.0 <= view.id.0) else { return };
        // Every commit waits for a keeper too, which would fault in each pack's pages afresh.
        let serves = view.holders.contains_key(&me) || duties.keeps && rack_size(view, me) >= LARGE_STORE;
        set_memory(if serves { MemoryProfile::Large } else { MemoryProfile::Small });
        // On a full machine a hub would get the share of one member, while it does the work of twenty.
        // The leader has little to do, but a view change waits for it, and so does every failure detector.
        set_nice(if serves || duties.leads { initial - ROLE_BOOST } else { initial });
        let allotment = cores.allot(view, me);
        if std::mem::replace(&mut *followed, (view.id.0, allotment)).1 != allotment {
            move_to(allotment);
        }
    });
}

/// A store is for one rack at most.
fn rack_size(view: &View, me: NodeId) -> usize {
    let place = view.members.iter().find(|member| member.id == me).map(|me| (me.site, me.rack));
    view.members.iter().filter(|member| Some((member.site, member.rack)) == place).count()
}

fn set_nice(nice: i32) {
    for thread in threads() {
        let _ = setpriority_process(Some(thread), nice);
    }
}

/// The main thread only waits. Its cores are those whose load sets the tick, and a longer tick relieves plain members.
fn move_to(Allotment { own, common }: Allotment) {
    // Twice, for a thread that began meanwhile may have inherited a core that is now another hub's.
    for thread in std::iter::repeat_with(threads).take(2).flatten() {
        let _ = sched_setaffinity(Some(thread), if thread == getpid() { &common } else { &own });
    }
}

/// Linux keeps `nice` and the cores for each thread. New threads inherit them.
fn threads() -> impl Iterator<Item = Pid> {
    let entries = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
}

pub fn set_memory(profile: MemoryProfile) {
    harbor_alloc::prefer_dense_page(profile == MemoryProfile::Small);
    let _ = rustix::thread::disable_transparent_huge_pages(profile == MemoryProfile::Small);
    let keep_ms = if profile == MemoryProfile::Small { 0 } else { 1000 };
    // SAFETY: it stores one word, which other threads may read in either state.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, keep_ms) };
}

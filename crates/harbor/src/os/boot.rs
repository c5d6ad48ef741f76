//! The time since the machine booted. Nobody can set it, and it goes on while a process restarts.

use rustix::fs::{MemfdFlags, fstatvfs, memfd_create};
use rustix::time::{ClockId, Timespec, clock_gettime};
use std::fs;

pub(crate) fn millis_since_boot() -> i64 {
    let Timespec { tv_sec, tv_nsec } = clock_gettime(ClockId::Boottime);
    tv_sec * 1000 + tv_nsec / 1_000_000
}

/// The same in all containers of a machine, and on no other: the id that the kernel draws as it boots for its own file
/// system in memory. Before Linux 5.13 there is none, and the boot id has to do.
pub(crate) fn kernel_name() -> Option<Vec<u8>> {
    let id = memfd_create("harbor", MemfdFlags::CLOEXEC).and_then(fstatvfs).map_or(0, |stats| stats.f_fsid);
    if id == 0 { boot_id() } else { Some(id.to_le_bytes().into()) }
}

/// LXC and systemd-nspawn give a container one of its own at each start.
fn boot_id() -> Option<Vec<u8>> {
    fs::read("/proc/sys/kernel/random/boot_id").ok().filter(|id| id.len() >= 32)
}

/// Tells this boot's clock from every other, if the kernel says.
pub(crate) fn boot_name() -> Option<Vec<u8>> {
    // A container may have its clock shifted.
    Some([boot_id()?, fs::read("/proc/self/timens_offsets").unwrap_or_default()].concat())
}

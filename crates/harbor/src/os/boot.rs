//! The time since the machine booted. Nobody can set it, and it goes on while a process restarts.

use rustix::time::{ClockId, Timespec, clock_gettime};
use std::fs;

pub(crate) fn millis_since_boot() -> i64 {
    let Timespec { tv_sec, tv_nsec } = clock_gettime(ClockId::Boottime);
    tv_sec * 1000 + tv_nsec / 1_000_000
}

/// The same in all containers of a machine, if the kernel says.
pub(crate) fn boot_id() -> Option<Vec<u8>> {
    fs::read("/proc/sys/kernel/random/boot_id").ok().filter(|id| id.len() >= 32)
}

/// Tells this boot's clock from every other, if the kernel says.
pub(crate) fn boot_name() -> Option<Vec<u8>> {
    // A container may have its clock shifted.
    Some([boot_id()?, fs::read("/proc/self/timens_offsets").unwrap_or_default()].concat())
}

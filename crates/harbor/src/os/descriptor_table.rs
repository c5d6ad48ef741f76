//! Grows the process's table of file descriptors before the node serves.
//!
//! The table begins with 64 places, and doubles when they are taken. In a process with several threads, the call that
//! doubles it sleeps until every core has passed through the scheduler: tens of milliseconds on a busy machine. That
//! call would be the dial or the accept for a handoff, with a hot object waiting. See `journal/peak.md`.

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};
use std::os::fd::{AsFd, RawFd};

/// Makes room for so many descriptors, or for as many as the process may have. It opens none for good, and the table
/// never shrinks. A failure costs only time.
pub(crate) fn reserve_descriptors(any: impl AsFd, count: usize) {
    let count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(count as u64);
    _ = fcntl_dupfd_cloexec(any, count.saturating_sub(1).try_into().unwrap_or(RawFd::MAX));
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_table_has_room_for_what_was_reserved() {
        let status = std::fs::File::open("/proc/self/status").unwrap();
        super::reserve_descriptors(&status, 1000);
        let status = std::io::read_to_string(status).unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(size.trim().parse::<usize>().unwrap() >= 1000);
    }
}

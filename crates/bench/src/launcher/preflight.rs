//! Whether this machine has room for a cluster. Better said now than by the 900th node.

use anyhow::{Result, ensure};
use harbor_admin::cluster::raise_file_limit;
use rustix::process::{Resource, getrlimit};
use std::path::Path;

/// What a node needs before it holds any data.
const MEMORY_PER_NODE: u64 = 6 << 20;
const DISK_PER_NODE: u64 = 8 << 20;
const THREADS_PER_NODE: u64 = 8;

pub(super) fn check(dir: &Path, local_nodes: usize, all_nodes: usize) -> Result<()> {
    let local = local_nodes as u64;
    // The leader has a link to every node, and a node that serves the web page another.
    let (files, limit) = (2 * all_nodes as u64 + 128, raise_file_limit());
    ensure!(
        limit >= files,
        "with {all_nodes} nodes a process needs {files} open files, and the hard limit is {limit}; \
         raise it (`ulimit -n`), or use fewer nodes"
    );

    let (threads, limit) = (local * THREADS_PER_NODE, getrlimit(Resource::Nproc).current.unwrap_or(u64::MAX));
    ensure!(
        limit >= threads,
        "{local} nodes need {threads} threads, and the limit is {limit}; raise it (`ulimit -u`), or use fewer nodes"
    );

    let disk = rustix::fs::statvfs(dir)?;
    for (what, each, free) in [
        ("memory", MEMORY_PER_NODE, available_memory().unwrap_or(u64::MAX)),
        ("disk", DISK_PER_NODE, harbor::internal::free_disk_bytes(&disk)),
    ] {
        let (needed_mb, free_mb) = ((local * each) >> 20, free >> 20);
        ensure!(
            free_mb >= needed_mb,
            "{local} nodes need at least {needed_mb} MB of {what}, and {free_mb} MB are free; make room, or use fewer nodes"
        );
    }
    Ok(())
}

pub fn available_memory() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/meminfo").ok()?;
    let kilobytes = text.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    Some(kilobytes.trim().trim_end_matches(" kB").parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_system_that_states_no_size_has_room() {
        assert_eq!(rustix::fs::statvfs("/proc").unwrap().f_blocks, 0);
        check(Path::new("/proc"), 3, 3).unwrap();
    }
}

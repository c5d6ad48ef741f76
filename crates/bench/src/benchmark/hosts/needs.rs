//! Whether this machine has room for a workload's data and history. Better said now than after ten minutes.
//!
//! These are least amounts: a run that is refused could not have finished.

use crate::benchmark::{Plan, history};
use crate::launcher::available_memory;
use anyhow::{Result, ensure};
use harbor_workload::{AccessKind, Stream, Workload};
use std::path::Path;

/// An object's key, and its place in a table.
const OBJECT_OVERHEAD: f64 = 50.0;
const TMPFS_MAGIC: u64 = 0x0102_1994;

pub fn check(plan: &Plan, index: usize, dir: &Path) -> Result<()> {
    let workload = &plan.workload;
    let share = 1.0 / plan.hosts.len().max(1) as f64;
    let data = f64::from(workload.objects) * (mean(workload.value_bytes) + OBJECT_OVERHEAD) * share;
    // The first host gathers every history.
    let history = history_bytes(workload) * if index == 0 { 1.0 } else { share };
    // Each object has a home, and then a standby. Its fragments must outlive the loss of half the disks.
    let copies = workload.nodes.min(2) as f64;
    let disk = rustix::fs::statfs(dir)?;
    for (what, needed, free) in [
        ("memory", copies * data + history, available_memory().unwrap_or(u64::MAX)),
        ("disk", copies * data, disk.f_bavail * disk.f_bsize as u64),
    ] {
        ensure!(
            needed <= free as f64,
            "this workload needs at least {:.0} MB of {what} here, and {} MB are free; make room, or use fewer \
             objects, a lower --rate-scale or a shorter --duration",
            needed / 1e6,
            free / 1_000_000
        );
    }
    if disk.f_type as u64 == TMPFS_MAGIC {
        eprintln!(
            "{} is in memory, where a sync costs nothing. For true figures, give --dir a real disk.",
            dir.display()
        );
    }
    Ok(())
}

fn history_bytes(workload: &Workload) -> f64 {
    let of_stream = |stream: &Stream| {
        let warmup_s = if stream.start_s == 0.0 { workload.warmup_s } else { 0.0 };
        let seconds = warmup_s + stream.stop_s.unwrap_or(workload.duration_s) - stream.start_s;
        let bursts = stream.every_s.map_or(1.0, |every_s| seconds / every_s);
        let transactions = stream.rate.unwrap_or(0.0) * seconds + stream.burst.unwrap_or(0) as f64 * bursts;
        // A call has a second record, where it runs.
        let records = if stream.access == AccessKind::Procedure { 2.0 } else { 1.0 };
        records
            * transactions
            * history::record_bytes((mean(stream.writes) + mean(stream.reads)) as usize) as f64
    };
    workload.streams.iter().map(of_stream).sum()
}

fn mean([least, most]: [usize; 2]) -> f64 {
    (least + most) as f64 / 2.0
}

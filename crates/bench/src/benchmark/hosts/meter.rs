//! What this machine's nodes cost, measured from outside them.

use crate::benchmark::clock::Clock;
use crate::launcher::{LocalCluster, cpu_time};
use harbor::NodeId;
use harbor_workload::report::Size;
use harbor_workload::{Micros, SECOND};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

/// Sizes are taken about this often in a run, but no more often than [`LEAST_GAP`].
const SAMPLES: Micros = 60;
const LEAST_GAP: Micros = 5 * SECOND;

pub struct Meter {
    cluster: Arc<LocalCluster>,
    pub clock: Clock,
    end: Micros,
    usage: Mutex<BTreeMap<NodeId, Usage>>,
    ended: OnceLock<BTreeMap<NodeId, Usage>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Usage {
    /// From second 0 to the end, over all of the node's processes.
    pub cpu: Duration,
    pub sizes: Vec<Size>,
    /// Its latest process, and what that had used when last looked at.
    last: Option<(u32, Duration)>,
}

impl Meter {
    pub fn start(cluster: Arc<LocalCluster>, clock: Clock, end: Micros) -> Arc<Meter> {
        let meter = Arc::new(Meter { cluster, clock, end, usage: Mutex::default(), ended: OnceLock::new() });
        let running = meter.clone();
        std::thread::spawn(move || running.ended.set(running.run()).is_ok());
        meter
    }

    /// Waits for the end of the measured time.
    pub fn finish(&self, nodes: &[NodeId]) -> Vec<Usage> {
        nodes.iter().map(|node| self.ended.wait().get(node).cloned().unwrap_or_default()).collect()
    }

    fn run(&self) -> BTreeMap<NodeId, Usage> {
        let nodes = self.cluster.local_nodes();
        self.clock.sleep_until(0);
        self.note_cpu(nodes);
        self.usage
            .lock()
            .expect("no holder panics")
            .values_mut()
            .for_each(|usage| usage.cpu = Duration::ZERO);
        let gap = (self.end / SAMPLES).max(LEAST_GAP);
        for at in (gap..self.end).step_by(gap as usize) {
            self.clock.sleep_until(at);
            self.note_sizes(nodes, at);
        }
        self.clock.sleep_until(self.end);
        self.note_cpu(nodes);
        self.note_sizes(nodes, self.end);
        self.usage.lock().expect("no holder panics").clone()
    }

    /// Call this before killing nodes, or what they used dies with them.
    pub fn note_cpu(&self, nodes: &[NodeId]) {
        let mut all = self.usage.lock().expect("no holder panics");
        for &node in nodes {
            let Some((pid, now)) = self.cluster.pid(node).and_then(|pid| Some((pid, cpu_time(pid)?))) else {
                continue;
            };
            let usage = all.entry(node).or_default();
            let before = usage.last.replace((pid, now)).filter(|(earlier, _)| *earlier == pid);
            usage.cpu += now.saturating_sub(before.map_or(Duration::ZERO, |(_, used)| used));
        }
    }

    /// The members of a store each have an equal share of it.
    fn note_sizes(&self, nodes: &[NodeId], at: Micros) {
        let store_of =
            |node| self.cluster.store(node).filter(|_| !self.cluster.config().test_guests.contains(&node));
        let mut shares = BTreeMap::<&Path, u64>::new();
        nodes
            .iter()
            .filter_map(|&node| store_of(node))
            .for_each(|store| *shares.entry(store).or_default() += 1);
        shares.iter_mut().for_each(|(store, members)| *members = disk_bytes(store) / *members);
        for &node in nodes {
            let Some(rss_bytes) = self.cluster.pid(node).and_then(resident_bytes) else { continue };
            let own = self.cluster.data_dir(node).map_or(0, disk_bytes);
            let size =
                Size { at, rss_bytes, disk_bytes: own + store_of(node).map_or(0, |store| shares[store]) };
            self.usage.lock().expect("no holder panics").entry(node).or_default().sizes.push(size);
        }
    }
}

/// All of it, the program's shared pages included, except for the mapped part of the history.
fn resident_bytes(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(bytes_listed(&status, "VmRSS:")? - bytes_listed(&status, "RssShmem:").unwrap_or(0))
}

/// Finds a line such as `VmRSS:  1234 kB` in a file of /proc.
fn bytes_listed(text: &str, name: &str) -> Option<u64> {
    let rest = text.lines().find_map(|line| line.strip_prefix(name))?;
    Some(1024 * rest.split_whitespace().next()?.parse::<u64>().ok()?)
}

/// Files come and go while we look, so whatever cannot be read counts as nothing.
fn disk_bytes(folder: &Path) -> u64 {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    let bytes = entries.filter_map(|entry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { disk_bytes(&entry.path()) } else { 512 * metadata.blocks() })
    });
    bytes.sum()
}

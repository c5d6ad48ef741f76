//! The library as its users see it, on real disks and sockets.

mod archives;
mod backups;
mod bodies;
mod cluster;
mod collections;
mod config;
mod discovery;
mod expiry;
mod feed;
mod guest_faults;
mod guests;
mod large_values;
mod membership;
mod memory;
mod messages;
mod one_time;
mod open_bugs;
mod overload;
mod procedures;
mod processes;
mod salvage;
mod shutdown;
mod standstill;
mod tables;
mod threads;
mod transactions;
mod values;
mod waiting;
mod weak_spots;

use harbor::{Config, Harbor, NodeConfig, NodeId, Object, Result, Tx};
use std::process::Command;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};
use tempfile::TempDir;

/// Far more than anything here needs, so that a slow machine fails no test.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Nodes in this process. They are dropped before their directory.
struct Cluster {
    nodes: Vec<Harbor>,
    config: Config,
    dir: TempDir,
}

impl Cluster {
    fn start(size: u16, adjust: impl FnOnce(&mut Config, &TempDir)) -> Cluster {
        let dir = tempfile::tempdir().unwrap();
        let mut config = describe(size, &dir);
        adjust(&mut config, &dir);
        let mut cluster = Cluster { nodes: Vec::new(), config, dir };
        cluster.restart_all();
        cluster
    }

    fn restart_all(&mut self) {
        self.nodes.iter().for_each(Harbor::halt);
        self.nodes = self
            .config
            .nodes
            .iter()
            .map(|node| Harbor::start(self.config.clone(), node.id).unwrap())
            .collect();
        self.nodes.iter().for_each(|node| node.wait_until_serving(TIMEOUT).unwrap());
    }
}

/// Loopback addresses of its own, so that a port stays free while its node is down.
/// They are counted out: of hundreds that are drawn at random, two would often be the same.
fn next_network() -> u16 {
    static NEXT: LazyLock<AtomicU16> = LazyLock::new(|| {
        std::env::var("ALONE")
            .map_or_else(|_| fastrand::u16(256..60_000), |given| given.parse().unwrap())
            .into()
    });
    NEXT.fetch_add(1, Ordering::Relaxed)
}

fn describe(size: u16, dir: &TempDir) -> Config {
    let [high, low] = next_network().to_be_bytes();
    let node = |id| NodeConfig {
        peer: Some(format!("127.{high}.{low}.{}:7100", id + 1)),
        ..NodeConfig::new(NodeId(id), dir.path().join(format!("node-{id}")))
    };
    Config::new((0..size).map(node).collect())
}

fn one_node() -> Cluster {
    Cluster::start(1, |_, _| {})
}

fn add(tx: &mut Tx, key: &str, amount: i64) -> Result<i64> {
    let object = Object::<i64>::new(key);
    let sum = tx.get_for_update(&object)?.unwrap_or(0) + amount;
    tx.set(&object, &sum).map(|()| sum)
}

fn read(node: &Harbor, key: &str) -> Option<i64> {
    let object = Object::<i64>::new(key);
    node.atomically(move |tx| tx.get(&object)).unwrap()
}

#[track_caller]
fn eventually(holds: impl Fn() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < TIMEOUT, "it never came true");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Runs the calling test in a process of its own. It is given the addresses for one cluster.
///
/// The tests of one process take turns to map memory, so starting a thread can take longer than `suspect_after`.
/// A node that waits for that loses its roles, as it would for any pause.
fn alone(test: impl FnOnce()) {
    let thread = std::thread::current();
    // A test's thread has its name, unless the tests run one at a time.
    let Some(name) = thread.name().filter(|&name| name != "main" && std::env::var_os("ALONE").is_none())
    else {
        return test();
    };
    let mut child = Command::new(std::env::current_exe().unwrap());
    let output = child.args(["--exact", name]).env("ALONE", next_network().to_string()).output().unwrap();
    let [out, err] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success() && out.contains(" 1 passed;"), "{out}{err}");
}

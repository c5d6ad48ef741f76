//! Promises to the operator that are still broken. Each test is expected to fail.

mod copies;
mod members;
mod ports;
mod repeats;
mod security;
mod threads;

use crate::support::Cluster;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

/// For what an open bug keeps from ever happening, so that every run waits it out.
fn happens_within(seconds: u64, mut holds: impl FnMut() -> bool) -> bool {
    let end = Instant::now() + Duration::from_secs(seconds);
    while !holds() {
        if Instant::now() > end {
            return false;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    true
}

/// It is killed when it is dropped.
struct Process(Child);

impl Process {
    fn ends_within(&mut self, seconds: u64) -> bool {
        happens_within(seconds, || self.0.try_wait().unwrap().is_some())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

/// Whether the command succeeded, and all that it printed.
fn attempt(cluster: &Cluster, line: &str) -> (bool, String) {
    let output = cluster.command(line).stdin(Stdio::null()).output().unwrap();
    (output.status.success(), String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into())
}

fn edit_file(cluster: &Cluster, edit: impl FnOnce(&mut harbor::Config)) {
    let mut config = cluster.config();
    edit(&mut config);
    config.save(cluster.dir().join("cluster.toml")).unwrap();
}

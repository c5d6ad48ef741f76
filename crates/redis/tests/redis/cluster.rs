//! Several nodes in this process, each with its own sockets, disk and Redis server.

use crate::client::Client;
use harbor::{Config, Harbor, NodeConfig, NodeId};
use harbor_redis::Server;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::{Duration, Instant};

pub struct Cluster {
    servers: Vec<Server>,
    pub nodes: Vec<Harbor>,
    _dir: tempfile::TempDir,
}

/// A loopback address that no other test uses, so that a port found free on it stays free.
pub fn private_host() -> Ipv4Addr {
    Ipv4Addr::new(127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(2..255))
}

impl Cluster {
    pub fn start(size: u16) -> Cluster {
        Cluster::start_with(size, |_, _| {})
    }

    /// Of nodes that have yet to be started.
    pub fn configure(size: u16) -> (Config, tempfile::TempDir) {
        let (dir, host) = (tempfile::tempdir().unwrap(), private_host());
        // Not ports that were just found free: a process that another test forks meanwhile would keep them bound.
        let nodes = (0..size).map(|id| NodeConfig {
            peer: Some(format!("{host}:{}", 7100 + id)),
            resp: Some("127.0.0.1:0".into()),
            ..NodeConfig::new(NodeId(id), dir.path().join(format!("node-{id}")))
        });
        let mut config = Config::new(nodes.collect());
        config.test_cluster = true;
        (config, dir)
    }

    pub fn start_with(size: u16, adjust: impl FnOnce(&mut Config, &Path)) -> Cluster {
        let (mut config, dir) = Cluster::configure(size);
        adjust(&mut config, dir.path());
        let nodes: Vec<_> = (0..size).map(|id| Harbor::start(config.clone(), NodeId(id)).unwrap()).collect();
        nodes.iter().for_each(|node| node.wait_until_serving(Duration::from_secs(60)).unwrap());
        Cluster {
            servers: nodes.iter().map(|node| harbor_redis::serve(node).unwrap()).collect(),
            nodes,
            _dir: dir,
        }
    }

    pub fn address(&self, node: usize) -> SocketAddr {
        self.servers[node % self.servers.len()].address()
    }

    pub fn client(&self, node: usize) -> Client {
        Client::connect(self.address(node))
    }

    /// Every object, be it one that no client can see.
    pub fn objects(&self) -> usize {
        self.nodes[0].internal().snapshot_stored().map(|page| page.unwrap().len()).sum()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.servers.clear();
        self.nodes.iter().for_each(Harbor::halt);
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "it never happened that {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

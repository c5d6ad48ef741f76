//! The cluster file of a local cluster: who stands where, on which ports.

use super::ports;
use anyhow::{Result, ensure};
use harbor::config::ClusterId;
use harbor::{Config, NodeConfig, NodeId};
use harbor_workload::Topology;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::path::Path;

const LOOPBACK: &str = "127.0.0.1";
const PORTS_PER_NODE: usize = 3;

/// The machines that a test cluster spans. Each runs an even share of the nodes, in order.
#[derive(Clone, Debug)]
pub struct Hosts {
    pub names: Vec<String>,
    /// Which of them this machine is.
    pub index: usize,
}

impl Hosts {
    pub fn share(&self, topology: &Topology) -> Range<usize> {
        topology.share(self.index, self.names.len())
    }

    /// Every host works this out alone, and all get the same. So its secret is none, and its nodes obey
    /// anyone who can reach them.
    fn config(&self, topology: &Topology) -> Result<Config> {
        ensure!(
            self.index < self.names.len(),
            "there is no host number {} among {:?}",
            self.index,
            self.names
        );
        let most = ports::AGREED.len() / PORTS_PER_NODE;
        ensure!(topology.nodes <= most, "a test cluster that spans hosts may have {most} nodes at most");
        let ports = Vec::from_iter(ports::AGREED);
        let mut config = Config::new(Vec::new());
        for (index, host) in self.names.iter().enumerate() {
            let share = topology.share(index, self.names.len());
            config.nodes.extend(share.map(|id| placed(topology, id, host, &ports[PORTS_PER_NODE * id..])));
        }
        let mut hasher = DefaultHasher::new();
        (&self.names, topology.nodes).hash(&mut hasher);
        config.cluster = ClusterId(hasher.finish().to_le_bytes());
        config.secret = serde_json::from_value(format!("{0}{0}", config.cluster).into())?;
        config.insecure = true;
        Ok(config)
    }
}

pub(super) fn test_config(dir: &Path, topology: &Topology, hosts: Option<&Hosts>) -> Result<Config> {
    let config = match hosts {
        Some(hosts) => hosts.config(topology)?,
        None => {
            let ports = ports::claim(dir, PORTS_PER_NODE * topology.nodes)?;
            let nodes = ports.chunks(PORTS_PER_NODE).enumerate();
            Config::new(nodes.map(|(id, ports)| placed(topology, id, LOOPBACK, ports)).collect())
        }
    };
    Ok(Config { test_cluster: true, ..config })
}

/// The cluster that `harbor node` makes when it is given none. It has a `peer` address, so that it can grow.
pub fn one_node_config(dir: &Path) -> Result<Config> {
    Ok(Config::new(on_free_ports(dir, &[NodeId(0)])?))
}

/// Nodes on this machine, in the first rack of the first site.
pub(super) fn on_free_ports(dir: &Path, ids: &[NodeId]) -> Result<Vec<NodeConfig>> {
    let ports = ports::claim(dir, PORTS_PER_NODE * ids.len())?;
    Ok(ids.iter().zip(ports.chunks(PORTS_PER_NODE)).map(|(&id, ports)| node(id, LOOPBACK, ports)).collect())
}

fn placed(topology: &Topology, id: usize, host: &str, ports: &[u16]) -> NodeConfig {
    NodeConfig {
        site: topology.site_of(id) as u16,
        rack: (topology.rack_of(id) % topology.racks_per_site) as u16,
        ..node(NodeId(id as u16), host, ports)
    }
}

fn node(id: NodeId, host: &str, ports: &[u16]) -> NodeConfig {
    let [peer, resp, metrics] = [0, 1, 2].map(|index| Some(format!("{host}:{}", ports[index])));
    NodeConfig { peer, resp, metrics, ..NodeConfig::new(id, format!("node-{id}")) }
}

pub(super) fn is_local(node: &NodeConfig) -> bool {
    node.peer.as_ref().is_none_or(|peer| peer.starts_with("127.") || peer.starts_with("localhost:"))
}

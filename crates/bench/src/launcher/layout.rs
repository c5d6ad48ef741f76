//! The cluster file of a local cluster: who stands where, on which ports.

use anyhow::{Result, ensure};
use harbor::config::ClusterId;
use harbor::{Config, NodeConfig, NodeId};
use harbor_admin::cluster::addresses::{LOOPBACK, PORTS_PER_NODE, is_local, node_at};
use harbor_admin::cluster::ports;
use harbor_workload::Topology;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::path::Path;

/// The machines that a test cluster spans. Each runs an even share of the nodes, in order.
#[derive(Clone, Debug)]
pub struct HostList {
    pub names: Vec<String>,
    /// Which of them this machine is.
    pub index: usize,
}

impl HostList {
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
        // They take no guests, which leaves ports for a thousand.
        let each = PORTS_PER_NODE - 1;
        let most = ports::AGREED.len() / each;
        ensure!(topology.nodes <= most, "a test cluster that spans hosts may have {most} nodes at most");
        let ports = Vec::from_iter(ports::AGREED);
        let mut config = Config::new(Vec::new());
        for (index, host) in self.names.iter().enumerate() {
            let share = topology.share(index, self.names.len());
            config.nodes.extend(share.map(|id| placed(topology, id, host, &ports[each * id..][..each])));
        }
        let mut hasher = DefaultHasher::new();
        (&self.names, topology.nodes).hash(&mut hasher);
        config.cluster = ClusterId(hasher.finish().to_le_bytes());
        config.secret = serde_json::from_value(format!("{0}{0}", config.cluster).into())?;
        config.insecure = true;
        Ok(config)
    }
}

pub(super) fn test_config(dir: &Path, topology: &Topology, hosts: Option<&HostList>) -> Result<Config> {
    let mut config = match hosts {
        Some(hosts) => hosts.config(topology)?,
        None => {
            let ports = ports::claim(dir, PORTS_PER_NODE * topology.nodes)?;
            let nodes = ports.chunks(PORTS_PER_NODE).enumerate();
            Config::new(nodes.map(|(id, ports)| placed(topology, id, LOOPBACK, ports)).collect())
        }
    };
    config.name_stores();
    Ok(Config { test_cluster: true, ..config })
}

fn placed(topology: &Topology, id: usize, host: &str, ports: &[u16]) -> NodeConfig {
    NodeConfig {
        site: topology.site_of(id) as u16,
        rack: (topology.rack_of(id) % topology.racks_per_site) as u16,
        ..node_at(NodeId(id as u16), host, ports)
    }
}

pub(super) fn local_nodes(config: &Config) -> Vec<NodeId> {
    config.nodes.iter().filter(|node| is_local(node)).map(|node| node.id).collect()
}

//! The addresses and the data directory of a new node.

use super::ports;
use anyhow::{Context, Result, ensure};
use harbor::{NodeConfig, NodeId};
use std::collections::BTreeSet;
use std::net::SocketAddrV6;
use std::path::Path;

pub const LOOPBACK: &str = "127.0.0.1";
pub const PORTS_PER_NODE: usize = 4;
/// For the Redis protocol, for other nodes, and for HTTP.
const USUAL_PORTS: [u16; 3] = [6379, 7379, 9379];
const USUAL_GUEST_PORT: u16 = 8379;

pub fn check_addresses(nodes: &[NodeConfig]) -> Result<()> {
    let mut taken = BTreeSet::new();
    for address in
        nodes.iter().flat_map(|node| [&node.resp, &node.peer, &node.guest, &node.metrics]).flatten()
    {
        ensure!(
            taken.insert(address),
            "two nodes would listen on {address}; give each a HOST:PORT, 3 ports apart"
        );
    }
    Ok(())
}

/// A node on `host`, with its data in a directory beside `sibling`.
pub fn node_on(host: &str, id: NodeId, sibling: &Path) -> Result<NodeConfig> {
    let host = host.trim();
    let (name, ports) = match host.rsplit_once(':').filter(|_| !host.ends_with(']')) {
        Some((name, port)) => {
            let first = port.parse().ok().filter(|port| (1..u16::MAX - 1).contains(port));
            let first: u16 = first.with_context(|| format!("`{host}` is not HOST or HOST:PORT"))?;
            (name, [first, first + 1, first + 2])
        }
        None => (host, USUAL_PORTS),
    };
    ensure!(
        is_host(name),
        "`{host}` is not HOST or HOST:PORT; put commas between hosts, and IPv6 in brackets"
    );
    let [resp, peer, metrics] = ports.map(|port| Some(format!("{name}:{port}")));
    Ok(NodeConfig {
        resp,
        peer,
        // Nodes with ports of their own may be only three apart.
        guest: (name == host).then(|| format!("{name}:{USUAL_GUEST_PORT}")),
        metrics,
        ..NodeConfig::new(id, sibling.with_file_name(format!("node-{id}")))
    })
}

fn is_host(name: &str) -> bool {
    let is_name = !name.is_empty() && name.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c));
    is_name || format!("{name}:0").parse::<SocketAddrV6>().is_ok()
}

/// Nodes on this machine, for the cluster in `dir`, in the first rack of the first site.
pub fn on_free_ports(dir: &Path, ids: &[NodeId]) -> Result<Vec<NodeConfig>> {
    let ports = ports::claim(dir, PORTS_PER_NODE * ids.len())?;
    Ok(ids
        .iter()
        .zip(ports.chunks(PORTS_PER_NODE))
        .map(|(&id, ports)| node_at(id, LOOPBACK, ports))
        .collect())
}

/// A node on the first four of `ports`, with its data in the cluster's directory. With three it takes no guests.
pub fn node_at(id: NodeId, host: &str, ports: &[u16]) -> NodeConfig {
    let [peer, resp, metrics, guest] =
        [0, 1, 2, 3].map(|index| Some(format!("{host}:{}", ports.get(index)?)));
    NodeConfig { peer, resp, metrics, guest, ..NodeConfig::new(id, format!("node-{id}")) }
}

pub fn is_local(node: &NodeConfig) -> bool {
    node.peer.as_ref().is_none_or(|peer| peer.starts_with("127.") || peer.starts_with("localhost:"))
}

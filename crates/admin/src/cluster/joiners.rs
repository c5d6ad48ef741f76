//! Ids, addresses, places and certificates for nodes that are to join.

use super::{Cluster, addresses};
use anyhow::{Context, Result, ensure};
use harbor::{Config, NodeConfig, NodeId};
use std::collections::BTreeSet;
use std::fs;

impl Cluster {
    /// The nodes that are in the file, and wait to become members.
    pub fn joiners(&self) -> impl Iterator<Item = &NodeConfig> {
        self.config().nodes.iter().filter(|node| node.joiner)
    }

    /// A node for each of `hosts`, except where one already waits to join.
    pub fn nodes_on(
        &self,
        hosts: &[String],
        mut ids: impl Iterator<Item = NodeId>,
    ) -> Result<Vec<NodeConfig>> {
        let data_dir = &self.config().nodes[0].data_dir;
        let nodes =
            hosts.iter().map(|host| addresses::node_on(host, ids.next().context("no id is left")?, data_dir));
        let mut nodes = nodes.collect::<Result<Vec<_>>>()?;
        nodes.retain(|node| self.joiners().all(|other| other.peer != node.peer));
        Ok(nodes)
    }

    /// Puts `fresh` into the file as joiners: at `place` (a site and a rack), or else wherever there are fewest.
    /// Returns all the joiners, with any that an earlier, interrupted command left waiting.
    pub fn list_joiners(&mut self, fresh: Vec<NodeConfig>, place: Option<(u16, u16)>) -> Result<Vec<NodeId>> {
        let tls_dir = self.config().tls.as_ref().and_then(|tls| Some(tls.ca.parent()?.to_owned()));
        self.edit_file(|config| {
            for node in fresh {
                let (site, rack) = place.unwrap_or_else(|| emptiest_rack(config));
                config.nodes.push(NodeConfig { site, rack, joiner: true, ..node });
            }
            addresses::check_addresses(&config.nodes)?;
            if let Some(dir) = tls_dir {
                harbor::tls::generate(config, &dir).context("cannot make certificates for the new nodes")?;
            }
            Ok(())
        })?;
        let joiners = Vec::from_iter(self.joiners().map(|node| node.id));
        ensure!(!joiners.is_empty(), "no node is waiting to join; give --nodes or --hosts");
        Ok(joiners)
    }

    /// The id of a removed node is not given out again. We know it by its certificate, or because it `left_traces`.
    pub fn unused_ids(&self, left_traces: impl Fn(NodeId) -> bool) -> impl Iterator<Item = NodeId> {
        let has_certificate = |id: NodeId| {
            let pattern = self.config().tls.as_ref().map(|tls| tls.cert.to_string_lossy());
            pattern.is_some_and(|pattern| {
                pattern.contains("{id}")
                    && fs::exists(pattern.replace("{id}", &id.to_string())).unwrap_or(false)
            })
        };
        let highest = self.config().nodes.iter().map(|node| node.id.0).max().unwrap_or(0);
        let above = (highest..u16::MAX).skip(1).map(NodeId);
        let first = above.clone().position(|id| !left_traces(id) && !has_certificate(id));
        above.skip(first.unwrap_or(usize::MAX))
    }
}

/// In the site with fewest nodes, the rack with fewest.
fn emptiest_rack(config: &Config) -> (u16, u16) {
    let places = config.nodes.iter().map(|node| (node.site, node.rack));
    let crowd = |&(site, rack): &(u16, u16)| {
        let in_site = places.clone().filter(|place| place.0 == site);
        (in_site.clone().count(), in_site.filter(|place| place.1 == rack).count())
    };
    BTreeSet::from_iter(places.clone()).into_iter().min_by_key(crowd).unwrap_or_default()
}

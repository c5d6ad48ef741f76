//! Ids, addresses, places and certificates for nodes that are to join.

use super::{Cluster, layout, preflight};
use crate::operate::init;
use anyhow::{Context, Result, ensure};
use harbor::{Config, NodeConfig, NodeId};
use std::collections::BTreeSet;
use std::fs;

/// Where new nodes go.
pub enum Newcomers {
    /// Processes on this machine.
    Local(usize),
    /// One on each of these hosts, which the operator starts.
    Hosts(Vec<String>),
}

impl Cluster {
    /// Puts the newcomers into the file, as joiners.
    pub(super) fn enlist(&mut self, newcomers: &Newcomers, place: Option<(u16, u16)>) -> Result<()> {
        let waiting = Vec::from_iter(self.config().nodes.iter().filter(|node| node.joiner));
        let mut unused_ids = self.unused_ids();
        let fresh = match newcomers {
            Newcomers::Local(count) => {
                let count = count.saturating_sub(waiting.len());
                ensure!(
                    count == 0 || !self.local.is_empty(),
                    "this cluster runs on other machines; give --hosts"
                );
                preflight::check(&self.dir, count, self.config().nodes.len() + count)?;
                layout::on_free_ports(&self.dir, &Vec::from_iter(unused_ids.take(count)))?
            }
            Newcomers::Hosts(hosts) => {
                let data_dir = &self.config().nodes[0].data_dir;
                let nodes = hosts
                    .iter()
                    .map(|host| init::node_on(host, unused_ids.next().context("no id is left")?, data_dir));
                let mut nodes = nodes.collect::<Result<Vec<_>>>()?;
                nodes.retain(|node| waiting.iter().all(|other| other.peer != node.peer));
                nodes
            }
        };
        let tls_dir = self.config().tls.as_ref().and_then(|tls| Some(tls.ca.parent()?.to_owned()));
        self.edit_file(|config| {
            for node in fresh {
                let (site, rack) = place.unwrap_or_else(|| emptiest_rack(config));
                config.nodes.push(NodeConfig { site, rack, joiner: true, ..node });
            }
            init::check_addresses(&config.nodes)?;
            if let Some(dir) = tls_dir {
                harbor::tls::generate(config, &dir).context("cannot make certificates for the new nodes")?;
            }
            Ok(())
        })
    }

    /// A removed node leaves its log or its certificate behind, and its id is not given out again.
    fn unused_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        let has_certificate = |id: NodeId| {
            let pattern = self.config().tls.as_ref().map(|tls| tls.cert.to_string_lossy());
            pattern.is_some_and(|pattern| {
                pattern.contains("{id}")
                    && fs::exists(pattern.replace("{id}", &id.to_string())).unwrap_or(false)
            })
        };
        let highest = self.config().nodes.iter().map(|node| node.id.0).max().unwrap_or(0);
        let above = (highest..u16::MAX).skip(1).map(NodeId);
        let first = above.clone().position(|id| !self.log_file(id).exists() && !has_certificate(id));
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

//! Ids, addresses, places and certificates for nodes that are to join.

use super::membership::PATIENCE;
use super::{Addition, Cluster, addresses};
use crate::monitor::{ClusterPoll, State};
use anyhow::{Context, Result, bail, ensure};
use harbor::config::Tls;
use harbor::{Config, NodeConfig, NodeId};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

impl Cluster {
    /// The nodes that are in the file, and wait to become members.
    pub fn joiners(&self) -> impl Iterator<Item = &NodeConfig> {
        self.config().nodes.iter().filter(|node| node.joiner)
    }

    /// Those of `hosts` on which no member is up, so that an `add` can be repeated. `None` if that leaves nothing to do.
    /// A `replace` needs a new one.
    pub fn hosts_to_add(&self, hosts: &[String], how: Addition) -> Result<Option<Vec<String>>> {
        let (status, mut others) = (self.status(), Vec::new());
        let is_up =
            |id| status.nodes.iter().any(|node| node.id == id && node.member && node.state != State::Down);
        for host in hosts {
            let peer = addresses::node_on(host, NodeId(0), &self.config().nodes[0].data_dir)?.peer;
            let member = self.config().nodes.iter().find(|node| !node.joiner && node.peer == peer);
            match (member.map(|node| node.id), how.replaces) {
                (None, _) => others.push(host.clone()),
                (Some(id), None) if is_up(id) => eprintln!("{host} is a member already, as node {id}."),
                (Some(id), Some(old)) if is_up(id) && id != old => bail!(
                    "two nodes would listen on {host}, which has node {id}. If an interrupted `replace` has added that, \
                     finish with `harbor cluster remove --node {old}`"
                ),
                (Some(id), _) => bail!("two nodes would listen on {host}, which has node {id}"),
            }
        }
        Ok((hosts.is_empty() || !others.is_empty() || self.joiners().next().is_some()).then_some(others))
    }

    /// A node for each of `hosts`, except where one already waits to join.
    pub fn nodes_on(
        &self,
        hosts: &[String],
        mut ids: impl Iterator<Item = NodeId>,
    ) -> Result<Vec<NodeConfig>> {
        // A relative path must stay so, or a copy of the folder would share the new nodes' disks with the original.
        let data_dir = &self.file_as_written()?.nodes[0].data_dir;
        let nodes =
            hosts.iter().map(|host| addresses::node_on(host, ids.next().context("no id is left")?, data_dir));
        let mut nodes = nodes.collect::<Result<Vec<_>>>()?;
        nodes.retain(|node| self.joiners().all(|other| other.peer != node.peer));
        Ok(nodes)
    }

    /// Puts `fresh` into the file as joiners, unless the cluster would not take them.
    /// Returns all the joiners, with any that an earlier, interrupted command left waiting.
    pub fn list_joiners(&mut self, fresh: Vec<NodeConfig>, how: Addition) -> Result<Vec<NodeId>> {
        self.client.check_key()?;
        self.check_growth(&Vec::from_iter(self.joiners().chain(&fresh).map(|node| node.id)), how)?;
        let tls = self.config().tls.clone();
        self.edit_file(|config| {
            for node in fresh {
                ensure!(
                    config.node(node.id).is_err(),
                    "another command has just added a node; run this one again"
                );
                config.nodes.push(as_joiner(config, node, how.place));
            }
            addresses::check_addresses(&config.nodes)?;
            tls.map_or(Ok(()), |tls| certify_joiners(config, &tls))
        })?;
        let joiners = Vec::from_iter(self.joiners().map(|node| node.id));
        ensure!(!joiners.is_empty(), "no node is waiting to join; give --nodes or --hosts");
        Ok(joiners)
    }

    /// The id of a removed node is not given out again. The cluster remembers it, and would refuse it. A joiner that it
    /// never heard of is known by the certificate that we signed for it, or because it `left_traces`.
    pub fn unused_ids(&self, left_traces: impl Fn(NodeId) -> bool) -> Result<impl Iterator<Item = NodeId>> {
        let poll = self.poll_with_an_answer()?;
        let statuses = poll.reports.values().map(|report| &report.status.views);
        let logged = statuses
            .flat_map(|views| views.membership.joining.iter().chain(&views.membership.removed))
            .copied();
        let members = poll.view.iter().flat_map(|view| &view.members).map(|member| member.id);
        let signer = self.config().tls.as_ref().filter(|tls| can_sign(self.config(), tls));
        let has_certificate =
            |id| signer.is_some_and(|tls| tls.cert_of(id) != tls.cert && tls.cert_of(id).exists());
        let highest = self.config().nodes.iter().map(|node| node.id).chain(logged).chain(members).max();
        let highest = highest.map_or(0, |id| id.0);
        let above = (highest..u16::MAX).skip(1).map(NodeId);
        let first = above.clone().position(|id| !left_traces(id) && !has_certificate(id));
        Ok(above.skip(first.context("no id is left")?))
    }

    fn poll_with_an_answer(&self) -> Result<ClusterPoll> {
        let start = Instant::now();
        loop {
            let poll = self.block_on(ClusterPoll::take(&self.client));
            if !poll.reports.is_empty() {
                return Ok(poll);
            }
            let causes = Vec::from_iter(BTreeSet::from_iter(poll.silent.into_values())).join("; ");
            ensure!(start.elapsed() < PATIENCE, "nothing was added: no node answers: {causes}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }
}

fn authority_key(tls: &Tls) -> PathBuf {
    tls.ca.with_file_name("ca.key")
}

/// The operator's own authority may have a key of that name too. Where `generate` finds no `ca.pem`, it replaces the key.
fn can_sign(config: &Config, tls: &Tls) -> bool {
    tls.ca.ends_with("ca.pem")
        && authority_key(tls).exists()
        && harbor::tls::has_generated_authority(config, tls)
}

/// The authority's key is needed only for a joiner that has no certificate.
fn certify_joiners(config: &Config, tls: &Tls) -> Result<()> {
    let lacking = || config.nodes.iter().filter(|node| node.joiner && !tls.cert_of(node.id).exists());
    if lacking().next().is_some() && can_sign(config, tls) {
        let dir = tls.ca.parent().context("`ca` names no file")?;
        harbor::tls::generate(config, dir).context("cannot make certificates for the new nodes")?;
    }
    let Some(NodeConfig { id, .. }) = lacking().next() else { return Ok(()) };
    bail!(
        "nothing was added: node {id} has no certificate. Put one for node-{id}.harbor at {}, or the key that `harbor \
         init` made at {}",
        tls.cert_of(*id).display(),
        authority_key(tls).display()
    )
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

/// In a cluster that takes no guests, it takes none either. It shares the store of its neighbours.
fn as_joiner(config: &Config, node: NodeConfig, place: Option<(u16, u16)>) -> NodeConfig {
    let (site, rack) = place.unwrap_or_else(|| emptiest_rack(config));
    let guest = node.guest.filter(|_| config.nodes.iter().any(|other| other.guest.is_some()));
    let node = NodeConfig { site, rack, guest, joiner: true, ..node };
    NodeConfig { store: config.store_for(&node), ..node }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_joiner_opens_a_guest_port_only_if_the_cluster_has_one() {
        let node = |id| addresses::node_on(&format!("host-{id}"), NodeId(id), "data/node".as_ref()).unwrap();
        let mut config = Config::new(vec![node(0)]);
        assert_eq!(as_joiner(&config, node(1), None).guest.unwrap(), "host-1:8379");
        config.nodes[0].guest = None;
        assert_eq!(as_joiner(&config, node(1), None).guest, None);
    }
}

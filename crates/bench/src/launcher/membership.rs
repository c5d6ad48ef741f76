//! Changes of membership that also start and stop the processes concerned.

use super::{LocalCluster, layout, preflight};
use anyhow::{Result, ensure};
use harbor::{NodeConfig, NodeId};
use harbor_admin::cluster::{Addition, Cluster, addresses};
use harbor_admin::monitor::{ClusterPoll, NodeReport};

impl LocalCluster {
    /// As [`Cluster::add`].
    pub fn add(&mut self, hosts: &[String], how: Addition) -> Result<Vec<NodeId>> {
        let Some(hosts) = self.hosts_to_add(hosts, how)? else { return Ok(Vec::new()) };
        let fresh = self.nodes_on(&hosts, self.unused_ids()?)?;
        self.join(fresh, how)
    }

    /// Adds `count` processes on this machine. Any that an interrupted command left waiting are among them.
    pub fn add_local(&mut self, count: usize, how: Addition) -> Result<Vec<NodeId>> {
        let count = count.saturating_sub(self.joiners().count());
        ensure!(count == 0 || !self.local.is_empty(), "this cluster runs on other machines; give --hosts");
        preflight::check(self.dir(), count, self.config().nodes.len() + count)?;
        let fresh = addresses::on_free_ports(self.dir(), &Vec::from_iter(self.unused_ids()?.take(count)))?;
        self.join(fresh, how)
    }

    /// As [`Cluster::remove`], and kills those that run here.
    pub fn remove(&mut self, nodes: &[NodeId], old_copies_destroyed: bool) -> Result<()> {
        self.end_membership(nodes, old_copies_destroyed)?;
        self.kill(nodes)?;
        self.cluster.unlist(nodes)?;
        self.local = layout::local_nodes(self.config());
        Ok(())
    }

    fn join(&mut self, fresh: Vec<NodeConfig>, how: Addition) -> Result<Vec<NodeId>> {
        let joiners = self.cluster.list_joiners(fresh, how)?;
        self.local = layout::local_nodes(self.config());
        let polled = self.with_http_ports(&joiners);
        if self.among_local(&polled) != joiners {
            Cluster::ask_operator_to_start(&joiners);
        }
        // One that answers with no process of ours is embedded in a program.
        let poll = self.block_on(ClusterPoll::take(self.client()));
        let mut ours = polled.clone();
        ours.retain(|&node| self.process(node).is_some() || !poll.reports.contains_key(&node));
        self.start(&ours)?;
        self.wait_for(&ours, |_| true, Cluster::CHANGE_TIMEOUT, |nodes| self.check_running(nodes))?;
        self.cluster.admit_joiners(&joiners, how)?;
        self.wait_for(&ours, NodeReport::is_ready, Cluster::CHANGE_TIMEOUT, |nodes| {
            self.check_running(nodes)
        })?;
        self.await_new_members(&polled)?;
        if self.config().test_cluster {
            self.save_disks(&ours)?;
        }
        Ok(joiners)
    }

    fn unused_ids(&self) -> Result<impl Iterator<Item = NodeId>> {
        self.cluster.unused_ids(|id| self.log_file(id).exists())
    }
}

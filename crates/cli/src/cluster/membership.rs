//! Adding and removing members, and starting without some.
//!
//! The cluster's own log decides who is a member; the file only says where they are. But a node with an empty
//! disk has nothing but the file, and if that listed only the first of three nodes, it would found a second
//! cluster alone. So a change is not finished until the file lists the members as they are.

use super::{CONFIG_FILE, Cluster, is_ready, layout, preflight};
use crate::operate::init;
use anyhow::{Context, Result, bail, ensure};
use harbor::{Command, Config, NodeConfig, NodeId};
use harbor_observe::survey::{ClusterStatus, Health, State, Survey};
use harbor_observe::words::{self, count};
use std::fs;
use std::time::{Duration, Instant};

/// A change codes all the data again for the new membership, so it takes time in proportion.
const CHANGE_PATIENCE: Duration = Duration::from_secs(600);
/// A command may be lost on its way to the leader.
const REPEAT_EVERY: Duration = Duration::from_secs(3);

/// Where new nodes go.
pub enum Newcomers {
    /// Processes on this machine.
    Local(usize),
    /// One on each of these hosts, which the operator starts.
    Hosts(Vec<String>),
}

impl Cluster {
    /// Adds nodes at `place` (a site and a rack), or else wherever there are fewest. Any that an earlier,
    /// interrupted call left waiting are counted among them.
    pub(super) fn add(&mut self, newcomers: &Newcomers, place: Option<(u16, u16)>) -> Result<Vec<NodeId>> {
        self.enlist(newcomers, place)?;
        let joiners = Vec::from_iter(self.config().nodes.iter().filter(|node| node.joiner));
        let ids = Vec::from_iter(joiners.iter().map(|node| node.id));
        ensure!(!ids.is_empty(), "no node is waiting to join; give --nodes or --hosts");
        if self.among_local(&ids) != ids {
            eprintln!("Copy {CONFIG_FILE} and its own files from tls/ to each new host, and start it there.");
            eprintln!(
                "Waiting for {} (it is safe to stop here, and run `harbor cluster add` later).",
                words::nodes(ids.clone())
            );
        }
        self.start(&ids)?;
        self.wait_for(&ids, |_| true, CHANGE_PATIENCE, |_| ())?;

        let command = Command::Add(joiners.iter().map(|node| node.member()).collect());
        self.insist(&command, |status| ids.iter().all(|&id| is_member(status, id)))?;
        self.edit_file(|config| {
            config.nodes.iter_mut().for_each(|node| node.joiner = false);
            Ok(())
        })?;
        self.wait_for(&ids, is_ready, CHANGE_PATIENCE, |_| ())?;
        if self.config().test_cluster {
            self.save_disks(&ids)?;
        }
        Ok(ids)
    }

    /// Puts the newcomers into the file, as joiners.
    fn enlist(&mut self, newcomers: &Newcomers, place: Option<(u16, u16)>) -> Result<()> {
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

    /// Takes nodes out of the membership and the file, and stops those that run here. Their disks are left.
    pub(super) fn remove(&mut self, nodes: &[NodeId]) -> Result<()> {
        let status = self.status();
        if let Some(id) = nodes.iter().find(|&&id| self.config().node(id).is_err() && !is_member(&status, id))
        {
            bail!("this cluster has no node {id}");
        }
        let staying =
            Vec::from_iter(status.nodes.iter().filter(|node| node.member && !nodes.contains(&node.id)));
        let up = staying.iter().filter(|node| node.state == State::Up).count();
        ensure!(
            2 * up > staying.len(),
            "that would leave {}, of which {up} up: too few to serve. Bring nodes back, or remove those that are down first",
            count(staying.len(), "member")
        );
        self.insist(&Command::Remove(nodes.to_vec()), |status| {
            nodes.iter().all(|&id| !is_member(status, id))
        })?;
        self.kill(nodes)?;
        self.edit_file(|config| {
            config.nodes.retain(|node| !nodes.contains(&node.id));
            Ok(())
        })
    }

    /// Starts a cluster that is waiting for missing members. Without `confirmed`, only says what that risks.
    pub(super) fn force_start(&self, confirmed: bool) -> Result<()> {
        let status = self.status();
        ensure!(
            status.diagnosis.health == Health::Unavailable,
            "the cluster is serving; there is nothing to force"
        );
        let members = status.nodes.iter().filter(|node| node.member);
        let missing =
            Vec::from_iter(members.clone().filter(|node| node.state == State::Down).map(|node| node.id));
        ensure!(missing.len() < members.count(), "no node answers; start those that you can first");
        let without =
            if missing.is_empty() { "what the lost disks held".into() } else { words::nodes(missing) };
        let risks = format!(
            "This starts the cluster without {without}. It sets aside Harbor's promises:\n\
             \x20 - Acknowledged writes may be lost for good, if the disks that are here do not hold enough of them.\n\
             \x20 - If the missing nodes are in fact running, out of reach, there may be two clusters that disagree.\n\
             Starting the missing nodes instead, even on empty disks, risks nothing. Copy the data directories first."
        );
        ensure!(confirmed, "{risks}\nTo go ahead, add --accept-data-loss.");
        eprintln!("{risks}");
        self.insist_for(Duration::from_secs(60), &Command::ForceStart, |_| true)
    }

    fn insist(&self, command: &Command, done: impl Fn(&ClusterStatus) -> bool) -> Result<()> {
        self.insist_for(CHANGE_PATIENCE, command, done)
    }

    /// Gives `command` until the cluster serves in a newest view in which it is `done`.
    fn insist_for(
        &self,
        patience: Duration,
        command: &Command,
        done: impl Fn(&ClusterStatus) -> bool,
    ) -> Result<()> {
        let (start, mut given) = (Instant::now(), None::<Instant>);
        let spinner = crate::progress::spinner("waiting for the cluster");
        loop {
            let survey = self.block_on(Survey::take(&self.client));
            let status = survey.status(self.config());
            let serves = |report: &harbor_observe::survey::NodeReport| {
                report.status.serving && report.status.views.live
            };
            let settled = survey.view.as_ref().is_some_and(|view| {
                survey.reports.values().any(|report| report.status.views.view == view.id && serves(report))
            });
            if settled && done(&status) {
                return Ok(());
            }
            spinner.set_message(status.diagnosis.summary.clone());
            if start.elapsed() > patience {
                bail!(
                    "nothing came of it in {patience:?}.\n{}",
                    crate::operate::status::describe(&status.diagnosis)
                );
            }
            let answering =
                status.nodes.iter().filter(|node| node.member && survey.reports.contains_key(&node.id));
            let listener = answering.max_by_key(|node| (Some(node.id) == survey.leader(), node.serving));
            if let Some(listener) = listener.filter(|_| given.is_none_or(|at| at.elapsed() > REPEAT_EVERY)) {
                let order = self.client.post(
                    listener.id,
                    "/api/command",
                    serde_json::to_vec(command)?.into(),
                    REPEAT_EVERY,
                );
                given = self.block_on(order).ok().map(|_| Instant::now());
            }
            std::thread::sleep(Duration::from_millis(50 + self.config().nodes.len() as u64));
        }
    }

    /// Changes the file as it is written, with its relative paths, and takes up the result.
    fn edit_file(&mut self, edit: impl FnOnce(&mut Config) -> Result<()>) -> Result<()> {
        let (_lock, file) = (self.lock()?, self.dir.join(CONFIG_FILE));
        let mut config: Config = fs::read_to_string(&file)?.parse()?;
        edit(&mut config)?;
        config.validate()?;
        config.save(&file)?;
        *self = Cluster::open(&self.dir)?;
        Ok(())
    }
}

fn is_member(status: &ClusterStatus, id: NodeId) -> bool {
    status.nodes.iter().any(|node| node.id == id && node.member)
}

/// In the site with fewest nodes, the rack with fewest.
fn emptiest_rack(config: &Config) -> (u16, u16) {
    let places = config.nodes.iter().map(|node| (node.site, node.rack));
    let crowd = |&(site, rack): &(u16, u16)| {
        let in_site = places.clone().filter(|place| place.0 == site);
        (in_site.clone().count(), in_site.filter(|place| place.1 == rack).count())
    };
    std::collections::BTreeSet::from_iter(places.clone()).into_iter().min_by_key(crowd).unwrap_or_default()
}

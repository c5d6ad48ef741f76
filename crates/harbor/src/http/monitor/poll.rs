//! Which nodes are up, and who plays which role.

use super::NodeReport;
use crate::http::Client;
use crate::internal::View;
use crate::{Config, Format, NodeId};
use futures_util::future::select_ok;
use harbor_core::inspect::ViewStatus;
use harbor_core::views::Member;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// Both count from the start of a poll. With time to start and to print, they keep `harbor status` under two seconds.
const REPORT_DEADLINE: Duration = Duration::from_millis(1100);
const VIEW_DEADLINE: Duration = Duration::from_millis(1550);

/// What every node of the cluster file answered.
pub struct ClusterPoll {
    pub reports: BTreeMap<NodeId, NodeReport>,
    /// Why the others did not.
    pub silent: BTreeMap<NodeId, String>,
    /// Those that have a port, and so could have answered.
    pub asked: BTreeSet<NodeId>,
    /// The newest that any node has entered, unless the cluster seems to have grown since.
    pub view: Option<View>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub pid: Option<u32>,
    /// The version and commit of its program, and the newest format that this speaks, if it answers.
    pub build: Option<String>,
    pub newest_format: Option<Format>,
    pub state: State,
    pub roles: BTreeSet<NodeRole>,
    /// As it says itself; or if it does not answer, as our file does.
    pub prefer_roles: bool,
    pub site: u16,
    pub rack: u16,
    pub resp: Option<String>,
    pub guest: Option<String>,
    pub metrics: Option<String>,
    pub data_dir: Option<PathBuf>,
    /// As it says itself; or if it does not answer, as our file does.
    #[serde(default)]
    pub store: Option<PathBuf>,
    pub objects_held: usize,
    /// Those that have a seat at it.
    pub guests: usize,
    /// The hub of its cell.
    pub hub: Option<NodeId>,
    pub member: bool,
    pub serving: bool,
    pub open_txns: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    /// It counts toward the majority, and serves if the cluster does.
    Up,
    CatchingUp,
    /// Dead, paused or cut off, or its disk hangs.
    Down,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeRole {
    Hub,
    Site,
    Root,
    Home,
    Deputy,
    Leader,
}

impl ClusterPoll {
    pub async fn take(client: &Client) -> ClusterPoll {
        ClusterPoll::take_with_history(client, 0).await
    }

    pub(super) async fn take_with_history(client: &Client, seconds: u64) -> ClusterPoll {
        let (start, path) = (Instant::now(), format!("/api/node?seconds={seconds}"));
        let asked =
            client.config().nodes.iter().filter(|node| node.metrics.is_some()).map(|node| node.id).collect();
        let mut poll = ClusterPoll { reports: BTreeMap::new(), silent: BTreeMap::new(), asked, view: None };
        for (node, answer) in client.get_each(client.nodes(), &path, REPORT_DEADLINE).await {
            match answer {
                Ok(report) => drop(poll.reports.insert(node, report)),
                Err(error) => drop(poll.silent.insert(node, error.root_cause().to_string())),
            }
        }
        // A view lists every member, which is too much to have from each. Two witnesses, in case one dies.
        let witnesses = poll.in_newest_view().take(2);
        let left = VIEW_DEADLINE.saturating_sub(start.elapsed());
        let asked = witnesses.map(|report| Box::pin(client.get(report.status.id, "/api/view", left)));
        let asked = Vec::from_iter(asked);
        if !asked.is_empty() {
            poll.view = select_ok(asked).await.ok().and_then(|(view, _)| view);
        }
        if poll.view.as_ref().is_some_and(|view| poll.is_outgrown(view, client.config())) {
            poll.view = None;
        }
        poll
    }

    /// A node that has restarted reports no view, so the newest may be that of one that has missed an `add`. The sign
    /// is a member in the file of which it knows nothing. A view that most of its members follow a leader in is current.
    fn is_outgrown(&self, view: &View, config: &Config) -> bool {
        let members = BTreeSet::from_iter(self.members_during(view).iter().map(|member| member.id));
        let mut listed = config.nodes.iter().filter(|node| !node.joiner);
        let can_ask =
            listed.clone().filter(|node| node.metrics.is_some() && members.contains(&node.id)).count();
        let led = self.in_newest_view().filter(|report| report.status.views.leader.is_some()).count();
        2 * led <= can_ask && listed.any(|node| !members.contains(&node.id) && !self.is_removed(node.id))
    }

    /// Whether some node's log has seen that one off.
    pub(super) fn is_removed(&self, node: NodeId) -> bool {
        self.reports.values().any(|report| report.status.views.membership.removed.contains(&node))
    }

    /// The members, and any running node that is about to become one, by id.
    pub(super) fn nodes(&self, config: &Config) -> Vec<NodeStatus> {
        let mut nodes = self.list_nodes(config);
        self.fill_in_roles(&mut nodes);
        nodes.into_values().collect()
    }

    /// Whether some node serves, and a majority can work. The first is not enough: a node that has lost the majority
    /// takes a moment to notice.
    pub(super) fn serves(&self, nodes: &[NodeStatus]) -> bool {
        let members = nodes.iter().filter(|node| node.member);
        let works = |node: &&NodeStatus| {
            let status = self.reports.get(&node.id).map(|report| &report.status);
            node.state != State::Down
                && status.is_none_or(|status| status.views.admitted && !status.log.loading)
        };
        2 * members.clone().filter(works).count() > members.count() && nodes.iter().any(|node| node.serving)
    }

    /// Whether `view` has finished its recovery, so that its membership is final, and serves.
    pub fn view_is_live(&self, nodes: &[NodeStatus]) -> bool {
        let id = self.view.as_ref().map(|view| view.id);
        let mut statuses = self.reports.values().map(|report| &report.status);
        statuses.any(|status| Some(status.views.view) == id && status.views.live && status.serving)
            && self.serves(nodes)
    }

    /// Whoever most nodes of the newest view follow: one that is cut off may still believe that it leads.
    pub fn leader(&self) -> Option<NodeId> {
        let mut followers = BTreeMap::<NodeId, usize>::new();
        for leader in self.in_newest_view().filter_map(|report| report.status.views.leader) {
            *followers.entry(leader).or_default() += 1;
        }
        followers.into_iter().max_by_key(|&(_, count)| count).map(|(leader, _)| leader)
    }

    /// The leader's own, or if it has no port, those of a follower that has lately heard it. For a leader that was
    /// asked and is silent, nobody speaks.
    pub fn leaders_views(&self) -> Option<&ViewStatus> {
        let leader = self
            .leader()
            .filter(|leader| self.reports.contains_key(leader) || !self.asked.contains(leader))?;
        let mut followers = self.in_newest_view().map(|report| &report.status.views);
        let own = self.reports.get(&leader).map(|report| &report.status.views);
        own.or_else(|| followers.find(|views| views.leader == Some(leader) && views.hearsay.is_some()))
    }

    pub(super) fn in_newest_view(&self) -> impl Iterator<Item = &NodeReport> {
        let newest = self.reports.values().map(|report| report.status.views.view).max();
        self.reports.values().filter(move |report| Some(report.status.views.view) == newest)
    }

    /// Whether `view` has opened. Until then the cluster may need nodes that it leaves out.
    pub(super) fn view_has_opened(&self) -> bool {
        let id = self.view.as_ref().map(|view| view.id);
        self.reports.values().any(|report| Some(report.status.views.view) == id && report.status.views.live)
    }

    /// Those of `view`, and those that it has yet to remove: it may fail, and they may have the only copy of the data.
    fn members_during(&self, view: &View) -> Vec<Member> {
        let previous = view.previous.iter().filter(|_| !self.view_has_opened());
        let leaving = previous
            .flat_map(|previous| &previous.members)
            .filter(|member| view.cell_of(member.id).is_none() && !self.is_removed(member.id));
        view.members.iter().chain(leaving).cloned().collect()
    }

    fn list_nodes(&self, config: &Config) -> BTreeMap<NodeId, NodeStatus> {
        let members = match &self.view {
            Some(view) => self.members_during(view),
            // The file still lists those that were evicted.
            None => {
                let listed = config.nodes.iter().filter(|node| !node.joiner && !self.is_removed(node.id));
                listed.map(|node| node.member()).collect()
            }
        };
        let standings = self.leaders_views().map(|views| match &views.hearsay {
            Some(standings) => (&standings.down, &standings.sound),
            None => (&views.down, &views.sound),
        });
        let unheard = standings.map(|(down, _)| BTreeSet::from_iter(down));
        let sound = BTreeSet::from_iter(standings.into_iter().flat_map(|(_, sound)| sound));
        let runs =
            |id: &NodeId| self.reports.contains_key(id) || !self.asked.contains(id) && sound.contains(id);
        let too_few = 2 * members.iter().filter(|member| runs(&member.id)).count() <= members.len();

        let files: BTreeMap<NodeId, _> = config.nodes.iter().map(|node| (node.id, node)).collect();
        let joining = config.nodes.iter().filter(|node| node.joiner && self.reports.contains_key(&node.id));
        let joining = joining.map(|node| (node.member(), false));
        let listed = joining.chain(members.into_iter().map(|member| (member, true))).map(|(node, member)| {
            let (file, report) = (files.get(&node.id), self.reports.get(&node.id));
            let heard = unheard.as_ref().map(|unheard| !unheard.contains(&node.id));
            let state = match report {
                Some(report) => State::of(&report.status, heard, too_few),
                // We have no address to ask it at, and take the leader's word.
                None if file.is_none_or(|file| file.metrics.is_none()) && heard == Some(true) => {
                    if sound.contains(&node.id) { State::Up } else { State::CatchingUp }
                }
                None => State::Down,
            };
            let status = NodeStatus {
                id: node.id,
                pid: report.map(|report| report.pid),
                build: report.map(|report| report.build.clone()),
                newest_format: report.map(|report| report.newest_format),
                state,
                roles: BTreeSet::new(),
                prefer_roles: report
                    .map_or(file.is_some_and(|file| file.prefer_roles), |report| report.status.prefers_roles),
                site: node.site,
                rack: node.rack,
                resp: file.and_then(|file| file.resp.clone()),
                guest: file.and_then(|file| file.guest.clone()),
                metrics: file.and_then(|file| file.metrics.clone()),
                data_dir: file.map(|file| file.data_dir.clone()),
                store: report.map(|report| &report.store).or(file.map(|file| &file.store)).cloned().flatten(),
                objects_held: report.map_or(0, |report| report.status.objects_held),
                guests: report.map_or(0, |report| report.status.guests),
                hub: None,
                member,
                serving: report.is_some_and(|report| report.status.serving),
                open_txns: report.map_or(0, |report| report.status.open_txns),
            };
            (node.id, status)
        });
        listed.collect()
    }

    fn fill_in_roles(&self, nodes: &mut BTreeMap<NodeId, NodeStatus>) {
        let mut roles = Vec::from_iter(self.leader().map(|leader| (leader, NodeRole::Leader)));
        if let Some(view) = &self.view {
            roles.push((view.root, NodeRole::Root));
            roles.extend(view.sites.iter().map(|&site| (site, NodeRole::Site)));
            roles.extend(view.shards.iter().map(|shard| (shard.home, NodeRole::Home)));
            roles.extend(view.shards.iter().filter_map(|shard| Some((shard.standby?, NodeRole::Deputy))));
            for cell in &view.cells {
                roles.push((cell.hub, NodeRole::Hub));
                for member in &cell.members {
                    nodes.entry(*member).and_modify(|node| node.hub = Some(cell.hub));
                }
            }
        }
        for (holder, role) in roles {
            nodes.entry(holder).and_modify(|node| node.roles.extend([role]));
        }
    }
}

impl State {
    /// `heard`: whether the leader hears from the node, if there is a leader to ask.
    fn of(status: &crate::internal::Status, heard: Option<bool>, too_few_to_serve: bool) -> State {
        let counts = status.counts();
        if status.views.disk_hangs || status.views.retiring {
            State::Down
        } else if counts && too_few_to_serve {
            State::Up
        } else if heard == Some(false) && (counts || status.views.leader.is_none()) {
            State::Down
        } else if counts && status.serving {
            State::Up
        } else {
            State::CatchingUp
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            State::Up => "up",
            State::CatchingUp => "catching-up",
            State::Down => "down",
        }
    }
}

impl NodeRole {
    pub fn name(self) -> &'static str {
        match self {
            NodeRole::Hub => "hub",
            NodeRole::Site => "site",
            NodeRole::Root => "root",
            NodeRole::Home => "home",
            NodeRole::Deputy => "deputy",
            NodeRole::Leader => "leader",
        }
    }
}

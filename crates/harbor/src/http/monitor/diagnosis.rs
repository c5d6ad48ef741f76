//! In plain words: what is wrong, how much more the cluster can take, and what to do.

use super::disks::{Disks, Outlook};
use super::stores::{StoreStatus, Stores};
use super::{ClusterPoll, NodeStatus, Problem, State, growth};
use crate::http::words::{self, count};
use crate::troubles;
use crate::{Config, NodeId};
use harbor_core::inspect::LogStatus;
use harbor_core::trouble::Trouble;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Of the different things that nodes say, how many are worth showing.
const MOST_QUOTED: usize = 4;
const HINGES: &str =
    "Serving, but the majority needs a node whose disk hangs. The next failure will stop it.";
const IN_DOUBT: &str = "In doubt: the majority needs a node whose disk hangs. If only its reads hang, the cluster may still commit.";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Diagnosis {
    pub health: Health,
    pub summary: String,
    /// How many more nodes may fail, disks and all, while the rest keep serving.
    pub can_lose: usize,
    /// How many stores may be lost instead, whichever they are.
    #[serde(default)]
    pub can_lose_stores: usize,
    #[serde(default)]
    pub stores: Vec<StoreStatus>,
    /// Some of the log is still coded for earlier members.
    #[serde(default)]
    pub recoding: bool,
    /// The nodes may work, but they refuse clients.
    pub half_restored: bool,
    /// The nodes that are down, and whose disks may all be emptied: the others hold every write.
    pub can_empty: Vec<NodeId>,
    pub problems: Vec<Problem>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Health {
    Healthy,
    Degraded,
    Unavailable,
}

/// How many members there are, and how many are in which state.
struct MemberCounts {
    members: usize,
    up: usize,
    /// Up, or catching up.
    answering: usize,
}

impl std::fmt::Display for Diagnosis {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(&self.summary)?;
        for problem in &self.problems {
            write!(out, "\n  - {}", problem.what)?;
            problem.advice.iter().try_for_each(|advice| write!(out, "\n    {advice}"))?;
        }
        Ok(())
    }
}

impl Diagnosis {
    pub(super) fn new(poll: &ClusterPoll, config: &Config, nodes: &[NodeStatus]) -> Diagnosis {
        let counts = MemberCounts::of(nodes);
        let serving = poll.serves(nodes);
        let can_lose = if serving { counts.up.saturating_sub(counts.majority()) } else { 0 };
        let half_restored = poll.reports.values().any(|report| report.restore_is_unfinished == Some(true));
        let shuts_out = poll
            .reports
            .values()
            .any(|it| it.restore_is_unfinished == Some(true) && !it.serves_beside_restore);
        let in_doubt = !shuts_out && hinges_on_hung_disks(poll, nodes, &counts);
        let (recoding, copying) = (is_recoding(poll, nodes), cold_standbys(poll, nodes).filter(|_| serving));
        let (disks, stores) = (Disks::of(poll, nodes, serving), Stores::of(poll, config, nodes));

        let mut problems = missing_nodes(poll, nodes, serving, in_doubt);
        problems.extend(disks.problem());
        problems.extend(stores.problems(serving));
        problems.extend(half_restored.then(unfinished_restore));
        problems.extend(poll.reports.values().any(|report| report.knows_of_bad_objects).then(bad_objects));
        problems.extend(quoted_troubles(poll, nodes, disks.outlook));
        problems.extend(refusals(poll, nodes));
        problems.extend(growth::obstacle(poll, nodes));
        problems.extend(growth::stored_removal(poll));
        problems.extend(growth::stored_word(poll));
        problems.extend(growth::kept_from_eviction(poll, config, nodes));
        problems.extend(recoding.then(unfinished_change));
        problems.extend(copying.clone());
        problems.extend(damaged_disks(poll));
        problems.extend(file_mismatches(poll, config, nodes));
        problems.extend(fragile_site(nodes, can_lose));

        let (health, summary) = match serving {
            true if shuts_out => (Health::Unavailable, "Not serving: a restore has not ended.".into()),
            true => {
                let (health, summary) = counts.describe_service(can_lose, copying.is_some());
                (health, stores.margin(can_lose).into_iter().fold(summary, |first, next| first + " " + &next))
            }
            false if poll.reports.is_empty() => (Health::Unavailable, "Not serving: no node answers.".into()),
            // With such a majority, only a node that has just committed says that it serves.
            false if in_doubt && nodes.iter().any(|node| node.serving) => (Health::Degraded, HINGES.into()),
            false if in_doubt => (Health::Unavailable, IN_DOUBT.into()),
            false => (Health::Unavailable, counts.describe_outage()),
        };
        Diagnosis {
            health,
            summary,
            can_lose,
            can_lose_stores: if serving { stores.can_lose(can_lose) } else { 0 },
            stores: stores.all,
            recoding,
            half_restored,
            can_empty: disks.spare(),
            problems,
        }
    }
}

impl MemberCounts {
    fn of(nodes: &[NodeStatus]) -> MemberCounts {
        let states = nodes.iter().filter(|node| node.member).map(|node| node.state);
        MemberCounts {
            members: states.clone().count(),
            up: states.clone().filter(|&state| state == State::Up).count(),
            answering: states.filter(|&state| state != State::Down).count(),
        }
    }

    fn majority(&self) -> usize {
        self.members - self.members.saturating_sub(1) / 2
    }

    fn describe_service(&self, can_lose: usize, is_copying: bool) -> (Health, String) {
        let MemberCounts { members, up, .. } = *self;
        let margin = |noun| match can_lose {
            0 => "The next failure will stop it.".to_owned(),
            _ => format!("It can lose {} and carry on.", count(can_lose, noun)),
        };
        if up == members && is_copying {
            let summary = format!("Serving: all {members} nodes are up, but a standby is not ready.");
            return (Health::Degraded, format!("{summary} {}", margin("node")));
        }
        if up == members {
            let all =
                if members == 1 { "its one node is".into() } else { format!("all {members} nodes are") };
            return (Health::Healthy, format!("Healthy: {all} up. {}", margin("node")));
        }
        let are = if up == 1 { "is" } else { "are" };
        (
            Health::Degraded,
            format!("Serving, but only {up} of {members} nodes {are} up. {}", margin("more node")),
        )
    }

    fn describe_outage(&self) -> String {
        let (MemberCounts { members, answering, .. }, needed) = (self, self.majority());
        if *answering >= needed {
            return format!("Not serving yet: {answering} of {members} nodes answer.");
        }
        format!(
            "Not serving: it takes {needed} of the {members} nodes, and only {answering} can be counted on."
        )
    }
}

/// Whether a view stands, whose majority needs nodes with hung disks. They still store writes if only their reads hang,
/// and no report says which it is.
fn hinges_on_hung_disks(poll: &ClusterPoll, nodes: &[NodeStatus], counts: &MemberCounts) -> bool {
    let in_view = poll.in_newest_view().map(|report| &report.status);
    let hung = in_view
        .filter(|status| status.views.disk_hangs && status.views.live && status.views.leader.is_some())
        .filter(|status| nodes.iter().any(|node| node.member && node.id == status.id));
    counts.answering < counts.majority() && counts.answering + hung.count() >= counts.majority()
}

fn is_recoding(poll: &ClusterPoll, nodes: &[NodeStatus]) -> bool {
    let running = nodes.iter().filter(|node| node.member && node.state != State::Down);
    running.filter_map(|node| poll.reports.get(&node.id)).any(|it| !it.status.log.earlier_members.is_empty())
}

fn cold_standbys(poll: &ClusterPoll, nodes: &[NodeStatus]) -> Option<Problem> {
    let is_up = |id: &NodeId| nodes.iter().any(|node| node.id == *id && node.state == State::Up);
    let copying = poll.in_newest_view().filter(|report| report.status.log.copying);
    let ids = Vec::from_iter(copying.map(|report| report.status.id).filter(is_up));
    (!ids.is_empty()).then(|| Problem {
        what: format!("Still copying a home's data, as its standby: {}.", words::nodes(ids)),
        advice: Some(
            "This ends by itself. Until it does, stopping that home would pause all commits for long.".into(),
        ),
    })
}

fn unfinished_change() -> Problem {
    Problem {
        what: "The members have changed, and the data is still being spread over their disks.".into(),
        advice: Some("This ends by itself. Another change before then may pause commits.".into()),
    }
}

fn bad_objects() -> Problem {
    Problem {
        what: "Some objects hold what Harbor did not write. Scans and backups pass over it.".to_owned(),
        advice: Some("`harbor mend` deletes it, and changes no key that can be read.".to_owned()),
    }
}

fn unfinished_restore() -> Problem {
    Problem {
        what: "The cluster holds only part of a backup, so it refuses every transaction.".to_owned(),
        advice: Some("Unless `harbor restore` is still running, run it again with the same file, or give it up with `harbor restore --abort`.".to_owned()),
    }
}

fn damaged_disks(poll: &ClusterPoll) -> Option<Problem> {
    let is_damaged = |log: &LogStatus| log.damaged_batches > 0 || log.is_damaged && !log.lacks_store;
    let damaged = poll.reports.iter().filter(|(_, report)| is_damaged(&report.status.log));
    let ids = Vec::from_iter(damaged.map(|(&id, _)| id));
    (!ids.is_empty()).then(|| Problem {
        what: format!("Found damage on disk: {}.", words::nodes(ids)),
        advice: Some(
            "The cluster repairs it. But a disk that has damaged data once may do so again, so move its node to \
             another once all are up."
                .to_owned(),
        ),
    })
}

fn missing_nodes(poll: &ClusterPoll, nodes: &[NodeStatus], serving: bool, in_doubt: bool) -> Vec<Problem> {
    let mut groups = BTreeMap::<(String, &str), Vec<NodeId>>::new();
    for node in nodes.iter().filter(|node| node.member && node.state != State::Up) {
        let group = explain_absence(poll, node, serving, in_doubt);
        groups.entry(group).or_default().push(node.id);
    }
    let problem = |((what, advice), ids): ((String, &str), Vec<NodeId>)| Problem {
        what: format!("{what}: {}.", words::nodes(ids)),
        advice: Some(advice.to_owned()),
    };
    groups.into_iter().map(problem).collect()
}

/// What is the matter with a node that is not up, and what to try that keeps its disk and its memory.
fn explain_absence(
    poll: &ClusterPoll,
    node: &NodeStatus,
    serving: bool,
    in_doubt: bool,
) -> (String, &'static str) {
    let report = poll.reports.get(&node.id);
    let refusal = report.and_then(|report| report.refusal.as_ref());
    match (node.state, poll.silent.get(&node.id), refusal) {
        _ if report.is_some_and(|report| report.status.log.is_full) => (
            "Running, but the disk is full, so it stores nothing".into(),
            "Make room there, but delete nothing in a data directory. The node then comes back by itself.",
        ),
        _ if report.is_some_and(|report| report.status.views.disk_hangs) => (
            "Running, but a read or write of the disk has not ended for seconds".into(),
            match in_doubt {
                true => {
                    "Look at the disk, and bring back any other missing node first. While writes commit, killing this one may stop the cluster."
                }
                false => "Look at the disk. The node comes back by itself if that does.",
            },
        ),
        _ if report.is_some_and(|report| report.status.views.retiring) => (
            "Stopping".into(),
            "Start it again once it has ended. Until it is up, avoid stopping another node.",
        ),
        (State::CatchingUp, ..) if report.is_some_and(|report| report.status.log.loading) => (
            "Still reading the log after a start".into(),
            "This ends by itself, unless the disk hangs. Until it does, avoid stopping another node.",
        ),
        (State::CatchingUp, ..) if report.is_none() && serving => (
            "Not known to have caught up".into(),
            "Avoid stopping another node. One with no `metrics` address says so through the leader.",
        ),
        (State::CatchingUp, ..) if !serving => {
            ("Running, and waiting for the cluster".into(), "Leave them running.")
        }
        (State::CatchingUp, ..) if report.is_some_and(|report| report.status.counts()) => (
            "Caught up, but not running transactions".into(),
            "A change of view does that for a moment. If it lasts, check the links and their MTU: if the majority needs \
             such a node, nothing may commit.",
        ),
        (State::CatchingUp, ..) => {
            ("Catching up".into(), "This ends by itself. Until it does, avoid stopping another node.")
        }
        (_, None, Some(refusal)) => (
            format!("Running, but cut off from the majority ({refusal})"),
            "Check its release, its cluster file and its certificates, and then the network.",
        ),
        (_, None, None) => (
            "Running, but cut off from the majority".into(),
            "Check the network between the `peer` addresses. Nothing needs restarting once it is back.",
        ),
        (_, Some(reason), _) if reason.starts_with("no answer") => (
            "Not answering (paused, overloaded, or behind a broken network)".into(),
            match serving {
                true => {
                    "Look at the machine. It is safe to kill the process, and start it again on its own disk."
                }
                false => "Look at the machine, and let the process go on if it can.",
            },
        ),
        (_, Some(reason), _) if reason.starts_with("Connection refused") => {
            ("Not running".into(), "Read the end of the log, and start the node again on its own disk.")
        }
        (_, Some(reason), _) => (
            format!("Out of reach ({reason})"),
            "Check the machine, and that this cluster file is the one that the node runs on.",
        ),
    }
}

/// The protocol knows best why it is stuck.
fn quoted_troubles(poll: &ClusterPoll, nodes: &[NodeStatus], outlook: Outlook) -> Vec<Problem> {
    let serving = matches!(outlook, Outlook::Safe | Outlook::NotYet);
    let mut reporters = BTreeMap::<&Trouble, Vec<NodeId>>::new();
    for (node, report) in nodes.iter().filter_map(|node| Some((node, poll.reports.get(&node.id)?))) {
        // Nodes that are cut off believe the rest to be dead. One that has refused the leader has heard it.
        let is_in_touch = |trouble: &Trouble| node.state != State::Down || *trouble == Trouble::ForeignDisk;
        let is_credible =
            |trouble: &&Trouble| !serving || is_in_touch(trouble) && !trouble.stops_the_cluster();
        let reported = report.status.views.trouble.iter().chain(&report.status.log.trouble);
        reported.filter(is_credible).for_each(|trouble| reporters.entry(trouble).or_default().push(node.id));
    }
    let leader = poll.leader();
    let mut reported = Vec::from_iter(reporters);
    reported
        .sort_by_key(|(_, ids)| std::cmp::Reverse((leader.is_some_and(|id| ids.contains(&id)), ids.len())));
    let problem = |(trouble, ids)| {
        let Problem { what, advice } = troubles::explain(trouble, outlook == Outlook::Minority);
        Problem { what: format!("From {}: {what}.", words::nodes(ids)), advice }
    };
    reported.into_iter().take(MOST_QUOTED).map(problem).collect()
}

/// Those that are down have theirs beside their names.
fn refusals(poll: &ClusterPoll, nodes: &[NodeStatus]) -> Vec<Problem> {
    let waiting = nodes.iter().filter(|node| !node.serving && node.state != State::Down);
    let refused = waiting.filter_map(|node| Some((node.id, poll.reports.get(&node.id)?.refusal.as_ref()?)));
    let problem = |(id, refusal)| Problem { what: format!("From node {id}: {refusal}."), advice: None };
    refused.take(MOST_QUOTED).map(problem).collect()
}

/// Where the cluster file and the membership disagree.
fn file_mismatches(poll: &ClusterPoll, config: &Config, nodes: &[NodeStatus]) -> Vec<Problem> {
    let is_member = |id| nodes.binary_search_by_key(&id, |node| node.id).is_ok_and(|at| nodes[at].member);
    let waiting = config.nodes.iter().filter(|node| node.joiner && !is_member(node.id));
    let unlisted = nodes.iter().filter(|node| node.data_dir.is_none()).map(|node| node.id).collect();
    let unfinished = config.nodes.iter().filter(|node| node.joiner && is_member(node.id));
    let is_in_view = |id| poll.view.as_ref().is_some_and(|view| view.cell_of(id).is_some());
    let left_out =
        config.nodes.iter().filter(|node| !node.joiner && !is_in_view(node.id)).map(|node| node.id);
    let groups: [(Vec<NodeId>, &str, &str); 4] = [
        (
            unfinished.map(|node| node.id).collect(),
            "Members that this cluster file still calls joiners",
            "Finish with `harbor cluster add`, or copy the newest file here.",
        ),
        (waiting.map(|node| node.id).collect(), "Waiting to join", "Finish with `harbor cluster add`."),
        match poll.view_has_opened() && (poll.serves(nodes) || left_out.clone().all(|id| poll.is_removed(id)))
        {
            true => (
                left_out.collect(),
                "In the cluster file, but evicted or removed",
                "`harbor cluster remove` takes a node out of the file.",
            ),
            false => (
                left_out.collect(),
                "Left out of the newest view, which does not serve yet",
                "Until it does, erase nothing: their disks may hold the only copy of the data.",
            ),
        },
        (unlisted, "Missing from this cluster file", "Copy the newest file here."),
    ];
    let found = groups.into_iter().filter(|(ids, ..)| poll.view.is_some() && !ids.is_empty());
    let problem = |(ids, what, advice): (Vec<NodeId>, &str, &str)| Problem {
        what: format!("{what}: {}.", words::nodes(ids)),
        advice: Some(advice.to_owned()),
    };
    found.map(problem).collect()
}

/// Someone who spreads a cluster over three sites or more means it to outlive any one of them.
fn fragile_site(nodes: &[NodeStatus], can_lose: usize) -> Option<Problem> {
    let mut up = BTreeMap::<u16, usize>::new();
    for node in nodes.iter().filter(|node| node.member) {
        *up.entry(node.site).or_default() += usize::from(node.state == State::Up);
    }
    let (site, &largest) = up.iter().max_by_key(|&(_, up)| up)?;
    (up.len() >= 3 && largest > can_lose && can_lose > 0).then(|| Problem {
        what: format!("Losing site {site}, with {} up, would stop the cluster.", count(largest, "node")),
        advice: Some("Bring back or add nodes in the other sites.".to_owned()),
    })
}

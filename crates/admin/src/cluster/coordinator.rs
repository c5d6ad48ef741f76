//! Choosing the node that is told to start a cluster. It starts with those that it hears, so that decides.

use super::Cluster;
use crate::monitor::ClusterPoll;
use crate::words;
use anyhow::{Result, ensure};
use harbor::internal::{Command, Status};
use harbor::{Format, NodeId};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// Nodes take a census one at a time, since it goes to everybody.
const CENSUS_TIME: Duration = Duration::from_secs(3);
const SEARCH_TIME: Duration = Duration::from_secs(30);

pub(super) struct Coordinator {
    pub node: NodeId,
    /// A node of an older release does not say.
    heard: BTreeSet<NodeId>,
}

impl Coordinator {
    /// It may be cut off before it acts, so an order to force a start also names those for whom it was chosen.
    pub fn add_names_to(&self, command: &mut Command) {
        if let Command::ForceStartWith(named) = command {
            *named = Vec::from_iter(&self.heard | &BTreeSet::from_iter(named.iter().copied()));
        }
    }
}

impl Cluster {
    /// A node that hears all that answer, or else the one that hears the most. `None` if there is nobody to ask.
    ///
    /// A start that `is_forced` drops the logs that it does without, so it must miss no node that answers.
    pub(super) fn choose_coordinator(&self, is_forced: bool) -> Result<Option<Coordinator>> {
        let (start, mut asked, mut asked_at) = (Instant::now(), BTreeSet::new(), None::<Instant>);
        let (mut waiting, mut best) = (BTreeSet::new(), None::<(NodeId, BTreeSet<NodeId>)>);
        loop {
            let poll = self.block_on(ClusterPoll::take(&self.client));
            let nodes = poll.status(self.config()).nodes;
            if poll.view_is_live(&nodes) {
                return Ok(None);
            }
            // The file may be wrong to call one a joiner. And one that has answered may miss a poll.
            waiting.extend(nodes.iter().map(|node| node.id).filter(|&id| can_coordinate(&poll, id)));
            waiting.retain(|&id| can_coordinate(&poll, id) || !poll.reports.contains_key(&id));
            let members = nodes.iter().filter(|node| node.member || waiting.contains(&node.id)).count();
            let heard = waiting.iter().rev().filter_map(|&id| Some((id, heard_by(&poll, id)?)));
            // A census lapses, so the best is remembered.
            let candidates = best.filter(|(id, _)| waiting.contains(id)).into_iter().chain(heard);
            best = candidates.max_by_key(|(_, heard)| heard.len());
            // Of older releases, which do not say whom they hear, the first is the rightful coordinator.
            let Some((node, heard)) = &best else {
                let first = waiting.into_iter().find(|&id| can_coordinate(&poll, id));
                return Ok(first.map(|node| Coordinator { node, heard: BTreeSet::new() }));
            };

            let unheard = Vec::from_iter(waiting.difference(heard).copied());
            let is_majority = 2 * heard.len() > members;
            let hears_all = unheard.is_empty() && (is_majority || start.elapsed() > CENSUS_TIME);
            let is_due = asked_at.is_none_or(|at| at.elapsed() > CENSUS_TIME);
            let mut unasked = Vec::from_iter(waiting.difference(&asked).copied());
            if hears_all || is_majority && is_due && unasked.is_empty() || start.elapsed() > SEARCH_TIME {
                ensure!(
                    !is_forced || unheard.is_empty(),
                    "nothing was forced: node {node} hears the most, but not {}. Those answer here, and may have the \
                     newest data. Mend the network, or stop the nodes that you would do without",
                    words::nodes(unheard)
                );
                return Ok(Some(Coordinator { node: *node, heard: heard.clone() }));
            }
            if is_due {
                if unasked.is_empty() {
                    (asked, unasked) = (BTreeSet::new(), Vec::from_iter(waiting.clone()));
                }
                // At random, so that a second run tries others.
                if let Some(next) = fastrand::choice(unasked) {
                    asked.insert(next);
                    asked_at = self.give(next, &Command::WriteOff(Vec::new())).is_ok().then(Instant::now);
                }
            }
            std::thread::sleep(Duration::from_millis(50 + nodes.len() as u64));
        }
    }
}

/// A node of an older release may not wait for a slow survivor's log, if it leads a forced start or is its root.
pub(super) fn refuse_older_releases(newest_formats: impl Iterator<Item = (NodeId, Format)>) -> Result<()> {
    let old = Vec::from_iter(newest_formats.filter(|&(_, format)| format < Format::FIXES).map(|(id, _)| id));
    ensure!(
        old.is_empty(),
        "first give {} this release, and run this again. In a forced start, an older one may drop the log of a slow node",
        words::nodes(old)
    );
    Ok(())
}

/// An earlier command, though it has failed, may keep a forced start from using the logs that it has `counted_on`.
pub(super) fn refuse_unannounced_loss(statuses: &[&Status], counted_on: &[NodeId]) -> Result<()> {
    let views = || statuses.iter().map(|status| (status.id, &status.views));
    let ahead = Vec::from_iter(views().filter(|(_, views)| views.is_ahead_of_forced_start).map(|(id, _)| id));
    ensure!(
        ahead.is_empty(),
        "a forced start is refused by {}. If the cluster has served with their disks since the last forced start was \
         made or undone, keep those: stop every node, copy and erase the disks that it last served without, and \
         start all. If not, read on. If that start has ever served, and was not undone, write off each such node and \
         erase its disk: putting disks back would lose every write since. Otherwise such a node may have later \
         writes, and that start would lose them. To keep them, stop every node, put back that start's disks from \
         copies made before it, and start all. Empty disks are no substitute: older writes would be lost. If a node \
         took part and is not put back, copy its disk and erase it before it starts. To give the writes up, stop the \
         nodes that have them, and run this again",
        words::nodes(ahead)
    );
    // In an older format only a cold start takes a write-off back.
    let leaders =
        views().filter(|(id, views)| views.leader == Some(*id) && views.format < Some(Format::FIXES));
    let written_off = leaders.flat_map(|(_, views)| &views.written_off).copied();
    let given_up = Vec::from_iter(written_off.filter(|id| counted_on.contains(id)));
    ensure!(
        given_up.is_empty(),
        "an earlier command has written off {}, so a forced start may not wait for their logs. Stop every node, start \
         those first and then the rest, and run this again",
        words::nodes(given_up)
    );
    Ok(())
}

/// A forced start waits for every member that answers the leader, and one whose disk hangs never reports.
pub(super) fn refuse_hung_disks(statuses: &[&Status], missing: &[NodeId]) -> Result<()> {
    let hung = statuses.iter().filter(|status| status.views.disk_hangs).map(|status| status.id);
    let hung = Vec::from_iter(hung.filter(|id| missing.contains(id)));
    ensure!(
        hung.is_empty(),
        "nothing was forced: a disk hangs at {}, and a forced start would wait for it. Try `harbor cluster write-off`, \
         or stop the nodes that you would do without",
        words::nodes(hung)
    );
    Ok(())
}

pub(super) fn statuses(poll: &ClusterPoll) -> Vec<&Status> {
    poll.reports.values().map(|report| &report.status).collect()
}

pub(super) fn can_coordinate(poll: &ClusterPoll, node: NodeId) -> bool {
    // One that was evicted while it was cut off does not know that.
    let is_removed = poll.reports.values().any(|report| report.status.views.removed.contains(&node));
    // One that keeps out numbers an order by its own log, and the leader's overrules that.
    let views = poll.reports.get(&node).map(|report| &report.status.views);
    !is_removed && views.is_some_and(|views| !views.cannot_coordinate && !views.is_ahead_of_forced_start)
}

/// Those in its census, or if it has a leader, those that have the same.
fn heard_by(poll: &ClusterPoll, node: NodeId) -> Option<BTreeSet<NodeId>> {
    let views = &poll.reports.get(&node)?.status.views;
    if views.leader.is_none() {
        return views.census.as_ref().map(|census| census.iter().copied().collect());
    }
    let followers = poll.reports.iter().filter(|(_, report)| report.status.views.leader == views.leader);
    Some(followers.map(|(&id, _)| id).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_start_is_forced_while_an_older_release_answers() {
        let (old, new) = (Format(Format::FIXES.0 - 1), Format::FIXES);
        let check = |formats: [Format; 3]| refuse_older_releases((0..).map(NodeId).zip(formats));
        assert!(check([old; 3]).is_err() && check([new; 3]).is_ok());
        let refusal = check([new, old, new]).unwrap_err().to_string();
        assert!(refusal.contains("first give node 1 this release"), "{refusal}");
    }

    #[test]
    fn nor_beside_a_hung_disk() {
        let mut status = Status::default();
        assert!(refuse_hung_disks(&[&status], &[status.id]).is_ok());
        status.views.disk_hangs = true;
        assert!(refuse_hung_disks(&[&status], &[status.id]).is_err());
    }

    #[test]
    fn nor_if_an_earlier_command_would_drop_a_log_that_it_counts_on() {
        let mut status = Status::default();
        let is_refused = |status: &Status| refuse_unannounced_loss(&[status], &[NodeId(2)]).is_err();
        (status.views.leader, status.views.written_off) = (Some(status.id), vec![NodeId(2)]);
        status.views.format = Some(Format::OLDEST);
        assert!(is_refused(&status));
        status.views.format = Some(Format::FIXES);
        assert!(!is_refused(&status));
        status.views.is_ahead_of_forced_start = true;
        assert!(is_refused(&status));
    }

    #[test]
    fn a_node_that_keeps_out_of_a_forced_start_is_given_no_order() {
        let is_chosen = |status: &Status| {
            let report = crate::monitor::NodeReport {
                pid: 0,
                build: String::new(),
                newest_format: Format::NEWEST,
                status: status.clone(),
                restore_is_unfinished: None,
                refusal: None,
                seconds: Vec::new(),
                slowest_lately: None,
            };
            let poll = ClusterPoll { reports: [(status.id, report)].into(), silent: [].into(), view: None };
            can_coordinate(&poll, status.id)
        };
        let mut status = Status::default();
        assert!(is_chosen(&status));
        status.views.is_ahead_of_forced_start = true;
        assert!(!is_chosen(&status));
    }
}

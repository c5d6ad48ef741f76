//! Choosing the node that is told to start a cluster. It starts with those that it hears, so that decides.

use super::Cluster;
use crate::monitor::ClusterPoll;
use anyhow::Result;
use harbor::NodeId;
use harbor::internal::Command;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// Nodes take a census one at a time, since it goes to everybody.
const CENSUS_TIME: Duration = Duration::from_secs(3);
const SEARCH_TIME: Duration = Duration::from_secs(30);

impl Cluster {
    /// A node that hears all that answer, or else the one that hears the most. `None` if there is nobody to ask.
    pub(super) fn choose_coordinator(&self) -> Result<Option<NodeId>> {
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
            let Some((node, heard)) = &best else { return Ok(None) };

            let is_majority = 2 * heard.len() > members;
            let hears_all = waiting.is_subset(heard) && (is_majority || start.elapsed() > CENSUS_TIME);
            let is_due = asked_at.is_none_or(|at| at.elapsed() > CENSUS_TIME);
            let mut unasked = Vec::from_iter(waiting.difference(&asked).copied());
            if hears_all || is_majority && is_due && unasked.is_empty() || start.elapsed() > SEARCH_TIME {
                return Ok(Some(*node));
            }
            if is_due {
                if unasked.is_empty() {
                    (asked, unasked) = (BTreeSet::new(), Vec::from_iter(waiting.clone()));
                }
                // At random, so that a second run tries others.
                if let Some(next) = fastrand::choice(unasked) {
                    asked.insert(next);
                    asked_at = self.give(next, &Command::WriteOff(Vec::new()))?.then(Instant::now);
                }
            }
            std::thread::sleep(Duration::from_millis(50 + nodes.len() as u64));
        }
    }
}

pub(super) fn can_coordinate(poll: &ClusterPoll, node: NodeId) -> bool {
    // One that was evicted while it was cut off does not know that.
    let is_removed =
        poll.reports.values().any(|report| report.status.views.membership.removed.contains(&node));
    let views = poll.reports.get(&node).map(|report| &report.status.views);
    !is_removed && views.is_some_and(|views| !views.cannot_coordinate)
}

/// Those in its census, or if it has a leader, those that have the same.
fn heard_by(poll: &ClusterPoll, node: NodeId) -> Option<BTreeSet<NodeId>> {
    let views = &poll.reports.get(&node)?.status.views;
    if views.leader.is_none() {
        return Some(views.census.iter().copied().collect());
    }
    let followers = poll.reports.iter().filter(|(_, report)| report.status.views.leader == views.leader);
    Some(followers.map(|(&id, _)| id).collect())
}

//! Why a change of members waits, or is refused.

use super::{ClusterPoll, NodeStatus, Problem, State};
use crate::NodeId;
use crate::http::words::{self, count};
use harbor_core::inspect::ViewStatus;
use std::collections::BTreeSet;

/// Why a cluster of these `members` may not take the `joiners` without the operator's word, as one node's `views` has it.
pub fn refusal_to_grow(views: &ViewStatus, members: &[NodeId], joiners: &[NodeId]) -> Option<String> {
    let is_new = |id: &&NodeId| !members.contains(id) && !views.membership.removed.contains(id);
    let new = BTreeSet::from_iter(joiners.iter().chain(&views.membership.joining).filter(is_new).copied());
    let size = members.iter().filter(|id| !views.membership.leaving.contains(id)).count() + new.len();
    let (most, fewest) = (views.growth.most_members(members.len()), views.growth.fewest);
    (size > most && !new.is_subset(&views.growth.vouched_for)).then(|| {
        format!(
            "the cluster may grow to {most} nodes, and not to {size}. It may once have been able to start on {}, \
             and old copies of so few disks could start a second cluster. Destroy every snapshot or copy of a data \
             directory, and make none until the new nodes have joined. Files from `harbor backup` may stay",
            count(fewest, "node")
        )
    })
}

impl ClusterPoll {
    pub fn leaders_views(&self) -> Option<&ViewStatus> {
        Some(&self.reports.get(&self.leader()?)?.status.views)
    }
}

pub(super) fn obstacle(poll: &ClusterPoll, nodes: &[NodeStatus]) -> Option<Problem> {
    let views = poll.leaders_views().filter(|views| !views.membership.joining.is_empty())?;
    let members = nodes.iter().filter(|node| node.member);
    let is_awaited =
        |node: &&NodeStatus| node.state == State::Down && views.growth.unaware.contains(&node.id);
    let awaited = Vec::from_iter(members.clone().filter(is_awaited).map(|node| node.id));
    let (what, advice) = match refusal_to_grow(views, &Vec::from_iter(members.map(|node| node.id)), &[]) {
        Some(refusal) => (refusal, "Then run `harbor cluster add --old-copies-destroyed`."),
        None if awaited.is_empty() => return None,
        None => (
            format!("every member must store the order first, and not all have: {}", words::nodes(awaited)),
            "They join once each of those is back, or is no member any more.",
        ),
    };
    let what = format!("Not let in yet, {}: {what}.", words::nodes(views.membership.joining.clone()));
    Some(Problem { what, advice: Some(advice.into()) })
}

/// The order outlasts the command that gave it.
pub(super) fn stored_removal(poll: &ClusterPoll) -> Option<Problem> {
    let leaving = Some(poll.leaders_views()?.membership.leaving.clone()).filter(|nodes| !nodes.is_empty())?;
    Some(Problem {
        what: format!("To be removed, and still needed: {}.", words::nodes(leaving)),
        advice: Some("That happens by itself, once enough of the others are up.".into()),
    })
}

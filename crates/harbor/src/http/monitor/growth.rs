//! Why a change of members waits, or is refused.

use super::{ClusterPoll, NodeStatus, Problem, State};
use crate::http::words::{self, count};
use crate::{Config, NodeId};
use harbor_core::inspect::ViewStatus;
use harbor_core::quorum::most_members;
use std::collections::BTreeSet;

const DESTROY: &str = "Destroy every snapshot or copy of a data directory, and make none until the members have changed. \
                       Files from `harbor backup` may stay";

/// Why a cluster of these `members` may not take the `joiners` without the operator's word, as one node's `views` has it.
pub fn refusal_to_grow(views: &ViewStatus, members: &[NodeId], joiners: &[NodeId]) -> Option<String> {
    let is_new = |id: &&NodeId| !members.contains(id) && !views.membership.removed.contains(id);
    let new = BTreeSet::from_iter(joiners.iter().chain(&views.membership.joining).filter(is_new).copied());
    let (members, mut next) = staying(views, members, &[]);
    next.extend(&new);
    // Joiners may come one by one, so each needs the word. An order without it takes it back.
    let mut growth = views.growth.clone();
    growth
        .vouched_for
        .retain(|_| new.is_subset(&views.growth.vouched_for) && !joiners.iter().any(|id| new.contains(id)));
    (!growth.allows(&members, &next)).then(|| {
        let fewest = growth.veterans.after(&members, &next).fewest();
        match members.is_subset(&next) {
            true => format!(
                "the cluster may grow to {} nodes, and not to {}. Old copies of the disks of {} could then start a \
                 second cluster. {DESTROY}",
                most_members(fewest).max(members.len()),
                next.len(),
                count(fewest, "member")
            ),
            false => too_few_stay(),
        }
    })
}

/// The same for removing the `leavers`.
pub fn refusal_to_remove(views: &ViewStatus, members: &[NodeId], leavers: &[NodeId]) -> Option<String> {
    let (members, next) = staying(views, members, leavers);
    let mut growth = views.growth.clone();
    growth.vouched_for.retain(|id| !leavers.contains(id));
    (leavers.iter().any(|id| members.contains(id)) && !growth.allows(&members, &next)).then(too_few_stay)
}

/// The members, and those of them that stay.
fn staying(
    views: &ViewStatus,
    members: &[NodeId],
    leavers: &[NodeId],
) -> (BTreeSet<NodeId>, BTreeSet<NodeId>) {
    let stays = |id: &NodeId| !views.membership.leaving.contains(id) && !leavers.contains(id);
    (members.iter().copied().collect(), members.iter().copied().filter(stays).collect())
}

fn too_few_stay() -> String {
    format!(
        "so few of the earlier members would stay that old copies of their disks, and of those of removed nodes, could \
         start a second cluster. {DESTROY}"
    )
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
    let views = poll.leaders_views().filter(|views| !views.membership.leaving.is_empty())?;
    let leaving = &views.membership.leaving;
    let (members, next) = staying(views, &views.membership.members, &[]);
    let advice = match views.growth.allows(&members, &next) {
        false => format!("But {}. Then give the command again, with --old-copies-destroyed.", too_few_stay()),
        true => "That happens by itself, once enough of the others are up and have room. `harbor cluster remove --cancel` \
                 takes the order back.".into(),
    };
    let what = format!("To be removed, and still needed: {}.", words::nodes(leaving.clone()));
    Some(Problem { what, advice: Some(advice) })
}

pub(super) fn stored_word(poll: &ClusterPoll) -> Option<Problem> {
    let growth = &poll.leaders_views()?.growth;
    let nodes = words::nodes(Vec::from_iter(growth.vouched_for.iter().copied()));
    (!growth.vouched_for.is_empty()).then(|| Problem {
        what: format!("Your word that old copies are destroyed still holds, for {nodes}."),
        advice: Some("Make no snapshot or copy of a data directory meanwhile.".into()),
    })
}

/// The leader passes over such a member in silence.
pub(super) fn kept_from_eviction(
    poll: &ClusterPoll,
    config: &Config,
    nodes: &[NodeStatus],
) -> Option<Problem> {
    let views =
        poll.leaders_views().filter(|_| config.settings.evict_after_s.is_some() && poll.serves(nodes))?;
    let down = nodes.iter().filter(|node| node.state == State::Down).map(|node| node.id);
    let kept = Vec::from_iter(
        down.filter(|&id| refusal_to_remove(views, &views.membership.members, &[id]).is_some()),
    );
    (!kept.is_empty()).then(|| Problem {
        what: format!("Will not be evicted, {}: {}.", words::nodes(kept), too_few_stay()),
        advice: Some("Only then can it be removed, with --old-copies-destroyed.".into()),
    })
}

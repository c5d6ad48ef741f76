//! Partial partitions: who reaches whom, and so who may hold a role.
//!
//! The leader sees only its own links. So before it assigns on complaints, or merely to improve a view, it
//! takes a *connectivity probe*: a sample of the members all call each other. If any link is dead, **roles go
//! only to nodes that reach everybody.** Then any layout works, and the leader, who has heard from them all,
//! always qualifies.
//!
//! It also probes while a recovery waits for absentees. They may be cut off from their hubs, which the next
//! view mends; or from the leader, and then the connectivity matrix names the node that is best placed to
//! lead. It does the same in a live view, for a member that only its followers hear. And it probes for a member that says that
//! its hub is silent. `journal/partial-partitions.md` has the reasons.
//!
//! Once a view has stalled, the calls go on the data lane too, and show who is [sick](super::sick_nodes).

use super::detector::{FailureDetector, Peer};
use super::sick_nodes;
use crate::types::Rare;
use crate::types::messages::{ClusterState, ControlMessage, Reach};
use crate::types::view::Reason;
use crate::types::{NodeId, Time};
use crate::views::context::ControlContext;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// Beside the role holders, one to two times this many members are sampled, or all if there are no more.
const SAMPLE: usize = 32;

type Nodes = BTreeSet<NodeId>;

#[derive(Default)]
pub(super) struct ConnectivityMatrix {
    probe: Option<ConnectivityProbe>,
    /// When the last complete connectivity probe began.
    probed: Option<Time>,
    /// `None` if that found every link alive.
    trouble: Option<LinkTrouble>,
    /// What each node reported in it.
    reaches: BTreeMap<NodeId, Reach>,
    /// Since when the leader has known that the view's recovery waits for absentees, or that a member is stranded.
    pub absentees_since: Option<Time>,
    /// Whether the last connectivity probe found members that the current view leaves out, and another would
    /// serve.
    pub has_strays: bool,
    /// Members that have said that their hubs are silent, since the last connectivity probe began.
    complainants: Nodes,
    /// Whether somebody has complained of the view's data links.
    pub doubts_data: bool,
    pub sick: Nodes,
}

struct ConnectivityProbe {
    nonce: u64,
    began: Time,
    /// How long each node waits for its replies.
    wait: Duration,
    /// Who is asked to call, and whom they call: each other, and perhaps absentees.
    sample: Nodes,
    called: Arc<Nodes>,
    tests_data: bool,
    ask_at: Time,
    reaches: BTreeMap<NodeId, Reach>,
}

#[derive(Debug, PartialEq)]
struct LinkTrouble {
    /// They reach everybody who is not given up.
    fit: Nodes,
    unfit: Nodes,
    given_up: Nodes,
}

impl ConnectivityMatrix {
    pub fn is_clear(&self) -> bool {
        self.trouble.is_none()
    }

    /// On either lane.
    pub fn has_dead_links(&self) -> bool {
        !self.is_clear() || !self.sick.is_empty()
    }

    pub fn is_probing(&self) -> bool {
        self.probe.is_some()
    }

    /// The next connectivity probe comes soon, and includes that member.
    pub fn suspect(&mut self, member: NodeId) {
        if self.complainants.len() < SAMPLE {
            self.complainants.insert(member);
        }
    }

    pub fn allows(&self, node: NodeId) -> bool {
        self.trouble.as_ref().is_none_or(|trouble| trouble.fit.contains(&node))
    }

    /// A recovery that waits is suspect if any role holder has dead links; a view that has opened, only if a
    /// member cannot reach its hub.
    fn finds_strays(&self, me: NodeId, state: &ClusterState) -> bool {
        let (Some(trouble), Some(placement)) = (&self.trouble, state.placement()) else { return false };
        let is_unfit = |holder: NodeId| holder != me && trouble.unfit.contains(&holder);
        if !state.is_live() {
            return self.shows_absentees() && placement.holders.keys().copied().any(is_unfit);
        }
        placement.cells.iter().filter(|cell| is_unfit(cell.hub)).any(|cell| {
            let mut kept = cell.members.iter().filter(|member| !trouble.given_up.contains(member));
            kept.any(|&member| are_parted(&self.reaches, member, cell.hub))
        })
    }

    /// Whether recovery waits for absentees, and the last connectivity probe called them.
    pub fn shows_absentees(&self) -> bool {
        self.absentees_since.is_some_and(|since| self.probed >= Some(since))
    }

    /// Greater for a node that, as the leader, would give that recovery more of the reports that it waits
    /// for.
    pub fn placing(&self, node: NodeId) -> Option<impl Ord> {
        let reach = self.reaches.get(&node).filter(|_| self.shows_absentees())?;
        Some((reach.caught_up, Reverse(reach.unheard.len())))
    }

    /// How many of the members that are `up` would reach their hubs.
    pub fn within_reach(&self, up: usize) -> usize {
        let Some(LinkTrouble { fit, unfit, given_up }) = &self.trouble else { return up };
        up - up * given_up.len() / (fit.len() + unfit.len())
    }

    /// Whether it shows the links as they have been `since` then. If not, it starts a new probe.
    pub fn update(
        &mut self,
        cx: &mut ControlContext,
        state: &ClusterState,
        detector: &FailureDetector,
        since: Time,
    ) -> bool {
        let is_fresh = self.probed >= Some(since);
        if !is_fresh && self.probe.as_ref().is_none_or(|probe| probe.began < since) {
            self.begin(cx, state, detector);
        }
        is_fresh
    }

    /// Those who lag get no role anyway, and their links would only seem dead.
    fn begin(&mut self, cx: &mut ControlContext, state: &ClusterState, detector: &FailureDetector) {
        cx.node.reached(Rare::TookConnectivityProbe);
        let members = state.view_members();
        let spread = spread_over(members.iter().map(|member| member.id).collect());
        let holders = state.placement().into_iter().flat_map(|placement| placement.holders.keys().copied());
        let suspects = self.trouble.iter().flat_map(|trouble| trouble.unfit.iter().copied());
        let suspects =
            suspects.chain(std::mem::take(&mut self.complainants)).chain(self.sick.iter().copied());
        let answers = |node: &NodeId| {
            detector.peers.get(node).is_some_and(Peer::is_up) && !detector.seems_to_lag(*node, cx.timeouts)
        };
        let sample: Nodes =
            spread.chain(holders).chain(suspects).filter(answers).chain([cx.node.me]).collect();
        let mut called = sample.clone();
        if self.absentees_since.is_some() {
            called
                .extend(spread_over(detector.peers.keys().copied().filter(|node| !answers(node)).collect()));
        }
        // A call may first have to open a link, and on a busy node each step of that is slow.
        let slowest =
            sample.iter().filter_map(|node| detector.peers.get(node)).map(|peer| peer.slowest).max();
        let wait = cx.timeouts.timeout + 4 * slowest.unwrap_or_default().min(cx.timeouts.timeout);
        let (nonce, began, called) = (cx.node.rng.u64(1..), cx.now, Arc::new(called));
        // A new leader knows of its predecessor's findings only by the view's reason.
        let avoids_links = state.placement().is_some_and(|view| view.reason == Reason::DeadLinks);
        let tests_data = self.doubts_data || avoids_links || !self.sick.is_empty();
        let probe = ConnectivityProbe {
            nonce,
            began,
            wait,
            sample,
            called,
            tests_data,
            ask_at: began,
            reaches: BTreeMap::new(),
        };
        self.probe.insert(probe).ask(cx);
    }

    /// Returns whether that was the last result.
    pub fn hear(&mut self, from: NodeId, nonce: u64, reach: Reach) -> bool {
        let asked = |probe: &&mut ConnectivityProbe| probe.nonce == nonce && probe.sample.contains(&from);
        self.probe.as_mut().filter(asked).is_some_and(|probe| {
            probe.reaches.insert(from, reach);
            probe.awaited().next().is_none()
        })
    }

    /// Returns whether a connectivity probe has just ended. LinkTrouble and absentees are looked at again after
    /// each calm period.
    pub fn tick(
        &mut self,
        cx: &mut ControlContext,
        state: &ClusterState,
        detector: &FailureDetector,
    ) -> bool {
        let is_gone = |node: &NodeId| detector.peers.get(node).is_none_or(Peer::is_down);
        let is_over = |probe: &mut ConnectivityProbe| {
            probe.awaited().all(|node| is_gone(&node)) || cx.now - probe.began >= 2 * probe.wait
        };
        if let Some(probe) = self.probe.take_if(is_over) {
            self.trouble =
                LinkTrouble::find(&probe.reaches, may_give_up(state, detector, probe.reaches.len()));
            self.sick = sick_nodes::find(&probe.reaches, |node| (state.is_member(node), node == cx.node.me));
            (self.probed, self.reaches) = (Some(probe.began), probe.reaches);
            self.has_strays = self.finds_strays(cx.node.me, state);
            if self.has_dead_links() {
                cx.node.reached(Rare::ConnectivityProbeFoundDeadLinks);
            }
            return true;
        }
        if let Some(since) = self.absentees_since {
            self.update(cx, state, detector, since);
        }
        let is_uneasy = self.has_dead_links() || self.absentees_since.is_some();
        let is_wanted =
            !self.complainants.is_empty() && self.probed.is_none_or(|at| cx.now - at >= cx.timeouts.calm / 2);
        match &mut self.probe {
            Some(probe) if cx.now >= probe.ask_at => probe.ask(cx),
            None if is_wanted => self.begin(cx, state, detector),
            None if is_uneasy && self.probed.is_some_and(|at| cx.now - at >= cx.timeouts.calm) => {
                self.begin(cx, state, detector)
            }
            _ => {}
        }
        false
    }
}

/// A link is dead if *both* ends say so: a node that was merely busy is missed, but misses nobody.
fn are_parted(reaches: &BTreeMap<NodeId, Reach>, a: NodeId, b: NodeId) -> bool {
    let misses = |a: NodeId, b: NodeId| reaches.get(&a).is_some_and(|reach| reach.unheard.contains(&b));
    misses(a, b) && misses(b, a)
}

fn spread_over(nodes: Vec<NodeId>) -> impl Iterator<Item = NodeId> {
    let step = (nodes.len() / SAMPLE).max(1);
    nodes.into_iter().step_by(step)
}

/// How many of the `sampled` may be left out as cut off. Half the margin over a majority is kept for nodes
/// that are up, but not caught up. After a view that never went live, none: recovery may need them all.
fn may_give_up(state: &ClusterState, detector: &FailureDetector, sampled: usize) -> usize {
    let (up, majority) = (detector.count_up(state.view_members()), state.view_members().len() / 2 + 1);
    if state.is_live() { sampled * up.saturating_sub(majority) / (2 * up).max(1) } else { 0 }
}

impl ConnectivityProbe {
    fn ask(&mut self, cx: &mut ControlContext) {
        self.ask_at = cx.now + cx.timeouts.grace;
        for node in self.awaited() {
            cx.send(
                node,
                ControlMessage::ProbeConnectivity {
                    nonce: self.nonce,
                    wait: self.wait,
                    nodes: self.called.clone(),
                    tests_data: self.tests_data,
                },
            );
        }
    }

    fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.sample.iter().copied().filter(|node| !self.reaches.contains_key(node))
    }
}

impl LinkTrouble {
    /// One node that reaches hardly anybody would leave no other fit. So those that miss over two thirds are
    /// given up as cut off, if they are few enough.
    fn find(reaches: &BTreeMap<NodeId, Reach>, may_give_up: usize) -> Option<LinkTrouble> {
        let parted_from =
            |a: NodeId| reaches[&a].unheard.iter().copied().filter(move |&b| are_parted(reaches, a, b));
        let nodes = || reaches.keys().copied();
        nodes().flat_map(parted_from).next()?;
        let mut given_up: Nodes =
            nodes().filter(|&a| 3 * parted_from(a).count() > 2 * (reaches.len() - 1)).collect();
        if given_up.len() > may_give_up {
            given_up.clear();
        }
        let (fit, unfit) =
            nodes().partition(|&a| !given_up.contains(&a) && parted_from(a).all(|b| given_up.contains(&b)));
        Some(LinkTrouble { fit, unfit, given_up })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of nine nodes, if the first misses the second wherever `misses` says so.
    fn fit(may_give_up: usize, misses: impl Fn(u16, u16) -> bool) -> Option<Vec<u16>> {
        let missed_by = |a| (0..9).filter(|&b| a != b && misses(a, b)).map(NodeId).collect();
        let reach = |a| Reach { unheard: missed_by(a), ..Reach::default() };
        let trouble = LinkTrouble::find(&(0..9).map(|a| (NodeId(a), reach(a))).collect(), may_give_up)?;
        Some(trouble.fit.iter().map(|node| node.0).collect())
    }

    #[test]
    fn a_node_that_answers_late_is_no_trouble() {
        assert_eq!(fit(4, |_, b| b == 3), None);
    }

    #[test]
    fn only_those_between_two_groups_are_fit() {
        assert_eq!(fit(4, |a, b| a.min(b) > 1 && a % 2 != b % 2), Some(vec![0, 1]));
    }

    #[test]
    fn a_node_that_reaches_only_the_leader_is_given_up_unless_the_majority_needs_it() {
        let misses = |a: u16, b: u16| a.min(b) > 0 && a.max(b) == 8;
        assert_eq!((fit(1, misses), fit(0, misses)), (Some(Vec::from_iter(0..8)), Some(vec![0])));
    }
}

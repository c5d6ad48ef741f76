//! Everybody waits for a role holder, so one that is much slower than its peers hands its roles over.
//!
//! But a node may be slow because of its role, and then its successor would be too. So it is compared with the
//! other role holders as well as with all nodes, and each handover that does not help puts the next one off for
//! twice as long. `journal/slow-holders.md` has the measurements.

use super::detector::FailureDetector;
use super::lag::{SUSPICION, VERDICT};
use crate::types::messages::ClusterState;
use crate::types::view::Placement;
use crate::types::{NodeId, Time};
use crate::views::context::ControlContext;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const MOST_DOUBLINGS: u32 = 4;
/// Without its role a node may look quick at once. So a preferred one gets it back only after so many calm periods.
const OUT_OF_FAVOUR: u32 = 8;

#[derive(Default)]
pub(super) struct SlowHolders {
    /// Since the role holders were last all quick for a while.
    handovers: u32,
    not_before: Time,
    last_seen: Time,
    /// Preferred nodes that have had to hand over: how often, and until when they count as any other.
    out_of_favour: BTreeMap<NodeId, (u32, Time)>,
}

impl SlowHolders {
    pub fn should_end_view(
        &mut self,
        cx: &ControlContext,
        placement: &Placement,
        detector: &FailureDetector,
        live_since: Option<Time>,
    ) -> bool {
        // A recovery keeps role holders busy.
        if live_since.is_none_or(|since| cx.now - since < cx.timeouts.lag_period * VERDICT as u32) {
            return false;
        }
        let limit = limit(cx, placement, detector);
        if !placement.needed().any(|holder| is_slow(cx, detector, holder, limit, VERDICT)) {
            return false;
        }
        if cx.now - std::mem::replace(&mut self.last_seen, cx.now) > 2 * cx.timeouts.calm {
            (self.handovers, self.not_before) = (0, cx.now);
        }
        cx.now >= self.not_before
    }

    /// The nodes that say that they should hold roles, but for those that were lately too slow.
    pub fn preferred(&self, now: Time, detector: &FailureDetector) -> BTreeSet<NodeId> {
        let asking = detector.peers.iter().filter(|(_, peer)| peer.prefers_roles).map(|(&node, _)| node);
        asking.filter(|node| self.out_of_favour.get(node).is_none_or(|&(_, until)| until <= now)).collect()
    }

    pub fn note_handover(
        &mut self,
        cx: &ControlContext,
        detector: &FailureDetector,
        old: &Placement,
        new: &Placement,
    ) {
        let preferred = self.preferred(cx.now, detector);
        for node in old
            .needed()
            .filter(|node| preferred.contains(node) && !new.holders.contains_key(node))
            .collect::<BTreeSet<_>>()
        {
            let (times, until) = self.out_of_favour.entry(node).or_default();
            (*times, *until) =
                ((*times + 1).min(MOST_DOUBLINGS), cx.now + cx.timeouts.calm * (OUT_OF_FAVOUR << *times));
        }
        self.not_before = cx.now + cx.timeouts.calm * ((1 << self.handovers) - 1);
        self.handovers = (self.handovers + 1).min(MOST_DOUBLINGS);
    }
}

/// A role is harder to get than to keep, or it would go to and fro. And those who are nearly found slow go
/// together with the first, in one view.
pub(super) fn may_hold_role(
    cx: &ControlContext,
    state: &ClusterState,
    detector: &FailureDetector,
) -> impl Fn(NodeId) -> bool {
    let last = state.placement().map(|placement| (placement, limit(cx, placement, detector)));
    move |node| match last {
        Some((placement, limit)) if placement.holders.contains_key(&node) => {
            !state.is_live() || !is_slow(cx, detector, node, limit, VERDICT - 1)
        }
        Some((_, limit)) => !is_slow(cx, detector, node, limit / 2, SUSPICION),
        None => true,
    }
}

/// By how much a role holder may lag: more, if most of its peers do. A few role holders have the other members for peers.
fn limit(cx: &ControlContext, placement: &Placement, detector: &FailureDetector) -> Duration {
    let usual = match placement.cells.len() {
        ..3 => detector.usual_lag(placement.cells.iter().flat_map(|cell| cell.members.iter().copied())),
        _ => detector.usual_lag(placement.needed()),
    };
    (cx.timeouts.holder_lag + 4 * usual).min(cx.timeouts.lag)
}

fn is_slow(
    cx: &ControlContext,
    detector: &FailureDetector,
    node: NodeId,
    limit: Duration,
    periods: usize,
) -> bool {
    detector.lag_of(node, periods) > limit || detector.has_slow_disk(node, periods, cx.timeouts)
}

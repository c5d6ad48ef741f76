//! Everybody waits for a role holder, so one that is much slower than its peers hands its roles over.
//!
//! But a node may be slow because of its role, and then its successor would be too. So it is compared with the
//! other role holders as well as with all nodes, and each handover that does not help puts the next one off for
//! twice as long. `journal/slow-holders.md` has the measurements.

use super::detector::{FailureDetector, Speed};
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
        let judge = Judge::new(cx, placement, detector);
        if placement.needed().all(|holder| judge.verdict(holder) != SpeedVerdict::Slow) {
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

pub(super) fn may_hold_role<'a>(
    cx: &ControlContext,
    state: &'a ClusterState,
    detector: &'a FailureDetector,
) -> impl Fn(NodeId) -> bool + use<'a> {
    let judge = state.placement().map(|placement| Judge::new(cx, placement, detector));
    move |node| {
        judge.as_ref().is_none_or(|judge| {
            let is_recovering = !state.is_live() && judge.placement.holders.contains_key(&node);
            is_recovering || judge.verdict(node) == SpeedVerdict::Quick
        })
    }
}

#[derive(Clone, Copy, PartialEq)]
enum SpeedVerdict {
    Quick,
    /// It ends no view, but has no role in the next. So those who are nearly slow go together with the first.
    Doubtful,
    Slow,
}

/// It goes by the mean wait that a node adds, whatever the pattern. One that never lets up is found out sooner.
struct Judge<'a> {
    placement: &'a Placement,
    detector: &'a FailureDetector,
    /// Those without which the view cannot go on.
    needed: Vec<NodeId>,
    limit: Duration,
    disk_limit: Duration,
    /// In the long run, for the needed nodes and for the rest.
    lasting_limits: [Duration; 2],
}

impl<'a> Judge<'a> {
    fn new(cx: &ControlContext, placement: &'a Placement, detector: &'a FailureDetector) -> Judge<'a> {
        let needed = Vec::from_iter(placement.needed());
        let members = Vec::from_iter(placement.cells.iter().flat_map(|cell| cell.members.iter().copied()));
        // A few role holders have the other members for peers.
        let peers = if placement.cells.len() < 3 { &members } else { &needed };
        // A node may lag more if most of its peers do.
        let limit = |usual: Duration| (cx.timeouts.holder_lag + 4 * usual).min(cx.timeouts.lag);
        Judge {
            limit: limit(detector.usual(peers, |speed| speed.lag.mean())),
            disk_limit: cx.timeouts.lag,
            lasting_limits: [peers, &members].map(|peers| limit(detector.usual(peers, Speed::lasting_lag))),
            placement,
            detector,
            needed,
        }
    }

    /// A role is harder to get than to keep, or it would go to and fro. A standby delays nobody, and is dear to replace.
    fn verdict(&self, node: NodeId) -> SpeedVerdict {
        let Some(speed) = self.detector.peers.get(&node).map(|peer| &peer.speed) else {
            return SpeedVerdict::Quick;
        };
        let lags = |limit, periods| {
            speed.lag.throughout(periods) > limit || speed.disk_lag.throughout(periods) > self.disk_limit
        };
        let [for_needed, for_rest] = self.lasting_limits;
        if lags(self.limit, VERDICT) || self.needed.contains(&node) && speed.lasting_lag() > for_needed {
            return SpeedVerdict::Slow;
        }
        let is_doubtful = match self.placement.holders.contains_key(&node) {
            true => lags(self.limit, VERDICT - 1),
            false => lags(self.limit / 2, SUSPICION) || speed.lasting_lag() > for_rest / 2,
        };
        if is_doubtful { SpeedVerdict::Doubtful } else { SpeedVerdict::Quick }
    }
}

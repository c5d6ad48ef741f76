//! What a change of members waits for, so that its view need neither copy a table nor log the state afresh. That only saves
//! time: the recovery [judges for itself](crate::log), so the wait has an end.

use super::detector::{FailureDetector, standbys_are_warm};
use crate::types::membership::Member;
use crate::types::messages::{ClusterState, ControlMessage};
use crate::types::quorum::{largest_minority, most_absent};
use crate::types::{NodeId, Time};
use crate::views::context::ControlContext;
use std::collections::BTreeSet;
use std::time::Duration;

/// With a greater k, few epochs are on no more disks than a write quorum, and a repair is dear.
const GREATEST_K: usize = 8;
/// Bytes a second. Any copy or repair that gets on at all is quicker.
const LEAST_RATE: u64 = 10 << 20;

#[derive(Default)]
pub(super) struct Preparation {
    /// When it began, and when it was last asked about.
    span: Option<(Time, Time)>,
    needs_spare_disk: bool,
    has_no_gaps: BTreeSet<NodeId>,
    next_call: Time,
}

impl Preparation {
    /// It begins with the first call, and lasts while they keep coming.
    pub fn is_done(
        &mut self,
        cx: &ControlContext,
        state: &ClusterState,
        detector: &FailureDetector,
        next: &[Member],
    ) -> bool {
        let bytes = detector.data_bytes();
        let is_large = bytes > cx.node.settings.limits.segment_bytes;
        let Some(view) = state.placement().filter(|_| state.is_live() && is_large) else { return true };
        if !self.is_on(cx) {
            *self = Preparation::default();
        }
        let began = self.span.map_or(cx.now, |(began, _)| began);
        self.span = Some((began, cx.now));
        self.needs_spare_disk =
            most_absent(next.len()) > largest_minority(next.len()) && view.k <= GREATEST_K;
        let has_gaps = |member: &Member| {
            !self.has_no_gaps.contains(&member.id)
                && detector.peers.get(&member.id).is_some_and(|it| it.is_up())
        };
        let a_home_leaves = view.shards.iter().any(|shard| Member::find(next, shard.home).is_none());
        let waits = self.needs_spare_disk && state.members().iter().any(has_gaps)
            || a_home_leaves && !standbys_are_warm(&detector.peers, state);
        !waits || cx.now - began >= 2 * cx.timeouts.calm + Duration::from_secs(bytes / LEAST_RATE)
    }

    pub fn tick(&mut self, cx: &mut ControlContext, state: &ClusterState) {
        if self.needs_spare_disk && self.is_on(cx) && cx.now >= self.next_call {
            self.next_call = cx.now + cx.timeouts.fast_heartbeat;
            state.members().iter().for_each(|member| cx.send(member.id, ControlMessage::FillGaps));
        }
    }

    pub fn hear_of_no_gaps(&mut self, member: NodeId) {
        self.has_no_gaps.insert(member);
    }

    pub fn is_on(&self, cx: &ControlContext) -> bool {
        self.span.is_some_and(|(_, asked)| cx.now - asked < cx.timeouts.timeout)
    }
}

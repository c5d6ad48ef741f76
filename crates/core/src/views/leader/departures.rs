//! When role holders that are about to stop give up their roles.

use super::detector::{FailureDetector, Standing, standbys_are_warm};
use super::holders::needed;
use crate::types::Time;
use crate::types::messages::ClusterState;
use crate::views::context::ControlContext;

#[derive(Default)]
pub(super) struct Departures {
    since: Option<Time>,
}

impl Departures {
    /// Such a holder still serves. So a view that is opening, or a standby that is copying, is given a little time.
    pub fn are_due(&mut self, cx: &ControlContext, state: &ClusterState, detector: &FailureDetector) -> bool {
        let any_stops = needed(state, detector).any(|(_, peer)| peer.standing == Standing::Retiring);
        let has_heir = detector.count_up(state.view_members()) > 0;
        self.since = (any_stops && has_heir).then(|| self.since.unwrap_or(cx.now));
        self.since.is_some_and(|since| {
            standbys_are_warm(&detector.peers, state) || cx.now - since >= 3 * cx.timeouts.timeout
        })
    }
}

/// Whether a planned view is young, and has yet to open. Whatever else the leader did now would lengthen the pause.
pub(super) fn is_handing_over(cx: &ControlContext, state: &ClusterState, committed_at: Time) -> bool {
    state.placement().is_some_and(|view| view.reason.is_planned())
        && !state.has_recovery_point()
        && cx.now - committed_at < cx.timeouts.timeout
}

//! A node that has restarted is ready only once the next may stop, with no pause for a table.

use super::context::ControlContext;
use crate::types::messages::ClusterState;
use crate::types::{Time, ViewId};

#[derive(Default)]
pub(super) struct StandbyWait {
    pub is_over: bool,
    warm_since: Option<(ViewId, Time)>,
}

impl StandbyWait {
    /// Spread tables must also be back in their places, since each is without a standby while it moves. A node that is
    /// given none in two calm periods has no place.
    pub fn hear(&mut self, cx: &ControlContext, state: &ClusterState, are_warm: bool) {
        let view = state.placement().filter(|_| are_warm);
        self.warm_since.take_if(|(then, _)| view.is_none_or(|view| view.id != *then));
        let Some(view) = view else { return };
        let (_, since) = *self.warm_since.get_or_insert((view.id, cx.now));
        let holds_table =
            view.shards.iter().any(|it| it.home == cx.node.me || it.standby == Some(cx.node.me));
        self.is_over |=
            !view.is_spread() || holds_table && !view.lopsided || cx.now - since >= 2 * cx.timeouts.calm;
    }
}

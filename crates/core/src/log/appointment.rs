//! A member takes up the keeping of its store, and lays it down, as its hub says.

use super::Log;
use super::shared::Keeper;
use crate::context::Context;
use crate::types::NodeId;
use crate::types::messages::{ToFanout, ToKeeper};
use crate::types::recovery_point::RecoveryPoint;

impl Log {
    pub(super) fn obey(&mut self, cx: &mut Context, hub: NodeId, order: ToKeeper) {
        let keeper = self.keeper.as_mut().filter(|keeper| keeper.tenure == order.tenure());
        match (order, keeper) {
            (ToKeeper::Appoint(tenure, dismissed), _) => {
                self.dismiss_keeper();
                let is_its_view = |point: &&RecoveryPoint| point.history.tag().view == tenure.view;
                let point = self.server.recovery_point().filter(is_its_view).filter(|_| cx.store.is_some());
                self.keeper = point.map(|point| Box::new(Keeper::new(cx, hub, tenure, dismissed, point)));
            }
            (ToKeeper::Pack(tenure, pack), keeper) => {
                if !keeper.is_some_and(|keeper| keeper.push(pack)) {
                    cx.send(hub, ToFanout::Resigned(tenure));
                }
            }
            (ToKeeper::Dismiss(_), Some(_)) => self.dismiss_keeper(),
            (ToKeeper::Dismiss(_), None) => {}
        }
    }

    pub(super) fn dismiss_keeper(&mut self) {
        self.old_packs.extend(self.keeper.take().and_then(|keeper| keeper.write_under_way()));
    }
}

//! A member takes up the keeping of its store, and lays it down, as its hub says.

use super::Log;
use super::shared::{Keeper, SpareFiles};
use crate::context::Context;
use crate::types::disk::Tenure;
use crate::types::messages::{ToFanout, ToKeeper};
use crate::types::{Epoch, NodeId};

/// What a member has between its tenures.
#[derive(Default)]
pub(super) struct Candidacy {
    /// From a hub that has heard before this member that the view is live.
    early: Option<Appointment>,
    spares: SpareFiles,
}

impl Candidacy {
    pub fn prepared(&self) -> Option<Tenure> {
        self.spares.prepared()
    }
}

struct Appointment {
    hub: NodeId,
    tenure: Tenure,
    dismissed: Vec<(Tenure, Epoch)>,
    expects_packs: bool,
}

impl Log {
    pub(super) fn obey(&mut self, cx: &mut Context, hub: NodeId, order: ToKeeper) {
        let keeper = self.keeper.as_mut().filter(|keeper| keeper.tenure == order.tenure());
        match (order, keeper) {
            (ToKeeper::Appoint { tenure, dismissed, expects_packs }, _) => {
                self.dismiss_keeper();
                self.candidacy.early =
                    cx.store.map(|_| Appointment { hub, tenure, dismissed, expects_packs });
                self.take_up_keeping(cx);
            }
            (ToKeeper::Pack(tenure, pack), keeper) => {
                if !keeper.is_some_and(|keeper| keeper.push(pack)) {
                    cx.send(hub, ToFanout::Resigned { tenure, lacks_room: false });
                }
            }
            (ToKeeper::Trim { progress, is_short_of_room, .. }, keeper) => {
                keeper.into_iter().for_each(|it| it.trim(progress, is_short_of_room))
            }
            (ToKeeper::Dismiss(_), Some(_)) => self.dismiss_keeper(),
            (ToKeeper::Dismiss(tenure), None) => _ = self.candidacy.early.take_if(|it| it.tenure == tenure),
        }
    }

    /// If it has been appointed, and the view is live.
    pub(super) fn take_up_keeping(&mut self, cx: &mut Context) {
        let Some(point) = self.server.recovery_point() else { return };
        if let Some(Appointment { hub, tenure, dismissed, expects_packs }) =
            self.candidacy.early.take_if(|it| it.tenure.view == point.history.tag().view)
        {
            let spares = std::mem::take(&mut self.candidacy.spares);
            self.keeper =
                Some(Box::new(Keeper::new(cx, hub, tenure, dismissed, point, spares, expects_packs)));
        }
    }

    pub(super) fn dismiss_keeper(&mut self) {
        self.candidacy.early = None;
        if let Some(keeper) = self.keeper.take() {
            self.old_packs.extend(keeper.write_under_way());
            self.candidacy.spares = keeper.into_spares();
        }
    }
}

//! A plan from the hubs' words alone, where the last view has left nothing to recover.
//!
//! An epoch needs a block of every hub's, and a roll call the answer of every hub. So once one hub has left the view,
//! no epoch after the last that it closed can reach any disk, and no later read is acknowledged. If that epoch is
//! durable, every recovery will find that the log ends there, whatever the members hold or have sealed.
//! `tests/model/handover.rs` checks that.

use super::rewrite;
use crate::context::Context;
use crate::log::Log;
use crate::log::replica::Replicas;
use crate::types::messages::{Parting, Plan, ToRoot};
use crate::types::planted::Bug;
use crate::types::quorum::has_ended_cleanly;
use crate::types::recovery_point::{ENDLESS, Progress, before};
use crate::types::view::View;
use crate::types::{Epoch, NodeId};
use std::collections::BTreeMap;

impl Log {
    /// On a hub: whether all the epochs that it has closed are durable and applied.
    pub fn is_drained(&self) -> bool {
        self.writer().and_then(|writer| writer.epochs()).is_some_and(|epochs| epochs.applied >= epochs.closed)
    }

    /// On a hub: whether a member that answers, or a keeper, is still writing.
    pub fn is_cell_writing(&self) -> bool {
        self.writer().is_some_and(|writer| writer.fanout.is_writing())
    }
}

/// On the root.
#[derive(Default)]
pub(super) struct Partings(BTreeMap<NodeId, Parting>);

impl Partings {
    pub fn add(&mut self, from: NodeId, parting: Parting) {
        self.0.insert(from, parting);
    }

    /// `None` if the members' reports are needed, as far as it knows yet.
    pub fn plan(&self, cx: &Context, view: &View) -> Option<Plan> {
        let previous = view.previous.as_ref().filter(|_| may_need_no_reports(view))?;
        let reach = view.hubs().try_fold(ENDLESS, |least, hub| Some(least.min(self.0.get(&hub)?.reach?)))?;
        let mut progress = previous.progress();
        let told = self.0.values().map(|parting| parting.progress);
        told.filter(|it| it.log_id == previous.history.log_id).for_each(|it| progress.merge(it));
        let Progress { log_start, durable, .. } = progress;
        let closed = self.0.values().filter_map(|parting| parting.closed).min()?;
        let is_clean = has_ended_cleanly(closed.0, durable.0) || cx.planted(Bug::TakeAnyEndForClean);
        let sources = view
            .shards
            .iter()
            .enumerate()
            .map(|(shard, it)| Some(vec![((shard, view.shards.len()), it.home)]))
            .collect();
        (is_clean && reach >= durable).then_some(Plan {
            log_start,
            durable,
            last: durable,
            sources,
            rewrite: false,
        })
    }
}

/// As a node enters `view`. It has `closed` the epochs through that one, if it was a hub of the last view that went live.
pub(in crate::log) fn tell_root(
    cx: &mut Context,
    view: &View,
    replicas: &Replicas,
    closed: Option<Epoch>,
    progress: Progress,
) {
    let Some(previous) = view.previous.as_ref().filter(|_| may_need_no_reports(view)) else { return };
    if closed.is_some() || view.is_hub(cx.me) {
        let mut own = (0..view.shards.len()).filter(|&shard| view.shards[shard].home == cx.me);
        let reach = own.try_fold(ENDLESS, |least, shard| {
            let table = replicas.get(shard, view.shards.len())?;
            let is_usable = table.is_complete() && table.log_id == previous.history.log_id;
            is_usable.then(|| least.min(before(table.next_epoch())))
        });
        cx.send_now(view.root, ToRoot::Parting(Box::new(Parting { closed, progress, reach })));
    }
}

/// After a failure the reports also show whether enough disks are left. New members must show that they store.
fn may_need_no_reports(view: &View) -> bool {
    let follows_live_view = view.previous.as_ref().is_some_and(|previous| previous.views_since(view.id) == 1);
    view.reason.is_planned() && follows_live_view && !rewrite::is_possible(view)
}

//! Checks the first promise without waiting for the very disks to fail that would break it.

use crate::{Body, World};
use harbor_core::Epoch;
use harbor_core::inspect::Holdings;

pub(super) fn durable(world: &World<impl Body>) -> Epoch {
    let members = world.view().into_iter().flat_map(|view| &view.members);
    members.filter_map(|member| Some(world.node(member.id)?.status().log.watermark)).max().unwrap_or_default()
}

/// Call it when every member that is up says that it is caught up. Each `durable` epoch that the log still
/// needs must then be on so many of them that k remain, whichever minority is lost, and in an even cluster
/// whichever other member is missing. Each disk is read as a start would, since its member may be mistaken.
pub(super) fn check(world: &World<impl Body>, durable: Epoch) {
    let view = world.view().expect("a cluster that has settled has a view");
    let nodes = Vec::from_iter(view.members.iter().filter_map(|member| world.node(member.id)));
    let may_yet_fail = (view.members.len() / 2).saturating_sub(view.members.len() - nodes.len());
    let holdings: Vec<Holdings> =
        view.members.iter().filter_map(|member| world.holdings_after_start(member.id)).collect();
    let log_start = holdings.iter().map(|held| held.log_start).max().unwrap_or_default();
    for epoch in (log_start.0..=durable.0).map(Epoch) {
        let copies = Vec::from_iter(holdings.iter().filter_map(|held| held.epochs.get(&epoch)));
        let needed = copies.first().map_or(1, |&&k| k) + may_yet_fail;
        assert!(
            copies.len() >= needed,
            "a minority could lose {epoch:?}: it is on {} disks, of {needed} that are needed\n{}",
            copies.len(),
            world.describe()
        );
    }
}

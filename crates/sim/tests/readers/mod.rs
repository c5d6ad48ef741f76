//! Readers, story by story. Where a trap has a planted bug, its story is also told with that.

mod large;
mod mixed;
mod reading_on;
mod roll_calls;
mod snapshots;

use harbor_core::client::Failure;
use harbor_core::planted::Bug;
use harbor_core::{MessageKind, NodeId, Rare, Settings};
use harbor_sim::{Outcome, Setup, Story, ms, reader, txn};

/// Five sites of one cell each. Three cells make an epoch durable, and a link that is held for seconds ends no view.
/// Returns the hubs, with the root last.
fn five_cells(change: impl FnOnce(&mut Settings)) -> (Story, [NodeId; 5]) {
    let story = Story::with(Setup::new(25).spread(5, 1).with(|settings| {
        (settings.max_k, settings.timing.suspect_after) = (Some(2), ms(10_000));
        change(settings);
    }));
    let view = story.view();
    let mut hubs: Vec<_> = view.cells.iter().map(|cell| cell.hub).collect();
    hubs.sort_by_key(|&hub| hub == view.root);
    (story, hubs.try_into().expect("there are five cells"))
}

fn member_of(story: &Story, hub: NodeId) -> NodeId {
    let mut members = story.plain_members().into_iter().chain(story.nodes());
    members.find(|&id| id != hub && story.hub_of(id) == hub).expect("the hub is not alone")
}

/// Cuts off a hub and one of its members. Returns them, and a node of the other side.
fn cut_off_with_a_hub(planted: Option<Bug>) -> (Story, [NodeId; 3]) {
    let mut story = Story::with(Setup::new(5).with(|settings| settings.planted = planted));
    let (hub, member) = story.hub_and_member();
    let other = story.nodes().into_iter().find(|id| ![hub, member].contains(id)).expect("there are five");
    story.commit(hub, txn().set("berth", 1));
    story.run_for(ms(10));
    story.isolate(&[hub, member]);
    (story, [hub, member, other])
}

//! The cluster that the stories of turns and scheduling are set in.

use harbor_core::NodeId;
use harbor_sim::{Setup, Story};

/// Three sites of two cells, each with ten nodes.
pub fn port() -> Setup {
    Setup::new(60).spread(3, 2).with(|settings| settings.cell_size = Some(10))
}

/// The hub of that cell, and some of its members that hold no role.
pub fn cell<const N: usize>(story: &Story, index: usize) -> (NodeId, [NodeId; N]) {
    let hub = story.view().cells[index].hub;
    let mut plain = story.plain_members().into_iter().filter(|&id| story.hub_of(id) == hub);
    (hub, std::array::from_fn(|_| plain.next().expect("the cell has enough plain members")))
}

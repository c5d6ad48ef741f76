//! What a disk held when its process ended. The next process must not call itself caught up with less.

use super::{Body, World};
use harbor_core::inspect::Holdings;
use harbor_core::{Node, NodeId, ViewId};

/// It is good only in its view: a recovery may drop an epoch, or log it again elsewhere.
pub(super) struct Legacy {
    view: ViewId,
    held: Holdings,
}

impl Legacy {
    pub fn of(node: &Node) -> Option<Legacy> {
        let views = node.status().views;
        views.live.then(|| Legacy { view: views.view, held: node.holdings() })
    }
}

impl<B: Body> World<B> {
    pub(super) fn check_legacy(&mut self, id: NodeId) {
        let machine = self.machine_mut(id);
        let Some(node) = machine.process.as_ref().and_then(|process| process.node.as_member()) else {
            return;
        };
        let Some(legacy) = machine.legacy.take_if(|_| node.status().log.caught_up) else { return };
        if node.view().is_some_and(|view| view.id == legacy.view) {
            let holds = node.holdings();
            let mut needed = legacy.held.epochs.range(holds.log_start..).map(|(epoch, _)| epoch);
            let lost = needed.find(|epoch| !holds.epochs.contains_key(epoch));
            assert!(lost.is_none(), "node {id} calls itself caught up, and has lost {lost:?}");
        }
    }
}

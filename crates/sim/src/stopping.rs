//! Nodes that have been asked to end. Each takes the steps of the real driver's graceful shutdown: it
//! says that it is stopping, waits for its open transactions and then for its roles to move, and exits.

use crate::{Body, World};
use harbor_core::views::Command;
use harbor_core::{Node, NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// The real driver's limits on the two steps, with default settings.
const DRAIN_LIMIT: Duration = Duration::from_secs(13);
const HANDOVER_LIMIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Stopping(BTreeMap<NodeId, Leaver>);

struct Leaver {
    has_drained: bool,
    /// Of the present step.
    deadline: Time,
    restarts: bool,
}

impl Stopping {
    pub fn begin(&mut self, world: &mut World<impl Body>, id: NodeId) {
        if world.node(id).is_some_and(hands_over) {
            world.command(id, Command::StepDown);
        }
        let leaver = Leaver { has_drained: false, deadline: world.now() + DRAIN_LIMIT, restarts: false };
        self.0.entry(id).or_insert(leaver).restarts = false;
    }

    /// Such a node takes no new transactions.
    pub fn has(&self, id: NodeId) -> bool {
        self.0.contains_key(&id)
    }

    /// Starts any node as soon as its last process has ended.
    pub fn restart(&mut self, world: &mut World<impl Body>, id: NodeId) {
        match self.0.get_mut(&id) {
            Some(leaver) => leaver.restarts = true,
            None => world.start(id),
        }
    }

    /// Returns whether any are left.
    pub fn tend(&mut self, world: &mut World<impl Body>) -> bool {
        for (id, leaver) in
            self.0.extract_if(.., |&id, leaver| leaver.may_exit(world, id)).collect::<Vec<_>>()
        {
            world.kill(id);
            if leaver.restarts {
                world.start(id);
            }
        }
        !self.0.is_empty()
    }
}

impl Leaver {
    fn may_exit(&mut self, world: &World<impl Body>, id: NodeId) -> bool {
        let Some(node) = world.node(id) else { return true };
        let (views, is_late) = (node.status().views, world.now() >= self.deadline);
        if self.has_drained {
            let is_needed = node.is_leader() || node.view().is_some_and(|view| view.needs(id));
            return is_late || views.live && !is_needed;
        }
        if !is_late && !world.open_txns(id).is_empty() {
            return false;
        }
        let can_hand_over = views.leader.is_some() && hands_over(node);
        if can_hand_over {
            (self.has_drained, self.deadline) = (true, world.now() + HANDOVER_LIMIT);
        }
        !can_hand_over
    }
}

/// With fewer than three members, the rest are no majority.
fn hands_over(node: &Node) -> bool {
    node.view().is_some_and(|view| view.members.len() >= 3)
}

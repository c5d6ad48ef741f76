//! Which nodes keep restarting while a cold start waits, as one does whose disk fails its first write.

use super::context::ControlContext;
use crate::types::messages::Presence;
use crate::types::{Incarnation, NodeId, Time};
use std::collections::BTreeMap;

/// One restart is no loop.
const RESTARTS: u32 = 2;

#[derive(Default)]
pub(super) struct CrashLoops(BTreeMap<NodeId, Process>);

struct Process {
    incarnation: Incarnation,
    first_heard: Time,
    predecessors: u32,
}

impl CrashLoops {
    pub fn note(&mut self, cx: &ControlContext, presence: &Presence) {
        let mut new = Process { incarnation: presence.incarnation, first_heard: cx.now, predecessors: 0 };
        match self.0.get(&presence.member.id) {
            Some(old) if old.incarnation == new.incarnation => return,
            Some(old) => new.predecessors = old.predecessors.saturating_add(1),
            None => {}
        }
        self.0.insert(presence.member.id, new);
    }

    /// A loop is over once a process has lasted.
    pub fn has(&self, cx: &ControlContext, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|process| {
            process.predecessors >= RESTARTS && cx.now - process.first_heard < 2 * cx.timeouts.calm
        })
    }
}

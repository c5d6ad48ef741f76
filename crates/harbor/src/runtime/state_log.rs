//! The lines of a node's log that say what became of it: each view, and each time it starts or stops serving.

use harbor_core::views::View;
use harbor_core::{Node, NodeId};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct StateLog {
    view: Option<Arc<View>>,
    serving: bool,
    /// The node's counts of rare paths, as of the last line.
    rare: BTreeMap<&'static str, u64>,
}

impl StateLog {
    /// Called after every poll, so it only compares, unless something has changed.
    pub fn note(&mut self, node: &Node) {
        let id = |view: &Arc<View>| view.id;
        if node.view().map(id) != self.view.as_ref().map(id) || node.is_serving() != self.serving {
            self.write(node);
        }
    }

    #[cold]
    #[inline(never)]
    fn write(&mut self, node: &Node) {
        if let Some(view) = node.view().filter(|view| self.view.as_ref().is_none_or(|old| old.id != view.id))
        {
            let old = self.view.replace(view.clone());
            let holders = old.iter().flat_map(|old| &old.holders);
            let replaced = holders.filter(|&(id, incarnation)| view.holders.get(id) != Some(incarnation));
            let replaced: Vec<u16> = replaced.map(|(NodeId(id), _)| *id).collect();
            let (members, after) = (view.members.len(), self.rare_since(node));
            tracing::info!(view = view.id.0, reason = ?view.reason, members, k = view.k, ?replaced, ?after, "entered a view");
        }
        if node.is_serving() != self.serving {
            self.serving = !self.serving;
            let after = self.rare_since(node);
            tracing::info!(?after, "{}", if self.serving { "serving" } else { "not serving for now" });
        }
    }

    /// What unusual things have happened here since the last line. On the leader, why it made a new view.
    fn rare_since(&mut self, node: &Node) -> Vec<&'static str> {
        let before = std::mem::replace(&mut self.rare, node.counters().rare.clone());
        self.rare
            .iter()
            .filter(|&(path, count)| before.get(path) != Some(count))
            .map(|(path, _)| *path)
            .collect()
    }
}

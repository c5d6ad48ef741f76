//! Callbacks that follow the node's view, and its duties in that.

use super::workers::WorkerPool;
use harbor_core::views::View;
use harbor_core::{Party, ViewId};
use std::sync::Arc;

/// What a node does beside the roles that its view names.
#[derive(Clone, Copy)]
pub struct Duties {
    pub leads: bool,
    /// It has written to a store in this view.
    pub keeps: bool,
}

type ViewWatcher = Arc<dyn Fn(&View, Duties) + Send + Sync>;

#[derive(Default)]
pub(crate) struct Watchers {
    all: Vec<ViewWatcher>,
    kept_in: Option<ViewId>,
}

impl Watchers {
    pub fn add(&mut self, watcher: ViewWatcher, node: &Party, workers: &mut WorkerPool) {
        self.tell(&watcher, node, workers);
        self.all.push(watcher);
    }

    pub(super) fn view_changed(&self, node: &Party, workers: &mut WorkerPool) {
        self.all.iter().for_each(|watcher| self.tell(watcher, node, workers));
    }

    pub(super) fn note_keeping(&mut self, node: &Party, workers: &mut WorkerPool) {
        let view = node.view().map(|view| view.id);
        if std::mem::replace(&mut self.kept_in, view) != view {
            self.view_changed(node, workers);
        }
    }

    fn tell(&self, watcher: &ViewWatcher, node: &Party, workers: &mut WorkerPool) {
        if let Some(node) = node.as_member()
            && let Some(view) = node.view().cloned()
        {
            let duties = Duties { leads: node.is_leader(), keeps: self.kept_in == Some(view.id) };
            let watcher = watcher.clone();
            workers.call(Box::new(move || watcher(&view, duties)));
        }
    }
}

//! Who follows the node's view, its duties in that, and the letters that it gets.

use super::workers::WorkerPool;
use crate::os::Mutex;
use futures_channel::mpsc;
use harbor_core::feed::Prefixes;
use harbor_core::views::View;
use harbor_core::{NodeId, Party, Value, ViewId};
use std::sync::Arc;

/// Any more are lost.
const WAITING_LETTERS: usize = 256;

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
    letterboxes: Vec<mpsc::Sender<(NodeId, Value)>>,
    pub prefixes: WatchedPrefixes,
}

/// Those of the feed in the node's latest view, for bodies, which must not take the node's lock.
#[derive(Clone, Default)]
pub struct WatchedPrefixes(Arc<Mutex<Arc<Prefixes>>>);

impl WatchedPrefixes {
    pub fn now(&self) -> Arc<Prefixes> {
        self.0.lock().clone()
    }
}

impl Watchers {
    pub fn add(&mut self, watcher: ViewWatcher, node: &Party, workers: &mut WorkerPool) {
        self.tell(&watcher, node, workers);
        self.all.push(watcher);
    }

    pub(super) fn view_changed(&self, node: &Party, workers: &mut WorkerPool) {
        node.view().inspect(|view| *self.prefixes.0.lock() = view.feed.prefixes().into());
        self.all.iter().for_each(|watcher| self.tell(watcher, node, workers));
    }

    pub fn add_letterbox(&mut self) -> mpsc::Receiver<(NodeId, Value)> {
        let (letterbox, letters) = mpsc::channel(WAITING_LETTERS);
        self.letterboxes.push(letterbox);
        letters
    }

    pub(super) fn deliver(&mut self, from: NodeId, body: Value) {
        self.letterboxes.retain(|letterbox| !letterbox.is_closed());
        self.letterboxes.iter_mut().for_each(|letterbox| _ = letterbox.try_send((from, body.clone())));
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

//! Who waits for which page of a scan, or of the feed.

use super::workers::WorkerPool;
use futures_channel::oneshot;
use harbor_core::scan::{Page, ScanFailure, ScanId};
use rustc_hash::FxHashMap;
use std::sync::mpsc::SyncSender;

pub(crate) type PageResult = Result<Page, ScanFailure>;

#[derive(Default)]
pub(crate) struct OpenScans {
    pub blocked: FxHashMap<ScanId, SyncSender<PageResult>>,
    /// Their wakers are the user's code, which must not run under the driver's lock.
    pub awaited: FxHashMap<ScanId, oneshot::Sender<PageResult>>,
}

impl OpenScans {
    pub(super) fn answer(&mut self, id: ScanId, page: PageResult, workers: &mut WorkerPool) {
        if let Some(asker) = self.blocked.remove(&id) {
            _ = asker.try_send(page);
        } else if let Some(asker) = self.awaited.remove(&id) {
            workers.call(Box::new(move || _ = asker.send(page)));
        }
    }

    pub(super) fn fail_all(&mut self, workers: &mut WorkerPool) {
        self.blocked.clear();
        workers.dispose(std::mem::take(&mut self.awaited));
    }
}

//! What a member has of the log, for tests: by its index, or by what a start would find on its disk.

use super::FragmentStore;
use crate::context::Context;
use crate::types::disk::StoreReaders;
use crate::types::inspect::{DiskAtRest, Holdings};
use crate::types::recovery_point::{History, RecoveryPoint};
use crate::types::{Effect, Epoch, Time};

impl FragmentStore {
    pub fn holdings(
        &self,
        cx: &Context,
        point: Option<&RecoveryPoint>,
        afresh: Option<DiskAtRest>,
    ) -> Holdings {
        let loaded = afresh.map(|disk| FragmentStore::load_at_once(cx, disk));
        point.map(|point| loaded.as_ref().unwrap_or(self).listed(&point.history)).unwrap_or_default()
    }

    fn listed(&self, history: &History) -> Holdings {
        let epochs = self.runs(history, |_| 0).into_iter().flat_map(|run| run.first.0..=run.last.0);
        let epochs = epochs.map(Epoch).filter_map(|epoch| Some((epoch, history.view_span_of(epoch)?.k)));
        Holdings { log_start: self.log_start(history), epochs: epochs.collect() }
    }

    /// Loads it and audits it, as a new process would.
    fn load_at_once(running: &Context, disk: DiskAtRest) -> FragmentStore {
        let cx = &mut Context::new(Time(0), running.settings.clone(), running.incarnation, 0);
        cx.store = running.store;
        let mut store = FragmentStore::new(cx, &disk.files);
        store.keep_segments(true);
        loop {
            store.read_store(cx, None);
            if store.is_loaded() {
                store.audit(cx, StoreReaders::One);
            }
            if cx.effects.is_empty() {
                break;
            }
            for effect in std::mem::take(&mut cx.effects) {
                let Effect::Disk(id, file, op) = effect else { unreachable!("a load only reads") };
                store.disk_done(cx, id, &(disk.read)(file, op));
            }
        }
        // A keeper's marks may explain more than the directory does yet.
        store.synced = Some((store.label, 0));
        store
    }
}

//! How much one checkpoint may log again, where the disks have no room for a whole copy of the data.

use crate::log::block::weight;
use crate::log::replica::Replica;
use crate::log::store::FragmentStore;
use crate::types::Epoch;

/// So many of a table's objects stand for all. They are in the order of their hashes.
const SAMPLE: usize = 1 << 14;

#[derive(Clone, Copy)]
pub(super) struct Slice {
    /// The log's start when it was measured.
    from: Epoch,
    /// Of each table's bytes.
    fraction: f64,
    /// Where it ends by the home's own log, which may lack the old epochs.
    end_on_disk: Option<Epoch>,
}

impl Slice {
    /// `None` if each member can take its whole `share` of the tables.
    pub fn measure(store: &FragmentStore, least_room: u64, share: u64) -> Option<Slice> {
        // A third: in a live view as much again may go unused in segments, and transactions write too.
        let bytes = (least_room / 3).max(1);
        let from = store.synced_progress().log_start;
        (bytes < share).then(|| Slice {
            from,
            fraction: bytes as f64 / share as f64,
            end_on_disk: Some(store.log_start_to_free(bytes)).filter(|&end| end > from),
        })
    }

    /// The furthest target for a shard that needs the log from `log_start` on. It stays there until the log is trimmed.
    pub fn end(&self, replica: &Replica, log_start: Epoch) -> Option<Epoch> {
        if log_start > self.from {
            return Some(log_start);
        }
        let objects = replica.objects.iter().take(SAMPLE);
        let mut sample = Vec::from_iter(objects.map(|(_, stored)| (stored.logged(), weight(stored.bytes()))));
        sample.sort_unstable();
        let mut left = self.fraction * sample.iter().map(|&(_, bytes)| bytes as f64).sum::<f64>();
        let last = sample.into_iter().find(|&(_, bytes)| {
            left -= bytes as f64;
            left <= 0.0
        });
        last.map(|(logged, _)| logged.max(self.from).next()).into_iter().chain(self.end_on_disk).min()
    }
}

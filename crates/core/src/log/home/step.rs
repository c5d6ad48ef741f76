//! How far one checkpoint may go, where the disks have no room for a whole copy of the data.
//!
//! The log is trimmed only as far as every shard goes. So a step has one end for all: each home offers one, and the least holds.

use crate::log::block::weight;
use crate::log::replica::Replica;
use crate::log::space::{bytes_in, pages};
use crate::log::store::FragmentStore;
use crate::types::Epoch;
use crate::types::messages::TrimStep;
use crate::types::recovery_point::{ENDLESS, before};
use crate::types::view::View;

/// So many of a home's objects stand for all. They are in the order of their hashes.
const SAMPLE: usize = 1 << 14;

/// This home's offer.
#[derive(Default)]
pub(super) struct StepOffer(Option<(Basis, TrimStep)>);

/// What an offer was measured by.
#[derive(Clone, Copy)]
struct Basis {
    log_start: Epoch,
    room: u64,
    table_bytes: u64,
}

impl StepOffer {
    /// For a home with these `tables`, and members of which one can store only so much more.
    pub fn renew<'a>(
        &mut self,
        view: &View,
        tables: impl Iterator<Item = &'a Replica> + Clone,
        (store, log_start): (&FragmentStore, Epoch),
        (room, segment_bytes): (u64, u64),
    ) -> Option<TrimStep> {
        let (count, table_bytes) =
            tables.clone().fold((0, 0), |all, it| (all.0 + 1, all.1 + it.objects.bytes()));
        // A third: as much again may go unused in segments, and transactions write too.
        let own_part = (room / 3).saturating_mul(view.k as u64) / view.shards.len() as u64 * count as u64;
        if own_part >= table_bytes {
            self.0 = None;
            return None;
        }
        let basis = Basis { log_start, room, table_bytes };
        let old = self.0.filter(|(old, _)| old.log_start == basis.log_start);
        // A step takes a third of the room, or twice that. So if less than a quarter is left, it was measured wrongly.
        if old.is_some_and(|(old, _)| room >= old.room / 4 && table_bytes >= old.table_bytes / 8 * 7) {
            return old.map(|(_, step)| step);
        }
        let objects = tables.flat_map(|table| table.objects.iter().take(SAMPLE / count));
        let mut sample = Vec::from_iter(objects.map(|(_, stored)| (stored.logged(), weight(stored.bytes()))));
        sample.sort_unstable();
        let sampled = sample.iter().map(|&(_, bytes)| bytes as u64).sum::<u64>();
        let scale = table_bytes as f64 / sampled.max(1) as f64;
        let mut bytes = 0.0;
        let costs = sample.into_iter().map(|(logged, more)| {
            bytes += more as f64 * scale;
            (logged.max(basis.log_start).next(), bytes as u64)
        });
        let costs = Vec::from_iter(costs);
        let least = costs.iter().take_while(|(end, _)| *end == basis.log_start.next()).last();
        let too_far = costs.iter().find(|&&(_, bytes)| bytes > own_part);
        let by_sample = too_far.map_or(ENDLESS, |&(end, _)| before(end).max(basis.log_start.next()));
        // A mere sample may miss a few large objects. The home's own log has them, unless it lacks the old epochs.
        let by_log = (sampled < table_bytes).then(|| store.log_start_to_free((room / 3).max(segment_bytes)));
        let by_log = by_log.filter(|&end| end > basis.log_start);
        let step = TrimStep {
            end: by_sample.min(by_log.unwrap_or(ENDLESS)).min(old.map_or(ENDLESS, |(_, old)| old.end)),
            least_pages: pages(least.map_or(0, |&(_, bytes)| bytes / view.k as u64)),
        };
        Some(self.0.insert((basis, step)).1)
    }
}

impl TrimStep {
    pub(in crate::log) fn and(self, other: TrimStep) -> TrimStep {
        TrimStep {
            end: self.end.min(other.end),
            least_pages: self.least_pages.saturating_add(other.least_pages),
        }
    }

    /// With what epochs and records add.
    pub(super) fn least_bytes(self) -> u64 {
        bytes_in(self.least_pages) / 8 * 9
    }
}

//! Deletes the expired keys that nobody looks at, and the receipts that have had their time.
//!
//! The root of the view scans all objects slowly, and at full speed while it finds much to delete. It keeps no list of
//! keys, so nothing is lost with it. When expired keys take room that is needed, it asks the homes for just those.

use super::batches::in_batches;
use super::collector::MEMORY_LOOK;
use super::handle::Harbor;
use super::own_keys::SIGHTINGS;
use super::receipts;
use super::retention::{Horizon, Retention, Sightings, Stamp};
use super::scan::{Entry, Listing, Page};
use crate::config::random_bytes;
use crate::encoding::envelope::{Envelope, unix_millis};
use crate::encoding::keys::{Key, unless_spoiled};
use crate::error::Result;
use harbor_core::client::Mode;
use harbor_core::scan::Scan;
use harbor_core::views::View;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Each page costs the cluster an epoch, so they are large and few.
const PAGE: usize = 2560;
/// A page of large values has fewer keys, and is followed by a shorter pause: a whole one for so many bytes.
const BYTES_PER_PAUSE: u64 = 8 << 20;
const PAUSE_AFTER_PAGE: Duration = Duration::from_secs(1);
const PAUSE_AFTER_PASS: Duration = Duration::from_secs(2);
/// After a pass that met nothing that ever ends.
const LONG_PAUSE: Duration = Duration::from_secs(10);
/// There is no pause after a page on which one key in this many had ended.
const HURRY_AT: usize = 20;

/// That of one view.
struct Sweeper {
    harbor: Harbor,
    view: View,
    retention: Retention,
    /// `None` until they are needed.
    sightings: Option<Sightings>,
    cursor: u64,
    /// When this pass began, unless it has left something out.
    began: Option<Stamp>,
    /// Whether this pass has met an expiry or a receipt.
    has_met_work: bool,
}

impl Harbor {
    /// Sweeps, on a thread of its own, in each view whose root this node is.
    pub(super) fn start_sweeper(&self) {
        let (node, last) = (Arc::downgrade(self.node()), AtomicU64::new(0));
        let watcher = move |view: &View, _| {
            let Some(harbor) = node.upgrade().map(Harbor::unowned) else { return };
            if view.root == harbor.id() && last.fetch_max(view.id.0, Relaxed) < view.id.0 {
                let sweeper = Sweeper::new(harbor, view.clone());
                let thread = std::thread::Builder::new().name("harbor-sweep".into()).spawn(|| sweeper.run());
                thread
                    .err()
                    .inspect(|error| tracing::warn!(%error, "cannot sweep expired keys in this view"));
            }
        };
        self.runtime().with_driver(|driver, _| {
            driver.watchers.add(Arc::new(watcher), &driver.node, &mut driver.workers);
        });
    }
}

impl Sweeper {
    fn new(harbor: Harbor, view: View) -> Sweeper {
        let retention = harbor.node().retention;
        // Anywhere, or views that are shorter than a pass would all sweep the same keys.
        let cursor = u64::from_le_bytes(random_bytes());
        Sweeper { harbor, view, retention, sightings: None, cursor, began: None, has_met_work: false }
    }

    fn run(mut self) {
        let mut pause = Duration::ZERO;
        while self.stand_by(pause) {
            pause = self.sweep_page().unwrap_or(PAUSE_AFTER_PASS);
        }
    }

    /// Rests, but for making room. Returns as [`Sweeper::rest`] does.
    fn stand_by(&self, mut pause: Duration) -> bool {
        while self.harbor.config().settings.memory_limit_mb.is_some() {
            let memory = self.harbor.runtime().driver.lock().node.client().memory();
            // Only a pass finds the receipts that have had their time.
            if memory.is_full() && self.cursor != 0 {
                pause = pause.min(MEMORY_LOOK);
            }
            if memory.needs_sweeping() && self.harbor.delete_expired(unix_millis()).is_err()
                || pause <= MEMORY_LOOK
            {
                break;
            }
            if !self.rest(MEMORY_LOOK) {
                return false;
            }
            pause -= MEMORY_LOOK;
        }
        self.rest(pause)
    }

    /// Returns whether the node still runs, in the same view.
    fn rest(&self, pause: Duration) -> bool {
        let runtime = self.harbor.runtime();
        let mut driver = runtime.driver.lock();
        runtime.stopped.wait_while_for(&mut driver, |driver| driver.resources.is_ok(), pause);
        driver.resources.is_ok() && driver.node.view().is_some_and(|view| view.id == self.view.id)
    }

    /// Returns how long to rest.
    fn sweep_page(&mut self) -> Result<Duration> {
        let page = self.harbor.page(Scan::Live { cursor: self.cursor }, PAGE, Listing::Everything)?;
        self.harbor.note_bad_objects(&page);
        let entries = Listing::Everything.entries(&self.harbor.runtime().hasher, &page)?;
        let page = Page { entries, cursor: page.cursor };
        let (was_partial, ended) = (self.began.is_none(), self.delete_ended(&page.entries));
        self.cursor = page.cursor.unwrap_or(0);
        // What cannot be deleted now is left for the next pass.
        self.began.take_if(|_| ended.is_err());
        let pause = match (page.cursor, ended) {
            (Some(_), Ok(ended)) if ended * HURRY_AT > page.entries.len() => return Ok(Duration::ZERO),
            (Some(_), Ok(_)) => pause_after(&page.entries),
            (Some(_), Err(_)) => PAUSE_AFTER_PAGE,
            (None, ended) => {
                let pause = self.end_pass();
                if was_partial && ended.is_ok() { Duration::ZERO } else { pause }
            }
        };
        self.save_sightings().map(|()| pause)
    }

    fn end_pass(&mut self) -> Duration {
        if let (Some(began), Some(sightings)) =
            (self.began.replace(self.retention.now()), &mut self.sightings)
        {
            sightings.end_pass(began, self.retention);
        }
        if std::mem::take(&mut self.has_met_work) { PAUSE_AFTER_PASS } else { LONG_PAUSE }
    }

    /// Returns how many of the keys had ended.
    fn delete_ended(&mut self, page: &[Entry]) -> Result<usize> {
        let stamps_of = |entry: &Entry| receipts::stamps(entry.as_key(), entry.envelope, &entry.value);
        let stamps = Vec::from_iter(page.iter().map(stamps_of));
        let horizon = Arc::new(self.note(stamps.concat(), page.iter().any(|it| it.as_key() == SIGHTINGS))?);
        let (mut ended, now) = (Vec::new(), unix_millis());
        for (Entry { key, hidden, envelope, .. }, stamps) in page.iter().zip(stamps) {
            self.has_met_work |= envelope.expires.is_some() || !stamps.is_empty();
            if envelope.has_expired(now) || stamps.into_iter().any(|stamp| horizon.has_passed(stamp)) {
                ended.push((key.clone(), *hidden));
            }
        }
        let deleted = in_batches(&ended, |batch| {
            let (mut transaction, horizon) = (self.harbor.transaction(), horizon.clone());
            batch
                .iter()
                .for_each(|(name, hidden)| transaction.declare(Key { name, hidden: *hidden }, Mode::Write));
            transaction.run(move |tx| {
                let keys = batch.iter().map(|(name, hidden)| Key { name, hidden: *hidden });
                keys.map(|key| tx.expire(key).and_then(|()| receipts::forget(tx, key, &horizon))).collect()
            })
        });
        Ok(deleted?.len())
    }

    fn note(&mut self, stamps: Vec<Stamp>, are_stored: bool) -> Result<Horizon> {
        let (mut blank, now) = (Sightings::default(), self.retention.now());
        blank.advance(now);
        let foreign = Vec::from_iter(stamps.into_iter().filter(|&stamp| blank.is_foreign(stamp)));
        if self.sightings.is_none() && (are_stored || !foreign.is_empty()) {
            let mut transaction = self.harbor.transaction();
            transaction.declare(SIGHTINGS, Mode::Read);
            self.sightings = Some(
                transaction
                    .run(|tx| unless_spoiled(tx.read_record(SIGHTINGS, Mode::Read)))?
                    .unwrap_or_default(),
            );
        }
        let sightings = self.sightings.as_mut().unwrap_or(&mut blank);
        sightings.advance(self.retention.now());
        foreign.into_iter().for_each(|stamp| sightings.note(stamp, self.retention));
        Ok(sightings.horizon(self.retention))
    }

    /// Even in a full cluster, for which receipts may be to blame.
    fn save_sightings(&mut self) -> Result<()> {
        let Some(sightings) = &self.sightings else {
            return Ok(());
        };
        let bytes = postcard::to_stdvec(sightings).ok().filter(|_| !sightings.is_empty());
        let mut transaction = self.harbor.transaction().exempt();
        transaction.declare(SIGHTINGS, Mode::Write);
        transaction
            .run(move |tx| tx.write(SIGHTINGS, bytes.as_deref().map(|it| (Envelope::default(), it))))?;
        self.sightings.take_if(|sightings| sightings.is_empty());
        Ok(())
    }
}

fn pause_after(page: &[Entry]) -> Duration {
    let bytes: u64 = page.iter().map(Entry::size).sum();
    PAUSE_AFTER_PAGE.mul_f64((page.len() as f64 / PAGE as f64).max(bytes as f64 / BYTES_PER_PAUSE as f64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_over_a_few_large_values_rests_little() {
        let dir = tempfile::tempdir().unwrap();
        let harbor = Harbor::open(dir.path()).unwrap();
        harbor.atomically(|tx| (0..16).try_for_each(|key| tx.set_raw([key], vec![0; 1_000_000]))).unwrap();
        let view = View::clone(&harbor.runtime().view().unwrap());
        let mut sweeper = Sweeper { cursor: 0, ..Sweeper::new(harbor, view) };
        let pauses =
            std::iter::from_fn(|| Some(sweeper.sweep_page().unwrap()).filter(|_| sweeper.cursor != 0));
        let rest: Duration = pauses.sum();
        assert!((1..2).contains(&rest.as_secs()), "{rest:?}");
    }
}

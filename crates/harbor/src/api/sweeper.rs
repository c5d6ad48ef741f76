//! Deletes the expired keys that nobody looks at, and [ages](super::ageing) receipts, placeholders and scripts.
//!
//! The root of the view scans all objects slowly, and at full speed while it finds much to delete. It keeps no list of
//! keys, so nothing is lost with it. When expired keys take room that is needed, it asks the homes for just those.

use super::ageing::{Ageing, Ruling, ages};
use super::batches::{FEW_KEYS, in_batches};
use super::collector::MEMORY_LOOK;
use super::handle::Harbor;
use super::own_keys::{FIRST_SIGHTING, TALLY};
use super::pending::Pending;
use super::receipts;
use super::restore_check::{MARKER, read_marker};
use super::scan::{Entry, Listing, Page};
use super::sighting::{first_sighting, stored_first};
use super::tally::Meter;
use crate::body::Tx;
use crate::config::random_bytes;
use crate::encoding::envelope::unix_millis;
use crate::encoding::keys::{Key, unless_spoiled};
use crate::error::{Error, Result};
use crate::runtime::Input;
use harbor_core::client::{Failure, Mode};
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
/// There is no pause after a page on which one key in this many had ended or was dated.
const HURRY_AT: usize = 20;

/// That of one view.
struct Sweeper {
    harbor: Harbor,
    view: View,
    cursor: u64,
    /// Whether this pass has left something out.
    is_partial: bool,
    /// Whether this pass has met anything that expires or ages.
    has_met_work: bool,
    /// Whether the last pass, and this one, have met anything that ages. If so, each page advances the tally.
    has_met_ageing: [bool; 2],
    /// See [`Tally::advanced`](super::tally::Tally::advanced).
    was_down: bool,
    /// Only while anything ages, since it keeps the node from sleeping.
    meter: Option<Arc<Meter>>,
}

impl Harbor {
    /// For a node that has started, and may use no token. It writes nothing unless another boot has left sightings.
    pub(super) fn sight_earlier_boots(&self) {
        let Some(stamper) = self.node().sighter() else { return };
        let mut transaction = self.transaction().exempt();
        transaction.declare(FIRST_SIGHTING, Mode::Write);
        _ = transaction.run(move |tx| stored_first(tx)?.map(|_| first_sighting(tx, stamper)).transpose());
    }

    /// Sweeps, on a thread of its own, in each view whose root this node is.
    pub(super) fn start_sweeper(&self) {
        let (node, last) = (Arc::downgrade(self.node()), AtomicU64::new(0));
        let watcher = move |view: &View, _| {
            let Some(harbor) = node.upgrade().map(Harbor::unowned) else { return };
            if view.root == harbor.id() && last.fetch_max(view.id.0, Relaxed) < view.id.0 {
                Sweeper::start(harbor, view.clone());
            }
        };
        self.runtime().with_driver(|driver, _| {
            driver.watchers.add(Arc::new(watcher), &driver.node, &mut driver.workers);
        });
    }
}

impl Sweeper {
    /// If the system has no thread to give, it tries again for as long as the view lasts.
    fn start(harbor: Harbor, view: View) {
        let sweeper = Sweeper::new(harbor.clone(), view.clone());
        let Err(error) = std::thread::Builder::new().name("harbor-sweep".into()).spawn(|| sweeper.run())
        else {
            return;
        };
        tracing::warn!(%error, "cannot sweep expired keys for now");
        let (node, runtime) = (Arc::downgrade(harbor.node()), harbor.runtime());
        let again = move || {
            if let Some(node) = node.upgrade()
                && node.runtime.view().is_some_and(|now| now.id == view.id)
            {
                Sweeper::start(Harbor::unowned(node), view);
            }
        };
        runtime.inbox.post(Input::Timer(runtime.clock.now() + PAUSE_AFTER_PAGE, Box::new(again)));
    }

    fn new(harbor: Harbor, view: View) -> Sweeper {
        let was_down = view.members.len() == 1;
        // Anywhere, or views that are shorter than a pass would all sweep the same keys.
        let cursor = u64::from_le_bytes(random_bytes());
        Sweeper {
            harbor,
            view,
            cursor,
            is_partial: true,
            has_met_work: false,
            has_met_ageing: [false; 2],
            was_down,
            meter: None,
        }
    }

    fn run(mut self) {
        self.harbor.sight_earlier_boots();
        let mut pause = Duration::ZERO;
        while self.stand_by(pause) {
            self.harbor.end_stale_leases(&self.view, std::time::Instant::now());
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
            if memory.needs_sweeping() && self.harbor.delete_expired(unix_millis(), None).is_err()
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
        let (expired, aged) = (self.delete_expired(&page.entries), self.age(&page.entries));
        let (was_partial, ended) = (self.is_partial, expired.and_then(|expired| Ok(expired + aged?)));
        self.cursor = page.cursor.unwrap_or(0);
        // What cannot be deleted now is left for the next pass.
        self.is_partial |= ended.is_err();
        Ok(match (page.cursor, ended) {
            (Some(_), Ok(ended)) if ended * HURRY_AT > page.entries.len() => Duration::ZERO,
            (Some(_), Ok(_)) => pause_after(&page.entries),
            (Some(_), Err(_)) => PAUSE_AFTER_PAGE,
            (None, ended) => {
                let pause = self.end_pass();
                if was_partial && ended.is_ok() { Duration::ZERO } else { pause }
            }
        })
    }

    fn end_pass(&mut self) -> Duration {
        (self.is_partial, self.has_met_ageing) = (false, [self.has_met_ageing[1], false]);
        if std::mem::take(&mut self.has_met_work) { PAUSE_AFTER_PASS } else { LONG_PAUSE }
    }

    /// Returns how many of the keys had expired.
    fn delete_expired(&mut self, page: &[Entry]) -> Result<usize> {
        self.has_met_work |= page.iter().any(|entry| entry.envelope.expires.is_some());
        let now = unix_millis();
        let expired = page.iter().filter(|entry| entry.envelope.has_expired(now));
        let keys = Vec::from_iter(expired.map(|it| (it.key.clone(), it.hidden)));
        let delete = |batch: Vec<(Vec<u8>, bool)>| {
            let mut transaction = self.harbor.transaction();
            batch
                .iter()
                .for_each(|(name, hidden)| transaction.declare(Key { name, hidden: *hidden }, Mode::Write));
            transaction.run_async(move |tx| {
                batch
                    .iter()
                    .map(|(name, hidden)| tx.expire(Key { name, hidden: *hidden }))
                    .collect::<Result<Vec<_>>>()
            })
        };
        if keys.len() > FEW_KEYS {
            in_batches(&keys, |batch| delete(batch).wait())?;
        } else {
            let each = Vec::from_iter(keys.iter().map(|key| delete(vec![key.clone()])));
            // All are waited for, even after one has failed.
            Vec::from_iter(each.into_iter().map(Pending::wait))
                .into_iter()
                .try_for_each(|it| it.map(drop))?;
        }
        Ok(keys.len())
    }

    /// Returns how many of the keys were due for a change.
    fn age(&mut self, page: &[Entry]) -> Result<usize> {
        if page.iter().any(|entry| ages(entry.as_key(), entry.envelope)) {
            (self.has_met_work, self.has_met_ageing[1]) = (true, true);
        }
        if self.has_met_ageing == [false; 2] {
            self.meter = None;
            return Ok(0);
        }
        let (runtime, stamper) = (self.harbor.runtime(), self.harbor.node().stamper);
        let new = || Arc::new(Meter::new(runtime.driver.lock().share_pulse(), stamper));
        let meter = self.meter.get_or_insert_with(new).clone();
        let ageing = self.age_batch(&meter, Vec::new())?;
        self.was_down = false;
        let is_due = |entry: &&Entry| {
            let seen = (entry.envelope, &entry.value[..]);
            ageing.change(entry.as_key(), seen, seen).is_some()
        };
        let due = Vec::from_iter(page.iter().filter(is_due));
        in_batches(&due, |batch| {
            self.age_batch(&meter, batch.iter().copied().cloned().collect()).map(|_| batch)
        })?;
        Ok(due.len())
    }

    /// It also advances the tally. Both even in a full cluster, for which receipts may be to blame.
    fn age_batch(&self, meter: &Arc<Meter>, seen: Vec<Entry>) -> Result<Ageing> {
        let mut transaction = self.harbor.transaction().exempt();
        transaction.declare(MARKER, Mode::Read);
        seen.iter().map(Entry::as_key).chain([TALLY]).for_each(|key| transaction.declare(key, Mode::Write));
        let (meter, was_down) = (meter.clone(), self.was_down);
        let retention = self.harbor.config().settings.token_retention();
        transaction.run(move |tx| {
            if read_marker(tx)?.is_some() {
                return Err(Error::Restoring);
            }
            let ageing = Ageing { tally: meter.advance(tx, was_down)?, retention };
            seen.iter().try_for_each(|seen| age_key(tx, ageing, seen)).map(|()| ageing)
        })
    }
}

fn age_key(tx: &mut Tx, ageing: Ageing, seen: &Entry) -> Result<()> {
    let key = seen.as_key();
    let Some((envelope, value)) = unless_spoiled(tx.read(key, Mode::Write))? else { return Ok(()) };
    match ageing.change(key, (seen.envelope, &seen.value), (envelope, &value)) {
        Some(Ruling::Write(envelope, value)) => match receipts::write_spilling(tx, key, envelope, &value) {
            // One that has no room for a date must not keep the others.
            Err(Error::Failed(Failure::TooLarge)) => Ok(()),
            outcome => outcome,
        },
        Some(Ruling::Delete) => tx.write(key, None),
        None => Ok(()),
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

//! Finding a state with no expired key in it, for a snapshot or a count.
//!
//! No key is left out of a state that has it: a transaction may have found it alive, and have yet to commit. Instead the
//! expired keys are deleted, and another state is taken, until none of its keys has expired by *its time*. That is no
//! earlier than the call, or than any write in it. So it stands still while nothing is written but those deletions, and on
//! a busy cache the writers are asked to wait for that long.

use super::batches::{FEW_KEYS, in_batches};
use super::handle::Harbor;
use super::hush::Hush;
use super::scan::{Listing, SNAPSHOT_PAGE};
use crate::body::Tx;
use crate::encoding::database::Database;
use crate::encoding::envelope::unix_millis;
use crate::error::Result;
use harbor_core::memory::LONG_PAST;
use harbor_core::scan::{Page, Scan, Summary};
use std::collections::BTreeSet;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

/// So many states are tried before any writer is held up.
const TRIES_BEFORE_HUSH: u32 = 3;
/// A sweep has met a slow body if it takes this long, and so many times as long as it took to list its keys.
const PATIENCE: Duration = Duration::from_millis(250);
const PATIENCE_IN_PAGES: u32 = 6;
const HUSH_LOOK: Duration = Duration::from_millis(20);

impl Harbor {
    /// How many of the user's keys a [snapshot](Harbor::snapshot) would list. The homes keep count, so this reads only the expired ones.
    pub(crate) fn count_keys(&self) -> Result<u64> {
        Ok(self.unexpired_page(&Scan::Count)?.summary.count)
    }

    /// `scan` is [`Scan::Count`] or [`Scan::Survey`].
    pub(super) fn unexpired_page(&self, scan: &Scan) -> Result<Page> {
        Ok(self.unexpired_state(scan, &mut Hush::new(self))?.0)
    }

    /// Calls `meanwhile` while no key is written, and none that is stored has expired by the time that it returns.
    /// `None` if a writer got in, or `meanwhile` gave up.
    pub(super) fn in_lull(&self, hush: &mut Hush, meanwhile: impl FnOnce() -> bool) -> Result<Option<i64>> {
        let (before, time) = self.unexpired_state(&Scan::Count, hush)?;
        if !meanwhile() {
            return Ok(None);
        }
        let after = self.page(Scan::Count, 1, Listing::Values(Database::SHARED))?.summary;
        Ok(after
            .is_only_swept_since(&before.summary)
            .then(|| time_of(&after, Some((before.summary, time)), unix_millis())))
    }

    /// With its time.
    fn unexpired_state(&self, scan: &Scan, hush: &mut Hush) -> Result<(Page, i64)> {
        let (mut last, mut tries) = (None::<(Summary, i64)>, 0);
        loop {
            let page = self.page(scan.clone(), 1, Listing::Values(Database::SHARED))?;
            let (state, time) = (page.summary, time_of(&page.summary, last, unix_millis()));
            // What a sweep has left is spoiled, and in no listing.
            let is_swept = last.is_some_and(|(earlier, swept)| {
                state.is_only_swept_since(&earlier) && (earlier.first_end, swept) == (state.first_end, time)
            });
            if is_swept || state.first_end.is_none_or(|end| end >= time) {
                return Ok((page, time));
            }
            page.cursor.inspect(|&cursor| self.end_snapshot(cursor));
            last = Some((page.summary, self.delete_expired(time, Some(hush))?));
            tries += 1;
            if tries >= TRIES_BEFORE_HUSH || hush.outwaits_slow_bodies() {
                hush.keep_up();
            }
        }
    }

    /// Deletes the keys that expire before `time`. Returns that, or the earlier time by which a run has judged them.
    pub(super) fn delete_expired(&self, mut time: i64, mut hush: Option<&mut Hush>) -> Result<i64> {
        let may_write = self.node().may_write();
        // A guest that may only read leaves the roots of large collections to the sweeper.
        let (from, mut last) = (if may_write { i64::MIN } else { LONG_PAST + 1 }, Vec::new());
        loop {
            let asked = Instant::now();
            let page = self.page(Scan::Ended { from, before: time }, SNAPSHOT_PAGE, Listing::Stored)?;
            // Only a page with nothing new shows the end: those that are spoiled may come again.
            if page.objects == last {
                return Ok(time);
            }
            // No key may lead to what has ended there.
            if may_write {
                self.mend_objects(&page)?;
            }
            let keys = Vec::from_iter(
                Listing::Stored.entries(&self.runtime().hasher, &page)?.into_iter().map(|entry| entry.key),
            );
            let times = match hush.as_deref_mut().filter(|_| keys.len() <= FEW_KEYS) {
                Some(hush) => self.sweep_each(keys, hush, PATIENCE + asked.elapsed() * PATIENCE_IN_PAGES)?,
                None => in_batches(&keys, |batch| {
                    let transaction = self.transaction().sweeping().writes(&batch);
                    transaction.run(move |tx| Ok(vec![tx.expire_all(&batch)?; batch.len()]))
                })?,
            };
            time = times.into_iter().fold(time, i64::min);
            last = page.objects;
        }
    }

    /// Returns the times by which they were judged.
    fn sweep_each(&self, keys: Vec<Vec<u8>>, hush: &mut Hush, patience: Duration) -> Result<Vec<i64>> {
        let (tell, told) = channel();
        let sweep = |number: usize, keys: Vec<Vec<u8>>, lead: Duration| {
            let (transaction, tell) = (self.transaction().sweeping().writes(&keys), tell.clone());
            let body = move |tx: &mut Tx| tx.outwait_expiries(lead).and_then(|()| tx.expire_all(&keys));
            transaction.submit(body, move |time, _| _ = tell.send((number, time)));
            number
        };
        let each =
            keys.iter().enumerate().map(|(number, key)| sweep(number, vec![key.clone()], Duration::ZERO));
        let (mut left, mut times) = (BTreeSet::from_iter(each), Vec::new());
        let mut slow_from = Some(Instant::now() + patience);
        while !left.is_empty() {
            if let Ok((number, time)) = told.recv_timeout(HUSH_LOOK) {
                left.remove(&number);
                // No answer rests on lining up, which may be too large.
                if number < keys.len() {
                    times.push(time?);
                }
            } else if slow_from.take_if(|from| *from < Instant::now()).is_some() {
                // The next bodies on these keys then begin together, with none of them about to expire.
                let slow_keys = hush.note_slow(left.iter().map(|&number| keys[number].clone()));
                left.insert(sweep(keys.len(), slow_keys, PATIENCE));
            }
            hush.renew();
        }
        Ok(times)
    }
}

/// The time of a state that was taken before `now`. `earlier` is the one before it, with its time.
fn time_of(state: &Summary, earlier: Option<(Summary, i64)>, now: i64) -> i64 {
    match earlier {
        Some((earlier, time)) if state.is_only_swept_since(&earlier) => {
            // Another sweep may have gone by a later time.
            let swept = state.last_swept.filter(|_| state.last_swept != earlier.last_swept);
            swept.map_or(time, |end| time.max(end.saturating_add(1).min(now)))
        }
        _ => now,
    }
}

//! Finding a state with no expired key in it, for a snapshot or a count.
//!
//! No key is left out of a state that has it: a transaction may have found it alive, and have yet to commit. Instead the
//! expired keys are deleted, and another state is taken, until none of its keys has expired by *its time*. That is no
//! earlier than the call, or than any write in it. So it stands still while nothing is written but those deletions, and on
//! a busy cache the writers are asked to wait for that long.

use super::batches::in_batches;
use super::handle::Harbor;
use super::scan::{Listing, SNAPSHOT_PAGE};
use crate::config::random_bytes;
use crate::encoding::envelope::unix_millis;
use crate::error::Result;
use harbor_core::memory::LONG_PAST;
use harbor_core::scan::{Page, Scan, Summary};
use std::time::{Duration, Instant};

/// So many states are tried before any writer is held up.
const TRIES_BEFORE_HUSH: u32 = 3;
/// A hush is ended as soon as it has served. This bounds it if its asker is held up, and doubles whenever it runs out.
const FIRST_HUSH: Duration = Duration::from_millis(100);

/// Holds writers up until it is dropped, or runs out.
pub(super) struct Hush<'a> {
    harbor: &'a Harbor,
    walk: u64,
    /// When it was last asked for, and for how long.
    asked: Option<(Instant, Duration)>,
}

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
        let after = self.page(Scan::Count, 1, Listing::Values)?.summary;
        Ok(after
            .is_only_swept_since(&before.summary)
            .then(|| time_of(&after, Some((before.summary, time)), unix_millis())))
    }

    /// With its time.
    fn unexpired_state(&self, scan: &Scan, hush: &mut Hush) -> Result<(Page, i64)> {
        let (mut last, mut tries) = (None::<(Summary, i64)>, 0);
        loop {
            let page = self.page(scan.clone(), 1, Listing::Values)?;
            let (state, time) = (page.summary, time_of(&page.summary, last, unix_millis()));
            // What a sweep has left is spoiled, and in no listing.
            let is_swept = last.is_some_and(|(earlier, swept)| {
                state.is_only_swept_since(&earlier) && (earlier.first_end, swept) == (state.first_end, time)
            });
            if is_swept || state.first_end.is_none_or(|end| end >= time) {
                return Ok((page, time));
            }
            page.cursor.inspect(|&cursor| self.end_snapshot(cursor));
            last = Some((page.summary, self.delete_expired(time)?));
            tries += 1;
            if tries >= TRIES_BEFORE_HUSH {
                hush.keep_up();
            }
        }
    }

    /// Deletes the keys that expire before `time`. Returns that, or the earlier time by which a run has judged them.
    pub(super) fn delete_expired(&self, mut time: i64) -> Result<i64> {
        let may_write = self.node().guest.is_none_or(|terms| terms.may_write);
        // A guest that may only read leaves the roots of large collections to the sweeper.
        let (from, mut last) = (if may_write { i64::MIN } else { LONG_PAST + 1 }, Vec::new());
        loop {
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
            let times = in_batches(&keys, |batch| {
                self.transaction()
                    .sweeping()
                    .writes(&batch)
                    .run(move |tx| Ok(vec![tx.expire_all(&batch)?; batch.len()]))
            })?;
            time = times.into_iter().fold(time, i64::min);
            last = page.objects;
        }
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

impl Hush<'_> {
    /// It holds nobody up yet.
    pub fn new(harbor: &Harbor) -> Hush<'_> {
        Hush { harbor, walk: u64::from_le_bytes(random_bytes()), asked: None }
    }

    pub fn keep_up(&mut self) {
        let longest = self.harbor.runtime().timing.longest_hush();
        let span = match self.asked {
            Some((since, span)) if since.elapsed() < span => return,
            Some((_, span)) => (span * 2).min(longest),
            None => FIRST_HUSH,
        };
        self.asked = Some((Instant::now(), span));
        self.ask(span);
    }

    fn ask(&self, span: Duration) {
        self.harbor.runtime().with_driver(|driver, now| driver.client_mut().hush(now, self.walk, span));
    }
}

impl Drop for Hush<'_> {
    fn drop(&mut self) {
        if self.asked.is_some() {
            self.ask(Duration::ZERO);
        }
    }
}

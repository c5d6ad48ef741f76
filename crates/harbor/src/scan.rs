//! Walking over all keys: live scans, snapshots and backups.

use crate::envelope::unix_millis;
use crate::keys::{self, Key};
use crate::restore::{self, Gate};
use crate::{Envelope, Error, Failure, Harbor, Kind, Result};
use harbor_core::ledger::{self, Scan};
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

const SNAPSHOT_PAGE: usize = 4096;
const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub key: Vec<u8>,
    pub value: Vec<u8>,
    pub envelope: Envelope,
    /// One of the library's own, such as a token's receipt. Only [`Harbor::backup`] lists these.
    pub hidden: bool,
}

#[derive(Clone, Debug)]
pub struct Page {
    /// May be empty before the end.
    pub entries: Vec<Entry>,
    /// `None` at the end.
    pub cursor: Option<u64>,
}

/// One consistent state of all keys, page by page. It is the state at the first page, and each page blocks.
/// A change of view ends it with an error: take a new one.
pub struct Snapshot {
    harbor: Harbor,
    next: Option<Scan>,
    listing: Listing,
}

/// Which entries a walk returns.
#[derive(Clone, Copy)]
enum Listing {
    /// Those that a transaction would find at this Unix time. It must be taken before the state that it judges,
    /// or a key that has been renewed since would count as expired.
    Values { now: i64 },
    /// Placeholders and expired keys too.
    Stored,
    /// Hidden keys too, but no placeholders. Expired keys go with their expiry, so that no clock has a say.
    Backup,
}

impl Listing {
    fn shows(self, key: Key, envelope: Envelope) -> bool {
        let is_value = envelope.kind != Kind::Placeholder;
        match self {
            Listing::Values { now } => !key.hidden && is_value && !envelope.has_expired(now),
            Listing::Stored => !key.hidden,
            Listing::Backup => is_value,
        }
    }
}

impl Harbor {
    /// Blocks for a page of about `count` entries. The first cursor is 0, and any node can go on from the next.
    /// A whole walk returns every key that exists throughout it, but is not one consistent state.
    pub fn scan(&self, cursor: u64, count: usize) -> Result<Page> {
        self.page(Scan::Live { cursor }, count.max(1), Listing::Values { now: unix_millis() })
    }

    /// Like [`Harbor::scan`], with all that [`Tx::get_stored`](crate::Tx::get_stored) would find.
    pub fn scan_stored(&self, cursor: u64, count: usize) -> Result<Page> {
        self.page(Scan::Live { cursor }, count.max(1), Listing::Stored)
    }

    /// ```
    /// # let dir = tempfile::tempdir().unwrap();
    /// # let harbor = harbor::Harbor::open(dir.path())?;
    /// harbor.atomically(|tx| tx.set_raw("berth/1", "Aurora"))?;
    /// let entries = harbor.snapshot().collect::<harbor::Result<Vec<_>>>()?.concat();
    /// assert_eq!(entries[0].value, b"Aurora");
    /// # Ok::<(), harbor::Error>(())
    /// ```
    pub fn snapshot(&self) -> Snapshot {
        Snapshot {
            harbor: self.clone(),
            next: Some(Scan::Snapshot),
            listing: Listing::Values { now: unix_millis() },
        }
    }

    /// Like [`Harbor::snapshot`], with all that [`Tx::get_stored`](crate::Tx::get_stored) would find.
    pub fn snapshot_stored(&self) -> Snapshot {
        Snapshot { listing: Listing::Stored, ..self.snapshot() }
    }

    /// A snapshot that includes the hidden keys.
    pub fn backup(&self) -> Snapshot {
        Snapshot { listing: Listing::Backup, ..self.snapshot() }
    }

    fn page(&self, scan: Scan, count: usize, listing: Listing) -> Result<Page> {
        Gate::wait(self.shared(), self.shared().timing.give_up_after)?;
        let ledger::Page { objects, cursor } = self.objects(scan, count)?;
        let mut entries = Vec::with_capacity(objects.len());
        for (_, bucket) in &objects {
            for entry in keys::entries(bucket) {
                let (key @ Key { name, hidden }, envelope, place) = entry?;
                if key == restore::MARK {
                    return Err(Error::Restoring);
                }
                if listing.shows(key, envelope) {
                    entries.push(Entry { key: name.into(), value: bucket[place].into(), envelope, hidden });
                }
            }
        }
        Ok(Page { entries, cursor })
    }

    fn objects(&self, scan: Scan, count: usize) -> Result<ledger::Page> {
        let (shared, start) = (self.shared(), Instant::now());
        let unavailable = || Error::from(Failure::Unavailable);
        loop {
            let (answer, answered) = std::sync::mpsc::sync_channel(1);
            shared.visit(|driver, now| {
                let id = driver.node_mut().scan(now, scan.clone(), count);
                driver.scans.insert(id, answer);
            });
            if let Some(page) = answered.recv().map_err(|_| unavailable())? {
                return Ok(page);
            }
            if matches!(scan, Scan::SnapshotFrom { .. }) || start.elapsed() > shared.timing.give_up_after {
                return Err(unavailable());
            }
            std::thread::sleep(RETRY_PAUSE);
        }
    }
}

impl Entry {
    pub(crate) fn as_key(&self) -> Key<'_> {
        Key { name: &self.key, hidden: self.hidden }
    }
}

impl Iterator for Snapshot {
    type Item = Result<Vec<Entry>>;

    fn next(&mut self) -> Option<Result<Vec<Entry>>> {
        let page = self.harbor.page(self.next.take()?, SNAPSHOT_PAGE, self.listing);
        self.next =
            page.as_ref().ok().and_then(|page| page.cursor).map(|cursor| Scan::SnapshotFrom { cursor });
        Some(page.map(|page| page.entries))
    }
}

//! Walking over all keys: live scans, snapshots and backups.

use super::ageing::undated;
use super::batches::in_batches;
use super::handle::Harbor;
use super::own_keys::OWN_KEYS;
use super::receipts::is_spoiled_list;
use super::restore_check::{MARKER, read_marker};
use crate::body::appraisal::is_listed;
use crate::body::nesting;
use crate::body::stack::with_room;
use crate::encoding::database::Database;
use crate::encoding::envelope::{Envelope, Kind, unix_millis};
use crate::encoding::keys::{Hasher, Key};
use crate::encoding::marker::Marker;
use crate::encoding::typed;
use crate::error::{Error, Result};
use harbor_core::ObjectId;
use harbor_core::client::{Failure, Mode};
use harbor_core::feed::{FeedPage, FeedPosition};
use harbor_core::scan::{self, Scan, ScanFailure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::time::Duration;

pub(crate) const SNAPSHOT_PAGE: usize = 4096;

/// A key with its value, as a scan or a snapshot lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    #[serde(with = "serde_bytes")]
    pub key: Vec<u8>,
    #[serde(with = "serde_bytes")]
    pub value: Vec<u8>,
    /// The value's kind and expiry.
    pub envelope: Envelope,
    /// One of the library's own, such as a token's receipt. Only a [backup](crate::Admin::backup) lists these.
    pub hidden: bool,
}

/// One step of a [scan](Harbor::scan).
#[derive(Clone, Debug)]
pub struct Page {
    /// May be empty before the end.
    pub entries: Vec<Entry>,
    /// `None` at the end.
    pub cursor: Option<u64>,
}

/// One consistent state of all keys, page by page. Each page blocks. It is the state at some moment while the first
/// did, so it has all that any node had acknowledged by then.
///
/// It lives in other nodes' memory until it is read to its end or dropped. A change of view, or a minute of disuse,
/// ends it with [`Error::SnapshotLost`]. A cell has 16 at once, and the first page of any other waits.
pub struct Snapshot {
    harbor: Harbor,
    /// Of the keys that it lists.
    prefix: Vec<u8>,
    next: Option<Scan>,
    listing: Listing,
    /// With the date of its first page, by its hub's clock.
    position: Option<(FeedPosition, i64)>,
    /// The first page, if it was read for the position.
    ahead: Option<Vec<Entry>>,
}

/// Which entries a walk returns.
#[derive(Clone, Copy)]
pub(crate) enum Listing {
    /// A database's keys that have a value, expired or not. An expired one may have been renewed by a transaction that has yet
    /// to commit, so only another transaction can tell that it is gone.
    Values(Database),
    /// Those of database 0, and the parts of all collections.
    ValuesAndParts,
    /// Placeholders too, and those of every database.
    Stored,
    /// Hidden keys too, but no placeholders. Expired keys go with their expiry, so that no clock has a say.
    /// Marks are left out: one that came back would tell a watcher that its key had not been written.
    Backup,
    /// The keys that this flush has yet to remove.
    DeletedBy(Marker),
    /// All that there is, even in a half-restored cluster.
    Everything,
}

impl Listing {
    pub(super) fn entries(self, hasher: &Hasher, page: &scan::Page) -> Result<Vec<Entry>> {
        let mut entries = Vec::with_capacity(page.objects.len());
        page.objects
            .iter()
            .try_for_each(|(object, bucket)| self.add_entries(hasher, *object, bucket, &mut entries))?;
        Ok(entries)
    }

    /// Passes over whatever no read would find.
    pub fn add_entries(
        self,
        hasher: &Hasher,
        object: ObjectId,
        bucket: &[u8],
        entries: &mut Vec<Entry>,
    ) -> Result<()> {
        for (key @ Key { name, hidden }, envelope, place) in hasher.sound_entries(object, bucket) {
            if key == MARKER
                && !matches!(self, Listing::Everything | Listing::DeletedBy(_))
                && Marker::decode(&bucket[place.clone()]).is_some_and(|marker| !marker.is_flush())
            {
                return Err(Error::Restoring);
            }
            if self.shows(key, envelope, bucket) && !is_spoiled_list(key, &bucket[place.clone()]) {
                let (envelope, value) = match self {
                    Listing::Backup => undated(key, Envelope { mark: None, ..envelope }, &bucket[place]),
                    _ => (envelope, bucket[place].into()),
                };
                entries.push(Entry { key: name.into(), value, envelope, hidden });
            }
        }
        Ok(())
    }

    fn shows(self, key: Key, envelope: Envelope, bucket: &[u8]) -> bool {
        let is_value = envelope.kind != Kind::Placeholder;
        match self {
            Listing::Values(database) => is_listed(database, key, envelope),
            Listing::ValuesAndParts => {
                is_listed(Database::SHARED, key, envelope) || crate::tree::PartId::of(key).is_some()
            }
            Listing::Stored => !key.hidden,
            Listing::Backup => is_value && !OWN_KEYS.contains(&key),
            Listing::DeletedBy(flush) => flush.has_deleted(key, bucket),
            Listing::Everything => true,
        }
    }
}

/// Replaces the entries that had expired at `now` with what a transaction finds, which deletes those that are gone.
fn without_expired(harbor: &Harbor, entries: Vec<Entry>, now: i64) -> Result<Vec<Entry>> {
    let expired = entries.iter().filter(|entry| entry.envelope.has_expired(now));
    let found = in_batches(&Vec::from_iter(expired.map(|entry| entry.key.clone())), |batch| {
        let transaction = harbor.transaction().writes(&batch);
        transaction.run(move |tx| batch.iter().map(|key| tx.live(Key::plain(key), Mode::Write)).collect())
    });
    let mut found = found?.into_iter();
    let current = |entry: Entry| match entry.envelope.has_expired(now) {
        true => found.next()?.map(|(envelope, value)| Entry { envelope, value: value.to_vec(), ..entry }),
        false => Some(entry),
    };
    Ok(entries.into_iter().filter_map(current).collect())
}

impl Harbor {
    /// Blocks for a page of about `count` entries. The first cursor is 0, and any node can go on from the next.
    /// A whole walk returns every key that exists throughout it, but is not one consistent state.
    ///
    /// Like a transaction, a page has all that any node acknowledged before the call, waits out a change of view,
    /// and fails on a node that is cut off.
    pub fn scan(&self, cursor: u64, count: usize) -> Result<Page> {
        self.scan_of(Database::SHARED, cursor, count)
    }

    /// As [`Harbor::scan`], of the keys that begin with `prefix`. The homes still look at every key, but send only
    /// those. A page may be empty.
    pub fn scan_by_prefix(&self, prefix: impl AsRef<[u8]>, cursor: u64, count: usize) -> Result<Page> {
        let (prefix, listing) = (prefix.as_ref(), Listing::Values(Database::SHARED));
        let scan = Scan::ByPrefix { prefix: prefix.into(), cursor, of_snapshot: false };
        let page = self.page(scan, count.max(1), listing)?;
        let mut entries = listing.entries(&self.runtime().hasher, &page)?;
        entries.retain(|entry| entry.key.starts_with(prefix));
        Ok(Page { entries: without_expired(self, entries, unix_millis())?, cursor: page.cursor })
    }

    pub(crate) fn scan_of(&self, database: Database, cursor: u64, count: usize) -> Result<Page> {
        let page = self.live_page(cursor, count, Listing::Values(database))?;
        Ok(Page { entries: without_expired(self, page.entries, unix_millis())?, ..page })
    }

    /// One consistent state of all keys. Its first page waits until the keys that have expired are deleted. If more
    /// keep expiring while others write, it holds those up for a moment.
    ///
    /// ```
    /// # let dir = tempfile::tempdir().unwrap();
    /// # let harbor = harbor::Harbor::open(dir.path())?;
    /// harbor.atomically(|tx| tx.set_raw("berth/1", "Aurora"))?;
    /// let entries = harbor.snapshot().collect::<harbor::Result<Vec<_>>>()?.concat();
    /// assert_eq!(entries[0].value, b"Aurora");
    /// # Ok::<(), harbor::Error>(())
    /// ```
    pub fn snapshot(&self) -> Snapshot {
        Snapshot::new(self, Listing::Values(Database::SHARED))
    }

    /// As [`Harbor::snapshot`], of the keys that begin with `prefix`. The homes send only those, so a page may be empty.
    pub fn snapshot_by_prefix(&self, prefix: impl AsRef<[u8]>) -> Snapshot {
        let mut snapshot = self.snapshot();
        snapshot.prefix = prefix.as_ref().into();
        snapshot
    }

    pub(crate) fn live_page(&self, cursor: u64, count: usize, listing: Listing) -> Result<Page> {
        let page = self.page(Scan::Live { cursor }, count.max(1), listing)?;
        Ok(Page { entries: listing.entries(&self.runtime().hasher, &page)?, cursor: page.cursor })
    }

    /// All that is stored with this prefix, and perhaps more.
    pub(crate) fn stored_page(&self, prefix: &[u8], cursor: u64, count: usize) -> Result<Page> {
        let scan = Scan::ByPrefix { prefix: prefix.into(), cursor, of_snapshot: false };
        let page = self.page(scan, count, Listing::Everything)?;
        Ok(Page { entries: Listing::Everything.entries(&self.runtime().hasher, &page)?, cursor: page.cursor })
    }

    pub(super) fn page(&self, scan: Scan, count: usize, listing: Listing) -> Result<scan::Page> {
        nesting::may_block().and(self.node().check_process())?;
        if matches!(listing, Listing::Everything | Listing::DeletedBy(_)) {
            return self.ask_for_page(&scan, count);
        }
        let check = &self.node().restore_check;
        loop {
            let alert = check.alert();
            self.check_for_restore(Duration::MAX)?;
            if !check.has_passed() {
                // The homes may still hold the keys of a flush.
                Marker::transaction(self, Mode::Read).run(read_marker)?;
                continue;
            }
            let page = self.ask_for_page(&scan, count)?;
            // A question outlasts its view, so the answer may be from the middle of a restore.
            if !alert.is_raised()
                || matches!(scan, Scan::SnapshotFrom { .. } | Scan::ByPrefix { of_snapshot: true, .. })
            {
                return Ok(page);
            }
            if let (Scan::Snapshot | Scan::SnapshotOfRest { .. } | Scan::Survey, Some(cursor)) =
                (&scan, page.cursor)
            {
                self.end_snapshot(cursor);
            }
        }
    }

    pub(super) fn end_snapshot(&self, cursor: u64) {
        if self.node().check_process().is_ok() {
            self.runtime().with_driver(|driver, now| driver.client_mut().end_snapshot(now, cursor));
        }
    }

    fn ask_for_page(&self, scan: &Scan, count: usize) -> Result<scan::Page> {
        loop {
            let (answer, answered) = std::sync::mpsc::sync_channel(1);
            self.runtime().with_driver(|driver, now| {
                let id = driver.client_mut().scan(now, scan.clone(), count);
                driver.scans.blocked.insert(id, answer);
            });
            match answered.recv().unwrap_or(Err(ScanFailure::Unavailable)) {
                Ok(page) => return Ok(page),
                Err(ScanFailure::Unavailable) => return Err(Failure::Unavailable.into()),
                // Nobody has seen any of it.
                Err(ScanFailure::SnapshotLost)
                    if matches!(
                        scan,
                        Scan::Snapshot | Scan::SnapshotOfRest { .. } | Scan::Count | Scan::Survey
                    ) => {}
                Err(ScanFailure::SnapshotLost) => return Err(Error::SnapshotLost),
            }
        }
    }
}

impl Entry {
    /// The value, as [`Tx::get`](crate::Tx::get) would return it for an object with no upgrades.
    pub fn decode<T: Serialize + DeserializeOwned>(&self) -> Result<T> {
        with_room(|| typed::decode(self.envelope.kind, &self.value))
            .map_err(|problem| self.as_key().encoding_error(problem))
    }

    /// The bytes of its key and its value.
    pub fn size(&self) -> u64 {
        (self.key.len() + self.value.len()) as u64
    }

    pub(crate) fn is_users(&self) -> bool {
        self.as_key().is_users()
    }

    pub(crate) fn as_key(&self) -> Key<'_> {
        Key { name: &self.key, hidden: self.hidden }
    }
}

impl Iterator for Snapshot {
    type Item = Result<Vec<Entry>>;

    fn next(&mut self) -> Option<Result<Vec<Entry>>> {
        self.next_page(SNAPSHOT_PAGE)
    }
}

impl Snapshot {
    pub(crate) fn new(harbor: &Harbor, listing: Listing) -> Snapshot {
        Snapshot {
            harbor: harbor.clone(),
            prefix: Vec::new(),
            next: Some(Scan::Snapshot),
            listing,
            position: None,
            ahead: None,
        }
    }

    /// A backup of the objects from this id on.
    pub(crate) fn of_rest(harbor: &Harbor, first: ObjectId) -> Snapshot {
        let mut snapshot = Snapshot::new(harbor, Listing::Backup);
        snapshot.next = Some(Scan::SnapshotOfRest { first });
        snapshot
    }

    /// Its place in the [feed](crate::feed): it has every commit up to there, and none after. This blocks if no page has come yet.
    pub fn position(&mut self) -> Result<FeedPosition> {
        self.dated_position().map(|(position, _)| position)
    }

    pub(crate) fn dated_position(&mut self) -> Result<(FeedPosition, i64)> {
        if self.position.is_none() {
            self.ahead = self.next().transpose()?;
        }
        self.position.ok_or(Error::SnapshotLost)
    }

    /// As `next`, with about `count` entries. However few they are, its minute begins anew.
    #[doc(hidden)]
    pub fn next_page(&mut self, count: usize) -> Option<Result<Vec<Entry>>> {
        if let Some(page) = self.ahead.take() {
            return Some(Ok(page));
        }
        let scan = self.next.take()?;
        let page = match (&scan, self.listing) {
            (Scan::Snapshot, Listing::Values(_) | Listing::ValuesAndParts) => {
                self.first_unexpired_page(count)
            }
            (&Scan::SnapshotFrom { cursor }, _) => self.page_from(cursor, count),
            _ => self.harbor.page(scan, count, self.listing),
        };
        Some(page.and_then(|page| {
            if let Some(&FeedPage::Commits { next, date, .. }) = page.feed.as_deref() {
                self.position.get_or_insert((next, date));
            }
            self.next = page.cursor.map(|cursor| Scan::SnapshotFrom { cursor });
            let mut entries =
                self.listing.entries(&self.harbor.runtime().hasher, &page).inspect_err(|_| self.end())?;
            entries.retain(|entry| entry.key.starts_with(&self.prefix));
            Ok(entries)
        }))
    }

    fn first_unexpired_page(&self, count: usize) -> Result<scan::Page> {
        loop {
            let cursor = self.harbor.unexpired_page(&Scan::Survey)?.cursor.ok_or(Error::SnapshotLost)?;
            match self.page_from(cursor, count) {
                // Nobody has seen any of it.
                Err(Error::SnapshotLost) => {}
                page => return page,
            }
        }
    }

    fn page_from(&self, cursor: u64, count: usize) -> Result<scan::Page> {
        let scan = Scan::ByPrefix { prefix: self.prefix[..].into(), cursor, of_snapshot: true };
        self.harbor.page(scan, count, self.listing)
    }

    fn end(&mut self) {
        if let Some(Scan::SnapshotFrom { cursor }) = self.next.take() {
            self.harbor.end_snapshot(cursor);
        }
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        self.end();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_homes_send_only_the_keys_that_have_the_prefix() {
        let dir = tempfile::tempdir().unwrap();
        let (harbor, long) = (Harbor::open(dir.path()).unwrap(), "x".repeat(300));
        let keys = Vec::from_iter(
            (0..3000).map(|n| format!("ship {n}")).chain(["a", "b"].map(|end| long.clone() + end)),
        );
        harbor.atomically(move |tx| keys.iter().try_for_each(|key| tx.set_raw(key, "1"))).unwrap();
        let scan = Scan::ByPrefix { prefix: b"ship 299"[..].into(), cursor: 0, of_snapshot: false };
        // Only those count towards a page.
        let page = harbor.page(scan, 20, Listing::Everything).unwrap();
        assert_eq!((page.objects.len(), page.cursor), (11, None));
        for (prefix, expected) in [("ship 299".into(), 11), (long + "a", 1), (String::new(), 3002)] {
            let (mut listed, mut cursor) = (0, Some(0));
            while let Some(from) = cursor {
                let page = harbor.scan_by_prefix(&prefix, from, 500).unwrap();
                (listed, cursor) = (listed + page.entries.len(), page.cursor);
            }
            let in_snapshot = harbor.snapshot_by_prefix(&prefix).flat_map(Result::unwrap).count();
            assert_eq!((listed, in_snapshot), (expected, expected));
        }
    }

    #[test]
    fn a_key_that_was_renewed_after_its_page_is_listed_and_spared() {
        let dir = tempfile::tempdir().unwrap();
        let (harbor, expired) =
            (Harbor::open(dir.path()).unwrap(), Envelope { expires: Some(1), ..Envelope::default() });
        let page = ["renewed", "left"].map(|key| Entry {
            key: key.into(),
            value: vec![],
            envelope: expired,
            hidden: false,
        });
        let renew = move |tx: &mut crate::Tx| {
            tx.set_raw("renewed", "new").and(tx.set_stored("left", Some((expired, b""))))
        };
        harbor.atomically(renew).unwrap();
        let renewed = Entry { value: b"new".into(), envelope: Envelope::default(), ..page[0].clone() };
        assert_eq!(without_expired(&harbor, page.to_vec(), unix_millis()).unwrap(), [renewed]);
        assert_eq!(harbor.live_page(0, 10, Listing::Stored).unwrap().entries.len(), 1);
    }
}

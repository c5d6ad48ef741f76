//! One consistent state of a prefix, as the changes that would make it of nothing.

use super::{Change, Position};
use crate::api::scan::{Listing, SNAPSHOT_PAGE};
use crate::api::{Entry, Harbor, Snapshot};
use crate::body::describe::describe_key;
use crate::encoding::database::Database;
use crate::encoding::notes::KeyNote;
use crate::error::Result;
use crate::tree::{HeldParts, PartId, id_of, stream};
use std::collections::BTreeSet;

/// How much a filtered walk may hold back, and what an entry costs beyond its key and value.
const MOST_TRIED_BYTES: u64 = 16 << 20;
const ENTRY_BYTES: u64 = 128;

/// All the keys with a prefix at one [position](PrefixSnapshot::position), page by page. Each page blocks.
///
/// A key is a [`Change::Set`], and a collection is a [`Change::Edited`] with all its items. So a copy applies them as it does
/// the commits that follow. A key that has expired is among them until it has been deleted.
///
/// Like a [`Snapshot`], it walks the whole cluster, and may end with [`Error::SnapshotLost`](crate::Error::SnapshotLost). Large
/// collections come last, and are gathered in this process's memory until then, with some of those of other prefixes.
pub struct PrefixSnapshot {
    position: Position,
    snapshot: Snapshot,
    gathered: Gathered,
    /// Of all that it has met.
    bytes: u64,
}

/// Makes notes of a snapshot's entries. It holds the parts of large collections until all have come.
pub(crate) struct Gathered {
    prefix: Vec<u8>,
    parts: HeldParts,
    /// The roots of the large collections that it has met, and the ids of those that are not its own.
    roots: Vec<Entry>,
    foreign: BTreeSet<u64>,
}

impl Harbor {
    /// Blocks for a snapshot of the keys with this prefix, from whose position their [changes](Harbor::changes) go on.
    ///
    /// ```
    /// # let dir = tempfile::tempdir().unwrap();
    /// # let harbor = harbor::Harbor::open(dir.path())?;
    /// harbor.atomically(|tx| tx.set_raw("berth:1", "Aurora"))?;
    /// harbor.admin().watch("berth:")?;
    /// let snapshot = harbor.snapshot_of("berth:")?;
    /// let mut later = harbor.changes("berth:", snapshot.position());
    /// harbor.atomically(|tx| tx.set_raw("berth:2", "Borealis"))?;
    ///
    /// let mut changes = snapshot.collect::<harbor::Result<Vec<_>>>()?.concat();
    /// changes.extend(later.next().unwrap()?.changes);
    /// assert!(changes.iter().filter_map(|change| change.key()).eq([b"berth:1", b"berth:2"]));
    /// # Ok::<(), harbor::Error>(())
    /// ```
    pub fn snapshot_of(&self, prefix: impl AsRef<[u8]>) -> Result<PrefixSnapshot> {
        PrefixSnapshot::new(Snapshot::new(self, Listing::Backup), prefix.as_ref())
    }

    /// As [`Harbor::snapshot_by_prefix`], with the items of collections. The first changes are in the vector.
    ///
    /// Only a walk that is not filtered brings the parts of large collections. So it tries a filtered one first, and keeps
    /// that if it soon ends with no such collection.
    #[doc(hidden)]
    pub fn snapshot_with_items(&self, prefix: &[u8]) -> Result<(Vec<Change>, PrefixSnapshot)> {
        if !prefix.is_empty() {
            let (mut filtered, mut changes) =
                (PrefixSnapshot::new(self.snapshot_by_prefix(prefix), prefix)?, Vec::new());
            while filtered.gathered.roots.is_empty() && filtered.bytes < MOST_TRIED_BYTES {
                match filtered.next() {
                    Some(page) => changes.extend(page?),
                    None => return Ok((changes, filtered)),
                }
            }
        }
        Ok((Vec::new(), PrefixSnapshot::new(Snapshot::new(self, Listing::ValuesAndParts), prefix)?))
    }
}

impl PrefixSnapshot {
    fn new(mut snapshot: Snapshot, prefix: &[u8]) -> Result<PrefixSnapshot> {
        Ok(PrefixSnapshot {
            position: snapshot.position()?,
            snapshot,
            gathered: Gathered::new(prefix),
            bytes: 0,
        })
    }

    /// It has every commit up to here, and none after.
    pub fn position(&self) -> Position {
        self.position
    }

    /// For a reader in another process: the next entries that its [`Gathered`] needs.
    pub(crate) fn next_entries(&mut self) -> Option<Result<Vec<Entry>>> {
        let is_needed = |entry: &Entry| {
            self.gathered.wants(entry)
                || PartId::of(entry.as_key()).is_some()
                || id_of(entry.envelope.kind, &entry.value).is_some()
        };
        Some(self.snapshot.next_page(SNAPSHOT_PAGE)?.map(|page| page.into_iter().filter(is_needed).collect()))
    }
}

impl Gathered {
    pub fn new(prefix: &[u8]) -> Gathered {
        let (parts, roots, foreign) = Default::default();
        Gathered { prefix: prefix.into(), parts, roots, foreign }
    }

    pub fn take(&mut self, entry: Entry, note: impl FnMut(&[u8], KeyNote)) {
        let is_wanted = self.wants(&entry);
        match (PartId::of(entry.as_key()), id_of(entry.envelope.kind, &entry.value)) {
            (Some(part), _) if self.foreign.contains(&part.collection()) => {}
            (Some(part), _) => self.parts.insert(part, None, Some(entry.value[..].into())),
            (None, Some(_)) if is_wanted => self.roots.push(entry),
            (None, Some(id)) => {
                self.foreign.insert(id);
                self.parts.forget(id);
            }
            (None, None) if is_wanted => self.describe(&entry, note),
            (None, None) => {}
        }
    }

    /// After the last entry: notes one large collection, if any is left.
    pub fn next_large(&mut self, note: impl FnMut(&[u8], KeyNote)) -> Option<()> {
        let root = self.roots.pop()?;
        if let Some((top, empty)) = stream::emptied_top(root.envelope.kind, &root.value)
            && !self.parts.has_changed(top.collection())
        {
            self.parts.insert(top, None, Some(empty));
        }
        self.describe(&root, note);
        id_of(root.envelope.kind, &root.value).map(|id| self.parts.forget(id))
    }

    fn wants(&self, entry: &Entry) -> bool {
        let key = entry.as_key();
        key.is_in(Database::SHARED) && key.name.starts_with(&self.prefix) && entry.envelope.has_value()
    }

    fn describe(&self, entry: &Entry, mut note: impl FnMut(&[u8], KeyNote)) {
        let stored = Some((entry.envelope, entry.value[..].into()));
        describe_key(&None, &stored, || &self.parts, |made| note(&entry.key, made));
    }
}

impl Iterator for PrefixSnapshot {
    /// A page may be empty.
    type Item = Result<Vec<Change>>;

    fn next(&mut self) -> Option<Result<Vec<Change>>> {
        self.next_page(SNAPSHOT_PAGE)
    }
}

impl PrefixSnapshot {
    /// As `next`, from about `count` entries.
    #[doc(hidden)]
    pub fn next_page(&mut self, count: usize) -> Option<Result<Vec<Change>>> {
        self.next_page_showing(count, |_| {})
    }

    /// The same. `show` sees each entry as it is stored, whatever its key.
    pub(crate) fn next_page_showing(
        &mut self,
        count: usize,
        show: impl FnMut(&Entry),
    ) -> Option<Result<Vec<Change>>> {
        let mut changes = Vec::new();
        let mut add = |key: &[u8], note: KeyNote| changes.push(Change::of(key, note));
        match self.snapshot.next_page(count) {
            Some(Ok(entries)) => {
                entries.iter().for_each(show);
                for entry in entries {
                    self.bytes += entry.size() + ENTRY_BYTES;
                    self.gathered.take(entry, &mut add);
                }
            }
            Some(Err(error)) => {
                // Their parts have not all come.
                self.gathered.roots.clear();
                return Some(Err(error));
            }
            None => self.gathered.next_large(add)?,
        }
        Some(Ok(changes))
    }
}

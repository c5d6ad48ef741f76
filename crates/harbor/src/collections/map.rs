//! The typed map.

use super::handle::{CollectionHandle, encode_bound, typed_collection};
use super::item::Element;
use crate::body::Tx;
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::encoding::ordered::OrderedKey;
use crate::encoding::typed::Upgrades;
use crate::error::Result;
use crate::tree::{Direction, RawMap, Touch};
use harbor_core::client::Mode;
use std::borrow::Borrow;
use std::marker::PhantomData;
use std::ops::{Bound, RangeBounds};

/// More than any stored key.
const AFTER_ALL: &[u8] = &[u8::MAX];

/// An ordered map under a key. See [the module](super) for what it costs.
///
/// A range has no phantoms: it conflicts with whoever adds a key to it. Once the map holds more than 128 entries and a few
/// kilobytes, writers of distant keys do not conflict.
///
/// ```
/// # let dir = tempfile::tempdir().unwrap();
/// # let harbor = harbor::Harbor::open(dir.path())?;
/// // Free slots, by the minute of the day and the berth.
/// let free = harbor::Map::<(u32, String), u32>::new("free slots");
/// let next = harbor.atomically(move |tx| {
///     free.insert(tx, &(13 * 60, "berth:7".into()), &90)?;
///     free.insert(tx, &(15 * 60, "berth:2".into()), &45)?;
///     free.range(tx, (14 * 60, String::new()).., 1)
/// })?;
/// assert_eq!(next, [((15 * 60, "berth:2".into()), 45)]);
/// # Ok::<(), harbor::Error>(())
/// ```
pub struct Map<K, V> {
    handle: CollectionHandle,
    upgrades: Upgrades<V>,
    of: PhantomData<fn(K)>,
}

impl<K: OrderedKey, V: Element> Map<K, V> {
    /// Names the map under `key`. A missing key is an empty map.
    pub fn new(key: impl AsRef<[u8]>) -> Map<K, V> {
        Map {
            handle: CollectionHandle::new(key.as_ref(), Kind::Map),
            upgrades: Upgrades::NONE,
            of: PhantomData,
        }
    }

    /// `None` if there is no such entry.
    pub fn get(&self, tx: &mut Tx, key: &K) -> Result<Option<V>> {
        self.stored(tx, key, Mode::Read)?.map(|value| self.handle.decode(&value, &self.upgrades)).transpose()
    }

    /// Like [`Map::get`], for an entry that the body will go on to write. That saves a trip.
    pub fn get_for_update(&self, tx: &mut Tx, key: &K) -> Result<Option<V>> {
        self.stored(tx, key, Mode::Write)?.map(|value| self.handle.decode(&value, &self.upgrades)).transpose()
    }

    /// Whether there is such an entry.
    pub fn contains_key(&self, tx: &mut Tx, key: &K) -> Result<bool> {
        Ok(self.stored(tx, key, Mode::Read)?.is_some())
    }

    /// Adds or replaces an entry. Returns whether the key is new. Fails unless both would read back equal.
    pub fn insert(&self, tx: &mut Tx, key: &K, value: &V) -> Result<bool> {
        let (key, value) = self.handle.encode_entry(key, value, &self.upgrades)?;
        let mut map = self.open_to_write(tx, &key)?;
        let is_new = map.insert(tx, &key, &value)?.is_none();
        self.handle.save(tx, map.root()).map(|()| is_new)
    }

    /// Inserts all of them, in a few trips however many they are. Returns how many of the keys are new.
    ///
    /// ```
    /// # let dir = tempfile::tempdir().unwrap();
    /// # let harbor = harbor::Harbor::open(dir.path())?;
    /// let squares = harbor::Map::<u32, u32>::new("squares");
    /// for (numbers, new) in [(0..1000, 1000), (500..3000, 2000)] {
    ///     let (squares, entries) = (squares.clone(), Vec::from_iter(numbers.map(|n| (n, n * n))));
    ///     assert_eq!(harbor.atomically(move |tx| squares.extend(tx, &entries))?, new);
    /// }
    /// assert_eq!(harbor.atomically(move |tx| squares.get(tx, &2000))?, Some(4_000_000));
    /// # Ok::<(), harbor::Error>(())
    /// ```
    pub fn extend(
        &self,
        tx: &mut Tx,
        entries: impl IntoIterator<Item = impl Borrow<(K, V)>>,
    ) -> Result<usize> {
        let changes = self.handle.encode_entries(entries, &self.upgrades)?;
        let Some((first, _)) = changes.first_key_value() else { return Ok(0) };
        let mut map = self.open_to_write(tx, first)?;
        let added = map.change(tx, &changes)?.unsigned_abs();
        self.handle.save(tx, map.root()).map(|()| added)
    }

    /// Returns the value that it had.
    pub fn remove(&self, tx: &mut Tx, key: &K) -> Result<Option<V>> {
        let key = self.encode_key(key)?;
        let mut map = self.open_to_write(tx, &key)?;
        // A value that does not fit the type stays where it is.
        let Some(value) = map.get_in_mode(tx, &key, Mode::Write)? else { return Ok(None) };
        let value = self.handle.decode(&value, &self.upgrades)?;
        map.remove(tx, &key)?;
        tx.handle().note_removal();
        self.handle.save(tx, map.root()).map(|()| Some(value))
    }

    /// The first `limit` entries within `bounds`, in order.
    pub fn range(&self, tx: &mut Tx, bounds: impl RangeBounds<K>, limit: usize) -> Result<Vec<(K, V)>> {
        self.entries(tx, bounds, Direction::Forward, limit)
    }

    /// The last `limit` entries within `bounds`, the greatest first.
    pub fn range_rev(&self, tx: &mut Tx, bounds: impl RangeBounds<K>, limit: usize) -> Result<Vec<(K, V)>> {
        self.entries(tx, bounds, Direction::Backward, limit)
    }

    /// The entry with the least key.
    pub fn first(&self, tx: &mut Tx) -> Result<Option<(K, V)>> {
        Ok(self.range(tx, .., 1)?.pop())
    }

    /// The entry with the greatest key.
    pub fn last(&self, tx: &mut Tx) -> Result<Option<(K, V)>> {
        Ok(self.range_rev(tx, .., 1)?.pop())
    }

    /// Removes the entry with the least key.
    pub fn pop_first(&self, tx: &mut Tx) -> Result<Option<(K, V)>> {
        self.pop(tx, &[], Direction::Forward)
    }

    /// Removes the entry with the greatest key.
    pub fn pop_last(&self, tx: &mut Tx) -> Result<Option<(K, V)>> {
        self.pop(tx, AFTER_ALL, Direction::Backward)
    }

    /// This conflicts with whoever adds or removes a key.
    pub fn len(&self, tx: &mut Tx) -> Result<usize> {
        self.open(tx, Mode::Read, &[Touch::Length])?.len(tx)
    }

    /// This reads only the map's key, so it conflicts with nothing while the map is large.
    pub fn is_empty(&self, tx: &mut Tx) -> Result<bool> {
        Ok(self.open(tx, Mode::Read, &[])?.is_empty())
    }

    /// Removes all entries, however many, at the cost of one.
    pub fn clear(&self, tx: &mut Tx) -> Result<()> {
        self.handle.clear(tx)
    }

    fn stored(&self, tx: &mut Tx, key: &K, mode: Mode) -> Result<Option<Bytes>> {
        let key = self.encode_key(key)?;
        self.open(tx, mode, &[Touch::Key(&key, mode)])?.get_in_mode(tx, &key, mode)
    }

    fn entries(
        &self,
        tx: &mut Tx,
        bounds: impl RangeBounds<K>,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<(K, V)>> {
        let encode = |bound| encode_bound(bound, |key| self.encode_key(key));
        let (start, end) = (encode(bounds.start_bound())?, encode(bounds.end_bound())?);
        let bounds = (start.as_ref().map(Vec::as_slice), end.as_ref().map(Vec::as_slice));
        let (near, unbounded) =
            if direction == Direction::Forward { (bounds.0, &[][..]) } else { (bounds.1, AFTER_ALL) };
        let origin = if let Bound::Included(key) | Bound::Excluded(key) = near { key } else { unbounded };
        let map = self.open(tx, Mode::Read, &[Touch::Key(origin, Mode::Read)])?;
        map.range(tx, bounds, direction, limit)?.iter().map(|entry| self.decode(entry)).collect()
    }

    fn pop(&self, tx: &mut Tx, origin: &[u8], direction: Direction) -> Result<Option<(K, V)>> {
        let mut map = self.open_to_write(tx, origin)?;
        let Some(stored) = map.range(tx, (Bound::Unbounded, Bound::Unbounded), direction, 1)?.pop() else {
            return Ok(None);
        };
        let entry = self.decode(&stored)?;
        map.remove(tx, &stored.0)?;
        tx.handle().note_removal();
        self.handle.save(tx, map.root()).map(|()| Some(entry))
    }

    fn open(&self, tx: &mut Tx, mode: Mode, touches: &[Touch]) -> Result<RawMap> {
        Ok(RawMap::new(self.handle.open(tx, mode, touches)?))
    }

    fn open_to_write(&self, tx: &mut Tx, key: &[u8]) -> Result<RawMap> {
        self.open(tx, Mode::Write, &[Touch::Key(key, Mode::Write), Touch::Growth(key)])
    }

    fn encode_key(&self, key: &K) -> Result<Vec<u8>> {
        self.handle.encode_key(&key.to_key())
    }

    fn decode(&self, (key, value): &(Bytes, Bytes)) -> Result<(K, V)> {
        Ok((self.handle.decode_key(key)?, self.handle.decode(value, &self.upgrades)?))
    }
}

typed_collection!(Map<[K] V>, handle, handle, of);

//! The typed stream, and its groups.

use super::handle::{CollectionHandle, typed_collection};
use super::item::{Element, Item};
use crate::body::Tx;
use crate::encoding::envelope::Kind;
use crate::encoding::typed::Upgrades;
use crate::error::Result;
use crate::tree::stream::{Claim, Consumer, Delivery, Group, Keep, NewId, RawEntry, RawStream, StreamId};
use crate::tree::{Direction, Touch};
use harbor_core::client::Mode;
use std::borrow::Borrow;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

/// Entries under a key, in the order in which they were added, each with an [id](StreamId). Reading one does not remove it.
/// To Redis clients it is a stream, and a struct's fields are an entry's fields.
///
/// Readers either keep their own place, or share the entries out in a [group](Stream::group). All who change one stream take
/// turns, so declare its key as written.
///
/// ```
/// # let dir = tempfile::tempdir().unwrap();
/// # let harbor = harbor::Harbor::open(dir.path())?;
/// let arrivals = harbor::Stream::<String>::new("arrivals");
/// let pilots = arrivals.group("pilots");
/// harbor.atomically(move |tx| arrivals.add(tx, &"Aurora".into()))?;
///
/// let (id, ship) = harbor.atomically({
///     let pilots = pilots.clone();
///     move |tx| Ok(pilots.take(tx, "Ines", 1)?.remove(0))
/// })?;
/// assert_eq!(ship, "Aurora");
/// // Until this commits, another pilot can claim it.
/// assert_eq!(harbor.atomically(move |tx| pilots.acknowledge(tx, [id]))?, 1);
/// # Ok::<(), harbor::Error>(())
/// ```
pub struct Stream<T> {
    handle: CollectionHandle,
    upgrades: Upgrades<T>,
}

/// Consumers that share out a [`Stream`]'s entries. Each entry goes to one of them, and is *pending* until it is acknowledged.
///
/// A group that does not exist yet begins with the stream's first entry. An entry that does not fit the type fails the call,
/// and is not delivered.
pub struct StreamGroup<T> {
    stream: Stream<T>,
    name: Arc<[u8]>,
}

impl<T: Element> Stream<T> {
    /// Names the stream under `key`. A missing key is an empty stream.
    pub fn new(key: impl AsRef<[u8]>) -> Stream<T> {
        Stream { handle: CollectionHandle::new(key.as_ref(), Kind::Stream), upgrades: Upgrades::NONE }
    }

    /// Names one of its groups.
    pub fn group(&self, name: impl AsRef<[u8]>) -> StreamGroup<T> {
        StreamGroup { stream: self.clone(), name: name.as_ref().into() }
    }

    /// Adds a last entry.
    pub fn add(&self, tx: &mut Tx, item: &T) -> Result<StreamId> {
        Ok(self.extend(tx, [item])?[0])
    }

    /// Adds all these.
    pub fn extend(
        &self,
        tx: &mut Tx,
        items: impl IntoIterator<Item = impl Borrow<T>>,
    ) -> Result<Vec<StreamId>> {
        let id = NewId::ByClock(tx.unix_millis().max(0) as u64);
        self.append(tx, items.into_iter().map(|item| (id, item)))
    }

    /// The item of this id.
    pub fn get(&self, tx: &mut Tx, id: StreamId) -> Result<Option<T>> {
        Ok(self.range(tx, id..=id, 1)?.pop().map(|(_, item)| item))
    }

    /// The first `limit` entries with these ids.
    pub fn range(
        &self,
        tx: &mut Tx,
        ids: impl RangeBounds<StreamId>,
        limit: usize,
    ) -> Result<Vec<(StreamId, T)>> {
        self.decode(self.open(tx)?.range(tx, StreamId::within(ids), Direction::Forward, limit)?)
    }

    /// The last `limit` of them, the newest first.
    pub fn range_rev(
        &self,
        tx: &mut Tx,
        ids: impl RangeBounds<StreamId>,
        limit: usize,
    ) -> Result<Vec<(StreamId, T)>> {
        self.decode(self.open(tx)?.range(tx, StreamId::within(ids), Direction::Backward, limit)?)
    }

    /// The first `limit` entries after this id. If there is none, the transaction [waits](Tx::retry) for one.
    pub fn wait_after(&self, tx: &mut Tx, id: StreamId, limit: usize) -> Result<Vec<(StreamId, T)>> {
        let entries = self.decode(self.open(tx)?.after(tx, id, limit)?)?;
        if entries.is_empty() && limit > 0 { tx.retry() } else { Ok(entries) }
    }

    /// The id that it gave out last, or [`StreamId::ZERO`]. All later entries come after it.
    pub fn last_id(&self, tx: &mut Tx) -> Result<StreamId> {
        Ok(self.open(tx)?.head().last_id)
    }

    /// How many entries it has. This reads only the key.
    pub fn len(&self, tx: &mut Tx) -> Result<usize> {
        Ok(self.open(tx)?.length())
    }

    /// Whether it has none.
    pub fn is_empty(&self, tx: &mut Tx) -> Result<bool> {
        Ok(self.len(tx)? == 0)
    }

    /// Returns how many of these entries it had.
    pub fn remove(&self, tx: &mut Tx, ids: impl IntoIterator<Item = StreamId>) -> Result<usize> {
        self.shrink(tx, |tx, stream| stream.delete(tx, &Vec::from_iter(ids)))
    }

    /// Removes all but the last `count` entries, however many, and even if they are pending. Returns their number.
    pub fn trim_to(&self, tx: &mut Tx, count: usize) -> Result<usize> {
        self.shrink(tx, |tx, stream| stream.trim(tx, Keep::Last(count), usize::MAX, count > 0))
    }

    /// The same for all entries before this id.
    pub fn trim_before(&self, tx: &mut Tx, id: StreamId) -> Result<usize> {
        self.shrink(tx, |tx, stream| stream.trim(tx, Keep::From(id), usize::MAX, false))
    }

    /// Removes the stream with its groups, however large, at the cost of one entry.
    pub fn clear(&self, tx: &mut Tx) -> Result<()> {
        self.handle.clear(tx)
    }

    /// Its groups, by their names.
    pub fn groups(&self, tx: &mut Tx) -> Result<Vec<Group>> {
        self.open(tx)?.groups(tx)
    }

    fn append(
        &self,
        tx: &mut Tx,
        entries: impl Iterator<Item = (NewId, impl Borrow<T>)>,
    ) -> Result<Vec<StreamId>> {
        let entries = entries.map(|(id, item)| Ok((id, self.handle.encode(item.borrow(), &self.upgrades)?)));
        let entries = entries.collect::<Result<Vec<_>>>()?;
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        self.change(tx, |_, stream| {
            let last = stream.head().last_id;
            stream.add(&entries)?.ok_or_else(|| self.handle.error(format!("a new id must come after {last}")))
        })
    }

    /// Whatever it removes excuses the transaction from the memory limit.
    fn shrink(
        &self,
        tx: &mut Tx,
        remove: impl FnOnce(&mut Tx, &mut RawStream) -> Result<usize>,
    ) -> Result<usize> {
        let count = self.change(tx, remove)?;
        if count > 0 {
            tx.handle().note_removal();
        }
        Ok(count)
    }

    /// Only to look at it.
    pub(crate) fn open(&self, tx: &mut Tx) -> Result<RawStream> {
        let root = self.handle.open(tx, Mode::Read, &[])?;
        RawStream::open(tx, root)
    }

    pub(crate) fn change<R>(
        &self,
        tx: &mut Tx,
        work: impl FnOnce(&mut Tx, &mut RawStream) -> Result<R>,
    ) -> Result<R> {
        let root = self.handle.open(tx, Mode::Write, &[])?;
        let (result, root) = RawStream::change(tx, (&self.handle.key, root), work)?;
        root.map_or(Ok(()), |root| self.handle.save(tx, &root)).map(|()| result)
    }

    fn decode(&self, entries: Vec<RawEntry>) -> Result<Vec<(StreamId, T)>> {
        let mut value_type = None;
        let mut decode = |stored: &[u8]| {
            let (kind, bytes) = Item::parse(stored).ok_or("it has no kind")?;
            T::from_item(kind, bytes, &self.upgrades).or_else(|problem| {
                let of = value_type.get_or_insert_with(T::value_type);
                let meant = Item { kind, bytes: bytes.into() }.meant(of).ok_or(problem)??;
                T::from_item(Kind::Typed, &meant, &self.upgrades)
            })
        };
        let unfit = |id, problem: String| self.handle.error(format!("the entry {id}: {problem}"));
        entries
            .into_iter()
            .map(|(id, stored)| Ok((id, decode(&stored).map_err(|it| unfit(id, it))?)))
            .collect()
    }
}

impl<T: Element> StreamGroup<T> {
    /// Gives the consumer of this name up to `limit` entries that the group has not delivered.
    pub fn read(&self, tx: &mut Tx, consumer: impl AsRef<[u8]>, limit: usize) -> Result<Vec<(StreamId, T)>> {
        let taker = (consumer.as_ref(), tx.unix_millis());
        self.stream.handle.open(tx, Mode::Write, &[Touch::Delivery(&self.name)])?;
        self.deliver(tx, |tx, stream| {
            let group = self.within(tx, stream, Mode::Write)?;
            stream.deliver(tx, group, taker, limit, true)
        })
    }

    /// The same, but if there is none, the transaction [waits](Tx::retry) for one.
    pub fn take(&self, tx: &mut Tx, consumer: impl AsRef<[u8]>, limit: usize) -> Result<Vec<(StreamId, T)>> {
        let entries = self.read(tx, consumer, limit)?;
        if entries.is_empty() && limit > 0 { tx.retry() } else { Ok(entries) }
    }

    /// Gives this consumer up to `limit` entries that have been pending for `idle` since they were last delivered, by the two
    /// nodes' clocks. So the work of one that has died is not lost. Those that the stream no longer has stop being
    /// pending, about a thousand at a time.
    pub fn claim(
        &self,
        tx: &mut Tx,
        consumer: impl AsRef<[u8]>,
        idle: Duration,
        limit: usize,
    ) -> Result<Vec<(StreamId, T)>> {
        let claim =
            Claim::new(consumer.as_ref(), tx.unix_millis(), idle.as_millis().try_into().unwrap_or(i64::MAX));
        self.deliver(tx, |tx, stream| stream.claim_live(tx, &self.name, limit, claim))
    }

    /// Ends the delivery of these entries, and returns how many were pending. They stay in the stream.
    ///
    /// If it gives 0, somebody else has claimed and finished the entry. So a transaction that does an entry's work only if it gives 1
    /// does that exactly once.
    pub fn acknowledge(&self, tx: &mut Tx, ids: impl IntoIterator<Item = StreamId>) -> Result<usize> {
        self.stream.shrink(tx, |tx, stream| match stream.group(tx, &self.name, Mode::Write)? {
            Some(group) => stream.acknowledge(tx, group, &Vec::from_iter(ids)),
            None => Ok(0),
        })
    }

    /// The first `limit` pending entries with these ids.
    pub fn pending(
        &self,
        tx: &mut Tx,
        ids: impl RangeBounds<StreamId>,
        limit: usize,
    ) -> Result<Vec<Delivery>> {
        let (stream, group) = self.open(tx)?;
        stream.pending(tx, (&group, None), StreamId::within(ids), limit, |_| true)
    }

    /// Its consumers, by their names.
    pub fn consumers(&self, tx: &mut Tx) -> Result<Vec<Consumer>> {
        let (stream, group) = self.open(tx)?;
        stream.consumers(tx, &group)
    }

    /// Has it deliver the entries after this id next. With the stream's [last id](Stream::last_id), it skips all so far.
    pub fn move_to(&self, tx: &mut Tx, id: StreamId) -> Result<()> {
        self.stream.change(tx, |tx, stream| {
            let group = self.within(tx, stream, Mode::Write)?;
            stream.put_group(tx, &Group { last_delivered: id, entries_read: None, ..group })
        })
    }

    /// Forgets a consumer. Returns how many entries it had pending: those are never delivered again, so claim them first.
    pub fn remove_consumer(&self, tx: &mut Tx, consumer: impl AsRef<[u8]>) -> Result<usize> {
        let mut pending = 0;
        self.stream.shrink(tx, |tx, stream| {
            let Some(group) = stream.group(tx, &self.name, Mode::Write)? else { return Ok(0) };
            pending = stream.remove_consumer(tx, group, consumer.as_ref())?;
            Ok(1)
        })?;
        Ok(pending)
    }

    /// Removes the group, with all that it has pending. Returns whether it existed.
    pub fn remove(&self, tx: &mut Tx) -> Result<bool> {
        let count = self.stream.shrink(tx, |tx, stream| match stream.group(tx, &self.name, Mode::Write)? {
            Some(_) => stream.remove_group(tx, &self.name).map(|()| 1),
            None => Ok(0),
        });
        Ok(count? > 0)
    }

    /// Its stream's key, for declaring.
    pub fn key(&self) -> &[u8] {
        self.stream.key()
    }

    fn open(&self, tx: &mut Tx) -> Result<(RawStream, Group)> {
        let stream = self.stream.open(tx)?;
        self.within(tx, &stream, Mode::Read).map(|group| (stream, group))
    }

    fn within(&self, tx: &mut Tx, stream: &RawStream, mode: Mode) -> Result<Group> {
        Ok(stream
            .group(tx, &self.name, mode)?
            .unwrap_or_else(|| Group::new(&self.name, StreamId::ZERO, None)))
    }

    /// A full cluster must still be drained, so a delivery counts as a removal.
    fn deliver(
        &self,
        tx: &mut Tx,
        deliver: impl FnOnce(&mut Tx, &mut RawStream) -> Result<Vec<RawEntry>>,
    ) -> Result<Vec<(StreamId, T)>> {
        let savepoint = tx.savepoint();
        let entries = self.stream.change(tx, |tx, stream| self.stream.decode(deliver(tx, stream)?));
        match &entries {
            Ok(entries) => _ = entries.first().inspect(|_| tx.handle().note_removal()),
            Err(_) => tx.rollback_to(savepoint),
        }
        entries
    }
}

impl<T> AsRef<[u8]> for StreamGroup<T> {
    fn as_ref(&self) -> &[u8] {
        self.stream.key()
    }
}

impl<T> Clone for StreamGroup<T> {
    fn clone(&self) -> Self {
        StreamGroup { stream: self.stream.clone(), name: self.name.clone() }
    }
}

impl<T> std::fmt::Debug for StreamGroup<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{:?}.group(\"{}\")", self.stream, self.name.escape_ascii())
    }
}

typed_collection!(Stream<[] T>, handle, handle);

//! The typed queue.

use super::handle::{CollectionHandle, typed_collection};
use super::item::Element;
use crate::body::Tx;
use crate::encoding::envelope::Kind;
use crate::encoding::typed::Upgrades;
use crate::error::Result;
use crate::tree::{End, RawQueue, Touch};
use harbor_core::client::Mode;
use std::borrow::Borrow;
use std::ops::{Bound, RangeBounds};

/// A double-ended queue under a key. To Redis clients it is a list. See [the module](super) for what it costs.
///
/// Once it holds more than 512 items, or 8 KiB of small ones, its two ends are different objects, and do not conflict.
///
/// ```
/// # let dir = tempfile::tempdir().unwrap();
/// # let harbor = harbor::Harbor::open(dir.path())?;
/// let arrivals = harbor::Queue::<String>::new("arrivals");
/// let first = harbor.atomically(move |tx| {
///     arrivals.push_back(tx, &"Aurora".into())?;
///     arrivals.push_back(tx, &"Borealis".into())?;
///     arrivals.pop_front(tx)
/// })?;
/// assert_eq!(first.as_deref(), Some("Aurora"));
/// # Ok::<(), harbor::Error>(())
/// ```
pub struct Queue<T> {
    handle: CollectionHandle,
    upgrades: Upgrades<T>,
}

impl<T: Element> Queue<T> {
    /// Names the queue under `key`. A missing key is an empty queue.
    pub fn new(key: impl AsRef<[u8]>) -> Queue<T> {
        Queue { handle: CollectionHandle::new(key.as_ref(), Kind::List), upgrades: Upgrades::NONE }
    }

    /// Adds a last item.
    pub fn push_back(&self, tx: &mut Tx, item: &T) -> Result<()> {
        self.push(tx, End::Back, [item])
    }

    /// Adds a first item.
    pub fn push_front(&self, tx: &mut Tx, item: &T) -> Result<()> {
        self.push(tx, End::Front, [item])
    }

    /// Adds all these at the back, in a few trips however many they are.
    pub fn extend(&self, tx: &mut Tx, items: impl IntoIterator<Item = impl Borrow<T>>) -> Result<()> {
        self.push(tx, End::Back, items)
    }

    /// Removes the first item.
    pub fn pop_front(&self, tx: &mut Tx) -> Result<Option<T>> {
        self.pop(tx, End::Front)
    }

    /// Removes the last item.
    pub fn pop_back(&self, tx: &mut Tx) -> Result<Option<T>> {
        self.pop(tx, End::Back)
    }

    /// Removes the first item. If there is none, the transaction [waits](Tx::retry) for one.
    ///
    /// An empty queue is one missing object, so waiting costs little, and an item wakes one waiter.
    pub fn take_front(&self, tx: &mut Tx) -> Result<T> {
        self.pop_front(tx)?.map_or_else(|| tx.retry(), Ok)
    }

    /// The same for the last item.
    pub fn take_back(&self, tx: &mut Tx) -> Result<T> {
        self.pop_back(tx)?.map_or_else(|| tx.retry(), Ok)
    }

    /// The first item.
    pub fn front(&self, tx: &mut Tx) -> Result<Option<T>> {
        self.peek(tx, End::Front)
    }

    /// The last item.
    pub fn back(&self, tx: &mut Tx) -> Result<Option<T>> {
        self.peek(tx, End::Back)
    }

    /// The item that has so many in front of it.
    pub fn get(&self, tx: &mut Tx, index: usize) -> Result<Option<T>> {
        Ok(self.range(tx, index..=index)?.pop())
    }

    /// The items at those of these indexes that it has.
    pub fn range(&self, tx: &mut Tx, indexes: impl RangeBounds<usize>) -> Result<Vec<T>> {
        let start = match indexes.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&before) => before.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match indexes.end_bound() {
            Bound::Included(&last) => last.saturating_add(1),
            Bound::Excluded(&end) => end,
            Bound::Unbounded => usize::MAX,
        };
        let queue = self.open(tx, Mode::Read, Touch::End(End::Front, Mode::Read))?;
        queue.range(tx, start..end)?.iter().map(|item| self.handle.decode(item, &self.upgrades)).collect()
    }

    /// This conflicts with pushes and pops at both ends.
    pub fn len(&self, tx: &mut Tx) -> Result<usize> {
        self.open(tx, Mode::Read, Touch::Length)?.len(tx)
    }

    /// This reads only the key, so it conflicts with nothing while the queue is large.
    pub fn is_empty(&self, tx: &mut Tx) -> Result<bool> {
        Ok(self.handle.open(tx, Mode::Read, &[])?.is_empty())
    }

    /// Removes all items, however many, at the cost of one.
    pub fn clear(&self, tx: &mut Tx) -> Result<()> {
        self.handle.clear(tx)
    }

    fn push(&self, tx: &mut Tx, end: End, items: impl IntoIterator<Item = impl Borrow<T>>) -> Result<()> {
        let items = items.into_iter().map(|item| self.handle.encode(item.borrow(), &self.upgrades));
        let items = items.collect::<Result<Vec<_>>>()?;
        if items.is_empty() {
            return Ok(());
        }
        let mut queue = self.open(tx, Mode::Write, Touch::End(end, Mode::Write))?;
        queue.push(tx, end, &items)?;
        self.handle.save(tx, queue.root())
    }

    fn pop(&self, tx: &mut Tx, end: End) -> Result<Option<T>> {
        let mut queue = self.open(tx, Mode::Write, Touch::End(end, Mode::Write))?;
        // An item that does not fit the type stays where it is.
        let Some(item) = queue.peek(tx, end, Mode::Write)? else { return Ok(None) };
        let item = self.handle.decode(&item, &self.upgrades)?;
        queue.pop(tx, end, 1)?;
        tx.handle().note_removal();
        self.handle.save(tx, queue.root()).map(|()| Some(item))
    }

    fn peek(&self, tx: &mut Tx, end: End) -> Result<Option<T>> {
        let item = self.open(tx, Mode::Read, Touch::End(end, Mode::Read))?.peek(tx, end, Mode::Read)?;
        item.map(|item| self.handle.decode(&item, &self.upgrades)).transpose()
    }

    fn open(&self, tx: &mut Tx, mode: Mode, touch: Touch) -> Result<RawQueue> {
        self.handle.open(tx, mode, &[touch]).map(RawQueue::new)
    }
}

typed_collection!(Queue<[] T>, handle, handle);

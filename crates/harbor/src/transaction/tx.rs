//! What a body sees: one consistent state, with its own writes on top.

use super::run::{Leash, Pause, Yielder};
use super::{Bytes, Object};
use crate::keys::{self, Hasher, Key, Names};
use crate::{Error, Failure, MAX_OBJECT_BYTES, Mode, Result};
use harbor_core::client::{Objects, Step, Want, Wants};
use harbor_core::{ObjectId, Value};
use serde::{Serialize, de::DeserializeOwned};
use std::sync::Arc;
use std::task::{Context, Poll};

/// One run of a body.
///
/// Using a key that was not declared *discovers* it: the body is suspended until the object is here, and its
/// thread runs other bodies meanwhile. So **hold no lock, and no borrow of a thread-local, across a call on a
/// `Tx`**, just as across an `.await`. Any call may fail with [`Error::Abandoned`], which the body should pass on
/// with `?`.
pub struct Tx {
    yielder: *const Yielder,
    hasher: Hasher,
    leash: Arc<Leash>,
    /// Sorted by id.
    slots: Vec<Slot>,
}

struct Slot {
    id: ObjectId,
    given: Value,
    read: bool,
    /// Only ever set on a slot that was read: writing a key keeps the rest of its bucket.
    written: Option<Value>,
}

impl Tx {
    /// `None` if the object does not exist.
    pub fn get<T: DeserializeOwned>(&mut self, object: &Object<T>) -> Result<Option<T>> {
        self.decoded(Key::plain(object), Mode::Read)
    }

    /// Like [`Tx::get`], for an object that the body will go on to write. Where it was not declared, this
    /// fetches the writable version, and not a copy first.
    pub fn get_for_update<T: DeserializeOwned>(&mut self, object: &Object<T>) -> Result<Option<T>> {
        self.decoded(Key::plain(object), Mode::Write)
    }

    pub fn set<T: Serialize>(&mut self, object: &Object<T>, value: &T) -> Result<()> {
        let key = Key::plain(object);
        self.write(key, Some(&postcard::to_stdvec(value).map_err(|error| key.misfit(error))?))
    }

    /// Returns whether it existed.
    pub fn delete<T>(&mut self, object: &Object<T>) -> Result<bool> {
        self.delete_raw(object)
    }

    pub fn get_raw(&mut self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>> {
        self.read(Key::plain(&key), Mode::Read)
    }

    pub fn get_raw_for_update(&mut self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>> {
        self.read(Key::plain(&key), Mode::Write)
    }

    /// An empty value is a value. Key and value, with up to 6 bytes of ours, must fit in [`MAX_OBJECT_BYTES`].
    pub fn set_raw(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<()> {
        self.write(Key::plain(&key), Some(value.as_ref()))
    }

    /// Returns whether it existed.
    pub fn delete_raw(&mut self, key: impl AsRef<[u8]>) -> Result<bool> {
        let key = Key::plain(&key);
        let existed = self.read(key, Mode::Write)?.is_some();
        if existed {
            self.write(key, None)?;
        }
        Ok(existed)
    }

    /// Whether using this key would need no trip.
    pub fn has_at_hand(&self, key: impl AsRef<[u8]>) -> bool {
        let id = self.hasher.id(Key::plain(&key));
        self.slots.binary_search_by_key(&id, |slot| slot.id).is_ok()
    }

    /// Discovers several keys in one trip. They count as read.
    pub fn prefetch<K: AsRef<[u8]>>(&mut self, keys: impl IntoIterator<Item = K>, mode: Mode) -> Result<()> {
        self.prefetch_each(keys.into_iter().map(|key| (key, mode)))
    }

    /// The same, with a mode for each key.
    pub fn prefetch_each<K: AsRef<[u8]>>(&mut self, keys: impl IntoIterator<Item = (K, Mode)>) -> Result<()> {
        let want = |(key, mode)| (Want { object: self.hasher.id(Key::plain(&key)), mode }, key);
        let keys: Vec<(Want, K)> = keys.into_iter().map(want).collect();
        let missing: Vec<_> = keys.iter().filter(|(want, _)| self.mark_read(want.object).is_none()).collect();
        if !missing.is_empty() {
            let wants = missing.iter().map(|(want, _)| *want).collect();
            self.discover(wants, missing.iter().map(|(_, key)| key.as_ref()))?;
            missing.iter().for_each(|(want, _)| _ = self.mark_read(want.object));
        }
        Ok(())
    }

    /// Blocks until all that this run has read is durable, and was still current after this call began.
    /// Only then may a body that talks to the outside show what it read. The run keeps its turn meanwhile.
    pub fn confirm(&mut self) -> Result<()> {
        self.pause(Step::Confirm { read: self.read_so_far() }, std::iter::empty())
    }

    /// Forgets this run's writes so far.
    pub fn rollback(&mut self) {
        self.slots.iter_mut().for_each(|slot| slot.written = None);
    }

    /// Whether this run's result will go unused, because it overran or its turn was taken away.
    pub fn is_abandoned(&self) -> bool {
        self.leash.is_abandoned()
    }

    /// Fails if the run [is abandoned](Tx::is_abandoned). A long body should call this now and then:
    /// nothing else can give its thread back.
    pub fn check(&self) -> Result<()> {
        if self.is_abandoned() { Err(Error::Abandoned) } else { Ok(()) }
    }

    /// Waits for something outside Harbor, and holds no thread meanwhile. Fails if the run is abandoned first.
    ///
    /// The run keeps its turn, and the wait counts against its time limit. The future is polled on the node's
    /// thread, outside any executor.
    pub fn block_on<F: Future>(&mut self, future: F) -> Result<F::Output> {
        let (mut future, waker) = (std::pin::pin!(future), self.leash.waker());
        loop {
            self.check()?;
            match future.as_mut().poll(&mut Context::from_waker(&waker)) {
                Poll::Ready(output) => return Ok(output),
                Poll::Pending => drop(self.suspend(Pause::Waker)?),
            }
        }
    }
}

impl Tx {
    /// # Safety
    /// It must not outlive the yielder.
    pub(super) unsafe fn new(yielder: &Yielder, hasher: Hasher, leash: Arc<Leash>, objects: Objects) -> Tx {
        Tx { yielder, hasher, leash, slots: slots_of(objects) }
    }

    fn suspend(&mut self, pause: Pause) -> Result<Objects> {
        self.check()?;
        // SAFETY: the promise made to `new`. A `Tx` is not `Send`, so this is the run's own thread.
        let objects = unsafe { &*self.yielder }.suspend(pause);
        self.check().map(|()| objects)
    }

    pub(crate) fn finish(self) -> Step {
        let read = self.read_so_far();
        let mut writes = Vec::with_capacity(read.len());
        writes.extend(self.slots.into_iter().filter_map(|slot| Some((slot.id, slot.written?))));
        Step::Finished { read, writes }
    }

    pub(crate) fn decoded<T: DeserializeOwned>(&mut self, key: Key, mode: Mode) -> Result<Option<T>> {
        self.read(key, mode)?.map(|bytes| decode(key, &bytes)).transpose()
    }

    fn read(&mut self, key: Key, mode: Mode) -> Result<Option<Bytes>> {
        let bucket = self.slot(key, mode)?.current();
        Ok(keys::find(bucket, key)?.map(|place| Bytes { bucket: bucket.clone(), place }))
    }

    pub(crate) fn write(&mut self, key: Key, value: Option<&[u8]>) -> Result<()> {
        let slot = self.slot(key, Mode::Write)?;
        let bucket = keys::replace(slot.current(), key, value)?;
        if bucket.len() > MAX_OBJECT_BYTES {
            return Err(Failure::TooLarge.into());
        }
        slot.written = Some(bucket);
        Ok(())
    }

    fn slot(&mut self, key: Key, mode: Mode) -> Result<&mut Slot> {
        self.check()?;
        let object = self.hasher.id(key);
        loop {
            match self.mark_read(object) {
                Some(index) => return Ok(&mut self.slots[index]),
                None => {
                    self.discover([Want { object, mode }].into_iter().collect(), [key.name].into_iter())?
                }
            }
        }
    }

    /// Returns the object's place, if it is here.
    fn mark_read(&mut self, id: ObjectId) -> Option<usize> {
        let index = self.slots.binary_search_by_key(&id, |slot| slot.id).ok()?;
        self.slots[index].read = true;
        Some(index)
    }

    fn discover<'a>(&mut self, wants: Wants, names: impl Iterator<Item = &'a [u8]>) -> Result<()> {
        let step = Step::Need { read: self.read_so_far(), wants };
        self.pause(step, names)
    }

    fn pause<'a>(&mut self, step: Step, names: impl Iterator<Item = &'a [u8]>) -> Result<()> {
        let mut named = Names::default();
        names.for_each(|name| named.push(name));
        let objects = self.suspend(Pause::Step(step, named))?;
        for old in std::mem::replace(&mut self.slots, slots_of(objects)).into_iter().filter(|slot| slot.read)
        {
            let index = self.mark_read(old.id).expect("a run keeps what it has read");
            self.slots[index].written = old.written;
        }
        Ok(())
    }

    fn read_so_far(&self) -> Vec<ObjectId> {
        let mut read = Vec::with_capacity(self.slots.len());
        read.extend(self.slots.iter().filter(|slot| slot.read).map(|slot| slot.id));
        read
    }
}

impl Slot {
    fn current(&self) -> &Value {
        self.written.as_ref().unwrap_or(&self.given)
    }
}

fn slots_of(objects: Objects) -> Vec<Slot> {
    objects.into_iter().map(|(id, given)| Slot { id, given, read: false, written: None }).collect()
}

/// Bytes left over are an error too: they are the only sign of most wrong types.
pub(super) fn decode<T: DeserializeOwned>(key: Key, bytes: &[u8]) -> Result<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok(_) => Err(key.misfit("it holds more than the type has room for")),
        Err(error) => Err(key.misfit(error)),
    }
}

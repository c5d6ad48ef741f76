//! Redis's keys, as one run of a transaction sees them.
//!
//! This adds three things to the library's bytes: types, expiry, and writes that can be taken back one
//! command at a time. An expired key is deleted by whichever transaction first meets it, so that once a
//! client has seen it gone, no node with a slower clock can bring it back.

mod entry;
mod key_set;
mod packed;

pub use entry::{Data, Entry, Kind, Mark};
pub use key_set::KeySet;
pub use packed::Packed;

use crate::error::{Outcome, WRONG_TYPE};
use crate::limits;
use harbor::{MAX_OBJECT_BYTES, MAX_WRITE_BYTES, Mode, Tx};
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

/// Keys that begin so hold scripts and receipts. Clients can neither name nor list them.
const RESERVED: &[u8] = b"\xffharbor:";
/// Room for an entry's header and the library's framing.
const ENTRY_OVERHEAD: usize = 64;

pub struct Keyspace<'a> {
    tx: &'a mut Tx,
    /// Unix time in milliseconds. It stands still within a transaction.
    pub now: i64,
    /// Whether the user is read-only, and so may not even leave placeholders or scripts behind.
    pub read_only: bool,
    /// Whether scripts may guess at their undeclared keys.
    pub rehearses: bool,
    /// Writes that the library has not been given yet: one layer, and one more for each open `attempt`.
    layers: Vec<Layer>,
    /// Expired keys are deleted past the layers, where no failed command can take that back.
    met_expired: bool,
}

#[derive(Default)]
struct Layer {
    writes: BTreeMap<Vec<u8>, Option<Entry>>,
    bytes: usize,
}

impl<'a> Keyspace<'a> {
    pub fn new(tx: &'a mut Tx) -> Keyspace<'a> {
        Keyspace {
            tx,
            now: unix_millis(),
            read_only: false,
            rehearses: false,
            layers: vec![Layer::default()],
            met_expired: false,
        }
    }

    /// The key's entry, of whatever type.
    pub fn get(&mut self, key: &[u8]) -> Outcome<Option<Entry>> {
        Ok(self.load(key)?.filter(|entry| entry.kind != Kind::Placeholder))
    }

    pub fn get_as(&mut self, kind: Kind, key: &[u8]) -> Outcome<Option<Entry>> {
        match self.get(key)? {
            Some(entry) if entry.kind != kind => Err(WRONG_TYPE.into()),
            entry => Ok(entry),
        }
    }

    /// A list or a hash. One that is missing is empty.
    pub fn get_packed(&mut self, kind: Kind, key: &[u8]) -> Outcome<Packed> {
        Ok(self.get_as(kind, key)?.map(|entry| Packed(entry.data)).unwrap_or_default())
    }

    /// Writes an entry under a new mark, even if nothing else about it changed.
    pub fn put(&mut self, key: &[u8], entry: Entry) -> Outcome<()> {
        check_size(key.len() + entry.data.len())?;
        let entry = Entry { mark: Mark::fresh(), ..entry };
        self.write(key, Some(entry).filter(|entry| !entry.has_expired(self.now)))
    }

    /// Replaces a key's data, and keeps its expiry.
    pub fn update(&mut self, kind: Kind, key: &[u8], data: impl Into<Data>) -> Outcome<()> {
        let expires = self.get(key)?.and_then(|entry| entry.expires);
        self.put(key, Entry::new(kind, data, expires))
    }

    /// The same for a list or a hash, which is deleted once it is empty.
    pub fn update_packed(&mut self, kind: Kind, key: &[u8], packed: Packed) -> Outcome<()> {
        if packed.is_empty() {
            return self.write(key, None);
        }
        self.update(kind, key, packed.0)
    }

    /// Returns whether the key existed.
    pub fn delete(&mut self, key: &[u8]) -> Outcome<bool> {
        let existed = self.get(key)?.is_some();
        if existed {
            self.write(key, None)?;
        }
        Ok(existed)
    }

    /// Changes with every write to the key.
    pub fn mark(&mut self, key: &[u8]) -> Outcome<Option<Mark>> {
        Ok(self.load(key)?.map(|entry| entry.mark))
    }

    /// Like `mark`, but gives a missing key a placeholder. Without one, a key that is made and deleted
    /// again would look untouched.
    pub fn watch(&mut self, key: &[u8]) -> Outcome<Option<Mark>> {
        let old = self.load(key)?;
        let renew_by = Some(self.after(limits::PLACEHOLDER_LEASE / 2));
        let wants_lease =
            old.as_ref().is_none_or(|old| old.kind == Kind::Placeholder && old.expires < renew_by);
        if wants_lease && !self.read_only {
            check_size(key.len())?;
            let old = old.unwrap_or_else(|| Entry::new(Kind::Placeholder, Vec::new(), None));
            self.write(key, Some(Entry { expires: Some(self.after(limits::PLACEHOLDER_LEASE)), ..old }))?;
        }
        self.mark(key)
    }

    /// Runs `work`, and takes its writes back if it fails.
    pub fn attempt<T>(&mut self, work: impl FnOnce(&mut Self) -> Outcome<T>) -> Outcome<T> {
        self.layers.push(Layer::default());
        let outcome = work(self);
        let layer = self.layers.pop().expect("pushed above");
        if outcome.is_ok() {
            self.top().absorb(layer);
        }
        outcome
    }

    /// Gets keys that were not declared, in one trip.
    pub fn prefetch<'k>(&mut self, keys: impl Iterator<Item = (&'k [u8], Mode)>) -> harbor::Result<()> {
        self.tx.prefetch_each(keys)
    }

    pub fn has_at_hand(&self, key: &[u8]) -> bool {
        self.tx.has_at_hand(key)
    }

    /// Makes a key look missing without fetching it. The `attempt` that this is part of must fail.
    pub fn pretend_missing(&mut self, key: &[u8]) {
        self.top().insert(key.to_vec(), None);
    }

    pub fn after(&self, span: Duration) -> i64 {
        self.now.saturating_add(span.as_millis() as i64)
    }

    pub fn written_bytes(&self) -> usize {
        self.layers.iter().map(|layer| layer.bytes).sum()
    }

    /// Gives the writes to the library. Returns whether any of them is one that a client could notice.
    pub fn finish(mut self) -> harbor::Result<bool> {
        let mut noticeable = self.met_expired;
        for (key, entry) in std::mem::take(&mut self.top().writes) {
            noticeable |= entry.as_ref().is_none_or(|entry| entry.kind != Kind::Placeholder);
            match entry {
                Some(entry) => self.tx.set_raw(key, entry.encode())?,
                None => drop(self.tx.delete_raw(key)?),
            }
        }
        Ok(noticeable)
    }

    fn load(&mut self, key: &[u8]) -> Outcome<Option<Entry>> {
        self.tx.check()?;
        if let Some(written) = self.layers.iter().rev().find_map(|layer| layer.writes.get(key)) {
            return Ok(written.clone());
        }
        let entry = self.tx.get_raw(key)?.map(Entry::decode);
        if entry.as_ref().is_some_and(|entry| entry.has_expired(self.now)) {
            self.tx.delete_raw(key)?;
            self.met_expired = true;
            return Ok(None);
        }
        Ok(entry)
    }

    fn write(&mut self, key: &[u8], entry: Option<Entry>) -> Outcome<()> {
        self.top().insert(key.to_vec(), entry);
        // The library has the exact count, but only at the end. A script must be stopped sooner.
        if self.written_bytes() > 2 * MAX_WRITE_BYTES {
            return Err(harbor::Error::from(harbor::Failure::TooLarge).into());
        }
        Ok(())
    }

    fn top(&mut self) -> &mut Layer {
        self.layers.last_mut().expect("the first layer is never popped")
    }
}

impl Layer {
    fn absorb(&mut self, newer: Layer) {
        if self.writes.is_empty() {
            *self = newer;
        } else {
            newer.writes.into_iter().for_each(|(key, entry)| self.insert(key, entry));
        }
    }

    fn insert(&mut self, key: Vec<u8>, entry: Option<Entry>) {
        let framing = key.len() + ENTRY_OVERHEAD;
        let size = |entry: &Option<Entry>| framing + entry.as_ref().map_or(0, |entry| entry.data.len());
        self.bytes += size(&entry);
        self.bytes -= self.writes.insert(key, entry).as_ref().map_or(0, size);
    }
}

/// Whether a key and its data, of this many bytes together, fit in an object.
pub fn check_size(bytes: usize) -> Outcome<()> {
    match bytes.saturating_add(ENTRY_OVERHEAD) <= MAX_OBJECT_BYTES {
        true => Ok(()),
        false => Err("ERR the key and its value would exceed the size limit of 1 MiB".into()),
    }
}

pub fn reserved_key(folder: &str, name: &[u8]) -> Vec<u8> {
    [RESERVED, folder.as_bytes(), b":", name].concat()
}

pub fn is_reserved(key: &[u8]) -> bool {
    key.starts_with(RESERVED)
}

/// Whether a client may name this key.
pub fn check_key(key: &[u8]) -> Outcome<()> {
    match is_reserved(key) {
        true => Err(r"ERR keys that begin with \xffharbor: are reserved".into()),
        false => check_size(key.len()),
    }
}

pub fn unix_millis() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as i64)
}

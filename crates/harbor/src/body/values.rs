//! Reading and writing values: typed, as bytes, or with their envelopes.
//!
//! A placeholder, and a key that [has expired](super::expiry), read as missing.

use super::habits::Habit;
use super::object::Object;
use super::tx::{Intent, Tx};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::{Envelope, Kind};
use crate::encoding::keys::Key;
use crate::encoding::typed::Storable;
use crate::error::Result;
use harbor_core::client::Mode;
use serde::{Serialize, de::DeserializeOwned};

impl Tx {
    /// `None` if the object does not exist. Fails if writing the value back would [lose](Object#changing-the-type) any of it.
    ///
    /// If it was not declared, it is fetched in one trip: for writing if this very call is usually followed by a
    /// write, and otherwise as a copy.
    #[track_caller]
    pub fn get<T: Serialize + DeserializeOwned>(&mut self, object: &Object<T>) -> Result<Option<T>> {
        self.typed(object, Intent::Guessed(Habit::of_caller(self.body_type)))
    }

    /// [`Tx::get`] for an interpreter, whose calls all come from one line. `call` tells them apart.
    #[doc(hidden)]
    pub fn get_at<T: Serialize + DeserializeOwned>(
        &mut self,
        call: i64,
        object: &Object<T>,
    ) -> Result<Option<T>> {
        self.typed(object, Intent::Guessed(Habit::of(call)))
    }

    /// Like [`Tx::get`], for an object that the body will go on to write. Where it was not declared, this
    /// always fetches the writable version.
    pub fn get_for_update<T: Serialize + DeserializeOwned>(
        &mut self,
        object: &Object<T>,
    ) -> Result<Option<T>> {
        self.typed(object, Intent::Known(Mode::Write))
    }

    /// Fails unless [`Tx::get`] would return an equal value. It ends the key's [expiry](Tx::expire_after), if it has one.
    pub fn set<T: Storable>(&mut self, object: &Object<T>, value: &T) -> Result<()> {
        let key = Key::named(object)?;
        let (kind, bytes) = object.upgrades.encode(value).map_err(|problem| key.encoding_error(problem))?;
        self.write(key, Some((Envelope::of(kind), &bytes)))
    }

    /// Returns whether it existed.
    pub fn delete<T>(&mut self, object: &Object<T>) -> Result<bool> {
        self.delete_raw(object)
    }

    /// The bytes of a string, or the digits of an integer. A value of any other [`Kind`] is an error.
    #[track_caller]
    pub fn get_raw(&mut self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>> {
        self.string(Key::named(&key)?, Intent::Guessed(Habit::of_caller(self.body_type)))
    }

    /// Like [`Tx::get_raw`], for a key that the body will go on to write.
    pub fn get_raw_for_update(&mut self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>> {
        self.string(Key::named(&key)?, Intent::Known(Mode::Write))
    }

    /// An empty value is a value. Key and value, with up to 6 bytes of ours, must fit in
    /// [`MAX_OBJECT_BYTES`](crate::MAX_OBJECT_BYTES).
    pub fn set_raw(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<()> {
        self.write(Key::named(&key)?, Some((Envelope::default(), value.as_ref())))
    }

    /// Returns whether it existed.
    pub fn delete_raw(&mut self, key: impl AsRef<[u8]>) -> Result<bool> {
        let key = Key::named(&key)?;
        let existed = self.value(key, Intent::Known(Mode::Write))?.is_some();
        if existed {
            self.handle().note_removal();
            self.write(key, None)?;
        }
        Ok(existed)
    }

    /// Whatever is stored under a key, even if it is a placeholder or has expired.
    pub fn get_stored(&mut self, key: impl AsRef<[u8]>) -> Result<Option<(Envelope, Bytes)>> {
        self.read(Key::plain(&key), Mode::Read)
    }

    /// Stores exactly this, or with `None` removes whatever is stored.
    pub fn set_stored(&mut self, key: impl AsRef<[u8]>, stored: Option<(Envelope, &[u8])>) -> Result<()> {
        let key = Key::plain(&key);
        // Removing nothing is no write, and costs the log nothing.
        if stored.is_some() || self.read(key, Mode::Write)?.is_some() {
            self.write(key, stored)
        } else {
            Ok(())
        }
    }

    /// What any of the `get`s would find, not yet decoded.
    pub(crate) fn live_value(&mut self, key: Key) -> Result<Option<(Kind, Bytes)>> {
        self.value(key, Intent::Known(Mode::Read))
    }

    fn typed<T: Serialize + DeserializeOwned>(
        &mut self,
        object: &Object<T>,
        intent: Intent,
    ) -> Result<Option<T>> {
        let key = Key::named(object)?;
        let Some((kind, bytes)) = self.value(key, intent)? else { return Ok(None) };
        object.upgrades.decode(kind, &bytes).map(Some).map_err(|problem| key.encoding_error(problem))
    }

    fn string(&mut self, key: Key, intent: Intent) -> Result<Option<Bytes>> {
        match self.value(key, intent)? {
            Some((kind, _)) if !kind.is_string() => {
                Err(key.encoding_error(format!("it is of the kind {kind:?}, and not a string of bytes")))
            }
            value => Ok(value.map(|(_, bytes)| bytes)),
        }
    }

    #[inline(always)]
    pub(super) fn value(&mut self, key: Key, intent: Intent) -> Result<Option<(Kind, Bytes)>> {
        let stored = self.unexpired(key, intent, None)?.map(|(envelope, bytes)| (envelope.kind, bytes));
        Ok(stored.filter(|(kind, _)| *kind != Kind::Placeholder))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::body::handle::{Pause, RunHandle};
    use crate::body::run::{Progress, Run};
    use crate::body::stack::Stack;
    use crate::config::Secret;
    use crate::encoding::keys::{self, Hasher};
    use crate::tree::garbage;
    use harbor_core::Value;
    use harbor_core::client::{Objects, Step};
    use std::collections::BTreeMap;

    /// Runs a body that finds "lease" expired, writes "berth", confirms twice, and then fails. Returns, for each
    /// confirmation and for the end, what is stored as "lease", and whether any garbage is listed.
    fn confirm_expired(kind: Kind, value: &[u8]) -> Vec<(Option<Envelope>, bool)> {
        let (hasher, lease, list) = (Hasher::new(&Secret::random()), Key::plain("lease"), garbage::LIST);
        let stored = Some((Envelope { kind, expires: Some(1000), mark: None }, value));
        let mut state = BTreeMap::from([(hasher.id(lease), keys::replace(&[], lease, stored).unwrap())]);
        state.extend([Key::plain("berth"), list.key()].map(|key| (hasher.id(key), Value::default())));
        let mut run = Run::new(Stack::new().unwrap(), hasher, RunHandle::new(|| {}), |tx| {
            assert!(tx.get_raw("lease")?.is_none());
            tx.set_raw("berth", "mine")?;
            tx.confirm().and_then(|()| tx.confirm())?;
            assert!(tx.get_raw("lease")?.is_none() && tx.get_raw("berth")?.is_some());
            Err::<(), _>(crate::Error::TimedOut)
        });
        let mut seen = Vec::new();
        while seen.len() < 3 {
            match run.resume(Objects::from_iter(state.clone())) {
                Progress::Paused(Pause::Step(Step::Confirm { writes, .. }, _))
                | Progress::Finished(Step::Finished { writes, .. }, Err(crate::Error::TimedOut)) => {
                    state.extend(writes)
                }
                Progress::Paused(_) => continue,
                Progress::Finished(_, result) => panic!("{result:?}"),
            }
            let find =
                |key: Key| keys::find(&state[&hasher.id(key)], key).unwrap().map(|(envelope, _)| envelope);
            assert_eq!(find(Key::plain("berth")), None);
            seen.push((find(lease), find(list.key()).is_some()));
        }
        seen
    }

    #[test]
    fn a_confirmation_commits_that_a_key_has_expired_and_nothing_else() {
        assert_eq!(confirm_expired(Kind::default(), b"mine"), [(None, false); 3]);
    }

    #[test]
    fn a_confirmation_commits_a_large_collections_expiry_and_its_parts_are_still_freed() {
        let long_past = Some(Envelope { kind: Kind::List, expires: Some(0), mark: None });
        let seen = confirm_expired(Kind::List, &crate::tree::large_root(7));
        assert_eq!(seen, [(long_past, false), (long_past, false), (None, true)]);
    }

    /// A hub expels a guest for any other.
    #[test]
    fn a_confirmed_expiry_writes_a_sound_bucket_though_it_had_a_stray_entry() {
        let (hasher, lease) = (Hasher::new(&Secret::random()), Key::plain("lease"));
        let expired = Envelope { expires: Some(1000), ..Envelope::default() };
        let bucket = keys::replace(&[], lease, Some((expired, b"mine"))).unwrap();
        let bucket =
            keys::replace(&bucket, Key::plain("stowaway"), Some((Envelope::default(), b"x"))).unwrap();
        let mut run = Run::new(Stack::new().unwrap(), hasher, RunHandle::new(|| {}), |tx| {
            tx.get_raw("lease").and_then(|_| tx.confirm())
        });
        loop {
            match run.resume(Objects::from_iter([(hasher.id(lease), bucket.clone())])) {
                Progress::Paused(Pause::Step(Step::Confirm { writes, .. }, _)) if !writes.is_empty() => {
                    return assert_eq!(writes[..], [(hasher.id(lease), Value::default())]);
                }
                Progress::Paused(_) => {}
                Progress::Finished(_, result) => panic!("it confirmed no expiry: {result:?}"),
            }
        }
    }
}

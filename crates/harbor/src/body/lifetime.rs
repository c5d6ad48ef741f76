//! Giving a key a lifetime. It is the expiry that Redis clients see and set, and [`super::expiry`] enforces it.

use super::object::Object;
use super::tx::Tx;
use crate::encoding::envelope::Envelope;
use crate::encoding::keys::Key;
use crate::encoding::typed::Storable;
use crate::error::Result;
use harbor_core::client::Mode;
use std::time::Duration;

impl Tx {
    /// Has an object or a whole collection deleted after `lifetime`. Returns whether it exists.
    ///
    /// The time counts from this call, by this node's clock, and is rounded up to milliseconds. However short it is, this
    /// run still finds the key.
    ///
    /// ```
    /// # let dir = tempfile::tempdir().unwrap();
    /// # let harbor = harbor::Harbor::open(dir.path())?;
    /// let (hold, hour) = (harbor::Object::<u32>::new("hold"), std::time::Duration::from_secs(3600));
    /// harbor.atomically(move |tx| {
    ///     tx.set(&hold, &7)?;
    ///     assert!(tx.expire_after(&hold, hour)?);
    ///     tx.set_keeping_expiry(&hold, &8)?;
    ///     assert!(tx.time_to_live(&hold)?.is_some_and(|left| left <= hour));
    ///     assert!(tx.persist(&hold)? && tx.time_to_live(&hold)?.is_none());
    ///     Ok(())
    /// })?;
    /// # Ok::<(), harbor::Error>(())
    /// ```
    pub fn expire_after(&mut self, key: impl AsRef<[u8]>, lifetime: Duration) -> Result<bool> {
        let key = Key::named(&key)?;
        let Some((old, value)) = self.live(key, Mode::Write)? else { return Ok(false) };
        let expires = Some(self.grant(key, lifetime));
        self.write(key, Some((Envelope { expires, ..Envelope::of(old.kind) }, &value))).map(|()| true)
    }

    /// Ends a key's expiry. Returns whether it had one.
    pub fn persist(&mut self, key: impl AsRef<[u8]>) -> Result<bool> {
        let key = Key::named(&key)?;
        let expiring = self.live(key, Mode::Write)?.filter(|(old, _)| old.expires.is_some());
        let Some((old, value)) = expiring else { return Ok(false) };
        self.write(key, Some((Envelope::of(old.kind), &value))).map(|()| true)
    }

    /// How long a key has left. `None` if it is missing, or does not expire.
    ///
    /// In a body that discovers its keys in one snapshot, that is as of the snapshot.
    pub fn time_to_live(&mut self, key: impl AsRef<[u8]>) -> Result<Option<Duration>> {
        let key = Key::named(&key)?;
        let Some(expires) = self.live(key, Mode::Read)?.and_then(|(envelope, _)| envelope.expires) else {
            return Ok(None);
        };
        // A run may read on in one snapshot for long.
        let is_its_own = self.expiry.granted.contains(&(self.given(key).0, expires));
        let now = if self.snapshot_at.is_some() && !is_its_own { self.time() } else { self.present() };
        self.note_time_to_live(key.name);
        Ok(Some(Duration::from_millis(expires.saturating_sub(now).try_into().unwrap_or(0))))
    }

    /// The run tells how long this key has left. A snapshot was cut at some earlier time, so it must be checked.
    #[doc(hidden)]
    pub fn note_time_to_live(&self, key: &[u8]) {
        self.handle.note_time_to_live(self.hasher.id(Key::plain(&key)));
    }

    /// Like [`Tx::set`], but a key that has an expiry keeps it.
    pub fn set_keeping_expiry<T: Storable>(&mut self, object: &Object<T>, value: &T) -> Result<()> {
        let key = Key::named(object)?;
        let (kind, bytes) = object.upgrades.encode(value).map_err(|problem| key.encoding_error(problem))?;
        let expires = self.live(key, Mode::Write)?.and_then(|(old, _)| old.expires);
        self.write(key, Some((Envelope { expires, ..Envelope::of(kind) }, &bytes)))
    }

    /// [`Tx::set`] and [`Tx::expire_after`] in one write, so that a refusal leaves neither behind.
    #[doc(hidden)]
    pub fn set_expiring<T: Storable>(
        &mut self,
        object: &Object<T>,
        value: &T,
        lifetime: Duration,
    ) -> Result<()> {
        let key = Key::named(object)?;
        let (kind, bytes) = object.upgrades.encode(value).map_err(|problem| key.encoding_error(problem))?;
        // The lifetime does not pass while it waits for the key.
        self.prefetch([object], Mode::Write)?;
        let expires = Some(self.grant(key, lifetime));
        self.write(key, Some((Envelope { expires, ..Envelope::of(kind) }, &bytes)))
    }

    /// For a key that it has read. Returns the lifetime's end.
    fn grant(&mut self, key: Key, lifetime: Duration) -> i64 {
        let millis = i64::try_from(lifetime.as_nanos().div_ceil(1_000_000)).unwrap_or(i64::MAX);
        let expires = self.present().saturating_add(millis);
        self.expiry.granted.insert((self.given(key).0, expires));
        expires
    }

    /// The clock, or the run's moment if the clock has been set back since.
    /// It leaves the moment free to move, or every body that went on to discover a key would run again.
    fn present(&self) -> i64 {
        self.time().max(self.unix_millis())
    }
}

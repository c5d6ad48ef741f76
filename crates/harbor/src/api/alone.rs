//! A transaction that lists keys, as a Redis script does with `KEYS`.
//!
//! No transaction can hold the keys that do not exist yet. So it runs *alone*: all others are held up, as they are before a
//! [flush](super::flush) commits, and by the same marker. If its node fails, the root removes that.
//!
//! Invariant: its body runs only while the marker is there, so no key was made since any of its listings.

use super::flush::{AtWork, close, ending, remove};
use super::handle::Harbor;
use super::restore_check::read_any_marker;
use super::shutting_out::announce;
use crate::Cancel;
use crate::body::Tx;
use crate::encoding::envelope::Envelope;
use crate::encoding::marker::Marker;
use crate::error::{Error, Result};
use harbor_core::client::{Failure, MAX_READ_BYTES, Mode};
use std::time::{Duration, Instant};

const PAGE: usize = 4000;
/// Others are held up for as long as it lists.
const LONGEST_LISTING: Duration = Duration::from_secs(4);
/// What a key costs beside its name.
const KEY_OVERHEAD: usize = 64;

/// Stored names, each with its envelope.
pub type Listed = Vec<(Vec<u8>, Envelope)>;

/// While this lasts, no other transaction of any client runs.
pub struct Alone<'a> {
    harbor: &'a Harbor,
    marker: Marker,
    since: Instant,
    _at_work: AtWork<'a>,
}

impl<'a> Alone<'a> {
    /// It first lists `prefix` beside the others, so that nobody is held up for a listing which would take too long.
    pub(crate) fn begin(harbor: &'a Harbor, prefix: &[u8], cancel: &Cancel) -> Result<Alone<'a>> {
        list(harbor, prefix, Instant::now() + LONGEST_LISTING / 2)?;
        // A marker alone changes nothing.
        let certainly = |error: Error| if error.is_unknown() { Failure::Unavailable.into() } else { error };
        let _at_work = AtWork::on(harbor);
        let marker = close(harbor, cancel).map_err(certainly)?;
        let mut alone = Alone { harbor, marker, since: Instant::now(), _at_work };
        announce(harbor)?;
        // Once this has committed, the views before the announcement are over.
        let again = move |tx: &mut Tx| check(tx, marker).and_then(|()| marker.write(tx));
        Marker::transaction(harbor, Mode::Write).withdraw_with(cancel).run(again).map_err(certainly)?;
        alone.since = Instant::now();
        Ok(alone)
    }

    /// The users' keys whose stored names begin so, expired or not.
    pub fn list(&self, prefix: &[u8]) -> Result<Listed> {
        list(self.harbor, prefix, self.since + LONGEST_LISTING)
    }

    /// Blocks for a transaction. It fails as unavailable if the others have been let in again.
    pub fn run<T: Send + 'static>(
        &self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let (marker, transaction) = (self.marker, ending(self.harbor, Mode::Read).within_memory_limit());
        transaction.run(move |tx| check(tx, marker).and_then(|()| body(tx)))
    }
}

impl Drop for Alone<'_> {
    fn drop(&mut self) {
        let marker = self.marker;
        _ = ending(self.harbor, Mode::Write).run(move |tx| remove(tx, marker));
    }
}

fn check(tx: &mut Tx, marker: Marker) -> Result<()> {
    if read_any_marker(tx)? == Some(marker) { Ok(()) } else { Err(Failure::Unavailable.into()) }
}

fn list(harbor: &Harbor, prefix: &[u8], until: Instant) -> Result<Listed> {
    let (mut listed, mut bytes, mut next) = (Listed::new(), 0, Some(0));
    while let Some(cursor) = next {
        if Instant::now() > until || bytes > MAX_READ_BYTES {
            return Err(Error::abort(
                "the cluster has too many keys to list within a transaction. Use SCAN outside it",
            ));
        }
        let page = harbor.stored_page(prefix, cursor, PAGE)?;
        let is_wanted =
            |it: &crate::Entry| it.is_users() && it.key.starts_with(prefix) && it.envelope.has_value();
        for entry in page.entries.into_iter().filter(is_wanted) {
            bytes += entry.key.len() + KEY_OVERHEAD;
            listed.push((entry.key, entry.envelope));
        }
        next = page.cursor;
    }
    Ok(listed)
}

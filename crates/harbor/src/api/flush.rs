//! Deletes all of the user's keys, those of one database, or all Redis scripts, at what every client takes for one moment.
//!
//! That is far too much for one transaction, so a flush has every transaction [read a marker](crate::api::restore_check), as a
//! restore does. Those that find it there see none of its keys, and store the flush's time with what they write, by which it is spared.
//! Only listings wait until the keys have been removed.
//!
//! Invariant: no key is deleted before the marker says [`Phase::Flushing`], and then it stays until all are gone. So that
//! write is the commit point. If the flush's own node fails, the root [settles](settle) it. `journal/flushing.md` has the reasons.

use super::batches::in_batches;
use super::handle::Harbor;
use super::own_keys::LAST_FLUSH;
use super::restore_check::{MARKER, read_any_marker, read_marker};
use super::scan::Listing;
use super::shutting_out::announce;
use crate::body::Tx;
use crate::encoding::database::Database;
use crate::encoding::envelope::Envelope;
use crate::encoding::keys::{FlushTime, Key, unless_spoiled};
use crate::encoding::marker::{Marker, Phase};
use crate::error::{Error, Result};
use crate::tree::{garbage, id_of};
use crate::{Cancel, Transaction};
use harbor_core::client::{Failure, Mode};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

const PAGE: usize = 4000;

#[derive(Clone, Copy)]
pub enum Flushed {
    Keys,
    Database(Database),
    Scripts,
}

/// `is_wanted` is asked last before the commit point, and `cancel` counts until then.
pub(crate) fn flush(
    harbor: &Harbor,
    what: Flushed,
    cancel: &Cancel,
    is_wanted: impl Fn() -> Result<()> + Send + Sync + 'static,
) -> Result<()> {
    let _at_work = AtWork::on(harbor);
    // A marker alone deletes nothing.
    let certainly = |error: Error| if error.is_unknown() { Failure::Unavailable.into() } else { error };
    let closing = close(harbor, cancel).map_err(certainly)?;
    let committed = announce(harbor).and_then(|()| commit(harbor, closing, what, cancel, is_wanted));
    let flushing = committed
        .inspect_err(|_| ending(harbor, Mode::Write).submit(move |tx| remove(tx, closing), |_, _| {}))?;
    // From now on nobody can see a key, whoever deletes it.
    _ = finish(harbor, flushing);
    Ok(())
}

/// Ends a flush whose own node may have failed. It does no harm if that is still at work.
pub(crate) fn settle(harbor: &Harbor, marker: Marker) -> Result<()> {
    let _at_work = AtWork::on(harbor);
    if marker.phase != Phase::ClosingToFlush {
        return finish(harbor, marker);
    }
    let transaction = ending(harbor, Mode::Write).timeout(harbor.runtime().timing.give_up_after);
    let settled = transaction.run(move |tx| match read_any_marker(tx)? == Some(marker) && tx.may_wait() {
        true => tx.retry(),
        false => remove(tx, marker),
    });
    // A node that stops cannot wait, and its own transactions may be held up.
    if settled.is_err() && harbor.runtime().inbox.is_draining() {
        return ending(harbor, Mode::Write).run(move |tx| remove(tx, marker));
    }
    settled
}

/// While this lasts, a node that [stops](Harbor::shutdown) waits.
pub(super) struct AtWork<'a>(&'a AtomicUsize);

impl AtWork<'_> {
    pub fn on(harbor: &Harbor) -> AtWork<'_> {
        harbor.node().flushes.fetch_add(1, SeqCst);
        AtWork(&harbor.node().flushes)
    }
}

impl Drop for AtWork<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}

pub(super) fn ending(harbor: &Harbor, mode: Mode) -> Transaction<'_> {
    Marker::transaction(harbor, mode).ending_flush()
}

pub(crate) fn close(harbor: &Harbor, cancel: &Cancel) -> Result<Marker> {
    // To wait for another flush is an outage, in which a client may give up.
    let _held = harbor.node().restore_check.held.clone();
    Marker::transaction(harbor, Mode::Write).withdraw_with(cancel).run(|tx| match read_marker(tx)? {
        Some(_) => Err(Error::Restoring),
        None => {
            let time = next_time(tx)?;
            Marker { backup: 0, salt: tx.random(), phase: Phase::ClosingToFlush, time, wall: None }.write(tx)
        }
    })
}

/// A count alone would go back if a forced start lost its last write, and kept a key that the last flush has spared.
fn next_time(tx: &mut Tx) -> Result<FlushTime> {
    let last = unless_spoiled(tx.read(LAST_FLUSH, Mode::Write))?;
    let last = last.and_then(|(_, bytes)| bytes.first_chunk().copied()).map_or(0, FlushTime::from_le_bytes);
    let time = tx.unix_millis().max(last + 1);
    tx.write(LAST_FLUSH, Some((Envelope::default(), &time.to_le_bytes()))).map(|()| time)
}

/// Once this has committed, the views before the announcement are over.
pub(crate) fn commit(
    harbor: &Harbor,
    closing: Marker,
    what: Flushed,
    cancel: &Cancel,
    is_wanted: impl Fn() -> Result<()> + Send + Sync + 'static,
) -> Result<Marker> {
    Marker::transaction(harbor, Mode::Write).withdraw_with(cancel).run(move |tx| {
        if read_any_marker(tx)? != Some(closing) {
            return Err(Failure::Unavailable.into());
        }
        let phase = match what {
            Flushed::Keys => Phase::Flushing,
            Flushed::Database(database) => Phase::FlushingDatabase(database),
            Flushed::Scripts => Phase::FlushingScripts,
        };
        let flushing = Marker { phase, ..closing }.write(tx)?;
        is_wanted().map(|()| flushing)
    })
}

pub(super) fn remove(tx: &mut Tx, marker: Marker) -> Result<()> {
    if read_any_marker(tx)? == Some(marker) { tx.write(MARKER, None) } else { Ok(()) }
}

/// Each step checks the marker, so that one who is late deletes nothing that was written since.
fn finish(harbor: &Harbor, flushing: Marker) -> Result<()> {
    let mut next = Some(0);
    while let Some(cursor) = next {
        let page = harbor.live_page(cursor, PAGE, Listing::DeletedBy(flushing))?;
        in_batches(&Vec::from_iter(page.entries.into_iter().map(|entry| entry.key)), |batch| {
            ending(harbor, Mode::Read).writes(&batch).run(move |tx| {
                if read_any_marker(tx)? != Some(flushing) {
                    return Err(Error::RestoreEnded);
                }
                batch.iter().map(|key| delete(tx, flushing, Key::plain(key))).collect()
            })
        })?;
        next = page.cursor;
    }
    ending(harbor, Mode::Write).run(move |tx| remove(tx, flushing))
}

fn delete(tx: &mut Tx, flushing: Marker, key: Key) -> Result<()> {
    let stored = unless_spoiled(tx.read(key, Mode::Write))?;
    if stored.as_ref().is_some_and(|(_, value)| !flushing.has_deleted(key, &value.bucket)) {
        return Ok(());
    }
    if let Some(id) = stored.and_then(|(envelope, value)| id_of(envelope.kind, &value)) {
        garbage::add_collection(tx, id)?;
    }
    tx.write(key, None)
}

#[cfg(test)]
mod tests;

//! The marker of an unfinished restore, as the restore itself reads it.

use crate::api::restore_check::MARKER;
use crate::api::{Harbor, Transaction};
use crate::body::Tx;
use crate::encoding::envelope::Envelope;
use crate::error::{Error, Result};
use crate::tree::garbage;
use harbor_core::client::Mode;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Marker {
    /// The [id](super::Contents::id) of the backup.
    pub backup: u64,
    /// Tells this attempt from every other, and [renames](garbage::salted) its collections.
    pub salt: u64,
    pub phase: Phase,
}

/// An attempt never returns to a phase that it has left.
// Stored as its number. A marker from before format 28 has none, and is `Loading`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// Clients may still be served, and nothing has been written.
    Closing = 0,
    /// It has taken the place of another attempt, whose orphans must be deleted.
    Replacing = 1,
    Loading = 2,
    /// It writes no more, and its orphans must be deleted.
    Aborting = 3,
}

impl Marker {
    /// One of the restore's own transactions, which skip the check for the marker and the memory limit.
    pub fn transaction(harbor: &Harbor, mode: Mode) -> Transaction<'_> {
        let mut transaction = harbor.transaction().exempt();
        transaction.declare(MARKER, mode);
        transaction
    }

    pub fn read(tx: &mut Tx) -> Result<Option<Marker>> {
        let Some((_, bytes)) = tx.read(MARKER, Mode::Read)? else { return Ok(None) };
        let malformed = || MARKER.encoding_error("its stored form is not one that this library wrote");
        let (&[backup, salt], rest) = bytes.as_chunks() else { return Err(malformed()) };
        let phase = match rest {
            [0] => Phase::Closing,
            [1] => Phase::Replacing,
            [2] | [] => Phase::Loading,
            [3] => Phase::Aborting,
            _ => return Err(malformed()),
        };
        Ok(Some(Marker { backup: u64::from_le_bytes(backup), salt: u64::from_le_bytes(salt), phase }))
    }

    /// Fails unless this attempt is loading.
    pub fn loading(tx: &mut Tx, salt: u64) -> Result<Marker> {
        let is_ours = |marker: &Marker| marker.salt == salt && marker.phase == Phase::Loading;
        Marker::read(tx)?.filter(is_ours).ok_or(Error::RestoreEnded)
    }

    pub fn write(self, tx: &mut Tx) -> Result<Marker> {
        let bytes = [&self.backup.to_le_bytes()[..], &self.salt.to_le_bytes(), &[self.phase as u8]].concat();
        tx.write(MARKER, Some((Envelope::default(), &bytes))).map(|()| self)
    }

    /// Whoever ends the loading hands the backup's own garbage to the collector.
    pub fn end_loading(self, tx: &mut Tx) -> Result<()> {
        if self.phase == Phase::Loading { garbage::add_restored(tx, self.salt) } else { Ok(()) }
    }

    /// Goes on to that phase, or with `None` lets clients in, unless the marker has changed. Returns it as it then is.
    pub fn advance(self, harbor: &Harbor, next: Option<Phase>) -> Result<Option<Marker>> {
        Marker::transaction(harbor, Mode::Write).run(move |tx| match (Marker::read(tx)?, next) {
            (found, _) if found != Some(self) => Ok(found),
            (_, Some(phase)) => Marker { phase, ..self }.write(tx).map(Some),
            (_, None) => tx.write(MARKER, None).map(|()| None),
        })
    }
}

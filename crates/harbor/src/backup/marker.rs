//! The marker of an unfinished restore, as the restore itself changes it.

use crate::api::Harbor;
use crate::api::own_keys::RESTORED;
use crate::api::restore_check::{MARKER, read_marker};
use crate::body::Tx;
use crate::encoding::envelope::Envelope;
use crate::encoding::marker::{Marker, Phase};
use crate::error::{Error, Result};
use crate::tree::garbage;
use harbor_core::client::Mode;

impl Marker {
    /// Fails unless this attempt is loading.
    pub fn loading(tx: &mut Tx, salt: u64) -> Result<Marker> {
        let is_ours = |marker: &Marker| marker.salt == salt && marker.phase == Phase::Loading;
        read_marker(tx)?.filter(is_ours).ok_or(Error::RestoreEnded)
    }

    /// Whoever ends the loading hands the backup's own garbage to the collector.
    pub fn end_loading(self, tx: &mut Tx) -> Result<()> {
        if self.phase != Phase::Loading {
            return Ok(());
        }
        let id = self.backup.to_le_bytes();
        let is_alone = tx.read(RESTORED, Mode::Write)?.is_none_or(|(_, earlier)| earlier[..] == id);
        tx.write(RESTORED, Some((Envelope::default(), if is_alone { &id } else { &[] })))?;
        super::held_back::list(tx, &Default::default())?;
        super::taken::forget_all_but(tx, self.backup)?;
        garbage::add_restored(tx, self.salt)
    }

    /// Goes on to that phase, or with `None` lets clients in, unless the marker has changed. Returns it as it then is.
    pub fn advance(self, harbor: &Harbor, next: Option<Phase>) -> Result<Option<Marker>> {
        Marker::transaction(harbor, Mode::Write).run(move |tx| match (read_marker(tx)?, next) {
            (found, _) if found != Some(self) => Ok(found),
            (_, Some(phase)) => Marker { phase, ..self }.write(tx).map(Some),
            (_, None) => tx.write(MARKER, None).map(|()| None),
        })
    }
}

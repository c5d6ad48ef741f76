//! Keys that are well formed, but that no listing shows, and that nothing would ever delete.
//!
//! Invariant: outside a restore, each commit leaves every part with a root or on the garbage list, and no collection's id
//! is used again. So a part that has neither in one state is dead for good.

use crate::api::ageing::ages;
use crate::api::own_keys::OWN_KEYS;
use crate::api::restore_check::MARKER;
use crate::api::scan::Listing;
use crate::api::{Harbor, Snapshot, in_batches};
use crate::encoding::envelope::Envelope;
use crate::encoding::keys::{Key, REDIS_SCRIPTS};
use crate::error::{Error, Result};
use crate::tree::PartId;
use crate::tree::garbage::Census;
use harbor_core::client::Mode;

/// A key's name, and whether it is hidden.
type Stray = (Vec<u8>, bool);

fn has_known_form(key: Key, envelope: Envelope) -> bool {
    let is_script = !key.hidden && key.name.starts_with(REDIS_SCRIPTS);
    key.is_users() || is_script || ages(key, envelope) || PartId::of(key).is_some() || OWN_KEYS.contains(&key)
}

impl Harbor {
    /// Returns how many there were. It finds none during a restore or a flush.
    pub(crate) fn delete_strays(&self) -> Result<u64> {
        let strays = loop {
            match self.find_strays() {
                Err(Error::SnapshotLost) => {}
                found => break found?,
            }
        };
        let deleted = in_batches(&strays, |batch| {
            let mut transaction = self.transaction().exempt();
            batch.iter().for_each(|stray| transaction.declare(key_of(stray), Mode::Write));
            transaction.run(move |tx| batch.iter().map(|stray| tx.write(key_of(stray), None)).collect())
        });
        Ok(deleted?.len() as u64)
    }

    fn find_strays(&self) -> Result<Vec<Stray>> {
        let (mut census, mut strays) = (Census::default(), Vec::new());
        for page in Snapshot::new(self, Listing::Everything) {
            for entry in page? {
                if entry.as_key() == MARKER {
                    return Ok(Vec::new());
                }
                census.count(entry.as_key(), entry.envelope.kind, &entry.value);
                if !has_known_form(entry.as_key(), entry.envelope) {
                    strays.push((entry.key, entry.hidden));
                }
            }
        }
        strays.extend(census.unlisted_orphans().iter().map(|part| (part.as_ref().into(), true)));
        Ok(strays)
    }
}

fn key_of((name, hidden): &Stray) -> Key<'_> {
    Key { name, hidden: *hidden }
}

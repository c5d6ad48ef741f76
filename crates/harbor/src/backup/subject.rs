//! What a restore is of, beyond its backup's id. The cluster stores that beside the marker, which has no room for it.

use crate::api::Harbor;
use crate::api::own_keys::SUBJECT;
use crate::api::restore_check::read_marker;
use crate::body::Tx;
use crate::encoding::envelope::Envelope;
use crate::encoding::keys::unless_spoiled;
use crate::encoding::marker::{Marker, Wall};
use crate::error::Result;
use crate::feed::Position;
use harbor_core::client::Mode;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RestoreSubject {
    /// All of it, if the restore is of only the keys with one.
    pub prefix: Option<Vec<u8>>,
    /// Which state that was, if an archive's latest was asked for.
    pub latest: Option<Position>,
}

impl RestoreSubject {
    /// That of the restore which has begun and not ended.
    pub fn unfinished(harbor: &Harbor) -> Result<Option<RestoreSubject>> {
        Marker::transaction(harbor, Mode::Read)
            .run(|tx| read_marker(tx)?.map(|marker| RestoreSubject::of(tx, marker)).transpose())
    }

    /// Before format 32 only the wall told of it.
    pub(super) fn of(tx: &mut Tx, marker: Marker) -> Result<RestoreSubject> {
        let stored = unless_spoiled(tx.read(SUBJECT, Mode::Read))?.unwrap_or_default().1;
        Ok(match postcard::from_bytes::<(u64, RestoreSubject)>(&stored) {
            Ok((salt, subject)) if salt == marker.salt => subject,
            _ => {
                RestoreSubject { prefix: marker.wall.as_ref().map(|wall| wall.prefix().into()), latest: None }
            }
        })
    }

    pub(super) fn write(&self, tx: &mut Tx, marker: Marker) -> Result<()> {
        let bytes = postcard::to_stdvec(&(marker.salt, self)).expect("a vector grows");
        tx.write(SUBJECT, Some((Envelope::default(), &bytes)))
    }

    pub(super) fn wall(&self) -> Option<Wall> {
        self.prefix.as_deref().map(Wall::around)
    }
}

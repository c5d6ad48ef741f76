//! Keeps a late order to begin or abort a restore from undoing one that was given after it.
//!
//! A paused node may carry out a request long after the command that sent it has tried another node, or has gone. So
//! the cluster stores the id of the last order, and an order counts only if that is still the one which its command saw.

use crate::api::Harbor;
use crate::api::restore_check::LAST_ORDER;
use crate::body::Tx;
use crate::config::random_bytes;
use crate::encoding::envelope::Envelope;
use crate::encoding::keys::unless_spoiled;
use crate::encoding::marker::Marker;
use crate::error::{Error, Result};
use harbor_core::client::Mode;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RestoreOrder {
    id: u64,
    /// `None` for a call of the library, whose caller is still waiting.
    after: Option<u64>,
}

pub(super) struct Taken {
    pub is_new: bool,
    /// Whether a restore was unfinished when the order was first taken. The answer to that try may have been lost.
    pub met_a_restore: bool,
}

impl RestoreOrder {
    pub fn new(after: Option<u64>) -> RestoreOrder {
        RestoreOrder { id: u64::from_le_bytes(random_bytes()), after }
    }

    /// The id of the last order that the cluster has taken.
    pub fn last(harbor: &Harbor) -> Result<u64> {
        Marker::transaction(harbor, Mode::Read).run(RestoreOrder::last_in)
    }

    pub(super) fn last_in(tx: &mut Tx) -> Result<u64> {
        Ok(read_last(tx, Mode::Read)?.0)
    }

    /// Makes this the last order. It fails if another has come between.
    pub(super) fn take(self, tx: &mut Tx, meets_a_restore: bool) -> Result<Taken> {
        let (last, met_a_restore) = read_last(tx, Mode::Write)?;
        if last == self.id {
            return Ok(Taken { is_new: false, met_a_restore });
        }
        if self.after.is_some_and(|after| after != last) {
            return Err(Error::RestoreEnded);
        }
        let record = [&self.id.to_le_bytes()[..], &[meets_a_restore.into()]].concat();
        tx.write(LAST_ORDER, Some((Envelope::default(), &record)))?;
        Ok(Taken { is_new: true, met_a_restore: meets_a_restore })
    }
}

/// Its id, and whether it met a restore.
fn read_last(tx: &mut Tx, mode: Mode) -> Result<(u64, bool)> {
    let record = unless_spoiled(tx.read(LAST_ORDER, mode))?.unwrap_or_default().1;
    Ok(record.split_first_chunk().map_or((0, false), |(id, rest)| (u64::from_le_bytes(*id), rest == [1])))
}

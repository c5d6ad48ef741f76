//! Keeps a late order to begin or abort a restore from undoing one that was given after it.
//!
//! A paused node may carry out a request long after the command that sent it has tried another node, or has gone. So
//! the cluster stores the id of the last order, and an order counts only if that is still the one which its command saw.

use super::marker::Marker;
use crate::api::Harbor;
use crate::api::restore_check::LAST_ORDER;
use crate::body::Tx;
use crate::config::random_bytes;
use crate::encoding::envelope::Envelope;
use crate::error::{Error, Result};
use harbor_core::client::Mode;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RestoreOrder {
    id: u64,
    /// `None` for a call of the library, whose caller is still waiting.
    after: Option<u64>,
}

impl RestoreOrder {
    pub fn new(after: Option<u64>) -> RestoreOrder {
        RestoreOrder { id: u64::from_le_bytes(random_bytes()), after }
    }

    /// The id of the last order that the cluster has taken.
    pub fn last(harbor: &Harbor) -> Result<u64> {
        Marker::transaction(harbor, Mode::Read).run(|tx| read_last(tx, Mode::Read))
    }

    /// Makes this the last order, and returns whether it was not yet. It fails if another has come between.
    pub(super) fn take(self, tx: &mut Tx) -> Result<bool> {
        let last = read_last(tx, Mode::Write)?;
        if last == self.id {
            return Ok(false);
        }
        if self.after.is_some_and(|after| after != last) {
            return Err(Error::RestoreEnded);
        }
        tx.write(LAST_ORDER, Some((Envelope::default(), &self.id.to_le_bytes()))).map(|()| true)
    }
}

fn read_last(tx: &mut Tx, mode: Mode) -> Result<u64> {
    Ok(tx.read_record(LAST_ORDER, mode)?.map_or(0, u64::from_le_bytes))
}

//! How a restore or a flush sets its marker, and has every node [check for it](super::restore_check).

use super::handle::Harbor;
use super::restore_check::MARKER;
use super::transaction::Transaction;
use crate::body::Tx;
use crate::encoding::envelope::Envelope;
use crate::encoding::marker::Marker;
use crate::error::Result;
use harbor_core::client::{Failure, Mode};
use std::time::{Duration, Instant};

/// How long the cluster gets to begin the view that announces a restore.
const ANNOUNCING_LIMIT: Duration = Duration::from_secs(60);
const ANNOUNCING_PAUSE: Duration = Duration::from_millis(10);

impl Marker {
    /// One of a restore's or a flush's own transactions, which skip the check for the marker and the memory limit.
    pub fn transaction(harbor: &Harbor, mode: Mode) -> Transaction<'_> {
        let mut transaction = harbor.transaction().exempt();
        transaction.declare(MARKER, mode);
        transaction
    }

    pub fn write(self, tx: &mut Tx) -> Result<Marker> {
        tx.write(MARKER, Some((Envelope::default(), &self.encode()))).map(|()| self)
    }
}

/// For after the marker is written. Returns in a view in which no node or guest serves before it has looked for the marker.
pub(crate) fn announce(harbor: &Harbor) -> Result<()> {
    let (runtime, start) = (harbor.runtime(), Instant::now());
    let first = runtime.view().ok_or(Failure::Unavailable)?;
    while start.elapsed() < ANNOUNCING_LIMIT {
        let has_come = runtime.with_driver(|driver, _| {
            let has_come =
                driver.node.view().is_some_and(|it| it.id > first.id && it.reason.may_be_restore());
            if !has_come {
                driver.node_mut().as_member_mut().expect("it has a view").announce_restore();
            }
            has_come
        });
        if has_come.ok_or(Failure::Unavailable)? {
            return Ok(());
        }
        std::thread::sleep(ANNOUNCING_PAUSE);
    }
    Err(Failure::Unavailable.into())
}

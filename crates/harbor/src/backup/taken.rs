//! Which backups the cluster has gone on from. Of two uses of a token, its own is later than that in such a backup.
//!
//! Invariant: an id is listed only after its snapshot, and only until another backup is written into the cluster. The list
//! is among the data, so disks that are put back to an earlier time lack the id too.

use super::order::RestoreOrder;
use crate::api::Harbor;
use crate::api::own_keys::TAKEN;
use crate::api::restore_check::read_marker;
use crate::body::Tx;
use crate::encoding::envelope::Envelope;
use crate::encoding::keys::unless_spoiled;
use crate::encoding::marker::Marker;
use crate::error::Result;
use harbor_core::client::Mode;
use std::time::Duration;

const MOST_LISTED: usize = 1024;
/// A cluster that can read and not write must still give a backup.
const PATIENCE: Duration = Duration::from_secs(5);

/// A backup that has begun, with the last order to restore before it.
pub(super) struct Taking(u64);

impl Taking {
    /// `None` if it cannot be listed, as a guest's cannot.
    pub fn begin(harbor: &Harbor) -> Option<Taking> {
        let look = |tx: &mut Tx| Ok(read_marker(tx)?.is_none().then_some(RestoreOrder::last_in(tx)?));
        harbor.node().guest.is_none().then(|| try_briefly(harbor, look))??.map(Taking)
    }

    /// A backup that fails to be listed is as good as one of another cluster.
    pub fn end(self, harbor: &Harbor, id: u64) {
        try_briefly(harbor, move |tx| {
            if RestoreOrder::last_in(tx)? != self.0 {
                return Ok(());
            }
            let others = read(tx, Mode::Write)?.into_iter().filter(|&other| other != id);
            write(tx, [id].into_iter().chain(others).take(MOST_LISTED))
        });
    }
}

pub(super) fn is_listed(tx: &mut Tx, id: u64) -> Result<bool> {
    Ok(read(tx, Mode::Read)?.contains(&id))
}

/// For when that backup has been written into the cluster.
pub(super) fn forget_all_but(tx: &mut Tx, id: u64) -> Result<()> {
    let listed = read(tx, Mode::Write)?;
    write(tx, listed.into_iter().filter(|&other| other == id))
}

fn try_briefly<T: Send + 'static>(
    harbor: &Harbor,
    body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
) -> Option<T> {
    crate::body::nesting::may_block().ok()?;
    let (tell, told) = std::sync::mpsc::channel();
    Marker::transaction(harbor, Mode::Read).submit(body, move |outcome, _| _ = tell.send(outcome));
    told.recv_timeout(PATIENCE).ok()?.ok()
}

fn read(tx: &mut Tx, mode: Mode) -> Result<Vec<u64>> {
    let bytes = unless_spoiled(tx.read(TAKEN, mode))?.unwrap_or_default().1;
    Ok(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
}

fn write(tx: &mut Tx, ids: impl Iterator<Item = u64>) -> Result<()> {
    let bytes = Vec::from_iter(ids.flat_map(u64::to_le_bytes));
    tx.write(TAKEN, Some((Envelope::default(), &bytes[..])).filter(|_| !bytes.is_empty()))
}

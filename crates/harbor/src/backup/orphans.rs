//! Deletes the parts that a restore wrote for collections whose roots it never wrote.
//!
//! They came in no order, so nothing leads to them, and only a walk over all keys finds them.

use crate::api::restore_check::read_marker;
use crate::api::scan::Listing;
use crate::api::{Harbor, Snapshot, in_batches};
use crate::body::Tx;
use crate::encoding::marker::Marker;
use crate::error::{Error, Result};
use crate::tree::garbage::Census;
use crate::tree::{PartId, Parts};
use harbor_core::client::Mode;

/// For an attempt that is not loading. It stops early if the marker changes.
pub(super) fn delete_orphans(harbor: &Harbor, marker: Marker) -> Result<()> {
    let deleted = in_batches(&find_orphans(harbor)?, |batch: Vec<PartId>| {
        let transaction = Marker::transaction(harbor, Mode::Read);
        let transaction = batch.iter().fold(transaction, |it, &part| it.part(part, Mode::Write));
        transaction.run(move |tx: &mut Tx| match read_marker(tx)? == Some(marker) {
            true => batch.iter().map(|&part| tx.set_part(part, None)).collect(),
            false => Err(Error::RestoreEnded),
        })
    });
    match deleted {
        Err(Error::RestoreEnded) => Ok(()),
        deleted => deleted.map(drop),
    }
}

fn find_orphans(harbor: &Harbor) -> Result<Vec<PartId>> {
    loop {
        let mut census = Census::default();
        let walked = Snapshot::new(harbor, Listing::Everything).try_for_each(|page| {
            page?.iter().for_each(|entry| census.count(entry.as_key(), entry.envelope.kind, &entry.value));
            Ok(())
        });
        if !matches!(walked, Err(Error::SnapshotLost)) {
            return walked.map(|()| census.orphans());
        }
    }
}

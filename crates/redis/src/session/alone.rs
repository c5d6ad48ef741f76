//! Running a job whose script calls `KEYS`, while all other clients of the cluster [wait](harbor::internal::Alone).

use super::batch::{Answer, Batch};
use super::host::Host;
use crate::error::Error;
use crate::keyspace::{Listing, NeedsListing};
use harbor::Harbor;
use parking_lot::Mutex;
use std::sync::Arc;

impl Batch {
    /// Like [`Batch::commit`], for one that has asked for a listing of `prefix`.
    pub async fn commit_alone(
        self,
        host: &(dyn Host + 'static),
        prefix: Vec<u8>,
    ) -> harbor::Result<Vec<Answer>> {
        host.walk(move |harbor| self.run_alone(harbor, prefix)).await.unwrap_or_else(|error| match error {
            Error::Harbor(error) => Err(error),
            refusal => Ok(vec![Answer::Reply(refusal.reply())]),
        })
    }

    fn run_alone(self, harbor: &Harbor, mut prefix: Vec<u8>) -> harbor::Result<Vec<Answer>> {
        let alone = harbor.internal().alone(&prefix, &self.presence.gone)?;
        loop {
            let listing = Arc::new(Listing { keys: alone.list(&prefix)?, prefix: prefix.clone() });
            let (batch, replay) = (Batch { listing: Some(listing), ..self.clone() }, Mutex::new(None));
            let outcome = alone.run(move |tx| batch.run(tx, &replay, None).map(|(answers, _)| answers));
            let Err(harbor::Error::Aborted(reason)) = &outcome else { return outcome };
            let Some(NeedsListing(other)) = reason.downcast_ref() else { return outcome };
            // One listing serves all its patterns.
            prefix.truncate(std::iter::zip(&prefix, other).take_while(|(a, b)| a == b).count());
        }
    }
}

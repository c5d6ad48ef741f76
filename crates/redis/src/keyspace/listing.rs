//! The keys that a script lists. Its transaction must then run [alone](harbor::internal::Alone).

use super::{Database, Keyspace};
use crate::error::Outcome;
use harbor::Mode;
use harbor::internal::Listed;
use std::collections::BTreeSet;

/// All keys whose stored names have a prefix, as they were before the transaction.
pub struct Listing {
    pub prefix: Vec<u8>,
    pub keys: Listed,
}

/// The run is to begin again, with a listing of this prefix.
#[derive(Debug, thiserror::Error)]
#[error("this node cannot list keys")]
pub struct NeedsListing(pub Vec<u8>);

impl Keyspace<'_> {
    /// The keys of the running command's database that begin with `prefix`, and that are `wanted`.
    pub fn keys(&mut self, prefix: &[u8], wanted: impl Fn(&[u8]) -> bool) -> Outcome<Vec<Vec<u8>>> {
        if self.read_only {
            return Err(
                "NOPERM KEYS in a script holds all clients up, and so needs a user who may write".into()
            );
        }
        let (database, prefix) = (self.database, self.database.stored_name(prefix.into()));
        let Some(listing) = self.listing.clone().filter(|listing| prefix.starts_with(&listing.prefix)) else {
            return Err(harbor::Error::abort(NeedsListing(prefix)).into());
        };
        let name = |stored: &[u8]| {
            Database::locate(stored)
                .filter(|&(own, key)| own == database && wanted(key))
                .map(|(_, key)| key.to_vec())
        };
        // It reads only those that it has written, and those that it must delete because they have expired.
        let written = self.layers.iter().flat_map(|layer| layer.writes.keys());
        let mut doubtful = BTreeSet::from_iter(written.filter(|key| name(key).is_some()).cloned());
        let mut found = BTreeSet::new();
        for (key, envelope) in listing.keys.iter().filter(|(key, _)| key.starts_with(&prefix)) {
            match name(key).filter(|_| !doubtful.contains(key)) {
                Some(_) if self.moment.is_past(self.tx.discovered_at(), envelope.expires) => {
                    _ = doubtful.insert(key.clone())
                }
                name => found.extend(name),
            }
        }
        self.prefetch(doubtful.iter().map(|key| (&key[..], Mode::Write)))?;
        for key in &doubtful {
            found.extend(self.get(key)?.and_then(|_| name(key)));
        }
        self.expect_reply(found.len()).map(|()| found.into_iter().collect())
    }
}

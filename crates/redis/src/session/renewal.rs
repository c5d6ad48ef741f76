//! The placeholder of a missing key is swept, so that none is left for ever. While a connection watches it, it is renewed.

use super::Service;
use crate::error::Error;
use crate::keyspace::{KeySet, Keyspace};
use crate::limits;
use harbor::Mode;
use harbor::internal::Reads;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::Notify;

/// How often a connection looks at its placeholders, in each lease. They are renewed in its second half.
const LOOKS: u32 = 16;

#[derive(Default)]
pub struct Renewal {
    watched: Mutex<Watched>,
    has_keys: Notify,
}

#[derive(Default)]
struct Watched {
    keys: KeySet,
    read_only: bool,
    /// Whether this attempt was under way at the last look.
    is_old: bool,
}

impl Renewal {
    pub fn add(&self, key: &[u8], read_only: bool) {
        let mut watched = self.watched.lock();
        watched.keys.add(key, Mode::Read);
        watched.read_only = read_only;
        self.has_keys.notify_one();
    }

    pub fn clear(&self) {
        *self.watched.lock() = Watched::default();
    }

    /// It never ends. If a renewal fails, the next look makes up for it.
    pub async fn run(&self, service: &Service) {
        loop {
            while self.watched.lock().keys.len() == 0 {
                self.has_keys.notified().await;
            }
            self.watched.lock().is_old = true;
            service.clock.sleep(limits::PLACEHOLDER_LEASE / LOOKS).await;
            let (keys, read_only) = match &*self.watched.lock() {
                Watched { keys, read_only, is_old: true } => (Arc::new(keys.clone()), *read_only),
                _ => continue,
            };
            let (for_body, quota) = (keys.clone(), read_only.then(|| service.quota.clone()));
            let clock = service.clock.clone();
            let body = move |tx: &mut harbor::Tx| {
                let mut keyspace = Keyspace::new(tx);
                for (key, _) in for_body.iter() {
                    if let Err(Error::Harbor(error)) = keyspace.renew(key) {
                        return Err(error);
                    }
                }
                quota.iter().try_for_each(|quota| quota.take(clock.now(), keyspace.placeholder_bytes))?;
                keyspace.finish()
            };
            _ = service.host.commit(&keys, Reads::Snapshot, None, body).await;
        }
    }
}

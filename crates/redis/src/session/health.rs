//! What a client's or a proxy's health check is told.
//!
//! A node that is cut off fails `PING`, and describes itself as a replica that has lost its master. A change of view
//! does not count, or a proxy would drop all nodes at once. `journal/abandoned-requests.md` has the reasons.

use super::Service;
use crate::error::Outcome;
use crate::resp::Reply;
use std::sync::atomic::Ordering::Relaxed;

/// A node that was found sound is not asked again for so many milliseconds, since that takes its lock.
const SOUND_FOR_MS: u64 = 50;

impl Service {
    pub(super) fn is_cut_off(&self) -> bool {
        let now = self.clock.now().as_millis() as u64;
        if now < self.sound_until.load(Relaxed) {
            return false;
        }
        let is_cut_off = self.host.library().is_some_and(|harbor| harbor.internal().is_cut_off());
        if !is_cut_off {
            self.sound_until.store(now + SOUND_FOR_MS, Relaxed);
        }
        is_cut_off
    }

    /// Whether its node has begun to stop, and so runs nothing new.
    pub(crate) fn is_stopping(&self) -> bool {
        self.host.library().is_some_and(|harbor| harbor.internal().is_stopping())
    }

    pub(super) fn check_health(&self) -> Outcome<()> {
        match self.is_cut_off() {
            true => Err("TRYAGAIN this node cannot reach a working majority of its cluster".into()),
            false => Ok(()),
        }
    }

    /// For `HELLO`.
    pub(super) fn role_name(&self) -> &'static str {
        if self.is_cut_off() { "replica" } else { "master" }
    }

    /// For `ROLE`. There are no offsets, and no master's address.
    pub(super) fn role(&self) -> Reply {
        use Reply::{Array, Integer};
        Array(match self.is_cut_off() {
            true => {
                vec![Reply::bulk("slave"), Reply::bulk("?"), Integer(0), Reply::bulk("connect"), Integer(-1)]
            }
            false => vec![Reply::bulk("master"), Integer(0), Array(Vec::new())],
        })
    }

    /// For `INFO`.
    pub(super) fn replication(&self) -> &'static str {
        match self.is_cut_off() {
            true => "role:slave master_link_status:down connected_slaves:0",
            false => "role:master connected_slaves:0",
        }
    }
}

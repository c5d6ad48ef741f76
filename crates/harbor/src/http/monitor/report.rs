//! What one node says of itself.

use crate::http::words::{self, in_ms};
use crate::inspect::{Second, SlowTransaction};
use crate::{Format, Harbor, NodeId};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

/// How long a slow transaction counts as recent.
const LATELY: Duration = Duration::from_secs(60);

/// Other builds of the same format must be able to read it, so a new field needs `#[serde(default)]`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub pid: u32,
    pub build: String,
    pub newest_format: Format,
    pub status: crate::internal::Status,
    /// Whether the cluster holds only part of a backup. `None` until the node knows.
    pub restore_is_unfinished: Option<bool>,
    /// Whether that is of one prefix, and lets clients use other keys.
    #[serde(default)]
    pub serves_beside_restore: bool,
    /// Why the node and a peer last refused each other, if they have.
    pub refusal: Option<String>,
    /// As many as were asked for, the latest first.
    pub seconds: Vec<Second>,
    pub slowest_lately: Option<Slow>,
    #[serde(default)]
    pub is_guest: bool,
    #[serde(default)]
    pub knows_of_bad_objects: bool,
    /// As its own cluster file names it.
    #[serde(default)]
    pub store: Option<PathBuf>,
}

impl NodeReport {
    /// Whether the node serves and has caught up.
    pub fn is_ready(&self) -> bool {
        self.status.serving && (self.status.counts() || self.is_guest) && self.restore_is_unfinished.is_some()
    }

    pub(crate) fn of(harbor: &Harbor, build: &str, seconds: usize) -> NodeReport {
        let restore_is_unfinished = harbor.internal().restore_is_unfinished();
        let slow = harbor.inspect().slow_transactions();
        let recent = slow.iter().filter(|slow| slow.finished.elapsed().is_ok_and(|age| age < LATELY));
        NodeReport {
            pid: std::process::id(),
            build: build.to_owned(),
            newest_format: Format::NEWEST,
            status: harbor.internal().status(),
            restore_is_unfinished,
            serves_beside_restore: harbor.internal().serves_beside_restore(),
            is_guest: harbor.node().guest.is_some(),
            knows_of_bad_objects: harbor.knows_of_bad_objects(),
            store: harbor.config().node(harbor.id()).ok().and_then(|node| node.store.clone()),
            refusal: harbor.internal().refusal(),
            seconds: harbor.inspect().last_seconds(seconds),
            slowest_lately: recent.max_by_key(|slow| slow.total).map(|slow| Slow::new(harbor.id(), slow)),
        }
    }
}

/// An entry of the slow log. The five stages are those of [`crate::Trace`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slow {
    pub node: NodeId,
    /// Seconds since 1970, by that node's clock.
    pub finished: f64,
    pub total_ms: f64,
    pub directory_ms: f64,
    pub queue_ms: f64,
    pub travel_ms: f64,
    pub body_ms: f64,
    pub log_ms: f64,
    pub retries: u8,
    pub keys: Vec<String>,
    pub failure: Option<String>,
}

impl Slow {
    pub(crate) fn all_of(harbor: &Harbor) -> Vec<Slow> {
        harbor.inspect().slow_transactions().iter().map(|slow| Slow::new(harbor.id(), slow)).collect()
    }

    fn new(node: NodeId, slow: &SlowTransaction) -> Slow {
        // UTF-8 has no 0xff, so this puts the keys that people chose before those of scripts.
        let mut keys = Vec::from_iter(&slow.keys);
        keys.sort_by_key(|key| key.starts_with(&[0xff]));
        Slow {
            node,
            finished: slow.finished.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64(),
            total_ms: in_ms(slow.total),
            directory_ms: in_ms(slow.trace.directory),
            queue_ms: in_ms(slow.trace.wait_queue),
            travel_ms: in_ms(slow.trace.travel),
            body_ms: in_ms(slow.trace.body),
            log_ms: in_ms(slow.trace.log),
            retries: slow.trace.retries,
            keys: keys.into_iter().map(|key| words::key(key)).collect(),
            failure: slow.failure.map(|failure| format!("{failure:?}")),
        }
    }
}

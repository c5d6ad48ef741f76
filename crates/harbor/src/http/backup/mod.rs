//! Carries backups over HTTP, between the command line and the nodes. [`crate::backup`] does all else.
//!
//! One node streams a backup out already in the file's format, so the checksums cover the network as well as the
//! disk. A restore sends each of its steps to any node that serves.

mod restore;
mod save;

pub(crate) use restore::take_step;
pub use restore::{abort_restore, restore, unfinished_latest};
pub use save::save_tables;
pub(crate) use save::{download, stream, stream_from, stream_tables};

use crate::NodeId;
use crate::http::Client;
use crate::http::access::OtherFormat;
use anyhow::Result;
use std::time::{Duration, Instant};

/// How long either end waits for the other, or for the cluster, to get any further.
pub(super) const TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Waits out a change of view.
pub(super) async fn await_serving_node(client: &Client, timeout: Duration) -> Result<NodeId> {
    let start = Instant::now();
    loop {
        match client.serving_node().await {
            Err(error) if !error.is::<OtherFormat>() && start.elapsed() < timeout => {
                tokio::time::sleep(RETRY_PAUSE).await
            }
            found => return found,
        }
    }
}

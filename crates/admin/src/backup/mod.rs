//! Backups: one consistent state of a running cluster, in one file.
//!
//! One node walks a snapshot and streams it out, already in the file's [`format`](mod@format), so the checksums
//! cover the network as well as the disk. A restore is ordinary transactions, and so fits a cluster of any size.

mod format;
mod restore;
mod save;

pub(crate) use restore::take_step;
pub use restore::{abort_restore, restore};
pub(crate) use save::stream;
pub use save::{Progress, save};

use crate::Client;
use anyhow::{Context, Result};
use format::Decoder;
use harbor::{Entry, NodeId};
use std::fs::File;
use std::io::BufReader;
use std::path::Path;
use std::time::{Duration, Instant};

/// How long either end waits for the other, or for the cluster, to get any further.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// What an intact file holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Contents {
    /// Not counting Harbor's own, such as idempotency tokens, which are saved too.
    pub keys: u64,
    pub bytes: u64,
    /// Tells it from other backups.
    id: u64,
}

/// Reads the whole file, and fails unless it is complete and undamaged.
pub fn verify(file: &Path) -> Result<Contents> {
    let read = || {
        let (mut decoder, mut contents) = (open(file)?, Contents::default());
        while let Some(entries) = decoder.next_entries()? {
            contents.keys += entries.iter().filter(|entry| !entry.hidden).count() as u64;
            contents.bytes += entries.iter().map(size).sum::<u64>();
        }
        anyhow::Ok(Contents { id: decoder.fingerprint(), ..contents })
    };
    read().with_context(|| format!("cannot use the backup {}", file.display()))
}

fn open(file: &Path) -> Result<Decoder<BufReader<File>>> {
    Decoder::new(BufReader::new(File::open(file)?))
}

fn size(entry: &Entry) -> u64 {
    (entry.key.len() + entry.value.len()) as u64
}

/// Waits out a change of view.
async fn await_serving_node(client: &Client, patience: Duration) -> Result<NodeId> {
    let start = Instant::now();
    loop {
        match client.serving_node().await {
            Err(_) if start.elapsed() < patience => tokio::time::sleep(RETRY_PAUSE).await,
            found => return found,
        }
    }
}

//! Restoring a backup: the command's end, and the node's. [`harbor::backup::Restore`] keeps clients out meanwhile.

use super::{Contents, PATIENCE, RETRY_PAUSE, open, size};
use crate::{Client, words};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use harbor::{Entry, Harbor, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Instant;

const PATH: &str = "/api/restore";
const WRITES_AT_ONCE: usize = 16;

/// Each may be repeated, so any failure is met by trying again.
#[derive(Serialize, Deserialize)]
enum Step {
    /// `bytes` is the size of the backup's keys and values.
    Begin {
        overwrite: bool,
        bytes: u64,
    },
    Expect,
    Write(Vec<Entry>),
    Finish,
    /// Ends whichever restore is unfinished.
    Abort,
}

/// Why a step was not taken.
#[derive(Serialize, Deserialize)]
enum Obstacle {
    Keys,
    AnotherRestore,
    MemoryLimit { limit_mb: u64, homes: u64 },
    NothingToAbort,
}

/// Loads a file of which [`verify`](super::verify) returned `contents`. `progress` is told of bytes as those count them.
pub async fn restore(
    client: &Client,
    file: &Path,
    contents: Contents,
    overwrite: bool,
    progress: impl Fn(u64),
) -> Result<()> {
    let held = match take_anywhere(client, contents.id, Step::Begin { overwrite, bytes: contents.bytes })
        .await?
    {
        Some(Obstacle::Keys) => "keys",
        Some(Obstacle::AnotherRestore) => "part of another backup",
        Some(Obstacle::MemoryLimit { limit_mb, homes }) => bail!(
            "nothing was written: the backup holds {} MiB, and memory_limit_mb leaves room for {} ({limit_mb} on each \
             home). Raise the limit, or add nodes",
            contents.bytes.div_ceil(1 << 20),
            limit_mb * homes
        ),
        None | Some(Obstacle::NothingToAbort) => {
            let advice = "the restore is unfinished, and the cluster refuses clients until you run it again, \
                          or `harbor restore --abort`";
            return load(client, file, contents.id, progress).await.context(advice);
        }
    };
    bail!(
        "the cluster already holds {held}, and a mixture would be no state that ever existed. \
         Restore into a new cluster, or add --overwrite"
    )
}

/// Lets clients in to a half-restored cluster, as it is. Returns whether it was one.
pub async fn abort_restore(client: &Client) -> Result<bool> {
    Ok(take_anywhere(client, 0, Step::Abort).await?.is_none())
}

async fn load(client: &Client, file: &Path, id: u64, progress: impl Fn(u64)) -> Result<()> {
    warn_every_node(client, id).await?;
    let mut decoder = open(file)?;
    let frames = stream::iter(std::iter::from_fn(|| decoder.next_entries().transpose()));
    let writes = frames.map(|entries| async {
        let entries = entries?;
        let bytes = entries.iter().map(size).sum();
        take_anywhere(client, id, Step::Write(entries)).await.map(|_| progress(bytes))
    });
    writes.buffer_unordered(WRITES_AT_ONCE).try_collect::<()>().await?;
    ensure!(decoder.fingerprint() == id, "the file was replaced after it was checked");
    take_anywhere(client, id, Step::Finish).await.map(drop)
}

/// A node that is not running will see for itself when it starts. One that may be running must hear it from us.
async fn warn_every_node(client: &Client, id: u64) -> Result<()> {
    let request = encode(id, Step::Expect);
    let is_deaf = async |node: NodeId| {
        let error = client.post(node, PATH, request.clone(), PATIENCE / 6).await.err()?;
        let kind = error.downcast_ref::<std::io::Error>().map(std::io::Error::kind);
        (kind != Some(ErrorKind::ConnectionRefused)).then_some(node)
    };
    let with_port = client.config().nodes.iter().filter(|node| node.metrics.is_some());
    let deaf = Vec::from_iter(join_all(with_port.map(|node| is_deaf(node.id))).await.into_iter().flatten());
    ensure!(deaf.is_empty(), "no answer from {}; first stop, mend or remove it", words::nodes(deaf));
    Ok(())
}

async fn take_anywhere(client: &Client, id: u64, step: Step) -> Result<Option<Obstacle>> {
    let (request, start) = (encode(id, step), Instant::now());
    loop {
        let attempt =
            async { client.post(client.serving_node().await?, PATH, request.clone(), PATIENCE / 3).await };
        match attempt.await {
            Ok(answer) => return Ok(postcard::from_bytes(&answer)?),
            Err(error) if start.elapsed() > PATIENCE => return Err(error),
            Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
        }
    }
}

fn encode(id: u64, step: Step) -> Bytes {
    postcard::to_stdvec(&(id, step)).expect("steps can always be encoded").into()
}

/// The node's end of [`restore`]. It blocks.
pub(crate) fn take_step(harbor: &Harbor, request: &[u8]) -> Result<Vec<u8>> {
    let (id, step) = postcard::from_bytes(request)?;
    let obstacle = match step {
        Step::Begin { overwrite: true, bytes } => lack_of_room(harbor, bytes),
        Step::Begin { overwrite: false, bytes } => lack_of_room(harbor, bytes).or(other_data(harbor, id)?),
        Step::Abort => harbor.admin().unfinished_restore()?.is_none().then_some(Obstacle::NothingToAbort),
        _ => None,
    };
    match step {
        _ if obstacle.is_some() => {}
        Step::Begin { .. } => harbor.admin().restore(id).begin()?,
        Step::Expect => harbor.admin().restore(id).expect(),
        Step::Write(entries) => harbor.admin().restore(id).write(entries)?,
        Step::Finish => harbor.admin().restore(id).finish()?,
        Step::Abort => {
            harbor.admin().unfinished_restore()?.map_or(Ok(()), |id| harbor.admin().restore(id).finish())?
        }
    }
    Ok(postcard::to_stdvec(&obstacle)?)
}

/// Only the backup counts. How much of the present data it would replace is not known until it has.
fn lack_of_room(harbor: &Harbor, bytes: u64) -> Option<Obstacle> {
    let limit_mb = harbor.config().settings.memory_limit_mb?;
    let homes =
        BTreeSet::from_iter(harbor.internal().view()?.shards.iter().map(|shard| shard.home)).len() as u64;
    (bytes.div_ceil(1 << 20) > limit_mb.saturating_mul(homes))
        .then_some(Obstacle::MemoryLimit { limit_mb, homes })
}

fn other_data(harbor: &Harbor, id: u64) -> Result<Option<Obstacle>> {
    if let Some(unfinished) = harbor.admin().unfinished_restore()? {
        return Ok((unfinished != id).then_some(Obstacle::AnotherRestore));
    }
    let mut next = Some(0);
    while let Some(cursor) = next {
        let page = harbor.scan(cursor, 100)?;
        if !page.entries.is_empty() {
            return Ok(Some(Obstacle::Keys));
        }
        next = page.cursor;
    }
    Ok(None)
}

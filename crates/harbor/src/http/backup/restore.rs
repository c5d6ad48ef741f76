//! Restoring a backup: the command's end, and the node's. [`crate::backup::Restore`] keeps clients out meanwhile.

use super::{RETRY_PAUSE, TIMEOUT};
use crate::backup::{Contents, Obstacle, Reader};
use crate::http::{Client, words};
use crate::{Entry, Harbor, NodeId};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use std::io::ErrorKind;
use std::path::Path;
use std::time::Instant;

const PATH: &str = "/api/restore";
const WRITES_AT_ONCE: usize = 16;

/// Each may be repeated, so any failure is met by trying again.
#[derive(Serialize, Deserialize)]
enum RestoreStep {
    Begin {
        overwrite: bool,
        contents: Contents,
    },
    Expect,
    Write(Vec<Entry>),
    Finish,
    /// Ends whichever restore is unfinished.
    Abort,
}

#[derive(Serialize, Deserialize)]
enum StepOutcome {
    Taken,
    Refused(Obstacle),
    NothingToAbort,
}

/// Loads a file of which [`verify`](crate::backup::verify) returned `contents`. `progress` is told of bytes as those count them.
pub async fn restore(
    client: &Client,
    file: &Path,
    contents: Contents,
    overwrite: bool,
    progress: impl Fn(u64),
) -> Result<()> {
    match take_anywhere(client, contents.id, RestoreStep::Begin { overwrite, contents }).await? {
        StepOutcome::Refused(obstacle @ Obstacle::MemoryLimit { .. }) => {
            bail!("nothing was written: {obstacle}. Raise the limit, or add nodes")
        }
        StepOutcome::Refused(obstacle @ Obstacle::NewerFormat(_)) => bail!("nothing was written: {obstacle}"),
        StepOutcome::Refused(obstacle) => bail!("{obstacle}. Restore into a new cluster, or add --overwrite"),
        StepOutcome::Taken | StepOutcome::NothingToAbort => {
            let advice = "the restore is unfinished, and the cluster refuses clients until you run it again, \
                          or `harbor restore --abort`";
            load(client, file, contents.id, progress).await.context(advice)
        }
    }
}

/// Lets clients in to a half-restored cluster, as it is. Returns whether it was one.
pub async fn abort_restore(client: &Client) -> Result<bool> {
    Ok(matches!(take_anywhere(client, 0, RestoreStep::Abort).await?, StepOutcome::Taken))
}

async fn load(client: &Client, file: &Path, id: u64, progress: impl Fn(u64)) -> Result<()> {
    warn_every_node(client, id).await?;
    let mut reader = Reader::open(file)?;
    let writes = stream::iter(&mut reader).map(|entries| async {
        let entries = entries?;
        let bytes = entries.iter().map(Entry::size).sum();
        take_anywhere(client, id, RestoreStep::Write(entries)).await.map(|_| progress(bytes))
    });
    writes.buffer_unordered(WRITES_AT_ONCE).try_collect::<()>().await?;
    reader.must_have_been(id)?;
    take_anywhere(client, id, RestoreStep::Finish).await.map(drop)
}

/// A node that is not running will see for itself when it starts. One that may be running must hear it from us.
async fn warn_every_node(client: &Client, id: u64) -> Result<()> {
    let request = encode(id, RestoreStep::Expect);
    let is_silent = async |node: NodeId| {
        let error = client.post(node, PATH, request.clone(), TIMEOUT / 6).await.err()?;
        let kind = error.downcast_ref::<std::io::Error>().map(std::io::Error::kind);
        (kind != Some(ErrorKind::ConnectionRefused)).then_some(node)
    };
    let with_port = client.config().nodes.iter().filter(|node| node.metrics.is_some());
    let silent =
        Vec::from_iter(join_all(with_port.map(|node| is_silent(node.id))).await.into_iter().flatten());
    ensure!(silent.is_empty(), "no answer from {}; first stop, mend or remove it", words::nodes(silent));
    Ok(())
}

async fn take_anywhere(client: &Client, id: u64, step: RestoreStep) -> Result<StepOutcome> {
    let (request, start) = (encode(id, step), Instant::now());
    loop {
        let attempt =
            async { client.post(client.serving_node().await?, PATH, request.clone(), TIMEOUT / 3).await };
        match attempt.await {
            Ok(answer) => return Ok(postcard::from_bytes(&answer)?),
            Err(error) if start.elapsed() > TIMEOUT => return Err(error),
            Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
        }
    }
}

fn encode(id: u64, step: RestoreStep) -> Bytes {
    postcard::to_stdvec(&(id, step)).expect("steps can always be encoded").into()
}

/// The node's end of [`restore`]. It blocks.
pub(crate) fn take_step(harbor: &Harbor, request: &[u8]) -> Result<Vec<u8>> {
    let (id, step) = postcard::from_bytes(request)?;
    Ok(postcard::to_stdvec(&take_here(harbor, id, step)?)?)
}

fn take_here(harbor: &Harbor, id: u64, step: RestoreStep) -> crate::Result<StepOutcome> {
    let restore = harbor.admin().restore(id);
    match step {
        RestoreStep::Begin { overwrite, contents } => match restore.obstacle(contents, overwrite)? {
            Some(obstacle) => return Ok(StepOutcome::Refused(obstacle)),
            None => restore.begin()?,
        },
        RestoreStep::Expect => restore.expect(),
        RestoreStep::Write(entries) => restore.write(entries)?,
        RestoreStep::Finish => restore.finish()?,
        RestoreStep::Abort => match harbor.admin().unfinished_restore()? {
            Some(unfinished) => harbor.admin().restore(unfinished).finish()?,
            None => return Ok(StepOutcome::NothingToAbort),
        },
    }
    Ok(StepOutcome::Taken)
}

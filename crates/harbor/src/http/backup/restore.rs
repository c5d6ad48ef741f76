//! Restoring a backup: the command's end, and the node's. The cluster itself keeps clients out meanwhile.

use super::{RETRY_PAUSE, TIMEOUT};
use crate::backup::attempt::{self, Attempt, take_roots};
use crate::backup::save::frames;
use crate::backup::{Contents, Obstacle, Reader};
use crate::config::random_bytes;
use crate::http::Client;
use crate::{Entry, Error, Harbor};
use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::time::{Duration, Instant};

const PATH: &str = "/api/restore";
const WRITES_AT_ONCE: usize = 16;
/// For a step that walks over all keys.
const LONGEST_STEP: Duration = Duration::from_secs(3600);
const UNFINISHED: &str = "the restore is unfinished, and the cluster refuses clients until you run it again, \
                          or `harbor restore --abort`";

/// Each may be repeated, so any failure is met by trying again.
#[derive(Serialize, Deserialize)]
enum RestoreStep {
    // The first four are those of releases before format 28, which name no attempt.
    Begin {
        overwrite: bool,
        contents: Contents,
    },
    Expect,
    Write(Vec<Entry>),
    Finish,
    /// Ends whichever restore is unfinished.
    Abort,
    BeginAttempt {
        overwrite: bool,
        contents: Contents,
        token: u64,
    },
    WriteIn(Attempt, Vec<Entry>),
    FinishAttempt(Attempt),
}

#[derive(Serialize, Deserialize)]
enum StepOutcome {
    Taken,
    Refused(Obstacle),
    NothingToAbort,
    Begun(Attempt),
    /// By another command. No repeat can change that.
    Ended,
}

/// Loads a file of which [`verify`](crate::backup::verify) returned `contents`. `progress` is told of bytes as those count them.
pub async fn restore(
    client: &Client,
    file: &Path,
    contents: Contents,
    overwrite: bool,
    progress: impl Fn(u64),
) -> Result<()> {
    let begin = RestoreStep::BeginAttempt { overwrite, contents, token: u64::from_le_bytes(random_bytes()) };
    let doubt = "no key was written, but `harbor status` says whether the cluster now refuses clients. \
                 A restore needs nodes of this release";
    match take_anywhere(client, contents.id, begin).await.context(doubt)? {
        StepOutcome::Refused(obstacle @ Obstacle::MemoryLimit { .. }) => {
            bail!("nothing was written: {obstacle}. Raise the limit, or add nodes")
        }
        StepOutcome::Refused(obstacle @ (Obstacle::NewerFormat(_) | Obstacle::OlderFormat(_))) => {
            bail!("nothing was written: {obstacle}")
        }
        StepOutcome::Refused(obstacle) => bail!("{obstacle}. Restore into a new cluster, or add --overwrite"),
        StepOutcome::Begun(attempt) => match load(client, file, contents.id, attempt, progress).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::RestoreEnded)) => Err(error),
            loaded => loaded.context(UNFINISHED),
        },
        StepOutcome::Taken | StepOutcome::NothingToAbort | StepOutcome::Ended => {
            Err(Error::RestoreEnded.into())
        }
    }
}

/// Lets clients in to a half-restored cluster. Returns whether it was one.
pub async fn abort_restore(client: &Client) -> Result<bool> {
    match take_anywhere(client, 0, RestoreStep::Abort).await? {
        StepOutcome::Ended => {
            bail!("another restore has begun meanwhile, and the cluster still refuses clients")
        }
        outcome => Ok(matches!(outcome, StepOutcome::Taken)),
    }
}

async fn load(client: &Client, file: &Path, id: u64, attempt: Attempt, progress: impl Fn(u64)) -> Result<()> {
    let take = async |step| match take_anywhere(client, id, step).await? {
        StepOutcome::Taken => anyhow::Ok(()),
        _ => Err(Error::RestoreEnded.into()),
    };
    let write = async |entries: Vec<Entry>| {
        let bytes = entries.iter().map(Entry::size).sum();
        take(RestoreStep::WriteIn(attempt, entries)).await.map(|()| progress(bytes))
    };
    let (mut reader, mut roots) = (Reader::open(file)?, Vec::new());
    let writes = stream::iter(&mut reader).map(|mut entries| {
        roots.extend(entries.iter_mut().flat_map(take_roots));
        async { write(entries?).await }
    });
    writes.buffer_unordered(WRITES_AT_ONCE).try_collect::<()>().await?;
    reader.must_have_been(id)?;
    stream::iter(frames(roots)).map(&write).buffer_unordered(WRITES_AT_ONCE).try_collect::<()>().await?;
    take(RestoreStep::FinishAttempt(attempt)).await
}

async fn take_anywhere(client: &Client, id: u64, step: RestoreStep) -> Result<StepOutcome> {
    let may_walk = matches!(step, RestoreStep::BeginAttempt { .. } | RestoreStep::Abort);
    let (request, mut start, mut patience) = (encode(id, step), Instant::now(), TIMEOUT / 3);
    loop {
        let asked = Instant::now();
        let answer =
            async { client.post(client.serving_node().await?, PATH, request.clone(), patience).await };
        match answer.await {
            Ok(answer) => return Ok(postcard::from_bytes(&answer)?),
            Err(_) if may_walk && asked.elapsed() >= patience && patience < LONGEST_STEP => {
                (start, patience) = (Instant::now(), 2 * patience)
            }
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
    let outcome = match take_here(harbor, id, step) {
        Err(Error::RestoreEnded) => StepOutcome::Ended,
        outcome => outcome?,
    };
    Ok(postcard::to_stdvec(&outcome)?)
}

fn take_here(harbor: &Harbor, id: u64, step: RestoreStep) -> crate::Result<StepOutcome> {
    match step {
        RestoreStep::BeginAttempt { overwrite, contents, token } => {
            let begun = match attempt::obstacle(harbor, contents, overwrite)? {
                Some(obstacle) => Err(obstacle),
                None => Attempt::begin(harbor, id, overwrite, Some(token))?,
            };
            return Ok(begun.map_or_else(StepOutcome::Refused, StepOutcome::Begun));
        }
        RestoreStep::WriteIn(attempt, entries) => attempt.write(harbor, entries)?,
        RestoreStep::FinishAttempt(attempt) => attempt.finish(harbor, true)?,
        RestoreStep::Abort if attempt::abort(harbor)? => {}
        RestoreStep::Abort => return Ok(StepOutcome::NothingToAbort),
        // An older command has begun a restore through an older node.
        RestoreStep::Expect => harbor.node().restore_check.require(),
        RestoreStep::Begin { .. } | RestoreStep::Write(_) | RestoreStep::Finish => {
            return Err(Error::Backup("this node needs the `harbor restore` of its own release".into()));
        }
    }
    Ok(StepOutcome::Taken)
}

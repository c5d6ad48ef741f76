//! Restoring a backup: the command's end, and the node's. The cluster itself keeps clients out meanwhile.

use super::{RETRY_PAUSE, TIMEOUT};
use crate::backup::attempt::{self, Attempt, take_roots, withheld};
use crate::backup::order::RestoreOrder;
use crate::backup::save::frames;
use crate::backup::subject::RestoreSubject;
use crate::backup::{CheckedFile, Contents, Excerpt, Obstacle, RestoreMode, Restored, check_rereadable};
use crate::encoding::envelope::unix_millis;
use crate::feed::Position;
use crate::http::{Client, NoAuthority};
use crate::{Entry, Error, Harbor, NodeId};
use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::time::{Duration, Instant};

const PATH: &str = "/api/restore";
const WRITES_AT_ONCE: usize = 16;
/// Writes share the link, so no more bytes are on their way than it has carried in this time.
const PACE: Duration = Duration::from_secs(4);
/// A node refuses a request that comes more slowly.
const SLOWEST_BYTES_PER_SECOND: u64 = 10_000;
/// For a step that walks over all keys.
const LONGEST_STEP: Duration = Duration::from_secs(3600);
const UNFINISHED: &str = "the restore is unfinished, and the cluster refuses clients until you run it again, \
                          or `harbor restore --abort`";
const MAY_HAVE_ENDED: &str = "all of the backup is written, but the last step got no answer, so clients may be served \
                              already. Do not restore again, which would undo their writes. `harbor restore --abort` \
                              lets them in to the whole backup, and does nothing if they are in";

/// Each may be repeated, so any failure is met by trying again.
#[derive(Serialize, Deserialize)]
enum RestoreStep {
    BeginAttempt {
        mode: RestoreMode,
        contents: Contents,
        subject: RestoreSubject,
        order: RestoreOrder,
    },
    WriteIn(Attempt, Vec<Entry>),
    FinishAttempt(Attempt),
    AskLastOrder,
    AskSubject,
    AbortAttempt(RestoreOrder),
    /// As of that Unix time.
    CountLive(Attempt, i64),
}

#[derive(Serialize, Deserialize)]
enum StepOutcome {
    Taken,
    Refused(Obstacle),
    NothingToAbort,
    Begun(Attempt),
    /// By another command. No repeat can change that.
    Ended,
    LastOrder(u64),
    Unfinished(Option<RestoreSubject>),
    Counted(u64),
}

/// `progress` is told of bytes as the contents count them.
pub async fn restore(
    client: &Client,
    excerpt: &Excerpt,
    mode: RestoreMode,
    progress: impl Fn(u64),
) -> Result<Restored> {
    let (file, contents, prefix) = (excerpt.path(), excerpt.contents(), &excerpt.subject().prefix);
    check_rereadable(file).context("nothing was written")?;
    let order = new_order(client).await.context("nothing was written")?;
    let begin = RestoreStep::BeginAttempt { mode, contents, subject: excerpt.subject().clone(), order };
    let doubt = match mode {
        RestoreMode::Exact => {
            "keys may have been deleted, if `harbor status` says that the cluster now refuses clients"
        }
        _ => "no key was written, but `harbor status` says whether the cluster now refuses clients",
    };
    match take_anywhere(client, contents.id, begin).await.context(doubt)? {
        StepOutcome::Refused(obstacle @ Obstacle::MemoryLimit { .. }) => {
            bail!("nothing was written: {obstacle}. Raise the limit")
        }
        StepOutcome::Refused(Obstacle::AnotherRestore)
            if prefix.is_some() && mode != RestoreMode::IntoEmpty =>
        {
            bail!(
                "nothing was written: another restore is unfinished. Run that again first, or `harbor restore --abort`"
            )
        }
        StepOutcome::Refused(obstacle) if prefix.is_some() => bail!(
            "{obstacle}. Add --exact to replace all keys with this prefix, or --overwrite to keep those that the backup lacks"
        ),
        StepOutcome::Refused(obstacle) => bail!(
            "{obstacle}. Restore into a new cluster, or add --exact to delete all that this one holds, or --overwrite to \
             keep the keys that the backup lacks"
        ),
        StepOutcome::Begun(attempt) => {
            Ok(Restored { contents, kept_keys: load(client, file, contents.id, attempt, progress).await? })
        }
        _ => Err(Error::RestoreEnded.into()),
    }
}

/// Lets clients in to a half-restored cluster. Returns whether it was one.
pub async fn abort_restore(client: &Client) -> Result<bool> {
    match take_anywhere(client, 0, RestoreStep::AbortAttempt(new_order(client).await?)).await? {
        StepOutcome::Ended => {
            bail!("another command has begun or aborted a restore meanwhile; see `harbor status`")
        }
        outcome => Ok(matches!(outcome, StepOutcome::Taken)),
    }
}

/// Which state an unfinished restore is of, if that was asked for an archive's latest.
pub async fn unfinished_latest(client: &Client) -> Result<Option<Position>> {
    match take_anywhere(client, 0, RestoreStep::AskSubject).await.context("no node has answered")? {
        StepOutcome::Unfinished(subject) => Ok(subject.and_then(|subject| subject.latest)),
        _ => bail!("the node has answered another question"),
    }
}

async fn new_order(client: &Client) -> Result<RestoreOrder> {
    let answer = take_anywhere(client, 0, RestoreStep::AskLastOrder).await;
    match answer.context("no node has answered")? {
        StepOutcome::LastOrder(last) => Ok(RestoreOrder::new(Some(last))),
        _ => bail!("the node has answered another question"),
    }
}

/// Returns how many other keys the cluster has kept.
async fn load(
    client: &Client,
    file: &Path,
    id: u64,
    attempt: Attempt,
    progress: impl Fn(u64),
) -> Result<u64> {
    // Each has taken a write, and has none now. To look for another takes a quick answer, which a full link may not give.
    let idle_nodes = Mutex::new(Vec::new());
    let take = async |step| {
        let preferred = idle_nodes.lock().pop();
        match take_preferably_at(client, preferred, id, step).await? {
            (StepOutcome::Taken, node) => idle_nodes.lock().push(node),
            _ => bail!(Error::RestoreEnded),
        }
        Ok(())
    };
    let count_live =
        async |time| match take_anywhere(client, id, RestoreStep::CountLive(attempt, time)).await? {
            StepOutcome::Counted(count) => Ok(count),
            _ => bail!(Error::RestoreEnded),
        };
    load_by(take, count_live, file, id, attempt, progress).await
}

/// Its error says what the operator is to do.
async fn load_by(
    take: impl AsyncFn(RestoreStep) -> Result<()>,
    count_live: impl AsyncFn(i64) -> Result<u64>,
    file: &Path,
    id: u64,
    attempt: Attempt,
    progress: impl Fn(u64),
) -> Result<u64> {
    let advise = |advice| {
        move |error: anyhow::Error| match error.downcast_ref() {
            Some(Error::RestoreEnded) => error,
            _ => error.context(advice),
        }
    };
    let write_and_count = async {
        let backup = CheckedFile::new(file, id)?;
        write_all(&take, &backup, attempt, progress).await?;
        let now = unix_millis();
        match attempt.began_empty {
            true => Ok(0),
            false => Ok(count_live(now).await?.saturating_sub(backup.count_live(now)?)),
        }
    };
    let kept_keys = write_and_count.await.map_err(advise(UNFINISHED))?;
    take(RestoreStep::FinishAttempt(attempt)).await.map_err(advise(MAY_HAVE_ENDED))?;
    Ok(kept_keys)
}

async fn write_all(
    take: &impl AsyncFn(RestoreStep) -> Result<()>,
    backup: &CheckedFile<'_>,
    attempt: Attempt,
    progress: impl Fn(u64),
) -> Result<()> {
    let write = |entries: Vec<Entry>| {
        let (bytes, take, progress) = (entries.iter().map(Entry::size).sum(), &take, &progress);
        (bytes, async move { take(RestoreStep::WriteIn(attempt, entries)).await.map(|()| progress(bytes)) })
    };
    let mut roots = Vec::new();
    run_paced(backup.receipts()?.map(|receipts| Ok(write(receipts?.iter().map(withheld).collect()))), PACE)
        .await?;
    let writes = backup.all_but_receipts()?.map(|entries| {
        let mut entries = entries?;
        roots.extend(take_roots(&mut entries));
        Ok(write(entries))
    });
    run_paced(writes, PACE).await?;
    run_paced(frames(roots).map(|entries| Ok(write(entries))), PACE).await?;
    run_paced(backup.receipts()?.map(|receipts| Ok(write(receipts?))), PACE).await
}

/// Each write comes with its size. One always runs, and more while their bytes are no more than were written in the last `pace`.
async fn run_paced<Write: Future<Output = Result<()>>>(
    writes: impl Iterator<Item = Result<(u64, Write)>>,
    pace: Duration,
) -> Result<()> {
    let (mut running, mut running_bytes) = (FuturesUnordered::new(), 0);
    let mut written = Vec::<(Instant, u64)>::new();
    for write in writes {
        let (bytes, write) = write?;
        loop {
            written.retain(|(at, _)| at.elapsed() < pace);
            let room = written.iter().map(|(_, bytes)| bytes).sum();
            if running.len() < WRITES_AT_ONCE && running_bytes + bytes <= room {
                break;
            }
            let Some(done) = running.try_next().await? else { break };
            running_bytes -= done;
            written.push((Instant::now(), done));
        }
        running_bytes += bytes;
        running.push(async move { write.await.map(|()| bytes) });
    }
    running.try_for_each(async |_| Ok(())).await
}

async fn take_anywhere(client: &Client, id: u64, step: RestoreStep) -> Result<StepOutcome> {
    Ok(take_preferably_at(client, None, id, step).await?.0)
}

/// Also returns the node that has answered.
async fn take_preferably_at(
    client: &Client,
    preferred: Option<NodeId>,
    id: u64,
    step: RestoreStep,
) -> Result<(StepOutcome, NodeId)> {
    let may_walk = matches!(
        step,
        RestoreStep::BeginAttempt { .. } | RestoreStep::AbortAttempt(_) | RestoreStep::CountLive(..)
    );
    let (request, preferred) = (&encode(id, step), &Mutex::new(preferred));
    let ask = |patience| async move {
        let node = preferred.lock().take();
        let node = match node {
            Some(node) => node,
            None => client.serving_node().await?,
        };
        Ok((client.post(node, PATH, request.clone(), patience).await?, node))
    };
    let (answer, node) = persist(TIMEOUT, longest_wait(may_walk, request.len()), ask).await?;
    Ok((postcard::from_bytes(&answer)?, node))
}

fn longest_wait(may_walk: bool, bytes: usize) -> Duration {
    if may_walk { LONGEST_STEP } else { Duration::from_secs(bytes as u64 / SLOWEST_BYTES_PER_SECOND) }
}

/// Asks again for `timeout` from the first failure. But if the patience that `ask` is given runs out, it doubles, until it reaches `longest`.
async fn persist<T, Answer: Future<Output = Result<T>>>(
    timeout: Duration,
    longest: Duration,
    ask: impl Fn(Duration) -> Answer,
) -> Result<T> {
    let (mut first_failure, mut patience) = (None, timeout / 3);
    loop {
        let asked = Instant::now();
        match ask(patience).await {
            Ok(answer) => return Ok(answer),
            Err(error) if error.is::<NoAuthority>() => return Err(error),
            Err(_) if asked.elapsed() >= patience && patience < longest => {
                (first_failure, patience) = (None, 2 * patience)
            }
            Err(error) if first_failure.get_or_insert_with(Instant::now).elapsed() > timeout => {
                return Err(error);
            }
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
        RestoreStep::AskSubject => return RestoreSubject::unfinished(harbor).map(StepOutcome::Unfinished),
        RestoreStep::AskLastOrder => return RestoreOrder::last(harbor).map(StepOutcome::LastOrder),
        RestoreStep::BeginAttempt { mode, contents, subject, order } => {
            let begun = match attempt::obstacle(harbor, contents, mode)? {
                Some(obstacle) => Err(obstacle),
                None => Attempt::begin(harbor, (id, &subject), mode, order)?,
            };
            return Ok(begun.map_or_else(StepOutcome::Refused, StepOutcome::Begun));
        }
        RestoreStep::CountLive(attempt, time) => {
            return attempt.count_live(harbor, time).map(StepOutcome::Counted);
        }
        RestoreStep::WriteIn(attempt, entries) => attempt.write(harbor, entries)?,
        RestoreStep::FinishAttempt(attempt) => attempt.finish(harbor, true)?,
        RestoreStep::AbortAttempt(order) if attempt::abort(harbor, order)? => {}
        RestoreStep::AbortAttempt(_) => return Ok(StepOutcome::NothingToAbort),
    }
    Ok(StepOutcome::Taken)
}

#[cfg(test)]
mod tests;

//! Carries the feed over HTTP, between the command line and the nodes.
//!
//! A reader asks for one page at a time, of any node that serves, so it outlasts the failure of each.

use super::Client;
use super::access::{NoAuthority, OtherFormat};
use super::backup::{await_serving_node, stream_from};
use crate::feed::{Policy, Position, json, policy};
use crate::{Error, Harbor};
use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use http_body_util::{BodyExt, Channel};
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};

/// How long the command waits for one answer, and for any node to answer.
const TIMEOUT: Duration = Duration::from_secs(30);
const PATIENCE: Duration = Duration::from_secs(120);
/// Each page takes a connection, so a reader that has caught up lets a few commits gather.
const PAGE_INTERVAL: Duration = Duration::from_millis(20);

/// A change to the policy. The empty one only asks for it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedOrder {
    pub watch: Vec<Vec<u8>>,
    pub unwatch: Vec<Vec<u8>>,
    pub keep_ms: Option<u64>,
    pub keep_bytes: Option<u64>,
    pub keeps_patches: Option<bool>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct LinesRequest {
    prefix: Vec<u8>,
    after: Option<Position>,
}

/// JSON lines and where they end, or why no other node would have them either.
type FeedLines = Result<(String, Position), String>;

/// Returns the policy, once it is in force.
pub async fn order(client: &Client, order: &FeedOrder) -> Result<Policy> {
    let node = await_serving_node(client, TIMEOUT / 3).await?;
    let answer = client.post(node, "/api/feed", serde_json::to_vec(order)?.into(), PATIENCE).await?;
    Ok(serde_json::from_slice(&answer)?)
}

pub(super) fn take_order(harbor: &Harbor, order: &FeedOrder) -> crate::Result<Policy> {
    policy::change(harbor, |policy| {
        policy.prefixes.extend(order.watch.iter().cloned());
        policy.prefixes.retain(|prefix| !order.unwatch.contains(prefix));
        policy.keep_ms = order.keep_ms.unwrap_or(policy.keep_ms);
        policy.keep_bytes = order.keep_bytes.unwrap_or(policy.keep_bytes);
        policy.keeps_patches = order.keeps_patches.unwrap_or(policy.keeps_patches);
    })
}

/// Hands `sink` the commits after a position, or from now on, as lines. It is also told how far they go, even if there are
/// none, and ends the reading by returning false.
pub async fn follow(
    client: &Client,
    prefix: &[u8],
    mut after: Option<Position>,
    mut sink: impl FnMut(&str, Position) -> Result<bool>,
) -> Result<()> {
    let (mut node, mut answered) = (await_serving_node(client, TIMEOUT / 3).await?, Instant::now());
    loop {
        let (request, asked) =
            (serde_json::to_vec(&LinesRequest { prefix: prefix.into(), after })?, Instant::now());
        match client.post(node, "/api/changes", request.into(), TIMEOUT).await {
            Ok(answer) => {
                let (lines, position) =
                    serde_json::from_slice::<FeedLines>(&answer)?.map_err(|why| anyhow!(why))?;
                if !sink(&lines, position)? {
                    return Ok(());
                }
                (after, answered) = (Some(position), Instant::now());
            }
            Err(error)
                if error.is::<NoAuthority>()
                    || error.is::<OtherFormat>()
                    || answered.elapsed() > PATIENCE =>
            {
                return Err(error);
            }
            Err(_) => node = await_serving_node(client, PATIENCE).await?,
        }
        sleep(PAGE_INTERVAL.saturating_sub(asked.elapsed())).await;
    }
}

/// The node's end of [`follow`]. It takes no thread while it waits.
pub(super) async fn lines(
    harbor: &Harbor,
    LinesRequest { prefix, after }: LinesRequest,
) -> Result<FeedLines> {
    let Some(after) = after else { return Ok(Ok((String::new(), harbor.feed_position_async().await?))) };
    let mut commits = harbor.changes(prefix, after);
    match commits.next_batch(usize::MAX).await {
        Ok(batch) => {
            Ok(Ok((batch.iter().map(|commit| commit.to_json() + "\n").collect(), commits.position())))
        }
        Err(error @ (Error::FeedGap(_) | Error::NotWatched(_))) => Ok(Err(error.to_string())),
        Err(error) => Err(error.into()),
    }
}

/// Hands `sink` a snapshot as whole lines, and returns its position. Only the last line has that.
pub async fn snapshot(
    client: &Client,
    prefix: &[u8],
    mut sink: impl FnMut(&[u8]) -> Result<()>,
) -> Result<Position> {
    #[derive(Deserialize)]
    struct LastLine {
        position: String,
    }
    let node = await_serving_node(client, TIMEOUT / 3).await?;
    let mut body = client.open(node, "/api/snapshot", Bytes::copy_from_slice(prefix)).await?;
    let (mut unfinished, mut last) = (Vec::new(), Vec::new());
    let broken =
        "the snapshot broke off, as it does with a change of view or during a restore; run this again";
    while let Some(frame) = timeout(PATIENCE, body.frame()).await.context(broken)? {
        for piece in
            frame.context(broken)?.into_data().unwrap_or_default().split_inclusive(|&byte| byte == b'\n')
        {
            unfinished.extend_from_slice(piece);
            if piece.ends_with(b"\n") {
                sink(&unfinished)?;
                last = std::mem::take(&mut unfinished);
            }
        }
    }
    match serde_json::from_slice(&last).map(|LastLine { position }| position.parse()) {
        Ok(Ok(position)) => Ok(position),
        _ => bail!(broken),
    }
}

/// The node's end of [`snapshot`].
pub(super) fn stream_snapshot(
    harbor: Harbor,
    prefix: Bytes,
    permit: OwnedSemaphorePermit,
) -> Channel<Bytes, Error> {
    stream_from(move |sink| {
        let _permit = permit;
        let snapshot = harbor.snapshot_of(prefix)?;
        let position = snapshot.position();
        for page in snapshot {
            let page = page?;
            let lines = page.chunks(1).map(|change| format!("{{\"changes\":{}}}\n", json::list(change)));
            sink(lines.collect::<String>().into())?;
        }
        sink(format!("{{\"position\":\"{position}\",\"changes\":[]}}\n").into())
    })
}

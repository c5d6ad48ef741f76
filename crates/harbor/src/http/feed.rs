//! Carries the feed over HTTP, between the command line and the nodes.
//!
//! A reader asks for one page at a time, of any node that serves, so it outlasts the failure of each.

use super::Client;
use super::access::{NoAuthority, OtherFormat};
use super::backup::{await_serving_node, stream_from};
use crate::feed::json::JsonLines;
use crate::feed::{Gathered, Policy, Position, commits_in, policy};
use crate::{Entry, Error, Harbor, NodeId};
use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes, BytesMut};
use futures_util::future::select;
use harbor_core::feed::{FeedPage, FeedTopic};
use http_body_util::{BodyExt, Channel};
use serde::{Deserialize, Serialize};
use std::pin::pin;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};

/// How long the command waits for a node that serves: at its start, and later.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(120);
/// A page may take long. Meanwhile its node is asked so often whether it serves, and has as long to say so.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Each page takes a connection, so a reader that has caught up lets a few commits gather.
const PAGE_INTERVAL: Duration = Duration::from_millis(20);
const LARGE_PAGE_BYTES: usize = 256 << 10;

/// A change to the policy. The empty one only asks for it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedOrder {
    pub watch: Vec<Vec<u8>>,
    pub unwatch: Vec<Vec<u8>>,
    pub keep_ms: Option<u64>,
    pub keep_bytes: Option<u64>,
    pub keeps_patches: Option<bool>,
    /// An interrupted backup's old lease, and its new one.
    pub leases: (Option<u64>, Option<u64>),
}

/// Returns the policy, once it is in force.
pub async fn order(client: &Client, order: &FeedOrder) -> Result<Policy> {
    let node = await_serving_node(client, FIRST_PATIENCE).await?;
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
        policy::swap_lease(policy, order.leases.0, order.leases.1);
    })
}

/// Hands `sink` the commits after a position, or from now on, as lines. It is also told how far they go, even if there are
/// none, and ends the reading by returning false. This blocks, and another thread fetches the next page meanwhile.
///
/// It may run for months, in which all members may be replaced. So it calls `connect` again whenever a node fails it.
pub fn follow(
    connect: impl Fn() -> Result<Client> + Send + 'static,
    prefix: &[u8],
    after: Option<Position>,
    mut sink: impl FnMut(&[u8], Position) -> Result<bool>,
) -> Result<()> {
    let (topic, (pages, fetched)) = (FeedTopic::Names(prefix.into()), sync_channel(1));
    let fetching = std::thread::spawn(move || fetch(connect, topic, after, pages));
    let mut lines = JsonLines::default();
    for page in fetched {
        let (commits, end) = commits_in(postcard::from_bytes(&page)?, prefix)?;
        let mut position = None;
        lines.0.clear();
        for commit in &commits {
            if let Err(gap) = lines.commit(commit) {
                return position.map(|it| sink(&lines.0, it)).transpose().and(Err(gap.into()));
            }
            lines.0.push(b'\n');
            position = Some(commit.position);
        }
        if !sink(&lines.0, end)? {
            return Ok(());
        }
    }
    fetching.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Until nobody takes the pages, or one is a refusal.
fn fetch(
    connect: impl Fn() -> Result<Client>,
    topic: FeedTopic,
    mut after: Option<Position>,
    pages: SyncSender<Bytes>,
) -> Result<()> {
    let (runtime, mut client, mut answered) = (super::runtime()?, connect()?, Instant::now());
    let mut node = Some(runtime.block_on(await_serving_node(&client, FIRST_PATIENCE))?);
    loop {
        let (request, asked) = (postcard::to_stdvec(&(&topic, after))?, Instant::now());
        let mut is_large = false;
        match runtime.block_on(ask(&client, &mut node, request.into())) {
            Ok(answer) => {
                let (next, page) = postcard::take_from_bytes::<Option<Position>>(&answer)?;
                is_large = page.len() >= LARGE_PAGE_BYTES;
                if pages.send(answer.slice_ref(page)).is_err() || next.is_none() {
                    return Ok(());
                }
                (after, answered) = (next, Instant::now());
            }
            Err(error)
                if error.is::<NoAuthority>()
                    || error.is::<OtherFormat>()
                    || answered.elapsed() > PATIENCE =>
            {
                return Err(error);
            }
            Err(_) => (client, node) = (connect().unwrap_or(client), None),
        }
        if !is_large {
            std::thread::sleep(PAGE_INTERVAL.saturating_sub(asked.elapsed()));
        }
    }
}

/// Asks that node for a page, or else any, for as long as it serves.
async fn ask(client: &Client, node: &mut Option<NodeId>, request: Bytes) -> Result<Bytes> {
    let node = match *node {
        Some(known) => known,
        None => *node.insert(await_serving_node(client, PROBE_INTERVAL).await?),
    };
    let probing = async {
        loop {
            sleep(PROBE_INTERVAL).await;
            let serves: bool = client.get(node, "/api/serving", PROBE_INTERVAL).await?;
            ensure!(serves, "node {node} does not serve");
        }
    };
    select(pin!(client.post(node, "/api/changes", request, PATIENCE)), pin!(probing)).await.factor_first().0
}

/// The node's end of [`follow`]: where the page ends, and then the page as it is stored. It takes no thread while it waits.
pub(super) async fn page(harbor: &Harbor, request: &[u8]) -> Result<Vec<u8>> {
    let (topic, after) = postcard::from_bytes(request)?;
    let page = harbor.ask_feed(topic, after, usize::MAX)?.await?;
    let next = if let FeedPage::Commits { next, .. } = page { Some(next) } else { None };
    Ok(postcard::to_stdvec(&(next, page))?)
}

/// What a node sends of a snapshot, each after its length. It holds one at a time, and the reader makes the lines.
#[derive(Serialize, Deserialize)]
enum SnapshotFrame {
    Entries(Vec<Entry>),
    End(Position),
}

/// Hands `sink` a snapshot as whole lines, and returns its position. Only the last line has that.
pub async fn snapshot(
    client: &Client,
    prefix: &[u8],
    mut sink: impl FnMut(&[u8]) -> Result<()>,
) -> Result<Position> {
    let node = await_serving_node(client, FIRST_PATIENCE).await?;
    let mut body = client.open(node, "/api/snapshot", Bytes::copy_from_slice(prefix)).await?;
    let (mut received, mut gathered, mut lines) =
        (BytesMut::new(), Gathered::new(prefix), JsonLines::default());
    let broken =
        "the snapshot broke off, as it does with a change of view or during a restore; run this again";
    let position = loop {
        let Ok((frame, rest)) = postcard::take_from_bytes::<&[u8]>(&received) else {
            let more = timeout(PATIENCE, body.frame()).await.context(broken)?.context(broken)?;
            received.extend_from_slice(&more.context(broken)?.into_data().unwrap_or_default());
            continue;
        };
        match postcard::from_bytes(frame)? {
            SnapshotFrame::Entries(entries) => {
                entries.into_iter().for_each(|it| gathered.take(it, |key, note| lines.state(key, note)))
            }
            SnapshotFrame::End(position) => break position,
        }
        received.advance(received.len() - rest.len());
        sink(&std::mem::take(&mut lines.0))?;
    };
    while gathered.next_large(|key, note| lines.state(key, note)).is_some() {
        sink(&std::mem::take(&mut lines.0))?;
    }
    sink(format!("{{\"position\":\"{position}\",\"changes\":[]}}\n").as_bytes()).map(|()| position)
}

/// The node's end of [`snapshot`].
pub(super) fn stream_snapshot(
    harbor: Harbor,
    prefix: Bytes,
    permit: OwnedSemaphorePermit,
) -> Channel<Bytes, Error> {
    stream_from(move |sink| {
        let (_permit, mut snapshot) = (permit, harbor.snapshot_of(prefix)?);
        let mut send = |frame: SnapshotFrame| {
            let frame = postcard::to_stdvec(&frame).map(serde_bytes::ByteBuf::from);
            sink(frame.and_then(|it| postcard::to_stdvec(&it)).expect("a vector grows"))
        };
        while let Some(entries) = snapshot.next_entries() {
            send(SnapshotFrame::Entries(entries?))?;
        }
        send(SnapshotFrame::End(snapshot.position()))
    })
}

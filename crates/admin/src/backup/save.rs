//! Taking a backup: the command's end, and the node's.
//!
//! A snapshot lives in the homes' memory, and ends with the view. So when one breaks off, or its node dies, the
//! backup starts over with a new snapshot, through any node.

use super::format::{Encoder, Frame, Unfinished};
use super::{Contents, PATIENCE, await_serving_node, size, verify};
use crate::Client;
use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use harbor::{Harbor, NodeId};
use http_body_util::{BodyExt, Channel};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use tokio::time::timeout;

/// A frame is restored as one transaction, so it stays well within the limits of one.
const FRAME_ENTRIES: usize = 1000;
const FRAME_BYTES: u64 = 1 << 20;
const MAX_ATTEMPTS: usize = 10;

pub enum Progress<'a> {
    /// So many more bytes have come.
    Received(u64),
    StartingOver(&'a Unfinished),
}

/// Takes a backup. `file` is replaced only by one that is complete, on the disk, and has been read back.
pub async fn save(client: &Client, file: &Path, progress: impl Fn(Progress)) -> Result<Contents> {
    let mut draft = std::path::absolute(file)?.into_os_string();
    draft.push(".partial");
    let draft = Path::new(&draft);
    let contents = save_draft(client, draft, &progress).await.inspect_err(|_| _ = fs::remove_file(draft))?;
    fs::rename(draft, file).with_context(|| format!("cannot write {}", file.display()))?;
    File::open(draft.parent().unwrap_or(draft))?.sync_all()?;
    Ok(contents)
}

/// Only the cluster's failures are worth another attempt, and not those of the disk here.
async fn save_draft(client: &Client, draft: &Path, progress: &impl Fn(Progress)) -> Result<Contents> {
    // Less patience at first: more likely than not, the cluster is simply down.
    let (mut node, mut attempts) = (await_serving_node(client, PATIENCE / 6).await?, 1);
    loop {
        let saved = download(client, node, draft, progress).await.and_then(|()| verify(draft));
        match saved.as_ref().err().and_then(|error| error.downcast_ref::<Unfinished>()) {
            Some(why) if attempts < MAX_ATTEMPTS => progress(Progress::StartingOver(why)),
            _ => return saved,
        }
        (node, attempts) = (await_serving_node(client, PATIENCE).await?, attempts + 1);
    }
}

async fn download(client: &Client, node: NodeId, path: &Path, progress: &impl Fn(Progress)) -> Result<()> {
    let cannot_write = || format!("cannot write {}", path.display());
    let mut file = (File::options().write(true).create(true).truncate(true).mode(0o600).open(path))
        .with_context(cannot_write)?;
    let mut body = from_node(node, client.open(node, "/api/backup", Bytes::new())).await?;
    while let Some(piece) = from_node(node, async { Ok(body.frame().await.transpose()?) }).await? {
        let data = piece.into_data().unwrap_or_default();
        file.write_all(&data).with_context(cannot_write)?;
        progress(Progress::Received(data.len() as u64));
    }
    file.sync_all().with_context(cannot_write)
}

async fn from_node<T>(node: NodeId, answer: impl Future<Output = Result<T>>) -> Result<T, Unfinished> {
    let answer = timeout(PATIENCE, answer).await.unwrap_or_else(|_| Err(anyhow!("it fell silent")));
    answer.map_err(|error| Unfinished(format!("node {node}: {error:#}")))
}

/// The node's end of [`save`]. It goes at the reader's pace, and lets the snapshot go if the reader leaves.
pub(crate) fn stream(harbor: Harbor) -> Channel<Bytes> {
    let (mut sender, body) = Channel::new(2);
    let runtime = tokio::runtime::Handle::current();
    tokio::task::spawn_blocking(move || {
        let mut encoder = Encoder::default();
        send_frames(&harbor, |frame| {
            let data = encoder.encode(&frame).into();
            runtime.block_on(async { timeout(PATIENCE, sender.send_data(data)).await.ok()?.ok() })
        })
    });
    body
}

/// Stops as soon as `send` returns `None`.
fn send_frames(harbor: &Harbor, mut send: impl FnMut(Frame) -> Option<()>) -> Option<()> {
    let (mut entries, mut bytes) = (Vec::new(), 0);
    for page in harbor.admin().backup() {
        let page = match page {
            Ok(page) => page,
            Err(error) => return send(Frame::Failed(error.to_string())),
        };
        for entry in page {
            bytes += size(&entry);
            entries.push(entry);
            if entries.len() == FRAME_ENTRIES || bytes >= FRAME_BYTES {
                bytes = 0;
                send(Frame::Entries(std::mem::take(&mut entries)))?;
            }
        }
    }
    if !entries.is_empty() {
        send(Frame::Entries(entries))?;
    }
    send(Frame::End)
}

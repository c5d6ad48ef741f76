//! Backups: one consistent state of a running cluster, in one file.
//!
//! One node walks a snapshot and streams it out, already in the file's format, so the checksums cover the
//! network as well as the disk. A restore is ordinary transactions, and so fits a cluster of any size.

mod format;

use crate::Client;
use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use format::{Decoder, Encoder, Frame};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use harbor::{Entry, Harbor};
use http_body_util::{BodyExt, Channel};
use hyper::Method;
use std::fs::{self, File};
use std::io::{BufReader, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// A frame is restored as one transaction, so it stays well within the limits of one.
const FRAME_ENTRIES: usize = 1000;
const FRAME_BYTES: usize = 1 << 20;
const RESTORES_AT_ONCE: usize = 16;
/// How long either end waits for the other, or for the cluster, to get any further.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Contents {
    /// Not counting Harbor's own, such as idempotency tokens, which are saved too.
    pub keys: u64,
    pub bytes: u64,
}

impl Contents {
    fn add(&mut self, entries: &[Entry]) {
        self.keys += entries.iter().filter(|entry| !entry.hidden).count() as u64;
        self.bytes += entries.iter().map(|entry| size(entry) as u64).sum::<u64>();
    }
}

/// Takes a backup. `file` is replaced only by one that is complete, on the disk, and has been read back.
pub async fn save(client: &Client, file: &Path, progress: impl Fn(u64)) -> Result<Contents> {
    let mut draft = std::path::absolute(file)?.into_os_string();
    draft.push(".partial");
    let draft = Path::new(&draft);
    let saved = download(client, draft, progress).await.and_then(|()| verify(draft));
    if saved.is_err() {
        let _ = fs::remove_file(draft);
    }
    let contents = saved?;
    fs::rename(draft, file).with_context(|| format!("cannot write {}", file.display()))?;
    File::open(draft.parent().unwrap_or(draft))?.sync_all()?;
    Ok(contents)
}

async fn download(client: &Client, path: &Path, progress: impl Fn(u64)) -> Result<()> {
    let node = client.serving_node().await?;
    let mut file = (File::options().write(true).create(true).truncate(true).mode(0o600).open(path))
        .with_context(|| format!("cannot write {}", path.display()))?;
    let silent = |_| anyhow!("node {node} fell silent");
    let request = client.open(node, Method::POST, "/api/backup", Bytes::new());
    let mut body = tokio::time::timeout(PATIENCE, request).await.map_err(silent)??;
    while let Some(piece) = tokio::time::timeout(PATIENCE, body.frame()).await.map_err(silent)? {
        let data = piece?.into_data().unwrap_or_default();
        file.write_all(&data)?;
        progress(data.len() as u64);
    }
    Ok(file.sync_all()?)
}

/// Reads the whole file, and fails unless it is complete and undamaged.
pub fn verify(file: &Path) -> Result<Contents> {
    let read = || {
        let (mut decoder, mut contents) = (open(file)?, Contents::default());
        while let Some(entries) = decoder.next_entries()? {
            contents.add(&entries);
        }
        anyhow::Ok(contents)
    };
    read().with_context(|| format!("cannot use the backup {}", file.display()))
}

/// Whether the cluster holds no key, as one must that a backup is restored into.
pub async fn cluster_is_empty(client: &Client) -> Result<bool> {
    let answer = client.post(client.serving_node().await?, "/api/is-empty", Bytes::new(), PATIENCE).await?;
    Ok(serde_json::from_slice(&answer)?)
}

/// Writes every entry of a file that [`verify`] has passed. `progress` is told of bytes as [`Contents`] counts them.
pub async fn restore(client: &Client, file: &Path, progress: impl Fn(u64)) -> Result<()> {
    let mut decoder = open(file)?;
    let frames = stream::iter(std::iter::from_fn(|| decoder.next_entries().transpose()));
    let writes = frames.map(|entries| async {
        let entries = entries?;
        write_entries(client, &entries).await?;
        progress(entries.iter().map(|entry| size(entry) as u64).sum());
        Ok(())
    });
    writes.buffer_unordered(RESTORES_AT_ONCE).try_collect().await
}

/// Writing the same entries twice does no harm, so any failure is met by trying again, on any node.
async fn write_entries(client: &Client, entries: &[Entry]) -> Result<()> {
    let (body, start) = (Bytes::from(postcard::to_stdvec(entries)?), Instant::now());
    loop {
        let attempt = async {
            client.post(client.serving_node().await?, "/api/restore", body.clone(), PATIENCE / 3).await
        };
        match attempt.await {
            Ok(_) => return Ok(()),
            Err(error) if start.elapsed() > PATIENCE => bail!(error),
            Err(_) => tokio::time::sleep(Duration::from_millis(200)).await,
        }
    }
}

fn open(file: &Path) -> Result<Decoder<BufReader<File>>> {
    Decoder::new(BufReader::new(File::open(file)?))
}

fn size(entry: &Entry) -> usize {
    entry.key.len() + entry.value.len()
}

/// The node's end of [`save`]. It goes at the reader's pace, and lets the snapshot go if the reader leaves.
pub(crate) fn stream(harbor: Harbor) -> Channel<Bytes> {
    let (mut sender, body) = Channel::new(2);
    let runtime = tokio::runtime::Handle::current();
    tokio::task::spawn_blocking(move || {
        let mut encoder = Encoder::default();
        let mut send = |frame: Frame| {
            let data = encoder.encode(&frame).into();
            runtime
                .block_on(async { tokio::time::timeout(PATIENCE, sender.send_data(data)).await.ok()?.ok() })
        };
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for page in harbor.backup() {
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
    });
    body
}

/// The node's end of [`cluster_is_empty`].
pub(crate) fn is_empty(harbor: &Harbor) -> Result<bool> {
    let mut next = Some(0);
    while let Some(cursor) = next {
        let page = harbor.scan(cursor, 100)?;
        if !page.entries.is_empty() {
            return Ok(false);
        }
        next = page.cursor;
    }
    Ok(true)
}

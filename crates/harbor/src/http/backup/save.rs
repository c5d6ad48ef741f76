//! Taking a backup: the command's end, and the node's.

use super::{TIMEOUT, await_serving_node};
use crate::backup::{Draft, tables};
use crate::http::{Client, NoAuthority};
use crate::{Error, Harbor, NodeId};
use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use harbor_core::ObjectId;
use http_body_util::{BodyExt, Channel};
use std::path::Path;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

/// Through any node.
pub(crate) async fn download(
    client: &Client,
    first: ObjectId,
    sink: impl FnMut(&[u8]) -> crate::Result<()>,
) -> Result<()> {
    let node = await_serving_node(client, TIMEOUT).await?;
    Ok(receive(client, node, "/api/backup", postcard::to_stdvec(&first)?.into(), sink).await?)
}

/// Saves the tables in one node's memory to a new file, and returns its size. If that is 0, there are none, and no file.
pub async fn save_tables(client: &Client, node: NodeId, file: &Path) -> Result<u64> {
    let (mut draft, mut size) = (Draft::create_new(file)?, 0);
    let sink = |bytes: &[u8]| draft.append(bytes).map(|()| size += bytes.len() as u64);
    match receive(client, node, "/api/tables", Bytes::new(), sink).await {
        Err(Error::BackupInterrupted(why)) => bail!(why),
        received => received?,
    }
    if size > 0 {
        tables::commit(draft, client.config())?;
    }
    Ok(size)
}

async fn receive(
    client: &Client,
    node: NodeId,
    path: &str,
    request: Bytes,
    mut sink: impl FnMut(&[u8]) -> crate::Result<()>,
) -> crate::Result<()> {
    let mut body = from_node(node, client.open(node, path, request)).await?;
    while let Some(frame) = from_node(node, async { Ok(body.frame().await.transpose()?) }).await? {
        sink(&frame.into_data().unwrap_or_default())?;
    }
    Ok(())
}

async fn from_node<T>(node: NodeId, answer: impl Future<Output = Result<T>>) -> crate::Result<T> {
    let answer = timeout(TIMEOUT, answer).await.unwrap_or_else(|_| Err(anyhow!("it fell silent")));
    answer.map_err(|error| match error.downcast() {
        Ok(NoAuthority(why)) => Error::Config(why),
        Err(error) => Error::BackupInterrupted(format!("node {node}: {error:#}")),
    })
}

/// The node's end of [`download`]. It goes at the reader's pace, and lets the snapshot go if the reader leaves.
pub(crate) fn stream(harbor: Harbor, first: ObjectId, permit: OwnedSemaphorePermit) -> Channel<Bytes, Error> {
    stream_from(move |sink| {
        let _permit = permit;
        crate::backup::save::write(&harbor, first, sink)
    })
}

/// The node's end of [`save_tables`].
pub(crate) fn stream_tables(harbor: Harbor, permit: OwnedSemaphorePermit) -> Channel<Bytes, Error> {
    stream_from(move |sink| {
        let _permit = permit;
        tables::write(&harbor, sink).map(drop)
    })
}

type Sink<'a> = &'a mut dyn FnMut(Vec<u8>) -> crate::Result<()>;

/// The body ends in good order only if the reader has been sent all that was written, which tells of any failure.
pub(crate) fn stream_from(
    write: impl FnOnce(Sink) -> crate::Result<()> + Send + 'static,
) -> Channel<Bytes, Error> {
    let (mut sender, body) = Channel::new(2);
    let runtime = tokio::runtime::Handle::current();
    let left = || Error::BackupInterrupted("the reader has left".into());
    tokio::task::spawn_blocking(move || {
        let mut is_cut_short = false;
        let written = write(&mut |bytes| {
            let send = async { timeout(TIMEOUT, sender.send_data(bytes.into())).await.ok()?.ok() };
            is_cut_short |= runtime.block_on(send).is_none();
            if is_cut_short { Err(left()) } else { Ok(()) }
        });
        if is_cut_short || matches!(written, Err(Error::BackupInterrupted(_))) {
            sender.abort(left());
        }
    });
    body
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only then does the command start over.
    #[test]
    fn the_stream_of_a_node_that_has_given_up_on_its_reader_ends_with_an_error() {
        let give_up = |sink: Sink| {
            sink(b"the first frame".to_vec())?;
            Err(Error::BackupInterrupted("the reader has left".into()))
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let body = runtime.block_on(async { stream_from(give_up).collect().await });
        assert!(body.is_err(), "it ends as if whole");
    }
}

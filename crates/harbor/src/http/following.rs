//! A backup that follows the feed, for good or since it was interrupted: the command's end. Each question goes to any node that serves.

use super::backup::{self, TIMEOUT, await_serving_node};
use crate::backup::archive::followed::{Followed, PatchPage};
use crate::backup::archive::follower;
use crate::backup::{Contents, Following, FollowingNews};
use crate::feed::Position;
use crate::http::access::OtherFormat;
use crate::http::{Client, NoAuthority};
use crate::{Error, NodeId};
use harbor_core::ObjectId;
use parking_lot::Mutex;
use std::path::Path;
use std::time::Duration;

/// A node answers in about a second, even if nothing has changed. A page may be as large as a transaction.
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// Any other is given up sooner, since the cluster keeps changes only so long.
const FIRST_TIMEOUT: Duration = Duration::from_secs(5);

struct Remote<'a> {
    client: &'a Client,
    /// The one that has last answered.
    node: Mutex<Option<NodeId>>,
    progress: &'a (dyn Fn(SaveProgress) + Sync),
}

impl<'a> Remote<'a> {
    fn new(client: &'a Client, progress: &'a (dyn Fn(SaveProgress) + Sync)) -> Remote<'a> {
        Remote { client, node: Mutex::default(), progress }
    }
}

/// As [`Admin::follow_backup`](crate::Admin::follow_backup). It blocks.
pub fn follow(
    client: &Client,
    dir: &Path,
    how: Following,
    tell: impl FnMut(FollowingNews) -> bool,
) -> crate::Result<()> {
    follower::follow(&Remote::new(client, &|_| {}), dir, how, tell)
}

pub enum SaveProgress<'a> {
    /// So many more bytes have come.
    Received(u64),
    /// For this reason.
    StartingOver(&'a str),
    /// It is about to have the cluster keep patches, under this id among the policy's interrupted backups.
    Leasing(u64),
}

/// As [`Admin::save_backup`](crate::Admin::save_backup). It blocks.
pub fn save(
    client: &Client,
    file: &Path,
    progress: impl Fn(SaveProgress) + Sync,
) -> anyhow::Result<Contents> {
    // A short wait: more likely than not, the cluster is simply down.
    crate::http::runtime()?.block_on(await_serving_node(client, TIMEOUT / 6))?;
    let cluster = Remote::new(client, &progress);
    Ok(crate::backup::archive::instalments::save(&cluster, file, |why| {
        progress(SaveProgress::StartingOver(why))
    })?)
}

impl Followed for Remote<'_> {
    fn keep_patches(&self) -> crate::Result<()> {
        let order = crate::http::feed::FeedOrder { keeps_patches: Some(true), ..Default::default() };
        run(crate::http::feed::order(self.client, &order)).map(drop)
    }

    fn page(&self, after: Option<Position>) -> crate::Result<PatchPage> {
        let known = self.node.lock().take();
        run(async {
            let (node, timeout) = match known {
                Some(node) => (node, FIRST_TIMEOUT),
                None => (await_serving_node(self.client, TIMEOUT / 6).await?, PAGE_TIMEOUT),
            };
            let answer =
                self.client.post(node, "/api/patches", serde_json::to_vec(&after)?.into(), timeout).await?;
            *self.node.lock() = Some(node);
            Ok(postcard::from_bytes(&answer)?)
        })
    }

    fn download(
        &self,
        first: ObjectId,
        sink: &mut dyn FnMut(&[u8]) -> crate::Result<()>,
    ) -> crate::Result<()> {
        run(backup::download(self.client, first, |bytes| {
            sink(bytes).map(|()| (self.progress)(SaveProgress::Received(bytes.len() as u64)))
        }))
    }

    fn swap_lease(&self, old: Option<u64>, new: Option<u64>) -> crate::Result<()> {
        new.inspect(|&id| (self.progress)(SaveProgress::Leasing(id)));
        let order = crate::http::feed::FeedOrder { leases: (old, new), ..Default::default() };
        run(crate::http::feed::order(self.client, &order)).map(drop)
    }
}

/// Only a failure of the cluster's, or of the network's, is worth another try.
fn run<T>(asking: impl Future<Output = anyhow::Result<T>>) -> crate::Result<T> {
    let runtime = crate::http::runtime().map_err(Error::io("cannot reach the cluster"))?;
    runtime.block_on(asking).map_err(|error| match error.downcast::<Error>() {
        Ok(own) => own,
        Err(error) if error.is::<NoAuthority>() || error.is::<OtherFormat>() => {
            Error::Config(format!("{error:#}"))
        }
        Err(error) => Error::BackupInterrupted(format!("{error:#}")),
    })
}

//! What a backup asks of a cluster, from one of its nodes or over HTTP.

use crate::api::Harbor;
use crate::backup::save;
use crate::error::{Error, Result};
use crate::feed::{Position, policy};
use harbor_core::ObjectId;
use harbor_core::feed::{FeedPage, FeedTopic};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Each page costs a trip, and an archive two syncs. So after one that is smaller than this, commits may gather for a while.
pub(super) const LARGE_PAGE_BYTES: u64 = 256 << 10;
pub(super) const PAGE_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The cluster that is followed. Any [`Error::BackupInterrupted`] is worth another try.
pub(crate) trait Followed: Sync {
    fn keep_patches(&self) -> Result<()>;

    /// Without a position, it has only the present one.
    fn page(&self, after: Option<Position>) -> Result<PatchPage>;

    /// Turns any error that may pass into an interruption.
    fn passing(&self, error: Error) -> Error {
        error
    }

    /// Hands `sink` a backup of the objects from the `first` id on, as far as it gets.
    fn download(&self, first: ObjectId, sink: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()>;

    /// Takes one id out of the policy's interrupted backups, and puts another in.
    fn swap_lease(&self, old: Option<u64>, new: Option<u64>) -> Result<()>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PatchPage {
    pub(super) page: FeedPage,
    pub(super) id_keys: [[u8; 16]; 2],
}

impl PatchPage {
    /// It waits about a second for a commit.
    pub async fn ask(harbor: &Harbor, after: Option<Position>) -> Result<PatchPage> {
        let page = harbor.ask_feed(FeedTopic::Patches, after, usize::MAX)?.await?;
        Ok(PatchPage { page, id_keys: harbor.runtime().hasher.keys() })
    }
}

impl Followed for Harbor {
    fn keep_patches(&self) -> Result<()> {
        policy::change(self, |policy| policy.keeps_patches = true).map(drop)
    }

    fn page(&self, after: Option<Position>) -> Result<PatchPage> {
        pollster::block_on(PatchPage::ask(self, after)).map_err(|error| self.passing(error))
    }

    fn passing(&self, error: Error) -> Error {
        match error {
            Error::Failed(_) | Error::SnapshotLost | Error::Restoring
                if !self.runtime().inbox.is_draining() =>
            {
                Error::BackupInterrupted(error.to_string())
            }
            lasting => lasting,
        }
    }

    fn download(&self, first: ObjectId, sink: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let written = save::write(self, first, |bytes| sink(&bytes));
        written
            .map_err(|error| if matches!(error, Error::SnapshotLost) { self.passing(error) } else { error })
    }

    fn swap_lease(&self, old: Option<u64>, new: Option<u64>) -> Result<()> {
        policy::change(self, |policy| policy::swap_lease(policy, old, new)).map(drop)
    }
}

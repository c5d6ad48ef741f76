//! Keeping an archive up to date. One thread fetches the changes, and another takes a full backup when one is due.
//!
//! It keeps nothing but the files, so it may be killed at any moment.

use super::changes::ChangesFile;
use super::followed::{Followed, LARGE_PAGE_BYTES, PAGE_INTERVAL, PatchPage, RETRY_PAUSE};
use super::{Archive, CHANGES, FULL, instalments};
use crate::backup::file::{Contents, milestone_of};
use crate::backup::format::Milestone;
use crate::error::{Error, Result};
use crate::feed::Position;
use harbor_core::feed::{FeedPage, FeedRefusal};
use std::fs::{self, File};
use std::num::NonZeroUsize;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// A file of changes is ended at this size, so that old ones can be deleted.
const FILE_BYTES: u64 = 64 << 20;
/// How often it asks for the present position, by which it knows that it lacks no commit before some time. That takes an epoch.
const MILESTONE_INTERVAL: Duration = Duration::from_secs(5);
/// A full backup has this name until its position is known.
const UNNAMED: &str = "next.backup";

/// How a [backup that follows the feed](crate::Admin::follow_backup) keeps its archive.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct Following {
    /// How often it takes a full backup: by default, daily. A restore applies all changes since the last.
    pub full_every: Duration,
    /// How many full backups it keeps, with the changes since the oldest. By default it deletes nothing.
    pub keep: Option<NonZeroUsize>,
}

/// What such a backup tells its caller.
#[derive(Debug)]
#[non_exhaustive]
pub enum FollowingNews {
    /// All commits up to this position are on the disk. It comes about once a second at least, while the cluster answers.
    Followed(Position),
    /// It has taken a full backup.
    Saved(Milestone, Contents),
    /// The cluster no longer has the changes after this. It goes on from a new full backup.
    Gap(Milestone),
    /// The cluster does not answer, or has broken off a full backup, for this reason. It tries again.
    Waiting(String),
}

/// The part that fetches the changes.
struct Follower<'a> {
    cluster: &'a dyn Followed,
    dir: &'a Path,
    file: Option<ChangesFile>,
    /// The present of a while ago, which it has yet to come to, and when it last asked for that.
    goal: Option<Milestone>,
    asked_at: Option<Instant>,
}

impl Default for Following {
    fn default() -> Following {
        Following { full_every: Duration::from_hours(24), keep: None }
    }
}

/// Goes on until `tell` returns false.
pub(crate) fn follow(
    cluster: &dyn Followed,
    dir: &Path,
    how: Following,
    mut tell: impl FnMut(FollowingNews) -> bool,
) -> Result<()> {
    let _lock = lock(dir)?;
    let archive = Archive::open(dir)?;
    let file = archive.changes.last().map(|&from| ChangesFile::resume(archive.path(from, CHANGES), from));
    let mut last_full = archive.fulls.last().map(|&full| archive.milestone(full)).transpose()?;
    if let (Some(known), FeedPage::Commits { next, .. }) = (archive.changes.last(), cluster.page(None)?.page)
        && !known.is_of_same_cluster(next)
    {
        return Err(archive.unusable("it is of another cluster; give this one a new directory"));
    }
    let mut follower = Follower { cluster, dir, file: file.transpose()?, goal: None, asked_at: None };
    cluster.keep_patches()?;
    std::thread::scope(|threads| {
        let (mut saving, mut saves_from) = (None::<std::thread::ScopedJoinHandle<_>>, Instant::now());
        loop {
            let is_due = |file: &ChangesFile| {
                last_full.is_none_or(|full| {
                    let age = file.head().reached.unix_millis.saturating_sub(full.unix_millis);
                    full.position < file.head().since || i128::from(age) >= how.full_every.as_millis() as i128
                })
            };
            if saving.is_none() && saves_from <= Instant::now() && follower.file.as_ref().is_some_and(is_due)
            {
                saving = Some(threads.spawn(|| save_full(cluster, dir, how.keep)));
            }
            let progress = match saving.take_if(|thread| thread.is_finished()) {
                Some(thread) => {
                    saves_from = Instant::now() + RETRY_PAUSE;
                    let saved = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
                    saved.map(|(full, contents)| FollowingNews::Saved(*last_full.insert(full), contents))
                }
                None => follower.step().inspect_err(|_| std::thread::sleep(RETRY_PAUSE)),
            };
            let progress = match progress {
                Err(Error::BackupInterrupted(why)) => FollowingNews::Waiting(why),
                progress => progress?,
            };
            if !tell(progress) {
                return Ok(());
            }
        }
    })
}

impl Follower<'_> {
    fn step(&mut self) -> Result<FollowingNews> {
        let Some(file) = &self.file else { return self.begin_afresh().map(FollowingNews::Followed) };
        let (mut reached, began) = (file.head().reached, Instant::now());
        if self.goal.is_none() && self.asked_at.is_none_or(|at| at.elapsed() >= MILESTONE_INTERVAL) {
            (self.goal, self.asked_at) = (Some(self.present()?.0), Some(began));
        }
        let commits = match self.cluster.page(Some(reached.position))?.page {
            FeedPage::Commits { commits, next } => {
                reached.position = next;
                commits
            }
            FeedPage::Refused(FeedRefusal::TooOld) => {
                return self.begin_afresh().map(|_| FollowingNews::Gap(reached));
            }
            FeedPage::Refused(FeedRefusal::NotWatched) => {
                return Err(Error::Backup(
                    "the cluster has been told to keep no more changes for backups".into(),
                ));
            }
            FeedPage::Refused(FeedRefusal::Foreign) => {
                let problem = format!("this cluster has never been at {reached}; give it a new directory");
                return Err(Archive::open(self.dir)?.unusable(problem));
            }
        };
        let passed = self.goal.take_if(|goal| goal.position <= reached.position);
        reached.unix_millis = passed.map_or(reached.unix_millis, |goal| goal.unix_millis);
        let file = self.file.as_mut().expect("it has begun");
        let before = file.bytes();
        if reached != file.head().reached {
            file.append(&commits, reached)?;
        }
        if file.bytes() >= FILE_BYTES {
            let (since, id_keys) = (file.head().since, file.head().id_keys);
            let next = ChangesFile::create(
                Archive::open(self.dir)?.path(reached.position, CHANGES),
                since,
                reached,
                id_keys,
            )?;
            std::mem::replace(file, next).end()?;
        } else if file.bytes() - before < LARGE_PAGE_BYTES {
            std::thread::sleep(PAGE_INTERVAL.saturating_sub(began.elapsed()));
        }
        Ok(FollowingNews::Followed(reached.position))
    }

    /// A full backup must follow.
    fn begin_afresh(&mut self) -> Result<Position> {
        let (start, id_keys) = self.present()?;
        let path = Archive::open(self.dir)?.path(start.position, CHANGES);
        (self.file, self.goal) = (Some(ChangesFile::create(path, start.position, start, id_keys)?), None);
        Ok(start.position)
    }

    fn present(&self) -> Result<(Milestone, [[u8; 16]; 2])> {
        let PatchPage { page, unix_millis, id_keys } = self.cluster.page(None)?;
        let FeedPage::Commits { next, .. } = page else { unreachable!("the present is never refused") };
        Ok((Milestone { position: next, unix_millis }, id_keys))
    }
}

fn lock(dir: &Path) -> Result<File> {
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(dir).and_then(|()| File::open(dir));
    let lock = made.map_err(Error::io(format!("cannot make the directory {}", dir.display())))?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(fs::TryLockError::WouldBlock) => {
            Err(Archive::open(dir)?.unusable("another backup is writing it"))
        }
        Err(fs::TryLockError::Error(cause)) => {
            Err(Error::io(format!("cannot lock {}", dir.display()))(cause))
        }
    }
}

/// Deletes older files only once the new one has its name on the disk.
fn save_full(
    cluster: &dyn Followed,
    dir: &Path,
    keep: Option<NonZeroUsize>,
) -> Result<(Milestone, Contents)> {
    let (unnamed, cannot_change) =
        (dir.join(UNNAMED), || Error::io(format!("cannot change {}", dir.display())));
    let contents = instalments::save(cluster, &unnamed, |_| {}).map_err(|error| cluster.passing(error))?;
    let mut archive = Archive::open(dir)?;
    let taken = milestone_of(&unnamed)?.ok_or_else(|| archive.unusable("its new backup has no position"))?;
    let named = fs::rename(&unnamed, archive.path(taken.position, FULL));
    named.and_then(|()| crate::os::sync_all(&File::open(dir)?)).map_err(cannot_change())?;
    archive.fulls.insert(taken.position);
    if let Some(&oldest) = keep.and_then(|keep| archive.fulls.iter().nth_back(keep.get() - 1)) {
        let fulls = archive.fulls.range(..oldest).map(|&full| archive.path(full, FULL));
        let mut changes = archive.changes.range(..=oldest);
        changes.next_back();
        let mut old = fulls.chain(changes.map(|&from| archive.path(from, CHANGES)));
        old.try_for_each(fs::remove_file).map_err(cannot_change())?;
    }
    Ok((taken, contents))
}

//! Keeping an archive up to date. One thread fetches the changes, and another takes a full backup when one is due.
//!
//! It keeps nothing but the files, so it may be killed at any moment.

use super::changes::ChangesFile;
use super::followed::{Followed, LARGE_PAGE_BYTES, PAGE_INTERVAL, PatchPage, RETRY_PAUSE};
use super::schedule::{Following, Schedule};
use super::{Archive, CHANGES, ENDED, FULL, descends_from, instalments};
use crate::backup::file::{Contents, milestone_of};
use crate::backup::format::Milestone;
use crate::error::{Error, Result};
use crate::feed::Position;
use harbor_core::feed::{FeedPage, FeedRefusal};
use scopeguard::ScopeGuard;
use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

/// A file of changes is ended at this size, so that old ones can be deleted.
const FILE_BYTES: u64 = 64 << 20;
/// How often it asks for the present position, by which it knows that it lacks no commit before some time. That takes an epoch.
const MILESTONE_INTERVAL: Duration = Duration::from_secs(5);
/// A full backup has the first of these names until the changes have come so far, and a run the second until it has a full backup.
const UNNAMED_FULL: &str = "next.backup";
const UNNAMED_CHANGES: &str = "next.changes";

/// What a [backup that follows the feed](crate::Admin::follow_backup) tells its caller.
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
    /// The newest that has its name.
    last_full: Option<Position>,
    /// The present of a while ago, which it has yet to come to, and when it last asked for that.
    goal: Option<Milestone>,
    asked_at: Option<Instant>,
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
    if let Some(run) = archive.half_named {
        fs::remove_file(archive.path(run, CHANGES)).map_err(cannot_change(dir))?;
    }
    let file = archive.changes.last().map(|&from| ChangesFile::resume(archive.path(from, CHANGES), from));
    let (file, last_full) = (file.transpose()?, archive.fulls.last().copied());
    if let (Some(known), FeedPage::Commits { next, .. }) = (archive.changes.last(), cluster.page(None)?.page)
        && !known.is_of_same_cluster(next)
    {
        return Err(archive.unusable("it is of another cluster; give this one a new directory"));
    }
    // No page of changes would show whether the cluster still descends from that backup.
    if let Some(ahead) =
        last_full.filter(|&full| file.as_ref().is_none_or(|it| it.head().reached.position < full))
        && cluster.page(Some(ahead))?.page == FeedPage::Refused(FeedRefusal::Foreign)
    {
        return Err(put_back(&archive, ahead));
    }
    let mut schedule = Schedule::of(&archive, how).map_err(cannot_change(dir))?;
    let mut follower = Follower { cluster, dir, file, last_full, goal: None, asked_at: None };
    let is_closed =
        |it: &ChangesFile| it.head().first_format.is_some() || archive.ended.contains(&it.head().from);
    if follower.file.as_ref().is_some_and(is_closed) {
        follower.go_on_in_new_file()?;
    }
    mark_ended(dir)?;
    cluster.keep_patches()?;
    std::thread::scope(|threads| {
        let (mut saving, mut saves_from) = (None::<std::thread::ScopedJoinHandle<_>>, Instant::now());
        let mut unnamed = None::<(Milestone, Contents)>;
        loop {
            if let Some(head) = follower.file.as_ref().map(ChangesFile::head)
                && (saving.is_none() && unnamed.is_none() && saves_from <= Instant::now())
                && (!follower.has_full_backup() || schedule.is_due(SystemTime::now()))
            {
                // No damage to the changes so far can then spoil a later state.
                if follower.has_full_backup() && head.newest.is_some() {
                    follower.go_on_in_new_file()?;
                }
                saving = Some(threads.spawn(|| save_full(cluster, dir)));
            }
            let progress = if let Some(thread) = saving.take_if(|thread| thread.is_finished()) {
                saves_from = Instant::now() + RETRY_PAUSE;
                let saved = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
                saved.map(|saved| unnamed = Some(saved)).map(|()| None)
            } else if let Some((full, contents)) = unnamed.take_if(|(full, _)| follower.has_come_to(*full)) {
                follower.name_full_backup(full).and_then(|archive| {
                    schedule = Schedule::of(&archive, how).map_err(cannot_change(dir))?;
                    schedule.delete_old_files(&archive).map_err(cannot_change(dir))?;
                    Ok(Some(FollowingNews::Saved(full, contents)))
                })
            } else {
                follower.step().inspect_err(|_| std::thread::sleep(RETRY_PAUSE)).map(Some)
            };
            let progress = match progress {
                Err(Error::BackupInterrupted(why)) => Some(FollowingNews::Waiting(why)),
                progress => progress?,
            };
            if progress.is_some_and(|progress| !tell(progress)) {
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
            FeedPage::Commits { commits, next, .. } => {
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
                return Err(put_back(&Archive::open(self.dir)?, reached));
            }
        };
        let stops = self.stops_between(file.head().reached.position, reached.position)?;
        let passed = self.goal.take_if(|goal| goal.position <= reached.position);
        reached.unix_millis = passed.map_or(reached.unix_millis, |goal| goal.unix_millis);
        let file = self.file.as_mut().expect("it has begun");
        let before = file.bytes();
        if reached != file.head().reached {
            file.append(commits, stops, reached)?;
        }
        let bytes = file.bytes();
        if bytes >= FILE_BYTES && self.has_full_backup() {
            self.go_on_in_new_file()?;
        } else if bytes - before < LARGE_PAGE_BYTES {
            std::thread::sleep(PAGE_INTERVAL.saturating_sub(began.elapsed()));
        }
        Ok(FollowingNews::Followed(reached.position))
    }

    /// The last position before each cold start between the two.
    fn stops_between(&self, from: Position, to: Position) -> Result<Vec<Position>> {
        if from.is_of_same_start(to) {
            return Ok(Vec::new());
        }
        let FeedPage::Commits { next, stops, .. } = self.cluster.page(None)?.page else {
            unreachable!("the present is never refused")
        };
        if !stops.iter().chain([&next]).any(|&later| descends_from(later, to)) {
            return Err(cold_start());
        }
        Ok(stops.into_iter().filter(|stop| (from..to).contains(stop)).collect())
    }

    /// Whether the present run has one.
    fn has_full_backup(&self) -> bool {
        self.file.as_ref().is_some_and(|file| self.last_full >= Some(file.head().since))
    }

    fn has_come_to(&self, state: Milestone) -> bool {
        self.file.as_ref().is_some_and(|file| file.head().reached.position >= state.position)
    }

    fn go_on_in_new_file(&mut self) -> Result<()> {
        let head = *self.file.as_ref().expect("it has begun").head();
        let path = Archive::open(self.dir)?.path(head.reached.position, CHANGES);
        self.file = Some(ChangesFile::create(path, head.since, head.reached, head.id_keys)?);
        mark_ended(self.dir)
    }

    /// It takes the place of any run that has had no full backup, and so gives no state.
    fn begin_afresh(&mut self) -> Result<Position> {
        let ((start, id_keys), path) = (self.present()?, self.dir.join(UNNAMED_CHANGES));
        (self.file, self.goal) = (Some(ChangesFile::create(path, start.position, start, id_keys)?), None);
        Ok(start.position)
    }

    /// For once it [has come](Follower::has_come_to) to that. Returns the archive as it then is.
    fn name_full_backup(&mut self, full: Milestone) -> Result<Archive> {
        let (archive, position) = (Archive::open(self.dir)?, full.position);
        let file = self.file.as_mut().expect("it has begun");
        let head = match archive.changes.last() {
            // A gap has come while it was taken.
            Some(&last) if position < file.head().since => archive.head(last)?,
            _ => *file.head(),
        };
        if !(head.since..=head.reached.position).contains(&position) {
            ChangesFile::create(archive.path(position, CHANGES), position, full, head.id_keys)?;
        } else if !head.reached.position.is_of_same_start(position) {
            // The disks may have been put back to a state between the changes and the backup.
            return Err(cold_start());
        } else if !archive.changes.contains(&head.from) {
            file.rename(archive.path(head.from, CHANGES))
                .and_then(|()| sync(self.dir))
                .map_err(cannot_change(self.dir))?;
        }
        let named = fs::rename(self.dir.join(UNNAMED_FULL), archive.path(position, FULL));
        named.and_then(|()| sync(self.dir)).map_err(cannot_change(self.dir))?;
        self.last_full = Some(position);
        mark_ended(self.dir).and_then(|()| Archive::open(self.dir))
    }

    fn present(&self) -> Result<(Milestone, [[u8; 16]; 2])> {
        let PatchPage { page, id_keys } = self.cluster.page(None)?;
        let FeedPage::Commits { next, date, .. } = page else { unreachable!("the present is never refused") };
        Ok((Milestone { position: next, unix_millis: date }, id_keys))
    }
}

fn cold_start() -> Error {
    Error::BackupInterrupted("the cluster has had a cold start meanwhile".into())
}

fn put_back(archive: &Archive, state: impl std::fmt::Display) -> Error {
    archive.unusable(format!(
        "this cluster has never been at {state}, as when its disks have been put back; give it a new directory"
    ))
}

/// A name says that there is a later file, where a mark within the file would mislead a copy that has listed the names earlier.
fn mark_ended(dir: &Path) -> Result<()> {
    let archive = Archive::open(dir)?;
    let mut unmarked = archive.changes.iter().rev().skip(1).filter(|from| !archive.ended.contains(from));
    let marked = unmarked.try_for_each(|&from| fs::write(archive.path(from, ENDED), []));
    marked.and_then(|()| sync(dir)).map_err(cannot_change(dir))
}

fn sync(dir: &Path) -> std::io::Result<()> {
    crate::os::sync_all(&File::open(dir)?)
}

fn cannot_change(dir: &Path) -> impl FnOnce(std::io::Error) -> Error + use<> {
    Error::io(format!("cannot change {}", dir.display()))
}

fn lock(dir: &Path) -> Result<ScopeGuard<File, fn(File)>> {
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(dir).and_then(|()| File::open(dir));
    let lock = made.map_err(Error::io(format!("cannot make the directory {}", dir.display())))?;
    match lock.try_lock() {
        // Closing it is not enough while a child that another thread has forked holds a copy.
        Ok(()) => Ok(scopeguard::guard(lock, |lock| _ = lock.unlock())),
        Err(fs::TryLockError::WouldBlock) => {
            Err(Archive::open(dir)?.unusable("another backup is writing it"))
        }
        Err(fs::TryLockError::Error(cause)) => {
            Err(Error::io(format!("cannot lock {}", dir.display()))(cause))
        }
    }
}

fn save_full(cluster: &dyn Followed, dir: &Path) -> Result<(Milestone, Contents)> {
    let (unnamed, began) = (dir.join(UNNAMED_FULL), SystemTime::now());
    let contents = instalments::save(cluster, &unnamed, |_| {}).map_err(|error| cluster.passing(error))?;
    File::open(&unnamed).and_then(|file| file.set_modified(began)).map_err(cannot_change(dir))?;
    Ok((milestone_of(&unnamed)?.expect("a snapshot has a position"), contents))
}

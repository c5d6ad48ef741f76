//! An *archive* is a directory in which a backup that follows the feed keeps every state that a cluster has had.
//!
//! ```text
//! POSITION.backup     a full backup, of the state at that position
//! POSITION.changes    the commits after that position, as patches
//! ```
//! Each file of changes begins where the last ends, unless the cluster had dropped some before they were fetched. Full backups are
//! taken beside them, and hold nothing up. A state is the last full backup before it, with the commits since.
//! `journal/restoring-to-a-moment.md` has the reasons.

mod changes;
pub(crate) mod followed;
pub(crate) mod follower;
pub(crate) mod instalments;
mod patched;
mod point;
mod replay;

pub use follower::{Following, FollowingNews};
pub use point::RestorePoint;

use super::draft::Draft;
use super::file::{milestone_of, verify};
use super::format::Milestone;
use crate::error::{Error, Result};
use crate::feed::Position;
use changes::ChangesHead;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

const FULL: &str = "backup";
const CHANGES: &str = "changes";

/// The directory of a [backup that follows the feed](crate::Admin::follow_backup). It may be read while that goes on.
pub struct Archive {
    dir: PathBuf,
    /// The positions that name its files.
    fulls: BTreeSet<Position>,
    changes: BTreeSet<Position>,
}

/// The files of changes that lead on from a full backup, with no gap.
type Chain = Vec<(PathBuf, ChangesHead)>;

impl Archive {
    /// It only lists the files.
    pub fn open(dir: impl AsRef<Path>) -> Result<Archive> {
        let (dir, fulls, changes) = (dir.as_ref().to_owned(), BTreeSet::new(), BTreeSet::new());
        let mut archive = Archive { dir, fulls, changes };
        let names = std::fs::read_dir(&archive.dir).and_then(|it| it.map(|it| Ok(it?.file_name())).collect());
        let names: Vec<_> = names.map_err(Error::io(format!("cannot list {}", archive.dir.display())))?;
        for (stem, extension) in names.iter().filter_map(|name| name.to_str()?.split_once('.')) {
            match extension {
                FULL => archive.fulls.extend(stem.parse::<Position>()),
                CHANGES => archive.changes.extend(stem.parse::<Position>()),
                _ => {}
            }
        }
        let all = &archive.fulls | &archive.changes;
        if all.first().zip(all.last()).is_some_and(|(first, &last)| !first.is_of_same_cluster(last)) {
            return Err(archive.unusable("it has the files of two clusters"));
        }
        Ok(archive)
    }

    /// Reads every file, and fails if any is damaged, cut short or missing. Returns the spans that can be restored, oldest first.
    pub fn verify(&self) -> Result<Vec<RangeInclusive<Milestone>>> {
        for &from in &self.changes {
            let path = self.path(from, CHANGES);
            changes::pages(&path, &changes::head(&path, from)?)?.try_for_each(|page| page.map(drop))?;
        }
        let mut spans = Vec::<RangeInclusive<Milestone>>::new();
        for &full in &self.fulls {
            verify(self.path(full, FULL))?;
            let start = self.milestone(full)?;
            if spans.last().is_none_or(|span| span.end().position < full) {
                spans.push(start..=end_of(start, &self.chain(full, |_| false)?));
            }
        }
        if spans.is_empty() { Err(self.lacks_full_backup()) } else { Ok(spans) }
    }

    /// Writes an ordinary backup of the state at that point, and returns which that is. Like any backup it replaces `file` only
    /// once it is complete. The keys that changed since the last full backup are held in memory meanwhile.
    pub fn save_state(&self, point: RestorePoint, file: impl AsRef<Path>) -> Result<Milestone> {
        let mut draft = Draft::create(file)?;
        let reached = self.write_state(point, |bytes| draft.append(&bytes))?;
        draft.commit().map(|_| reached)
    }

    pub(super) fn write_state(
        &self,
        point: RestorePoint,
        sink: impl FnMut(Vec<u8>) -> Result<()>,
    ) -> Result<Milestone> {
        let start = self.last_full_backup_before(point)?;
        let chain = self.chain(start.position, |head| point.is_passed_at(head.reached))?;
        let end = end_of(start, &chain);
        let plan = replay::Plan::new(start, &chain, point)?;
        if !plan.has_passed_point && !point.is_reached_at(end) {
            let resumes = self.fulls.iter().find(|&&full| full > end.position);
            let resumes = resumes.map(|&full| self.milestone(full)).transpose()?;
            let resumes = resumes.map_or(String::new(), |next| format!(", and then none until {next}"));
            return Err(self.unusable(format!("it has the states up to {end}{resumes}")));
        }
        let reached = plan.reached;
        plan.write(&self.path(start.position, FULL), sink).map(|()| reached)
    }

    fn last_full_backup_before(&self, point: RestorePoint) -> Result<Milestone> {
        let mut oldest = None;
        for &full in self.fulls.iter().rev() {
            if matches!(point, RestorePoint::Position(it) if !it.is_of_same_cluster(full)) {
                return Err(self.unusable("that position is of another cluster"));
            }
            match self.milestone(full)? {
                start if point.is_passed_at(start) => oldest = Some(start),
                start => return Ok(start),
            }
        }
        Err(oldest.map_or_else(
            || self.lacks_full_backup(),
            |it| self.unusable(format!("its oldest state is {it}")),
        ))
    }

    fn milestone(&self, full: Position) -> Result<Milestone> {
        let path = self.path(full, FULL);
        let taken = milestone_of(&path)?.filter(|taken| taken.position == full);
        taken.ok_or_else(|| self.unusable(format!("{} is not the backup that its name says", path.display())))
    }

    /// It goes no further than the first file that `suffices`.
    fn chain(&self, full: Position, suffices: impl Fn(&ChangesHead) -> bool) -> Result<Chain> {
        let missing = |from| self.unusable(format!("the file with the changes after {from} is missing"));
        let (mut from, mut chain) =
            (*self.changes.range(..=full).last().ok_or_else(|| missing(full))?, Chain::new());
        loop {
            let path = self.path(from, CHANGES);
            let head = changes::head(&path, from)?;
            let (end, is_continued) = (head.reached.position, head.is_continued);
            let is_last = suffices(&head) || end <= from || !is_continued && !self.changes.contains(&end);
            chain.push((path, head));
            if is_last {
                return Ok(chain);
            }
            // A follower may have begun it since the listing.
            from = Some(end).filter(|&end| self.path(end, CHANGES).exists()).ok_or_else(|| missing(end))?;
        }
    }

    fn path(&self, position: Position, extension: &str) -> PathBuf {
        self.dir.join(format!("{position}.{extension}"))
    }

    fn lacks_full_backup(&self) -> Error {
        self.unusable("it has no full backup of `harbor backup --follow`")
    }

    fn unusable(&self, problem: impl std::fmt::Display) -> Error {
        Error::Backup(format!("cannot use the archive {}: {problem}", self.dir.display()))
    }
}

/// A follower may be stopped after a full backup, and before the changes have come so far.
fn end_of(start: Milestone, chain: &Chain) -> Milestone {
    let end = chain.last().map_or(start, |(_, head)| head.reached);
    Milestone {
        position: end.position.max(start.position),
        unix_millis: end.unix_millis.max(start.unix_millis),
    }
}

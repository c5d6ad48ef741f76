//! An *archive* is a directory in which a backup that follows the feed keeps every state that a cluster has had.
//!
//! ```text
//! POSITION.backup     a full backup, of the state at that position
//! POSITION.changes    the commits after that position, as patches
//! POSITION.ended      empty: it says that a later file of changes has been made
//! ```
//! Each file of changes begins where the last ends, unless the cluster had dropped some before they were fetched. Those with no
//! such gap between them are a *run*. A state is the last full backup before it, with the commits since.
//!
//! Invariant: a full backup gets its name once the changes have come so far, and a run gets its first with its first full backup.
//! So wherever one of them lacks the other, a file is missing. Only positions order the files, and all are of one history.
//! `journal/restoring-to-a-moment.md` has the reasons.

mod changes;
pub(crate) mod followed;
pub(crate) mod follower;
pub(crate) mod instalments;
mod patched;
mod point;
mod replay;
mod schedule;

pub use follower::FollowingNews;
pub use point::RestorePoint;
pub use schedule::Following;

use super::draft::Draft;
use super::file::{Reader, milestone_of, verify};
use super::format::Milestone;
use crate::error::{Error, Result};
use crate::feed::Position;
use changes::ChangesHead;
use harbor_core::Format;
use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

const FULL: &str = "backup";
const CHANGES: &str = "changes";
const ENDED: &str = "ended";
/// It named each file at once, and its positions named no cold start.
const FIRST_FORMAT: Format = Format(31);

/// The directory of a [backup that follows the feed](crate::Admin::follow_backup). It may be read while that goes on.
pub struct Archive {
    dir: PathBuf,
    /// The positions that name its files.
    fulls: BTreeSet<Position>,
    changes: BTreeSet<Position>,
    ended: BTreeSet<Position>,
}

/// The files of changes that lead on from a full backup, with no gap.
struct ChangesChain {
    files: Vec<(PathBuf, ChangesHead)>,
    /// The last state that they give.
    end: Milestone,
    /// What is wrong with the file that should follow, if one should.
    broken: Option<Error>,
}

impl Archive {
    /// It only lists the files.
    pub fn open(dir: impl AsRef<Path>) -> Result<Archive> {
        let dir = dir.as_ref().to_owned();
        let list = |wanted: &str| -> Result<BTreeSet<Position>> {
            let names = std::fs::read_dir(&dir).and_then(|it| it.map(|it| Ok(it?.file_name())).collect());
            let names: Vec<_> = names.map_err(Error::io(format!("cannot list {}", dir.display())))?;
            let parts = names.iter().filter_map(|name| name.to_str()?.split_once('.'));
            Ok(parts
                .filter(|&(_, extension)| extension == wanted)
                .flat_map(|(stem, _)| stem.parse())
                .collect())
        };
        // A follower makes them in the opposite order.
        let (ended, fulls, changes) = (list(ENDED)?, list(FULL)?, list(CHANGES)?);
        let (all, archive) = (&fulls | &changes, Archive { dir, fulls, changes, ended });
        if all.first().zip(all.last()).is_some_and(|(first, &last)| !first.is_of_same_cluster(last)) {
            return Err(archive.unusable("it has the files of two clusters"));
        }
        Ok(archive)
    }

    /// Reads every file, and fails if any is damaged, cut short or missing. Returns the spans that can be restored, oldest first.
    pub fn verify(&self) -> Result<Vec<RangeInclusive<Milestone>>> {
        for &from in &self.changes {
            changes::pages(&self.path(from, CHANGES), &self.head(from)?)?
                .try_for_each(|page| page.map(drop))?;
        }
        let mut spans = Vec::<RangeInclusive<Milestone>>::new();
        for &full in &self.fulls {
            verify(self.path(full, FULL))?;
            let start = self.milestone(full)?;
            if spans.last().is_none_or(|span| span.end().position < full) {
                let ChangesChain { end, broken, .. } = self.chain(start)?;
                broken.map_or(Ok(()), Err)?;
                self.check_gap_after(end)?;
                spans.push(start..=Milestone { unix_millis: end.unix_millis.max(start.unix_millis), ..end });
            }
        }
        if spans.is_empty() { Err(self.lacks_full_backup()) } else { Ok(spans) }
    }

    /// The newest full backup, if format 31 has left it ahead of the changes. A follower that is killed just then leaves that,
    /// and so does the loss of the changes after a gap.
    #[doc(hidden)]
    pub fn may_lack_changes_after(&self) -> Option<Position> {
        let [full, earlier] = [0, 1].map(|nth| self.fulls.iter().nth_back(nth).copied());
        let head = self.head(*self.changes.last()?).ok()?;
        full.filter(|&full| head.reached.position < full && earlier >= Some(head.since))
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
        let ChangesChain { files, end, broken } = self.chain(start)?;
        let plan = replay::Plan::new(start, &files, point)?;
        if plan.first_left_out.is_none() && !point.is_reached_at(end) {
            broken.map_or(Ok(()), Err)?;
            self.check_gap_after(end)?;
            if point != RestorePoint::Latest {
                let resumes =
                    after(&self.fulls, end.position).map(|full| self.milestone(full)).transpose()?;
                let resumes = resumes.map_or(String::new(), |next| format!(", and then none until {next}"));
                return Err(self.unusable(format!("it has the states up to {end}{resumes}")));
            }
        }
        let neighbours = [plan.last_before, plan.first_left_out.unwrap_or(end.position)];
        if matches!(point, RestorePoint::Position(it) if !neighbours.iter().any(|known| known.is_of_same_start(it)))
        {
            return Err(self.unusable("that position is of another history than its commits; give a time"));
        }
        let reached = plan.reached;
        plan.write(&self.path(start.position, FULL), sink).map(|()| reached)
    }

    fn last_full_backup_before(&self, point: RestorePoint) -> Result<Milestone> {
        let &oldest = self.fulls.first().ok_or_else(|| self.lacks_full_backup())?;
        let (last_before, first_after) = match point {
            RestorePoint::Latest => (self.fulls.last().copied(), None),
            RestorePoint::Position(it) if it.is_of_same_cluster(oldest) => (Some(it), Some(it)),
            RestorePoint::Position(_) => return Err(self.unusable("that position is of another cluster")),
            RestorePoint::UnixMillis(time) => self.commits_around(time),
        };
        for &full in self.fulls.iter().rev() {
            if Some(full) <= last_before {
                return self.milestone(full);
            }
            // No commit shows that the time is after it.
            if first_after.is_none_or(|first| full < first) && !point.is_passed_at(self.milestone(full)?) {
                return self.milestone(full);
            }
        }
        Err(self.unusable(format!("its oldest state is {}", self.milestone(oldest)?)))
    }

    /// The last before the first that is dated after that time, and that first. It passes over all that cannot be read:
    /// a state that needs it is refused later.
    fn commits_around(&self, time: i64) -> (Option<Position>, Option<Position>) {
        let mut last_before = None;
        for head in self.changes.iter().flat_map(|&from| self.head(from)) {
            if head.first_format.is_none() && head.newest.is_none_or(|newest| newest.unix_millis <= time) {
                last_before = head.newest.map(|newest| newest.position).or(last_before);
                continue;
            }
            let pages = changes::pages(&self.path(head.from, CHANGES), &head).into_iter().flatten();
            for commit in pages.flatten().flat_map(|page| page.commits) {
                if commit.date > time {
                    return (last_before, Some(commit.position));
                }
                last_before = Some(commit.position);
            }
        }
        (last_before, None)
    }

    fn milestone(&self, full: Position) -> Result<Milestone> {
        let path = self.path(full, FULL);
        let taken = milestone_of(&path)?.filter(|taken| taken.position == full);
        taken.ok_or_else(|| self.unusable(format!("{} is not the backup that its name says", path.display())))
    }

    fn head(&self, from: Position) -> Result<ChangesHead> {
        changes::head(&self.path(from, CHANGES), from)
    }

    fn chain(&self, start: Milestone) -> Result<ChangesChain> {
        let full = start.position;
        let mut head = self.head(*self.changes.range(..=full).last().ok_or_else(|| self.missing(full))?)?;
        let mut files = Vec::new();
        let broken = loop {
            files.push((self.path(head.from, CHANGES), head));
            match self.next_in_run(&head) {
                Ok(Some(next)) => head = next,
                end => break end.err(),
            }
        };
        if head.reached.position >= full {
            return Ok(ChangesChain { files, end: head.reached, broken });
        }
        match broken {
            None if Reader::open(self.path(full, FULL))?.contents().format == FIRST_FORMAT => {
                Ok(ChangesChain { files, end: start, broken: None })
            }
            broken => Err(broken.unwrap_or_else(|| self.missing(full))),
        }
    }

    /// `None` before a gap, and at the end.
    fn next_in_run(&self, head: &ChangesHead) -> Result<Option<ChangesHead>> {
        let (from, end) = (head.from, head.reached.position);
        // A follower may have begun it since the listing.
        if end > from && self.path(end, CHANGES).exists() {
            return self.head(end).map(Some);
        }
        let next = after(&self.changes, from);
        let lost = after(&self.ended, from).filter(|&ended| next.is_none_or(|next| ended < next));
        let is_continued = head.first_format.is_some_and(|it| it.is_continued);
        let lost = lost.or((is_continued || next.is_none() && self.ended.contains(&from)).then_some(end));
        match (lost, next.map(|next| self.head(next))) {
            (Some(lost), _) => Err(self.missing(lost)),
            (_, Some(Ok(next))) if next.since < next.from => Err(self.missing(next.since.max(end))),
            _ => Ok(None),
        }
    }

    /// Fails if the run that follows has lost its full backup. But format 31 has left runs that never had one.
    fn check_gap_after(&self, end: Milestone) -> Result<()> {
        let resumes = after(&self.fulls, end.position);
        let later = self.changes.range((Excluded(end.position), Unbounded));
        let heads =
            later.take_while(|&&from| resumes.is_none_or(|full| from <= full)).map(|&it| self.head(it));
        let mut runs = heads.collect::<Result<Vec<_>>>()?;
        runs.retain(|head| head.since == head.from);
        resumes.inspect(|_| _ = runs.pop());
        match runs.iter().rfind(|run| run.first_format.is_none() || resumes.is_none()) {
            None => Ok(()),
            Some(run) => Err(self.unusable(format!(
                "the full backup for the changes after {} is missing. The last state before those is {end}",
                run.from
            ))),
        }
    }

    fn path(&self, position: Position, extension: &str) -> PathBuf {
        self.dir.join(format!("{position}.{extension}"))
    }

    fn missing(&self, after: Position) -> Error {
        self.unusable(format!("the file with the changes after {after} is missing"))
    }

    fn lacks_full_backup(&self) -> Error {
        self.unusable("it has no full backup of `harbor backup --follow`")
    }

    fn unusable(&self, problem: impl std::fmt::Display) -> Error {
        Error::Backup(format!("cannot use the archive {}: {problem}", self.dir.display()))
    }
}

fn after(names: &BTreeSet<Position>, position: Position) -> Option<Position> {
    names.range((Excluded(position), Unbounded)).next().copied()
}

#[cfg(test)]
mod tests;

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
//! So wherever one of them lacks the other, a file is missing, once the file before is marked as ended. Only positions order the files, and all are of one history.
//! `journal/restoring-to-a-moment.md` has the reasons.

mod changes;
mod clocks;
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
    /// A last run that has its name, while its first full backup has yet to get one. It is not among the `changes`.
    half_named: Option<Position>,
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
    /// It lists the files, and checks none.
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
        let (all, mut archive) =
            (&fulls | &changes, Archive { dir, fulls, changes, ended, half_named: None });
        if all.first().zip(all.last()).is_some_and(|(first, &last)| !first.is_of_same_cluster(last)) {
            return Err(archive.unusable("it has the files of two clusters"));
        }
        archive.half_named = archive.find_half_named();
        archive.changes.retain(|&from| Some(from) != archive.half_named);
        Ok(archive)
    }

    /// A follower marks the file before a run as ended only once it has named that run's full backup too.
    fn find_half_named(&self) -> Option<Position> {
        let (&last, before) = (self.changes.last()?, self.changes.iter().nth_back(1)?);
        let begins_a_run = |head: ChangesHead| head.since == last && head.first_format.is_none();
        let is_alone = self.fulls.last() < Some(&last) && self.ended.last() < Some(before);
        (is_alone && self.head(last).is_ok_and(begins_a_run)).then_some(last)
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
        let reached = self.write_state(point, Some, |bytes| draft.append(&bytes))?;
        draft.commit().map(|_| reached)
    }

    /// `heading` gives what the backup is to say of its state.
    pub(super) fn write_state(
        &self,
        point: RestorePoint,
        heading: fn(Milestone) -> Option<Milestone>,
        sink: impl FnMut(Vec<u8>) -> Result<()>,
    ) -> Result<Milestone> {
        let (last_before, first_after) = self.commits_around(point)?;
        let start = self.last_full_backup_before(point, last_before, first_after)?;
        let ChangesChain { files, end, broken } = self.chain(start)?;
        let plan = replay::Plan::new(start, &files, |commit| {
            Some(commit.position) > last_before && point.is_passed_at(commit)
        })?;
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
        if let RestorePoint::Position(it) = point
            && it != plan.last_before
            && !has_been_at(&files, it, plan.first_left_out.unwrap_or(end.position))?
        {
            return Err(self.unusable("that position is of another history than its commits; give a time"));
        }
        let reached = plan.reached;
        plan.write(&self.path(start.position, FULL), heading(reached), sink).map(|()| reached)
    }

    /// The last that the state must have, and the first that it must not.
    fn commits_around(&self, point: RestorePoint) -> Result<(Option<Position>, Option<Position>)> {
        let &oldest = self.fulls.first().ok_or_else(|| self.lacks_full_backup())?;
        match point {
            RestorePoint::Latest => Ok((self.fulls.last().copied(), None)),
            RestorePoint::Position(it) if it.is_of_same_cluster(oldest) => Ok((Some(it), Some(it))),
            RestorePoint::Position(_) => Err(self.unusable("that position is of another cluster")),
            RestorePoint::UnixMillis(time) => clocks::commits_around(self, time),
        }
    }

    fn last_full_backup_before(
        &self,
        point: RestorePoint,
        last_before: Option<Position>,
        first_after: Option<Position>,
    ) -> Result<Milestone> {
        let &oldest = self.fulls.first().ok_or_else(|| self.lacks_full_backup())?;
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

/// Whether those files' history has been at the position. It has been at `later`, and has no commit between the two.
fn has_been_at(files: &[(PathBuf, ChangesHead)], position: Position, later: Position) -> Result<bool> {
    if descends_from(later, position) {
        return Ok(true);
    }
    for (path, head) in files.iter().filter(|(_, it)| it.from < later && it.reached.position > position) {
        let mut stops = changes::pages(path, head)?.flatten().flat_map(|page| page.stops);
        if stops.any(|stop| descends_from(stop, position)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// With no cold start between them.
fn descends_from(later: Position, earlier: Position) -> bool {
    later >= earlier && later.is_of_same_start(earlier)
}

fn after(names: &BTreeSet<Position>, position: Position) -> Option<Position> {
    names.range((Excluded(position), Unbounded)).next().copied()
}

#[cfg(test)]
mod tests;

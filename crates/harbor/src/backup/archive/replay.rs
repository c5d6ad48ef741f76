//! Which commits make the state at a point.
//!
//! A restore or a flush is many transactions, and clients commit between them. So a point in their midst has **each key as clients
//! could last see it**: gone if a flush has deleted it, as it was before if a restore has shut them out of it, and else as it is stored.

use super::changes::{self, ChangesHead};
use super::patched::{Patched, marker_in, misfit, patches};
use crate::backup::file::Reader;
use crate::backup::format::Milestone;
use crate::backup::save::encode;
use crate::backup::selection::KeySelection;
use crate::encoding::keys::Hasher;
use crate::encoding::marker::{MARKER, Marker, Phase, Wall};
use crate::error::Result;
use crate::feed::Position;
use harbor_core::feed::NotedCommit;
use std::ops::ControlFlow::{self, Break, Continue};
use std::path::{Path, PathBuf};

type ChainFiles = [(PathBuf, ChangesHead)];

/// What a first reading of the changes shows.
pub(super) struct Plan<'a> {
    start: Position,
    chain: &'a ChainFiles,
    hasher: Hasher,
    /// The last commit that is to be applied, or the full backup.
    pub reached: Milestone,
    unfinished: Option<Unfinished>,
    /// The commits on either side of the point. The full backup may stand for the first.
    pub last_before: Position,
    pub first_left_out: Option<Position>,
}

/// What is under way, while clients are served.
#[derive(Clone, Copy)]
enum Unfinished {
    Flush,
    /// The restore of one prefix, with the last commit before it could write.
    Restore(Wall, Position),
}

impl<'a> Plan<'a> {
    /// It ends before the first commit that `is_too_late`.
    pub fn new(
        start: Milestone,
        chain: &'a ChainFiles,
        is_too_late: impl Fn(Milestone) -> bool,
    ) -> Result<Plan<'a>> {
        let hasher = Hasher::with_keys(chain[0].1.id_keys);
        let markers_object = hasher.id(MARKER);
        let (mut reached, mut unfinished, mut markers_bucket) = (start, None, Vec::new());
        let (mut last_before, mut first_left_out) = (start.position, None);
        each_commit(chain, start.position, |commit| {
            let state = Milestone { position: commit.position, unix_millis: commit.date };
            if is_too_late(state) {
                first_left_out = Some(commit.position);
                return Ok(Break(()));
            }
            last_before = commit.position;
            for patch in patches(commit) {
                let patch = patch?;
                if patch.object == markers_object {
                    markers_bucket = patch.apply(&markers_bucket).ok_or_else(|| misfit(commit))?;
                }
            }
            unfinished = match (marker_in(&markers_bucket).filter(has_begun), unfinished) {
                (None, _) => None,
                (Some(marker), _) if marker.is_flush() => Some(Unfinished::Flush),
                // All clients are shut out.
                (Some(Marker { wall: None, .. }), _) => return Ok(Continue(())),
                (Some(_), Some(Unfinished::Restore(..))) => unfinished,
                (Some(Marker { wall: Some(wall), .. }), _) => {
                    Some(Unfinished::Restore(wall, reached.position))
                }
            };
            reached = state;
            Ok(Continue(()))
        })?;
        Ok(Plan { start: start.position, chain, hasher, reached, unfinished, last_before, first_left_out })
    }

    /// Writes a backup of the state that it has reached. That is the same from any full backup, so a restore can be repeated.
    pub fn write(
        self,
        full: &Path,
        taken: Option<Milestone>,
        sink: impl FnMut(Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        let full = || Reader::open(full);
        let stored = self.stored_at(self.reached.position, &full)?;
        let mut selection = KeySelection::default();
        let written = match self.unfinished {
            None => encode(taken, stored.pages()?, sink),
            Some(Unfinished::Flush) => {
                let left = selection.take(&|| stored.pages(), |_| true)?;
                encode(taken, left.chain([Ok(selection.garbage_list())]), sink)
            }
            Some(Unfinished::Restore(wall, before)) => {
                let earlier = self.stored_at(before, &full)?;
                let outside = selection.take(&|| stored.pages(), |key| !wall.encloses(key))?;
                let within = selection.take(&|| earlier.pages(), |key| wall.encloses(key))?;
                encode(taken, outside.chain(within).chain([Ok(selection.garbage_list())]), sink)
            }
        };
        written.map(drop)
    }

    fn stored_at<'f>(
        &self,
        last: Position,
        full: &'f dyn Fn() -> Result<Reader>,
    ) -> Result<Patched<'f, Reader>> {
        Patched::new(self.hasher, full, &|take| {
            each_commit(self.chain, self.start, |commit| {
                if commit.position > last {
                    return Ok(Break(()));
                }
                patches(commit).try_for_each(|patch| take(commit, patch?)).map(Continue)
            })
        })
    }
}

/// Damage is an error, unless it lies among the commits that are not wanted.
fn each_commit(
    chain: &ChainFiles,
    after: Position,
    mut take: impl FnMut(&NotedCommit) -> Result<ControlFlow<()>>,
) -> Result<()> {
    for (path, head) in chain.iter().filter(|(_, head)| head.newest.is_none_or(|it| it.position > after)) {
        let mut intact = Ok(());
        for page in changes::pages(path, head)? {
            let Ok(page) = page else {
                intact = intact.and(page.map(drop));
                continue;
            };
            std::mem::replace(&mut intact, Ok(()))
                .or_else(|damage| if page.earlier_end <= after { Ok(()) } else { Err(damage) })?;
            for commit in page.commits.iter().filter(|commit| commit.position > after) {
                if take(commit)?.is_break() {
                    return Ok(());
                }
            }
        }
        intact?;
    }
    Ok(())
}

/// Whether its restore or flush may have written or deleted anything.
fn has_begun(marker: &Marker) -> bool {
    !matches!(marker.phase, Phase::Closing | Phase::ClosingToClear | Phase::ClosingToFlush)
}

#[cfg(test)]
mod tests;

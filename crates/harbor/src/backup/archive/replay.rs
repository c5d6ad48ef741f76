//! Applying patches to a full backup.
//!
//! Patches are of all that is stored, so nothing here knows of collections, tables, tokens or Redis's databases. But a restore or a
//! flush is many transactions, and no client sees the states between them. A point in their midst stands for the state before.

use super::point::RestorePoint;
use super::{Chain, changes};
use crate::api::Entry;
use crate::api::scan::Listing;
use crate::backup::file::Reader;
use crate::backup::format::Milestone;
use crate::encoding::keys::{self, Hasher};
use crate::encoding::marker::{MARKER, Marker, Phase};
use crate::error::{Error, Result};
use crate::feed::Position;
use harbor_core::ObjectId;
use harbor_core::feed::{NotedCommit, Notes};
use harbor_core::patch::Patch;
use rustc_hash::FxHashMap;
use std::ops::ControlFlow::{self, Break, Continue};
use std::path::Path;

/// What a first reading of the changes shows.
pub(super) struct Plan<'a> {
    start: Position,
    chain: &'a Chain,
    hasher: Hasher,
    /// The last commit that is to be applied, or the full backup.
    pub reached: Milestone,
    /// Whether a commit follows the point.
    pub has_passed_point: bool,
}

impl<'a> Plan<'a> {
    pub fn new(start: Milestone, chain: &'a Chain, point: RestorePoint) -> Result<Plan<'a>> {
        let hasher = Hasher::with_keys(chain[0].1.id_keys);
        let marker = hasher.id(MARKER);
        let (mut reached, mut markers_bucket) = (start, Vec::new());
        let flow = each_commit(chain, start.position, |commit| {
            let state = Milestone { position: commit.position, unix_millis: commit.date };
            if point.is_passed_at(state) {
                return Ok(Break(()));
            }
            for patch in patches(commit) {
                let patch = patch?;
                if patch.object == marker {
                    markers_bucket = patch.apply(&markers_bucket).ok_or_else(|| misfit(commit))?;
                }
            }
            reached = if serves_clients(&markers_bucket) { state } else { reached };
            Ok(Continue(()))
        });
        let has_passed_point = flow?.is_break();
        Ok(Plan { start: start.position, chain, hasher, reached, has_passed_point })
    }

    /// The entries of the state that it has reached. They are in the same order each time, so a restore can be repeated.
    pub fn pages(self, full: &Path) -> Result<impl Iterator<Item = Result<Vec<Entry>>> + use<>> {
        let full = full.to_owned();
        patched(self.hasher, move || Reader::open(&full), &|take| {
            let flow = each_commit(self.chain, self.start, |commit| {
                if commit.position > self.reached.position {
                    return Ok(Break(()));
                }
                patches(commit).try_for_each(|patch| take(commit, patch?)).map(Continue)
            });
            flow.map(drop)
        })
    }
}

/// Gives each patch that is to be applied, in order, with its commit.
pub(super) type EachPatch<'a> = &'a dyn Fn(&mut dyn FnMut(&NotedCommit, Patch) -> Result<()>) -> Result<()>;

/// The entries of a `full` backup, after some patches. The objects that those write are held in memory.
pub(super) fn patched<P: Iterator<Item = Result<Vec<Entry>>>, F: Fn() -> Result<P>>(
    hasher: Hasher,
    full: F,
    each_patch: EachPatch,
) -> Result<impl Iterator<Item = Result<Vec<Entry>>> + use<P, F>> {
    let (mut needs_old_value, mut saved, mut written) =
        (FxHashMap::default(), FxHashMap::default(), FxHashMap::default());
    each_patch(&mut |_, patch| {
        needs_old_value.entry(patch.object).or_insert(patch.needs_old_value());
        Ok(())
    })?;
    needs_old_value.retain(|_, needs| *needs);
    for page in full()?.take_while(|_| !needs_old_value.is_empty()) {
        let values = page?.into_iter().map(|entry| (hasher.id(entry.as_key()), entry.value));
        saved.extend(values.filter(|(object, _)| needs_old_value.contains_key(object)));
    }
    each_patch(&mut |commit, patch| {
        let old = written.remove(&patch.object).or_else(|| saved.remove(&patch.object));
        written.insert(patch.object, patch.apply(&old.unwrap_or_default()).ok_or_else(|| misfit(commit))?);
        Ok(())
    })?;
    let mut written: Vec<(ObjectId, Vec<u8>)> = written.into_iter().collect();
    written.sort_unstable_by_key(|&(object, _)| object);
    let objects = Vec::from_iter(written.iter().map(|&(object, _)| object));
    let unchanged = full()?.map(move |page| {
        let is_unchanged = |entry: &Entry| objects.binary_search(&hasher.id(entry.as_key())).is_err();
        Ok(page?.into_iter().filter(is_unchanged).collect())
    });
    let marker = hasher.id(MARKER);
    let changed =
        written.into_iter().filter(move |&(object, _)| object != marker).map(move |(object, bucket)| {
            let mut entries = Vec::new();
            Listing::Backup.add_entries(&hasher, object, &bucket, &mut entries).map(|()| entries)
        });
    Ok(unchanged.chain(changed))
}

fn each_commit(
    chain: &Chain,
    after: Position,
    mut take: impl FnMut(&NotedCommit) -> Result<ControlFlow<()>>,
) -> Result<ControlFlow<()>> {
    for (path, head) in chain {
        for page in changes::pages(path, head)? {
            for commit in page?.iter().filter(|commit| commit.position > after) {
                if take(commit)?.is_break() {
                    return Ok(Break(()));
                }
            }
        }
    }
    Ok(Continue(()))
}

pub(super) fn patches(commit: &NotedCommit) -> impl Iterator<Item = Result<Patch<'_>>> {
    let body = Notes::read(&commit.notes).next().map_or(&[][..], |(_, body)| body);
    Patch::read(body).map(|patch| patch.ok_or_else(|| misfit(commit)))
}

/// Whether a cluster with this in the marker's object has yet to write or delete anything for a restore or a flush.
fn serves_clients(bucket: &[u8]) -> bool {
    let marker =
        keys::find(bucket, MARKER).ok().flatten().and_then(|(_, place)| Marker::decode(&bucket[place]));
    marker.is_none_or(|it| matches!(it.phase, Phase::Closing | Phase::ClosingToClear | Phase::ClosingToFlush))
}

fn misfit(commit: &NotedCommit) -> Error {
    Error::Backup(format!(
        "the commit at {} does not fit the state before it, so no later state can be made from that full backup",
        commit.position
    ))
}

//! A backup, brought to a later state by patches.
//!
//! Patches are of all that is stored, so nothing here knows of collections, tables, tokens or Redis's databases.

use crate::api::Entry;
use crate::api::scan::Listing;
use crate::encoding::keys::{self, Hasher};
use crate::encoding::marker::{MARKER, Marker};
use crate::error::{Error, Result};
use harbor_core::ObjectId;
use harbor_core::feed::{NotedCommit, Notes};
use harbor_core::patch::Patch;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// Gives each patch that is to be applied, in order, with its commit.
pub(super) type EachPatch<'a> = &'a dyn Fn(&mut dyn FnMut(&NotedCommit, Patch) -> Result<()>) -> Result<()>;

pub(super) struct Patched<'a, P> {
    hasher: Hasher,
    full: &'a dyn Fn() -> Result<P>,
    /// The objects that the patches write, by their ids.
    written: Vec<(ObjectId, Vec<u8>)>,
    /// If the patches end in the midst of a restore or a flush.
    marker: Option<Marker>,
}

impl<'a, P: Iterator<Item = Result<Vec<Entry>>>> Patched<'a, P> {
    pub fn new(hasher: Hasher, full: &'a dyn Fn() -> Result<P>, each_patch: EachPatch) -> Result<Self> {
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
            let new = patch.apply(&old.unwrap_or_default()).ok_or_else(|| misfit(commit))?;
            written.insert(patch.object, new);
            Ok(())
        })?;
        let marker = written.remove(&hasher.id(MARKER)).and_then(|bucket| marker_in(&bucket));
        let mut written = Vec::from_iter(written);
        written.sort_unstable_by_key(|&(object, _)| object);
        Ok(Patched { hasher, full, written, marker })
    }

    /// They are in the order of their objects' ids, as in a snapshot. The keys that a flush has deleted, and has yet to remove, are left out.
    pub fn pages(&self) -> Result<impl Iterator<Item = Result<Vec<Entry>>> + use<'_, 'a, P>> {
        let if_unchanged = move |entry: Entry| {
            let object = self.hasher.id(entry.as_key());
            let is_unchanged = self.written.binary_search_by_key(&object, |&(object, _)| object).is_err()
                && !self.marker.is_some_and(|it| it.phase.dooms(entry.as_key()));
            is_unchanged.then_some((object, entry))
        };
        let entries_of = move |(object, bucket): &(ObjectId, Vec<u8>)| {
            let mut entries = Vec::new();
            Listing::Backup.add_entries(&self.hasher, *object, bucket, &mut entries)?;
            entries.retain(|entry| !self.marker.is_some_and(|it| it.has_deleted(entry.as_key(), bucket)));
            Ok(entries)
        };
        let (mut full, mut changed) = ((self.full)()?.fuse(), self.written.iter().peekable());
        let mut unchanged = VecDeque::new();
        Ok(std::iter::from_fn(move || {
            while unchanged.is_empty() {
                match full.next() {
                    Some(Ok(page)) => unchanged.extend(page.into_iter().filter_map(if_unchanged)),
                    Some(Err(error)) => return Some(Err(error)),
                    None => return changed.next().map(entries_of),
                }
            }
            let next = changed.peek().map(|it| it.0);
            match unchanged.iter().take_while(|it| next.is_none_or(|next| it.0 < next)).count() {
                0 => changed.next().map(entries_of),
                before => Some(Ok(unchanged.drain(..before).map(|(_, entry)| entry).collect())),
            }
        }))
    }
}

pub(super) fn patches(commit: &NotedCommit) -> impl Iterator<Item = Result<Patch<'_>>> {
    let body = Notes::read(&commit.notes).next().map_or(&[][..], |(_, body)| body);
    Patch::read(body).map(|patch| patch.ok_or_else(|| misfit(commit)))
}

pub(super) fn marker_in(bucket: &[u8]) -> Option<Marker> {
    keys::find(bucket, MARKER).ok().flatten().and_then(|(_, place)| Marker::decode(&bucket[place]))
}

pub(super) fn misfit(commit: &NotedCommit) -> Error {
    Error::Backup(format!(
        "the commit at {} does not fit the state before it, so no later state can be made from that full backup",
        commit.position
    ))
}

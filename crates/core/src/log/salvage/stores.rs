//! Reading the stores. Every intact slice is used, whatever has become of its member's directory.

use super::lineage::Chosen;
use crate::log::shared::layout::{self, Bookmark, PackHead, StoreMark};
use crate::types::disk::{ALIGN, StoreFile, Tenure};
use crate::types::recovery_point::{Progress, ViewTag};
use crate::types::{Epoch, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// What each store that has been read says of each tenure. Two copies of a store are two sources, each with a log of its own.
#[derive(Default)]
pub(super) struct Stores(BTreeMap<(Tenure, usize), TenureRemains>);

#[derive(Default)]
pub(super) struct TenureRemains {
    pub tag: ViewTag,
    /// The least and the most that its keeper has known.
    pub oldest: Progress,
    pub progress: Progress,
    /// The last epoch that is marked, if the marks are there.
    pub marked: Option<Epoch>,
    slices: BTreeMap<NodeId, BTreeSet<Epoch>>,
}

impl Stores {
    /// Hands on each intact fragment batch in that file.
    pub fn read(
        &mut self,
        salt: u32,
        store: usize,
        file: StoreFile,
        bytes: &[u8],
        mut found: impl FnMut(NodeId, (ViewTag, Epoch), &[u8]),
    ) {
        let (tenure, segment) = match file {
            StoreFile::Segment(tenure, segment) => (tenure, segment),
            StoreFile::Marks(tenure) => {
                if let Some(mark) = StoreMark::read(salt, tenure, bytes) {
                    let remains = self.note((tenure, store), mark.tag, mark.progress);
                    remains.marked = remains.marked.max(Some(mark.last().unwrap_or_default()));
                }
                return;
            }
        };
        // A later pack may have been written over the middle of an earlier one, so no page is passed over.
        for (page, offset) in (0..).zip((0..bytes.len()).step_by(ALIGN)) {
            let Some((head, entry)) = PackHead::read(salt, tenure, segment, page, &bytes[offset..]) else {
                continue;
            };
            let (remains, key) =
                (self.note((tenure, store), head.tag, head.progress), (head.tag, head.place.epoch));
            for (seat, &(member, _)) in (0..).zip(&head.roster) {
                let slice = entry
                    .slice_of(seat)
                    .and_then(|at| bytes.get(at as usize..)?.get(..entry.slices.len as usize));
                if let Some(batch) = slice.and_then(|slice| layout::batch_in(salt, key, member, slice)) {
                    remains.slices.entry(member).or_default().insert(key.1);
                    found(member, key, batch);
                }
            }
        }
    }

    pub fn all(&self) -> impl Iterator<Item = &TenureRemains> {
        self.0.values()
    }

    pub fn in_store(&self, store: usize) -> impl Iterator<Item = &TenureRemains> {
        self.0.iter().filter(move |((_, of), _)| *of == store).map(|(_, remains)| remains)
    }

    pub fn copies_of(&self, tenure: Tenure) -> impl Iterator<Item = &TenureRemains> {
        self.0.range((tenure, 0)..=(tenure, usize::MAX)).map(|(_, remains)| remains)
    }

    /// The copy that is likeliest to be of the same time as that bookmark's directory.
    pub fn contemporary_of(&self, bookmark: Bookmark) -> Option<&TenureRemains> {
        self.copies_of(bookmark.tenure).min_by_key(|copy| {
            let last = copy.epochs().map_or(copy.progress.durable, |(_, last)| last);
            (last < bookmark.reached(), last.0.abs_diff(bookmark.reached().0))
        })
    }

    fn note(&mut self, key: (Tenure, usize), tag: ViewTag, progress: Progress) -> &mut TenureRemains {
        let first = || TenureRemains { tag, oldest: progress, ..TenureRemains::default() };
        let remains = self.0.entry(key).or_insert_with(first);
        remains.oldest = std::cmp::min_by_key(remains.oldest, progress, |it| it.durable);
        remains.progress.merge(progress);
        remains
    }
}

impl TenureRemains {
    /// The first and the last of which it has a slice.
    pub fn epochs(&self) -> Option<(Epoch, Epoch)> {
        let held = || self.slices.values();
        held()
            .filter_map(|it| it.first().copied())
            .min()
            .zip(held().filter_map(|it| it.last().copied()).max())
    }

    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.slices.keys().copied()
    }

    pub fn is_apart_from(&self, chosen: &Chosen) -> bool {
        !self.slices.is_empty() && chosen.is_apart(&chosen.lineage, self.progress, &[self.tag].into())
    }

    /// The epochs that the member would list.
    pub fn held_by(&self, member: NodeId, bookmark: Bookmark) -> impl Iterator<Item = Epoch> {
        let own = self.slices.get(&member).into_iter().flatten().copied();
        own.filter(move |&epoch| bookmark.from <= epoch && (bookmark.is_open || epoch <= bookmark.reached()))
    }
}

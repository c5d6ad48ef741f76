//! Reading the stores. Every intact slice is used, whatever has become of its member's directory.

use crate::log::shared::layout::{self, Bookmark, PackHead, StoreMark};
use crate::types::disk::{ALIGN, StoreFile, Tenure};
use crate::types::recovery_point::{Progress, ViewTag};
use crate::types::{Epoch, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// What the stores that have been read say of each tenure.
#[derive(Default)]
pub(super) struct Stores(BTreeMap<Tenure, TenureRemains>);

#[derive(Default)]
pub(super) struct TenureRemains {
    pub tag: ViewTag,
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
        file: StoreFile,
        bytes: &[u8],
        mut found: impl FnMut(NodeId, (ViewTag, Epoch), &[u8]),
    ) {
        let (tenure, segment) = match file {
            StoreFile::Segment(tenure, segment) => (tenure, segment),
            StoreFile::Marks(tenure) => {
                if let Some(mark) = StoreMark::read(salt, tenure, bytes) {
                    let remains = self.note(tenure, mark.tag, mark.progress);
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
            let (remains, key) = (self.note(tenure, head.tag, head.progress), (head.tag, head.place.epoch));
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

    pub fn of(&self, tenure: Tenure) -> Option<&TenureRemains> {
        self.0.get(&tenure)
    }

    fn note(&mut self, tenure: Tenure, tag: ViewTag, progress: Progress) -> &mut TenureRemains {
        let remains = self.0.entry(tenure).or_default();
        remains.tag = tag;
        remains.progress.merge(progress);
        remains
    }
}

impl TenureRemains {
    /// The epochs that the member would list.
    pub fn held_by(&self, member: NodeId, bookmark: Bookmark) -> impl Iterator<Item = Epoch> {
        let own = self.slices.get(&member).into_iter().flatten().copied();
        own.filter(move |&epoch| bookmark.from <= epoch && (bookmark.is_open || epoch <= bookmark.reached()))
    }
}

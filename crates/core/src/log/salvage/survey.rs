//! Reading the disks. It decodes each epoch as soon as it can, so its memory is about that of one whole log.

use super::findings::SourcePosition;
use super::lineage::Chosen;
use super::stores::Stores;
use crate::log::fragments::{Blocks, Decoding, Fragments};
use crate::log::shared::layout::Bookmark;
use crate::log::store::{LogMarks, Remains};
use crate::types::disk::StoreFile;
use crate::types::messages::Lineage;
use crate::types::quorum::marks_only_what_all_hold;
use crate::types::recovery_point::{Coverage, ENDLESS, Progress, ViewTag};
use crate::types::{Epoch, NodeId};
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Survey<'a> {
    chosen: &'a Chosen,
    salt: u32,
    /// The most that any disk knows of this history.
    pub progress: Progress,
    /// For each disk and store of this history: where it takes the log to start, and the last epoch that it knows to be durable.
    pub extents: BTreeSet<(Epoch, Epoch)>,
    /// The oldest epoch that any source still counts as its log, even if this history has forgotten its view.
    pub floor: Epoch,
    pub epochs: BTreeMap<Epoch, Blocks>,
    undecoded: BTreeMap<Epoch, Fragments>,
    /// The newest epoch of the last view that each node is known to have had whole.
    marked: BTreeMap<NodeId, Epoch>,
    stores: Stores,
}

impl<'a> Survey<'a> {
    pub fn new(chosen: &'a Chosen, salt: u32) -> Survey<'a> {
        Survey {
            chosen,
            salt,
            progress: chosen.point.progress(),
            extents: BTreeSet::new(),
            floor: ENDLESS,
            epochs: BTreeMap::new(),
            undecoded: BTreeMap::new(),
            marked: BTreeMap::new(),
            stores: Stores::default(),
        }
    }

    /// Call it before any disk is read.
    pub fn read_store(&mut self, store: usize, file: StoreFile, bytes: &[u8]) {
        let mut stores = std::mem::take(&mut self.stores);
        stores.read(self.salt, store, file, bytes, |node, key, batch| _ = self.add_batch(node, key, batch));
        self.stores = stores;
    }

    /// Whether a keeper may have marked more for this disk than is known.
    pub fn lacks_store(&self, bookmarks: &[Bookmark]) -> bool {
        let last = self.chosen.point.history.tag().view;
        let mut open = bookmarks.iter().filter(|it| it.is_open && it.tenure.view == last);
        open.any(|it| self.stores.copies_of(it.tenure).all(|remains| remains.marked.is_none()))
    }

    /// What a majority has had whole may have been acknowledged, so it is missed if it is gone. Returns whether the
    /// marks can tell how far their disk's log went.
    pub fn read_marks(&mut self, node: NodeId, file: &[u8], bookmarks: &mut Vec<Bookmark>) -> bool {
        let Some(marks) = LogMarks::read(self.salt, node, file) else { return false };
        let point = &self.chosen.point;
        bookmarks.extend(&marks.bookmarks.all);
        let kept = bookmarks.iter().filter(|it| it.is_open).filter_map(|bookmark| {
            let remains = self.stores.copies_of(bookmark.tenure).max_by_key(|copy| copy.marked)?;
            Some((node, (remains.tag, remains.marked.filter(|&marked| marked >= bookmark.from)?)))
        });
        for (holder, (_, epoch)) in
            marks.held_by_each(node).chain(kept).filter(|(_, key)| key.0 == point.history.tag())
        {
            self.marked.entry(holder).and_modify(|known| *known = epoch.max(*known)).or_insert(epoch);
        }
        let (members, mut marked) = (point.members.len(), Vec::from_iter(self.marked.values().copied()));
        marked.sort();
        let proven =
            marked.into_iter().nth_back(if marks_only_what_all_hold(members) { 0 } else { members / 2 });
        let noted = (marks.durable.view == point.history.tag().view).then_some(marks.durable.epoch);
        self.progress.durable = self.progress.durable.max(proven.max(noted).unwrap_or_default());
        !marks.are_lost()
    }

    /// It has no `lineage` if it has lost Raft's files.
    pub fn read_disk(
        &mut self,
        node: NodeId,
        lineage: Option<Lineage>,
        bookmarks: &[Bookmark],
        segments: impl Iterator<Item = (u32, Result<Vec<u8>, String>)>,
    ) -> Result<SourcePosition, String> {
        let history = &self.chosen.point.history;
        let (mut remains, mut held, mut tags) = (Remains::default(), BTreeSet::new(), BTreeSet::new());
        let mut newest = None;
        for (segment, pages) in segments {
            for ((tag, epoch), batch) in remains.read(self.salt, node, segment, &pages?)? {
                tags.insert(tag);
                newest = newest.max(Some(epoch));
                held.extend(self.add_batch(node, (tag, epoch), batch).then_some(epoch));
            }
        }
        let (mut progress, mut log_start) = (remains.progress(), history.log_start);
        for (&bookmark, kept) in
            bookmarks.iter().filter_map(|it| Some((it, self.stores.contemporary_of(*it)?)))
        {
            let counts =
                |&epoch: &Epoch| history.view_span_of(epoch).is_some_and(|span| span.tag == kept.tag);
            let copies = self.stores.copies_of(bookmark.tenure);
            held.extend(copies.flat_map(|copy| copy.held_by(node, bookmark)).filter(counts));
            tags.insert(kept.tag);
            progress.merge(kept.progress);
        }
        // Any keeper may have removed this disk's slices, once they were trimmed.
        if !bookmarks.is_empty() {
            log_start = self.trimmed_by_keepers().map(|it| it.log_start).fold(log_start, Epoch::max);
        }
        let has_log = lineage.is_some();
        let is_apart = self.chosen.is_apart(&lineage.unwrap_or_default(), progress, &tags);
        if !is_apart && self.chosen.has_all_of(progress) {
            self.progress.merge(progress);
        }
        // What its own segments count as the log stays a log, whatever its store has come to.
        let own = remains.progress();
        if !is_apart && newest >= Some(own.log_start) {
            self.extents.extend(self.chosen.has_all_of(own).then_some((own.log_start, own.durable)));
            self.lower_floor(own);
        }
        if progress.log_id == history.log_id {
            log_start = log_start.max(progress.log_start);
        }
        let coverage = remains
            .born()
            .map(|born| history.coverage(node, log_start, born, |_, epoch| held.contains(&epoch)));
        Ok(SourcePosition {
            view: progress.view.0,
            epochs: held.first().zip(held.last()).map(|(first, last)| (first.0, last.0)),
            was_emptied: !has_log || !is_apart && coverage != Some(Coverage::Complete),
            lacks_store: self.lacks_store(bookmarks)
                || coverage != Some(Coverage::Complete)
                    && bookmarks
                        .iter()
                        .any(|it| it.newest.is_some() && self.stores.copies_of(it.tenure).next().is_none()),
            is_apart,
            is_too_old: !is_apart && self.chosen.is_too_old(progress),
        })
    }

    pub fn position_of_store(&self, store: usize) -> SourcePosition {
        let tenures = || self.stores.in_store(store);
        let ours = tenures().filter(|it| !it.is_apart_from(self.chosen)).filter_map(|it| it.epochs());
        let newest = tenures().filter(|it| it.epochs().is_some()).max_by_key(|it| it.tag.view);
        let is_apart = tenures().any(|it| it.is_apart_from(self.chosen));
        SourcePosition {
            view: newest.map_or(0, |it| it.tag.view.0),
            epochs: ours.map(|(first, last)| (first.0, last.0)).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))),
            was_emptied: false,
            lacks_store: false,
            is_apart,
            is_too_old: !is_apart && newest.is_some_and(|it| self.chosen.is_too_old(it.progress)),
        }
    }

    /// Call it once all disks are read.
    pub fn finish(&mut self) {
        let kept = self.stores.all().filter(|it| !it.is_apart_from(self.chosen));
        Vec::from_iter(kept.map(|it| it.progress)).into_iter().for_each(|seen| self.lower_floor(seen));
        for progress in Vec::from_iter(self.trimmed_by_keepers()) {
            self.progress.merge(progress);
            self.extents.insert((progress.log_start, progress.durable));
        }
        for (epoch, mut fragments) in std::mem::take(&mut self.undecoded) {
            fragments.close();
            self.add(epoch, fragments);
        }
    }

    fn lower_floor(&mut self, seen: Progress) {
        if seen.log_id == self.chosen.point.history.log_id {
            self.floor = self.floor.min(seen.log_start);
        }
    }

    /// What the keepers of this history have known.
    fn trimmed_by_keepers(&self) -> impl Iterator<Item = Progress> {
        let is_ours = |tag, seen| {
            self.chosen.point.history.view_spans.iter().any(|span| span.tag == tag)
                && self.chosen.has_all_of(seen)
                && !self.chosen.point.has_left_behind(seen)
        };
        self.stores.all().filter(move |it| is_ours(it.tag, it.progress)).map(|it| it.progress)
    }

    /// Returns whether it is of this history.
    fn add_batch(&mut self, node: NodeId, (tag, epoch): (ViewTag, Epoch), batch: &[u8]) -> bool {
        let point = &self.chosen.point;
        let span = point.history.view_span_of(epoch).filter(|span| span.tag == tag);
        let fragments = span.and_then(|_| Fragments::of(point, node, epoch, vec![batch.to_vec()]));
        fragments.map(|fragments| self.add(epoch, fragments)).is_some()
    }

    fn add(&mut self, epoch: Epoch, mut fragments: Fragments) {
        if self.epochs.contains_key(&epoch) {
            return;
        }
        if let Some(known) = self.undecoded.remove(&epoch) {
            let more = std::mem::replace(&mut fragments, known);
            fragments.add(more);
        }
        while fragments.may_decode() {
            if let Decoding::Done(mut decoded) = fragments.decode() {
                return self.epochs.extend(decoded.pop().map(|blocks| (epoch, blocks)));
            }
        }
        self.undecoded.insert(epoch, fragments);
    }
}

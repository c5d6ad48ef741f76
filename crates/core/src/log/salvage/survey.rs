//! Reading the disks. It decodes each epoch as soon as it can, so its memory is about that of one whole log.

use super::findings::SourcePosition;
use super::lineage::Chosen;
use crate::log::fragments::{Blocks, Decoding, Fragments};
use crate::log::store::{LogMarks, Remains};
use crate::types::messages::Lineage;
use crate::types::quorum::marks_only_what_all_hold;
use crate::types::recovery_point::{Coverage, Progress};
use crate::types::{Epoch, NodeId, ViewId};
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Survey<'a> {
    chosen: &'a Chosen,
    salt: u32,
    /// The most that any disk knows of this history.
    pub progress: Progress,
    /// For each disk of this history: its view, where it takes the log to start, and the last epoch that it knows to be durable.
    pub extents: BTreeSet<(ViewId, (Epoch, Epoch))>,
    pub epochs: BTreeMap<Epoch, Blocks>,
    undecoded: BTreeMap<Epoch, Fragments>,
    /// The newest epoch of the last view that each node is known to have had whole.
    marked: BTreeMap<NodeId, Epoch>,
}

impl<'a> Survey<'a> {
    pub fn new(chosen: &'a Chosen, salt: u32) -> Survey<'a> {
        Survey {
            chosen,
            salt,
            progress: chosen.point.progress(),
            extents: BTreeSet::new(),
            epochs: BTreeMap::new(),
            undecoded: BTreeMap::new(),
            marked: BTreeMap::new(),
        }
    }

    /// What a majority has had whole may have been acknowledged, so it is missed if it is gone. Returns whether the
    /// marks can tell how far their disk's log went.
    pub fn read_marks(&mut self, node: NodeId, file: &[u8]) -> bool {
        let Some(marks) = LogMarks::read(self.salt, node, file) else { return false };
        let point = &self.chosen.point;
        for (holder, (_, epoch)) in marks.held_by_each(node).filter(|(_, key)| key.0 == point.history.tag()) {
            self.marked.entry(holder).and_modify(|known| *known = epoch.max(*known)).or_insert(epoch);
        }
        let (members, mut marked) = (point.members.len(), Vec::from_iter(self.marked.values().copied()));
        marked.sort();
        let proven =
            marked.into_iter().nth_back(if marks_only_what_all_hold(members) { 0 } else { members / 2 });
        self.progress.durable = self.progress.durable.max(proven.unwrap_or_default());
        !marks.are_lost()
    }

    /// It has no `lineage` if it has lost Raft's files.
    pub fn read_disk(
        &mut self,
        node: NodeId,
        lineage: Option<Lineage>,
        segments: impl Iterator<Item = (u32, Result<Vec<u8>, String>)>,
    ) -> Result<SourcePosition, String> {
        let history = &self.chosen.point.history;
        let (mut remains, mut held, mut tags) = (Remains::default(), BTreeSet::new(), BTreeSet::new());
        for (segment, pages) in segments {
            for ((tag, epoch), batch) in remains.read(self.salt, node, segment, &pages?)? {
                tags.insert(tag);
                let span = history.view_span_of(epoch).filter(|span| span.tag == tag);
                let fragments =
                    span.and_then(|_| Fragments::of(&self.chosen.point, node, epoch, vec![batch.to_vec()]));
                let Some(fragments) = fragments else { continue };
                held.insert(epoch);
                self.add(epoch, fragments);
            }
        }
        let (progress, mut log_start) = (remains.progress(), history.log_start);
        let has_log = lineage.is_some();
        let is_apart = self.chosen.is_apart(&lineage.unwrap_or_default(), progress, &tags);
        if !is_apart && self.chosen.has_all_of(progress) {
            self.progress.merge(progress);
            self.extents.insert((progress.view, (progress.log_start, progress.durable)));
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
            is_apart,
            is_too_old: !is_apart && self.chosen.is_too_old(progress),
        })
    }

    /// Call it once all disks are read.
    pub fn finish(&mut self) {
        for (epoch, mut fragments) in std::mem::take(&mut self.undecoded) {
            fragments.close();
            self.add(epoch, fragments);
        }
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

//! Finding one tenure's packs, from the newest back: each head that is read says where earlier ones lie.

use super::layout::{HEAD_BYTES, LISTED_IN_HEAD, LISTED_IN_MARK, PackEntry, PackHead, PackPlace, StoreMark};
use crate::context::Context;
use crate::types::disk::{File, Op, OpId, StoreFile, StoreReaders, Tenure};
use crate::types::recovery_point::{Span, ViewTag};
use crate::types::{Epoch, NodeId};
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct PackWalk {
    pub tenure: Tenure,
    pub wanted: Span,
    pub tag: Option<ViewTag>,
    pub entries: BTreeMap<Epoch, PackEntry>,
    /// Whether no wanted pack lies before those.
    pub is_complete: bool,
    /// Whether a head that it has read was not intact.
    pub has_met_damage: bool,
    /// As the newest intact head has it, once one has been read.
    pub roster: Option<Vec<(NodeId, Epoch)>>,
    needs_roster: bool,
    /// The heads that may yet lead further back.
    untried: BTreeSet<PackPlace>,
    reading: Option<(OpId, PackPlace)>,
}

impl PackWalk {
    /// It begins at the mark, and at a pack that was seen marked before. The mark itself may not have been durable then.
    pub fn new(
        tenure: Tenure,
        wanted: Span,
        mark: Option<&StoreMark>,
        seen: Option<PackPlace>,
        needs_roster: bool,
    ) -> PackWalk {
        let seen = seen.filter(|place| wanted.contains(place.epoch));
        let mut walk = PackWalk {
            tenure,
            wanted,
            tag: mark.map(|mark| mark.tag),
            entries: BTreeMap::new(),
            is_complete: false,
            has_met_damage: false,
            roster: None,
            needs_roster,
            untried: seen.into_iter().collect(),
            reading: None,
        };
        if let Some(mark) = mark {
            walk.take(&mark.newest, mark.newest.len() < LISTED_IN_MARK);
        }
        walk.needs_roster |= seen.is_some_and(|seen| !walk.entries.contains_key(&seen.epoch));
        walk.is_complete |= wanted.first > wanted.last;
        walk
    }

    /// Whether it has not found a pack that it wanted.
    pub fn lacks(&self, epoch: Epoch) -> bool {
        self.wanted.contains(epoch) && !self.entries.contains_key(&epoch)
    }

    pub fn awaited(&self) -> Option<OpId> {
        self.reading.map(|(op, _)| op)
    }

    /// Returns false if there is no more to read.
    pub fn read_next(&mut self, cx: &mut Context) -> bool {
        let place = match self.roster {
            None if self.needs_roster => self.untried.pop_last(),
            _ if self.is_complete => None,
            // The pack that was seen before may lie far behind those that are listed, and would skip all between.
            _ => {
                let listed =
                    self.untried.iter().copied().find(|place| self.entries.contains_key(&place.epoch));
                listed.and_then(|place| self.untried.take(&place)).or_else(|| self.untried.pop_first())
            }
        };
        self.reading = place.map(|place| {
            let file = StoreFile::Segment(self.tenure, place.segment);
            let ranges = vec![(place.offset(), HEAD_BYTES as u32)];
            (cx.disk(File::Store, Op::ReadStore { file, ranges, readers: StoreReaders::One }), place)
        });
        self.reading.is_some()
    }

    pub fn take_head(&mut self, cx: &Context, bytes: &[u8]) {
        let Some((_, place)) = self.reading.take() else { return };
        let head = PackHead::read(cx.settings.disk_salt, self.tenure, place.segment, place.page, bytes);
        // Its segment may have been used again.
        let Some((head, entry)) = head.filter(|(head, _)| head.place == place) else {
            self.has_met_damage = true;
            return;
        };
        self.entries.insert(place.epoch, entry);
        self.is_complete |= place.epoch <= self.wanted.first;
        self.take(&head.earlier, head.earlier.len() < LISTED_IN_HEAD);
        self.untried.split_off(&place);
        self.tag = Some(head.tag);
        self.roster.get_or_insert(head.roster);
    }

    fn take(&mut self, entries: &[PackEntry], are_the_first: bool) {
        for entry in entries.iter().filter(|entry| self.wanted.contains(entry.place.epoch)) {
            if self.entries.insert(entry.place.epoch, *entry).is_none() {
                self.untried.insert(entry.place);
            }
        }
        self.is_complete |=
            are_the_first || entries.first().is_some_and(|it| it.place.epoch <= self.wanted.first);
    }
}

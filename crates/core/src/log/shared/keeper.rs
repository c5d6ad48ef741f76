//! The member that writes a store, for one tenure.
//!
//! Invariant: it frees only what a mark of its own says is trimmed, and only if no seal came before that mark. So a member
//! that has sealed the store can explain whatever it then finds missing.

use super::files::{Leftovers, OwnSegments, SpareFiles, adopted_len};
use super::layout::{
    LISTED_IN_HEAD, LISTED_IN_MARK, LONGEST_ROSTER, PackEntry, PackHead, PackPlace, Slices, StoreMark,
};
use crate::context::Context;
use crate::types::disk::{ALIGN, File, NO_ROOM, Op, OpId, StoreContents, StoreFile, Tenure, YES};
use crate::types::messages::{Pack, ToFanout};
use crate::types::recovery_point::{History, Progress, RecoveryPoint};
use crate::types::{Epoch, NodeId, Rare, Time, ViewId};
use serde_bytes::ByteBuf;
use std::collections::VecDeque;
use std::sync::Arc;

pub(in crate::log) struct Keeper {
    pub tenure: Tenure,
    hub: NodeId,
    history: History,
    stage: KeeperStage,
    queue: VecDeque<Pack>,
    /// The last packs, oldest first.
    recent: VecDeque<PackEntry>,
    /// As of the last mark, and what a mark without packs is to say.
    progress: Progress,
    trim: Option<Progress>,
    is_short_of_room: bool,
    /// With when it began.
    writing: Option<(OpId, Time)>,
    /// As of the last mark that met no seal.
    log_start: Option<Epoch>,
}

enum KeeperStage {
    Opening(Opening),
    Writing(OwnSegments, Leftovers),
    Resigned,
}

/// It adopts a spare file for its marks and one for its first segment, unless they have its names. Then it surveys the store.
struct Opening {
    dismissed: Vec<(Tenure, Epoch)>,
    spare_segments: Vec<StoreFile>,
    marks: Option<OpId>,
    segment: Option<OpId>,
    segment_len: Option<u64>,
    expects_packs: bool,
    survey: Option<OpId>,
}

impl Opening {
    fn survey_when_ready(&mut self, cx: &mut Context) {
        if self.marks.or(self.segment).or(self.survey).is_none() {
            self.survey =
                Some(cx.disk(File::Store, Op::Survey { seals_before: ViewId(0), lists_segments: true }));
        }
    }
}

impl Keeper {
    /// `point` has opened the tenure's view.
    pub fn new(
        cx: &mut Context,
        hub: NodeId,
        tenure: Tenure,
        dismissed: Vec<(Tenure, Epoch)>,
        point: &RecoveryPoint,
        mut spares: SpareFiles,
        expects_packs: bool,
    ) -> Keeper {
        let mut adopt =
            |spare: Option<StoreFile>, file| spare.map(|old| cx.disk(File::Kept(file), Op::Adopt(old)));
        let (marks, segment, segment_len) = match spares.first {
            Some(first) if first.tenure == tenure => (None, None, Some(first.segment_len)),
            Some(first) => {
                (Some(StoreFile::Marks(first.tenure)), Some(StoreFile::Segment(first.tenure, 0)), None)
            }
            None => (None, spares.segments.pop_if(|_| expects_packs), None),
        };
        let mut opening = Opening {
            dismissed,
            marks: adopt(marks, StoreFile::Marks(tenure)),
            segment: adopt(segment, StoreFile::Segment(tenure, 0)),
            spare_segments: spares.segments,
            segment_len,
            expects_packs,
            survey: None,
        };
        opening.survey_when_ready(cx);
        Keeper {
            tenure,
            hub,
            history: point.history.clone(),
            stage: KeeperStage::Opening(opening),
            queue: VecDeque::new(),
            recent: VecDeque::new(),
            progress: point.progress(),
            trim: None,
            is_short_of_room: false,
            writing: None,
            log_start: None,
        }
    }

    /// With when it began.
    pub fn write_under_way(&self) -> Option<(OpId, Time)> {
        self.writing
    }

    pub fn into_spares(self) -> SpareFiles {
        if let KeeperStage::Writing(segments, _) = self.stage {
            segments.into_spares()
        } else {
            SpareFiles::default()
        }
    }

    /// Of the segments that wait to be written.
    pub fn spare_bytes(&self) -> u64 {
        if let KeeperStage::Writing(segments, _) = &self.stage { segments.free_bytes() } else { 0 }
    }

    /// The hub sends only a window of them, in order. Returns false if this one is unsound.
    pub fn push(&mut self, pack: Pack) -> bool {
        let last = self.queue.back().map(|it| it.epoch).or(self.recent.back().map(|it| it.place.epoch));
        let is_sound = Some(pack.epoch) > last
            && (1..=LONGEST_ROSTER).contains(&pack.roster.len())
            && (pack.are_same || pack.slices.len().is_multiple_of(pack.roster.len()));
        self.queue.extend(is_sound.then_some(pack));
        is_sound
    }

    pub fn trim(&mut self, progress: Progress, is_short_of_room: bool) {
        (self.trim, self.is_short_of_room) = (Some(progress), is_short_of_room);
    }

    pub fn disk_done(&mut self, cx: &mut Context, op: OpId, data: &[u8]) {
        match &mut self.stage {
            KeeperStage::Opening(opening) if opening.survey == Some(op) => {
                let contents = StoreContents::decode(data);
                if contents.sealed_before > self.tenure.view {
                    return self.resign(cx, false);
                }
                let spares = std::mem::take(&mut opening.spare_segments);
                let leftovers = Leftovers::new(cx, self.tenure, &opening.dismissed, contents, spares);
                let segments = OwnSegments::new(cx, self.tenure, opening.segment_len, opening.expects_packs);
                let file = segments.file();
                self.stage = KeeperStage::Writing(segments, leftovers);
                self.keep(cx, file, 0, Vec::new());
            }
            KeeperStage::Writing(segments, _) if self.writing.is_some_and(|(writing, _)| writing == op) => {
                self.writing = None;
                if data != [YES] {
                    return self.resign(cx, data == [NO_ROOM]);
                }
                segments.trim(self.progress.log_start);
                self.log_start = Some(self.progress.log_start);
                cx.send_now(
                    self.hub,
                    ToFanout::Kept(self.tenure, self.recent.back().map(|it| it.place.epoch)),
                );
            }
            KeeperStage::Writing(segments, leftovers) => {
                leftovers.disk_done(cx, op, data);
                segments.disk_done(cx, op, data);
            }
            KeeperStage::Opening(opening) => {
                opening.marks.take_if(|adoption| *adoption == op);
                if opening.segment.take_if(|adoption| *adoption == op).is_some() {
                    opening.segment_len =
                        adopted_len(data).inspect(|_| cx.reached(Rare::KeeperAdoptsSegment));
                }
                opening.survey_when_ready(cx);
            }
            KeeperStage::Resigned => {}
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if self.writing.is_none() && !self.queue.is_empty() {
            self.write(cx);
        }
        if let (KeeperStage::Writing(segments, _), None) = (&self.stage, self.writing)
            && let Some(progress) = self.trim.take()
        {
            let file = segments.file();
            self.progress.merge(progress);
            self.keep(cx, file, 0, Vec::new());
        }
        if let (KeeperStage::Writing(segments, leftovers), Some(log_start)) =
            (&mut self.stage, self.log_start)
        {
            segments.tidy(cx, leftovers, &self.history, log_start, self.is_short_of_room);
        }
    }

    /// As many of the waiting packs as fit in one segment.
    fn write(&mut self, cx: &mut Context) {
        let KeeperStage::Writing(segments, _) = &mut self.stage else { return };
        let (mut parts, mut offset, mut members) = (Vec::new(), segments.offset, 0);
        while let Some(pack) = self.queue.front() {
            let count = if pack.are_same { 1 } else { pack.roster.len() };
            let (mut progress, len) = (self.progress, (pack.slices.len() / count) as u32);
            progress.merge(pack.progress);
            members = pack.roster.len();
            let page = (segments.offset / ALIGN as u64) as u32;
            let head = PackHead {
                tenure: self.tenure,
                tag: self.history.tag(),
                progress,
                place: PackPlace { epoch: pack.epoch, segment: segments.segment(), page },
                slices: Slices { members: members as u16, are_same: pack.are_same, len },
                roster: pack.roster.clone(),
                earlier: self.recent.iter().copied().collect(),
            };
            let (head, entry) = head.encode(cx.settings.disk_salt);
            match self.recent.back() {
                _ if segments.takes(entry.len(), pack.is_short_of_room) => {}
                Some(last) if parts.is_empty() => {
                    segments.move_on(cx, last.place.epoch, members);
                    offset = 0;
                    continue;
                }
                _ => break,
            }
            segments.append(entry.len());
            let padding = vec![0; entry.len() as usize - head.len() - pack.slices.len()];
            let [head, padding] = [head, padding].map(|bytes| Arc::new(ByteBuf::from(bytes)));
            parts.extend([head, pack.slices.clone(), padding]);
            (self.progress, self.is_short_of_room) = (progress, pack.is_short_of_room);
            self.queue.pop_front();
            self.recent.drain(..self.recent.len().saturating_sub(LISTED_IN_HEAD - 1));
            self.recent.push_back(entry);
        }
        let file = segments.file();
        cx.reached(Rare::PackKept);
        self.keep(cx, file, offset, parts);
        if let KeeperStage::Writing(segments, _) = &mut self.stage {
            segments.prepare(cx, members, self.is_short_of_room);
        }
    }

    fn keep(&mut self, cx: &mut Context, file: File, offset: u64, parts: Vec<Arc<ByteBuf>>) {
        let newest = self.recent.range(self.recent.len().saturating_sub(LISTED_IN_MARK)..).copied().collect();
        let mark =
            StoreMark { tenure: self.tenure, tag: self.history.tag(), progress: self.progress, newest };
        let mark = mark.encode(cx.settings.disk_salt);
        self.writing = Some((cx.disk(file, Op::Keep { offset, parts, mark }), cx.now));
    }

    fn resign(&mut self, cx: &mut Context, lacks_room: bool) {
        cx.reached(Rare::KeeperResigns);
        cx.send_now(self.hub, ToFanout::Resigned { tenure: self.tenure, lacks_room });
        self.stage = KeeperStage::Resigned;
    }
}

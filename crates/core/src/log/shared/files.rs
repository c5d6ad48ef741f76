//! A keeper's files: which segment to write next, and which files to use again or remove.
//!
//! Invariant: it writes only to files of its own tenure. It removes or adopts another's only if that keeper counts no more, and the
//! log needs nothing in it.

use super::layout::{HEAD_BYTES, MARK_BYTES, PackHead};
use crate::context::Context;
use crate::types::disk::{ALIGN, File, Op, OpId, StoreContents, StoreFile, StoreReaders, Tenure};
use crate::types::recovery_point::History;
use crate::types::{Epoch, Rare, ViewId};
use std::collections::{BTreeMap, VecDeque};

/// A segment is as long as the members' own together, up to so many of those.
const LONGEST_IN_MEMBERS: u64 = 4;
/// A tenure is young until it has had so many segments.
const YOUNG_SEGMENTS: u32 = 4;

/// Overwriting a file is much quicker than growing one, so segments are allocated ahead and used again.
pub(super) struct OwnSegments {
    tenure: Tenure,
    open: KeptSegment,
    pub offset: u64,
    /// Oldest first, each with its last epoch.
    full: VecDeque<(KeptSegment, Epoch)>,
    free: VecDeque<KeptSegment>,
    /// With the operations that have yet to make them.
    next: Option<(FirstFiles, Vec<OpId>)>,
    count: u32,
    /// Removing a file can hold up the whole disk while its blocks are discarded, so they go one at a time. With the
    /// segment that it is to become, if it is adopted.
    tidying: Option<(OpId, Option<u32>)>,
}

#[derive(Clone, Copy)]
struct KeptSegment {
    segment: u32,
    len: u64,
}

/// The unused files of a process's last tenure. With them its next one needs no new file, whose sync may take seconds.
#[derive(Default)]
pub(in crate::log) struct SpareFiles {
    pub(super) first: Option<FirstFiles>,
    pub(super) segments: Vec<StoreFile>,
}

/// The marks and the first segment of a tenure in the next view, which are all zeros. If that tenure comes, it need not
/// even rename them, which would wait for the file system's journal.
#[derive(Clone, Copy)]
pub(super) struct FirstFiles {
    pub tenure: Tenure,
    pub segment_len: u64,
}

impl SpareFiles {
    pub fn prepared(&self) -> Option<Tenure> {
        self.first.map(|first| first.tenure)
    }
}

/// The files of earlier keepers.
#[derive(Default)]
pub(super) struct Leftovers {
    /// Known to be unused, so their heads need no reading.
    spares: Vec<StoreFile>,
    tenures: BTreeMap<Tenure, Leftover>,
    unread: Vec<(Tenure, u32)>,
    reading: Option<(OpId, Tenure, u32)>,
}

#[derive(Default)]
struct Leftover {
    /// If it is of this view: it was sent nothing from this epoch on.
    end: Option<Epoch>,
    /// By their first epochs. Each ends before the next begins.
    segments: BTreeMap<Epoch, u32>,
    /// Unused, or their first heads are damaged.
    unplaced: Vec<u32>,
}

impl OwnSegments {
    /// Unless the first was adopted with some length, it is short, so that it is soon ready.
    pub fn new(cx: &mut Context, tenure: Tenure, adopted: Option<u64>, expects_packs: bool) -> OwnSegments {
        let len = adopted.unwrap_or(if expects_packs { cx.settings.limits.segment_bytes } else { 0 });
        let open = KeptSegment { segment: 0, len };
        let segments = OwnSegments {
            tenure,
            open,
            offset: 0,
            full: VecDeque::new(),
            free: VecDeque::new(),
            next: None,
            count: 1,
            tidying: None,
        };
        if adopted.is_none() {
            cx.disk(segments.file(), Op::Allocate { len: open.len });
        }
        segments
    }

    pub fn into_spares(self) -> SpareFiles {
        let file = |segment| StoreFile::Segment(self.tenure, segment);
        SpareFiles {
            first: self.next.filter(|(_, unmade)| unmade.is_empty()).map(|(first, _)| first),
            segments: self.free.iter().rev().map(|free| file(free.segment)).collect(),
        }
    }

    pub fn segment(&self) -> u32 {
        self.open.segment
    }

    pub fn file(&self) -> File {
        File::Kept(StoreFile::Segment(self.tenure, self.open.segment))
    }

    /// A pack that no segment has room for makes an empty one grow. On a disk that is short, any that has begun does so,
    /// or up to half of each would go unused.
    pub fn takes(&self, len: u64, is_short_of_room: bool) -> bool {
        self.offset == 0 || self.offset + if is_short_of_room { 1 } else { len } <= self.open.len
    }

    pub fn append(&mut self, len: u64) {
        self.offset += len;
        self.open.len = self.open.len.max(self.offset);
    }

    /// The open one ends with that epoch. A write to the next waits until that is allocated.
    pub fn move_on(&mut self, cx: &mut Context, last: Epoch, members: usize) {
        let next = self.free.pop_front().unwrap_or_else(|| self.allocate(cx, members));
        self.full.push_back((std::mem::replace(&mut self.open, next), last));
        self.offset = 0;
    }

    /// Call it after a write, so that the write does not wait for it. A large store prepares for the next view too,
    /// once the backlog of this one's start is over.
    pub fn prepare(&mut self, cx: &mut Context, members: usize, is_short_of_room: bool) {
        let keeps_spares = length_in_members(members) > 1 && self.count > YOUNG_SEGMENTS && !is_short_of_room;
        let is_adopting = matches!(self.tidying, Some((_, Some(_))));
        if self.free.is_empty() && !is_adopting && self.offset > self.open.len / 8 {
            let next = self.allocate(cx, members);
            self.free.push_back(next);
        }
        if keeps_spares && self.next.is_none() {
            let tenure = Tenure { view: ViewId(self.tenure.view.0 + 1), id: cx.rng.u64(..) };
            let segment_len = draw_length(cx, members);
            let files =
                [(StoreFile::Marks(tenure), MARK_BYTES as u64), (StoreFile::Segment(tenure, 0), segment_len)];
            let unmade = files.map(|(file, len)| cx.disk(File::Kept(file), Op::Allocate { len }));
            self.next = Some((FirstFiles { tenure, segment_len }, unmade.into()));
        }
    }

    pub fn free_bytes(&self) -> u64 {
        self.free.iter().map(|file| file.len).sum()
    }

    pub fn trim(&mut self, log_start: Epoch) {
        while let Some((file, _)) = self.full.pop_front_if(|(_, last)| *last < log_start) {
            self.free.push_back(file);
        }
    }

    /// Deals with one file that the log does not need. An earlier keeper's is used again, since a new one must be zeroed first.
    pub fn tidy(
        &mut self,
        cx: &mut Context,
        leftovers: &mut Leftovers,
        history: &History,
        log_start: Epoch,
        is_short_of_room: bool,
    ) {
        if self.tidying.is_some() {
            return;
        }
        let spare = match is_short_of_room {
            _ if self.open.len == 0 => 0,
            true => 1,
            false => ((self.full.len() + leftovers.in_use(log_start)) / 2).max(2),
        };
        self.tidying = match leftovers.take_dead(cx, history, log_start) {
            Some(dead @ StoreFile::Segment(..)) if self.free.len() < spare => {
                let segment = self.next_number();
                Some((
                    cx.disk(File::Kept(StoreFile::Segment(self.tenure, segment)), Op::Adopt(dead)),
                    Some(segment),
                ))
            }
            dead => dead
                .or_else(|| self.take_surplus(cx, spare))
                .map(|file| (cx.disk(File::Kept(file), Op::Remove), None)),
        };
    }

    pub fn disk_done(&mut self, cx: &mut Context, op: OpId, data: &[u8]) {
        if let Some((_, Some(segment))) = self.tidying.take_if(|(tidying, _)| *tidying == op)
            && let Some(len) = adopted_len(data)
        {
            cx.reached(Rare::KeeperAdoptsSegment);
            self.free.push_back(KeptSegment { segment, len });
        }
        self.next.iter_mut().for_each(|(_, unmade)| unmade.retain(|&making| making != op));
    }

    fn next_number(&mut self) -> u32 {
        self.count += 1;
        self.count - 1
    }

    /// A free one that has grown, or that the log is unlikely to fill again soon.
    fn take_surplus(&mut self, cx: &Context, spare: usize) -> Option<StoreFile> {
        let longest = 2 * LONGEST_IN_MEMBERS * cx.settings.limits.segment_bytes;
        let oversized = self.free.iter().position(|file| file.len > longest);
        let file = self.free.remove(oversized.or((self.free.len() > spare).then_some(0))?)?;
        Some(StoreFile::Segment(self.tenure, file.segment))
    }

    fn allocate(&mut self, cx: &mut Context, members: usize) -> KeptSegment {
        let (len, segment) = (draw_length(cx, members), self.next_number());
        cx.disk(File::Kept(StoreFile::Segment(self.tenure, segment)), Op::Allocate { len });
        KeptSegment { segment, len }
    }
}

/// All stores fill at one rate. With segments of one length, those of one disk would all write their zeros at once.
fn draw_length(cx: &mut Context, members: usize) -> u64 {
    let least = cx.settings.limits.segment_bytes;
    let most = least * length_in_members(members);
    most - cx.rng.u64(..=(most - least) / 2 / ALIGN as u64) * ALIGN as u64
}

fn length_in_members(members: usize) -> u64 {
    (members as u64 / 4).clamp(1, LONGEST_IN_MEMBERS)
}

/// From the result of an [`Op::Adopt`], if the file was to be had.
pub(super) fn adopted_len(result: &[u8]) -> Option<u64> {
    result.try_into().ok().map(u64::from_le_bytes).map(|len| len - len % ALIGN as u64)
}

impl Leftovers {
    /// Any other tenure of this view is another hub's.
    pub fn new(
        cx: &mut Context,
        own: Tenure,
        dismissed: &[(Tenure, Epoch)],
        contents: StoreContents,
        spares: Vec<StoreFile>,
    ) -> Leftovers {
        let mut leftovers = Leftovers { spares, ..Leftovers::default() };
        let all =
            contents.marks.iter().map(|(tenure, _)| tenure).chain(contents.segments.iter().map(|it| &it.0));
        for &tenure in all {
            let end = dismissed.iter().find(|(other, _)| *other == tenure).map(|&(_, end)| end);
            if tenure.view < own.view || end.is_some() {
                leftovers.tenures.insert(tenure, Leftover { end, ..Leftover::default() });
            }
        }
        leftovers.unread = contents.segments;
        leftovers.unread.retain(|&(tenure, segment)| {
            leftovers.tenures.contains_key(&tenure)
                && !leftovers.spares.contains(&StoreFile::Segment(tenure, segment))
        });
        leftovers.read_next(cx);
        leftovers
    }

    pub fn disk_done(&mut self, cx: &mut Context, op: OpId, bytes: &[u8]) {
        let Some((_, tenure, segment)) = self.reading.take_if(|(reading, ..)| *reading == op) else { return };
        let leftover = self.tenures.entry(tenure).or_default();
        match PackHead::read(cx.settings.disk_salt, tenure, segment, 0, bytes) {
            Some((head, _)) => leftover.unplaced.extend(leftover.segments.insert(head.place.epoch, segment)),
            None => leftover.unplaced.push(segment),
        }
        self.read_next(cx);
    }

    fn read_next(&mut self, cx: &mut Context) {
        self.reading = self.unread.pop().map(|(tenure, segment)| {
            let (file, ranges) = (StoreFile::Segment(tenure, segment), vec![(0, HEAD_BYTES as u32)]);
            (
                cx.disk(File::StoreReads, Op::ReadStore { file, ranges, readers: StoreReaders::One }),
                tenure,
                segment,
            )
        });
    }

    /// About how many of their segments the log needs. Those whose heads are unread count.
    fn in_use(&self, log_start: Epoch) -> usize {
        let needed = self.tenures.values().map(|leftover| leftover.segments.range(log_start..).count());
        needed.sum::<usize>() + self.unread.len()
    }

    /// A file of which a log with this history and start needs nothing.
    fn take_dead(&mut self, cx: &mut Context, history: &History, log_start: Epoch) -> Option<StoreFile> {
        if self.reading.is_some() || !self.spares.is_empty() {
            return self.spares.pop();
        }
        let dead = self.tenures.iter_mut().find_map(|(&tenure, leftover)| {
            let is_all_dead = match leftover.end {
                Some(end) => end <= log_start,
                None => history.spans(log_start).all(|(span, _)| span.tag.view != tenure.view),
            };
            let is_oldest_dead = leftover.segments.keys().nth(1).is_some_and(|&next| next <= log_start);
            let oldest = (is_all_dead || is_oldest_dead).then(|| leftover.segments.pop_first()).flatten();
            match oldest.map(|(_, segment)| segment).or_else(|| leftover.unplaced.pop_if(|_| is_all_dead)) {
                Some(segment) => Some(StoreFile::Segment(tenure, segment)),
                // A member takes missing marks of the newest view for a lost store.
                None => (is_all_dead && leftover.end.is_none()).then_some(StoreFile::Marks(tenure)),
            }
        })?;
        if let StoreFile::Marks(tenure) = dead {
            self.tenures.remove(&tenure);
        }
        cx.reached(Rare::KeeperRemovesOldFile);
        Some(dead)
    }
}

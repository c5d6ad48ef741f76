//! A member's side of its store: its bookmarks, and the *passes* in which it reads what keepers have written for it.
//!
//! Invariant: a bookmark is closed only by a pass that began after the hub could last count it: after the member's seal,
//! or after the offer of another tenure.
//!
//! Invariant: the bookmark of a store that is not as it should be stays as it is, until the member has caught up. So each
//! start finds that again, and the right store can still be put in its place.
//!
//! Invariant: a member holds only what a start would find. A pass reads only what is new, and every mark. So a mark that
//! has gone back is harm, and after any other sign of damage a [check](super::check) walks all that is listed.

use super::check::{StoreCheck, Unreachable};
use super::layout::{Bookmark, Bookmarks, MOST_BOOKMARKS, StoreMark};
use super::walk::PackWalk;
use crate::context::Context;
use crate::types::disk::{File, Op, OpId, StoreContents, StoreFile, Tenure};
use crate::types::planted::Bug;
use crate::types::recovery_point::{ENDLESS, History, LogPosition, Progress, Span, ViewTag, before};
use crate::types::{Epoch, Rare, ViewId};
use std::collections::BTreeMap;

#[derive(Default)]
pub(in crate::log) struct StoreReader {
    followed: Vec<FollowedTenure>,
    serial: u64,
    /// The member has sealed all before it.
    view: ViewId,
    /// Whether the tenure's marks have been found in this member's own store.
    offer: Option<(SeatOffer, bool)>,
    is_due: bool,
    pass: Option<StorePass>,
    /// Which files of marks the last pass found.
    originals: BTreeMap<Tenure, u128>,
    /// It begins with the marks of a pass.
    check_is_due: bool,
    check: Option<StoreCheck>,
}

#[derive(Clone, Copy, PartialEq)]
pub(in crate::log) struct SeatOffer {
    pub tenure: Tenure,
    pub seat: u16,
    pub quorum: u16,
    pub from: Epoch,
}

struct FollowedTenure {
    bookmark: Bookmark,
    /// This process has listed all before it. `None` until its first pass.
    next: Option<Epoch>,
    harm: Option<Harm>,
    /// The last epoch that the tenure's mark is known to have named, from a pass or from the hub. `None` if there was no mark.
    marked: Option<Epoch>,
    /// The hub's word, until the next pass begins. The one under way may have read the mark earlier.
    marked_since: Option<Epoch>,
    /// The mark has gone back, where a keeper of a later view may have removed it. With the last epoch that may be lost.
    fallen: Option<Epoch>,
    /// Whether its new packs count toward a [proof of another branch](crate::types::witness).
    ///
    /// They do not if the store was sealed before this process first looked. An earlier one may have closed the bookmark,
    /// and reported. A frozen keeper may then have marked another pack, and the directory have been put back.
    is_witness: bool,
}

/// The worse comes last.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Harm {
    /// The store has seen the bookmark further on, so the directory was put back.
    BookmarkIsOld,
    /// The store lacks the tenure, or packs that the member has seen. The member gives up all of the tenure.
    StoreLacks,
}

struct StorePass {
    /// As they were when it began.
    view: ViewId,
    offer: Option<SeatOffer>,
    survey: Option<OpId>,
    sealed_before: ViewId,
    /// Whether a check was due as it began, and whether it has found a reason for one.
    is_for_check: bool,
    suspects_damage: bool,
    /// The next bookmark to look at, or the one that is walked.
    at: usize,
    walk: Option<PackWalk>,
    news: StoreNews,
}

/// What a pass has found.
#[derive(Default)]
pub(in crate::log) struct StoreNews {
    /// Of every tenure. Any keeper may have removed what its mark says is trimmed.
    pub marks: Vec<StoreMark>,
    pub slices: Vec<FoundSlice>,
    /// The newest pack that it has, or had until a trim. And the newest of each bookmark that it is a witness of, with its quorum.
    pub listed: Option<(ViewTag, Epoch)>,
    pub held: Vec<((ViewTag, Epoch), u16)>,
    /// For each walk that could not go back far enough, a batch that may be missing.
    pub unreached: Vec<(ViewTag, Epoch)>,
    pub has_found_harm: bool,
}

pub(in crate::log) struct FoundSlice {
    pub key: (ViewTag, Epoch),
    pub file: StoreFile,
    pub offset: u64,
    pub len: u32,
    /// Its share of the pack. That is less than `len` where one slice is for all.
    pub share: u32,
    /// It was written before this process started.
    pub is_old: bool,
}

impl StoreReader {
    pub fn new(Bookmarks { serial, all }: Bookmarks) -> StoreReader {
        let followed = Vec::from_iter(all.into_iter().map(FollowedTenure::new));
        StoreReader { is_due: !followed.is_empty(), followed, serial, ..StoreReader::default() }
    }

    /// Whether it has listed what the store had at the start.
    pub fn is_loaded(&self) -> bool {
        self.followed.iter().all(|it| it.next.is_some())
    }

    pub fn is_busy(&self) -> bool {
        self.is_due || self.pass.is_some()
    }

    pub fn awaited(&self) -> Option<OpId> {
        let pass = self.pass.as_ref()?;
        pass.survey.or_else(|| pass.walk.as_ref()?.awaited())
    }

    pub fn has_bookmarks(&self) -> bool {
        !self.followed.is_empty()
    }

    pub fn is_checking(&self) -> bool {
        self.check_is_due || self.check.is_some() || self.pass.as_ref().is_some_and(|pass| pass.is_for_check)
    }

    /// Asks for a check that begins after this moment.
    pub fn check(&mut self, cx: &Context) {
        if self.has_bookmarks() && cx.store.is_some() && !cx.planted(Bug::TrustIndex) {
            (self.check_is_due, self.is_due) = (true, true);
        }
    }

    pub fn go_on_checking(&mut self, cx: &mut Context) -> Option<Unreachable> {
        let unreachable = self.check.as_mut()?.go_on(cx);
        if self.check.take_if(|check| check.is_over()).is_some() {
            self.is_due |= self.check_is_due;
        }
        unreachable
    }

    /// The hub's word that the keeper has marked that epoch.
    pub fn note_marked(&mut self, tenure: Tenure, epoch: Epoch) {
        let own = self.followed.iter_mut().filter(|it| it.bookmark.tenure == tenure);
        own.for_each(|it| it.marked_since = it.marked_since.max(Some(epoch)));
    }

    pub fn has_fallen_marks(&self) -> bool {
        self.followed.iter().any(|it| it.fallen.is_some())
    }

    /// `history` and `log_start` must be as new as any that the store's keepers had. Returns whether it has found harm.
    pub fn judge_fallen_marks(&mut self, cx: &mut Context, history: &History, log_start: Epoch) -> bool {
        let mut has_found_harm = false;
        for followed in self.followed.iter_mut().filter(|it| it.fallen.is_some()) {
            if followed.is_needed(history, log_start) {
                cx.reached(Rare::StoreIsNotAsBookmarked);
                (followed.harm, has_found_harm) = (Some(Harm::StoreLacks), true);
            }
            followed.fallen = None;
        }
        has_found_harm
    }

    pub fn has_bookmark_of(&self, tenure: Tenure) -> bool {
        self.followed.iter().any(|it| it.bookmark.tenure == tenure)
    }

    pub fn has_room(&self) -> bool {
        self.followed.len() < MOST_BOOKMARKS
    }

    /// If the store is not as it should be: nothing is known of what that has cost in this view.
    pub fn harmed(&self) -> Option<LogPosition> {
        let harmed = self.followed.iter().filter(|it| it.harm.is_some());
        harmed.map(|it| it.bookmark.tenure.view).max().map(|view| LogPosition { view, epoch: ENDLESS })
    }

    /// The tenures of which the store lacks some or all.
    pub fn lacking(&self) -> impl Iterator<Item = Tenure> {
        self.followed.iter().filter(|it| it.harm == Some(Harm::StoreLacks)).map(|it| it.bookmark.tenure)
    }

    /// Brings the directory's copy up to date.
    pub fn save(&mut self, saved: &mut Bookmarks) {
        if !self.followed.iter().map(|it| &it.bookmark).eq(&saved.all) {
            self.serial += 1;
            *saved =
                Bookmarks { serial: self.serial, all: self.followed.iter().map(|it| it.bookmark).collect() };
        }
    }

    pub fn enter(&mut self, view: ViewId) {
        (self.view, self.offer) = (view, None);
        self.follow();
    }

    /// Asks for another pass.
    pub fn follow(&mut self) {
        self.is_due |= !self.followed.is_empty() || self.offer.is_some();
    }

    pub fn follow_anyway(&mut self) {
        self.is_due = true;
    }

    pub fn set_offer(&mut self, offer: Option<SeatOffer>) {
        self.offer = offer.map(|offer| (offer, false));
        self.follow();
    }

    /// An offer that a pass has confirmed.
    pub fn offer(&self) -> Option<SeatOffer> {
        self.offer.and_then(|(offer, is_confirmed)| is_confirmed.then_some(offer))
    }

    /// The bookmark by which it takes part in that tenure.
    pub fn open_bookmark(&self, tenure: Tenure) -> Option<Bookmark> {
        let sound = self.followed.iter().filter(|it| it.harm.is_none()).map(|it| it.bookmark);
        sound.into_iter().find(|bookmark| bookmark.tenure == tenure && bookmark.is_open)
    }

    /// Only between passes, and if there is [room](StoreReader::has_room).
    pub fn add_bookmark(&mut self, cx: &Context, SeatOffer { tenure, seat, quorum, from }: SeatOffer) {
        let from = if cx.planted(Bug::ListBeforeBookmark) { Epoch(0) } else { from };
        let bookmark = Bookmark { tenure, seat, quorum, from, newest: None, is_open: true };
        let (next, marked) = (Some(from), Some(Epoch(0)));
        self.followed.push(FollowedTenure { next, marked, ..FollowedTenure::new(bookmark) });
    }

    /// The member holds all that it needs, with whatever the store has lost.
    pub fn note_mended(&mut self) {
        if self.pass.is_none() {
            for followed in self.followed.iter_mut().filter(|it| it.harm.is_some()) {
                let is_gone = followed.harm.take() == Some(Harm::StoreLacks);
                followed.bookmark.is_open = false;
                followed.bookmark.newest.take_if(|_| is_gone);
            }
        }
    }

    /// Drops the bookmarks of which the log needs nothing. `log_start` must be on the disk.
    pub fn prune(&mut self, history: &History, log_start: Epoch) {
        if self.pass.is_none() {
            self.followed.retain(|it| it.is_needed(history, log_start));
        }
    }

    /// Begins a pass, if one is due and none is under way. Returns whether it has. Without a store, call
    /// [`StoreReader::go_on`] next.
    pub fn begin(&mut self, cx: &mut Context) -> bool {
        if self.pass.is_some() || !std::mem::take(&mut self.is_due) {
            return false;
        }
        let seals_before = if cx.planted(Bug::LeaveStoreUnsealed) { ViewId(0) } else { self.view };
        let survey =
            cx.store.map(|_| cx.disk(File::Store, Op::Survey { seals_before, lists_segments: false }));
        let (view, offer) = (self.view, self.offer.map(|(offer, _)| offer));
        self.followed.iter_mut().for_each(|it| it.marked = it.marked.max(it.marked_since.take()));
        self.pass = Some(StorePass {
            view,
            offer,
            survey,
            sealed_before: ViewId(0),
            is_for_check: self.check.is_none() && std::mem::take(&mut self.check_is_due),
            suspects_damage: false,
            at: 0,
            walk: None,
            news: StoreNews::default(),
        });
        true
    }

    pub fn disk_done(&mut self, cx: &Context, op: OpId, data: &[u8]) {
        self.check.iter_mut().for_each(|check| check.disk_done(cx, op, data));
        let Some(pass) = &mut self.pass else { return };
        if pass.survey.take_if(|survey| *survey == op).is_some() {
            let StoreContents { marks: files, originals, sealed_before, .. } = StoreContents::decode(data);
            let known = std::mem::replace(&mut self.originals, originals);
            // Nobody can say how far the original had come, if the hub is gone.
            for followed in self.followed.iter_mut().filter(|it| it.bookmark.is_open) {
                let tenure = &followed.bookmark.tenure;
                if known.get(tenure).is_some_and(|file| self.originals.get(tenure) != Some(file)) {
                    followed.marked = Some(ENDLESS);
                }
            }
            let marks =
                files.iter().filter_map(|(of, file)| StoreMark::read(cx.settings.disk_salt, *of, file));
            pass.news.marks = marks.collect();
            // A power cut may take a seal. A later view's mark shows that there was one.
            pass.sealed_before =
                pass.news.marks.iter().map(|it| it.tenure.view).fold(sealed_before, ViewId::max);
        } else if let Some(walk) = pass.walk.as_mut().filter(|walk| walk.awaited() == Some(op)) {
            walk.take_head(cx, data);
        }
    }

    /// Returns the news as the pass ends. `progress` is what the member knows already.
    pub fn go_on(&mut self, cx: &mut Context, progress: Progress) -> Option<StoreNews> {
        if self.awaited().is_some() {
            return None;
        }
        let pass = self.pass.as_mut()?;
        while let Some(followed) = self.followed.get_mut(pass.at) {
            let walk =
                pass.walk.get_or_insert_with(|| followed.walk(followed.next, &pass.news.marks, progress));
            if cx.store.is_some() && walk.read_next(cx) {
                return None;
            }
            let Bookmark { tenure, is_open, .. } = followed.bookmark;
            let is_replaced = pass.offer.is_some_and(|offer| offer.tenure != tenure);
            // The walk may have gone on behind the damage from the bookmark, which now moves past it. And a keeper may
            // have been replaced because its files were gone.
            pass.suspects_damage |= walk.has_met_damage || is_replaced && is_open && followed.harm.is_none();
            followed.is_witness &= followed.next.is_some()
                || pass.sealed_before <= tenure.view
                || cx.planted(Bug::WitnessAfterSeal);
            followed.finish(cx, pass.walk.take()?, tenure.view < pass.view || is_replaced, &mut pass.news);
            pass.at += 1;
        }
        let StorePass { offer, news, is_for_check, suspects_damage, .. } = self.pass.take()?;
        if is_for_check {
            let kept = self.followed.iter().filter(|it| it.harm != Some(Harm::StoreLacks));
            let walks = kept.map(|it| {
                let walk = it.walk(None, &news.marks, progress);
                let listed = Span { first: walk.wanted.first, last: it.bookmark.reached() };
                (walk, listed)
            });
            self.check = Some(StoreCheck::new(walks.filter(|(_, it)| it.first <= it.last).collect()));
        } else if suspects_damage {
            self.check(cx);
        }
        if let Some((current, is_confirmed)) =
            self.offer.as_mut().filter(|(current, _)| Some(*current) == offer)
        {
            *is_confirmed = news.marks.iter().any(|mark| mark.tenure == current.tenure);
        }
        Some(news)
    }
}

impl FollowedTenure {
    fn new(bookmark: Bookmark) -> FollowedTenure {
        FollowedTenure {
            bookmark,
            next: None,
            harm: None,
            marked: None,
            marked_since: None,
            fallen: None,
            is_witness: true,
        }
    }

    /// The last epoch that may be the member's.
    fn last(&self) -> Option<Epoch> {
        if self.bookmark.is_open { Some(ENDLESS) } else { self.bookmark.newest.map(|place| place.epoch) }
    }

    fn is_needed(&self, history: &History, log_start: Epoch) -> bool {
        let (Bookmark { tenure, from, .. }, last) = (self.bookmark, self.last().max(self.fallen));
        let overlaps = |span: Span| from <= span.last && Some(span.first) <= last;
        tenure.view > history.tag().view
            || history.spans(log_start).any(|(of, span)| of.tag.view == tenure.view && overlaps(span))
    }

    /// Back to the epoch `next`, or with none as a start does.
    fn walk(&self, next: Option<Epoch>, marks: &[StoreMark], mut progress: Progress) -> PackWalk {
        let Bookmark { tenure, from, newest, is_open, .. } = self.bookmark;
        let mark = marks.iter().find(|mark| mark.tenure == tenure);
        mark.into_iter().for_each(|mark| progress.merge(mark.progress));
        let log_start = if tenure.view <= progress.view { progress.log_start } else { Epoch(0) };
        let last = if is_open && self.harm.is_none() { ENDLESS } else { self.bookmark.reached() };
        let wanted = Span { first: next.unwrap_or(from).max(log_start), last };
        PackWalk::new(tenure, wanted, mark, newest, is_open && next.is_none())
    }

    fn finish(&mut self, cx: &mut Context, mut walk: PackWalk, is_over: bool, news: &mut StoreNews) {
        if let Some(harm) = self.find_harm(cx, &walk, &news.marks).filter(|&harm| Some(harm) > self.harm) {
            cx.reached(Rare::StoreIsNotAsBookmarked);
            (self.harm, news.has_found_harm) = (Some(harm), true);
            walk.entries.split_off(&self.bookmark.reached().next());
        }
        let Bookmark { tenure, seat, quorum, from, .. } = self.bookmark;
        let is_old = self.next.is_none();
        if let Some(tag) = walk.tag {
            news.slices.extend(walk.entries.iter().filter_map(|(&epoch, entry)| {
                let (file, len) = (StoreFile::Segment(tenure, entry.place.segment), entry.slices.len);
                let share = entry.len() / u64::from(entry.slices.members.max(1));
                let share = share.try_into().unwrap_or(u32::MAX);
                Some(FoundSlice {
                    key: (tag, epoch),
                    file,
                    offset: entry.slice_of(seat)?,
                    len,
                    share,
                    is_old,
                })
            }));
            let trimmed = (is_old && walk.wanted.first > from).then(|| (tag, before(walk.wanted.first)));
            news.listed = news.listed.max(trimmed);
            if let Some(&newest) = walk.entries.keys().next_back() {
                news.listed = news.listed.max(Some((tag, newest)));
                // The directory's marks rose with the bookmark. Any pack shows that its view was live.
                let is_new = self.is_witness && newest > self.bookmark.reached();
                news.held.push(((tag, if is_new { newest } else { Epoch(0) }), quorum));
            }
            // At a start, what is missing shows in what the member lacks.
            let oldest = walk.entries.keys().next().filter(|_| !walk.is_complete && !is_old);
            news.unreached.extend(oldest.map(|&oldest| (tag, before(oldest))));
        }
        let newest = walk.entries.values().next_back().map(|entry| entry.place);
        self.bookmark.newest = self.bookmark.newest.max(newest);
        self.next = Some(self.bookmark.reached().next().max(from));
        if is_over && self.harm.is_none() && !cx.planted(Bug::LeaveBookmarksOpen) {
            self.bookmark.is_open = false;
        }
    }

    fn find_harm(&mut self, cx: &Context, walk: &PackWalk, marks: &[StoreMark]) -> Option<Harm> {
        let Bookmark { tenure, seat, newest, is_open, .. } = self.bookmark;
        let mark = marks.iter().find(|mark| mark.tenure == tenure);
        let marked = mark.map(|mark| mark.last().unwrap_or_default());
        let has_fallen = marked < std::mem::replace(&mut self.marked, marked).min(self.last())
            && !cx.planted(Bug::TrustFallenMark);
        let stamp = walk.roster.as_ref().and_then(|roster| roster.get(usize::from(seat)));
        let is_first_look = is_open && self.next.is_none() && !cx.planted(Bug::TrustOldBookmark);
        if is_first_look && stamp.is_some_and(|&(_, stamp)| stamp > self.bookmark.reached()) {
            return Some(Harm::BookmarkIsOld);
        }
        // A keeper of a later view removes a tenure's files once the log needs none of them. A start lists only what it finds,
        // and a running member judges that when it knows what the log needs.
        if marks.iter().any(|mark| mark.tenure.view > tenure.view) || cx.planted(Bug::TrustAnyStore) {
            self.fallen = self.fallen.max(self.last().filter(|_| has_fallen));
            return None;
        }
        let lacks = match mark {
            None => is_open || newest.is_some(),
            Some(mark) => {
                let is_unmarked = newest.is_some_and(|place| Some(place.epoch) > mark.last());
                is_unmarked && self.next.is_none() && walk.lacks(self.bookmark.reached())
            }
        };
        (lacks || has_fallen).then_some(Harm::StoreLacks)
    }
}

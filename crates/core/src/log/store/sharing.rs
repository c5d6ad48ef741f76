//! The batches that a member has in its store. They are in its index like any others.
//!
//! A keeper frees packs without asking the members. So a slice that cannot be read is only a *suspect*, until another
//! pass has shown that the log still needs it. So is one that a start would not find.

use super::record::Key;
use super::{DiskPlace, FragmentStore, Reading};
use crate::context::Context;
use crate::log::shared::layout::FOLLOW_EVERY;
use crate::log::shared::{SeatOffer, StoreNews, StoreReader, Unreachable};
use crate::types::disk::{File, OpId, StoreReaders, Tenure};
use crate::types::planted::Bug;
use crate::types::recovery_point::{History, LogPosition, RecoveryPoint};
use crate::types::view::View;
use crate::types::witness::Watermark;
use crate::types::{Epoch, Rare, ViewId};
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct Sharing {
    /// `None` until the directory has been read.
    reader: Option<StoreReader>,
    /// The view that the member has entered meanwhile.
    view: ViewId,
    /// Listed at the start, and not read back yet.
    pub unaudited: BTreeSet<Key>,
    /// The newest of those, which the start reads back: a recovery would plan on them.
    tail: Option<Reading>,
    is_starting: bool,
    /// Those that the pass under way will judge, and later ones.
    judged: BTreeSet<Key>,
    suspects: BTreeSet<Key>,
    /// The store has this mark, of a view that the member does not know to have gone live.
    later: Option<Key>,
    /// The newest pack that it has listed. The directory's marks may not name it.
    pub listed: Option<Key>,
    /// The last view in which it has been offered a seat.
    pub seated_in: Option<ViewId>,
    has_found_damage: bool,
}

impl Sharing {
    pub fn is_loaded(&self) -> bool {
        self.reader.as_ref().is_some_and(StoreReader::is_loaded) && self.tail.is_none()
    }

    pub fn awaited(&self) -> Option<OpId> {
        self.reader.as_ref()?.awaited().or_else(|| self.tail.as_ref()?.next_piece())
    }

    pub fn has_bookmarks(&self) -> bool {
        self.reader.as_ref().is_some_and(StoreReader::has_bookmarks)
    }

    /// Has the store walked as a start would.
    pub fn check(&mut self, cx: &Context) {
        self.reader.iter_mut().for_each(|reader| reader.check(cx));
    }

    pub fn harmed(&self) -> Option<LogPosition> {
        self.reader.as_ref()?.harmed()
    }

    /// Whether the slice is in a store that is not as its bookmark says. The bookmark goes once the member has caught up.
    pub fn has_lost(&self, place: &DiskPlace) -> bool {
        let Some(tenure) = place.tenure() else { return false };
        self.reader.as_ref().is_some_and(|reader| reader.lacking().any(|lacking| lacking == tenure))
    }

    pub fn suspect(&mut self, keys: impl IntoIterator<Item = Key>) {
        for key in keys {
            self.suspects.insert(key);
            self.reader.iter_mut().for_each(StoreReader::follow_anyway);
        }
    }
}

impl FragmentStore {
    /// This is the seal of a member in a store, once it [has followed](FragmentStore::is_following).
    pub fn seal_before(&mut self, view: ViewId) {
        self.sharing.view = view;
        self.sharing.reader.iter_mut().for_each(|reader| reader.enter(view));
        self.review_suspects();
    }

    /// Reads what is new in the store.
    pub fn follow(&mut self) {
        self.sharing.reader.iter_mut().for_each(StoreReader::follow);
    }

    /// The hub's word that the keeper has marked that epoch. The next pass must find it so.
    pub fn note_marked(&mut self, tenure: Tenure, marked: Epoch) {
        self.sharing.reader.iter_mut().for_each(|reader| reader.note_marked(tenure, marked));
    }

    /// Call it when a later view is known to be live.
    pub fn review_suspects(&mut self) {
        if self.has_suspects() {
            self.sharing.reader.iter_mut().for_each(StoreReader::follow_anyway);
        }
    }

    pub fn set_offer(&mut self, offer: Option<SeatOffer>) {
        self.sharing.seated_in = self.sharing.seated_in.max(offer.map(|offer| offer.tenure.view));
        self.sharing.reader.iter_mut().for_each(|reader| reader.set_offer(offer));
    }

    /// Whether the index may lack what the hub has counted, or the directory may not know all that the index lists.
    pub fn is_following(&self) -> bool {
        self.sharing.reader.as_ref().is_some_and(StoreReader::is_busy) || !self.marks.has_synced_bookmarks()
    }

    pub fn lacks_store(&self) -> bool {
        self.sharing.reader.as_ref().is_some_and(|reader| reader.lacking().next().is_some())
    }

    pub fn has_suspects(&self) -> bool {
        !(self.sharing.suspects.is_empty() && self.sharing.judged.is_empty())
            || self.sharing.reader.as_ref().is_some_and(StoreReader::has_fallen_marks)
    }

    /// Whether the index lists just what a start would find, as far as the member has reason to look.
    pub fn is_settled(&self) -> bool {
        let is_checking = self.sharing.reader.as_ref().is_some_and(StoreReader::is_checking);
        self.is_loaded() && !self.is_following() && !self.has_suspects() && !is_checking
    }

    /// What the store's marks show beyond the directory's.
    pub fn marks_in_store(&self) -> impl Iterator<Item = Key> {
        self.sharing.later.into_iter().chain(self.sharing.listed)
    }

    /// Bookmarks lag, so stores that are put back a little would look sound. But a member that moves its bookmark also
    /// notes what is durable. Many members do that all the time. Where they are few, hubs take turns to note each epoch.
    pub fn note_durable_as_hub(
        &mut self,
        cx: &mut Context,
        view: &View,
        point: &RecoveryPoint,
        durable: Epoch,
    ) {
        if (view.members.len() as u64) < FOLLOW_EVERY && self.sharing.has_bookmarks() {
            let (turn, hubs) = (view.cell_of_hub(cx.me).unwrap_or(0) as u64, view.cells.len() as u64);
            self.note_durable(cx, point, Epoch(durable.0.saturating_sub((durable.0 + turn) % hubs)));
            self.marks.write(cx);
        }
    }

    /// In the view that `point` opens. The epochs that its recovery has logged again are not marked.
    fn note_durable(&mut self, cx: &Context, point: &RecoveryPoint, epoch: Epoch) {
        if epoch >= point.first_epoch && !cx.planted(Bug::ForgetWatermark) {
            self.marks.note_durable(Watermark { view: point.history.tag().view, epoch });
        }
    }

    pub fn has_room_for_bookmark(&self) -> bool {
        self.sharing.reader.as_ref().is_some_and(StoreReader::has_room)
    }

    /// Whether a pass has found damage since the last call.
    pub fn take_damage_in_store(&mut self) -> bool {
        std::mem::take(&mut self.sharing.has_found_damage)
    }

    /// Takes up the hub's offer as soon as it may. Returns the tenure and how far its bookmark has come, once that is on
    /// the disk.
    pub fn join(&mut self, cx: &Context) -> Option<(Tenure, Epoch)> {
        let reader = self.sharing.reader.as_mut()?;
        let offer = reader.offer()?;
        // A disk that shows an epoch must have had all earlier ones that were not durable: see `reports.rs::check_end`.
        let writing = self.writing.iter().flat_map(|writing| &writing.entry.keys);
        let mut unwritten = writing.chain(self.queue.iter().map(|(key, _)| key));
        let is_early = unwritten.any(|key| key.1 < offer.from) && !cx.planted(Bug::BookmarkBeforeOwnWrites);
        if reader.open_bookmark(offer.tenure).is_none() && reader.has_room() && !reader.is_busy() && !is_early
        {
            reader.add_bookmark(cx, offer);
            reader.save(self.marks.bookmarks_mut());
        }
        let own = reader.open_bookmark(offer.tenure)?;
        let mut synced = self.marks.synced.bookmarks.all.iter();
        let synced = synced.find(|it| (it.tenure, it.from, it.is_open) == (own.tenure, own.from, true))?;
        Some((offer.tenure, synced.reached()))
    }

    /// The member has caught up. So whatever it lacks from now on is damage, even if its disk was once found empty.
    /// Returns whether the next start would know that.
    pub fn note_mended(&mut self) -> bool {
        self.label.born = Some(LogPosition::default());
        self.marks.note_mended();
        if let Some(reader) = &mut self.sharing.reader {
            reader.note_mended();
            reader.save(self.marks.bookmarks_mut());
        }
        self.marks.has_synced_mending() && self.marks.has_synced_bookmarks()
    }

    pub fn prune_bookmarks(&mut self, history: &History, log_start: Epoch) {
        if let Some(reader) = &mut self.sharing.reader {
            reader.prune(history, log_start);
            reader.save(self.marks.bookmarks_mut());
        }
    }

    /// `point` is the newest that the member has heard of. Returns whether a pass or a check has ended.
    pub fn read_store(&mut self, cx: &mut Context, point: Option<&RecoveryPoint>) -> bool {
        let mut has_ended = false;
        while self.startup.is_none() && self.marks.is_loaded() {
            let Sharing { reader, view, judged, suspects, is_starting, .. } = &mut self.sharing;
            let reader = reader.get_or_insert_with(|| {
                let mut reader = StoreReader::new(self.marks.synced.bookmarks.clone());
                reader.enter(*view);
                *is_starting = reader.is_busy();
                reader
            });
            let was_checking = reader.is_checking();
            let unreachable = reader.go_on_checking(cx);
            has_ended |= was_checking && !reader.is_checking();
            if let Some(unreachable) = unreachable {
                self.give_up(cx, unreachable);
                continue;
            }
            if reader.begin(cx) {
                judged.append(suspects);
            }
            let Some(news) = reader.go_on(cx, self.label.progress) else { break };
            reader.save(self.marks.bookmarks_mut());
            self.take_news(cx, news, point);
            if std::mem::take(&mut self.sharing.is_starting) {
                self.read_tail(cx);
            }
            has_ended = true;
        }
        has_ended
    }

    /// They become suspects: the keeper may have freed them while the check went on.
    fn give_up(&mut self, cx: &mut Context, Unreachable { tenure, epochs }: Unreachable) {
        let is_lost = |&(&(_, epoch), place): &(&Key, &DiskPlace)| {
            place.tenure() == Some(tenure)
                && epochs
                    .get(epochs.partition_point(|span| span.last < epoch))
                    .is_some_and(|span| span.contains(epoch))
        };
        let lost = Vec::from_iter(self.index.iter().filter(is_lost).map(|(&key, _)| key));
        self.drop_batches(cx, lost.iter().map(|&key| key..=key));
        self.sharing.suspect(lost);
    }

    /// Those in the last segment.
    fn read_tail(&mut self, cx: &mut Context) {
        let newest = self.sharing.unaudited.iter().rev().filter_map(|key| self.index.get_key_value(key));
        self.sharing.tail =
            Reading::of_stretch(cx, newest, cx.settings.limits.segment_bytes, StoreReaders::One);
    }

    pub(super) fn store_done(&mut self, cx: &mut Context, op: OpId, data: &[u8]) {
        // As with its own last records, what is missing shows in what the member lacks.
        if let Some(tail) = self.sharing.tail.take_if(|tail| tail.ends_with(op, data)) {
            let intact = tail.intact(cx);
            let lost = BTreeSet::from_iter(tail.keys().filter(|key| !intact.contains_key(key)));
            tail.keys().for_each(|key| _ = self.sharing.unaudited.remove(&key));
            self.drop_batches(cx, lost.into_iter().map(|key| key..=key));
        }
        self.sharing.reader.iter_mut().for_each(|reader| reader.disk_done(cx, op, data));
    }

    fn take_news(&mut self, cx: &mut Context, mut news: StoreNews, point: Option<&RecoveryPoint>) {
        let last_live = point.map(|point| point.history.tag().view);
        self.sharing.later = None;
        for mark in &news.marks {
            let is_own = self.sharing.reader.as_ref().is_some_and(|it| it.has_bookmark_of(mark.tenure));
            // Any other may be of a view that is yet to come for this member, or of another branch.
            let is_known = |point: &RecoveryPoint| {
                point.history.view_spans.iter().any(|span| span.tag == mark.tag)
                    && !point.has_left_behind(mark.progress)
            };
            if is_own || point.is_some_and(is_known) {
                self.label.progress.merge(mark.progress);
            } else if Some(mark.tag.view) > last_live {
                self.sharing.later =
                    self.sharing.later.max(Some((mark.tag, mark.last().unwrap_or_default())));
            }
        }
        let progress = self.label.progress;
        self.note_progress(progress);
        let is_needed = |&(tag, epoch): &Key| {
            let is_dead =
                |point: &RecoveryPoint| Some(tag.view) <= last_live && !point.history.needs(tag, epoch);
            (epoch >= progress.log_start || tag.view > progress.view) && !point.is_some_and(is_dead)
        };
        // The store's mark may not be durable yet. So this counts only once the directory has it, with its bookmark.
        news.held.into_iter().for_each(|(key, quorum)| self.marks.note_held(key, quorum));
        let has_moved = !self.marks.has_synced_bookmarks();
        if let Some(point) = point.filter(|_| has_moved && Some(progress.view) == last_live) {
            self.note_durable(cx, point, progress.durable);
        }
        self.sharing.listed = self.sharing.listed.max(news.listed);
        for found in news.slices {
            if is_needed(&found.key) && !self.index.contains_key(&found.key) {
                let (file, offset, len) = (File::Kept(found.file), found.offset, found.len);
                let (weight, shared) = (len.max(found.share), len.saturating_sub(found.share));
                self.list(found.key, DiskPlace { file, offset, len, weight, shared });
                self.sharing.unaudited.extend(found.is_old.then_some(found.key));
            }
        }
        let mut damaged = std::mem::take(&mut self.sharing.judged);
        damaged.retain(is_needed);
        if self.sharing.later.is_some() {
            self.sharing.suspects.append(&mut damaged);
        }
        if !damaged.is_empty() {
            cx.reached(Rare::StoreReadFindsDamage);
            self.forget_damaged(cx, &damaged);
        }
        if let (Some(reader), Some(RecoveryPoint { history, .. }), None) =
            (&mut self.sharing.reader, point, self.sharing.later)
        {
            let log_start = if progress.log_id == history.log_id { progress.log_start } else { Epoch(0) };
            news.has_found_harm |= reader.judge_fallen_marks(cx, history, log_start.max(history.log_start));
        }
        // A start may only have been given the wrong path.
        if news.has_found_harm && !self.sharing.is_starting {
            self.damaged +=
                self.index.values().filter(|place| self.sharing.has_lost(place)).count().max(1) as u64;
        }
        if news.has_found_harm || !damaged.is_empty() {
            self.sharing.has_found_damage = true;
            // Whatever has caused that may have hit heads too.
            self.sharing.check(cx);
        }
        self.sharing.suspect(news.unreached);
    }
}

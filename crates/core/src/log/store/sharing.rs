//! The batches that a member has in its store. They are in its index like any others.
//!
//! A keeper frees packs without asking the members. So a slice that cannot be read is only a *suspect*, until another
//! pass has shown that the log still needs it.

use super::record::Key;
use super::{DiskPlace, FragmentStore, Reading};
use crate::context::Context;
use crate::log::shared::{SeatOffer, StoreNews, StoreReader};
use crate::types::disk::{File, OpId, StoreFile, StoreReaders, Tenure};
use crate::types::planted::Bug;
use crate::types::recovery_point::{History, LogPosition, RecoveryPoint};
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
    has_found_damage: bool,
}

impl Sharing {
    pub fn is_loaded(&self) -> bool {
        self.reader.as_ref().is_some_and(StoreReader::is_loaded) && self.tail.is_none()
    }

    pub fn awaited(&self) -> Option<OpId> {
        self.reader.as_ref()?.awaited().or_else(|| self.tail.as_ref()?.next_piece())
    }

    pub fn harmed(&self) -> Option<LogPosition> {
        self.reader.as_ref()?.harmed()
    }

    /// Whether the slice is in a store that is not as its bookmark says. The bookmark goes once the member has caught up.
    pub fn has_lost(&self, place: &DiskPlace) -> bool {
        let File::Kept(StoreFile::Segment(tenure, _)) = place.file else { return false };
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

    /// Call it when a later view is known to be live.
    pub fn review_suspects(&mut self) {
        let suspects = std::mem::take(&mut self.sharing.suspects);
        self.sharing.suspect(suspects);
    }

    pub fn set_offer(&mut self, offer: Option<SeatOffer>) {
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
    }

    pub fn later_mark(&self) -> Option<Key> {
        self.sharing.later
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
    pub fn note_mended(&mut self) {
        self.label.born = Some(LogPosition::default());
        self.marks.note_mended();
        if let Some(reader) = &mut self.sharing.reader {
            reader.note_mended();
            reader.save(self.marks.bookmarks_mut());
        }
    }

    pub fn prune_bookmarks(&mut self, history: &History, log_start: Epoch) {
        if let Some(reader) = &mut self.sharing.reader {
            reader.prune(history, log_start);
            reader.save(self.marks.bookmarks_mut());
        }
    }

    /// `point` is the newest that the member has heard of. Returns whether a pass has ended.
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

    fn take_news(&mut self, cx: &mut Context, news: StoreNews, point: Option<&RecoveryPoint>) {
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
        for found in news.slices {
            if is_needed(&found.key) && !self.index.contains_key(&found.key) {
                let (offset, len, weight) = (found.offset, found.len, found.weight);
                self.list(found.key, DiskPlace { file: File::Kept(found.file), offset, len, weight });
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
        // A start may only have been given the wrong path.
        if news.has_found_harm && !self.sharing.is_starting {
            self.damaged +=
                self.index.values().filter(|place| self.sharing.has_lost(place)).count().max(1) as u64;
        }
        self.sharing.has_found_damage |= news.has_found_harm || !damaged.is_empty();
        self.sharing.suspect(news.unreached);
    }
}

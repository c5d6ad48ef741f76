//! The fragments that no recovery can want, such as those of a rewrite that was cut short, and the room that they leave.
//!
//! Both follow from the last recovery point and from what is stored, so a restart forgets neither.

use super::FragmentStore;
use super::record::Key;
use super::stretches::stretches;
use crate::context::Context;
use crate::log::shared::layout::MARK_BYTES;
use crate::types::messages::RoomLeft;
use crate::types::recovery_point::{History, Progress, ViewTag};

impl FragmentStore {
    /// `history` is that of the newest recovery point, as the `current` view has it.
    pub fn free_dead(&mut self, cx: &mut Context, history: &History, current: ViewTag) {
        let progress = self.progress();
        self.retain(cx, &history.cuts(), |tag, epoch| !is_dead((tag, epoch), history, current, progress));
    }

    /// How many bytes it can store after [`FragmentStore::free_dead`].
    pub fn room(&self, cx: &Context, history: &History, current: ViewTag) -> u64 {
        let (cuts, progress) = (history.cuts(), self.progress());
        let dead =
            stretches(&self.index, &cuts).filter(|it| is_dead(*it.start(), history, current, progress));
        let dead = dead.flat_map(|stretch| self.index.range(stretch)).filter_map(|(_, it)| it.own_segment());
        // The newest label moves on with the first record.
        let released = dead.chain(self.synced.map(|(_, segment)| segment));
        cx.disk_space.free_bytes().saturating_add(self.segments.free_bytes_without(released))
    }

    /// A keeper cannot write to a member's own free segments. So while it `is_in_store`, those are kept for when the keeper has no room.
    pub fn room_left(&self, cx: &Context, is_in_store: bool) -> RoomLeft {
        let (own, free) =
            (self.segments.free_bytes(), cx.disk_space.free_bytes().saturating_add(self.keepers_spare));
        let free = if is_in_store { free } else { free.saturating_add(own) };
        // It may come to write for itself, and then shares no slice.
        RoomLeft { free, for_step: free.max(own), log: self.log_bytes - self.shared_bytes }
    }

    /// For a disk that is short. A keeper cannot write to a member's own free segments, so only the spares stay.
    pub fn leave_room_to_store(&mut self, cx: &mut Context) {
        if cx.store.is_some() {
            self.segments.remove_surplus(cx);
        }
    }

    /// The next one must write its marks, before it may free any of the store's files.
    pub fn make_room_for_keeper(&mut self, cx: &mut Context) {
        if cx.disk_space.free_bytes() < MARK_BYTES as u64 {
            self.segments.give_up_spare(cx);
        }
    }

    pub fn segment_count(&self) -> usize {
        self.segments.count()
    }
}

/// Only the newest view takes a recovery point, so no earlier one can still come to count. But if the disk has seen a view
/// live that the history does not know, it is the history that is old.
fn is_dead((tag, epoch): Key, history: &History, current: ViewTag, on_disk: Progress) -> bool {
    tag.view < current.view && on_disk.view <= history.tag().view && !history.needs(tag, epoch)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::settings::Settings;
    use crate::types::{Effect, Epoch, Incarnation, NodeId, Time, ViewId};
    use std::sync::Arc;

    const SEGMENT: u64 = 256 << 10;
    const COPY: u64 = 100 * SEGMENT;

    fn tag(view: u64) -> ViewTag {
        ViewTag { view: ViewId(view), ..ViewTag::default() }
    }

    /// Of the disk, while one view after another writes a copy and fails. Each has records of another size.
    fn peak(packs: bool) -> u64 {
        let mut cx = Context::new(Time(0), Settings::new(NodeId(0), Vec::new()), Incarnation(1), 0);
        cx.settings.limits.segment_bytes = SEGMENT;
        let (mut store, mut peak) = (FragmentStore::default(), 0);
        store.marks.take_for_whole();
        store.read_store(&mut cx, None);
        for (view, record) in (2..).zip([16, 200, 132, 248, 100, 400].map(|kib| kib << 10)) {
            store.set_packing(packs);
            store.free_dead(&mut cx, &History::begun_by(tag(1), 1, 1), tag(view));
            for epoch in 0..COPY / record {
                store.push(tag(view), Epoch(epoch), Arc::new(vec![1; record as usize - 200].into()));
                store.write(&mut cx);
                for effect in std::mem::take(&mut cx.effects) {
                    if let Effect::Disk(id, ..) = effect {
                        store.disk_done(&mut cx, id, &[]);
                        peak = peak.max(store.disk_bytes());
                    }
                }
            }
        }
        peak
    }

    #[test]
    fn bug_861_copies_in_large_records_take_their_own_size_and_a_few_segments() {
        assert!(peak(true) <= COPY + 4 * SEGMENT, "{} bytes", peak(true));
        assert!(peak(false) > COPY * 3 / 2);
    }

    #[test]
    fn a_history_that_is_older_than_the_disk_condemns_nothing() {
        let history = History::begun_by(tag(2), 1, 1);
        let dead_views = |seen_live| {
            let on_disk = Progress { view: ViewId(seen_live), ..Progress::default() };
            Vec::from_iter((1..=6).filter(|&view| is_dead((tag(view), Epoch(1)), &history, tag(5), on_disk)))
        };
        assert_eq!(dead_views(2), [1, 3, 4]);
        assert!(dead_views(3).is_empty());
    }
}

//! The fragments that no recovery can want, such as those of a rewrite that was cut short, and the room that they leave.
//!
//! Both follow from the last recovery point and from what is stored, so a restart forgets neither.

use super::FragmentStore;
use super::record::Key;
use super::stretches::stretches;
use crate::context::Context;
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

    /// How many more bytes it can store. A keeper writes to its free segments in the store, and not to a member's own.
    pub fn room_left(&self, cx: &Context) -> u64 {
        let spare = if cx.store.is_some() { self.keepers_spare } else { self.segments.free_bytes() };
        cx.disk_space.free_bytes().saturating_add(spare)
    }

    /// For when only so much `room` is left: gives back free segments, so that its store or a large record can have their space.
    pub fn release_room(&mut self, cx: &mut Context, room: u64) {
        match cx.store {
            Some(_) => self.segments.remove_free(cx),
            None if room < self.log_bytes() => self.segments.hold_no_more_than(cx, room / 4),
            None => {}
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
    use crate::types::{Epoch, Incarnation, NodeId, Time, ViewId};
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
                peak = peak.max(store.disk_bytes());
                store.disk_done(&mut cx, store.writing.as_ref().unwrap().op, &[]);
                cx.effects.clear();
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
